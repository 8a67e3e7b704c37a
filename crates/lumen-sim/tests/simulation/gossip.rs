//! Background gossip and the cost of a round. All durations are virtual time.

mod limited_holders;
mod slow_links;

use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_sim::{
    Direction, HostKind, LinkProfile, PacketFaults, SimulatedPeer, Simulation, run_simulation,
};
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::placement::{replicate_records, wait_until_saved};

async fn wait_for_convergence(simulation: &Simulation, records: &[VerifiedRecord]) {
    let peers = simulation.get_online_peers();
    let has_converged = || {
        peers
            .iter()
            .all(|peer| peer.count_missing_records(records) == 0)
    };
    let duration = simulation
        .wait_until(
            "every holder has every record",
            Duration::from_secs(180),
            has_converged,
        )
        .await;
    println!("converged after {duration:?}");
}

#[test]
fn holders_converge_with_push_disabled() {
    run_simulation(1, async |simulation| {
        let peers = simulation
            .add_configured_peers(40, |config| config.is_push_enabled = false)
            .await;
        for record_count in [1, 500] {
            sleep(Duration::from_secs(100)).await;
            let records = simulation.create_records(record_count, 100);
            peers[0].save_records(&records).await;
            wait_for_convergence(&simulation, &records).await;
        }
    });
}

#[test]
fn holders_converge_after_a_partition_with_writes_on_both_sides() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(20).await;
        simulation
            .network()
            .partition_machines(0..10, Direction::Both);
        sleep(Duration::from_secs(300)).await;
        let records = simulation.create_records(400, 100);
        replicate_records(&peers[0], &records[..200]).await;
        replicate_records(&peers[19], &records[200..]).await;
        simulation.network().heal_partitions();
        tokio::join!(biased;
            wait_until_saved(&simulation, &peers[0]),
            wait_until_saved(&simulation, &peers[19]),
            wait_for_convergence(&simulation, &records),
        );
    });
}

#[test]
fn records_in_flight_are_not_fetched() {
    run_simulation(3, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(7).await;
        let sum_status = |peers: &[SimulatedPeer]| {
            let statuses = peers.iter().map(|peer| peer.peer().get_status().sync);
            statuses.fold((0, 0), |sum, status| {
                (
                    sum.0 + status.round_count - status.failed_round_count,
                    sum.1 + status.records_received,
                )
            })
        };
        let (initial_round_count, _) = sum_status(&peers);
        // 1,000 writes/s overflow the lists of recent arrivals, so the rounds must use offers.
        let writes = (0..500).map(async |index| {
            sleep(Duration::from_millis(50) * index).await;
            peers[index as usize % peers.len()]
                .save_records(&simulation.create_records(50, 20))
                .await;
        });
        futures::future::join_all(writes).await;
        let (round_count, received_count) = sum_status(&peers);
        assert!(round_count >= initial_round_count + 10);
        assert_eq!(received_count, 0);
    });
}

#[test]
fn round_repairs_both_sides_and_then_agrees_in_one_round_trip() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(2).await;
        let records = simulation.create_records(9000, 400);
        append_records(&peers[..1], &records[..5000]);
        append_records(&peers[1..], &records[3000..]);
        let (initiator, responder_id) = (peers[0].peer(), Some(peers[1].peer_id()));
        let report = initiator.sync_with_peer(responder_id).await.unwrap();
        assert_eq!((report.records_sent, report.records_received), (3000, 4000));
        assert!(
            peers
                .iter()
                .all(|peer| peer.count_missing_records(&records) == 0)
        );
        sleep(Duration::from_secs(1)).await;
        let report = initiator.sync_with_peer(responder_id).await.unwrap();
        assert_eq!(report.round_trips, 1);
        assert!(
            report.bytes_sent + report.bytes_received < 500,
            "{report:?}"
        );
    });
}

#[test]
fn requested_round_in_agreement_stays_small_through_an_outage() {
    run_simulation(6, async |simulation| {
        let peers = simulation.add_peers(12).await;
        append_records(&peers, &simulation.create_records(1000, 400));
        for direction in [Direction::Both, Direction::Outgoing, Direction::Incoming] {
            sleep(Duration::from_secs(120)).await;
            (simulation.network()).partition_machines([peers[0].machine()], direction);
            let heal = async {
                sleep(Duration::from_secs(6)).await;
                simulation.network().heal_partitions();
            };
            let initiator = peers[0].peer();
            let (report, ()) = tokio::join!(initiator.sync_with_peer(None), heal);
            let report = report.unwrap();
            // 7 requests of at least 200 B each were sent.
            assert!((1400..3000).contains(&report.bytes_sent), "{report:?}");
            assert!((1..1000).contains(&report.bytes_received), "{report:?}");
        }
    });
}

