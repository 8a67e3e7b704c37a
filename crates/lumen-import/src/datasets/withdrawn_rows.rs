//! Remembers withdrawn rows by their hashes, so that no later import publishes one unnoticed.

use std::io;
use std::path::{Path, PathBuf};

use lumen_core::IdPrefix;

use crate::comparison::hash_value;
use crate::files::{read_optional_file, replace_file};

/// Has little-endian u64.
const HASH_FILE: &str = "withdrawn-rows-v1";

#[derive(Clone)]
pub struct WithdrawnRows {
    path: PathBuf,
    pub hashes: foldhash::HashSet<u64>,
}

impl WithdrawnRows {
    /// Blocks.
    pub fn load(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(HASH_FILE);
        let content = read_optional_file(&path)?.unwrap_or_default();
        let hashes = content
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u64::from_le_bytes)
            .collect();
        Ok(Self { path, hashes })
    }

    /// A row's digest counts in every dataset, and its key only in its own.
    pub fn hash_row(digest: u64, key: Option<u64>, dataset_tag: u32) -> impl Iterator<Item = u64> {
        key.map(|key| hash_value((dataset_tag, key)))
            .into_iter()
            .chain([digest])
    }

    /// Marks the row of the withdrawn record `id` as remembered, or as asked about.
    pub fn hash_target(id: IdPrefix) -> u64 {
        hash_value(id.to_u128())
    }

    /// Blocks until the hashes are durable. The caller holds the import lock.
    pub fn save(&self) -> io::Result<()> {
        let content = Vec::from_iter(self.hashes.iter().flat_map(|hash| hash.to_le_bytes()));
        replace_file(&self.path, &content)
    }
}
