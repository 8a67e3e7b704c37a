//! The file `pending.ids`, a second copy of the IDs of the writes that no snapshot lists yet.
//!
//! Replay cannot tell what a damaged part of the log contained. With this file, it still identifies a
//! destroyed write and repeats a destroyed revocation. An entry is: ID prefix, file number (u32) and
//! offset (u32) of the log's end, the write's [`State`] at that end (u32), CRC-32 (u32). Integers are
//! little-endian.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use lumen_core::{IdPrefix, Timestamp};
use parking_lot::MutexGuard;

use crate::catalog::Catalog;
use crate::error::is_space_error;
use crate::file_system::{open_or_create_file, remove_file_if_present, replace_file};
use crate::reserve::retry_with_reserve;
use crate::{File, FileSystem, Store};

const PENDING_IDS_NAME: &str = "pending.ids";
const FIELD_BYTES: usize = 28;
const ENTRY_BYTES: usize = FIELD_BYTES + 4;

/// A file number and an offset.
type LogPosition = (u32, u64);

#[derive(Clone, Copy, PartialEq)]
enum State {
    Pending,
    /// Pending after the revocation of its receipt.
    Resubmitted,
    /// The file has the time in whole seconds.
    Saved(Timestamp),
}

impl State {
    fn encode(self) -> u32 {
        match self {
            Self::Pending => 0,
            Self::Resubmitted => 1,
            Self::Saved(time) => (time.0 / 1_000_000).clamp(2, u32::MAX.into()) as u32,
        }
    }

    fn decode(value: u32) -> Self {
        match value {
            0 => Self::Pending,
            1 => Self::Resubmitted,
            seconds => Self::Saved(Timestamp(i64::from(seconds) * 1_000_000)),
        }
    }

    fn get_save_time(self) -> Option<Timestamp> {
        match self {
            Self::Saved(time) => Some(time),
            Self::Pending | Self::Resubmitted => None,
        }
    }
}

#[derive(Clone, Copy)]
struct Entry {
    id: IdPrefix,
    log_end: LogPosition,
    state: State,
}

/// The content of the file.
#[derive(Default)]
pub(crate) struct PendingIds {
    entries: Vec<Entry>,
    /// The IDs for which this process has written a pending entry since their last revocation.
    pub written_ids: BTreeSet<IdPrefix>,
    /// The ends of the log and of the snapshot at the latest search for obsolete entries.
    pruned_at: Option<(LogPosition, LogPosition)>,
    /// Whether the next new writes replace the file, which may have a bad sector.
    has_failed: bool,
}

fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut content = Vec::with_capacity(entries.len() * ENTRY_BYTES);
    for entry in entries {
        content.put_slice(&entry.id.0);
        content.put_u32_le(entry.log_end.0);
        content.put_u32_le(entry.log_end.1 as u32);
        content.put_u32_le(entry.state.encode());
        content.put_u32_le(crc32fast::hash(&content[content.len() - FIELD_BYTES..]));
    }
    content
}

