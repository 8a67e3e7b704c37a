//! The rules of a voter that affect only the time to progress, or the size of its ledger.

use lumen_core::{AddressRange, IdPrefix};
use lumen_quorum::{Branch, Lineage, Rule, Tally, VoterHistory};

use crate::{LINEAGE, RANGE, create_configuration, create_history, create_map, create_state};

#[test]
fn a_peer_follows_a_history_that_names_it_outside_its_held_range() {
    let mut state = create_state(0, &VoterHistory::default());
    assert!(state.try_set_held_range(AddressRange::EMPTY));
    assert!(!state.merge_histories(&create_map(&create_history(1, 1..4))));
    state.merge_histories(&create_map(&create_history(2, 0..3)));
    assert_eq!(state.ledger().list_named_ranges(), [RANGE]);
    state.merge_histories(&create_map(&create_history(3, 1..4)));
    assert_eq!(state.ledger().list_named_ranges(), []);
}

#[test]
fn a_stale_message_does_not_activate_a_dormant_lineage() {
    let recovery = crate::create_recovery(&create_configuration(5, 0..3), 9);
    let mut state = create_state(0, &create_history(1, 0..3).merge_with(&recovery));
    state.set_dormant(RANGE, LINEAGE, true);
    let successor = create_map(&create_history(2, 1..4));
    state.merge_histories(&successor);
    assert_eq!(*state.ledger().histories(), create_map(&recovery));
    assert_eq!(*state.ledger().dormant_histories(), successor);
}

#[test]
fn a_new_configuration_ends_the_losses_and_joins_their_floors() {
    let history = create_history(1, 0..3);
    let mut state = create_state(0, &history);
    state.record_loss(AddressRange::new(110, 10));
    state.record_lost_record(IdPrefix::from_u128(150 << 96));
    assert!(state.ledger().has_lost_vote(RANGE, &history));
    let mut expected = create_state(0, &history);
    expected.record_loss(RANGE);
    for state in [&mut state, &mut expected] {
        state.merge_histories(&create_map(&create_history(2, 0..3)));
    }
    assert_eq!(state.ledger(), expected.ledger());
}

#[test]
fn a_loss_ends_no_vote_at_other_addresses() {
    let history = create_history(1, 0..3);
    let mut state = create_state(0, &history);
    state.record_loss(AddressRange::new(100, 10));
    state.merge_histories(&create_map(
        &history.add_proposal(&create_configuration(2, 1..4), 0),
    ));
    assert_eq!(
        state.ledger().list_named_ranges(),
        [AddressRange::new(110, 90)]
    );
}

#[test]
fn too_many_lost_records_count_as_a_loss_of_unknown_ones() {
    let mut state = create_state(0, &create_history(1, 0..3));
    (0..5000).for_each(|index| state.record_lost_record(IdPrefix::from_u128(150 << 96 | index)));
    assert_eq!(state.ledger().iter_lost_ids().count(), 4096);
    assert_eq!(state.ledger().list_named_ranges(), []);
}

#[test]
fn a_probe_reports_the_epochs_of_histories_floors_and_reservations() {
    let mut state = create_state(0, &create_history(3, 1..4));
    assert_eq!(state.reserve_epoch(&[RANGE], 0), 3);
    assert!(state.try_set_held_range(AddressRange::EMPTY));
    assert_eq!(state.reserve_epoch(&[RANGE], 7), 3);
    assert_eq!(state.reserve_epoch(&[RANGE], 5), 7);
}

#[test]
fn a_dormant_proposal_is_sent_only_to_holders_that_have_its_lineage() {
    let recovery = crate::create_recovery(&create_configuration(5, 0..3), 9);
    let history = create_history(1, 0..3);
    let blocked = history.add_proposal(&create_configuration(2, 4..7), 0);
    let mut state = create_state(0, &blocked.merge_with(&recovery));
    state.set_dormant(RANGE, LINEAGE, true);
    let list_updates =
        |stamp: &VoterHistory| state.ledger().list_updates(&[RANGE], &create_map(stamp));
    assert_eq!(
        list_updates(&history.merge_with(&recovery)),
        create_map(&blocked.merge_with(&recovery))
    );
    assert!(list_updates(&recovery).is_empty());
}

#[test]
fn an_upgrade_supersedes_a_failed_try_but_no_other_origin() {
    let [own, other] = [2, 4].map(|id| Lineage {
        id,
        origin_id: id + 1,
    });
    let configuration = create_configuration(2, 1..4);
    for (history, is_superseded) in [
        (
            VoterHistory::from_recovery(other, &configuration, [].into()),
            true,
        ),
        (
            VoterHistory::from_installed(other, configuration.clone()),
            false,
        ),
    ] {
        // Its probe has found the failed try, and no other origin.
        let branch = Branch {
            installed: Some(create_configuration(3, [0])),
            replaced_ids: is_superseded.then_some(other.id).into_iter().collect(),
            ..Branch::default()
        };
        let live = VoterHistory::from_iter([(own, branch)]);
        let mut state = create_state(0, &live.merge_with(&history));
        let mut probe = Tally::new(Rule::Probe, &[RANGE], Default::default());
        probe.add_ballot(
            state.ledger().peer_id(),
            &crate::create_ballot(&state, &Default::default()),
        );
        assert_eq!(probe.list_lost_ranges().is_empty(), is_superseded);
        state.settle_lineages(&probe, |_| true);
        assert_eq!(
            *state.ledger().histories() == create_map(&live),
            is_superseded
        );
    }
}

#[test]
fn a_lineage_is_an_origin_only_once_its_founder_has_installed_other_voters() {
    let first = create_history(1, [0]);
    let proposed = first.add_proposal(&create_configuration(2, 0..3), 0);
    for (history, is_origin) in [(proposed, false), (create_history(2, 0..3), true)] {
        let origins = create_state(1, &history).ledger().list_origins();
        assert_eq!(!origins.is_empty(), is_origin, "{history:?}");
    }
}
