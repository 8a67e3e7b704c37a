//! Reports an import to the peer, from the process that runs it.

use std::fs::File;
use std::io::Seek;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use indicatif::ProgressBar;
use serde_json::Value;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;

use super::{ImportOutcome, ImportProgress, ImportSource, ImportUpdate, PublicationPlan};
use crate::client::{Client, ClientError, ImportLease, retry_while_overloaded};
use crate::import::{ImportOptions, ImportReport, ImportResult};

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
    plan: OnceLock<PublicationPlan>,
}

impl ImportRecorder {
    /// Returns once the import is durably recorded. From then on, it reports `progress`.
    pub async fn start(
        client: &Client,
        path: &Path,
        options: &ImportOptions,
        progress: &ProgressBar,
    ) -> anyhow::Result<Self> {
        let source = describe_source(path, options)?;
        let lease = retry_while_overloaded(|| client.start_import(&source)).await;
        let reporter = Arc::new(Reporter {
            client: client.clone(),
            lease: lease.context("nothing was published: cannot record the import")?,
            progress: progress.clone(),
            plan: OnceLock::new(),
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
    /// `entries` has the file's rows, and is left at its start.
    pub async fn start_publication(
        &self,
        mut entries: &File,
        report: ImportReport,
    ) -> anyhow::Result<()> {
        let mut hasher = blake3::Hasher::new();
        block_in_place(|| {
            entries.rewind()?;
            hasher.update_reader(entries)?;
            entries.rewind()
        })?;
        self.reporter.plan.get_or_init(|| PublicationPlan {
            rows_digest: hasher.finalize().to_string(),
            new_count: report.new_count as u64,
            duplicate_count: report.duplicate_count as u64,
        });
        let result = self.reporter.send_update(None).await;
        result.context("nothing was published: cannot record the import")
    }

    /// If the peer cannot be told, it keeps the import as unfinished, and a repetition clears that.
    pub async fn finish(self, result: &anyhow::Result<ImportResult>) {
        let outcome = match result {
            Ok(result) => ImportOutcome::Published {
                pending_count: result
                    .report
                    .map_or(0, |report| report.pending_count as u64),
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
        let plan = self.plan.get().cloned();
        let position = self.progress.position();
        let progress = ImportProgress {
            phase: self.progress.message(),
            phase_fraction: position as f64 / self.progress.length().unwrap_or(0).max(1) as f64,
            published_count: plan.as_ref().map_or(0, |_| position),
            plan,
        };
        let update = ImportUpdate { progress, outcome };
        retry_while_overloaded(|| self.client.update_import(&self.lease, &update)).await
    }
}

fn describe_source(path: &Path, options: &ImportOptions) -> anyhow::Result<ImportSource> {
    let name = options.file_name.clone().or(path.canonicalize().ok());
    let mut given_options: serde_json::Map<_, _> =
        serde_json::from_value(serde_json::to_value(options)?)?;
    let default_options = serde_json::to_value(ImportOptions::default())?;
    given_options.retain(|name, value: &mut Value| {
        *value != default_options[name] && !name.starts_with("file_")
    });
    Ok(ImportSource {
        file_name: name.as_deref().unwrap_or(path).to_string_lossy().into(),
        file_bytes: path.metadata().map_or(0, |metadata| metadata.len()),
        is_upload: options.file_name.is_some(),
        options: given_options,
    })
}
