//! The rules for column names.

use std::collections::HashSet;

use anyhow::ensure;

use crate::export::{CSV_METADATA_COLUMNS, JSON_METADATA_NAMES};

pub(super) const MAX_COLUMN_COUNT: usize = 4096;

/// The characters by which names are compared: `eventDate`, `event_date` and `Event Date` are equal.
pub(super) fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    name.chars()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
}

/// Matches `private_latitude` in any case, and also `Private Latitude` and `privateLatitude`.
pub(super) fn is_private_column(name: &str) -> bool {
    const PREFIX: &str = "private";
    let name = name.trim_start_matches(|character: char| !character.is_alphanumeric());
    name.split_at_checked(PREFIX.len())
        .is_some_and(|(prefix, suffix)| {
            prefix.eq_ignore_ascii_case(PREFIX)
                && suffix.starts_with(|character: char| !character.is_lowercase())
        })
}

pub(super) fn check_column_count(column_count: usize) -> anyhow::Result<()> {
    ensure!(
        column_count <= MAX_COLUMN_COUNT,
        "there are {column_count} columns, but the maximum is {MAX_COLUMN_COUNT}"
    );
    Ok(())
}

/// Refuses too many columns, a repeated name, and the columns of an export.
pub(super) fn check_column_names(names: &[&str]) -> anyhow::Result<()> {
    check_column_count(names.len())?;
    ensure!(
        !names.starts_with(&CSV_METADATA_COLUMNS) && !names.starts_with(&JSON_METADATA_NAMES),
        "this is the output of `lumen export`, and importing it would publish its rows again. \
         To restore records, export them with --format records"
    );
    let mut distinct_names = HashSet::with_capacity(names.len());
    for name in names {
        ensure!(
            is_private_column(name)
                || !name
                    .split([' ', ',', ';', ':', '|', '\t'])
                    .any(|part| part.contains('_') && is_private_column(part)),
            "the name {name:?} contains a private column, so the file is read with the wrong separator. Pass --separator"
        );
        ensure!(
            distinct_names.insert(name),
            "two columns are named {name:?}. Rename one"
        );
    }
    Ok(())
}

/// Ends the validation at once, because every further row would repeat it.
#[derive(Debug, thiserror::Error)]
pub(super) enum ColumnError {
    #[error(
        "column {0:?} has a value. Such columns hold the true locations of protected species, and \
         publication cannot be undone. Pass --private-columns drop or --private-columns include"
    )]
    Private(String),
    #[error("--timestamp-column {name:?} must match exactly one of the columns {columns:?}")]
    UnknownTimestampColumn { name: String, columns: Vec<String> },
}
