//! Small named values beside the log.
//!
//! The file `NAME.state` consists of two identical copies of: version (u16), postcard value,
//! CRC-32 of both (u32). Integers are little-endian. The second copy starts at the first page
//! boundary after the first copy, so that one bad sector cannot damage both.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::file_system::{
    format_temporary_name, remove_existing_file, remove_file_if_present, replace_file,
};
use crate::log_files::PAGE_BYTES;
use crate::reserve::retry_with_reserve;
use crate::{File, FileSystem, StoreError};

/// Two damaged copies are combined if they differ in at most this many bytes. The chance that one of
/// the 256 combinations is wrong but has a valid checksum is 2^-24.
const MAX_DIFFERING_BYTES: usize = 8;

/// Small named values (identity, contacts, slice), each replaced atomically, versioned,
/// checksummed and stored twice so that a flipped byte or a bad sector loses nothing.
///
/// Concurrent calls for one name must use one instance or its clones, which serialize them.
#[derive(Clone)]
pub struct StateFiles {
    file_system: Arc<dyn FileSystem>,
    lock: Arc<Mutex<()>>,
}

impl StateFiles {
    /// Uses the directory of `file_system`.
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            file_system,
            lock: Arc::default(),
        }
    }

    /// Blocks. `None` if never written; an error if `version` differs or the damage is beyond repair.
    /// Repairs one damaged copy, and two that are damaged in a few different bytes. After a failed
    /// read, the error is [`StoreError::Io`], because the value may be intact.
    pub fn read_value<T: DeserializeOwned>(
        &self,
        name: &str,
        version: u16,
    ) -> Result<Option<T>, StoreError> {
        let _guard = self.lock.lock();
        let file_name = format_file_name(name);
        let file = match self.file_system.open_file(&file_name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut read_error = None;
        let [first_copy, second_copy, content] = &read_parts(&*file)?.map(|result| {
            result
                .map_err(|error| read_error = Some(error))
                .unwrap_or_default()
        });
        let candidates = iter_candidate_copies(first_copy, second_copy)
            .chain(iter_checksummed_prefixes(content));
        for copy in candidates {
            let Some((stored_version, encoded_value)) = decode_copy(&copy) else {
                continue;
            };
            if stored_version != version {
                return Err(StoreError::UnsupportedVersion {
                    file_name,
                    version: stored_version,
                    expected_version: version,
                });
            }
            let Ok(value) = postcard::from_bytes(encoded_value) else {
                continue;
            };
            if (copy != *first_copy || copy != *second_copy)
                && let Err(error) = self.write_copies(&file_name, &copy)
            {
                tracing::warn!(%error, file_name, "cannot repair the damaged copy in a state file");
            }
            return Ok(Some(value));
        }
        Err(read_error.map_or(StoreError::DamagedStateFile { file_name }, StoreError::Io))
    }

    /// Blocks until durable.
    pub fn write_value<T: Serialize>(
        &self,
        name: &str,
        version: u16,
        value: &T,
    ) -> Result<(), StoreError> {
        let mut copy = version.to_le_bytes().to_vec();
        postcard::to_extend(value, &mut copy).map_err(io::Error::other)?;
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        let _guard = self.lock.lock();
        retry_with_reserve(&*self.file_system, || {
            Ok(self.write_copies(&format_file_name(name), &copy)?)
        })
    }

    /// Blocks until the removal is durable. A missing value is no error.
    pub fn remove_value(&self, name: &str) -> Result<(), StoreError> {
        let _guard = self.lock.lock();
        remove_file_if_present(&*self.file_system, &format_file_name(name))?;
        Ok(self.file_system.sync_directory()?)
    }

    /// Blocks. Removes what an interrupted [`Self::write_value`] has left.
    pub(crate) fn remove_temporary_file(&self, name: &str) -> io::Result<()> {
        let name = format_temporary_name(&format_file_name(name));
        remove_existing_file(&*self.file_system, &name)
    }

    fn write_copies(&self, file_name: &str, copy: &[u8]) -> io::Result<()> {
        let mut content = copy.to_vec();
        content.resize(copy.len().next_multiple_of(PAGE_BYTES as usize), 0);
        content.extend_from_slice(copy);
        replace_file(&*self.file_system, file_name, |file| {
            file.write_all_at(&content, 0)
        })
    }
}

/// Reads the two copies at the positions that the file length implies, and the whole content.
fn read_parts(file: &dyn File) -> io::Result<[io::Result<Vec<u8>>; 3]> {
    let file_length = file.get_length()?;
    let second_offset = file_length.next_multiple_of(2 * PAGE_BYTES) / 2;
    let copy_length = file_length.saturating_sub(second_offset);
    let read_part = |(offset, length): (u64, u64)| {
        let mut part = vec![0; length as usize];
        file.read_exact_at(&mut part, offset).map(|()| part)
    };
    Ok([
        (0, copy_length),
        (second_offset, copy_length),
        (0, file_length),
    ]
    .map(read_part))
}

/// Yields each prefix of `content` that ends in its own checksum. One of them is the first copy of
/// a file whose length has changed.
fn iter_checksummed_prefixes(content: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut hasher = crc32fast::Hasher::new();
    let windows = content.windows(size_of::<u32>()).enumerate();
    windows.filter_map(move |(offset, checksum)| {
        let is_valid = checksum == hasher.clone().finalize().to_le_bytes();
        hasher.update(&checksum[..1]);
        is_valid.then(|| content[..offset + checksum.len()].to_vec())
    })
}

/// Yields both copies, then every other way to take each differing byte from one of them.
fn iter_candidate_copies(first: &[u8], second: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let offsets: Vec<_> = (0..first.len().min(second.len()))
        .filter(|&offset| first[offset] != second[offset])
        .collect();
    let full_mask = match offsets.len() {
        count @ ..=MAX_DIFFERING_BYTES => (1u32 << count) - 1,
        _ => 0,
    };
    let combinations = (1..full_mask).map(move |mask| {
        let mut copy = first.to_vec();
        for (bit_index, &offset) in offsets.iter().enumerate() {
            if mask & (1 << bit_index) != 0 {
                copy[offset] = second[offset];
            }
        }
        copy
    });
    [first.to_vec(), second.to_vec()]
        .into_iter()
        .chain(combinations)
}

fn format_file_name(name: &str) -> String {
    format!("{name}.state")
}

/// Returns the version and the encoded value if the checksum of `copy` is valid.
pub(crate) fn decode_copy(copy: &[u8]) -> Option<(u16, &[u8])> {
    let (content, checksum) = copy.split_last_chunk()?;
    let (version, encoded_value) = content.split_first_chunk()?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum))
        .then_some((u16::from_le_bytes(*version), encoded_value))
}
