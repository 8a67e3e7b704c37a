//! `lumen recover`: one peer restores the whole ring after a loss for good.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::ranges::RangeSet;
use lumen_core::{Address, AddressRange, RING_LENGTH, VerifiedRecord};
use lumen_peer::reads::ReadError;
use lumen_peer::ring_recovery::{RecoveryOptions, RecoveryReport};
use lumen_sim::{
    Direction, SimulatedPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation,
};
use tokio::time::{Instant, sleep};

use crate::catch_up::append_records;

use crate::reads::pending_writes::write_to_four_machines;
use crate::reads::{UNKNOWN_ID, add_voters, get_sorted_ids};

const DRY_RUN: RecoveryOptions = RecoveryOptions {
    is_dry_run: true,
    is_forced: false,
};
pub const FORCED: RecoveryOptions = RecoveryOptions {
    is_dry_run: false,
    is_forced: true,
};

/// Starts a ring that is larger than a neighborhood, with saved records.
async fn start_ring(
    simulation: &Simulation,
    peer_count: usize,
) -> (Vec<SimulatedPeer>, Vec<VerifiedRecord>) {
    simulation.set_replication(5);
    let peers = simulation.add_peers(peer_count).await;
    sleep(Duration::from_secs(60)).await;
    let records = simulation.create_records(200, 100);
    peers[peer_count - 1].save_records(&records).await;
    sleep(Duration::from_secs(10)).await;
    (peers, records)
}

#[test]
fn one_peer_recovers_exactly_the_ranges_without_a_quorum() {
    run_simulation(1, async |simulation| {
        let (mut peers, mut records) = start_ring(&simulation, 80).await;
        let lost_peers = peers.split_off(44);
        let lost_machines =
            Vec::from_iter((lost_peers.iter()).map(|it| it.peer().get_status().machine_id));
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(90)).await;
        records.retain(|record| peers.iter().any(|peer| peer.has_record(record.id())));
        let operator = peers[0].peer();

        let preview = operator.recover_ring(DRY_RUN).await.unwrap();
        let missing = &preview.ranges_without_quorum;
        let missing_length: u64 = missing.iter().map(|it| it.range.length()).sum();
        assert!((RING_LENGTH / 10..RING_LENGTH * 9 / 10).contains(&missing_length));
        let mut machines = missing
            .iter()
            .flat_map(|it| &it.missing_machines)
            .peekable();
        assert!(machines.peek().is_some());
        for name in machines {
            assert!(
                lost_machines.iter().any(|it| **it == **name),
                "{name} is online"
            );
        }
        assert_eq!(preview.completed_ranges, []);
        let (_, uncovered_ranges) = list_all_pages(&peers[1], UNFILTERED_QUERY).await;
        let uncovered_ranges = RangeSet::from_iter(uncovered_ranges).list_ranges();
        assert_eq!(
            uncovered_ranges.iter().map(|it| it.length()).sum::<u64>(),
            missing_length
        );

        let report = peers[0].force_recovery().await;
        assert_eq!(report.completed_ranges, uncovered_ranges);
        let progress = operator.get_recovery_progress();
        assert_eq!(
            [
                progress.inspected_length,
                progress.missing_length,
                progress.finished_length
            ],
            [RING_LENGTH, missing_length, missing_length]
        );
        for peer in &peers {
            for (range, history) in peer.peer().get_voter_histories().iter() {
                let is_restarted = history.branches().keys().any(|it| it.is_recovery());
                assert!(!is_restarted || uncovered_ranges.iter().any(|it| it.overlaps(range)));
            }
        }
        assert_eq!(peers[1].peer().find_missing_quorums().await, []);
        let listing = list_all_pages(&peers[1], UNFILTERED_QUERY).await;
        assert_eq!(listing, (get_sorted_ids(&records), Vec::new()));
        peers[2]
            .save_records(&simulation.create_records(200, 100))
            .await;
        assert_eq!(peers[0].force_recovery().await, RecoveryReport::default());
    });
}

