//! The check of a catch-up: a collect with each voter, until the fastest quorum has voted.
//!
//! The voters send their ballots and sketches during the transfer. After it, the check needs no round
//! trip, or one for the few records that the sources lacked. A returning peer asks the likely voters
//! while it fetches the histories that name the actual ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::Shared;
use futures::{FutureExt, StreamExt};
use lumen_core::ranges::{
    clip_chunks, iter_complete_ranges, merge_ranges, split_at_boundaries, subtract_ranges,
};
use lumen_core::{AddressRange, ChunkState, PeerId};
use lumen_net::{Priority, Task};
use lumen_quorum::{Ballot, KnownHistories, MAX_VOTER_COUNT, Rule, Tally};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::sources::{MAX_SOURCE_COUNT, is_major_source, is_withdrawing};
use super::transfer::FinishedUnit;
use crate::membership::PeerRecord;
use crate::replication::frame::Purpose;
use crate::replication::session::is_low_on_space;
use crate::replication::sketch_probe::VoterSketch;
use crate::replication::timing::CatchUpActivity;
use crate::replication::voting_rounds::{VotingRound, run_spread_round};
use crate::replication::{Replication, SyncError};
use crate::slice::{ROOM_SHORTAGE_DURATION, SliceVersion};

/// The longest wait for the histories of other holders, if the stored voters seem to be a quorum, and
/// if they do not.
const FIRST_HISTORY_TIMEOUT: Duration = Duration::from_millis(200);
const HISTORY_TIMEOUT: Duration = Duration::from_secs(1);
/// The order of two holders that started within this time does not predict which one is a voter.
const MIN_SENIORITY_DIFFERENCE: Duration = Duration::from_mins(15);
/// A lagging range that lacks this many records gets a transfer. Each concurrent collect and gossip round
/// would offer all of their IDs.
const MIN_BACKLOG_RECORD_COUNT: usize = 1000;

pub(super) struct QuorumCheck {
    pub replication: Arc<Replication>,
    /// Yields the units of the transfer when that has ended.
    pub transfer: Shared<oneshot::Receiver<Arc<[FinishedUnit]>>>,
    /// From before the first request of the check.
    pub version: SliceVersion,
    pub ranges: Vec<AddressRange>,
    /// Ends the check, because its ranges need a transfer first.
    pub backlog_found: Notify,
}

type StampSender = mpsc::UnboundedSender<(PeerId, Ballot)>;

/// A sketch that was requested before the voters were known, so its ballot has no histories.
struct SpeculativeSketch {
    range: AddressRange,
    response: Task<Result<VoterSketch, SyncError>>,
}

impl QuorumCheck {
    /// Reports each range as `Complete` once it has a quorum, and the others as `Partial` in the end.
    pub async fn run_check(&self) {
        let measure_time = async {
            self.wait_for_transfer().await;
            let times = &self.replication.activity_times;
            (times.run_activity(CatchUpActivity::Checks, std::future::pending())).await
        };
        tokio::select! {
            biased;
            () = measure_time => {}
            () = self.backlog_found.notified() => {}
            () = self.collect_votes() => {}
        }
    }

    async fn wait_for_transfer(&self) -> Arc<[FinishedUnit]> {
        self.transfer.clone().await.unwrap_or_default()
    }

    fn has_transfer_ended(&self) -> bool {
        self.transfer.clone().now_or_never().is_some()
    }

    /// Asks the senior holders, unless the histories would be known before the end of the transfer anyway,
    /// or the ring is busy.
    fn request_speculative_sketches(&self) -> BTreeMap<PeerId, SpeculativeSketch> {
        let replication = &self.replication;
        if replication.services.network.load().is_ring_busy() {
            return BTreeMap::new();
        }
        let ranges = subtract_ranges(self.ranges.clone(), replication.slice.list_lagging_ranges());
        let index = replication.services.store.get_index();
        let ranges = Vec::from_iter(ranges.into_iter().filter(|it| index.count_range(*it) > 0));
        let holders = &replication.services.membership.get_neighborhood().neighbors;
        let request_sketch = |peer: &Arc<PeerRecord>| {
            let range = self.find_round_range(list_complete_ranges(peer, &self.ranges))?;
            let (peer_id, peer, replication) = (peer.peer_id(), peer.clone(), replication.clone());
            let response = self.replication.services.executor().spawn_task(async move {
                let round = VotingRound::new(&replication, &peer, range, Purpose::Collect);
                round.request_sketch(None).await
            });
            Some((peer_id, SpeculativeSketch { range, response }))
        };
        let voters = (holders.iter()).filter(|peer| {
            is_major_source(peer, &ranges)
                && !is_withdrawing(peer, &ranges)
                && is_likely_voter(peer, holders, &ranges)
        });
        voters.filter_map(request_sketch).collect()
    }

