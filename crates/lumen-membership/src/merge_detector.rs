//! Recognizes a ring merge from established peers that appear in the view. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lumen_core::PeerId;
use tokio::time::Instant;

use super::record::MachineHash;
use super::timing::{DETECTION_TIME, EVENT_LIFETIME, HEARTBEAT_INTERVAL, REFRESH_INTERVAL};
use super::view::{MAX_MEMBERS, Member};

/// A ring of fewer machines cannot have acknowledged a saved write.
const MIN_MERGED_MACHINES: usize = 3;
/// Older merges are not reported.
const MAX_RECENT_MERGE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct MergeDetector {
    /// The peers that appeared within [`REFRESH_INTERVAL`] and belong to no merge yet.
    arrivals: BTreeMap<PeerId, (MachineHash, Instant)>,
    /// Each merge's peers, and when the last of them appeared, newest first.
    recent_merges: VecDeque<(BTreeSet<PeerId>, Instant)>,
    /// True until no peer has appeared for a [`HEARTBEAT_INTERVAL`].
    pub is_merging: bool,
    pub merge_count: u64,
}

impl MergeDetector {
    /// The peers that each recent merge added.
    pub fn list_merged_rings(&self) -> Vec<BTreeSet<PeerId>> {
        Vec::from_iter(self.recent_merges.iter().map(|(ids, _)| ids.clone()))
    }

    /// Records that `member`, which is past its joining period, came online in the view.
    pub fn record_arrival(&mut self, member: &Member, now: Instant) {
        // A peer that returns this soon was suspected wrongly; it does not indicate another ring.
        let is_separation_short =
            (member.went_offline_at).is_some_and(|time| now - time < DETECTION_TIME);
        if is_separation_short || self.arrivals.len() >= MAX_MEMBERS {
            return;
        }
        self.arrivals
            .insert(member.peer_id(), (member.machine, now));
        if !self.is_merging {
            let machines = BTreeSet::from_iter(self.arrivals.values().map(|(machine, _)| machine));
            if machines.len() < MIN_MERGED_MACHINES {
                return;
            }
            tracing::info!("merging with another ring");
            self.is_merging = true;
            self.merge_count += 1;
            self.recent_merges.push_front((BTreeSet::new(), now));
            self.recent_merges.truncate(MAX_RECENT_MERGE_COUNT);
        }
        if let Some((peer_ids, arrived_at)) = self.recent_merges.front_mut() {
            let arrived_ids = std::mem::take(&mut self.arrivals).into_keys();
            peer_ids.extend(arrived_ids.take(MAX_MEMBERS - peer_ids.len()));
            *arrived_at = now;
        }
    }

    /// Applies the timeouts, and returns whether the reported state changed.
    pub fn expire_timers(&mut self, now: Instant) -> bool {
        self.arrivals
            .retain(|_, (_, arrived_at)| now - *arrived_at <= REFRESH_INTERVAL);
        let previous = (self.is_merging, self.recent_merges.len());
        self.recent_merges
            .retain(|(_, arrived_at)| now - *arrived_at < 2 * EVENT_LIFETIME);
        self.is_merging &= (self.recent_merges.front())
            .is_some_and(|(_, arrived_at)| now - *arrived_at < HEARTBEAT_INTERVAL);
        previous != (self.is_merging, self.recent_merges.len())
    }
}
