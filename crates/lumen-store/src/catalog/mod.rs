//! The in-memory state that derives from the log: index, outbox, receipts and space accounting.

mod damage;
mod file_table;
mod unreadable;

use std::sync::Arc;

use lumen_core::{IdPrefix, RETRACTION_BYTES, Record, Timestamp};
use lumen_sync::IndexEntry;
use serde::{Deserialize, Serialize};

pub(crate) use self::damage::Damage;
pub(crate) use self::file_table::{FileState, FileTable};
pub(crate) use self::unreadable::UnreadableGaps;
use crate::Origin;
use crate::address_log::AddressLog;
use crate::author_tag::compute_author_tag;
use crate::frame::{ControlEntry, LogEntry, LogFrame};
use crate::id_map::IdMap;
use crate::location::Location;
use crate::own_writes::{LostWrites, REVOCATION_TIME, Revocations};
use crate::parallel::{MIN_PARALLEL_ENTRY_COUNT, get_thread_count, map_in_parallel};
use crate::sharded_index::ShardedIndex;
use crate::withdrawal::WITHDRAWAL_TIME;

/// Replay inserts records in batches of this size, or of a fraction of the index if that is larger.
/// Larger batches insert faster, and take more memory.
const MIN_STAGED_ENTRY_COUNT: usize = 1 << 17;
const STAGED_ENTRY_DIVISOR: usize = 16;

/// The newest receipt of a saved own record.
#[derive(Clone, Copy)]
pub(crate) struct ReceiptEntry {
    pub location: Location,
    pub saved_at: Timestamp,
}

/// Sums over the indexed records.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RecordTotals {
    pub record_bytes: u64,
    pub own_record_count: u64,
    pub own_record_bytes: u64,
}

impl RecordTotals {
    /// Adds the record at `location` if `sign` is 1, and subtracts it if `sign` is -1.
    fn add_record(&mut self, location: Location, sign: i64) {
        let bytes = sign * location.content_bytes() as i64;
        self.record_bytes = self.record_bytes.saturating_add_signed(bytes);
        if location.origin() == Origin::Own {
            self.own_record_count = self.own_record_count.saturating_add_signed(sign);
            self.own_record_bytes = self.own_record_bytes.saturating_add_signed(bytes);
        }
    }
}

/// The result of applying durable frames in log order.
#[derive(Default)]
pub(crate) struct Catalog {
    /// Only the insertion of an absent replica changes it without the catalog's lock.
    pub index: Arc<ShardedIndex>,
    /// The indexed own records without a receipt.
    pub outbox: IdMap<()>,
    /// An entry outlives damage to its record, so the record is an own record when it returns.
    pub receipts: IdMap<ReceiptEntry>,
    /// The number of `receipts` that mark a withdrawal. Not part of a snapshot.
    pub withdrawn_write_count: u64,
    pub lost_writes: LostWrites,
    pub revocations: Revocations,
    pub files: FileTable,
    pub totals: RecordTotals,
    /// Not part of a snapshot.
    pub damage: Damage,
    /// The highest quota since replicas last left the author's share free. Not part of a snapshot.
    pub admission_quota_bytes: u64,
    /// The file number and offset after the last tombstone that a restore has left over. Earlier
    /// tombstones are neither replayed nor copied. Not part of a snapshot.
    pub min_tombstone_position: (u32, u64),
    /// The file that the synced `log.end` names, if there is one. Not part of a snapshot.
    pub log_end_file_number: Option<u32>,
    /// The length of `tail.ids`. Not part of a snapshot.
    pub tail_id_bytes: u64,
    /// Why the latest commit failed, unless it lacked space. Not part of a snapshot.
    pub write_error: Option<String>,
    /// The record, tombstone and receipt IDs applied by this process.
    pub applied_id_count: u64,
    /// The frame bytes applied by this process.
    pub applied_bytes: u64,
    /// The new entries that may be retractions, since the snapshot that `open` has loaded.
    pub retraction_log: AddressLog,
    /// The own records that were saved or have entered the index since then.
    pub write_log: AddressLog,
    /// Applied records that are not indexed yet. Empty while the catalog is unlocked.
    staged_entries: Vec<IndexEntry>,
}

