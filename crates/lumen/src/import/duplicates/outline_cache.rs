//! Files in the data directory that map the IDs of records to the outlines of their rows.
//!
//! An outline has the column, the notation and a short hash of each cell, from which a key function
//! computes the key for any file. An ID determines its outline, so no entry can become stale. The cache never says which records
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
use super::spelling::{Notation, hash_value};
use crate::import::MIN_ROWS_PER_JOB;

pub const PARTITION_COUNT: u64 = 16;
pub const PARTITION_LENGTH: u64 = RING_LENGTH / PARTITION_COUNT;

/// Raise the number after any change to the format or to the hash of a name or cell. Another value
/// invalidates all blocks.
const HASH_CONTEXT: &str = concat!("lumen ", env!("CARGO_PKG_VERSION"), " import cache 2");
const READ_BUFFER_BYTES: usize = 256 << 10;
/// A hash, and a column index if no other row of the block has the same columns.
const CELL_BYTES: u64 = 3;

/// A record's ID, the columns of its row unless it is no row of the author, and its short hashes.
type Outline = (IdPrefix, Option<Vec<(u64, Notation)>>, Vec<u16>);

/// The entries of one append.
#[derive(Serialize, Deserialize)]
pub struct Block {
    columns: Vec<(u64, Notation)>,
    groups: Vec<Group>,
}

/// The records of a block whose outlines have the same columns.
#[derive(Serialize, Deserialize)]
pub struct Group {
    /// Indexes into [`Block::columns`]; `None` for records that are not rows of the author.
    column_indexes: Option<Vec<usize>>,
    /// Each record's ID prefix and cell hashes.
    entries: Bytes,
}

impl Block {
    fn from_outlines(outlines: &[Outline]) -> Self {
        let mut entries_by_columns = IndexMap::<_, Vec<u8>, foldhash::fast::RandomState>::default();
        for (id, columns, hashes) in outlines {
            let entries = entries_by_columns.entry(columns.as_ref()).or_default();
            entries.extend(id.0);
            entries.extend(hashes.iter().flat_map(|hash| hash.to_le_bytes()));
        }
        let mut block_columns = IndexSet::new();
        let mut get_index = |column: &(u64, Notation)| block_columns.insert_full(*column).0;
        let groups = entries_by_columns
            .into_iter()
            .map(|(columns, entries)| Group {
                column_indexes: columns.map(|columns| columns.iter().map(&mut get_index).collect()),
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
    pub fn iter_row_groups(&self) -> impl Iterator<Item = (&Group, Vec<(u64, Notation)>)> {
        self.groups.iter().filter_map(|group| {
            let indexes = group.column_indexes.as_ref()?.iter();
            Some((group, indexes.map(|&index| self.columns[index]).collect()))
        })
    }
}

impl Group {
    /// Each record's ID prefix and short hashes.
    pub fn iter_entries(&self) -> impl Iterator<Item = (IdPrefix, impl Iterator<Item = u16>)> {
        let cell_count = self.column_indexes.as_ref().map_or(0, Vec::len);
        self.entries
            .chunks_exact(size_of::<IdPrefix>() + 2 * cell_count)
            .filter_map(<[u8]>::split_first_chunk)
            .map(|(id, cell_hashes)| {
                (
                    IdPrefix(*id),
                    cell_hashes
                        .as_chunks()
                        .0
                        .iter()
                        .copied()
                        .map(u16::from_le_bytes),
                )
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
        file_bytes + row_count * size_of::<IdPrefix>() as u64 + cell_count * CELL_BYTES
    }

    /// Appends the outlines of `records`, and returns them even if they cannot be written.
    pub fn add_records<'a>(
        &self,
        records: impl IndexedParallelIterator<Item = &'a Record>,
    ) -> Vec<Block> {
        let compute_outline = |record: &Record| {
            let payload = (record.author() == self.author).then(|| record.payload());
            let row = payload.and_then(ComparableRow::from_payload);
            let hashes = Vec::from_iter(row.iter().flat_map(ComparableRow::iter_short_hashes));
            (
                record.id().prefix(),
                row.map(|row| row.list_columns()),
                hashes,
            )
        };
        let mut outlines: Vec<_> = records
            .with_min_len(MIN_ROWS_PER_JOB)
            .map(compute_outline)
            .collect();
        let get_partition = |id: IdPrefix| u64::from(id.address()) / PARTITION_LENGTH;
        outlines.sort_unstable_by_key(|(id, ..)| get_partition(*id));
        let mut blocks = Vec::new();
        for outlines in
            outlines.chunk_by(|left, right| get_partition(left.0) == get_partition(right.0))
        {
            let block = Block::from_outlines(outlines);
            if let Err(error) = self.append_block(get_partition(outlines[0].0), &block) {
                tracing::debug!(%error, "cannot append to the import cache");
            }
            blocks.push(block);
        }
        blocks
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
