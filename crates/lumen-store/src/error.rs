//! The error type of this crate.

use std::io;

/// Why a store operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The file system reported an error other than lack of space.
    #[error("I/O error: {0}")]
    Io(io::Error),
    /// The disk has no space, or the operation would exceed the quota.
    #[error("the disk or the disk quota is full")]
    Full,
    /// The caller has stopped waiting for the disk. The operation may still take effect.
    #[error(
        "the disk of the data directory does not respond; the records may be stored once it does"
    )]
    Stalled,
    /// Another process holds the lock of the data directory.
    #[error("another process uses the data directory")]
    Locked,
    /// No copy of a state file's value is readable.
    #[error("every copy of the value in {file_name} is damaged")]
    DamagedStateFile {
        /// The name of the file in the data directory.
        file_name: String,
    },
    /// Another release wrote the file.
    #[error("{file_name} has format version {version}, but this release reads {expected_version}")]
    UnsupportedVersion {
        /// The name of the file in the data directory.
        file_name: String,
        /// The version in the file.
        version: u16,
        /// The version that this release reads.
        expected_version: u16,
    },
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if is_space_error(&error) {
            Self::Full
        } else {
            Self::Io(error)
        }
    }
}

pub(crate) fn is_space_error(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}
