//! Changes to the data directory of a stopped peer.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::{Rng, RngExt};

const STORE_EXTENSIONS: &[&str] = &["log", "snapshot"];
const DATA_EXTENSIONS: &[&str] = &["log", "snapshot", "state"];

/// The log files, snapshot and state files of a directory.
pub(super) struct DiskImage(Vec<(PathBuf, Vec<u8>)>);

impl DiskImage {
    pub fn read_from(directory: &Path) -> io::Result<Self> {
        let files = list_files(directory, DATA_EXTENSIONS)?
            .into_iter()
            .map(|path| fs::read(&path).map(|content| (path, content)));
        files.collect::<Result<_, _>>().map(Self)
    }

    /// Durably restores the directory from which the image was read. Otherwise a power loss would
    /// damage files that the peer had fsynced.
    pub fn restore_directory(&self, directory: &Path) -> io::Result<()> {
        list_files(directory, DATA_EXTENSIONS)?
            .into_iter()
            .try_for_each(fs::remove_file)?;
        for (path, content) in &self.0 {
            write_durably(path, content)?;
        }
        File::open(directory)?.sync_all()
    }
}

/// An earlier version of one state file.
pub(super) struct StateFileCopy(PathBuf, Vec<u8>);

impl StateFileCopy {
    /// The peer may be running, since it replaces a state file atomically.
    pub fn read_from(directory: &Path, name: &str) -> io::Result<Self> {
        let path = directory.join(name);
        fs::read(&path).map(|content| Self(path, content))
    }

    pub fn restore_file(&self) -> io::Result<()> {
        write_durably(&self.0, &self.1)
    }
}

fn write_durably(path: &Path, content: &[u8]) -> io::Result<()> {
    fs::write(path, content)?;
    File::open(path)?.sync_all()
}

/// Removes every record, but keeps the peer's keys and other state.
pub(super) fn erase_store(directory: &Path) -> io::Result<()> {
    list_files(directory, STORE_EXTENSIONS)?
        .into_iter()
        .try_for_each(fs::remove_file)
}

/// Flips one byte in each of about half of the files.
pub(super) fn flip_bytes(directory: &Path, rng: &mut impl Rng) -> io::Result<()> {
    for path in list_files(directory, DATA_EXTENSIONS)? {
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        if length > 0 && rng.random() {
            let (offset, mut byte) = (rng.random_range(0..length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}

fn list_files(directory: &Path, extensions: &[&str]) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| {
        extensions
            .iter()
            .any(|extension| path.extension() == Some(extension.as_ref()))
    });
    paths.sort();
    Ok(paths)
}
