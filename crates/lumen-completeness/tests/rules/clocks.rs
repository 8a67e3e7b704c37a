//! Claims under wrong clocks, and those that earlier releases stored.

use super::*;

const MINUTE: Duration = Duration::from_mins(1);
const DAY: Duration = Duration::from_hours(24);
/// The true time at which each test begins.
const START: Duration = Duration::from_hours(1000);

/// A process whose wall clock shows `wall_time` at its start.
fn start_process(number: u8, claims: &RingMap<Claim>, wall_time: Duration) -> Peer {
    let machine = Completeness::new(get_id(number), get_machine_id(number), claims.clone());
    let mut peer = Peer { machine, now: HOUR };
    peer.send_event(Event::TimeRead(get_time(wall_time)));
    peer.send_event(Event::SliceResized(FULL));
    peer
}

/// Gives `peers` a view of each other, and lets each check the others concurrently, twice.
fn connect_peers(peers: &mut [(u8, &mut Peer)]) {
    for _ in 0..2 {
        let neighbors = Vec::from_iter(peers.iter().map(|(number, peer)| Neighbor {
            peer_id: get_id(*number),
            machine_id: get_machine_id(*number),
            slice: peer.machine.build_slice(),
            is_suspected: false,
        }));
        let times = peers
            .iter()
            .filter_map(|(_, it)| it.machine.get_claim_time(it.now));
        let claim_time = times.max().unwrap();
        for (number, peer) in peers.iter_mut() {
            let others = neighbors.iter().filter(|it| it.peer_id != get_id(*number));
            peer.send_event(Event::ViewChanged(View {
                neighbors: others.cloned().collect(),
                ..create_view(&[], ChunkState::Syncing)
            }));
            peer.send_event(Event::ClaimTimeReceived(claim_time));
        }
        let claims = Vec::from_iter(peers.iter().map(|(_, peer)| {
            (peer.machine).list_claims_since(peer.now, FULL, peer.machine.get_version())
        }));
        for (number, peer) in peers.iter_mut() {
            let others = neighbors.iter().zip(&claims);
            for (neighbor, claims) in others.filter(|(it, _)| it.peer_id != get_id(*number)) {
                peer.send_event(Event::RoundFinished(Round {
                    peer_id: neighbor.peer_id,
                    version: peer.machine.get_version(),
                    started_at: peer.now,
                    remote_chunks: neighbor.slice.chunks().to_vec(),
                    remote_claims: claims.clone(),
                    level: None,
                }));
            }
            peer.now += Duration::from_secs(15);
            peer.send_event(Event::Tick);
        }
    }
}

fn create_founder_image(wall_time: Duration) -> RingMap<Claim> {
    let mut founder = start_process(0, &RingMap::default(), wall_time);
    founder.send_event(Event::NetworkFounded);
    founder.machine.claims().clone()
}

/// A founder has no contacts, so it becomes complete before it has a neighbor.
fn resume_founder(image: &RingMap<Claim>, wall_time: Duration) -> Peer {
    let mut founder = start_process(0, image, wall_time);
    connect_peers(&mut [(0, &mut founder)]);
    founder
}

/// Whether a member that stored `claim` for half of the ring rejects the founder's `image` in the other half.
fn exposes_image(claim: &Claim, image: &RingMap<Claim>, founder_time: Duration) -> bool {
    let mut founder = resume_founder(image, founder_time);
    let claims = RingMap::from_iter([(FIRST_HALF, claim.clone())]);
    let mut member = start_process(1, &claims, START + HOUR);
    connect_peers(&mut [(0, &mut founder), (1, &mut member)]);
    member.get_state(u32::MAX) == Some(ChunkState::Partial)
}

#[test]
fn run_with_a_fast_clock_hides_no_later_holder_set() {
    for offset in [4 * MINUTE, DAY] {
        let mut witness = resume_founder(&create_founder_image(START), START);
        let mut fast = start_process(1, &RingMap::default(), START + offset);
        connect_peers(&mut [(0, &mut witness), (1, &mut fast)]);
        witness.send_event(Event::ViewChanged(create_view(
            &[2, 3, 4],
            ChunkState::Complete,
        )));
        witness.now += MINUTE;
        witness.send_event(Event::Tick);
        // The second time is after the wrong one.
        for time in [START + HOUR, START + 2 * DAY] {
            let mut witness = start_process(0, witness.machine.claims(), time);
            let mut fast = start_process(1, fast.machine.claims(), time);
            connect_peers(&mut [(0, &mut witness), (1, &mut fast)]);
            assert_eq!(fast.get_state(0), Some(ChunkState::Partial));
            assert_eq!(witness.get_state(0), Some(ChunkState::Partial));
        }
    }
}

