//! The resumable output of an export: `FILE.partial` and `FILE.checkpoint`.
//!
//! While there is no checkpoint, its temporary file shows that `FILE.partial` belongs to an export.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fs_err::{File, PathExt};
use lumen_core::{IdPrefix, Record};
use lumen_store::platform::{rename_file, sync_file, truncate_appended_file};
use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use super::cursor_file::{CursorFile, HashingWriter};
use super::output_files::{
    open_for_appending, read_from_start, replace_locked_file, sync_parent_directory,
    try_lock_at_path,
};
use super::report::ExportReport;
use super::resumed_output::{ResumedOutput, read_ids};
use super::table::ExportTable;
use super::{ExportQuery, rename_without_replacing};

const CHECKPOINT_VERSION: u32 = 2;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

/// The first `byte_count` bytes of the partial file are durable, and hold whole records in ID order.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    version: u32,
    query: ExportQuery,
    /// Absent in version 1.
    network_id: Option<String>,
    byte_count: u64,
    /// The BLAKE3 hash of those bytes. Absent in version 1.
    hash: Option<String>,
}

pub(super) struct PartialFile {
    pub file: File,
    /// Until the walk has passed the records in `file`: those, and the file that then replaces it.
    resumption: Option<(ResumedOutput, File)>,
    /// Of the bytes that this run has written.
    hasher: blake3::Hasher,
    query: ExportQuery,
    network_id: String,
    output_path: PathBuf,
    partial_path: PathBuf,
    checkpoint_path: PathBuf,
    next_checkpoint_at: Instant,
}

impl PartialFile {
    /// Locks the file, and truncates it to its checkpoint.
    pub fn open(
        output_path: &Path,
        query: &ExportQuery,
        network_id: String,
    ) -> anyhow::Result<Self> {
        let output_path = std::path::absolute(output_path)?;
        check_output_is_absent(&output_path, query)?;
        let partial_path = output_path.with_added_extension("partial");
        let checkpoint_path = output_path.with_added_extension("checkpoint");
        let file = open_for_appending(&partial_path)?;
        ensure!(
            try_lock_at_path(&file)?,
            "another export is writing {}",
            partial_path.display()
        );
        // The export that held the lock may have finished since the first check.
        check_output_is_absent(&output_path, query)?;
        let checkpoint =
            read_checkpoint(&checkpoint_path, query, &network_id).with_context(|| {
                format!(
                    "cannot resume the export; to restart it, delete {} and {}",
                    checkpoint_path.display(),
                    partial_path.display()
                )
            })?;
        let marker_path = get_temporary_path(&checkpoint_path);
        if checkpoint.is_none() && !marker_path.fs_err_try_exists()? {
            ensure!(
                file.metadata()?.len() == 0,
                "{} exists without a checkpoint: move or delete it, or choose another --output",
                partial_path.display()
            );
            open_for_appending(&marker_path)?;
        }
        // Only a new walk tells which records of a manifest were withdrawn.
        let is_resumable = query.source_manifest_path.is_none();
        let checkpoint = checkpoint.filter(|_| is_resumable);
        truncate_appended_file(
            &file,
            checkpoint
                .as_ref()
                .map_or(0, |checkpoint| checkpoint.byte_count)
                .min(file.metadata()?.len()),
        )?;
        let partial_file = Self {
            file,
            resumption: None,
            hasher: blake3::Hasher::new(),
            query: query.clone(),
            network_id,
            output_path,
            partial_path,
            checkpoint_path,
            next_checkpoint_at: Instant::now(),
        };
        if let Some(checkpoint) = checkpoint {
            partial_file.discard_unverified_content(checkpoint.hash)?;
        }
        Ok(partial_file)
    }

