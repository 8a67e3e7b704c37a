//! Open bugs. Each test asserts the correct behavior, and expects the message of that assertion.

use super::*;

/// The member outlasted the last holder of the first half, but its view had no holder of that half.
#[test]
#[should_panic(expected = "the last holder ends the outage alone")]
fn known_issue_later_holder_set_is_no_evidence_beyond_its_view() {
    let range = FIRST_HALF.complement();
    let holders = [2, 3, 4].map(|number| Holder {
        peer_id: get_id(number),
        machine_id: get_machine_id(number),
        range,
    });
    let holder_set = HolderSet::new(get_time(2 * HOUR), holders.into());
    let member_claim = Claim::from_holder_set(Arc::new(holder_set), Arc::default());
    let claims = RingMap::from_iter([(range, member_claim)]);
    let member = Peer::start(claims, 3 * HOUR, View::default());
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(HOUR), &[0]))]);
    let mut peer = Peer::start(claims, 3 * HOUR, create_view(&[1], ChunkState::Syncing));
    peer.finish_round(1, member.get_remote_claim(), None);
    assert_ne!(
        peer.get_state(0),
        Some(ChunkState::Complete),
        "the last holder ends the outage alone"
    );
}

/// Release 0.2.0 dated a claim by the wall clock. The member's claim is an hour newer than the image.
#[test]
#[should_panic(expected = "the image is not exposed, and error_hours is 2")]
fn known_issue_fast_clock_claim_of_an_earlier_release_counts_once_its_time_has_passed() {
    let founding_gap = Gap {
        start: Timestamp::MIN,
        end: get_time(HOUR / 2),
    };
    let create_old_claim = |time, numbers| Claim {
        gaps: [founding_gap].into(),
        ..create_claim(time, numbers)
    };
    for error_hours in [0, 2] {
        let image = RingMap::from_iter([(
            FULL,
            create_old_claim(get_time(HOUR + error_hours * HOUR), &[0]),
        )]);
        let restored = Peer::start(image, 5 * HOUR, create_view(&[], ChunkState::Syncing));
        assert!(is_proven(&[restored.get_answer()]));
        let claims = RingMap::from_iter([(FULL, create_old_claim(get_time(2 * HOUR), &[1, 2, 3]))]);
        let member = Peer::start(claims, 5 * HOUR, View::default());
        assert!(
            !is_proven(&[restored.get_answer(), member.get_answer()]),
            "the image is not exposed, and error_hours is {error_hours}"
        );
    }
}

/// No event reports an acknowledged write, so the state machine assumes one in every outage.
#[test]
#[should_panic(expected = "a partial holder vetoes absence without any write")]
fn known_issue_partial_holders_without_writes_veto_absence() {
    let view = create_view(&[], ChunkState::Syncing);
    let (peer, source) = return_after_outage(Peer::start(RingMap::default(), 5 * HOUR, view));
    assert!(is_proven(&[source.get_answer()]));
    assert!(
        is_proven(&[source.get_answer(), peer.get_answer()]),
        "a partial holder vetoes absence without any write"
    );
}

/// Holder 1 has every record, but the damaged one could have been saved with the missing holders 2 and 3.
#[test]
#[should_panic(expected = "the range waits for the missing holders")]
fn known_issue_damaged_last_holder_waits_for_two_missing_former_holders() {
    let claim = Claim {
        departed_ids: [1, 2, 3].map(get_id).into(),
        ..create_claim(get_time(HOUR + Duration::from_mins(1)), &[0])
    };
    let mut peer = Peer::start(
        RingMap::from_iter([(FULL, claim)]),
        2 * HOUR,
        View::default(),
    );
    peer.send_event(Event::RecordsDamaged(FULL));
    peer.send_event(Event::ViewChanged(create_view(&[], ChunkState::Syncing)));
    peer.finish_round(1, create_claim(get_time(HOUR), &[0, 1, 2, 3]), None);
    assert_eq!(
        peer.get_state(0),
        Some(ChunkState::Complete),
        "the range waits for the missing holders"
    );
}
