//! Peers that shut down during their handoff.

use super::*;

#[test]
fn offline_announcers_veto_misses_only_if_they_form_a_write_quorum() {
    for (leaving_count, shutdown_count, expected_error) in [
        (1, 0, ReadError::NotFound),
        (2, 0, ReadError::NotFound),
        (3, 0, ReadError::Unavailable),
        (1, 2, ReadError::NotFound),
    ] {
        run_simulation(1, async |simulation| {
            let peers = simulation.add_peers(8).await;
            append_records(&peers, &simulation.create_records(1000, 10));
            sleep(Duration::from_secs(120)).await;
            for peer in &peers[4..4 + shutdown_count] {
                peer.shut_down().await;
                sleep(Duration::from_secs(30)).await;
            }
            let interrupt_handoff = async |peer: &SimulatedPeer| {
                let handle = peer.peer();
                let shut_down = async {
                    while !handle.get_status().slice.is_empty() {
                        sleep(Duration::from_millis(1)).await;
                    }
                    sleep(Duration::from_millis(300)).await;
                    peer.shut_down().await;
                };
                let leave_network =
                    peer.call_peer(async |peer| peer.leave_network(Duration::from_secs(60)).await);
                tokio::join!(biased; leave_network, shut_down);
            };
            futures::future::join_all(peers[..leaving_count].iter().map(interrupt_handoff)).await;
            sleep(Duration::from_secs(5)).await;
            for record in simulation.create_records(10, 10) {
                let result = peers[7].peer().read_record(record.id()).await;
                assert_eq!(
                    result.as_ref().err(),
                    Some(&expected_error),
                    "{leaving_count} peers"
                );
            }
        });
    }
}

#[test]
fn veto_for_an_offline_announcer_is_in_the_status_of_the_reader() {
    run_simulation(3, async |simulation| {
        simulation.set_replication(5);
        let mut peers = simulation.add_peers(16).await;
        let source = peers.pop().unwrap();
        sleep(Duration::from_secs(60)).await;
        let mut records = simulation.create_records(300, 10_000);
        let slice = source.peer().get_status().slice;
        records.retain(|record| !slice.contains(record.address()));
        append_records(std::slice::from_ref(&source), &records);
        source.configure(|config| config.limits.upload_bytes_per_second = Some(100_000));
        source.start().await;
        sleep(Duration::from_secs(5)).await;
        source.kill();
        sleep(Duration::from_secs(30)).await;
        records.retain(|record| !peers.iter().any(|peer| peer.has_record(record.id())));
        let (reader, id) = (peers[0].peer(), records[0].id());
        let assert_problem = || {
            let problem = reader.get_status().problems.pop().unwrap();
            assert_eq!(problem.code, "reads_unavailable");
            assert!(problem.message.contains("hands off"), "{problem:?}");
        };
        assert_eq!(reader.read_record(id).await, Err(ReadError::Unavailable));
        assert_problem();
        sleep(Duration::from_secs(100)).await;
        assert_eq!(reader.get_status().problems, []);

        lumen_sim::list_all_pages(&peers[0], lumen_sim::UNFILTERED_QUERY).await;
        assert_problem();
        sleep(Duration::from_secs(55)).await;
        lumen_sim::list_all_pages(&peers[0], lumen_sim::UNFILTERED_QUERY).await;
        assert_eq!(reader.get_status().problems, []);
    });
}
