//! Publishes each row of a file as one record.
//!
//! Publication cannot be undone, so it has two steps. [`validate_file`] reads the whole file into a
//! temporary file of payloads. `import_rows` compares those with the author's earlier records,
//! and signs and saves the new ones.

mod archive;
mod candidates;
mod columns;
mod comparison;
mod dates;
mod delimited;
mod digest;
mod duplicates;
mod history;
mod json_lines;
mod layout;
mod lines;
mod locations;
mod options;
mod outline_cache;
mod publication;
mod question;
mod rounding;
mod row_outline;
mod rows;
mod spelling;
mod stamp;
mod submission;
mod summary;
mod table;
#[cfg(test)]
mod tests;
mod validation;

pub use options::*;
pub use publication::run_import;
pub use question::*;
pub(crate) use stamp::{invalidate_stamp, is_stamp_valid, renew_stamp};
pub use summary::*;
pub use validation::{ValidatedFile, validate_file};

/// The column that `--source` adds to every row.
const SOURCE_COLUMN: &str = "import_source";

/// Smaller parallel jobs spend more time on waking threads than on rows.
const MIN_ROWS_PER_JOB: usize = 256;

/// Restarts `progress` for a phase of `length` steps.
fn start_phase(progress: &indicatif::ProgressBar, name: &'static str, length: u64) {
    progress.reset();
    progress.set_length(length);
    progress.set_message(name);
}
