//! The rules that need more than the model has: several ranges, wrong clocks, a stale view, or an
//! event between an answer and its look-up.

use std::sync::Arc;
use std::time::Duration;

use lumen_completeness::{
    Announcement, Answer, Claim, Completeness, Event, Holder, HolderSet, MergeLevel, Neighbor,
    Obstacle, Round, Tally, Verdict, Veto, View,
};
use lumen_core::{AddressRange, ChunkState, PeerId, RingMap, Slice, Timestamp};

const FULL: AddressRange = AddressRange::FULL;
const FIRST_HALF: AddressRange = AddressRange::new(0, 1 << 31);
const HOUR: Duration = Duration::from_hours(1);

fn get_id(number: u8) -> PeerId {
    PeerId([number; 32])
}

fn get_machine_id(number: u8) -> Arc<str> {
    number.to_string().into()
}

fn create_view(numbers: &[u8], state: ChunkState) -> View {
    let neighbors = numbers.iter().map(|&number| Neighbor {
        peer_id: get_id(number),
        machine_id: get_machine_id(number),
        slice: Slice::with_state(FULL, state),
        is_suspected: false,
    });
    View {
        known_range: FULL,
        neighbors: neighbors.collect(),
        ..View::default()
    }
}

fn create_claim(recorded_at: Timestamp, numbers: &[u8]) -> Claim {
    let holders = numbers.iter().map(|&number| Holder {
        peer_id: get_id(number),
        machine_id: get_machine_id(number),
        range: FULL,
    });
    Claim::from_holder_set(
        Arc::new(HolderSet {
            recorded_at,
            holders: holders.collect(),
        }),
        Arc::default(),
    )
}

/// Peer 0, whose network time equals its monotonic time.
struct Peer {
    machine: Completeness,
    now: Duration,
}

impl Peer {
    fn start(claims: RingMap<Claim>, now: Duration, view: View) -> Self {
        let mut peer = Self {
            machine: Completeness::new(get_id(0), get_machine_id(0), claims),
            now,
        };
        peer.send_event(Event::TimeRead(Timestamp(now.as_micros() as i64)));
        peer.send_event(Event::SliceResized(FULL));
        peer.send_event(Event::ViewChanged(view));
        peer
    }

    fn found_network() -> Self {
        let mut peer = Self::start(
            RingMap::default(),
            HOUR,
            create_view(&[], ChunkState::Complete),
        );
        peer.send_event(Event::NetworkFounded);
        peer
    }

    fn send_event(&mut self, event: Event) {
        self.machine.handle_event(self.now, event);
    }

    fn finish_round(&mut self, number: u8, claim: Claim, level: Option<MergeLevel>) {
        self.send_event(Event::RoundFinished(Round {
            peer_id: get_id(number),
            version: self.machine.get_version(),
            started_at: self.now,
            remote_chunks: Slice::with_state(FULL, ChunkState::Complete)
                .chunks()
                .to_vec(),
            remote_claims: vec![(FULL, claim)],
            level,
        }));
    }

    fn get_state(&self, address: u32) -> Option<ChunkState> {
        self.machine.build_slice().get_state_at(address)
    }

    fn get_claim(&self, address: u32) -> &Claim {
        self.machine.claims().get(address).unwrap()
    }

    fn list_holders(&self, address: u32) -> Vec<u8> {
        let holders = self.get_claim(address).last_holders.holders.iter();
        holders.map(|holder| holder.peer_id.0[0]).collect()
    }

    /// What a round would tell another peer about address 0.
    fn get_remote_claim(&self) -> Claim {
        let claims = (self.machine).list_claims_since(self.now, FULL, self.machine.get_version());
        claims[0].1.clone()
    }

    fn get_answer(&self) -> Answer {
        self.machine.get_answer(self.now, FULL)
    }
}

fn is_proven(answers: &[Answer]) -> bool {
    let mut tally = Tally::default();
    for (number, answer) in (0..).zip(answers) {
        tally.add_holder(get_id(number), &get_machine_id(number));
        tally.set_answer(get_id(number), answer.clone());
    }
    tally.is_proven()
}

