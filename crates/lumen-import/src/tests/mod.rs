//! Tests of validation, from the bytes of a file to its payloads.

mod archives;
mod backups;
mod cases;
mod content;
mod datasets;
mod dialects;
mod json;
mod memory_peer;
mod migration;
mod options;
mod ownership;
mod ownership_model;
mod privacy;
mod private_annotations;
mod tables;
mod timestamps;
mod withdrawal_model;
mod withheld_rows;
mod workbook_builder;
mod workbook_cells;
mod workbooks;

use std::io::{Cursor, Write};

use cases::*;
use clap::Parser;
use indicatif::ProgressBar;
use lumen_core::Timestamp;
use workbook_builder::*;

use super::{ChoiceAction, ImportOptions, Question, ValidatedFile, validate_file};

/// In 2033.
const TIMESTAMP_LIMIT: Timestamp = Timestamp(2_000_000_000_000_000);

fn parse_options(arguments: &str) -> ImportOptions {
    #[derive(Parser)]
    struct TestCommandLine {
        #[command(flatten)]
        options: ImportOptions,
    }
    let arguments = ["import"].into_iter().chain(arguments.split_whitespace());
    TestCommandLine::try_parse_from(arguments).unwrap().options
}

fn validate_content(content: impl AsRef<[u8]>, arguments: &str) -> anyhow::Result<ValidatedFile> {
    validate_with_options(content.as_ref(), &parse_options(arguments))
}

fn validate_with_options(content: &[u8], options: &ImportOptions) -> anyhow::Result<ValidatedFile> {
    let (mut file, progress) = (tempfile::NamedTempFile::new()?, ProgressBar::hidden());
    file.write_all(content)?;
    validate_file(file.path(), options, TIMESTAMP_LIMIT, &progress)
}

fn read_payloads(file: &ValidatedFile) -> Vec<String> {
    let mut payloads = Vec::new();
    let result = file.read_batches(|batch| payloads.extend_from_slice(batch));
    result.unwrap();
    Vec::from_iter(
        payloads
            .iter()
            .map(|bytes| str::from_utf8(bytes).unwrap().into()),
    )
}

fn encode_utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn create_archive(files: &[(impl AsRef<str>, impl AsRef<[u8]>)]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in files {
        let options = zip::write::SimpleFileOptions::default();
        writer.start_file(name.as_ref(), options).unwrap();
        writer.write_all(content.as_ref()).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

fn compress_gzip(content: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(content.as_ref()).unwrap();
    encoder.finish().unwrap()
}

/// `attributes` are those of the core, whose file `o.txt` has an ID, a name and a date, separated by tabs.
fn create_extended_archive(
    attributes: &str,
    rows: &str,
    extensions: &str,
    files: &[(&str, &[u8])],
) -> Vec<u8> {
    let descriptor = format!(
        r#"<archive><core rowType="Occurrence" fieldsTerminatedBy="\t" fieldsEnclosedBy="" {attributes}>
        <files><location>./o.txt</location></files><id index="0"/>
        <field index="1" term="dwc/name"/><field index="2" term="dwc/date"/></core>{extensions}</archive>"#
    );
    let mut files = files.to_vec();
    files.push(("meta.xml", descriptor.as_bytes()));
    files.push(("o.txt", rows.as_bytes()));
    create_archive(&files)
}

/// `input` has the rows, after the attributes of the core if it has any.
fn create_core_archive(input: &str) -> Vec<u8> {
    let (attributes, rows) = input.split_once(" & ").unwrap_or(("", input));
    create_extended_archive(attributes, rows, "", &[])
}

/// Its file has the `coreid`, and the column `term`.
fn create_extension(row_type: &str, location: &str, term: &str) -> String {
    format!(
        r#"<extension rowType="{row_type}"><files><location>{location}</location></files>
        <coreid index="0"/><field index="1" term="{term}"/></extension>"#
    )
}
