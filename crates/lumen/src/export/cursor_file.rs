//! The cursor of an incremental export: the IDs of the records that earlier runs have written.
//!
//! It has no time and no holder, so clock skew, handoff and uncovered ranges cannot make it skip a
//! record. `docs/queries.md` has the format, which the Python client shares.

use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use fs_err::File;
use lumen_core::IdPrefix;
use lumen_store::platform::{PositionedReader, rename_file, sync_file, truncate_appended_file};

use super::ExportSelection;
use super::output_files::{open_for_appending, sync_parent_directory, try_lock_at_path};
use super::output_receipt::{find_finished_output, remove_receipt, write_receipt};
use super::unsaved_ids::UnsavedIds;
use crate::ring_walk::merge_ids;

const FORMAT_NAME: &str = "lumen-cursor ";
const FORMAT_VERSION: &str = "1";
const ID_BYTES: u64 = size_of::<IdPrefix>() as u64;
const CHECKSUM_BYTES: u64 = blake3::OUT_LEN as u64;
const MAX_HEADER_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// A locked cursor. Its file changes only in [`Self::commit_update`].
pub(super) struct CursorFile {
    path: PathBuf,
    selection: ExportSelection,
    /// The offset and number of the IDs; `None` before the first run.
    id_extent: Option<(u64, u64)>,
    /// Becomes the next cursor, and holds the lock.
    update_file: File,
    update_path: PathBuf,
    pub unsaved_ids: UnsavedIds,
}

impl CursorFile {
    /// Verifies the cursor at `path`, if it exists, and that the next one can be created.
    pub fn open(path: &Path, selection: &ExportSelection) -> anyhow::Result<Self> {
        // The rename must replace the target of a symbolic link, not the link.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let update_path = path.with_added_extension("next");
        let update_file = open_for_appending(&update_path)?;
        ensure!(
            try_lock_at_path(&update_file)?,
            "another export is using the cursor {}",
            path.display()
        );
        let mut cursor = Self {
            unsaved_ids: UnsavedIds::open(&path)?,
            path,
            selection: selection.clone(),
            id_extent: None,
            update_file,
            update_path,
        };
        verify_update_file(&cursor.update_file)?;
        cursor.id_extent = match File::open(&cursor.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.into()),
            Ok(file) => verify_file(file, selection).map(Some),
        }
        .with_context(|| format!("cannot use {} as --cursor", cursor.path.display()))?;
        if !cursor.add_ids_of_interrupted_update()? {
            return Ok(cursor);
        }
        let Some(output_path) = find_finished_output(&cursor.path, &cursor.read_update_id()?)
        else {
            return Ok(cursor);
        };
        tracing::warn!(
            "an interrupted export has finished {}, so its records are not exported again",
            output_path.display()
        );
        let path = cursor.path.clone();
        cursor.commit_update()?;
        Self::open(&path, selection)
    }

    /// The run that has left a whole update may have written its output. That of release 0.3.0 has noted
    /// its IDs nowhere else. Returns whether there is such an update.
    fn add_ids_of_interrupted_update(&mut self) -> anyhow::Result<bool> {
        let Ok((offset, id_count)) = verify_file(self.update_file.try_clone()?, &self.selection)
        else {
            return Ok(false);
        };
        let mut file = self.update_file.try_clone()?;
        file.seek(SeekFrom::Start(offset))?;
        let mut saved_ids = self.read_ids()?.peekable();
        let mut ids = Vec::new();
        for id in read_id_list(file, id_count) {
            let id = id?;
            while saved_ids
                .next_if(|it| matches!(it, Ok(saved) if *saved < id))
                .is_some()
            {}
            if !matches!(saved_ids.peek(), Some(Ok(saved)) if *saved == id) {
                ids.push(id);
            }
        }
        self.unsaved_ids.add_earlier_ids(ids)?;
        Ok(true)
    }

    /// The checksums of the whole update, and of the cursor if it exists.
    fn read_update_id(&self) -> io::Result<String> {
        let cursor = self.id_extent.map(|_| File::open(&self.path)).transpose()?;
        let mut update_id = String::new();
        for mut file in [&self.update_file].into_iter().chain(&cursor) {
            let mut checksum = [0; blake3::OUT_LEN];
            file.seek(SeekFrom::End(-(CHECKSUM_BYTES as i64)))?;
            file.read_exact(&mut checksum)?;
            update_id += &blake3::Hash::from(checksum).to_hex();
        }
        Ok(update_id)
    }

    /// Call this after [`Self::prepare_update`], before `staged_path` is renamed to the absolute `output_path`.
    pub fn record_output(&self, staged_path: &Path, output_path: &Path) -> io::Result<()> {
        write_receipt(&self.path, self.read_update_id()?, staged_path, output_path)
    }

    /// The IDs, in ascending order.
    pub fn read_ids(&self) -> io::Result<impl Iterator<Item = io::Result<IdPrefix>> + use<>> {
        let open_reader = |(offset, id_count)| {
            let mut file = File::open(&self.path)?;
            file.seek(SeekFrom::Start(offset))?;
            io::Result::Ok(read_id_list(file, id_count))
        };
        Ok(self
            .id_extent
            .map(open_reader)
            .transpose()?
            .into_iter()
            .flatten())
    }

    /// Makes the next cursor durable beside this one: its IDs and the ascending `new_ids`.
    pub fn prepare_update(
        &self,
        new_ids: impl Iterator<Item = io::Result<IdPrefix>>,
    ) -> anyhow::Result<()> {
        truncate_appended_file(&self.update_file, 0)?;
        let mut hasher = blake3::Hasher::new();
        let output = HashingWriter(&self.update_file, &mut hasher);
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
        let selection = serde_json::to_string(&self.selection)?;
        writeln!(output, "{FORMAT_NAME}{FORMAT_VERSION}\n{selection}")?;
        merge_ids(self.read_ids()?, new_ids).try_for_each(|id| output.write_all(&id?.0))?;
        output.flush()?;
        let HashingWriter(file, hasher) = output.get_mut();
        file.write_all(hasher.finalize().as_bytes())?;
        Ok(sync_file(file)?)
    }

    /// Replaces the cursor by the prepared one. The records of its new IDs must be durable.
    pub fn commit_update(mut self) -> anyhow::Result<()> {
        rename_file(&self.update_path, &self.path)?;
        sync_parent_directory(&self.path)?;
        remove_receipt(&self.path)?;
        if !self.unsaved_ids.earlier_ids().is_empty() {
            self.id_extent = Some(verify_file(File::open(&self.path)?, &self.selection)?);
        }
        Ok(self.unsaved_ids.remove_saved_ids(self.read_ids()?)?)
    }
}

