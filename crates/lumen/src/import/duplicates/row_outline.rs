//! A short form of a row that rules out its equality and similarity to the rows of any file.
//!
//! A [`RowDigest`](super::digest::RowDigest) depends on the columns and notations of the other side,
//! so it cannot be stored. An outline keeps a hash for each cell, and combines them on demand.

use super::digest::{ColumnSet, MixedColumns, is_comparable};
use super::spelling::{Notation, hash_approximately};
use crate::import::columns::Column;
use crate::import::privacy::remove_private_values;
use crate::payload::Members;

/// The cells of a row that are neither blank nor private.
pub struct RowOutline {
    pub columns: Vec<(u64, Notation)>,
    /// One per column. A large number has the hash of the serial date that it may be.
    pub cell_hashes: Vec<[u8; 2]>,
}

impl RowOutline {
    /// `None` unless `payload` is a JSON object.
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        let members = Members::from_payload(payload)?;
        let mut outline = Self {
            columns: Vec::with_capacity(members.0.len()),
            cell_hashes: Vec::with_capacity(members.0.len()),
        };
        for (name, text) in members.iter_cells() {
            let column = Column::from_name(name);
            if !text.trim().is_empty()
                && let Some(text) = remove_private_values(name, column.role, text)
            {
                let (hash, notation) = hash_approximately(text.trim(), Some(Notation::Date));
                outline.columns.push((column.key, notation));
                outline.cell_hashes.push((hash as u16).to_le_bytes());
            }
        }
        Some(outline)
    }
}

/// Computes the keys of the outlines that have the same columns. Rows with equal
/// [`without_numbers`](super::digest::RowDigest::without_numbers) digests get equal keys.
pub struct KeyFunction {
    /// Whether the keys cover only the columns that the other side has too.
    pub is_comparable: bool,
    /// The sum for the numbers, whose values are ignored because either side may have rounded them.
    number_sum: u64,
    /// For each cell, the multiplier of its hash, or 0 to ignore it.
    multipliers: Vec<u64>,
}

impl KeyFunction {
    pub fn new(
        columns: &[(u64, Notation)],
        other_columns: &ColumnSet,
        mixed_columns: &MixedColumns,
    ) -> Self {
        let shared_columns = columns
            .iter()
            .filter(|(column, _)| other_columns.contains(column));
        let mut function = Self {
            is_comparable: is_comparable(shared_columns.count(), columns.len()),
            number_sum: 0,
            multipliers: vec![0; columns.len()],
        };
        for (&(column, notation), multiplier) in columns.iter().zip(&mut function.multipliers) {
            if function.is_comparable && !other_columns.contains(&column) {
                continue;
            }
            if notation.is_number(mixed_columns.get(&column).copied()) {
                function.number_sum = function.number_sum.wrapping_add(column);
            } else {
                *multiplier = column;
            }
        }
        function
    }

    pub fn compute_key(&self, cell_hashes: &[[u8; 2]]) -> u64 {
        std::iter::zip(&self.multipliers, cell_hashes)
            .map(|(multiplier, hash)| multiplier.wrapping_mul(u16::from_le_bytes(*hash).into()))
            .fold(self.number_sum, u64::wrapping_add)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use rand::SeedableRng;
    use rand::seq::IndexedRandom;

    use super::*;
    use crate::import::duplicates::digest::{Interpretation, RowDigest};
    use crate::payload::encode_object;

    #[test]
    fn keys_are_equal_whenever_the_digests_without_numbers_are() {
        const NAMES: [&str; 5] = ["a", "b", "c", "d", "private_e"];
        const TEXTS: [&str; 11] = [
            "",
            "Möwe",
            " MÖWE",
            "Stork",
            "2024-01-31",
            "1/31/24",
            "45322",
            "45323",
            "1,234",
            "3.5",
            "12345678901234567890",
        ];
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut keys_by_digest = HashMap::new();
        for _ in 0..20_000 {
            let payload = encode_object(NAMES.map(|name| (name, TEXTS.choose(&mut rng))));
            let mut choose_column = || Column::from_name(NAMES.choose(&mut rng).unwrap()).key;
            let other_columns = ColumnSet::from_iter([(); 5].map(|()| choose_column()));
            let interpretation = Interpretation {
                mixed_columns: [Notation::Date, Notation::AmbiguousNumber]
                    .map(|notation| (choose_column(), notation))
                    .into(),
                ..Interpretation::default()
            };
            let (digest, ..) =
                RowDigest::from_payload(&payload, &other_columns, &interpretation).unwrap();
            let outline = RowOutline::from_payload(&payload).unwrap();
            let key = KeyFunction::new(
                &outline.columns,
                &other_columns,
                &interpretation.mixed_columns,
            )
            .compute_key(&outline.cell_hashes);
            let expected_key = *keys_by_digest.entry(digest.without_numbers).or_insert(key);
            assert_eq!(key, expected_key, "{}", payload.escape_ascii());
        }
        let distinct_keys = HashSet::<_>::from_iter(keys_by_digest.values());
        assert_eq!(distinct_keys.len(), keys_by_digest.len());
    }
}