impl Clone for Catalog {
    /// A copy-on-write snapshot, with an index of its own.
    fn clone(&self) -> Self {
        Self {
            index: Arc::new(self.index.get_snapshot().into()),
            outbox: self.outbox.clone(),
            receipts: self.receipts.clone(),
            lost_writes: self.lost_writes.clone(),
            revocations: self.revocations.clone(),
            files: self.files.clone(),
            damage: self.damage.clone(),
            write_error: self.write_error.clone(),
            retraction_log: self.retraction_log.clone(),
            write_log: self.write_log.clone(),
            staged_entries: self.staged_entries.clone(),
            ..*self
        }
    }
}

/// `None` unless `frame` holds a record.
pub(crate) fn create_index_entry(file_number: u32, frame: &LogFrame) -> Option<IndexEntry> {
    let LogEntry::Record { id, origin, bytes } = &frame.entry else {
        return None;
    };
    Some(IndexEntry {
        id: *id,
        timestamp: Record::read_timestamp(bytes)?,
        location: Location::new(file_number, frame.offset, bytes.len() as u64, *origin).0,
        author_tag: compute_author_tag(&Record::read_author(bytes)?, id),
    })
}

/// Sorts by ID, and the entries of one ID in log order.
pub(crate) fn sort_entries(entries: &mut [IndexEntry]) {
    let get_key = |entry: &IndexEntry| (entry.id.to_u128(), entry.location);
    if entries.len() < MIN_PARALLEL_ENTRY_COUNT {
        return entries.sort_unstable_by_key(get_key);
    }
    let part_length = entries.len().div_ceil(get_thread_count());
    for start in (part_length..entries.len()).step_by(part_length) {
        entries[start - part_length..].select_nth_unstable_by_key(part_length, get_key);
    }
    let parts = entries.chunks_mut(part_length);
    map_in_parallel(parts, |part| part.sort_unstable_by_key(get_key));
}

impl Catalog {
    /// See [`Store::get_log_end`](crate::Store::get_log_end). Later files do not count, because they
    /// remain when a backup is copied over the directory.
    pub fn get_log_end(&self) -> (u32, u64) {
        match self.log_end_file_number {
            Some(file_number) => (file_number, self.files.get_length(file_number)),
            None => self.files.get_end_position(),
        }
    }

    pub fn get_location(&self, id: &IdPrefix) -> Option<Location> {
        self.index.get(id).as_ref().map(Location::from_entry)
    }

    pub fn get_locations(&self, ids: &[IdPrefix]) -> impl Iterator<Item = Option<Location>> {
        let entries = self.index.get_batch(ids).into_iter();
        entries.map(|entry| entry.as_ref().map(Location::from_entry))
    }

    pub fn is_own_record(&self, id: &IdPrefix) -> bool {
        self.get_location(id).map(Location::origin) == Some(Origin::Own)
    }

    /// Whether `id` is an own record that is indexed, or that damage has removed.
    pub fn is_known_write(&self, id: &IdPrefix) -> bool {
        self.is_own_record(id)
            || self.receipts.get(id).is_some()
            || self.lost_writes.ids.get(id).is_some()
    }

    pub fn get_receipt_location(&self, id: &IdPrefix) -> Option<Location> {
        self.receipts.get(id).map(|receipt| receipt.location)
    }

