//! Windows 10 or later.

#[path = "windows_private_files.rs"]
mod private_files;

use std::io::{self, ErrorKind};
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::time::Duration;

use fs_err::File;
use fs_err::os::windows::fs::{FileExt, OpenOptionsExt};
pub use private_files::{create_private_directory, create_private_file, open_private_file};
use windows_sys::Win32::Foundation::{
    ERROR_INVALID_FUNCTION, ERROR_LOCK_VIOLATION, ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION,
};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_ADD_SUBDIRECTORY, FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_NO_BUFFERING,
    FILE_READ_ATTRIBUTES, FILE_SHARE_READ, FILE_SHARE_WRITE, FileBasicInfo,
    GetFileInformationByHandleEx, LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY, LockFileEx,
};
use windows_sys::Win32::System::IO::OVERLAPPED;

use super::{FileId, LockMode, add_path_to_error};
use crate::log_files::PAGE_BYTES;

/// The upper half of the offset of the byte that is locked. Locks are mandatory, so it is beyond all content.
const LOCK_OFFSET_HIGH: u32 = 1 << 30;
const SHARING_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SHARING_RETRY_COUNT: usize = 200;
/// File times count intervals of 100 ns.
const TICKS_PER_SECOND: i64 = 10_000_000;

fn check_result(result: i32) -> io::Result<()> {
    match result {
        0 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

fn has_code(error: &io::Error, code: u32) -> bool {
    error.raw_os_error() == Some(code as i32)
}

/// Locks `lock_path`, which cannot be removed while it is open without `FILE_SHARE_DELETE`. Returns the
/// files that hold the locks, or `None` if another process does.
pub(crate) fn try_lock_directory(lock_path: &Path) -> io::Result<Option<Vec<File>>> {
    let mut options = File::options();
    (options.read(true).write(true)).share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE);
    let file = open_private_file(lock_path, &mut options)?;
    Ok(try_lock_file(&file, LockMode::Exclusive)?.then(|| vec![file]))
}

/// Returns false if another open file holds a conflicting lock.
pub fn try_lock_file(file: &File, mode: LockMode) -> io::Result<bool> {
    let flags = match mode {
        LockMode::Shared => LOCKFILE_FAIL_IMMEDIATELY,
        LockMode::Exclusive => LOCKFILE_FAIL_IMMEDIATELY | LOCKFILE_EXCLUSIVE_LOCK,
    };
    let mut position = OVERLAPPED::default();
    position.Anonymous.Anonymous.OffsetHigh = LOCK_OFFSET_HIGH;
    // SAFETY: the handle is open and synchronous, so `position` outlives the operation.
    match check_result(unsafe { LockFileEx(file.as_raw_handle(), flags, 0, 1, 0, &mut position) }) {
        Ok(()) => Ok(true),
        Err(error) if has_code(&error, ERROR_LOCK_VIOLATION) => Ok(false),
        Err(error) => Err(add_path_to_error(error, "lock", file.path())),
    }
}

/// A virus scanner or an indexer that has a file open briefly prevents its renaming and removal.
fn retry_while_shared(operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
    for _ in 0..MAX_SHARING_RETRY_COUNT {
        match operation() {
            Err(error)
                if error.kind() == ErrorKind::PermissionDenied
                    || has_code(&error, ERROR_SHARING_VIOLATION) =>
            {
                std::thread::sleep(SHARING_RETRY_INTERVAL)
            }
            result => return result,
        }
    }
    operation()
}

/// Renames a file atomically, replacing any file at `new_path`. Only NTFS replaces an open one.
pub fn rename_file(old_path: &Path, new_path: &Path) -> io::Result<()> {
    retry_while_shared(|| std::fs::rename(old_path, new_path))
        .map_err(|error| add_path_to_error(error, "replace", new_path))
}

pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    retry_while_shared(|| std::fs::remove_file(path))
        .map_err(|error| add_path_to_error(error, "remove file", path))
}

/// Sets the length of a file that is open for appending. Its own handle lacks the right to do so.
pub fn truncate_appended_file(file: &File, length: u64) -> io::Result<()> {
    (File::options().write(true).open(file.path())?).set_len(length)
}

fn open_with_access(path: &Path, access: u32) -> io::Result<File> {
    (File::options().access_mode(access))
        .custom_flags(FILE_FLAG_BACKUP_SEMANTICS)
        .open(path)
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    // A flush needs one of the two rights to add an entry. In `C:\`, users have only this one.
    let file = open_with_access(directory, FILE_ADD_SUBDIRECTORY)?;
    file.file().sync_all().map_err(|error| {
        let codes = [ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED];
        match codes.into_iter().any(|code| has_code(&error, code)) {
            true => add_path_to_error(ErrorKind::Unsupported, "sync directory", directory),
            false => add_path_to_error(error, "sync directory", directory),
        }
    })
}

/// Makes the content and length of `file` durable.
pub fn sync_file(file: &File) -> io::Result<()> {
    file.sync_data()
}

/// Identifies an open file.
pub fn get_file_id(file: &std::fs::File) -> io::Result<FileId> {
    winapi_util::file::information(file).map(|information| FileId {
        device: information.volume_serial_number(),
        inode: information.file_index(),
    })
}

pub(crate) fn get_path_id(path: &Path) -> io::Result<FileId> {
    get_file_id(open_with_access(path, FILE_READ_ATTRIBUTES)?.file())
}

/// The seconds and nanoseconds of the last change of content or metadata.
pub fn get_change_time(file: &std::fs::File) -> io::Result<(i64, i64)> {
    let mut information = FILE_BASIC_INFO::default();
    let (buffer, length) = ((&raw mut information).cast(), size_of_val(&information));
    // SAFETY: the handle is open, and `buffer` has the type and length of the requested class.
    check_result(unsafe {
        GetFileInformationByHandleEx(file.as_raw_handle(), FileBasicInfo, buffer, length as u32)
    })?;
    let ticks = information.ChangeTime;
    Ok((ticks / TICKS_PER_SECOND, ticks % TICKS_PER_SECOND * 100))
}

pub(crate) fn get_free_bytes(directory: &Path) -> io::Result<u64> {
    fs4::available_space(directory)
}

/// A file is sparse only on request, so extending it takes the disk space.
pub(crate) fn allocate_space(file: &File, length: u64) -> io::Result<()> {
    file.file().set_len(length.max(file.metadata()?.len()))
}

/// Opens a file for reads that bypass the cache. Also returns their alignment.
pub(crate) fn open_uncached_file(path: &Path) -> io::Result<(File, Option<usize>)> {
    let file = (File::options().read(true))
        .custom_flags(FILE_FLAG_NO_BUFFERING)
        .open(path)?;
    Ok((file, Some(PAGE_BYTES as usize)))
}

pub(crate) fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    file.seek_read(buffer, offset)
}

pub(crate) fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let mut index = 0;
    while index < buffer.len() {
        index += match read_at(file, &mut buffer[index..], offset + index as u64)? {
            0 => Err(add_path_to_error(
                ErrorKind::UnexpectedEof,
                "read",
                file.path(),
            ))?,
            byte_count => byte_count,
        };
    }
    Ok(())
}

pub(crate) fn write_all_at(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    let mut index = 0;
    while index < data.len() {
        index += match file.seek_write(&data[index..], offset + index as u64)? {
            0 => Err(add_path_to_error(
                ErrorKind::WriteZero,
                "write",
                file.path(),
            ))?,
            byte_count => byte_count,
        };
    }
    Ok(())
}