    /// Restarts the export unless the file has `expected_hash`.
    fn discard_unverified_content(&self, expected_hash: Option<String>) -> io::Result<()> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(read_from_start(&self.file)?)?;
        if expected_hash == Some(hasher.finalize().to_string()) {
            return Ok(());
        }
        tracing::warn!(
            "{} is damaged or from an earlier release, so the export starts over",
            self.partial_path.display()
        );
        self.invalidate_checkpoint()?;
        truncate_appended_file(&self.file, 0)
    }

    /// Writes the header. Returns the ascending IDs that an interrupted export has written, if any.
    /// Pages must omit them.
    pub fn start_resumption(
        &mut self,
        cursor: Option<&CursorFile>,
    ) -> anyhow::Result<Option<impl Iterator<Item = io::Result<IdPrefix>> + use<>>> {
        let header = self.query.format.encode_header();
        if self.file.metadata()?.len() == 0 {
            HashingWriter(&self.file, &mut self.hasher).write_all(&header)?;
            return Ok(None);
        }
        tracing::info!(
            "resuming with the records in {}",
            self.partial_path.display()
        );
        let resumed = ResumedOutput::open(&self.file, self.query.format, cursor)?;
        let ids = read_ids(&self.file, self.query.format)?;
        let merged_file = open_for_appending(&get_temporary_path(&self.output_path))?;
        ensure!(
            try_lock_at_path(&merged_file)?,
            "another export is writing {}",
            merged_file.path().display()
        );
        truncate_appended_file(&merged_file, 0)?;
        HashingWriter(&merged_file, &mut self.hasher).write_all(&header)?;
        self.resumption = Some((resumed, merged_file));
        Ok(Some(ids))
    }

    /// Makes the next page omit the targets of its `retractions` from the interrupted export.
    pub fn omit_withdrawn_records(&mut self, retractions: &[Record]) {
        if let Some((resumed, _)) = &mut self.resumption {
            let retractions = retractions.iter().filter_map(Record::retraction);
            resumed.withdrawn_ids = retractions.map(|it| it.target).collect();
        }
    }

    /// Appends the encoded page that ends before `next_id`. Returns how many records of the
    /// interrupted export it has added to those of the page.
    pub fn append_page(
        &mut self,
        content: &[u8],
        next_id: Option<IdPrefix>,
    ) -> anyhow::Result<u64> {
        let resumed_count = (self.write_page(content, next_id))
            .with_context(|| format!("cannot write {}", self.partial_path.display()))?;
        if self.resumption.is_none() && Instant::now() >= self.next_checkpoint_at {
            self.save_checkpoint()?;
        }
        Ok(resumed_count)
    }

    fn write_page(&mut self, content: &[u8], next_id: Option<IdPrefix>) -> io::Result<u64> {
        let Some((resumed, merged_file)) = &mut self.resumption else {
            return HashingWriter(&self.file, &mut self.hasher)
                .write_all(content)
                .map(|()| 0);
        };
        let mut output = BufWriter::new(HashingWriter(merged_file, &mut self.hasher));
        let resumed_count = resumed.merge_page(content, next_id, &mut output)?;
        output.into_inner()?;
        if let Some((_, merged_file)) = self
            .resumption
            .take_if(|(resumed, _)| resumed.is_finished())
        {
            sync_file(&merged_file)?;
            // The checkpoint does not describe the merged file.
            self.invalidate_checkpoint()?;
            replace_locked_file(merged_file.path(), &self.partial_path)?;
            sync_parent_directory(&self.output_path)?;
            self.file = File::from_parts(merged_file.into_file(), &self.partial_path);
        }
        Ok(resumed_count)
    }

    fn save_checkpoint(&mut self) -> anyhow::Result<()> {
        sync_file(&self.file)?;
        let checkpoint = Checkpoint {
            version: CHECKPOINT_VERSION,
            query: self.query.clone(),
            network_id: Some(self.network_id.clone()),
            byte_count: self.file.metadata()?.len(),
            hash: Some(self.hasher.finalize().to_string()),
        };
        // This file is the marker of the partial file too, so a failed write must not remove it.
        let temporary_path = get_temporary_path(&self.checkpoint_path);
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(&checkpoint)?)?;
        sync_file(&file)?;
        drop(file);
        rename_file(&temporary_path, &self.checkpoint_path)?;
        self.next_checkpoint_at = Instant::now() + CHECKPOINT_INTERVAL;
        Ok(())
    }

    /// Creates the durable output file, as a `table` if one is given, and removes the other two.
    pub fn finish_output(
        mut self,
        table: Option<&ExportTable>,
        report: &ExportReport,
        cursor: Option<&CursorFile>,
    ) -> anyhow::Result<()> {
        if let Some(table) = table {
            let path = write_temporary_file(&self.output_path, |output| {
                table.write_rows(read_from_start(&self.file)?, output)
            })?;
            self.rename_to_output(path, cursor)?;
            fs_err::remove_file(&self.partial_path)?;
        } else {
            (self.file.write_all(&self.query.encode_footer(report)))
                .with_context(|| format!("cannot write {}", self.partial_path.display()))?;
            sync_file(&self.file)?;
            self.rename_to_output(self.partial_path.clone(), cursor)?;
        }
        self.invalidate_checkpoint()?;
        match fs_err::remove_file(get_temporary_path(&self.checkpoint_path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        }
    }

    /// Fails, and keeps both files, if another program has created the output.
    fn rename_to_output(&self, path: PathBuf, cursor: Option<&CursorFile>) -> anyhow::Result<()> {
        if let Some(cursor) = cursor {
            cursor.record_output(&path, &self.output_path)?;
        }
        let mut path = TempPath::try_from_path(path)?;
        path.disable_cleanup(true);
        rename_without_replacing(path, &self.output_path).or_else(|error| {
            check_output_is_absent(&self.output_path, &self.query)?;
            Err(error).with_context(|| format!("cannot create {}", self.output_path.display()))
        })
    }

    fn invalidate_checkpoint(&self) -> io::Result<()> {
        if self.checkpoint_path.fs_err_try_exists()? {
            rename_file(
                &self.checkpoint_path,
                &get_temporary_path(&self.checkpoint_path),
            )?;
        }
        sync_parent_directory(&self.output_path)
    }
}

