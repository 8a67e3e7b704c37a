//! Benchmarks, the load generator and the fault runner, which drive real `lumen` processes.

mod archive;
mod catch_up;
mod check;
mod codec;
mod fault_runner;
mod history;
mod import_export;
mod machine;
mod network;
mod plan;
mod process_usage;
mod queries;
mod requests;
mod roofline;
mod statistics;
mod summary;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run peers under load and faults on this host, and check their history
    Faults(fault_runner::Arguments),
    /// Run one machine's peers, load and churn, and record their history
    Machine(Box<machine::Arguments>),
    /// List the archive that `machine --archive-records` stores: ID, author, timestamp_us and payload
    Archive(archive::Arguments),
    /// Write the summary of a machine that did not finish its run
    Summarize(summary::Arguments),
    /// Check the summaries of all machines against every promise, and report measurements
    Check(check::Arguments),
    /// Time a returning peer's catch-up and check every record
    CatchUp(catch_up::Arguments),
    /// Time catch-up, start-up and a round in agreement for two peers with large stores
    Pair(catch_up::pair::Arguments),
    /// Time import and export on a local cluster and check every row
    ImportExport(import_export::Arguments),
    /// Check and measure exports by author, by filter and with a cursor on the network of `machine`
    Queries(queries::Arguments),
    /// Serve the traffic and file reads of one machine's peers to `queries`
    Counters(queries::counters::Arguments),
    /// Measure the cost and latency of single writes and reads, also under overload
    Requests(requests::Arguments),
    /// Time a loop that only decompresses, hashes, verifies and appends records
    Roofline(roofline::Arguments),
    /// Measure the bytes and the CPU time of a record in a batch
    Codec(codec::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Faults(arguments) => fault_runner::run_command(arguments),
        Command::Machine(arguments) => machine::run_command(*arguments),
        Command::Archive(arguments) => archive::run_command(arguments),
        Command::Summarize(arguments) => summary::run_command(arguments),
        Command::Check(arguments) => check::run_command(arguments),
        Command::CatchUp(arguments) => catch_up::run_command(arguments),
        Command::Pair(arguments) => catch_up::pair::run_command(arguments),
        Command::ImportExport(arguments) => import_export::run_command(arguments),
        Command::Queries(arguments) => queries::run_command(arguments),
        Command::Counters(arguments) => queries::counters::run_command(arguments),
        Command::Requests(arguments) => requests::run_command(arguments),
        Command::Codec(arguments) => codec::run_command(arguments),
        Command::Roofline(arguments) => roofline::run_command(arguments),
    }
}

/// The `lumen` binary beside this one.
fn get_default_binary() -> PathBuf {
    std::env::current_exe()
        .unwrap_or_default()
        .with_file_name("lumen")
}
