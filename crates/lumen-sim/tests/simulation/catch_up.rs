//! Catch-up on home links. All durations are virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::ranges::get_incomplete_ranges;
use lumen_core::{Address, AddressRange, ChunkState, PeerId, RecordId, Retraction, VerifiedRecord};
use lumen_net::{Service, encode_batch};
use lumen_quorum::Voter;
use lumen_sim::mock_messages::create_direct_request;
use lumen_sim::{
    Direction, HostKind, LinkProfile, MockPeer, SimulatedPeer, Simulation, run_simulation,
};
use lumen_store::Origin;
use tokio::time::{Instant, sleep, timeout_at};

const SOURCE_COUNT: usize = 10;
/// Of 9 voters.
const QUORUM_SIZE: usize = 5;
/// With 4 kB payloads, this many records occupy a home downlink for [`DOWNLINK_TIME`].
const LARGE_RECORD_COUNT: usize = 12_000;
const DOWNLINK_TIME: Duration = Duration::from_secs(4);

/// Puts `records` on the disks of `peers` without any network traffic.
pub fn append_records(peers: &[SimulatedPeer], records: &[VerifiedRecord]) {
    for peer in peers {
        peer.peer()
            .store()
            .append_records(records, Origin::Replica)
            .unwrap();
    }
}

/// The voters of `address` that `holder` knows, the proposed ones included.
pub fn list_voter_ids(holder: &SimulatedPeer, address: Address) -> BTreeSet<PeerId> {
    let histories = holder.peer().get_voter_histories();
    let configurations = histories.get(address).iter_configurations();
    (configurations
        .flat_map(|it| it.voters())
        .map(|it| it.peer_id))
    .collect()
}

/// Waits until every address has `voter_count` voters and no proposal. Every slice must be the whole ring.
pub async fn wait_for_voters(simulation: &Simulation, voter_count: usize) {
    let has_voters = |peer: &SimulatedPeer| {
        let histories = peer.peer().get_voter_histories();
        (histories.iter_parts(AddressRange::FULL)).all(|(_, history)| {
            (history.iter_configurations().map(|it| it.voters().len())).eq([voter_count])
        })
    };
    let is_settled = || simulation.get_online_peers().iter().all(has_voters);
    (simulation.wait_until(
        "the voters are installed",
        Duration::from_secs(60),
        is_settled,
    ))
    .await;
}

/// A stopped peer, and sources that hold records that it lacks. Every slice is the whole ring.
struct Fixture {
    simulation: Simulation,
    returning: SimulatedPeer,
    sources: Vec<SimulatedPeer>,
    missing: Vec<VerifiedRecord>,
}

impl Fixture {
    async fn create(simulation: Simulation, missing_count: usize) -> Self {
        simulation
            .network()
            .set_default_link_profile(LinkProfile::HOME);
        let mut sources = simulation.add_peers(SOURCE_COUNT + 1).await;
        append_records(&sources, &simulation.create_records(2000, 100));
        let returning = sources.pop().unwrap();
        returning.kill();
        sleep(Duration::from_secs(120)).await;
        let missing = simulation.create_records(missing_count, 4000);
        append_records(&sources, &missing);
        Self {
            simulation,
            returning,
            sources,
            missing,
        }
    }

    /// The 9 sources that are voters, in order.
    fn list_voters(&self) -> Vec<SimulatedPeer> {
        let voter_ids = list_voter_ids(&self.sources[0], 0);
        let mut voters = self.sources.clone();
        voters.retain(|source| voter_ids.contains(&source.peer_id()));
        assert_eq!((voter_ids.len(), voters.len()), (9, 9));
        voters
    }

    /// Puts new records on only the quorum that begins at voter `first_index`, and returns that quorum.
    fn save_on_quorum(&mut self, first_index: usize, record_count: usize) -> Vec<SimulatedPeer> {
        let quorum = self.list_voters()[first_index..][..QUORUM_SIZE].to_vec();
        let records = self.simulation.create_records(record_count, 100);
        append_records(&quorum, &records);
        self.missing.extend(records);
        quorum
    }

    /// Gives the sources from `first_index` on a round trip of almost 2 s.
    fn delay_sources(&self, first_index: usize) {
        let distant_link = LinkProfile {
            latency: Duration::from_millis(900),
            ..LinkProfile::HOME
        };
        for source in &self.sources[first_index..] {
            (self.simulation.network()).set_link_profile(source.machine(), distant_link);
        }
    }

