//! Which peers should be the voters of an address. No answer depends on this choice.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{PeerId, Timestamp};

use crate::MAX_VOTER_COUNT;

/// Unfit voters stay while fewer voters than this would remain. Three voters have no quorum once one is
/// lost and another restarts.
pub const MIN_VOTER_COUNT: usize = 4;
/// The fewest voters that keep a quorum if any two are lost and all others restart. Their quorum is the
/// 4 machines that a write needs anyway.
pub const RESILIENT_VOTER_COUNT: usize = 6;

/// How well a peer can vote for an address, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    /// It has room and the address in its target range, and is complete there.
    Ready,
    /// Like `Ready`, but it is catching up or suspected. It can stay a voter, and cannot become one.
    Pending,
    /// It is shutting down, or has just gone offline. Without a successor, it is dropped only
    /// beside another such voter.
    Stopping,
    /// It holds the address, which is outside its target range.
    Surplus,
    /// It has no room.
    Full,
    /// It is leaving for good, or its disk has failed or stalled. Its departure needs 4 other holders anyway.
    Leaving,
    /// It has been offline for a while.
    Offline,
}

/// A voter, or a peer that could become one.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The peer.
    pub peer_id: PeerId,
    /// The peer's machine.
    pub machine_id: Arc<str>,
    /// Whether it is a voter now.
    pub is_voter: bool,
    /// Whether it has the address, and is `complete` there.
    pub is_complete: bool,
    /// How well it can vote.
    pub fitness: Fitness,
    /// Whether it keeps the address although it is unfit, so that it may fill up [`RESILIENT_VOTER_COUNT`].
    pub is_reserve: bool,
    /// When its process started.
    pub started_at: Timestamp,
    /// Whether it is reachable without NAT traversal.
    pub is_public: bool,
    /// Of the holders that want to withdraw from the address, those with the lowest values must stay.
    pub holder_rank: (bool, u32),
}

impl Candidate {
    fn is_departing(&self) -> bool {
        self.is_voter && matches!(self.fitness, Fitness::Stopping | Fitness::Offline)
    }
}

/// The sort key by which peers fill a vacancy. Uptimes within the same quarter of an hour count as equal.
pub fn rate_seniority(started_at: Timestamp, is_public: bool, peer_id: PeerId) -> impl Ord {
    (started_at.0.div_euclid(900_000_000), !is_public, peer_id)
}

/// Chooses the next voters. Those that qualify stay, and the longest uptime fills a vacancy.
///
/// `candidates` has every current voter. The result has at most one peer per machine. It has at least
/// [`RESILIENT_VOTER_COUNT`] if the reserves suffice for that, and otherwise [`MIN_VOTER_COUNT`] or all machines.
pub fn choose_voters(candidates: &[Candidate]) -> Vec<&Candidate> {
    let has_several_departures = candidates.iter().filter(|it| it.is_departing()).count() > 1;
    let get_rank = |candidate: &Candidate| match (candidate.is_voter, candidate.fitness) {
        (true, Fitness::Ready | Fitness::Pending) => Some(0),
        (false, Fitness::Ready) => Some(1),
        (true, Fitness::Surplus) => Some(2),
        (false, Fitness::Surplus) if candidate.is_complete && has_several_departures => Some(2),
        (true, Fitness::Stopping) => Some(3),
        (true, Fitness::Full) => Some(4),
        (false, Fitness::Surplus | Fitness::Full) if candidate.is_complete => Some(5),
        (true, Fitness::Leaving) => Some(6),
        (true, Fitness::Offline) => Some(7),
        (false, _) => None,
    };
    let mut ranked = Vec::from_iter(candidates.iter().filter(|it| get_rank(it).is_some()));
    ranked.sort_by_key(|it| {
        (
            get_rank(it),
            !it.is_voter,
            rate_seniority(it.started_at, it.is_public, it.peer_id),
        )
    });
    let mut machine_ids = BTreeSet::new();
    ranked.retain(|candidate| machine_ids.insert(&candidate.machine_id));

    // One stopping voter may be restarting. Several would use up the quorum, unless the whole ring stops.
    let keeps_stopping_voters = !has_several_departures
        || ranked
            .iter()
            .filter(|it| it.fitness <= Fitness::Pending || it.fitness == Fitness::Surplus)
            .count()
            < MIN_VOTER_COUNT;
    // A surplus voter stays until its successor has caught up.
    let lasting_machine_ids = BTreeSet::from_iter(candidates.iter().filter_map(|candidate| {
        let is_lasting = candidate.fitness <= Fitness::Pending
            || keeps_stopping_voters
                && candidate.is_voter
                && candidate.fitness == Fitness::Stopping;
        is_lasting.then_some(&candidate.machine_id)
    }));
    let max_rank = Some(2 + i32::from(keeps_stopping_voters));
    let usable_count = ranked.iter().filter(|it| get_rank(it) <= max_rank).count();
    let voter_count = usable_count.min(lasting_machine_ids.len());
    if voter_count < MIN_VOTER_COUNT {
        // A vote would keep any other surplus holder from withdrawing, and so from making room.
        ranked.sort_by_key(|it| match it.fitness {
            Fitness::Surplus if it.is_complete => (Some(2), false, it.holder_rank),
            _ => (get_rank(it), true, Default::default()),
        });
    }
    limit_voter_count(ranked, voter_count.clamp(MIN_VOTER_COUNT, MAX_VOTER_COUNT))
}

/// The first `voter_count` of `ranked`, and the reserves that complete [`RESILIENT_VOTER_COUNT`].
/// If there are too few, it adds none: a fifth voter would only enlarge the quorum after a restart.
fn limit_voter_count(mut ranked: Vec<&Candidate>, voter_count: usize) -> Vec<&Candidate> {
    let mut reserves = ranked.split_off(voter_count.min(ranked.len()));
    let mut voters = ranked;
    let staying_count = voters.iter().take_while(|it| !it.is_departing()).count();
    // Full voters refuse writes, so the others must be a quorum without them.
    let has_room = voters.iter().filter(|it| it.fitness != Fitness::Full);
    let admits_full_voters = has_room.count().min(staying_count) > RESILIENT_VOTER_COUNT / 2;
    reserves.retain(|it| {
        it.is_reserve && (it.fitness != Fitness::Full || it.is_voter && admits_full_voters)
    });
    let lasting_count = (voters.iter())
        .filter(|it| it.is_reserve || !it.is_departing() && it.fitness != Fitness::Leaving);
    if lasting_count.count() + reserves.len() >= RESILIENT_VOTER_COUNT {
        reserves.truncate(RESILIENT_VOTER_COUNT.saturating_sub(voters.len()));
        voters.extend(reserves);
    } else if staying_count == MIN_VOTER_COUNT - 1
        && voters[staying_count..].iter().all(|it| it.is_departing())
    {
        // The staying voters then remain a quorum, also after a restart.
        voters.truncate(MIN_VOTER_COUNT);
    }
    voters
}
