//! The identity of a row, by which an import recognizes it among published records.
//!
//! Whether two rows are similar depends on both sides: on the columns that they share, on the
//! notations in a column, and on the decimals of its numbers. So one [`RowDigester`] sees first the
//! published records and then the file, and what it learns can call for another pass.

use std::io;

use lumen_core::{PublicKey, Record, Timestamp};
use rayon::prelude::*;

use super::comparable_row::{ColumnSet, ComparableRow, is_comparable};
use super::legacy_cells::replace_cells;
use super::rounding::{Precision, count_decimals};
use super::spelling::{Notation, hash_number, hash_value, normalize_unicode};
use crate::import::columns::Column;
use crate::import::{MIN_ROWS_PER_JOB, SOURCE_COLUMN, ValidatedFile};

/// Identifies a row within one pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowDigest {
    /// Ignores what `approximate` ignores, and the values of numbers.
    pub key: u64,
    /// Ignores the spelling of values, private values, and a few added or removed columns.
    pub approximate: u64,
    pub exact: u64,
    pub precision: Precision,
}

/// An earlier record of the author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PublishedRow {
    pub digest: RowDigest,
    pub timestamp: Timestamp,
}

#[derive(Default)]
pub struct RowDigester {
    /// Each column that the file shares with comparable rows, with its notations on either side.
    pub notations: foldhash::HashSet<(u64, Notation)>,
    /// The columns with several notations of one kind of value, each with the least exact one:
    /// [`Notation::LocalDate`] or [`Notation::AmbiguousNumber`].
    mixed_columns: foldhash::HashMap<u64, Notation>,
    /// The decimals to which numbers are rounded, sorted by [`RowDigest::key`].
    precisions: Vec<(u64, Precision)>,
}

impl RowDigester {
    /// Returns whether another pass could find further similar rows. The first refinement shows
    /// that 45322 is a date or 1,234 no decimal number, and the second rounds numbers.
    pub fn refine_rules(&mut self, precisions: Vec<(u64, Precision)>) -> bool {
        let earlier_count = self.mixed_columns.len();
        for &(column, notation) in &self.notations {
            let has_other = |other| other != notation && self.notations.contains(&(column, other));
            if notation.is_date()
                && (Notation::DATES.into_iter().any(has_other) || has_other(Notation::LargeNumber))
            {
                self.mixed_columns.insert(column, Notation::LocalDate);
            } else if notation == Notation::AmbiguousNumber && has_other(Notation::LargeNumber) {
                self.mixed_columns.entry(column).or_insert(notation);
            }
        }
        if self.mixed_columns.len() == earlier_count && self.precisions.is_empty() {
            self.precisions = precisions;
            return !self.precisions.is_empty();
        }
        self.mixed_columns.len() > earlier_count
    }

    pub fn digest_records(
        &mut self,
        records: &[Record],
        author: PublicKey,
        file: &ValidatedFile,
    ) -> Vec<PublishedRow> {
        let records = records.iter().filter(|record| record.author() == author);
        let payloads = Vec::from_iter(records.clone().map(|record| record.payload()));
        let digests = self.digest_payloads(&payloads, &file.columns, None);
        let create_row = |(record, digest): (&Record, Option<(RowDigest, u64)>)| {
            Some(PublishedRow {
                digest: digest?.0,
                timestamp: record.timestamp(),
            })
        };
        records.zip(digests).filter_map(create_row).collect()
    }

    /// Also returns the key of each row in the history.
    pub fn digest_file(
        &mut self,
        file: &ValidatedFile,
        omitted_name: Option<&str>,
    ) -> io::Result<(Vec<RowDigest>, Vec<u64>)> {
        let shared_columns = self.list_shared_columns();
        let row_count = file.summary.row_count;
        let mut digests = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        file.read_batches(|payloads| {
            let batch_digests = self.digest_payloads(payloads, &shared_columns, omitted_name);
            digests.extend(batch_digests.into_iter().flatten())
        })?;
        Ok(digests)
    }

    /// Digests the rows of a workbook as release 0.2.0 published them.
    pub fn digest_legacy_rows(&mut self, file: &ValidatedFile) -> io::Result<Vec<RowDigest>> {
        let shared_columns = self.list_shared_columns();
        let (mut positions, mut digests) = (file.locations.iter_positions(), Vec::new());
        file.read_batches(|payloads| {
            let payloads = Vec::from_iter(payloads.iter().zip(&mut positions).map(
                |(payload, position)| {
                    let cells = file.legacy_cells.get(&position);
                    cells
                        .and_then(|cells| replace_cells(payload, cells))
                        .unwrap_or_else(|| payload.clone())
                },
            ));
            let batch_digests = self.digest_payloads(&payloads, &shared_columns, None);
            digests.extend(
                batch_digests
                    .into_iter()
                    .flatten()
                    .map(|(digest, _)| digest),
            )
        })?;
        Ok(digests)
    }

