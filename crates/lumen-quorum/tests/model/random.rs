//! Seeded schedules. Each seed enables its own mix of faults, and its own probability of a delay.

use lumen_core::AddressRange;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::Verdict;
use crate::operation::OperationKind;
use crate::process::{LEFT_RANGE, Loss, RIGHT_RANGE, WHOLE_RANGE, get_peer_id};
use crate::request::Stage;
use crate::world::{Action, LocalAction, PeerSet, Setup, World};

const STEP_COUNT: usize = 48;
const MAX_RECORD_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// Changes of voters under all faults.
    VoterChanges,
    /// The same, from a founder that is the sole voter, and whose old images have no bound.
    Founder,
    /// Peers are destroyed once, and concurrent recoveries reach all holders.
    Recovery,
    /// Recoveries omit holders, so that lineages compete, become dormant and are joined.
    MistakenRecovery,
    /// The same, and peers arrive with the ledgers of other networks.
    ForeignLedger,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Write,
    Read,
    Proposal,
    Takeover,
    Recovery,
    LineageProbe,
    ResumeOperation,
    ResumeRequest,
    SendHistories,
    MergeHistories,
    LedgerWrite,
    Resize,
    Deletion,
    Withdrawal,
    Restart,
    KnownLoss,
    Refetch,
    UnknownLoss,
    Wipe,
    ForeignLedger,
    Revert,
    Clone,
}

pub struct Scheduler {
    rng: ChaCha8Rng,
    scenario: Scenario,
    pub setup: Setup,
    pub world: World,
    pub actions: Vec<Action>,
    weights: Vec<(Step, u32)>,
    /// Of each stage of a request, and each request of an operation.
    delay_probability: f64,
    ranges: &'static [AddressRange],
    /// Many local actions happen at this process, so that they coincide.
    focus_index: usize,
    /// The peers that the latest recovery has omitted, while a partition separates them from the others.
    separated_peers: PeerSet,
    /// The number of delays that the current step is nested in.
    nesting_depth: usize,
    step_count: usize,
    record_count: usize,
}

