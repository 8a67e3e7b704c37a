//! Gives a finished file its name without replacing another file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use tempfile::{PathPersistError, TempPath};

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

    #[test]
    fn failed_rename_leaves_no_placeholder() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        assert!(rename_without_hard_links(directory.path()).is_err());
        assert!(!directory.path().join("output").try_exists()?);
        Ok(())
    }
}
