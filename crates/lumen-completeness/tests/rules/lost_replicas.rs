//! A catch-up omits fewer holders when replicas are known to be gone.

use super::*;

/// The state after a check with holder 6, which has `claim`, and failed ones with 4 and 5.
fn omit_two_holders(peer: &mut Peer, claim: Claim) -> Option<ChunkState> {
    peer.finish_round(6, claim, None);
    for number in [4, 5] {
        peer.send_event(Event::CheckFailed(
            get_id(number),
            peer.machine.get_version(),
        ));
    }
    peer.get_state(0)
}

fn create_remaining_view() -> View {
    create_view(&[4, 5, 6], ChunkState::Complete)
}

#[test]
fn emptied_own_store_counts_as_omitted() {
    for (stored_through, expected) in [
        (get_time(HOUR), ChunkState::Complete),
        (Timestamp::MIN, ChunkState::Partial),
    ] {
        let claim = Claim {
            stored_through,
            ..create_claim(get_time(HOUR), &[0, 4, 5, 6])
        };
        let mut peer = Peer::start(
            RingMap::from_iter([(FULL, claim)]),
            HOUR,
            create_remaining_view(),
        );
        assert_eq!(
            omit_two_holders(&mut peer, create_claim(Timestamp::MAX, &[])),
            Some(expected)
        );
    }
}

#[test]
fn holder_that_left_the_view_counts_as_omitted_for_ten_minutes() {
    let view = create_view(&[3, 4, 5, 6], ChunkState::Complete);
    let mut peer = Peer::start(RingMap::default(), HOUR, view);
    peer.send_event(Event::ViewChanged(create_remaining_view()));
    for (expected, lost_count) in [(ChunkState::Partial, 1), (ChunkState::Complete, 0)] {
        assert_eq!(peer.machine.count_lost_machines(peer.now, FULL), lost_count);
        assert_eq!(
            omit_two_holders(&mut peer, create_claim(Timestamp::MAX, &[])),
            Some(expected)
        );
        peer.now += Duration::from_mins(10);
    }
}