    /// Checks the store at the moment when the peer reports `complete`, and returns the wait.
    async fn wait_until_complete(&self) -> Duration {
        let peer = self.returning.peer();
        let is_complete = || peer.get_status().state == ChunkState::Complete;
        let duration = self
            .simulation
            .wait_until(
                "the peer is complete",
                Duration::from_secs(120),
                is_complete,
            )
            .await;
        assert_eq!(self.returning.count_missing_records(&self.missing), 0);
        duration
    }

    /// Like `wait_until_complete`, and checks that no record was received twice.
    async fn wait_for_catch_up(&self) -> Duration {
        let duration = self.wait_until_complete().await;
        let peer = self.returning.peer();
        assert_eq!(peer.get_status().sync.duplicate_records_received, 0);
        println!(
            "{duration:?}, {} bytes received",
            peer.get_status().bytes_received
        );
        duration
    }
}

#[test]
fn large_difference_fills_the_downlink() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::create(simulation, LARGE_RECORD_COUNT).await;
        let peer = fixture.returning.start().await;
        assert!(fixture.wait_for_catch_up().await < DOWNLINK_TIME + Duration::from_millis(1500));
        let segments = peer.get_region_progress().segments;
        let mapped_count: u32 = segments
            .iter()
            .flat_map(|segment| &segment.record_counts)
            .sum();
        assert_eq!(mapped_count as usize, LARGE_RECORD_COUNT);
    });
}

/// The records need 19 s of all uplinks. A division in advance, corrected by preemptions, takes 37 s.
#[test]
fn unequal_sources_get_unequal_shares() {
    run_simulation(33, async |simulation| {
        for machine in 1..=SOURCE_COUNT {
            (simulation.network()).set_host_kind(machine, HostKind::PortRestricted);
        }
        let fixture = Fixture::create(simulation, 2 * LARGE_RECORD_COUNT).await;
        for (index, source) in (0..).zip(&fixture.sources).skip(1) {
            let link = LinkProfile {
                upload_bytes_per_second: Some(120_000 + index * 40_000),
                ..LinkProfile::HOME
            };
            (fixture.simulation.network()).set_link_profile(source.machine(), link);
        }
        fixture.returning.start().await;
        assert!(fixture.wait_for_catch_up().await < Duration::from_secs(32));
    });
}

#[test]
fn dead_neighbors_delay_no_record_and_delay_complete_only_as_a_majority() {
    for dead_count in [2, 4, 5] {
        run_simulation(2, async |simulation| {
            let fixture = Fixture::create(simulation, 50).await;
            let voters = fixture.list_voters();
            let dead_sources = Vec::from_iter(voters.iter().step_by(2).take(dead_count));
            dead_sources.iter().for_each(|source| source.kill());
            fixture.returning.start().await;
            let has_records = || fixture.returning.count_missing_records(&fixture.missing) == 0;
            let timeout = Duration::from_secs(2);
            let duration = (fixture.simulation)
                .wait_until("the peer has the records", timeout, has_records)
                .await;
            if dead_count < QUORUM_SIZE {
                return assert!(duration + fixture.wait_for_catch_up().await < timeout);
            }
            sleep(Duration::from_secs(20) - duration).await;
            assert_eq!(
                fixture.returning.peer().get_status().state,
                ChunkState::Partial
            );
            for source in dead_sources {
                source.start().await;
            }
            assert!(fixture.wait_for_catch_up().await < Duration::from_secs(20));
        });
    }
}

#[test]
fn sources_behind_nat_get_work_although_public_ones_connect_first() {
    for kind in [HostKind::Public, HostKind::PortRestricted] {
        run_simulation(1, async |simulation| {
            for machine in 2..SOURCE_COUNT {
                (simulation.network()).set_host_kind(machine, HostKind::PortRestricted);
            }
            simulation.network().set_host_kind(SOURCE_COUNT, kind);
            let fixture = Fixture::create(simulation, LARGE_RECORD_COUNT).await;
            let peer = fixture.returning.start().await;
            sleep(DOWNLINK_TIME / 4).await;
            // Catch-up dials until 8 uplinks are usable, of which only 2 are public here.
            let source_count = peer.get_status().sync.active_source_count;
            assert!(source_count >= 8, "source_count = {source_count}");
            fixture.wait_for_catch_up().await;
        });
    }
}

#[test]
fn forwarded_sources_get_work_only_in_a_large_difference() {
    for (missing_count, expected_source_count) in [(40, 2), (LARGE_RECORD_COUNT, SOURCE_COUNT)] {
        run_simulation(2, async |simulation| {
            for machine in 2..=SOURCE_COUNT {
                (simulation.network()).set_host_kind(machine, HostKind::Symmetric);
            }
            let fixture = Fixture::create(simulation, missing_count).await;
            let count_sent = |source: &SimulatedPeer| source.peer().get_status().sync.records_sent;
            let initial_counts = Vec::from_iter(fixture.sources.iter().map(count_sent));
            fixture.returning.start().await;
            fixture.wait_for_catch_up().await;
            let counts = fixture.sources.iter().map(count_sent).zip(initial_counts);
            let source_count = counts.filter(|(count, initial)| count > initial).count();
            assert_eq!(source_count, expected_source_count);
        });
    }
}

