//! The exception of P3 for copies that are switched off.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property, ReadOutcome};

use super::history::{History, SAVE_SECONDS, get_peer_id, get_time};

const SAVING_PEERS: &[u8] = &[0, 1, 2, 3];

/// Whether peer 9 may not report the record as absent 1,900 s after the save.
fn is_miss_wrong(history: History) -> bool {
    (history.add_read(1900, ReadOutcome::NotFound)).has_violation(Property::Integrity)
}

/// The record's 4 peers stop a second after the save.
fn create_history() -> History {
    History::new().stop_peers(SAVE_SECONDS + 1, SAVING_PEERS)
}

#[test]
fn miss_is_exempt_if_the_few_copies_stopped_at_once() {
    assert!(!is_miss_wrong(create_history()));
}

#[test]
fn any_reachable_copy_ends_the_exception() {
    assert!(is_miss_wrong(
        create_history().add_copies(SAVE_SECONDS, &[5])
    ));
    assert!(is_miss_wrong(
        create_history().start_peers(SAVE_SECONDS + 1700, &[0])
    ));
    // A returning peer has 2 minutes to find the ring.
    assert!(!is_miss_wrong(
        create_history().start_peers(SAVE_SECONDS + 1800, &[0])
    ));
}

#[test]
fn copies_stay_reachable_when_the_only_public_peer_stops() {
    let hide_peers = |history: History| {
        [0, 1, 2, 3, 4, 5, 6, 7, 9]
            .iter()
            .fold(history, |history, index: &u8| {
                let (machine, is_behind_nat) = (index.to_string(), true);
                history.add_event(
                    0,
                    Observation::NatChanged {
                        machine,
                        is_behind_nat,
                    },
                )
            })
    };
    let stop_public_peer = |history| hide_peers(history).stop_peers(SAVE_SECONDS + 100, &[8]);
    assert!(is_miss_wrong(stop_public_peer(History::new())));
    let history = create_history().start_peers(SAVE_SECONDS + 200, &[0]);
    assert!(!is_miss_wrong(stop_public_peer(history)));
}

#[test]
fn former_holder_that_returns_into_a_partition_may_not_confirm_an_absence() {
    let machines = ["9".into()].into();
    let history = History::new()
        .stop_peers(500, &[9])
        .add_event(SAVE_SECONDS + 100, Observation::Partitioned { machines })
        .start_peers(SAVE_SECONDS + 200, &[9]);
    assert!(is_miss_wrong(history));
}

#[test]
fn holder_that_had_10_minutes_to_fetch_the_record_ends_the_exception() {
    let create_history = |age_seconds| {
        (History::new().add_copies(SAVE_SECONDS, SAVING_PEERS))
            .stop_peers(SAVE_SECONDS + age_seconds, SAVING_PEERS)
    };
    assert!(!is_miss_wrong(create_history(590)));
    assert!(is_miss_wrong(create_history(610)));
}

#[test]
fn loss_of_half_of_the_machines_ends_the_exception() {
    assert!(is_miss_wrong(
        create_history().stop_peers(SAVE_SECONDS + 1, &[4])
    ));
    assert!(!is_miss_wrong(
        create_history().stop_peers(SAVE_SECONDS + 100, &[4])
    ));
}

#[test]
fn majority_of_former_holders_may_not_confirm_an_absence() {
    let former_peers = &[4, 5, 6, 7, 8, 9];
    let history = (create_history().stop_peers(500, former_peers))
        .start_peers(SAVE_SECONDS + 1000, former_peers);
    assert!(is_miss_wrong(history));
}

#[test]
fn operator_can_accept_the_loss_of_machines() {
    let accept_loss = |history: History| {
        let peer_id = get_peer_id(9);
        history.add_event(SAVE_SECONDS + 1500, Observation::LossAccepted { peer_id })
    };
    assert!(!is_miss_wrong(accept_loss(
        create_history().stop_peers(SAVE_SECONDS + 1, &[4])
    )));
    let former_peers = &[4, 5, 6, 7, 8, 9];
    let history = (create_history().stop_peers(500, former_peers))
        .start_peers(SAVE_SECONDS + 1000, former_peers);
    assert!(!is_miss_wrong(accept_loss(history)));
}

