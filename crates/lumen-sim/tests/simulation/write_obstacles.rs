//! Writes that cannot be saved: their timeouts, their traffic, and their cause in the status.

use std::time::Duration;

use bytes::Bytes;
use lumen_peer::writes::{PeerWriteResult, PeerWriteStatus, WriteError};
use lumen_sim::{LinkProfile, SimulatedPeer, Simulation, run_simulation};
use lumen_store::StoreError;
use tokio::time::{Instant, sleep};

use crate::writes::{assert_writes_stay_pending, encode_records, write_records};

use crate::own_records::write_pending_records;

const MINUTE: Duration = Duration::from_secs(60);

fn list_problem_codes(peer: &SimulatedPeer) -> Vec<String> {
    let problems = peer.peer().get_status().problems;
    problems.into_iter().map(|problem| problem.code).collect()
}

async fn write_payload(
    peer: &SimulatedPeer,
    payload: Vec<u8>,
    timeout: Duration,
) -> Result<PeerWriteResult, WriteError> {
    let payload = Bytes::from(payload);
    let writing =
        peer.call_peer(async move |peer| peer.write_payload(payload, None, timeout).await);
    writing.await.expect("the peer is running")
}

/// The bytes that all peers send within `duration`.
async fn measure_sent_bytes(simulation: &Simulation, duration: Duration) -> u64 {
    let sum_sent_bytes = || -> u64 {
        let peers = simulation.get_online_peers();
        peers
            .iter()
            .map(|peer| peer.peer().get_status().bytes_sent)
            .sum()
    };
    let initial_bytes = sum_sent_bytes();
    sleep(duration).await;
    sum_sent_bytes() - initial_bytes
}

async fn wait_until_saved(simulation: &Simulation, author: &SimulatedPeer, timeout: Duration) {
    let is_saved = || author.peer().get_status().pending_write_count == 0;
    simulation
        .wait_until("the outbox is empty", timeout, is_saved)
        .await;
    assert_eq!(list_problem_codes(author), [""; 0]);
}

#[test]
fn stalled_disk_is_reported_and_writes_end_at_their_timeout() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let author = &peers[0];
        author.process().set_disk_latency(Duration::from_hours(100));
        let timeout = Duration::from_secs(2);
        for index in 0..10 {
            let start = Instant::now();
            let result = write_payload(author, vec![index], timeout).await;
            assert!(matches!(
                result,
                Err(WriteError::Store(StoreError::Stalled))
            ));
            let expected_seconds = if index == 0 { 5 } else { 2 };
            assert_eq!(start.elapsed().as_secs(), expected_seconds);
        }
        assert_eq!(list_problem_codes(author), ["disk_stalled"]);
        peers[1]
            .save_records(&simulation.create_records(1, 100))
            .await;
    });
}

#[test]
fn write_outlasts_a_stall_that_is_shorter_than_its_timeout() {
    run_simulation(2, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let author = &peers[0];
        // A job keeps its latency, so a state file of the joins could stay stalled after the writes.
        sleep(MINUTE).await;
        author.process().set_disk_latency(MINUTE);
        let writes = (0..20).map(async |index| {
            sleep(Duration::from_secs(index)).await;
            write_payload(author, vec![index as u8], 10 * MINUTE).await
        });
        let recovery = async {
            let is_stalled = || list_problem_codes(author) == ["disk_stalled"];
            simulation
                .wait_until("the stall is reported", MINUTE, is_stalled)
                .await;
            author.process().set_disk_latency(Duration::from_millis(2));
        };
        let (results, ()) = tokio::join!(biased; futures::future::join_all(writes), recovery);
        for result in results {
            assert_eq!(result.unwrap().status, PeerWriteStatus::Saved);
        }
        assert_eq!(list_problem_codes(author), [""; 0]);
    });
}

#[test]
fn holders_that_do_not_acknowledge_are_reported() {
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(4).await;
        peers[3].disk().fail_syncs(0, u64::from(u32::MAX));
        assert_writes_stay_pending(&peers[0], &simulation.create_records(1, 100)).await;
        assert_eq!(list_problem_codes(&peers[0]), ["holders_unavailable"]);
        peers[3].disk().fail_syncs(0, 0);
        wait_until_saved(&simulation, &peers[0], 2 * MINUTE).await;
    });
}

