//! The holders whose replicas may be gone, so that a recent record has fewer than a write quorum.

use std::time::Duration;

use lumen_core::ranges::iter_acknowledging_ranges;
use lumen_core::{AddressRange, ChunkState};

use crate::{Holder, View};

/// After this time, gossip has spread what the remaining replicas have.
pub(crate) const LOSS_LIFETIME: Duration = Duration::from_mins(10);
const MAX_LOSS_COUNT: usize = 1024;

/// The holders that vanished or returned to `syncing` without a handoff, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LostHolders(Vec<(Holder, Duration)>);

impl LostHolders {
    pub fn record_view_change(&mut self, now: Duration, previous_view: &View, view: &View) {
        self.0.retain(|(holder, lost_at)| {
            let peer = view.find_neighbor(holder.peer_id);
            let state = peer.and_then(|it| it.slice.get_lowest_state(holder.range));
            now.saturating_sub(*lost_at) < LOSS_LIFETIME && state != Some(ChunkState::Complete)
        });
        for peer in &previous_view.neighbors {
            let lost_ranges = match view.find_neighbor(peer.peer_id) {
                None => vec![AddressRange::FULL],
                Some(current) => (current.slice.chunks().iter())
                    .filter(|chunk| chunk.state == ChunkState::Syncing)
                    .map(|chunk| chunk.range)
                    .collect(),
            };
            for lost_range in lost_ranges {
                let held_ranges = iter_acknowledging_ranges(peer.slice.chunks());
                let ranges = held_ranges.flat_map(|it| it.intersect(lost_range));
                (self.0).extend(ranges.map(|range| (peer.to_holder(range), now)));
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_LOSS_COUNT));
    }

    /// The lost holders that overlap `range`, newest first.
    pub fn iter_holders(
        &self,
        now: Duration,
        range: AddressRange,
    ) -> impl Iterator<Item = &Holder> {
        self.iter_losses(now, range).map(|(holder, _)| holder)
    }

    /// The same, each with the time since its loss.
    pub fn iter_losses(
        &self,
        now: Duration,
        range: AddressRange,
    ) -> impl Iterator<Item = (&Holder, Duration)> {
        (self.0.iter().rev())
            .map(move |(holder, lost_at)| (holder, now.saturating_sub(*lost_at)))
            .take_while(|(_, age)| *age < LOSS_LIFETIME)
            .filter(move |(holder, _)| holder.range.overlaps(range))
    }
}
