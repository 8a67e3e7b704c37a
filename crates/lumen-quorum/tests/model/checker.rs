//! The invariant, and the bookkeeping for it that no process can see.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::{Address, AddressRange, PeerId};
use lumen_quorum::{
    Ballot, Configuration, HistoryMap, KnownHistories, Lineage, Rule, StoreId, Tally, VoterHistory,
};

use crate::process::{
    ADDRESSES, KnownLineages, Process, RecordSet, WHOLE_RANGE, get_record_address, iter_addresses,
};

/// `Err` describes a violation.
pub type Verdict = Result<(), String>;

/// The lineages under which each record was saved.
pub type SavedRecords = BTreeMap<usize, BTreeSet<Lineage>>;

#[derive(Clone, Default, Hash)]
pub struct ConfigurationFaults {
    /// [`Checker::fault_count`] when its probe began.
    pub initial_fault_count: usize,
    diverged_store_ids: BTreeSet<StoreId>,
}

#[derive(Clone, Default, Hash)]
pub struct Checker {
    pub saved_records: SavedRecords,
    /// Records that only an operation under one of their own lineages must find.
    pub abandoned_records: RecordSet,
    /// The IDs of the lineages that each recovery's probe has found at an address, and of those that they had found.
    found_lineage_ids: BTreeMap<(Address, u64), BTreeSet<u64>>,

    /// Every history that a process has had, and that a delayed message can thus contain.
    pub histories: BTreeSet<(Address, VoterHistory)>,
    pub configurations: BTreeMap<Arc<Configuration>, ConfigurationFaults>,
    /// The number of wipes, reverts, clones and losses of unknown records.
    pub fault_count: usize,
    /// `fault_count` after each store's latest fault.
    pub latest_faults: BTreeMap<StoreId, usize>,
    cloned_store_ids: BTreeSet<StoreId>,
    /// The store of a founder, whose divergence exceeds the bound of its first configuration.
    pub founder_store_id: Option<StoreId>,
}

/// m in docs/quorums.md.
fn get_divergence_bound(configuration: &Configuration) -> usize {
    [0, 1, 1, 1, 1, 1, 1, 1, 1, 2][configuration.voters().len()]
}

impl Checker {
    pub fn record_histories(&mut self, process: &Process) {
        for address in iter_addresses(WHOLE_RANGE) {
            let history = process.state.ledger().histories().get(address);
            self.histories.insert((address, history.clone()));
        }
    }

    /// Call this with the H of the probe of the recovery that draws `lineage_id`.
    pub fn record_recovery(&mut self, lineage_id: u64, probed: &HistoryMap) {
        for address in ADDRESSES {
            let branches = probed.get(address).branches();
            let mut ids = BTreeSet::from_iter(branches.keys().map(|it| it.id));
            for lineage in branches.keys() {
                ids.extend(
                    self.found_lineage_ids
                        .get(&(address, lineage.id))
                        .into_iter()
                        .flatten(),
                );
            }
            // Without a history, it knows as much as a holder that has seen only the founder.
            if branches.values().all(|it| it.is_unfinished()) {
                ids.insert(Lineage::FOUNDING.id);
            }
            self.found_lineage_ids.insert((address, lineage_id), ids);
        }
    }

    /// Whether the operator who began `successor` can have given up `lineage`.
    fn may_abandon(&self, address: Address, successor: &Lineage, lineage: &Lineage) -> bool {
        (self.found_lineage_ids.get(&(address, successor.id))).is_some_and(|ids| {
            ids.contains(&lineage.id)
                || ids.contains(&Lineage::FOUNDING.id) && !lineage.is_recovery()
        })
    }

