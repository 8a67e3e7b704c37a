//! All interleavings of a write, a change of voters and a fault, for 60 choices of whom they ask.
//!
//! Peers 0 to 2 are the voters, and peer 3 replaces peer 0. Each state is checked by the worst stale read.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::checker::Verdict;
use crate::operation::OperationKind;
use crate::process::{LEFT_RANGE, Loss, WHOLE_RANGE};
use crate::world::{Action, LocalAction, Setup, World};
use crate::{get_seed_factor, report_violation};

const SETUP: Setup = Setup {
    peer_count: 4,
    voter_count: 3,
};
const WRITE_ID: usize = 0;
const PROPOSAL_ID: usize = 1;
const PROPOSER_INDEX: usize = 3;

/// The steps of one thread. The actions of a step are atomic.
type Script = Vec<Vec<Action>>;

/// One request to each process, in the steps: merge and open, work, close and count.
fn create_requests(id: usize, process_indices: &[usize]) -> Script {
    let create_request = |&process_index: &usize| {
        let send = Action::Send {
            request_id: id,
            operation_id: id,
            process_index,
            has_histories: true,
        };
        let advance = Action::Advance(id);
        let store = Action::Local(process_index, LocalAction::StoreLedger);
        [
            vec![send, advance, store, advance],
            vec![advance],
            vec![advance, advance],
        ]
    };
    process_indices.iter().flat_map(create_request).collect()
}

fn create_write_script(process_indices: &[usize]) -> Script {
    let start = Action::Start(WRITE_ID, 0, LEFT_RANGE, OperationKind::Write(0));
    [
        vec![vec![start]],
        create_requests(WRITE_ID, process_indices),
    ]
    .concat()
}

fn create_proposal_script(collect_indices: &[usize], spread_indices: &[usize]) -> Script {
    let kind = OperationKind::Proposal(0b1110);
    let start = Action::Start(PROPOSAL_ID, PROPOSER_INDEX, LEFT_RANGE, kind);
    let end = vec![Action::EndPhase(PROPOSAL_ID)];
    // No answer depends on the probe, so it is one step.
    let probe = [
        vec![start],
        create_requests(PROPOSAL_ID, &[0, 1, 2, 3]).concat(),
        end.clone(),
    ];
    let install = [end.clone(), vec![Action::SendHistories(0, PROPOSER_INDEX)]].concat();
    let notify_peer = |index| {
        vec![
            Action::MergeHistories(0, index),
            Action::Local(index, LocalAction::StoreLedger),
        ]
    };
    [
        vec![probe.concat()],
        create_requests(PROPOSAL_ID, collect_indices),
        vec![end],
        create_requests(PROPOSAL_ID, spread_indices),
        vec![install],
        (0..PROPOSER_INDEX).map(notify_peer).collect(),
    ]
    .concat()
}

fn list_fault_scripts() -> Vec<Script> {
    let faults = [
        &[LocalAction::Restart(WHOLE_RANGE)][..],
        &[LocalAction::Wipe],
        &[LocalAction::Revert],
        &[LocalAction::Lose(Loss::Range(LEFT_RANGE))],
        &[
            LocalAction::Lose(Loss::Record(0)),
            LocalAction::RefetchLostRecords,
        ],
    ];
    let create_scripts = |index| {
        faults.map(|steps| {
            steps
                .iter()
                .map(|it| vec![Action::Local(index, *it)])
                .collect()
        })
    };
    (0..SETUP.peer_count).flat_map(create_scripts).collect()
}

#[derive(Default)]
struct Search {
    state_hashes: HashSet<u64>,
    actions: Vec<Action>,
    has_saved_and_installed: bool,
}

impl Search {
    /// `scripts` are the remaining steps of each thread.
    fn visit_state(&mut self, world: &World, scripts: [&[Vec<Action>]; 3]) -> Verdict {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((world, scripts));
        if !self.state_hashes.insert(hash) {
            return Ok(());
        }
        self.actions.push(Action::CheckStaleReads);
        world.checker.check_stale_reads(&world.processes)?;
        self.actions.pop();
        let mut histories = world.checker.histories.iter();
        self.has_saved_and_installed |= !world.checker.saved_records.is_empty()
            && histories.any(|it| it.1.iter_installed().any(|it| it.epoch() > 1));
        for (index, script) in scripts.into_iter().enumerate() {
            let Some((step, remaining_steps)) = script.split_first() else {
                continue;
            };
            let (mut world, mut scripts) = (world.clone(), scripts);
            scripts[index] = remaining_steps;
            self.actions.extend(step);
            step.iter().try_for_each(|it| world.apply_action(*it))?;
            self.visit_state(&world, scripts)?;
            self.actions.truncate(self.actions.len() - step.len());
        }
        Ok(())
    }
}

/// The faults multiply the states by about 100, so only a long run includes them.
#[test]
fn no_interleaving_of_a_write_and_a_proposal_loses_the_record() {
    let fault_scripts = match get_seed_factor() {
        1 => vec![Script::new()],
        _ => list_fault_scripts(),
    };
    let writes =
        [&[0, 1, 2][..], &[0, 2, 3], &[1, 0, 3], &[1, 2], &[2, 0, 1]].map(create_write_script);
    let mut search = Search::default();
    for collect_indices in [&[1, 2][..], &[2, 1], &[0, 1, 3], &[2, 0, 3]] {
        for spread_indices in [[1, 2], [1, 3], [3, 2]] {
            let proposal = create_proposal_script(collect_indices, &spread_indices);
            for write in &writes {
                for fault in &fault_scripts {
                    if search
                        .visit_state(&World::new(SETUP), [write, &proposal, fault])
                        .is_err()
                    {
                        report_violation("exhaustive", SETUP, search.actions);
                    }
                }
            }
        }
    }
    println!("Exhaustive: {} states", search.state_hashes.len());
    assert!(search.has_saved_and_installed);
}
