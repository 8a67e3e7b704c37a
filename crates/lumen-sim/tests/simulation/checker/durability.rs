//! P1: the copies of a saved record.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property};

use super::history::{History, PEER_COUNT, SAVE_SECONDS, get_peer_id};

#[test]
fn replica_on_the_machine_of_the_author_or_of_another_replica_fails() {
    for machine in ["0", "2"] {
        History::new()
            .add_event(
                0,
                Observation::PeerOnline {
                    peer_id: get_peer_id(1),
                    machine: machine.into(),
                },
            )
            .assert_violations(&[Property::Durability]);
    }
}

#[test]
fn three_fsynced_copies_fail_unless_the_fourth_disk_was_lost() {
    let (id, durable_peer_ids) = (
        History::new().record.id(),
        Vec::from([0, 1, 2].map(get_peer_id)),
    );
    let inspections = [
        Observation::PendingWriteInspected {
            id,
            durable_peer_ids: durable_peer_ids.clone(),
        },
        Observation::SaveInspected {
            id,
            durable_peer_ids: durable_peer_ids.clone(),
        },
        Observation::DeletionInspected {
            peer_id: get_peer_id(5),
            id,
            durable_peer_ids,
        },
    ];
    for inspection in inspections {
        let history = History::new().add_event(SAVE_SECONDS, inspection);
        history.assert_violations(&[Property::Durability]);
        history
            .add_event(
                SAVE_SECONDS,
                Observation::DiskLost {
                    peer_id: get_peer_id(3),
                },
            )
            .assert_violations(&[]);
    }
}

#[test]
fn record_lost_with_two_disks_fails() {
    let mut history = History::new();
    for index in 0..PEER_COUNT {
        history = history.add_inventory(20, index, &[]).add_event(
            2000,
            Observation::DiskLost {
                peer_id: get_peer_id(index % 2),
            },
        );
    }
    history.assert_violations(&[Property::Durability]);
}

#[test]
fn record_must_survive_on_the_intact_disks_that_have_not_handed_it_off() {
    let is_loss_wrong = |lost_indexes: &[u8]| {
        let mut history = History::new().add_copies(SAVE_SECONDS, &[3, 4]);
        let handoff = Observation::IndexChanged {
            peer_id: get_peer_id(3),
            added_ids: Vec::new(),
            removed_ids: vec![history.record.id().prefix()],
        };
        history = history.add_event(SAVE_SECONDS + 10, handoff);
        for peer_id in lost_indexes.iter().copied().map(get_peer_id) {
            history = history.add_event(SAVE_SECONDS + 20, Observation::DiskLost { peer_id });
        }
        (0..10)
            .fold(history, |history, index| {
                history.add_inventory(20, index, &[])
            })
            .has_violation(Property::Durability)
    };
    assert!(!is_loss_wrong(&[0, 1, 2, 4]));
    assert!(is_loss_wrong(&[0, 1, 2]));
    assert!(is_loss_wrong(&[0, 1, 4]));
}

#[test]
fn record_must_survive_the_loss_of_two_machines_after_all_replicas_handed_it_off() {
    let mut history = History::new().add_copies(SAVE_SECONDS, &[1, 2, 3, 4]);
    for peer_id in [1, 2, 3].map(get_peer_id) {
        let handoff = Observation::IndexChanged {
            peer_id,
            added_ids: Vec::new(),
            removed_ids: vec![history.record.id().prefix()],
        };
        history = history.add_event(SAVE_SECONDS + 10, handoff);
    }
    for peer_id in [0, 4].map(get_peer_id) {
        history = history.add_event(SAVE_SECONDS + 20, Observation::DiskLost { peer_id });
    }
    let history = (0..PEER_COUNT).fold(history, |history, index| {
        history.add_inventory(20, index, &[])
    });
    assert!(history.has_violation(Property::Durability));
}

#[test]
fn deletion_needs_4_complete_holders() {
    let is_deletion_wrong = |complete_count| {
        let mut history = History::new();
        for index in complete_count..PEER_COUNT {
            history = history.add_slice(
                SAVE_SECONDS + 1,
                index,
                AddressRange::FULL,
                ChunkState::Syncing,
            );
        }
        let deletion = Observation::DeletionInspected {
            peer_id: get_peer_id(9),
            id: history.record.id(),
            durable_peer_ids: (0..9).map(get_peer_id).collect(),
        };
        history
            .add_slice(
                SAVE_SECONDS + 5,
                9,
                AddressRange::EMPTY,
                ChunkState::Syncing,
            )
            .add_event(SAVE_SECONDS + 10, deletion)
            .has_violation(Property::Durability)
    };
    assert!(is_deletion_wrong(3));
    assert!(!is_deletion_wrong(4));
}

#[test]
fn partial_holder_confirms_a_deletion_only_after_3_minutes_with_a_full_disk() {
    for (is_full, seconds, is_wrong) in [
        (false, 10, true),
        (true, 10, true),
        (true, 175, true),
        (false, 185, true),
        (true, 185, false),
    ] {
        let (mut history, peer_id) = (History::new(), get_peer_id(3));
        let deletion = Observation::DeletionInspected {
            peer_id: get_peer_id(9),
            id: history.record.id(),
            durable_peer_ids: (0..9).map(get_peer_id).collect(),
        };
        for index in 3..PEER_COUNT {
            history = history.add_slice(
                SAVE_SECONDS + 1,
                index,
                AddressRange::FULL,
                ChunkState::Syncing,
            );
        }
        if is_full {
            history = history.add_event(SAVE_SECONDS + 1, Observation::SpaceLimited { peer_id });
        }
        // A disk that is only slow or failing excuses nothing.
        let history = history
            .add_event(
                SAVE_SECONDS + 1,
                Observation::DiskImpaired {
                    peer_id,
                    is_impaired: true,
                },
            )
            .add_slice(SAVE_SECONDS + 2, 3, AddressRange::FULL, ChunkState::Partial)
            .add_slice(
                SAVE_SECONDS + 5,
                9,
                AddressRange::EMPTY,
                ChunkState::Syncing,
            )
            .add_event(SAVE_SECONDS + seconds, deletion);
        assert_eq!(history.has_violation(Property::Durability), is_wrong);
    }
}

#[test]
fn copy_that_was_damaged_before_its_confirmation_does_not_justify_a_deletion() {
    let is_deletion_wrong = |damage_seconds| {
        let (history, peer_id) = (History::new(), get_peer_id(3));
        let deletion = Observation::DeletionInspected {
            peer_id: get_peer_id(5),
            id: history.record.id(),
            durable_peer_ids: Vec::from([0, 1, 2].map(get_peer_id)),
        };
        history
            .add_event(
                SAVE_SECONDS + damage_seconds,
                Observation::DiskDamaged { peer_id },
            )
            .add_event(SAVE_SECONDS + 100, deletion)
            .has_violation(Property::Durability)
    };
    assert!(is_deletion_wrong(10));
    assert!(!is_deletion_wrong(90));
}