#[test]
fn requested_round_outlasts_an_outage_of_14_seconds_without_a_handshake() {
    run_simulation(7, async |simulation| {
        let peers = simulation.add_peers(24).await;
        sleep(Duration::from_secs(120)).await;
        let (network, initiator) = (simulation.network(), peers[0].peer());
        network.partition_machines([peers[0].machine()], Direction::Both);
        let heal = async {
            sleep(Duration::from_secs(14)).await;
            network.heal_partitions();
        };
        let report = tokio::join!(initiator.sync_with_peer(None), heal)
            .0
            .unwrap();
        let byte_count = report.bytes_sent + report.bytes_received;
        assert!((2000..8000).contains(&byte_count), "{report:?}");
    });
}

/// Returns two peers between which every packet is forwarded, and whose slices are the whole ring.
async fn create_forwarded_pair(simulation: &Simulation) -> [SimulatedPeer; 2] {
    for machine in [2, 3] {
        (simulation.network()).set_host_kind(machine, HostKind::Symmetric);
    }
    let peers = simulation.add_peers(4).await;
    [peers[2].clone(), peers[3].clone()]
}

#[test]
fn requested_round_stays_under_16_kilobytes_if_its_difference_arrives_from_elsewhere() {
    run_simulation(8, async |simulation| {
        let [initiator, responder] = create_forwarded_pair(&simulation).await;
        simulation.network().set_packet_faults(PacketFaults {
            loss_probability: 0.15,
            ..Default::default()
        });
        let mut late_agreement_count = 0;
        for index in 0..60 {
            // Idle connections close meanwhile.
            sleep(Duration::from_secs(80)).await;
            let (mut peers, records) = (simulation.get_peers(), simulation.create_records(3, 400));
            let source = peers.remove(2 + index as usize % 2);
            append_records(&[source], &records);
            let deliver_records = async {
                // The link stalls after the probe, where it would delay a handshake.
                sleep(Duration::from_millis(165)).await;
                let network = simulation.network();
                network.partition_machines([initiator.machine()], Direction::Incoming);
                sleep(Duration::from_millis(100) * index).await;
                append_records(&peers, &records);
                network.heal_partitions();
            };
            let peer = initiator.peer();
            let round = peer.sync_with_peer(Some(responder.peer_id()));
            if let (Ok(report), ()) = tokio::join!(round, deliver_records)
                && report.records_sent + report.records_received == 0
            {
                let byte_count = report.bytes_sent + report.bytes_received;
                assert!(byte_count < 16_000, "{report:?}");
                late_agreement_count += u32::from(report.round_trips > 1);
            }
        }
        assert!(late_agreement_count >= 10, "{late_agreement_count}");
    });
}

#[test]
fn round_dials_only_for_a_difference_that_exceeds_a_short_stream() {
    // The last difference has equal counts, so only its transfer shows its size.
    for (counts, expected_handshake_count) in [([20, 5], 0), ([0, 300], 1), ([300, 300], 1)] {
        run_simulation(9, async |simulation| {
            let pair = create_forwarded_pair(&simulation).await;
            sleep(Duration::from_secs(120)).await;
            let records = counts.map(|count| simulation.create_records(count, 400));
            append_records(&pair[..1], &records[0]);
            append_records(&pair[1..], &records[1]);
            let initial_count = simulation.network().get_handshake_count();
            let round = (pair[0].peer().sync_with_peer(Some(pair[1].peer_id()))).await;
            round.unwrap();
            let handshake_count = simulation.network().get_handshake_count() - initial_count;
            assert_eq!(handshake_count, expected_handshake_count, "{counts:?}");
            for peer in &pair {
                assert_eq!(peer.count_missing_records(&records.concat()), 0);
            }
        });
    }
}

#[test]
fn gossip_leaves_a_slow_uplink_to_the_outbox() {
    run_simulation(5, async |simulation| {
        let slow_link = LinkProfile {
            upload_bytes_per_second: Some(30_000),
            ..LinkProfile::HOME
        };
        simulation.network().set_link_profile(4, slow_link);
        let author = simulation.add_peers(5).await[4].peer();
        let records = simulation.create_records(1000, 3000);
        let encoded = records.iter().map(|record| record.bytes().clone());
        author
            .write_records(encoded.collect(), Duration::from_secs(1))
            .await
            .unwrap();
        let is_saved = || author.get_status().pending_write_count == 0;
        let duration = simulation
            .wait_until("the outbox is empty", Duration::from_secs(600), is_saved)
            .await;
        println!("saved after {duration:?}");
        assert!(author.get_status().sync.records_sent < 10);
    });
}

#[test]
fn simultaneous_rounds_transfer_each_record_once() {
    run_simulation(6, async |simulation| {
        let peers = simulation.add_peers(2).await;
        append_records(&peers[..1], &simulation.create_records(5000, 400));
        let (source, receiver) = (peers[0].peer(), peers[1].peer());
        futures::try_join!(source.sync_with_peer(None), receiver.sync_with_peer(None)).unwrap();
        assert_eq!(receiver.get_status().sync.records_received, 5000);
    });
}
