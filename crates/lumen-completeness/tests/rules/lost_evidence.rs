//! Evidence that damage voids, and evidence that must outlast a restart or a departure.

use super::*;

#[test]
fn damaged_last_holder_is_no_evidence_also_after_a_restart() {
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(HOUR), &[0]))]);
    let view = create_view(&[], ChunkState::Syncing);
    let mut peer = Peer::start(claims, 2 * HOUR, view.clone());
    peer.send_event(Event::RecordsDamaged(FIRST_HALF));
    let restarted = Peer::start(peer.machine.claims().clone(), 2 * HOUR, view);
    for peer in [peer, restarted] {
        assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
        assert_eq!(peer.get_state(u32::MAX), Some(ChunkState::Complete));
        assert_eq!(peer.machine.iter_stored_ranges(FIRST_HALF).count(), 1);
    }
}

#[test]
fn damaged_last_holder_completes_with_all_holders_that_departed_before_it() {
    let claim = Claim {
        departed_ids: [1, 2].map(get_id).into(),
        ..create_claim(get_time(HOUR + Duration::from_mins(1)), &[0])
    };
    let view = View::default();
    let mut peer = Peer::start(RingMap::from_iter([(FULL, claim)]), 2 * HOUR, view);
    peer.send_event(Event::RecordsDamaged(FULL));
    peer.send_event(Event::ViewChanged(create_view(&[], ChunkState::Syncing)));
    for (number, expected) in [(1, ChunkState::Partial), (2, ChunkState::Complete)] {
        peer.finish_round(number, create_claim(get_time(HOUR), &[0, 1, 2]), None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

#[test]
fn restart_during_a_suspected_partition_keeps_the_lost_holders() {
    let claim = create_claim(get_time(HOUR), &[0, 1, 2, 3, 4, 5, 6]);
    let view = create_view(&[1], ChunkState::Complete);
    let suspecting_view = View {
        is_partition_suspected: true,
        ..view.clone()
    };
    let mut peer = Peer::start(RingMap::from_iter([(FULL, claim)]), HOUR, suspecting_view);
    peer.finish_round(1, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
    assert_eq!(peer.list_holders(0), [0, 1, 2, 3, 4, 5, 6]);
    peer.now += Duration::from_mins(1);
    peer.send_event(Event::ViewChanged(view));
    peer.send_event(Event::Tick);
    assert_eq!(peer.list_holders(0), [0, 1]);
}