#[test]
fn holders_that_the_source_has_lost_count_as_omitted() {
    let claim = lose_three_holders(|_| {}).get_remote_claim();
    let mut peer = Peer::start(RingMap::default(), HOUR, create_remaining_view());
    omit_two_holders(&mut peer, claim.clone());
    for number in [4, 5] {
        assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
        peer.finish_round(number, claim.clone(), None);
    }
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn read_after_losses_omits_a_holder_only_with_a_recent_valid_round() {
    let may_omit_holder = |peer: &Peer| {
        let mut tally = Tally::default();
        (0..2).for_each(|number| tally.add_holder(get_id(number), &get_machine_id(number)));
        tally.set_answer(get_id(0), peer.get_answer());
        tally.has_enough_answers()
    };
    let invalidations: [fn(&mut Peer); 3] = [
        |peer| peer.now += Duration::from_mins(6),
        |peer| peer.send_event(Event::RecordsDamaged(FIRST_HALF)),
        |peer| peer.send_event(Event::SliceResized(FIRST_HALF)),
    ];
    for invalidate_round in invalidations {
        let mut peer = lose_three_holders(|_| {});
        assert!(!may_omit_holder(&peer));
        peer.finish_round(
            1,
            create_claim(Timestamp::MAX, &[]),
            Some(MergeLevel::Reconciled),
        );
        assert!(may_omit_holder(&peer));
        invalidate_round(&mut peer);
        assert!(!may_omit_holder(&peer));
    }
}

/// The state of a peer that its source lost `claim_age` after the claim with which it returns.
/// Its log has 100 bytes, and the source has seen it with `known_log_end`.
fn restore_recent_image(claim_age: Duration, known_log_end: u64) -> Option<ChunkState> {
    let own_claim = create_claim(get_time(HOUR), &[0, 4, 5, 6]);
    let loss = (
        own_claim.last_holders.holders[0].clone(),
        get_time(HOUR + claim_age),
    );
    let image = RingMap::from_iter([(FULL, own_claim)]);
    let mut peer = Peer::start(
        image,
        HOUR + Duration::from_mins(12),
        create_remaining_view(),
    );
    peer.send_event(Event::LogExtentRead(get_id(0), create_extent(2, 100..100)));
    let extent = create_extent(1, 0..known_log_end);
    peer.send_event(Event::LogExtentsInherited(vec![(get_id(0), extent)]));
    let claim = Claim {
        lost_holders: [loss].into(),
        ..create_claim(Timestamp::MAX, &[])
    };
    omit_two_holders(&mut peer, claim)
}

#[test]
fn image_whose_claim_was_overdue_at_its_loss_counts_as_omitted() {
    assert_eq!(
        restore_recent_image(Duration::from_mins(8), 100),
        Some(ChunkState::Partial)
    );
}

#[test]
fn image_from_the_last_minutes_counts_as_omitted_if_its_log_was_longer() {
    for (known_log_end, expected) in [(100, ChunkState::Complete), (300, ChunkState::Partial)] {
        assert_eq!(
            restore_recent_image(Duration::from_mins(4), known_log_end),
            Some(expected)
        );
    }
}

/// The peer acknowledged a record after its last round. Its image equals a disk that crashed before that.
#[test]
#[should_panic(expected = "the image counts as a replica")]
fn known_issue_image_from_after_the_last_round_counts_as_intact() {
    assert_eq!(
        restore_recent_image(Duration::from_mins(4), 100),
        Some(ChunkState::Partial),
        "the image counts as a replica"
    );
}

#[test]
fn founder_image_counts_as_omitted() {
    let image = Peer::found_network().machine.claims().clone();
    let mut peer = Peer::start(
        image,
        2 * HOUR,
        create_view(&[4, 5, 6], ChunkState::Partial),
    );
    assert_eq!(
        omit_two_holders(&mut peer, Claim::default()),
        Some(ChunkState::Partial)
    );
    peer.finish_round(4, Claim::default(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn last_holder_does_not_omit_all_complete_holders() {
    let image = RingMap::from_iter([(FULL, create_claim(get_time(HOUR), &[0]))]);
    let view = create_view(&[4, 5], ChunkState::Complete);
    let mut peer = Peer::start(image, 2 * HOUR, view);
    for peer_id in [4, 5].map(get_id) {
        peer.send_event(Event::TransferFailed(peer_id));
        peer.send_event(Event::CheckFailed(peer_id, peer.machine.get_version()));
    }
    for level in [Some(MergeLevel::Reconciled), None] {
        assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
        peer.finish_round(4, create_claim(Timestamp::MAX, &[]), level);
    }
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

/// Holder 3 has lost its replica, and fetches it from 4 or 5 after its check.
#[test]
fn holder_that_was_repaired_after_its_check_is_checked_again() {
    let complete_view = create_view(&[3, 4, 5, 6], ChunkState::Complete);
    let mut peer = Peer::start(RingMap::default(), 2 * HOUR, complete_view.clone());
    let mut view = complete_view.clone();
    view.neighbors[0].slice = Slice::with_state(FULL, ChunkState::Syncing);
    peer.send_event(Event::ViewChanged(view));
    let mut lost_claim = create_claim(get_time(2 * HOUR), &[3, 4, 5, 6]);
    lost_claim.mark_as_lost();
    peer.finish_round(3, lost_claim, None);
    omit_two_holders(&mut peer, create_claim(Timestamp::MAX, &[]));
    peer.send_event(Event::ViewChanged(complete_view));
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
    assert!(peer.machine.duties().checks.contains_key(&get_id(3)));
    peer.finish_round(3, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn source_that_has_restarted_since_its_check_is_checked_again() {
    let mut peer = Peer::start(RingMap::default(), HOUR, create_remaining_view());
    peer.finish_round(6, create_claim(Timestamp::MAX, &[]), None);
    peer.finish_round(5, create_claim(Timestamp::MAX, &[]), None);
    let mut view = create_remaining_view();
    view.neighbors[2].slice = Slice::with_state(FULL, ChunkState::Syncing);
    peer.send_event(Event::ViewChanged(view));
    peer.send_event(Event::ViewChanged(create_remaining_view()));
    assert!(peer.machine.duties().checks.contains_key(&get_id(6)));
}

#[test]
fn catch_up_after_losses_omits_a_holder_only_if_its_source_has_had_a_round_with_it_since() {
    for is_round_after_losses in [false, true] {
        let run_round = |source: &mut Peer| {
            let claim = create_claim(Timestamp::MAX, &[]);
            source.finish_round(1, claim, Some(MergeLevel::Reconciled));
        };
        let mut source = lose_three_holders(run_round);
        if is_round_after_losses {
            run_round(&mut source);
        }
        let view = create_view(&[1, 6], ChunkState::Complete);
        let mut peer = Peer::start(RingMap::default(), source.now, view);
        peer.finish_round(6, source.get_remote_claim(), None);
        peer.send_event(Event::CheckFailed(get_id(1), peer.machine.get_version()));
        assert_eq!(
            peer.get_state(0) == Some(ChunkState::Complete),
            is_round_after_losses
        );
    }
}

#[test]
fn last_holder_that_returns_from_an_old_image_counts_as_omitted() {
    for (own_time, expected) in [
        (2 * HOUR, ChunkState::Complete),
        (HOUR, ChunkState::Partial),
    ] {
        let image = RingMap::from_iter([(FULL, create_claim(get_time(own_time), &[0, 6]))]);
        let mut peer = Peer::start(
            image,
            3 * HOUR,
            create_view(&[4, 5, 6], ChunkState::Partial),
        );
        let claim = create_claim(get_time(2 * HOUR), &[0, 6]);
        assert_eq!(omit_two_holders(&mut peer, claim), Some(expected));
    }
}

#[test]
fn source_that_departs_before_its_check_finishes_does_not_count() {
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(HOUR), &[0, 5, 6]))]);
    let mut peer = Peer::start(claims, 2 * HOUR, create_view(&[], ChunkState::Complete));
    peer.finish_round(6, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
}
