//! Holders that return from a partition, and depart before this store has their records.

use super::*;

const ALL: [u8; 6] = [1, 2, 3, 4, 5, 6];

fn reconcile_holder(peer: &mut Peer, number: u8) {
    let claim = peer.get_remote_claim();
    peer.finish_round(number, claim, Some(MergeLevel::Reconciled));
}

fn apply_view(peer: &mut Peer, view: View) {
    peer.send_event(Event::ViewChanged(view));
    for _ in 0..2 {
        peer.now += Duration::from_secs(15);
        reconcile_holder(peer, 1);
        peer.send_event(Event::Tick);
    }
}

/// The holders 2 to 6 appear, as another ring or from a suspected partition, and depart one by one
/// after `action`. Holder 1 has the same history as the returned peer.
fn lose_returned_holders(is_merge: bool, action: impl Fn(&mut Peer)) -> Peer {
    let mut peer = Peer::found_network();
    if !is_merge {
        apply_view(&mut peer, create_view(&ALL, ChunkState::Complete));
    }
    let view = View {
        is_partition_suspected: !is_merge,
        ..create_view(&[1], ChunkState::Complete)
    };
    apply_view(&mut peer, view);
    for online_count in (1..=ALL.len()).rev() {
        let view = View {
            merge_count: is_merge.into(),
            merged_rings: Vec::from_iter(is_merge.then(|| [2, 3, 4, 5, 6].map(get_id).into())),
            ..create_view(&ALL[..online_count], ChunkState::Complete)
        };
        apply_view(&mut peer, view);
        if online_count == ALL.len() {
            action(&mut peer);
        }
    }
    peer.finish_round(1, peer.get_remote_claim(), None);
    peer
}

fn is_confirming(peer: &Peer) -> bool {
    matches!(peer.get_answer().verdict, Verdict::Confirmed { .. })
}

#[test]
fn departure_before_a_round_is_a_possible_loss_until_it_is_accepted() {
    for is_merge in [false, true] {
        let mut peer = lose_returned_holders(is_merge, |_| {});
        assert!(!is_confirming(&peer));
        let obstacles = &peer.machine.duties().obstacles;
        assert!(matches!(obstacles[0].1, Obstacle::MissingHolders(_)));
        peer.send_event(Event::LossAccepted);
        peer.send_event(Event::Tick);
        assert!(is_confirming(&peer));
    }
}

#[test]
fn departure_after_rounds_that_intersect_every_quorum_is_churn() {
    for is_merge in [false, true] {
        let peer = lose_returned_holders(is_merge, |peer| {
            for number in 2..=4 {
                reconcile_holder(peer, number);
            }
        });
        assert!(is_confirming(&peer));
    }
}

/// Holder 2 may belong to a third group, which lacks the records that the holders 3 to 6 have saved.
#[test]
fn round_with_a_third_group_does_not_end_the_wait_for_the_writers() {
    let peer = lose_returned_holders(false, |peer| reconcile_holder(peer, 2));
    assert!(!is_confirming(&peer));
}

/// The holders 2 to 6 are beyond the partition.
fn create_partitioned_peer() -> Peer {
    let mut peer = Peer::found_network();
    apply_view(&mut peer, create_view(&ALL, ChunkState::Complete));
    let view = View {
        is_partition_suspected: true,
        ..create_view(&[1], ChunkState::Complete)
    };
    apply_view(&mut peer, view);
    peer
}

