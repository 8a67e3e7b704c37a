//! The progress and outcome of each import, which the peer keeps across restarts.
//!
//! The importing process reports to the peer, which stores the result.

use indicatif::HumanCount;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is imported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ImportSource {
    /// The absolute path, the name of an upload, or `-` for stdin.
    pub file_name: String,
    /// The size of the file; 0 for stdin.
    pub file_bytes: u64,
    /// The BLAKE3 hash of the file, in hexadecimal; null for stdin.
    #[serde(default)]
    pub content_hash: Option<String>,
    /// Whether the file came from the web page.
    pub is_upload: bool,
    /// Whether this is a withdrawal. It has no file, its rows are retractions, `content_hash` covers its
    /// IDs, and `options` has the fields of its request, but no `ids` if there are over 64.
    #[serde(default)]
    pub is_withdrawal: bool,
    /// The options of `lumen import` that were given.
    #[schema(value_type = Object)]
    pub options: serde_json::Map<String, serde_json::Value>,
}

/// The rows of a file, known before the first of them is published.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PublicationPlan {
    /// The hash of all rows, which identifies a repetition of the import.
    pub rows_digest: String,
    /// The rows to publish.
    pub new_count: u64,
    /// The rows that were already published.
    pub duplicate_count: u64,
    /// Null for a backup, and for stdin without `--dataset`.
    #[serde(default)]
    pub dataset: Option<String>,
    /// The value of `--source`, given or reused. Null also for an import of an earlier release.
    #[serde(default)]
    pub source: Option<String>,
    /// Identifies the import's records on the peer's disk. Null for a backup.
    #[serde(default)]
    pub record_tag: Option<u32>,
}

/// How far an import has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ImportProgress {
    /// What a running import is doing.
    pub phase: String,
    /// The finished part of the phase, from 0 to 1.
    pub phase_fraction: f64,
    /// Null while nothing is published.
    pub plan: Option<PublicationPlan>,
    /// The new rows that are known to be on the peer's disk. There may be more, unless `is_count_exact`.
    pub published_count: u64,
    /// The records that `--replace` withdraws.
    #[serde(default)]
    pub withdrawn_count: u64,
    /// The records that the network has refused, because they were withdrawn. Known at the end.
    #[serde(default)]
    pub refused_count: u64,
}

/// The body of `PUT /v1/imports/{id}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ImportUpdate {
    #[serde(flatten)]
    /// How far the import has come.
    pub progress: ImportProgress,
    /// Null while the import runs.
    pub outcome: Option<ImportOutcome>,
    /// The earlier imports whose remaining rows are all among the rows of this one.
    #[serde(default)]
    pub extended_ids: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
/// How an import ended.
pub enum ImportOutcome {
    /// Every row is on the peer's disk.
    Published {
        /// The rows that are not yet saved.
        pending_count: u64,
    },
    /// It stopped with an error.
    Failed {
        /// The error.
        message: String,
    },
}

/// The stage of an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ImportState {
    /// Its process is connected to the peer.
    Running,
    /// Every row is on the peer's disk, and some may not be saved yet.
    Pending,
    /// Every row is saved.
    Saved,
    /// The command line reported an error before anything was published.
    Refused,
    /// It stopped early, or damage may have destroyed pending rows. This is a problem in the status.
    Unfinished,
    /// It was unfinished, and a later import of the file took over.
    Continued,
    /// It was unfinished, and the user gave it up.
    Dismissed,
}

/// One import.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ImportEntry {
    /// Counts the peer's imports from 1.
    pub id: u32,
    /// Network time at the start.
    pub started_at_us: i64,
    /// The stage.
    pub state: ImportState,
    /// What is imported.
    #[serde(flatten)]
    pub source: ImportSource,
    /// How far it has come.
    #[serde(flatten)]
    pub progress: ImportProgress,
    /// An upper bound on the rows that are not yet saved, once all are published.
    pub pending_count: u64,
    /// The peer's total of lost writes before the publication. A pending import is unfinished once
    /// the total differs.
    #[serde(default)]
    pub write_loss_count: u64,
    /// Whether the peer has counted the records of the stopped import on its disk.
    #[serde(default)]
    pub is_count_exact: bool,
    /// The error that stopped it, without the text that it quoted; null if its process or the peer ended.
    pub error: Option<String>,
}

impl ImportEntry {
    /// States how many rows of an import that has not ended normally are published.
    pub fn describe_progress(&self) -> String {
        match &self.progress.plan {
            None if self.source.is_withdrawal => "this attempt withdrew no record".into(),
            None => "this attempt published no row".into(),
            Some(plan) => format!(
                "{}{} of {} {}",
                if self.is_count_exact { "" } else { "at least " },
                HumanCount(plan.duplicate_count + self.progress.published_count),
                HumanCount(plan.duplicate_count + plan.new_count),
                match self.source.is_withdrawal {
                    true => "records are withdrawn",
                    false => "rows are published",
                }
            ),
        }
    }

    /// What a withdrawal names.
    pub fn describe_targets(&self) -> String {
        match self.source.options.get("dataset") {
            Some(name) => format!("the dataset {name}"),
            None => "records by ID".into(),
        }
    }

    /// Whether the import is running or unfinished.
    pub fn is_open(&self) -> bool {
        matches!(self.state, ImportState::Running | ImportState::Unfinished)
    }

    /// The start in UTC, to the minute.
    pub fn format_start_time(&self) -> String {
        format_time(self.started_at_us)
    }
}

/// In UTC, to the minute.
pub fn format_time(time_us: i64) -> String {
    let time = jiff::Timestamp::from_microsecond(time_us).unwrap_or_default();
    time.strftime("%F %R UTC").to_string()
}

/// The response of `GET /v1/imports`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportList {
    /// The newest is first.
    pub imports: Vec<ImportEntry>,
}

/// The imports of one file and its later versions.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DatasetSummary {
    /// The value of `--dataset`.
    pub name: String,
    /// Its published rows.
    pub record_count: u64,
    /// Network time at its latest import.
    pub imported_at_us: i64,
    /// The options of `lumen import` that its next import reuses.
    #[schema(value_type = Object)]
    pub options: serde_json::Map<String, serde_json::Value>,
    /// The columns that it publishes.
    pub columns: Vec<String>,
    /// The columns that stay unpublished.
    pub dropped_columns: Vec<String>,
    /// The rows that `--skip-lines` has named, which stay unpublished.
    pub omitted_row_count: u64,
}

/// The response of `GET /v1/datasets`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DatasetList {
    /// The most recently imported is first.
    pub datasets: Vec<DatasetSummary>,
}
