//! Gossip, `sync` and `leave` over slow links and on a stalled disk.

use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_peer::repair::LeaveProgress;
use lumen_peer::replication::SyncError;
use lumen_sim::{LinkProfile, SimulatedPeer, Simulation, run_simulation};
use lumen_store::StoreError;
use tokio::time::{Instant, sleep, timeout};

use crate::catch_up::append_records;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(600);
/// Record counts and payload sizes of 3 MB, which take 5 minutes at 10 kB/s.
const BACKLOGS: [(usize, usize); 2] = [(10_000, 195), (45, 65_536)];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Bottleneck {
    DownloadLimit,
    UploadLimit,
    Link,
}

pub(super) async fn add_slow_peer(
    simulation: &Simulation,
    bottleneck: Bottleneck,
    bytes_per_second: u64,
) -> SimulatedPeer {
    let get_rate = |kind| (bottleneck == kind).then_some(bytes_per_second);
    let peer = simulation.create_peer(simulation.allocate_machine());
    peer.configure(|config| {
        config.limits.download_bytes_per_second = get_rate(Bottleneck::DownloadLimit);
        config.limits.upload_bytes_per_second = get_rate(Bottleneck::UploadLimit);
    });
    peer.start().await;
    simulation.wait_until_complete().await;
    let link = LinkProfile {
        download_bytes_per_second: get_rate(Bottleneck::Link),
        upload_bytes_per_second: get_rate(Bottleneck::Link),
        ..LinkProfile::default()
    };
    simulation.network().set_link_profile(peer.machine(), link);
    peer
}

async fn wait_for_records(
    simulation: &Simulation,
    peer: &SimulatedPeer,
    records: &[VerifiedRecord],
) {
    let has_records = || peer.peer().store().get_statistics().record_count >= records.len() as u64;
    let duration = simulation
        .wait_until(
            "the peer has every record",
            CONVERGENCE_TIMEOUT,
            has_records,
        )
        .await;
    println!(
        "converged after {duration:?}: {:?}",
        peer.peer().get_status().sync
    );
    assert_eq!(peer.count_missing_records(records), 0);
}

async fn assert_departure(
    simulation: &Simulation,
    peer: &SimulatedPeer,
    records: &[VerifiedRecord],
    departure_timeout: Duration,
) {
    let started_at = Instant::now();
    let progress = peer.peer().leave_network(departure_timeout).await;
    assert_eq!(progress, LeaveProgress::default());
    println!("left after {:?}", started_at.elapsed());
    peer.kill();
    let others = simulation.get_online_peers();
    for record in records {
        let holders = others.iter().filter(|other| other.has_record(record.id()));
        assert!(holders.count() >= 4);
    }
}

fn check_gossip_to_a_slow_peer(bottleneck: Bottleneck) {
    for (record_count, payload_bytes) in BACKLOGS {
        run_simulation(1, async |simulation| {
            let holders = simulation.add_peers(8).await;
            let peer = add_slow_peer(&simulation, bottleneck, 10_000).await;
            let records = simulation.create_records(record_count, payload_bytes);
            append_records(&holders, &records);
            wait_for_records(&simulation, &peer, &records).await;
        });
    }
}

#[test]
fn gossip_delivers_a_backlog_under_a_download_limit() {
    check_gossip_to_a_slow_peer(Bottleneck::DownloadLimit);
}

#[test]
fn gossip_delivers_a_backlog_over_a_slow_link() {
    check_gossip_to_a_slow_peer(Bottleneck::Link);
}

#[test]
fn slow_source_does_not_keep_records_from_being_fetched_elsewhere() {
    for (record_count, payload_bytes) in BACKLOGS {
        run_simulation(2, async |simulation| {
            let peers = simulation.add_peers(4).await;
            let source = add_slow_peer(&simulation, Bottleneck::UploadLimit, 3000).await;
            let records = simulation.create_records(record_count, payload_bytes);
            append_records(std::slice::from_ref(&source), &records);
            let receiver = peers[0].peer();
            let convergence = async {
                sleep(Duration::from_secs(20)).await;
                append_records(&peers[1..], &records);
                wait_for_records(&simulation, &peers[0], &records).await;
            };
            let round = receiver.sync_with_peer(Some(source.peer_id()));
            drop(tokio::join!(round, convergence));
        });
    }
}

#[test]
fn requested_round_lasts_as_long_as_it_progresses() {
    for bottleneck in [Bottleneck::DownloadLimit, Bottleneck::Link] {
        run_simulation(3, async |simulation| {
            let sources = simulation.add_peers(1).await;
            let peer = add_slow_peer(&simulation, bottleneck, 10_000).await;
            let records = simulation.create_records(45, 65_536);
            append_records(&sources, &records);
            sources[0].peer().sync_with_peer(None).await.unwrap();
            assert_eq!(peer.count_missing_records(&records), 0);
        });
    }
}

/// The leaving peer has the only copies. Four uploads of them take 4 minutes.
fn check_departure_of_a_slow_peer(bottleneck: Bottleneck) {
    for (record_count, payload_bytes) in BACKLOGS {
        run_simulation(4, async |simulation| {
            simulation.add_peers(6).await;
            let peer = add_slow_peer(&simulation, bottleneck, 10_000).await;
            let mut records = simulation.create_records(record_count / 5, payload_bytes);
            append_records(std::slice::from_ref(&peer), &records);
            // Their IDs nearly fill the probes of all jobs.
            let replicated_records = simulation.create_records(3500, 10);
            append_records(&simulation.get_peers(), &replicated_records);
            records.extend(replicated_records);
            assert_departure(&simulation, &peer, &records, CONVERGENCE_TIMEOUT).await;
        });
    }
}

#[test]
fn peer_leaves_under_an_upload_limit() {
    check_departure_of_a_slow_peer(Bottleneck::UploadLimit);
}

#[test]
fn peer_leaves_over_a_slow_link() {
    check_departure_of_a_slow_peer(Bottleneck::Link);
}

#[test]
fn slow_holder_does_not_delay_a_departure_that_others_can_confirm() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(5).await;
        add_slow_peer(&simulation, Bottleneck::DownloadLimit, 10_000).await;
        let records = simulation.create_records(200, 65_536);
        append_records(&peers, &records);
        assert_departure(&simulation, &peers[0], &records, Duration::from_secs(60)).await;
    });
}

#[test]
fn requested_round_ends_when_the_own_disk_stalls() {
    run_simulation(6, async |simulation| {
        let peers = simulation.add_peers(2).await;
        append_records(&peers[..1], &simulation.create_records(500, 400));
        (peers[1].process()).set_disk_latency(Duration::from_hours(100));
        let initiator = peers[1].peer();
        let result = timeout(Duration::from_secs(60), initiator.sync_with_peer(None)).await;
        assert!(
            matches!(result, Ok(Err(SyncError::Store(StoreError::Stalled)))),
            "{result:?}"
        );
    });
}
