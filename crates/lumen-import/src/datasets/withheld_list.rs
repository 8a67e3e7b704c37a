//! The one list of the rows that the user has kept out of the network: skipped, private or withdrawn.
//!
//! It has hashes of whole rows only. A hash of each cell would let anyone with the data directory recover a
//! withdrawn coordinate by enumeration.

use std::io;

use lumen_core::IdPrefix;

use super::migration::{read_version_1_rows, remove_version_1_rows};
use super::{Datasets, NO_TAG};
use crate::comparison::RowIdentity;
use crate::files::{read_words, replace_file};
use crate::stable_hash::hash_value;

/// Has [`WORDS_PER_ROW`] little-endian u64 for each [`WithheldRow`].
const LIST_FILE: &str = "withheld-rows-v1";
const WORDS_PER_ROW: usize = 7;
/// In this list, the tag of the imports without a dataset, and of the records that `lumen put` or an earlier
/// release wrote through this peer. `NO_TAG` is that of a withdrawn row that may be in any file.
pub const STREAMS_TAG: u32 = u32::MAX;
/// The source of a row of release 0.3.0 that may come from any import of its dataset.
pub const ANY_SOURCE: u64 = u64::MAX;

/// The discriminants are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum WithholdingReason {
    Skipped = 0,
    /// A skipped row that does not look like an observation, such as a total.
    Summary = 1,
    PastLastLine = 2,
    Private = 3,
    #[default]
    Withdrawn = 4,
    /// A row after `--last-line` that is no observation of the table, as in a summary.
    Footer = 5,
}

/// What identifies a row. Each hash is 0 if the row has none, or if it is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RowHashes {
    /// Of its cells in the file, which no option changes.
    pub content: u64,
    /// Of the cells that it is published with, without its source.
    pub digest: u64,
    pub key: u64,
    pub source: u64,
}

impl RowHashes {
    pub fn from_identity(identity: &RowIdentity) -> Self {
        Self {
            content: 0,
            digest: identity.digest.wrapping_sub(identity.source),
            key: identity.key.unwrap_or(0),
            source: identity.source,
        }
    }

    pub fn is_unknown(&self) -> bool {
        self.content == 0 && self.digest == 0 && self.key == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct WithheldRow {
    pub dataset_tag: u32,
    pub reason: WithholdingReason,
    /// Whether the file should still have the row. If it does not, the row may have been edited.
    pub is_expected: bool,
    /// The copies of the row that the file had and did not omit.
    pub copy_count: u64,
    /// The hash of the ID of a withdrawn record, or 0. The entry is durable before the retraction is
    /// submitted, so the record may still be published.
    pub record_hash: u64,
    pub hashes: RowHashes,
}

impl WithheldRow {
    /// The row of a record that is withdrawn while it stays in its file.
    pub fn for_record(id: IdPrefix, dataset_tag: u32, hashes: RowHashes) -> Self {
        Self {
            dataset_tag,
            is_expected: !hashes.is_unknown(),
            record_hash: hash_record_id(id),
            hashes,
            ..Self::default()
        }
    }

    /// Whether the next import of its file skips the row again.
    pub fn is_skipped(&self) -> bool {
        self.is_expected
            && matches!(
                self.reason,
                WithholdingReason::Skipped | WithholdingReason::Summary
            )
    }

    fn encode(&self) -> [u64; WORDS_PER_ROW] {
        let flags = u64::from(self.is_expected) << 8 | self.reason as u64;
        [
            flags << 32 | u64::from(self.dataset_tag),
            self.copy_count,
            self.record_hash,
            self.hashes.content,
            self.hashes.digest,
            self.hashes.key,
            self.hashes.source,
        ]
    }

    fn decode(words: &[u64; WORDS_PER_ROW]) -> Self {
        use WithholdingReason::*;
        let [header, copy_count, record_hash, hashes @ ..] = *words;
        let [content, digest, key, source] = hashes;
        let mut reasons = [Skipped, Summary, PastLastLine, Private, Footer].into_iter();
        let reason = reasons.find(|&reason| reason as u8 == (header >> 32) as u8);
        Self {
            dataset_tag: header as u32,
            reason: reason.unwrap_or(Withdrawn),
            is_expected: header >> 40 != 0,
            copy_count,
            record_hash,
            hashes: RowHashes {
                content,
                digest,
                key,
                source,
            },
        }
    }
}

/// The tag in this list of a record that has `dataset_tag` in the record log.
pub fn get_owner_list_tag(dataset_tag: u32) -> u32 {
    match dataset_tag {
        NO_TAG => STREAMS_TAG,
        tag => tag,
    }
}

pub fn hash_record_id(id: IdPrefix) -> u64 {
    hash_value(id.to_u128())
}

pub struct WithheldList {
    pub rows: Vec<WithheldRow>,
    /// Whether `rows` come from the files of version 1.
    is_migrated: bool,
}

impl WithheldList {
    /// Blocks.
    pub fn load(datasets: &Datasets) -> anyhow::Result<Self> {
        // Read first, because a concurrent import removes those files once it has written the list.
        let old_rows = read_version_1_rows(datasets)?;
        let path = datasets.data_directory.join(LIST_FILE);
        let is_migrated = !old_rows.is_empty() && !fs_err::exists(&path)?;
        let words = read_words(&path, u64::from_le_bytes)?;
        let rows = words.as_chunks().0.iter().map(WithheldRow::decode);
        let rows = if is_migrated {
            old_rows
        } else {
            rows.collect()
        };
        Ok(Self { rows, is_migrated })
    }

    /// Durably replaces the stored list with `rows`. The caller holds the import lock.
    pub fn store_rows(&self, datasets: &Datasets, rows: &[WithheldRow]) -> io::Result<()> {
        if self.is_migrated || self.rows != rows {
            let words = rows.iter().flat_map(WithheldRow::encode);
            let content = Vec::from_iter(words.flat_map(u64::to_le_bytes));
            replace_file(&datasets.data_directory.join(LIST_FILE), &content)?;
        }
        remove_version_1_rows(&datasets.data_directory)
    }
}

/// Adds `withdrawn_rows` to `rows`, in place of the entries that abandoned withdrawals of their records left.
pub fn add_withdrawn_rows(rows: &mut Vec<WithheldRow>, withdrawn_rows: Vec<WithheldRow>) {
    let hashes = foldhash::HashSet::from_iter(withdrawn_rows.iter().map(|row| row.record_hash));
    rows.retain(|row| !hashes.contains(&row.record_hash));
    rows.extend(withdrawn_rows);
}

/// Durably lists `withdrawn_rows`, before their retractions are signed. The caller holds the import lock. Blocks.
pub fn record_withdrawal(
    data_directory: &std::path::Path,
    withdrawn_rows: Vec<WithheldRow>,
) -> anyhow::Result<()> {
    let datasets = Datasets::load(data_directory)?;
    let list = WithheldList::load(&datasets)?;
    let mut rows = list.rows.clone();
    add_withdrawn_rows(&mut rows, withdrawn_rows);
    Ok(list.store_rows(&datasets, &rows)?)
}
