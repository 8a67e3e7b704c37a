//! The timeline and the per-phase measures of a load test.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{ChunkState, RING_LENGTH};
use lumen_peer::PeerStatus;
use tokio::time::{Instant, sleep};

use crate::{MessageCounts, PACKET_ROLE_NAMES, Simulation, TRAFFIC_CLASS_NAMES};

const ROW_INTERVAL: Duration = Duration::from_secs(10);

/// The latencies of successful operations, and the number of the others.
#[derive(Default)]
pub(super) struct Latencies {
    samples: Vec<Duration>,
    failure_count: usize,
}

impl Latencies {
    pub fn add_sample(&mut self, latency: Option<Duration>) {
        self.samples.extend(latency);
        self.failure_count += usize::from(latency.is_none());
    }

    /// Returns p50, p99 and the maximum in seconds, or NaN without samples.
    fn get_percentiles(&mut self) -> [f64; 3] {
        self.samples.sort_unstable();
        [50, 99, 100].map(|percent| {
            let index = (self.samples.len() * percent)
                .div_ceil(100)
                .saturating_sub(1);
            self.samples
                .get(index)
                .map_or(f64::NAN, Duration::as_secs_f64)
        })
    }

    pub fn format_summary(&mut self) -> String {
        let [p50, p99, maximum] = self.get_percentiles();
        let (success_count, failure_count) = (self.samples.len(), self.failure_count);
        format!(
            "{success_count} succeeded, {failure_count} failed, p50 {p50:.2} s, p99 {p99:.2} s, max {maximum:.2} s"
        )
    }

    fn format_columns(&mut self) -> String {
        let [p50, p99, _] = self.get_percentiles();
        format!(
            "{:7} {:7} {p50:6.2} {p99:6.2}",
            self.samples.len(),
            self.failure_count
        )
    }
}

#[derive(Default)]
struct Requests {
    writes: Latencies,
    reads: Latencies,
}

/// The counters at the start of a phase.
#[derive(Default)]
struct PhaseBaseline {
    time: Duration,
    message_counts: [MessageCounts; TRAFFIC_CLASS_NAMES.len()],
    /// Datagrams sent plus received, by machine.
    datagram_counts: Vec<u64>,
    /// By peer index and process start.
    sent_bytes: BTreeMap<(usize, Instant), u64>,
}

pub(super) struct Metrics<'a> {
    simulation: &'a Simulation,
    machine_count: usize,
    row_requests: RefCell<Requests>,
    phase_requests: RefCell<Requests>,
    baseline: RefCell<PhaseBaseline>,
}

impl<'a> Metrics<'a> {
    pub fn new(simulation: &'a Simulation, machine_count: usize) -> Self {
        Self {
            machine_count,
            simulation,
            row_requests: RefCell::default(),
            phase_requests: RefCell::default(),
            baseline: RefCell::default(),
        }
    }

    pub fn add_write(&self, latency: Option<Duration>) {
        self.row_requests.borrow_mut().writes.add_sample(latency);
        self.phase_requests.borrow_mut().writes.add_sample(latency);
    }

    pub fn add_read(&self, latency: Option<Duration>) {
        self.row_requests.borrow_mut().reads.add_sample(latency);
        self.phase_requests.borrow_mut().reads.add_sample(latency);
    }

    fn get_machine_loads(&self) -> impl Iterator<Item = (u64, Duration)> {
        (0..self.machine_count).map(|machine| self.simulation.network().get_machine_load(machine))
    }

