//! Finds the ranges without a quorum, and decides which lineages are dormant.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::ranges::RangeSet;
use lumen_core::{AddressRange, ChunkState, Problem};
use lumen_quorum::{Branch, HistoryMap, Rule, Tally};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{VoterView, Voting};
use crate::holder_selection::compute_saturation_margin;
use crate::membership::PeerRecord;

/// Coalesces bursts of changes.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval of the probes of unchanged doubtful ranges doubles between these limits.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long an unfinished recovery is not made dormant.
const RECOVERY_DURATION: Duration = Duration::from_secs(20);
const MAX_LISTED_MACHINE_COUNT: usize = 8;

/// A range in which no write is saved, and no absence is confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MissingQuorum {
    /// The addresses.
    pub range: AddressRange,
    /// The machines of the voters that gave no vote. Empty if no reachable holder knows the voters.
    pub missing_machines: Vec<String>,
    /// Those of them that are online, but have lost their votes with records of their disks.
    pub damaged_machines: Vec<String>,
}

impl Voting {
    /// Asks the voters of `tally` for ballots without work. Returns false if it ran out of time.
    pub async fn probe_voters(self: &Arc<Self>, tally: &mut Tally, duration: Duration) -> bool {
        let ask = |peer: Arc<_>, ranges, known| async move {
            Some(self.probe_peer(&peer, ranges, 0, known).await?.ballot)
        };
        let duration = duration + 2 * compute_saturation_margin(&self.network);
        timeout(duration, self.collect_votes(tally, ask))
            .await
            .is_ok()
    }

    /// The parts of the slice that had no quorum at the latest probe.
    pub fn list_missing_quorums(&self) -> Vec<MissingQuorum> {
        self.missing_quorums.lock().clone()
    }

    /// Says which machines the slice waits for.
    pub fn find_problem(&self) -> Option<Problem> {
        let missing_quorums = self.missing_quorums.lock();
        let damaged =
            BTreeSet::from_iter(missing_quorums.iter().flat_map(|it| &it.damaged_machines));
        let missing = missing_quorums.iter().flat_map(|it| &it.missing_machines);
        let missing = BTreeSet::from_iter(missing.filter(|it| !damaged.contains(it)));
        let mut message =
            "Part of this slice has no quorum. New records there stay pending, and a missing \
            record is reported as unavailable."
                .to_owned();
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
                " No reachable holder knows its voters. Start the earlier holders. Only if they \
                are gone for good, run `lumen recover`."
                    .to_owned()
            }
            (false, _) => format!(
                " Its voters on {} are missing. Those peers only need to come back. Only if they are gone \
                for good, run `lumen recover`.",
                format_machines(&missing)
            ),
        };
        (!missing_quorums.is_empty()).then(|| Problem::new("possible_loss", message))
    }

    fn publish_missing_quorums(&self, missing_quorums: Vec<MissingQuorum>) {
        let ranges = RangeSet::from_iter(missing_quorums.iter().map(|it| it.range)).list_ranges();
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

impl MissingQuorum {
    /// The undecided ranges of `tally`.
    pub(crate) fn list_from_tally(tally: &Tally) -> Vec<Self> {
        let mut missing_votes = tally.list_missing_votes();
        // A hint can name peers that were replaced long ago.
        missing_votes.retain(|(_, part)| !tally.histories().get(part.start()).is_empty());
        let describe_range = |range: AddressRange| {
            let list_machines = |is_damage_only: bool| {
                let voters = missing_votes.iter().filter(|(voter, part)| {
                    part.overlaps(range)
                        && (!is_damage_only || tally.has_lost_vote(voter, part.start()))
                });
                Vec::from_iter(BTreeSet::from_iter(
                    voters.map(|it| it.0.machine_id.to_string()),
                ))
            };
            Self {
                range,
                missing_machines: list_machines(false),
                damaged_machines: list_machines(true),
            }
        };
        let ranges = tally.list_undecided_ranges().into_iter();
        ranges.map(describe_range).collect()
    }
}

/// What a probe should settle.
#[derive(Default, PartialEq)]
struct Doubts {
    /// Where the view suggests no quorum, or a catch-up has found none.
    ranges: RangeSet,
    /// All active and reachable dormant lineages, where those disagree.
    competing_histories: HistoryMap,
}

fn find_doubts(voting: &Voting, view: &VoterView) -> Doubts {
    let mut doubts = Doubts::default();
    let (parts, held_range) =
        voting.read_state(|it| (it.ledger().list_parts(it.held_range()), it.held_range()));
    for (range, active, dormant) in parts {
        if !view.suggests_quorum(&active) {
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
        let returned =
            dormant.select_lineages(|it| view.suggests_branch_quorum(&dormant.branches()[it]));
        let installed = BTreeSet::from_iter(active.branches().values().map(|it| &it.installed));
        if installed.len() > 1 || !returned.is_empty() {
            (doubts.competing_histories).insert(range, active.merge_with(&returned));
        }
    }
    add_partial_ranges(
        &mut doubts.ranges,
        &view.records[&voting.own_id],
        held_range,
    );
    doubts
}

/// Adds the parts of `range` in which the peer of `record` is `partial`.
fn add_partial_ranges(ranges: &mut RangeSet, record: &PeerRecord, range: AddressRange) {
    let chunks = record.slice.chunks().iter();
    for chunk in chunks.filter(|chunk| chunk.state == ChunkState::Partial) {
        (chunk.range.intersect(range)).for_each(|part| ranges.insert(part));
    }
}

pub(super) async fn run_monitor_loop(voting: Arc<Voting>) {
    let mut changes = voting.watch_changes();
    let mut neighborhood_changes = voting.membership.watch_neighborhood();
    let (mut probed_doubts, mut retry_delay) = (Doubts::default(), MIN_RETRY_DELAY);
    let mut retry_at = Instant::now();
    loop {
        sleep(UPDATE_INTERVAL + compute_saturation_margin(&voting.network)).await;
        changes.mark_unchanged();
        neighborhood_changes.mark_unchanged();
        let view = voting.get_view();
        let doubts = view.map_or_else(Doubts::default, |view| find_doubts(&voting, &view));
        if doubts == Doubts::default() {
            voting.publish_missing_quorums(Vec::new());
            // The own chunk states change without a change of the neighborhood.
            (retry_delay, retry_at) = (MIN_RETRY_DELAY, Instant::now() + 2 * MIN_RETRY_DELAY);
        } else if doubts != probed_doubts || Instant::now() >= retry_at {
            settle_lineages(&voting, &doubts.competing_histories).await;
            let mut tally = voting.create_tally(Rule::Probe, &doubts.ranges.list_ranges());
            voting.probe_voters(&mut tally, PROBE_TIMEOUT).await;
            voting.publish_missing_quorums(MissingQuorum::list_from_tally(&tally));
            retry_at = Instant::now() + retry_delay;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
        probed_doubts = doubts;
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            _ = neighborhood_changes.changed() => {}
            () = sleep_until(retry_at.min(Instant::now() + 2 * MIN_RETRY_DELAY)) => {}
        }
    }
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
    let accepted_at = voting.lock_state().recovery_accepted_at;
    let is_recovering = accepted_at.is_some_and(|time| time.elapsed() < RECOVERY_DURATION);
    let is_gone = |branch: &Branch| match branch.installed {
        Some(_) => has_asked_all || !view.suggests_branch_quorum(branch),
        None => !is_recovering,
    };
    voting.update_state(|state| state.settle_lineages(&tally, is_gone));
}
