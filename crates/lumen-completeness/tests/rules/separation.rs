//! Holders that return from a partition, and depart before this store has their records.

use super::*;

const ALL: [u8; 6] = [1, 2, 3, 4, 5, 6];

fn apply_view(peer: &mut Peer, view: View) {
    peer.send_event(Event::ViewChanged(view));
    for _ in 0..2 {
        peer.now += Duration::from_secs(15);
        peer.finish_round(1, peer.get_remote_claim(), Some(MergeLevel::Reconciled));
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
fn departure_after_a_round_is_churn() {
    for is_merge in [false, true] {
        let peer = lose_returned_holders(is_merge, |peer| {
            peer.finish_round(2, peer.get_remote_claim(), Some(MergeLevel::Reconciled));
        });
        assert!(is_confirming(&peer));
    }
}

/// Holder 2 may belong to a third group, which lacks the records that the holders 3 to 6 have saved.
#[test]
#[should_panic(expected = "one round stands for every separated holder")]
fn known_issue_round_with_a_third_group_ends_the_wait_for_the_writers() {
    let peer = lose_returned_holders(false, |peer| {
        peer.finish_round(2, peer.get_remote_claim(), Some(MergeLevel::Reconciled));
    });
    assert!(
        !is_confirming(&peer),
        "one round stands for every separated holder"
    );
}
