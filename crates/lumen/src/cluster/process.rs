//! One peer as a child process.

use std::ffi::OsString;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use lumen_core::ChunkState;
use lumen_peer::PeerStatus;
use lumen_store::platform::create_private_directory;

use super::polling::poll_until;
use crate::client::{Client, ClientError};
use crate::data_directory::Marker;
use crate::platform::{Signal, detach_command, send_signal};

/// How long a process may take to serve its API, or to exit after SIGTERM.
pub(crate) const PROCESS_TIMEOUT: Duration = Duration::from_secs(120);
/// The number of log lines that an error quotes.
const LOG_TAIL_LINE_COUNT: usize = 20;

/// How to start a peer process. Changes take effect at its next start.
#[derive(Clone, Debug)]
pub struct PeerSpec {
    /// The `lumen` binary.
    pub binary: PathBuf,
    /// A command such as `taskset -c 0-3` that runs the binary. It must `exec`, not fork.
    pub command_prefix: Vec<OsString>,
    /// The value of `--data-dir`.
    pub data_directory: PathBuf,
    /// The value of `--listen`.
    pub listen_address: SocketAddr,
    /// The value of `--api`.
    pub api_address: SocketAddr,
    /// The value of `--machine-id`.
    pub machine_id: String,
    /// The value of `--join`.
    pub ticket: Option<String>,
    /// Founds a network with this replication parameter, unless `ticket` is set.
    pub new_network_replication: Option<u8>,
    /// Further arguments of `lumen run`.
    pub extra_arguments: Vec<String>,
    /// Whether the peer may outlive this process. Otherwise it exits even if this one is killed.
    pub is_detached: bool,
}

impl PeerSpec {
    /// A peer on free loopback ports, in the network that its data directory records.
    pub fn new(
        binary: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
        machine_id: &str,
    ) -> Self {
        let loopback = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        Self {
            binary: binary.into(),
            command_prefix: Vec::new(),
            data_directory: data_directory.into(),
            listen_address: loopback,
            api_address: loopback,
            machine_id: machine_id.into(),
            ticket: None,
            new_network_replication: None,
            extra_arguments: Vec::new(),
            is_detached: false,
        }
    }

    /// The file that receives the peer's stderr: the data directory's path plus `.log`.
    pub fn get_log_path(&self) -> PathBuf {
        self.data_directory.with_added_extension("log")
    }

    /// The last lines of the peer's log.
    pub fn read_log_tail(&self) -> String {
        let log = std::fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Whether `lumen run` would exit at once, because the peer has left the network.
    pub(super) fn has_left(&self) -> std::io::Result<bool> {
        Ok(Marker::Left.is_set(&self.data_directory)?
            && !self.extra_arguments.iter().any(|it| it == "--rejoin"))
    }

    fn build_command(&self) -> anyhow::Result<Command> {
        create_private_directory(&self.data_directory)?;
        let log_file = File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path())?;
        let mut words = self.command_prefix.clone();
        words.push(self.binary.clone().into());
        let mut command = Command::new(&words[0]);
        // The user's settings for their own peer, such as its ticket, must not reach this one.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"LUMEN_") && name != "LUMEN_LOG" {
                command.env_remove(name);
            }
        }
        command
            .args(&words[1..])
            .args(["run", "--data-dir"])
            .arg(&self.data_directory)
            .arg(format!("--listen={}", self.listen_address))
            .arg(format!("--api={}", self.api_address))
            .arg(format!("--machine-id={}", self.machine_id))
            .stdout(Stdio::null())
            .stderr(log_file);
        if let Some(ticket) = &self.ticket {
            // Other users can read the arguments of a process, but not its environment.
            command.env("LUMEN_JOIN", ticket);
        } else if let Some(replication) = self.new_network_replication {
            command.args(["--new-network", &format!("--replication={replication}")]);
        }
        if self.is_detached {
            detach_command(command.stdin(Stdio::null()));
        } else {
            command.stdin(Stdio::piped()).arg("--exit-on-stdin-close");
        }
        command.args(&self.extra_arguments);
        Ok(command)
    }
}