#[test]
fn idle_sources_take_work_from_a_slow_and_a_dying_source() {
    run_simulation(3, async |simulation| {
        let slow_link = LinkProfile {
            upload_bytes_per_second: Some(125_000),
            ..LinkProfile::HOME
        };
        simulation.network().set_link_profile(2, slow_link);
        let fixture = Fixture::create(simulation, LARGE_RECORD_COUNT).await;
        fixture.returning.start().await;
        sleep(DOWNLINK_TIME / 2).await;
        let fastest = fixture
            .sources
            .iter()
            .max_by_key(|source| source.peer().get_status().sync.records_sent);
        fastest.unwrap().kill();
        assert!(fixture.wait_for_catch_up().await + DOWNLINK_TIME / 2 < 2 * DOWNLINK_TIME);
    });
}

/// The slow source is one of the two that connect first, and so keeps a quarter of the units.
#[test]
fn small_difference_does_not_wait_for_a_slow_public_source() {
    run_simulation(29, async |simulation| {
        for machine in 2..=SOURCE_COUNT {
            (simulation.network()).set_host_kind(machine, HostKind::PortRestricted);
        }
        let fixture = Fixture::create(simulation, 350).await;
        let slow_link = LinkProfile {
            upload_bytes_per_second: Some(125_000),
            ..LinkProfile::HOME
        };
        (fixture.simulation.network()).set_link_profile(1, slow_link);
        fixture.returning.start().await;
        assert!(fixture.wait_for_catch_up().await < Duration::from_millis(1800));
    });
}

#[test]
fn small_difference_is_complete_one_round_trip_after_the_join() {
    run_simulation(31, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.missing = fixture.simulation.create_records(300, 100);
        append_records(&fixture.sources, &fixture.missing);
        let mut neighborhoods = fixture.returning.start().await.watch_neighborhood();
        drop(neighborhoods.wait_for(|it| it.is_known).await);
        let round_trip_time = 4 * LinkProfile::HOME.latency;
        let duration = fixture.wait_for_catch_up().await;
        assert!(duration < 2 * round_trip_time, "{duration:?}");
    });
}

#[test]
fn small_units_of_a_silent_source_move_after_two_response_times() {
    run_simulation(32, async |simulation| {
        let fixture = Fixture::create(simulation, 50).await;
        let peer = fixture.returning.start().await;
        while peer.get_status().sync.active_source_count < 2 {
            sleep(Duration::from_millis(1)).await;
        }
        (fixture.sources.iter().step_by(3)).for_each(SimulatedPeer::kill);
        let duration = fixture.wait_for_catch_up().await;
        assert!(duration < Duration::from_millis(500), "{duration:?}");
    });
}

#[test]
fn restart_resumes_from_the_disk() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::create(simulation, LARGE_RECORD_COUNT / 2).await;
        fixture.returning.start().await;
        sleep(DOWNLINK_TIME / 2).await;
        let missing_count = fixture.returning.count_missing_records(&fixture.missing);
        assert!(
            (1..fixture.missing.len() * 3 / 4).contains(&missing_count),
            "{missing_count}"
        );
        fixture.simulation.cut_power(fixture.returning.machine());
        let peer = fixture.returning.start().await;
        fixture.wait_for_catch_up().await;
        assert!(peer.get_status().sync.records_received <= missing_count as u64);
    });
}

#[test]
fn complete_includes_records_that_only_a_quorum_has() {
    run_simulation(5, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        for first_index in 0..QUORUM_SIZE {
            fixture.save_on_quorum(first_index, 160);
        }
        fixture.returning.start().await;
        assert!(fixture.wait_for_catch_up().await < Duration::from_secs(2));
    });
}

