//! P1: a replica is deleted only after complete holders have it.

use lumen_core::{Address, ChunkState, Timestamp};

use super::timeline::{Interval, MAX_SAMPLING_DELAY, PeerTimeline, Timeline};
use super::{Observation, Property, Report};

/// Whether other peers saw `address` as complete at some time in `interval`. A complete holder that
/// has refused a record reports `partial` only to its users.
fn was_complete(peer: &PeerTimeline, address: Address, interval: Interval) -> bool {
    let past = Interval::new(Timestamp::MIN, interval.start);
    let earlier_state = (peer.get_states(address, past))
        .filter(|state| *state != Some(ChunkState::Partial))
        .last();
    peer.is_online_during(interval)
        && (earlier_state
            .into_iter()
            .chain(peer.get_states(address, interval)))
        .any(|state| state == Some(ChunkState::Complete))
}

/// A holder was complete between a replica's withdrawal and its deletion. The other three may never
/// have reported that, if their sources lagged.
pub(super) fn check_confirmations(timeline: &Timeline, report: &mut Report) {
    for event in &timeline.events {
        let Observation::DeletionInspected { peer_id, id, .. } = &event.observation else {
            continue;
        };
        let (peer, address) = (timeline.get_peer(peer_id), id.address());
        let sampling_interval = Interval::from_end(event.time, MAX_SAMPLING_DELAY);
        if peer.has_lost_data_during(Interval::new(Timestamp::MIN, event.time))
            || timeline
                .acceptance_times
                .first()
                .is_some_and(|time| *time <= event.time)
            || !peer.is_online_throughout(sampling_interval)
        {
            continue;
        }
        let withdrawn_at = peer.find_withdrawal_time(address, sampling_interval.start);
        let interval = Interval::new(withdrawn_at, event.time);
        if !(timeline.iter_possible_holders(address))
            .any(|other| other.machine != peer.machine && was_complete(other, address, interval))
        {
            let message =
                format!("peer {peer_id:?} deleted record {id:?} without a complete holder");
            report.add_violation(Property::Durability, event.time, message);
        }
    }
}
