//! The state of the model, and the actions that change it.
//!
//! An action that does not apply has no effect, so any part of a schedule is a schedule.

use std::collections::BTreeMap;

use lumen_core::AddressRange;
use lumen_quorum::{Branch, Configuration, HistoryMap, Ledger, Lineage, Voter, VoterHistory};

use crate::checker::{Checker, Verdict};
use crate::operation::{Operation, OperationKind};
use crate::process::{Disk, Loss, Process, RecordSet, WHOLE_RANGE, get_peer_id};
use crate::request::Request;

/// Bit `i` stands for peer `i`.
pub type PeerSet = u16;

#[derive(Clone, Copy, Debug, Hash)]
pub enum Action {
    /// The operation's ID, the index of its process, its range and its kind.
    Start(usize, usize, AddressRange, OperationKind),
    /// Ends the operation's phase, with whatever replies it has.
    EndPhase(usize),
    /// Lets the founder's vote count before every peer has answered, as on one side of a partition.
    AcceptFounder(usize),
    Send {
        request_id: usize,
        operation_id: usize,
        process_index: usize,
        has_histories: bool,
    },
    /// Performs the next stage of the request.
    Advance(usize),
    FailWork(usize),
    /// The IDs of a request and of its duplicate, which goes to any process of the same peer.
    Duplicate(usize, usize, usize),
    /// The ID of a message, and the process whose histories it gets. It can arrive any number of times.
    SendHistories(usize, usize),
    /// The ID of a message, and the process that merges it.
    MergeHistories(usize, usize),
    /// The first process reads the stamps of the second, and sends it the updates.
    ExchangeHistories(usize, usize),
    /// An action of the process with this index.
    Local(usize, LocalAction),
    /// Wipes these peers. The records that were written before are abandoned.
    Destroy(PeerSet),
    CheckStaleReads,
    CheckProgress,
}

#[derive(Clone, Copy, Debug, Hash)]
pub enum LocalAction {
    AdvanceLedgerWrite,
    StoreLedger,
    SetHeldRange(AddressRange),
    AdvanceDeletion,
    Lose(Loss),
    RefetchLostRecords,
    /// A crash and a start with this slice. A longer downtime is a delay of messages.
    Restart(AddressRange),
    Wipe,
    /// Like `Wipe`, with the ledger of another network, whose sole voter is the new process. `true` after a recovery there.
    AdoptForeignLedger(bool),
    TakeImage,
    Revert,
    /// Starts another process on the image.
    Clone,
}

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub peer_count: usize,
    /// The first peers are the voters. A single one is a founder.
    pub voter_count: usize,
}

#[derive(Clone, Hash)]
pub struct World {
    pub peer_count: usize,
    /// One for each peer, and then the clones.
    pub processes: Vec<Process>,
    pub operations: BTreeMap<usize, Operation>,
    pub requests: BTreeMap<usize, Request>,
    pub messages: BTreeMap<usize, HistoryMap>,
    images: BTreeMap<usize, Disk>,
    pub checker: Checker,
    /// The records whose writes have begun.
    pub written_records: u64,
    /// The latest store ID, incarnation or lineage ID. All are unique.
    latest_id: u64,
}

