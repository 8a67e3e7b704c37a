//! An entry in the user's `Run` key. A Windows service would need an administrator.

use std::io;
use std::path::Path;
use std::process::{Command, Stdio};

use auto_launch::{AutoLaunch, WindowsEnableMode};

use super::{Signal, detach_command, send_signal};
use crate::data_directory::read_pid;

const ENTRY_NAME: &str = "lumen";
/// The limit on the command line of an entry.
const MAX_COMMAND_LENGTH: usize = 260;

/// Replaces any installed entry, and starts the peer unless it runs.
pub(crate) fn install_service(binary: &str, data_directory: &str) -> anyhow::Result<()> {
    let arguments = ["service", "launch", "--data-dir", data_directory];
    let command_line = format!("\"{binary}\" \"{}\"", arguments.join(" "));
    anyhow::ensure!(
        command_line.encode_utf16().count() < MAX_COMMAND_LENGTH,
        "the command {command_line} exceeds {MAX_COMMAND_LENGTH} characters: choose shorter paths"
    );
    AutoLaunch::new(
        ENTRY_NAME,
        binary,
        WindowsEnableMode::CurrentUser,
        &arguments,
    )
    .enable()?;
    if read_pid(data_directory.as_ref())?.is_none() {
        let mut command = Command::new(binary);
        detach_command(command.args(arguments).stdout(Stdio::null()));
        let output = command.output()?;
        anyhow::ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    Ok(())
}

/// Removes the entry, and stops the peer in `data_directory`.
pub(crate) fn uninstall_service(data_directory: &Path) -> anyhow::Result<()> {
    AutoLaunch::new(ENTRY_NAME, "", WindowsEnableMode::CurrentUser, &[""; 0]).disable()?;
    if let Some(pid) = read_pid(data_directory)? {
        send_signal(pid, Signal::TERM)?;
    }
    Ok(())
}

/// Starts `command` without a console, so that the window of this process closes.
pub(crate) fn launch_service_process(command: &mut Command) -> io::Result<()> {
    detach_command(command);
    command.spawn().map(drop)
}