#[test]
fn fast_estimate_of_an_outage_hides_no_concurrent_holder_set() {
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(START), &[0, 1]))]);
    for offset in [4 * MINUTE, DAY] {
        let mut fast = start_process(1, &claims, START + MINUTE + offset);
        let mut witness = start_process(0, &claims, START + MINUTE);
        for (other_number, peer) in [(0, &mut fast), (1, &mut witness)] {
            peer.send_event(Event::ViewChanged(create_view(
                &[other_number],
                ChunkState::Partial,
            )));
            peer.finish_round(other_number, claims.get(0).unwrap().clone(), None);
        }
        witness.send_event(Event::ViewChanged(create_view(
            &[2, 3, 4],
            ChunkState::Complete,
        )));
        witness.send_event(Event::Tick);
        let mut witness = start_process(0, witness.machine.claims(), START + HOUR);
        let mut fast = start_process(1, fast.machine.claims(), START + HOUR);
        connect_peers(&mut [(0, &mut witness), (1, &mut fast)]);
        assert_eq!(fast.get_state(0), Some(ChunkState::Partial));
    }
}

#[test]
fn founder_resumes_and_its_image_is_exposed_whichever_of_its_runs_has_a_wrong_clock() {
    let times = [START - DAY, START, START + DAY];
    for index in 0..27 {
        let [founding_time, join_time, restore_time] = [1, 3, 9].map(|it| times[index / it % 3]);
        let image = create_founder_image(founding_time);
        let mut founder = resume_founder(&image, join_time + MINUTE);
        let mut member = start_process(1, &RingMap::default(), START + 2 * MINUTE);
        connect_peers(&mut [(0, &mut founder), (1, &mut member)]);
        assert!(
            is_proven(&[founder.get_answer(), member.get_answer()]),
            "case {index}"
        );
        assert!(
            exposes_image(member.get_claim(0), &image, restore_time + HOUR),
            "case {index}"
        );
    }
}

#[test]
fn image_that_resumes_with_a_slow_clock_continues_no_later_claim() {
    let image = RingMap::from_iter([(FULL, create_claim(get_time(START), &[0]))]);
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(START + HOUR), &[1, 2, 3]))]);
    for time in [START - DAY, START] {
        let mut restored = start_process(0, &image, time);
        let mut newcomer = start_process(4, &RingMap::default(), time);
        connect_peers(&mut [(0, &mut restored), (4, &mut newcomer)]);
        assert_eq!(restored.get_state(0), Some(ChunkState::Complete));
        let mut witness = start_process(1, &claims, START + 2 * HOUR);
        connect_peers(&mut [(0, &mut restored), (1, &mut witness)]);
        assert_eq!(witness.get_state(0), Some(ChunkState::Partial));
    }
}

#[test]
fn founder_image_of_an_earlier_release_is_exposed() {
    let fast_gap = Gap {
        start: Timestamp::MIN,
        end: get_time(START + DAY),
    };
    // Release 0.1.0 stored no gaps, and 0.2.0 stored the founder's fast clock.
    for (founder_time, gaps) in [(START, Arc::from([])), (START + DAY, Arc::from([fast_gap]))] {
        let create_old_claim = |time, numbers| Claim {
            gaps: Arc::clone(&gaps),
            ..create_claim(get_time(time), numbers)
        };
        let image = RingMap::from_iter([(FULL, create_old_claim(founder_time, &[0]))]);
        let claim = create_old_claim(START + MINUTE, &[0, 1]);
        assert!(exposes_image(&claim, &image, founder_time + HOUR));

        let [whole, half] = [FULL, FIRST_HALF].map(|it| RingMap::from_iter([(it, claim.clone())]));
        let mut founder = start_process(0, &whole, START + 2 * MINUTE);
        let mut member = start_process(1, &half, START + 2 * MINUTE);
        connect_peers(&mut [(0, &mut founder), (1, &mut member)]);
        assert!(is_proven(&[founder.get_answer(), member.get_answer()]));
        assert!(exposes_image(
            member.get_claim(0),
            &image,
            founder_time + HOUR
        ));
    }
}

#[test]
fn last_peer_of_a_network_with_a_fast_founder_does_not_found_it_again() {
    let mut founder = resume_founder(&create_founder_image(START + HOUR), START + HOUR);
    let mut member = start_process(1, &RingMap::default(), START);
    connect_peers(&mut [(0, &mut founder), (1, &mut member)]);
    connect_peers(&mut [(1, &mut member)]);
    assert_eq!(member.list_holders(0), [1]);
    assert_eq!(member.get_claim(0).gaps, founder.get_claim(0).gaps);
}

