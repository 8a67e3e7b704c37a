//! Keeps the keys of an import's new rows until it has published all of them.
//!
//! By them, a later import detects that it publishes some or all rows of an interrupted one.

use std::io;
use std::path::{Path, PathBuf};

use super::history::{read_digests, write_digests};

/// The ID of the import follows.
const FILE_PREFIX: &str = "import-rows-v1-";

pub struct UnfinishedRows {
    pub import_id: u32,
    /// The file's entries in the history: without and with its path.
    pub file_digests: [u64; 2],
    /// The sorted history keys of the rows that were new at the start of the import.
    pub row_keys: Vec<u64>,
}

impl UnfinishedRows {
    pub fn write_file(&self, data_directory: &Path) -> io::Result<()> {
        let digests = self.file_digests.iter().chain(&self.row_keys);
        write_digests(&get_path(data_directory, self.import_id), digests)
    }

    /// Whether `sorted_keys` has each of `row_keys` at least as often.
    pub fn is_subset(&self, sorted_keys: &[u64]) -> bool {
        let mut keys = sorted_keys.iter();
        (self.row_keys.iter()).all(|row_key| keys.any(|key| key == row_key))
    }
}

pub fn read_unfinished_rows(data_directory: &Path) -> io::Result<Vec<UnfinishedRows>> {
    let mut imports = Vec::new();
    for entry in std::fs::read_dir(data_directory)? {
        let entry = entry?;
        if let Some(suffix) = entry
            .file_name()
            .to_string_lossy()
            .strip_prefix(FILE_PREFIX)
            && let Ok(import_id) = suffix.parse()
            // A dry run has no lock, so another import can remove the file.
            && let Some((file_digests, row_keys)) = read_digests(&entry.path())?.split_first_chunk()
        {
            imports.push(UnfinishedRows {
                import_id,
                file_digests: *file_digests,
                row_keys: row_keys.into(),
            });
        }
    }
    Ok(imports)
}

/// The indexes of the published rows of a file that were new to an interrupted import of it.
pub fn find_resumed_rows(
    imports: &[UnfinishedRows],
    row_keys: &[u64],
    timestamp_offsets: &[Option<u32>],
) -> Vec<usize> {
    let mut sorted_keys = None;
    let Some(import) = (imports.iter())
        .filter(|import| {
            import.is_subset(sorted_keys.get_or_insert_with(|| {
                let mut keys = row_keys.to_vec();
                keys.sort_unstable();
                keys
            }))
        })
        .max_by_key(|import| import.import_id)
    else {
        return Vec::new();
    };
    let mut planned_counts = foldhash::HashMap::<u64, usize>::default();
    for &key in &import.row_keys {
        *planned_counts.entry(key).or_default() += 1;
    }
    // The new copies of a row are its last ones.
    let planned_indexes = (0..row_keys.len()).rev().filter(|&index| {
        let count = planned_counts.get_mut(&row_keys[index]);
        count
            .filter(|count| **count > 0)
            .map(|count| *count -= 1)
            .is_some()
    });
    Vec::from_iter(planned_indexes.filter(|&index| timestamp_offsets[index].is_none()))
}

/// A backup has no such file, and a remaining one can only cause a question.
pub fn remove_unfinished_rows(data_directory: &Path, import_id: u32) {
    if let Err(error) = std::fs::remove_file(get_path(data_directory, import_id)) {
        tracing::debug!(%error, import_id, "cannot remove the row keys of the import");
    }
}

fn get_path(data_directory: &Path, import_id: u32) -> PathBuf {
    data_directory.join(format!("{FILE_PREFIX}{import_id}"))
}