fn decode_entry(bytes: &[u8; ENTRY_BYTES]) -> Option<Entry> {
    let (mut fields, checksum) = bytes.split_at(FIELD_BYTES);
    (checksum == crc32fast::hash(fields).to_le_bytes()).then(|| Entry {
        id: IdPrefix(fields.get_u128().to_be_bytes()),
        log_end: (fields.get_u32_le(), fields.get_u32_le().into()),
        state: State::decode(fields.get_u32_le()),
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

/// Returns the file, which is not synced.
fn append_entries(file_system: &dyn FileSystem, entries: &[Entry]) -> io::Result<Arc<dyn File>> {
    let file = open_or_create_file(file_system, PENDING_IDS_NAME)?;
    let offset = file.get_length()?.next_multiple_of(ENTRY_BYTES as u64);
    if offset == 0 {
        file_system.sync_directory()?;
    }
    file.write_all_at(&encode_entries(entries), offset)?;
    Ok(file)
}

fn replace_entries(file_system: &dyn FileSystem, entries: &[Entry]) -> io::Result<()> {
    replace_file(file_system, PENDING_IDS_NAME, |file| {
        file.write_all_at(&encode_entries(entries), 0)
    })
}

impl PendingIds {
    /// Blocks until the `ids` of the new writes in the commit that ends at `log_end` are durable. As for
    /// `log.end`, a lack of space is no error.
    pub fn persist_new_writes(
        &mut self,
        file_system: &dyn FileSystem,
        ids: Vec<IdPrefix>,
        log_end: LogPosition,
    ) -> io::Result<()> {
        let (state, first_index) = (State::Pending, self.entries.len());
        (self.entries).extend(ids.iter().map(|&id| Entry { id, log_end, state }));
        let result = match self.has_failed {
            true => replace_entries(file_system, &self.entries),
            false => append_entries(file_system, &self.entries[first_index..])
                .and_then(|file| file.sync_data()),
        };
        if result.as_ref().is_err_and(is_space_error) {
            return Ok(());
        }
        self.has_failed = result.is_err();
        result.map(|()| self.written_ids.extend(ids))
    }

    /// Reads the file, and adds the writes and the revocations that the replayed `catalog` lacks.
    pub fn recover_writes(file_system: &dyn FileSystem, catalog: &mut Catalog) -> Self {
        let mut entries = read_entries(file_system)
            .inspect_err(|error| tracing::warn!(%error, "{PENDING_IDS_NAME} is unreadable"))
            .unwrap_or_default();
        let latest_entries = BTreeMap::from_iter(entries.iter().map(|entry| (entry.id, *entry)));
        for Entry { id, log_end, state } in latest_entries.into_values() {
            let is_revoked = (catalog.get_receipt_location(&id))
                .map_or(state == State::Resubmitted, |it| it.position() < log_end);
            if is_revoked
                && state.get_save_time().is_none()
                && catalog.revocations.ids.get(&id).is_none()
            {
                catalog.apply_revocation(&[id], 0);
                catalog.damage.event_count += 1;
            }
            catalog.add_missing_write(id, state.get_save_time());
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
    /// Blocks until those of `ids` that are in the outbox have a second durable copy, even if their
    /// append has not stored one. A failure is only logged, because the write itself is durable.
    pub fn persist_pending_ids(&self, ids: &[IdPrefix]) {
        // The writer's lock excludes a partly applied commit.
        let writer = self.writer.lock();
        let pending_ids = self.pending_ids.lock();
        let entries = {
            let catalog = self.catalog.read();
            let log_end = catalog.files.get_end_position();
            let ids = ids.iter().filter(|id| {
                catalog.outbox.get(id).is_some() && catalog.former_save_times.get(id).is_none()
            });
            Vec::from_iter(ids.map(|&id| {
                let state = match catalog.revocations.ids.get(&id) {
                    Some(()) => State::Resubmitted,
                    None => State::Pending,
                };
                Entry { id, log_end, state }
            }))
        };
        drop(writer);
        self.append_id_entries(pending_ids, entries);
    }

    /// Like [`Self::persist_pending_ids`], for those of `ids` that have a receipt. One damaged page can
    /// hold both a record and its receipt.
    pub fn persist_saved_ids<'a>(&self, ids: impl Iterator<Item = &'a IdPrefix>) {
        let pending_ids = self.pending_ids.lock();
        let catalog = self.catalog.read();
        let log_end = catalog.files.get_end_position();
        let entries = Vec::from_iter(ids.filter_map(|&id| {
            let state = State::Saved(catalog.receipts.get(&id)?.saved_at);
            Some(Entry { id, log_end, state })
        }));
        drop(catalog);
        self.append_id_entries(pending_ids, entries);
    }

    fn append_id_entries(&self, mut pending_ids: MutexGuard<PendingIds>, mut entries: Vec<Entry>) {
        if entries.is_empty() {
            return;
        }
        let is_pending = |entry: &Entry| entry.state.get_save_time().is_none();
        // A repeated submission still syncs, because the first one's fsync may be running.
        entries.retain(|entry| !(is_pending(entry) && pending_ids.written_ids.contains(&entry.id)));
        let file_system = &*self.log_files.file_system;
        let result = self.retry_with_reserve(|| Ok(append_entries(file_system, &entries)?));
        if result.is_ok() {
            let pending_entries = entries.iter().filter(|entry| is_pending(entry));
            (pending_ids.written_ids).extend(pending_entries.map(|entry| entry.id));
            pending_ids.entries.extend(entries);
        }
        // Concurrent requests do not wait for each other's fsync.
        drop(pending_ids);
        if let Err(error) = result.and_then(|file| Ok(file.sync_data()?)) {
            tracing::warn!(%error, "{PENDING_IDS_NAME} was not written");
        }
    }

    /// Removes the entries that a receipt outdates or that precede `snapshot_end`, once they exceed an eighth of all.
    pub(crate) fn prune_pending_ids(&self, snapshot_end: LogPosition) -> io::Result<()> {
        let mut pending_ids = self.pending_ids.lock();
        let catalog = self.catalog.read();
        let positions = Some((catalog.files.get_end_position(), snapshot_end));
        if pending_ids.entries.is_empty() || pending_ids.pruned_at == positions {
            return Ok(());
        }
        let receipts = catalog.receipts.clone();
        drop(catalog);
        let required_entries = pending_ids.entries.iter().filter(|entry| {
            entry.log_end > snapshot_end
                && (entry.state.get_save_time().is_some() || receipts.get(&entry.id).is_none())
        });
        if 8 * required_entries.clone().count() < 7 * pending_ids.entries.len() {
            let entries = Vec::from_iter(required_entries.copied());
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
