//! Keeps withdrawn records out of the index.
//!
//! A retraction is an ordinary entry at its target's address, so the index finds it by address and size.
//! Its matched form is durable and indexed before its target is removed or dropped, so every snapshot has
//! one of the two.

use std::collections::{BTreeMap, BTreeSet};

use lumen_core::{
    AddressRange, IdPrefix, RETRACTION_BYTES, Record, RecordId, Subject, Timestamp, VerifiedRecord,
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

fn collect_proven_subjects<'a>(
    records: impl IntoIterator<Item = &'a Record>,
) -> foldhash::HashSet<Subject> {
    let proofs = (records.into_iter()).filter(|it| !it.is_unmatched_retraction());
    proofs.map(Record::subject).collect()
}

/// The subjects of records that are not retractions.
pub struct TargetSubjects(foldhash::HashMap<RecordId, Subject>);

impl<'a> FromIterator<&'a Record> for TargetSubjects {
    fn from_iter<T: IntoIterator<Item = &'a Record>>(records: T) -> Self {
        let targets = records.into_iter().filter(|it| it.retraction().is_none());
        Self(targets.map(|it| (it.id(), it.subject())).collect())
    }
}

impl TargetSubjects {
    /// Whether `record` is a matched retraction whose target has another author or timestamp. Only a forged
    /// backup has such a retraction.
    pub fn refutes_retraction(&self, record: &Record) -> bool {
        let subject = record.retraction().and_then(|it| self.0.get(&it.target));
        !record.is_unmatched_retraction() && subject.is_some_and(|it| *it != record.subject())
    }
}

/// Retractions by their subjects, one for each. A matched one is preferred.
#[derive(Default)]
pub struct RetractionSet(BTreeMap<Subject, Record>);

/// Ignores the records that are not retractions.
impl<'a> FromIterator<&'a Record> for RetractionSet {
    fn from_iter<T: IntoIterator<Item = &'a Record>>(records: T) -> Self {
        let mut set = Self::default();
        for record in records.into_iter().filter(|it| it.retraction().is_some()) {
            let entry = (set.0.entry(record.subject())).or_insert_with(|| record.clone());
            if entry.is_unmatched_retraction() {
                *entry = record.clone();
            }
        }
        set
    }
}

