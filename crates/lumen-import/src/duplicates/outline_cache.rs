//! Files in the data directory that map the IDs of records to the outlines of their rows.
//!
//! An outline has the column of each cell, and short hashes of the content and of each text and date.
//! An ID determines its outline, so no entry can become stale. The cache never says which records
//! exist, and an entry that is lost is computed again. That is why it needs no fsync and no lock.
//!
//! Each file covers one partition of the ring. It is a sequence of blocks, each preceded by its
//! length as a big-endian u32 and its keyed BLAKE3 hash.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use indexmap::{IndexMap, IndexSet};
use lumen_core::{IdPrefix, PublicKey, RING_LENGTH, Record};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::comparable_row::ComparableRow;
use super::spelling::{Spelling, hash_value};
use super::time_readings::detect_date_order;
use crate::DateOrder;

pub const PARTITION_COUNT: u64 = 16;
pub const PARTITION_LENGTH: u64 = RING_LENGTH / PARTITION_COUNT;

/// Raise the number after any change to the format or to the hash of a name or cell. Another value
/// invalidates all blocks.
const HASH_CONTEXT: &str = concat!("lumen ", env!("CARGO_PKG_VERSION"), " import cache 15");
const READ_BUFFER_BYTES: usize = 256 << 10;
/// A block is the unit of parallel work.
const MAX_RECORDS_PER_BLOCK: usize = 512;
/// A hash, which a number lacks.
const CELL_BYTES: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutlineColumn {
    pub key: u64,
    pub has_hash: bool,
    /// `None` unless the cell is a date that decides the order of day and month.
    pub is_day_first: Option<bool>,
}

/// The entries of one append.
#[derive(Serialize, Deserialize)]
pub struct Block {
    columns: Vec<OutlineColumn>,
    groups: Vec<Group>,
}

/// The records of a block whose outlines have the same columns.
#[derive(Serialize, Deserialize)]
pub struct Group {
    /// Indexes into [`Block::columns`]; `None` for records that are not rows of the author.
    column_indexes: Option<Vec<usize>>,
    hash_count: usize,
    /// Each record's ID prefix and short hashes.
    entries: Bytes,
}

impl Block {
    fn from_records(records: &[&Record], author: PublicKey) -> Self {
        let mut entries_by_columns = IndexMap::<_, Vec<u8>, foldhash::fast::RandomState>::default();
        for record in records {
            let payload = (record.author() == author).then(|| record.payload());
            let row = payload.and_then(|payload| ComparableRow::from_payload(payload, None));
            let mut hashes = Vec::from_iter(row.as_ref().map(|row| row.content_hash as u32));
            let columns = row.map(|row| {
                Vec::from_iter(row.cells.iter().map(|cell| {
                    let key = Spelling::from_text(&cell.text, None).get_required_key();
                    hashes.extend(key.map(|key| cell.compute_short_hash(key)));
                    let is_day_first = detect_date_order(cell.text.trim())
                        .map(|order| order == DateOrder::DayFirst);
                    OutlineColumn {
                        key: cell.column,
                        has_hash: key.is_some(),
                        is_day_first,
                    }
                }))
            });
            let entries = entries_by_columns
                .entry((columns, hashes.len()))
                .or_default();
            entries.extend(record.id().prefix().0);
            entries.extend(hashes.into_iter().flat_map(u32::to_le_bytes));
        }
        let mut block_columns = IndexSet::new();
        let mut get_index = |column: &OutlineColumn| block_columns.insert_full(*column).0;
        let groups = entries_by_columns
            .into_iter()
            .map(|((columns, hash_count), entries)| Group {
                column_indexes: columns.map(|columns| columns.iter().map(&mut get_index).collect()),
                hash_count,
                entries: entries.into(),
            })
            .collect();
        Self {
            columns: Vec::from_iter(block_columns),
            groups,
        }
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = IdPrefix> {
        let entries = self.groups.iter().flat_map(Group::iter_entries);
        entries.map(|(id, _)| id)
    }

    /// Each group of the author's rows, with the columns of its entries.
    pub fn iter_row_groups(&self) -> impl Iterator<Item = (&Group, Vec<OutlineColumn>)> {
        self.groups.iter().filter_map(|group| {
            let indexes = group.column_indexes.as_ref()?.iter();
            Some((group, indexes.map(|&index| self.columns[index]).collect()))
        })
    }
}

impl Group {
    /// Each record's ID prefix and short hashes.
    pub fn iter_entries(&self) -> impl Iterator<Item = (IdPrefix, impl Iterator<Item = u32>)> {
        self.entries
            .chunks_exact(size_of::<IdPrefix>() + size_of::<u32>() * self.hash_count)
            .filter_map(<[u8]>::split_first_chunk)
            .map(|(id, hashes)| {
                let hashes = hashes.as_chunks().0.iter().copied();
                (IdPrefix(*id), hashes.map(u32::from_le_bytes))
            })
    }
}

#[derive(Clone)]
pub struct OutlineCache {
    data_directory: PathBuf,
    author: PublicKey,
    /// Makes the blocks of another author, release or hash function invalid.
    hash_key: [u8; blake3::KEY_LEN],
}

impl OutlineCache {
    pub fn new(data_directory: &Path, author: PublicKey) -> Self {
        Self {
            data_directory: data_directory.into(),
            author,
            hash_key: blake3::derive_key(HASH_CONTEXT, &hash_value(author).to_le_bytes()),
        }
    }

