//! Benchmarks, the load generator and the fault runner, which drive real `lumen` processes.

mod archive;
mod catch_up;
mod check;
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
enum BenchCommand {
    /// Run peers under load and faults on this host, and check their history
    Faults(fault_runner::FaultsArguments),
    /// Run one machine's peers, load and churn, and record their history
    Machine(Box<machine::MachineArguments>),
    /// List the archive that `machine --archive-records` stores: ID, author, timestamp_us and payload
    Archive(archive::GenerationArguments),
    /// Write the summary of a machine that did not finish its run
    Summarize(summary::SummaryArguments),
    /// Check the summaries of all machines against every promise, and report measurements
    Check(check::CheckArguments),
    /// Time a returning peer's catch-up and check every record
    CatchUp(catch_up::CatchUpArguments),
    /// Time import and export on a local cluster and check every row
    ImportExport(import_export::ImportExportArguments),
    /// Check and measure exports by author, by filter and with a cursor on the network of `machine`
    Queries(queries::QueriesArguments),
    /// Serve the traffic and file reads of one machine's peers to `queries`
    Counters(queries::counters::CountersArguments),
    /// Measure the cost and latency of single writes and reads, also under overload
    Requests(requests::RequestsArguments),
    /// Time a loop that only decompresses, hashes, verifies and appends records
    Roofline(roofline::RooflineArguments),
}

fn main() -> anyhow::Result<()> {
    match BenchCommand::parse() {
        BenchCommand::Faults(arguments) => fault_runner::run_command(arguments),
        BenchCommand::Machine(arguments) => machine::run_command(*arguments),
        BenchCommand::Archive(arguments) => archive::run_command(arguments),
        BenchCommand::Summarize(arguments) => summary::run_command(arguments),
        BenchCommand::Check(arguments) => check::run_command(arguments),
        BenchCommand::CatchUp(arguments) => catch_up::run_command(arguments),
        BenchCommand::ImportExport(arguments) => import_export::run_command(arguments),
        BenchCommand::Queries(arguments) => queries::run_command(arguments),
        BenchCommand::Counters(arguments) => queries::counters::run_command(arguments),
        BenchCommand::Requests(arguments) => requests::run_command(arguments),
        BenchCommand::Roofline(arguments) => roofline::run_command(arguments),
    }
}

/// The `lumen` binary beside this one.
fn get_default_binary() -> PathBuf {
    std::env::current_exe()
        .unwrap_or_default()
        .with_file_name("lumen")
}
