//! Repeated merges and deferred judgments, which an overload causes.

use super::*;

/// `rings` are the peers of each merge, newest first.
fn apply_merges(peer: &mut Peer, rings: &[&[u8]]) {
    let merged_rings = rings
        .iter()
        .map(|ring| ring.iter().copied().map(get_id).collect());
    peer.send_event(Event::ViewChanged(View {
        merge_count: rings.len() as u64,
        merged_rings: merged_rings.collect(),
        ..create_view(&[1, 2, 3, 4, 5, 6], ChunkState::Complete)
    }));
}

fn finish_uploads(peer: &mut Peer, numbers: [u8; 2]) {
    for number in numbers {
        peer.finish_round(number, Claim::default(), Some(MergeLevel::Uploaded));
    }
}

#[test]
fn merge_keeps_the_rounds_with_an_earlier_ring() {
    let mut peer = Peer::found_network();
    apply_merges(&mut peer, &[&[1, 2, 3]]);
    finish_uploads(&mut peer, [1, 2]);
    apply_merges(&mut peer, &[&[4, 5, 6], &[1, 2, 3]]);
    assert!(!peer.machine.is_uploaded(FULL));
    finish_uploads(&mut peer, [4, 5]);
    assert!(peer.machine.is_uploaded(FULL));
}

#[test]
fn merge_discards_the_rounds_with_a_peer_that_arrives_again() {
    for first_arrivals in [[1, 4, 5], [4, 5, 6]] {
        let mut peer = Peer::found_network();
        apply_merges(&mut peer, &[&[1, 2, 3]]);
        finish_uploads(&mut peer, [1, 2]);
        apply_merges(&mut peer, &[&first_arrivals, &[1, 2, 3]]);
        apply_merges(&mut peer, &[&[1, 4, 5, 6], &[1, 2, 3]]);
        finish_uploads(&mut peer, [4, 5]);
        assert!(!peer.machine.is_uploaded(FULL));
    }
}

/// A joining peer whose only check has succeeded, and is not judged yet.
fn defer_last_check() -> Peer {
    let view = create_view(&[1], ChunkState::Complete);
    let remote_chunks = view.neighbors[0].slice.chunks().to_vec();
    let mut peer = Peer::start(RingMap::default(), HOUR, view);
    let round = Round {
        peer_id: get_id(1),
        version: peer.machine.get_version(),
        started_at: peer.now,
        remote_chunks,
        remote_claims: vec![(FULL, create_claim(Timestamp::MAX, &[]))],
        level: None,
    };
    (peer.machine).apply_event(peer.now, Event::RoundFinished(round), true);
    peer
}

#[test]
fn deferred_check_counts_at_the_next_judgment() {
    let mut peer = defer_last_check();
    assert!(peer.machine.has_deferred_judgment());
    assert_eq!(peer.get_state(0), Some(ChunkState::Syncing));
    peer.send_event(Event::JudgmentDue);
    assert!(!peer.machine.has_deferred_judgment());
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn reset_is_never_deferred() {
    let new_epoch = View {
        epoch: 1,
        ..create_view(&[1], ChunkState::Complete)
    };
    for event in [Event::ViewChanged(new_epoch), Event::RecordsDamaged(FULL)] {
        for is_complete in [false, true] {
            let mut peer = defer_last_check();
            if is_complete {
                peer.send_event(Event::JudgmentDue);
            }
            peer.machine.apply_event(peer.now, event.clone(), true);
            assert_eq!(peer.get_state(0), Some(ChunkState::Syncing));
            peer.send_event(Event::JudgmentDue);
            assert_eq!(peer.get_state(0), Some(ChunkState::Syncing));
        }
    }
}
