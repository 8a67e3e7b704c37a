//! Windows 10 or later.

use std::fs::File;
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{AsRawHandle, HandleOrNull, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::process::Command;

use tokio::net::windows::named_pipe::ServerOptions;
use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close};
use windows_sys::Win32::Foundation::{HANDLE_FLAG_INHERIT, SetHandleInformation};
use windows_sys::Win32::Storage::FileSystem::FILE_FLAG_DELETE_ON_CLOSE;
use windows_sys::Win32::System::Power::{GetSystemPowerStatus, SYSTEM_POWER_STATUS};
use windows_sys::Win32::System::Threading::{
    DETACHED_PROCESS, GetCurrentThread, OpenProcess, PROCESS_TERMINATE, SetThreadPriority,
    THREAD_MODE_BACKGROUND_BEGIN, TerminateProcess,
};

use super::TemporaryPath;

/// The counterparts of two Unix signals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// Requests a shutdown.
    TERM,
    /// Ends the process at once.
    KILL,
}

/// A connection to this pipe is [`Signal::TERM`], because console events do not reach a detached process.
/// By default, only the same user and administrators can open a pipe for writing.
fn format_pipe_name(pid: u32) -> String {
    format!(r"\\.\pipe\lumen-termination-{pid}")
}

/// Installs handlers for Ctrl-C, Ctrl-Break, the closing of the console and [`Signal::TERM`] now, and
/// returns a future that ends at the first of them.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()> + Send> {
    let (mut interrupt, mut quit, mut close) = (ctrl_c()?, ctrl_break()?, ctrl_close()?);
    let pipe_name = format_pipe_name(std::process::id());
    let pipe = (ServerOptions::new().access_outbound(false)).create(pipe_name)?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = quit.recv() => {}
            _ = close.recv() => {}
            _ = pipe.connect() => {}
        }
    })
}

/// Fails with `NotFound` if the process has ended, or if it is not listening for [`Signal::TERM`].
pub fn send_signal(pid: u32, signal: Signal) -> io::Result<()> {
    if signal == Signal::TERM {
        return (File::options().write(true).open(format_pipe_name(pid))).map(drop);
    }
    // SAFETY: `OpenProcess` returns null or a handle that has no other owner.
    let process = unsafe { HandleOrNull::from_raw_handle(OpenProcess(PROCESS_TERMINATE, 0, pid)) };
    let process = OwnedHandle::try_from(process).map_err(|_| match io::Error::last_os_error() {
        error if error.kind() == io::ErrorKind::InvalidInput => io::ErrorKind::NotFound.into(),
        error => error,
    })?;
    // SAFETY: the handle is open. With the right to terminate, only a process that is ending refuses.
    unsafe { TerminateProcess(process.as_raw_handle(), 1) };
    Ok(())
}

/// Keeps the Ctrl-C of this console from the process of `command`.
pub(crate) fn detach_command(command: &mut Command) {
    command.creation_flags(DETACHED_PROCESS);
    // A child inherits these beside its own streams, so a reader of this process's output would wait for it.
    for handle in [io::stdout().as_raw_handle(), io::stderr().as_raw_handle()] {
        // SAFETY: the call fails without an effect if the stream is absent.
        unsafe { SetHandleInformation(handle, HANDLE_FLAG_INHERIT, 0) };
    }
}

/// Does nothing, because only administrators can read the arguments of another user's process.
pub(crate) fn hide_arguments(_command: &mut Command) -> io::Result<()> {
    Ok(())
}

/// The number of handles that a process can have.
pub(crate) fn get_descriptor_limit() -> u64 {
    1 << 24
}

/// Creates a file that is deleted when its last handle is closed, even if this process is killed.
pub(crate) fn create_reopenable_file() -> io::Result<(File, TemporaryPath)> {
    let mut options = File::options();
    (options.write(true).create_new(true)).custom_flags(FILE_FLAG_DELETE_ON_CLOSE);
    let guard = tempfile::Builder::new().make(|path| options.open(path))?;
    Ok((
        guard.as_file().try_clone()?,
        TemporaryPath {
            path: guard.path().into(),
            _guard: Box::new(guard),
        },
    ))
}

/// Lowers the CPU, I/O and memory priority of the calling thread.
pub(crate) fn lower_thread_priority() -> io::Result<()> {
    // SAFETY: the handle of the current thread is always valid.
    match unsafe { SetThreadPriority(GetCurrentThread(), THREAD_MODE_BACKGROUND_BEGIN) } {
        0 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// Whether the machine draws its power from a battery.
pub(crate) fn is_on_battery() -> bool {
    let mut status = SYSTEM_POWER_STATUS::default();
    // SAFETY: `status` is writable. Its line status is 0 if offline, 1 if online and 255 if unknown.
    unsafe { GetSystemPowerStatus(&mut status) != 0 && status.ACLineStatus == 0 }
}
