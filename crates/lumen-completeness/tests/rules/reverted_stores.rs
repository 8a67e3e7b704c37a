//! Log extents expose an old image after an outage, also if it is only seconds old.

use super::*;

/// Peer 0 just after a short outage of the holders 0 to 4, of which 3 and 4 are missing.
fn start_after_outage() -> (Peer, Claim) {
    let claim = create_claim(get_time(HOUR), &[0, 1, 2, 3, 4]);
    let claims = RingMap::from_iter([(FULL, claim.clone())]);
    let view = create_view(&[1, 2], ChunkState::Syncing);
    (Peer::start(claims, HOUR, view), claim)
}

fn check_holder(peer: &mut Peer, claim: &Claim, extent: LogExtent) {
    peer.send_event(Event::LogExtentRead(get_id(1), extent));
    peer.finish_round(1, claim.clone(), None);
}

#[test]
fn stored_extent_exposes_an_image_unless_that_has_been_complete_since() {
    for (log_start, time, expected) in [
        (183, HOUR, ChunkState::Complete),
        (50, HOUR, ChunkState::Partial),
        (50, HOUR / 2, ChunkState::Complete),
    ] {
        let (mut earlier, _) = start_after_outage();
        let extent = LogExtent {
            time: get_time(time),
            ..create_extent(1, 0..200)
        };
        earlier.send_event(Event::LogExtentReceived(get_id(1), extent));
        let (mut peer, claim) = start_after_outage();
        peer.send_event(Event::LogExtentsInherited(
            earlier.machine.list_stored_extents(),
        ));
        check_holder(&mut peer, &claim, create_extent(2, log_start..300));
        peer.finish_round(2, claim, None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

/// Process 1 ran either before the checked process 2, or after it.
#[test]
fn extent_that_arrives_after_a_check_requires_another_check() {
    for (process_id, expected) in [(2, ChunkState::Partial), (1, ChunkState::Complete)] {
        let (mut peer, claim) = start_after_outage();
        check_holder(&mut peer, &claim, create_extent(2, 50..50));
        let extent = create_extent(1, 50..200);
        peer.send_event(Event::LogExtentsInherited(vec![(get_id(1), extent)]));
        peer.finish_round(2, claim.clone(), None);
        assert!(peer.machine.duties().checks.contains_key(&get_id(1)));
        check_holder(&mut peer, &claim, create_extent(process_id, 50..200));
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

#[test]
fn reverted_store_is_no_evidence_after_its_next_restart() {
    let (mut peer, claim) = start_after_outage();
    peer.send_event(Event::LogExtentRead(get_id(0), create_extent(2, 50..50)));
    let extent = create_extent(1, 0..200);
    peer.send_event(Event::LogExtentsInherited(vec![(get_id(0), extent)]));
    let view = create_view(&[1, 2], ChunkState::Syncing);
    let mut peer = Peer::start(peer.machine.claims().clone(), HOUR, view);
    for (number, expected) in [
        (1, ChunkState::Syncing),
        (2, ChunkState::Partial),
        (3, ChunkState::Complete),
    ] {
        peer.finish_round(number, claim.clone(), None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

/// Checks 10 of 13 last holders after an outage; 1 and 2 are missing. Holder 3 knows the extents of all
/// others, and has checked none yet.
fn assert_image_is_exposed_in_large_outage(image_number: u8) {
    let numbers = Vec::from_iter(0..13);
    let claim = create_claim(get_time(HOUR), &numbers);
    let [mut peer, mut witness] = [(); 2].map(|()| {
        let view = create_view(&numbers[3..], ChunkState::Syncing);
        Peer::start(RingMap::from_iter([(FULL, claim.clone())]), HOUR, view)
    });
    for &number in &numbers[1..] {
        witness.send_event(Event::LogExtentReceived(
            get_id(number),
            create_extent(1, 0..200),
        ));
    }
    let extents = (witness.machine).list_forwarded_extents(HOUR, get_id(0), FULL);
    peer.send_event(Event::LogExtentsInherited(extents));
    for &number in &numbers[3..] {
        let log_start = if number == image_number { 50 } else { 200 };
        let extent = create_extent(2, log_start..log_start);
        peer.send_event(Event::LogExtentRead(get_id(number), extent));
        peer.finish_round(number, claim.clone(), None);
    }
    assert_eq!(
        peer.get_state(0),
        Some(ChunkState::Partial),
        "the image counts as intact"
    );
}

#[test]
fn forwarded_extent_exposes_an_image_after_a_large_outage() {
    assert_image_is_exposed_in_large_outage(4);
}

/// A check forwards the extents of only 8 last holders.
#[test]
#[should_panic(expected = "the image counts as intact\n  left: Some(Complete)")]
fn known_issue_image_beyond_the_forwarded_extents_counts_as_intact() {
    assert_image_is_exposed_in_large_outage(12);
}

/// Holder 1 was reverted to an image that runs 0.2.0, so its response has no extent.
#[test]
#[should_panic(expected = "the image counts as intact\n  left: Some(Complete)")]
fn known_issue_image_that_runs_release_0_2_0_counts_as_intact() {
    let (mut peer, claim) = start_after_outage();
    let extent = create_extent(1, 0..200);
    peer.send_event(Event::LogExtentsInherited(vec![(get_id(1), extent)]));
    for number in [1, 2] {
        peer.finish_round(number, claim.clone(), None);
    }
    assert_eq!(
        peer.get_state(0),
        Some(ChunkState::Partial),
        "the image counts as intact"
    );
}
