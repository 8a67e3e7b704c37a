//! A notation for directed schedules. A violation panics.

use crate::operation::{OperationKind, Phase};
use crate::process::{LEFT_RANGE, WHOLE_RANGE};
use crate::report_violation;
use crate::world::{Action, LocalAction, PeerSet, Setup, World};

pub fn create_peer_set(indices: &[usize]) -> PeerSet {
    indices.iter().map(|index| 1 << index).sum()
}

/// All operations are on the left range, and an operation's or request's ID is the index of its action.
pub struct Schedule {
    setup: Setup,
    world: World,
    actions: Vec<Action>,
}

impl Schedule {
    pub fn new(peer_count: usize, voter_count: usize) -> Self {
        let setup = Setup {
            peer_count,
            voter_count,
        };
        Self {
            setup,
            world: World::new(setup),
            actions: Vec::new(),
        }
    }

    pub fn apply_action(&mut self, action: Action) {
        self.actions.push(action);
        if self.world.apply_action(action).is_err() {
            report_violation("directed", self.setup, self.actions.clone());
        }
    }

    pub fn apply_locally(&mut self, process_indices: &[usize], actions: &[LocalAction]) {
        for index in process_indices {
            (actions.iter()).for_each(|action| self.apply_action(Action::Local(*index, *action)));
        }
    }

    pub fn start_operation(&mut self, process_index: usize, kind: OperationKind) -> usize {
        let id = self.actions.len();
        self.apply_action(Action::Start(id, process_index, LEFT_RANGE, kind));
        id
    }

    pub fn end_phase(&mut self, operation_id: usize) {
        self.apply_action(Action::EndPhase(operation_id));
    }

    /// Sends a request with the requester's histories, which the receiver merges and has yet to store.
    pub fn send_request(&mut self, operation_id: usize, process_index: usize) -> usize {
        let request_id = self.actions.len();
        self.apply_action(Action::Send {
            request_id,
            operation_id,
            process_index,
            has_histories: true,
        });
        self.apply_action(Action::Advance(request_id));
        request_id
    }

    /// Runs a request until its work is done. Its ballot stays open.
    pub fn start_work(&mut self, operation_id: usize, process_index: usize) -> usize {
        let request_id = self.send_request(operation_id, process_index);
        self.apply_locally(&[process_index], &[LocalAction::StoreLedger]);
        (0..2).for_each(|_| self.apply_action(Action::Advance(request_id)));
        request_id
    }

    pub fn finish_request(&mut self, request_id: usize) {
        while self.world.requests.contains_key(&request_id) {
            self.apply_action(Action::Advance(request_id));
        }
    }

    pub fn ask_peers(&mut self, operation_id: usize, process_indices: &[usize]) {
        for index in process_indices {
            let request_id = self.start_work(operation_id, *index);
            self.finish_request(request_id);
        }
    }

    pub fn run_phase(&mut self, operation_id: usize, process_indices: &[usize]) {
        self.ask_peers(operation_id, process_indices);
        self.end_phase(operation_id);
    }

    pub fn run_operation(&mut self, kind: OperationKind, process_indices: &[usize]) {
        let id = self.start_operation(process_indices[0], kind);
        self.run_phase(id, process_indices);
    }

    /// Saves record 0 on exactly these peers.
    pub fn save_record(&mut self, process_indices: &[usize]) {
        self.run_operation(OperationKind::Write(0), process_indices);
        assert!(self.world.checker.saved_records.contains_key(&0));
    }

    /// Starts an operation, and repeats its probe until the epoch is unused. The phase has yet to end.
    pub fn run_probe(
        &mut self,
        process_index: usize,
        kind: OperationKind,
        probed: &[usize],
    ) -> usize {
        let id = self.start_operation(process_index, kind);
        loop {
            self.ask_peers(id, probed);
            match &self.world.operations[&id].phase {
                Phase::Probe(phase) if phase.probe.find_retry_epoch().is_some() => {
                    self.end_phase(id)
                }
                _ => return id,
            }
        }
    }

    /// The first of `voters` proposes them. Returns the operation, which is about to collect.
    pub fn propose_voters(&mut self, voters: &[usize], present_voters: &[usize]) -> usize {
        let kind = OperationKind::Proposal(create_peer_set(voters));
        let id = self.run_probe(voters[0], kind, &[present_voters, voters].concat());
        self.end_phase(id);
        assert!(matches!(
            self.world.operations[&id].phase,
            Phase::Collect(_)
        ));
        id
    }

    /// Installs `voters`, and tells them.
    pub fn change_voters(&mut self, voters: &[usize], present_voters: &[usize]) {
        let id = self.propose_voters(voters, present_voters);
        self.run_phase(id, &[present_voters, voters].concat());
        self.run_phase(id, voters);
        self.send_histories(voters[0], voters);
    }

    /// Recovers with `holders` as the only holders and the voters, and tells them.
    pub fn recover_among(&mut self, holders: &[usize]) {
        let holder_set = create_peer_set(holders);
        let id = self.run_probe(
            holders[0],
            OperationKind::Recovery(holder_set, !holder_set),
            holders,
        );
        self.end_phase(id);
        (0..3).for_each(|_| self.run_phase(id, holders));
        self.send_histories(holders[0], holders);
    }

    /// The receivers have yet to store the histories.
    pub fn send_histories(&mut self, sender_index: usize, receiver_indices: &[usize]) {
        let id = self.actions.len();
        self.apply_action(Action::SendHistories(id, sender_index));
        (receiver_indices.iter()).for_each(|it| self.apply_action(Action::MergeHistories(id, *it)));
    }

    /// Checks whether a read through the first of these peers has a quorum among them.
    pub fn check_read_quorum(&mut self, process_indices: &[usize], is_expected: bool) {
        let id = self.start_operation(process_indices[0], OperationKind::Read);
        (0..2).for_each(|_| self.ask_peers(id, process_indices));
        let has_quorum = self.world.operations[&id].get_tally().unwrap().is_decided();
        assert!(
            has_quorum == is_expected,
            "violation: directed: has_quorum is {has_quorum} among {process_indices:?}"
        );
    }

    pub fn restart_peers(&mut self, process_indices: &[usize]) {
        self.apply_locally(process_indices, &[LocalAction::Restart(WHOLE_RANGE)]);
    }

    pub fn check_outcome(mut self) {
        self.apply_action(Action::CheckStaleReads);
        self.apply_action(Action::CheckProgress);
    }
}
