//! Tells a repeated or extended file from another file that has some equal rows.
//!
//! The history holds one digest per imported file. It never decides that a row is published, so its
//! loss can only cause a question. That is why it needs no fsync and no stable hash function.

use std::io;
use std::path::{Path, PathBuf};

use super::digest::RowDigest;
use super::spelling::hash_value;

const HISTORY_FILE: &str = "import-history-v1";
const MAX_FILE_COUNT: usize = 1024;

pub(super) struct ImportHistory {
    path: PathBuf,
    /// The oldest is first.
    file_digests: Vec<[u8; 8]>,
}

impl ImportHistory {
    pub fn from_data_directory(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(HISTORY_FILE);
        let file_digests = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            content => content?.as_chunks().0.into(),
        };
        Ok(Self { path, file_digests })
    }

    pub fn record_file(mut self, rows: &[RowDigest]) -> io::Result<()> {
        let file_digest = rows.iter().fold(0, add_row).to_be_bytes();
        self.file_digests.retain(|digest| *digest != file_digest);
        self.file_digests.push(file_digest);
        let start_index = self.file_digests.len().saturating_sub(MAX_FILE_COUNT);
        std::fs::write(self.path, self.file_digests[start_index..].as_flattened())
    }

    /// Whether the rows at the ascending `published_indexes` are exactly those of an earlier file,
    /// or lie in a prefix of `rows` that is an earlier file, whose import was interrupted.
    pub fn has_earlier_version(&self, rows: &[RowDigest], published_indexes: &[usize]) -> bool {
        let file_digests = std::collections::HashSet::<_>::from_iter(&self.file_digests);
        let is_known = |digest: u64| file_digests.contains(&digest.to_be_bytes());
        let published_rows = published_indexes.iter().map(|&index| &rows[index]);
        let prefix_digests = rows.iter().scan(0, |digest, row| {
            *digest = add_row(*digest, row);
            Some(*digest)
        });
        is_known(published_rows.fold(0, add_row))
            || published_indexes
                .last()
                .is_some_and(|&index| prefix_digests.skip(index).any(is_known))
    }
}

/// Independent of the order of rows.
fn add_row(file_digest: u64, row: &RowDigest) -> u64 {
    file_digest.wrapping_add(hash_value(row.exact))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_extended_and_interrupted_files_have_an_earlier_version() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let create_row = |exact| RowDigest {
            approximate: 0,
            exact,
        };
        ImportHistory::from_data_directory(directory.path())?
            .record_file(&[1, 2, 3].map(create_row))?;
        let history = ImportHistory::from_data_directory(directory.path())?;
        for (rows, published_indexes, expected) in [
            ([3, 4, 1, 2], &[0, 2, 3][..], true),
            ([1, 2, 3, 4], &[0, 2], true),
            ([1, 2, 3, 4], &[0, 3], false),
            ([1, 2, 4, 5], &[0, 1], false),
        ] {
            let result = history.has_earlier_version(&rows.map(create_row), published_indexes);
            assert_eq!(result, expected, "{rows:?} with {published_indexes:?}");
        }
        Ok(())
    }
}
