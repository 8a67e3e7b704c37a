//! Reads, writes, changes of voters, recoveries and probes of lineages, as `lumen-peer` runs them.

use std::collections::BTreeMap;
use std::sync::Arc;

use lumen_core::AddressRange;
use lumen_quorum::{Attempt, Configuration, HistoryMap, Lineage, Probe, ProbeReply, Rule, Tally};

use crate::checker::{SavedRecords, Verdict};
use crate::process::{
    KnownLineages, RecordSet, WHOLE_RANGE, get_peer_id, get_record_address, get_records_in,
    iter_addresses,
};
use crate::request::{Reply, Request, Stage, Work};
use crate::world::{PeerSet, World};

#[derive(Clone, Copy, Debug, Hash)]
pub enum OperationKind {
    /// Of the record with this index.
    Write(usize),
    Read,
    /// Of these voters.
    Proposal(PeerSet),
    /// Finishes the proposals that the process knows.
    Takeover,
    /// With these voters, and without these peers.
    Recovery(PeerSet, PeerSet),
    LineageProbe,
}

/// The holders that have yet to answer in a phase of a recovery, with their held ranges.
type Holders = BTreeMap<usize, AddressRange>;

#[derive(Clone, Hash)]
pub struct ProbePhase {
    tally: Tally,
    pub probe: Probe,
    voters: PeerSet,
    histories: HistoryMap,
    initial_fault_count: usize,
    /// `Some` in a recovery.
    holders: Option<Holders>,
}

#[derive(Clone, Hash)]
pub struct Recovery {
    proposals: HistoryMap,
    holders: Holders,
    remaining_holders: Holders,
}

#[derive(Clone, Hash)]
pub enum Phase {
    Write(Tally, usize),
    /// With the records that were saved before it, what its reader knew then, and the records that it has found.
    Read(Tally, SavedRecords, KnownLineages, RecordSet),
    Probe(ProbePhase),
    Collect(Attempt),
    /// With the records that the lineage of a recovery inherits.
    Spread(Attempt, Option<(Lineage, RecordSet)>),
    Acceptance(Recovery),
    RecoveryCollect(Recovery, Attempt, RecordSet),
    LineageProbe(Tally),
}

#[derive(Clone, Hash)]
pub struct Operation {
    pub process_index: usize,
    range: AddressRange,
    pub phase_index: usize,
    pub phase: Phase,
}

impl Operation {
    pub fn is_client_operation(&self) -> bool {
        matches!(self.phase, Phase::Write(..) | Phase::Read(..))
    }

    pub fn get_tally(&self) -> Option<&Tally> {
        match &self.phase {
            Phase::Write(tally, _) | Phase::Read(tally, ..) | Phase::LineageProbe(tally) => {
                Some(tally)
            }
            Phase::Probe(phase) => Some(&phase.tally),
            Phase::Collect(attempt) | Phase::Spread(attempt, _) => Some(&attempt.tally),
            Phase::Acceptance(_) | Phase::RecoveryCollect(..) => None,
        }
    }

    /// The processes that this phase should ask next.
    pub fn list_pending_processes(&self, peer_count: usize) -> Vec<usize> {
        let is_pending = |index: &usize| match &self.phase {
            Phase::Acceptance(recovery) | Phase::RecoveryCollect(recovery, ..) => {
                recovery.remaining_holders.contains_key(index)
            }
            Phase::Probe(phase) => {
                let is_needed = match &phase.holders {
                    Some(holders) => holders.contains_key(index),
                    None => phase.voters >> index & 1 == 1,
                };
                is_needed && !phase.probe.has_reply(get_peer_id(*index))
            }
            _ => false,
        };
        let voters = self.get_tally().map(Tally::list_voters_to_ask);
        let voters = voters.unwrap_or_default();
        let lacks_voters = |index: &usize| {
            (self.get_tally())
                .is_some_and(|it| it.lacks_voters() && !it.has_ballot(get_peer_id(*index)))
        };
        (0..peer_count)
            .filter(|it| {
                is_pending(it) || voters.contains_key(&get_peer_id(*it)) || lacks_voters(it)
            })
            .collect()
    }
}

