//! The second phase of catch-up: a collect round with each voter, until the fastest quorum has voted.
//!
//! The rounds usually agree in one round trip. Otherwise IDs are offered first, so that each record
//! is fetched from only one voter.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use lumen_core::ranges::{clip_chunks, merge_ranges, subtract_ranges};
use lumen_core::{AddressRange, ChunkState};
use lumen_net::Priority;
use lumen_quorum::{Ballot, KnownHistories, Rule, Tally};
use parking_lot::Mutex;

use super::sources::MAX_SOURCE_COUNT;
use super::transfer::FinishedUnit;
use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::replication::frame::Purpose;
use crate::replication::voting_rounds::VotingRound;
use crate::slice::SliceVersion;

pub(super) struct Check {
    pub replication: Arc<Replication>,
    /// Of the preceding transfer.
    pub units: Vec<FinishedUnit>,
    /// From before the first round of the check.
    pub version: SliceVersion,
    pub ranges: Vec<AddressRange>,
}

impl Check {
    /// Reports each range as `Complete` once it has a quorum, and the others as `Partial` in the end.
    pub async fn run_check(&self) {
        let (voting, slice) = (&self.replication.voting, &self.replication.slice);
        let mut tally = voting.create_tally(Rule::Read, &self.ranges);
        let asked_ids = Mutex::new(BTreeSet::new());
        let ask = |peer: Arc<PeerRecord>, ranges, known_histories| {
            asked_ids.lock().insert(peer.peer_id());
            self.collect_ranges(peer, ranges, known_histories)
        };
        let report_progress = |tally: &Tally| {
            slice.report_catch_up(
                tally.list_decided_ranges(),
                self.version,
                ChunkState::Complete,
            );
        };
        if voting
            .collect_votes_with_progress(&mut tally, ask, report_progress)
            .await
        {
            return;
        }
        let undecided_ranges = tally.list_undecided_ranges();
        // Gossip serves the ranges that are `Partial` already.
        let chunks = clip_chunks(slice.get_slice().chunks(), &undecided_ranges);
        let new_chunks = chunks.iter().filter(|it| it.state == ChunkState::Syncing);
        let new_ranges = merge_ranges(new_chunks.map(|chunk| chunk.range));
        let neighborhood = self.replication.membership.get_neighborhood();
        let mut holders = neighborhood.neighbors.clone();
        holders.retain(|peer| !asked_ids.lock().contains(&peer.peer_id()));
        let fetch_records = async |peer: Arc<PeerRecord>| {
            let held_range = peer.slice.range();
            let ranges = Vec::from_iter(new_ranges.iter().flat_map(|it| it.intersect(held_range)));
            self.collect_ranges(peer, ranges, tally.get_known_histories())
                .await;
        };
        futures::stream::iter(holders)
            .for_each_concurrent(MAX_SOURCE_COUNT, fetch_records)
            .await;
        slice.report_catch_up(undecided_ranges, self.version, ChunkState::Partial);
    }

    /// Runs one round, because a ballot cannot be joined from several.
    async fn collect_ranges(
        &self,
        peer: Arc<PeerRecord>,
        ranges: Vec<AddressRange>,
        known_histories: KnownHistories,
    ) -> Option<Ballot> {
        let replication = &self.replication;
        let range = find_covering_range(ranges, replication.slice.get_slice().range())?;
        // A probe without these records avoids discovering them again with every voter.
        let other_units =
            (self.units.iter()).filter(|unit| unit.source.peer_id() != peer.peer_id());
        let uploaded_ids = other_units.flat_map(|unit| unit.uploaded_ids.iter().copied());
        let omitted_ids = Vec::from_iter(uploaded_ids.filter(|id| range.contains(id.address())));
        let round = VotingRound {
            priority: Some(Priority::CatchUp),
            // Only the writes since the transfer's snapshots are missing then.
            is_small_difference_likely: !self.units.is_empty() && omitted_ids.is_empty(),
            omitted_ids,
            ..VotingRound::new(replication, &peer, range, Purpose::Collect)
        };
        round.request_ballot(known_histories).await.ok()
    }
}

/// The shortest range within `slice_range` that covers the parts of `ranges` there; `None` without any.
fn find_covering_range(
    ranges: Vec<AddressRange>,
    slice_range: AddressRange,
) -> Option<AddressRange> {
    let outside = slice_range.complement();
    let gaps = subtract_ranges(vec![AddressRange::FULL], subtract_ranges(ranges, [outside]));
    let gap = gaps
        .into_iter()
        .max_by_key(|gap| (gap.overlaps(outside), gap.length()));
    Some(gap.unwrap_or(AddressRange::EMPTY).complement()).filter(|range| !range.is_empty())
}

#[test]
fn covering_range_stays_within_the_slice() {
    let ranges = vec![AddressRange::new(10, 5), AddressRange::new(u32::MAX - 9, 5)];
    for (slice_range, expected) in [
        (
            AddressRange::FULL,
            Some(AddressRange::new(u32::MAX - 9, 25)),
        ),
        (AddressRange::new(0, 1 << 31), Some(ranges[0])),
        (
            AddressRange::new(0, 1).complement(),
            Some(AddressRange::new(10, (1 << 32) - 15)),
        ),
        (AddressRange::new(20, 5), None),
    ] {
        assert_eq!(find_covering_range(ranges.clone(), slice_range), expected);
    }
}
