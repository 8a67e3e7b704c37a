//! The file `pending.ids`, a second copy of the IDs of the pending writes that no snapshot lists yet.
//!
//! Replay cannot tell what a damaged part of the log contained. With this file, it still identifies a
//! destroyed write and repeats a destroyed revocation. An entry is: ID prefix, file number (u32) and
//! offset (u64) of the log's end when the write was pending, CRC-32 (u32). Integers are little-endian.

use std::collections::BTreeSet;
use std::io;

use bytes::{Buf, BufMut};
use lumen_core::IdPrefix;

use crate::catalog::Catalog;
use crate::file_system::{open_or_create_file, remove_file_if_present, replace_file};
use crate::reserve::retry_with_reserve;
use crate::{FileSystem, Store};

const PENDING_IDS_NAME: &str = "pending.ids";
const FIELD_BYTES: usize = 28;
const ENTRY_BYTES: usize = FIELD_BYTES + 4;

/// A file number and an offset.
type LogPosition = (u32, u64);

#[derive(Clone, Copy)]
struct Entry {
    id: IdPrefix,
    log_end: LogPosition,
}

/// The content of the file.
#[derive(Default)]
pub(crate) struct PendingIds {
    entries: Vec<Entry>,
    /// The IDs for which this process has written one of `entries` since their last revocation.
    pub written_ids: BTreeSet<IdPrefix>,
    /// The ends of the log and of the snapshot at the latest search for obsolete entries.
    pruned_at: Option<(LogPosition, LogPosition)>,
}

fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut content = Vec::with_capacity(entries.len() * ENTRY_BYTES);
    for entry in entries {
        content.put_slice(&entry.id.0);
        content.put_u32_le(entry.log_end.0);
        content.put_u64_le(entry.log_end.1);
        content.put_u32_le(crc32fast::hash(&content[content.len() - FIELD_BYTES..]));
    }
    content
}

fn decode_entry(bytes: &[u8; ENTRY_BYTES]) -> Option<Entry> {
    let (mut fields, checksum) = bytes.split_at(FIELD_BYTES);
    (checksum == crc32fast::hash(fields).to_le_bytes()).then(|| Entry {
        id: IdPrefix(fields.get_u128().to_be_bytes()),
        log_end: (fields.get_u32_le(), fields.get_u64_le()),
    })
}

/// Skips torn and damaged entries.
fn read_entries(file_system: &dyn FileSystem) -> io::Result<Vec<Entry>> {
    let file = match file_system.open_file(PENDING_IDS_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut content = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut content, 0)?;
    Ok(content
        .as_chunks()
        .0
        .iter()
        .filter_map(decode_entry)
        .collect())
}

fn replace_entries(file_system: &dyn FileSystem, entries: &[Entry]) -> io::Result<()> {
    replace_file(file_system, PENDING_IDS_NAME, |file| {
        file.write_all_at(&encode_entries(entries), 0)
    })
}

impl PendingIds {
    /// Reads the file, and makes each write without a later receipt pending or lost in the replayed `catalog`.
    pub fn recover_writes(file_system: &dyn FileSystem, catalog: &mut Catalog) -> Self {
        let mut entries = read_entries(file_system)
            .inspect_err(|error| tracing::warn!(%error, "{PENDING_IDS_NAME} is unreadable"))
            .unwrap_or_default();
        for &Entry { id, log_end } in &entries {
            if (catalog.get_receipt_location(&id)).is_some_and(|it| it.position() < log_end) {
                catalog.apply_revocation(&[id], 0);
                catalog.damage.event_count += 1;
            }
            if !catalog.is_known_write(&id) {
                catalog.lost_writes.ids.insert(id, ());
                catalog.lost_writes.total_count += 1;
                catalog.damage.event_count += 1;
            }
        }
        // After a truncation, later receipts reuse the lost positions.
        let log_end = catalog.files.get_end_position();
        if entries.iter().any(|entry| entry.log_end > log_end) {
            for entry in &mut entries {
                entry.log_end = entry.log_end.min(log_end);
            }
            let write_file = || Ok(replace_entries(file_system, &entries)?);
            if let Err(error) = retry_with_reserve(file_system, write_file) {
                tracing::warn!(%error, "{PENDING_IDS_NAME} was not written");
            }
        }
        Self {
            entries,
            ..Self::default()
        }
    }
}

impl Store {
    /// Blocks until those of `ids` that are in the outbox have a second durable copy. Call it before a
    /// write is reported as pending. A failure is only logged, because the write itself is durable.
    pub fn persist_pending_ids(&self, ids: &[IdPrefix]) {
        let mut pending_ids = self.pending_ids.lock();
        let mut entries = {
            // The writer's lock excludes a partly applied commit.
            let _writer = self.writer.lock();
            let catalog = self.catalog.read();
            let log_end = catalog.files.get_end_position();
            let ids = ids.iter().filter(|id| catalog.outbox.get(id).is_some());
            Vec::from_iter(ids.map(|&id| Entry { id, log_end }))
        };
        if entries.is_empty() {
            return;
        }
        // A repeated submission still syncs, because the first one's fsync may be running.
        entries.retain(|entry| !pending_ids.written_ids.contains(&entry.id));
        let file_system = &*self.log_files.file_system;
        let result = self.retry_with_reserve(|| {
            let file = open_or_create_file(file_system, PENDING_IDS_NAME)?;
            let offset = file.get_length()?.next_multiple_of(ENTRY_BYTES as u64);
            if offset == 0 {
                file_system.sync_directory()?;
            }
            file.write_all_at(&encode_entries(&entries), offset)?;
            Ok(file)
        });
        if result.is_ok() {
            (pending_ids.written_ids).extend(entries.iter().map(|entry| entry.id));
            pending_ids.entries.extend(entries);
        }
        // Concurrent requests do not wait for each other's fsync.
        drop(pending_ids);
        if let Err(error) = result.and_then(|file| Ok(file.sync_data()?)) {
            tracing::warn!(%error, "{PENDING_IDS_NAME} was not written");
        }
    }

    /// Removes the entries that are saved or precede `snapshot_end`, once they exceed an eighth of all.
    pub(crate) fn prune_pending_ids(&self, snapshot_end: LogPosition) -> io::Result<()> {
        let mut pending_ids = self.pending_ids.lock();
        let catalog = self.catalog.read();
        let positions = Some((catalog.files.get_end_position(), snapshot_end));
        if pending_ids.entries.is_empty() || pending_ids.pruned_at == positions {
            return Ok(());
        }
        let receipts = catalog.receipts.clone();
        drop(catalog);
        let mut entries = pending_ids.entries.clone();
        entries.retain(|entry| entry.log_end > snapshot_end && receipts.get(&entry.id).is_none());
        if 8 * entries.len() < 7 * pending_ids.entries.len() {
            let file_system = &*self.log_files.file_system;
            if entries.is_empty() {
                remove_file_if_present(file_system, PENDING_IDS_NAME)?;
                file_system.sync_directory()?;
            } else {
                replace_entries(file_system, &entries)?;
            }
            let ids = BTreeSet::from_iter(entries.iter().map(|entry| entry.id));
            pending_ids.written_ids.retain(|id| ids.contains(id));
            pending_ids.entries = entries;
        }
        pending_ids.pruned_at = positions;
        Ok(())
    }
}