impl World {
    pub fn start_operation(
        &mut self,
        operation_id: usize,
        process_index: usize,
        range: AddressRange,
        kind: OperationKind,
    ) {
        let process = &self.processes[process_index];
        let histories = process.get_histories(range);
        let create_tally = |rule| process.create_tally(rule, range);
        let create_probe_phase = |voters, holders| {
            let used_epoch = process.state.clone().reserve_epoch(&[range], 0);
            Phase::Probe(ProbePhase {
                tally: create_tally(Rule::Probe),
                probe: Probe::new(used_epoch + 1),
                voters,
                histories: histories.clone(),
                initial_fault_count: self.checker.fault_count,
                holders,
            })
        };
        let phase = match kind {
            OperationKind::Write(record) => {
                self.written_records |= 1 << record;
                Phase::Write(create_tally(Rule::Write), record)
            }
            OperationKind::Read => Phase::Read(
                create_tally(Rule::Read),
                self.checker.saved_records.clone(),
                process.list_known_lineages(),
                0,
            ),
            // Only the founder proposes the first configuration after its own.
            OperationKind::Proposal(_)
                if process.peer_id() != get_peer_id(0)
                    && histories.iter().any(|it| it.1.is_founding()) =>
            {
                return;
            }
            OperationKind::Proposal(voters) => create_probe_phase(voters, None),
            OperationKind::Takeover => {
                Phase::Collect(Attempt::start_collect(&process.state, &[range]))
            }
            OperationKind::Recovery(voters, omitted_peers) => {
                let processes = self.processes[..self.peer_count].iter().enumerate();
                let holders = processes.filter(|(index, it)| {
                    let named_ranges = it.state.ledger().list_named_ranges();
                    let mut ranges = named_ranges.into_iter().chain([it.state.held_range()]);
                    *index == process_index
                        || omitted_peers >> index & 1 == 0 && ranges.any(|it| it.overlaps(range))
                });
                let holders = holders.map(|(index, it)| (index, it.state.held_range()));
                let phase =
                    create_probe_phase(voters | 1 << process_index, Some(holders.collect()));
                if omitted_peers != 0 {
                    self.checker.abandoned_records = RecordSet::MAX;
                }
                phase
            }
            OperationKind::LineageProbe => {
                let mut histories = histories.clone();
                histories.merge_map(process.state.ledger().dormant_histories());
                let mut tally = Tally::new(Rule::Probe, &[range], histories.clone());
                tally.add_histories(&histories);
                Phase::LineageProbe(tally)
            }
        };
        let operation = Operation {
            process_index,
            range,
            phase_index: 0,
            phase,
        };
        self.operations.insert(operation_id, operation);
    }

    pub fn create_request(
        &self,
        operation_id: usize,
        process_index: usize,
        has_histories: bool,
    ) -> Option<Request> {
        let operation = self.operations.get(&operation_id)?;
        let own_records = self.processes[operation.process_index].disk.records;
        let work = match &operation.phase {
            Phase::Write(_, record) => Work::Store(1 << record),
            Phase::Spread(..) => Work::Store(own_records & get_records_in(operation.range)),
            Phase::Read(..) | Phase::Collect(_) | Phase::RecoveryCollect(..) => Work::Scan,
            Phase::Probe(phase) => Work::Probe(phase.probe.epoch()),
            Phase::LineageProbe(_) => Work::LineageProbe,
            Phase::Acceptance(recovery) => Work::AcceptRecovery(recovery.proposals.clone()),
        };
        let tally = operation.get_tally();
        let histories = tally
            .filter(|_| has_histories)
            .map(|it| it.histories().clone());
        Some(Request {
            operation_id,
            phase_index: operation.phase_index,
            process_index,
            range: operation.range,
            histories: histories.unwrap_or_default(),
            known: tally.map(Tally::get_known_histories).unwrap_or_default(),
            work,
            stage: Stage::Sent,
        })
    }