    fn list_shared_columns(&self) -> ColumnSet {
        let columns = self.notations.iter().map(|(column, _)| *column);
        // Unlike another added column, this one declares the rows distinct.
        columns
            .chain([Column::from_name(SOURCE_COLUMN).key])
            .collect()
    }

    /// Returns the digest and the history key of each payload that is a JSON object.
    fn digest_payloads(
        &mut self,
        payloads: &[impl AsRef<[u8]> + Sync],
        other_columns: &ColumnSet,
        omitted_name: Option<&str>,
    ) -> Vec<Option<(RowDigest, u64)>> {
        let digest_payload = |payload: &[u8]| {
            let mut row = ComparableRow::from_payload(payload, omitted_name)?;
            let is_comparable = is_comparable(&row.list_columns(), other_columns);
            row.cells
                .retain(|cell| !is_comparable || other_columns.contains(&cell.column));
            let shared_columns = is_comparable.then(|| row.list_columns());
            Some(((self.digest_row(&row), row.history_key), shared_columns))
        };
        let payloads = payloads.par_iter().with_min_len(MIN_ROWS_PER_JOB);
        let (digests, mut column_lists): (_, Vec<_>) = payloads
            .map(|payload| digest_payload(payload.as_ref()).unzip())
            .unzip();
        column_lists.dedup();
        self.notations
            .extend(column_lists.into_iter().flatten().flatten().flatten());
        digests
    }

    fn digest_row(&self, row: &ComparableRow) -> RowDigest {
        let mut digest = RowDigest {
            exact: row.exact_hash,
            ..RowDigest::default()
        };
        let mut numbers = Vec::with_capacity(row.cells.len());
        for cell in &row.cells {
            let column_notation = self.mixed_columns.get(&cell.column).copied();
            let (spelling, has_mixed_dates) =
                (cell.spelling, column_notation == Some(Notation::LocalDate));
            let is_serial_date = has_mixed_dates && spelling.notation == Notation::LargeNumber;
            if spelling.notation.is_number() && !is_serial_date {
                digest.key = digest.key.wrapping_add(cell.column);
                numbers.push((cell, column_notation));
            } else {
                let hash = if has_mixed_dates {
                    spelling.loose_hash
                } else {
                    spelling.strict_hash
                };
                digest.key = digest
                    .key
                    .wrapping_add(cell.column.wrapping_mul(spelling.loose_hash));
                digest.approximate = hash_value((digest.approximate, cell.name_key, hash));
            }
        }
        let position = self
            .precisions
            .binary_search_by_key(&digest.key, |(key, _)| *key)
            .ok();
        for (number_index, (cell, column_notation)) in numbers.into_iter().enumerate() {
            let text = normalize_unicode(cell.text.trim());
            digest
                .precision
                .add_number(number_index, count_decimals(&text));
            let decimal_count =
                position.map(|index| self.precisions[index].1.get_decimal_count(number_index));
            let hash = hash_number(&text, cell.spelling, decimal_count, column_notation);
            digest.approximate = hash_value((digest.approximate, cell.name_key, hash));
        }
        digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_must_share_most_columns_to_have_one_key() {
        let compute_digest = |payload: &str, other: &str| {
            let other_row = ComparableRow::from_payload(other.as_bytes(), None).unwrap();
            let other_columns = other_row.cells.iter().map(|cell| cell.column).collect();
            let digests = RowDigester::default().digest_payloads(&[payload], &other_columns, None);
            digests[0].unwrap().0
        };
        for (left, right, expected) in [
            (r#"{"a":"x","b":2}"#, r#"{"a":"X","b":2,"c":3}"#, true),
            (r#"{"a":"x"}"#, r#"{"a":"x","private_x":2}"#, true),
            (r#"{"a":"x","b":2}"#, r#"{"a":"x","c":3}"#, false),
            (r#"{"a":"x","b":2}"#, r#"{"a":"y","b":2}"#, false),
        ] {
            let digests = [compute_digest(left, right), compute_digest(right, left)];
            assert_ne!(digests[0].exact, digests[1].exact);
            assert_eq!(
                digests[0].key == digests[1].key,
                expected,
                "{left} and {right}"
            );
        }
    }
}
