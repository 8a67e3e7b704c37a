//! An overload ends when its trigger ends.
//!
//! The peers share one processor, which pays for every datagram, and each has a FIFO in front of it.
//! Four of five are behind NAT, so the public ones vote and forward, and fall behind first.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use lumen_net::MAX_PACKET_AGE;
use lumen_peer::writes::{PeerWriteStatus, WriteError};
use lumen_sim::{Direction, HostKind, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use rand::RngExt;
use tokio::time::{Instant, sleep};

const PEER_COUNT: usize = 60;
/// The design's load, for all peers together.
const NORMAL_WRITES_PER_SECOND: f64 = 0.075 * PEER_COUNT as f64;
const MAX_NORMAL_LATENCY: Duration = Duration::from_secs(5);

/// Counts of records.
#[derive(Debug, Default)]
struct Outcomes {
    saved_count: usize,
    /// Those of `saved_count` that took over [`MAX_NORMAL_LATENCY`].
    slow_count: usize,
    refused_count: usize,
    /// Pending, and on 4 machines.
    replicated_count: usize,
    /// Pending, and on fewer.
    under_replicated_count: usize,
}

impl Outcomes {
    fn is_normal(&self) -> bool {
        let pending_count = self.replicated_count + self.under_replicated_count;
        self.slow_count + self.refused_count + pending_count == 0
    }
}

struct Ring<'a> {
    simulation: &'a Simulation,
    peers: Vec<SimulatedPeer>,
}

impl<'a> Ring<'a> {
    /// The normal load takes the share `utilization` of the processor, so that a cheaper peer does not
    /// hide a collapse.
    async fn create(simulation: &'a Simulation, utilization: f64) -> Self {
        let network = simulation.network();
        network.set_receive_queues(0, MAX_PACKET_AGE);
        for machine in 1..PEER_COUNT {
            network.share_processor(machine, 0);
            if machine % 5 != 0 {
                network.set_host_kind(machine, HostKind::PortRestricted);
            }
        }
        simulation.set_replication(8);
        let peers = simulation.add_peers(PEER_COUNT).await;
        let ring = Self { simulation, peers };
        sleep(Duration::from_secs(180)).await;
        let (initial_count, _) = network.get_machine_load(0);
        assert!(ring.offer_load(0..30, 1.0, 1).await.is_normal());
        let datagram_count = network.get_machine_load(0).0 - initial_count;
        network.set_machine_capacity(0, datagram_count as f64 / 30.0 / utilization);
        ring
    }

    /// Submits `load_factor` times the normal load to random online peers, whatever the response times.
    async fn offer_load(
        &self,
        seconds: Range<u64>,
        load_factor: f64,
        batch_size: usize,
    ) -> Outcomes {
        let rate = load_factor * NORMAL_WRITES_PER_SECOND / batch_size as f64;
        let write_batch = async |index: usize| {
            sleep(Duration::from_secs_f64(
                seconds.start as f64 + index as f64 / rate,
            ))
            .await;
            let peers = self.simulation.get_online_peers();
            let author = &peers[self
                .simulation
                .with_rng(|rng| rng.random_range(..peers.len()))];
            let records = self.simulation.create_records(batch_size, 200);
            let records = Vec::from_iter(records.iter().map(|record| record.bytes().clone()));
            let started_at = Instant::now();
            let writing =
                author.call_peer(async |peer| peer.write_records(records, WRITE_TIMEOUT).await);
            Some((writing.await?, started_at.elapsed()))
        };
        let request_count = (rate * (seconds.end - seconds.start) as f64) as usize;
        let responses = join_all((0..request_count).map(write_batch)).await;
        let mut outcomes = Outcomes::default();
        for (response, latency) in responses.into_iter().flatten() {
            if let Err(WriteError::Overloaded { .. }) = response {
                outcomes.refused_count += batch_size;
                continue;
            }
            for result in response.unwrap() {
                match result.status {
                    PeerWriteStatus::Saved => {
                        outcomes.saved_count += 1;
                        outcomes.slow_count += usize::from(latency > MAX_NORMAL_LATENCY);
                    }
                    _ if result.replicas.len() == 3 => outcomes.replicated_count += 1,
                    _ => outcomes.under_replicated_count += 1,
                }
            }
        }
        println!("{load_factor} times the load in seconds {seconds:?}: {outcomes:?}");
        outcomes
    }

    /// Offers the normal load from second `start`. It must be normal from second `deadline`.
    async fn check_recovery(&self, start: u64, deadline: u64) {
        let (recovery, after) = tokio::join!(
            self.offer_load(start..deadline, 1.0, 1),
            self.offer_load(deadline..deadline + 30, 1.0, 1),
        );
        assert!(after.is_normal(), "the ring is not normal: {after:?}");
        assert_eq!(recovery.under_replicated_count, 0);
        for peer in &self.peers {
            assert_eq!(peer.peer().get_status().pending_write_count, 0);
        }
    }
}

fn check_burst(seed: u64, utilization: f64, batch_size: usize) {
    run_simulation(seed, async |simulation| {
        let ring = Ring::create(&simulation, utilization).await;
        let (burst, ()) = tokio::join!(
            ring.offer_load(0..20, 10.0, batch_size),
            ring.check_recovery(20, 50)
        );
        assert_eq!(burst.under_replicated_count, 0);
    });
}

#[test]
fn ring_is_normal_30_seconds_after_a_burst_of_single_writes() {
    check_burst(1, 0.3, 1);
}

#[test]
fn ring_is_normal_30_seconds_after_a_burst_of_batches() {
    check_burst(2, 0.3, 20);
}

#[test]
#[should_panic(expected = "the ring is not normal")]
fn known_issue_busy_ring_is_not_normal_30_seconds_after_a_burst() {
    check_burst(1, 0.6, 1);
}

#[test]
#[should_panic(expected = "the ring is not normal")]
fn known_issue_busy_ring_is_not_normal_60_seconds_after_a_heal() {
    run_simulation(4, async |simulation| {
        let (ring, network) = (Ring::create(&simulation, 0.6).await, simulation.network());
        let partition = async {
            network.partition_machines(0..PEER_COUNT / 2, Direction::Both);
            sleep(Duration::from_secs(90)).await;
            network.heal_partitions();
        };
        tokio::join!(partition, ring.check_recovery(0, 150));
    });
}

#[test]
#[should_panic(expected = "the ring is not normal")]
fn known_issue_busy_ring_is_not_normal_60_seconds_after_a_mass_return() {
    run_simulation(5, async |simulation| {
        let ring = Ring::create(&simulation, 0.6).await;
        let absent_peers = &ring.peers[..PEER_COUNT * 3 / 10];
        absent_peers.iter().for_each(SimulatedPeer::kill);
        let restart = async {
            sleep(Duration::from_secs(30)).await;
            join_all(absent_peers.iter().map(SimulatedPeer::start)).await;
        };
        tokio::join!(restart, ring.check_recovery(0, 90));
    });
}
