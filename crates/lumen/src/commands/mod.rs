//! The command line. Each command has its own module, with its `Arguments` and `run_command`.

mod cluster;
mod completions;
mod context;
mod coverage;
mod datasets;
mod demo;
mod export;
mod format;
mod get;
mod import;
mod imports;
mod input;
mod invite;
mod key;
mod leave;
mod open;
mod pause;
mod peers;
mod put;
mod recover;
mod relay;
mod run;
mod scrub;
mod service;
mod status;
mod sync;
mod terminal;
mod withdraw;

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Context as _;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use lumen_net::{WIRE_REVISION, WIRE_VERSION};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use self::context::{Context, Outcome};
use crate::client::ClientError;
use crate::runtime::{build_runtime, get_core_count, limit_allocator_arenas};

const DEFAULT_LOG_FILTER: &str = "error,lumen=info";
/// Further lines are dropped while stderr blocks.
const MAX_BUFFERED_LOG_LINES: usize = 4096;

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let release = env!("CARGO_PKG_VERSION");
    format!("{release} (wire version {WIRE_VERSION}, revision {WIRE_REVISION})")
});

/// A peer-to-peer store for signed field observations.
#[derive(Parser)]
#[command(name = "lumen", version = VERSION.as_str())]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
enum Command {
    /// Run a peer in the foreground
    // A cluster appends its user's options to its own.
    #[command(args_override_self = true)]
    Run(run::Arguments),
    /// Start the peer at each login
    #[command(subcommand)]
    Service(service::ServiceArguments),
    /// Serve as a relay for peers behind NAT
    Relay(relay::RelayArguments),
    /// Print a ticket with which another peer can join
    Invite,
    /// Sign and save one payload, and print the record's ID
    Put(put::PutArguments),
    /// Print the payload of a record
    Get(get::GetArguments),
    /// Save each row of a file as a record
    Import(Box<import::ImportArguments>),
    /// Withdraw your records, or a whole dataset, from the network
    Withdraw(withdraw::WithdrawArguments),
    /// List the recent and the unfinished imports
    Imports(imports::ImportsArguments),
    /// List the datasets, with the options that their next imports reuse
    Datasets,
    /// Write the network's records as a table, a standard format or a backup
    Export(export::ExportArguments),
    /// Show this peer's state and problems
    Status(status::StatusArguments),
    /// Open this peer's web page in a browser
    Open(open::OpenArguments),
    /// List this peer's online neighbors
    Peers,
    /// Count the replicas and check the quorums around the whole ring
    Coverage,
    /// Run a sync round now and show its cost
    Sync(sync::SyncArguments),
    /// Verify the store and fetch damaged records again
    Scrub,
    /// Restart every range whose voters are gone for good; records that only they have count as absent
    Recover(recover::RecoverArguments),
    /// Stop all network traffic
    Pause,
    /// Resume network traffic and catch up
    Resume,
    /// Hand off every record and exit
    Leave(leave::LeaveArguments),
    /// Back up or restore the author key
    #[command(subcommand)]
    Key(key::KeyArguments),
    /// Run a network of peer processes on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterArguments),
    /// Show a peer catching up after a week offline, on a temporary local cluster
    Demo(demo::DemoArguments),
    /// Print a shell completion script
    Completions(completions::CompletionsArguments),
}

impl Command {
    /// Whether the command itself creates files in the data directory.
    #[cfg(unix)]
    fn writes_to_data_directory(&self) -> bool {
        matches!(
            self,
            Self::Run(_)
                | Self::Service(_)
                | Self::Import(_)
                | Self::Withdraw(_)
                | Self::Open(_)
                | Self::Key(key::KeyArguments::Import { .. })
        )
    }

    async fn dispatch(self, context: &Context) -> anyhow::Result<Outcome> {
        match self {
            Self::Run(arguments) => run::run_command(context, arguments).await,
            Self::Service(arguments) => service::run_command(context, arguments),
            Self::Relay(arguments) => relay::run_command(context, arguments).await,
            Self::Invite => invite::run_command(context).await,
            Self::Put(arguments) => put::run_command(context, arguments).await,
            Self::Get(arguments) => get::run_command(context, arguments).await,
            Self::Import(arguments) => import::run_command(context, *arguments).await,
            Self::Withdraw(arguments) => withdraw::run_command(context, arguments).await,
            Self::Imports(arguments) => imports::run_command(context, arguments).await,
            Self::Datasets => datasets::run_command(context).await,
            Self::Export(arguments) => export::run_command(context, arguments).await,
            Self::Status(arguments) => status::run_command(context, arguments).await,
            Self::Open(arguments) => open::run_command(context, arguments).await,
            Self::Peers => peers::run_command(context).await,
            Self::Coverage => coverage::run_command(context).await,
            Self::Sync(arguments) => sync::run_command(context, arguments).await,
            Self::Scrub => scrub::run_command(context).await,
            Self::Recover(arguments) => recover::run_command(context, arguments).await,
            Self::Pause => pause::run_command(context, true).await,
            Self::Resume => pause::run_command(context, false).await,
            Self::Leave(arguments) => leave::run_command(context, arguments).await,
            Self::Key(arguments) => key::run_command(context, arguments),
            Self::Cluster(arguments) => cluster::run_command(context, arguments).await,
            Self::Demo(arguments) => demo::run_command(context, arguments).await,
            Self::Completions(arguments) => {
                completions::run_command(arguments, CommandLine::command())
            }
        }
    }
}

