//! Shares the store's headroom among authors, so that no single one can take it.

use std::collections::BTreeMap;

use lumen_core::{PublicKey, VerifiedRecord};
use lumen_store::{Origin, Store, get_record_cost};

use crate::ingest::IngestSource;

/// One author's allowance is this fraction of the headroom.
const ALLOWANCE_DIVISOR: u64 = 8;

/// Records with their indices in a request.
type RequestPart = Vec<(usize, VerifiedRecord)>;

/// The bytes of the headroom that each author has taken since it came into use.
#[derive(Default)]
pub(super) struct Allowances(BTreeMap<PublicKey, u64>);

impl Allowances {
    /// Divides `records` into those that fit without the headroom, those that fit their authors'
    /// allowances, and the rest. The quota admits all records of an append or none, apart from exempt
    /// retractions, so each part needs its own.
    pub fn split_records(
        &mut self,
        store: &Store,
        records: impl Iterator<Item = (usize, VerifiedRecord)>,
    ) -> [(RequestPart, IngestSource); 3] {
        if get_allowance_bytes(store).is_none() {
            self.0.clear();
        }
        let (room_bytes, headroom_bytes) = (store.get_room_bytes(), store.get_headroom_bytes());
        let (mut fitting, mut allowed, mut excess) = (Vec::new(), Vec::new(), Vec::new());
        let mut required_bytes = 0;
        for (index, record) in records {
            let cost_bytes = get_record_cost(record.bytes(), Origin::Replica);
            let author_bytes = self.0.get(&record.author()).unwrap_or(&0) + cost_bytes;
            if store.contains_record(&record.id().prefix()) {
                fitting.push((index, record));
            } else if required_bytes + cost_bytes.max(headroom_bytes + 1) <= room_bytes {
                required_bytes += cost_bytes;
                fitting.push((index, record));
            } else if required_bytes + cost_bytes <= room_bytes
                && author_bytes <= headroom_bytes / ALLOWANCE_DIVISOR
            {
                required_bytes += cost_bytes;
                self.0.insert(record.author(), author_bytes);
                allowed.push((index, record));
            } else {
                excess.push((index, record));
            }
        }
        [
            (fitting, IngestSource::Push),
            (allowed, IngestSource::PushWithinAllowance),
            (excess, IngestSource::Push),
        ]
    }
}

/// The value of `PeerRecord::allowance_bytes`.
pub(crate) fn get_allowance_bytes(store: &Store) -> Option<u64> {
    if store.is_full() {
        return Some(0);
    }
    (store.get_bulk_room_bytes() == 0).then(|| store.get_headroom_bytes() / ALLOWANCE_DIVISOR)
}
