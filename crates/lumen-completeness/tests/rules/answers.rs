//! What a lack of a record proves.

use super::*;

#[test]
fn damage_or_withdrawal_during_a_look_up_revokes_the_confirmation() {
    for event in [
        Event::RecordsDamaged(FIRST_HALF),
        Event::SliceResized(FIRST_HALF),
    ] {
        let mut peer = Peer::found_network();
        let (mut answer, version) = (peer.get_answer(), peer.machine.get_version());
        peer.machine.revise_answer(&mut answer, FULL, version);
        assert!(matches!(answer.verdict, Verdict::Confirmed { .. }));
        peer.send_event(event);
        peer.machine.revise_answer(&mut answer, FULL, version);
        assert_eq!(answer.verdict, Verdict::Vetoed(Veto::Incomplete));
    }
}

#[test]
fn look_up_that_overlaps_a_merge_or_a_version_conflict_proves_nothing() {
    let view = create_view(&[], ChunkState::Complete);
    for disrupted in [
        View {
            has_version_conflict: true,
            ..view.clone()
        },
        View {
            is_merging: true,
            ..view.clone()
        },
    ] {
        let mut peer = Peer::found_network();
        let version = peer.machine.get_version();
        assert!(peer.machine.is_view_intact_since(version));
        peer.send_event(Event::ViewChanged(disrupted));
        assert!(!is_proven(&[peer.get_answer()]));
        peer.send_event(Event::ViewChanged(view.clone()));
        assert!(!peer.machine.is_view_intact_since(version));
        assert!(
            peer.machine
                .is_view_intact_since(peer.machine.get_version())
        );
    }
}

#[test]
fn absence_needs_three_machines_unless_the_holder_set_is_smaller() {
    let confirm = |recorded_machine_count| Answer {
        lost_machine_count: 0,
        verdict: Verdict::Confirmed {
            recorded_machine_count,
        },
        lineages: Vec::new(),
    };
    assert!(is_proven(&[confirm(12), confirm(12), confirm(12)]));
    assert!(is_proven(&[confirm(2), confirm(1)]));
    assert!(!is_proven(&[confirm(1), confirm(3)]));
    assert!(!is_proven(&[]));
}

#[test]
fn announcement_applies_until_it_expires_or_its_own_process_cancels_it() {
    let announce = |process_id, sequence_number, range| Announcement {
        process_id,
        sequence_number,
        range,
    };
    let mut peer = Peer::found_network();
    let is_vetoed =
        |peer: &Peer| peer.get_answer().verdict == Verdict::Vetoed(Veto::PendingHandoff);
    peer.send_event(Event::HandoffAnnounced(
        get_id(1),
        announce(1, 5, FIRST_HALF),
    ));
    peer.send_event(Event::HandoffAnnounced(
        get_id(1),
        announce(2, 9, AddressRange::EMPTY),
    ));
    peer.send_event(Event::HandoffFinished(
        get_id(1),
        announce(1, 4, FIRST_HALF),
    ));
    assert!(is_vetoed(&peer));
    peer.send_event(Event::HandoffFinished(
        get_id(1),
        announce(1, 5, FIRST_HALF),
    ));
    assert!(!is_vetoed(&peer));
    peer.send_event(Event::HandoffAnnounced(
        get_id(1),
        announce(1, 6, FIRST_HALF),
    ));
    assert!(is_vetoed(&peer));
    peer.now += lumen_completeness::ANNOUNCEMENT_LIFETIME;
    assert!(!is_vetoed(&peer));
}
