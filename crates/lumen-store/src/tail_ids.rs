//! The file `tail.ids`, which names the records in the part of the log that a start replays.
//!
//! The snapshot names all earlier ones. Without a name, a damaged or unreadable frame could have been any
//! record, and would end the store's votes on the whole ring.
//!
//! Each durable commit adds an entry: file number, start offset, end offset and record count (u32 each),
//! the frame offset (u32) and ID prefix of each record, and a CRC-32. Integers are little-endian. No commit
//! waits for an fsync of the file, so entries can be missing. A start removes the entries of the offsets
//! that the log will use again. An earlier release does not, so replay compares the entries with the intact
//! frames before it trusts them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use lumen_core::IdPrefix;

use crate::file_system::{open_or_create_file, remove_existing_file};
use crate::{File, FileSystem, StoreOptions};

pub(crate) const TAIL_IDS_NAME: &str = "tail.ids";
/// The file takes at most this fraction of a log file, out of the space that the quota reserves for
/// snapshots and compactions.
const LOG_FILE_DIVISOR: u64 = 4;
const HEADER_BYTES: usize = 16;
const RECORD_BYTES: usize = size_of::<u32>() + size_of::<IdPrefix>();

/// The frame offset and the ID of a record.
pub(crate) type FrameId = (u64, IdPrefix);

/// One entry of the file.
pub(crate) struct CommitIds {
    pub file_number: u32,
    pub range: Range<u64>,
    pub records: Vec<FrameId>,
}

impl CommitIds {
    fn encode(&self) -> Vec<u8> {
        let mut entry = Vec::with_capacity(self.get_entry_bytes());
        entry.put_u32_le(self.file_number);
        for field in [self.range.start, self.range.end, self.records.len() as u64] {
            entry.put_u32_le(field as u32);
        }
        for (offset, id) in &self.records {
            entry.put_u32_le(*offset as u32);
            entry.put_slice(&id.0);
        }
        entry.put_u32_le(crc32fast::hash(&entry));
        entry
    }

    /// Decodes the entry at the start of `content`.
    fn decode(content: &[u8]) -> Option<Self> {
        let mut header = content.get(..HEADER_BYTES)?;
        let [file_number, start, end, record_count] = [(); 4].map(|()| header.get_u32_le());
        let length =
            ((record_count as usize).checked_mul(RECORD_BYTES)?).checked_add(HEADER_BYTES)?;
        let (entry, remainder) = content.split_at_checked(length)?;
        if *remainder.first_chunk()? != crc32fast::hash(entry).to_le_bytes() {
            return None;
        }
        let decode_record = |mut fields: &[u8]| {
            Some((fields.get_u32_le().into(), IdPrefix(*fields.first_chunk()?)))
        };
        Some(Self {
            file_number,
            range: start.into()..end.into(),
            records: (entry[HEADER_BYTES..]
                .chunks(RECORD_BYTES)
                .map(decode_record))
            .collect::<Option<_>>()?,
        })
    }

    fn get_entry_bytes(&self) -> usize {
        HEADER_BYTES + self.records.len() * RECORD_BYTES + size_of::<u32>()
    }
}

/// The entries before the first invalid one, in log order.
#[derive(Default)]
pub(crate) struct TailIds(Vec<CommitIds>);

impl TailIds {
    /// Blocks. An absent or unreadable file has no entries.
    pub fn read_file(file_system: &dyn FileSystem) -> Self {
        let content = file_system.open_file(TAIL_IDS_NAME).and_then(|file| {
            let mut content = vec![0; file.get_length()? as usize];
            file.read_exact_at(&mut content, 0).map(|()| content)
        });
        let (mut remainder, mut commits) = (content.as_deref().unwrap_or_default(), Vec::new());
        let mut position = (0, 0);
        // An interrupted removal of entries leaves a second copy of the later ones.
        while let Some(commit) = CommitIds::decode(remainder)
            && (commit.file_number, commit.range.start) >= position
        {
            position = (commit.file_number, commit.range.end);
            remainder = &remainder[commit.get_entry_bytes()..];
            commits.push(commit);
        }
        Self(commits)
    }

