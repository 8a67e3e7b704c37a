//! `choose_voters`.

use std::collections::BTreeSet;

use lumen_core::{PeerId, Timestamp};
use lumen_quorum::Fitness::{self, Full, Leaving, Offline, Pending, Ready, Stopping, Surplus};
use lumen_quorum::{Candidate, MAX_VOTER_COUNT, choose_voters};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HOUR_MICROS: i64 = 3_600_000_000;

/// Numbers the voters and then the other peers from 0.
fn create_candidates(voters: &[Fitness], others: &[Fitness]) -> Vec<Candidate> {
    let create_candidate = |(index, fitness): (usize, &Fitness)| Candidate {
        peer_id: PeerId([index as u8; 32]),
        machine_id: index.to_string().into(),
        is_voter: index < voters.len(),
        is_complete: !matches!(fitness, Pending | Stopping | Leaving | Offline),
        fitness: *fitness,
        is_reserve: false,
        started_at: Timestamp(0),
        is_public: false,
        holder_rank: (false, index as u32),
    };
    voters
        .iter()
        .chain(others)
        .enumerate()
        .map(create_candidate)
        .collect()
}

fn choose_indices(candidates: &[Candidate]) -> Vec<u8> {
    let indices = choose_voters(candidates)
        .into_iter()
        .map(|it| it.peer_id.0[0]);
    BTreeSet::from_iter(indices).into_iter().collect()
}

/// Whether peer 8 stays, if peers 0 to 7 are ready voters.
fn is_ninth_voter_kept(fitness: Fitness, others: &[Fitness]) -> bool {
    let voters = [&[Ready; 8][..], &[fitness]].concat();
    choose_indices(&create_candidates(&voters, others)).contains(&8)
}

#[test]
fn a_voter_is_kept_by_its_fitness_and_its_successor() {
    // Without a successor, with one that is catching up, and with one that is ready.
    for (fitness, expected) in [
        (Ready, [true, true, true]),
        (Pending, [true, true, true]),
        (Stopping, [true, true, false]),
        (Surplus, [false, true, false]),
        (Full, [false; 3]),
        (Leaving, [false; 3]),
        (Offline, [false; 3]),
    ] {
        let actual = [&[][..], &[Pending], &[Ready]].map(|it| is_ninth_voter_kept(fitness, it));
        assert_eq!(actual, expected, "{fitness:?}");
    }
}

#[test]
fn uptime_fills_a_vacancy_and_a_public_address_breaks_a_tie() {
    let mut candidates = create_candidates(&[Ready; 8], &[Ready; 3]);
    candidates[10].is_public = true;
    assert_eq!(choose_indices(&candidates)[8], 10);
    candidates[9].started_at = Timestamp(-HOUR_MICROS);
    assert_eq!(choose_indices(&candidates)[8], 9);
}

#[test]
fn unfit_peers_vote_while_fewer_than_four_would_remain() {
    let choose = |voters, others| choose_indices(&create_candidates(voters, others));
    assert_eq!(
        choose(&[Ready, Ready, Offline, Offline, Full], &[]),
        [0, 1, 2, 4]
    );
    assert_eq!(
        choose(&[Ready, Ready, Ready, Offline], &[Full, Pending]),
        [0, 1, 2, 4]
    );
}

#[test]
fn two_stopping_voters_are_dropped_if_four_others_remain() {
    let choose = |voters| choose_indices(&create_candidates(voters, &[]));
    assert_eq!(
        choose(&[Ready, Ready, Ready, Ready, Stopping, Stopping]),
        [0, 1, 2, 3]
    );
    assert_eq!(
        choose(&[Ready, Ready, Ready, Surplus, Stopping, Stopping]),
        [0, 1, 2, 3]
    );
    assert_eq!(
        choose(&[Ready, Ready, Ready, Stopping, Stopping]),
        [0, 1, 2, 3]
    );
    assert_eq!(
        choose(&[Ready, Ready, Stopping, Stopping, Stopping]),
        [0, 1, 2, 3, 4]
    );
}

/// Chooses among `voters`, of which all but the leaving ones are reserves.
fn choose_with_reserves(voters: &[Fitness]) -> Vec<u8> {
    let mut candidates = create_candidates(voters, &[]);
    (candidates.iter_mut()).for_each(|it| it.is_reserve = it.fitness != Leaving);
    choose_indices(&candidates)
}

