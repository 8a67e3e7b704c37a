//! Homes with NAT routers around a public segment that holds the relays.
//!
//! ```text
//! peer 192.168.N.2 -- router 198.51.100.N -- bridge, relays and the test: 198.51.100.1
//!      10.0.N.2 ---------- HTTP API only ---- 10.0.N.1
//! ```

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use lumen::cluster::PeerSpec;
use tempfile::TempDir;

use crate::namespace::Namespace;
use crate::peers::BINARY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouterKind {
    /// Forwards every port to the peer, which makes it public.
    PortForwarding,
    /// Keeps source ports, which allows hole punching.
    PortPreserving,
    /// Picks a random source port for each destination.
    Symmetric,
    UdpBlocking,
}

pub struct Topology {
    public_segment: Namespace,
    directory: TempDir,
}

impl Topology {
    /// Moves the calling thread to the public segment. `None` if the test must be skipped.
    pub fn create() -> Result<Option<Self>> {
        if !Namespace::check_support() {
            return Ok(None);
        }
        let public_segment = Namespace::create()?;
        // Without a fixed MAC address, a new port can change it and invalidate the routers' ARP entries.
        public_segment.run_script(
            "ip link add public address 02:00:00:00:00:01 up type bridge
            ip address add 198.51.100.1/24 dev public",
        )?;
        public_segment.attach_current_thread()?;
        Ok(Some(Self {
            public_segment,
            directory: TempDir::new()?,
        }))
    }

    /// `number` is the N of the home's addresses, from 2.
    pub fn add_home(&self, number: u8, kind: RouterKind) -> Result<Home> {
        let (router, host) = (Namespace::create()?, Namespace::create()?);
        let (router_pid, host_pid) = (router.pid(), host.pid());
        self.public_segment.run_script(&format!(
            "ip link add home{number} up master public type veth peer name wan netns {router_pid}
            ip link add api{number} up type veth peer name api netns {host_pid}
            ip address add 10.0.{number}.1/24 dev api{number}"
        ))?;
        let (port_policy, forward_rule) = match kind {
            RouterKind::PortForwarding | RouterKind::PortPreserving => ("", "accept"),
            RouterKind::Symmetric => ("fully-random", "accept"),
            RouterKind::UdpBlocking => ("", "ip protocol udp drop"),
        };
        router.run_script(&format!(
            "ip link set wan up; ip address add 198.51.100.{number}/24 dev wan
            ip link add lan up type veth peer name lan netns {host_pid}
            ip address add 192.168.{number}.1/24 dev lan
            echo 1 > /proc/sys/net/ipv4/ip_forward
            nft 'add table ip home
            add chain ip home post {{ type nat hook postrouting priority 100; }}
            add chain ip home input {{ type filter hook input priority 0; }}
            add chain ip home forward {{ type filter hook forward priority 0; }}
            add rule ip home post oifname wan masquerade {port_policy}
            add rule ip home input iifname wan ct state new drop
            add rule ip home forward {forward_rule}'"
        ))?;
        if kind == RouterKind::PortForwarding {
            router.run_script(&format!(
                "nft 'add chain ip home pre {{ type nat hook prerouting priority -100; }}
                add rule ip home pre iifname wan dnat to 192.168.{number}.2'"
            ))?;
        }
        host.run_script(&format!(
            "ip link set api up; ip address add 10.0.{number}.2/24 dev api
            ip link set lan up; ip address add 192.168.{number}.2/24 dev lan
            ip route add default via 192.168.{number}.1"
        ))?;
        let name = format!("home-{number}");
        let spec = PeerSpec {
            command_prefix: host.get_command_prefix().map(Into::into).into(),
            listen_address: ([192, 168, number, 2], 0).into(),
            api_address: ([10, 0, number, 2], 0).into(),
            ..PeerSpec::new(BINARY, self.directory.path().join(&name), &name)
        };
        Ok(Home { router, host, spec })
    }

    pub fn start_relay(&self, port: u16) -> Result<RelayProcess> {
        self.start_relay_with_arguments(port, &[])
    }

    pub fn start_relay_with_arguments(
        &self,
        port: u16,
        arguments: &[&str],
    ) -> Result<RelayProcess> {
        let mut child = Command::new("setpriv")
            .args([
                "--pdeathsig=KILL",
                BINARY,
                "relay",
                &format!("--listen=198.51.100.1:{port}"),
                "--data-dir",
            ])
            .arg(self.directory.path().join(format!("relay-{port}")))
            .args(arguments)
            .env("LUMEN_LOG", "off")
            .stdout(Stdio::piped())
            .spawn()?;
        let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        Ok(RelayProcess {
            url: lines.next().context("the relay printed no URL")??,
            child,
        })
    }

    /// The traffic of all relays. Traffic between routers is bridged and does not count.
    pub fn read_relay_bytes(&self) -> Result<u64> {
        self.public_segment.read_interface_bytes("public")
    }
}

pub struct Home {
    router: Namespace,
    pub host: Namespace,
    /// How to start this home's peer.
    pub spec: PeerSpec,
}

impl Home {
    /// Replaces the router's public address, which also drops its NAT mappings.
    pub fn change_public_address(&self, number: u8) -> Result<()> {
        self.router.run_script(&format!(
            "ip -4 address flush dev wan; ip address add 198.51.100.{number}/24 dev wan"
        ))
    }

    pub fn read_peer_bytes(&self) -> Result<u64> {
        self.host.read_interface_bytes("lan")
    }
}

/// Dropping it kills the relay.
pub struct RelayProcess {
    child: Child,
    pub url: String,
}

impl RelayProcess {
    pub fn kill(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        self.kill();
    }
}
