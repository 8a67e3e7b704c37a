//! Claims after an outage, and the founder's first image.

use super::*;

#[test]
fn newer_claim_is_inherited_and_outlasts_its_peer() {
    let claims = RingMap::from_iter([(FULL, create_claim(Timestamp(0), &[0, 1]))]);
    let mut peer = Peer::start(claims, 3 * HOUR, create_view(&[1], ChunkState::Syncing));
    peer.finish_round(1, create_claim(Timestamp(3_600_000_000), &[1, 2]), None);
    assert_eq!(peer.list_holders(0), [1, 2]);
    assert_eq!(peer.get_claim(0).stored_through, Timestamp(0));
    let expected = Obstacle::MissingHolders([get_machine_id(2)].into());
    assert_eq!(peer.machine.duties().obstacles, [(FULL, expected)]);
}

#[test]
fn last_holder_outside_the_view_is_checked() {
    let claim = create_claim(Timestamp(0), &[0, 1, 2]);
    let mut peer = Peer::start(
        RingMap::from_iter([(FULL, claim.clone())]),
        HOUR,
        create_view(&[1], ChunkState::Syncing),
    );
    peer.finish_round(1, claim.clone(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
    assert_eq!(
        Vec::from_iter(peer.machine.duties().checks.keys()),
        [&get_id(2)]
    );
    peer.finish_round(2, claim, None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn complete_store_inherits_no_claim_that_it_does_not_continue() {
    let mut peer = Peer::found_network();
    let gaps = peer.get_claim(0).gaps.clone();
    peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Partial)));
    peer.send_event(Event::RecordsUnstored(FULL));
    peer.finish_round(1, create_claim(Timestamp(0), &[1, 2]), None);
    for _ in 0..2 {
        peer.send_event(Event::Tick);
        peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Partial)));
    }
    assert_eq!(peer.get_claim(0).gaps, gaps);
    assert_eq!(peer.get_answer().verdict, Verdict::Vetoed(Veto::Lagging));
}