pub(super) fn check_output_is_absent(
    output_path: &Path,
    query: &ExportQuery,
) -> anyhow::Result<()> {
    let remedy = match query.cursor_path {
        Some(_) => {
            "choose another --output. Keep the file, because --cursor exports no record twice"
        }
        None => "delete it, or choose another --output",
    };
    ensure!(
        !output_path.fs_err_try_exists()?,
        "{} exists: {remedy}",
        output_path.display()
    );
    Ok(())
}

fn read_checkpoint(
    path: &Path,
    query: &ExportQuery,
    network_id: &str,
) -> anyhow::Result<Option<Checkpoint>> {
    let checkpoint: Checkpoint = match fs_err::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        content => serde_json::from_slice(&content?)?,
    };
    ensure!(
        (1..=CHECKPOINT_VERSION).contains(&checkpoint.version),
        "the checkpoint has the unknown version {}",
        checkpoint.version
    );
    ensure!(
        checkpoint.query == *query,
        "it was started with another --since, --until, --author, filter, --columns, --cursor, manifest or --format"
    );
    ensure!(
        (checkpoint.network_id.as_ref()).is_none_or(|id| id == network_id),
        "it was started in another network"
    );
    Ok(Some(checkpoint))
}

/// The temporary name is fixed, so that the next run replaces what a killed one left.
fn get_temporary_path(path: &Path) -> PathBuf {
    path.with_added_extension("lumen-tmp")
}

