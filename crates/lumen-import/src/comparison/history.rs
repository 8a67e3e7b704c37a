//! Tells a repeated file from another file with equal rows, where no dataset does: for stdin, and
//! for records that belong to no dataset.
//!
//! The history holds two digests per imported file: of its rows, and of those with its path. Its
//! loss can only cause a question.

use std::io;
use std::path::Path;

use super::identity::RowIdentity;
use super::{Comparison, ImportPlan};
use crate::files::{read_words, replace_file};
use crate::stable_hash::hash_value;

const HISTORY_FILE: &str = "import-history-v1";
const MAX_DIGEST_COUNT: usize = 1 << 16;

/// Where an earlier version of a file was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EarlierVersion {
    OtherPath,
    SamePath,
}

/// Durably adds a result of [`Comparison::hash_file`]. The oldest digest is first.
pub fn extend_history(data_directory: &Path, digests: &[u64]) -> io::Result<()> {
    let path = data_directory.join(HISTORY_FILE);
    let mut history = read_words(&path, u64::from_be_bytes)?;
    if history.ends_with(digests) {
        return Ok(());
    }
    history.retain(|digest| !digests.contains(digest));
    history.extend(digests);
    history.drain(..history.len().saturating_sub(MAX_DIGEST_COUNT));
    let content = Vec::from_iter(history.into_iter().flat_map(u64::to_be_bytes));
    replace_file(&path, &content)
}

impl Comparison<'_> {
    /// Finds an earlier file that has exactly the published rows of `plan`, or that
    /// is a prefix of this one with all of them. Its import may have been interrupted.
    pub(super) fn find_earlier_version(
        &self,
        plan: &ImportPlan,
    ) -> io::Result<Option<EarlierVersion>> {
        let mut published_indexes = Vec::from_iter(0..self.identities.len());
        published_indexes.retain(|&index| !plan.is_new(index));
        let path = self.datasets.data_directory.join(HISTORY_FILE);
        let mut history = foldhash::HashSet::from_iter(read_words(&path, u64::from_be_bytes)?);
        history.extend(self.datasets.get_latest_file_digests());
        let rows = &self.identities;
        let published_rows = published_indexes.iter().map(|&index| &rows[index]);
        let prefix_digests = rows.iter().scan(0, |digest, row| {
            *digest = add_row(*digest, row);
            Some(*digest)
        });
        let find_version = |digest| match history.contains(&self.add_path(digest)) {
            true => EarlierVersion::SamePath,
            false => EarlierVersion::OtherPath,
        };
        let digests = prefix_digests
            .skip(*published_indexes.last().unwrap_or(&0))
            .chain([published_rows.fold(0, add_row)])
            .filter(|digest| history.contains(digest));
        Ok(digests.map(find_version).max())
    }

    /// The entries of the file in the history: without and with its path.
    pub fn hash_file(&self) -> [u64; 2] {
        let digest = self.identities.iter().fold(0, add_row);
        [digest, self.add_path(digest)]
    }

    /// The tables that `--table` selects, in any order, and `--header-line` are part of the path.
    fn add_path(&self, file_digest: u64) -> u64 {
        let (file, options) = (self.file, &self.settings.options);
        let file_digest = (options.table.iter().map(|name| hash_value(name.as_str())))
            .chain(options.header_line.filter(|&line| line > 1).map(hash_value))
            .fold(file_digest, u64::wrapping_add);
        match options.file_modified_ms {
            Some(modified_ms) => hash_value(((file_digest, &*file.path), modified_ms)),
            None => hash_value((file_digest, &*file.path)),
        }
    }
}

/// Independent of the order of rows.
fn add_row(file_digest: u64, row: &RowIdentity) -> u64 {
    file_digest.wrapping_add(hash_value(row.history_digest))
}