#[test]
fn check_takes_no_round_trip_after_the_transfer_or_one_for_missing_records() {
    let round_trip_time = 4 * LinkProfile::HOME.latency;
    for (hidden_count, max_round_trips) in [(0, 0.25), (6, 1.5)] {
        run_simulation(27, async |simulation| {
            let mut fixture = Fixture::create(simulation, 200).await;
            let transferred = fixture.missing.clone();
            for first_index in 0..QUORUM_SIZE {
                fixture.save_on_quorum(first_index, hidden_count);
            }
            fixture.returning.start().await;
            while !(transferred.iter()).all(|record| fixture.returning.has_record(record.id())) {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(round_trip_time.mul_f64(max_round_trips)).await;
            let status = fixture.returning.peer().get_status();
            assert_eq!(status.state, ChunkState::Complete);
            fixture.wait_for_catch_up().await;
        });
    }
}

#[test]
fn latest_writes_are_fetched_during_a_long_transfer() {
    run_simulation(30, async |simulation| {
        let fixture = Fixture::create(simulation, 5000).await;
        // They reach a quorum at once, and the other holders in a later batch.
        let recent = fixture.simulation.create_records(24, 100);
        for record in recent.chunks(1) {
            fixture.sources[0].save_records(record).await;
        }
        let peer = fixture.returning.start().await;
        let has_records = |records: &[VerifiedRecord]| {
            (records.iter()).all(|record| fixture.returning.has_record(record.id()))
        };
        while !has_records(&fixture.missing) {
            sleep(Duration::from_millis(1)).await;
        }
        assert!(has_records(&recent));
        fixture.wait_until_complete().await;
        assert!(peer.get_status().sync.duplicate_records_received <= 24);
    });
}

#[test]
fn source_sends_its_summary_with_its_last_records() {
    run_simulation(28, async |simulation| {
        // So many differences need a second step, in which the source decodes.
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.missing = fixture.simulation.create_records(2000, 10);
        append_records(&fixture.sources, &fixture.missing);
        let peer = fixture.returning.start().await;
        while peer.get_status().sync.records_received < 2000 {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(LinkProfile::HOME.latency).await;
        assert_eq!(peer.get_status().state, ChunkState::Complete);
    });
}

#[test]
fn full_disk_reports_only_complete_chunks_as_complete() {
    run_simulation(6, async |simulation| {
        let fixture = Fixture::create(simulation, 1000).await;
        fixture.returning.disk().set_capacity(Some(2_000_000));
        let peer = fixture.returning.start().await;
        let (mut slices, deadline) = (
            peer.watch_slice(),
            Instant::now() + Duration::from_secs(200),
        );
        while timeout_at(deadline, slices.changed()).await.is_ok() {
            let slice = slices.borrow_and_update().clone();
            assert!(fixture.missing.iter().all(|record| {
                slice.get_state_at(record.address()) <= Some(ChunkState::Syncing)
                    || peer.store().contains_record(&record.id().prefix())
            }));
        }
        fixture.returning.disk().set_capacity(None);
        fixture.simulation.wait_until_complete().await;
        assert_eq!(fixture.returning.count_missing_records(&fixture.missing), 0);
    });
}

#[test]
fn download_limit_causes_no_repeated_transfer() {
    for (limit, record_count) in [(200_000, 3000), (20_000, 200)] {
        run_simulation(7, async |simulation| {
            let fixture = Fixture::create(simulation, record_count).await;
            fixture
                .returning
                .configure(|config| config.limits.download_bytes_per_second = Some(limit));
            let peer = fixture.returning.start().await;
            fixture.wait_for_catch_up().await;
            assert!(peer.get_status().bytes_received < record_count as u64 * 4400 + 200_000);
        });
    }
}

/// The first batches of 16 rounds occupy this link for longer than a round's timeout.
#[test]
fn rounds_that_time_out_behind_each_other_become_fewer() {
    run_simulation(7, async |simulation| {
        let fixture = Fixture::create(simulation, 300).await;
        let link = LinkProfile {
            upload_bytes_per_second: Some(5000),
            download_bytes_per_second: Some(5000),
            ..LinkProfile::HOME
        };
        (fixture.simulation.network()).set_link_profile(fixture.returning.machine(), link);
        let peer = fixture.returning.start().await;
        let is_complete = || peer.get_status().state == ChunkState::Complete;
        (fixture.simulation)
            .wait_until("the peer is complete", Duration::from_mins(30), is_complete)
            .await;
        assert_eq!(fixture.returning.count_missing_records(&fixture.missing), 0);
    });
}

#[test]
fn complete_waits_for_slow_dials_if_few_holders_have_answered() {
    run_simulation(8, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.delay_sources(3);
        fixture.save_on_quorum(4, 10);
        fixture.returning.start().await;
        fixture.wait_for_catch_up().await;
    });
}

#[test]
fn complete_waits_for_slow_dials_if_the_other_holders_differ() {
    run_simulation(9, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.delay_sources(4);
        fixture.save_on_quorum(0, 20);
        fixture.save_on_quorum(4, 20);
        fixture.returning.start().await;
        fixture.wait_for_catch_up().await;
    });
}