#[test]
fn side_that_is_cut_off_recovers_only_by_force_and_overwrites_nothing() {
    run_simulation(2, async |simulation| {
        let (peers, mut records) = start_ring(&simulation, 24).await;
        let machines = peers[..4].iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
        let operator = peers[0].peer();
        // At first, the view still lists the other side.
        for seconds in [0, 120] {
            sleep(Duration::from_secs(seconds)).await;
            let refusal = operator.recover_ring(RecoveryOptions::default()).await;
            assert!(refusal.is_err(), "{refusal:?}");
        }
        assert!(
            operator
                .recover_ring(DRY_RUN)
                .await
                .unwrap()
                .was_partition_suspected
        );
        assert_eq!(
            operator.read_record(UNKNOWN_ID).await,
            Err(ReadError::Unavailable)
        );

        assert!(peers[0].force_recovery().await.was_partition_suspected);
        assert_eq!(
            operator.read_record(UNKNOWN_ID).await,
            Err(ReadError::NotFound)
        );
        for author in [&peers[0], &peers[4]] {
            let new_records = simulation.create_records(40, 100);
            write_to_four_machines(author, &new_records).await;
            records.extend(new_records);
        }
        simulation.network().heal_partitions();
        sleep(Duration::from_secs(600)).await;
        for reader in [&peers[1], &peers[5]] {
            let listing = list_all_pages(reader, UNFILTERED_QUERY).await;
            assert_eq!(listing, (get_sorted_ids(&records), Vec::new()));
        }
    });
}

#[test]
fn earlier_churn_does_not_make_a_recovery_need_force() {
    run_simulation(3, async |simulation| {
        let peers = add_voters(&simulation, 6).await;
        for _ in 0..8 {
            let visitor = simulation.add_peers(1).await.remove(0);
            sleep(Duration::from_secs(20)).await;
            visitor.kill();
            sleep(Duration::from_secs(60)).await;
        }
        peers[3..].iter().for_each(SimulatedPeer::kill);
        let report = peers[0]
            .peer()
            .recover_ring(RecoveryOptions::default())
            .await
            .unwrap();
        assert_eq!(
            (report.was_partition_suspected, report.failures),
            (false, Vec::new())
        );
        let result = peers[1].peer().read_record(UNKNOWN_ID).await;
        assert_eq!(result, Err(ReadError::NotFound));
    });
}

#[test]
fn dry_run_that_is_paused_beyond_the_timeout_of_its_probes_reports_no_range() {
    run_simulation(1, async |simulation| {
        let peers = add_voters(&simulation, 9).await;
        let dry_run = peers[0].call_peer(async |peer| peer.recover_ring(DRY_RUN).await);
        sleep(Duration::from_millis(10)).await;
        peers[0].suspend();
        sleep(Duration::from_secs(11)).await;
        peers[0].resume();
        assert_eq!(dry_run.await.unwrap().unwrap().ranges_without_quorum, []);
    });
}

#[test]
fn paused_peer_reports_that_it_recovered_nothing() {
    run_simulation(4, async |simulation| {
        let operator = add_voters(&simulation, 4).await[0].peer();
        operator.set_paused(true);
        let options = RecoveryOptions {
            is_dry_run: false,
            is_forced: true,
        };
        let report = operator.recover_ring(options).await.unwrap();
        assert_eq!(
            (report.completed_ranges, report.failures.len()),
            (Vec::new(), 1)
        );
    });
}

#[test]
fn recovery_includes_the_records_that_only_their_online_author_has() {
    check_recovery_from_the_author(false);
}

#[test]
fn recovery_includes_the_records_of_an_author_whose_disk_takes_no_writes() {
    check_recovery_from_the_author(true);
}