    fn find_round_range(&self, ranges: Vec<AddressRange>) -> Option<AddressRange> {
        find_covering_range(ranges, self.replication.slice.get_slice().range())
    }

    /// Asks a few holders for their histories, until the known voters that are online would be a quorum.
    async fn find_voters(&self) {
        let voting = &self.replication.services.voting;
        let mut changes = voting.watch_changes();
        let suggests_quorums = || {
            let (view, ledger) = (voting.get_view(), voting.get_ledger());
            let mut parts = (self.ranges.iter()).flat_map(|it| ledger.histories().iter_parts(*it));
            view.is_some_and(|view| parts.all(|(_, history)| view.suggests_quorum(history)))
        };
        // The ballots correct an outdated history too, at the cost of a round trip.
        if self.replication.services.network.load().is_ring_busy() && suggests_quorums() {
            return;
        }
        let wait_for_quorums = async {
            // Outdated voters can be online too, so the first answer is awaited in any case.
            let _ = timeout(FIRST_HISTORY_TIMEOUT, changes.changed()).await;
            while !suggests_quorums() && changes.changed().await.is_ok() {}
        };
        tokio::select! {
            biased;
            () = wait_for_quorums => {}
            _ = voting.refresh_histories(&self.ranges) => {}
            () = sleep(HISTORY_TIMEOUT) => {}
        }
    }

    async fn collect_votes(&self) {
        let (voting, slice) = (&self.replication.services.voting, &self.replication.slice);
        let sketches = Mutex::new(self.request_speculative_sketches());
        self.find_voters().await;
        tracing::trace!("asking the voters");
        let asked_ids = Mutex::new(BTreeSet::new());
        let report_progress = |tally: &Tally| {
            slice.report_catch_up(
                subtract_ranges(tally.list_decided_ranges(), voting.list_unspread_ranges()),
                self.version,
                ChunkState::Complete,
            );
        };
        let tally = loop {
            let mut tally = voting.create_tally(Rule::Read, &self.ranges);
            let (stamp_sender, stamps) = mpsc::unbounded();
            let start = self.wait_for_transfer().map(drop);
            let initial_tally = tally.clone();
            let ask = |peer: Arc<PeerRecord>, ranges, known_histories| {
                asked_ids.lock().insert(peer.peer_id());
                let sketch = sketches.lock().remove(&peer.peer_id());
                let sketch = sketch.map(|it| (it, &initial_tally));
                self.collect_ranges(peer, ranges, known_histories, sketch, &stamp_sender)
            };
            if (voting.collect_deferred_votes(&mut tally, ask, stamps, start, report_progress))
                .await
                || self.has_transfer_ended()
            {
                break tally;
            }
            // The voters may return during the transfer.
            self.wait_for_transfer().await;
        };
        let undecided_ranges = tally.list_undecided_ranges();
        let unrequested_ranges =
            subtract_ranges(vec![AddressRange::FULL], tally.list_decided_ranges());
        let unspread_ranges = subtract_ranges(voting.list_unspread_ranges(), unrequested_ranges);
        if !unspread_ranges.is_empty() {
            Box::pin(self.spread_records(&unspread_ranges)).await;
            report_progress(&tally);
        }
        if !undecided_ranges.is_empty() {
            let asked_ids = asked_ids.lock().clone();
            Box::pin(self.collect_from_other_holders(&tally, &asked_ids)).await;
        }
        slice.report_catch_up(self.ranges.clone(), self.version, ChunkState::Partial);
    }

    /// Fetches the records of the holders outside `asked_ids` where `tally` has no quorum.
    async fn collect_from_other_holders(&self, tally: &Tally, asked_ids: &BTreeSet<PeerId>) {
        let (slice, undecided_ranges) = (&self.replication.slice, tally.list_undecided_ranges());
        // Gossip serves the ranges that are `Partial` already.
        let chunks = clip_chunks(slice.get_slice().chunks(), &undecided_ranges);
        let new_chunks = chunks.iter().filter(|it| it.state == ChunkState::Syncing);
        let new_ranges = merge_ranges(new_chunks.map(|chunk| chunk.range));
        let neighborhood = self.replication.services.membership.get_neighborhood();
        let mut holders = neighborhood.neighbors.clone();
        holders.retain(|peer| !asked_ids.contains(&peer.peer_id()));
        let fetch_records = async |peer: Arc<PeerRecord>| {
            let held_range = peer.slice.range();
            let ranges = Vec::from_iter(new_ranges.iter().flat_map(|it| it.intersect(held_range)));
            self.collect_ranges(
                peer,
                ranges,
                tally.get_known_histories(),
                None,
                &mpsc::unbounded().0,
            )
            .await;
        };
        futures::stream::iter(holders)
            .for_each_concurrent(MAX_SOURCE_COUNT, fetch_records)
            .await;
    }

