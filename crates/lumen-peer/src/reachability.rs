//! Whether this peer and its neighbors can be contacted, for the status.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::Problem;
use lumen_net::Reachability;
use serde::{Deserialize, Serialize};

use crate::REQUIRED_MACHINE_COUNT;
use crate::membership::PeerRecord;
use crate::services::Services;

/// With more peers behind NAT for each public one, a few failures or uplinks limit the network.
const MAX_PEERS_PER_PUBLIC_PEER: usize = 20;
const ADVICE: &str = "On a router with a public address, forward the port of `--listen` for UDP and \
    TCP, or run more peers on public servers, or start `lumen relay` on one and pass its URL with `--relay`.";

/// How other peers can contact this one first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum ReachabilityState {
    /// No other peer has answered a measurement yet.
    #[default]
    Unknown,
    /// Directly. The peer also introduces peers behind NAT.
    Public,
    /// Through an introducer, because a NAT or a firewall drops unsolicited datagrams.
    BehindNat,
    /// Through an introducer over TCP, because no datagram arrives.
    TcpOnly,
    /// Not at all: the peer is not public and has no introducer.
    Unreachable,
}

/// The reachability of a peer and of its neighbors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ReachabilityStatus {
    /// The reachability of this peer.
    pub state: ReachabilityState,
    /// The unsuspected neighbors that are public, have an introducer, or are in contact with this peer.
    pub reachable_neighbor_count: usize,
    /// Those of them that are public.
    pub public_neighbor_count: usize,
}

/// Returns the status and its problems.
pub(crate) fn inspect_reachability(services: &Services) -> (ReachabilityStatus, Vec<Problem>) {
    let neighborhood = services.membership.get_neighborhood();
    let own_record = services.membership.get_own_record();
    let reachable = Vec::from_iter(neighborhood.neighbors.iter().filter(|peer| {
        !neighborhood.suspected_ids.contains(&peer.peer_id())
            && (peer.address.is_public
                || has_introducer(peer)
                || services.network.is_recent_peer(&peer.peer_id()))
    }));
    let status = ReachabilityStatus {
        state: match services.network.transport().get_reachability() {
            Reachability::Unknown => ReachabilityState::Unknown,
            Reachability::Public => ReachabilityState::Public,
            _ if !has_introducer(&own_record) => ReachabilityState::Unreachable,
            Reachability::BehindNat => ReachabilityState::BehindNat,
            Reachability::TcpOnly => ReachabilityState::TcpOnly,
        },
        reachable_neighbor_count: reachable.len(),
        public_neighbor_count: reachable
            .iter()
            .filter(|peer| peer.address.is_public)
            .count(),
    };
    let iter_listed = || neighborhood.neighbors.iter().chain([&own_record]);
    let reachable_machine_count =
        count_required_machines(reachable.into_iter().chain([&own_record]));
    let counts = NeighborCounts {
        unsuspected_count: neighborhood.neighbors.len() - neighborhood.suspected_ids.len(),
        lacks_reachable_quorum: reachable_machine_count < REQUIRED_MACHINE_COUNT
            && count_required_machines(iter_listed()) == REQUIRED_MACHINE_COUNT,
        has_relay: iter_listed().any(|peer| !peer.address.relay_urls.is_empty()),
    };
    let problem = match neighborhood.neighbors.is_empty() {
        _ if services.network.is_paused() => None,
        true => find_relay_problem(status.state, services.membership.has_relay_url()),
        false => find_problem(&status, &counts),
    };
    (status, Vec::from_iter(problem))
}

/// The number of machines of `peers`, but at most [`REQUIRED_MACHINE_COUNT`].
pub(crate) fn count_required_machines<'a>(
    peers: impl Iterator<Item = &'a Arc<PeerRecord>>,
) -> usize {
    let mut machine_ids = BTreeSet::new();
    let first_peers = peers.filter(|peer| machine_ids.insert(&peer.machine_id));
    first_peers.take(REQUIRED_MACHINE_COUNT).count()
}

fn has_introducer(peer: &PeerRecord) -> bool {
    !peer.address.introducers.is_empty()
}

struct NeighborCounts {
    unsuspected_count: usize,
    /// The listed machines could save a write, but the reachable ones cannot.
    lacks_reachable_quorum: bool,
    has_relay: bool,
}

