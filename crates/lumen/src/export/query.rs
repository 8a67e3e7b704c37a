//! What to export, and in which form.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use lumen_core::PublicKey;
use lumen_query::{Columns, FilterOptions};
use serde::{Deserialize, Serialize};

use super::encoding::format_timestamp;
use super::report::ExportReport;
use crate::backup_marker::{BACKUP_VERSION, BackupMarker};
use crate::client::Client;
use crate::client::types::ListParameters;
use crate::ring_walk::{Listing, RingWalk};

/// The format of an export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ExportFormat {
    /// One JSON object per record
    #[default]
    Jsonl,
    /// A table with one column per payload field
    Csv,
    /// The same table with typed columns
    Parquet,
    /// A Darwin Core Archive of occurrences
    #[value(alias = "zip")]
    Dwca,
    /// A GeoJSON feature collection with a point for each record that has coordinates
    Geojson,
    /// The signed records as a record stream, for programs
    Records,
    /// The signed records between a header and a trailer: an exact backup that `import` restores
    Backup,
}

impl ExportFormat {
    /// Whether the output is written after the walk, from a stream of all records.
    pub(super) fn is_table(self) -> bool {
        self != Self::Jsonl && !self.is_signed()
    }

    pub(super) fn is_signed(self) -> bool {
        matches!(self, Self::Records | Self::Backup)
    }

    /// The bytes before the first encoded page.
    pub(super) fn encode_header(self) -> Vec<u8> {
        self.encode_marker(BackupMarker::Header {
            version: BACKUP_VERSION,
        })
    }

    /// The last entry.
    pub(super) fn encode_trailer(self, record_count: u64) -> Vec<u8> {
        self.encode_marker(BackupMarker::Trailer { record_count })
    }

    fn encode_marker(self, marker: BackupMarker) -> Vec<u8> {
        match self {
            Self::Backup => marker.to_bytes(),
            _ => Vec::new(),
        }
    }
}

/// The records to export. A cursor file stores this as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportSelection {
    /// The earliest timestamp, inclusive.
    pub since_us: Option<i64>,
    /// The latest timestamp, exclusive.
    pub until_us: Option<i64>,
    /// The only author to export.
    pub author: Option<PublicKey>,
    /// The conditions on the payload.
    #[serde(default)]
    pub filter: FilterOptions,
}

impl ExportSelection {
    /// Without `needs_all_retractions`, only a backup or the known IDs of the walk are sure to get theirs.
    pub(super) fn start_walk(
        &self,
        client: &Client,
        is_backup: bool,
        needs_all_retractions: bool,
    ) -> RingWalk {
        let filter = self.filter.clone();
        let parameters = ListParameters {
            since_us: self.since_us,
            until_us: self.until_us,
            author: self.author,
            species: filter.species,
            area: filter.area,
            equalities: filter.equalities,
            ranges: filter.ranges,
            retractions: Some(true),
            known_targets_only: (!needs_all_retractions).then_some(true),
            unmatched_retractions: is_backup.then_some(true),
            ..ListParameters::default()
        };
        RingWalk::new(client, Listing::Network(Box::new(parameters)))
    }

    /// The options of `lumen export` that make this selection.
    pub(super) fn describe_options(&self) -> String {
        let options = [
            ("since", Vec::from_iter(self.since_us.map(format_timestamp))),
            ("until", Vec::from_iter(self.until_us.map(format_timestamp))),
            (
                "author",
                Vec::from_iter(self.author.map(|key| key.to_string())),
            ),
            ("species", self.filter.species.clone()),
            ("area", Vec::from_iter(self.filter.area.clone())),
            ("where", self.filter.equalities.clone()),
            ("range", self.filter.ranges.clone()),
        ];
        let texts = Vec::from_iter(options.iter().flat_map(|(name, values)| {
            values
                .iter()
                .map(move |value| format!("--{name} {value:?}"))
        }));
        match texts.is_empty() {
            true => "no filter".into(),
            false => texts.join(" "),
        }
    }
}

/// What to export.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportQuery {
    /// The records.
    #[serde(flatten)]
    pub selection: ExportSelection,
    /// Comma-separated lists of the fields to write; none for the whole payload.
    #[serde(default)]
    pub columns: Vec<String>,
    /// The file that lists the records of earlier runs, which this one omits.
    pub cursor_path: Option<PathBuf>,
    /// The manifest to create.
    pub manifest_path: Option<PathBuf>,
    /// The manifest whose records are the only ones to export.
    pub source_manifest_path: Option<PathBuf>,
    /// The format of the output.
    pub format: ExportFormat,
}

impl ExportQuery {
    /// The bytes after the last encoded page.
    pub(super) fn encode_footer(&self, report: &ExportReport) -> Vec<u8> {
        let mut footer = Vec::new();
        if report.is_incomplete() {
            let has_cursor = self.cursor_path.is_some();
            footer = self
                .format
                .encode_marker(BackupMarker::Incomplete { has_cursor });
        }
        footer.extend(
            self.format
                .encode_trailer(report.record_count + report.retraction_count),
        );
        footer
    }

    /// Refuses options that are invalid for any peer. `output_path` is `None` for a stream.
    pub(crate) fn check_options(&self, output_path: Option<&Path>) -> anyhow::Result<()> {
        if let (Some(since_us), Some(until_us)) = (self.selection.since_us, self.selection.until_us)
        {
            ensure!(
                since_us < until_us,
                "--since {} must be before --until {}, which is exclusive",
                jiff::Timestamp::from_microsecond(since_us)?,
                jiff::Timestamp::from_microsecond(until_us)?
            );
        }
        self.parse_columns()?;
        match output_path {
            Some(_) => Ok(()),
            None => self.refuse_cursor(),
        }
    }

    /// Refuses a cursor, which an export to a stream cannot use.
    pub(super) fn refuse_cursor(&self) -> anyhow::Result<()> {
        ensure!(
            self.cursor_path.is_none(),
            "--cursor needs --output FILE, because the reader of a pipe may lose records that the cursor then skips"
        );
        Ok(())
    }

    /// Also validates the filter, so that no invalid option creates a file.
    pub(super) fn parse_columns(&self) -> anyhow::Result<Option<Columns>> {
        self.selection.filter.build_filter()?;
        ensure!(
            self.columns.is_empty() || !self.format.is_signed(),
            "--columns does not apply to the formats records and backup, because a signature covers the whole payload"
        );
        Ok(Columns::parse(&self.columns)?)
    }

    /// Refuses a cursor or a manifest that would replace another file of the export.
    pub(super) fn check_paths(&self, output_path: &Path) -> anyhow::Result<()> {
        let resolve_path = |path: &Path| {
            let path = std::path::absolute(path).ok()?;
            Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
        };
        let output_extensions = ["", "partial", "checkpoint", "lumen-tmp", "withdrawn"];
        let mut options = HashMap::new();
        for (option, path, extensions) in [
            ("--output", Some(output_path), &output_extensions[..]),
            (
                "--cursor",
                self.cursor_path.as_deref(),
                &[
                    "",
                    "next",
                    "unsaved",
                    super::output_receipt::RECEIPT_EXTENSION,
                ],
            ),
            ("--manifest", self.manifest_path.as_deref(), &[""]),
        ] {
            let mut paths =
                (extensions.iter()).filter_map(|it| resolve_path(&path?.with_added_extension(it)));
            if let Some(other) = paths.find_map(|path| options.insert(path, option)) {
                bail!("{option} and {other} must be different files");
            }
        }
        Ok(())
    }
}