#[test]
fn complete_includes_records_whose_replicas_are_catching_up_themselves() {
    run_simulation(10, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        let replicas = &fixture.save_on_quorum(0, 20);
        let mut others = fixture.sources.clone();
        others.retain(|source| replicas.iter().all(|it| it.index() != source.index()));
        replicas.iter().for_each(SimulatedPeer::kill);
        append_records(&others, &fixture.simulation.create_records(500, 4000));
        for replica in replicas {
            replica.configure(|config| config.limits.download_bytes_per_second = Some(100_000));
            replica.start().await;
        }
        sleep(Duration::from_secs(2)).await;
        let peer = fixture.returning.start().await;
        fixture.wait_for_catch_up().await;
        assert_eq!(peer.get_status().sync.records_sent, 0);
    });
}

/// Pushes a saved record to a returning peer whose disk cannot store it for 2 s.
fn assert_complete_includes_unstored_push(impair_disk: fn(&SimulatedPeer)) {
    // In some seeds the transfer's source is a replica, so the check is not needed.
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            let mut fixture = Fixture::create(simulation, 0).await;
            fixture.save_on_quorum(0, 1);
            let network = MockPeer::start(&fixture.simulation).network;
            let peer = fixture.returning.start().await;
            impair_disk(&fixture.returning);
            let address = peer.create_ticket().contacts.remove(0);
            let body = encode_batch([&*fixture.missing[0]]);
            let request = create_direct_request(body, true);
            let send_pushes = async {
                for _ in 0..40 {
                    let result = network.send_notification(&address, Service::Write, &request);
                    result.await.unwrap();
                    sleep(Duration::from_millis(50)).await;
                }
                fixture.returning.disk().fail_syncs(0, 0);
            };
            futures::future::join(send_pushes, fixture.wait_until_complete()).await;
        });
    }
}

#[test]
fn complete_includes_a_record_whose_late_push_fails_to_sync() {
    assert_complete_includes_unstored_push(|peer| peer.disk().fail_syncs(0, u64::MAX));
}

#[test]
fn complete_includes_a_record_whose_late_push_waits_for_the_disk() {
    assert_complete_includes_unstored_push(|peer| {
        peer.process().set_disk_latency(Duration::from_secs(2))
    });
}

#[test]
fn complete_includes_records_whose_replicas_have_a_slow_network_time() {
    run_simulation(14, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.delay_sources(3);
        let replicas = fixture.save_on_quorum(4, 10);
        // A round trip of over 2 s gives no clock sample, so a restarted replica uses its own clock.
        let link = LinkProfile {
            latency: Duration::from_millis(1100),
            ..LinkProfile::HOME
        };
        for replica in replicas {
            replica.kill();
            (fixture.simulation.network()).set_link_profile(replica.machine(), link);
            (fixture.simulation.get_clock(replica.machine())).set_offset_us(-3_600_000_000);
            replica.start().await;
        }
        fixture.returning.start().await;
        fixture.wait_for_catch_up().await;
    });
}

#[test]
fn check_redials_holders_after_a_change_of_the_own_address() {
    for delay_ms in (400..1000).step_by(100) {
        run_simulation(13, async |simulation| {
            let mut fixture = Fixture::create(simulation, 0).await;
            for first_index in 0..QUORUM_SIZE {
                fixture.save_on_quorum(first_index, 8);
            }
            fixture.returning.start().await;
            sleep(Duration::from_millis(delay_ms)).await;
            fixture.returning.change_address();
            let peer = fixture.returning.peer();
            let is_complete = || peer.get_status().state == ChunkState::Complete;
            (fixture.simulation)
                .wait_until("the peer is complete", Duration::from_secs(30), is_complete)
                .await;
            assert_eq!(fixture.returning.count_missing_records(&fixture.missing), 0);
        });
    }
}

#[test]
fn requested_round_with_one_holder_completes_nothing() {
    run_simulation(11, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.delay_sources(3);
        fixture.save_on_quorum(4, 10);
        let peer = fixture.returning.start().await;
        sleep(Duration::from_secs(1)).await;
        peer.sync_with_peer(Some(fixture.sources[0].peer_id()))
            .await
            .unwrap();
        fixture.wait_for_catch_up().await;
    });
}

#[test]
fn catch_up_connects_to_few_of_many_holders_that_agree() {
    run_simulation(12, async |simulation| {
        simulation.set_replication(30);
        let holders = simulation.add_peers(30).await;
        let records = simulation.create_records(200, 100);
        append_records(&holders, &records);
        let initial_count = simulation.network().get_handshake_count();
        let peer = simulation.add_peer(simulation.allocate_machine()).await;
        simulation.wait_until_complete().await;
        assert_eq!(peer.count_missing_records(&records), 0);
        let connection_count = simulation.network().get_handshake_count() - initial_count;
        assert!(connection_count <= 20, "{connection_count} connections");
    });
}

