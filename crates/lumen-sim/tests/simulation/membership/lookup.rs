//! Look-ups of holders and peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_peer::membership::Freshness;
use lumen_sim::scale::TrueRing;
use rand::RngExt;
use tokio::time::Instant;

use super::{create_ring, run_test, sleep_seconds};

#[test]
fn lookups_return_exactly_the_holders() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 250).await;
        let truth = TrueRing::new(&ring.list_online_peers());
        for peer in &ring.peers {
            let address = simulation.with_rng(|rng| rng.random());
            let holders = peer
                .membership
                .find_holders(address, Freshness::Cached)
                .await
                .unwrap();
            assert!(holders.range.contains(address));
            let mut expected = truth.list_relevant_records(holders.range);
            expected.retain(|_, record| record.slice.range().overlaps(holders.range));
            let found: BTreeSet<_> = holders
                .peers
                .iter()
                .map(|record| record.peer_id())
                .collect();
            assert_eq!(found, expected.into_keys().collect());
        }
        let membership = &ring.peers[0].membership;
        for peer in &ring.peers[1..20] {
            assert_eq!(
                membership.find_peer(peer.peer_id()).await,
                Some(peer.membership.get_own_record())
            );
        }
        assert_eq!(
            membership
                .find_peer(simulation.create_key().peer_id())
                .await,
            None
        );
    });
}

#[test]
fn lookups_do_not_wait_for_the_timeouts_of_dead_hops() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 150).await;
        ring.peers
            .iter()
            .step_by(4)
            .for_each(|peer| peer.process.kill());
        let start = Instant::now();
        let lookups = ring.list_online_peers().into_iter().map(|peer| {
            peer.membership
                .find_holders(simulation.with_rng(|rng| rng.random()), Freshness::Fresh)
        });
        assert!(join_all(lookups).await.iter().all(Result::is_ok));
        assert!(start.elapsed() < Duration::from_secs(3));
    });
}

#[test]
fn idle_peers_do_not_probe_the_contacts_that_their_ring_has_named() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 150).await;
        sleep_seconds(120).await;
        simulation.network().take_packet_kinds();
        sleep_seconds(900).await;
        let [probe_count, ..] = simulation.network().take_packet_kinds()["membership#9"];
        let probes_per_peer = probe_count / ring.peers.len() as u64;
        assert!(probes_per_peer < 25, "{probes_per_peer}");
    });
}

#[test]
fn lookups_share_a_result_until_a_holder_is_unreachable() {
    run_test(async |simulation| {
        let ring = create_ring(&simulation, 100).await;
        let membership = &ring.peers[0].membership;
        let address = membership.get_own_record().position() ^ (1 << 31);
        let find = async |freshness| membership.find_holders(address, freshness).await.unwrap();
        let results = join_all((0..10).map(|_| find(Freshness::Fresh))).await;
        assert!(
            results
                .iter()
                .all(|result| Arc::ptr_eq(result, &results[0]))
        );
        assert!(Arc::ptr_eq(&find(Freshness::Cached).await, &results[0]));
        let fresh = find(Freshness::Fresh).await;
        assert!(!Arc::ptr_eq(&fresh, &results[0]));
        membership.report_unreachable(fresh.peers[0].peer_id());
        assert!(!Arc::ptr_eq(&find(Freshness::Cached).await, &fresh));
    });
}

#[test]
fn new_peers_join_although_most_routes_of_their_contact_have_departed() {
    run_test(async |simulation| {
        let mut ring = create_ring(&simulation, 400).await;
        let contact = ring.peers[0].membership.clone();
        // The contact keeps its neighbors, so nothing renews its routes.
        let known_range = contact.get_neighborhood().known_range;
        let departing = (ring.peers.iter().enumerate()).filter(|(index, peer)| {
            *index < 340 && !known_range.contains(peer.peer_id().position())
        });
        for (_, peer) in departing {
            peer.membership.announce_departure().await;
            peer.process.kill();
        }
        sleep_seconds(5).await;
        let mut ticket = contact.create_ticket();
        ticket.contacts.truncate(1);
        ring.ticket = Some(ticket);
        ring.add_peers(40, Duration::from_secs(1)).await;
        let durations =
            join_all(ring.peers[400..].iter().map(|peer| peer.wait_until_known())).await;
        let max_duration = durations.into_iter().max().unwrap();
        assert!(max_duration < Duration::from_secs(10), "{max_duration:?}");
    });
}