    /// The offset up to which the entries cover `gap` without interruption, and the records that start in
    /// that part. A gap consists of whole frames, so no other record overlaps it.
    pub fn identify_gap(&self, file_number: u32, gap: &Range<u64>) -> (u64, Vec<IdPrefix>) {
        let first_index = (self.0).partition_point(|commit| {
            (commit.file_number, commit.range.end) <= (file_number, gap.start)
        });
        let (mut end_offset, mut ids) = (gap.start, Vec::new());
        for commit in &self.0[first_index..] {
            if end_offset == gap.end
                || commit.file_number != file_number
                || commit.range.start > end_offset
            {
                break;
            }
            let records = commit.records.iter();
            ids.extend(records.filter_map(|(offset, id)| gap.contains(offset).then_some(*id)));
            end_offset = commit.range.end.min(gap.end);
        }
        (end_offset, ids)
    }

    /// Whether an entry covers the offset of the intact frame `record`, and does not list it.
    pub fn contradicts_frame(&self, file_number: u32, record: FrameId) -> bool {
        let index = (self.0).partition_point(|commit| {
            (commit.file_number, commit.range.end) <= (file_number, record.0)
        });
        self.0.get(index).is_some_and(|commit| {
            commit.file_number == file_number
                && commit.range.contains(&record.0)
                && commit.records.binary_search(&record).is_err()
        })
    }

    /// Blocks. Durably removes everything but the entries up to `end_position`, the end of the recovered log.
    pub fn open_writer(
        self,
        file_system: Arc<dyn FileSystem>,
        end_position: (u32, u64),
        options: &StoreOptions,
    ) -> io::Result<TailIdWriter> {
        let commits = (self.0.iter())
            .take_while(|commit| (commit.file_number, commit.range.end) <= end_position);
        let mut length = commits.map(|commit| commit.get_entry_bytes() as u64).sum();
        let result = file_system.open_file(TAIL_IDS_NAME).and_then(|file| {
            if file.get_length()? > length {
                file.set_length(length)?;
                file.sync_data()?;
            }
            Ok(())
        });
        if result.is_err() {
            remove_existing_file(&*file_system, TAIL_IDS_NAME)?;
            length = 0;
        }
        Ok(TailIdWriter {
            file_system,
            file: None,
            length,
            max_length: options.log_file_bytes / LOG_FILE_DIVISOR,
        })
    }
}

/// Its errors only leave commits without an entry, so it returns none.
pub(crate) struct TailIdWriter {
    file_system: Arc<dyn FileSystem>,
    file: Option<Arc<dyn File>>,
    /// The end of the last valid entry.
    length: u64,
    max_length: u64,
}

impl TailIdWriter {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    fn open_file(&mut self) -> io::Result<&dyn File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => open_or_create_file(&*self.file_system, TAIL_IDS_NAME)?,
        };
        Ok(&**self.file.insert(file))
    }

    /// Blocks. `commit` must be durable.
    pub fn add_commit(&mut self, commit: &CommitIds) {
        let (offset, end_offset) = (self.length, self.length + commit.get_entry_bytes() as u64);
        if end_offset <= self.max_length
            && (self
                .open_file()
                .and_then(|file| file.write_all_at(&commit.encode(), offset)))
            .is_ok()
        {
            self.length = end_offset;
        }
    }

    /// Blocks. Removes the entries in the first `byte_count` bytes, whose records a durable snapshot names.
    /// An empty file remains, so that a backup replaces that of a later directory.
    pub fn remove_entries(&mut self, byte_count: u64) {
        let mut content = vec![0; (self.length - byte_count) as usize];
        let result = self.open_file().and_then(|file| {
            if !content.is_empty() {
                file.read_exact_at(&mut content, byte_count)?;
                file.write_all_at(&content, 0)?;
            }
            file.set_length(content.len() as u64)
        });
        self.length = result.map_or(0, |()| content.len() as u64);
    }
}
