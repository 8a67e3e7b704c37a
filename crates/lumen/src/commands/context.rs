//! What every command receives and returns.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context as _;
use clap::Args;
use serde::Serialize;

use super::terminal;
use crate::client::Client;
use crate::platform::listen_for_termination;

/// How a command ended. The value is the exit code; the argument parser exits with 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Success = 0,
    Failure = 1,
    NotFound = 3,
    /// Pending, unavailable or incomplete: a later attempt may succeed.
    Incomplete = 4,
}

/// The options that every command takes.
#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub(super) struct Context {
    /// The peer's data directory [default: `lumen` in the platform's data directory]
    #[arg(
        long,
        global = true,
        env = "LUMEN_DATA_DIR",
        value_name = "DIR",
        overrides_with = "data_dir"
    )]
    pub(super) data_dir: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true, overrides_with = "json")]
    pub(super) json: bool,
}

impl Context {
    pub(super) fn get_data_directory(&self) -> anyhow::Result<PathBuf> {
        self.data_dir
            .clone()
            .or_else(|| Some(dirs::data_local_dir()?.join("lumen")))
            .context("the platform has no default data directory: pass --data-dir")
    }

    /// Creates a client of the peer that runs in the data directory.
    pub(super) fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::from_data_directory(&self.get_data_directory()?)?)
    }

    /// Prints `result` to stdout: as JSON under `--json`, otherwise as `format_text` renders it.
    pub(super) fn print_result<T: Serialize>(
        &self,
        result: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        let text = if self.json {
            serde_json::to_string(result)?
        } else {
            format_text(result)
        };
        Ok(writeln!(terminal::open_stdout(), "{text}")?)
    }
}

/// Drops `work` at SIGINT or SIGTERM, so that it removes the processes and files that it owns.
pub(super) async fn run_until_interrupted<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        () = listen_for_termination()? => anyhow::bail!("interrupted"),
        result = work => result,
    }
}