#[test]
fn future_claim_of_an_earlier_release_continues_nothing() {
    let claims = RingMap::from_iter([(FULL, create_claim(get_time(DAY), &[0, 1]))]);
    let mut peer = Peer::start(claims, 2 * HOUR, create_view(&[1], ChunkState::Syncing));
    peer.finish_round(1, create_claim(get_time(HOUR), &[1, 2, 3]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
}

fn create_upgraded_claim(claim_time: Duration, network_time: Duration, numbers: &[u8]) -> Claim {
    let mut claim = create_claim(get_time(claim_time), numbers);
    Arc::make_mut(&mut claim.last_holders).network_time = Some(get_time(network_time));
    claim
}

/// The state of peer 0 after an outage and a check with peer 1.
fn judge_claims(own_claim: &Claim, remote_claim: &Claim) -> Option<ChunkState> {
    let claims = RingMap::from_iter([(FULL, own_claim.clone())]);
    let mut peer = Peer::start(claims, START + DAY, create_view(&[1], ChunkState::Syncing));
    peer.finish_round(1, remote_claim.clone(), None);
    peer.get_state(0)
}

#[test]
fn leading_claim_clock_continues_a_claim_of_an_earlier_release_only_by_network_time() {
    let old_claim = create_claim(get_time(START), &[1, 2, 3, 4]);
    for (network_time, expected) in [
        (START - MINUTE, ChunkState::Partial),
        (START + MINUTE, ChunkState::Complete),
    ] {
        for offset in [3 * MINUTE, 1000 * DAY] {
            let claim = create_upgraded_claim(network_time + offset, network_time, &[0, 1]);
            assert_eq!(judge_claims(&claim, &old_claim), Some(expected));
            assert_eq!(judge_claims(&old_claim, &claim), Some(expected));
        }
    }
}

#[test]
fn claim_of_an_earlier_release_does_not_continue_a_later_one_with_a_lagging_claim_clock() {
    let old_claim = create_claim(get_time(START), &[0, 1]);
    let claim = create_upgraded_claim(START - MINUTE, START + MINUTE, &[1, 2, 3, 4]);
    assert_eq!(judge_claims(&old_claim, &claim), Some(ChunkState::Partial));
}

#[test]
fn conversion_to_network_time_keeps_the_age_of_the_store() {
    for (stored_through, expected_time) in [
        (get_time(START + DAY), get_time(START)),
        (get_time(START + DAY - HOUR), get_time(START - HOUR)),
        (Timestamp::MIN, Timestamp::MIN),
    ] {
        let mut claim = Claim {
            stored_through,
            ..create_upgraded_claim(START + DAY, START, &[0, 1])
        };
        claim.convert_to_network_time();
        let expected = Claim {
            stored_through: expected_time,
            ..create_claim(get_time(START), &[0, 1])
        };
        assert_eq!(claim, expected);
    }
}

#[test]
fn recorded_time_increases_when_network_time_steps_back() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ViewChanged(create_view(
        &[1, 2, 3],
        ChunkState::Complete,
    )));
    peer.send_event(Event::Tick);
    let earlier_time = peer.get_claim(0).last_holders.recorded_at;
    peer.now += Duration::from_secs(1);
    peer.send_event(Event::TimeRead(get_time(HOUR - 4 * MINUTE)));
    peer.send_event(Event::ViewChanged(create_view(
        &[1, 2, 3, 4],
        ChunkState::Complete,
    )));
    peer.send_event(Event::Tick);
    assert!(peer.get_claim(0).last_holders.recorded_at > earlier_time);
}

#[test]
fn forged_time_does_not_stop_the_claim_clock() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::ClaimTimeReceived(Timestamp::MAX));
    assert!(peer.machine.get_claim_time(2 * HOUR) > peer.machine.get_claim_time(HOUR));
}

#[test]
#[should_panic(expected = "the image is not exposed")]
fn known_issue_image_whose_clock_is_restored_with_it_outlives_its_evidence() {
    let founding_gap = Gap {
        start: Timestamp::MIN,
        end: get_time(START - DAY),
    };
    let claim = Claim {
        gaps: [founding_gap].into(),
        ..create_upgraded_claim(START, START, &[0])
    };
    let image = RingMap::from_iter([(FULL, claim)]);
    let mut restored = resume_founder(&image, START);
    restored.now += 2 * HOUR;
    restored.send_event(Event::Tick);
    let claim = Claim {
        gaps: restored.get_claim(0).gaps.clone(),
        ..create_claim(get_time(START + HOUR), &[1, 2, 3])
    };
    let mut witness = start_process(1, &RingMap::from_iter([(FULL, claim)]), START + DAY);
    connect_peers(&mut [(0, &mut restored), (1, &mut witness)]);
    assert_eq!(
        witness.get_state(0),
        Some(ChunkState::Partial),
        "the image is not exposed"
    );
}