    pub fn handle_reply(&mut self, request: &Request, reply: Reply) -> Verdict {
        let (peer_count, index) = (self.peer_count, request.process_index);
        let peer_id = self.processes[index].peer_id();
        let operation = self.operations.get_mut(&request.operation_id);
        let Some(operation) = operation.filter(|it| it.phase_index == request.phase_index) else {
            return Ok(());
        };
        let requester = &mut self.processes[operation.process_index];
        let mut add_ballot = |tally: &mut Tally| {
            tally.add_ballot(peer_id, &reply.ballot);
            if (0..peer_count).all(|index| tally.has_ballot(get_peer_id(index))) {
                tally.accept_founder();
            }
            requester.state.merge_histories(tally.histories());
            self.checker.record_histories(requester);
        };
        match &mut operation.phase {
            Phase::Write(tally, record) => {
                add_ballot(tally);
                let history = tally.decided_histories().get(get_record_address(*record));
                if !history.is_empty() {
                    let lineages = self.checker.saved_records.entry(*record).or_default();
                    lineages.extend(history.branches().keys());
                    self.operations.remove(&request.operation_id);
                }
            }
            Phase::Read(tally, saved_records, known_lineages, found_records) => {
                add_ballot(tally);
                *found_records |= reply.records;
                self.checker
                    .check_read(saved_records, known_lineages, *found_records, tally)?;
            }
            Phase::Probe(phase) => {
                add_ballot(&mut phase.tally);
                let (ballot, used_epoch) = (reply.ballot, reply.used_epoch);
                phase
                    .probe
                    .add_reply(peer_id, ProbeReply { ballot, used_epoch });
            }
            Phase::Collect(attempt) => {
                add_ballot(&mut attempt.tally);
                requester.store_records(reply.records);
            }
            Phase::Spread(attempt, _) => add_ballot(&mut attempt.tally),
            Phase::LineageProbe(tally) => add_ballot(tally),
            Phase::Acceptance(_) if reply.is_refusal => {
                self.operations.remove(&request.operation_id);
            }
            Phase::Acceptance(recovery) => drop(recovery.remaining_holders.remove(&index)),
            Phase::RecoveryCollect(recovery, _, collected_records) => {
                requester.store_records(reply.records);
                *collected_records |= reply.records;
                let voted_ranges = reply.ballot.list_voted_ranges();
                recovery
                    .remaining_holders
                    .retain(|holder_index, held_range| {
                        let mut addresses = iter_addresses(*held_range);
                        *holder_index != index
                            || addresses.any(|address| {
                                !recovery.proposals.get(address).is_empty()
                                    && !voted_ranges.iter().any(|it| it.contains(address))
                            })
                    });
            }
        }
        Ok(())
    }

    /// Only a probe does this, which can begin a second lineage. A read would miss the first one's records.
    pub fn accept_founder_early(&mut self, operation_id: usize) {
        let phase = self
            .operations
            .get_mut(&operation_id)
            .map(|it| &mut it.phase);
        if let Some(Phase::Probe(phase)) = phase {
            phase.tally.accept_founder();
            self.checker.abandoned_records = RecordSet::MAX;
        }
    }

    pub fn end_phase(&mut self, operation_id: usize) -> Verdict {
        let Some(mut operation) = self.operations.remove(&operation_id) else {
            return Ok(());
        };
        let (index, range) = (operation.process_index, operation.range);
        let next_phase = match operation.phase {
            Phase::Write(..) | Phase::Read(..) => None,
            Phase::Probe(phase) => match phase.probe.find_retry_epoch() {
                Some(epoch) => Some(Phase::Probe(ProbePhase {
                    tally: self.processes[index].create_tally(Rule::Probe, range),
                    probe: Probe::new(epoch),
                    ..phase
                })),
                None if phase.holders.is_some() => self.propose_recovery(phase),
                None => self.propose_voters(index, range, phase),
            },
            Phase::Collect(mut attempt) => {
                attempt.start_spread();
                Some(Phase::Spread(attempt, None))
            }
            Phase::Spread(attempt, inheritance) => {
                self.install_proposals(index, attempt, inheritance);
                None
            }
            Phase::Acceptance(mut recovery) if recovery.remaining_holders.is_empty() => {
                let process = &mut self.processes[index];
                process.set_held_range(WHOLE_RANGE);
                let attempt = Attempt::from_histories(&process.state, recovery.proposals.clone());
                recovery.remaining_holders = recovery.holders.clone();
                Some(Phase::RecoveryCollect(recovery, attempt, 0))
            }
            Phase::RecoveryCollect(recovery, mut attempt, records)
                if recovery.remaining_holders.is_empty() =>
            {
                let histories = recovery.proposals.iter().map(|it| it.1);
                let lineage = histories
                    .flat_map(|it| it.branches().keys())
                    .next()
                    .copied();
                attempt.start_spread_under(recovery.proposals);
                Some(Phase::Spread(attempt, lineage.map(|it| (it, records))))
            }
            Phase::Acceptance(_) | Phase::RecoveryCollect(..) => None,
            Phase::LineageProbe(tally) => {
                self.processes[index]
                    .state
                    .settle_lineages(&tally, |_| true);
                None
            }
        };
        self.checker.record_histories(&self.processes[index]);
        if let Some(phase) = next_phase {
            operation.phase = phase;
            operation.phase_index += 1;
            self.operations.insert(operation_id, operation);
        }
        Ok(())
    }

