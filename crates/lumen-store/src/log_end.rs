//! The file `log.end`, by which recovery detects that a part of the log has vanished.
//!
//! It has two copies of: version (u16), file number (u32), file length (u64), total length (u64),
//! damage flag (u8), write count (u64), revocation count (u64), quota (u64), file number (u32) and
//! offset (u64) of the first valid tombstone, CRC-32 (u32). Integers are
//! little-endian. It is overwritten after each commit, so it is a lower bound of the durable log, and is
//! synced before a record is acknowledged.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};

use crate::catalog::Catalog;
use crate::error::is_space_error;
use crate::file_system::{open_or_create_file, replace_file};
use crate::location::MAX_FILE_NUMBER;
use crate::state_files::decode_copy;
use crate::{File, FileSystem, StoreError};

const LOG_END_NAME: &str = "log.end";
const LOG_END_VERSION: u16 = 1;
const COPY_BYTES: usize = 63;

/// The extent of the log after one commit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LogEnd {
    /// The newest log file.
    pub file_number: u32,
    pub file_length: u64,
    /// The sum of the lengths of all log files.
    pub total_length: u64,
    /// Whether the peer has yet to make the consequences of some damage durable.
    pub has_unacknowledged_damage: bool,
    /// See [`Catalog::get_write_count`].
    pub write_count: u64,
    /// The number of revoked receipts, or 0 once all their records are saved again.
    pub revocation_count: u64,
    /// See [`Catalog::admission_quota_bytes`].
    pub admission_quota_bytes: u64,
    /// See [`Catalog::min_tombstone_position`].
    pub min_tombstone_position: (u32, u64),
}

impl LogEnd {
    pub fn from_catalog(catalog: &Catalog) -> Self {
        let (file_number, file_length) = catalog.files.get_end_position();
        Self {
            file_number,
            file_length,
            total_length: catalog.files.get_total_length(),
            has_unacknowledged_damage: catalog.damage.is_unacknowledged(),
            admission_quota_bytes: catalog.admission_quota_bytes,
            min_tombstone_position: catalog.min_tombstone_position,
            write_count: catalog.get_write_count(),
            revocation_count: match catalog.revocations.ids.len() {
                0 => 0,
                _ => catalog.revocations.total_count,
            },
        }
    }

    /// The value after a commit that leaves the newest file, or a new one, with `file_length` bytes.
    pub fn extend_file(self, file_number: u32, file_length: u64) -> Self {
        let previous_length = match file_number == self.file_number {
            true => self.file_length,
            false => 0,
        };
        Self {
            file_number,
            file_length,
            total_length: self.total_length - previous_length + file_length,
            ..self
        }
    }

    /// The default if the file is absent or invalid.
    pub fn read_file(file_system: &dyn FileSystem) -> io::Result<Self> {
        let mut content = [0; 2 * COPY_BYTES];
        let file = file_system.open_file(LOG_END_NAME);
        match file.and_then(|file| file.read_exact_at(&mut content, 0)) {
            Ok(()) => Ok((content.chunks(COPY_BYTES).find_map(Self::decode)).unwrap_or_default()),
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Ok(Self::default()),
                kind => Err(io::Error::new(kind, format!("{LOG_END_NAME}: {error}"))),
            },
        }
    }

    fn decode(copy: &[u8]) -> Option<Self> {
        let (version, mut fields) = decode_copy(copy)?;
        (version == LOG_END_VERSION)
            .then(|| Self {
                file_number: fields.get_u32_le(),
                file_length: fields.get_u64_le(),
                total_length: fields.get_u64_le(),
                has_unacknowledged_damage: fields.get_u8() != 0,
                write_count: fields.get_u64_le(),
                revocation_count: fields.get_u64_le(),
                admission_quota_bytes: fields.get_u64_le(),
                min_tombstone_position: (fields.get_u32_le(), fields.get_u64_le()),
            })
            .filter(|value| value.file_number <= MAX_FILE_NUMBER)
    }

    fn encode(self) -> Vec<u8> {
        let mut copy = LOG_END_VERSION.to_le_bytes().to_vec();
        copy.put_u32_le(self.file_number);
        copy.put_u64_le(self.file_length);
        copy.put_u64_le(self.total_length);
        copy.put_u8(self.has_unacknowledged_damage.into());
        copy.put_u64_le(self.write_count);
        copy.put_u64_le(self.revocation_count);
        copy.put_u64_le(self.admission_quota_bytes);
        copy.put_u32_le(self.min_tombstone_position.0);
        copy.put_u64_le(self.min_tombstone_position.1);
        copy.put_u32_le(crc32fast::hash(&copy));
        copy
    }
}

/// Overwrites the file in place, which needs no free space.
pub(crate) struct LogEndWriter {
    file_system: Arc<dyn FileSystem>,
    file: Option<Arc<dyn File>>,
    /// The value of the latest successful [`Self::sync_value`], or that found by recovery.
    pub synced_value: LogEnd,
    is_directory_synced: bool,
}

impl LogEndWriter {
    pub fn new(file_system: Arc<dyn FileSystem>, stored_value: LogEnd) -> Self {
        Self {
            file_system,
            file: None,
            synced_value: stored_value,
            is_directory_synced: false,
        }
    }

    pub fn write_value(&mut self, value: LogEnd) -> io::Result<&dyn File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => open_or_create_file(&*self.file_system, LOG_END_NAME)?,
        };
        file.write_all_at(&value.encode().repeat(2), 0)?;
        Ok(&**self.file.insert(file))
    }

    /// Makes `value` durable. A disk without space for the file is an error only for the damage flag.
    pub fn sync_value(&mut self, value: LogEnd) -> Result<(), StoreError> {
        self.file.take_if(|file| file.check_link().is_err());
        let result = self.write_value(value).and_then(File::sync_data);
        if result.as_ref().is_err_and(|error| !is_space_error(error)) {
            // A bad sector must not fail every later commit. This one reports the error.
            self.file = None;
            let write_copies = |file: &dyn File| file.write_all_at(&value.encode().repeat(2), 0);
            let _ = replace_file(&*self.file_system, LOG_END_NAME, write_copies);
        }
        match result.map_err(StoreError::from) {
            Err(StoreError::Full) if !value.has_unacknowledged_damage => return Ok(()),
            result => result?,
        }
        if !self.is_directory_synced {
            self.file_system.sync_directory()?;
            self.is_directory_synced = true;
        }
        self.synced_value = value;
        Ok(())
    }
}