impl Drop for CursorFile {
    fn drop(&mut self) {
        // After a commit, the path is absent or belongs to the next export.
        if self
            .update_file
            .metadata()
            .is_ok_and(|metadata| metadata.len() == 0)
        {
            fs_err::remove_file(&self.update_path).ok();
        }
        self.update_file.unlock().ok();
    }
}

pub(super) struct HashingWriter<'a>(pub &'a File, pub &'a mut blake3::Hasher);

impl Write for HashingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.0.write(bytes)?;
        self.1.update(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// The `id_count` IDs at the position of `file`.
fn read_id_list(file: File, id_count: u64) -> impl Iterator<Item = io::Result<IdPrefix>> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, file);
    (0..id_count).map(move |_| {
        let mut id = IdPrefix([0; _]);
        reader.read_exact(&mut id.0).map(|()| id)
    })
}

/// Fails unless `file` is empty or an interrupted update, which a power failure can leave zeroed.
fn verify_update_file(file: &File) -> anyhow::Result<()> {
    let mut prefix = Vec::new();
    (PositionedReader::new(file)?.take(FORMAT_NAME.len() as u64)).read_to_end(&mut prefix)?;
    ensure!(
        FORMAT_NAME.as_bytes().starts_with(&prefix) || prefix.iter().all(|&byte| byte == 0),
        "--cursor would overwrite {}, which is not a cursor. Move it, or name another cursor",
        file.path().display()
    );
    Ok(())
}