    /// The size of the files after adding `row_count` rows with `cell_count` cells in total.
    pub fn estimate_bytes(&self, row_count: u64, cell_count: u64) -> u64 {
        let file_bytes: u64 = (0..PARTITION_COUNT)
            .filter_map(|partition| Some(self.get_path(partition).metadata().ok()?.len()))
            .sum();
        file_bytes
            + row_count * size_of::<IdPrefix>() as u64
            + (row_count + cell_count) * CELL_BYTES
    }

    /// Appends the outlines of `records`, and returns them even if they cannot be written.
    pub fn add_records<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Vec<Block> {
        let get_partition = |record: &Record| u64::from(record.id().address()) / PARTITION_LENGTH;
        let mut records = Vec::from_iter(records);
        records.sort_unstable_by_key(|record| get_partition(record));
        let partitions =
            records.chunk_by(|left, right| get_partition(left) == get_partition(right));
        let chunks =
            Vec::from_iter(partitions.flat_map(|records| records.chunks(MAX_RECORDS_PER_BLOCK)));
        let add_block = |records: &[&Record]| {
            let block = Block::from_records(records, self.author);
            if let Err(error) = self.append_block(get_partition(records[0]), &block) {
                tracing::debug!(%error, "cannot append to the import cache");
            }
            block
        };
        chunks.into_par_iter().map(add_block).collect()
    }

    /// Passes the blocks of `partition` to `accept_block`. Truncates the file at the first one that is
    /// invalid or not accepted, so that later appends can be read.
    pub fn read_blocks(&self, partition: u64, mut accept_block: impl FnMut(&Block) -> bool) {
        let result = self.open_file(partition).and_then(|file| {
            let file_bytes = file.metadata()?.len();
            let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, &file);
            let mut accepted_bytes = 0;
            while self
                .read_block(&mut reader)
                .is_some_and(|block| accept_block(&block))
            {
                accepted_bytes = reader.stream_position()?;
            }
            if accepted_bytes < file_bytes {
                file.set_len(accepted_bytes)?;
            }
            Ok(())
        });
        if let Err(error) = result {
            tracing::debug!(%error, "cannot read or truncate the import cache");
        }
    }

    fn append_block(&self, partition: u64, block: &Block) -> anyhow::Result<()> {
        let mut body = Vec::new();
        postcard::to_extend(block, &mut body)?;
        let length = u32::try_from(body.len())?.to_be_bytes();
        let hash = blake3::keyed_hash(&self.hash_key, &body);
        // One write, so that the blocks of concurrent dry runs do not interleave.
        let content = [&length[..], hash.as_bytes(), &body].concat();
        Ok(self.open_file(partition)?.write_all(&content)?)
    }

    /// `None` at the end of the file, and for a block that is incomplete, damaged or unreadable.
    fn read_block(&self, reader: &mut impl Read) -> Option<Block> {
        let (mut length, mut hash, mut body) = ([0; 4], [0; blake3::OUT_LEN], Vec::new());
        reader.read_exact(&mut length).ok()?;
        reader.read_exact(&mut hash).ok()?;
        let length = u32::from_be_bytes(length).into();
        reader.take(length).read_to_end(&mut body).ok()?;
        if blake3::keyed_hash(&self.hash_key, &body) != hash {
            return None;
        }
        postcard::from_bytes(&body).ok()
    }

    fn open_file(&self, partition: u64) -> io::Result<File> {
        File::options()
            .create(true)
            .read(true)
            .append(true)
            .mode(0o600)
            .open(self.get_path(partition))
    }

    /// Not in a subdirectory, because the disk quota would not count it.
    fn get_path(&self, partition: u64) -> PathBuf {
        self.data_directory
            .join(format!("import-cache-{partition:x}"))
    }
}
