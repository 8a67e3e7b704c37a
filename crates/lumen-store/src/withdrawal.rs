//! Keeps withdrawn records out of the index.
//!
//! A retraction is an ordinary entry at its target's address, so the index finds it by address and size.
//! It is durable and indexed before its target is removed, so every snapshot has one of the two.

use std::collections::BTreeMap;

use lumen_core::{
    AddressRange, IdPrefix, RETRACTION_BYTES, Record, RecordId, Timestamp, VerifiedRecord,
};
use lumen_sync::IndexEntry;

use crate::catalog::Catalog;
use crate::frame::LogEntry;
use crate::reads::{MAX_MERGED_GAP_BYTES, read_indexed_records};
use crate::{Origin, Store, StoreError};

/// A receipt with this `saved_at` removes own records. They remain known writes.
pub(crate) const WITHDRAWAL_TIME: Timestamp = Timestamp(Timestamp::MIN.0 + 1);
/// Bounds the memory of a search of the whole index.
const MAX_RETRACTIONS_PER_COMMIT: usize = 4096;

/// Whether `entry` may be a retraction. Few other records have such a size.
fn has_retraction_size(entry: &IndexEntry) -> bool {
    RETRACTION_BYTES.contains(&Store::get_size_bound(entry))
}

/// Retractions by the IDs of their targets.
#[derive(Default)]
pub struct RetractionSet(BTreeMap<RecordId, Vec<Record>>);

/// Ignores the records that are not retractions.
impl<'a> FromIterator<&'a Record> for RetractionSet {
    fn from_iter<T: IntoIterator<Item = &'a Record>>(records: T) -> Self {
        let mut set = Self::default();
        for record in records {
            if let Some(retraction) = record.retraction() {
                (set.0.entry(retraction.target).or_default()).push(record.clone());
            }
        }
        set
    }
}

impl RetractionSet {
    /// A retraction that withdraws `target`.
    pub fn find_retraction(&self, target: &Record) -> Option<&Record> {
        let retractions = self.0.get(&target.id())?;
        retractions.iter().find(|it| it.withdraws(target))
    }
}

impl Catalog {
    pub fn count_withdrawn_writes(&mut self) {
        let receipts = self.receipts.iter_after(None);
        let withdrawals = receipts.filter(|(_, receipt)| receipt.saved_at == WITHDRAWAL_TIME);
        self.withdrawn_write_count = withdrawals.count() as u64;
    }

    pub fn is_write_withdrawn(&self, id: &IdPrefix) -> bool {
        (self.receipts.get(id)).is_some_and(|receipt| receipt.saved_at == WITHDRAWAL_TIME)
    }
}

impl Store {
    /// Whether the index lacks `id`, and then has an entry that may be its retraction.
    pub fn may_be_withdrawn(&self, id: &IdPrefix) -> bool {
        !self.contains_record(id) && !self.list_candidates([*id]).is_empty()
    }

    /// Whether `id` is an own record that a retraction has removed.
    pub fn is_write_withdrawn(&self, id: &IdPrefix) -> bool {
        self.catalog.read().is_write_withdrawn(id)
    }

    /// Blocks. The stored retractions of `id` by any key, in ID order.
    pub fn read_retractions(&self, id: &RecordId) -> Result<Vec<Record>, StoreError> {
        let mut records = self.read_by_ids(self.list_candidates([id.prefix()]))?;
        records.retain(|record| record.retraction().is_some_and(|it| it.target == *id));
        records.sort_unstable_by_key(Record::id);
        Ok(records)
    }

    /// The IDs of the entries that may be retractions of `ids`.
    pub(crate) fn list_candidates(&self, ids: impl IntoIterator<Item = IdPrefix>) -> Vec<IdPrefix> {
        let addresses = ids.into_iter().map(|id| id.address()).collect();
        let entries = self.index.list_entries_at(addresses).into_iter();
        (entries.filter(has_retraction_size).map(|entry| entry.id)).collect()
    }

    pub(crate) fn read_by_ids(&self, ids: Vec<IdPrefix>) -> std::io::Result<Vec<Record>> {
        read_indexed_records(&self.log_files, &self.catalog, ids, MAX_MERGED_GAP_BYTES)
    }