#[test]
fn short_outage_awaits_no_holder_that_another_store_saw_depart() {
    let witness_claim = lose_three_holders(|_| {}).get_claim(0).clone();
    let now = HOUR + Duration::from_mins(3);
    let newest_claim = create_claim(Timestamp(now.as_micros() as i64), &[0, 1, 2, 3, 4]);
    let unaware_claim = Claim {
        departed_ids: Arc::default(),
        ..witness_claim.clone()
    };
    for (claim, outage_duration, expected) in [
        (&witness_claim, Duration::ZERO, ChunkState::Complete),
        (&witness_claim, HOUR, ChunkState::Partial),
        (&unaware_claim, Duration::ZERO, ChunkState::Partial),
    ] {
        let claims = RingMap::from_iter([(FULL, newest_claim.clone())]);
        let view = create_view(&[1], ChunkState::Syncing);
        let mut peer = Peer::start(claims, now + outage_duration, view);
        let sent_at = Some(get_time(peer.now));
        peer.finish_round(
            1,
            Claim {
                sent_at,
                ..claim.clone()
            },
            None,
        );
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

#[test]
fn store_of_another_range_exposes_a_founder_image() {
    let image = Peer::found_network().machine.claims().clone();
    let mut member = Peer::found_network();
    member.now += Duration::from_mins(1);
    member.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    member.send_event(Event::Tick);
    let claims = RingMap::from_iter([(FIRST_HALF, member.get_claim(0).clone())]);
    for (founder_claims, expected) in [
        (member.machine.claims().clone(), ChunkState::Complete),
        (image, ChunkState::Partial),
    ] {
        let mut founder = Peer::start(
            founder_claims,
            2 * HOUR,
            create_view(&[], ChunkState::Complete),
        );
        founder.send_event(Event::LossAccepted);
        let view = create_view(&[1], ChunkState::Complete);
        let mut grown = Peer::start(claims.clone(), 2 * HOUR, view);
        grown.finish_round(1, founder.get_remote_claim(), None);
        assert_eq!(grown.get_state(u32::MAX), Some(expected));
    }
}

#[test]
fn founder_image_continues_no_store_of_its_earlier_network() {
    let mut founder = Peer::found_network();
    let image = founder.machine.claims().clone();
    founder.now += Duration::from_secs(60);
    founder.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    founder.send_event(Event::Tick);
    let member = Peer::start(founder.machine.claims().clone(), 2 * HOUR, View::default());
    for (claims, expected) in [(founder.machine.claims().clone(), true), (image, false)] {
        let mut restarted = Peer::start(
            claims,
            HOUR + Duration::from_secs(120),
            create_view(&[], ChunkState::Complete),
        );
        restarted.send_event(Event::LossAccepted);
        restarted.now += Duration::from_secs(180);
        restarted.send_event(Event::Tick);
        assert!(is_proven(&[restarted.get_answer()]));
        assert_eq!(
            is_proven(&[restarted.get_answer(), member.get_answer()]),
            expected
        );
    }
}

#[test]
fn concurrent_recoveries_without_a_store_continue_each_other() {
    let recover = |now| {
        let mut peer = Peer::start(
            RingMap::default(),
            now,
            create_view(&[], ChunkState::Syncing),
        );
        peer.send_event(Event::LossAccepted);
        peer.now += Duration::from_mins(6);
        peer.send_event(Event::Tick);
        peer
    };
    let (first, second) = (recover(HOUR), recover(HOUR + Duration::from_secs(1)));
    let restarted = Peer::start(first.machine.claims().clone(), 2 * HOUR, View::default());
    assert!(is_proven(&[second.get_answer(), restarted.get_answer()]));
}

#[test]
fn holder_set_of_another_range_shows_that_the_network_went_on() {
    let last_claim = create_claim(get_time(HOUR), &[0]);
    for (recorded_at, expected) in [
        (HOUR - Duration::from_mins(1), ChunkState::Complete),
        (HOUR + Duration::from_mins(1), ChunkState::Partial),
    ] {
        let member_claim = create_claim(get_time(recorded_at), &[2, 3, 4]);
        let claims = RingMap::from_iter([(FIRST_HALF.complement(), member_claim)]);
        let member = Peer::start(claims, 3 * HOUR, View::default());
        let claims = RingMap::from_iter([(FULL, last_claim.clone())]);
        let mut peer = Peer::start(claims, 3 * HOUR, create_view(&[1], ChunkState::Syncing));
        peer.finish_round(1, member.get_remote_claim(), None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

#[test]
fn founding_gap_outlasts_any_number_of_outages() {
    let mut peer = lose_three_holders(|peer| peer.now += Duration::from_mins(1));
    let founding_gap = peer.get_claim(0).gaps[0];
    for index in 1..40 {
        let view = create_view(&[], ChunkState::Syncing);
        peer = Peer::start(peer.machine.claims().clone(), 2 * index * HOUR, view);
        peer.send_event(Event::LossAccepted);
        peer.now += HOUR;
        peer.send_event(Event::Tick);
    }
    assert_eq!(peer.get_claim(0).gaps.len(), 32);
    assert_eq!(peer.get_claim(0).gaps[0], founding_gap);
}

#[test]
fn claim_outside_the_slice_vetoes_own_reads_until_a_recovery() {
    let member = lose_three_holders(|peer| peer.now += Duration::from_mins(1));
    let image = Peer::found_network().machine.claims().clone();
    let founder = Peer::start(image, 3 * HOUR, create_view(&[], ChunkState::Syncing));
    // The reader has withdrawn from the first half, or has never held it.
    for claimed_range in [FIRST_HALF, FIRST_HALF.complement()] {
        let claims = RingMap::from_iter([(claimed_range, member.get_claim(0).clone())]);
        let mut reader = Peer::start(claims, 3 * HOUR, View::default());
        reader.send_event(Event::SliceResized(AddressRange::EMPTY));
        let create_tally = |reader: &Peer| {
            let mut tally = Tally::default();
            for (number, peer) in [(0, reader), (1, &founder)] {
                tally.add_holder(get_id(number), &get_machine_id(number));
                tally.set_answer(
                    get_id(number),
                    peer.machine.get_answer(peer.now, FIRST_HALF),
                );
            }
            tally
        };
        assert!(!create_tally(&reader).is_proven());
        reader.send_event(Event::ProofFailed(FIRST_HALF, create_tally(&reader)));
        assert!(reader.machine.find_vetoing_holders(reader.now).is_some());
        reader.send_event(Event::LossAccepted);
        assert!(create_tally(&reader).is_proven());
        assert_eq!(reader.machine.find_vetoing_holders(reader.now), None);
    }
}

#[test]
fn range_that_resumes_after_a_long_outage_awaits_authors_that_are_no_holders() {
    for (outage_minutes, author_range, expected) in [
        (60, FIRST_HALF, false),
        (60, FULL, true),
        (5, FIRST_HALF, true),
    ] {
        let claim = create_claim(get_time(HOUR), &[0]);
        let claims = RingMap::from_iter([(FULL, claim)]);
        let now = HOUR + Duration::from_mins(outage_minutes);
        let mut peer = Peer::start(claims, now, create_view(&[], ChunkState::Syncing));
        let mut view = create_view(&[1], ChunkState::Syncing);
        view.neighbors[0].slice = Slice::with_state(author_range, ChunkState::Syncing);
        peer.send_event(Event::ViewChanged(view));
        let confirmation = Peer::found_network().get_answer();
        assert_eq!(is_proven(&[peer.get_answer(), confirmation]), expected);
        peer.now += Duration::from_mins(2);
        assert!(is_proven(&[peer.get_answer()]));
    }
}

#[test]
fn outage_is_short_only_if_both_of_two_clocks_agree() {
    for (remote_time, expected) in [
        (HOUR, ChunkState::Complete),
        (25 * HOUR, ChunkState::Partial),
    ] {
        let claims = RingMap::from_iter([(FULL, create_claim(get_time(HOUR), &[0, 1, 2]))]);
        let remote = Peer::start(claims.clone(), remote_time, View::default());
        let mut peer = Peer::start(claims, HOUR, create_view(&[1], ChunkState::Syncing));
        peer.finish_round(1, remote.get_remote_claim(), None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

/// Of the last holders, 1 to 3 are online, and 4 is missing. The operator accepts that loss before
/// the checks with `checked_numbers` succeed, and before `action`.
fn accept_loss_before_checks(
    checked_numbers: &[u8],
    action: impl Fn(&mut Peer),
) -> Option<ChunkState> {
    let claim = create_claim(get_time(HOUR), &[0, 1, 2, 3, 4]);
    let view = create_view(&[1, 2, 3], ChunkState::Syncing);
    let mut peer = Peer::start(RingMap::from_iter([(FULL, claim)]), 3 * HOUR, view);
    peer.send_event(Event::LossAccepted);
    action(&mut peer);
    assert_ne!(peer.get_state(0), Some(ChunkState::Complete));
    for &number in checked_numbers {
        peer.finish_round(number, peer.get_remote_claim(), None);
    }
    peer.get_state(0)
}

#[test]
fn accepted_loss_applies_once_the_online_holders_are_checked() {
    for failed_numbers in [&[][..], &[1, 2, 3]] {
        let state = accept_loss_before_checks(&[1, 2, 3], |peer| {
            for &number in failed_numbers {
                peer.send_event(Event::CheckFailed(
                    get_id(number),
                    peer.machine.get_version(),
                ));
            }
        });
        assert_eq!(state, Some(ChunkState::Complete));
    }
}

#[test]
fn accepted_loss_does_not_apply_to_a_later_one() {
    for (views, checked_numbers) in [
        (&[&[1, 2][..]][..], &[1, 2][..]),
        (&[&[1, 2, 3, 4], &[1, 2, 3]], &[1, 2, 3]),
    ] {
        let state = accept_loss_before_checks(checked_numbers, |peer| {
            for numbers in views {
                peer.send_event(Event::ViewChanged(create_view(
                    numbers,
                    ChunkState::Syncing,
                )));
            }
        });
        assert_eq!(state, Some(ChunkState::Partial));
    }
}

#[test]
fn accepted_loss_does_not_apply_to_holders_that_a_later_check_names() {
    let state = accept_loss_before_checks(&[2, 3], |peer| {
        peer.finish_round(1, create_claim(get_time(2 * HOUR), &[1, 4, 5]), None);
    });
    assert_eq!(state, Some(ChunkState::Partial));
}
