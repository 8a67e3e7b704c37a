//! Network namespaces that have no link to this machine's interfaces and end with the process.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub struct Namespace(File);

impl Namespace {
    /// Moves the calling thread, and the threads and processes that it starts later, into a new
    /// namespace. Call [`acquire_root`] first.
    pub fn enter_new() -> anyhow::Result<Self> {
        // SAFETY: only `UnshareFlags::FILES` can invalidate the file descriptors of other threads.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
            .context("cannot create a network namespace; --unshaped needs none")?;
        run_script("ip link set lo up")?;
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    /// Creates a namespace without moving the calling thread.
    pub fn create() -> anyhow::Result<Self> {
        run_on_new_thread(Self::enter_new)
    }

    /// The namespace of the process `pid`.
    pub fn from_pid(pid: i32) -> anyhow::Result<Self> {
        Ok(Self(File::open(format!("/proc/{pid}/ns/net"))?))
    }

    /// The path by which other processes open this namespace.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// The sockets, devices and processes that `job` creates belong to this namespace.
    pub fn run_job<T: Send>(
        &self,
        job: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        run_on_new_thread(|| {
            move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?;
            job()
        })
    }
}

fn run_on_new_thread<T: Send>(job: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(job).join())
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

/// Unless the user is root, executes this program again as the root of a user namespace.
pub fn acquire_root() -> anyhow::Result<()> {
    if rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let error = Command::new("unshare")
        .arg("--map-root-user")
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .exec();
    Err(error).context("cannot run unshare; install util-linux")
}

/// Runs shell commands in the namespace of the calling thread.
pub fn run_script(script: &str) -> anyhow::Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output()?;
    ensure!(
        output.status.success(),
        "the emulated network needs iproute2 and nftables, and this script failed:\n{script}\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
