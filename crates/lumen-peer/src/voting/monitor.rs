//! Finds the ranges without a quorum, and decides which lineages are dormant.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::{RangeSet, merge_ranges, subtract_ranges};
use lumen_core::{AddressRange, ChunkState, PeerId, Problem};
use lumen_net::{align_deadline, sleep_until_tick};
use lumen_quorum::{Branch, HistoryMap, Rule, Tally, VoterHistory};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::missing_quorum::MissingQuorum;
use super::{VoterWatcher, Voting};
use crate::membership::PeerRecord;
use crate::timeouts::compute_saturation_margin;

/// Coalesces bursts of changes.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval of the probes of unchanged doubtful ranges doubles between these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The own record and the saturation change without an event, and are compared this often.
const OWN_STATE_INTERVAL: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_LISTED_MACHINE_COUNT: usize = 8;

impl Voting {
    /// Asks the voters of `tally` for ballots without work. Returns false if it ran out of time.
    pub async fn probe_voters(self: &Arc<Self>, tally: &mut Tally, duration: Duration) -> bool {
        let ask = |peer: Arc<_>, ranges, known| async move {
            self.probe_lineages(&peer, ranges, known).await
        };
        let duration = duration + 2 * compute_saturation_margin(&self.network);
        timeout(duration, self.collect_votes(tally, ask))
            .await
            .is_ok()
    }

    /// The parts of the slice that had no quorum at the latest probe. Without a view, no other voter is
    /// reachable, so those are all parts in which this peer is not the sole voter.
    pub fn list_missing_quorums(&self) -> Vec<MissingQuorum> {
        if self.membership.get_neighborhood().is_known {
            return self.missing_quorums.lock().clone();
        }
        let parts = self.read_state(|it| it.ledger().list_parts(it.held_range()));
        let missing_quorums = (parts.into_iter()).filter_map(|(range, history, _)| {
            let missing = describe_absent_voters(range, &history, |id| id != self.own_id);
            (history.is_empty() || !missing.missing_machines.is_empty()).then_some(missing)
        });
        missing_quorums.collect()
    }

    /// Says which machines the slice waits for.
    pub fn find_problem(&self) -> Option<Problem> {
        let held_range = self.read_state(|state| state.held_range());
        let missing_quorums = Some(self.missing_quorums.lock()).filter(|it| !it.is_empty())?;
        let damaged =
            BTreeSet::from_iter(missing_quorums.iter().flat_map(|it| &it.damaged_machines));
        let missing = missing_quorums.iter().flat_map(|it| &it.missing_machines);
        let missing = BTreeSet::from_iter(missing.filter(|it| !damaged.contains(it)));
        let ranges = missing_quorums.iter().map(|it| it.range);
        let subject = match subtract_ranges(vec![held_range], merge_ranges(ranges)).is_empty() {
            true => "This slice",
            false => "Part of this slice",
        };
        let mut message = format!(
            "{subject} has no quorum. New records there stay pending, and a missing record is \
            reported as unavailable."
        );
        if !damaged.is_empty() {
            let machines = format_machines(&damaged);
            message += &format!(
                " Its voters on {machines} are online, but have lost records from their disks."
            );
        }
        message += &match (missing.is_empty(), damaged.is_empty()) {
            (true, false) => {
                " Run `lumen recover`, which keeps every record that a holder has.".to_owned()
            }
            (true, true) => {
                " No reachable holder knows its voters, or too many of them have restarted. Start the \
                earlier holders. Only if they are gone for good, run `lumen recover`."
                    .to_owned()
            }
            (false, _) => format!(
                " Its voters on {} are missing. Those peers only need to come back. Only if they are gone \
                for good, run `lumen recover`.",
                format_machines(&missing)
            ),
        };
        Some(Problem::new("possible_loss", message))
    }

    fn publish_missing_quorums(&self, missing_quorums: Vec<MissingQuorum>) {
        let ranges = RangeSet::from_iter(missing_quorums.iter().map(|it| it.range)).list_ranges();
        if !ranges.is_empty() {
            let get_histories = || {
                self.state
                    .lock()
                    .voter
                    .ledger()
                    .histories()
                    .clip_to_ranges(&ranges)
            };
            tracing::debug!(histories = %get_histories(), "no quorum");
        }
        *self.missing_quorums.lock() = missing_quorums;
        (self.ranges_without_quorum).send_if_modified(|it| std::mem::replace(it, ranges) != *it);
    }
}

