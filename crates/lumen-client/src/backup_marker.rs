//! The header and the trailer of a backup, by which an import tells whether the file is whole.

/// No prefix starts with the version byte of a record.
const HEADER_PREFIX: &[u8] = b"lumen-backup";
const TRAILER_PREFIX: &[u8] = b"lumen-end";
const INCOMPLETE_PREFIX: &[u8] = b"lumen-incomplete";
/// The version of the backups that this build writes.
pub const BACKUP_VERSION: u32 = 1;

/// An entry of a backup that is not a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupMarker {
    /// The first entry.
    Header {
        /// The format version.
        version: u32,
    },
    /// The export was incomplete. With a cursor, a later increment has their records.
    Incomplete {
        /// Whether the export had a cursor file.
        has_cursor: bool,
    },
    /// The last entry.
    Trailer {
        /// The number of records in the backup.
        record_count: u64,
    },
}

impl BackupMarker {
    /// `entry` excludes its length prefix.
    pub fn from_entry(entry: &[u8]) -> Option<Self> {
        if let Some(bytes) = entry.strip_prefix(HEADER_PREFIX) {
            let version = u32::from_be_bytes(bytes.try_into().ok()?);
            return Some(Self::Header { version });
        }
        if let Some(&[flag]) = entry.strip_prefix(INCOMPLETE_PREFIX) {
            return Some(Self::Incomplete {
                has_cursor: flag == 1,
            });
        }
        let record_count = u64::from_be_bytes(entry.strip_prefix(TRAILER_PREFIX)?.try_into().ok()?);
        Some(Self::Trailer { record_count })
    }

    /// Includes the length prefix.
    pub fn to_bytes(self) -> Vec<u8> {
        let entry = match self {
            Self::Header { version } => [HEADER_PREFIX, &version.to_be_bytes()].concat(),
            Self::Incomplete { has_cursor } => [INCOMPLETE_PREFIX, &[has_cursor.into()]].concat(),
            Self::Trailer { record_count } => {
                [TRAILER_PREFIX, &record_count.to_be_bytes()].concat()
            }
        };
        let mut bytes = Vec::new();
        lumen_core::append_to_record_stream(&mut bytes, &entry);
        bytes
    }
}
