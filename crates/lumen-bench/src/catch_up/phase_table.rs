//! The table of where the time of one case went.

use super::measurement::Measurement;
use super::report::get_name;
use super::timeline::{ACTIVITY_NAMES, PHASES, TimelinePhase};
use crate::statistics::compute_quantile;

/// No protocol needs fewer: the referral, the view, the fingerprints, and the records with the votes.
const MIN_ROUND_TRIP_COUNT: f64 = 4.0;
const MAX_LISTED_RUN_COUNT: usize = 5;

/// Prints Markdown for `runs`, which have the same binary, case and disturbance.
pub fn print_phase_table(runs: &[Measurement]) {
    let mut runs = Vec::from_iter(runs);
    runs.sort_by(|left, right| left.cost.seconds.total_cmp(&right.cost.seconds));
    let (fast_runs, slow_runs) = runs.split_at((runs.len() * 9).div_ceil(10));
    print_heading(&runs);
    println!(
        "| Phase | Ends when | 50% ms | 90% ms | Last ms | Mean duration ms | {} |",
        ACTIVITY_NAMES.map(|name| format!("{name} %")).join(" | ")
    );
    println!("|{}", "---|".repeat(6 + ACTIVITY_NAMES.len()));
    for (index, (name, end_event)) in PHASES.into_iter().enumerate() {
        let end_times = [0.5, 0.9, 1.0].map(|fraction| {
            let end_times = runs.iter().map(|run| run.phases[index].end_seconds);
            format!("{:.0}", 1e3 * compute_quantile(end_times, fraction))
        });
        let phases = fast_runs.iter().map(|run| &run.phases[index]);
        let shares = format_shares(phases, fast_runs.len());
        let end_times = end_times.join(" | ");
        println!("| {name} | {end_event} | {end_times} | {shares} |");
    }
    let phases = fast_runs.iter().flat_map(|run| &run.phases);
    let shares = format_shares(phases, fast_runs.len());
    println!("| all | | | | | {shares} |\n");
    for run in slow_runs.iter().rev().take(MAX_LISTED_RUN_COUNT) {
        print_slow_run(run, &runs);
    }
}

fn print_heading(runs: &[&Measurement]) {
    let run = &runs[0].run;
    print!(
        "\n### `{}`, disturbance `{}`, {}\n\n{} runs.",
        get_name(&run.case),
        get_name(&run.disturbance),
        run.binary.file_name().unwrap_or_default().display(),
        runs.len(),
    );
    let downlink_times = runs.iter().filter_map(|run| run.cost.downlink_seconds);
    let downlink_seconds = compute_quantile(downlink_times, 0.5);
    if !downlink_seconds.is_nan() {
        let round_trip_seconds = crate::network::ROUND_TRIP_TIME.as_secs_f64();
        let limit_seconds = MIN_ROUND_TRIP_COUNT * round_trip_seconds + downlink_seconds;
        let [median, maximum] = [0.5, 1.0]
            .map(|fraction| compute_quantile(runs.iter().map(|it| it.cost.seconds), fraction));
        print!(
            " The limit is {limit_seconds:.2} s: {MIN_ROUND_TRIP_COUNT} round trips, and \
             {downlink_seconds:.2} s of downlink. The median is {:.2} times that, and the last run {:.2} times.",
            median / limit_seconds,
            maximum / limit_seconds,
        );
    }
    println!(" Durations and shares are of the fastest 90%.\n");
}

/// Table cells: the mean duration of `phases` per run, and the share of each activity.
fn format_shares<'a>(
    phases: impl Iterator<Item = &'a TimelinePhase> + Clone,
    run_count: usize,
) -> String {
    let total_seconds: f64 = phases
        .clone()
        .map(TimelinePhase::get_duration_seconds)
        .sum();
    let shares = (0..ACTIVITY_NAMES.len()).map(|index| {
        let seconds: f64 = phases.clone().map(|it| it.activity_seconds[index]).sum();
        format!("{:.0}", 100.0 * seconds / total_seconds.max(f64::EPSILON))
    });
    let mean_ms = 1e3 * total_seconds / run_count as f64;
    format!("{mean_ms:.0} | {}", Vec::from_iter(shares).join(" | "))
}

/// Names the two pairs of a phase and an activity in which `run` most exceeds the median of `runs`.
fn print_slow_run(run: &Measurement, runs: &[&Measurement]) {
    let mut excesses = Vec::new();
    for (phase_index, phase) in run.phases.iter().enumerate() {
        for (index, activity_name) in ACTIVITY_NAMES.into_iter().enumerate() {
            let get_ms = |run: &&Measurement| 1e3 * run.phases[phase_index].activity_seconds[index];
            let excess_ms = get_ms(&run) - compute_quantile(runs.iter().map(get_ms), 0.5);
            excesses.push((excess_ms, activity_name, phase.name));
        }
    }
    excesses.sort_by(|left, right| right.0.total_cmp(&left.0));
    let [first, second] = [excesses[0], excesses[1]]
        .map(|(excess_ms, activity, phase)| format!("+{excess_ms:.0} ms {activity} in {phase}"));
    let churn_note = match run.has_churn_event {
        true => ", a holder killed",
        false => "",
    };
    println!(
        "- {:.2} s, `{}`{churn_note}: {first}, {second}",
        run.cost.seconds,
        get_name(&run.run.kind),
    );
}
