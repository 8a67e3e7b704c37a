//! The file system interface under the store.

use std::io;
use std::sync::Arc;

/// One flat directory. Every call blocks. Creation, renaming and removal are durable only after
/// [`FileSystem::sync_directory`], and file content only after [`File::sync_data`].
pub trait FileSystem: Send + Sync + 'static {
    /// Creates an empty file that only its owner can read, replacing any file of that name.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reads that bypass the page cache, if there is one.
    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_file(name)
    }
    /// Returns the length in bytes of an existing file.
    fn get_file_length(&self, name: &str) -> io::Result<u64> {
        self.open_file(name)?.get_length()
    }
    /// Lists the names of the regular files in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Renames a file atomically, replacing any file named `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a file. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the disk space that is still available to this process.
    fn get_free_bytes(&self) -> io::Result<u64>;
    /// Whether the disk limits the number of files, and has reached that limit.
    fn lacks_inodes(&self) -> bool {
        false
    }
}

/// An open file with positioned reads and writes.
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`, or fails.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes `data` at `offset`. After an error, any prefix of `data` may have been written.
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Extends the file to at least `length` and takes the disk space for it, without writing.
    fn allocate_space(&self, length: u64) -> io::Result<()>;
    /// Makes the content and length durable. After an error, unsynced data may be lost even if a
    /// later call succeeds.
    fn sync_data(&self) -> io::Result<()>;
    /// Fails unless the name by which the file was opened still refers to it.
    fn check_link(&self) -> io::Result<()>;
}

pub(crate) fn open_or_create_file(
    file_system: &dyn FileSystem,
    name: &str,
) -> io::Result<Arc<dyn File>> {
    match file_system.open_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => file_system.create_file(name),
        result => result,
    }
}

pub(crate) fn remove_file_if_present(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    match file_system.remove_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Durably removes the file `name`. Changes nothing, and needs no fsync, if it is absent.
pub(crate) fn remove_existing_file(file_system: &dyn FileSystem, name: &str) -> io::Result<()> {
    match file_system.open_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        _ => (file_system.remove_file(name)).and_then(|()| file_system.sync_directory()),
    }
}

/// The name under which [`replace_file`] writes the new content of `name`.
pub(crate) fn format_temporary_name(name: &str) -> String {
    format!("{name}.tmp")
}

/// Atomically and durably replaces the file `name` by one that `write_content` fills.
pub(crate) fn replace_file<T>(
    file_system: &dyn FileSystem,
    name: &str,
    write_content: impl FnOnce(&dyn File) -> io::Result<T>,
) -> io::Result<T> {
    let temporary_name = format_temporary_name(name);
    let file = file_system.create_file(&temporary_name)?;
    let result = write_content(&*file).and_then(|output| {
        file.sync_data()?;
        file_system.rename_file(&temporary_name, name)?;
        file_system.sync_directory()?;
        Ok(output)
    });
    if result.is_err() {
        // This only frees space: the next attempt replaces the temporary file in any case.
        let _ = file_system.remove_file(&temporary_name);
    }
    result
}