/// All holders of the records are lost, so in some ranges no online peer has a slice.
fn check_recovery_from_the_author(is_disk_read_only: bool) {
    run_simulation(5, async |simulation| {
        let (mut peers, records) = start_ring(&simulation, 40).await;
        let author = peers.pop().unwrap();
        if is_disk_read_only {
            author.disk().fail_syncs(0, u64::MAX);
            let store = author.peer().store().clone();
            while !store.has_disk_failed() {
                let records = simulation.create_records(1, 100);
                assert!(
                    store
                        .append_records(&records, lumen_store::Origin::Own)
                        .is_err()
                );
                sleep(Duration::from_secs(1)).await;
            }
            sleep(Duration::from_secs(30)).await;
        }
        let opposite_address = author.peer_id().position().wrapping_add(1 << 31);
        peers.sort_by_key(|it| {
            it.peer_id()
                .position()
                .wrapping_sub(opposite_address)
                .wrapping_add(1 << 30)
        });
        let (lost_peers, survivors) = peers.split_at(18);
        lost_peers.iter().for_each(SimulatedPeer::kill);
        let has_no_replica =
            |it: &&VerifiedRecord| !survivors.iter().any(|peer| peer.has_record(it.id()));
        let own_records = Vec::from_iter(records.iter().filter(has_no_replica));
        assert!(own_records.len() > 10);

        let reader = survivors[0].peer();
        let read_records = async {
            for record in own_records.iter().cycle() {
                let result = reader.read_record(record.id()).await;
                assert_ne!(result, Err(ReadError::NotFound));
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            _ = survivors[1].force_recovery() => {}
            () = read_records => {}
        }
        let listing = list_all_pages(&survivors[0], UNFILTERED_QUERY).await;
        assert_eq!(listing, (get_sorted_ids(&records), Vec::new()));
    });
}

#[test]
fn recovery_starts_over_if_its_only_holders_die_before_the_redelivery() {
    run_simulation(5, async |simulation| {
        let (mut peers, records) = start_ring(&simulation, 40).await;
        let author = peers.pop().unwrap();
        let holds =
            |peer: &SimulatedPeer, address| peer.peer().get_status().slice.contains(address);
        let record = (records.iter().find(|it| !holds(&author, it.address()))).unwrap();
        let (lost_peers, mut survivors): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|it| it.has_record(record.id()));
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        survivors.sort_by_key(|it| record.address().wrapping_sub(it.peer_id().position()));
        let kill_holders = async {
            while !survivors.iter().any(|it| holds(it, record.address())) {
                sleep(Duration::from_millis(5)).await;
            }
            author.suspend();
            sleep(Duration::from_secs(4)).await;
            (survivors.iter().filter(|it| holds(it, record.address())))
                .for_each(SimulatedPeer::kill);
            author.resume();
        };
        let operator = &survivors[survivors.len() / 2];
        tokio::join!(biased; operator.force_recovery(), kill_holders);
        author.kill();
        assert!(operator.peer().read_record(record.id()).await.is_ok());
    });
}

/// The only holder finds damage in its copy as soon as it has received that from the author.
#[test]
fn repeated_restart_collects_from_the_author_again() {
    run_simulation(5, async |simulation| {
        let (mut peers, records) = start_ring(&simulation, 40).await;
        let author = peers.pop().unwrap();
        let is_replica_only =
            |it: &&VerifiedRecord| !author.peer().get_status().slice.contains(it.address());
        let record = records.iter().find(is_replica_only).unwrap();
        let (lost_peers, survivors): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|it| it.has_record(record.id()));
        lost_peers.iter().for_each(SimulatedPeer::kill);
        let damage_first_copy = async |holder: &SimulatedPeer| {
            while !holder.has_record(record.id()) {
                sleep(Duration::from_millis(5)).await;
            }
            let (name, content) = ("records-0000000.log", &record.bytes()[..]);
            let log = &holder.disk().read_files()[name];
            let offset = log.windows(content.len()).position(|it| it == content);
            for index in [2, 4, 6] {
                let offset = offset.unwrap() + content.len() - index;
                holder.disk().flip_bits(name, offset as u64, 0xff);
            }
            let result = holder.peer().read_record(record.id()).await;
            assert_ne!(result, Err(ReadError::NotFound));
        };
        let damage = async {
            let first_copies = survivors.iter().map(|it| Box::pin(damage_first_copy(it)));
            futures::future::select_all(first_copies).await;
        };
        tokio::join!(biased; survivors[0].force_recovery(), damage);
        author.kill();
        assert!(survivors[0].peer().read_record(record.id()).await.is_ok());
    });
}

