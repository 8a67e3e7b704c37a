//! Tells a repeated or extended file from another file that has some equal rows.
//!
//! The history holds two digests per imported file: of its rows, and of those with its path.
//! It never decides that a row is published, so its
//! loss can only cause a question. That is why it needs no fsync.

use std::io;
use std::path::{Path, PathBuf};

use super::spelling::hash_value;
use crate::import::ImportOptions;

const HISTORY_FILE: &str = "import-history-v1";
const MAX_DIGEST_COUNT: usize = 1 << 16;

/// Where an earlier version of a file was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EarlierVersion {
    OtherPath,
    SamePath,
}

pub struct ImportHistory<'a> {
    file_path: &'a Path,
    options: &'a ImportOptions,
    path: PathBuf,
    /// The oldest is first.
    file_digests: Vec<[u8; 8]>,
}

impl<'a> ImportHistory<'a> {
    pub fn from_data_directory(
        data_directory: &Path,
        file_path: &'a Path,
        options: &'a ImportOptions,
    ) -> io::Result<Self> {
        let path = data_directory.join(HISTORY_FILE);
        let file_digests = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            content => content?.as_chunks().0.into(),
        };
        Ok(Self {
            file_path,
            options,
            path,
            file_digests,
        })
    }

    pub fn record_file(mut self, rows: &[u64]) -> io::Result<()> {
        let file_digest = rows.iter().fold(0, add_row);
        let digests = [file_digest, self.add_path(file_digest)].map(u64::to_be_bytes);
        self.file_digests.retain(|digest| !digests.contains(digest));
        self.file_digests.extend(digests);
        let start_index = self.file_digests.len().saturating_sub(MAX_DIGEST_COUNT);
        std::fs::write(self.path, self.file_digests[start_index..].as_flattened())
    }

    /// The tables that `--table` selects, in any order, are part of the path.
    fn add_path(&self, file_digest: u64) -> u64 {
        let file_digest = self
            .options
            .table
            .iter()
            .map(hash_value)
            .fold(file_digest, u64::wrapping_add);
        match self.options.file_modified_ms {
            Some(modified_ms) => hash_value((file_digest, self.file_path, modified_ms)),
            None => hash_value((file_digest, self.file_path)),
        }
    }

    /// Finds an earlier file that has exactly the rows at the ascending `published_indexes`, or that
    /// is a prefix of `rows` with all of them, and whose import was interrupted.
    pub fn find_earlier_version(
        &self,
        rows: &[u64],
        published_indexes: &[usize],
    ) -> Option<EarlierVersion> {
        let file_digests = std::collections::HashSet::<_>::from_iter(&self.file_digests);
        let is_known = |digest: u64| file_digests.contains(&digest.to_be_bytes());
        // A browser reveals no directory, so the name of an upload identifies only an unchanged file.
        let is_same_file = |digest| {
            is_known(self.add_path(digest))
                && (self.options.file_name.is_none() || digest == rows.iter().fold(0, add_row))
        };
        let published_rows = published_indexes.iter().map(|&index| &rows[index]);
        let prefix_digests = rows.iter().scan(0, |digest, row| {
            *digest = add_row(*digest, row);
            Some(*digest)
        });
        prefix_digests
            .skip(*published_indexes.last()?)
            .chain([published_rows.fold(0, add_row)])
            .filter(|digest| is_known(*digest))
            .map(|digest| match is_same_file(digest) {
                true => EarlierVersion::SamePath,
                false => EarlierVersion::OtherPath,
            })
            .max()
    }
}

/// Independent of the order of rows.
fn add_row(file_digest: u64, row: &u64) -> u64 {
    file_digest.wrapping_add(hash_value(row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_extended_and_interrupted_files_have_an_earlier_version() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let options = ImportOptions::default();
        let open_history =
            || ImportHistory::from_data_directory(directory.path(), Path::new("a.csv"), &options);
        open_history()?.record_file(&[1, 2, 3])?;
        let history = open_history()?;
        for (rows, published_indexes, expected) in [
            ([3, 4, 1, 2], &[0, 2, 3][..], true),
            ([1, 2, 3, 4], &[0, 2], true),
            ([1, 2, 3, 4], &[0, 3], false),
            ([1, 2, 4, 5], &[0, 1], false),
        ] {
            let result = history.find_earlier_version(&rows, published_indexes);
            let expected = expected.then_some(EarlierVersion::SamePath);
            assert_eq!(result, expected, "{rows:?} with {published_indexes:?}");
        }
        Ok(())
    }
}
