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
        reconciled_positions: Default::default(),
        verdict: Verdict::Confirmed {
            recorded_machine_count,
        },
        lineages: Vec::new(),
        referral: None,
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
        was_reconciled: false,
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

fn announce_range(peer: &mut Peer, sender_id: PeerId, process_id: u64, range: AddressRange) {
    let announcement = Announcement {
        process_id,
        sequence_number: 0,
        range,
        was_reconciled: false,
    };
    peer.send_event(Event::HandoffAnnounced(sender_id, announcement));
}

fn is_proven_with_announcers(answer: Answer, announcer_ids: &[PeerId]) -> bool {
    let mut tally = Tally::default();
    tally.answered_announcer_ids.extend(announcer_ids);
    tally.add_holder(get_id(0), &get_machine_id(0));
    tally.set_answer(get_id(0), answer);
    tally.is_proven()
}

#[test]
fn proof_needs_every_announcer_and_an_intact_holder() {
    let (mut peer, ids) = (Peer::found_network(), [get_id(1), get_id(2)]);
    for id in ids {
        announce_range(&mut peer, id, 0, FIRST_HALF);
    }
    assert!(!is_proven_with_announcers(peer.get_answer(), &ids[..1]));
    assert!(is_proven_with_announcers(peer.get_answer(), &ids));
    peer.send_event(Event::RecordsDamaged(FIRST_HALF));
    assert!(!is_proven_with_announcers(peer.get_answer(), &ids));
}

#[test]
fn announcement_survives_300_further_senders_until_it_expires() {
    for range in [FIRST_HALF, AddressRange::EMPTY] {
        let mut peer = Peer::found_network();
        announce_range(&mut peer, get_id(1), 0, FIRST_HALF);
        peer.now += Duration::from_secs(1);
        for process_id in 0..300 {
            announce_range(&mut peer, get_id(2), process_id, range);
        }
        assert!(!is_proven_with_announcers(peer.get_answer(), &[get_id(2)]));
        peer.now += lumen_completeness::ANNOUNCEMENT_LIFETIME;
        assert!(is_proven_with_announcers(peer.get_answer(), &[]));
    }
}
