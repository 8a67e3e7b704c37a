//! The verdict and the measurements of a run, as JSON or text.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lumen_core::Timestamp;
use lumen_sim::checker::{self, FailureRate, JudgedPeers, Observation, Property, Violation};
use rayon::prelude::*;
use serde::Serialize;

use super::ExternalFaults;
use super::archive::ArchiveReport;
use super::replicas::{self, CatchUps, Convergence, FinalStates, HolderCoverage};
use super::requests::{Activity, Durations, get_start_time};
use super::run::Run;
use super::time_tables::TimeTables;
use super::withdrawals::check_withdrawals;
use crate::history::{Entry, Usage};

const PERIOD_SECONDS: i64 = 10;
const MAX_PRINTED_ITEM_COUNT: usize = 10;

#[derive(Serialize)]
pub(super) struct RunReport {
    pub violations: Vec<Violation>,
    pub judged_peers: JudgedPeers,
    /// Peers that ended online and unconverged before their deadline.
    pub peers_without_convergence_verdict: Vec<String>,
    pub final_states: FinalStates,
    load_start: Timestamp,
    machine_count: u32,
    peer_count: usize,
    saved_record_count: u64,
    replicable_write_count: u64,
    underreplicated_write_count: u64,
    unjudged_miss_count: u64,
    churn_misses: FailureRate,
    churn_writes: FailureRate,
    agreeing_round_count: usize,
    max_agreeing_round_bytes: u64,
    listings: Outcomes,
    exports: Outcomes,
    leaves: Outcomes,
    formation: Durations,
    catch_ups: CatchUps,
    archive: ArchiveReport,
    time_tables: TimeTables,
    withdrawn_answer_count: usize,
    convergence: Convergence,
    outside_partitions: Activity,
    during_partitions: Activity,
    idle_usage: Usage,
    idle_public_usage: Usage,
    periods: Vec<Period>,
}

/// The durations of one kind of request.
#[derive(Default, Serialize)]
struct Outcomes {
    complete: Durations,
    /// Those that named an uncovered range or timed out.
    incomplete: Durations,
}

impl Outcomes {
    fn add_request(&mut self, interval: Range<Timestamp>, is_complete: bool) {
        match is_complete {
            true => self.complete.add_interval(interval),
            false => self.incomplete.add_interval(interval),
        }
    }
}

#[derive(Serialize)]
struct Period {
    /// Relative to the start of the load.
    start_seconds: i64,
    /// At the start of the period. Before the load, only the peer count is known.
    coverage: HolderCoverage,
    activity: Activity,
}

