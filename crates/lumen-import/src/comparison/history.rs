//! Tells a repeated file from another file with equal rows, where no dataset does: for stdin, and
//! for records that belong to no dataset.
//!
//! The history holds two digests per imported file: of its rows, and of those with its path. Its
//! loss can only cause a question.

use std::io;
use std::path::{Path, PathBuf};

use super::identity::{RowIdentity, hash_value};
use crate::files::{read_optional_file, replace_file};
use crate::{ImportOptions, ValidatedFile};

const HISTORY_FILE: &str = "import-history-v1";
const MAX_DIGEST_COUNT: usize = 1 << 16;

/// Where an earlier version of a file was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EarlierVersion {
    OtherPath,
    SamePath,
}

pub struct ImportHistory {
    path: PathBuf,
    /// The oldest is first.
    file_digests: Vec<u64>,
}

impl ImportHistory {
    pub fn load(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(HISTORY_FILE);
        let content = read_optional_file(&path)?.unwrap_or_default();
        let digests = content.as_chunks().0.iter().copied();
        let file_digests = digests.map(u64::from_be_bytes).collect();
        Ok(Self { path, file_digests })
    }

    /// Durably adds a result of [`hash_file`].
    pub fn record_file(mut self, digests: &[u64]) -> io::Result<()> {
        if self.file_digests.ends_with(digests) {
            return Ok(());
        }
        self.file_digests.retain(|digest| !digests.contains(digest));
        self.file_digests.extend(digests);
        let start_index = self.file_digests.len().saturating_sub(MAX_DIGEST_COUNT);
        let digests = self.file_digests[start_index..].iter();
        replace_file(
            &self.path,
            &Vec::from_iter(digests.flat_map(|digest| digest.to_be_bytes())),
        )
    }

    /// Finds an earlier file that has exactly the rows at the ascending `published_indexes`, or that
    /// is a prefix of `rows` with all of them. `latest_digests` are those of an import that may have
    /// been interrupted.
    pub fn find_earlier_version(
        &self,
        latest_digests: &[u64],
        (file, options): (&ValidatedFile, &ImportOptions),
        rows: &[RowIdentity],
        published_indexes: &[usize],
    ) -> Option<EarlierVersion> {
        let digests = foldhash::HashSet::from_iter(self.file_digests.iter().chain(latest_digests));
        let published_rows = published_indexes.iter().map(|&index| &rows[index]);
        let prefix_digests = rows.iter().scan(0, |digest, row| {
            *digest = add_row(*digest, row);
            Some(*digest)
        });
        prefix_digests
            .skip(*published_indexes.last()?)
            .chain([published_rows.fold(0, add_row)])
            .filter(|digest| digests.contains(digest))
            .map(
                |digest| match digests.contains(&add_path(digest, file, options)) {
                    true => EarlierVersion::SamePath,
                    false => EarlierVersion::OtherPath,
                },
            )
            .max()
    }
}

/// The entries of `file` in the history: without and with its path.
pub fn hash_file(file: &ValidatedFile, options: &ImportOptions, rows: &[RowIdentity]) -> [u64; 2] {
    let digest = rows.iter().fold(0, add_row);
    [digest, add_path(digest, file, options)]
}

/// The tables that `--table` selects, in any order, and `--header-line` are part of the path.
fn add_path(file_digest: u64, file: &ValidatedFile, options: &ImportOptions) -> u64 {
    let file_digest = (options.table.iter().map(hash_value))
        .chain(options.header_line.filter(|&line| line > 1).map(hash_value))
        .fold(file_digest, u64::wrapping_add);
    match options.file_modified_ms {
        Some(modified_ms) => hash_value((file_digest, &file.path, modified_ms)),
        None => hash_value((file_digest, &file.path)),
    }
}

/// Independent of the order of rows.
fn add_row(file_digest: u64, row: &RowIdentity) -> u64 {
    file_digest.wrapping_add(hash_value(row.history_digest))
}