impl RetractionSet {
    /// A retraction that withdraws `target`.
    pub fn find_retraction(&self, target: &Record) -> Option<&Record> {
        (self.0.get(&target.subject())).filter(|it| it.withdraws(target))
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

    /// Whether an entry with `id` and `byte_count` may be a retraction that a full store accepts.
    pub fn may_be_exempt(&self, id: &IdPrefix, byte_count: usize) -> bool {
        RETRACTION_BYTES.contains(&byte_count)
            && !self.index.list_entries_at(vec![id.address()]).is_empty()
    }

    /// Whether `id` is an own record that a retraction has removed.
    pub fn is_write_withdrawn(&self, id: &IdPrefix) -> bool {
        self.catalog.read().is_write_withdrawn(id)
    }

    /// Blocks. Like [`Self::read_record`], but an unmatched retraction is also found as it was submitted.
    /// So the result is no proof of a match.
    pub fn read_submitted_record(&self, id: &RecordId) -> Result<Option<Record>, StoreError> {
        if let Some(record) = self.read_record(id)? {
            return Ok(Some(record));
        }
        let other_form = self.read_record(&id.to_other_form())?;
        Ok((other_form.filter(Record::is_unmatched_retraction)).map(|it| it.to_matched_form()))
    }

    /// Blocks. The stored retractions of `id` in both forms, in ID order.
    pub fn read_retractions(&self, id: &RecordId) -> Result<Vec<Record>, StoreError> {
        let mut records = self.read_by_ids(self.list_candidates([id.prefix()]))?;
        records.retain(|record| record.retraction().is_some_and(|it| it.target == *id));
        records.sort_unstable_by_key(Record::id);
        Ok(records)
    }

    /// Blocks. The subjects of the stored matched retractions of `ids`.
    pub fn find_withdrawn_subjects(
        &self,
        ids: &BTreeSet<IdPrefix>,
    ) -> Result<BTreeSet<Subject>, StoreError> {
        let records = self.read_by_ids(self.list_candidates(ids.iter().copied()))?;
        let matched = records.iter().filter(|it| !it.is_unmatched_retraction());
        let subjects = (matched.filter(|it| it.retraction().is_some())).map(Record::subject);
        Ok(subjects.filter(|it| ids.contains(&it.0.prefix())).collect())
    }

    /// The IDs of the entries that may be retractions of `ids`.
    pub fn list_candidates(&self, ids: impl IntoIterator<Item = IdPrefix>) -> Vec<IdPrefix> {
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
        Ok(self.compare_with_retractions(records)?.0)
    }

    /// Blocks. Like [`Self::find_retractions`], and also returns the stored retractions that `records` refute.
    pub(crate) fn compare_with_retractions(
        &self,
        records: &[VerifiedRecord],
    ) -> Result<(Vec<Option<Record>>, Vec<Record>), StoreError> {
        let targets = records.iter().filter(|it| it.retraction().is_none());
        if targets.clone().next().is_none() {
            return Ok((vec![None; records.len()], Vec::new()));
        }
        let mut stored =
            self.read_by_ids(self.list_candidates(targets.map(|it| it.id().prefix())))?;
        let set = RetractionSet::from_iter(stored.iter().chain(records.iter().map(|it| &**it)));
        if !stored.is_empty() {
            let subjects = TargetSubjects::from_iter(records.iter().map(|it| &**it));
            stored.retain(|it| subjects.refutes_retraction(it));
        }
        let retractions = records.iter().map(|it| set.find_retraction(it).cloned());
        Ok((retractions.collect(), stored))
    }

    /// Blocks. Converts each retraction among `records` to its unmatched form, unless its target is among
    /// them, or the store has its target or a matched retraction with its subject.
    pub fn match_retractions(&self, records: &mut [&mut VerifiedRecord]) -> Result<(), StoreError> {
        let target_ids = records
            .iter()
            .filter_map(|it| Some(it.retraction()?.target.prefix()));
        let stored = self.read_related_records(target_ids.collect(), &BTreeSet::new())?;
        let targets = records.iter().filter(|it| it.retraction().is_none());
        let subjects = collect_proven_subjects(stored.iter().chain(targets.map(|it| &***it)));
        for record in records {
            if !subjects.contains(&record.subject()) {
                **record = record.to_unmatched_form();
            }
        }
        Ok(())
    }

    /// The records with `target_ids` and their possible retractions, without `excluded_ids`.
    fn read_related_records(
        &self,
        target_ids: Vec<IdPrefix>,
        excluded_ids: &BTreeSet<IdPrefix>,
    ) -> std::io::Result<Vec<Record>> {
        let mut records = self.read_by_ids(target_ids.clone())?;
        // A retraction is indexed before its target is removed, so it is looked up second.
        let mut ids = self.list_candidates(target_ids);
        ids.retain(|id| !excluded_ids.contains(id));
        let candidates = self.read_by_ids(ids)?.into_iter();
        records.extend(candidates.filter(|it| it.retraction().is_some()));
        Ok(records)
    }

    /// Blocks until durable. `records` are indexed retractions, and targets that an append has dropped. For
    /// their subjects, stores the matched form of each retraction that has a match, and removes the targets
    /// and the retractions that they refute.
    pub(crate) fn apply_retractions(&self, mut records: Vec<Record>) -> Result<(), StoreError> {
        if records.is_empty() {
            return Ok(());
        }
        let target_ids = BTreeSet::from_iter(records.iter().map(|it| it.subject().0.prefix()));
        let known_ids = records.iter().map(|it| it.id().prefix()).collect();
        records.extend(self.read_related_records(Vec::from_iter(target_ids), &known_ids)?);
        let target_subjects = TargetSubjects::from_iter(&records);
        let refuted =
            Vec::from_iter(records.extract_if(.., |it| target_subjects.refutes_retraction(it)));
        let subjects = collect_proven_subjects(&records);
        let (mut retractions, mut targets): (Vec<_>, Vec<_>) =
            (records.into_iter()).partition(|it| it.retraction().is_some());
        retractions.retain(|it| subjects.contains(&it.subject()));
        let withdrawn_subjects =
            foldhash::HashSet::from_iter(retractions.iter().map(Record::subject));
        targets.retain(|it| withdrawn_subjects.contains(&it.subject()));
        let removed = targets.iter().chain(&refuted);
        let ids = BTreeSet::from_iter(removed.map(|it| it.id().prefix())).into_iter();
        let (own_ids, ids): (Vec<_>, Vec<_>) =
            (ids.filter(|id| self.contains_record(id))).partition(|id| self.is_own_record(id));
        self.store_matched_forms(&retractions)?;
        self.mark_withdrawn(own_ids)?;
        self.delete_records(&ids).map(drop)
    }

    /// Blocks until durable. The quota never refuses the matched forms of `retractions`, because the removal
    /// of a target depends on them.
    fn store_matched_forms(&self, retractions: &[Record]) -> Result<(), StoreError> {
        let mut missing = BTreeMap::new();
        let is_stored = |id: &IdPrefix, origin| match origin {
            Origin::Own => self.is_own_record(id),
            Origin::Replica => self.contains_record(id),
        };
        for retraction in retractions {
            let matched = match retraction.is_unmatched_retraction() {
                true => retraction.to_matched_form(),
                false => retraction.clone(),
            };
            let id = matched.id().prefix();
            // The author keeps the retraction, also if another peer has published it.
            let is_own =
                self.is_own_record(&retraction.subject().0.prefix()) || self.is_known_write(&id);
            let origin = if is_own { Origin::Own } else { Origin::Replica };
            if !is_stored(&id, origin) {
                missing.insert(id, (origin, matched.bytes().clone()));
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        let ids = Vec::from_iter(missing.keys().copied());
        let _id_guard = self.id_locks.lock_ids(&ids);
        let create_entry = |(id, (origin, bytes))| LogEntry::Record { id, origin, bytes };
        self.append_exempt_entries(&Vec::from_iter(missing.into_iter().map(create_entry)))
    }

    /// Blocks until durable. Removes own records, and ends the search for those that damage has removed.
    pub fn mark_withdrawn(&self, ids: Vec<IdPrefix>) -> Result<(), StoreError> {
        match ids.is_empty() {
            true => Ok(()),
            false => self.append_receipts(&[(ids, Vec::new())], WITHDRAWAL_TIME),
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
    pub(crate) fn remove_targets_among(
        &self,
        entries: impl IntoIterator<Item = IndexEntry>,
    ) -> Result<(), StoreError> {
        let (mut ids, mut same_address) = (Vec::new(), Vec::new());
        let mut entries = entries.into_iter().peekable();
        while let Some(entry) = entries.next() {
            same_address.push(entry);
            if (entries.peek()).is_none_or(|next| next.id.address() != entry.id.address()) {
                // A retraction in both forms counts once.
                if same_address.len() > 1 {
                    same_address.sort_unstable_by_key(|it| {
                        (it.timestamp, it.id.min(it.id.to_other_form()))
                    });
                    same_address.dedup_by(|left, right| left.id == right.id.to_other_form());
                }
                let groups = same_address.chunk_by(|a, b| ({ a.timestamp }) == { b.timestamp });
                let paired = groups.filter(|group| group.len() > 1).flatten();
                ids.extend(paired.filter(|it| has_retraction_size(it)).map(|it| it.id));
                same_address.clear();
            }
        }
        (ids.chunks(MAX_RETRACTIONS_PER_COMMIT))
            .try_for_each(|ids| self.apply_retractions(self.read_by_ids(ids.to_vec())?))
    }
}
