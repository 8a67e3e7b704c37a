//! A fixed subset of the campaign's seeds.

use lumen_sim::checker::check_history;
use lumen_sim::scenario::{FIRST_RETRACTION_SEED, Fault, Scenario};
use rayon::iter::{ParallelBridge, ParallelIterator};

/// Bounds the time of the slowest seed.
const MAX_PEER_COUNT: usize = 40;

/// Asserts on the test's thread, because the output of rayon's threads goes to another test.
fn assert_scenarios_pass(scenarios: impl Iterator<Item = Scenario> + Send) {
    let describe_failure = |scenario: Scenario| {
        let violations = check_history(&scenario.record_history()).violations;
        (!violations.is_empty()).then(|| format!("{scenario:?}\n{violations:?}"))
    };
    let failures: Vec<_> = scenarios
        .par_bridge()
        .filter_map(describe_failure)
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_fault_passes_alone_and_combined() {
    let seeds = 0..2 * Fault::ALL.len() as u64;
    assert_scenarios_pass(seeds.map(Scenario::from_seed).map(|scenario| Scenario {
        peer_count: scenario.peer_count.min(MAX_PEER_COUNT),
        machine_count: scenario.machine_count.min(MAX_PEER_COUNT),
        ..scenario
    }));
}

#[test]
fn combined_faults_pass_with_retractions() {
    let scenarios = (FIRST_RETRACTION_SEED..).map(Scenario::from_seed);
    let is_short =
        |it: &Scenario| it.peer_count <= MAX_PEER_COUNT && it.fault_duration.as_secs() < 900;
    assert_scenarios_pass(scenarios.filter(is_short).take(8));
}

#[test]
fn every_seed_that_once_failed_passes() {
    let (mut kinds, mut scenarios) = (Fault::ALL, Vec::new());
    let lines = include_str!("../../regression_seeds.txt").lines();
    for word in lines
        .filter(|line| !line.starts_with('#'))
        .flat_map(str::split_whitespace)
    {
        match word.strip_prefix("--kinds=") {
            Some(count) => kinds = &Fault::ALL[..count.parse().unwrap()],
            None => scenarios.push(Scenario::from_fault_kinds(word.parse().unwrap(), kinds)),
        }
    }
    assert_scenarios_pass(scenarios.into_iter());
}

/// The longest regression seed. A range once confirmed absence after 24 hours without its history.
#[test]
fn partition_of_25_hours_passes() {
    assert_scenarios_pass(std::iter::once(Scenario::from_fault_kinds(
        232350,
        &Fault::ALL[..27],
    )));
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

/// The seed must have no other violation, because it is also a regression seed.
#[test]
#[should_panic(expected = "a write has missed its 4 copies")]
fn known_issue_write_misses_its_copies_under_packet_loss_and_full_disks() {
    let scenario = Scenario::from_fault_kinds(200_553, &Fault::ALL[..27]);
    let violations = check_history(&scenario.record_history()).violations;
    let is_late_copy =
        |message: &str| message.contains("is on 3 machines, although 3 others have room");
    assert!(
        violations.len() <= 1 && violations.iter().all(|it| is_late_copy(&it.message)),
        "{violations:?}"
    );
    assert!(violations.is_empty(), "a write has missed its 4 copies");
}
