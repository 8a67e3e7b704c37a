//! Measures the latency, handshakes and bytes of single writes and reads on simulated home links.

use std::time::Duration;

use clap::Parser;
use futures::future::join_all;
use lumen_core::VerifiedRecord;
use lumen_peer::Peer;
use lumen_peer::reads::ReadError;
use lumen_peer::writes::PeerWriteStatus;
use lumen_sim::{LinkProfile, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, sleep_until};

/// 3,000 requests per second over 40,000 peers.
const REQUESTS_PER_PEER_SECOND: f64 = 0.075;
const PHASE_DURATION: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 500)]
    peers: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy)]
enum Operation {
    Idle,
    Write,
    Read,
    ReadAbsent,
}

/// Returns the latency, or `None` for an unexpected result.
async fn run_operation(
    peer: Peer,
    operation: Operation,
    record: VerifiedRecord,
) -> Option<Duration> {
    let started_at = Instant::now();
    let is_expected = match operation {
        Operation::Idle => true,
        Operation::Write => {
            let results = peer
                .write_records(vec![record.bytes().clone()], WRITE_TIMEOUT)
                .await;
            results.is_ok_and(|results| results[0].status == PeerWriteStatus::Saved)
        }
        Operation::Read => peer.read_record(record.id()).await.as_ref() == Ok(&record),
        Operation::ReadAbsent => peer.read_record(record.id()).await == Err(ReadError::NotFound),
    };
    is_expected.then(|| started_at.elapsed())
}

/// Runs one operation per record through random peers. The costs include background traffic.
async fn measure_phase(
    simulation: &Simulation,
    name: &str,
    operation: Operation,
    records: &[VerifiedRecord],
) {
    let peers = simulation.get_online_peers();
    let count_bytes = || {
        peers
            .iter()
            .map(|peer| peer.peer().get_status().bytes_sent)
            .sum::<u64>()
    };
    let (initial_bytes, initial_handshakes) =
        (count_bytes(), simulation.network().get_handshake_count());
    let started_at = Instant::now();
    let mut operations = Vec::new();
    for (number, record) in (1..).zip(records.iter().cloned()) {
        let peer = simulation
            .with_rng(|rng| peers.choose(rng))
            .expect("a peer is online");
        operations.push(peer.call_peer(move |peer| run_operation(peer, operation, record)));
        sleep_until(started_at + PHASE_DURATION * number / records.len() as u32).await;
    }
    let handshakes = (simulation.network().get_handshake_count() - initial_handshakes) as f64
        / records.len() as f64;
    let kilobytes = (count_bytes() - initial_bytes) as f64 / records.len() as f64 / 1e3;
    let mut latencies: Vec<Duration> = join_all(operations)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect();
    latencies.sort();
    let [p50, p99, maximum] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_millis());
    println!(
        "{name:18} {} of {} succeeded, p50 {p50} ms, p99 {p99} ms, max {maximum} ms; each {handshakes:.2} handshakes, {kilobytes:.1} kB",
        latencies.len(),
        records.len()
    );
}

fn main() {
    let arguments = Arguments::parse();
    run_simulation(arguments.seed, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(arguments.peers).await;
        sleep(2 * PHASE_DURATION).await;
        let record_count =
            REQUESTS_PER_PEER_SECOND * PHASE_DURATION.as_secs_f64() * peers.len() as f64;
        let create_records = || simulation.create_records(record_count as usize, 300);
        let records = create_records();
        measure_phase(&simulation, "idle", Operation::Idle, &records).await;
        measure_phase(
            &simulation,
            "write, warm-up",
            Operation::Write,
            &create_records(),
        )
        .await;
        measure_phase(&simulation, "write", Operation::Write, &records).await;
        measure_phase(&simulation, "read", Operation::Read, &records).await;
        measure_phase(
            &simulation,
            "read, absent",
            Operation::ReadAbsent,
            &create_records(),
        )
        .await;
        let batch = simulation.create_records(4000, 4085);
        let started_at = Instant::now();
        peers[peers.len() - 1].save_records(&batch).await;
        println!("16 MiB batch saved in {:.1?}", started_at.elapsed());
        peers.iter().step_by(20).for_each(SimulatedPeer::kill);
        measure_phase(
            &simulation,
            "write, 5% killed",
            Operation::Write,
            &create_records(),
        )
        .await;
    });
}
