//! Evidence that damage voids, and evidence that must outlast a restart or a departure.

mod known_issues;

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
fn damaged_last_holder_completes_once_the_returned_holders_intersect_every_quorum() {
    let claim = Claim {
        departed_ids: [1, 2, 3].map(get_id).into(),
        ..create_claim(get_time(HOUR + Duration::from_mins(1)), &[0])
    };
    let view = View::default();
    let mut peer = Peer::start(RingMap::from_iter([(FULL, claim)]), 2 * HOUR, view);
    peer.send_event(Event::RecordsDamaged(FULL));
    peer.send_event(Event::ViewChanged(create_view(&[], ChunkState::Syncing)));
    for (number, expected) in [(1, ChunkState::Partial), (2, ChunkState::Complete)] {
        peer.finish_round(number, create_claim(get_time(HOUR), &[0, 1, 2, 3]), None);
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

/// A complete holder that has resumed from an old image, and a claim from within its gap.
fn resume_old_image() -> (Peer, Claim) {
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(HOUR), &[0, 9]))]);
    let mut peer = Peer::start(claims, 5 * HOUR, create_view(&[], ChunkState::Syncing));
    peer.send_event(Event::LossAccepted);
    assert!(is_proven(&[peer.get_answer()]));
    (peer, create_claim(get_time(3 * HOUR), &[1, 2, 3]))
}

#[test]
fn open_claim_outlasts_its_peer_and_a_restart_until_its_holders_return() {
    let (mut peer, claim) = resume_old_image();
    let view = create_view(&[], ChunkState::Partial);
    peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Partial)));
    peer.finish_round(1, claim.clone(), None);
    peer.send_event(Event::ViewChanged(view.clone()));
    peer.now += HOUR;
    peer.send_event(Event::Tick);
    let restarted = Peer::start(peer.machine.claims().clone(), peer.now, view);
    for mut peer in [peer, restarted] {
        for number in [1, 2, 3] {
            assert!(!is_proven(&[peer.get_answer()]));
            assert!(!peer.machine.duties().obstacles.is_empty());
            peer.finish_round(number, claim.clone(), None);
        }
        assert!(is_proven(&[peer.get_answer()]));
    }
}

#[test]
fn blocked_peer_makes_its_source_check_again_and_completes_after_a_recovery_there() {
    let (mut source, claim) = resume_old_image();
    let claims = RingMap::from_iter([(FULL, claim.clone())]);
    let view = create_view(&[4], ChunkState::Complete);
    let mut witness = Peer::start(claims, 5 * HOUR, view.clone());
    witness.finish_round(4, source.get_remote_claim(), None);
    let lineages = witness.machine.duties().open_lineages.clone();
    source.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Partial)));
    source.send_event(Event::OpenLineagesReceived(lineages));
    assert!(source.machine.duties().checks.contains_key(&get_id(1)));
    source.finish_round(1, claim, None);
    let mut newcomer = Peer::start(RingMap::default(), 5 * HOUR, view);
    newcomer.finish_round(4, source.get_remote_claim(), None);
    source.send_event(Event::LossAccepted);
    for mut peer in [witness, newcomer] {
        assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
        assert!(peer.machine.duties().checks.contains_key(&get_id(4)));
        peer.finish_round(4, source.get_remote_claim(), None);
        assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
    }
}

#[test]
fn open_claims_beyond_the_limit_keep_their_holders() {
    let (mut peer, _) = resume_old_image();
    for number in 1..=8 {
        peer.finish_round(
            number,
            create_claim(get_time(3 * HOUR), &[10 + number]),
            None,
        );
    }
    let view = create_view(&[], ChunkState::Syncing);
    let peer = Peer::start(peer.machine.claims().clone(), 6 * HOUR, view);
    assert!(
        peer.machine
            .duties()
            .checks
            .keys()
            .copied()
            .eq((11..=18).map(get_id))
    );
}

/// A peer that is `partial` with the holders 1 to 3 from hour 2 to `end`, and awaits 8 and 9.
fn wait_in_outage(end: Duration) -> Peer {
    let view = create_view(&[1, 2, 3], ChunkState::Partial);
    let mut peer = Peer::start(RingMap::default(), 2 * HOUR, view);
    for now in [2 * HOUR, end] {
        peer.now = now;
        for number in [1, 2, 3] {
            peer.finish_round(number, create_claim(get_time(HOUR), &[8, 9]), None);
        }
        peer.send_event(Event::Tick);
    }
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
    peer
}