impl RunReport {
    pub fn new(run: &Run, faults: &ExternalFaults, shard_reports: &[checker::Report]) -> Self {
        let load_start = run.plan.get_load_start();
        let (mut outside_partitions, mut during_partitions) = <(Activity, Activity)>::default();
        let (mut idle_usage, mut agreeing_round_count) = (Usage::default(), 0);
        let mut idle_public_usage = Usage::default();
        let [mut listings, mut exports, mut leaves] = <[Outcomes; 3]>::default();
        let mut activities = BTreeMap::<i64, Activity>::new();
        for &(time, ref entry) in &run.entries {
            let start = get_start_time(run, time, entry);
            let period_index = (start.0 - load_start.0).div_euclid(PERIOD_SECONDS * 1_000_000);
            activities
                .entry(period_index * PERIOD_SECONDS)
                .or_default()
                .add_entry(run, time, entry);
            if faults.is_partitioned_during(start..time) {
                during_partitions.add_entry(run, time, entry);
            } else {
                outside_partitions.add_entry(run, time, entry);
            }
            match entry {
                Entry::Usage(usage) if time > run.plan.get_idle_start() => {
                    idle_usage.add_usage(*usage)
                }
                Entry::PublicUsage(usage) if time > run.plan.get_idle_start() => {
                    idle_public_usage.add_usage(*usage)
                }
                Entry::Observed(Observation::Round {
                    record_count: 0, ..
                }) => agreeing_round_count += 1,
                Entry::Observed(Observation::Listing {
                    started_at,
                    scope,
                    uncovered_ranges,
                    ..
                }) => {
                    let outcomes = scope.since.map_or(&mut listings, |_| &mut exports);
                    outcomes.add_request(*started_at..time, uncovered_ranges.is_empty());
                }
                Entry::Leave {
                    started_at,
                    has_left,
                    ..
                } => leaves.add_request(*started_at..time, *has_left),
                _ => {}
            }
        }
        let periods = activities
            .into_par_iter()
            .map(|(start_seconds, activity)| Period {
                start_seconds,
                coverage: replicas::measure_coverage(
                    run,
                    Timestamp(load_start.0 + start_seconds * 1_000_000),
                ),
                activity,
            });
        let iter_values =
            |get_value: fn(&checker::Report) -> u64| shard_reports.iter().map(get_value);
        let mut judged_peers = JudgedPeers::default();
        for report in shard_reports {
            judged_peers.add_cases(&report.judged_peers);
        }
        // Every shard that has a peer reports a violation about its state.
        let mut seen_violations = BTreeSet::new();
        let mut violations = (shard_reports.iter().flat_map(|report| &report.violations))
            .filter(|violation| seen_violations.insert((violation.time, &violation.message)))
            .cloned()
            .chain(replicas::find_incomplete_peers(run))
            .collect();
        Self {
            archive: ArchiveReport::new(run, &mut violations),
            time_tables: TimeTables::new(run),
            withdrawn_answer_count: check_withdrawals(run, &mut violations),
            violations,
            peers_without_convergence_verdict: judged_peers
                .iter_peers_without_verdict(Property::Convergence)
                .map(|peer_id| format!("{peer_id:?}"))
                .collect(),
            judged_peers,
            final_states: replicas::count_final_states(run),
            load_start,
            machine_count: run.plan.machine_count,
            peer_count: run.peers.len(),
            saved_record_count: iter_values(|report| report.saved_record_count).sum(),
            replicable_write_count: iter_values(|report| report.replicable_write_count).sum(),
            underreplicated_write_count: iter_values(|report| report.underreplicated_write_count)
                .sum(),
            unjudged_miss_count: iter_values(|report| report.unjudged_miss_count).sum(),
            churn_misses: shard_reports.iter().map(|report| report.churn_misses).sum(),
            churn_writes: shard_reports.iter().map(|report| report.churn_writes).sum(),
            agreeing_round_count,
            max_agreeing_round_bytes: iter_values(|report| report.max_agreeing_round_bytes)
                .fold(0, u64::max),
            listings,
            exports,
            leaves,
            formation: replicas::measure_formation(run),
            catch_ups: replicas::measure_catch_ups(run, faults),
            convergence: replicas::measure_convergence(run),
            outside_partitions,
            during_partitions,
            idle_usage,
            idle_public_usage,
            periods: periods.collect(),
        }
    }

    pub fn print_text(&self) {
        println!(
            "time_s  peers  coverage   saved unsaved  p50_s  p99_s  found unavailable  p50_s  p99_s  fetched  usage per peer"
        );
        self.periods.iter().for_each(print_period);
        println!(
            "\n{} machines, {} peer identities, {} saved records; {} of {} replicable writes not on 4 machines; {} misses outside the fault model",
            self.machine_count,
            self.peer_count,
            self.saved_record_count,
            self.underreplicated_write_count,
            self.replicable_write_count,
            self.unjudged_miss_count
        );
        println!(
            "Under churn alone: {} of {} writes not saved; {} of {} misses unavailable",
            self.churn_writes.failure_count,
            self.churn_writes.request_count,
            self.churn_misses.failure_count,
            self.churn_misses.request_count
        );
        println!(
            "Initial peers complete, from the first start: {}",
            self.formation
        );
        print_activity("Outside partitions", &self.outside_partitions);
        print_activity("During partitions", &self.during_partitions);
        println!(
            "Verified catch-ups of up to {} records: {}; incomplete: {}",
            self.catch_ups.max_fetched_record_count,
            self.catch_ups.verified,
            format_items(&self.catch_ups.incomplete_peers)
        );
        self.archive.print_text();
        self.time_tables.print_text();
        println!(
            "Right answers about withdrawn records: {}",
            self.withdrawn_answer_count
        );
        for (title, outcomes) in [
            ("Listings", &self.listings),
            ("Exports", &self.exports),
            ("Leaves", &self.leaves),
        ] {
            println!(
                "{title} complete: {}; incomplete: {}",
                outcomes.complete, outcomes.incomplete
            );
        }
        println!(
            "Converged peers: {}; unconverged: {}",
            self.convergence.converged,
            format_items(&self.convergence.unconverged_peers)
        );
        println!(
            "Rounds in agreement: {}, at most {} B",
            self.agreeing_round_count, self.max_agreeing_round_bytes
        );
        println!("Idle peer: {}", format_usage(self.idle_usage));
        if self.idle_public_usage.peer_seconds > 0.0 {
            println!("Idle public peer: {}", format_usage(self.idle_public_usage));
        }
        self.print_judged_peers();
        self.print_violations();
    }

