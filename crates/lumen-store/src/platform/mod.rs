//! The file operations that differ between operating systems. journal/platforms.md has their sources.

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;

use std::io;
use std::path::Path;

use fs_err::File;
pub use system::*;
use tempfile::NamedTempFile;

/// The kind of an advisory lock, which lasts until its file is closed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LockMode {
    /// Conflicts only with an exclusive lock.
    Shared,
    /// Conflicts with every other lock.
    Exclusive,
}

/// Identifies a file among those that exist at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    /// The device number, or the volume's serial number.
    pub device: u64,
    /// The inode number, or the file index.
    pub inode: u64,
}

/// Gives the error of an `operation` that `fs_err` does not wrap the same form, and keeps its kind.
pub fn add_path_to_error(error: impl Into<io::Error>, operation: &str, path: &Path) -> io::Error {
    let error = error.into();
    let message = format!("failed to {operation} `{}`: {error}", path.display());
    io::Error::new(error.kind(), message)
}

/// Whether the path by which `file` was opened still refers to it.
pub fn is_linked(file: &File) -> io::Result<bool> {
    Ok(get_path_id(file.path()).ok() == Some(get_file_id(file.file())?))
}

/// Creates a file with a random name that only its owner can read.
pub fn create_private_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().make_in(directory, |path| Ok(create_private_file(path)?.into_file()))
}

/// Renames `file` to `path`. Unlike [`NamedTempFile::persist`], it replaces an open file on Windows too.
pub fn persist_file(file: NamedTempFile, path: &Path) -> io::Result<File> {
    let (file, mut temporary_path) = file.into_parts();
    rename_file(&temporary_path, path)?;
    temporary_path.disable_cleanup(true);
    Ok(File::from_parts(file, path))
}

/// Reads a file from its start, without using its offset or a second descriptor, through which an SMB
/// share refuses to read a locked file.
pub struct PositionedReader {
    file: File,
    offset: u64,
}

impl PositionedReader {
    /// On Windows, reading moves the offset of `file`, so its writer must append.
    pub fn new(file: &File) -> io::Result<Self> {
        Ok(Self {
            file: file.try_clone()?,
            offset: 0,
        })
    }
}

impl io::Read for PositionedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = read_at(&self.file, buffer, self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

/// Creates a file without a name that takes memory instead of disk space. `None` except on Linux.
pub fn create_memory_file() -> Option<std::fs::File> {
    #[cfg(target_os = "linux")]
    return (rustix::fs::memfd_create("lumen", rustix::fs::MemfdFlags::CLOEXEC).ok())
        .map(Into::into);
    #[cfg(not(target_os = "linux"))]
    None
}
