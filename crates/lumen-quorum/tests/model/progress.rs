//! Liveness: once the faults stop, one process installs new voters, and writes and reads succeed.

use lumen_core::Address;
use lumen_quorum::{Configuration, Incarnation, MAX_VOTER_COUNT, Tally, VoterHistory};

use crate::checker::{Verdict, format_history};
use crate::operation::{OperationKind, Phase};
use crate::process::{ADDRESSES, WHOLE_RANGE, get_peer_id};
use crate::world::{Action, LocalAction, PeerSet, World};

/// A try can end early because it has learned a newer history, or refetched a lost record.
const MAX_TRY_COUNT: usize = 4;
/// As in `Voting::collect_votes`.
const MAX_REQUEST_COUNT: usize = 4;
/// No schedule writes these records, which have the two addresses.
const FINAL_RECORDS: [usize; 2] = [62, 63];

impl World {
    pub fn check_progress(&mut self) -> Verdict {
        self.processes.truncate(self.peer_count);
        self.operations.clear();
        self.requests.clear();
        for process in &mut self.processes {
            process.finish_deletion();
            process.set_held_range(WHOLE_RANGE);
            process.refetch_lost_records();
            process.store_ledger();
        }
        let may_recover = ADDRESSES.into_iter().any(|it| self.may_lack_quorum(it));
        if may_recover {
            let records = self.processes.iter().map(|it| it.disk.records);
            self.checker.abandoned_records |=
                records.fold(self.written_records, |lost, it| lost & !it);
        }
        let voters: PeerSet = (1 << self.peer_count.min(MAX_VOTER_COUNT)) - 1;
        let initial_configurations = self.checker.configurations.clone();
        // Every clone has stopped, so any voters are within the bound.
        self.checker.stop_clones();
        for _ in 0..MAX_TRY_COUNT {
            self.exchange_histories()?;
            self.run_operation(0, OperationKind::Proposal(voters))?;
            self.exchange_histories()?;
            let is_installed = ADDRESSES.into_iter().all(|address| {
                let history = self.processes[0].state.ledger().histories().get(address);
                let mut configurations = history.iter_configurations();
                history.find_greatest_proposal().is_none()
                    && !history.is_empty()
                    && configurations
                        .all(|it| it.epoch() > 1 && !initial_configurations.contains_key(it))
            });
            if is_installed && self.run_clients()? {
                return Ok(());
            }
            if may_recover {
                self.run_operation(0, OperationKind::Recovery(voters, 0))?;
            }
        }
        let histories = self.processes[0].state.ledger().histories();
        let histories = ADDRESSES.map(|it| format_history(histories.get(it)));
        Err(format!("no progress under {histories:?}"))
    }

    /// Whether disk faults justify a recovery. Restarts, withdrawals and lost messages do not, unless no
    /// process knows the newest installed configuration any more.
    fn may_lack_quorum(&self, address: Address) -> bool {
        let ledgers = self.processes.iter().map(|it| it.state.ledger());
        let known = ledgers.flat_map(|it| [it.histories(), it.dormant_histories()]);
        let known = known.fold(VoterHistory::default(), |all, it| {
            all.merge_with(it.get(address))
        });
        let all = self.checker.histories.iter().filter(|it| it.0 == address);
        let all = all.fold(VoterHistory::default(), |all, it| all.merge_with(&it.1));
        !all.iter_installed().eq(known.iter_installed())
            || known.branches().values().any(|it| it.installed.is_none())
            || (known.iter_configurations())
                .any(|it| !it.has_quorum(|voter| self.find_intact_incarnation(it, voter.store_id)))
    }

    /// The incarnation that runs `store_id`, unless that has had a fault since the probe for `configuration`.
    fn find_intact_incarnation(
        &self,
        configuration: &Configuration,
        store_id: u64,
    ) -> Option<Incarnation> {
        let faults = self.checker.configurations.get(configuration);
        let latest_fault = self.checker.latest_faults.get(&store_id).copied();
        let mut states = self.processes.iter().map(|it| &it.state);
        let state = states.find(|it| it.ledger().store_id() == store_id)?;
        (latest_fault.unwrap_or(0) <= faults.map_or(0, |it| it.initial_fault_count))
            .then_some(state.incarnation())
    }

    /// Each pair exchanges histories, process 0 sends all lineages as a proposer does, and each probes its own.
    fn exchange_histories(&mut self) -> Verdict {
        for index in 0..self.peer_count {
            self.probe_lineages(index)?;
            for holder_index in 0..self.peer_count {
                self.apply_action(Action::ExchangeHistories(index, holder_index))?;
            }
            self.apply_action(Action::SendHistories(0, index))?;
            self.apply_action(Action::MergeHistories(0, 0))?;
        }
        self.apply_action(Action::SendHistories(0, 0))?;
        for index in 0..self.peer_count {
            self.apply_action(Action::MergeHistories(0, index))?;
            self.probe_lineages(index)?;
            self.processes[index].store_ledger();
        }
        Ok(())
    }

    fn probe_lineages(&mut self, index: usize) -> Verdict {
        let parts = self.processes[index].state.ledger().list_parts(WHOLE_RANGE);
        if (parts.iter())
            .any(|(_, active, dormant)| active.branches().len() > 1 || !dormant.is_empty())
        {
            self.run_operation(index, OperationKind::LineageProbe)?;
        }
        Ok(())
    }

    /// Returns whether both writes are saved, and a read has a quorum at both addresses.
    fn run_clients(&mut self) -> Result<bool, String> {
        for record in FINAL_RECORDS {
            self.run_operation(1, OperationKind::Write(record))?;
        }
        self.start_operation(0, 2, WHOLE_RANGE, OperationKind::Read);
        self.run_phase()?;
        let is_saved = |record| self.checker.saved_records.contains_key(record);
        Ok(FINAL_RECORDS.iter().all(is_saved)
            && self.operations[&0]
                .get_tally()
                .is_some_and(Tally::is_decided))
    }

    fn run_operation(&mut self, process_index: usize, kind: OperationKind) -> Verdict {
        self.operations.clear();
        self.start_operation(0, process_index, WHOLE_RANGE, kind);
        while let Some(operation) = self.operations.get(&0) {
            if operation.phase_index > 8 && matches!(operation.phase, Phase::Probe(_)) {
                return Err("a probe finds no unused epoch".to_owned());
            }
            self.run_phase()?;
            self.end_phase(0)?;
        }
        Ok(())
    }

    /// Runs the phase of operation 0. The tally alone decides whom it asks, and who is sent the histories.
    fn run_phase(&mut self) -> Verdict {
        for _ in 0..MAX_REQUEST_COUNT {
            let operation = self.operations.get(&0);
            let indices = operation.map(|it| it.list_pending_processes(self.peer_count));
            for process_index in indices.unwrap_or_default() {
                let tally = self.operations.get(&0).and_then(|it| it.get_tally());
                self.apply_action(Action::Send {
                    request_id: 0,
                    operation_id: 0,
                    process_index,
                    has_histories: tally
                        .is_some_and(|it| it.is_stamp_behind(get_peer_id(process_index))),
                })?;
                while self.requests.contains_key(&0) {
                    self.apply_action(Action::Advance(0))?;
                    self.apply_action(Action::Local(process_index, LocalAction::StoreLedger))?;
                }
            }
        }
        Ok(())
    }
}
