//! The resumable output of an export: `FILE.partial` and `FILE.checkpoint`.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lumen_core::IdPrefix;
use serde::{Deserialize, Serialize};

use super::table::Table;
use super::{ExportQuery, ExportReport, read_from_start};

const CHECKPOINT_VERSION: u32 = 1;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

/// The first `byte_count` bytes of the partial file are durable and hold all records below `cursor`.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    version: u32,
    query: ExportQuery,
    cursor: IdPrefix,
    byte_count: u64,
    record_count: u64,
}

pub(super) struct PartialFile {
    pub file: File,
    query: ExportQuery,
    output_path: PathBuf,
    partial_path: PathBuf,
    checkpoint_path: PathBuf,
    next_checkpoint_at: Instant,
}

impl PartialFile {
    /// Returns the file, and the cursor and report with which an interrupted export resumes.
    pub fn open(
        output_path: &Path,
        query: &ExportQuery,
    ) -> anyhow::Result<(Self, Option<IdPrefix>, ExportReport)> {
        let output_path = std::path::absolute(output_path)?;
        check_output_is_absent(&output_path, query)?;
        let partial_path = output_path.with_added_extension("partial");
        let checkpoint_path = output_path.with_added_extension("checkpoint");
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&partial_path);
        let file = file.with_context(|| format!("cannot create {}", partial_path.display()))?;
        file.try_lock()
            .with_context(|| format!("another export is writing {}", partial_path.display()))?;
        let checkpoint = read_checkpoint(&checkpoint_path, query, file.metadata()?.len())
            .with_context(|| {
                format!(
                    "cannot resume the export; to restart it, delete {}",
                    checkpoint_path.display()
                )
            })?;
        file.set_len(
            checkpoint
                .as_ref()
                .map_or(0, |checkpoint| checkpoint.byte_count),
        )?;
        let mut report = ExportReport::default();
        if let Some(checkpoint) = &checkpoint {
            report.record_count = checkpoint.record_count;
            tracing::info!(
                "resuming after {} records; the export covers what was saved before its first start",
                report.record_count
            );
        }
        let partial_file = Self {
            file,
            query: query.clone(),
            output_path,
            partial_path,
            checkpoint_path,
            next_checkpoint_at: Instant::now(),
        };
        Ok((
            partial_file,
            checkpoint.map(|checkpoint| checkpoint.cursor),
            report,
        ))
    }

    pub fn append_content(&mut self, content: &[u8]) -> anyhow::Result<()> {
        self.file
            .write_all(content)
            .with_context(|| format!("cannot write {}", self.partial_path.display()))
    }

    pub fn save_checkpoint_if_due(
        &mut self,
        cursor: IdPrefix,
        record_count: u64,
    ) -> anyhow::Result<()> {
        if Instant::now() < self.next_checkpoint_at {
            return Ok(());
        }
        self.file.sync_data()?;
        let byte_count = self.file.metadata()?.len();
        let checkpoint = Checkpoint {
            version: CHECKPOINT_VERSION,
            query: self.query.clone(),
            cursor,
            byte_count,
            record_count,
        };
        write_atomically(&self.checkpoint_path, |file| {
            Ok(file.write_all(&serde_json::to_vec(&checkpoint)?)?)
        })?;
        self.next_checkpoint_at = Instant::now() + CHECKPOINT_INTERVAL;
        Ok(())
    }

    /// Creates the durable output file, as a `table` if one is given, and removes the other two.
    pub fn finish_output(self, table: Option<&Table>) -> anyhow::Result<()> {
        if let Some(table) = table {
            write_atomically(&self.output_path, |output| {
                table.write_rows(read_from_start(&self.file)?, output)?;
                check_output_is_absent(&self.output_path, &self.query)
            })?;
            std::fs::remove_file(&self.partial_path)?;
        } else {
            self.file.sync_all()?;
            check_output_is_absent(&self.output_path, &self.query)?;
            std::fs::rename(&self.partial_path, &self.output_path)?;
        }
        if self.checkpoint_path.try_exists()? {
            std::fs::remove_file(&self.checkpoint_path)?;
        }
        Ok(File::open(self.output_path.with_file_name(""))?.sync_all()?)
    }
}

/// Also runs before the final rename, because another program can create the file during the export.
fn check_output_is_absent(output_path: &Path, query: &ExportQuery) -> anyhow::Result<()> {
    let remedy = match query.cursor_path {
        Some(_) => {
            "choose another --output. Keep the file, because --cursor exports no record twice"
        }
        None => "delete it, or choose another --output",
    };
    ensure!(
        !output_path.try_exists()?,
        "{} exists: {remedy}",
        output_path.display()
    );
    Ok(())
}

fn read_checkpoint(
    path: &Path,
    query: &ExportQuery,
    partial_bytes: u64,
) -> anyhow::Result<Option<Checkpoint>> {
    let checkpoint: Checkpoint = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        content => serde_json::from_slice(&content?)?,
    };
    ensure!(
        checkpoint.version == CHECKPOINT_VERSION,
        "the checkpoint has the unknown version {}",
        checkpoint.version
    );
    ensure!(
        checkpoint.query == *query,
        "it was started with another --since, --until, --author, filter, --columns, --cursor or --format"
    );
    ensure!(
        checkpoint.byte_count <= partial_bytes,
        "the partial file is truncated"
    );
    Ok(Some(checkpoint))
}

/// The temporary name is fixed, so that the next run replaces what a killed one left.
fn write_atomically(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("lumen-tmp");
    let mut file = File::create(&temporary_path)?;
    write_content(&mut file)?;
    file.sync_all()?;
    Ok(std::fs::rename(temporary_path, path)?)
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
                selection: Default::default(),
                columns: Vec::new(),
                cursor_path: None,
                format,
            };
            let (file, ..) = PartialFile::open(&path, &query)?;
            std::fs::write(&path, "notes")?;
            let table = Table::new(format, None);
            assert!(file.finish_output(table.as_ref()).is_err());
            assert_eq!(std::fs::read_to_string(&path)?, "notes");
        }
        Ok(())
    }

    #[test]
    fn checkpoint_of_the_first_release_is_resumed() -> anyhow::Result<()> {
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