impl World {
    pub fn new(setup: Setup) -> Self {
        let create_voter = |index: usize| Voter {
            peer_id: get_peer_id(index),
            machine_id: "".into(),
            store_id: index as u64,
            incarnation: 0,
        };
        let configuration =
            Configuration::new(1, (0..setup.voter_count).map(create_voter).collect());
        let (mut checker, mut lineage) = (Checker::default(), Lineage::FOUNDING);
        // The founder's configuration has no bound: its lineage must withstand an old image.
        if setup.voter_count > 1 {
            checker.try_add_configuration(&configuration, 0);
            lineage = Lineage::from_founder(1);
        } else {
            checker.founder_store_id = Some(0);
        }
        let history = VoterHistory::from_installed(lineage, configuration);
        let histories = HistoryMap::from_iter([(WHOLE_RANGE, history)]);
        let start_process = |index: usize| {
            let disk = Disk::new(Ledger::new(get_peer_id(index), index as u64));
            let mut process = Process::start(disk, 0, WHOLE_RANGE);
            process.state.merge_histories(&histories);
            process.store_ledger();
            process
        };
        let processes = Vec::from_iter((0..setup.peer_count).map(start_process));
        checker.record_histories(&processes[0]);
        Self {
            peer_count: setup.peer_count,
            images: processes
                .iter()
                .map(|it| it.disk.clone())
                .enumerate()
                .collect(),
            processes,
            operations: BTreeMap::new(),
            requests: BTreeMap::new(),
            messages: BTreeMap::new(),
            checker,
            written_records: 0,
            latest_id: 100,
        }
    }

    pub fn draw_id(&mut self) -> u64 {
        self.latest_id += 1;
        self.latest_id
    }

    pub fn apply_action(&mut self, action: Action) -> Verdict {
        let process_count = self.processes.len();
        match action {
            Action::Start(id, index, range, kind) if index < process_count => {
                self.start_operation(id, index, range, kind)
            }
            Action::EndPhase(id) => return self.end_phase(id),
            Action::AcceptFounder(id) => self.accept_founder_early(id),
            Action::Send {
                request_id,
                operation_id,
                process_index,
                has_histories,
            } if process_index < process_count => {
                let request = self.create_request(operation_id, process_index, has_histories);
                self.requests.extend(request.map(|it| (request_id, it)));
            }
            Action::Advance(id) => return self.advance_request(id),
            Action::FailWork(id) => {
                (self.requests.get_mut(&id).into_iter()).for_each(Request::fail_work)
            }
            Action::Duplicate(id, duplicate_id, index) if index < process_count => {
                let get_peer_id = |index: usize| self.processes[index].peer_id();
                if let Some(request) = self.requests.get(&id)
                    && !request.is_in_process()
                    && get_peer_id(request.process_index) == get_peer_id(index)
                {
                    let mut duplicate = request.clone();
                    duplicate.process_index = index;
                    self.requests.insert(duplicate_id, duplicate);
                }
            }
            Action::SendHistories(id, index) if index < process_count => {
                let histories = self.processes[index].get_histories(WHOLE_RANGE);
                self.messages.insert(id, histories);
            }
            Action::MergeHistories(id, index) if index < process_count => {
                if let Some(histories) = self.messages.get(&id) {
                    self.processes[index].state.merge_histories(histories);
                    self.checker.record_histories(&self.processes[index]);
                }
            }
            Action::ExchangeHistories(index, holder_index)
                if index.max(holder_index) < process_count =>
            {
                let stamps = self.processes[holder_index].get_histories(WHOLE_RANGE);
                let state = &mut self.processes[index].state;
                state.merge_histories(&stamps);
                let updates = state.ledger().list_updates(&[WHOLE_RANGE], &stamps);
                self.processes[holder_index].state.merge_histories(&updates);
                self.checker.record_histories(&self.processes[index]);
                self.checker.record_histories(&self.processes[holder_index]);
            }
            Action::Local(index, action) if index < process_count => {
                self.apply_local_action(index, action)
            }
            Action::Destroy(peers) => {
                self.checker.abandoned_records |= self.written_records;
                for index in (0..self.peer_count).filter(|index| peers >> index & 1 == 1) {
                    self.apply_local_action(index, LocalAction::Wipe);
                }
            }
            Action::CheckStaleReads => return self.checker.check_stale_reads(&self.processes),
            Action::CheckProgress => return self.check_progress(),
            _ => {}
        }
        Ok(())
    }

