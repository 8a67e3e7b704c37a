//! Locks, renames and syncs output files, also on file systems with few features, such as network shares.

use std::io::{self, BufRead, BufReader, ErrorKind, Seek};
use std::path::Path;

use anyhow::Context;
use fs_err::File;
use lumen_store::platform::{self, LockMode};
use tempfile::{PathPersistError, TempPath};

use super::table;

pub(super) fn open_for_appending(path: &Path) -> anyhow::Result<File> {
    let file = File::options()
        .read(true)
        .append(true)
        .create(true)
        .open(path);
    file.with_context(|| format!("cannot create {}", path.display()))
}

/// Whether `file` was locked and is still at its path. Until the lock is taken, another export can
/// rename the opened file.
pub(super) fn try_lock_at_path(file: &File) -> anyhow::Result<bool> {
    match platform::try_lock_file(file, LockMode::Exclusive) {
        Ok(is_locked) => Ok(is_locked && platform::is_linked(file)?),
        Err(error) => {
            if file.metadata()?.len() == 0 {
                // The error of the lock is the one to report.
                let _ = std::fs::remove_file(file.path());
            }
            Err(error).context(
                "--output and --cursor need a file system with locks, which keep two exports apart. \
                Choose a local directory, or redirect stdout",
            )
        }
    }
}

/// Makes the name of the file at the absolute `path` durable. A file system that cannot sync a directory
/// has no other way to do so, which is no error.
pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    match platform::sync_directory(&path.with_file_name("")) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::InvalidInput | ErrorKind::Unsupported
            ) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Renames `source` to `destination`, which this process has open. On Windows, where exFAT replaces no open
/// file, `destination` is absent for a moment, and this fails if another export creates it then.
pub(super) fn replace_locked_file(source: &Path, destination: &Path) -> io::Result<()> {
    if cfg!(unix) {
        return platform::rename_file(source, destination);
    }
    let obsolete_path = TempPath::try_from_path(destination.with_added_extension("lumen-tmp"))?;
    platform::rename_file(destination, &obsolete_path)?;
    rename_without_replacing(TempPath::try_from_path(source)?, destination)
}

/// Fails with `AlreadyExists` if `destination` exists.
pub(crate) fn rename_without_replacing(source: TempPath, destination: &Path) -> io::Result<()> {
    (source.persist_noclobber(destination))
        .or_else(|failure| retry_with_placeholder(failure, destination))
}

/// For file systems with neither `RENAME_NOREPLACE` nor hard links, whose error codes vary:
/// creates `destination` exclusively, and replaces that empty file.
fn retry_with_placeholder(failure: PathPersistError, destination: &Path) -> io::Result<()> {
    if failure.error.kind() == ErrorKind::AlreadyExists {
        return Err(failure.error);
    }
    File::create_new(destination)?;
    failure.path.persist(destination).map_err(|failure| {
        // The error of the rename is the one to report.
        let _ = std::fs::remove_file(destination);
        failure.error
    })
}

pub(super) fn read_from_start(mut file: &File) -> std::io::Result<impl BufRead> {
    file.rewind()?;
    Ok(BufReader::with_capacity(table::JOB_BYTES, file))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rename_without_hard_links(directory: &Path) -> io::Result<()> {
        let failure = PathPersistError {
            error: ErrorKind::PermissionDenied.into(),
            path: TempPath::try_from_path(directory.join("source"))?,
        };
        retry_with_placeholder(failure, &directory.join("output"))
    }

    #[test]
    fn output_is_created_but_not_replaced_without_hard_links() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let directory = directory.path();
        for (content, expected) in [("first", Ok(())), ("second", Err(ErrorKind::AlreadyExists))] {
            std::fs::write(directory.join("source"), content)?;
            let result = rename_without_hard_links(directory);
            assert_eq!(result.map_err(|error| error.kind()), expected);
            assert_eq!(std::fs::read_to_string(directory.join("output"))?, "first");
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn directory_without_fsync_is_no_error() -> io::Result<()> {
        assert!(File::open("/proc")?.sync_all().is_err());
        sync_parent_directory(Path::new("/proc/output"))
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn failed_lock_is_not_taken_for_another_export() -> io::Result<()> {
        use fs_err::os::unix::fs::OpenOptionsExt;

        let directory = tempfile::tempdir()?;
        let path = directory.path().join("output.partial");
        File::create(&path)?;
        // `flock` fails on such a descriptor.
        let flags = rustix::fs::OFlags::PATH.bits() as i32;
        let file = File::options().read(true).custom_flags(flags).open(&path)?;
        let message = format!("{:#}", try_lock_at_path(&file).unwrap_err());
        assert!(
            message.contains(&format!("failed to lock `{}`", path.display())),
            "{message}"
        );
        assert!(!path.try_exists()?);
        Ok(())
    }

    #[test]
    fn failed_rename_leaves_no_placeholder() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        assert!(rename_without_hard_links(directory.path()).is_err());
        assert!(!directory.path().join("output").try_exists()?);
        Ok(())
    }
}
