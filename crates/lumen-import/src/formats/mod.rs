//! Recognizes the format of a file by its content, and passes its rows to a [`RowCollector`].

mod annotations;
mod archive;
mod backup;
mod cell_text;
mod colors;
mod column_totals;
mod comments;
mod delimited;
mod descriptor;
mod dialect;
mod json;
mod json_document;
mod layout;
mod lines;
mod number_format;
mod row;
mod row_classifier;
mod row_shape;
mod sheet_marks;
mod sheet_reader;
mod sheet_scan;
mod table;
mod table_file;
mod text_kind;
mod workbook;
mod xml;
mod zip_content;

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use flate2::read::MultiGzDecoder;
use indicatif::ProgressBar;
use lumen_core::{RECORD_VERSION, RETRACTION_VERSION, Timestamp};

use super::privacy::has_explicit_mark;
use super::rows::RowCollector;
use super::{ImportFormat, ImportOptions, Question, QuestionKind, ValidatedFile, start_phase};
use lines::LineReader;
use lumen_client::backup_marker::BackupMarker;
use lumen_client::record_file::read_entry;
pub use table::check_repeated_cells;

/// The largest file of rows, after decompression. A backup in a regular file has no limit.
const MAX_FILE_BYTES: u64 = 4 << 30;
const MAX_COMPRESSION_DEPTH: usize = 2;
/// The start of a file, which shows its kind.
const PREFIX_BYTES: u64 = 8 << 10;
const GZIP_SIGNATURE: &[u8] = &[0x1f, 0x8b];

/// Database exports have a few NUL bytes in their cells. Random data has 32 in a prefix.
const MAX_STRAY_NUL_COUNT: usize = 8;

/// A file that can be read repeatedly.
pub struct InputFile<'a> {
    file: File,
    pub path: &'a Path,
    /// No row or record may have a later timestamp.
    pub timestamp_limit: Timestamp,
    progress: &'a ProgressBar,
}

impl<'a> InputFile<'a> {
    /// Opens the file at `path`, or a copy of a pipe or, for `-`, of stdin.
    pub fn open(
        path: &'a Path,
        timestamp_limit: Timestamp,
        progress: &'a ProgressBar,
    ) -> anyhow::Result<Self> {
        let file = match (path != "-").then(|| File::open(path)).transpose()? {
            Some(file) if file.metadata()?.is_file() => file,
            Some(pipe) => copy_to_temporary_file(pipe)?,
            None => copy_to_temporary_file(io::stdin())?,
        };
        Ok(Self {
            file,
            path,
            timestamp_limit,
            progress,
        })
    }

    pub fn validate(&self, options: &ImportOptions) -> anyhow::Result<ValidatedFile> {
        let mut collector = RowCollector::new(options)?;
        let read_result = self.read_rows(&mut collector);
        collector.finish_validation(read_result, self)
    }

    pub fn read_rows(&self, collector: &mut RowCollector) -> anyhow::Result<()> {
        let file = self.file.try_clone()?;
        let mut input = Self { file, ..*self };
        let inferred_format = input.decompress(collector)?;
        let format = input.choose_format(inferred_format, collector.options)?;
        collector.summary.format = format;
        collector.options.check_applicability(format)?;
        let path = collector.options.file_name.as_deref().unwrap_or(self.path);
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if format != ImportFormat::Records && has_explicit_mark(&name) {
            collector.privacy.footer_mark = Some(format!("the file's name has the note {name:?}"));
        }
        match format {
            ImportFormat::Csv => table::read_delimited_table(&input, collector),
            ImportFormat::Dwca => archive::read_archive(&input, collector),
            ImportFormat::Json | ImportFormat::Jsonl => json::read_json(&input, collector),
            ImportFormat::Records => backup::read_backup(&input, collector),
            ImportFormat::Xlsx => workbook::read_workbook(&input, collector),
        }
    }

    fn choose_format(
        &self,
        inferred_format: ImportFormat,
        options: &ImportOptions,
    ) -> anyhow::Result<ImportFormat> {
        use ImportFormat::{Csv, Json, Jsonl, Records};
        // A record stream can be empty, and then has no signature.
        let is_empty = self.file.metadata()?.len() == 0;
        let name = options.file_name.as_deref().unwrap_or(self.path);
        match (options.format.unwrap_or(inferred_format), inferred_format) {
            (Records, _) if is_empty => Ok(Records),
            _ if is_empty && name.extension() == Some("records".as_ref()) => {
                let message = "the backup has 0 bytes: either its export had no records, or the export or a copy failed";
                let question = QuestionKind::UnsupportedContent.ask(message);
                let label = "Accept it as a backup without records";
                bail!(question.with_choice(label, "format", "records"))
            }
            (format @ (Csv | Json | Jsonl), Csv | Json | Jsonl) => Ok(format),
            (format, _) if format == inferred_format => Ok(format),
            _ => {
                let description = inferred_format.describe();
                let cause = format!("does not match the file, which is {description}");
                bail!(Question::for_inapplicable_option("format", &cause))
            }
        }
    }

