//! Writes: the quorum, the outbox, push and the send window.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lumen_core::{RecordError, VerifiedRecord};
use lumen_peer::writes::{PeerWriteResult, PeerWriteStatus, WriteError};
use lumen_sim::{
    Direction, LinkProfile, MessageCounts, SimulatedPeer, Simulation, TRAFFIC_CLASS_NAMES,
    WRITE_TIMEOUT, run_simulation,
};
use lumen_store::{Store, StoreOptions, WriteState};
use tokio::time::{Instant, sleep};

/// Pending writes are saved this soon after a heal or a return.
pub const HEAL_TIMEOUT: Duration = Duration::from_secs(60);

pub fn encode_records(records: &[VerifiedRecord]) -> Vec<Bytes> {
    records
        .iter()
        .map(|record| record.bytes().clone())
        .collect()
}

pub async fn write_records(
    peer: &SimulatedPeer,
    records: Vec<Bytes>,
) -> Result<Vec<PeerWriteResult>, WriteError> {
    let writing =
        peer.call_peer(async move |peer| peer.write_records(records, WRITE_TIMEOUT).await);
    writing.await.expect("the peer is running")
}

pub async fn assert_writes_stay_pending(peer: &SimulatedPeer, records: &[VerifiedRecord]) {
    for result in write_records(peer, encode_records(records)).await.unwrap() {
        assert_eq!(result.status, PeerWriteStatus::Pending);
    }
}

/// Writes `records`, and asserts that within `timeout` each is durable on 4 machines, which its result lists.
pub async fn write_replicated_records(
    simulation: &Simulation,
    author: &SimulatedPeer,
    records: &[VerifiedRecord],
    timeout: Duration,
) -> Vec<PeerWriteResult> {
    let encoded = encode_records(records);
    let writing = author.call_peer(async move |peer| peer.write_records(encoded, timeout).await);
    let results = writing.await.expect("the peer is running").unwrap();
    let mut stores = BTreeMap::new();
    for result in &results {
        let replicas = result.replicas.iter();
        let replicas = replicas.map(|replica| simulation.find_peer(replica.peer_id).unwrap());
        let mut machines = BTreeSet::new();
        for peer in replicas.chain([author.clone()]) {
            let store = (stores.entry(peer.index())).or_insert_with(|| open_durable_store(&peer));
            assert!(store.contains_record(&result.id.prefix()), "{result:?}");
            machines.insert(peer.machine());
        }
        assert_eq!(machines.len(), 4, "{result:?}");
    }
    results
}

pub async fn wait_until_outbox_is_empty(
    simulation: &Simulation,
    author: &SimulatedPeer,
    timeout: Duration,
) {
    (simulation.wait_until("the outbox is empty", timeout, || is_outbox_empty(author))).await;
}

/// The traffic of the write service so far.
pub fn get_write_counts(simulation: &Simulation) -> MessageCounts {
    let write_class = TRAFFIC_CLASS_NAMES.iter().position(|name| *name == "write");
    simulation.network().get_message_counts()[write_class.unwrap()]
}

fn is_outbox_empty(peer: &SimulatedPeer) -> bool {
    peer.peer().get_status().pending_write_count == 0
}

fn open_durable_store(peer: &SimulatedPeer) -> Store {
    Store::open(
        peer.disk().clone_durable_image().mount(),
        StoreOptions::default(),
    )
    .unwrap()
}

#[test]
fn saved_batch_is_durable_on_four_machines_and_pushed_to_all_holders() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        for index in 0..60 {
            simulation.add_peer(index % 30).await;
            sleep(Duration::from_millis(200)).await;
        }
        sleep(Duration::from_secs(60)).await;
        simulation.wait_until_complete().await;
        let peers = simulation.get_peers();
        let records = simulation.create_records(500, 100);
        let results = peers[7].save_records(&records).await;

        let stores: Vec<Store> = peers.iter().map(open_durable_store).collect();
        for (record, result) in records.iter().zip(results) {
            assert_eq!(result.id, record.id());
            let state = stores[7].get_write_state(&record.id().prefix()).unwrap();
            assert!(matches!(state, Some(WriteState::Saved { .. })));
            let mut machines = BTreeSet::from([peers[7].machine()]);
            for replica in result.replicas {
                let holder = peers
                    .iter()
                    .find(|peer| peer.peer_id() == replica.peer_id)
                    .unwrap();
                assert!(stores[holder.index()].contains_record(&record.id().prefix()));
                assert!(holder.peer().get_status().slice.contains(record.address()));
                machines.insert(holder.machine());
            }
            assert_eq!(machines.len(), 4);
        }
        let is_pushed = || {
            peers
                .iter()
                .all(|peer| peer.count_missing_records(&records) == 0)
        };
        simulation
            .wait_until(
                "push has reached every holder",
                Duration::from_secs(2),
                is_pushed,
            )
            .await;
    });
}

