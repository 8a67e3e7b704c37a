//! The rows of `--sync-report`: what catch-up and repair cost.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{ChunkState, RING_LENGTH};
use lumen_sim::TRAFFIC_CLASS_NAMES;
use tokio::time::{Instant, sleep};

use crate::{ROW_SECONDS, Run};

const COUNTER_NAMES: &str =
    "sent_kB discovery_kB transfer_kB rounds failed fetched duplicates dials";

/// Prints the counters of each row, and their sums so far, as means over all peers.
pub async fn print_sync_rows(run: &Run) {
    println!(
        "time_s | saved unsaved | incomplete coverage max_slice max_queue_s | {COUNTER_NAMES} | datagrams: {TRAFFIC_CLASS_NAMES:?} || the sums so far"
    );
    let (simulation, peer_count) = (&run.simulation, run.options.peers as f64);
    let mut counters_by_process = BTreeMap::new();
    let initial_counters = read_counters(run, &mut counters_by_process);
    let mut previous_counters = initial_counters.clone();
    for row in 1..=run.options.seconds / ROW_SECONDS {
        sleep(Duration::from_secs(ROW_SECONDS)).await;
        let peers = simulation.get_online_peers();
        let statuses = Vec::from_iter(peers.iter().map(|peer| peer.peer().get_status()));
        let lengths = || (statuses.iter()).map(|it| it.slice.length() as f64 / RING_LENGTH as f64);
        let incomplete = (statuses.iter()).filter(|it| it.state != ChunkState::Complete);
        let get_backlog = |machine| simulation.network().get_machine_load(machine).1;
        let max_backlog = (0..run.options.machines).map(get_backlog).max();
        let [saved_count, unsaved_count] = run.write_counts.take();
        print!(
            "{:5} | {saved_count:4} {unsaved_count:4} | {:4} {:5.1} {:4.2} {:5.1}",
            row * ROW_SECONDS,
            incomplete.count(),
            lengths().sum::<f64>(),
            lengths().fold(0.0, f64::max),
            max_backlog.unwrap_or_default().as_secs_f64(),
        );
        let counters = read_counters(run, &mut counters_by_process);
        for (separator, baseline) in [("|", &previous_counters), ("||", &initial_counters)] {
            print!(" {separator}");
            for (count, base_count) in counters.iter().zip(baseline) {
                print!(" {:6.1}", (count - base_count) / peer_count);
            }
        }
        println!();
        previous_counters = counters;
    }
}

/// The totals of [`COUNTER_NAMES`], then the datagrams by class. A process that has ended keeps its last reading.
fn read_counters(
    run: &Run,
    counters_by_process: &mut BTreeMap<(usize, Instant), [f64; 7]>,
) -> Vec<f64> {
    for peer in run.simulation.get_online_peers() {
        let status = peer.peer().get_status();
        // Both sides of a round count it, and its bytes.
        let counters = [
            status.bytes_sent as f64 / 1e3,
            status.sync.discovery_bytes as f64 / 2e3,
            status.sync.transfer_bytes as f64 / 2e3,
            status.sync.round_count as f64 / 2.0,
            status.sync.failed_round_count as f64,
            status.sync.records_received as f64,
            status.sync.duplicate_records_received as f64,
        ];
        counters_by_process.insert((peer.index(), peer.process().started_at), counters);
    }
    let sum_counter = |index: usize| counters_by_process.values().map(|it| it[index]).sum();
    let mut totals = Vec::from_iter((0..7).map(sum_counter));
    let classes = run.simulation.network().get_message_counts();
    totals.push(classes.iter().map(|it| it.handshake_count as f64).sum());
    totals.extend(classes.map(|counts| counts.datagram_count as f64));
    totals
}
