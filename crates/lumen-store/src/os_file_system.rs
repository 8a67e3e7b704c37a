//! The [`FileSystem`] of a Unix operating system.
//!
//! On Apple platforms the standard library implements `sync_data` and `sync_all` with
//! `F_FULLFSYNC`, which also flushes the drive's cache.

use std::fs::{DirBuilder, Metadata, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs_err::os::unix::fs::{FileExt, OpenOptionsExt};
use fs_err::{self as fs, OpenOptions};
use rustix::fs::FallocateFlags;

use crate::file_system::remove_file_if_present;
use crate::log_files::PAGE_BYTES;
use crate::{File, FileSystem, StoreError};

const LOCK_FILE_NAME: &str = "lock";
const DIRECTORY_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

/// A directory of the operating system, exclusively locked until dropped.
pub struct OsFileSystem {
    directory: PathBuf,
    /// `None` if the directory is open for reading only.
    lock_file: Option<OsFile>,
    /// Locked too, because `lock_file` can be removed.
    _locked_directory: Option<fs::File>,
    /// The [`get_inode_id`] of the locked directory.
    directory_id: Option<(u64, u64)>,
}

impl OsFileSystem {
    /// Creates the directory if needed, with mode 0700, and locks it.
    pub fn open(directory: &Path) -> Result<Arc<dyn FileSystem>, StoreError> {
        let directory = std::path::absolute(directory)?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        DirBuilder::new()
            .recursive(true)
            .mode(DIRECTORY_MODE)
            .create(&directory)
            .map_err(|error| add_path_to_error(error, "create directory", &directory))?;
        for parent in directory.ancestors().skip(1).take(missing_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        let lock_file = OsFile::open(
            create_open_options().create(true),
            directory.join(LOCK_FILE_NAME),
        )?;
        lock_file.file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::Locked,
            TryLockError::Error(error) => {
                add_path_to_error(error, "lock", lock_file.file.path()).into()
            }
        })?;
        let locked_directory = fs::File::open(&directory)?;
        // Any other error means that the file system locks only regular files.
        if let Err(TryLockError::WouldBlock) = locked_directory.try_lock() {
            return Err(StoreError::Locked);
        }
        Ok(Arc::new(Self {
            directory_id: Some(get_inode_id(locked_directory.metadata()?)),
            _locked_directory: Some(locked_directory),
            directory,
            lock_file: Some(lock_file),
        }))
    }

    /// Opens a directory that a running peer may use. Every modification fails.
    pub fn open_without_lock(directory: &Path) -> Result<Arc<dyn FileSystem>, StoreError> {
        Ok(Arc::new(Self {
            directory: std::path::absolute(directory)?,
            lock_file: None,
            _locked_directory: None,
            directory_id: None,
        }))
    }

    fn get_writable_path(&self, name: &str) -> io::Result<PathBuf> {
        self.lock_file
            .as_ref()
            .ok_or(io::ErrorKind::ReadOnlyFilesystem)?;
        Ok(self.get_directory()?.join(name))
    }

    /// Fails if the locked directory is not at its path, as after the loss of a mount. The error is
    /// never `NotFound`, which means that a file does not exist.
    fn get_directory(&self) -> io::Result<&Path> {
        let get_current_id = || fs::metadata(&self.directory).map(get_inode_id).ok();
        if self.directory_id.is_some() && self.directory_id != get_current_id() {
            return Err(io::Error::other(format!(
                "the data directory {} is inaccessible, or was moved or replaced",
                self.directory.display()
            )));
        }
        Ok(&self.directory)
    }
}

/// Gives the error of an `operation` that `fs_err` does not wrap the same form, and keeps its kind.
pub fn add_path_to_error(error: impl Into<io::Error>, operation: &str, path: &Path) -> io::Error {
    let error = error.into();
    let message = format!("failed to {operation} `{}`: {error}", path.display());
    io::Error::new(error.kind(), message)
}

