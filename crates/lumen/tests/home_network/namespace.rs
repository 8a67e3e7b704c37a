//! Network namespaces that have no link to the host and end with the test process.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// A namespace, held by a process that exits at the end of its input.
pub struct Namespace(Child);

impl Namespace {
    pub fn create() -> Result<Self> {
        let mut holder = Command::new("unshare")
            .args(["--net", "sh", "-ec", "ip link set lo up; echo; exec cat"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot run unshare")?;
        let mut output = holder.stdout.take().expect("stdout is piped");
        let namespace = Self(holder);
        output
            .read_exact(&mut [0])
            .context("cannot create a network namespace")?;
        Ok(namespace)
    }

    /// Whether this machine can run the NAT tests. If not, prints the reason.
    pub fn check_support() -> bool {
        let script = "ip link add type bridge; ip link add type veth; setpriv --version
            nft 'add table ip nat; add chain ip nat probe; add rule ip nat probe masquerade'";
        let Err(error) = Self::create().and_then(|namespace| namespace.run_script(script)) else {
            return true;
        };
        // Unlike `eprintln!`, this is not captured by the test harness.
        let notice = format!(
            "SKIPPED: a NAT test needs root, iproute2, util-linux and nftables: {error:#}\n"
        );
        std::io::stderr().write_all(notice.as_bytes()).ok();
        false
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// The words that run a command in this namespace.
    pub fn get_command_prefix(&self) -> [String; 2] {
        [
            "nsenter".into(),
            format!("--net=/proc/{}/ns/net", self.pid()),
        ]
    }

    pub fn run_script(&self, script: &str) -> Result<()> {
        let [program, argument] = self.get_command_prefix();
        let output = Command::new(program)
            .args([&argument, "sh", "-ec", script])
            .output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    /// Moves the calling thread, and the processes that it starts, into this namespace.
    pub fn attach_current_thread(&self) -> Result<()> {
        let file = File::open(format!("/proc/{}/ns/net", self.pid()))?;
        Ok(move_into_link_name_space(
            file.as_fd(),
            Some(LinkNameSpaceType::Network),
        )?)
    }

    /// The bytes that `interface` has received and sent, Ethernet and IP headers included.
    pub fn read_interface_bytes(&self, interface: &str) -> Result<u64> {
        let table = std::fs::read_to_string(format!("/proc/{}/net/dev", self.pid()))?;
        let row = table
            .lines()
            .find_map(|line| line.trim().strip_prefix(interface)?.strip_prefix(':'));
        let columns: Vec<_> = row
            .context("unknown interface")?
            .split_whitespace()
            .collect();
        Ok(columns[0].parse::<u64>()? + columns[8].parse::<u64>()?)
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
