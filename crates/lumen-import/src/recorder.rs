//! Reports an import to the peer, from the process that runs it.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use indicatif::ProgressBar;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use crate::datasets::Settings;
use crate::files::hash_content;
use crate::{ImportOptions, ImportReport, ValidatedFile};
use lumen_client::import_log::{
    ImportOutcome, ImportProgress, ImportSource, ImportUpdate, PublicationPlan,
};
use lumen_client::record_file::read_entry;
use lumen_client::{Client, ClientError, ImportLease, retry_while_overloaded};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ERROR_CHARACTERS: usize = 1000;

/// Dropping it, or the end of its process, makes an import without an outcome unfinished.
pub(crate) struct ImportRecorder {
    reporter: Arc<Reporter>,
    _periodic_reports: AbortOnDropHandle<()>,
}

struct Reporter {
    client: Client,
    lease: ImportLease,
    progress: ProgressBar,
    /// The plan, and the value of [`ImportUpdate::extended_ids`].
    plan: OnceLock<(PublicationPlan, Vec<u32>)>,
    report: OnceLock<ImportReport>,
}

impl ImportRecorder {
    /// Returns once the import is durably recorded. From then on, it reports `progress`.
    pub async fn start(
        client: &Client,
        path: &Path,
        options: &ImportOptions,
        progress: &ProgressBar,
    ) -> anyhow::Result<Self> {
        let source = block_in_place(|| describe_source(path, options));
        let recorder = Self::from_source(client, &source, progress).await;
        recorder.context("nothing was published: cannot record the import")
    }

    /// Like [`Self::start`], also for a withdrawal.
    pub async fn from_source(
        client: &Client,
        source: &ImportSource,
        progress: &ProgressBar,
    ) -> Result<Self, ClientError> {
        let reporter = Arc::new(Reporter {
            client: client.clone(),
            lease: retry_while_overloaded(|| client.start_import(source)).await?,
            progress: progress.clone(),
            plan: OnceLock::new(),
            report: OnceLock::new(),
        });
        let task_reporter = reporter.clone();
        let task = tokio::spawn(async move {
            loop {
                tokio::time::sleep(REPORT_INTERVAL).await;
                // The next report replaces a failed one.
                let _ = task_reporter.send_update(None).await;
            }
        });
        Ok(Self {
            reporter,
            _periodic_reports: AbortOnDropHandle::new(task),
        })
    }

    /// Call this before the first record is submitted, once the progress bar counts published rows.
    /// The imports whose rows are the first of `file` are continued.
    pub async fn start_publication(
        &self,
        file: &ValidatedFile,
        report: ImportReport,
        settings: Option<&Settings>,
        record_tag: Option<u32>,
    ) -> anyhow::Result<()> {
        let mut extended_ids = Vec::new();
        let row_count = (report.new_count + report.duplicate_count) as u64;
        let list = retry_while_overloaded(|| self.reporter.client.list_imports()).await?;
        for entry in list.imports.iter().filter(|entry| entry.is_open()) {
            if let Some(plan) = &entry.progress.plan
                && let earlier_count = plan.new_count + plan.duplicate_count
                && earlier_count < row_count
                && block_in_place(|| hash_rows(&file.entries, earlier_count))? == plan.rows_digest
            {
                extended_ids.push(entry.id);
            }
        }
        let plan = PublicationPlan {
            rows_digest: block_in_place(|| hash_rows(&file.entries, row_count))?,
            new_count: report.new_count as u64,
            duplicate_count: report.duplicate_count as u64,
            dataset: settings.and_then(|it| Some(it.dataset.as_ref()?.name.clone())),
            source: settings.and_then(|it| it.options.source.clone()),
            record_tag,
        };
        let result = self.report_plan(plan, extended_ids).await;
        result.context("nothing was published: cannot record the import")
    }

    /// Returns once `plan` is durable. See [`ImportUpdate::extended_ids`].
    pub async fn report_plan(
        &self,
        plan: PublicationPlan,
        extended_ids: Vec<u32>,
    ) -> Result<(), ClientError> {
        self.reporter.plan.get_or_init(|| (plan, extended_ids));
        self.reporter.send_update(None).await
    }

    /// Gives [`Self::finish`] the final counts of an import.
    pub fn set_report(&self, report: ImportReport) {
        self.reporter.report.get_or_init(|| report);
    }

    /// If the peer cannot be told, it keeps the import as unfinished, and a repetition clears that.
    /// `result` has the number of pending records.
    pub async fn finish(self, result: Result<usize, &anyhow::Error>) {
        let outcome = match result {
            Ok(pending_count) => ImportOutcome::Published {
                pending_count: pending_count as u64,
            },
            Err(error) => ImportOutcome::Failed {
                message: String::from_iter(format!("{error:#}").chars().take(MAX_ERROR_CHARACTERS)),
            },
        };
        if let Err(error) = self.reporter.send_update(Some(outcome)).await {
            tracing::debug!(%error, "cannot record the outcome of the import");
        }
    }
}

impl Reporter {
    async fn send_update(&self, outcome: Option<ImportOutcome>) -> Result<(), ClientError> {
        // Read before the position, which counts rows only once there is a plan.
        let (plan, extended_ids) = self.plan.get().cloned().unzip();
        let position = self.progress.position();
        let length = self.progress.length().unwrap_or(0);
        let new_count = plan.as_ref().map_or(0, |plan| plan.new_count);
        let report = self.report.get().copied().unwrap_or_default();
        let progress = ImportProgress {
            withdrawn_count: report.withdrawn_count as u64,
            refused_count: report.refused_count as u64,
            phase: self.progress.message(),
            phase_fraction: position as f64 / length.max(1) as f64,
            published_count: new_count.saturating_sub(length.saturating_sub(position)),
            plan,
        };
        let update = ImportUpdate {
            progress,
            outcome,
            extended_ids: extended_ids.unwrap_or_default(),
        };
        retry_while_overloaded(|| self.client.update_import(&self.lease, &update)).await
    }
}

/// Hashes the first `row_count` of `entries`, and leaves the file at its start.
fn hash_rows(mut entries: &File, row_count: u64) -> io::Result<String> {
    entries.rewind()?;
    let mut reader = BufReader::new(entries);
    for _ in 0..row_count {
        read_entry(&mut reader)?;
    }
    let byte_count = reader.stream_position()?;
    entries.rewind()?;
    let hash = hash_content(entries.take(byte_count))?;
    entries.rewind()?;
    Ok(hash)
}

fn describe_source(path: &Path, options: &ImportOptions) -> ImportSource {
    let name = options.file_name.clone().or(path.canonicalize().ok());
    // A pipe can be read only once. The validation reports an error.
    let hash_file = || {
        let mut file = File::open(path)?;
        // On macOS, a file in /dev/fd has the offset of its descriptor.
        file.rewind()?;
        hash_content(file)
    };
    let mut given_options = options.to_map();
    given_options.retain(|name, _| !name.starts_with("file_"));
    ImportSource {
        file_name: name.as_deref().unwrap_or(path).to_string_lossy().into(),
        file_bytes: path.metadata().map_or(0, |metadata| metadata.len()),
        content_hash: path.is_file().then(hash_file).and_then(Result::ok),
        is_upload: options.file_name.is_some(),
        is_withdrawal: false,
        options: given_options,
    }
}
