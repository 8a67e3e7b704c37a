//! Benchmarks, the load generator and the fault runner, which drive real `lumen` processes.

mod catch_up;
mod link_shaper;
mod process_usage;
mod roofline;
mod statistics;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Time a returning peer's catch-up and check every record
    CatchUp(catch_up::Arguments),
    /// Time a loop that only decompresses, hashes, verifies and appends records
    Roofline(roofline::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::CatchUp(arguments) => catch_up::run_command(arguments),
        Command::Roofline(arguments) => roofline::run_command(arguments),
    }
}

/// The `lumen` binary beside this one.
fn get_default_binary() -> PathBuf {
    std::env::current_exe()
        .unwrap_or_default()
        .with_file_name("lumen")
}
