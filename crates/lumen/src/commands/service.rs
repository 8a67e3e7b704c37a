//! `lumen service`: starts the peer at each login.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context as _, ensure};
use serde::Serialize;

use super::context::{Context, Outcome};
use crate::data_directory::has_network;
use crate::platform;

#[derive(clap::Subcommand)]
pub(super) enum ServiceArguments {
    /// Start the peer now and at each login of this user, with the options in its config.toml
    Install,
    /// Stop the peer and no longer start it at login; its data stays
    Uninstall,
    /// For service managers that keep no log: run the peer with its log in DATA_DIR.log
    #[command(hide = true)]
    Launch,
}

#[derive(Serialize)]
struct ServiceState {
    is_installed: bool,
    data_directory: PathBuf,
}

pub(super) fn run_command(
    context: &Context,
    arguments: ServiceArguments,
) -> anyhow::Result<Outcome> {
    let directory = std::path::absolute(context.get_data_directory()?)?;
    let binary = std::env::current_exe()?;
    match arguments {
        ServiceArguments::Install => {
            ensure!(
                has_network(&directory)?,
                "{} holds no peer. Join once with `lumen run --join TICKET`, and stop it with Ctrl-C",
                directory.display()
            );
            platform::install_service(convert_to_text(&binary)?, convert_to_text(&directory)?)
                .context("cannot install the service")?
        }
        ServiceArguments::Uninstall => {
            platform::uninstall_service(&directory).context("cannot uninstall the service")?
        }
        ServiceArguments::Launch => {
            let log_file = fs_err::File::create(directory.with_added_extension("log"))?;
            let mut command = Command::new(binary);
            command.args(["run", "--data-dir"]).arg(&directory);
            (command.stdin(Stdio::null()).stdout(Stdio::null())).stderr(log_file.into_file());
            platform::launch_service_process(&mut command)?;
            return Ok(Outcome::Success);
        }
    }
    let state = ServiceState {
        is_installed: matches!(arguments, ServiceArguments::Install),
        data_directory: directory,
    };
    context.print_result(&state, |state| match state.is_installed {
        true => format!(
            "The peer in {} starts now and at each login. Check it with `lumen status`.",
            state.data_directory.display()
        ),
        false => "The peer no longer starts at login. Its data stays.".into(),
    })?;
    Ok(Outcome::Success)
}

/// A service's definition is text, with one setting per line.
fn convert_to_text(path: &Path) -> anyhow::Result<&str> {
    (path
        .to_str()
        .filter(|text| !text.contains(char::is_control)))
    .with_context(|| format!("the path {path:?} must be Unicode without control characters"))
}