    /// Prints the measures since the previous call. Bytes of processes that ended are left out.
    pub fn finish_phase(&self, name: &str) {
        let peers = self.simulation.get_online_peers();
        let current = PhaseBaseline {
            time: self.simulation.get_elapsed_time(),
            message_counts: self.simulation.network().get_message_counts(),
            datagram_counts: self
                .get_machine_loads()
                .map(|(datagram_count, _)| datagram_count)
                .collect(),
            sent_bytes: BTreeMap::from_iter(peers.iter().map(|peer| {
                (
                    (peer.index(), peer.process().started_at),
                    peer.peer().get_status().bytes_sent,
                )
            })),
        };
        let previous = self.baseline.take();
        let sent_bytes = current.sent_bytes.iter().map(|(process, byte_count)| {
            byte_count.saturating_sub(previous.sent_bytes.get(process).copied().unwrap_or(0))
        });
        let seconds = (current.time - previous.time).as_secs_f64();
        let peer_seconds = seconds * peers.len() as f64;
        let previous_counts = previous.datagram_counts.iter().chain(std::iter::repeat(&0));
        let mut machine_counts = Vec::from_iter(
            current
                .datagram_counts
                .iter()
                .zip(previous_counts)
                .map(|(current, previous)| current - previous),
        );
        machine_counts.sort_unstable();
        let [p50, p90, p99, maximum] = [50, 90, 99, 100].map(|percent| {
            machine_counts[(self.machine_count - 1) * percent / 100] as f64 / seconds
        });
        println!(
            "# {name}: {seconds:.0} s; {:.0} B/s sent per peer; datagrams/s sent plus received per machine: p50 {p50:.0}, p90 {p90:.0}, p99 {p99:.0}, max {maximum:.0}",
            sent_bytes.sum::<u64>() as f64 / peer_seconds
        );
        let print_rates = |unit: &str, get_count: fn(&MessageCounts) -> u64| {
            let (mut total_rate, mut text) = (0.0, String::new());
            for (class, class_name) in TRAFFIC_CLASS_NAMES.iter().enumerate() {
                let rate = (get_count(&current.message_counts[class])
                    - get_count(&previous.message_counts[class])) as f64
                    / peer_seconds;
                total_rate += rate;
                text += &format!(", {class_name} {rate:.3}");
            }
            println!("#   {unit}/s per peer: {total_rate:.3}{text}");
        };
        print_rates("datagrams", |counts| counts.datagram_count);
        print_rates("frames", |counts| counts.frame_count);
        print_rates("handshakes", |counts| counts.handshake_count);
        self.baseline.replace(current);
        let Requests {
            mut writes,
            mut reads,
        } = self.phase_requests.take();
        if writes.samples.len() + writes.failure_count > 0 {
            println!("# {name} writes: {}", writes.format_summary());
            println!("# {name} reads: {}", reads.format_summary());
        }
    }

    /// Prints a row every 10 s. The first 12 columns are those of `lumen-bench check`.
    pub async fn print_timeline(&self, has_packet_kinds: bool) {
        println!(
            "# time_s peers min_coverage mean_coverage saved unsaved p50_s p99_s answered unavailable p50_s p99_s wall_s queue_p50_s queue_max_s pending"
        );
        let started_at = std::time::Instant::now();
        loop {
            sleep(ROW_INTERVAL).await;
            let peers = self.simulation.get_online_peers();
            let statuses = Vec::from_iter(peers.iter().map(|peer| peer.peer().get_status()));
            let pending_count: u64 = statuses.iter().map(|it| it.pending_write_count).sum();
            let (min_coverage, mean_coverage) = measure_coverage(statuses.into_iter());
            let Requests {
                mut writes,
                mut reads,
            } = self.row_requests.take();
            let mut backlogs = Vec::from_iter(self.get_machine_loads().map(|(_, backlog)| backlog));
            backlogs.sort_unstable();
            println!(
                "{:6} {:6} {min_coverage:3} {mean_coverage:5.1} {} {} {:6} {:6.2} {:6.2} {pending_count:6}",
                self.simulation.get_elapsed_time().as_secs(),
                peers.len(),
                writes.format_columns(),
                reads.format_columns(),
                started_at.elapsed().as_secs(),
                backlogs[backlogs.len() / 2].as_secs_f64(),
                backlogs[backlogs.len() - 1].as_secs_f64()
            );
            if has_packet_kinds {
                self.print_packet_kinds(ROW_INTERVAL.as_secs_f64() * peers.len() as f64);
            }
        }
    }

    fn print_packet_kinds(&self, peer_seconds: f64) {
        let kinds = self.simulation.network().take_packet_kinds();
        let get_rate = |counts: &[u64]| counts.iter().sum::<u64>() as f64 / peer_seconds;
        let total_rate: f64 = kinds.values().map(|counts| get_rate(counts)).sum();
        println!("#   {total_rate:6.2} packets/s per peer: {PACKET_ROLE_NAMES:?}");
        for (kind, counts) in kinds.iter().filter(|(_, counts)| get_rate(*counts) >= 0.05) {
            let rates = counts.map(|count| get_rate(&[count]));
            println!("#     {:6.2} {kind:20} {rates:5.2?}", get_rate(counts));
        }
    }
}

/// Returns the minimum and the mean, over all addresses, of the number of complete holders.
fn measure_coverage(statuses: impl Iterator<Item = PeerStatus>) -> (i64, f64) {
    let (mut deltas, mut total_length) = (BTreeMap::from([(0, 0)]), 0);
    for chunk in statuses
        .flat_map(|status| status.chunks)
        .filter(|chunk| chunk.state == ChunkState::Complete)
    {
        let start = u64::from(chunk.range.start());
        let end = start + chunk.range.length();
        total_length += chunk.range.length();
        for (address, delta) in [
            (start, 1),
            (end % RING_LENGTH, -1),
            (0, i64::from(end >= RING_LENGTH)),
        ] {
            *deltas.entry(address).or_default() += delta;
        }
    }
    let holder_counts = deltas.values().scan(0, |holder_count, delta| {
        *holder_count += delta;
        Some(*holder_count)
    });
    (
        holder_counts.min().unwrap_or(0),
        total_length as f64 / RING_LENGTH as f64,
    )
}