impl Scheduler {
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sizes = [
            (3, 3),
            (4, 3),
            (4, 3),
            (5, 3),
            (5, 3),
            (6, 3),
            (5, 4),
            (6, 5),
            (10, 9),
        ];
        let (peer_count, voter_count) = sizes[rng.random_range(0..sizes.len())];
        let setup = Setup {
            peer_count,
            voter_count: if scenario == Scenario::Founder {
                1
            } else {
                voter_count
            },
        };
        let mut weights = vec![
            (Step::Write, 6),
            (Step::Proposal, 6),
            (Step::ResumeOperation, 5),
        ];
        let mut optional_weights = vec![
            (Step::Read, 3),
            (Step::Takeover, 3),
            (Step::LedgerWrite, 3),
            (Step::Resize, 5),
            (Step::Withdrawal, 4),
            (Step::Deletion, 3),
            (Step::Restart, 3),
        ];
        weights.extend([
            (Step::ResumeRequest, 3),
            (Step::SendHistories, 1),
            (Step::MergeHistories, 2),
        ]);
        if scenario != Scenario::Recovery {
            optional_weights.extend([
                (Step::KnownLoss, 5),
                (Step::Refetch, 5),
                (Step::UnknownLoss, 1),
            ]);
            optional_weights.extend([(Step::Wipe, 1), (Step::Revert, 2), (Step::Clone, 1)]);
        }
        if scenario == Scenario::ForeignLedger {
            weights.push((Step::ForeignLedger, 1));
        }
        if !matches!(scenario, Scenario::VoterChanges | Scenario::Founder) {
            weights.push((Step::Recovery, 4));
            optional_weights.push((Step::LineageProbe, 8));
        }
        weights.extend(
            optional_weights
                .into_iter()
                .filter(|_| rng.random_bool(0.5)),
        );
        weights
            .iter_mut()
            .for_each(|it| it.1 *= rng.random_range(1..4));
        Self {
            scenario,
            setup,
            world: World::new(setup),
            actions: Vec::new(),
            weights,
            delay_probability: [0.02, 0.06, 0.15][rng.random_range(0..3)],
            ranges: match rng.random_bool(0.5) {
                true => &[WHOLE_RANGE],
                false => &[WHOLE_RANGE, WHOLE_RANGE, LEFT_RANGE, RIGHT_RANGE],
            },
            focus_index: rng.random_range(0..setup.voter_count),
            separated_peers: 0,
            nesting_depth: 0,
            step_count: 0,
            record_count: 0,
            rng,
        }
    }

    pub fn run_schedule(&mut self) -> Verdict {
        if self.scenario == Scenario::Recovery {
            self.run_steps(STEP_COUNT / 8)?;
            let peers = self.choose_peers();
            self.apply_action(Action::Destroy(peers))?;
        }
        self.run_steps(STEP_COUNT)?;
        self.apply_action(Action::CheckStaleReads)?;
        self.apply_action(Action::CheckProgress)
    }

    fn run_steps(&mut self, final_step_count: usize) -> Verdict {
        while self.step_count < final_step_count {
            self.run_random_step()?;
            if self.rng.random_bool(0.3) {
                self.apply_action(Action::CheckStaleReads)?;
            }
        }
        Ok(())
    }

    fn run_random_step(&mut self) -> Verdict {
        self.step_count += 1;
        let step = self.weights.choose_weighted(&mut self.rng, |it| it.1);
        let step = step.expect("the weights are positive").0;
        self.run_step(step)
    }

    fn apply_action(&mut self, action: Action) -> Verdict {
        self.actions.push(action);
        self.world.apply_action(action)
    }

    fn choose_process(&mut self) -> usize {
        match self
            .rng
            .random_bool(if self.nesting_depth > 0 { 0.8 } else { 0.3 })
        {
            true => self.focus_index,
            false => self.rng.random_range(0..self.world.processes.len()),
        }
    }

    fn choose_range(&mut self) -> AddressRange {
        self.ranges[self.rng.random_range(0..self.ranges.len())]
    }

    fn choose_held_range(&mut self) -> AddressRange {
        match self.rng.random_bool(0.4) {
            true => AddressRange::EMPTY,
            false => self.choose_range(),
        }
    }

    fn choose_peers(&mut self) -> PeerSet {
        let count = match self.setup.peer_count {
            10 => 9,
            _ => [1, 2, 3, 3, 3, 3, 3, 4, 5][self.rng.random_range(0..9)],
        };
        let indices = (0..self.setup.peer_count).sample(&mut self.rng, count);
        indices.into_iter().map(|index| 1 << index).sum()
    }

    fn run_step(&mut self, step: Step) -> Verdict {
        let (index, id) = (self.choose_process(), self.actions.len());
        let local_action = match step {
            Step::Write if self.record_count < MAX_RECORD_COUNT => {
                let record = 2 * self.record_count + usize::from(self.rng.random_bool(0.3));
                self.record_count += 1;
                return self.start_operation(index, OperationKind::Write(record));
            }
            Step::Write | Step::Read => return self.start_operation(index, OperationKind::Read),
            Step::Proposal => {
                let voters = self.choose_peers();
                return self.start_operation(index, OperationKind::Proposal(voters));
            }
            Step::Takeover => return self.start_operation(index, OperationKind::Takeover),
            Step::LineageProbe => return self.start_operation(index, OperationKind::LineageProbe),
            Step::Recovery => {
                let is_mistaken = self.scenario != Scenario::Recovery;
                let omitted_peers = if is_mistaken { self.choose_peers() } else { 0 };
                let index = index % self.setup.peer_count;
                let voters = self.choose_peers() & !omitted_peers & 0xff;
                let is_partitioned = is_mistaken && self.rng.random_bool(0.5);
                self.separated_peers = if is_partitioned { omitted_peers } else { 0 };
                self.start_operation(index, OperationKind::Recovery(voters, omitted_peers))?;
                // The holders settle their lineages at once, so that later writes omit the replaced ones.
                let settling_count = if is_partitioned {
                    self.setup.peer_count
                } else {
                    0
                };
                return (0..settling_count)
                    .try_for_each(|it| self.start_operation(it, OperationKind::LineageProbe));
            }
            Step::ResumeOperation => {
                let id = self.world.operations.keys().choose(&mut self.rng).copied();
                return id.map_or(Ok(()), |id| self.run_operation(id));
            }
            Step::ResumeRequest => {
                let id = self.world.requests.keys().choose(&mut self.rng).copied();
                return id.map_or(Ok(()), |id| self.run_request(id));
            }
            Step::SendHistories => return self.apply_action(Action::SendHistories(id, index)),
            Step::MergeHistories
                if self.scenario != Scenario::VoterChanges && self.rng.random_bool(0.5) =>
            {
                let holder_index = self.choose_process();
                return self.apply_action(Action::ExchangeHistories(index, holder_index));
            }
            Step::MergeHistories => {
                let id = self.world.messages.keys().choose(&mut self.rng).copied();
                return self.apply_action(Action::MergeHistories(id.unwrap_or(0), index));
            }
            Step::LedgerWrite => LocalAction::AdvanceLedgerWrite,
            Step::Resize => LocalAction::SetHeldRange(self.choose_held_range()),
            Step::Deletion => {
                for _ in 0..self.rng.random_range(0..3) {
                    self.apply_action(Action::Local(index, LocalAction::AdvanceDeletion))?;
                }
                LocalAction::AdvanceDeletion
            }
            Step::Withdrawal => {
                let range = LocalAction::SetHeldRange(AddressRange::EMPTY);
                self.apply_action(Action::Local(index, range))?;
                for _ in 0..self.rng.random_range(2..5) {
                    self.apply_action(Action::Local(index, LocalAction::AdvanceDeletion))?;
                }
                LocalAction::SetHeldRange(self.choose_held_range())
            }
            Step::Restart => LocalAction::Restart(self.choose_held_range()),
            Step::KnownLoss => {
                let records = self.world.processes[index].disk.records;
                let record = (0..64)
                    .filter(|it| records >> it & 1 == 1)
                    .choose(&mut self.rng);
                LocalAction::Lose(Loss::Record(record.unwrap_or(0)))
            }
            Step::Refetch => LocalAction::RefetchLostRecords,
            Step::UnknownLoss => LocalAction::Lose(Loss::Range(self.choose_range())),
            Step::Wipe => LocalAction::Wipe,
            Step::ForeignLedger => LocalAction::AdoptForeignLedger(self.rng.random_bool(0.5)),
            Step::Revert | Step::Clone if self.rng.random_bool(0.3) => LocalAction::TakeImage,
            Step::Clone if self.world.processes.len() < self.setup.peer_count + 2 => {
                LocalAction::Clone
            }
            Step::Revert | Step::Clone => LocalAction::Revert,
        };
        self.apply_action(Action::Local(index, local_action))
    }

    fn start_operation(&mut self, process_index: usize, kind: OperationKind) -> Verdict {
        let (id, range) = (self.actions.len(), self.choose_range());
        let range = match kind {
            OperationKind::Write(record) => [LEFT_RANGE, RIGHT_RANGE][record % 2],
            _ => range,
        };
        self.apply_action(Action::Start(id, process_index, range, kind))?;
        self.run_operation(id)
    }

    /// With `probability`, delays what the process at `index` is doing. Usually a few steps run meanwhile,
    /// most of them at that process. Otherwise it returns true, and only a later step can resume the work.
    fn draw_suspension(&mut self, index: usize, probability: f64) -> Result<bool, String> {
        if self.nesting_depth >= 2
            || !self
                .rng
                .random_bool(probability / (1 + 3 * self.nesting_depth) as f64)
        {
            return Ok(false);
        } else if self.rng.random_bool(0.3) {
            return Ok(true);
        }
        let focus_index = std::mem::replace(&mut self.focus_index, index);
        self.nesting_depth += 1;
        for _ in 0..self.rng.random_range(1..5) {
            self.run_random_step()?;
        }
        self.nesting_depth -= 1;
        self.focus_index = focus_index;
        Ok(false)
    }

    /// Asks one peer at a time, so that each phase ends with a minimal quorum, until a delay.
    fn run_operation(&mut self, operation_id: usize) -> Verdict {
        let mut request_counts = vec![0; self.setup.peer_count];
        while let Some(operation) = self.world.operations.get(&operation_id) {
            let process_index = operation.process_index;
            let mut indices = operation.list_pending_processes(self.setup.peer_count);
            indices.retain(|index| {
                request_counts[*index] < 2 && self.can_reach(process_index, *index)
            });
            indices.shuffle(&mut self.rng);
            let probability = self.delay_probability * if indices.is_empty() { 3.0 } else { 1.0 };
            if self.draw_suspension(process_index, probability)? {
                break;
            }
            match indices.first() {
                Some(&peer_index) if !self.rng.random_bool(0.02) => {
                    request_counts[peer_index] += 1;
                    self.send_request(operation_id, peer_index)?;
                }
                _ => {
                    if self.scenario == Scenario::Founder && self.rng.random_bool(0.02) {
                        self.apply_action(Action::AcceptFounder(operation_id))?;
                    }
                    self.apply_action(Action::EndPhase(operation_id))?;
                    request_counts.fill(0);
                    if !self.world.operations.contains_key(&operation_id) {
                        self.broadcast_histories(process_index)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Each copy is lost or delayed with a probability that is drawn per broadcast.
    fn broadcast_histories(&mut self, sender_index: usize) -> Verdict {
        let (id, probability) = (self.actions.len(), self.rng.random_range(0.0..1.0));
        self.apply_action(Action::SendHistories(id, sender_index))?;
        for index in 0..self.world.processes.len() {
            if self.rng.random_bool(probability) && self.can_reach(sender_index, index) {
                self.apply_action(Action::MergeHistories(id, index))?;
                if self.rng.random_bool(0.7) {
                    self.apply_action(Action::Local(index, LocalAction::StoreLedger))?;
                }
            }
        }
        Ok(())
    }

    /// A clone is on the side of the peers that are not separated.
    fn can_reach(&self, sender_index: usize, receiver_index: usize) -> bool {
        self.separated_peers >> sender_index & 1 == self.separated_peers >> receiver_index & 1
    }

    fn choose_process_of(&mut self, peer_index: usize) -> usize {
        let processes = self.world.processes.iter().enumerate();
        let processes = processes.filter(|(_, it)| it.peer_id() == get_peer_id(peer_index));
        processes
            .choose(&mut self.rng)
            .map_or(peer_index, |it| it.0)
    }

    fn send_request(&mut self, operation_id: usize, peer_index: usize) -> Verdict {
        let (request_id, process_index) = (self.actions.len(), self.choose_process_of(peer_index));
        let has_histories = self.rng.random_bool(0.8);
        self.apply_action(Action::Send {
            request_id,
            operation_id,
            process_index,
            has_histories,
        })?;
        if self.rng.random_bool(0.9) {
            self.apply_action(Action::Local(
                process_index,
                LocalAction::SetHeldRange(WHOLE_RANGE),
            ))?;
        }
        self.run_request(request_id)
    }

    /// Advances a request until it is delayed, which is a loss if no later step resumes it.
    fn run_request(&mut self, request_id: usize) -> Verdict {
        while let Some(request) = self.world.requests.get(&request_id) {
            let (index, is_merged) = (
                request.process_index,
                matches!(request.stage, Stage::Merged),
            );
            if self.draw_suspension(index, self.delay_probability / 2.0)? {
                break;
            } else if is_merged && self.rng.random_bool(0.85) {
                self.apply_action(Action::Local(index, LocalAction::StoreLedger))?;
            } else if self.rng.random_bool(0.01) {
                self.apply_action(Action::FailWork(request_id))?;
            } else if self.rng.random_bool(0.02) {
                let peer_index = usize::from(self.world.processes[index].peer_id().0[0]);
                let index = self.choose_process_of(peer_index);
                self.apply_action(Action::Duplicate(request_id, self.actions.len(), index))?;
            }
            self.apply_action(Action::Advance(request_id))?;
        }
        Ok(())
    }
}