/// Returns the offset and number of the IDs.
fn verify_file(file: File, selection: &ExportSelection) -> anyhow::Result<(u64, u64)> {
    let content_bytes = file.metadata()?.len().saturating_sub(CHECKSUM_BYTES);
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, file);
    reader.rewind()?;
    let mut lines = [Vec::new(), Vec::new()];
    for line in &mut lines {
        (&mut reader)
            .take(MAX_HEADER_BYTES)
            .read_until(b'\n', line)?;
    }
    let version = (lines[0].strip_prefix(FORMAT_NAME.as_bytes()))
        .context("it is not a cursor. For a first run, name a file that does not exist")?;
    ensure!(
        version.trim_ascii() == FORMAT_VERSION.as_bytes(),
        "it has an unknown version. Upgrade lumen"
    );
    let offset = reader.stream_position()?;
    reader.rewind()?;
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader((&mut reader).take(content_bytes))?;
    let mut checksum = Vec::new();
    reader.read_to_end(&mut checksum)?;
    ensure!(
        hasher.finalize() == checksum[..] && offset <= content_bytes,
        "it is damaged. Restore it from a backup, or delete it to export all records again"
    );
    let stored_selection: ExportSelection = serde_json::from_slice(&lines[1])?;
    ensure!(
        stored_selection == *selection,
        "it belongs to an export with {}. Repeat those options, or name a new cursor",
        stored_selection.describe_options()
    );
    Ok((offset, (content_bytes - offset) / ID_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update_cursor(path: &Path, numbers: &[u128], commits: bool) -> anyhow::Result<Vec<u128>> {
        let selection = ExportSelection::default();
        let cursor = CursorFile::open(path, &selection)?;
        assert!(CursorFile::open(path, &selection).is_err());
        cursor.prepare_update(numbers.iter().copied().map(IdPrefix::from_u128).map(Ok))?;
        match commits {
            true => cursor.commit_update()?,
            false => drop(cursor),
        }
        let ids = CursorFile::open(path, &selection)?.read_ids()?;
        Ok(ids.map(|id| id.unwrap().to_u128()).collect())
    }

    #[test]
    fn only_a_committed_update_adds_its_ids() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("cursor");
        assert_eq!(update_cursor(&path, &[2, 4, 9], true)?, [2, 4, 9]);
        assert_eq!(update_cursor(&path, &[7], false)?, [2, 4, 9]);
        assert_eq!(update_cursor(&path, &[1, 4, 5], true)?, [1, 2, 4, 5, 9]);
        let cursor = CursorFile::open(&path, &ExportSelection::default())?;
        assert_eq!(cursor.unsaved_ids.earlier_ids(), [IdPrefix::from_u128(7)]);
        drop(cursor);
        assert_eq!(update_cursor(&path, &[7], true)?, [1, 2, 4, 5, 7, 9]);
        assert_eq!(std::fs::read_dir(&directory)?.count(), 1);
        Ok(())
    }

    #[test]
    fn interrupted_update_is_committed_only_beside_its_unchanged_output_and_cursor()
    -> anyhow::Result<()> {
        for (content, keeps_cursor, expected) in [
            (Some("record 7"), true, &[2, 7][..]),
            (Some("record 8"), true, &[2]),
            (None, true, &[2]),
            (Some("record 7"), false, &[]),
        ] {
            let directory = tempfile::tempdir()?;
            let [path, staged_path, output_path] =
                ["cursor", "staged", "output"].map(|name| directory.path().join(name));
            update_cursor(&path, &[2], true)?;
            let cursor = CursorFile::open(&path, &ExportSelection::default())?;
            cursor.prepare_update([Ok(IdPrefix::from_u128(7))].into_iter())?;
            std::fs::write(&staged_path, "record 7")?;
            cursor.record_output(&staged_path, &output_path)?;
            drop(cursor);
            content
                .map(|it| std::fs::write(&output_path, it))
                .transpose()?;
            if !keeps_cursor {
                std::fs::remove_file(&path)?;
            }
            assert_eq!(update_cursor(&path, &[], true)?, expected);
        }
        Ok(())
    }

    #[test]
    fn unrelated_file_at_the_update_path_is_kept() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let [path, update_path] = ["cursor", "cursor.next"].map(|name| directory.path().join(name));
        std::fs::write(&update_path, "notes")?;
        assert!(update_cursor(&path, &[1], true).is_err());
        assert_eq!(std::fs::read(&update_path)?, b"notes");
        for interrupted_update in [&b"lumen-c"[..], &[0; 64]] {
            std::fs::write(&update_path, interrupted_update)?;
            assert_eq!(update_cursor(&path, &[1], true)?, [1]);
        }
        Ok(())
    }

    #[cfg(unix)]
    #[test]
    fn update_through_a_symbolic_link_changes_its_target() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let [path, link_path] = ["cursor", "link"].map(|name| directory.path().join(name));
        update_cursor(&path, &[1], true)?;
        std::os::unix::fs::symlink(&path, &link_path)?;
        update_cursor(&link_path, &[2], true)?;
        assert_eq!(update_cursor(&path, &[], false)?, [1, 2]);
        Ok(())
    }

    #[test]
    fn any_damage_is_refused_and_leaves_the_file_unchanged() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("cursor");
        update_cursor(&path, &[1, 2], true)?;
        let content = std::fs::read(&path)?;
        for index in 0..content.len() {
            let mut changed = content.clone();
            changed[index] ^= 1;
            for damaged in [&changed, &content[..index]] {
                std::fs::write(&path, damaged)?;
                assert!(update_cursor(&path, &[3], true).is_err());
                assert_eq!(std::fs::read(&path)?, damaged);
            }
        }
        Ok(())
    }
}