#[test]
fn shutdown_during_the_check_completes_nothing() {
    run_simulation(11, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        fixture.delay_sources(3);
        fixture.save_on_quorum(4, 10);
        let peer = fixture.returning.start().await;
        sleep(Duration::from_secs(1)).await;
        peer.shut_down().await;
        sleep(Duration::from_secs(2)).await;
        assert!(fixture.returning.count_missing_records(&fixture.missing) > 0);
        assert_ne!(peer.get_status().state, ChunkState::Complete);
    });
}

#[test]
fn blocked_datagram_port_costs_no_timeout() {
    run_simulation(14, async |simulation| {
        let fixture = Fixture::create(simulation, 50).await;
        (fixture.simulation.network()).block_datagrams(fixture.returning.machine());
        fixture.returning.start().await;
        assert!(fixture.wait_for_catch_up().await < Duration::from_millis(1200));
    });
}

#[test]
fn complete_waits_for_a_slow_quorum_although_all_others_agree() {
    run_simulation(15, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        let replicas = fixture.save_on_quorum(4, 20);
        let set_disk_latency = |latency| {
            for replica in &replicas {
                replica.process().set_disk_latency(latency);
            }
        };
        // A job's delay is random up to twice this, so a lower mean lets some finish at once.
        set_disk_latency(Duration::from_hours(24));
        let peer = fixture.returning.start().await;
        sleep(Duration::from_secs(20)).await;
        assert_ne!(peer.get_status().state, ChunkState::Complete);
        set_disk_latency(Duration::ZERO);
        fixture.wait_until_complete().await;
    });
}

#[test]
fn check_does_not_rediscover_surplus_records() {
    for hidden_count in [0, 5] {
        run_simulation(16, async |simulation| {
            let mut fixture = Fixture::create(simulation, 0).await;
            fixture.returning.start().await.set_paused(true);
            let exclusive = fixture.simulation.create_records(1000, 100);
            append_records(std::slice::from_ref(&fixture.returning), &exclusive);
            fixture.save_on_quorum(0, hidden_count);
            let peer = fixture.returning.start().await;
            fixture.wait_for_catch_up().await;
            let discovery_bytes = peer.get_status().sync.discovery_bytes;
            println!("discovery_bytes is {discovery_bytes}");
            assert!(hidden_count > 0 || discovery_bytes < 30 * exclusive.len() as u64);
        });
    }
}

#[test]
fn range_that_rejoins_the_slice_during_a_pass_gets_the_records_saved_before() {
    for seed in 17..22 {
        run_simulation(seed, async |simulation| {
            (simulation.network()).set_default_link_profile(LinkProfile::HOME);
            let sources = simulation
                .add_configured_peers(SOURCE_COUNT, |config| config.is_push_enabled = false)
                .await;
            append_records(&sources, &simulation.create_records(200, 100));
            let joining = simulation.create_peer(simulation.allocate_machine());
            // This limit allows 2 rounds at a time, so most rounds start after the slice is regained.
            joining.configure(|config| config.limits.download_bytes_per_second = Some(250_000));
            let peer = joining.start().await;
            let has_records = || peer.get_status().record_count > 0;
            (simulation.wait_until("the pass runs", Duration::from_secs(10), has_records)).await;
            let records = simulation.create_records(10, 100);
            sources[0].save_records(&records).await;
            // A departure that times out withdraws the slice and takes it again.
            peer.leave_network(Duration::ZERO).await;
            assert!(joining.count_missing_records(&records) > 0);

            let mut slices = peer.watch_slice();
            let deadline = Instant::now() + Duration::from_secs(30);
            while timeout_at(deadline, slices.changed()).await.is_ok() {
                let slice = slices.borrow_and_update().clone();
                for record in &records {
                    let is_complete =
                        slice.get_state_at(record.address()) == Some(ChunkState::Complete);
                    assert!(!is_complete || joining.has_record(record.id()));
                }
            }
            assert_eq!(peer.get_status().state, ChunkState::Complete);
        });
    }
}

