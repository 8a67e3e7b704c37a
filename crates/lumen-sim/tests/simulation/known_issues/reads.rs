//! Reads and listings that omit a record or exceed their time bound.

use std::time::Duration;

use lumen_core::AddressRange;
use lumen_peer::reads::ReadError;
use lumen_sim::{LinkProfile, SimulatedPeer, UNFILTERED_QUERY, list_all_pages, run_simulation};
use tokio::time::{Instant, sleep};

use crate::catch_up::append_records;

fn stall_disks(peers: &[SimulatedPeer]) {
    for peer in peers {
        peer.process().set_disk_latency(Duration::from_hours(10));
    }
}

#[test]
#[should_panic(expected = "a whole listing omits the record of a holder that reported a mismatch")]
fn known_issue_stalled_holder_with_a_smaller_different_set_counts_as_silent() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let records = simulation.create_records(3, 100);
        append_records(&peers[..2], &records[..1]);
        append_records(&peers[2..], &records[1..]);
        stall_disks(&peers[..2]);
        let (ids, uncovered_ranges) = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert!(
            ids.contains(&records[0].id()) || !uncovered_ranges.is_empty(),
            "a whole listing omits the record of a holder that reported a mismatch"
        );
    });
}

/// `lumen export` repeats the request for an uncovered range, and keeps only the last result.
#[test]
#[should_panic(expected = "the repeated listing is whole without the reported record")]
fn known_issue_repeated_listing_forgets_a_holder_that_reported_records() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(6).await;
        append_records(&peers[..2], &simulation.create_records(1, 100));
        stall_disks(&peers[..2]);
        let listing = list_all_pages(&peers[5], UNFILTERED_QUERY).await;
        assert_eq!(listing, (Vec::new(), vec![AddressRange::FULL]));
        peers[..2].iter().for_each(SimulatedPeer::suspend);
        assert_ne!(
            list_all_pages(&peers[5], UNFILTERED_QUERY).await,
            (Vec::new(), Vec::new()),
            "the repeated listing is whole without the reported record"
        );
    });
}

#[test]
#[should_panic(expected = "the proof omits 2 silent machines after the loss of a third")]
fn known_issue_two_silent_holders_are_omitted_after_the_third_replica_is_lost() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(7).await;
        sleep(Duration::from_secs(120)).await;
        peers[2].kill();
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(1, 100);
        append_records(&peers[..2], &records);
        peers[..2].iter().for_each(SimulatedPeer::suspend);
        assert_ne!(
            peers[6].peer().read_record(records[0].id()).await,
            Err(ReadError::NotFound),
            "the proof omits 2 silent machines after the loss of a third"
        );
    });
}

#[test]
#[should_panic(expected = "although holders on fast links have the record")]
fn known_issue_holder_just_above_the_minimum_rate_is_not_hedged() {
    run_simulation(1, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(20).await;
        sleep(Duration::from_secs(120)).await;
        let records = simulation.create_records(1, 65_536);
        let (holders, readers): (Vec<_>, Vec<_>) =
            (peers.into_iter()).partition(|peer| peer.count_missing_records(&records) > 0);
        append_records(&holders, &records);
        // Each holder is the only slow one in turn, so the readers' ranking does not matter.
        for holder in &holders {
            let link = LinkProfile {
                upload_bytes_per_second: Some(4000),
                ..LinkProfile::default()
            };
            (simulation.network()).set_link_profile(holder.machine(), link);
            for reader in &readers {
                let started_at = Instant::now();
                reader.peer().read_record(records[0].id()).await.unwrap();
                let duration = started_at.elapsed();
                assert!(
                    duration <= Duration::from_secs(8),
                    "the read took {duration:?}, although holders on fast links have the record"
                );
            }
            (simulation.network()).set_link_profile(holder.machine(), LinkProfile::default());
            sleep(Duration::from_secs(60)).await;
        }
    });
}
