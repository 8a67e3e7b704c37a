//! The names of log files, a bounded cache of their handles, and reads that tolerate damage.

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
const EIO: i32 = 5;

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
    /// The bytes read to return records, which excludes replay, scrub and compaction.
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

    /// Durably removes a file.
    pub fn remove_file(&self, file_number: u32) -> io::Result<()> {
        remove_file_if_present(&*self.file_system, &format_log_name(file_number))?;
        let mut handles = self.handles.lock();
        let index = handles
            .iter()
            .position(|(number, _)| *number == file_number);
        // Closing the last handle frees the file's blocks, which readers must not wait for.
        let _last_handle = index.and_then(|index| handles.remove(index));
        drop(handles);
        self.file_system.sync_directory()
    }

    /// Reads `range`, or the part of it that exists. A missing file is empty, and unreadable pages
    /// are zeros, so that both fail the frame checksums like any other damage.
    pub fn read_range(&self, file_number: u32, range: Range<u64>) -> io::Result<Bytes> {
        self.read_range_into(file_number, range, &mut BytesMut::new())
    }

    /// Like `read_range`, but takes the result's memory from the capacity of the empty `block`.
    pub fn read_range_into(
        &self,
        file_number: u32,
        range: Range<u64>,
        block: &mut BytesMut,
    ) -> io::Result<Bytes> {
        let file = match self.open_file(file_number) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Bytes::new()),
            result => result?,
        };
        block.resize(range.end.saturating_sub(range.start) as usize, 0);
        let mut buffer = block.split();
        let mut result = file.read_exact_at(&mut buffer, range.start);
        if result.is_err() {
            buffer.truncate(file.get_length()?.saturating_sub(range.start) as usize);
            result = if buffer.is_empty() {
                Ok(())
            } else {
                file.read_exact_at(&mut buffer, range.start)
            };
        }
        if result.is_err() {
            read_pages(&*file, &mut buffer, range.start)?;
        }
        Ok(buffer.into())
    }
}

fn read_pages(file: &dyn File, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
    while !buffer.is_empty() {
        let length = buffer
            .len()
            .min((PAGE_BYTES - offset % PAGE_BYTES) as usize);
        let (page, remainder) = buffer.split_at_mut(length);
        match file.read_exact_at(page, offset) {
            Err(error) if error.raw_os_error() == Some(EIO) => page.fill(0),
            result => result?,
        }
        buffer = remainder;
        offset += length as u64;
    }
    Ok(())
}
