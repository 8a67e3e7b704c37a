//! The records that an interrupted export has written.
//!
//! A resumed export walks the whole ring again without fetching them, and merges them into its pages.
//! Its output therefore depends on the network and the cursor as they are at the resumption.

use std::io::{self, BufRead, BufReader};
use std::iter::Peekable;

use fs_err::File;
use lumen_core::{IdPrefix, RecordId};
use lumen_store::platform::PositionedReader;

use super::ExportFormat;
use super::cursor_file::CursorFile;
use super::encoding::parse_line_id;
use crate::backup_marker::BackupMarker;
use crate::record_file::{read_entry, write_entry};
use crate::ring_walk::IdSource;

/// A record's ID, and its bytes in the partial file.
type Entry = (RecordId, Vec<u8>);

/// The entries of a partial file that are not merged yet.
pub(super) struct ResumedOutput {
    format: ExportFormat,
    entries: Peekable<Box<dyn Iterator<Item = io::Result<Entry>> + Send>>,
    cursor_ids: Peekable<IdSource>,
}

impl ResumedOutput {
    pub fn open(
        file: &File,
        format: ExportFormat,
        cursor: Option<&CursorFile>,
    ) -> io::Result<Self> {
        let entries = read_entries(BufReader::new(PositionedReader::new(file)?), format);
        let cursor_ids = cursor.map(CursorFile::read_ids).transpose()?;
        Ok(Self {
            format,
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
            let (id, bytes) = entry?;
            record_count += self.copy_entries(Some(id.prefix()), output)?;
            output.write_all(&bytes)?;
        }
        Ok(record_count + self.copy_entries(next_id, output)?)
    }

    /// Omits the entries that another export has added to the cursor.
    fn copy_entries(
        &mut self,
        end_id: Option<IdPrefix>,
        output: &mut impl io::Write,
    ) -> io::Result<u64> {
        let is_beyond_end = |(id, _): &Entry| end_id.is_some_and(|end_id| id.prefix() >= end_id);
        let mut record_count = 0;
        while let Some(entry) =
            (self.entries).next_if(|entry| !entry.as_ref().is_ok_and(is_beyond_end))
        {
            let (id, bytes) = entry.map(|(id, bytes)| (id.prefix(), bytes))?;
            let mut last_cursor_id = None;
            while let Some(cursor_id) =
                (self.cursor_ids).next_if(|next| !next.as_ref().is_ok_and(|next| *next > id))
            {
                last_cursor_id = Some(cursor_id?);
            }
            if last_cursor_id != Some(id) {
                output.write_all(&bytes)?;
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
    let entries = read_entries(BufReader::new(PositionedReader::new(file)?), format);
    Ok(entries.map(|entry| Ok(entry?.0.prefix())))
}

/// Splits the encoded pages of an export into their records.
pub(super) fn read_entries(
    mut reader: impl BufRead,
    format: ExportFormat,
) -> impl Iterator<Item = io::Result<Entry>> {
    let mut read_next = move || {
        if format == ExportFormat::Jsonl {
            let mut line = String::new();
            if reader.read_line(&mut line)? == 0 {
                return Ok(None);
            }
            let id = parse_line_id(&line).map_err(io::Error::other)?;
            return Ok(Some((id, line.into_bytes())));
        }
        while let Some(entry) = read_entry(&mut reader)? {
            if BackupMarker::from_entry(&entry).is_none() {
                let mut bytes = Vec::new();
                write_entry(&mut bytes, &entry)?;
                return Ok(Some((RecordId::from_record_bytes(&entry), bytes)));
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || read_next().transpose())
}
