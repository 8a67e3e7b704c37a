//! Linux and macOS.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tokio::signal::unix::{SignalKind, signal};

use super::TemporaryPath;

/// Installs handlers for SIGINT and SIGTERM now, and returns a future that ends at the first signal.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()> + Send> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Fails with `NotFound` if the process has ended.
pub fn send_signal(pid: u32, signal: Signal) -> io::Result<()> {
    let pid = (pid.try_into().ok().and_then(Pid::from_raw)).ok_or(io::ErrorKind::InvalidInput)?;
    match kill_process(pid, signal) {
        Err(rustix::io::Errno::SRCH) => Err(io::ErrorKind::NotFound.into()),
        result => Ok(result?),
    }
}

/// Keeps the Ctrl-C of this terminal from the process of `command`.
pub(crate) fn detach_command(command: &mut Command) {
    command.process_group(0);
}

/// Replaces this process by `command`, because other users can read the arguments of a process.
pub(crate) fn hide_arguments(command: &mut Command) -> io::Result<()> {
    Err(command.exec())
}

pub(crate) fn get_descriptor_limit() -> u64 {
    rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX)
}

/// Creates a file without a name.
#[cfg(target_os = "linux")]
pub(crate) fn create_reopenable_file() -> io::Result<(File, TemporaryPath)> {
    use std::os::fd::AsRawFd;

    let guard = tempfile::tempfile()?;
    let path = format!("/dev/fd/{}", guard.as_raw_fd());
    Ok((
        guard.try_clone()?,
        TemporaryPath {
            path: path.into(),
            _guard: Box::new(guard),
        },
    ))
}

/// Creates a temporary file. On macOS, the files that are opened through `/dev/fd` share one offset.
#[cfg(not(target_os = "linux"))]
pub(crate) fn create_reopenable_file() -> io::Result<(File, TemporaryPath)> {
    let (file, guard) = tempfile::NamedTempFile::new()?.into_parts();
    Ok((
        file,
        TemporaryPath {
            path: guard.to_path_buf(),
            _guard: Box::new(guard),
        },
    ))
}