    fn advance_request(&mut self, request_id: usize) -> Verdict {
        let Some(mut request) = self.requests.remove(&request_id) else {
            return Ok(());
        };
        let process = &mut self.processes[request.process_index];
        match request.advance_stage(process) {
            Some(reply) => self.handle_reply(&request, reply),
            None => {
                self.checker.record_histories(process);
                self.requests.insert(request_id, request);
                Ok(())
            }
        }
    }

    fn apply_local_action(&mut self, index: usize, action: LocalAction) {
        let process = &mut self.processes[index];
        let (peer_id, store_id) = (process.peer_id(), process.state.ledger().store_id());
        let peer_index = usize::from(peer_id.0[0]);
        match action {
            LocalAction::AdvanceLedgerWrite => process.advance_ledger_write(),
            LocalAction::StoreLedger => process.store_ledger(),
            LocalAction::SetHeldRange(range) => process.set_held_range(range),
            LocalAction::AdvanceDeletion => process.advance_deletion(),
            LocalAction::Lose(loss) => {
                process.lose_records(loss);
                if let Loss::Range(_) = loss {
                    self.checker.record_fault(store_id);
                }
            }
            LocalAction::RefetchLostRecords => process.refetch_lost_records(),
            LocalAction::Restart(range) => {
                let disk = process.disk.clone();
                self.restart_process(index, disk, range);
            }
            LocalAction::Wipe => {
                self.checker.record_fault(store_id);
                let disk = Disk::new(Ledger::new(peer_id, self.draw_id()));
                self.restart_process(index, disk, WHOLE_RANGE);
            }
            LocalAction::AdoptForeignLedger(is_recovery) => {
                self.apply_local_action(index, LocalAction::Wipe);
                self.adopt_foreign_ledger(index, is_recovery);
            }
            LocalAction::TakeImage => drop(self.images.insert(peer_index, process.disk.clone())),
            LocalAction::Revert | LocalAction::Clone => {
                let image = self.images[&peer_index].clone();
                let adds_process = matches!(action, LocalAction::Clone);
                let peer_ids = self.processes.iter().map(Process::peer_id);
                let is_clone = adds_process || peer_ids.filter(|it| *it == peer_id).count() > 1;
                if !(self.checker).try_add_divergence(image.ledger.store_id(), is_clone) {
                    return;
                }
                self.checker.record_fault(store_id);
                match adds_process {
                    true => {
                        let incarnation = self.draw_id();
                        (self.processes).push(Process::start(image, incarnation, WHOLE_RANGE));
                    }
                    false => self.restart_process(index, image, WHOLE_RANGE),
                }
            }
        }
    }

    fn adopt_foreign_ledger(&mut self, index: usize, is_recovery: bool) {
        let origin_id = self.draw_id();
        let id = if is_recovery {
            self.draw_id()
        } else {
            origin_id
        };
        let process = &mut self.processes[index];
        let voter = Voter {
            peer_id: process.peer_id(),
            machine_id: "".into(),
            store_id: process.state.ledger().store_id(),
            incarnation: process.state.incarnation(),
        };
        let configuration = Configuration::new(2, vec![voter]);
        (self.checker).try_add_configuration(&configuration, self.checker.fault_count);
        let branch = Branch {
            installed: Some(configuration),
            replaced_ids: is_recovery.then_some(origin_id).into_iter().collect(),
            ..Branch::default()
        };
        let history = VoterHistory::from_iter([(Lineage { id, origin_id }, branch)]);
        (process.state).merge_histories(&HistoryMap::from_iter([(WHOLE_RANGE, history)]));
        process.store_ledger();
        self.checker.record_histories(process);
        // A reader that knows only that network cannot find the records of this one.
        self.checker.abandoned_records = RecordSet::MAX;
    }

    fn restart_process(&mut self, index: usize, disk: Disk, held_range: AddressRange) {
        self.processes[index] = Process::start(disk, self.draw_id(), held_range);
        (self.requests).retain(|_, it| it.process_index != index || !it.is_in_process());
        (self.operations).retain(|_, it| it.process_index != index || it.is_client_operation());
    }
}
