//! Linux and macOS.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tokio::signal::unix::{SignalKind, signal};

use super::TemporaryPath;

/// Gives a thread a tenth of the CPU share of a normal one.
#[cfg(target_os = "linux")]
const BACKGROUND_NICE_INCREMENT: i32 = 10;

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

/// Creates a file without a name. On macOS, all files that are opened through its path share one offset,
/// so each reader must rewind.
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

/// Lowers the CPU and I/O priority of the calling thread for good. On Linux, the I/O priority follows the
/// nice value. The idle classes could starve the thread while it holds the allocator's or a file's lock.
pub(crate) fn lower_thread_priority() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::process::nice(BACKGROUND_NICE_INCREMENT).map(drop)?);
    #[cfg(target_os = "macos")]
    // SAFETY: the function takes no pointers.
    match unsafe { libc::pthread_set_qos_class_self_np(libc::qos_class_t::QOS_CLASS_UTILITY, 0) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

/// Blocks. Whether the machine draws its power from a battery.
#[cfg(target_os = "macos")]
pub(crate) fn is_on_battery() -> bool {
    // IOKit, which has the same answer, cannot be linked without Apple's SDK.
    let output = Command::new("/usr/bin/pmset").args(["-g", "ps"]).output();
    output.is_ok_and(|output| String::from_utf8_lossy(&output.stdout).contains("'Battery Power'"))
}

/// Blocks. Whether the machine draws its power from a battery.
#[cfg(target_os = "linux")]
pub(crate) fn is_on_battery() -> bool {
    has_discharging_battery("/sys/class/power_supply".as_ref())
}

/// The battery of a peripheral, such as a mouse, has the scope `Device`.
#[cfg(target_os = "linux")]
fn has_discharging_battery(directory: &std::path::Path) -> bool {
    let mut supplies = directory.read_dir().into_iter().flatten().flatten();
    supplies.any(|supply| {
        let has_value = |name, value| {
            std::fs::read_to_string(supply.path().join(name)).is_ok_and(|text| text.trim() == value)
        };
        has_value("type", "Battery")
            && !has_value("scope", "Device")
            && has_value("status", "Discharging")
    })
}

#[cfg(target_os = "linux")]
#[test]
fn only_a_discharging_system_battery_counts() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    assert!(!has_discharging_battery(&directory.path().join("absent")));
    for (name, attributes, is_expected) in [
        ("AC", &[("type", "Mains")][..], false),
        (
            "BAT0",
            &[("type", "Battery"), ("status", "Not charging")],
            false,
        ),
        (
            "mouse",
            &[
                ("type", "Battery"),
                ("status", "Discharging"),
                ("scope", "Device"),
            ],
            false,
        ),
        (
            "BAT1",
            &[("type", "Battery"), ("status", "Discharging")],
            true,
        ),
    ] {
        let supply = directory.path().join(name);
        std::fs::create_dir(&supply)?;
        for (attribute, value) in attributes {
            std::fs::write(supply.join(attribute), format!("{value}\n"))?;
        }
        assert_eq!(
            has_discharging_battery(directory.path()),
            is_expected,
            "{name}"
        );
    }
    Ok(())
}
