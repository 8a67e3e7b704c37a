//! The temporary file of an import's rows. A withdrawal by `--replace` must also work on a full disk.

use std::fs::File;
use std::io::{self, Seek, Write};

use lumen_store::platform::create_memory_file;

/// The most rows that memory takes in place of a full `TMPDIR`, in bytes.
const MAX_MEMORY_BYTES: u64 = 256 << 20;

/// A file in `TMPDIR`, which moves to memory if that directory is full.
pub struct RowFile {
    file: File,
    is_in_memory: bool,
}

/// Returns `error` unless it is a lack of space and the platform has files in memory.
fn create_replacement(error: io::Error) -> io::Result<File> {
    let is_space_error = matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    );
    is_space_error
        .then(create_memory_file)
        .flatten()
        .ok_or(error)
}

impl RowFile {
    pub fn new() -> io::Result<Self> {
        let result = tempfile::tempfile();
        Ok(Self {
            is_in_memory: result.is_err(),
            file: result.or_else(create_replacement)?,
        })
    }

    pub fn into_file(self) -> File {
        self.file
    }
}

impl Write for RowFile {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        if self.is_in_memory && self.file.stream_position()? > MAX_MEMORY_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        match self.file.write(buffer) {
            Err(error)
                if !self.is_in_memory && self.file.stream_position()? <= MAX_MEMORY_BYTES =>
            {
                let mut replacement = create_replacement(error)?;
                self.file.rewind()?;
                io::copy(&mut self.file, &mut replacement)?;
                (self.file, self.is_in_memory) = (replacement, true);
                self.file.write(buffer)
            }
            result => result,
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
