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
mod zip_content;

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use flate2::read::MultiGzDecoder;
use indicatif::ProgressBar;
use lumen_core::{RECORD_VERSION, Timestamp};

use super::rows::RowCollector;
use super::{ImportFormat, Question, QuestionKind, start_phase};
use lines::LineReader;
use lumen_client::backup_marker::BackupMarker;
use lumen_client::record_file::read_entry;
use zip_content::ZipContent;

/// The largest file of rows, after decompression. A backup in a regular file has no limit.
const MAX_FILE_BYTES: u64 = 4 << 30;
const MAX_COMPRESSION_DEPTH: usize = 2;
/// The start of a file, which shows its kind.
const PREFIX_BYTES: u64 = 8 << 10;

/// Database exports have a few NUL bytes in their cells. Random data has 32 in a prefix.
const MAX_STRAY_NUL_COUNT: usize = 8;

/// A file that can be read repeatedly.
pub struct InputFile<'a> {
    file: File,
    progress: &'a ProgressBar,
}

impl InputFile<'_> {
    fn read_from_start(&self) -> io::Result<impl Read> {
        let mut reader = self.progress.wrap_read(&self.file);
        reader.rewind()?;
        Ok(reader)
    }

    /// Invalidates all earlier readers, because they share the file's offset.
    fn read_lines_from(&self, line_number: u64) -> anyhow::Result<LineReader<'_>> {
        let mut lines = LineReader::new(self.read_from_start()?, encoding_rs::UTF_8, None);
        for _ in 1..line_number {
            if lines.read_line()?.is_none() {
                break;
            }
        }
        Ok(lines)
    }
}

/// What the first bytes of a file show.
enum Signature {
    Gzip,
    Zip,
    Backup,
    Text,
}

/// Reads `file`, which was opened from `path`. No record of a backup may exceed `timestamp_limit`.
pub fn read_file(
    file: File,
    path: &Path,
    timestamp_limit: Timestamp,
    progress: &ProgressBar,
    collector: &mut RowCollector,
) -> anyhow::Result<()> {
    let (input, mut inferred_format) = decompress_file(file, progress, collector)?;
    // A record stream can be empty, and then has no signature.
    let name = collector.options.file_name.as_deref().unwrap_or(path);
    if input.file.metadata()?.len() == 0 {
        if collector.options.format == Some(ImportFormat::Records) {
            inferred_format = ImportFormat::Records;
        } else if name
            .extension()
            .is_some_and(|extension| extension == "records")
        {
            let message = "the backup has 0 bytes: either its export had no records, or the export or a copy failed";
            bail!(
                Question::new(QuestionKind::UnsupportedContent, message).with_choice(
                    "Accept it as a backup without records",
                    "format",
                    "records"
                )
            );
        }
    }
    let is_text = |format| {
        matches!(
            format,
            ImportFormat::Csv | ImportFormat::Json | ImportFormat::Jsonl
        )
    };
    let format = collector.options.format.unwrap_or(inferred_format);
    if format != inferred_format && !(is_text(format) && is_text(inferred_format)) {
        let message = format!(
            "--format does not match the file, which is {}",
            inferred_format.describe()
        );
        bail!(Question::for_inapplicable_option("format", message));
    }
    collector.summary.format = format;
    collector.options.check_applicability(format)?;
    match format {
        ImportFormat::Csv => table::read_delimited_table(&input, collector),
        ImportFormat::Dwca => archive::read_archive(&input, collector),
        ImportFormat::Json | ImportFormat::Jsonl => json::read_json(&input, collector),
        ImportFormat::Records => backup::read_backup(
            BufReader::new(input.read_from_start()?),
            timestamp_limit,
            collector,
        ),
        ImportFormat::Xlsx => workbook::read_workbook(&input, collector),
    }
}

