//! A fixed subset of the campaign's seeds.

use lumen_sim::checker::check_history;
use lumen_sim::scenario::{Fault, Scenario};
use rayon::iter::{ParallelBridge, ParallelIterator};

fn assert_seeds_pass(seeds: impl Iterator<Item = u64> + Send) {
    seeds.par_bridge().for_each(|seed| {
        let scenario = Scenario::from_seed(seed);
        assert_eq!(
            check_history(&scenario.record_history()).violations,
            [],
            "{scenario:?}"
        );
    });
}

#[test]
fn every_fault_passes_alone_and_combined() {
    assert_seeds_pass(0..2 * Fault::ALL.len() as u64);
}

#[test]
fn every_seed_that_once_failed_passes() {
    let lines = include_str!("../../regression_seeds.txt")
        .lines()
        .filter(|line| !line.starts_with('#'));
    assert_seeds_pass(
        lines
            .flat_map(str::split_whitespace)
            .map(|seed| seed.parse().unwrap()),
    );
}

#[test]
fn one_seed_replays_exactly() {
    let scenario = Scenario {
        faults: Fault::ALL.to_vec(),
        ..Scenario::from_seed(1)
    };
    let other_scenario = Scenario {
        seed: 2,
        ..scenario.clone()
    };
    let (history, (other_history, replay)) = rayon::join(
        || scenario.record_history(),
        || (other_scenario.record_history(), scenario.record_history()),
    );
    assert!(history.len() > 1000);
    assert!(history == replay, "the replay differs");
    assert!(history != other_history, "the seed has no effect");
}