    fn print_judged_peers(&self) {
        let states = &self.final_states;
        println!(
            "Online at the end: {} complete, {} partial, {} syncing, {} without a slice",
            states.complete, states.partial, states.syncing, states.without_slice
        );
        println!("Peers by property  judged  partly judged  unjudged  without a case");
        for (property, counts) in self.judged_peers.count_peers() {
            let [judged, partly_judged, unjudged] =
                [counts.judged, counts.partly_judged, counts.unjudged];
            println!(
                "  {:16} {judged:6} {partly_judged:14} {unjudged:9} {:15}",
                format!("{property:?}"),
                self.peer_count
                    .saturating_sub(judged + partly_judged + unjudged)
            );
        }
        println!(
            "Online peers without a verdict on Convergence: {}",
            format_items(&self.peers_without_convergence_verdict)
        );
    }

    fn print_violations(&self) {
        let mut violation_counts = BTreeMap::<_, usize>::new();
        for Violation {
            property,
            time,
            message,
        } in &self.violations
        {
            let count = violation_counts.entry(property).or_default();
            *count += 1;
            if *count <= MAX_PRINTED_ITEM_COUNT {
                println!(
                    "{property:?} at {:.1} s: {message}",
                    (time.0 - self.load_start.0) as f64 / 1e6
                );
            }
        }
        println!("Violations: {} {violation_counts:?}", self.violations.len());
    }
}

fn print_period(
    Period {
        start_seconds,
        coverage,
        activity,
    }: &Period,
) {
    let Activity {
        saved_writes,
        found_reads,
        ..
    } = activity;
    println!(
        "{start_seconds:6} {:6} {:3} {:5.1} {:7} {:7} {:6.2} {:6.2} {:6} {:11} {:6.2} {:6.2} {:8}  {}",
        coverage.online_peer_count,
        coverage.min_machine_count,
        coverage.mean_machine_count,
        saved_writes.count_values(),
        activity.count_unsaved_writes(),
        saved_writes.compute_quantile(0.5),
        saved_writes.compute_quantile(0.99),
        found_reads.count_values(),
        activity.unavailable_read_count,
        found_reads.compute_quantile(0.5),
        found_reads.compute_quantile(0.99),
        activity.sync_usage.records_received,
        format_usage(activity.usage),
    );
}

fn print_activity(title: &str, activity: &Activity) {
    let saved_count = activity.saved_writes.count_values();
    let valid_count = saved_count + activity.count_unsaved_writes();
    if valid_count == 0 {
        return;
    }
    println!(
        "{title}:\n  {:.3}% of valid writes saved in time: {}",
        100.0 * saved_count as f64 / valid_count as f64,
        activity.saved_writes
    );
    println!(
        "  {} pending, {} without a response ({} of both saved later), {} overloaded, {} refused",
        activity.pending_write_count,
        activity.failed_write_count,
        activity.later_saved_write_count,
        activity.overloaded_write_count,
        activity.refused_write_count
    );
    println!(
        "  reads found: {}; not_found: {}; unavailable: {}",
        activity.found_reads, activity.not_found_reads, activity.unavailable_read_count
    );
    println!(
        "  {} reads of saved records: {} not_found, {} unavailable",
        activity.saved_record_read_count,
        activity.saved_record_not_found_count,
        activity.saved_record_unavailable_count
    );
}

fn format_usage(usage: Usage) -> String {
    format!(
        "{:.2}% of a core, {:.1} kB/s sent, {:.1} MiB (max {:.1})",
        100.0 * usage.cpu_seconds / usage.peer_seconds,
        usage.bytes_sent / 1e3 / usage.peer_seconds,
        usage.anonymous_mib_seconds / usage.peer_seconds,
        usage.max_anonymous_mib
    )
}

fn format_items(items: &[String]) -> String {
    format!(
        "{} [{}]",
        items.len(),
        items[..items.len().min(MAX_PRINTED_ITEM_COUNT)].join(", ")
    )
}
