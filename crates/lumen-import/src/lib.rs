//! Publishes each row of a file as one record.
//!
//! Others can copy a record at once, so an import has two steps. [`validate_file`] reads the whole file into a
//! temporary file of payloads. [`run_import`] then compares those with the records of the file's
//! dataset and the author's other records, and signs and saves the new ones. [`withdraw_records`]
//! and `--replace` publish retractions.

mod booleans;
mod columns;
mod comparison;
mod coordinates;
mod datasets;
mod files;
mod formats;
mod json_filter;
mod locations;
mod options;
mod privacy;
mod publication;
mod question;
mod quota;
mod recorder;
mod row_errors;
mod row_file;
mod rows;
mod selection;
mod signing;
mod stable_hash;
mod submission;
mod summary;
#[cfg(test)]
mod tests;
mod timestamp_columns;
mod timestamps;
mod validation;
mod vocabulary;
mod withdrawal;

pub use comparison::stamp::{invalidate_stamp, is_stamp_valid, renew_stamp};
pub use datasets::{count_imported_records, list_datasets};
pub use options::*;
pub use publication::run_import;
pub use question::*;
pub use summary::*;
pub use validation::{ValidatedFile, validate_file};
pub use withdrawal::{
    Confirm, PlanSummary, WITHDRAWAL_LIMITS, WithdrawalReport, WithdrawalRequest, withdraw_records,
};

/// The column that `--source` adds to every row.
const SOURCE_COLUMN: &str = "import_source";
/// The column, and the element of `meta.xml`, with which an extension row refers to its core row.
const CORE_ID_COLUMN: &str = "coreid";

/// Smaller parallel jobs spend more time on waking threads than on rows.
const MIN_ROWS_PER_JOB: usize = 256;

/// Restarts `progress` for a phase of `length` steps.
fn start_phase(progress: &indicatif::ProgressBar, name: &'static str, length: u64) {
    progress.reset();
    progress.set_length(length);
    progress.set_message(name);
}

/// As in `1 row` and `2 rows`.
fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Quotes and joins `names`.
fn format_names(names: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("{:?}", name.as_ref()))).join(", ")
}

/// Quotes the start of `text`.
fn format_excerpt(text: &str) -> String {
    format!("{:?}", format!("{:.60}", text.trim()))
}