    /// Whether a reader with `known_lineages` must find the records of `lineage`, although it has used `history`.
    fn is_known(
        &self,
        known_lineages: &KnownLineages,
        address: Address,
        lineage: &Lineage,
        history: &VoterHistory,
    ) -> bool {
        let Some(known) = known_lineages.get(&(address, *lineage)) else {
            return false;
        };
        let mut installed = history
            .branches()
            .iter()
            .filter(|it| it.1.installed.is_some());
        let is_abandoned = installed.any(|it| self.may_abandon(address, it.0, lineage));
        // A withdrawal keeps no voters. The reader then detects only another origin, or the founder's lineage after its recovery.
        let is_exposed = |it: &Lineage| match it.is_recovery() {
            true => {
                it.origin_id != 0 && lineage.origin_id != 0 && it.origin_id != lineage.origin_id
            }
            false => lineage.origin_id != 0,
        };
        !is_abandoned
            && (!known.is_withdrawn
                || known.is_installed && history.branches().keys().all(is_exposed))
    }

    pub fn record_fault(&mut self, store_id: StoreId) {
        self.fault_count += 1;
        self.latest_faults.insert(store_id, self.fault_count);
    }

    pub fn stop_clones(&mut self) {
        self.cloned_store_ids.clear();
    }

    /// Returns false if `configuration` names more cloned stores than its bound.
    pub fn try_add_configuration(
        &mut self,
        configuration: &Arc<Configuration>,
        initial_fault_count: usize,
    ) -> bool {
        let store_ids = configuration.voters().iter().map(|it| it.store_id);
        let diverged_store_ids =
            BTreeSet::from_iter(store_ids.filter(|it| self.cloned_store_ids.contains(it)));
        let is_allowed = diverged_store_ids.len() <= get_divergence_bound(configuration);
        if is_allowed {
            let faults = ConfigurationFaults {
                initial_fault_count,
                diverged_store_ids,
            };
            (self.configurations.entry(configuration.clone())).or_insert(faults);
        }
        is_allowed
    }

    /// Returns false if a revert or clone of `store_id` would exceed the bound of any configuration.
    pub fn try_add_divergence(&mut self, store_id: StoreId, is_clone: bool) -> bool {
        let mut affected = Vec::from_iter(self.configurations.iter_mut().filter(|(it, faults)| {
            it.voters().iter().any(|voter| voter.store_id == store_id)
                && !faults.diverged_store_ids.contains(&store_id)
        }));
        let is_allowed = (affected.iter())
            .all(|(it, faults)| faults.diverged_store_ids.len() < get_divergence_bound(it));
        if is_allowed {
            for (_, faults) in &mut affected {
                faults.diverged_store_ids.insert(store_id);
            }
            self.cloned_store_ids.extend(is_clone.then_some(store_id));
            self.record_fault(store_id);
        }
        is_allowed
    }

    /// Whether a read under `history` must find a record that was saved under `lineages`.
    fn is_required(
        &self,
        record: usize,
        lineages: &BTreeSet<Lineage>,
        history: &VoterHistory,
        known_lineages: &KnownLineages,
    ) -> bool {
        // A founder's old image can begin a second lineage. By itself, it confirms no absence.
        let has_founder_fault =
            (self.founder_store_id).is_some_and(|it| self.latest_faults.contains_key(&it));
        let may_have_forked =
            has_founder_fault && !(history.is_founding() && self.latest_faults.len() == 1);
        // A recovery abandons nothing before it has collected.
        history.iter_installed().next().is_none()
            || history.branches().keys().any(|it| lineages.contains(it))
            || (lineages.iter())
                .any(|it| self.is_known(known_lineages, get_record_address(record), it, history))
            || self.abandoned_records >> record & 1 == 0 && !may_have_forked
    }

    /// Checks a read that began after `saved_records` at a peer with `known_lineages`, and has found `found_records`.
    pub fn check_read(
        &self,
        saved_records: &SavedRecords,
        known_lineages: &KnownLineages,
        found_records: RecordSet,
        tally: &Tally,
    ) -> Verdict {
        for (record, lineages) in saved_records {
            let history = tally.decided_histories().get(get_record_address(*record));
            if !history.is_empty()
                && found_records >> record & 1 == 0
                && self.is_required(*record, lineages, history, known_lineages)
            {
                let history = format_history(history);
                return Err(format!("a read under {history} missed record {record}"));
            }
        }
        Ok(())
    }

