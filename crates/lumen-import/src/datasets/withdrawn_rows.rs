//! Remembers withdrawn rows by their hashes, so that no later import publishes one unnoticed.

use std::io;
use std::path::{Path, PathBuf};

use foldhash::HashSet;
use lumen_core::IdPrefix;

use crate::comparison::hash_value;
use crate::files::{read_words, replace_file};

/// Has three little-endian u64 for each record: the hash of its ID, and its [`RowHashes`].
const HASH_FILE: &str = "withdrawn-rows-v1";

/// A row's digest, which counts in every dataset, and its key, which counts only in its own.
pub type RowHashes = [u64; 2];

/// An entry is durable before its retraction is submitted, so its record may still be published.
#[derive(Clone)]
pub struct WithdrawnRows {
    path: PathBuf,
    /// Zeros stand for a row that is unknown, or that the user has published again.
    rows: foldhash::HashMap<u64, RowHashes>,
}

impl WithdrawnRows {
    /// Blocks.
    pub fn load(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(HASH_FILE);
        let words = read_words(&path, u64::from_le_bytes)?;
        let entries = words.as_chunks::<3>().0.iter();
        let rows = entries.map(|&[id, row @ ..]| (id, row)).collect();
        Ok(Self { path, rows })
    }

    pub fn hash_row(digest: u64, key: Option<u64>, dataset_tag: u32) -> RowHashes {
        [
            digest,
            key.map_or(digest, |key| hash_value((dataset_tag, key))),
        ]
    }

    pub fn contains_record(&self, id: IdPrefix) -> bool {
        self.rows.contains_key(&hash_value(id.to_u128()))
    }

    pub fn insert_record(&mut self, id: IdPrefix, row: RowHashes) {
        self.rows.insert(hash_value(id.to_u128()), row);
    }

    /// The hashes of the rows whose records are not among `published_ids`.
    pub fn list_hashes(&self, published_ids: impl Iterator<Item = IdPrefix>) -> HashSet<u64> {
        let mut rows = self.rows.clone();
        published_ids.for_each(|id| _ = rows.remove(&hash_value(id.to_u128())));
        rows.into_values().flatten().collect()
    }

    pub fn forget_hashes(&mut self, hashes: &HashSet<u64>) {
        let stored_hashes = self.rows.values_mut().flatten();
        (stored_hashes.filter(|hash| hashes.contains(*hash))).for_each(|hash| *hash = 0);
    }

    /// Blocks until the hashes are durable. The caller holds the import lock.
    pub fn save(&self) -> io::Result<()> {
        let words = self.rows.iter().flat_map(|(&id, row)| [id, row[0], row[1]]);
        replace_file(
            &self.path,
            words
                .map(u64::to_le_bytes)
                .collect::<Vec<_>>()
                .as_flattened(),
        )
    }
}
