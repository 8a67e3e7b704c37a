//! A file that says that the peer's own records are still all records of its author.
//!
//! A valid stamp contains its own inode number and creation time, so a copy of it is invalid. A second
//! file has the stamp's ctime, which no program can set, so overwriting the stamp invalidates it too.
//! Each import and shutdown replaces both. Without a valid stamp, imports search the network.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

const STAMP_FILE: &str = "import-stamp-v1";
const PREPARED_STAMP_FILE: &str = "import-stamp-v1.prepared";
const CHANGE_TIME_FILE: &str = "import-stamp-ctime-v1";

/// An absent or unreadable stamp is invalid.
pub fn is_stamp_valid(data_directory: &Path) -> bool {
    File::open(data_directory.join(STAMP_FILE))
        .and_then(|file| {
            let metadata = file.metadata()?;
            let is_unchanged = match std::fs::read_to_string(data_directory.join(CHANGE_TIME_FILE))
            {
                // Release 0.2.0 wrote only the stamp.
                Err(error) if error.kind() == io::ErrorKind::NotFound => metadata.created().is_ok(),
                change_time => change_time? == format_change_time(&metadata),
            };
            Ok(is_unchanged && format_file_identity(&file)? == io::read_to_string(file)?)
        })
        .unwrap_or(false)
}

/// Writes the stamp that [`commit_stamp`] installs.
pub fn prepare_stamp(data_directory: &Path) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(data_directory)?;
    let identity = format_file_identity(file.as_file())?;
    file.write_all(identity.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(data_directory.join(PREPARED_STAMP_FILE))?;
    Ok(())
}

/// Durably installs a valid stamp, unless [`invalidate_stamp`] was called after [`prepare_stamp`].
pub fn commit_stamp(data_directory: &Path) -> io::Result<()> {
    let [source, target] = [PREPARED_STAMP_FILE, STAMP_FILE].map(|name| data_directory.join(name));
    let result = fs_err::rename(source, &target).and_then(|()| {
        let change_time = format_change_time(&fs_err::metadata(&target)?);
        crate::files::replace_file(
            &data_directory.join(CHANGE_TIME_FILE),
            change_time.as_bytes(),
        )
    });
    sync_if_changed(data_directory, result)
}

/// Durably installs a new valid stamp.
pub fn renew_stamp(data_directory: &Path) -> io::Result<()> {
    prepare_stamp(data_directory)?;
    commit_stamp(data_directory)
}

/// Replaces a valid stamp, so that it differs from that of every earlier backup.
pub fn replace_valid_stamp(data_directory: &Path) -> io::Result<()> {
    prepare_stamp(data_directory)?;
    match is_stamp_valid(data_directory) {
        true => commit_stamp(data_directory),
        false => invalidate_stamp(data_directory),
    }
}

/// Durably removes the stamp, and cancels a prepared one.
pub fn invalidate_stamp(data_directory: &Path) -> io::Result<()> {
    // In the reverse order, a concurrent commit could escape both removals.
    for name in [PREPARED_STAMP_FILE, STAMP_FILE] {
        let result = fs_err::remove_file(data_directory.join(name));
        sync_if_changed(data_directory, result)?;
    }
    Ok(())
}

/// `result` is that of removing or renaming a file that may be absent.
fn sync_if_changed(directory: &Path, result: io::Result<()>) -> io::Result<()> {
    match result {
        Ok(()) => fs_err::File::open(directory)?.sync_all(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

fn format_change_time(metadata: &std::fs::Metadata) -> String {
    format!("{} {}", metadata.ctime(), metadata.ctime_nsec())
}

/// File systems reuse inode numbers, and some have no creation time.
fn format_file_identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let creation_time = metadata.created().unwrap_or(UNIX_EPOCH);
    let since_epoch = creation_time.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(format!("{} {}", metadata.ino(), since_epoch.as_nanos()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamp_that_is_overwritten_with_its_own_content_is_invalid() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        renew_stamp(directory.path())?;
        let path = directory.path().join(STAMP_FILE);
        let change_time = format_change_time(&path.metadata()?);
        while format_change_time(&path.metadata()?) == change_time {
            std::fs::write(&path, std::fs::read(&path)?)?;
        }
        assert!(!is_stamp_valid(directory.path()));
        Ok(())
    }

    #[test]
    fn invalidation_during_a_comparison_cancels_the_renewal() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path();
        prepare_stamp(path)?;
        assert!(!is_stamp_valid(path));
        invalidate_stamp(path)?;
        commit_stamp(path)?;
        assert!(!is_stamp_valid(path));
        renew_stamp(path)?;
        assert!(is_stamp_valid(path));
        Ok(())
    }
}
