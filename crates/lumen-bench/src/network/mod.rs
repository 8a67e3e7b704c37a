//! An emulated home network for real peer processes: each has a [`Host`] with its own NAT router and
//! a shaped link, whose bytes are counted outside the peer.

mod addresses;
mod host;
pub mod namespace;
mod shaper;
#[cfg(test)]
mod tests;
mod tunnel;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::Context;
pub use lumen_sim::HostKind;

pub use self::addresses::AddressPlan;
pub use self::host::Host;
use self::namespace::Namespace;
pub use self::shaper::ROUND_TRIP_TIME;
use self::shaper::Shaper;
pub use self::tunnel::Tunnel;

pub const MAX_RELAY_COUNT: usize = 4;
const RELAY_PORT: u16 = 7843;
const RELAY_BITS_PER_SECOND: f64 = 1e9;

#[derive(Clone, Copy, clap::Args)]
#[command(
    next_help_heading = "Network, by default 20% public, 65% port-restricted, 10% symmetric and 5% without UDP"
)]
pub struct NetworkArguments {
    /// Give every peer a public address, as a control
    #[arg(long = "all-public")]
    pub is_all_public: bool,
    /// Run this many `lumen relay` servers on 1 Gbit/s links, and give their URLs to the founder
    #[arg(long = "relays", default_value_t = 0,
        value_parser = clap::value_parser!(u8).range(..=MAX_RELAY_COUNT as i64))]
    pub relay_count: u8,
}

impl NetworkArguments {
    /// The kind that a host of `home_kind` has in this network.
    pub fn resolve_kind(&self, home_kind: HostKind) -> HostKind {
        if self.is_all_public {
            HostKind::Public
        } else {
            home_kind
        }
    }
}

pub struct ShapedNetwork {
    /// Has the other end of each host's API link.
    namespace: Namespace,
    plan: AddressPlan,
    shaper: Arc<Shaper>,
    relays: Vec<RelayProcess>,
}

impl ShapedNetwork {
    /// Moves the calling thread, and the threads that it starts later, to a namespace from which only
    /// the hosts' APIs are reachable. Call [`namespace::acquire_root`] first.
    pub fn start(plan: AddressPlan, tunnel: Option<Tunnel>) -> anyhow::Result<Self> {
        Ok(Self {
            namespace: Namespace::enter_new()?,
            plan,
            shaper: Shaper::start(plan, tunnel),
            relays: Vec::new(),
        })
    }

    /// Starts a network of at most `max_host_count` hosts and relays, all on this machine.
    pub fn start_on_one_machine(max_host_count: usize) -> anyhow::Result<Self> {
        namespace::acquire_root()?;
        Self::start(AddressPlan::new(0, 1, max_host_count)?, None)
    }

    /// Host indexes must be unique. Each `generation` has its own public address.
    pub fn add_host(
        &self,
        index: usize,
        kind: HostKind,
        generation: usize,
    ) -> anyhow::Result<Host> {
        Host::create(self, index, kind, generation)
    }

    /// Starts counting the payload that any host of this machine sends, if the packet is from or to
    /// one of `hosts`. A packet that is forwarded between two of them thus counts for both hops.
    pub fn start_capture(&self, hosts: &[&Host]) {
        let addresses = hosts.iter().map(|host| host.get_public_address());
        self.shaper.start_capture(addresses.collect());
    }

    /// Returns and resets that count.
    pub fn take_captured_bytes(&self) -> u64 {
        self.shaper.take_captured_bytes()
    }

    /// Starts a relay on a new host for each of `host_indexes`, with its key under `directory`.
    pub fn start_relays(
        &mut self,
        host_indexes: impl IntoIterator<Item = usize>,
        binary: &Path,
        directory: &Path,
    ) -> anyhow::Result<()> {
        for index in host_indexes {
            let host = self.add_host(index, HostKind::Public, 0)?;
            host.with_link(|link| {
                link.uplink.bits_per_second = RELAY_BITS_PER_SECOND;
                link.downlink.bits_per_second = RELAY_BITS_PER_SECOND;
            });
            let directory = directory.join(format!("relay-{index}"));
            self.relays
                .push(RelayProcess::start(host, binary, &directory)?);
        }
        Ok(())
    }

    /// The options of `lumen run` that name the relays.
    pub fn list_relay_options(&self) -> Vec<String> {
        let format_option = |relay: &RelayProcess| format!("--relay={}", relay.url);
        self.relays.iter().map(format_option).collect()
    }
}

/// A `lumen relay` process, which is killed when this is dropped or its thread ends.
struct RelayProcess {
    process: Child,
    url: String,
    _host: Host,
}

impl RelayProcess {
    fn start(host: Host, binary: &Path, directory: &Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let mut process = Command::new("setpriv")
            .arg("--pdeathsig=KILL")
            .args(host.get_command_prefix())
            .arg(binary)
            .args(["relay", "--data-dir"])
            .arg(directory)
            .arg(format!(
                "--listen={}:{RELAY_PORT}",
                host.get_public_address()
            ))
            .stdout(Stdio::piped())
            .stderr(std::fs::File::create(directory.with_extension("log"))?)
            .spawn()
            .context("cannot run setpriv; install util-linux")?;
        let output = BufReader::new(process.stdout.take().expect("stdout is piped"));
        let url = output
            .lines()
            .next()
            .context("the relay printed no URL")??;
        Ok(Self {
            process,
            url,
            _host: host,
        })
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
