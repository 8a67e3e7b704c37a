//! P3: reads, listings and catch-ups that miss a saved record.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property, ReadOutcome};

use super::history::{History, SAVE_SECONDS, get_peer_id, get_time};
use super::listings::WHOLE_RING;

/// Whether a miss that starts `age_seconds` after the save is wrong. Asserts that a read, a listing
/// and a catch-up get the same verdict.
#[track_caller]
fn is_miss_wrong(history: History, age_seconds: i64) -> bool {
    let catch_up = Observation::CaughtUp {
        peer_id: get_peer_id(9),
        started_at: get_time(SAVE_SECONDS + age_seconds),
        range: AddressRange::FULL,
        stored_ids: [].into(),
    };
    let history = history
        .add_read(age_seconds, ReadOutcome::NotFound)
        .add_listing(age_seconds, &WHOLE_RING, &[], &[])
        .add_event(SAVE_SECONDS + age_seconds + 5, catch_up);
    let verdicts = [Property::Integrity, Property::Listing, Property::CatchUp]
        .map(|property| history.has_violation(property));
    assert_eq!(verdicts, [verdicts[0]; 3]);
    verdicts[0]
}

fn destroy_copies(history: History) -> History {
    (0..4).map(get_peer_id).fold(history, |history, peer_id| {
        history.add_event(SAVE_SECONDS + 1, Observation::DiskLost { peer_id })
    })
}

#[test]
fn miss_is_wrong_from_the_moment_of_the_save() {
    assert!(!is_miss_wrong(History::new(), -1));
    assert!(is_miss_wrong(History::new(), 1));
    assert!(is_miss_wrong(History::new(), 900));
}

#[test]
fn no_partition_heal_outage_or_loss_excuses_a_miss() {
    let create_partition = || History::new().add_partition(900, 4);
    for history in [
        create_partition(),
        create_partition().add_event(SAVE_SECONDS + 99, Observation::Healed),
        History::new().stop_peers(SAVE_SECONDS + 1, &[0, 1, 2, 3, 4, 5, 6, 7, 8]),
        destroy_copies(History::new()),
    ] {
        assert!(is_miss_wrong(history, 100));
    }
}

#[test]
fn recovery_excuses_only_later_misses_of_the_records_that_no_reachable_holder_had() {
    let stop_copies = |indexes: &[u8]| History::new().stop_peers(SAVE_SECONDS + 1, indexes);
    let is_wrong = |history: History, age_seconds| {
        is_miss_wrong(history.add_recovery(SAVE_SECONDS + 50, None), age_seconds)
    };
    assert!(!is_wrong(stop_copies(&[0, 1, 2, 3]), 100));
    assert!(!is_wrong(destroy_copies(History::new()), 100));
    assert!(!is_wrong(History::new().add_partition(900, 4), 100));
    assert!(is_wrong(stop_copies(&[0, 1, 2, 3]), 20));
    assert!(is_wrong(stop_copies(&[0, 1, 2]), 100));
    let later_copy = stop_copies(&[0, 1, 2, 3]).add_copies(SAVE_SECONDS, &[4]);
    assert!(is_wrong(later_copy, 100));
    let earlier_recovery = stop_copies(&[0, 1, 2, 3]).add_recovery(SAVE_SECONDS - 1, None);
    assert!(is_miss_wrong(earlier_recovery, 100));
}

#[test]
fn recovery_excuses_no_miss_of_a_record_whose_author_was_online() {
    let other_addresses = AddressRange::new(History::new().record.id().address(), 1).complement();
    let history = (History::new().stop_peers(SAVE_SECONDS + 1, &[1, 2, 3]))
        .add_slice(SAVE_SECONDS + 1, 0, other_addresses, ChunkState::Complete)
        .add_recovery(SAVE_SECONDS + 50, None);
    assert!(is_miss_wrong(history, 100));
}

#[test]
fn abandoned_record_is_required_once_a_returned_holder_is_complete_or_has_had_time_to_converge() {
    let start_holder = || {
        (History::new().stop_peers(SAVE_SECONDS + 1, &[0, 1, 2, 3]))
            .add_recovery(SAVE_SECONDS + 50, None)
            .start_peers(SAVE_SECONDS + 60, &[1])
            .add_slice(
                SAVE_SECONDS + 60,
                1,
                AddressRange::FULL,
                ChunkState::Syncing,
            )
    };
    let complete_holder = || {
        start_holder().add_slice(
            SAVE_SECONDS + 80,
            1,
            AddressRange::FULL,
            ChunkState::Complete,
        )
    };
    assert!(!is_miss_wrong(complete_holder(), 70));
    assert!(is_miss_wrong(complete_holder(), 90));
    assert!(!is_miss_wrong(start_holder(), 600));
    assert!(is_miss_wrong(start_holder(), 700));
}

#[test]
fn reverted_disks_excuse_no_miss_once_the_holders_have_converged() {
    let revert_disks = || {
        (1..4).fold(History::new(), |history, index| {
            history.restore_disk(SAVE_SECONDS + 10, index, 500)
        })
    };
    assert!(!is_miss_wrong(revert_disks(), 600));
    assert!(is_miss_wrong(revert_disks(), 700));
}

#[test]
fn reverted_disks_excuse_a_miss_only_if_two_of_eight_holders_were_reverted_at_once() {
    let revert_first =
        || (History::new().stop_peers(100, &[6, 7])).restore_disk(SAVE_SECONDS + 10, 1, 500);
    let is_wrong = |history: History, age_seconds| {
        is_miss_wrong(history.restore_disk(SAVE_SECONDS + 50, 2, 500), age_seconds)
    };
    assert!(is_miss_wrong(revert_first(), 100));
    assert!(!is_wrong(revert_first(), 100));
    assert!(is_wrong(revert_first(), 20));
    let add_slice =
        |seconds, range| revert_first().add_slice(seconds, 1, range, ChunkState::Complete);
    assert!(is_wrong(
        add_slice(SAVE_SECONDS + 20, AddressRange::FULL),
        100
    ));
    let other_addresses = AddressRange::new(History::new().record.id().address(), 1).complement();
    assert!(is_wrong(add_slice(400, other_addresses), 100));
    let (peer_id, machine) = (get_peer_id(2), "1".into());
    let shared_machine = revert_first().add_event(1, Observation::PeerOnline { peer_id, machine });
    assert!(is_wrong(shared_machine, 100));
}

#[test]
fn nine_holders_tolerate_two_reverted_disks() {
    let revert_disks = |disk_count| {
        (0..disk_count).fold(History::new().stop_peers(100, &[7]), |history, index| {
            history.restore_disk(SAVE_SECONDS + 10, index, 500)
        })
    };
    assert!(is_miss_wrong(revert_disks(2), 100));
    assert!(!is_miss_wrong(revert_disks(3), 100));
}

#[test]
fn image_of_a_founder_without_neighbors_excuses_a_miss() {
    let history = History::new().restore_disk(SAVE_SECONDS + 10, 0, -1);
    assert!(!is_miss_wrong(history, 100));
}
