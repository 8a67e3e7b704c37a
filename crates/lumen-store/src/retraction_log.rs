//! What a peer needs to find the retractions of the records that it keeps outside its slice.

use std::collections::BTreeSet;

use lumen_core::{IdPrefix, Record};

use crate::{AddressLog, Store, StoreError};

/// The first bytes of an ID. Few records of one address share them.
pub type ShortId = [u8; 8];

/// The first bytes of `id`.
pub fn shorten_id(id: &IdPrefix) -> ShortId {
    std::array::from_fn(|index| id.0[index])
}

impl Store {
    /// Calls `read` with the addresses at which retractions may have entered the index since `open`.
    pub fn read_retraction_log<T>(&self, read: impl FnOnce(&AddressLog) -> T) -> T {
        read(&self.catalog.read().retraction_log)
    }

    /// Calls `read` with the addresses of the own records that were saved or indexed since `open`.
    pub fn read_write_log<T>(&self, read: impl FnOnce(&AddressLog) -> T) -> T {
        read(&self.catalog.read().write_log)
    }

    /// Blocks. The retractions of `targets` by any key, among up to `max_entry_count` entries from
    /// `first_id` on, and the ID of the next entry.
    pub fn read_retraction_page(
        &self,
        targets: Vec<ShortId>,
        first_id: IdPrefix,
        max_entry_count: usize,
    ) -> Result<(Vec<Record>, Option<IdPrefix>), StoreError> {
        // A replica enters the retraction log before it enters the index.
        drop(self.lock_writer());
        let targets = BTreeSet::from_iter(targets);
        let extend_id =
            |id: &ShortId| IdPrefix::from_u128(u128::from(u64::from_be_bytes(*id)) << 64);
        let mut ids = self.list_candidates(targets.iter().map(extend_id));
        ids.retain(|id| *id >= first_id && !targets.contains(&shorten_id(id)));
        ids.sort_unstable();
        let next_id = ids.get(max_entry_count).copied();
        ids.truncate(max_entry_count);
        let mut records = self.read_by_ids(ids)?;
        records.retain(|record| {
            (record.retraction())
                .is_some_and(|it| targets.contains(&shorten_id(&it.target.prefix())))
        });
        Ok((records, next_id))
    }
}