/// Parses the arguments of this process and runs the command.
pub fn run_command_line() -> ExitCode {
    let command_line = parse_command_line().unwrap_or_else(|error| error.exit());
    let outcome = execute_command(command_line).unwrap_or_else(|error| report_error(&error));
    ExitCode::from(outcome as u8)
}

fn parse_command_line() -> Result<CommandLine, clap::Error> {
    let matches = CommandLine::command().try_get_matches()?;
    let mut command_line = CommandLine::from_arg_matches(&matches)?;
    if let (Command::Run(arguments), Some((_, matches))) =
        (&mut command_line.command, matches.subcommand())
    {
        arguments.resolve_network_choice(matches)?;
    }
    Ok(command_line)
}

fn execute_command(mut command_line: CommandLine) -> anyhow::Result<Outcome> {
    exit_on_panic();
    let _log_flush_guard = initialize_logging(matches!(command_line.command, Command::Run(_)))?;
    // Log files, API connections and cluster peers each take descriptors.
    rlimit::increase_nofile_limit(u64::MAX)?;
    #[cfg(unix)]
    if command_line.command.writes_to_data_directory() {
        crate::data_directory::check_directory_owner(&command_line.context.get_data_directory()?)?;
    }
    let mut core_count = get_core_count();
    if let Command::Run(arguments) = &mut command_line.command {
        arguments.move_secrets_to_environment()?;
        let directory = command_line.context.get_data_directory()?;
        *arguments = std::mem::take(arguments).merge_config_file(&directory)?;
        core_count = arguments.get_core_count();
        limit_allocator_arenas();
    }
    let runtime = build_runtime(core_count)?;
    let result = runtime.block_on(command_line.command.dispatch(&command_line.context));
    runtime.shutdown_background();
    result
}

/// A peer that lost one of its tasks would look healthy while it no longer does its work.
fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(Outcome::Failure as i32);
    }));
}

/// With `is_buffered`, a thread writes the log, so that a stalled disk or pipe blocks no task.
fn initialize_logging(is_buffered: bool) -> anyhow::Result<Option<WorkerGuard>> {
    let (writer, guard) = if is_buffered {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LOG_LINES);
        let (writer, guard) = builder.finish(std::io::stderr());
        (BoxMakeWriter::new(writer), Some(guard))
    } else {
        (BoxMakeWriter::new(std::io::stderr), None)
    };
    let filter = std::env::var("LUMEN_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let filter: Targets = filter.parse().context("invalid LUMEN_LOG")?;
    let output = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .log_internal_errors(false)
        // The console of Windows 10 prints escape sequences unless a program enables them.
        .with_ansi(cfg!(unix) && std::io::stderr().is_terminal());
    tracing_subscriber::registry()
        .with(filter)
        .with(output)
        .try_init()?;
    Ok(guard)
}

fn report_error(error: &anyhow::Error) -> Outcome {
    let io_error_kind = error.downcast_ref().map(std::io::Error::kind);
    // A reader such as `head` closes the pipe on purpose.
    if io_error_kind != Some(std::io::ErrorKind::BrokenPipe) {
        eprintln!("error: {error:#}");
    }
    match error.downcast_ref().and_then(ClientError::code) {
        Some("not_found" | "withdrawn") => Outcome::NotFound,
        Some("unavailable" | "overloaded") => Outcome::Incomplete,
        _ => Outcome::Failure,
    }
}

#[cfg(test)]
mod tests {
    use clap::error::ErrorKind;

    use super::*;

    fn get_error_kind(arguments: &str) -> Option<ErrorKind> {
        let result = CommandLine::try_parse_from(format!("lumen {arguments}").split(' '));
        result.err().map(|error| error.kind())
    }

    #[test]
    fn repeated_option_with_one_value_is_refused() {
        for arguments in [
            "export --author me --author me",
            "export --area 0,0,1,1 --area 2,2,3,3",
            "export --since 2020-01-01 --since 2024-01-01",
            "import a.csv --private-rows drop --private-rows drop",
            "import a.csv --last-line 5 --last-line 9",
            "put --timestamp 2020-01-01 --timestamp 2024-01-01",
        ] {
            assert_eq!(
                get_error_kind(arguments),
                Some(ErrorKind::ArgumentConflict),
                "{arguments}"
            );
        }
    }

    #[test]
    fn lists_global_options_and_peer_settings_may_be_repeated() {
        for arguments in [
            "export --species Ardea --species Dero",
            "import a.csv --drop-columns a --drop-columns b",
            "--data-dir a --data-dir b status --json --json",
            "run --cores 1 --cores 2",
        ] {
            assert_eq!(get_error_kind(arguments), None, "{arguments}");
        }
    }
}
