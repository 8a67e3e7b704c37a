//! The snapshot file, a cache of the catalog that bounds replay.
//!
//! The content is: version (u16), metadata length (u64), postcard metadata and unreadable gaps, outbox,
//! receipts, lost writes, revocations, region index. It is cut into blocks, each followed by its CRC-32,
//! so that the streaming reader never parses unchecked bytes.

use std::io::{self, Read, Write};
use std::sync::Arc;

use lumen_core::{IdPrefix, Timestamp};
use lumen_sync::RegionIndex;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, FileTable, ReceiptEntry, RecordTotals, UnreadableGaps};
use crate::file_system::replace_file;
use crate::id_map::IdMap;
use crate::location::Location;
use crate::{File, FileSystem};

pub(crate) const SNAPSHOT_NAME: &str = "index.snapshot";
pub(crate) const SNAPSHOT_VERSION: u16 = 4;
/// Earlier versions, of releases up to 0.2.0, have no lost writes.
pub(crate) const LOST_WRITES_VERSION: u16 = 3;
/// The format of version 2, with an index that has no author tags.
pub(crate) const UNTAGGED_VERSION: u16 = 1;
const BLOCK_BYTES: usize = 64 << 10;
const CHECKSUM_BYTES: usize = 4;

#[derive(Serialize, Deserialize)]
struct Metadata {
    files: FileTable,
    totals: RecordTotals,
    outbox_length: usize,
    receipt_count: usize,
}

/// The default stands for a missing snapshot.
#[derive(Default)]
pub(crate) struct StoreSnapshot {
    pub catalog: Catalog,
    pub file_length: u64,
    pub version: u16,
    /// By file number, the indexed record with the highest offset.
    pub last_records: Vec<Option<(IdPrefix, Location)>>,
}

/// Durably replaces the snapshot. Calls `handle_release` once `catalog` is freed, before the
/// fsync. Returns the length.
pub(crate) fn write_snapshot(
    file_system: &dyn FileSystem,
    catalog: Catalog,
    handle_release: impl FnOnce(),
) -> io::Result<u64> {
    let metadata = Metadata {
        files: catalog.files.clone(),
        totals: catalog.totals,
        outbox_length: catalog.outbox.len(),
        receipt_count: catalog.receipts.len(),
    };
    let mut encoded_metadata = Vec::new();
    postcard::to_extend(&metadata, &mut encoded_metadata).map_err(io::Error::other)?;
    let unreadable_gaps = (catalog.files.iter())
        .filter_map(|(number, file)| Some((number, file.unreadable_gaps.as_ref()?)));
    postcard::to_extend(&Vec::from_iter(unreadable_gaps), &mut encoded_metadata)
        .map_err(io::Error::other)?;
    replace_file(file_system, SNAPSHOT_NAME, |file| {
        let mut writer = BlockWriter {
            file,
            offset: 0,
            block: Vec::new(),
        };
        writer.write_all(&SNAPSHOT_VERSION.to_le_bytes())?;
        writer.write_all(&(encoded_metadata.len() as u64).to_le_bytes())?;
        writer.write_all(&encoded_metadata)?;
        for (id, ()) in catalog.outbox.iter_after(None) {
            writer.write_all(&id.0)?;
        }
        for (id, receipt) in catalog.receipts.iter_after(None) {
            writer.write_all(&id.0)?;
            writer.write_all(
                [
                    receipt.location.0.to_le_bytes(),
                    receipt.saved_at.0.to_le_bytes(),
                ]
                .as_flattened(),
            )?;
        }
        let lost_writes = &catalog.lost_writes;
        for (count, ids) in [
            (lost_writes.total_count, &lost_writes.ids),
            (lost_writes.unidentified_count, &lost_writes.dismissed_ids),
            (catalog.revocations.total_count, &catalog.revocations.ids),
        ] {
            writer.write_all(
                [count, ids.len() as u64]
                    .map(u64::to_le_bytes)
                    .as_flattened(),
            )?;
            for (id, ()) in ids.iter_after(None) {
                writer.write_all(&id.0)?;
            }
        }
        let index = catalog.index.get_snapshot();
        // The shards would retain the parts that `write_to` releases.
        drop(catalog);
        index.write_to(&mut writer)?;
        handle_release();
        writer.write_block()?;
        Ok(writer.offset)
    })
}

