//! The records that an interrupted export has written.
//!
//! A resumed export walks the whole ring again without fetching them, and merges them into its pages.
//! Its output therefore depends on the network and the cursor as they are at the resumption.

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader};
use std::iter::Peekable;

use fs_err::File;
use lumen_core::{IdPrefix, RecordId, Retraction};
use lumen_store::platform::PositionedReader;

use super::ExportFormat;
use super::cursor_file::CursorFile;
use super::encoding::parse_line_id;
use crate::backup_marker::BackupMarker;
use crate::record_file::{read_entry, write_entry};
use crate::ring_walk::{IdSource, get_first_id};

/// A record or a retraction in the partial file.
pub(super) struct OutputEntry {
    pub id: RecordId,
    bytes: Vec<u8>,
    is_retraction: bool,
}

/// The entries of a partial file that are not merged yet.
pub(super) struct ResumedOutput {
    format: ExportFormat,
    entries: Peekable<Box<dyn Iterator<Item = io::Result<OutputEntry>> + Send>>,
    cursor_ids: Peekable<IdSource>,
    /// The targets of the latest page's retractions.
    pub withdrawn_ids: HashSet<RecordId>,
}

impl ResumedOutput {
    pub fn open(
        file: &File,
        format: ExportFormat,
        cursor: Option<&CursorFile>,
    ) -> io::Result<Self> {
        let entries = read_records(BufReader::new(PositionedReader::new(file)?), format);
        let cursor_ids = cursor.map(CursorFile::read_ids).transpose()?;
        Ok(Self {
            format,
            withdrawn_ids: HashSet::new(),
            entries: (Box::new(entries) as Box<dyn Iterator<Item = _> + Send>).peekable(),
            cursor_ids: (Box::new(cursor_ids.into_iter().flatten()) as IdSource).peekable(),
        })
    }

    pub fn is_finished(&mut self) -> bool {
        self.entries.peek().is_none()
    }

    /// Writes the entries of `content`, and the own ones below `next_id`, in ID order. Returns the
    /// number of the own ones.
    pub fn merge_page(
        &mut self,
        content: &[u8],
        next_id: Option<IdPrefix>,
        output: &mut impl io::Write,
    ) -> io::Result<u64> {
        let mut record_count = 0;
        for entry in read_entries(content, self.format) {
            let OutputEntry { id, bytes, .. } = entry?;
            record_count += self.copy_entries(Some(id.prefix()), output)?;
            output.write_all(&bytes)?;
        }
        // The next page may have a retraction for the address of `next_id`.
        let end_id = next_id.map(|id| get_first_id(id.address()));
        Ok(record_count + self.copy_entries(end_id, output)?)
    }

    /// Omits the entries that another export has added to the cursor, and the withdrawn ones.
    fn copy_entries(
        &mut self,
        end_id: Option<IdPrefix>,
        output: &mut impl io::Write,
    ) -> io::Result<u64> {
        let is_beyond_end =
            |entry: &OutputEntry| end_id.is_some_and(|end_id| entry.id.prefix() >= end_id);
        let mut record_count = 0;
        while let Some(entry) =
            (self.entries).next_if(|entry| !entry.as_ref().is_ok_and(is_beyond_end))
        {
            let entry = entry?;
            let id = entry.id.prefix();
            let mut last_cursor_id = None;
            while let Some(cursor_id) =
                (self.cursor_ids).next_if(|next| !next.as_ref().is_ok_and(|next| *next > id))
            {
                last_cursor_id = Some(cursor_id?);
            }
            if last_cursor_id != Some(id) && !self.withdrawn_ids.contains(&entry.id) {
                output.write_all(&entry.bytes)?;
                record_count += 1;
            }
        }
        Ok(record_count)
    }
}

/// All IDs of a partial file, in ascending order.
pub(super) fn read_ids(
    file: &File,
    format: ExportFormat,
) -> io::Result<impl Iterator<Item = io::Result<IdPrefix>> + use<>> {
    let entries = read_records(BufReader::new(PositionedReader::new(file)?), format);
    Ok(entries.map(|entry| Ok(entry?.id.prefix())))
}

/// Omits the retractions of a backup, so that a resumed export lists and reports them again.
pub(super) fn read_records(
    reader: impl BufRead,
    format: ExportFormat,
) -> impl Iterator<Item = io::Result<OutputEntry>> {
    read_entries(reader, format).filter(|entry| !entry.as_ref().is_ok_and(|it| it.is_retraction))
}

/// Splits the encoded pages of an export.
fn read_entries(
    mut reader: impl BufRead,
    format: ExportFormat,
) -> impl Iterator<Item = io::Result<OutputEntry>> {
    let mut read_next = move || {
        if format == ExportFormat::Jsonl {
            let mut line = String::new();
            if reader.read_line(&mut line)? == 0 {
                return Ok(None);
            }
            let id = parse_line_id(&line).map_err(io::Error::other)?;
            return Ok(Some(OutputEntry {
                id,
                bytes: line.into_bytes(),
                is_retraction: false,
            }));
        }
        while let Some(entry) = read_entry(&mut reader)? {
            if BackupMarker::from_entry(&entry).is_none() {
                let mut bytes = Vec::new();
                write_entry(&mut bytes, &entry)?;
                return Ok(Some(OutputEntry {
                    id: RecordId::from_record_bytes(&entry),
                    bytes,
                    is_retraction: Retraction::from_record_bytes(&entry).is_some(),
                }));
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || read_next().transpose())
}