/// Returns the path of a durable file that is to be renamed to `path`.
fn write_temporary_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let temporary_path = get_temporary_path(path);
    let mut file = File::create(&temporary_path)?;
    let temporary_path = TempPath::try_from_path(temporary_path)?;
    write_content(&mut file)?;
    sync_file(&file)?;
    Ok(temporary_path.keep()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::export::{ExportFormat, ExportSelection};

    #[test]
    fn file_that_appears_during_the_export_is_not_replaced() -> anyhow::Result<()> {
        for format in [ExportFormat::Jsonl, ExportFormat::Csv] {
            let directory = tempfile::tempdir()?;
            let path = directory.path().join("output");
            let query = ExportQuery {
                format,
                ..ExportQuery::default()
            };
            let file = PartialFile::open(&path, &query, String::new())?;
            std::fs::write(&path, "notes")?;
            let table = ExportTable::new(format, None);
            assert!(
                file.finish_output(table.as_ref(), &ExportReport::default(), None)
                    .is_err()
            );
            assert_eq!(std::fs::read_to_string(&path)?, "notes");
        }
        Ok(())
    }

    #[test]
    fn each_interrupted_run_keeps_the_records_of_the_earlier_ones() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let query = serde_json::from_str(r#"{"format":"records"}"#)?;
        for run_index in 0..3 {
            let mut file =
                PartialFile::open(&directory.path().join("output"), &query, String::new())?;
            assert_eq!(
                file.start_resumption(None)?.into_iter().flatten().count(),
                run_index
            );
            let resumed_count = file.append_page(&[0, 0, 0, 1, run_index as u8], None)?;
            assert_eq!(resumed_count, run_index as u64);
        }
        Ok(())
    }

    #[test]
    fn resumed_backup_has_one_header_and_one_trailer() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("output");
        let query: ExportQuery = serde_json::from_str(r#"{"format":"backup"}"#)?;
        let entry = [0, 0, 0, 1, 7];
        // The first two runs fail after the trailer, because their output exists.
        for (content, is_last) in [(&[][..], false), (&entry, false), (&[], true)] {
            let mut file = PartialFile::open(&path, &query, String::new())?;
            file.start_resumption(None)?;
            let record_count = file.append_page(content, None)?;
            if !is_last {
                std::fs::write(&path, "")?;
            }
            let report = ExportReport {
                record_count,
                ..ExportReport::default()
            };
            if file.finish_output(None, &report, None).is_err() {
                std::fs::remove_file(&path)?;
            }
        }
        let (header, trailer) = (query.format.encode_header(), query.format.encode_trailer(1));
        assert_eq!(
            std::fs::read(path)?,
            [&header[..], &entry, &trailer].concat()
        );
        Ok(())
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn failed_checkpoint_does_not_block_the_next_run() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let query = serde_json::from_str(r#"{"format":"records"}"#)?;
        let open_file =
            || PartialFile::open(&directory.path().join("output"), &query, String::new());
        let mut file = open_file()?;
        let marker_path = get_temporary_path(&file.checkpoint_path);
        std::fs::remove_file(&marker_path)?;
        std::os::unix::fs::symlink("/dev/full", &marker_path)?;

        assert!(file.append_page(&[0, 0, 0, 1, 0], None).is_err());

        drop(file);
        assert!(open_file()?.start_resumption(None)?.is_none());
        Ok(())
    }

    #[test]
    fn export_restarts_after_the_deletion_of_its_partial_file() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let query = serde_json::from_str(r#"{"format":"records"}"#)?;
        let open_file =
            || PartialFile::open(&directory.path().join("output"), &query, String::new());
        open_file()?.append_page(&[0, 0, 0, 1, 0], None)?;
        std::fs::remove_file(directory.path().join("output.partial"))?;
        assert!(open_file()?.start_resumption(None)?.is_none());
        Ok(())
    }

    #[test]
    fn unrelated_partial_file_is_kept() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let query = serde_json::from_str(r#"{"format":"records"}"#)?;
        let path = directory.path().join("output.partial");
        std::fs::write(&path, "notes")?;
        for _ in 0..2 {
            assert!(PartialFile::open(&path.with_extension(""), &query, String::new()).is_err());
        }
        assert_eq!(std::fs::read_to_string(&path)?, "notes");
        Ok(())
    }

    #[test]
    fn export_restarts_after_an_interruption_before_its_first_checkpoint() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let query = serde_json::from_str(r#"{"format":"backup"}"#)?;
        let open_file =
            || PartialFile::open(&directory.path().join("output"), &query, String::new());
        open_file()?.start_resumption(None)?;
        let mut file = open_file()?;
        assert!(file.start_resumption(None)?.is_none());
        file.finish_output(None, &ExportReport::default(), None)?;
        assert_eq!(directory.path().read_dir()?.count(), 1);
        Ok(())
    }

    #[test]
    fn failed_write_removes_its_temporary_file() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("output");
        assert!(write_temporary_file(&path, |_| anyhow::bail!("disk full")).is_err());
        assert!(!get_temporary_path(&path).exists());
        Ok(())
    }

    #[test]
    fn file_that_was_renamed_before_the_lock_is_not_locked() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("output.partial");
        let file = open_for_appending(&path)?;
        std::fs::rename(&path, directory.path().join("output"))?;
        assert!(!try_lock_at_path(&file)?);
        Ok(())
    }

    #[test]
    fn checkpoint_of_the_first_release_is_parsed() -> anyhow::Result<()> {
        let checkpoint: Checkpoint = serde_json::from_str(
            r#"{"version":1,"query":{"since_us":5,"until_us":null,"author":null,"format":"csv"},
            "cursor":"00000000000000000000000000000001","byte_count":2,"record_count":3}"#,
        )?;
        let expected = ExportSelection {
            since_us: Some(5),
            ..Default::default()
        };
        assert_eq!(checkpoint.query.selection, expected);
        Ok(())
    }
}
