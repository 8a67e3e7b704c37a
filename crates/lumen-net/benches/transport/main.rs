//! Benchmarks of the transport, without the peer above them.

mod link;
mod peer;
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
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    match CommandLine::parse().command {
        Command::Transfer(arguments) => transfer::run_benchmark(arguments).await,
    }
}