/// Runs `recovery`, and returns the lineages of recoveries that `peers` have had meanwhile at address 0,
/// each with whether it was installed.
async fn trace_recoveries(peers: &[SimulatedPeer], recovery: impl Future) -> BTreeMap<u64, bool> {
    let mut lineages = BTreeMap::new();
    let trace = async {
        loop {
            for histories in peers.iter().map(|it| it.peer().get_voter_histories()) {
                for (lineage, branch) in
                    (histories.get(0).branches().iter()).filter(|it| it.0.is_recovery())
                {
                    *lineages.entry(lineage.id).or_default() |= branch.installed.is_some();
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        biased;
        _ = recovery => {}
        () = trace => {}
    }
    lineages
}

/// Recovers while the records that only one holder has are unreadable for `error_duration`. After 30 s,
/// their holders take them for damaged.
fn recover_with_read_errors(record_count: usize, error_duration: Duration) -> BTreeMap<u64, bool> {
    run_simulation(6, async |simulation| {
        let peers = add_voters(&simulation, 8).await;
        let (survivors, lost_peers) = peers.split_at(4);
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let set_unreadable_range = |range: std::ops::Range<usize>| {
            (survivors.iter()).for_each(|it| {
                it.disk()
                    .set_unreadable_range("records-0000000.log", range.clone())
            })
        };
        for holder in survivors {
            append_records(
                std::slice::from_ref(holder),
                &simulation.create_records(record_count, 100),
            );
        }
        set_unreadable_range(4096..200 * record_count);
        let end_errors = async {
            sleep(error_duration).await;
            set_unreadable_range(0..0);
            std::future::pending().await
        };
        let started_at = Instant::now();
        let lineages = tokio::select! {
            biased;
            lineages = trace_recoveries(survivors, survivors[0].force_recovery()) => lineages,
            never = end_errors => never,
        };
        assert!(started_at.elapsed() > Duration::from_secs(15));
        lineages
    })
}

#[test]
fn failing_recovery_retries_with_the_same_lineage() {
    let lineages = recover_with_read_errors(300, Duration::from_secs(15));
    assert_eq!(Vec::from_iter(lineages.into_values()), [true]);
}

#[test]
fn recovery_proposes_anew_once_its_voters_have_lost_their_votes() {
    let lineages = recover_with_read_errors(2000, Duration::from_hours(1));
    assert!(lineages.into_values().any(|is_installed| is_installed));
}

#[test]
fn recovery_waits_for_the_records_of_a_leaving_holder() {
    check_recovery_from_a_leaving_holder(300);
}

#[test]
fn recovery_waits_for_single_unreadable_records_of_a_holder_that_gets_no_vote() {
    check_recovery_from_a_leaving_holder(3);
}

/// Only that holder has the records, and it cannot read them for 15 s.
fn check_recovery_from_a_leaving_holder(record_count: usize) {
    run_simulation(6, async |simulation| {
        let peers = add_voters(&simulation, 8).await;
        let (survivors, lost_peers) = peers.split_at(4);
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let (holder, records) = (&survivors[3], simulation.create_records(record_count, 100));
        append_records(std::slice::from_ref(holder), &records);
        (holder.disk()).set_unreadable_range("records-0000000.log", 0..1 << 20);
        let departure =
            holder.call_peer(async |peer| peer.leave_network(Duration::from_mins(1)).await);
        let end_errors = async {
            sleep(Duration::from_secs(15)).await;
            (holder.disk()).set_unreadable_range("records-0000000.log", 0..0);
        };
        let recover_and_list = async {
            sleep(Duration::from_secs(1)).await;
            survivors[0].force_recovery().await;
            list_all_pages(&survivors[0], UNFILTERED_QUERY).await
        };
        let (_, (), listing) = tokio::join!(biased; departure, end_errors, recover_and_list);
        assert_eq!((listing.0.len(), listing.1), (records.len(), Vec::new()));
    });
}

#[test]
fn recovery_collects_from_a_holder_whose_disk_takes_no_writes() {
    run_simulation(6, async |simulation| {
        let peers = add_voters(&simulation, 8).await;
        let (survivors, lost_peers) = peers.split_at(4);
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let (holder, records) = (&survivors[3], simulation.create_records(300, 100));
        append_records(std::slice::from_ref(holder), &records);
        holder.disk().fail_syncs(0, u64::MAX);
        assert!(holder.peer().store().probe_disk().is_err());
        survivors[0].force_recovery().await;
        let listing = list_all_pages(&survivors[0], UNFILTERED_QUERY).await;
        assert_eq!(listing, (get_sorted_ids(&records), Vec::new()));
    });
}

#[test]
fn recovery_ends_and_names_a_holder_whose_disk_has_stalled() {
    check_recovery_beside_a_stalled_disk(true);
}

#[test]
fn recovery_ends_and_names_an_idle_holder_whose_disk_has_stalled() {
    check_recovery_beside_a_stalled_disk(false);
}

fn check_recovery_beside_a_stalled_disk(has_write: bool) {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(9).await;
        sleep(Duration::from_secs(60)).await;
        let (survivors, lost_peers) = peers.split_at(4);
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let stalled = survivors[1].peer();
        (survivors[1].process()).set_disk_latency(Duration::from_hours(100));
        if has_write {
            let write = stalled.write_payload("payload".into(), None, Duration::from_secs(1));
            assert!(write.await.is_err());
        }
        let options = RecoveryOptions {
            is_dry_run: false,
            is_forced: true,
        };
        let recovery = survivors[0].peer();
        let recovery = tokio::time::timeout(Duration::from_mins(5), recovery.recover_ring(options));
        let report = recovery.await.expect("the recovery ends").unwrap();
        let machine_name = format!("{:?}", stalled.get_status().machine_id);
        assert!(
            report
                .failures
                .iter()
                .any(|it| it.message.contains(&machine_name)),
            "{report:?}"
        );
    });
}

/// The stalled author has the only online copy of a record in one lost range, and none in the other.
#[test]
fn stalled_author_blocks_only_the_ranges_of_its_records() {
    run_simulation(1, async |simulation| {
        let (mut peers, _) = start_ring(&simulation, 80).await;
        let author = peers.remove(0);
        let addresses = [1 << 30, 3 << 30].map(|it| author.peer_id().position().wrapping_add(it));
        let is_near = |it: &VerifiedRecord| it.address().abs_diff(addresses[0]) < 1 << 22;
        let records = simulation.create_records(4000, 100);
        let record = records.into_iter().find(is_near).unwrap();
        author.save_records(std::slice::from_ref(&record)).await;
        sleep(Duration::from_secs(10)).await;
        kill_holders(&mut peers, &[record.address(), addresses[1]]);
        sleep(Duration::from_secs(90)).await;
        (author.process()).set_disk_latency(Duration::from_hours(100));

        let report = peers[0].peer().recover_ring(FORCED).await.unwrap();

        let mut completed_ranges = report.completed_ranges.iter();
        assert!(
            completed_ranges.any(|it| it.contains(addresses[1])),
            "{report:?}"
        );
        let mut failures = report.failures.iter();
        assert!(
            failures.any(|it| it.range.contains(record.address())),
            "{report:?}"
        );
        let result = peers[0].peer().read_record(record.id()).await;
        assert_ne!(result.err(), Some(ReadError::NotFound));
    });
}

#[test]
fn recovery_reports_a_range_that_loses_its_quorum_meanwhile() {
    run_simulation(1, async |simulation| {
        let (mut peers, _) = start_ring(&simulation, 80).await;
        let operator = peers.remove(0);
        let addresses = [1 << 30, 3 << 30].map(|it| operator.peer_id().position().wrapping_add(it));
        kill_holders(&mut peers, &addresses[..1]);
        sleep(Duration::from_secs(90)).await;
        let operator = operator.peer();
        let kill_after_inspection = async {
            while operator.get_recovery_progress().inspected_length < RING_LENGTH {
                sleep(Duration::from_millis(10)).await;
            }
            kill_holders(&mut peers, &addresses[1..]);
        };

        let (report, ()) = tokio::join!(operator.recover_ring(FORCED), kill_after_inspection);

        let report = report.unwrap();
        let mut completed_ranges = report.completed_ranges.iter();
        assert!(
            completed_ranges.any(|it| it.contains(addresses[0])),
            "{report:?}"
        );
        let mut failures = report.failures.iter();
        assert!(
            failures.any(|it| it.range.contains(addresses[1])),
            "{report:?}"
        );
    });
}

/// The volunteers were off while the archive grew, and cannot shorten their slices without a quorum.
#[test]
fn recovery_does_without_holders_whose_slices_exceed_their_quotas() {
    run_simulation(1, async |simulation| {
        let servers = simulation.add_peers(9).await;
        sleep(Duration::from_secs(60)).await;
        let volunteers =
            (simulation.add_configured_peers(3, |it| it.store.quota_bytes = 1_000_000)).await;
        sleep(Duration::from_secs(10)).await;
        volunteers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        let records = simulation.create_records(2000, 2000);
        append_records(&servers, &records);
        servers[4..].iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(60)).await;
        for volunteer in &volunteers {
            volunteer.start().await;
        }
        sleep(Duration::from_secs(30)).await;

        let report = servers[0].force_recovery().await;

        assert_eq!(report.completed_ranges, [AddressRange::FULL]);
        let listing = list_all_pages(&servers[1], UNFILTERED_QUERY).await;
        assert_eq!(listing, (get_sorted_ids(&records), Vec::new()));
    });
}

