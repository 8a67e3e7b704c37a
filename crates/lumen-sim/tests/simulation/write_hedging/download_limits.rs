//! Writes that exceed the download limit of a holder.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::VerifiedRecord;
use lumen_sim::{LinkProfile, SimulatedPeer, Simulation, run_simulation};
use tokio::time::{Instant, sleep};

const WARM_UP_DURATION: Duration = Duration::from_secs(10);
const MEASUREMENT_SECONDS: u64 = 30;
/// Limits in bytes per second, and the payload sizes of writes in datagrams and on streams.
const CASES: [(u64, usize); 2] = [(10_000, 400), (100_000, 8000)];

/// Saves up to 10 records per second through each of `authors` during `duration`, and returns them.
async fn run_write_load(
    simulation: &Simulation,
    authors: &[SimulatedPeer],
    payload_bytes: usize,
    duration: Duration,
) -> Vec<VerifiedRecord> {
    let started_at = Instant::now();
    let run_client = async |author: &SimulatedPeer| {
        let mut saved_records = Vec::new();
        while started_at.elapsed() < duration {
            let records = simulation.create_records(1, payload_bytes);
            tokio::join!(
                author.save_records(&records),
                sleep(Duration::from_millis(200))
            );
            saved_records.extend(records);
        }
        saved_records
    };
    join_all(authors.iter().chain(authors).map(run_client))
        .await
        .concat()
}

/// Asserts that `peer` keeps `limit` while `authors` write, and returns their records.
async fn assert_download_rate(
    simulation: &Simulation,
    peer: &SimulatedPeer,
    authors: &[SimulatedPeer],
    (limit, payload_bytes): (u64, usize),
) -> Vec<VerifiedRecord> {
    let duration = Duration::from_secs(MEASUREMENT_SECONDS);
    let measurement = async {
        sleep(WARM_UP_DURATION).await;
        let initial_bytes = peer.peer().get_status().bytes_received;
        sleep(duration).await;
        (peer.peer().get_status().bytes_received - initial_bytes) / MEASUREMENT_SECONDS
    };
    let load = run_write_load(
        simulation,
        authors,
        payload_bytes,
        WARM_UP_DURATION + duration,
    );
    let (rate, records) = tokio::join!(measurement, load);
    println!("{} records, rate {rate}, limit {limit}", records.len());
    assert!(
        rate < limit * 13 / 10,
        "rate is {rate}, and limit is {limit}"
    );
    records
}

async fn add_limited_peer(simulation: &Simulation, limit: u64) -> SimulatedPeer {
    let peers = simulation.add_configured_peers(1, |config| {
        config.limits.download_bytes_per_second = Some(limit)
    });
    peers.await.pop().unwrap()
}

#[test]
fn writes_respect_a_download_limit_and_gossip_delivers_the_rest() {
    for case in CASES {
        run_simulation(1, async |simulation| {
            let authors = simulation.add_peers(6).await;
            let peer = add_limited_peer(&simulation, case.0).await;
            let records = assert_download_rate(&simulation, &peer, &authors, case).await;
            let has_records = || peer.count_missing_records(&records) == 0;
            simulation
                .wait_until(
                    "the peer has every record",
                    Duration::from_secs(600),
                    has_records,
                )
                .await;
        });
    }
}

#[test]
fn own_write_is_saved_while_other_writes_exceed_the_download_limit() {
    for (limit, payload_bytes) in CASES {
        run_simulation(2, async |simulation| {
            let authors = simulation.add_peers(6).await;
            let peer = add_limited_peer(&simulation, limit).await;
            let own_write = async {
                sleep(WARM_UP_DURATION).await;
                let started_at = Instant::now();
                peer.save_records(&simulation.create_records(1, 1)).await;
                started_at.elapsed()
            };
            let load = run_write_load(&simulation, &authors, payload_bytes, 2 * WARM_UP_DURATION);
            let (latency, _) = tokio::join!(own_write, load);
            assert!(latency < Duration::from_secs(2), "latency is {latency:?}");
        });
    }
}

