//! Where the time of a run went: that of its machines, and that of its returning peers.

use std::collections::BTreeMap;

use serde::Serialize;

use super::run::Run;
use crate::history::{Entry, ReturnProfile};
use crate::process_usage::{MACHINE_STATE_NAMES, MachineTimes};
use crate::statistics::compute_quantile;

const PERIOD_SECONDS: i64 = 30;

#[derive(Default, Serialize)]
pub(super) struct TimeTables {
    /// By the start of the period, relative to that of the load.
    machine_samples: BTreeMap<i64, Vec<MachineTimes>>,
    /// The returns that ended, by duration.
    returns: Vec<ReturnProfile>,
}

impl TimeTables {
    pub fn new(run: &Run) -> Self {
        let mut tables = Self::default();
        for (time, entry) in &run.entries {
            match entry {
                Entry::MachineTimes(sample) => {
                    let offset_us = time.0 - run.plan.get_load_start().0;
                    let start = offset_us.div_euclid(PERIOD_SECONDS * 1_000_000) * PERIOD_SECONDS;
                    (tables.machine_samples.entry(start).or_default()).push(*sample);
                }
                Entry::ReturnProfiled(profile) => tables.returns.push(profile.clone()),
                _ => {}
            }
        }
        tables.returns.sort_by_key(|profile| profile.duration_ms);
        tables
    }

    /// Prints Markdown.
    pub fn print_text(&self) {
        let state_names = MACHINE_STATE_NAMES.join(" % | ");
        println!("\n| Machines from s | {state_names} % | Busy %: p50 | p90 | p99 |");
        println!("|{}", "---|".repeat(MACHINE_STATE_NAMES.len() + 4));
        for (start_seconds, samples) in &self.machine_samples {
            println!("| {start_seconds} | {} |", format_machine_row(samples));
        }
        if let Some(profile) = self.returns.first() {
            println!(
                "\n| Returns, ms | p50 | p90 | Last | Mean of the fastest 90% | Of the rest |"
            );
            println!("|{}", "---|".repeat(6));
            let print_row = |name: &str, get_ms: &dyn Fn(&ReturnProfile) -> u32| {
                let values = Vec::from_iter(self.returns.iter().map(|it| f64::from(get_ms(it))));
                println!("| {name} | {} |", format_return_row(&values));
            };
            print_row("From process start to `complete`", &|it| it.duration_ms);
            for name in profile.times_ms.keys() {
                print_row(name, &|it| it.times_ms.get(name).copied().unwrap_or(0));
            }
        }
        println!();
    }
}

fn format_machine_row(samples: &[MachineTimes]) -> String {
    let mean_shares = (0..MACHINE_STATE_NAMES.len())
        .map(|index| compute_mean(samples.iter().map(|sample| sample.get_share(index))));
    let busy_shares = [0.5, 0.9, 0.99].map(|fraction| {
        compute_quantile(samples.iter().map(MachineTimes::get_busy_share), fraction)
    });
    format_cells(mean_shares.chain(busy_shares).map(|share| 100.0 * share))
}

/// `values` are in the order of the returns' durations.
fn format_return_row(values: &[f64]) -> String {
    let (fast_values, slow_values) = values.split_at((values.len() * 9).div_ceil(10));
    let quantiles = [0.5, 0.9, 1.0].map(|it| compute_quantile(values.iter().copied(), it));
    let means = [fast_values, slow_values].map(|values| compute_mean(values.iter().copied()));
    format_cells(quantiles.into_iter().chain(means))
}

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len();
    values.sum::<f64>() / count as f64
}

fn format_cells(values: impl Iterator<Item = f64>) -> String {
    Vec::from_iter(values.map(|value| format!("{value:.0}"))).join(" | ")
}

#[test]
fn means_of_a_step_follow_the_order_of_the_returns() {
    let values = [100.0, 10.0, 10.0, 10.0, 10.0, 10.0, 10.0, 10.0, 10.0, 7.0];
    assert_eq!(format_return_row(&values), "10 | 10 | 100 | 20 | 7");
}

#[test]
fn machines_count_equally_whatever_their_core_count() {
    let samples = [[10, 10, 0, 0, 80], [200, 100, 40, 20, 40]].map(MachineTimes);
    assert_eq!(
        format_machine_row(&samples),
        "30 | 18 | 5 | 2 | 45 | 20 | 80 | 80"
    );
}