#[test]
fn last_holders_may_confirm_an_absence_once_all_but_a_brief_minority_have_returned() {
    let restart_network = |outage_seconds: i64, returning_peers: &[u8]| {
        (create_history().stop_peers(SAVE_SECONDS + 100, &[4, 5, 6, 7, 8, 9]))
            .start_peers(SAVE_SECONDS + 100 + outage_seconds, returning_peers)
    };
    assert!(!is_miss_wrong(restart_network(1000, &[4, 5, 6, 7, 8, 9])));
    assert!(is_miss_wrong(restart_network(1000, &[5, 6, 7, 8, 9])));
    assert!(!is_miss_wrong(restart_network(100, &[6, 7, 8, 9])));
    assert!(is_miss_wrong(restart_network(100, &[7, 8, 9])));
}

#[test]
fn old_image_is_exempt_only_until_a_newer_store_returns() {
    // The image of peer 9 predates its first holder set. Peers 7 and 8 stop just before the save.
    let create_history = || {
        let (peer_id, image_time) = (get_peer_id(9), get_time(10));
        create_history()
            .stop_peers(SAVE_SECONDS - 1, &[7, 8])
            .stop_peers(SAVE_SECONDS + 1, &[4, 5, 6, 9])
            .add_event(SAVE_SECONDS + 2, Observation::DiskLost { peer_id })
            .add_event(
                SAVE_SECONDS + 2,
                Observation::DiskRestored {
                    peer_id,
                    image_time,
                },
            )
            .start_peers(SAVE_SECONDS + 1000, &[9])
            .add_slice(
                SAVE_SECONDS + 1001,
                9,
                AddressRange::FULL,
                ChunkState::Complete,
            )
    };
    assert!(!is_miss_wrong(create_history()));
    assert!(is_miss_wrong(
        create_history().start_peers(SAVE_SECONDS + 1500, &[7, 8])
    ));
}

#[test]
fn store_that_missed_only_churn_is_no_evidence() {
    let history = (create_history().stop_peers(500, &[8])).start_peers(SAVE_SECONDS + 1500, &[8]);
    assert!(!is_miss_wrong(history));
}

#[test]
fn partition_is_no_evidence_for_a_side_whose_peers_all_joined_after_an_outage() {
    let (founder_id, reader_id) = (get_peer_id(0), get_peer_id(10));
    let restoration = Observation::DiskRestored {
        peer_id: founder_id,
        image_time: get_time(10),
    };
    let read = Observation::Read {
        peer_id: reader_id,
        started_at: get_time(SAVE_SECONDS + 1900),
        id: History::new().record.id(),
        outcome: ReadOutcome::NotFound,
    };
    let history = History::new()
        .add_partition(SAVE_SECONDS + 700, 5)
        .stop_peers(SAVE_SECONDS + 800, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9])
        .add_event(
            SAVE_SECONDS + 801,
            Observation::DiskLost {
                peer_id: founder_id,
            },
        )
        .add_event(SAVE_SECONDS + 801, restoration)
        .start_peers(SAVE_SECONDS + 1800, &[0, 10])
        .add_event(SAVE_SECONDS + 1850, Observation::Healed)
        .add_slice(
            SAVE_SECONDS + 1860,
            10,
            AddressRange::FULL,
            ChunkState::Complete,
        )
        .add_event(SAVE_SECONDS + 1900, read);
    assert!(!history.has_violation(Property::Integrity));
    assert!((history.start_peers(SAVE_SECONDS + 1700, &[5])).has_violation(Property::Integrity));
}

#[test]
fn one_old_image_does_not_excuse_holders_that_had_10_minutes_before_a_partition() {
    let (peer_id, image_time) = (get_peer_id(8), get_time(500));
    let history = (History::new().add_copies(SAVE_SECONDS, SAVING_PEERS))
        .add_partition(SAVE_SECONDS + 700, 4)
        .add_event(SAVE_SECONDS + 800, Observation::DiskLost { peer_id })
        .add_event(
            SAVE_SECONDS + 800,
            Observation::DiskRestored {
                peer_id,
                image_time,
            },
        );
    assert!(is_miss_wrong(history));
}