#[test]
fn writes_are_saved_within_the_limit_if_every_holder_has_one() {
    for case in CASES {
        run_simulation(3, async |simulation| {
            let peers = simulation
                .add_configured_peers(6, |config| {
                    config.limits.download_bytes_per_second = Some(case.0)
                })
                .await;
            assert_download_rate(&simulation, &peers[0], &peers[1..], case).await;
        });
    }
}

#[test]
fn holders_with_slow_downlinks_delay_the_copies_of_only_the_first_large_writes() {
    for seed in 0..4 {
        run_simulation(seed, async |simulation| {
            let peers = simulation.add_peers(8).await;
            let link = LinkProfile {
                download_bytes_per_second: Some(10_000),
                ..LinkProfile::default()
            };
            for peer in &peers[4..] {
                simulation.network().set_link_profile(peer.machine(), link);
            }
            let mut late_count = 0;
            for _ in 0..20 {
                // The quorum needs 2 slow voters, at which the record takes 6.5 s.
                let records = simulation.create_records(1, 65_536);
                let count_replicas = async {
                    sleep(Duration::from_secs(6)).await;
                    let result = peers[0].peer().get_write_result(records[0].id()).await;
                    result.unwrap().unwrap().replicas.len()
                };
                let started_at = Instant::now();
                let (_, replica_count) =
                    tokio::join!(peers[0].save_records(&records), count_replicas);
                let is_save_late = started_at.elapsed() > Duration::from_secs(8);
                late_count += usize::from(replica_count < 3 || is_save_late);
                sleep(Duration::from_secs(15)).await;
            }
            assert!(late_count <= 4, "late_count is {late_count}");
        });
    }
}

#[test]
#[should_panic(expected = "left: Pending")]
fn known_issue_first_large_write_misses_its_timeout_if_half_of_the_holders_are_slow() {
    for seed in 0..100 {
        run_simulation(seed, async |simulation| {
            let peers = simulation.add_peers(4).await;
            for _ in 0..4 {
                add_limited_peer(&simulation, 10_000).await;
            }
            peers[0]
                .save_records(&simulation.create_records(3, 65_536))
                .await;
        });
    }
}

#[test]
fn suspended_holder_is_skipped_if_the_quorum_needs_a_limited_holder() {
    for seed in 0..60 {
        run_simulation(seed, async |simulation| {
            let author = simulation.add_peers(2).await.remove(0);
            let holders = simulation
                .add_configured_peers(3, |config| {
                    config.limits.download_bytes_per_second = Some(200_000)
                })
                .await;
            author
                .save_records(&simulation.create_records(30, 30_000))
                .await;
            holders[0].suspend();
            for _ in 0..20 {
                let started_at = Instant::now();
                author
                    .save_records(&simulation.create_records(1, 30_000))
                    .await;
                let latency = started_at.elapsed();
                assert!(latency < Duration::from_secs(8), "latency is {latency:?}");
            }
        });
    }
}

/// Each of the `client_count` concurrent writes takes 0.2 s of the holder's limit.
fn check_writes_at_a_limited_holder(client_count: usize) {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(3).await;
        add_limited_peer(&simulation, 20_000).await;
        let authors = Vec::from_iter(peers[..2].iter().cycle().take(client_count / 2).cloned());
        run_write_load(&simulation, &authors, 4000, Duration::from_secs(60)).await;
    });
}

#[test]
fn concurrent_writes_are_saved_if_the_quorum_needs_a_limited_holder() {
    check_writes_at_a_limited_holder(32);
}

#[test]
#[should_panic(expected = "left: Pending")]
fn known_issue_burst_misses_its_timeout_if_the_quorum_needs_a_limited_holder() {
    check_writes_at_a_limited_holder(64);
}