fn format_machines(machine_ids: &BTreeSet<&String>) -> String {
    let listed = machine_ids.iter().take(MAX_LISTED_MACHINE_COUNT);
    let names = Vec::from_iter(listed.map(|machine_id| format!("{machine_id:?}"))).join(", ");
    match machine_ids.len() {
        1 => format!("machine {names}"),
        count @ ..=MAX_LISTED_MACHINE_COUNT => format!("{count} machines ({names})"),
        count => format!("{count} machines ({names} and others)"),
    }
}

/// The missing quorum of `range`, for lack of the voters of `history` that satisfy `is_absent`.
fn describe_absent_voters(
    range: AddressRange,
    history: &VoterHistory,
    is_absent: impl Fn(PeerId) -> bool,
) -> MissingQuorum {
    let voters = history.iter_configurations().flat_map(|it| it.voters());
    let absent_voters = voters.filter(|it| is_absent(it.peer_id));
    let machines = BTreeSet::from_iter(absent_voters.map(|it| it.machine_id.to_string()));
    MissingQuorum {
        range,
        missing_machines: Vec::from_iter(machines),
        damaged_machines: Vec::new(),
        missing_holders: Vec::new(),
    }
}

/// What a probe should settle.
#[derive(Default, PartialEq)]
struct Doubts {
    /// Where too many voters are offline. No probe is needed there.
    unattainable_quorums: Vec<MissingQuorum>,
    /// Where else the view suggests no quorum, or a catch-up has found none without saturation.
    ranges: RangeSet,
    /// The histories of `ranges`. A change is a reason to probe again.
    histories: HistoryMap,
    /// All active and reachable dormant lineages, where those disagree.
    competing_histories: HistoryMap,
}

impl Doubts {
    fn list_unattainable_ranges(&self) -> Vec<AddressRange> {
        merge_ranges(self.unattainable_quorums.iter().map(|it| it.range))
    }
}

fn find_doubts(voting: &Voting) -> Doubts {
    let mut doubts = Doubts::default();
    let Some(view) = voting.get_view() else {
        return doubts;
    };
    let (parts, held_range) =
        voting.read_state(|it| (it.ledger().list_parts(it.held_range()), it.held_range()));
    for (range, active, _) in parts {
        if view.excludes_quorum(&active, &BTreeSet::new()) {
            let missing = describe_absent_voters(range, &active, |id| view.is_offline(id));
            doubts.unattainable_quorums.push(missing);
        } else if !view.suggests_quorum(&active) || view.is_quorum_at_risk(&active) {
            // A voter whose disk has failed is online, and only asks to be replaced.
            doubts.ranges.insert(range);
        }
        // A restarted voter may have lost its store, which only its catch-up shows.
        for voter in active.iter_configurations().flat_map(|it| it.voters()) {
            if let Some(record) = view.records.get(&voter.peer_id)
                && record.incarnation != voter.incarnation
                && !view.is_saturated
            {
                add_partial_ranges(&mut doubts.ranges, record, range);
            }
        }
    }
    // Every active lineage is required in this peer's requests, also outside its slice.
    for (range, active, dormant) in
        voting.read_state(|it| it.ledger().list_parts(AddressRange::FULL))
    {
        let returned = dormant.select_lineages(|lineage| {
            let branch = &dormant.branches()[lineage];
            view.suggests_branch_quorum(branch)
                && !(branch.is_unfinished() && active.replaces_branch(lineage, branch))
        });
        let installed = BTreeSet::from_iter(active.branches().values().map(|it| &it.installed));
        if installed.len() > 1 || !returned.is_empty() {
            (doubts.competing_histories).insert(range, active.merge_with(&returned));
        }
    }
    if !view.is_saturated {
        let own_record = &view.records[&voting.own_id];
        add_partial_ranges(&mut doubts.ranges, own_record, held_range);
    }
    for range in doubts.list_unattainable_ranges() {
        doubts.ranges.remove(range);
    }
    let ranges = doubts.ranges.list_ranges();
    doubts.histories = voting.read_state(|it| it.ledger().histories().clip_to_ranges(&ranges));
    doubts
}

/// Adds the parts of `range` in which the peer of `record` is `partial`.
fn add_partial_ranges(ranges: &mut RangeSet, record: &PeerRecord, range: AddressRange) {
    let chunks = record.slice.chunks().iter();
    for chunk in chunks.filter(|chunk| chunk.state == ChunkState::Partial) {
        (chunk.range.intersect(range)).for_each(|part| ranges.insert(part));
    }
}

