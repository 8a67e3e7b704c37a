//! Own records that return to the outbox, or that damage has removed.

use lumen_core::{AddressRange, IdPrefix, Timestamp};

use crate::catalog::Catalog;
use crate::id_map::IdMap;
use crate::location::Location;
use crate::{Origin, Store, StoreError};

/// A receipt with this `saved_at` revokes the earlier receipts of its IDs.
pub(crate) const REVOCATION_TIME: Timestamp = Timestamp::MIN;

/// The own records that damage has removed, and that have no receipt.
#[derive(Clone, Default)]
pub(crate) struct LostWrites {
    /// Those that have not returned.
    pub ids: IdMap<()>,
    /// The number of removals from the outbox.
    pub total_count: u64,
    /// The `saved_at` of those `ids` that were saved, and whose receipt is damaged too.
    pub save_times: IdMap<Timestamp>,
    /// The number of records that have returned from unreadable gaps without being in `ids`.
    pub unidentified_return_count: u64,
}

impl LostWrites {
    /// Returns the entry of `save_times`.
    pub fn remove_id(&mut self, id: &IdPrefix) -> Option<Timestamp> {
        self.ids.remove(id)?;
        self.save_times.remove(id)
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
    /// The number of own records, missing ones included.
    pub fn get_write_count(&self) -> u64 {
        (self.outbox.len() + self.receipts.len() + self.lost_writes.ids.len()) as u64
    }

    /// Whether the write has a receipt that is not revoked. The receipt may be damaged.
    pub fn has_save_time(&self, id: &IdPrefix) -> bool {
        self.receipts.get(id).is_some()
            || self.former_save_times.get(id).is_some()
            || self.lost_writes.save_times.get(id).is_some()
    }

    /// If recovery has found fewer revocations than `expected_count`, any receipt may be revoked, so all
    /// stored own records return to the outbox. Returns whether they have.
    pub fn revoke_doubtful_receipts(&mut self, expected_count: u64) -> bool {
        if self.revocations.total_count >= expected_count {
            return false;
        }
        let ids = self.receipts.iter_after(None).map(|(id, _)| id);
        let ids = ids.chain(self.former_save_times.iter_after(None).map(|(id, _)| id));
        let ids = Vec::from_iter(ids.filter(|id| self.is_own_record(id)));
        tracing::warn!(
            record_count = ids.len(),
            "damage destroyed the ID of a pending resubmission, so all writes are saved again"
        );
        self.apply_revocation(&ids, 0);
        self.revocations.total_count = self.revocations.total_count.max(expected_count);
        self.damage.event_count += 1;
        true
    }
}

impl Store {
    /// Blocks until durable. Returns saved own records to the outbox. Ignores other IDs.
    pub fn revoke_receipts(&self, mut ids: Vec<IdPrefix>) -> Result<(), StoreError> {
        let catalog = self.catalog.read();
        ids.retain(|id| catalog.has_save_time(id));
        drop(catalog);
        if ids.is_empty() {
            return Ok(());
        }
        self.mark_saved(&[(ids.clone(), Vec::new())], REVOCATION_TIME)?;
        for id in &ids {
            self.pending_ids.lock().written_ids.remove(id);
        }
        self.persist_pending_ids(&ids);
        self.writer.lock().sync_log_end(&self.catalog)
    }

    /// Whether the own record is in the outbox only because its receipt is damaged.
    pub fn has_damaged_receipt(&self, id: &IdPrefix) -> bool {
        self.catalog.read().former_save_times.get(id).is_some()
    }

    /// Whether the own record has a receipt, or had one until a resubmission.
    pub fn was_write_saved(&self, id: &IdPrefix) -> bool {
        let catalog = self.catalog.read();
        catalog.receipts.get(id).is_some() || catalog.revocations.ids.get(id).is_some()
    }

    /// The number of own records, missing ones included, after the last commit before `open`.
    /// `None` if `log.end` was absent or damaged.
    pub fn get_committed_write_count(&self) -> Option<u64> {
        self.committed_write_count
    }

    /// A file number and an offset that separate the own records so far from all later ones.
    pub fn get_last_write_position(&self) -> (u32, u64) {
        self.catalog.read().last_write_position
    }

    /// Blocks for a scan of the index. The number of indexed own records after `position`.
    pub fn count_writes_after(&self, position: (u32, u64)) -> u64 {
        (self.get_index().iter_range(AddressRange::FULL))
            .map(|entry| Location::from_entry(&entry))
            .filter(|location| location.origin() == Origin::Own && location.position() > position)
            .count() as u64
    }

    /// Whether damage has removed the own record before it was saved.
    pub fn is_write_lost(&self, id: &IdPrefix) -> bool {
        let lost_writes = &self.catalog.read().lost_writes;
        lost_writes.ids.get(id).is_some() && lost_writes.save_times.get(id).is_none()
    }

    /// The number of own records that replay could not read, of which the store knew nothing until they
    /// became readable. It includes those before `open`.
    pub fn get_unidentified_return_count(&self) -> u64 {
        self.catalog.read().lost_writes.unidentified_return_count
    }

    /// The number of times that damage has removed a record from the outbox, also before `open`.
    pub fn get_write_loss_count(&self) -> u64 {
        self.catalog.read().lost_writes.total_count
    }

    /// Blocks for a scan of the receipts. The own records, saved or not, that damage has removed,
    /// in ID order. Each is an own record again once it is appended with any origin.
    pub fn list_missing_own_records(&self) -> Vec<IdPrefix> {
        let catalog = self.catalog.read();
        let (receipts, lost_ids) = (catalog.receipts.clone(), catalog.lost_writes.ids.clone());
        drop(catalog);
        let index = self.get_index();
        let ids = (receipts.iter_after(None).map(|(id, _)| id))
            .chain(lost_ids.iter_after(None).map(|(id, ())| id));
        let mut missing_ids = Vec::from_iter(ids.filter(|id| index.get(id).is_none()));
        missing_ids.sort_unstable();
        missing_ids
    }
}
