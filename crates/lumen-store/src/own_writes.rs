//! What the store knows about its own records after damage.
//!
//! A write is saved only while it has an intact receipt, and pending while its record is intact. With
//! neither it is lost. `log.end` counts the writes and the revocations, and recovery assumes the worst of
//! any that it does not find: see [`Catalog::check_write_counts`].

use lumen_core::{IdPrefix, Timestamp};

use crate::catalog::Catalog;
use crate::id_map::IdMap;
use crate::log_end::LogEnd;
use crate::{Store, StoreError};

/// A receipt with this `saved_at` revokes the earlier receipts of its IDs.
pub(crate) const REVOCATION_TIME: Timestamp = Timestamp::MIN;
/// What a loss of unknown size, which may be zero, adds to the counts of [`LostWrites`]. It exceeds the
/// writes of any store, so the remainder of a count is the number of certain losses.
const UNKNOWN_LOSS_COUNT: u64 = 1 << 32;

/// The own records that damage has removed, and that have no receipt.
#[derive(Clone, Default)]
pub(crate) struct LostWrites {
    /// Those that have not returned.
    pub ids: IdMap<()>,
    /// The subset of `ids` that the operator has dismissed.
    pub dismissed_ids: IdMap<()>,
    /// Those whose IDs are unknown, until they are dismissed.
    pub unidentified_count: u64,
    /// Increases with every loss.
    pub total_count: u64,
}

impl LostWrites {
    pub fn insert_id(&mut self, id: IdPrefix) {
        self.ids.insert(id, ());
        self.total_count += 1;
    }

    pub fn remove_id(&mut self, id: &IdPrefix) {
        self.ids.remove(id);
        self.dismissed_ids.remove(id);
    }
}

/// The saved records that a resubmission has returned to the outbox.
#[derive(Clone, Default)]
pub(crate) struct Revocations {
    /// Those that are not saved again.
    pub ids: IdMap<()>,
    /// The number of insertions into `ids`.
    pub total_count: u64,
}

impl Catalog {
    /// The IDs of the own records, missing ones included.
    pub fn iter_known_writes(&self) -> impl Iterator<Item = IdPrefix> {
        let unsaved = (self.outbox.iter_after(None)).chain(self.lost_writes.ids.iter_after(None));
        (self.receipts.iter_after(None).map(|(id, _)| id)).chain(unsaved.map(|(id, ())| id))
    }

    pub fn count_known_writes(&self) -> u64 {
        (self.outbox.len() + self.receipts.len() + self.lost_writes.ids.len()) as u64
    }

    /// The number of own records, missing and unidentified ones included.
    pub fn get_write_count(&self) -> u64 {
        self.count_known_writes() + self.lost_writes.unidentified_count
    }

    /// Adds an own record that is known from another source than the log, unless the catalog has it.
    pub fn add_lost_write(&mut self, id: IdPrefix) {
        if !self.is_known_write(&id) {
            self.lost_writes.insert_id(id);
            self.damage.event_count += 1;
        }
    }

    /// Compares the recovered catalog with the counts in `stored_end`, which is `None` if a damaged log
    /// has no `log.end`. The writes that the catalog lacks become unidentified losses. If it lacks a
    /// revocation, any receipt may be revoked, so all are.
    pub fn check_write_counts(&mut self, stored_end: Option<LogEnd>, can_have_revocations: bool) {
        let loss_count = stored_end.map_or(UNKNOWN_LOSS_COUNT, |end| {
            end.write_count.saturating_sub(self.get_write_count())
        });
        self.lost_writes.unidentified_count += loss_count;
        self.lost_writes.total_count += loss_count;
        self.damage.event_count += u64::from(loss_count > 0);
        if can_have_revocations
            && stored_end.is_none_or(|end| end.revocation_count > self.revocations.total_count)
        {
            let ids = Vec::from_iter(self.receipts.iter_after(None).map(|(id, _)| id));
            tracing::warn!(
                record_count = ids.len(),
                "damage may have destroyed a pending resubmission, so all writes are saved again"
            );
            self.apply_revocation(&ids, 0);
            ids.into_iter().for_each(|id| self.add_lost_write(id));
            let expected_count = stored_end.map_or(0, |end| end.revocation_count);
            self.revocations.total_count = self.revocations.total_count.max(expected_count);
            self.damage.event_count += 1;
        }
    }
}

