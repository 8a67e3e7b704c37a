//! Quotas that fill at every holder.

mod merges;
mod small_quotas;

use std::time::Duration;

use futures::future::join_all;
use lumen_core::{ChunkState, VerifiedRecord};
use lumen_peer::reads::ReadError;
use lumen_peer::{Peer, PeerConfig};
use lumen_sim::{SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use lumen_store::Origin;
use tokio::time::sleep;

use crate::catch_up::append_records;

const QUOTA_BYTES: u64 = 1_000_000;
const PAYLOAD_BYTES: usize = 2000;

fn set_quota(config: &mut PeerConfig) {
    config.store.quota_bytes = QUOTA_BYTES;
}

/// Gives replicas the room that [`QUOTA_BYTES`] would without a headroom.
fn set_quota_with_headroom(config: &mut PeerConfig) {
    config.store.quota_bytes = QUOTA_BYTES * 29 / 21;
}

fn sum_transfer_bytes(peers: &[SimulatedPeer]) -> u64 {
    let statuses = peers.iter().map(|peer| peer.peer().get_status());
    statuses.map(|status| status.sync.transfer_bytes).sum()
}

/// Appends to `peer` the `records` of its slice until one does not fit, or `min_room_bytes` remain.
fn fill_store(peer: &SimulatedPeer, records: &[VerifiedRecord], min_room_bytes: u64) {
    let (store, slice) = (peer.peer().store().clone(), peer.peer().get_status().slice);
    let covered = records
        .iter()
        .filter(|record| slice.contains(record.address()));
    for record in covered {
        if store.get_room_bytes() < min_room_bytes
            || (store.append_records(std::slice::from_ref(record), Origin::Replica)).is_err()
        {
            return;
        }
    }
}

#[test]
fn handoff_frees_space_when_every_holder_is_full_and_lacks_a_record() {
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            let peers = simulation
                .add_configured_peers(20, set_quota_with_headroom)
                .await;
            sleep(Duration::from_secs(60)).await;
            let records = simulation.create_records(900, PAYLOAD_BYTES);
            for peer in &peers {
                fill_store(peer, &records, peer.peer().store().get_headroom_bytes());
            }
            let has_record =
                |record: &&VerifiedRecord| peers.iter().any(|peer| peer.has_record(record.id()));
            let stored = Vec::from_iter(records.iter().filter(has_record).cloned());

            let is_repaired = || {
                peers.iter().all(|peer| {
                    peer.count_missing_records(&stored) == 0
                        && peer.peer().store().get_bulk_room_bytes() > QUOTA_BYTES / 50
                })
            };
            let duration = simulation
                .wait_until("every peer has room", Duration::from_secs(600), is_repaired)
                .await;
            println!("{} records; repaired after {duration:?}", stored.len());
            for peer in &peers {
                (peer.save_records(&simulation.create_records(1, PAYLOAD_BYTES))).await;
            }
        });
    }
}

#[test]
fn peer_whose_quota_is_filled_with_replicas_saves_its_own_writes() {
    run_simulation(1, async |simulation| {
        let author = simulation
            .add_configured_peers(1, set_quota)
            .await
            .remove(0);
        simulation.add_peers(3).await;
        fill_store(&author, &simulation.create_records(1000, PAYLOAD_BYTES), 0);
        assert!(author.peer().store().is_full());
        (author.save_records(&simulation.create_records(5, PAYLOAD_BYTES))).await;
    });
}

/// The slices that a burst of 3 quotas leaves cannot all be shortened to fit, so some holders stay full.
#[test]
fn members_save_writes_after_one_author_has_filled_the_network() {
    check_writes_after_burst(0);
}

/// Where the nearest holders are far apart, they cannot take the author's pending writes, which a change
/// of voters copies. The former voters then cannot withdraw, and the change is retried.
#[test]
fn known_issue_full_voters_of_a_sparse_range_cannot_make_room() {
    let panic = std::panic::catch_unwind(|| check_writes_after_burst(1)).unwrap_err();
    let message: &String = panic.downcast_ref().unwrap();
    assert!(
        message.starts_with("sent_bytes is") || message.contains("left: Pending"),
        "{message}"
    );
}

