//! Notices the records that a dataset may have gained without this peer's record log: after the backup that
//! the data directory was restored from, or on another computer.

use std::io;
use std::path::Path;

use lumen_core::IdPrefix;
use lumen_query::Members;

use super::{Datasets, IdSet, RecordLog, hash_record_id};
use crate::SOURCE_COLUMN;
use crate::columns::hash_column_name;
use crate::files::replace_file;

/// An empty file, which exists once own records of the peer may be rows that its imports have not signed.
const MARKER_FILE: &str = "unlogged-records-v1";

/// Durably makes [`may_have_unlogged_records`] true. Call it before the other evidence of such records is gone.
pub fn mark_unlogged_records(data_directory: &Path) -> io::Result<()> {
    replace_file(&data_directory.join(MARKER_FILE), &[])
}

/// Whether own records may belong to a dataset although the record log lacks them. A valid import stamp only says
/// that the peer has all records of its author, which a backup or a refetch can have brought.
pub fn may_have_unlogged_records(data_directory: &Path) -> io::Result<bool> {
    Ok(fs_err::exists(data_directory.join(MARKER_FILE))?
        || RecordLog::new(data_directory).has_both_versions()?)
}

/// The columns that the rows of a dataset can have.
pub struct ColumnSet(foldhash::HashSet<u64>);

impl ColumnSet {
    pub fn from_names<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        let names = names.into_iter().map(String::as_str).chain([SOURCE_COLUMN]);
        Self(names.map(hash_column_name).collect())
    }

    pub fn contains_row(&self, members: &Members) -> bool {
        (members.0.iter()).all(|(name, _)| self.0.contains(&hash_column_name(name)))
    }
}

/// What a listing of all records of the author has found.
#[derive(Default)]
pub struct NetworkRecords {
    /// The author's rows, and the targets of its retractions.
    pub all_ids: IdSet,
    /// The rows that have the columns of the dataset.
    pub compatible_ids: IdSet,
}

impl Datasets {
    /// Identifies those of [`NetworkRecords::all_ids`] that no import of this peer has signed. Neither an
    /// adoption nor a withdrawal changes it, but a publication elsewhere does. Blocks.
    pub fn sum_unsigned_records(&self, mut ids: IdSet) -> io::Result<u64> {
        (self.record_log).read_entries(|entry| _ = entry.is_signing() && ids.remove(&entry.id))?;
        Ok(sum_record_hashes(&ids))
    }
}

/// Identifies a set of records in 8 bytes. The empty set has 0.
pub fn sum_record_hashes<'a>(ids: impl IntoIterator<Item = &'a IdPrefix>) -> u64 {
    (ids.into_iter().copied().map(hash_record_id)).fold(0, u64::wrapping_add)
}