/// A peer process that can be stopped and started again. Dropping the handle kills the process.
pub struct PeerProcess {
    /// The settings of the next start.
    pub spec: PeerSpec,
    child: Option<Child>,
    client: Client,
}

impl PeerProcess {
    /// Starts the process and waits until it serves its API. A peer that has left stays stopped.
    pub async fn start(spec: PeerSpec) -> anyhow::Result<Self> {
        let client = Client::new(spec.api_address, "");
        let mut process = Self {
            spec,
            child: None,
            client,
        };
        if !process.spec.has_left()? {
            process.restart().await?;
        }
        Ok(process)
    }

    /// Kills the process if it runs, starts it again and waits until it serves its API.
    pub async fn restart(&mut self) -> anyhow::Result<()> {
        self.kill();
        let child = self.spec.build_command()?.spawn();
        self.child =
            Some(child.with_context(|| format!("cannot run {}", self.spec.binary.display()))?);
        let description = format!("{} to serve its API", self.spec.data_directory.display());
        self.client = poll_until(&description, PROCESS_TIMEOUT, || {
            std::future::ready(self.find_client())
        })
        .await?;
        Ok(())
    }

    fn find_client(&mut self) -> anyhow::Result<Option<Client>> {
        let directory = self.spec.data_directory.clone();
        if let Some(status) = self.poll_exit()? {
            bail!(
                "the peer in {} ended with {status}:\n{}",
                directory.display(),
                self.spec.read_log_tail()
            );
        }
        match Client::from_data_directory(&directory) {
            Err(ClientError::NotRunning(_)) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// A client of the latest start. With API port 0, each start has a new address.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The process ID; `None` once this handle has seen the process end.
    /// It cannot have been reused: the child is not yet reaped.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Whether the process was started and this handle has not seen it end.
    pub fn is_running(&self) -> bool {
        self.pid().is_some()
    }

    /// Sends SIGKILL and waits for the exit. Does nothing if the process has ended.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn terminate(&mut self) -> anyhow::Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.wait_for_exit(PROCESS_TIMEOUT).await
    }

    /// Freezes the process with SIGSTOP.
    #[cfg(unix)]
    pub fn suspend(&self) -> anyhow::Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Continues a suspended process.
    #[cfg(unix)]
    pub fn resume(&self) -> anyhow::Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Gives up the handle without killing a process that was started with `is_detached`.
    pub fn detach(mut self) {
        self.child = None;
    }

    /// Waits until the process ends by itself.
    pub async fn wait_for_exit(&mut self, timeout: Duration) -> anyhow::Result<ExitStatus> {
        poll_until("the peer to exit", timeout, || {
            std::future::ready(self.poll_exit())
        })
        .await
    }

    /// Returns the exit status if the process has ended since the last call.
    pub fn poll_exit(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        let status = self
            .child
            .as_mut()
            .context("the peer is not a running child process")?
            .try_wait()?;
        if status.is_some() {
            self.child = None;
        }
        Ok(status)
    }

    /// Waits until the peer's status satisfies `predicate`, and returns that status.
    pub async fn wait_for_status(
        &self,
        timeout: Duration,
        predicate: impl Fn(&PeerStatus) -> bool,
    ) -> anyhow::Result<PeerStatus> {
        let last_status = std::sync::Mutex::new(None);
        let result = poll_until("the expected status", timeout, || async {
            let status = self.client.get_status().await?;
            *last_status.lock().expect("no holder panics") = Some(status.clone());
            Ok(Some(status).filter(&predicate))
        });
        result.await.with_context(|| {
            format!(
                "the peer in {} last had the status {} and logged:\n{}",
                self.spec.data_directory.display(),
                serde_json::json!(last_status),
                self.spec.read_log_tail()
            )
        })
    }

    /// Waits until every chunk of the peer's slice is complete.
    pub async fn wait_until_complete(&self, timeout: Duration) -> anyhow::Result<PeerStatus> {
        self.wait_for_status(timeout, |status| status.state == ChunkState::Complete)
            .await
    }

    /// Sends `signal` to the running process.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        let pid = self.pid().context("the peer is not running")?;
        Ok(send_signal(pid, signal)?)
    }
}

impl Drop for PeerProcess {
    fn drop(&mut self) {
        self.kill();
    }
}