pub(crate) fn read_snapshot(file_system: &dyn FileSystem) -> io::Result<StoreSnapshot> {
    let file = file_system.open_file(SNAPSHOT_NAME)?;
    let file_length = file.get_length()?;
    let mut reader = BlockReader {
        file: &*file,
        file_length,
        offset: 0,
        block: Vec::new(),
        consumed_bytes: 0,
    };
    let version = u16::from_le_bytes(reader.read_field()?);
    if !(UNTAGGED_VERSION..=SNAPSHOT_VERSION).contains(&version) {
        return Err(io::Error::other(format!(
            "snapshot version {version} is not supported"
        )));
    }
    let metadata_bytes = reader.read_u64()?;
    if metadata_bytes > file_length {
        return Err(io::Error::other(format!(
            "metadata length {metadata_bytes} exceeds the snapshot"
        )));
    }
    let mut encoded_metadata = vec![0; metadata_bytes as usize];
    reader.read_exact(&mut encoded_metadata)?;
    let (metadata, encoded_gaps): (Metadata, _) =
        postcard::take_from_bytes(&encoded_metadata).map_err(io::Error::other)?;
    if !metadata.files.is_within_limits() {
        return Err(io::Error::other(
            "the snapshot's file table has a value out of range",
        ));
    }
    let mut catalog = Catalog::default();
    catalog.files = metadata.files;
    // Before version 3, the metadata ends without a list of gaps.
    if !encoded_gaps.is_empty() {
        let unreadable_gaps: Vec<(u32, UnreadableGaps)> =
            postcard::from_bytes(encoded_gaps).map_err(io::Error::other)?;
        for (file_number, gaps) in unreadable_gaps {
            (catalog.files).update_file(file_number, |file| file.unreadable_gaps = Some(gaps));
        }
    }
    catalog.totals = metadata.totals;
    catalog.outbox = read_ids(&mut reader, metadata.outbox_length as u64)?;
    catalog.receipts =
        IdMap::from_sorted((0..metadata.receipt_count).map(|_| read_receipt(&mut reader)))?;
    let lost_writes = &mut catalog.lost_writes;
    if version > LOST_WRITES_VERSION {
        (lost_writes.total_count, lost_writes.ids) = read_counted_ids(&mut reader)?;
        (lost_writes.unidentified_count, lost_writes.dismissed_ids) =
            read_counted_ids(&mut reader)?;
    } else if version == LOST_WRITES_VERSION {
        // This version also has a count of returned records, the times of damaged receipts, and entries
        // for the pending writes with such a receipt.
        lost_writes.total_count = reader.read_u64()?;
        reader.read_u64()?;
        for _ in 0..reader.read_u64()? {
            let (id, _saved_at) = (IdPrefix(reader.read_field()?), reader.read_u64()?);
            if catalog.outbox.get(&id).is_none() {
                lost_writes.ids.insert(id, ());
            }
        }
    }
    if version >= LOST_WRITES_VERSION {
        (catalog.revocations.total_count, catalog.revocations.ids) = read_counted_ids(&mut reader)?;
    }
    let mut last_records = vec![None; catalog.files.next_file_number() as usize];
    let index = RegionIndex::read_with_visitor(&mut reader, &mut |entries| {
        for entry in entries {
            let location = Location::from_entry(entry);
            if let Some(last) = last_records.get_mut(location.file_number() as usize)
                && last.is_none_or(|(_, Location(last))| location.0 > last)
            {
                *last = Some((entry.id, location));
            }
        }
    })?;
    catalog.index = Arc::new(index.into());
    Ok(StoreSnapshot {
        catalog,
        file_length,
        version,
        last_records,
    })
}

fn read_ids(reader: &mut BlockReader, length: u64) -> io::Result<IdMap<()>> {
    IdMap::from_sorted((0..length).map(|_| reader.read_field().map(|id| (IdPrefix(id), ()))))
}

/// Reads a counter, and a list of IDs after its length.
fn read_counted_ids(reader: &mut BlockReader) -> io::Result<(u64, IdMap<()>)> {
    let (count, length) = (reader.read_u64()?, reader.read_u64()?);
    Ok((count, read_ids(reader, length)?))
}

fn read_receipt(reader: &mut BlockReader) -> io::Result<(IdPrefix, ReceiptEntry)> {
    let id = IdPrefix(reader.read_field()?);
    let location = Location(reader.read_u64()?);
    let saved_at = Timestamp(i64::from_le_bytes(reader.read_field()?));
    if location.content_bytes() == 0 {
        return Err(io::Error::other(format!("the receipt of {id} is empty")));
    }
    Ok((id, ReceiptEntry { location, saved_at }))
}

fn compute_checksum(block: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES] {
    (crc32fast::hash(block) ^ offset as u32).to_le_bytes()
}

struct BlockWriter<'a> {
    file: &'a dyn File,
    offset: u64,
    block: Vec<u8>,
}

impl BlockWriter<'_> {
    fn write_block(&mut self) -> io::Result<()> {
        self.block
            .extend(compute_checksum(&self.block, self.offset));
        self.file.write_all_at(&self.block, self.offset)?;
        self.offset += self.block.len() as u64;
        self.block.clear();
        Ok(())
    }
}

impl Write for BlockWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.write_block()?;
        }
        self.block
            .write(&data[..data.len().min(BLOCK_BYTES - self.block.len())])
    }

    /// Does nothing, because only the last block may be short.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct BlockReader<'a> {
    file: &'a dyn File,
    file_length: u64,
    offset: u64,
    block: Vec<u8>,
    consumed_bytes: usize,
}

impl BlockReader<'_> {
    fn read_block(&mut self) -> io::Result<()> {
        let length = (self.file_length - self.offset).min((BLOCK_BYTES + CHECKSUM_BYTES) as u64);
        self.block.resize(length as usize, 0);
        self.file.read_exact_at(&mut self.block, self.offset)?;
        let checksum = self
            .block
            .split_off(self.block.len().saturating_sub(CHECKSUM_BYTES));
        if checksum != compute_checksum(&self.block, self.offset) {
            return Err(io::Error::other(format!(
                "the snapshot block at offset {} is damaged",
                self.offset
            )));
        }
        self.offset += length;
        self.consumed_bytes = 0;
        Ok(())
    }

    fn read_u64(&mut self) -> io::Result<u64> {
        self.read_field().map(u64::from_le_bytes)
    }

    fn read_field<const LENGTH: usize>(&mut self) -> io::Result<[u8; LENGTH]> {
        let mut field = [0; LENGTH];
        self.read_exact(&mut field)?;
        Ok(field)
    }
}

impl Read for BlockReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.consumed_bytes == self.block.len() && self.offset < self.file_length {
            self.read_block()?;
        }
        let length = (&self.block[self.consumed_bytes..]).read(buffer)?;
        self.consumed_bytes += length;
        Ok(length)
    }
}
