//! Reads and replaces the small files that imports keep in the data directory.

use std::io::{self, Write};
use std::path::Path;

use lumen_store::{add_path_to_error, platform};

/// `None` if the file does not exist.
pub fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs_err::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        content => content.map(Some),
    }
}

/// Replaces the file atomically and durably with one that only its owner can read.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let directory = path.with_file_name("");
    let mut file = platform::create_private_temporary_file(&directory)?;
    file.write_all(content)?;
    (file.as_file().sync_all()).map_err(|error| add_path_to_error(error, "replace", path))?;
    platform::persist_file(file, path)?;
    platform::sync_directory(&directory)
}

pub fn hash_content(source: impl io::Read) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(source)?.finalize().to_string())
}