    /// Returns the format by the content, because extensions are unreliable: GBIF's `.csv` files are
    /// tab-separated.
    fn decompress(&mut self, collector: &mut RowCollector) -> anyhow::Result<ImportFormat> {
        for _ in 0..=MAX_COMPRESSION_DEPTH {
            let file_bytes = self.file.metadata()?.len();
            start_phase(self.progress, "Validating", file_bytes);
            let prefix = read_prefix(self.read_from_start()?)?;
            if is_backup(&prefix) {
                return Ok(ImportFormat::Records);
            }
            check_file_size(file_bytes)?;
            check_signature(&prefix)?;
            if prefix.starts_with(GZIP_SIGNATURE) {
                let source = MultiGzDecoder::new(self.read_from_start()?);
                self.file = copy_to_temporary_file(source).context("in the gzip file")?;
            } else if !is_zip(&prefix) {
                return text_kind::infer_text_format(&prefix, collector.options);
            } else if let Some(format) = zip_content::inspect_zip(&mut self.file, collector)? {
                return Ok(format);
            }
        }
        bail!("the file is compressed more than {MAX_COMPRESSION_DEPTH} times. Decompress it first")
    }

    /// Restarts the progress for `entry`, which has `entry_bytes`.
    fn track_entry<R: Read>(&self, entry_bytes: u64, entry: R) -> impl Read + use<R> {
        self.progress.set_length(entry_bytes);
        self.progress.set_position(0);
        self.progress.wrap_read(entry)
    }

    pub fn read_from_start(&self) -> io::Result<impl Read> {
        let mut reader = self.progress.wrap_read(&self.file);
        reader.rewind()?;
        Ok(reader)
    }

    /// Invalidates all earlier readers, because they share the file's offset.
    fn read_lines_from(&self, line_number: u64) -> anyhow::Result<LineReader<'_>> {
        let mut lines = LineReader::new(self.read_from_start()?, encoding_rs::UTF_8, None);
        while lines.get_line_number() + 1 < line_number && lines.read_line()?.is_some() {}
        Ok(lines)
    }
}

fn read_prefix(source: impl Read) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    source.take(PREFIX_BYTES).read_to_end(&mut prefix)?;
    Ok(prefix)
}

fn is_backup(prefix: &[u8]) -> bool {
    let first_entry = read_entry(&mut &prefix[..]).ok().flatten();
    let is_record = matches!(
        prefix,
        [0, 0 | 1, _, _, RECORD_VERSION | RETRACTION_VERSION, ..]
    );
    is_record || first_entry.is_some_and(|entry| BackupMarker::from_entry(&entry).is_some())
}

fn is_zip(prefix: &[u8]) -> bool {
    matches!(prefix, [b'P', b'K', 3, 4, ..] | [b'P', b'K', 5, 6, ..])
}

/// Refuses a file whose first bytes show that it is no text, backup or compressed file.
fn check_signature(prefix: &[u8]) -> Result<(), Question> {
    // Text can start with a short signature, as a column `BMI` does with that of a bitmap.
    let is_binary = prefix.iter().any(|byte| matches!(byte, 0..=8));
    let nul_count = prefix.iter().filter(|&&byte| byte == 0).count();
    let mut first_line = prefix.iter().take_while(|&&byte| byte != b'\n');
    let has_nul_bytes = nul_count > MAX_STRAY_NUL_COUNT || first_line.any(|&byte| byte == 0);
    let kind = match (prefix, infer::get(prefix).map(|kind| kind.extension())) {
        ([0xff, 0xfe, ..] | [0xfe, 0xff, ..], _) => return Ok(()),
        _ if is_zip(prefix) || prefix.starts_with(GZIP_SIGNATURE) || is_backup(prefix) => {
            return Ok(());
        }
        ([0xd0, 0xcf, 0x11, 0xe0, ..], _) => {
            "an XLS workbook, a DOC document or an Office file with a password"
        }
        ([b'P', b'A', b'R', b'1', ..], _) if nul_count > 0 => "a Parquet file",
        (_, Some(extension)) if is_binary || matches!(extension, "pdf" | "rtf") => {
            &format!("a file of the type {}", extension.to_uppercase())
        }
        _ if has_nul_bytes => {
            "data with NUL bytes, such as a binary file or UTF-16 without a byte order mark"
        }
        _ => return Ok(()),
    };
    Err(refuse_content(kind))
}

/// `kind` completes "this is".
fn refuse_content(kind: &str) -> Question {
    let advice = "Save the observations as a table in CSV, XLSX or JSON";
    let message = format!("this is {kind}, which cannot be imported. {advice}");
    QuestionKind::UnsupportedContent.ask(message)
}

fn check_file_size(file_bytes: u64) -> anyhow::Result<()> {
    ensure!(
        file_bytes <= MAX_FILE_BYTES,
        "the input exceeds the maximum of {} GiB. Split it into several files",
        MAX_FILE_BYTES >> 30
    );
    Ok(())
}

/// Refuses unsupported content before it copies the bulk.
fn copy_to_temporary_file(mut source: impl Read) -> anyhow::Result<File> {
    let prefix = read_prefix(&mut source)?;
    check_signature(&prefix)?;
    let mut copy = io::BufWriter::with_capacity(256 << 10, tempfile::tempfile()?);
    copy.write_all(&prefix)?;
    check_file_size(prefix.len() as u64 + io::copy(&mut source.take(MAX_FILE_BYTES), &mut copy)?)?;
    Ok(copy.into_inner()?)
}