#[test]
fn small_writes_of_idle_and_busy_authors_reach_all_holders_without_a_dial() {
    run_simulation(13, async |simulation| {
        let peers = simulation.add_peers(40).await;
        sleep(Duration::from_secs(60)).await;
        let get_counts = || get_write_counts(&simulation);
        let count_synced_records = || -> u64 {
            let statuses = peers.iter().map(|peer| peer.peer().get_status());
            statuses.map(|status| status.sync.records_received).sum()
        };
        let initial_synced_count = count_synced_records();
        let get_author_datagram_count =
            || simulation.network().get_machine_load(peers[0].machine()).0;
        for (interval_ms, max_author_datagrams_per_write, min_copy_count) in
            [(200, 15, 6), (10, 8, 5)]
        {
            let records = simulation.create_records(100, 300);
            let (initial_counts, initial_author_count) =
                (get_counts(), get_author_datagram_count());
            join_all((0..).zip(records.chunks(1)).map(async |(index, record)| {
                sleep(Duration::from_millis(index * interval_ms)).await;
                peers[0].save_records(record).await
            }))
            .await;
            sleep(Duration::from_secs(2)).await;
            // A quorum and a spare. The records of one batch share one spare.
            for record in &records {
                assert!(
                    peers[1..]
                        .iter()
                        .filter(|it| it.has_record(record.id()))
                        .count()
                        >= min_copy_count
                );
            }
            // Pushes wait up to 15 s at the sender, and 4 s at the receiver.
            sleep(Duration::from_secs(18)).await;
            assert!(
                peers
                    .iter()
                    .all(|peer| peer.count_missing_records(&records) == 0)
            );
            let datagram_count = get_counts().datagram_count - initial_counts.datagram_count;
            println!("{datagram_count} datagrams at intervals of {interval_ms} ms");
            assert!(datagram_count <= 30 * 100, "{datagram_count}");
            let author_count = get_author_datagram_count() - initial_author_count;
            assert!(
                author_count <= max_author_datagrams_per_write * 100,
                "{author_count}"
            );
        }
        assert_eq!(get_counts().handshake_count, 0);
        // Gossip leaves out the records whose pushes are delayed: it makes under 1% of the copies.
        assert!(count_synced_records() - initial_synced_count < 40);
    });
}

#[test]
fn write_stays_pending_on_three_machines_and_is_saved_when_a_fourth_joins() {
    run_simulation(2, async |simulation| {
        for index in 0..9 {
            simulation.add_peer(index % 3).await;
        }
        simulation.wait_until_complete().await;
        let (author, records) = (
            &simulation.get_peers()[0],
            simulation.create_records(5, 100),
        );
        assert_writes_stay_pending(author, &records).await;
        simulation.cut_power(0);
        author.start().await;
        sleep(Duration::from_secs(100)).await;
        let get_status = async || {
            author
                .peer()
                .get_write_result(records[0].id())
                .await
                .unwrap()
                .unwrap()
                .status
        };
        assert_eq!(get_status().await, PeerWriteStatus::Pending);

        simulation.add_peer(3).await;
        simulation.wait_until_complete().await;
        simulation
            .wait_until("the outbox is empty", Duration::from_secs(5), || {
                is_outbox_empty(author)
            })
            .await;
        assert_eq!(get_status().await, PeerWriteStatus::Saved);
    });
}

#[test]
fn peer_that_starts_offline_saves_its_writes_later() {
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(5).await;
        simulation
            .network()
            .partition_machines([peers[4].machine()], Direction::Both);
        peers[4].start().await;
        let records = simulation.create_records(2000, 100);
        assert_writes_stay_pending(&peers[4], &records).await;
        simulation.network().heal_partitions();
        simulation
            .wait_until("the outbox is empty", Duration::from_secs(120), || {
                is_outbox_empty(&peers[4])
            })
            .await;
    });
}

