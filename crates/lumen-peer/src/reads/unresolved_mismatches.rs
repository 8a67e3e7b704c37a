//! The holders that differed from a listing's records in a range, and never delivered the difference.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId, RingMap};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Exceeds the time for which an export retries an uncovered range.
const LIFETIME: Duration = Duration::from_secs(90);

/// When each holder last left a mismatch unresolved at each address.
#[derive(Default)]
pub(super) struct UnresolvedMismatches(Mutex<BTreeMap<PeerId, RingMap<Instant>>>);

impl UnresolvedMismatches {
    pub fn insert_range(&self, peer_id: PeerId, range: AddressRange) {
        let mut times = self.0.lock();
        times.retain(|_, times| has_recent_time(times, AddressRange::FULL));
        (times.entry(peer_id).or_default()).insert(range, Instant::now());
    }

    pub fn remove_range(&self, peer_id: PeerId, range: AddressRange) {
        (self.0.lock().entry(peer_id)).and_modify(|times| times.remove(range));
    }

    /// The holders with a mismatch in `range` within the [`LIFETIME`].
    pub fn list_peer_ids(&self, range: AddressRange) -> Vec<PeerId> {
        let times = self.0.lock();
        let recent = (times.iter()).filter(|(_, times)| has_recent_time(times, range));
        recent.map(|(peer_id, _)| *peer_id).collect()
    }
}

fn has_recent_time(times: &RingMap<Instant>, range: AddressRange) -> bool {
    (times.iter_range(range)).any(|(_, time)| time.elapsed() < LIFETIME)
}
