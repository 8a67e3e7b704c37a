//! A systemd user unit on Linux, and a launchd agent on macOS.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use service_manager::{
    LaunchdServiceManager, RestartPolicy, ServiceInstallCtx, ServiceLabel, ServiceManager,
    ServiceStartCtx, ServiceStopCtx, ServiceUninstallCtx, SystemdServiceManager,
};

const USES_LAUNCHD: bool = cfg!(target_os = "macos");
const RESTART_DELAY_SECONDS: u32 = 10;

fn create_manager() -> io::Result<(Box<dyn ServiceManager>, ServiceLabel)> {
    let (manager, label, name): (Box<dyn ServiceManager>, _, _) = match USES_LAUNCHD {
        true => (
            Box::new(LaunchdServiceManager::user()),
            "lumen.peer",
            "launchctl",
        ),
        false => (
            Box::new(SystemdServiceManager::user()),
            "lumen",
            "systemctl",
        ),
    };
    match manager.available()? {
        true => Ok((manager, label.parse()?)),
        false => Err(io::Error::other(format!("`{name}` is not on the PATH"))),
    }
}

/// `service_manager` writes the words of `ExecStart` unquoted.
fn quote_systemd_word(word: &str) -> String {
    let escaped = (word.replace('\\', r"\\").replace('"', "\\\"")).replace('%', "%%");
    format!("\"{escaped}\"")
}

/// Replaces any installed service, and starts the new one.
pub(crate) fn install_service(binary: &str, data_directory: &str) -> io::Result<()> {
    let (manager, label) = create_manager()?;
    let (program, command, data_directory) = match USES_LAUNCHD {
        true => (
            binary.into(),
            &["service", "launch"][..],
            data_directory.into(),
        ),
        // systemd expands variables only in the arguments.
        false => (
            quote_systemd_word(binary),
            &["run"][..],
            quote_systemd_word(data_directory).replace('$', "$$"),
        ),
    };
    let arguments = [command, &["--data-dir", &data_directory]].concat();
    // This fails if none is installed.
    manager
        .stop(ServiceStopCtx {
            label: label.clone(),
        })
        .ok();
    manager.install(ServiceInstallCtx {
        label: label.clone(),
        program: program.into(),
        args: arguments.into_iter().map(Into::into).collect(),
        contents: None,
        username: None,
        working_directory: None,
        environment: None,
        autostart: true,
        restart_policy: RestartPolicy::OnFailure {
            delay_secs: Some(RESTART_DELAY_SECONDS),
            max_retries: None,
            reset_after_secs: None,
        },
    })?;
    manager.start(ServiceStartCtx { label })
}

/// Stops and removes the service, whichever data directory it has.
pub(crate) fn uninstall_service(_data_directory: &Path) -> io::Result<()> {
    let (manager, label) = create_manager()?;
    // launchd refuses to stop a service that is not loaded.
    manager
        .stop(ServiceStopCtx {
            label: label.clone(),
        })
        .ok();
    manager.uninstall(ServiceUninstallCtx { label })
}

/// Replaces this process by `command`, which the service manager then supervises.
pub(crate) fn launch_service_process(command: &mut Command) -> io::Result<()> {
    Err(command.exec())
}