    /// Proposes the probed voters in `ranges`. `create_histories` gets a range and a lineage ID.
    fn create_proposals(
        &mut self,
        phase: &ProbePhase,
        ranges: &[AddressRange],
        create_histories: impl Fn(AddressRange, &Arc<Configuration>, u64) -> HistoryMap,
    ) -> Option<HistoryMap> {
        let indices = (0..self.peer_count).filter(|index| phase.voters >> index & 1 == 1);
        let voters =
            indices.filter_map(|it| phase.probe.identify_voter(get_peer_id(it), &"".into()));
        let configuration = phase.probe.create_configuration(voters.collect())?;
        if !(self.checker).try_add_configuration(&configuration, phase.initial_fault_count) {
            return None;
        }
        let lineage_id = self.draw_id();
        if phase.holders.is_some() {
            (self.checker).record_recovery(lineage_id, phase.tally.histories());
        }
        let mut proposals = HistoryMap::default();
        for range in ranges {
            proposals.merge_map(&create_histories(*range, &configuration, lineage_id));
        }
        Some(proposals).filter(|it| !it.is_empty())
    }

    fn propose_voters(
        &mut self,
        index: usize,
        range: AddressRange,
        phase: ProbePhase,
    ) -> Option<Phase> {
        if self.processes[index].get_histories(range) != phase.histories {
            return None;
        }
        let ranges = phase.tally.list_decided_ranges();
        let id = self.processes[index].state.incarnation().max(1);
        let proposals = self.create_proposals(&phase, &ranges, |range, configuration, _| {
            let parts = phase.histories.iter_parts(range);
            parts
                .map(|(part, it)| (part, it.add_proposal(configuration, id)))
                .collect()
        })?;
        let state = &mut self.processes[index].state;
        state.merge_histories(&proposals);
        Some(Phase::Collect(Attempt::start_collect(state, &ranges)))
    }

    fn propose_recovery(&mut self, phase: ProbePhase) -> Option<Phase> {
        let holders = phase.holders.clone()?;
        if !holders
            .keys()
            .all(|it| phase.probe.has_reply(get_peer_id(*it)))
        {
            return None;
        }
        let ranges = phase.tally.list_lost_ranges();
        let create_histories = |range, configuration: &_, id| {
            phase
                .tally
                .create_recovery(range, configuration, Lineage { id, origin_id: 0 })
        };
        Some(Phase::Acceptance(Recovery {
            proposals: self.create_proposals(&phase, &ranges, create_histories)?,
            remaining_holders: holders.clone(),
            holders,
        }))
    }

    fn install_proposals(
        &mut self,
        index: usize,
        attempt: Attempt,
        inheritance: Option<(Lineage, RecordSet)>,
    ) {
        let installed = attempt.install_proposals(&mut self.processes[index].state);
        let Some((lineage, records)) = inheritance else {
            return;
        };
        for (record, lineages) in &mut self.checker.saved_records {
            if records >> record & 1 == 1 && !installed.get(get_record_address(*record)).is_empty()
            {
                lineages.insert(lineage);
            }
        }
    }
}
