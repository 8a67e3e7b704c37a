//! The preview and the result of an import.

use serde::{Deserialize, Serialize};

use super::ImportFormat;

/// What an import published, or would publish without `dry_run`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportResult {
    /// Whether this is only a preview.
    pub dry_run: bool,
    /// What the file contains.
    #[serde(flatten)]
    pub summary: FileSummary,
    /// `None` after a dry run without a running peer.
    #[serde(flatten)]
    pub report: Option<ImportReport>,
}

/// What a valid file contains.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileSummary {
    /// `None` for a backup, and for stdin without `--dataset`.
    pub dataset: Option<String>,
    /// Identifies the rows to publish and the records to withdraw. `None` for a backup, and without a peer.
    #[serde(default)]
    pub plan_digest: Option<String>,
    /// The given or inferred format.
    pub format: ImportFormat,
    /// The line of a table's header. Earlier lines are ignored.
    pub header_line: Option<u64>,
    /// The number of rows, or of records in a backup.
    pub row_count: usize,
    /// The retractions among the records of a backup.
    #[serde(skip)]
    pub retraction_count: usize,
    /// Whether the records have a backup's markers, so that a peer has chosen the forms of their retractions.
    #[serde(skip)]
    pub has_backup_markers: bool,
    /// Sentences that state what a restore lacks. With any, the import fails after its publication.
    #[serde(default)]
    pub omissions: Vec<String>,
    /// The sheets of a workbook or the tables of an archive, including omitted ones.
    pub tables: Vec<TableSummary>,
    /// The columns that are not published.
    pub dropped_columns: Vec<String>,
    /// Sentences that state the header, each table's count, the dropped columns and rows, the private
    /// data that is included, and the source of the timestamps. Show all of them with the rows.
    pub notes: Vec<String>,
    /// The column names of `first_rows`.
    pub columns: Vec<String>,
    /// The cells of the first few new rows, and of the first new row of each further table.
    pub first_rows: Vec<Vec<String>>,
    /// Where each of `first_rows` is in the file, as in `line 3`.
    pub first_row_locations: Vec<String>,
    /// The timestamp of each of `first_rows` in RFC 3339, or `None` for the signing time.
    pub first_row_timestamps: Vec<Option<String>>,
}

/// One of several tables in a file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableSummary {
    /// The value of `--table` that selects it.
    pub name: String,
    /// `None` if it was not read.
    pub row_count: Option<usize>,
    /// `None` if it was not compared with the published rows.
    pub new_count: Option<usize>,
    /// Why it is not imported, if it is not.
    pub omission_cause: Option<String>,
}

/// The comparison of a file with the published rows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ImportReport {
    /// The rows that were submitted, or would be without `dry_run`. For a backup, all records.
    pub new_count: usize,
    /// The rows that were already published.
    pub duplicate_count: usize,
    /// Those of them whose key is published with other values.
    pub changed_count: usize,
    /// The published rows of the dataset that the file lacks.
    pub missing_count: usize,
    /// The records that `--replace` withdraws.
    #[serde(default)]
    pub withdrawn_count: usize,
    /// Those of them that a row of the file corrects.
    #[serde(default)]
    pub corrected_count: usize,
    /// The further records that stay public until `--replace` is repeated, because their corrections are not saved.
    #[serde(default)]
    pub deferred_count: usize,
    /// The records that the network refused, because they were withdrawn.
    #[serde(default)]
    pub refused_count: usize,
    /// The rows and retractions that are on the peer's disk, but not yet saved.
    pub pending_count: usize,
}

impl ImportReport {
    /// `None` unless a withdrawal is deferred.
    pub fn describe_deferral(&self) -> Option<String> {
        let records = crate::format_count(self.deferred_count, "corrected record");
        (self.deferred_count > 0).then(|| format!(
            "Still public: {records}. A record is withdrawn only once its correction is saved, so repeat this import with --replace when no write is pending."
        ))
    }

    /// The counts of a table's rows, as sentences.
    pub fn describe_counts(&self) -> String {
        let (new_count, duplicate_count) = (self.new_count, self.duplicate_count);
        let row_count = new_count + duplicate_count;
        let text =
            format!("{row_count} rows: {new_count} new, {duplicate_count} already published.");
        match (self.withdrawn_count, self.corrected_count) {
            (0, _) => text,
            (count, corrected_count) => {
                format!(
                    "{text} Withdrawals: {count}, of which {corrected_count} with a correction."
                )
            }
        }
    }
}
