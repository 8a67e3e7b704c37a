//! The evidence of single stores after an outage, and copies in another ring.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property, ReadOutcome};

use super::history::{History, SAVE_SECONDS, get_peer_id, get_time};

/// Whether peer 9 may not report the record as absent 1,900 s after the save.
fn is_miss_wrong(history: History) -> bool {
    (history.add_read(1900, ReadOutcome::NotFound)).has_violation(Property::Integrity)
}

fn start_holders(history: History, seconds: i64, indexes: &[u8], state: ChunkState) -> History {
    (indexes.iter()).fold(history.start_peers(seconds, indexes), |history, index| {
        history.add_slice(seconds, *index, AddressRange::FULL, state)
    })
}

/// Restores the peer `index` to an image from before its first holder set.
fn restore_first_image(history: History, seconds: i64, index: u8) -> History {
    let (peer_id, image_time) = (get_peer_id(index), get_time(10));
    (history.add_event(seconds, Observation::DiskLost { peer_id })).add_event(
        seconds,
        Observation::DiskRestored {
            peer_id,
            image_time,
        },
    )
}

fn accept_loss(history: History) -> History {
    let peer_id = get_peer_id(9);
    history.add_event(SAVE_SECONDS + 1800, Observation::LossAccepted { peer_id })
}

#[test]
fn partial_holder_that_ran_beside_the_replicas_ends_the_exception() {
    // Peer 9 is the last complete holder. Peer 4 is `partial` beside the record's 4 peers.
    let create_history = |witness_stop_seconds, returning_peers: &[u8]| {
        let history =
            (History::new().stop_peers(100, &[0, 1, 2, 3, 4, 5, 6, 7, 8])).stop_peers(300, &[9]);
        let history = start_holders(history, 500, &[0, 1, 2, 3, 4], ChunkState::Partial)
            .stop_peers(SAVE_SECONDS + 1, &[0, 1, 2, 3])
            .stop_peers(witness_stop_seconds, &[4])
            .start_peers(SAVE_SECONDS + 1000, &[9]);
        start_holders(
            history,
            SAVE_SECONDS + 1500,
            returning_peers,
            ChunkState::Complete,
        )
    };
    assert!(is_miss_wrong(create_history(SAVE_SECONDS - 10, &[4])));
    assert!(!is_miss_wrong(create_history(SAVE_SECONDS - 10, &[])));
    assert!(!is_miss_wrong(accept_loss(create_history(
        SAVE_SECONDS - 10,
        &[4]
    ))));
    // Peer 4 has seen the replicas depart.
    assert!(!is_miss_wrong(create_history(SAVE_SECONDS + 100, &[4])));
}

#[test]
fn claim_that_exposes_an_old_image_outlasts_its_witness() {
    let create_history = |witness_uptime_seconds: i64| {
        let history = (History::new().stop_peers(SAVE_SECONDS - 1, &[8]))
            .stop_peers(SAVE_SECONDS + 1, &[0, 1, 2, 3, 4, 5, 6, 7, 9]);
        let history = restore_first_image(history, SAVE_SECONDS + 2, 9);
        let history = start_holders(history, SAVE_SECONDS + 1000, &[9], ChunkState::Complete);
        start_holders(history, SAVE_SECONDS + 1200, &[8], ChunkState::Partial)
            .stop_peers(SAVE_SECONDS + 1200 + witness_uptime_seconds, &[8])
    };
    assert!(is_miss_wrong(create_history(200)));
    assert!(!is_miss_wrong(create_history(1)));
    assert!(!is_miss_wrong(accept_loss(create_history(200))));
}

#[test]
fn copy_on_a_partial_holder_is_unreachable_until_its_ring_merges() {
    // Peer 8 has started beyond a partition. Peer 5 has the only online copy.
    let create_history = |ring: &[u8]| {
        let machines = ["8".into()].into();
        (History::new().stop_peers(30, &[8]))
            .add_event(900, Observation::Partitioned { machines })
            .start_peers(950, &[8])
            .add_copies(SAVE_SECONDS, &[5])
            .add_slice(SAVE_SECONDS, 5, AddressRange::FULL, ChunkState::Partial)
            .stop_peers(SAVE_SECONDS + 100, &[0, 1, 2, 3, 4, 6, 7])
            .add_event(SAVE_SECONDS + 1850, Observation::Healed)
            .add_event(SAVE_SECONDS + 1851, create_rings(ring))
    };
    assert!(!is_miss_wrong(create_history(&[8, 9])));
    assert!(is_miss_wrong(create_history(&[5, 8, 9])));
    assert!(is_miss_wrong(create_history(&[5, 9])));
}

/// Of the peers 5, 8 and 9, those in `indexes` form one ring, and the others a second.
fn create_rings(indexes: &[u8]) -> Observation {
    let (first, second) =
        ([5, 8, 9].map(get_peer_id).into_iter()).partition(|id| indexes.contains(&id.0[0]));
    let rings = vec![first, second];
    Observation::RingsChanged { rings }
}

#[test]
fn intact_reader_is_evidence_within_two_minutes_of_its_return() {
    let create_history = |partition_seconds| {
        (History::new().add_partition(SAVE_SECONDS + partition_seconds, 5))
            .stop_peers(SAVE_SECONDS + 800, &[5, 6, 7, 8, 9])
            .start_peers(SAVE_SECONDS + 1850, &[5, 6, 7, 8, 9])
    };
    assert!(is_miss_wrong(create_history(700)));
    assert!(!is_miss_wrong(create_history(500)));
}