/// A peer of [`wait_in_outage`] that returns after `source` has ended the outage.
fn return_after_outage(mut source: Peer) -> (Peer, Peer) {
    for number in [8, 9] {
        source.finish_round(number, create_claim(get_time(HOUR), &[8, 9]), None);
    }
    let claims = wait_in_outage(3 * HOUR).machine.claims().clone();
    let mut peer = Peer::start(claims, 6 * HOUR, create_view(&[8], ChunkState::Complete));
    peer.finish_round(8, source.get_remote_claim(), None);
    (peer, source)
}

#[test]
fn partial_holder_awaits_the_others_that_acknowledged_writes_with_it() {
    let source = Peer::start(
        RingMap::default(),
        5 * HOUR,
        create_view(&[], ChunkState::Syncing),
    );
    let (mut peer, source) = return_after_outage(source);
    let missing = Obstacle::MissingHolders([1, 2, 3].map(get_machine_id).into());
    assert_eq!(peer.machine.duties().obstacles, [(FULL, missing)]);
    assert!(is_proven(&[source.get_answer()]));
    assert!(!is_proven(&[source.get_answer(), peer.get_answer()]));
    peer.finish_round(1, wait_in_outage(3 * HOUR).get_remote_claim(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn partial_holder_awaits_nobody_if_its_source_outlasted_it_in_the_outage() {
    let (peer, _) = return_after_outage(wait_in_outage(5 * HOUR));
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn withdrawn_range_keeps_its_partial_holders_only_if_they_are_missing() {
    let (_, source) = return_after_outage(Peer::start(
        RingMap::default(),
        5 * HOUR,
        create_view(&[], ChunkState::Syncing),
    ));
    let view = create_view(&[8], ChunkState::Complete);
    for (numbers, expected) in [
        (&[1, 2, 3][..], ChunkState::Complete),
        (&[], ChunkState::Partial),
    ] {
        let mut peer = wait_in_outage(3 * HOUR);
        peer.send_event(Event::ViewChanged(create_view(
            numbers,
            ChunkState::Partial,
        )));
        peer.send_event(Event::SliceResized(AddressRange::EMPTY));
        let mut peer = Peer::start(peer.machine.claims().clone(), 6 * HOUR, view.clone());
        peer.finish_round(8, source.get_remote_claim(), None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

#[test]
fn partial_holder_with_a_lost_store_does_not_count_as_a_replica() {
    let view = create_view(&[], ChunkState::Syncing);
    let (mut peer, _) = return_after_outage(Peer::start(RingMap::default(), 5 * HOUR, view));
    let mut claim = wait_in_outage(3 * HOUR).get_remote_claim();
    claim.mark_as_lost();
    peer.finish_round(1, claim, None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
}

#[test]
fn damaged_partial_holder_does_not_count_as_a_replica() {
    let view = create_view(&[], ChunkState::Syncing);
    let (mut peer, _) = return_after_outage(Peer::start(RingMap::default(), 5 * HOUR, view));
    let mut damaged_holder = wait_in_outage(3 * HOUR);
    damaged_holder.send_event(Event::RecordsDamaged(FULL));
    peer.finish_round(1, damaged_holder.get_remote_claim(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
    peer.finish_round(2, wait_in_outage(3 * HOUR).get_remote_claim(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn complete_holder_remembers_partial_holders_when_their_witness_departs() {
    let view = create_view(&[], ChunkState::Syncing);
    let (mut witness, mut source) =
        return_after_outage(Peer::start(RingMap::default(), 5 * HOUR, view.clone()));
    source.send_event(Event::ViewChanged(create_view(&[4], ChunkState::Partial)));
    let lineages = witness.machine.duties().open_lineages.clone();
    source.send_event(Event::OpenLineagesReceived(lineages));
    source.finish_round(4, witness.get_remote_claim(), None);
    assert!(!is_proven(&[source.get_answer(), witness.get_answer()]));
    source.send_event(Event::ViewChanged(view));
    source.send_event(Event::Tick);
    assert!(
        !is_proven(&[source.get_answer()]),
        "the source confirms absence while the partial holders are missing"
    );
    let claims = source.machine.claims().clone();
    let restarted = Peer::start(claims, 6 * HOUR, create_view(&[], ChunkState::Syncing));
    assert_eq!(
        restarted.get_answer().verdict,
        Verdict::Vetoed(Veto::PartialHolders)
    );
    source.send_event(Event::LossAccepted);
    witness.finish_round(8, source.get_remote_claim(), None);
    assert_eq!(witness.get_state(0), Some(ChunkState::Complete));
    assert!(is_proven(&[source.get_answer()]));
}

#[test]
fn damaged_holder_that_was_alone_for_hours_completes_with_its_former_holders() {
    for has_later_source in [false, true] {
        let mut peer = lose_three_holders(|_| {});
        peer.send_event(Event::ViewChanged(create_view(&[], ChunkState::Syncing)));
        for minutes in [0, 1, 120] {
            peer.now += Duration::from_mins(minutes);
            peer.send_event(Event::Tick);
        }
        let numbers: &[u8] = if has_later_source { &[9] } else { &[] };
        let view = create_view(numbers, ChunkState::Complete);
        let mut peer = Peer::start(peer.machine.claims().clone(), 5 * HOUR, view);
        let gaps = peer.get_claim(0).gaps.clone();
        let source = Claim {
            gaps: gaps.clone(),
            ..create_claim(Timestamp::MAX, &[])
        };
        numbers
            .iter()
            .for_each(|it| peer.finish_round(*it, source.clone(), None));
        peer.send_event(Event::ViewChanged(create_view(&[], ChunkState::Syncing)));
        for minutes in [0, 1, 120] {
            peer.now += Duration::from_mins(minutes);
            peer.send_event(Event::Tick);
        }
        peer.send_event(Event::RecordsDamaged(FULL));
        peer.finish_round(9, Claim::default(), None);
        let former_claim = Claim {
            gaps: gaps[..1].into(),
            ..create_claim(get_time(HOUR + Duration::from_secs(1)), &[0, 1, 2, 3, 4])
        };
        for number in 1..=2 {
            peer.finish_round(number, former_claim.clone(), None);
        }
        let missing = (!has_later_source).then(|| [3, 4].map(get_machine_id));
        let obstacle = Obstacle::MissingHolders(missing.into_iter().flatten().collect());
        assert_eq!(peer.machine.duties().obstacles, [(FULL, obstacle)]);
        peer.finish_round(4, former_claim, None);
        // The later source had records that the former holders lack.
        assert_eq!(
            peer.get_state(0) == Some(ChunkState::Partial),
            has_later_source
        );
    }
}

#[test]
fn partial_holders_outlast_a_witness_that_departs_before_it_is_checked() {
    let view = create_view(&[], ChunkState::Syncing);
    let (witness, mut source) =
        return_after_outage(Peer::start(RingMap::default(), 5 * HOUR, view));
    for (range, history) in witness.machine.duties().missing_partial_holders.clone() {
        source.send_event(Event::MissingHoldersReceived(range, history));
    }
    source.send_event(Event::Tick);
    assert!(!is_proven(&[source.get_answer()]));
    source.finish_round(1, wait_in_outage(3 * HOUR).get_remote_claim(), None);
    assert!(is_proven(&[source.get_answer()]));
}

#[test]
fn waiting_witness_does_not_undo_an_accepted_loss() {
    let view = create_view(&[], ChunkState::Syncing);
    let (witness, mut source) =
        return_after_outage(Peer::start(RingMap::default(), 5 * HOUR, view));
    let (range, history) = witness.machine.duties().missing_partial_holders[0].clone();
    source.send_event(Event::MissingHoldersReceived(range, history.clone()));
    for peer_id in source.machine.duties().checks.clone().into_keys() {
        source.send_event(Event::CheckFailed(peer_id, source.machine.get_version()));
    }
    source.send_event(Event::LossAccepted);
    assert!(source.machine.duties().checks.is_empty());
    source.send_event(Event::MissingHoldersReceived(range, history));
    assert!(source.machine.duties().checks.is_empty());
}

#[test]
fn lineage_of_a_departed_witness_vetoes_until_its_last_holders_return() {
    let (mut source, claim) = resume_old_image();
    let claims = RingMap::from_iter([(FULL, claim.clone())]);
    let mut witness = Peer::start(claims, 5 * HOUR, create_view(&[4], ChunkState::Complete));
    witness.finish_round(4, source.get_remote_claim(), None);
    let lineages = witness.machine.duties().open_lineages.clone();
    source.send_event(Event::OpenLineagesReceived(lineages));
    let view = create_view(&[], ChunkState::Syncing);
    let restarted = Peer::start(source.machine.claims().clone(), source.now, view);
    for mut peer in [source, restarted] {
        for number in [1, 2, 3] {
            assert!(!is_proven(&[peer.get_answer()]));
            assert!(!peer.machine.duties().obstacles.is_empty());
            peer.finish_round(number, claim.clone(), None);
        }
        assert!(is_proven(&[peer.get_answer()]));
    }
}