#[test]
fn invalid_records_are_refused_and_resubmission_is_idempotent() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let sign_record = |offset_seconds| {
            let timestamp = simulation
                .get_true_time()
                .saturating_add(Duration::from_secs(offset_seconds));
            VerifiedRecord::sign(&simulation.create_key(), timestamp, b"payload")
                .unwrap()
                .bytes()
                .clone()
        };
        let mut forged = sign_record(0).to_vec();
        forged[45] ^= 1;
        let valid = sign_record(299);
        let batch = vec![
            valid.clone(),
            sign_record(301),
            forged.into(),
            Bytes::new(),
            valid.clone(),
        ];
        let results = write_records(&peers[0], batch).await.unwrap();
        assert_eq!(results[0].status, PeerWriteStatus::Saved);
        assert!(matches!(
            results[1].status,
            PeerWriteStatus::Refused(RecordError::FutureTimestamp { .. })
        ));
        assert_eq!(
            results[2].status,
            PeerWriteStatus::Refused(RecordError::InvalidSignature)
        );
        assert_eq!(
            results[3].status,
            PeerWriteStatus::Refused(RecordError::Truncated(0))
        );
        assert_eq!(results[4], results[0]);
        assert_eq!(peers[0].peer().get_status().record_count, 1);
        assert_eq!(
            peers[0]
                .peer()
                .get_write_result(results[1].id)
                .await
                .unwrap(),
            None
        );

        peers[0].start().await.set_paused(true);
        let earlier_result = peers[0].peer().get_write_result(results[0].id).await;
        assert_eq!(earlier_result.unwrap().as_ref(), Some(&results[0]));
        peers[0].peer().set_paused(false);
        let result = &write_records(&peers[0], vec![valid]).await.unwrap()[0];
        assert_eq!(
            (result.id, &result.status),
            (results[0].id, &PeerWriteStatus::Saved)
        );
        assert_eq!(peers[0].peer().get_status().record_count, 1);
    });
}

#[test]
fn replica_with_a_full_disk_does_not_acknowledge() {
    run_simulation(5, async |simulation| {
        let peers = simulation.add_peers(4).await;
        peers[3].disk().set_capacity(Some(0));
        assert_writes_stay_pending(&peers[0], &simulation.create_records(3, 60_000)).await;
        peers[3].disk().set_capacity(None);
        simulation
            .wait_until("the outbox is empty", Duration::from_secs(60), || {
                is_outbox_empty(&peers[0])
            })
            .await;
    });
}

#[test]
fn acknowledgements_of_earlier_attempts_do_not_count() {
    run_simulation(7, async |simulation| {
        let peers = simulation.add_peers(4).await;
        peers[3]
            .process()
            .set_disk_latency(Duration::from_secs(100_000));
        assert_writes_stay_pending(&peers[0], &simulation.create_records(1, 100)).await;
        peers[1].kill();
        peers[3]
            .process()
            .set_disk_latency(Duration::from_millis(2));
        sleep(Duration::from_secs(120)).await;
        assert!(!is_outbox_empty(&peers[0]));
    });
}

#[test]
fn restarted_peer_with_a_wrong_clock_signs_with_network_time() {
    run_simulation(8, async |simulation| {
        let peers = simulation.add_peers(6).await;
        for offset_hours in [24, -24] {
            peers[5].kill();
            simulation
                .get_clock(peers[5].machine())
                .set_offset_us(offset_hours * 3_600_000_000);
            let peer = peers[5].start().await;
            let result = peer
                .write_payload(Bytes::new(), None, WRITE_TIMEOUT)
                .await
                .unwrap();
            assert_eq!(result.status, PeerWriteStatus::Saved);
            let timestamp = peer.read_record(result.id).await.unwrap().timestamp();
            assert!(timestamp.0.abs_diff(simulation.get_true_time().0) < 10_000_000);
        }
    });
}

#[test]
fn without_push_only_a_quorum_receives_a_write() {
    run_simulation(9, async |simulation| {
        let peers = simulation
            .add_configured_peers(8, |config| config.is_push_enabled = false)
            .await;
        sleep(Duration::from_secs(5)).await;
        let id = peers[0]
            .save_records(&simulation.create_records(1, 100))
            .await[0]
            .id;
        // The author, and 5 of the 8 voters.
        assert_eq!(peers.iter().filter(|peer| peer.has_record(id)).count(), 6);
    });
}

