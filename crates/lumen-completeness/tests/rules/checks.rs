//! The rounds that a pending range needs.

use super::*;

#[test]
fn transfer_counts_toward_no_quorum() {
    let mut peer = Peer::start(
        RingMap::default(),
        HOUR,
        create_view(&[1], ChunkState::Complete),
    );
    assert_eq!(peer.machine.duties().transfers, [FULL]);
    peer.finish_round(
        1,
        create_claim(Timestamp::MAX, &[]),
        Some(MergeLevel::Reconciled),
    );
    assert_eq!(peer.get_state(0), Some(ChunkState::Syncing));
    assert_eq!(peer.machine.duties().checks[&get_id(1)], [FULL]);
    peer.finish_round(1, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn failing_or_suspected_source_delays_only_complete() {
    for is_suspected in [false, true] {
        let mut view = create_view(&[1], ChunkState::Complete);
        view.neighbors[0].is_suspected = is_suspected;
        let mut peer = Peer::start(RingMap::default(), HOUR, view);
        if !is_suspected {
            peer.send_event(Event::TransferFailed(get_id(1)));
            peer.send_event(Event::CheckFailed(get_id(1), peer.machine.get_version()));
        }
        assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
        assert_eq!(peer.machine.duties().checks[&get_id(1)], [FULL]);
    }
}

#[test]
fn address_outside_the_known_range_does_not_become_complete() {
    let view = View {
        known_range: FIRST_HALF,
        ..create_view(&[1], ChunkState::Complete)
    };
    let mut peer = Peer::start(RingMap::default(), HOUR, view);
    peer.finish_round(1, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
    assert_eq!(peer.get_state(u32::MAX), Some(ChunkState::Syncing));
}

#[test]
fn range_is_withdrawn_only_after_an_upload_to_two_holders_of_a_merged_ring() {
    let mut peer = Peer::found_network();
    let merged_rings = vec![[1, 2, 3].map(get_id).into()];
    peer.send_event(Event::ViewChanged(View {
        merge_count: 1,
        merged_rings,
        ..create_view(&[1, 2, 3], ChunkState::Complete)
    }));
    for (number, expected) in [(1, false), (1, false), (2, true)] {
        peer.finish_round(number, Claim::default(), Some(MergeLevel::Uploaded));
        assert_eq!(peer.machine.is_uploaded(FULL), expected);
    }
    assert_eq!(peer.get_answer().verdict, Verdict::Vetoed(Veto::Merge));
}

#[test]
fn new_range_is_compared_by_no_check_and_waits_for_the_stored_one() {
    let second_half = FIRST_HALF.complement();
    let mut claim = create_claim(Timestamp(0), &[0, 1]);
    let claims = RingMap::from_iter([(FIRST_HALF, claim.clone())]);
    let mut peer = Peer::start(claims, HOUR, create_view(&[1], ChunkState::Syncing));
    peer.send_event(Event::RangeFoundEmpty(second_half));
    assert_eq!(peer.machine.find_compared_range(FULL, |_| true), FIRST_HALF);
    assert_eq!(peer.machine.duties().checked_ranges, [FIRST_HALF]);
    Arc::make_mut(&mut claim.last_holders).holders[0].peer_id = get_id(2);
    peer.finish_round(1, claim, None);
    assert_eq!(peer.get_state(u32::MAX), Some(ChunkState::Partial));
    assert_eq!(peer.machine.find_compared_range(FULL, |_| true), FULL);
}

#[test]
fn required_answer_is_never_omitted() {
    let verdict = Verdict::Confirmed {
        recorded_machine_count: 1,
    };
    let answer = Answer {
        lost_machine_count: 0,
        reconciled_positions: Default::default(),
        verdict,
        lineages: Vec::new(),
        referral: None,
    };
    let mut tally = Tally::default();
    for number in [0, 1] {
        tally.add_holder(get_id(number), &get_machine_id(number));
    }
    tally.set_answer(get_id(0), answer.clone());
    assert!(tally.is_proven());
    tally.require_answer(get_id(1));
    assert!(!tally.is_proven());
    tally.set_answer(get_id(1), answer);
    assert!(tally.is_proven());
}

#[test]
fn withdrawn_range_is_compared_only_while_it_has_replicas() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::SliceResized(FIRST_HALF));
    assert_eq!(peer.machine.find_compared_range(FULL, |_| true), FULL);
    assert_eq!(
        peer.machine.find_compared_range(FULL, |_| false),
        FIRST_HALF
    );
}

#[test]
fn downloads_from_a_merged_ring_end_the_veto_and_permit_no_withdrawal() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ViewChanged(View {
        merge_count: 1,
        merged_rings: vec![[1, 2, 3].map(get_id).into()],
        ..create_view(&[1, 2, 3], ChunkState::Complete)
    }));
    for (number, level, expected) in [
        (1, MergeLevel::Downloaded, (true, false)),
        (2, MergeLevel::Downloaded, (false, false)),
        (1, MergeLevel::Uploaded, (false, false)),
        (2, MergeLevel::Uploaded, (false, true)),
    ] {
        peer.finish_round(number, Claim::default(), Some(level));
        let is_vetoed = peer.get_answer().verdict == Verdict::Vetoed(Veto::Merge);
        assert_eq!((is_vetoed, peer.machine.is_uploaded(FULL)), expected);
    }
}