#[test]
fn peer_without_a_quorum_fetches_from_its_side_and_completes_within_a_minute_of_the_heal() {
    for partition_seconds in [30, 200, 900] {
        run_simulation(22, async |simulation| {
            let mut fixture = Fixture::create(simulation, 0).await;
            let quorum = fixture.save_on_quorum(4, 10);
            let network = fixture.simulation.network();
            network.partition_machines(quorum.iter().map(|it| it.machine()), Direction::Both);
            // No other peer has these, and their holder is no voter.
            let voter_ids = list_voter_ids(&fixture.sources[0], 0);
            let holder = (fixture.sources.iter()).find(|it| !voter_ids.contains(&it.peer_id()));
            let (holder, records) = (holder.unwrap(), fixture.simulation.create_records(5, 100));
            holder.kill();
            sleep(Duration::from_secs(30)).await;
            holder.start().await;
            append_records(std::slice::from_ref(holder), &records);

            let peer = fixture.returning.start().await;
            let is_partial = || peer.get_status().state == ChunkState::Partial;
            let timeout = Duration::from_secs(20);
            (fixture
                .simulation
                .wait_until("the peer is partial", timeout, is_partial))
            .await;
            assert_eq!(fixture.returning.count_missing_records(&records), 0);
            sleep(Duration::from_secs(partition_seconds)).await;
            assert!(
                peer.get_status()
                    .chunks
                    .iter()
                    .all(|it| it.state == ChunkState::Partial)
            );
            network.heal_partitions();
            assert!(fixture.wait_until_complete().await < Duration::from_secs(60));
        });
    }
}

/// The dead voter keeps the check running, so the other addresses must not wait for its end.
#[test]
fn saved_record_beyond_the_timestamp_limit_delays_only_its_address() {
    run_simulation(23, async |simulation| {
        let fixture = Fixture::create(simulation, 50).await;
        let timestamp = (fixture.simulation.get_true_time()).saturating_add(Duration::from_mins(7));
        let future =
            VerifiedRecord::sign(&fixture.simulation.create_key(), timestamp, b"").unwrap();
        let voters = fixture.list_voters();
        append_records(&voters[..QUORUM_SIZE], std::slice::from_ref(&future));
        voters[8].kill();
        let peer = fixture.returning.start().await;
        sleep(Duration::from_secs(2)).await;
        let incomplete_ranges = get_incomplete_ranges(&peer.watch_slice().borrow());
        assert_eq!(incomplete_ranges, [AddressRange::new(future.address(), 1)]);
        sleep(Duration::from_secs(100)).await;
        assert_eq!(peer.get_status().state, ChunkState::Partial);
        assert_eq!(peer.get_status().sync.records_received, 50);
        assert!(fixture.wait_until_complete().await < Duration::from_secs(45));
        assert!(fixture.returning.has_record(future.id()));
    });
}

#[test]
fn own_pending_writes_beyond_the_timestamp_limit_block_no_catch_up_and_no_new_voter() {
    run_simulation(24, async |simulation| {
        let peers = simulation.add_peers(6).await;
        let timestamp = simulation
            .get_true_time()
            .saturating_add(Duration::from_hours(24));
        let future = VerifiedRecord::sign(&simulation.create_key(), timestamp, b"").unwrap();
        for peer in &peers {
            let result = peer
                .peer()
                .store()
                .append_records(std::slice::from_ref(&future), Origin::Own);
            result.unwrap();
        }
        let joiner = simulation.add_peer(simulation.allocate_machine()).await;
        assert!(simulation.wait_until_complete().await < Duration::from_secs(2));
        // The spread has ended only if the configuration with the dead voter is gone.
        peers[0].kill();
        let has_new_voters = || {
            let voter_ids = list_voter_ids(&joiner, future.address());
            voter_ids.contains(&joiner.peer_id()) && !voter_ids.contains(&peers[0].peer_id())
        };
        (simulation.wait_until(
            "the voters have changed",
            Duration::from_secs(60),
            has_new_voters,
        ))
        .await;
        assert!(!joiner.has_record(future.id()));
    });
}

/// The load controller takes these round trips for saturation, and allows one round at a time.
#[test]
fn check_probes_distant_voters_at_once() {
    run_simulation(25, async |simulation| {
        let fixture = Fixture::create(simulation.clone(), 0).await;
        fixture.delay_sources(0);
        let joiner = simulation.add_peer(simulation.allocate_machine()).await;
        let has_records = || joiner.peer().get_status().record_count == 2000;
        (simulation.wait_until("the transfer ends", Duration::from_secs(60), has_records)).await;
        assert!(simulation.wait_until_complete().await < Duration::from_secs(4));
    });
}