/// No survivor holds the address, and the nearest one has no room for it.
#[test]
fn recovery_passes_over_the_nearest_peer_if_its_quota_is_too_small() {
    run_simulation(1, async |simulation| {
        let (mut peers, mut records) = start_ring(&simulation, 24).await;
        let author = peers.pop().unwrap();
        for _ in 0..8 {
            let batch = simulation.create_records(500, 8000);
            author.save_records(&batch).await;
            records.extend(batch);
        }
        let small_peers =
            (simulation.add_configured_peers(6, |it| it.store.quota_bytes = 1_000_000)).await;
        sleep(Duration::from_secs(120)).await;
        let author_slice = author.peer().get_status().slice;
        let addresses =
            (small_peers.iter()).map(|it| it.peer_id().position().wrapping_add(1 << 28));
        let address = addresses.into_iter().find(|it| !author_slice.contains(*it));
        kill_holders(&mut peers, &[address.unwrap()]);
        sleep(Duration::from_secs(60)).await;

        peers[0].force_recovery().await;

        let listing = list_all_pages(&peers[1], UNFILTERED_QUERY).await;
        assert_eq!(listing, (get_sorted_ids(&records), Vec::new()));
    });
}

/// Kills the holders of `addresses`, and removes them from `peers`.
fn kill_holders(peers: &mut Vec<SimulatedPeer>, addresses: &[Address]) {
    let is_holder = |peer: &mut SimulatedPeer| {
        let slice = peer.peer().get_status().slice;
        addresses.iter().any(|address| slice.contains(*address))
    };
    peers.extract_if(.., is_holder).for_each(|peer| peer.kill());
}