/// Settles the doubts with a backoff. While a range has no quorum, this is the only task of a holder that
/// asks for one: catch-up and the proposer wait.
pub(super) async fn run_monitor_loop(voting: Arc<Voting>) {
    let mut watcher = VoterWatcher::new(&voting);
    let get_own_state = || (voting.membership.get_own_record(), voting.was_saturated());
    let (mut settled_doubts, mut retry_delay) = (Doubts::default(), MIN_RETRY_DELAY);
    let mut retry_at = Instant::now();
    loop {
        sleep(UPDATE_INTERVAL + compute_saturation_margin(&voting.network)).await;
        watcher.mark_unchanged();
        let own_state = get_own_state();
        let doubts = find_doubts(&voting);
        if doubts == Doubts::default() {
            voting.publish_missing_quorums(Vec::new());
            retry_delay = MIN_RETRY_DELAY;
            settled_doubts = doubts;
        } else if doubts != settled_doubts || Instant::now() >= retry_at {
            // Other holders may know the successors of the offline voters.
            let mut stale_ranges = doubts.list_unattainable_ranges();
            if Instant::now() < retry_at {
                stale_ranges =
                    subtract_ranges(stale_ranges, settled_doubts.list_unattainable_ranges());
            }
            let _ = timeout(PROBE_TIMEOUT, voting.refresh_histories(&stale_ranges)).await;
            settled_doubts = find_doubts(&voting);
            voting.publish_missing_quorums(settle_doubts(&voting, &settled_doubts).await);
            retry_at = Instant::now() + retry_delay;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
        let own_change = async {
            while get_own_state() == own_state {
                sleep_until_tick(OWN_STATE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = watcher.wait_for_change(false) => {}
            () = own_change => {}
            () = sleep_until(align_deadline(retry_at)), if settled_doubts != Doubts::default() => {}
        }
    }
}

/// Probes the voters where the view leaves a quorum possible, and returns all missing quorums.
async fn settle_doubts(voting: &Arc<Voting>, doubts: &Doubts) -> Vec<MissingQuorum> {
    settle_lineages(voting, &doubts.competing_histories).await;
    let mut tally = voting.create_tally(Rule::Probe, &doubts.ranges.list_ranges());
    let sent_at = Instant::now();
    voting.probe_voters(&mut tally, PROBE_TIMEOUT).await;
    let mut missing_quorums = MissingQuorum::list_from_tally(&tally);
    // A lost quorum resets the catch-ups of all holders, so slow voters must not count as missing.
    if let Some(view) = voting.get_view() {
        let mut late_votes = tally.list_missing_votes();
        late_votes.retain(|(voter, part)| {
            !tally.has_ballot(voter.peer_id)
                && voting.is_peer_delayed(&voter.peer_id, sent_at)
                && view.suggests_quorum(tally.get_expected_history(part.start()))
        });
        let late_ranges = RangeSet::from_iter(late_votes.iter().map(|it| it.1));
        missing_quorums = subtract_quorums(missing_quorums, &late_ranges);
    }
    let probed_ranges = RangeSet::from_iter(missing_quorums.iter().map(|it| it.range));
    let unattainable_quorums = find_doubts(voting).unattainable_quorums;
    missing_quorums.extend(subtract_quorums(unattainable_quorums, &probed_ranges));
    missing_quorums
}

/// The parts of `quorums` outside `ranges`.
fn subtract_quorums(quorums: Vec<MissingQuorum>, ranges: &RangeSet) -> Vec<MissingQuorum> {
    let list_parts = |missing: MissingQuorum| {
        let parts = subtract_ranges(vec![missing.range], ranges.iter()).into_iter();
        parts.map(move |range| MissingQuorum {
            range,
            ..missing.clone()
        })
    };
    quorums.into_iter().flat_map(list_parts).collect()
}

/// Probes each lineage of `histories`, and makes it active or dormant.
async fn settle_lineages(voting: &Arc<Voting>, histories: &HistoryMap) {
    if histories.is_empty() {
        return;
    }
    let mut tally = Tally::new(Rule::Probe, &histories.list_ranges(), histories.clone());
    tally.add_histories(histories);
    let has_asked_all = voting.probe_voters(&mut tally, PROBE_TIMEOUT).await;
    let Some(view) = voting.get_view() else {
        return;
    };
    let is_gone = |branch: &Branch| {
        has_asked_all || branch.is_unfinished() || !view.suggests_branch_quorum(branch)
    };
    voting.update_state(|state| state.settle_lineages(&tally, is_gone));
}
