//! A file that says whether the peer's own records are still all records of its author.
//!
//! A valid stamp contains its own inode number and creation time, so a copy of it is invalid. Each
//! import replaces it, so restoring an older directory over the present one invalidates it too.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

const STAMP_FILE: &str = "import-stamp-v1";

/// Creates a valid stamp, unless `data_directory` has a valid or invalid one.
pub(crate) fn initialize_stamp(data_directory: &Path) -> io::Result<()> {
    match data_directory.join(STAMP_FILE).try_exists()? {
        true => Ok(()),
        false => renew_stamp(data_directory),
    }
}

/// Makes imports search the network, until a search finds only own records.
pub(crate) fn invalidate_stamp(data_directory: &Path) -> io::Result<()> {
    if is_stamp_valid(data_directory)? {
        File::create(data_directory.join(STAMP_FILE))?.sync_all()?;
    }
    Ok(())
}

/// An absent stamp is no evidence of other records, and counts as valid.
pub(super) fn is_stamp_valid(data_directory: &Path) -> io::Result<bool> {
    let mut file = match File::open(data_directory.join(STAMP_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
        file => file?,
    };
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    Ok(content == format_file_identity(&file)?.as_bytes())
}

/// Durably replaces the stamp with a valid one.
pub(super) fn renew_stamp(data_directory: &Path) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(data_directory)?;
    let identity = format_file_identity(file.as_file())?;
    file.write_all(identity.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(data_directory.join(STAMP_FILE))?;
    File::open(data_directory)?.sync_all()
}

/// File systems reuse inode numbers, and some have no creation time.
fn format_file_identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let creation_time = metadata.created().unwrap_or(UNIX_EPOCH);
    let since_epoch = creation_time.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(format!("{} {}", metadata.ino(), since_epoch.as_nanos()))
}
