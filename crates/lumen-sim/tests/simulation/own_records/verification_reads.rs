//! The disk reads that audits and departures cause at the holders.

use std::time::Duration;

use lumen_sim::{SimulatedPeer, run_simulation};
use tokio::time::sleep;

use crate::catch_up::append_records;
use crate::own_records::{add_held_saves, start_ring};

fn sum_read_bytes(peers: &[SimulatedPeer]) -> u64 {
    peers.iter().map(|peer| peer.disk().get_read_bytes()).sum()
}

fn sum_log_bytes(peers: &[SimulatedPeer]) -> u64 {
    (peers.iter().map(|peer| peer.peer().store().get_log_bytes())).sum()
}

/// A holder reads each record that it is offered.
#[test]
fn periodic_audit_offers_no_save_while_the_lineage_is_unchanged() {
    run_simulation(1, async |simulation| {
        let (author, peers) = start_ring(&simulation).await;
        let measure_sent_bytes = async || {
            let peer = author.start().await;
            sleep(Duration::from_secs(45)).await;
            assert!(!peer.get_status().repair.is_auditing);
            let initial_bytes = peer.get_status().bytes_sent;
            sleep(Duration::from_mins(19)).await;
            peer.get_status().bytes_sent - initial_bytes
        };
        let idle_bytes = measure_sent_bytes().await;
        add_held_saves(&simulation, &author, &peers, 12_000);
        let audit_bytes = measure_sent_bytes().await.saturating_sub(idle_bytes);
        let id_bytes = 16 * author.peer().get_status().store.own_record_count;
        // Each of the 4 audits would otherwise send all IDs.
        assert!(audit_bytes < id_bytes, "{audit_bytes} of {id_bytes} bytes");
    });
}

#[test]
fn concurrent_offers_of_a_departure_share_their_reads() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(5).await;
        append_records(&peers, &simulation.create_records(30_000, 20));
        let (leaver, holders) = peers.split_last().unwrap();
        for holder in holders {
            holder.process().set_disk_latency(Duration::from_secs(1));
        }
        let initial_bytes = sum_read_bytes(holders);
        let leaving =
            leaver.call_peer(async |peer| peer.leave_network(Duration::from_mins(10)).await);
        assert_eq!(leaving.await.unwrap(), Default::default());
        let pass_count = (sum_read_bytes(holders) - initial_bytes) / sum_log_bytes(holders);
        // The records fill 15 offers.
        assert!((1..=8).contains(&pass_count), "{pass_count} passes");
    });
}
