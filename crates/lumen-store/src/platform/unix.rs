//! Linux and macOS.

use std::fs::{DirBuilder, Metadata, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use fs_err::os::unix::fs::{FileExt, OpenOptionsExt};
use fs_err::{File, OpenOptions};

use super::{FileId, LockMode, add_path_to_error};
use crate::log_files::PAGE_BYTES;

const DIRECTORY_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

/// Creates `directory` and its missing ancestors, for their owner only.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    (DirBuilder::new().recursive(true).mode(DIRECTORY_MODE))
        .create(directory)
        .map_err(|error| add_path_to_error(error, "create directory", directory))
}

/// Creates a file for its owner only, open for reading and writing. Fails if it exists.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    (File::options().read(true).write(true).create_new(true))
        .mode(FILE_MODE)
        .open(path)
}

/// Opens a file with `options`. If it is absent, creates it for its owner only.
pub fn open_private_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    options.create(true).mode(FILE_MODE).open(path)
}

/// Locks `lock_path`, and its directory too, because the file can be removed. Returns the files that
/// hold the locks, or `None` if another process does.
pub(crate) fn try_lock_directory(lock_path: &Path) -> io::Result<Option<Vec<File>>> {
    let lock_file = open_private_file(lock_path, File::options().read(true).write(true))?;
    if !try_lock_file(&lock_file, LockMode::Exclusive)? {
        return Ok(None);
    }
    let directory = File::open(lock_path.with_file_name(""))?;
    // An error means that the file system locks only regular files.
    let is_locked = try_lock_file(&directory, LockMode::Exclusive).unwrap_or(true);
    Ok(is_locked.then(|| vec![lock_file, directory]))
}

/// Returns false if another open file holds a conflicting lock.
pub fn try_lock_file(file: &File, mode: LockMode) -> io::Result<bool> {
    let result = match mode {
        LockMode::Shared => file.try_lock_shared(),
        LockMode::Exclusive => file.try_lock(),
    };
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(add_path_to_error(error, "lock", file.path())),
    }
}

/// Renames a file atomically, replacing any file at `new_path`.
pub fn rename_file(old_path: &Path, new_path: &Path) -> io::Result<()> {
    fs_err::rename(old_path, new_path)
}

pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    fs_err::remove_file(path)
}

/// Sets the length of a file that is open for appending.
pub fn truncate_appended_file(file: &File, length: u64) -> io::Result<()> {
    file.set_len(length)
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    let file = File::open(directory)?;
    sync_with(&file, std::fs::File::sync_all)
}

/// Makes the content and length of `file` durable.
pub fn sync_file(file: &File) -> io::Result<()> {
    sync_with(file, std::fs::File::sync_data)
}

/// On macOS, `sync` is `F_FULLFSYNC`, which also flushes the drive's cache. SMB shares have only `fsync`.
fn sync_with(file: &File, sync: fn(&std::fs::File) -> io::Result<()>) -> io::Result<()> {
    match sync(file.file()) {
        #[cfg(target_vendor = "apple")]
        Err(error) if error.raw_os_error() == Some(libc::ENOTSUP) => Ok(rustix::fs::fsync(file)?),
        result => result,
    }
    .map_err(|error| add_path_to_error(error, "sync file", file.path()))
}

/// Identifies an open file.
pub fn get_file_id(file: &std::fs::File) -> io::Result<FileId> {
    file.metadata().map(convert_to_id)
}

pub(crate) fn get_path_id(path: &Path) -> io::Result<FileId> {
    fs_err::metadata(path).map(convert_to_id)
}

fn convert_to_id(metadata: Metadata) -> FileId {
    FileId {
        device: metadata.dev(),
        inode: metadata.ino(),
    }
}

/// The seconds and nanoseconds of the last change of content or metadata, which copying does not preserve.
pub fn get_change_time(file: &std::fs::File) -> io::Result<(i64, i64)> {
    (file.metadata()).map(|metadata| (metadata.ctime(), metadata.ctime_nsec()))
}

pub(crate) fn get_free_bytes(directory: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

#[cfg(not(target_vendor = "apple"))]
pub(crate) fn allocate_space(file: &File, length: u64) -> io::Result<()> {
    // XFS and Btrfs need free space for the whole range, also for the blocks that the file has.
    let metadata = file.metadata()?;
    let offset = match metadata.blocks() * 512 >= metadata.len() {
        true => metadata.len(),
        false => 0,
    };
    if length > offset {
        let flags = rustix::fs::FallocateFlags::empty();
        rustix::fs::fallocate(file, flags, offset, length - offset)?;
    }
    Ok(())
}

/// `F_PREALLOCATE` adds its length to the space that the file has.
#[cfg(target_vendor = "apple")]
pub(crate) fn allocate_space(file: &File, length: u64) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let metadata = file.metadata()?;
    let request = libc::fstore_t {
        fst_flags: libc::F_ALLOCATEALL,
        fst_posmode: libc::F_PEOFPOSMODE,
        fst_offset: 0,
        fst_length: length.saturating_sub(metadata.blocks() * 512) as i64,
        fst_bytesalloc: 0,
    };
    // SAFETY: the descriptor is open, and `F_PREALLOCATE` takes a mutable `fstore_t`.
    if request.fst_length > 0
        && unsafe { libc::fcntl(file.as_raw_fd(), libc::F_PREALLOCATE, &mut { request }) } < 0
    {
        return Err(io::Error::last_os_error());
    }
    file.file().set_len(length.max(metadata.len()))
}

/// Opens a file for reads that bypass the page cache. Also returns their alignment, or `None` if the file
/// system can only be read through its cache.
pub(crate) fn open_uncached_file(path: &Path) -> io::Result<(File, Option<usize>)> {
    let file = File::open(path)?;
    #[cfg(target_vendor = "apple")]
    let result = rustix::fs::fcntl_nocache(&file, true);
    #[cfg(not(target_vendor = "apple"))]
    let result = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
    let alignment = result.ok().map(|()| PAGE_BYTES as usize);
    // A file system that does not report its requirements leaves these fields at 0.
    #[cfg(target_os = "linux")]
    if let Ok(status) = rustix::fs::statx(
        &file,
        "",
        rustix::fs::AtFlags::EMPTY_PATH,
        rustix::fs::StatxFlags::DIOALIGN,
    ) {
        let required = status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize;
        return Ok((file, alignment.map(|alignment| alignment.max(required))));
    }
    Ok((file, alignment))
}

pub(crate) fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    file.read_at(buffer, offset)
}

pub(crate) fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset)
}

pub(crate) fn write_all_at(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(data, offset)
}
