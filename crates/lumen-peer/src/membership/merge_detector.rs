//! Recognizes a ring merge from established peers that appear in the view. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::record::MachineHash;
use super::view::{MAX_MEMBERS, Member};

/// A peer that returns within this time was suspected wrongly; it does not indicate another ring.
const MIN_SEPARATION: Duration = Duration::from_secs(20);
/// The same soon after a merge, because saturated peers are marked offline repeatedly. Gossip
/// repairs what a shorter separation hid, within the 10 minutes for which a read may miss a record.
const MIN_REPEATED_SEPARATION: Duration = Duration::from_secs(300);
/// How long the peers of a merge are reported.
const RECENT_MERGE_PERIOD: Duration = Duration::from_secs(600);
/// A ring of fewer machines cannot have acknowledged a saved write.
const MIN_MERGED_MACHINES: usize = 3;
/// The time within which [`MIN_MERGED_MACHINES`] must appear.
const DETECTION_WINDOW: Duration = Duration::from_secs(60);
/// A merge is in progress until no peer has appeared for this long.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const MAX_MERGE_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct MergeDetector {
    /// The peers that appeared within [`DETECTION_WINDOW`] and belong to no merge yet.
    arrivals: BTreeMap<PeerId, (MachineHash, Instant)>,
    merged_at: Option<Instant>,
    settles_at: Option<Instant>,
    pub merge_count: u64,
    /// The peers that the latest merge added, for [`RECENT_MERGE_PERIOD`].
    pub merged_peer_ids: BTreeSet<PeerId>,
}

impl MergeDetector {
    pub fn is_merging(&self) -> bool {
        self.settles_at.is_some()
    }

    /// Records that `member`, which is past its joining period, came online in the view.
    pub fn record_arrival(&mut self, member: &Member, now: Instant) {
        let is_same_merge = self
            .merged_at
            .is_some_and(|merged_at| now - merged_at < MAX_MERGE_DURATION);
        let min_separation = if self.merged_at.is_some() && !is_same_merge {
            MIN_REPEATED_SEPARATION
        } else {
            MIN_SEPARATION
        };
        let is_separation_short =
            (member.went_offline_at).is_some_and(|time| now - time < min_separation);
        if is_separation_short || self.arrivals.len() + self.merged_peer_ids.len() >= MAX_MEMBERS {
            return;
        }
        self.arrivals
            .insert(member.peer_id(), (member.machine, now));
        if !is_same_merge {
            let machines = BTreeSet::from_iter(self.arrivals.values().map(|(machine, _)| machine));
            if machines.len() < MIN_MERGED_MACHINES {
                return;
            }
            tracing::info!("merging with another ring");
            self.merge_count += 1;
            self.merged_at = Some(now);
            self.merged_peer_ids.clear();
        }
        self.merged_peer_ids
            .extend(std::mem::take(&mut self.arrivals).into_keys());
        self.settles_at = Some(now + SETTLING_TIME);
    }

    /// Applies the timeouts, and returns whether the reported state changed.
    pub fn expire_timers(&mut self, now: Instant) -> bool {
        self.arrivals
            .retain(|_, (_, arrived_at)| now - *arrived_at <= DETECTION_WINDOW);
        let has_expired = (self.merged_at)
            .take_if(|merged_at| now - *merged_at >= RECENT_MERGE_PERIOD)
            .is_some();
        if has_expired {
            self.merged_peer_ids.clear();
        }
        self.settles_at.take_if(|time| *time <= now).is_some() || has_expired
    }
}
