//! A file that says that the peer's own records are still all records of its author.
//!
//! A valid stamp contains its own inode number and creation time, so a copy of it is invalid. A second
//! file has the stamp's ctime, which no program can set, so overwriting the stamp invalidates it too.
//! Each import and shutdown replaces both. Without a valid stamp, imports search the network.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use lumen_store::{platform, retry_with_directory_reserve};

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
                change_time => change_time? == format_change_time(&file)?,
            };
            Ok(is_unchanged && format_file_identity(&file)? == io::read_to_string(file)?)
        })
        .unwrap_or(false)
}

/// Writes the stamp that [`commit_stamp`] installs.
pub fn prepare_stamp(data_directory: &Path) -> io::Result<()> {
    retry_with_directory_reserve(data_directory, || {
        let mut file = platform::create_private_temporary_file(data_directory)?;
        let identity = format_file_identity(file.as_file())?;
        file.write_all(identity.as_bytes())?;
        file.as_file().sync_all()?;
        platform::persist_file(file, &data_directory.join(PREPARED_STAMP_FILE))?;
        Ok(())
    })
}

/// Durably installs a valid stamp, unless [`invalidate_stamp`] was called after [`prepare_stamp`].
pub fn commit_stamp(data_directory: &Path) -> io::Result<()> {
    let [source, target] = [PREPARED_STAMP_FILE, STAMP_FILE].map(|name| data_directory.join(name));
    let result = platform::rename_file(&source, &target).and_then(|()| {
        let change_time = format_change_time(fs_err::File::open(&target)?.file())?;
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
        Ok(()) => platform::sync_directory(directory),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

fn format_change_time(file: &File) -> io::Result<String> {
    let (seconds, nanoseconds) = platform::get_change_time(file)?;
    Ok(format!("{seconds} {nanoseconds}"))
}

/// File systems reuse inode numbers, and some have no creation time.
fn format_file_identity(file: &File) -> io::Result<String> {
    // On Windows, a renamed file inherits the creation time of the previous file of that name.
    let creation_time = (file.metadata()?.created().ok())
        .filter(|_| cfg!(unix))
        .unwrap_or(UNIX_EPOCH);
    let since_epoch = creation_time.duration_since(UNIX_EPOCH).unwrap_or_default();
    let inode = platform::get_file_id(file)?.inode;
    Ok(format!("{inode} {}", since_epoch.as_nanos()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamp_that_is_overwritten_with_its_own_content_is_invalid() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        renew_stamp(directory.path())?;
        let path = directory.path().join(STAMP_FILE);
        let change_time = format_change_time(&File::open(&path)?)?;
        while format_change_time(&File::open(&path)?)? == change_time {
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
