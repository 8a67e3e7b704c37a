//! Home links between processes on one Linux machine.
//!
//! In a private network namespace, a routing rule sends the UDP packets between host addresses
//! through a TUN device. Each packet passes the sender's uplink queue, a fixed delay and the
//! receiver's downlink queue, and is then delivered locally.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};

const NAMESPACE_VARIABLE: &str = "LINK_SHAPER_NAMESPACE";
const SUBNET: &str = "10.200.0.0/24";
const DEVICE_NAME: &str = "shaper";
const MTU: usize = 1500;
const IP_AND_UDP_HEADER_BYTES: usize = 28;
/// A queue drops a packet that would wait longer than this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
const ONE_WAY_DELAY: Duration = Duration::from_millis(40);

/// One direction of a host's link.
#[derive(Clone, Copy)]
pub struct Queue {
    /// The rate, which counts IP and UDP headers.
    pub bits_per_second: f64,
    /// The UDP payload offered to the queue, dropped packets included.
    pub offered_bytes: u64,
    idle_at: Instant,
}

impl Queue {
    /// Returns when the packet leaves the queue, or `None` if it is dropped.
    fn enqueue_packet(&mut self, arrival: Instant, packet_bytes: usize) -> Option<Instant> {
        self.offered_bytes += (packet_bytes - IP_AND_UDP_HEADER_BYTES) as u64;
        if self.idle_at > arrival + MAX_QUEUE_DELAY {
            return None;
        }
        self.idle_at = self.idle_at.max(arrival)
            + Duration::from_secs_f64(packet_bytes as f64 * 8.0 / self.bits_per_second);
        Some(self.idle_at)
    }
}

/// A host's link: by default 20 Mbit/s up, 100 Mbit/s down and no random loss.
#[derive(Clone, Copy)]
pub struct Link {
    pub uplink: Queue,
    pub downlink: Queue,
    /// The probability of losing a packet, in each direction.
    pub loss_probability: f64,
}

struct Packet {
    bytes: Vec<u8>,
    /// The host whose downlink the packet has yet to enter.
    next_downlink: Option<usize>,
}

struct State {
    /// Indexed by the last byte of the host address.
    links: [Link; 256],
    /// Keyed by due time and sequence number.
    packets: BTreeMap<(Instant, u64), Packet>,
}

/// Shapes the links of the hosts at [`get_host_address`] for the rest of the process.
pub struct LinkShaper {
    device: tun_rs::SyncDevice,
    state: Mutex<State>,
    packet_added: Condvar,
}

/// The address of a host, for a `host_index` below 254.
pub fn get_host_address(host_index: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 200, 0, host_index as u8 + 1)
}

/// Executes this program again in a network namespace of its own, where the host addresses are
/// local and nothing else is reachable. Returns only inside that namespace.
pub fn enter_network_namespace() -> anyhow::Result<()> {
    if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
        let mut command = Command::new("unshare");
        command
            .args(["--net", "--map-root-user"])
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1));
        return Err(command.env(NAMESPACE_VARIABLE, "1").exec()).context("cannot run unshare");
    }
    run_ip_command("link set lo up")?;
    run_ip_command(&format!("address add {SUBNET} dev lo"))
}

/// The datagrams that all hosts have sent since [`LinkShaper::start`].
pub fn count_sent_datagrams() -> anyhow::Result<u64> {
    const SENT_PACKETS_COLUMN: usize = 9;
    let table = std::fs::read_to_string("/proc/net/dev")?;
    let packet_count = table
        .split_once(&format!("{DEVICE_NAME}:"))
        .and_then(|(_, counters)| counters.split_whitespace().nth(SENT_PACKETS_COLUMN))
        .with_context(|| format!("/proc/net/dev has no counters for {DEVICE_NAME}"))?;
    Ok(packet_count.parse()?)
}

fn run_ip_command(arguments: &str) -> anyhow::Result<()> {
    let status = Command::new("ip")
        .args(arguments.split(' '))
        .status()
        .context("cannot run ip; install iproute2")?;
    ensure!(status.success(), "`ip {arguments}` failed");
    Ok(())
}