impl Store {
    /// The own records that retractions have removed.
    pub fn get_withdrawn_write_count(&self) -> u64 {
        self.catalog.read().withdrawn_write_count
    }

    /// Blocks until durable. Returns saved own records to the outbox. Ignores other IDs.
    pub fn revoke_receipts(&self, mut ids: Vec<IdPrefix>) -> Result<(), StoreError> {
        let catalog = self.catalog.read();
        ids.retain(|id| catalog.receipts.get(id).is_some());
        drop(catalog);
        if ids.is_empty() {
            return Ok(());
        }
        self.mark_saved(&[(ids, Vec::new())], REVOCATION_TIME)?;
        self.writer.lock().sync_log_end(&self.catalog)
    }

    /// Whether the own record has a receipt, or had one until a resubmission.
    pub fn was_write_saved(&self, id: &IdPrefix) -> bool {
        let catalog = self.catalog.read();
        catalog.receipts.get(id).is_some() || catalog.revocations.ids.get(id).is_some()
    }

    /// Whether `id` is an own record, or was one until damage or a retraction removed it.
    pub fn is_known_write(&self, id: &IdPrefix) -> bool {
        self.catalog.read().is_known_write(id)
    }

    /// Whether the record is indexed as an own record.
    pub fn is_own_record(&self, id: &IdPrefix) -> bool {
        self.catalog.read().is_own_record(id)
    }

    /// Whether `id` is a write that has neither an intact record nor an intact receipt. The network may
    /// still have the record.
    pub fn is_write_lost(&self, id: &IdPrefix) -> bool {
        self.catalog.read().lost_writes.ids.get(id).is_some()
    }

    /// Whether `id` is a lost write that [`Self::dismiss_lost_writes`] has dismissed.
    pub fn is_write_dismissed(&self, id: &IdPrefix) -> bool {
        (self.catalog.read().lost_writes.dismissed_ids.get(id)).is_some()
    }

    /// Whether damage may have destroyed writes with their IDs, so that any ID may be that of a write.
    pub fn has_unidentified_writes(&self) -> bool {
        self.catalog.read().lost_writes.unidentified_count > 0
    }

    /// The number of lost writes that have neither returned nor been dismissed.
    pub fn get_lost_write_count(&self) -> u64 {
        let lost_writes = &self.catalog.read().lost_writes;
        (lost_writes.ids.len() - lost_writes.dismissed_ids.len()) as u64
            + lost_writes.unidentified_count % UNKNOWN_LOSS_COUNT
    }

    /// Whether damage has destroyed the count of the writes too, so that it is unknown if any is lost.
    pub fn has_uncounted_loss(&self) -> bool {
        self.catalog.read().lost_writes.unidentified_count >= UNKNOWN_LOSS_COUNT
    }

    /// Increases by at least the size of each loss of writes, and lasts across `open`.
    pub fn get_write_loss_count(&self) -> u64 {
        self.catalog.read().lost_writes.total_count
    }

    /// Blocks until durable. Resets [`Self::get_lost_write_count`], and forgets the unidentified writes.
    pub fn dismiss_lost_writes(&self) -> Result<(), StoreError> {
        let mut writer = self.lock_writer();
        let mut catalog = self.catalog.write();
        catalog.lost_writes.dismissed_ids = catalog.lost_writes.ids.clone();
        catalog.lost_writes.unidentified_count = 0;
        drop(catalog);
        writer.sync_log_end(&self.catalog)?;
        drop(writer);
        self.write_snapshot()
    }

    /// Blocks for a scan of the receipts. The own records, saved or not, that damage has removed,
    /// in ID order. Each is an own record again once it is appended with any origin.
    pub fn list_missing_own_records(&self) -> Vec<IdPrefix> {
        let catalog = self.catalog.read().clone();
        let ids = catalog.iter_known_writes();
        let mut missing_ids = Vec::from_iter(
            ids.filter(|id| !catalog.is_own_record(id) && !catalog.is_write_withdrawn(id)),
        );
        missing_ids.sort_unstable();
        missing_ids
    }
}