    /// For each saved record and each history, runs the worst read on copies of `processes`. Each first
    /// deletes what it may. The read reaches only those that lack the record and add nothing to the history.
    /// Where it has a quorum, each process gets the same ballots as a reader.
    pub fn check_stale_reads(&self, processes: &[Process]) -> Verdict {
        let copies = ADDRESSES.map(|address| {
            let is_relevant =
                (self.saved_records.keys()).any(|it| get_record_address(*it) == address);
            let mut copies = if is_relevant {
                processes.to_vec()
            } else {
                Vec::new()
            };
            copies
                .iter_mut()
                .for_each(|it| it.delete_records_at(address));
            copies
        });
        for record in self.saved_records.keys() {
            let lacks_record = |it: &&Process| it.disk.records >> record & 1 == 0;
            let readers = processes.iter().chain(&copies[record % 2]);
            let processes = Vec::from_iter(copies[record % 2].iter().filter(lacks_record));
            let address = get_record_address(*record);
            for (_, history) in self.histories.iter().filter(|it| it.0 == address) {
                let has_enough_voters = history.iter_installed().all(|configuration| {
                    let voters = configuration.voters();
                    let is_voter =
                        |it: &&&Process| voters.iter().any(|v| v.peer_id == it.peer_id());
                    2 * processes.iter().filter(is_voter).count() >= voters.len()
                });
                if has_enough_voters && !history.is_empty() {
                    let (tally, ballots) = run_stale_read(&processes, address, history);
                    self.check_read(
                        &self.saved_records,
                        &KnownLineages::new(),
                        !(1 << record),
                        &tally,
                    )?;
                    for reader in readers.clone().filter(|_| tally.is_decided()) {
                        let mut tally =
                            reader.create_tally(Rule::Read, AddressRange::new(address, 1));
                        for (peer_id, ballot) in &ballots {
                            tally.add_ballot(*peer_id, ballot);
                        }
                        self.check_read(
                            &self.saved_records,
                            &reader.list_known_lineages(),
                            !(1 << record),
                            &tally,
                        )?;
                    }
                }
            }
        }
        Ok(())
    }
}

fn run_stale_read(
    processes: &[&Process],
    address: Address,
    history: &VoterHistory,
) -> (Tally, Vec<(PeerId, Ballot)>) {
    let ranges = [AddressRange::new(address, 1)];
    let histories = HistoryMap::from_iter([(ranges[0], history.clone())]);
    let mut tally = Tally::from_histories(Rule::Read, histories.clone());
    let mut ballots = Vec::new();
    for process in processes {
        let own_history = process.state.ledger().histories().get(address);
        if own_history.merge_with(history) == *history {
            let mut state = process.state.clone();
            state.try_set_held_range(WHOLE_RANGE);
            state.merge_histories(&histories);
            state.mark_as_stored(state.ledger().clone());
            let ballot =
                state.close_ballot(&state.open_ballot(&ranges), &KnownHistories::default());
            tally.add_ballot(process.peer_id(), &ballot);
            ballots.push((process.peer_id(), ballot));
        }
    }
    (tally, ballots)
}

/// For example `L1(2:[0, 1, 2] 3:[1, 2, 4]?)`: lineage, epochs, peer indices, and `?` for a proposal.
pub fn format_history(history: &VoterHistory) -> String {
    let branches = history.branches().iter().map(|(lineage, branch)| {
        let configurations = branch.iter_configurations().map(|it| {
            let peer_indices = Vec::from_iter(it.voters().iter().map(|voter| voter.peer_id.0[0]));
            let suffix = if branch.proposed.contains(it) {
                "?"
            } else {
                ""
            };
            format!("{}:{peer_indices:?}{suffix}", it.epoch())
        });
        let configurations = Vec::from_iter(configurations).join(" ");
        format!("L{}({configurations})", lineage.id)
    });
    Vec::from_iter(branches).join(" ")
}