    /// Applies one frame. Records take effect at the next [`Catalog::index_staged_records`].
    pub fn apply_frame(&mut self, file_number: u32, frame: &LogFrame) {
        let LogEntry::Control(control) = &frame.entry else {
            let entry = create_index_entry(file_number, frame);
            return self.stage_records(entry.as_slice(), frame.length);
        };
        self.applied_bytes += frame.length;
        match control {
            ControlEntry::Tombstones {
                file_number: target_file_number,
                records,
            } => {
                // Erased frames would split replay into small batches. A later entry removes a staged copy.
                if (*target_file_number, records.first().map(|it| it.1))
                    != (file_number, Some(frame.offset))
                {
                    self.index_staged_records();
                }
                self.apply_tombstones(*target_file_number, records);
                self.files
                    .add_tombstone_bytes(file_number, *target_file_number, frame.length);
            }
            ControlEntry::Receipt { ids, saved_at, .. } => {
                let location = Location::new(file_number, frame.offset, frame.length, Origin::Own);
                if *saved_at == REVOCATION_TIME {
                    return self.apply_revocation(ids, frame.length);
                }
                self.apply_receipt(
                    ids,
                    ReceiptEntry {
                        location,
                        saved_at: *saved_at,
                    },
                );
            }
            ControlEntry::FileRemoved {
                file_number: removed_file_number,
            } => {
                self.index_staged_records();
                self.remove_file(*removed_file_number);
                self.files.add_garbage(file_number, frame.length);
            }
            ControlEntry::FileHeader { .. }
            | ControlEntry::Commit
            | ControlEntry::CommitAfterTornWrite => {
                self.files.add_garbage(file_number, frame.length);
            }
        }
    }

    /// Like [`Catalog::apply_frame`], for record frames of `frame_bytes` in all.
    pub fn stage_records(&mut self, entries: &[IndexEntry], frame_bytes: u64) {
        self.applied_bytes += frame_bytes;
        self.staged_entries.extend_from_slice(entries);
        let batch_length = MIN_STAGED_ENTRY_COUNT.max(self.index.len() / STAGED_ENTRY_DIVISOR);
        // An empty index is built faster from all entries at once.
        if self.staged_entries.len() >= batch_length && self.index.len() > 0 {
            self.index_staged_records();
        }
    }

    /// Applies a replica that the index lacks, except that the caller must index it.
    pub fn account_for_replica(&mut self, entry: &IndexEntry) {
        let location = Location::from_entry(entry);
        self.applied_bytes += location.record_frame_bytes();
        self.applied_id_count += 1;
        self.account_for_record(entry.id, location, None);
    }

    /// Inserts the records of the preceding [`Catalog::apply_frame`] calls as one batch.
    pub fn index_staged_records(&mut self) {
        let mut entries = std::mem::take(&mut self.staged_entries);
        sort_entries(&mut entries);
        self.applied_id_count += entries.len() as u64;
        let is_bulk_load = entries.len() >= MIN_STAGED_ENTRY_COUNT
            && self.index.len() == 0
            && Arc::get_mut(&mut self.index).is_some();
        let inserted = if is_bulk_load { &[] } else { &entries[..] };
        let mut replaced = self.index.insert_batch(inserted).into_iter().peekable();
        for same_id in entries.chunk_by(|left, right| left.id == right.id) {
            let replaced_entry = replaced.next_if(|entry| entry.id == same_id[0].id);
            let mut previous = replaced_entry.as_ref().map(Location::from_entry);
            for entry in same_id {
                let location = Location::from_entry(entry);
                self.account_for_record(entry.id, location, previous.replace(location));
            }
        }
        if is_bulk_load {
            self.index = Arc::new(ShardedIndex::from_sorted_entries(entries));
        }
    }

    /// Updates everything but the index for a record that replaces `previous`.
    fn account_for_record(&mut self, id: IdPrefix, location: Location, previous: Option<Location>) {
        if let Some(previous) = previous {
            self.release_record(&id, previous);
            // The erasure of a later frame would be a tombstone of this one.
            if location.origin() == Origin::Replica || previous.position() > location.position() {
                self.files.mark_stale(previous.file_number());
            } else if previous != location {
                self.files.add_obsolete_record(previous);
            }
        } else {
            if RETRACTION_BYTES.contains(&(location.content_bytes() as usize)) {
                self.retraction_log.add_address(id.address());
            }
            if location.origin() == Origin::Own {
                self.write_log.add_address(id.address());
            }
        }
        // The store has accepted the record, so it has no retraction by the author.
        if location.origin() == Origin::Own && self.is_write_withdrawn(&id) {
            self.remove_receipt(&id, 0);
        }
        if location.origin() == Origin::Own && self.receipts.get(&id).is_none() {
            self.outbox.insert(id, ());
            self.lost_writes.remove_id(&id);
        }
        self.totals.add_record(location, 1);
        self.files.add_reference(location.file_number());
    }