fn check_writes_after_burst(seed: u64) {
    run_simulation(seed, async |simulation| {
        let members = simulation.add_configured_peers(20, set_quota).await;
        let author = simulation.add_peers(1).await.remove(0);
        let records = simulation.create_records(1500, PAYLOAD_BYTES);
        for batch in records.chunks(300) {
            let batch = Vec::from_iter(batch.iter().map(|record| record.bytes().clone()));
            let write = async move |peer: Peer| peer.write_records(batch, WRITE_TIMEOUT).await;
            author.call_peer(write).await.unwrap().unwrap();
        }
        sleep(Duration::from_secs(120)).await;
        let status = author.peer().get_status();
        assert!((1..750).contains(&status.pending_write_count), "{status:?}");
        assert_eq!(status.problems[0].code, "holders_full");

        // The author is still online and retrying.
        let initial_bytes = author.peer().get_status().bytes_sent;
        for member in members.iter().cycle().take(100) {
            (member.save_records(&simulation.create_records(1, PAYLOAD_BYTES))).await;
            sleep(Duration::from_secs(1)).await;
        }
        let sent_bytes = author.peer().get_status().bytes_sent - initial_bytes;
        assert!(sent_bytes < QUOTA_BYTES, "sent_bytes is {sent_bytes}");
    });
}

/// With 4 machines, no peer can withdraw a range.
#[test]
fn no_record_is_sent_to_a_peer_without_room() {
    run_simulation(1, async |simulation| {
        let mut peers = simulation.add_configured_peers(3, set_quota).await;
        peers.extend(simulation.add_peers(1).await);
        append_records(&peers[3..], &simulation.create_records(1000, PAYLOAD_BYTES));
        sleep(Duration::from_secs(300)).await;
        let initial_bytes = sum_transfer_bytes(&peers);
        // Both sides of a round count its bytes.
        assert!(initial_bytes < 2 * 4 * QUOTA_BYTES, "{initial_bytes}");
        for peer in &peers[..3] {
            assert!(peer.peer().store().get_bulk_room_bytes() < 2 * PAYLOAD_BYTES as u64);
        }
        // A first catch-up or spread may fill half of the headroom.
        let get_room_bytes = |peer: &SimulatedPeer| peer.peer().store().get_voting_room_bytes();
        let room_bytes: u64 = peers[..3].iter().map(get_room_bytes).sum();
        let mut byte_count = 0;
        for peer in &peers[..3] {
            peer.start().await;
            let initial_bytes = sum_transfer_bytes(&peers);
            sleep(Duration::from_secs(20)).await;
            byte_count += sum_transfer_bytes(&peers) - initial_bytes;
        }
        let used_bytes = room_bytes - peers[..3].iter().map(get_room_bytes).sum::<u64>();
        assert!(2 * used_bytes > room_bytes, "{used_bytes}, {room_bytes}");
        assert!(byte_count <= 2 * used_bytes, "{byte_count}, {used_bytes}");
        // The first catch-up can choose sources that lack the records too, and a retry takes 90 s.
        let is_full = |peer| get_room_bytes(peer) < 2 * PAYLOAD_BYTES as u64;
        let are_full = || peers[..3].iter().all(is_full);
        simulation
            .wait_until("the room is used", Duration::from_secs(180), are_full)
            .await;
        // A restart adds catch-up, which otherwise sends records without offers.
        peers[0].start().await;
        let initial_bytes = sum_transfer_bytes(&peers);
        sleep(Duration::from_secs(300)).await;
        assert_eq!(sum_transfer_bytes(&peers), initial_bytes);

        // The catch-up of the peer with room uploads nothing, and finishes.
        let peer = peers[3].start().await;
        sleep(Duration::from_secs(60)).await;
        let status = peer.get_status();
        assert_eq!(status.sync.transfer_bytes, 0);
        assert_eq!(status.state, ChunkState::Complete);
    });
}

#[test]
fn stalled_handoff_is_quiet_and_in_the_status() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation
            .add_configured_peers(19, |config| config.store.quota_bytes = 60_000)
            .await;
        // With more room, the source's slice would grow over all addresses that the others give up.
        let source = simulation
            .add_configured_peers(1, |config| config.store.quota_bytes = 6_800_000)
            .await
            .remove(0);
        sleep(Duration::from_secs(60)).await;
        let slice = source.peer().get_status().slice;
        let mut records = simulation.create_records(100, 60_000);
        records.retain(|record| !slice.contains(record.address()));
        append_records(std::slice::from_ref(&source), &records);
        let has_problem = || {
            let problems = source.peer().get_status().problems;
            (problems.iter()).any(|problem| problem.code == "handoff_stalled")
        };
        sleep(Duration::from_secs(600)).await;
        assert!(has_problem());
        let initial_bytes = source.peer().get_status().bytes_sent;
        sleep(Duration::from_secs(120)).await;
        let sent_bytes = source.peer().get_status().bytes_sent - initial_bytes;
        assert!(sent_bytes < 120_000, "sent_bytes is {sent_bytes}");

        for peer in &peers {
            peer.configure(|config| config.store = Default::default());
            peer.start().await;
            sleep(Duration::from_secs(5)).await;
        }
        let is_handed_off = || {
            let outside_range = source.peer().get_status().slice.complement();
            let has_replicas = |record: &VerifiedRecord| {
                (peers.iter().filter(|peer| peer.has_record(record.id()))).count() >= 4
            };
            !has_problem()
                && source.peer().store().get_index().count_range(outside_range) == 0
                && records.iter().all(has_replicas)
        };
        simulation
            .wait_until("the handoff ends", Duration::from_secs(180), is_handed_off)
            .await;
    });
}

