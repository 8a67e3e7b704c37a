//! One volunteer's computer and router, as a network namespace with the kernel's NAT.
//!
//! The host's only route is the TUN device `wan`. Behind NAT, the device has a private address, and
//! nftables translates the source of each packet to a public address that the peer cannot see. The
//! kernel delivers an incoming packet only if it belongs to a tracked flow, which is the filter of a
//! port-restricted NAT. The HTTP API has a link-local device of its own, which is not shaped.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lumen::cluster::PeerSpec;
use lumen_sim::{HostKind, MAPPING_TIMEOUT};

use super::ShapedNetwork;
use super::addresses::AddressPlan;
use super::namespace::{Namespace, run_script};
use super::shaper::{HostLink, MTU, Shaper};

/// The port of the operator guide.
const PUBLIC_PORT: u16 = 4711;
const FIRST_API_NETWORK: Ipv4Addr = Ipv4Addr::new(169, 254, 1, 0);

pub struct Host {
    pub kind: HostKind,
    index: usize,
    pub(super) namespace: Namespace,
    plan: AddressPlan,
    shaper: Arc<Shaper>,
    /// Selects the public address.
    generation: AtomicUsize,
}

impl Host {
    pub(super) fn create(
        network: &ShapedNetwork,
        index: usize,
        kind: HostKind,
        generation: usize,
    ) -> anyhow::Result<Self> {
        let host = Self {
            kind,
            index,
            namespace: Namespace::create()?,
            plan: network.plan,
            shaper: network.shaper.clone(),
            generation: generation.into(),
        };
        let [client_address, api_address] = host.get_api_link_addresses();
        let script = format!(
            "ip link add api{index} up type veth peer name api netns {}
            ip address add {client_address}/30 dev api{index}",
            host.namespace.get_path()
        );
        network.namespace.run_job(|| run_script(&script))?;
        let device = host.namespace.run_job(|| {
            // The emulated Internet routes only IPv4. A kernel without IPv6 lacks the file.
            let _ = std::fs::write("/proc/sys/net/ipv6/conf/all/disable_ipv6", "1");
            // A new namespace inherits this setting, and would route unsolicited packets back.
            std::fs::write("/proc/sys/net/ipv4/ip_forward", "0")?;
            let builder = tun_rs::DeviceBuilder::new().name("wan").mtu(MTU as u16);
            let device = builder.build_sync()?;
            run_script(&format!(
                "ip link set wan up txqueuelen 20000; ip link set api up
                ip address add {api_address}/30 dev api"
            ))?;
            Ok(device)
        })?;
        let link = HostLink::new(host.get_public_address(), kind == HostKind::NoUdp);
        host.shaper.add_host(index, link, device);
        host.configure_addresses()?;
        Ok(host)
    }

    /// Makes `spec` run on this host. Only a public peer gets a fixed port.
    pub fn configure_peer(&self, spec: &mut PeerSpec) {
        let is_public = self.kind == HostKind::Public;
        spec.command_prefix.extend(self.get_command_prefix());
        spec.listen_address = SocketAddr::from((
            Ipv4Addr::UNSPECIFIED,
            if is_public { PUBLIC_PORT } else { 0 },
        ));
        spec.api_address = (self.get_api_link_addresses()[1], 0).into();
    }

    /// The words that run a command on this host.
    pub(super) fn get_command_prefix(&self) -> [OsString; 2] {
        let option = format!("--net={}", self.namespace.get_path());
        ["nsenter".into(), option.into()]
    }

    pub(super) fn get_public_address(&self) -> Ipv4Addr {
        let generation = self.generation.load(Ordering::Relaxed);
        self.plan.get_address(self.index, generation)
    }

    /// Moves the host to another network of the same kind: it gets new public and private addresses,
    /// and loses its NAT mappings.
    pub fn change_address(&self) -> anyhow::Result<()> {
        self.generation.fetch_add(1, Ordering::Relaxed);
        let address = self.get_public_address();
        self.with_link(|link| link.public_address = address);
        self.configure_addresses()
    }

    /// Reads or changes the host's link.
    pub fn with_link<T>(&self, access: impl FnOnce(&mut HostLink) -> T) -> T {
        self.shaper.with_link(self.index, access)
    }

    /// Returns a function that reads the host's link from any thread.
    pub fn create_link_reader(&self) -> impl Fn() -> HostLink + Send + use<> {
        let (shaper, index) = (self.shaper.clone(), self.index);
        move || shaper.with_link(index, |link| *link)
    }

    /// The UDP and TCP payload that the host has sent and that has arrived at its router.
    pub fn count_link_bytes(&self) -> u64 {
        self.with_link(|link| link.uplink.offered_bytes + link.downlink.offered_bytes)
    }

    fn get_api_link_addresses(&self) -> [Ipv4Addr; 2] {
        let first_address = FIRST_API_NETWORK.to_bits() + 4 * self.index as u32;
        [1, 2].map(|offset| Ipv4Addr::from_bits(first_address + offset))
    }

    fn configure_addresses(&self) -> anyhow::Result<()> {
        let generation = self.generation.load(Ordering::Relaxed);
        let public_address = self.get_public_address();
        let (mut local_address, mut nat_script) = (public_address, String::new());
        if self.kind != HostKind::Public {
            local_address = Ipv4Addr::new(192, 168, generation as u8, 2);
            let is_symmetric = self.kind == HostKind::Symmetric;
            let port_policy = if is_symmetric { "fully-random" } else { "" };
            // A new conntrack zone hides the mappings of the previous address.
            let set_zone = format!("ct zone set {}", generation as u16);
            let timeout_seconds = MAPPING_TIMEOUT.as_secs();
            nat_script = format!(
                "nft 'flush ruleset; table ip router {{
                    chain incoming {{ type filter hook prerouting priority raw; iifname wan {set_zone}; }}
                    chain outgoing {{ type filter hook output priority raw; oifname wan {set_zone}; }}
                    chain translation {{
                        type nat hook postrouting priority srcnat
                        oifname wan snat to {public_address} {port_policy}
                    }}
                }}'
                for name in timeout timeout_stream; do
                    echo {timeout_seconds} > /proc/sys/net/netfilter/nf_conntrack_udp_$name
                done"
            );
        }
        let script = format!(
            "{nat_script}
            ip -4 address flush dev wan
            ip address add {local_address}/32 dev wan
            ip route replace default dev wan"
        );
        self.namespace.run_job(|| run_script(&script))
    }
}
