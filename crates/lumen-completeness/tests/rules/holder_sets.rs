//! Holder sets, and the stores that lag their holders.

use super::*;

#[test]
fn no_holder_is_skipped_while_every_source_lags() {
    let mut source = Peer::found_network();
    for expected_state in [ChunkState::Complete, ChunkState::Partial] {
        let claims =
            (source.machine).list_claims_since(source.now, FULL, source.machine.get_version());
        let mut peer = Peer::start(
            RingMap::default(),
            HOUR,
            create_view(&[1, 2], ChunkState::Complete),
        );
        peer.finish_round(1, claims[0].1.clone(), None);
        peer.send_event(Event::CheckFailed(get_id(2), peer.machine.get_version()));
        assert_eq!(peer.get_state(0), Some(expected_state));
        source.send_event(Event::ViewChanged(create_view(&[2], ChunkState::Complete)));
        source.send_event(Event::RecordsUnstored(FULL));
    }
}

#[test]
fn holder_leaves_the_set_at_once_where_it_is_seen_to_withdraw() {
    let mut peer = Peer::found_network();
    let mut view = create_view(&[1, 2], ChunkState::Complete);
    peer.send_event(Event::ViewChanged(view.clone()));
    peer.send_event(Event::Tick);
    view.neighbors.pop();
    view.neighbors[0].slice = Slice::with_state(FIRST_HALF, ChunkState::Syncing);
    peer.send_event(Event::ViewChanged(view));
    peer.send_event(Event::Tick);
    let holders = &peer.get_claim(0).last_holders.holders;
    assert_eq!(
        Vec::from_iter(holders.iter().map(|holder| holder.range)),
        [FULL, FIRST_HALF, FULL]
    );
}

#[test]
fn withdrawn_range_keeps_its_holders_and_until_a_deletion_its_records() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ViewChanged(create_view(
        &[1, 2],
        ChunkState::Complete,
    )));
    peer.send_event(Event::SliceResized(FIRST_HALF));
    assert_eq!(
        peer.get_claim(u32::MAX).stored_through,
        Timestamp(3_600_000_000)
    );
    peer.send_event(Event::DeletionStarted(AddressRange::new(u32::MAX, 1)));
    assert!(peer.get_claim(u32::MAX - 1).stored_through > Timestamp::MIN);
    peer.send_event(Event::DeletionStarted(FULL));
    assert_eq!(peer.list_holders(u32::MAX), [0, 1, 2]);
    assert_eq!(
        Vec::from_iter(peer.machine.iter_stored_ranges(FULL)),
        [FIRST_HALF]
    );
}

#[test]
fn holders_beyond_a_suspected_partition_stay_in_the_holder_set() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ViewChanged(create_view(
        &[1, 2],
        ChunkState::Complete,
    )));
    peer.send_event(Event::Tick);
    for (is_partition_suspected, expected) in [(true, &[0, 1, 2][..]), (false, &[0, 1])] {
        peer.send_event(Event::ViewChanged(View {
            is_partition_suspected,
            ..create_view(&[1], ChunkState::Complete)
        }));
        peer.send_event(Event::Tick);
        peer.now += HOUR;
        peer.finish_round(1, Claim::default(), Some(MergeLevel::Reconciled));
        peer.send_event(Event::Tick);
        assert_eq!(peer.list_holders(0), expected);
    }
}

#[test]
fn former_holders_are_awaited_while_every_source_lags() {
    let refuse_record = |peer: &mut Peer| peer.send_event(Event::RecordsUnstored(FULL));
    let miss_rounds = |peer: &mut Peer| peer.now += HOUR;
    for mut peer in [
        lose_three_holders(refuse_record),
        lose_three_holders(miss_rounds),
    ] {
        let lagging_claim = peer.get_remote_claim();
        let view = create_view(&[1], ChunkState::Complete);
        let mut newcomer = Peer::start(RingMap::default(), peer.now, view);
        let missing = Obstacle::MissingHolders([2, 3, 4].map(get_machine_id).into());
        for peer in [&mut peer, &mut newcomer] {
            peer.finish_round(1, lagging_claim.clone(), None);
            assert_eq!(peer.machine.duties().obstacles, [(FULL, missing.clone())]);
            assert!(matches!(peer.get_answer().verdict, Verdict::Vetoed(_)));
            peer.finish_round(2, Claim::default(), None);
            assert!(matches!(
                peer.get_answer().verdict,
                Verdict::Confirmed { .. }
            ));
        }
    }
}

#[test]
fn lagging_store_forgets_its_former_holders_after_a_check_with_a_current_source() {
    let mut peer = lose_three_holders(|peer| peer.send_event(Event::RecordsUnstored(FULL)));
    assert_eq!(peer.list_holders(0), [0, 1, 2, 3, 4]);
    peer.finish_round(1, Peer::found_network().get_remote_claim(), None);
    assert!(matches!(
        peer.get_answer().verdict,
        Verdict::Confirmed { .. }
    ));
    assert_eq!(peer.list_holders(0), [0, 1]);
}

#[test]
fn last_holder_ignores_a_network_time_that_one_clock_can_determine() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    peer.send_event(Event::TimeRead(Timestamp(0)));
    peer.send_event(Event::Tick);
    assert_eq!(
        peer.get_claim(0).last_holders.recorded_at,
        Timestamp(3_600_000_000)
    );
    assert_eq!(
        peer.get_claim(0).last_holders.network_time,
        Some(get_time(HOUR))
    );
}

#[test]
fn lagging_source_is_checked_again_while_it_blocks_the_range() {
    let mut source = lose_three_holders(|peer| peer.now += HOUR);
    let view = create_view(&[1], ChunkState::Complete);
    let mut peer = Peer::start(RingMap::default(), source.now, view);
    peer.finish_round(1, source.get_remote_claim(), None);
    assert!(peer.machine.duties().checks.contains_key(&get_id(1)));
    source.finish_round(1, Claim::default(), None);
    source.now += HOUR;
    source.send_event(Event::LossAccepted);
    let claim = source.get_remote_claim();
    assert_eq!(claim.stored_through, Timestamp::MAX);
    peer.finish_round(1, claim, None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn gossip_renews_nothing_while_it_fails_with_a_write_quorum() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ViewChanged(create_view(
        &[1, 2, 3, 4],
        ChunkState::Complete,
    )));
    peer.send_event(Event::Tick);
    for (failed_number, number, expected) in
        [(2, 1, false), (3, 1, false), (4, 1, true), (4, 2, false)]
    {
        peer.send_event(Event::GossipFailed(get_id(failed_number)));
        peer.now += Duration::from_mins(6);
        peer.finish_round(number, Claim::default(), Some(MergeLevel::Reconciled));
        assert_eq!(
            peer.get_answer().verdict == Verdict::Vetoed(Veto::Unreconciled),
            expected
        );
    }
}

#[test]
fn download_cancels_only_the_gossip_failure_of_its_source() {
    let mut peer = Peer::found_network();
    let view = create_view(&[1, 2, 3, 4], ChunkState::Complete);
    peer.send_event(Event::ViewChanged(view));
    peer.send_event(Event::Tick);
    for number in 1..=4 {
        peer.send_event(Event::GossipFailed(get_id(number)));
    }
    peer.now += Duration::from_mins(6);
    for (number, expected) in [(1, true), (1, true), (2, false)] {
        peer.finish_round(number, Claim::default(), Some(MergeLevel::Downloaded));
        let verdict = peer.get_answer().verdict;
        assert_eq!(verdict == Verdict::Vetoed(Veto::Unreconciled), expected);
    }
}