#[test]
fn reserves_complete_six_voters_or_are_dropped() {
    for (others, expected) in [
        (&[Offline, Offline, Stopping][..], &[0, 1, 2, 3, 4, 6][..]),
        (&[Offline, Ready, Offline], &[0, 1, 2, 3, 4, 5]),
        (&[Offline, Ready, Ready], &[0, 1, 2, 3, 5, 6]),
        (&[Full, Full, Full], &[0, 1, 2, 3, 4, 5]),
        (&[Offline, Leaving], &[0, 1, 2, 3]),
    ] {
        let voters = [&[Ready; 4], others].concat();
        assert_eq!(choose_with_reserves(&voters), expected, "{others:?}");
    }
}

#[test]
fn full_reserves_leave_a_quorum_with_room() {
    let voters = [Ready, Ready, Ready, Full, Full, Full];
    assert_eq!(choose_with_reserves(&voters), [0, 1, 2, 3]);
}

#[test]
fn no_shutdowns_or_failures_shrink_the_voters_below_their_minimum() {
    let values = [Ready, Pending, Stopping, Surplus, Offline];
    for voter_count in 1..=7 {
        for number in 0..values.len().pow(voter_count) {
            let get_value = |index| values[number / values.len().pow(index) % values.len()];
            let voters = Vec::from_iter((0..voter_count).map(get_value));
            let min_count = match voters.len() {
                6.. => 6,
                count => count.min(4),
            };
            assert!(
                choose_with_reserves(&voters).len() >= min_count,
                "{voters:?}"
            );
        }
    }
}

#[test]
fn the_fourth_voter_is_the_surplus_holder_that_must_stay() {
    let mut candidates = create_candidates(&[Ready, Ready, Ready, Surplus], &[Surplus]);
    candidates[4].holder_rank = (false, 0);
    assert_eq!(choose_indices(&candidates), [0, 1, 2, 4]);
}

#[test]
fn a_leaving_voter_stays_while_fewer_than_four_would_remain() {
    let choose = |voters, others| choose_indices(&create_candidates(voters, others));
    assert_eq!(choose(&[Leaving], &[Pending]), [0]);
    assert_eq!(choose(&[Leaving], &[Ready]), [0, 1]);
    assert_eq!(choose(&[Leaving, Ready, Ready, Ready], &[]), [0, 1, 2, 3]);
    assert_eq!(
        choose(&[Leaving, Ready, Ready, Ready], &[Ready]),
        [1, 2, 3, 4]
    );
    assert_eq!(
        choose(&[Offline, Leaving, Leaving, Ready, Full], &[]),
        [1, 2, 3, 4]
    );
}

#[test]
fn any_choice_has_distinct_machines_and_a_valid_size() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..5000 {
        let [voters, others] = [1..10, 0..12].map(|counts| {
            let values = [
                Ready, Ready, Pending, Stopping, Surplus, Full, Leaving, Offline,
            ];
            let count = rng.random_range(counts);
            Vec::from_iter((0..count).map(|_| *values.choose(&mut rng).unwrap()))
        });
        let mut candidates = create_candidates(&voters, &others);
        for candidate in &mut candidates[voters.len()..] {
            candidate.machine_id = rng.random_range(0..16).to_string().into();
        }
        let chosen = choose_voters(&candidates);
        assert!(
            matches!(chosen.len(), 1..=MAX_VOTER_COUNT),
            "{candidates:?}"
        );
        assert!(chosen.iter().all(|it| it.is_voter || it.is_complete));
        let machine_ids = BTreeSet::from_iter(chosen.iter().map(|it| &it.machine_id));
        assert_eq!(machine_ids.len(), chosen.len());
        let expected_indices = choose_indices(&candidates);
        candidates.shuffle(&mut rng);
        assert_eq!(choose_indices(&candidates), expected_indices);
    }
}

/// A leaving voter without records resigns from the result, which would leave 3 online voters of 5.
#[test]
fn leaving_voter_does_not_complete_the_six_voters() {
    let mut candidates = create_candidates(&[Ready, Ready, Ready, Leaving, Offline, Offline], &[]);
    for candidate in &mut candidates {
        candidate.is_reserve = candidate.fitness != Leaving;
    }
    assert_eq!(choose_indices(&candidates), [0, 1, 2, 3]);
}
