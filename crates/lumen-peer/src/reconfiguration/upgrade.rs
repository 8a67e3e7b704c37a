//! Gives a range its first voters after a release without any, once all of its last holders are back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::ranges::{RangeSet, split_at_boundaries};
use lumen_core::{AddressRange, PeerId, RingMap};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::Reconfiguration;
use super::planning::create_suffix;
use super::recovery::RecoveryScope;
use crate::membership::Freshness;
use crate::slice::LastHolders;
use crate::voting::protocol::VotingRequest;

/// The interval of the tries grows with the time since the start, between these limits.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_INTERVAL: Duration = Duration::from_secs(15);
/// How long a holder leaves a range to each nearer one, which may have no last holders.
const RANK_DELAY: Duration = Duration::from_secs(10);
/// An answer can name a newer set, whose members are then asked.
const MAX_SEARCH_DEPTH: usize = 4;
/// Such a release saved a record on 3 holders, so this many may have lost their data.
const MAX_EMPTY_STORE_COUNT: usize = 2;

type HolderSets = Vec<(AddressRange, LastHolders)>;

pub(super) async fn run_upgrade_loop(reconfiguration: Arc<Reconfiguration>) {
    let (services, slice) = (&reconfiguration.services, &reconfiguration.slice);
    let started_at = Instant::now();
    let own_id = services.identity.peer_key.peer_id();
    let is_sole_holder = (slice.get_last_holders().iter_range(AddressRange::FULL))
        .all(|(_, holders)| holders.peer_ids == [own_id]);
    while slice.get_last_holders() != RingMap::default() {
        let interval = (started_at.elapsed() / 4).clamp(MIN_INTERVAL, MAX_INTERVAL);
        let factor = services
            .environment
            .with_rng(|rng| rng.random_range(0.5..1.0));
        sleep(interval.mul_f64(factor)).await;
        for (range, history) in services.voting.get_ledger().histories().iter() {
            if history.iter_installed().next().is_some() {
                slice.erase_last_holders(if is_sole_holder {
                    AddressRange::FULL
                } else {
                    range
                });
            }
        }
        // Peers of the earlier release may still be saving records.
        if services
            .network
            .transport()
            .get_incompatible_version()
            .is_some()
        {
            continue;
        }
        // A sole last holder may run on a founder's old disk image. If it left out the ranges that
        // have voters, no peer would see both origins at one address.
        let (ranges, scope) = match is_sole_holder {
            true => (
                vec![slice.get_slice().range()],
                RecoveryScope::WithoutAnyHistory,
            ),
            false => (
                reconfiguration.list_due_ranges(started_at.elapsed()),
                RecoveryScope::WithoutHistory,
            ),
        };
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            for part in reconfiguration.find_returned_ranges(range).await {
                let recovery = reconfiguration.try_recovery(part, scope);
                if let Err(error) = Box::pin(recovery).await {
                    tracing::debug!(?part, %error, "the first voters were not installed");
                }
            }
        }
    }
}

impl Reconfiguration {
    pub(super) fn list_last_holders(&self, range: AddressRange) -> HolderSets {
        let sets = self.slice.get_last_holders();
        (sets
            .iter_range(range)
            .map(|(part, set)| (part, set.clone())))
        .collect()
    }

    /// The held ranges with last holders for which this peer's turn has come after `elapsed`.
    fn list_due_ranges(&self, elapsed: Duration) -> Vec<AddressRange> {
        let Some(view) = self.services.voting.get_view() else {
            return Vec::new();
        };
        let own_position = self.services.identity.peer_key.peer_id().position();
        let holders = Vec::from_iter(
            view.records
                .values()
                .map(|it| (it.position(), it.slice.range())),
        );
        let is_due = |part: &AddressRange| {
            let get_distance = |position| part.start().wrapping_sub(position);
            let nearer = holders.iter().filter(|(position, range)| {
                range.contains(part.start()) && get_distance(*position) < get_distance(own_position)
            });
            RANK_DELAY * nearer.count() as u32 <= elapsed
        };
        let sets = self.list_last_holders(self.slice.get_slice().range());
        let parts = sets.into_iter().flat_map(|(range, _)| {
            split_at_boundaries(range, holders.iter().map(|it| create_suffix(range, it.0)))
        });
        RangeSet::from_iter(parts.filter(is_due)).list_ranges()
    }

    /// The parts of `range` in which every member of the newest set of last holders has answered.
    async fn find_returned_ranges(&self, range: AddressRange) -> Vec<AddressRange> {
        let voting = &self.services.voting;
        let Ok(holders) = voting.list_holders(&[range], Freshness::Fresh).await else {
            return Vec::new();
        };
        let own_id = self.services.identity.peer_key.peer_id();
        let mut answers = BTreeMap::from([(own_id, Some(self.list_last_holders(range)))]);
        let mut peer_ids = Vec::from_iter(holders.iter().map(|holder| holder.peer_id()));
        let request_sets = |peer_id: PeerId| async move {
            let peer = voting.find_voter(peer_id, range.start()).await?;
            let request = VotingRequest::LastHolders(range);
            voting
                .send_request::<HolderSets>(&peer, &request)
                .await
                .ok()
        };
        for _ in 0..MAX_SEARCH_DEPTH {
            peer_ids.sort_unstable();
            peer_ids.dedup();
            peer_ids.retain(|peer_id| !answers.contains_key(peer_id));
            let results = join_all(peer_ids.iter().copied().map(request_sets)).await;
            answers.extend(peer_ids.drain(..).zip(results));
            let newest_sets = find_newest_sets(&answers);
            peer_ids.extend(newest_sets.iter_range(range).flat_map(|it| &it.1.peer_ids));
        }
        let has_returned = |part: AddressRange, set: &LastHolders| {
            let member_answers = set.peer_ids.iter().map(|id| answers.get(id)?.as_ref());
            let member_answers: Option<Vec<&HolderSets>> = member_answers.collect();
            member_answers.is_some_and(|member_answers| {
                let lacks_set = |sets: &&&HolderSets| !sets.iter().any(|it| it.0.overlaps(part));
                member_answers.iter().filter(lacks_set).count() <= MAX_EMPTY_STORE_COUNT
            })
        };
        let newest_sets = find_newest_sets(&answers);
        let parts = newest_sets.iter_range(range);
        let parts = parts.filter_map(|(part, set)| has_returned(part, set).then_some(part));
        RangeSet::from_iter(parts).list_ranges()
    }
}

fn find_newest_sets(answers: &BTreeMap<PeerId, Option<HolderSets>>) -> RingMap<LastHolders> {
    let mut sets = Vec::from_iter(answers.values().flatten().flatten().cloned());
    sets.sort_by_key(|(_, set)| set.recorded_at);
    sets.into_iter().collect()
}
