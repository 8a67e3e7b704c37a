//! A view of a data directory that discards every change, so that a store can be opened beside its
//! running peer without a copy. Recovery only rewrites bytes that exist and removes unused files.

use std::io;
use std::sync::Arc;

use lumen_store::{File, FileSystem};

pub(super) struct ReadOnlyDirectory(pub Arc<dyn FileSystem>);

impl FileSystem for ReadOnlyDirectory {
    fn create_file(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ReadOnlyFile(self.0.open_file(name)?)))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.0.get_free_bytes()
    }
}

struct ReadOnlyFile(Arc<dyn File>);

impl File for ReadOnlyFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn allocate_space(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn check_link(&self) -> io::Result<()> {
        self.0.check_link()
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}