/// The device and the inode number.
fn get_inode_id(metadata: Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn create_open_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(FILE_MODE);
    options
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncation would keep the mode of the old file and change it under its open handles.
        remove_file_if_present(self, name)?;
        let path = self.get_writable_path(name)?;
        Ok(Arc::new(OsFile::open(
            create_open_options().create_new(true),
            path,
        )?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.get_directory()?.join(name);
        let is_writable = self.lock_file.is_some();
        Ok(Arc::new(OsFile::open(
            create_open_options().write(is_writable),
            path,
        )?))
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.get_directory()?.join(name);
        let file = OsFile::open(create_open_options().write(false), path)?;
        Ok(Arc::new(file.bypass_cache()))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.get_directory()?)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(
            self.get_writable_path(old_name)?,
            self.get_writable_path(new_name)?,
        )
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.get_writable_path(name)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        fs::File::open(self.get_directory()?)?.sync_all()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory).map_err(|error| {
            add_path_to_error(error, "measure the free space of", &self.directory)
        })?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

struct OsFile {
    file: fs::File,
    /// What the offset, length and buffer of a read must be multiples of, if it bypasses the page cache.
    direct_alignment: Option<usize>,
}

/// Makes the reads of `file` bypass the page cache. Returns their alignment, or `None` if the file system
/// can only be read through its cache.
fn enable_direct_reads(file: &fs::File) -> Option<usize> {
    #[cfg(target_vendor = "apple")]
    rustix::fs::fcntl_nocache(file, true).ok()?;
    #[cfg(not(target_vendor = "apple"))]
    rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT).ok()?;
    let alignment = PAGE_BYTES as usize;
    // A file system that does not report its requirements leaves these fields at 0.
    #[cfg(target_os = "linux")]
    if let Ok(status) = rustix::fs::statx(
        file,
        "",
        rustix::fs::AtFlags::EMPTY_PATH,
        rustix::fs::StatxFlags::DIOALIGN,
    ) {
        return Some(
            alignment.max(status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize),
        );
    }
    Some(alignment)
}

impl OsFile {
    fn open(options: &OpenOptions, path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            file: options.open(path)?,
            direct_alignment: None,
        })
    }

    fn bypass_cache(self) -> Self {
        Self {
            direct_alignment: enable_direct_reads(&self.file),
            ..self
        }
    }

    /// Fills `buffer` by a read of the blocks of `alignment` bytes that enclose it.
    fn read_aligned(&self, buffer: &mut [u8], offset: u64, alignment: usize) -> io::Result<()> {
        let start_offset = offset - offset % alignment as u64;
        let skipped_bytes = (offset - start_offset) as usize;
        let required_bytes = skipped_bytes + buffer.len();
        let length = required_bytes.next_multiple_of(alignment);
        let mut allocation = vec![0u8; length + alignment];
        let padding_bytes = allocation.as_ptr().align_offset(alignment);
        let blocks = &mut allocation[padding_bytes..][..length];
        let mut filled_bytes = 0;
        while filled_bytes < required_bytes {
            // A short read is continued from the start of its last block.
            let index = filled_bytes - filled_bytes % alignment;
            match self
                .file
                .read_at(&mut blocks[index..], start_offset + index as u64)
            {
                Ok(byte_count) if index + byte_count > filled_bytes => {
                    filled_bytes = index + byte_count
                }
                Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        buffer.copy_from_slice(&blocks[skipped_bytes..required_bytes]);
        Ok(())
    }
}

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let Some(alignment) = self.direct_alignment else {
            return self.file.read_exact_at(buffer, offset);
        };
        match self.read_aligned(buffer, offset, alignment) {
            // The file system refuses this way of reading, which says nothing about the bytes.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported
                ) =>
            {
                fs::File::open(self.file.path())?.read_exact_at(buffer, offset)
            }
            result => result,
        }
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        // `fallocate` refuses a length of 0.
        if length > 0 {
            rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, length).map_err(
                |error| add_path_to_error(error, "allocate space for", self.file.path()),
            )?;
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn check_link(&self) -> io::Result<()> {
        let linked_id = fs::metadata(self.file.path()).map(get_inode_id).ok();
        if linked_id != Some(get_inode_id(self.file.metadata()?)) {
            let path = self.file.path().display();
            return Err(io::Error::other(format!("{path} was removed or replaced")));
        }
        Ok(())
    }
}

#[test]
fn direct_read_that_the_file_system_refuses_is_repeated_through_the_cache() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("file");
    fs::write(&path, b"content")?;
    let mut file = OsFile::open(&create_open_options(), path)?.bypass_cache();
    // No disk has such a small alignment, so the read fails with EINVAL.
    file.direct_alignment = Some(1);
    let mut buffer = [0; 3];
    file.read_exact_at(&mut buffer, 1)?;
    assert_eq!(&buffer, b"ont");
    Ok(())
}
