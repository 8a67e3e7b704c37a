//! Reads and writes the files that imports keep in the data directory.

use std::io::{self, Write};
use std::path::Path;

use lumen_core::IdPrefix;
use lumen_store::{add_path_to_error, platform, retry_with_directory_reserve};

/// The ID of a record and a value. The files that have one for each record store it in little-endian.
pub type IdEntry = (IdPrefix, u64);
pub const ID_ENTRY_BYTES: usize = 24;

pub fn encode_id_entries(entries: impl Iterator<Item = IdEntry>) -> Vec<u8> {
    Vec::from_iter(entries.flat_map(|(id, value)| id.0.into_iter().chain(value.to_le_bytes())))
}

pub fn decode_id_entry(&[id @ .., a, b, c, d, e, f, g, h]: &[u8; ID_ENTRY_BYTES]) -> IdEntry {
    (IdPrefix(id), u64::from_le_bytes([a, b, c, d, e, f, g, h]))
}

/// `None` if the file does not exist.
pub fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs_err::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        content => content.map(Some),
    }
}

pub fn remove_optional_file(path: &Path) -> io::Result<()> {
    match fs_err::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// An absent file has no words.
pub fn read_words(path: &Path, decode: fn([u8; 8]) -> u64) -> io::Result<Vec<u64>> {
    let content = read_optional_file(path)?.unwrap_or_default();
    Ok(content.as_chunks().0.iter().copied().map(decode).collect())
}

/// Replaces the file atomically and durably with one that only its owner can read. On a full disk it
/// borrows from the store's reserve, because a withdrawal needs these files.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let directory = path.with_file_name("");
    retry_with_directory_reserve(&directory, || {
        let mut file = platform::create_private_temporary_file(&directory)?;
        file.write_all(content)?;
        (file.as_file().sync_all()).map_err(|error| add_path_to_error(error, "replace", path))?;
        platform::persist_file(file, path)?;
        platform::sync_directory(&directory)
    })
}

pub fn hash_content(source: impl io::Read) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(source)?.finalize().to_string())
}