#[test]
fn holders_that_refused_a_record_confirm_no_absence_after_its_replicas_have_gone() {
    run_simulation(1, async |simulation| {
        // With a fourth replica, the full peers would withdraw the record's address.
        let full_peers = simulation.add_peers(3).await;
        let replicas = simulation.add_peers(3).await;
        for peer in &full_peers {
            peer.configure(|config| config.store.quota_bytes = 20_000);
        }
        sleep(Duration::from_secs(10)).await;
        join_all(full_peers.iter().map(SimulatedPeer::start)).await;
        sleep(Duration::from_mins(2)).await;
        simulation.wait_until_complete().await;
        let records = simulation.create_records(1, 60_000);
        append_records(&replicas, &records);
        let newcomers = replace_replicas(&simulation, &full_peers, &replicas, &records[0]).await;
        for peer in &full_peers {
            assert_eq!(peer.count_missing_records(&records), 1);
        }
        for peer in &newcomers {
            let problems = peer.peer().get_status().problems;
            assert!(problems.iter().any(|it| it.code == "possible_loss"));
        }
        assert!(return_replicas(&replicas[1..], &newcomers, &records[0]).await);
    });
}

/// Two of the 4 replicas are a quorum only where a full peer has become a voter, which depends on the
/// record's address. Three are one everywhere.
#[test]
fn holders_that_withdrew_for_lack_of_room_confirm_no_absence_after_the_replicas_have_gone() {
    let is_quorum_of_two = |seed| {
        run_simulation(seed, async |simulation| {
            let full_peers = simulation
                .add_configured_peers(3, |config| config.store.quota_bytes = 60_000)
                .await;
            let replicas = simulation.add_peers(4).await;
            sleep(Duration::from_mins(2)).await;
            let records = simulation.create_records(1, 60_000);
            let record = &records[0];
            replicas[0].save_records(&records).await;
            let newcomers = replace_replicas(&simulation, &full_peers, &replicas, record).await;
            // `replicas[3]` was the last complete holder.
            let is_quorum = return_replicas(&replicas[2..], &newcomers, record).await;
            assert!(is_quorum || return_replicas(&replicas[1..2], &newcomers, record).await);
            is_quorum
        })
    };
    assert!(Vec::from_iter((1..=12).map(is_quorum_of_two)).contains(&true));
}

/// Kills the `replicas` of `record` and returns 3 new peers. Asserts that the record is unavailable.
async fn replace_replicas(
    simulation: &Simulation,
    full_peers: &[SimulatedPeer],
    replicas: &[SimulatedPeer],
    record: &VerifiedRecord,
) -> Vec<SimulatedPeer> {
    // One at a time, so that no partition is suspected.
    for peer in replicas {
        sleep(Duration::from_mins(6)).await;
        peer.kill();
    }
    sleep(Duration::from_mins(1)).await;
    let add_peer = |_| simulation.add_peer(simulation.allocate_machine());
    let newcomers = join_all((0..3).map(add_peer)).await;
    sleep(Duration::from_mins(10)).await;
    for peer in full_peers.iter().chain(&newcomers) {
        let result = peer.peer().read_record(record.id()).await;
        assert_eq!(result, Err(ReadError::Unavailable), "peer-{}", peer.index());
    }
    newcomers
}

/// Starts the `replicas` of `record`. Asserts that the `newcomers` get it, and returns whether all confirm an absence.
async fn return_replicas(
    replicas: &[SimulatedPeer],
    newcomers: &[SimulatedPeer],
    record: &VerifiedRecord,
) -> bool {
    for peer in replicas {
        peer.start().await;
    }
    sleep(Duration::from_mins(3)).await;
    let mut absent_id = record.id();
    absent_id.0[31] ^= 1;
    let mut is_confirmed = true;
    for peer in newcomers {
        assert!(peer.has_record(record.id()), "peer-{}", peer.index());
        is_confirmed &= peer.peer().read_record(absent_id).await == Err(ReadError::NotFound);
    }
    is_confirmed
}
