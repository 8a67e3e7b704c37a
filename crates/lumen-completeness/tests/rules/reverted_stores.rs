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