    /// Blocks. For each of `records`, a retraction that withdraws it, from the store or from `records`.
    pub fn find_retractions(
        &self,
        records: &[VerifiedRecord],
    ) -> Result<Vec<Option<Record>>, StoreError> {
        let targets = records.iter().filter(|it| it.retraction().is_none());
        let stored = self.read_by_ids(self.list_candidates(targets.map(|it| it.id().prefix())))?;
        let set = RetractionSet::from_iter(stored.iter().chain(records.iter().map(|it| &**it)));
        Ok(Vec::from_iter(
            records.iter().map(|it| set.find_retraction(it).cloned()),
        ))
    }

    /// Blocks until durable. Removes the records that the indexed `retractions` withdraw.
    pub(crate) fn remove_targets(&self, retractions: &RetractionSet) -> Result<(), StoreError> {
        if retractions.0.is_empty() {
            return Ok(());
        }
        let target_ids = Vec::from_iter(retractions.0.keys().map(RecordId::prefix));
        let (mut ids, mut own_ids, mut adopted) = (Vec::new(), Vec::new(), Vec::new());
        for target in self.read_by_ids(target_ids)? {
            let Some(retraction) = retractions.find_retraction(&target) else {
                continue;
            };
            let (target_id, id) = (target.id().prefix(), retraction.id().prefix());
            if !self.is_own_record(&target_id) {
                ids.push(target_id);
                continue;
            }
            own_ids.push(target_id);
            // The author keeps the retraction, also if another peer has published it.
            adopted.extend((!self.is_own_record(&id)).then(|| LogEntry::Record {
                id,
                origin: Origin::Own,
                bytes: retraction.bytes().clone(),
            }));
        }
        if !adopted.is_empty() {
            let commit =
                || Ok((self.lock_writer()).commit_entries(adopted.clone(), &self.catalog)?);
            self.retry_with_reserve(commit)?;
        }
        self.mark_withdrawn(own_ids)?;
        self.delete_records(&ids).map(drop)
    }

    /// Blocks until durable. Removes own records, and ends the search for those that damage has removed.
    pub fn mark_withdrawn(&self, ids: Vec<IdPrefix>) -> Result<(), StoreError> {
        match ids.is_empty() {
            true => Ok(()),
            false => self.mark_saved(&[(ids, Vec::new())], WITHDRAWAL_TIME),
        }
    }

    /// Blocks for a scan of the index. Removes the withdrawn records that a crash, an error or a restored
    /// file has left beside their retractions.
    pub(crate) fn remove_leftover_targets(&self) -> Result<(), StoreError> {
        self.remove_targets_among(self.get_index().iter_range(AddressRange::FULL))
    }

    /// Blocks. Like [`Self::remove_leftover_targets`], for the retractions that `open` has replayed.
    pub(crate) fn remove_replayed_targets(&self) -> Result<(), StoreError> {
        match self.read_retraction_log(|log| log.list_addresses(0, AddressRange::FULL)) {
            Some(addresses) => self.remove_targets_among(self.index.list_entries_at(addresses)),
            None => self.remove_leftover_targets(),
        }
    }

    /// `entries` are in address order.
    fn remove_targets_among(
        &self,
        entries: impl IntoIterator<Item = IndexEntry>,
    ) -> Result<(), StoreError> {
        let (mut ids, mut same_address) = (Vec::new(), Vec::new());
        let mut entries = entries.into_iter().peekable();
        while let Some(entry) = entries.next() {
            same_address.push(entry);
            if (entries.peek()).is_none_or(|next| next.id.address() != entry.id.address()) {
                same_address.sort_unstable_by_key(|entry| entry.timestamp);
                let groups = same_address.chunk_by(|a, b| ({ a.timestamp }) == { b.timestamp });
                let paired = groups.filter(|group| group.len() > 1).flatten();
                ids.extend(paired.filter(|it| has_retraction_size(it)).map(|it| it.id));
                same_address.clear();
            }
        }
        (ids.chunks(MAX_RETRACTIONS_PER_COMMIT)).try_for_each(|ids| {
            self.remove_targets(&self.read_by_ids(ids.to_vec())?.iter().collect())
        })
    }
}
