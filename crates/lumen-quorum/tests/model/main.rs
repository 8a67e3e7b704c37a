//! Checks the crate's own code in a model of its driver, the network and the disks.
//!
//! The invariant is that a read that succeeds finds every record that was saved before it began.
//! After the faults, the voters must change again, and writes and reads must succeed.
//! `LUMEN_MODEL_SEED_FACTOR` multiplies the number of seeds. docs/testing.md describes the model.

mod checker;
mod directed;
mod exhaustive;
mod lineages;
mod operation;
mod process;
mod progress;
mod random;
mod request;
mod schedule;
mod world;

use self::checker::Verdict;
use self::random::{Scenario, Scheduler};
use self::world::{Action, Setup, World};

const SEED_COUNT: u64 = 1000;

fn get_seed_factor() -> u64 {
    let factor = std::env::var("LUMEN_MODEL_SEED_FACTOR");
    factor.map_or(1, |it| it.parse().expect("the seed factor is an integer"))
}

fn replay_actions(setup: Setup, actions: &[Action]) -> Verdict {
    let mut world = World::new(setup);
    actions.iter().try_for_each(|it| world.apply_action(*it))
}

/// Removes actions while the schedule still fails, and panics with the rest.
fn report_violation(name: &str, setup: Setup, mut actions: Vec<Action>) -> ! {
    for length in [256, 64, 16, 8, 4, 2, 1, 5, 3, 2, 1, 1] {
        for start in (0..actions.len()).rev().step_by(length / 8 + 1) {
            let end = actions.len().min(start + length);
            let shorter = [&actions[..start.min(end)], &actions[end..]].concat();
            if replay_actions(setup, &shorter).is_err() {
                actions = shorter;
            }
        }
    }
    let violation = replay_actions(setup, &actions).expect_err("a replay is deterministic");
    let lines = Vec::from_iter(actions.iter().map(|action| format!("  {action:?}")));
    let (action_count, lines) = (lines.len(), lines.join("\n"));
    panic!("violation: {name}, {action_count} actions: {violation}\n{setup:?}\n{lines}")
}

fn check_scenario(scenario: Scenario) {
    let seed_count = SEED_COUNT * get_seed_factor();
    let (mut action_count, mut saved_count, mut configuration_count) = (0, 0, 0);
    for seed in 0..seed_count {
        let mut scheduler = Scheduler::new(scenario, seed);
        if scheduler.run_schedule().is_err() {
            let name = format!("{scenario:?}, seed {seed}");
            report_violation(&name, scheduler.setup, scheduler.actions);
        }
        action_count += scheduler.actions.len();
        saved_count += scheduler.world.checker.saved_records.len() as u64;
        configuration_count += scheduler.world.checker.configurations.len() as u64;
    }
    println!(
        "{scenario:?}: {seed_count} seeds, {action_count} actions, {saved_count} saved records, \
        {configuration_count} configurations"
    );
    // The check of progress alone accounts for 2 of each per seed.
    assert!(2 * saved_count.min(configuration_count) > 5 * seed_count);
}

#[test]
fn voter_changes_lose_no_saved_record() {
    check_scenario(Scenario::VoterChanges);
}

#[test]
fn old_images_of_a_founder_hide_no_saved_record() {
    check_scenario(Scenario::Founder);
}

#[test]
fn concurrent_recoveries_lose_no_later_record() {
    check_scenario(Scenario::Recovery);
}

#[test]
fn competing_lineages_keep_their_own_records() {
    check_scenario(Scenario::MistakenRecovery);
}

#[test]
fn foreign_ledgers_replace_no_known_lineage() {
    check_scenario(Scenario::ForeignLedger);
}