    fn release_record(&mut self, id: &IdPrefix, location: Location) {
        self.outbox.remove(id);
        self.totals.add_record(location, -1);
        self.files
            .release_reference(location.file_number(), location.record_frame_bytes());
    }

    fn remove_records(&mut self, ids: &[IdPrefix]) -> Vec<IndexEntry> {
        let entries = self.index.remove_batch(ids);
        for entry in &entries {
            self.release_record(&entry.id, Location::from_entry(entry));
        }
        entries
    }

    fn remove_obsolete_records(&mut self, ids: &[IdPrefix]) {
        for entry in self.remove_records(ids) {
            self.files.add_obsolete_record(Location::from_entry(&entry));
        }
    }

    fn remove_receipt(&mut self, id: &IdPrefix, garbage_bytes: u64) {
        if let Some(receipt) = self.receipts.remove(id) {
            (self.files).release_reference(receipt.location.file_number(), garbage_bytes);
            let withdrawn_count = u64::from(receipt.saved_at == WITHDRAWAL_TIME);
            self.withdrawn_write_count = self.withdrawn_write_count.saturating_sub(withdrawn_count);
        }
    }

    /// Ignores the staged records.
    pub fn apply_tombstones(&mut self, file_number: u32, records: &[(IdPrefix, u64)]) {
        self.applied_id_count += records.len() as u64;
        let is_deleted = |(id, offset): &&(IdPrefix, u64)| {
            self.get_location(id)
                .is_some_and(|location| location.position() <= (file_number, *offset))
        };
        let ids: Vec<_> = records
            .iter()
            .filter(is_deleted)
            .map(|(id, _)| *id)
            .collect();
        self.remove_obsolete_records(&ids);
    }

    /// Compaction can move a record past its receipt, so the records need not be indexed yet.
    fn apply_receipt(&mut self, ids: &[IdPrefix], receipt: ReceiptEntry) {
        self.applied_id_count += ids.len() as u64;
        let is_withdrawal = receipt.saved_at == WITHDRAWAL_TIME;
        if is_withdrawal {
            self.index_staged_records();
            self.remove_obsolete_records(ids);
        }
        for id in ids {
            // A save can finish after the withdrawal.
            if !is_withdrawal && self.is_write_withdrawn(id) {
                continue;
            }
            self.outbox.remove(id);
            self.lost_writes.remove_id(id);
            self.revocations.ids.remove(id);
            self.files.add_reference(receipt.location.file_number());
            // The ID count of the previous frame is unknown; the new frame's share estimates it.
            self.remove_receipt(id, receipt.location.content_bytes() / ids.len() as u64);
            self.receipts.insert(*id, receipt);
            self.write_log.add_address(id.address());
            self.withdrawn_write_count += u64::from(is_withdrawal);
        }
    }

    /// A record that is not indexed yet enters the outbox when it is.
    pub fn apply_revocation(&mut self, ids: &[IdPrefix], frame_bytes: u64) {
        self.applied_id_count += ids.len() as u64;
        for id in ids {
            if self.is_write_withdrawn(id) {
                continue;
            }
            self.remove_receipt(id, frame_bytes / ids.len() as u64);
            let is_new = self.revocations.ids.insert(*id, ()).is_none();
            self.revocations.total_count += u64::from(is_new);
            if self.is_own_record(id) {
                self.outbox.insert(*id, ());
            }
        }
    }

    /// Forgets a file. Any record or receipt that is still located in it is lost.
    pub fn remove_file(&mut self, file_number: u32) {
        if self
            .files
            .get(file_number)
            .is_some_and(|file| file.reference_count > 0)
        {
            self.discard_file_tail(file_number, 0);
        }
        self.files.remove(file_number);
    }
}