#[test]
fn transfer_counts_toward_no_quorum() {
    let mut peer = Peer::start(
        RingMap::default(),
        HOUR,
        create_view(&[1], ChunkState::Complete),
    );
    assert_eq!(peer.machine.duties().transfers, [FULL]);
    peer.finish_round(
        1,
        create_claim(Timestamp::MAX, &[]),
        Some(MergeLevel::Reconciled),
    );
    assert_eq!(peer.get_state(0), Some(ChunkState::Syncing));
    assert_eq!(peer.machine.duties().checks[&get_id(1)], [FULL]);
    peer.finish_round(1, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
}

#[test]
fn failing_or_suspected_source_delays_only_complete() {
    for is_suspected in [false, true] {
        let mut view = create_view(&[1], ChunkState::Complete);
        view.neighbors[0].is_suspected = is_suspected;
        let mut peer = Peer::start(RingMap::default(), HOUR, view);
        if !is_suspected {
            peer.send_event(Event::TransferFailed(get_id(1)));
            peer.send_event(Event::CheckFailed(get_id(1), peer.machine.get_version()));
        }
        assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
        assert_eq!(peer.machine.duties().checks[&get_id(1)], [FULL]);
    }
}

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
fn address_outside_the_known_range_does_not_become_complete() {
    let view = View {
        known_range: FIRST_HALF,
        ..create_view(&[1], ChunkState::Complete)
    };
    let mut peer = Peer::start(RingMap::default(), HOUR, view);
    peer.finish_round(1, create_claim(Timestamp::MAX, &[]), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
    assert_eq!(peer.get_state(u32::MAX), Some(ChunkState::Syncing));
}

#[test]
fn newer_claim_is_inherited_and_outlasts_its_peer() {
    let claims = RingMap::from_iter([(FULL, create_claim(Timestamp(0), &[0, 1]))]);
    let mut peer = Peer::start(claims, 3 * HOUR, create_view(&[1], ChunkState::Syncing));
    peer.finish_round(1, create_claim(Timestamp(3_600_000_000), &[1, 2]), None);
    assert_eq!(peer.list_holders(0), [1, 2]);
    assert_eq!(peer.get_claim(0).stored_through, Timestamp(0));
    let expected = Obstacle::MissingHolders([get_machine_id(2)].into());
    assert_eq!(peer.machine.duties().obstacles, [(FULL, expected)]);
}

#[test]
fn last_holder_outside_the_view_is_checked() {
    let claim = create_claim(Timestamp(0), &[0, 1, 2]);
    let mut peer = Peer::start(
        RingMap::from_iter([(FULL, claim.clone())]),
        HOUR,
        create_view(&[1], ChunkState::Syncing),
    );
    peer.finish_round(1, claim.clone(), None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Partial));
    assert_eq!(
        Vec::from_iter(peer.machine.duties().checks.keys()),
        [&get_id(2)]
    );
    peer.finish_round(2, claim, None);
    assert_eq!(peer.get_state(0), Some(ChunkState::Complete));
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
fn complete_store_inherits_no_claim_that_it_does_not_continue() {
    let mut peer = Peer::found_network();
    let gaps = peer.get_claim(0).gaps.clone();
    peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Partial)));
    peer.send_event(Event::RecordsUnstored(FULL));
    peer.finish_round(1, create_claim(Timestamp(0), &[1, 2]), None);
    for _ in 0..2 {
        peer.send_event(Event::Tick);
        peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Partial)));
    }
    assert_eq!(peer.get_claim(0).gaps, gaps);
    assert_eq!(peer.get_answer().verdict, Verdict::Vetoed(Veto::Lagging));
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