impl LinkShaper {
    /// Starts shaping. Call [`enter_network_namespace`] first.
    pub fn start() -> anyhow::Result<Arc<Self>> {
        let device = tun_rs::DeviceBuilder::new()
            .name(DEVICE_NAME)
            .mtu(MTU as u16)
            .build_sync()?;
        for (setting, value) in [
            ("all/accept_local", "1"),
            ("all/rp_filter", "0"),
            ("shaper/rp_filter", "0"),
        ] {
            std::fs::write(format!("/proc/sys/net/ipv4/conf/{setting}"), value)?;
        }
        run_ip_command(&format!("link set {DEVICE_NAME} up txqueuelen 20000"))?;
        run_ip_command(&format!("route add {SUBNET} dev {DEVICE_NAME} table 100"))?;
        run_ip_command(&format!(
            "rule add pref 10 iif lo ipproto udp to {SUBNET} lookup 100"
        ))?;
        run_ip_command("rule add pref 20 lookup local")?;
        run_ip_command("rule delete pref 0")?;
        let create_queue = |bits_per_second| Queue {
            bits_per_second,
            offered_bytes: 0,
            idle_at: Instant::now(),
        };
        let link = Link {
            uplink: create_queue(20e6),
            downlink: create_queue(100e6),
            loss_probability: 0.0,
        };
        let state = Mutex::new(State {
            links: [link; 256],
            packets: BTreeMap::new(),
        });
        let shaper = Arc::new(Self {
            device,
            state,
            packet_added: Condvar::new(),
        });
        for run_loop in [Self::receive_packets, Self::deliver_packets] {
            let shaper = shaper.clone();
            std::thread::spawn(move || run_loop(&shaper));
        }
        Ok(shaper)
    }

    /// Reads or changes the link of a host.
    pub fn with_link<T>(&self, host_index: usize, access: impl FnOnce(&mut Link) -> T) -> T {
        access(&mut self.state.lock().links[host_index + 1])
    }

    fn receive_packets(&self) {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut buffer = [0; MTU];
        for sequence_number in 0.. {
            let length = self
                .device
                .recv(&mut buffer)
                .expect("the TUN device stays readable");
            if length < IP_AND_UDP_HEADER_BYTES || buffer[0] >> 4 != 4 {
                continue;
            }
            let (source, destination) = (usize::from(buffer[15]), usize::from(buffer[19]));
            let mut state = self.state.lock();
            let loss_probability = state.links[source]
                .loss_probability
                .max(state.links[destination].loss_probability);
            let departure = state.links[source]
                .uplink
                .enqueue_packet(Instant::now(), length);
            if let Some(departure) = departure.filter(|_| !rng.random_bool(loss_probability)) {
                let key = (departure + ONE_WAY_DELAY, sequence_number);
                state.packets.insert(
                    key,
                    Packet {
                        bytes: buffer[..length].to_vec(),
                        next_downlink: Some(destination),
                    },
                );
                if state.packets.keys().next() == Some(&key) {
                    self.packet_added.notify_one();
                }
            }
        }
    }

    fn deliver_packets(&self) {
        let mut state = self.state.lock();
        loop {
            let Some(entry) = state.packets.first_entry() else {
                self.packet_added.wait(&mut state);
                continue;
            };
            let (due_at, sequence_number) = *entry.key();
            if due_at > Instant::now() {
                self.packet_added.wait_until(&mut state, due_at);
                continue;
            }
            let mut packet = entry.remove();
            if let Some(destination) = packet.next_downlink.take() {
                if let Some(departure) = state.links[destination]
                    .downlink
                    .enqueue_packet(due_at, packet.bytes.len())
                {
                    state.packets.insert((departure, sequence_number), packet);
                }
            } else {
                MutexGuard::unlocked(&mut state, || self.device.send(&packet.bytes))
                    .expect("the TUN device stays writable");
            }
        }
    }
}