#[test]
fn peer_that_joins_in_a_partition_inherits_the_separated_holders() {
    let source = create_partitioned_peer();
    let view = create_view(&[1], ChunkState::Complete);
    let mut peer = Peer::start(RingMap::default(), source.now, view.clone());
    peer.finish_round(1, source.get_remote_claim(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
    apply_view(&mut peer, create_view(&ALL, ChunkState::Syncing));
    apply_view(&mut peer, view);
    peer.finish_round(1, peer.get_remote_claim(), None);
    assert!(!is_confirming(&peer));
}

#[test]
fn brief_return_reports_no_dismissed_holder_as_lost() {
    for (dismissed_numbers, expected_count) in [(&[][..], 5), (&ALL[1..], 0)] {
        let mut peer = create_partitioned_peer();
        let view = create_view(&[1], ChunkState::Complete);
        apply_view(&mut peer, view.clone());
        let peer_ids = dismissed_numbers.iter().copied().map(get_id).collect();
        peer.send_event(Event::HoldersDismissed(peer_ids));
        apply_view(&mut peer, create_view(&[1, 2], ChunkState::Complete));
        assert_eq!(
            peer.machine.list_unmerged_holders(&view).len(),
            expected_count
        );
    }
}

#[test]
fn merge_that_membership_has_dropped_vetoes_until_its_rounds_finish() {
    let mut peer = Peer::found_network();
    for merged_rings in [vec![[2, 3, 4, 5, 6].map(get_id).into()], Vec::new()] {
        let view = View {
            merge_count: 1,
            merged_rings,
            ..create_view(&ALL, ChunkState::Complete)
        };
        apply_view(&mut peer, view);
    }
    for number in [2, 3] {
        assert_eq!(peer.get_answer().verdict, Verdict::Vetoed(Veto::Merge));
        reconcile_holder(&mut peer, number);
    }
    assert!(is_confirming(&peer));
}

#[test]
fn returned_holders_end_the_wait_only_with_the_logs_that_they_had() {
    for (log_start, expected) in [(50, false), (200, true)] {
        let mut image = Peer::found_network();
        apply_view(&mut image, create_view(&ALL, ChunkState::Complete));
        let mut peer = lose_returned_holders(false, |peer| {
            for peer_id in [2, 3, 4].map(get_id) {
                peer.send_event(Event::LogExtentReceived(peer_id, create_extent(1, 0..200)));
            }
        });
        let extents = peer
            .machine
            .list_forwarded_extents(peer.now, get_id(1), FULL);
        assert_eq!(extents.len(), 3);
        let mut view = create_view(&[1, 2, 3, 4], ChunkState::Syncing);
        view.neighbors[0].slice = Slice::with_state(FULL, ChunkState::Complete);
        peer.send_event(Event::ViewChanged(view));
        for number in 2..=4 {
            let extent = create_extent(2, log_start..300);
            peer.send_event(Event::LogExtentRead(get_id(number), extent));
            peer.finish_round(number, image.get_claim(0).clone(), None);
        }
        assert_eq!(is_confirming(&peer), expected);
    }
}

/// Holder 2 has returned, which has ended the suspicion, and has had no round.
fn create_peer_with_returned_holder() -> (Peer, View) {
    let mut peer = create_partitioned_peer();
    let view = create_view(&[1, 2], ChunkState::Complete);
    peer.now += HOUR;
    apply_view(&mut peer, view.clone());
    (peer, view)
}

#[test]
fn rolling_restart_during_a_brief_return_keeps_the_separated_holders() {
    let (mut source, view) = create_peer_with_returned_holder();
    for _ in 0..2 {
        let mut peer = Peer::start(source.machine.claims().clone(), source.now, view.clone());
        peer.finish_round(1, source.get_remote_claim(), None);
        peer.send_event(Event::CheckFailed(get_id(2), peer.machine.get_version()));
        assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
        let next_view = create_view(&[1], ChunkState::Complete);
        assert_eq!(peer.machine.list_unmerged_holders(&next_view).len(), 5);
        source = peer;
    }
}

#[test]
fn outage_awaits_the_separated_holders_unless_the_returned_one_has_had_a_round() {
    for (has_round, expected) in [(false, ChunkState::Partial), (true, ChunkState::Complete)] {
        let (mut peer, _) = create_peer_with_returned_holder();
        if has_round {
            reconcile_holder(&mut peer, 2);
        }
        peer.now += Duration::from_secs(15);
        peer.send_event(Event::Tick);
        let view = create_view(&[1], ChunkState::Syncing);
        let mut restarted = Peer::start(peer.machine.claims().clone(), peer.now, view);
        restarted.finish_round(1, restarted.get_remote_claim(), None);
        assert_eq!(restarted.get_state(0), Some(expected));
    }
}
