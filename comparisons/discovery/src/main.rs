//! Measures `lumen-sync` in one thread without a network, and checks every result.

mod index_costs;
mod protocols;
mod workload;

use std::cmp::min_by_key;

use anyhow::{Context, Result};
use clap::{Args, Parser};

use crate::protocols::{Cost, run_lumen, run_negentropy};
use crate::workload::{CASES, Workload};

#[derive(Parser)]
enum Command {
    /// Prints the cost of finding the difference in each case.
    Rounds(RoundArguments),
    /// Prints the cost of index operations.
    Index {
        #[arg(long, default_value_t = 1_000_000)]
        record_count: usize,
    },
}

#[derive(Args)]
struct RoundArguments {
    #[arg(long, default_value_t = 1_000_000)]
    record_count: usize,
    /// The policy's constants were tuned on seeds below 100.
    #[arg(long, default_value_t = 101)]
    first_seed: u64,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Runs only the cases whose names contain this text.
    #[arg(long, default_value = "")]
    filter: String,
    #[arg(long)]
    skip_negentropy: bool,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Rounds(arguments) => measure_rounds(&arguments),
        Command::Index { record_count } => index_costs::measure_index(record_count),
    }
}

fn measure_rounds(arguments: &RoundArguments) -> Result<()> {
    let cases = CASES
        .iter()
        .filter(|(name, _)| name.contains(&arguments.filter));
    let mut rows: Vec<_> = cases.map(|case| (case, Vec::new(), Vec::new())).collect();
    for seed in (arguments.first_seed..).take(arguments.seed_count as usize) {
        let workload = Workload::generate(seed, arguments.record_count);
        for ((name, shape), lumen_costs, negentropy_costs) in &mut rows {
            let sides = workload.create_sides(*shape);
            lumen_costs
                .push(run_lumen(&sides, seed).with_context(|| format!("{name}, seed {seed}"))?);
            if !arguments.skip_negentropy {
                negentropy_costs.push(run_negentropy(&sides)?);
            }
        }
    }
    println!(
        "| Case | Differences | Bytes | Per difference (max) | Round trips (max) | CPU ms (max) | Fallbacks | Negentropy bytes | Round trips | CPU ms | Byte ratio | Without requests | Same initiator |"
    );
    println!("|---{}|", "|--:".repeat(12));
    for ((name, _), lumen_costs, negentropy_costs) in &rows {
        print_row(name, lumen_costs, negentropy_costs);
    }
    Ok(())
}

fn compute_mean_and_max(costs: &[Cost], get_value: fn(&Cost) -> f64) -> (f64, f64) {
    let values = costs.iter().map(get_value);
    (
        values.clone().sum::<f64>() / costs.len() as f64,
        values.fold(0.0, f64::max),
    )
}

fn print_row(name: &str, costs: &[Cost], negentropy_costs: &[[Cost; 2]]) {
    let format_column = |get_value| {
        let (mean, max) = compute_mean_and_max(costs, get_value);
        if mean.is_finite() {
            format!("{mean:.1} ({max:.1})")
        } else {
            "-".to_owned()
        }
    };
    let byte_count = compute_mean_and_max(costs, |cost| cost.byte_count as f64).0;
    print!(
        "| {name} | {:.0} | {byte_count:.0} | {} | {} | {} | {} |",
        compute_mean_and_max(costs, |cost| cost.difference_count as f64).0,
        format_column(|cost| cost.byte_count as f64 / cost.difference_count as f64),
        format_column(Cost::round_trips),
        format_column(Cost::milliseconds),
        costs.iter().map(|cost| cost.fallback_count).sum::<usize>(),
    );
    if !negentropy_costs.is_empty() {
        let (same_initiator_costs, cheaper_costs): (Vec<_>, Vec<_>) = negentropy_costs
            .iter()
            .map(|&[first, second]| (first, min_by_key(first, second, |cost| cost.byte_count)))
            .unzip();
        let compute_mean = |get_value| compute_mean_and_max(&cheaper_costs, get_value).0;
        let negentropy_bytes = compute_mean(|cost| cost.byte_count as f64);
        print!(
            " {negentropy_bytes:.0} | {:.1} | {:.0} | {:.1} | {:.1} | {:.0} |",
            compute_mean(Cost::round_trips),
            compute_mean(Cost::milliseconds),
            negentropy_bytes / byte_count,
            (negentropy_bytes - compute_mean(|cost| cost.request_byte_count as f64)) / byte_count,
            compute_mean_and_max(&same_initiator_costs, |cost| cost.byte_count as f64).0
                / byte_count,
        );
    }
    println!();
}
