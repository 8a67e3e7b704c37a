//! Tests of validation, from the bytes of a file to its payloads.

mod archives;
mod backups;
mod content;
mod datasets;
mod json;
mod options;
mod privacy;
mod private_annotations;
mod tables;
mod timestamps;
mod workbook_cells;
mod workbooks;

use std::io::{BufReader, Cursor, Write};

use clap::Parser;
use indicatif::ProgressBar;
use lumen_core::Timestamp;

use super::{
    ChoiceAction, FileSummary, ImportOptions, Question, QuestionKind, ValidatedFile, validate_file,
};
use lumen_client::record_file::read_entry;

/// In 2033.
const TIMESTAMP_LIMIT: Timestamp = Timestamp(2_000_000_000_000_000);

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    options: ImportOptions,
}

fn validate_content(content: impl AsRef<[u8]>, arguments: &str) -> anyhow::Result<ValidatedFile> {
    let mut file = tempfile::NamedTempFile::new()?;
    file.write_all(content.as_ref())?;
    let options =
        CommandLine::try_parse_from(["import"].into_iter().chain(arguments.split_whitespace()))?
            .options;
    validate_file(
        file.path(),
        &options,
        TIMESTAMP_LIMIT,
        &ProgressBar::hidden(),
    )
}

#[track_caller]
fn assert_payloads(content: impl AsRef<[u8]>, arguments: &str, expected: &[&str]) {
    let text = String::from_utf8_lossy(content.as_ref());
    let file =
        validate_content(&content, arguments).unwrap_or_else(|error| panic!("{text:?}: {error:#}"));
    let mut entries = BufReader::new(file.entries);
    let payloads = Vec::from_iter(std::iter::from_fn(|| read_entry(&mut entries).unwrap()));
    assert_eq!(payloads, expected, "{text:?}");
}

#[track_caller]
fn assert_error(content: impl AsRef<[u8]>, arguments: &str, expected: &str) {
    let message = validate_content(&content, arguments)
        .err()
        .map(|error| format!("{error:#}"));
    assert!(
        message
            .as_ref()
            .is_some_and(|message| message.contains(expected)),
        "expected {expected:?} in {message:?} for {:.200}",
        String::from_utf8_lossy(content.as_ref())
    );
}

fn encode_utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn create_archive(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in files {
        writer
            .start_file(name, zip::write::SimpleFileOptions::default())
            .unwrap();
        writer.write_all(content).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

fn compress_gzip(content: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

/// `attributes` are those of the core, whose file `o.txt` has an ID, a name and a date, separated by tabs.
fn create_occurrence_archive(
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
    create_archive(
        &[
            &[
                ("meta.xml", descriptor.as_bytes()),
                ("o.txt", rows.as_bytes()),
            ],
            files,
        ]
        .concat(),
    )
}

#[track_caller]
fn get_preview(content: impl AsRef<[u8]>, arguments: &str) -> FileSummary {
    let file = validate_content(&content, arguments).unwrap_or_else(|error| {
        panic!("{:?}: {error:#}", String::from_utf8_lossy(content.as_ref()))
    });
    file.create_preview(None).unwrap()
}

#[track_caller]
fn assert_note(preview: &FileSummary, expected: &str) {
    let notes = &preview.notes;
    assert!(
        notes.iter().any(|note| note.contains(expected)),
        "expected {expected:?} in {notes:?}"
    );
}

#[track_caller]
fn get_question(content: impl AsRef<[u8]>, arguments: &str) -> Question {
    match validate_content(&content, arguments) {
        Ok(_) => panic!(
            "{:?} is accepted with {arguments:?}",
            String::from_utf8_lossy(content.as_ref())
        ),
        Err(error) => Question::from_error(&error),
    }
}