    /// Gives the own records in `ranges` to a quorum of the voters, which would otherwise deny those that
    /// a recovery has not collected.
    async fn spread_records(&self, ranges: &[AddressRange]) {
        let voting = &self.replication.services.voting;
        let store = &self.replication.services.store;
        let restored_count = store.get_restored_record_count();
        let mut tally = voting.create_tally(Rule::Read, ranges);
        let ask = |peer: Arc<PeerRecord>, ranges, known_histories| async move {
            let range = self.find_round_range(ranges)?;
            (run_spread_round(&self.replication, &peer, range, known_histories).await).ok()
        };
        voting.collect_votes(&mut tally, ask).await;
        // The rounds may have missed a record that was restored meanwhile.
        if store.get_restored_record_count() == restored_count {
            voting.update_state(|state| state.finish_spread(&tally));
        }
    }

    /// Whether `sketch` has shown a backlog in `range`, so that the slice has reset a lagging range. A
    /// store without room stays lagging, because it must confirm handoffs.
    fn detect_backlog(&self, range: AddressRange, sketch: &VoterSketch) -> bool {
        let (replication, slice) = (&self.replication, &self.replication.slice);
        let own_count = replication.services.store.get_index().count_range(range);
        sketch.record_count() >= own_count + MIN_BACKLOG_RECORD_COUNT
            && !is_low_on_space(replication)
            && !slice.has_room_shortage(ROOM_SHORTAGE_DURATION)
            && slice.report_backlog(range)
    }

    /// Runs one round, because a ballot cannot be joined from several. It uses `speculative_sketch` if
    /// its tally knows the stamps.
    async fn collect_ranges(
        &self,
        peer: Arc<PeerRecord>,
        mut ranges: Vec<AddressRange>,
        known_histories: KnownHistories,
        speculative_sketch: Option<(SpeculativeSketch, &Tally)>,
        stamp_sender: &StampSender,
    ) -> Option<Ballot> {
        let replication = &self.replication;
        if !self.has_transfer_ended() {
            // Its stamps can show that it votes in further ranges.
            ranges.extend(list_complete_ranges(&peer, &self.ranges));
        }
        let (mut range, mut response) = (self.find_round_range(ranges)?, None);
        if let Some((sketch, tally)) = speculative_sketch
            && sketch.range.contains_range(range)
        {
            let is_usable = |response: &Result<VoterSketch, _>| {
                (response.as_ref().ok()).is_none_or(|it| tally.knows_stamps(&it.ballot))
            };
            (range, response) = (sketch.range, Some(sketch.response.await).filter(is_usable));
        }
        let mut round = VotingRound::new(replication, &peer, range, Purpose::Collect);
        round.priority = Some(Priority::CatchUp);
        if !round.is_local() {
            let response = match response {
                Some(response) => response,
                None => round.request_sketch(Some(known_histories.clone())).await,
            };
            match response {
                Ok(sketch) if self.detect_backlog(range, &sketch) => {
                    self.backlog_found.notify_one();
                    return std::future::pending().await;
                }
                Ok(sketch) => {
                    drop(stamp_sender.unbounded_send((peer.peer_id(), sketch.ballot.clone())));
                    round.early_sketch = Some(sketch);
                }
                Err(_) if self.has_transfer_ended() => return None,
                Err(_) => {}
            }
        }
        // Holding it makes the later voters skip what an earlier one has sent.
        let fetches = replication.fetches.get_fetches();
        if !self.has_transfer_ended() {
            round.fetch_recent_arrivals(&fetches).await;
        }
        let units = self.wait_for_transfer().await;
        drop(fetches);
        let surplus_ids = (units.iter()).flat_map(|unit| unit.surplus_ids.iter().copied());
        round.omitted_ids = Vec::from_iter(surplus_ids.filter(|id| range.contains(id.address())));
        let ballot = round.request_ballot(known_histories).await.ok()?;
        (replication.services.voting).record_recovery(ballot.recovery_time);
        Some(ballot)
    }
}

fn list_complete_ranges(peer: &PeerRecord, ranges: &[AddressRange]) -> Vec<AddressRange> {
    iter_complete_ranges(&clip_chunks(peer.slice.chunks(), ranges)).collect()
}

/// Whether `peer` is complete at an address of `ranges` where too few `holders` have a longer uptime.
fn is_likely_voter(
    peer: &PeerRecord,
    holders: &[Arc<PeerRecord>],
    ranges: &[AddressRange],
) -> bool {
    let max_start_time = peer.started_at.saturating_sub(MIN_SENIORITY_DIFFERENCE);
    let seniors = holders.iter().filter(|it| it.started_at < max_start_time);
    let covered = Vec::from_iter(seniors.flat_map(|it| list_complete_ranges(it, ranges)));
    (list_complete_ranges(peer, ranges).into_iter())
        .flat_map(|range| split_at_boundaries(range, covered.iter().copied()))
        .any(|part| covered.iter().filter(|it| it.overlaps(part)).count() < MAX_VOTER_COUNT)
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