#[test]
fn healed_partition_without_an_online_copy_beyond_it_is_no_loss() {
    let create_history = |heal_seconds| {
        let machines = ["9".into()].into();
        create_history()
            .add_event(SAVE_SECONDS + 100, Observation::Partitioned { machines })
            .add_event(SAVE_SECONDS + heal_seconds, Observation::Healed)
    };
    assert!(!is_miss_wrong(create_history(1890)));
    assert!(is_miss_wrong(create_history(1910)));
}

#[test]
fn holder_that_has_handed_the_record_off_is_no_evidence() {
    let history = (History::new().add_copies(SAVE_SECONDS, &[0, 1, 2, 3, 9]))
        .stop_peers(SAVE_SECONDS + 100, &[4, 5, 6, 7, 8])
        .stop_peers(SAVE_SECONDS + 610, SAVING_PEERS);
    let (peer_id, removed_ids) = (get_peer_id(9), vec![history.record.id().prefix()]);
    let handoff = Observation::IndexChanged {
        peer_id,
        added_ids: Vec::new(),
        removed_ids,
    };
    let history = (history.add_event(SAVE_SECONDS + 605, handoff))
        .add_event(SAVE_SECONDS + 700, Observation::LossAccepted { peer_id });
    assert!(!is_miss_wrong(history));
}

#[test]
fn store_that_had_withdrawn_needs_only_the_holders_of_that_time() {
    let restart_network = |returning_peers: &[u8]| {
        let history = (create_history().add_slice(
            SAVE_SECONDS + 100,
            9,
            AddressRange::EMPTY,
            ChunkState::Syncing,
        ))
        .stop_peers(SAVE_SECONDS + 200, &[4, 5, 6, 7, 8, 9])
        .start_peers(SAVE_SECONDS + 1500, returning_peers);
        history.add_slice(
            SAVE_SECONDS + 1501,
            9,
            AddressRange::FULL,
            ChunkState::Complete,
        )
    };
    assert!(!is_miss_wrong(restart_network(&[4, 5, 6, 7, 8, 9])));
    assert!(is_miss_wrong(restart_network(&[5, 6, 7, 8, 9])));
}

#[test]
fn copy_to_which_no_address_leads_is_unreachable_only_after_an_old_image() {
    let is_wrong = |restored_index: Option<u8>, ring: &[u8], others: &[u8]| {
        let image_time = get_time(10);
        let mut history = create_history().start_peers(SAVE_SECONDS + 100, &[0]);
        if let Some(peer_id) = restored_index.map(get_peer_id) {
            history = history.add_event(
                900,
                Observation::DiskRestored {
                    peer_id,
                    image_time,
                },
            );
        }
        is_miss_wrong(history.add_unreachable_peers(SAVE_SECONDS + 101, ring, others))
    };
    assert!(!is_wrong(Some(0), &[9], &[0]));
    assert!(is_wrong(Some(0), &[0], &[9]));
    assert!(is_wrong(Some(8), &[9], &[0]));
    assert!(is_wrong(None, &[9], &[0]));
}

#[test]
fn peer_without_an_address_of_any_holder_may_not_confirm_an_absence() {
    let history = (History::new().stop_peers(500, &[9]))
        .start_peers(SAVE_SECONDS + 1000, &[9])
        .add_slice(
            SAVE_SECONDS + 1000,
            9,
            AddressRange::FULL,
            ChunkState::Syncing,
        )
        .add_unreachable_peers(SAVE_SECONDS + 1001, &[9], &[0, 1, 2, 3, 4, 5, 6, 7, 8]);
    assert!(is_miss_wrong(history));
}

#[test]
fn new_last_holders_count_toward_the_majority_only_once_they_have_returned() {
    let restart_network = |returning_peers: &[u8]| {
        let history = [6, 7, 8].iter().fold(create_history(), |history, &index| {
            let state = ChunkState::Complete;
            history
                .add_slice(SAVE_SECONDS + 50, index, AddressRange::new(0, 1), state)
                .add_slice(SAVE_SECONDS + 90, index, AddressRange::FULL, state)
        });
        (history.stop_peers(SAVE_SECONDS + 100, &[4, 5, 6, 7, 8, 9]))
            .start_peers(SAVE_SECONDS + 200, returning_peers)
    };
    assert!(!is_miss_wrong(restart_network(&[6, 7, 8, 9])));
    assert!(is_miss_wrong(restart_network(&[9])));
}