#[test]
fn overload_is_refused_and_accepted_writes_are_saved() {
    run_simulation(11, async |simulation| {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let peers = simulation.add_peers(4).await;
        // 24 MB/s, about 10 times the uplink.
        let submissions = (0..50).map(async |index| {
            sleep(index * Duration::from_millis(100)).await;
            let records = simulation.create_records(40, 60_000);
            (
                records[0].id(),
                write_records(&peers[0], encode_records(&records)).await,
            )
        });
        let mut refused_count = 0;
        for (first_id, result) in join_all(submissions).await {
            match result {
                Ok(results) => assert!(
                    results
                        .iter()
                        .all(|result| result.status == PeerWriteStatus::Saved)
                ),
                Err(error) => {
                    assert!(matches!(error, WriteError::Overloaded { .. }));
                    assert!(!peers[0].has_record(first_id));
                    refused_count += 1;
                }
            }
        }
        assert!(
            (10..45).contains(&refused_count),
            "refused_count is {refused_count}"
        );
        let started_at = Instant::now();
        peers[0]
            .save_records(&simulation.create_records(1, 100))
            .await;
        assert!(started_at.elapsed() < Duration::from_secs(1));
    });
}

async fn save_large_outbox(simulation: &Simulation, author: &SimulatedPeer) {
    let records = simulation.create_records(1000, 3000);
    write_records(author, encode_records(&records))
        .await
        .unwrap();
    let duration = simulation
        .wait_until("the outbox is empty", Duration::from_secs(600), || {
            is_outbox_empty(author)
        })
        .await;
    println!("the outbox drained in {:?}", WRITE_TIMEOUT + duration);
}

#[test]
fn large_outbox_is_saved_under_an_upload_limit() {
    run_simulation(12, async |simulation| {
        let peers = simulation
            .add_configured_peers(5, |config| {
                config.limits.upload_bytes_per_second = Some(30_000)
            })
            .await;
        save_large_outbox(&simulation, &peers[4]).await;
    });
}

#[test]
fn large_outbox_is_saved_over_a_slow_uplink() {
    run_simulation(12, async |simulation| {
        let profile = LinkProfile {
            upload_bytes_per_second: Some(30_000),
            ..LinkProfile::HOME
        };
        simulation.network().set_link_profile(4, profile);
        let peers = simulation.add_peers(5).await;
        save_large_outbox(&simulation, &peers[4]).await;
    });
}

#[test]
fn large_records_are_saved_when_every_peer_has_an_upload_limit() {
    for (bytes_per_second, record_count) in [(10_000, 1), (20_000, 1), (50_000, 10), (10_000, 6)] {
        run_simulation(12, async |simulation| {
            let peers = simulation
                .add_configured_peers(12, |config| {
                    config.limits.upload_bytes_per_second = Some(bytes_per_second)
                })
                .await;
            let records = encode_records(&simulation.create_records(record_count, 64_000));
            write_records(&peers[11], records).await.unwrap();
            let is_saved = || is_outbox_empty(&peers[11]);
            let duration = simulation
                .wait_until("all are saved", Duration::from_secs(600), is_saved)
                .await;
            println!(
                "{record_count} records at {bytes_per_second} B/s: {duration:?} after the response"
            );
        });
    }
}

#[test]
fn batch_is_saved_in_time_beside_holders_with_slow_uplinks() {
    for seed in 0..6 {
        run_simulation(seed, async |simulation| {
            let profile = LinkProfile {
                upload_bytes_per_second: Some(20_000),
                ..LinkProfile::HOME
            };
            (0..8).for_each(|machine| simulation.network().set_link_profile(machine, profile));
            let peers = simulation.add_peers(12).await;
            peers[11]
                .save_records(&simulation.create_records(2, 60_000))
                .await;
        });
    }
}

#[test]
fn equal_payloads_in_one_microsecond_become_distinct_records() {
    run_simulation(1, async |simulation| {
        let peer = simulation.add_peers(4).await[0].peer();
        let write_payload = || peer.write_payload("heron".into(), None, WRITE_TIMEOUT);
        let (first, second) = tokio::join!(write_payload(), write_payload());
        assert_ne!(first.unwrap().id, second.unwrap().id);
    });
}
