//! Slices during and after a partition, and at a start.

use std::time::Duration;

use lumen_core::{AddressRange, VerifiedRecord};
use lumen_sim::{Direction, SimulatedPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use tokio::time::sleep;

/// Writes `records`, with or without a quorum. Asserts that each is on 3 other machines in time.
pub async fn replicate_records(author: &SimulatedPeer, records: &[VerifiedRecord]) {
    replicate_records_within(author, records, WRITE_TIMEOUT).await
}

pub async fn replicate_records_within(
    author: &SimulatedPeer,
    records: &[VerifiedRecord],
    timeout: Duration,
) {
    let encoded = records.iter().map(|it| it.bytes().clone()).collect();
    let write = author.call_peer(async move |peer| peer.write_records(encoded, timeout).await);
    for result in write.await.unwrap().unwrap() {
        assert!(result.replicas.len() >= 3, "{result:?}");
    }
}

/// Waits for the 60 s in which a heal must take effect.
pub async fn wait_until_saved(simulation: &Simulation, author: &SimulatedPeer) {
    let is_saved = || author.peer().get_status().pending_write_count == 0;
    (simulation.wait_until("every write is saved", Duration::from_secs(60), is_saved)).await;
}

fn list_slices(peers: &[SimulatedPeer]) -> Vec<AddressRange> {
    (peers.iter().map(|peer| peer.peer().get_status().slice)).collect()
}

fn count_received_records(peers: &[SimulatedPeer]) -> u64 {
    (peers
        .iter()
        .map(|it| it.peer().get_status().sync.records_received))
    .sum()
}

/// Returns 40 peers that hold the returned records, and are cut into groups of `group_size`.
async fn create_partitioned_ring(
    simulation: &Simulation,
    group_size: usize,
) -> (Vec<SimulatedPeer>, Vec<VerifiedRecord>) {
    let mut peers = simulation.add_peers(40).await;
    // The first peers have most of the votes.
    peers.sort_by_key(|peer| peer.index() % (40 / group_size));
    let records = simulation.create_records(600, 100);
    peers[0].save_records(&records).await;
    sleep(Duration::from_mins(2)).await;
    for group in peers.chunks(group_size).skip(1) {
        let machines = group.iter().map(SimulatedPeer::machine);
        (simulation.network()).partition_machines(machines, Direction::Both);
    }
    (peers, records)
}

async fn heal_and_converge(
    simulation: &Simulation,
    peers: &[SimulatedPeer],
    records: &[VerifiedRecord],
) {
    simulation.network().heal_partitions();
    let duration = simulation.wait_until_complete().await;
    println!("complete {duration:?} after the heal");
    assert!((peers.iter()).all(|peer| peer.count_missing_records(records) == 0));
}

#[test]
fn partition_of_nine_minutes_moves_no_record() {
    for group_size in [20, 5] {
        run_simulation(1, async |simulation| {
            let (peers, records) = create_partitioned_ring(&simulation, group_size).await;
            let (slices, received_count) = (list_slices(&peers), count_received_records(&peers));
            sleep(Duration::from_mins(9)).await;
            let grown = list_slices(&peers).into_iter().zip(slices);
            let grown_count = grown.filter(|(new, old)| !old.contains_range(*new)).count();
            heal_and_converge(&simulation, &peers, &records).await;
            sleep(Duration::from_mins(2)).await;
            let moved_count = count_received_records(&peers) - received_count;
            assert_eq!((grown_count, moved_count), (0, 0), "groups of {group_size}");
        });
    }
}

#[test]
fn peer_that_joins_in_a_partition_takes_no_more_than_its_usual_slice() {
    run_simulation(1, async |simulation| {
        let (peers, records) = create_partitioned_ring(&simulation, 20).await;
        sleep(Duration::from_mins(1)).await;
        let mut new_peers = Vec::new();
        for _ in 0..3 {
            let peer = simulation.create_peer(simulation.allocate_machine());
            let network = lumen_peer::NetworkChoice::Join(vec![peers[0].peer().create_ticket()]);
            peer.configure(|config| config.network = network);
            peer.start().await;
            new_peers.push(peer);
        }
        sleep(Duration::from_mins(2)).await;
        let provisional_slices = list_slices(&new_peers);
        heal_and_converge(&simulation, &peers, &records).await;
        sleep(Duration::from_mins(1)).await;
        let statuses = simulation
            .get_peers()
            .into_iter()
            .map(|it| it.peer().get_status());
        let positions = Vec::from_iter(statuses.map(|it| it.peer_id.position()));
        let count_peers =
            |slice: &AddressRange| positions.iter().filter(|it| slice.contains(**it)).count();
        let provisional_counts = Vec::from_iter(provisional_slices.iter().map(count_peers));
        let final_counts = Vec::from_iter(list_slices(&new_peers).iter().map(count_peers));
        println!("the slices spanned {provisional_counts:?} peers, and then {final_counts:?}");
        assert!(
            provisional_counts
                .iter()
                .all(|count| (6..=18).contains(count))
        );
        assert!(final_counts.iter().all(|count| (12..=18).contains(count)));
    });
}

#[test]
fn range_without_a_quorum_gets_four_holders_after_ten_minutes() {
    run_simulation(1, async |simulation| {
        let (peers, records) = create_partitioned_ring(&simulation, 8).await;
        let list_holder_counts = || {
            let count_holders = |group: &[SimulatedPeer]| {
                let slices = list_slices(group);
                Vec::from_iter(records.iter().map(|record| {
                    (slices.iter().filter(|it| it.contains(record.address()))).count()
                }))
            };
            Vec::from_iter(peers.chunks(8).flat_map(count_holders))
        };
        assert!(list_holder_counts().iter().any(|count| *count < 3));
        sleep(Duration::from_mins(13)).await;
        let counts = list_holder_counts();
        assert_eq!(counts.iter().min(), Some(&4));
        assert!(counts.iter().sum::<usize>() < 6 * counts.len());
        heal_and_converge(&simulation, &peers, &records).await;
    });
}

/// The paused peer never learns its neighborhood, and has lost the length of its slice.
#[test]
fn restarted_voter_covers_its_ranges_from_the_start() {
    run_simulation(1, async |simulation| {
        let peer = &simulation.add_peers(5).await[4];
        sleep(Duration::from_secs(60)).await;
        peer.kill();
        peer.disk().mount().remove_file("slice.state").unwrap();
        peer.configure(|config| config.is_paused = true);
        assert_eq!(peer.start().await.get_status().slice, AddressRange::FULL);
    });
}
