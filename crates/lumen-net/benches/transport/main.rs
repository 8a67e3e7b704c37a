//! Benchmarks of the transport and the relay, without the peer above them.

mod link;
mod peer;
mod relay_load;
mod transfer;

use clap::{Parser, Subcommand};

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// Passed by `cargo bench`
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Time a download over new connections through emulated links
    Transfer(transfer::Arguments),
    /// Load a relay on 127.0.0.1 with relay-only peers and report its CPU time and memory
    RelayLoad(relay_load::Arguments),
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    match CommandLine::parse().command {
        Command::Transfer(arguments) => transfer::run_benchmark(arguments).await,
        Command::RelayLoad(arguments) => relay_load::run_benchmark(arguments).await,
    }
}
