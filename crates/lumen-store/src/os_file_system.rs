//! The [`FileSystem`] of a Unix operating system.
//!
//! On Apple platforms the standard library implements `sync_data` and `sync_all` with
//! `F_FULLFSYNC`, which also flushes the drive's cache.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::FallocateFlags;

use crate::file_system::remove_file_if_present;
use crate::{File, FileSystem, StoreError};

const LOCK_FILE_NAME: &str = "lock";
const DIRECTORY_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

/// A directory of the operating system, exclusively locked until dropped.
pub struct OsFileSystem {
    directory: PathBuf,
    /// `None` if the directory is open for reading only.
    lock_file: Option<fs::File>,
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
            .create(&directory)?;
        for parent in directory.ancestors().skip(1).take(missing_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        let lock_file = create_open_options()
            .create(true)
            .open(directory.join(LOCK_FILE_NAME))?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        Ok(Arc::new(Self {
            directory,
            lock_file: Some(lock_file),
        }))
    }

    /// Opens a directory that a running peer may use. Every modification fails.
    pub fn open_without_lock(directory: &Path) -> Result<Arc<dyn FileSystem>, StoreError> {
        Ok(Arc::new(Self {
            directory: std::path::absolute(directory)?,
            lock_file: None,
        }))
    }

    fn get_writable_path(&self, name: &str) -> io::Result<PathBuf> {
        self.lock_file
            .as_ref()
            .ok_or(io::ErrorKind::ReadOnlyFilesystem)?;
        Ok(self.directory.join(name))
    }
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
        Ok(Arc::new(OsFile(
            create_open_options().create_new(true).open(path)?,
        )))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.directory.join(name);
        Ok(Arc::new(OsFile(
            create_open_options()
                .write(self.lock_file.is_some())
                .open(path)?,
        )))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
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
        fs::File::open(&self.directory)?.sync_all()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

struct OsFile(fs::File);

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        // `fallocate` refuses a length of 0.
        if length > 0 {
            rustix::fs::fallocate(&self.0, FallocateFlags::empty(), 0, length)?;
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
