//! The names of log files, a bounded cache of their handles, and reads of their content.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

use crate::file_system::remove_file_if_present;
use crate::location::MAX_FILE_NUMBER;
use crate::{File, FileSystem};

const MAX_OPEN_FILE_COUNT: usize = 64;
/// The unit in which the operating system fails reads of a bad sector.
pub(crate) const PAGE_BYTES: u64 = 4096;

/// Where a read takes its bytes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CacheMode {
    /// An open handle and the page cache, which can both outlive the file on the disk.
    Cached,
    /// What a start after a power loss would read.
    Uncached,
}

pub(crate) fn format_log_name(file_number: u32) -> String {
    format!("records-{file_number:07}.log")
}

pub(crate) fn parse_log_name(name: &str) -> Option<u32> {
    let number = name
        .strip_prefix("records-")?
        .strip_suffix(".log")?
        .parse()
        .ok()?;
    (number <= MAX_FILE_NUMBER && name == format_log_name(number)).then_some(number)
}

pub(crate) struct LogFiles {
    pub file_system: Arc<dyn FileSystem>,
    /// The bytes read to return records, which excludes replay, scrub, verification and compaction.
    pub record_read_bytes: AtomicU64,
    /// The most recently opened first.
    handles: Mutex<VecDeque<(u32, Arc<dyn File>)>>,
}

impl LogFiles {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            file_system,
            record_read_bytes: AtomicU64::default(),
            handles: Mutex::default(),
        }
    }

    /// In ascending order.
    pub fn list_file_numbers(&self) -> io::Result<Vec<u32>> {
        Ok(self
            .file_system
            .list_files()?
            .iter()
            .filter_map(|name| parse_log_name(name))
            .collect())
    }

    pub fn open_file(&self, file_number: u32) -> io::Result<Arc<dyn File>> {
        let mut handles = self.handles.lock();
        if let Some((_, file)) = handles.iter().find(|(number, _)| *number == file_number) {
            return Ok(file.clone());
        }
        let file = self.file_system.open_file(&format_log_name(file_number))?;
        handles.truncate(MAX_OPEN_FILE_COUNT - 1);
        handles.push_front((file_number, file.clone()));
        Ok(file)
    }

    pub fn open_for_reading(&self, file_number: u32, mode: CacheMode) -> io::Result<Arc<dyn File>> {
        match mode {
            CacheMode::Cached => self.open_file(file_number),
            CacheMode::Uncached => {
                (self.file_system).open_uncached_file(&format_log_name(file_number))
            }
        }
    }

    /// Durably removes a file.
    pub fn remove_file(&self, file_number: u32) -> io::Result<()> {
        remove_file_if_present(&*self.file_system, &format_log_name(file_number))?;
        self.close_file(file_number);
        self.file_system.sync_directory()
    }

    /// Drops the cached handle. One that has failed, as with `ESTALE`, may never work again.
    pub fn close_file(&self, file_number: u32) {
        let mut handles = self.handles.lock();
        let index = handles
            .iter()
            .position(|(number, _)| *number == file_number);
        // Closing the last handle frees the file's blocks, which readers must not wait for.
        let _last_handle = index.and_then(|index| handles.remove(index));
        drop(handles);
    }

    /// Opens a file and calls [`read_existing_bytes`].
    pub fn read_range(
        &self,
        file_number: u32,
        range: Range<u64>,
        mode: CacheMode,
        block: &mut BytesMut,
    ) -> io::Result<Bytes> {
        let file = self.open_for_reading(file_number, mode)?;
        read_existing_bytes(&*file, range, block).inspect_err(|_| self.close_file(file_number))
    }
}

/// Reads `range`, or its part before the end of `file`. Takes the result's memory from the capacity
/// of the empty `block`.
pub(crate) fn read_existing_bytes(
    file: &dyn File,
    range: Range<u64>,
    block: &mut BytesMut,
) -> io::Result<Bytes> {
    block.resize(range.end.saturating_sub(range.start) as usize, 0);
    let mut buffer = block.split();
    match file.read_exact_at(&mut buffer, range.start) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            buffer.truncate(file.get_length()?.saturating_sub(range.start) as usize);
            if !buffer.is_empty() {
                file.read_exact_at(&mut buffer, range.start)?;
            }
        }
        result => result?,
    }
    Ok(buffer.into())
}
