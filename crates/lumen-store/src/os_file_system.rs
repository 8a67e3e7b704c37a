//! The [`FileSystem`] of the operating system.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use fs_err as fs;

use crate::file_system::remove_file_if_present;
use crate::platform::{self, FileId, add_path_to_error};
use crate::{File, FileSystem, StoreError};

const LOCK_FILE_NAME: &str = "lock";

/// A directory of the operating system, exclusively locked until dropped.
pub struct OsFileSystem {
    directory: PathBuf,
    _locked_files: Vec<fs::File>,
    /// The ID of the locked directory; `None` if it is open for reading only.
    directory_id: Option<FileId>,
}

impl OsFileSystem {
    /// Creates the directory if needed, for its owner only, and locks it.
    pub fn open(directory: &Path) -> Result<Arc<dyn FileSystem>, StoreError> {
        let directory = std::path::absolute(directory)?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        platform::create_private_directory(&directory)?;
        for parent in directory.ancestors().skip(1).take(missing_count) {
            platform::sync_directory(parent)?;
        }
        let locked_files = platform::try_lock_directory(&directory.join(LOCK_FILE_NAME))?;
        Ok(Arc::new(Self {
            _locked_files: locked_files.ok_or(StoreError::Locked)?,
            directory_id: Some(platform::get_path_id(&directory)?),
            directory,
        }))
    }

    /// Opens a directory that a running peer may use. Every modification fails.
    pub fn open_without_lock(directory: &Path) -> Result<Arc<dyn FileSystem>, StoreError> {
        Ok(Arc::new(Self {
            directory: std::path::absolute(directory)?,
            _locked_files: Vec::new(),
            directory_id: None,
        }))
    }

    /// Like [`Self::open_without_lock`], but writable, so that a command can resize the reserve.
    pub(crate) fn open_for_reserve(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: std::path::absolute(directory)?,
            _locked_files: Vec::new(),
            directory_id: Some(platform::get_path_id(directory)?),
        })
    }

    fn get_writable_path(&self, name: &str) -> io::Result<PathBuf> {
        self.directory_id.ok_or(io::ErrorKind::ReadOnlyFilesystem)?;
        Ok(self.get_directory()?.join(name))
    }

    /// Fails if the locked directory is not at its path, as after the loss of a mount. The error is
    /// never `NotFound`, which means that a file does not exist.
    fn get_directory(&self) -> io::Result<&Path> {
        let get_current_id = || platform::get_path_id(&self.directory).ok();
        if self.directory_id.is_some() && self.directory_id != get_current_id() {
            return Err(io::Error::other(format!(
                "the data directory {} is inaccessible, or was moved or replaced",
                self.directory.display()
            )));
        }
        Ok(&self.directory)
    }
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncation would keep the mode of the old file and change it under its open handles.
        remove_file_if_present(self, name)?;
        let path = self.get_writable_path(name)?;
        Ok(OsFile::new_shared(
            platform::create_private_file(&path)?,
            None,
        ))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.get_directory()?.join(name);
        let is_writable = self.directory_id.is_some();
        let file = fs::File::options()
            .read(true)
            .write(is_writable)
            .open(path)?;
        Ok(OsFile::new_shared(file, None))
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (file, alignment) = platform::open_uncached_file(&self.get_directory()?.join(name))?;
        Ok(OsFile::new_shared(file, alignment))
    }

    /// A directory entry on Windows can have an outdated length.
    #[cfg(unix)]
    fn get_file_length(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.directory.join(name))?.len())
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
        platform::rename_file(
            &self.get_writable_path(old_name)?,
            &self.get_writable_path(new_name)?,
        )
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        platform::remove_file(&self.get_writable_path(name)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        platform::sync_directory(self.get_directory()?)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        platform::get_free_bytes(&self.directory)
            .map_err(|error| add_path_to_error(error, "measure the free space of", &self.directory))
    }

    #[cfg(unix)]
    fn lacks_inodes(&self) -> bool {
        // A file system without a limit, such as Btrfs, reports a total of 0.
        rustix::fs::statvfs(&self.directory)
            .is_ok_and(|statistics| statistics.f_files > 0 && statistics.f_favail == 0)
    }
}

struct OsFile {
    file: fs::File,
    /// What the offset, length and buffer of a read must be multiples of, if it bypasses the page cache.
    direct_alignment: Option<usize>,
    /// The ID of `file`, from the first [`File::check_link`].
    file_id: OnceLock<Option<FileId>>,
}

impl OsFile {
    fn new_shared(file: fs::File, direct_alignment: Option<usize>) -> Arc<dyn File> {
        Arc::new(Self {
            file,
            direct_alignment,
            file_id: OnceLock::new(),
        })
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
            match platform::read_at(
                &self.file,
                &mut blocks[index..],
                start_offset + index as u64,
            ) {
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
            return platform::read_exact_at(&self.file, buffer, offset);
        };
        match self.read_aligned(buffer, offset, alignment) {
            // The file system refuses this way of reading, which says nothing about the bytes.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported
                ) =>
            {
                platform::read_exact_at(&fs::File::open(self.file.path())?, buffer, offset)
            }
            result => result,
        }
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        platform::write_all_at(&self.file, data, offset)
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
            platform::allocate_space(&self.file, length).map_err(|error| {
                add_path_to_error(error, "allocate space for", self.file.path())
            })?;
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        platform::sync_file(&self.file)
    }

    fn check_link(&self) -> io::Result<()> {
        let file_id = (self.file_id).get_or_init(|| platform::get_file_id(self.file.file()).ok());
        let has_same_id =
            file_id.is_some() && *file_id == platform::get_path_id(self.file.path()).ok();
        // Some file systems change the ID of an open file.
        if !has_same_id && !platform::is_linked(&self.file)? {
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
    // No disk has such a small alignment, so the read fails with EINVAL.
    let file = OsFile::new_shared(platform::open_uncached_file(&path)?.0, Some(1));
    let mut buffer = [0; 3];
    file.read_exact_at(&mut buffer, 1)?;
    assert_eq!(&buffer, b"ont");
    Ok(())
}