#[test]
fn write_signed_offline_with_a_clock_ahead_is_reported_and_sent_only_when_it_is_due() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(5).await;
        let (author, others) = peers.split_last().unwrap();
        let clock = simulation.get_clock(author.machine());
        author.kill();
        others.iter().for_each(|peer| peer.peer().set_paused(true));
        clock.set_offset_us(3_600_000_000);
        author.start().await;
        let mut payload = vec![0; 60_000];
        simulation.with_rng(|rng| rand::RngExt::fill(rng, &mut payload[..]));
        let result = write_payload(author, payload, Duration::ZERO).await;
        assert_eq!(result.unwrap().status, PeerWriteStatus::Pending);
        author.kill();
        clock.set_offset_us(0);
        others.iter().for_each(|peer| peer.peer().set_paused(false));
        author.start().await;
        sleep(2 * MINUTE).await;
        assert_eq!(list_problem_codes(author), ["future_writes"]);
        let pending_bytes = measure_sent_bytes(&simulation, 5 * MINUTE).await;

        wait_until_saved(&simulation, author, 50 * MINUTE).await;
        sleep(5 * MINUTE).await;
        let idle_bytes = measure_sent_bytes(&simulation, 5 * MINUTE).await;
        assert!(
            pending_bytes < idle_bytes + 60_000,
            "{pending_bytes}, {idle_bytes}"
        );
    });
}

#[test]
fn full_holders_get_no_body_and_are_reported_until_others_have_room() {
    run_simulation(5, async |simulation| {
        let holders = simulation
            .add_configured_peers(4, |config| config.store.quota_bytes = 2_000_000)
            .await;
        let author = simulation.add_peers(1).await.remove(0);
        let records = encode_records(&simulation.create_records(60, 60_000));
        write_records(&author, records).await.unwrap();
        sleep(MINUTE).await;
        let pending_bytes = author.peer().get_status().pending_write_count * 60_000;
        assert!(
            (1_500_000..2_500_000).contains(&pending_bytes),
            "{pending_bytes}"
        );
        assert_eq!(list_problem_codes(&author), ["holders_full"]);
        let sent_bytes = measure_sent_bytes(&simulation, 2 * MINUTE).await;
        assert!(sent_bytes < pending_bytes / 4, "{sent_bytes}");

        for holder in &holders[..3] {
            holder.shut_down().await;
            holder.configure(|config| config.store.quota_bytes = 100_000_000);
            holder.start().await;
        }
        wait_until_saved(&simulation, &author, 2 * MINUTE).await;
    });
}

#[test]
fn congestion_is_reported_while_it_lasts() {
    run_simulation(6, async |simulation| {
        let peers = simulation.add_peers(8).await;
        for (latency_ms, is_congested) in [(1500, true), (20, false)] {
            let latency = Duration::from_millis(latency_ms);
            let profile = LinkProfile {
                latency,
                ..LinkProfile::HOME
            };
            simulation
                .network()
                .set_link_profile(peers[0].machine(), profile);
            let is_status_current =
                || list_problem_codes(&peers[0]).contains(&"congested".into()) == is_congested;
            simulation
                .wait_until("the status is current", 2 * MINUTE, is_status_current)
                .await;
        }
    });
}

#[test]
fn full_holders_save_a_resubmission_only_if_their_copies_are_intact() {
    run_simulation(5, async |simulation| {
        let holders = simulation
            .add_configured_peers(4, |config| config.store.quota_bytes = 2_000_000)
            .await;
        let author = simulation.add_peers(1).await.remove(0);
        let records = simulation.create_records(2, 60_000);
        author.save_records(&records).await;
        let excess_records = encode_records(&simulation.create_records(60, 60_000));
        write_records(&author, excess_records).await.unwrap();
        sleep(MINUTE).await;
        assert_eq!(list_problem_codes(&author), ["holders_full"]);
        assert_eq!(
            author.save_records(&records[..1]).await[0].replicas.len(),
            3
        );

        // A resubmission that has timed out has no receipt.
        write_pending_records(&author, &records[..1]).await;
        author.shut_down().await;
        author.start().await.set_paused(false);
        let is_saved = || {
            !author
                .peer()
                .store()
                .is_write_pending(&records[0].id().prefix())
        };
        simulation
            .wait_until("the resubmission is saved", 2 * MINUTE, is_saved)
            .await;

        for holder in &holders[..2] {
            for name in holder
                .disk()
                .read_files()
                .keys()
                .filter(|name| name.ends_with(".log"))
            {
                holder.disk().set_unreadable_range(name, 0..usize::MAX);
            }
            holder.disk().fail_syncs(0, u64::from(u32::MAX));
        }
        let results = write_records(&author, encode_records(&records[1..]))
            .await
            .unwrap();
        assert_eq!(results[0].status, PeerWriteStatus::Pending);
    });
}