/// The problem of a peer without neighbors. Other problems name the other causes.
fn find_relay_problem(state: ReachabilityState, has_relay_url: bool) -> Option<Problem> {
    let lacks_introducer = matches!(
        state,
        ReachabilityState::Unknown | ReachabilityState::Unreachable
    );
    let message = "No relay or public peer answers, so peers behind NAT cannot contact each other. \
        Check the network connection, and that `lumen relay` is running. If its URL has changed, \
        restart with the new one in `--relay`.";
    (lacks_introducer && has_relay_url).then(|| Problem::new("unreachable", message.to_owned()))
}

/// The most severe problem of a peer with neighbors.
fn find_problem(status: &ReachabilityStatus, counts: &NeighborCounts) -> Option<Problem> {
    let (count, reachable_count) = (counts.unsuspected_count, status.reachable_neighbor_count);
    let public_count =
        status.public_neighbor_count + usize::from(status.state == ReachabilityState::Public);
    let reachable_neighbors = match reachable_count {
        0 => "No neighbor is".to_owned(),
        1 => "Only 1 neighbor is".to_owned(),
        _ => format!("Only {reachable_count} neighbors are"),
    };
    let (code, cause) = if status.state == ReachabilityState::Unreachable {
        let cause = "Other peers cannot contact this one: it is behind a NAT or a firewall, and no \
            public peer or relay introduces it.";
        ("unreachable", cause.to_owned())
    } else if counts.lacks_reachable_quorum && reachable_count >= count {
        let message = format!(
            "{reachable_neighbors} reachable, so writes may stay pending. The others \
            have stopped answering. Check that they are running, and the network connection."
        );
        return Some(Problem::new("too_few_reachable", message));
    } else if counts.lacks_reachable_quorum || 4 * reachable_count < 3 * count {
        let cause = format!(
            "{reachable_neighbors} reachable, so writes may stay pending. Neighbors behind NAT \
            without an introducer: {}.",
            count - reachable_count
        );
        ("too_few_reachable", cause)
    } else if !counts.has_relay && count > MAX_PEERS_PER_PUBLIC_PEER * public_count.max(1) {
        let cause = format!(
            "Only {public_count} of the {} peers in this neighborhood are public, and all others \
            depend on them.",
            count + 1
        );
        ("too_few_public", cause)
    } else {
        return None;
    };
    Some(Problem::new(code, format!("{cause} {ADVICE}")))
}

#[cfg(test)]
mod tests {
    use super::ReachabilityState::*;
    use super::*;

    #[test]
    fn peer_without_neighbors_names_its_lost_relay() {
        for state in [Unknown, Unreachable] {
            assert!(
                find_relay_problem(state, true)
                    .unwrap()
                    .message
                    .contains("`lumen relay`")
            );
            assert!(find_relay_problem(state, false).is_none());
        }
        for state in [Public, BehindNat, TcpOnly] {
            assert!(find_relay_problem(state, true).is_none());
        }
    }

    #[test]
    fn port_forwarding_is_advised_only_for_neighbors_without_an_introducer() {
        for (unsuspected_count, expects_advice) in [(2, false), (7, true)] {
            let status = ReachabilityStatus {
                state: Public,
                reachable_neighbor_count: 2,
                public_neighbor_count: 2,
            };
            let counts = NeighborCounts {
                unsuspected_count,
                lacks_reachable_quorum: true,
                has_relay: false,
            };
            let problem = find_problem(&status, &counts).unwrap();
            assert_eq!(problem.code, "too_few_reachable");
            assert_eq!(problem.message.contains(ADVICE), expects_advice);
        }
    }

    #[test]
    fn problem_follows_reachable_neighbors_instead_of_listed_ones() {
        for (state, reachable_count, public_count, has_relay, expected_code) in [
            (BehindNat, 79, 16, false, None),
            (BehindNat, 79, 0, true, None),
            (BehindNat, 79, 2, false, Some("too_few_public")),
            (Public, 20, 1, false, Some("too_few_reachable")),
            (Unreachable, 79, 16, false, Some("unreachable")),
        ] {
            let status = ReachabilityStatus {
                state,
                reachable_neighbor_count: reachable_count,
                public_neighbor_count: public_count,
            };
            let counts = NeighborCounts {
                unsuspected_count: 79,
                lacks_reachable_quorum: false,
                has_relay,
            };
            let code = find_problem(&status, &counts).map(|problem| problem.code);
            assert_eq!(code.as_deref(), expected_code);
        }
    }
}