/// Its look-ups fail too, which does not show that the peers that it asks are offline.
#[test]
fn operator_that_is_cut_off_during_the_redelivery_skips_no_author() {
    for seconds in [55, 70, 100] {
        check_recovery_with_a_cut_off_operator(Duration::from_secs(seconds));
    }
}

fn check_recovery_with_a_cut_off_operator(partition_duration: Duration) {
    run_simulation(5, async |simulation| {
        let (mut peers, records) = start_ring(&simulation, 40).await;
        let author = peers.pop().unwrap();
        let is_replica_only =
            |it: &&VerifiedRecord| !author.peer().get_status().slice.contains(it.address());
        let record = records.iter().find(is_replica_only).unwrap();
        let (lost_peers, survivors): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|it| it.has_record(record.id()));
        lost_peers.iter().for_each(SimulatedPeer::kill);
        sleep(Duration::from_secs(30)).await;
        let operator = &survivors[0];
        let cut_off_operator = async {
            while operator.peer().get_recovery_progress().inspected_length < RING_LENGTH {
                sleep(Duration::from_millis(5)).await;
            }
            // The holders then have its first request, but the other peers not its second.
            sleep(Duration::from_millis(200)).await;
            (simulation.network()).partition_machines([operator.machine()], Direction::Outgoing);
            sleep(partition_duration).await;
            simulation.network().heal_partitions();
        };
        let options = RecoveryOptions {
            is_dry_run: false,
            is_forced: true,
        };
        let recovery = operator.call_peer(async move |peer| peer.recover_ring(options).await);
        let (report, ()) = tokio::join!(biased; recovery, cut_off_operator);
        if !report.unwrap().unwrap().failures.is_empty() {
            sleep(Duration::from_secs(30)).await;
            survivors[1].force_recovery().await;
        }
        let result = survivors[1].peer().read_record(record.id()).await;
        assert_eq!(result.map(|it| it.id()), Ok(record.id()));
    });
}