#[test]
fn transfer_waits_if_the_dial_to_every_source_is_late() {
    run_simulation(26, async |simulation| {
        let _fixture = Fixture::create(simulation.clone(), 0).await;
        let joiner = simulation.add_peer(simulation.allocate_machine()).await;
        let mut slices = joiner.peer().watch_slice();
        drop(slices.wait_for(|slice| !slice.range().is_empty()).await);
        (simulation.network()).partition_machines([joiner.machine()], Direction::Both);
        sleep(Duration::from_secs(2)).await;
        simulation.network().heal_partitions();
        simulation.wait_until_complete().await;
        // In a check, each of several voters would offer all 2,000 records.
        let status = joiner.peer().get_status();
        assert_eq!(status.record_count, 2000);
        assert!(status.sync.discovery_bytes < 20_000, "{:?}", status.sync);
    });
}

#[test]
fn many_records_beyond_the_timestamp_limit_leave_few_chunks() {
    run_simulation(25, async |simulation| {
        let mut fixture = Fixture::create(simulation, 0).await;
        let (simulation, key) = (&fixture.simulation, fixture.simulation.create_key());
        let timestamp = (simulation.get_true_time()).saturating_add(Duration::from_mins(6));
        let sign = |index: u32| VerifiedRecord::sign(&key, timestamp, &index.to_le_bytes());
        fixture.missing = (0..300).map(|index| sign(index).unwrap()).collect();
        append_records(&fixture.sources, &fixture.missing);
        let peer = fixture.returning.start().await;
        for _ in 0..50 {
            sleep(Duration::from_secs(1)).await;
            let chunk_count = peer.get_status().chunks.len();
            assert!(chunk_count <= 70, "chunk_count = {chunk_count}");
        }
        assert_eq!(peer.get_status().state, ChunkState::Partial);
        fixture.wait_until_complete().await;
    });
}

/// Pairs of adjacent addresses stand for the segments to which a voter rounds over 16,384 addresses.
#[test]
fn many_records_beyond_the_timestamp_limit_leave_few_voter_histories() {
    run_simulation(25, async |simulation| {
        let fixture = Fixture::create(simulation, 0).await;
        let (simulation, voters) = (&fixture.simulation, fixture.list_voters());
        let timestamp = (simulation.get_true_time()).saturating_add(Duration::from_mins(6));
        let sign_at_address = |address: Address| {
            let mut target = RecordId([0; 32]);
            target.0[..4].copy_from_slice(&address.to_be_bytes());
            let retraction = Retraction {
                target,
                successor: None,
            };
            VerifiedRecord::sign_retraction(&simulation.create_key(), timestamp, retraction)
        };
        let addresses = (0..256).flat_map(|index| [index << 24, (index << 24) + 1]);
        append_records(
            &voters[..QUORUM_SIZE],
            &Vec::from_iter(addresses.map(sign_at_address)),
        );
        voters[0].kill();
        for _ in 0..60 {
            sleep(Duration::from_secs(1)).await;
            for peer in simulation.get_online_peers() {
                let history_count = peer.peer().get_voter_histories().iter().count();
                assert!(history_count <= 50, "history_count = {history_count}");
            }
        }
        let is_replaced = |voter: &Voter| voter.peer_id != voters[0].peer_id();
        let has_new_voters = || {
            let histories = voters[1].peer().get_voter_histories();
            let mut configurations = histories.iter().flat_map(|it| it.1.iter_configurations());
            configurations.all(|it| it.voters().iter().all(is_replaced))
        };
        let timeout = Duration::from_mins(5);
        (simulation.wait_until("the voter is replaced", timeout, has_new_voters)).await;
    });
}

#[test]
fn catch_up_after_a_heal_downloads_little_more_than_the_records() {
    const RECORD_COUNT: usize = 20_000;
    const PAYLOAD_BYTES: usize = 20;
    run_simulation(26, async |simulation| {
        let majority = simulation.add_peers(6).await;
        let minority = simulation
            .add_configured_peers(3, |it| it.limits.download_bytes_per_second = Some(50_000))
            .await;
        wait_for_voters(&simulation, 9).await;
        let network = simulation.network();
        network.partition_machines(minority.iter().map(|it| it.machine()), Direction::Both);
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(RECORD_COUNT, PAYLOAD_BYTES);
        append_records(&majority, &records);
        let list_statuses = || minority.iter().map(|it| it.peer().get_status());
        let count_bytes = || list_statuses().map(|it| it.bytes_received).sum::<u64>();
        let initial_bytes = count_bytes();
        network.heal_partitions();
        let has_records = || list_statuses().all(|it| it.record_count == RECORD_COUNT as u64);
        (simulation.wait_until("the records arrive", Duration::from_mins(10), has_records)).await;
        let record_bytes =
            minority.len() * encode_batch(records[..1000].iter().map(|it| &**it)).len() * 20;
        let ratio = (count_bytes() - initial_bytes) as f64 / record_bytes as f64;
        assert!(ratio < 1.3, "ratio = {ratio}");
    });
}