/// Uses the content, because extensions are unreliable: GBIF's `.csv` files are tab-separated.
fn decompress_file<'a>(
    file: File,
    progress: &'a ProgressBar,
    collector: &mut RowCollector,
) -> anyhow::Result<(InputFile<'a>, ImportFormat)> {
    let mut input = InputFile { file, progress };
    for _ in 0..=MAX_COMPRESSION_DEPTH {
        let file_bytes = input.file.metadata()?.len();
        start_phase(progress, "Validating", file_bytes);
        let prefix = read_prefix(input.read_from_start()?)?;
        if !is_backup(&prefix) {
            check_file_size(file_bytes)?;
        }
        input.file = match recognize_signature(&prefix)? {
            Signature::Backup => return Ok((input, ImportFormat::Records)),
            Signature::Text => {
                let format = text_kind::infer_text_format(&prefix, collector.options)?;
                return Ok((input, format));
            }
            Signature::Gzip => {
                let source = input.read_from_start()?;
                copy_to_temporary_file(MultiGzDecoder::new(source)).context("in the gzip file")?
            }
            Signature::Zip => match zip_content::inspect_zip(&input.file, collector)? {
                ZipContent::Format(format) => return Ok((input, format)),
                ZipContent::ExtractedFile(file) => file,
            },
        };
    }
    bail!("the file is compressed more than {MAX_COMPRESSION_DEPTH} times. Decompress it first")
}

fn read_prefix(source: impl Read) -> io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    source.take(PREFIX_BYTES).read_to_end(&mut prefix)?;
    Ok(prefix)
}

fn is_backup(prefix: &[u8]) -> bool {
    let first_entry = read_entry(&mut &prefix[..]).ok().flatten();
    matches!(prefix, [0, 0 | 1, _, _, RECORD_VERSION, ..])
        || first_entry.is_some_and(|entry| BackupMarker::from_entry(&entry).is_some())
}

fn recognize_signature(prefix: &[u8]) -> anyhow::Result<Signature> {
    match prefix {
        [b'P', b'K', 3, 4, ..] | [b'P', b'K', 5, 6, ..] => return Ok(Signature::Zip),
        [0x1f, 0x8b, ..] => return Ok(Signature::Gzip),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => return Ok(Signature::Text),
        [0xd0, 0xcf, 0x11, 0xe0, ..] => bail!(refuse_content(
            "an XLS workbook, a DOC document or an Office file with a password"
        )),
        [b'P', b'A', b'R', b'1', ..] if prefix.contains(&0) => {
            bail!(refuse_content("a Parquet file"))
        }
        _ if is_backup(prefix) => return Ok(Signature::Backup),
        _ => {}
    }
    // Text can start with a short signature, as a column `BMI` does with that of a bitmap.
    let is_binary = prefix.iter().any(|byte| matches!(byte, 0..=8));
    let nul_count = prefix.iter().filter(|&&byte| byte == 0).count();
    match infer::get(prefix).map(|kind| kind.extension()) {
        Some(extension) if is_binary || matches!(extension, "pdf" | "rtf") => {
            bail!(refuse_content(&format!(
                "a file of the type {}",
                extension.to_uppercase()
            )))
        }
        _ if prefix
            .split(|&byte| byte == b'\n')
            .next()
            .is_some_and(|line| line.contains(&0))
            || nul_count > MAX_STRAY_NUL_COUNT =>
        {
            bail!(refuse_content(
                "data with NUL bytes, such as a binary file or UTF-16 without a byte order mark"
            ))
        }
        _ => Ok(Signature::Text),
    }
}

/// `kind` completes "this is".
fn refuse_content(kind: &str) -> Question {
    Question::new(
        QuestionKind::UnsupportedContent,
        format!(
            "this is {kind}, which cannot be imported. Save the observations as a table in CSV, XLSX or JSON"
        ),
    )
}

fn check_file_size(file_bytes: u64) -> anyhow::Result<()> {
    ensure!(
        file_bytes <= MAX_FILE_BYTES,
        "the input exceeds the maximum of {} GiB. Split it into several files",
        MAX_FILE_BYTES >> 30
    );
    Ok(())
}

/// Opens the file at `path`, or a copy of a pipe or, for `-`, of stdin.
pub fn open_seekable_file(path: &Path) -> anyhow::Result<File> {
    if path == "-" {
        return copy_to_temporary_file(io::stdin());
    }
    let file = File::open(path)?;
    match file.metadata()?.is_file() {
        true => Ok(file),
        false => copy_to_temporary_file(file),
    }
}

/// Refuses unsupported content before it copies the bulk.
fn copy_to_temporary_file(mut source: impl Read) -> anyhow::Result<File> {
    let prefix = read_prefix(&mut source)?;
    recognize_signature(&prefix)?;
    let mut copy = io::BufWriter::with_capacity(256 << 10, tempfile::tempfile()?);
    copy.write_all(&prefix)?;
    check_file_size(prefix.len() as u64 + io::copy(&mut source.take(MAX_FILE_BYTES), &mut copy)?)?;
    Ok(copy.into_inner()?)
}
