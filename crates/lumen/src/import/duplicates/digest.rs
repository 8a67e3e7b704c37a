//! The identity of a row, by which an import recognizes it among published records.
//!
//! Whether two rows are similar depends on both sides: on the columns that they share, on the
//! notations in a column, and on the decimals of its numbers. So one [`RowDigester`] sees first the
//! published records and then the file, and what it learns can call for another pass.

use std::io;

use lumen_core::{PublicKey, Record, Timestamp};
use rayon::prelude::*;

use super::comparable_row::{CellUse, ColumnSet, ComparableRow, KeyFunction, MixedColumns};
use super::rounding::{Precision, count_decimals};
use super::spelling::{Notation, hash_number, hash_value, normalize_unicode};
use crate::import::columns::Column;
use crate::import::{MIN_ROWS_PER_JOB, SOURCE_COLUMN, ValidatedFile};

/// Identifies a row within one pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowDigest {
    /// See [`KeyFunction`].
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

pub struct RowDigester<'a> {
    pub author: PublicKey,
    pub file: &'a ValidatedFile,
    /// The columns of the file that comparable published rows have too.
    pub shared_columns: ColumnSet,
    /// Each shared column with every notation that it has on either side.
    notations: foldhash::HashSet<(u64, Notation)>,
    pub mixed_columns: MixedColumns,
    /// The decimals to which numbers are rounded, sorted by [`RowDigest::key`].
    precisions: Vec<(u64, Precision)>,
}

impl<'a> RowDigester<'a> {
    pub fn new(author: PublicKey, file: &'a ValidatedFile) -> Self {
        Self {
            author,
            file,
            // Unlike another added column, this one declares the rows distinct.
            shared_columns: ColumnSet::from_iter([Column::from_name(SOURCE_COLUMN).key]),
            notations: Default::default(),
            mixed_columns: MixedColumns::new(),
            precisions: Vec::new(),
        }
    }

    /// Returns the digester for the next pass, if that could find further similar rows. The first
    /// refinement shows that 45322 is a date or 1,234 no decimal number, and the second rounds numbers.
    pub fn refine(&self, precisions: Vec<(u64, Precision)>) -> Option<Self> {
        let mut next = Self::new(self.author, self.file);
        next.mixed_columns = self
            .shared_columns
            .iter()
            .filter_map(|&column| Some((column, self.find_mixed_notation(column)?)))
            .collect();
        if next.mixed_columns.len() == self.mixed_columns.len() {
            next.precisions = precisions;
            return (self.precisions.is_empty() && !next.precisions.is_empty()).then_some(next);
        }
        Some(next)
    }

    fn find_mixed_notation(&self, column: u64) -> Option<Notation> {
        let count_present = |notations: &[Notation]| {
            notations
                .iter()
                .filter(|&&notation| self.notations.contains(&(column, notation)))
                .count()
        };
        match (
            count_present(&Notation::DATES),
            count_present(&[Notation::LargeNumber]),
        ) {
            (2.., _) | (1, 1) => Some(Notation::LocalDate),
            (0, 1) if count_present(&[Notation::AmbiguousNumber]) == 1 => {
                Some(Notation::AmbiguousNumber)
            }
            _ => None,
        }
    }

    /// Whether a column that both sides have contains a date or time.
    pub fn has_dates(&self) -> bool {
        self.notations
            .iter()
            .any(|(_, notation)| Notation::DATES.contains(notation))
    }

    pub fn add_shared_columns(&mut self, columns: impl IntoIterator<Item = (u64, Notation)>) {
        for (column, notation) in columns {
            if self.notations.insert((column, notation)) {
                self.shared_columns.insert(column);
            }
        }
    }

    pub fn digest_records(&mut self, records: &[Record]) -> Vec<PublishedRow> {
        let records = Vec::from_iter(
            records
                .iter()
                .filter(|record| record.author() == self.author),
        );
        let payloads = Vec::from_iter(records.iter().map(|record| record.payload()));
        let digests = self.digest_payloads(&payloads, &self.file.columns);
        let create_row = |(record, digest): (&Record, Option<(RowDigest, u64)>)| {
            Some(PublishedRow {
                digest: digest?.0,
                timestamp: record.timestamp(),
            })
        };
        records
            .into_iter()
            .zip(digests)
            .filter_map(create_row)
            .collect()
    }

    /// Also returns the key of each row in the history.
    pub fn digest_file(&mut self) -> io::Result<(Vec<RowDigest>, Vec<u64>)> {
        let (row_count, shared_columns) =
            (self.file.summary.row_count, self.shared_columns.clone());
        let mut digests = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        self.file.read_batches(|payloads| {
            digests.extend(
                self.digest_payloads(payloads, &shared_columns)
                    .into_iter()
                    .flatten(),
            )
        })?;
        Ok(digests)
    }

    /// Returns the digest and the history key of each payload that is a JSON object.
    fn digest_payloads(
        &mut self,
        payloads: &[impl AsRef<[u8]> + Sync],
        other_columns: &ColumnSet,
    ) -> Vec<Option<(RowDigest, u64)>> {
        let digest_payload = |payload: &[u8]| {
            let row = ComparableRow::from_payload(payload)?;
            let (digest, columns) = self.digest_row(&row, other_columns);
            Some(((digest, row.history_key), columns))
        };
        let payloads = payloads.par_iter().with_min_len(MIN_ROWS_PER_JOB);
        let (digests, mut column_lists): (_, Vec<_>) = payloads
            .map(|payload| digest_payload(payload.as_ref()).unzip())
            .unzip();
        column_lists.dedup();
        self.add_shared_columns(column_lists.into_iter().flatten().flatten());
        digests
    }

    /// Also returns the columns by which `row` is compared with rows that have `other_columns`.
    fn digest_row(
        &self,
        row: &ComparableRow,
        other_columns: &ColumnSet,
    ) -> (RowDigest, Vec<(u64, Notation)>) {
        let mut columns = row.list_columns();
        let function = KeyFunction::new(&columns, other_columns, &self.mixed_columns);
        let key = function.compute_key(row.cells.iter().map(|cell| cell.spelling.loose_hash));
        let mut digest = RowDigest {
            key,
            exact: row.exact_hash,
            ..RowDigest::default()
        };
        let common_precision = self
            .precisions
            .binary_search_by_key(&key, |(key, _)| *key)
            .map(|index| self.precisions[index].1);
        let mut number_index = 0;
        for (cell, (_, cell_use)) in row.cells.iter().zip(&function.cells) {
            let column_notation = self.mixed_columns.get(&cell.column).copied();
            let hash = match cell_use {
                CellUse::Ignored => continue,
                CellUse::TextOrDate if column_notation == Some(Notation::LocalDate) => {
                    cell.spelling.loose_hash
                }
                CellUse::TextOrDate => cell.spelling.strict_hash,
                CellUse::Number => {
                    let text = normalize_unicode(cell.text.trim());
                    digest
                        .precision
                        .add_number(number_index, count_decimals(&text));
                    let decimal_count = common_precision
                        .ok()
                        .map(|precision| precision.get_decimal_count(number_index));
                    number_index += 1;
                    hash_number(&text, cell.spelling, decimal_count, column_notation)
                }
            };
            digest.approximate = hash_value((digest.approximate, cell.name_key, hash));
        }
        columns.retain(|(column, _)| function.is_comparable && other_columns.contains(column));
        (digest, columns)
    }
}
