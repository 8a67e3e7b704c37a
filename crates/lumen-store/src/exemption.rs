//! The entries that need no room for new records: receipts, and the retractions of stored records.
//!
//! They share one budget, the second reserved log file. An erased frame keeps its length, so a withdrawal
//! first grows the log. Once the budget is used, their writer compacts before it continues.

use lumen_core::{RETRACTION_BYTES, Record, VerifiedRecord};

use crate::withdrawal::RetractionSet;
use crate::{OWN_RECORD_OVERHEAD_BYTES, Origin, Store, StoreError};

/// One commit of exempt retractions takes at most this fraction of the capacity.
const COMMIT_CAPACITY_DIVISOR: u64 = 64;

impl Store {
    /// Whether the budget may lack the space for another commit, under the quota or on the disk.
    pub(crate) fn is_exempt_budget_used(&self) -> bool {
        let catalog = self.catalog.read();
        // Only handoffs meet a lowered quota, and own writes must not wait for their compactions.
        let quota_bytes = (self.options.quota_bytes).max(catalog.admission_quota_bytes);
        let limit_bytes = quota_bytes.saturating_sub(self.options.log_file_bytes * 3 / 2);
        self.get_directory_bytes(&catalog) + self.get_metadata_growth_bytes(&catalog)
            > limit_bytes.min(self.get_disk_capacity_bytes())
    }

    /// Blocks. Whether each of `records` is exempt: one retraction for each stored target, and a retraction
    /// that is stored in either form. So a stored record admits at most two entries.
    pub(crate) fn find_exempt_retractions(
        &self,
        records: &[VerifiedRecord],
        origin: Origin,
    ) -> Result<Vec<bool>, StoreError> {
        let ids = foldhash::HashSet::from_iter(records.iter().map(|it| it.id()));
        // A client's correction must not lose its old version while the new one is refused.
        let awaits_successor = |record: &Record| {
            (record.retraction().and_then(|it| it.successor)).is_some_and(|id| {
                origin == Origin::Own && ids.contains(&id) && !self.contains_record(&id.prefix())
            })
        };
        let candidates = (records.iter().map(|it| &**it)).filter(|it| !awaits_successor(it));
        let retractions = RetractionSet::from_iter(candidates.clone());
        let target_ids = candidates.filter_map(|it| Some(it.retraction()?.target.prefix()));
        let mut exempt_ids = foldhash::HashSet::default();
        for ids in Vec::from_iter(target_ids).chunks(self.get_max_exempt_count()) {
            let targets = self.read_by_ids(ids.to_vec())?;
            let effective = (targets.iter()).filter_map(|it| retractions.find_retraction(it));
            exempt_ids.extend(effective.map(Record::id));
        }
        let is_exempt = |record: &VerifiedRecord| {
            let id = record.id();
            exempt_ids.contains(&id)
                || record.retraction().is_some()
                    && [id, id.to_other_form()]
                        .iter()
                        .any(|id| self.contains_record(&id.prefix()))
        };
        Ok(records.iter().map(is_exempt).collect())
    }

    /// The most exempt retractions in one commit.
    pub(crate) fn get_max_exempt_count(&self) -> usize {
        let commit_bytes = (self.options.log_file_bytes / 2)
            .min(self.get_capacity_bytes() / COMMIT_CAPACITY_DIVISOR);
        let cost_bytes = RETRACTION_BYTES[1] as u64 + OWN_RECORD_OVERHEAD_BYTES;
        (commit_bytes / cost_bytes).clamp(1, 4096) as usize
    }
}