/// A founder with the holders 1 to 4, of which all but 1 depart after `cause`.
fn lose_three_holders(cause: impl Fn(&mut Peer)) -> Peer {
    let mut peer = Peer::found_network();
    let view = create_view(&[1, 2, 3, 4], ChunkState::Complete);
    peer.send_event(Event::ViewChanged(view));
    peer.send_event(Event::Tick);
    cause(&mut peer);
    peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    for _ in 0..2 {
        peer.send_event(Event::Tick);
        peer.now += Duration::from_mins(1);
    }
    peer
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
fn short_outage_awaits_no_holder_that_another_store_saw_depart() {
    let witness_claim = lose_three_holders(|_| {}).get_claim(0).clone();
    let now = HOUR + Duration::from_mins(3);
    let newest_claim = create_claim(Timestamp(now.as_micros() as i64), &[0, 1, 2, 3, 4]);
    let unaware_claim = Claim {
        departed_ids: Arc::default(),
        ..witness_claim.clone()
    };
    for (claim, outage_duration, expected) in [
        (&witness_claim, Duration::ZERO, ChunkState::Complete),
        (&witness_claim, HOUR, ChunkState::Partial),
        (&unaware_claim, Duration::ZERO, ChunkState::Partial),
    ] {
        let claims = RingMap::from_iter([(FULL, newest_claim.clone())]);
        let view = create_view(&[1], ChunkState::Syncing);
        let mut peer = Peer::start(claims, now + outage_duration, view);
        peer.finish_round(1, claim.clone(), None);
        assert_eq!(peer.get_state(0), Some(expected));
    }
}

#[test]
fn store_of_another_range_exposes_a_founder_image() {
    let image = Peer::found_network().machine.claims().clone();
    let mut member = Peer::found_network();
    member.now += Duration::from_mins(1);
    member.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    member.send_event(Event::Tick);
    let claims = RingMap::from_iter([(FIRST_HALF, member.get_claim(0).clone())]);
    for (founder_claims, expected) in [
        (member.machine.claims().clone(), ChunkState::Complete),
        (image, ChunkState::Partial),
    ] {
        let mut founder = Peer::start(
            founder_claims,
            2 * HOUR,
            create_view(&[], ChunkState::Complete),
        );
        founder.send_event(Event::LossAccepted);
        let view = create_view(&[1], ChunkState::Complete);
        let mut grown = Peer::start(claims.clone(), 2 * HOUR, view);
        grown.finish_round(1, founder.get_remote_claim(), None);
        assert_eq!(grown.get_state(u32::MAX), Some(expected));
    }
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
}

#[test]
fn founder_image_continues_no_store_of_its_earlier_network() {
    let mut founder = Peer::found_network();
    let image = founder.machine.claims().clone();
    founder.now += Duration::from_secs(60);
    founder.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    founder.send_event(Event::Tick);
    let member = Peer::start(founder.machine.claims().clone(), 2 * HOUR, View::default());
    for (claims, expected) in [(founder.machine.claims().clone(), true), (image, false)] {
        let mut restarted = Peer::start(
            claims,
            HOUR + Duration::from_secs(120),
            create_view(&[], ChunkState::Complete),
        );
        restarted.send_event(Event::LossAccepted);
        restarted.now += Duration::from_secs(180);
        restarted.send_event(Event::Tick);
        assert!(is_proven(&[restarted.get_answer()]));
        assert_eq!(
            is_proven(&[restarted.get_answer(), member.get_answer()]),
            expected
        );
    }
}

#[test]
fn damage_or_withdrawal_during_a_look_up_revokes_the_confirmation() {
    for event in [
        Event::RecordsDamaged(FIRST_HALF),
        Event::SliceResized(FIRST_HALF),
    ] {
        let mut peer = Peer::found_network();
        let (mut answer, version) = (peer.get_answer(), peer.machine.get_version());
        peer.machine.revise_answer(&mut answer, FULL, version);
        assert!(matches!(answer.verdict, Verdict::Confirmed { .. }));
        peer.send_event(event);
        peer.machine.revise_answer(&mut answer, FULL, version);
        assert_eq!(answer.verdict, Verdict::Vetoed(Veto::Incomplete));
    }
}

#[test]
fn look_up_that_overlaps_a_merge_or_a_version_conflict_proves_nothing() {
    let view = create_view(&[], ChunkState::Complete);
    for disrupted in [
        View {
            has_version_conflict: true,
            ..view.clone()
        },
        View {
            is_merging: true,
            ..view.clone()
        },
    ] {
        let mut peer = Peer::found_network();
        let version = peer.machine.get_version();
        assert!(peer.machine.is_view_intact_since(version));
        peer.send_event(Event::ViewChanged(disrupted));
        assert!(!is_proven(&[peer.get_answer()]));
        peer.send_event(Event::ViewChanged(view.clone()));
        assert!(!peer.machine.is_view_intact_since(version));
        assert!(
            peer.machine
                .is_view_intact_since(peer.machine.get_version())
        );
    }
}

#[test]
fn range_is_withdrawn_only_after_an_upload_to_two_holders_of_a_merged_ring() {
    let mut peer = Peer::found_network();
    let merged_rings = vec![[1, 2, 3].map(get_id).into()];
    peer.send_event(Event::ViewChanged(View {
        merge_count: 1,
        merged_rings,
        ..create_view(&[1, 2, 3], ChunkState::Complete)
    }));
    for (number, expected) in [(1, false), (1, false), (2, true)] {
        peer.finish_round(number, Claim::default(), Some(MergeLevel::Uploaded));
        assert_eq!(peer.machine.is_uploaded(FULL), expected);
    }
    assert_eq!(peer.get_answer().verdict, Verdict::Vetoed(Veto::Merge));
}

#[test]
fn absence_needs_three_machines_unless_the_holder_set_is_smaller() {
    let confirm = |recorded_machine_count| Answer {
        verdict: Verdict::Confirmed {
            recorded_machine_count,
        },
        lineages: Vec::new(),
    };
    assert!(is_proven(&[confirm(12), confirm(12), confirm(12)]));
    assert!(is_proven(&[confirm(2), confirm(1)]));
    assert!(!is_proven(&[confirm(1), confirm(3)]));
    assert!(!is_proven(&[]));
}

#[test]
fn announcement_applies_until_it_expires_or_its_own_process_cancels_it() {
    let announce = |process_id, sequence_number, range| Announcement {
        process_id,
        sequence_number,
        range,
    };
    let mut peer = Peer::found_network();
    let is_vetoed =
        |peer: &Peer| peer.get_answer().verdict == Verdict::Vetoed(Veto::PendingHandoff);
    peer.send_event(Event::HandoffAnnounced(
        get_id(1),
        announce(1, 5, FIRST_HALF),
    ));
    peer.send_event(Event::HandoffAnnounced(
        get_id(1),
        announce(2, 9, AddressRange::EMPTY),
    ));
    peer.send_event(Event::HandoffFinished(
        get_id(1),
        announce(1, 4, FIRST_HALF),
    ));
    assert!(is_vetoed(&peer));
    peer.send_event(Event::HandoffFinished(
        get_id(1),
        announce(1, 5, FIRST_HALF),
    ));
    assert!(!is_vetoed(&peer));
    peer.send_event(Event::HandoffAnnounced(
        get_id(1),
        announce(1, 6, FIRST_HALF),
    ));
    assert!(is_vetoed(&peer));
    peer.now += lumen_completeness::ANNOUNCEMENT_LIFETIME;
    assert!(!is_vetoed(&peer));
}

#[test]
fn concurrent_recoveries_without_a_store_continue_each_other() {
    let recover = |now| {
        let mut peer = Peer::start(
            RingMap::default(),
            now,
            create_view(&[], ChunkState::Syncing),
        );
        peer.send_event(Event::LossAccepted);
        peer.now += Duration::from_mins(6);
        peer.send_event(Event::Tick);
        peer
    };
    let (first, second) = (recover(HOUR), recover(HOUR + Duration::from_secs(1)));
    let restarted = Peer::start(first.machine.claims().clone(), 2 * HOUR, View::default());
    assert!(is_proven(&[second.get_answer(), restarted.get_answer()]));
}

#[test]
fn new_range_is_compared_by_no_check_and_waits_for_the_stored_one() {
    let second_half = FIRST_HALF.complement();
    let mut claim = create_claim(Timestamp(0), &[0, 1]);
    let claims = RingMap::from_iter([(FIRST_HALF, claim.clone())]);
    let mut peer = Peer::start(claims, HOUR, create_view(&[1], ChunkState::Syncing));
    peer.send_event(Event::RangeFoundEmpty(second_half));
    assert_eq!(peer.machine.find_compared_range(FULL, |_| true), FIRST_HALF);
    assert_eq!(peer.machine.duties().checked_ranges, [FIRST_HALF]);
    Arc::make_mut(&mut claim.last_holders).holders[0].peer_id = get_id(2);
    peer.finish_round(1, claim, None);
    assert_eq!(peer.get_state(u32::MAX), Some(ChunkState::Partial));
    assert_eq!(peer.machine.find_compared_range(FULL, |_| true), FULL);
}

#[test]
fn required_answer_is_never_omitted() {
    let verdict = Verdict::Confirmed {
        recorded_machine_count: 1,
    };
    let answer = Answer {
        verdict,
        lineages: Vec::new(),
    };
    let mut tally = Tally::default();
    for number in [0, 1] {
        tally.add_holder(get_id(number), &get_machine_id(number));
    }
    tally.set_answer(get_id(0), answer.clone());
    assert!(tally.is_proven());
    tally.require_answer(get_id(1));
    assert!(!tally.is_proven());
    tally.set_answer(get_id(1), answer);
    assert!(tally.is_proven());
}

#[test]
fn withdrawn_range_is_compared_only_while_it_has_replicas() {
    let mut peer = Peer::found_network();
    peer.send_event(Event::SliceResized(FIRST_HALF));
    assert_eq!(peer.machine.find_compared_range(FULL, |_| true), FULL);
    assert_eq!(
        peer.machine.find_compared_range(FULL, |_| false),
        FIRST_HALF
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
fn founder_without_a_neighbor_does_not_resume_before_its_stored_time() {
    let image = Peer::found_network().machine.claims().clone();
    for (now, expected) in [
        (HOUR / 2, ChunkState::Partial),
        (2 * HOUR, ChunkState::Complete),
    ] {
        let founder = Peer::start(image.clone(), now, create_view(&[], ChunkState::Complete));
        assert_eq!(founder.get_state(0), Some(expected));
    }
}
