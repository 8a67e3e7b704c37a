//! The order in which a read asks the holders and the voters of one record.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{PeerId, RecordId};
use lumen_quorum::{Ballot, KnownHistories, MAX_VOTER_COUNT, Tally};
use tokio::time::{Instant, sleep_until};

use super::Reads;
use crate::holder_selection::{
    REMAINING_VOTER_DELAY, get_saturation_margin, rank_holders, sort_by_seniority,
};
use crate::membership::{Freshness, PeerRecord};

/// Calls `ask` for a quorum and one spare, and after a delay for the other voters. Returns true at the
/// first quorum.
pub(super) async fn collect_record_votes<Work: Future<Output = Option<Ballot>> + Send>(
    reads: &Reads,
    id: RecordId,
    tally: &mut Tally,
    ask: impl Fn(Arc<PeerRecord>, KnownHistories) -> Work + Sync,
) -> bool {
    let (deferred_ids, ask) = (&select_deferred_voters(reads, id, tally).await, &ask);
    let deferred_until =
        Instant::now() + REMAINING_VOTER_DELAY + get_saturation_margin(&reads.services);
    let ask_when_due = |voter: Arc<PeerRecord>, _, known| async move {
        if deferred_ids.contains(&voter.peer_id()) {
            sleep_until(deferred_until).await;
        }
        ask(voter, known).await
    };
    (reads.services.voting.collect_votes(tally, ask_when_due)).await
}

/// The online voters that a quorum and one spare do not need, if those with the shortest routes vote.
async fn select_deferred_voters(reads: &Reads, id: RecordId, tally: &Tally) -> BTreeSet<PeerId> {
    let history = tally.histories().get(id.address());
    let mut unasked = find_ranked_holders(reads, id).await.unwrap_or_default();
    let missing_ids = tally.list_voters_to_ask();
    unasked.retain(|holder| missing_ids.contains_key(&holder.peer_id()));
    let own_record = reads.services.membership.get_own_record();
    let has_quorum = |asked: &[Arc<PeerRecord>]| {
        history.iter_configurations().all(|configuration| {
            configuration.has_quorum(|voter| {
                let mut peers = asked.iter().chain([&own_record]);
                let peer = peers.find(|peer| peer.peer_id() == voter.peer_id);
                (peer.map(|peer| peer.incarnation))
                    .or(tally.has_ballot(voter.peer_id).then_some(voter.incarnation))
            })
        })
    };
    let needed_count = (0..unasked.len()).find(|&count| has_quorum(&unasked[..count]));
    let needed_count = needed_count.filter(|_| !history.is_empty());
    let deferred = unasked
        .iter()
        .skip(needed_count.unwrap_or(unasked.len()) + 1);
    deferred.map(|voter| voter.peer_id()).collect()
}

/// 2 if a request to `holder` passes a forwarder, and otherwise 1.
pub(super) fn count_hops(reads: &Reads, holder: &PeerRecord) -> u32 {
    let (network, peer_id) = (&reads.services.network, holder.peer_id());
    let is_direct = match network.is_recent_peer(&peer_id) {
        true => !network.transport().is_forwarded(peer_id),
        false => holder.address.introducers.is_empty(),
    };
    2 - u32::from(is_direct)
}

/// The other holders of `id`: those in the most advanced state first, and among them those that are
/// not slow, then those without a forwarder, then the likely voters, which get a new record first.
pub(super) async fn find_ranked_holders(
    reads: &Reads,
    id: RecordId,
) -> Option<Vec<Arc<PeerRecord>>> {
    let holders = reads
        .services
        .membership
        .find_holders(id.address(), Freshness::Cached)
        .await
        .ok()?;
    let mut ranked = rank_holders(&reads.services, &holders);
    ranked.retain(|holder| holder.slice.range().contains(id.address()));
    let mut seniors = ranked.clone();
    sort_by_seniority(&mut seniors, id.address());
    seniors.truncate(MAX_VOTER_COUNT);
    ranked.sort_by_cached_key(|holder| {
        (
            Reverse(holder.slice.get_state_at(id.address())),
            reads.slow_holders.contains(holder.peer_id()),
            count_hops(reads, holder),
            !seniors.iter().any(|it| it.peer_id() == holder.peer_id()),
        )
    });
    Some(ranked)
}
