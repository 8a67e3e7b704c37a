//! Outages of hours to days, after which stores of different ages return in any order.
//!
//! Each fault is a sequence of stages, which take fixed fractions of the fault phase.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::RecordId;
use tokio::time::sleep;

use super::Fault;
use super::cluster::Cluster;
use super::listings::probe_records;
use super::workload::{write_large_records, write_random_batch};
use crate::checker::CONVERGENCE_DEADLINE;
use crate::{DirectoryBackup, MachineIndex, SimulatedPeer};

/// The machines that keep running while others are absent: enough to save writes without 2 of them.
const MIN_RUNNING_MACHINE_COUNT: usize = 6;
/// Lets the peers that joined in the growth phase become voters.
const SETTLING_TIME: Duration = Duration::from_secs(90);
const MAX_OUTAGE_HOURS: f64 = 10.0 * 24.0;
/// The time for which each group of returning peers runs before the next one starts.
const STAGE_DURATION: Duration = Duration::from_secs(200);
/// The stages of an outage other than the one in which some stores become outdated.
pub(super) const MIN_OUTAGE_FAULT_DURATION: Duration = Duration::from_mins(11);
/// The time for all stages of [`roll_back_network`].
pub(super) const ROLLBACK_DURATION: Duration = Duration::from_mins(23);
/// The time that the images of [`roll_back_network`] forget.
const FORGOTTEN_DURATION: Duration = Duration::from_mins(17);
const FORGOTTEN_SAVE_COUNT: usize = 60;
/// All peers share the monotonic clock, so it advances by this much for a machine that sleeps on.
const MAX_MONOTONIC_DRIFT: Duration = Duration::from_secs(12);

/// Lets 15 minutes to 10 days pass, log-uniformly. Running machines are suspended meanwhile.
fn skip_random_time(cluster: &Cluster<'_>) {
    let hours = cluster
        .draw_number(0.25_f64.ln()..MAX_OUTAGE_HOURS.ln())
        .exp();
    cluster
        .simulation
        .skip_time(Duration::from_secs_f64(hours * 3600.0));
}

/// The online peers of up to `machine_count` random machines.
fn choose_machine_peers(cluster: &Cluster<'_>, machine_count: usize) -> Vec<SimulatedPeer> {
    let machines = cluster.choose_items(cluster.get_online_machines(), machine_count);
    let mut peers = cluster.simulation.get_online_peers();
    peers.retain(|peer| machines.contains(&peer.machine()));
    peers
}

fn choose_machine_fraction(cluster: &Cluster<'_>) -> Vec<SimulatedPeer> {
    let fraction = cluster.draw_number(0.2..0.8);
    choose_machine_peers(
        cluster,
        (cluster.get_online_machines().len() as f64 * fraction) as usize,
    )
}

/// Stops `peers` at once, by power loss or cleanly.
async fn stop_peers(cluster: &Cluster<'_>, peers: &[SimulatedPeer]) {
    if cluster.draw_bool(0.3) {
        join_all(peers.iter().map(SimulatedPeer::shut_down)).await;
    }
    let machines: Vec<MachineIndex> = peers.iter().map(SimulatedPeer::machine).collect();
    machines
        .into_iter()
        .for_each(|machine| cluster.simulation.cut_power(machine));
}

/// Starts `peers`, and probes `ids` just afterward and at the end of the stage.
async fn run_return_stage(cluster: &Cluster<'_>, peers: &[SimulatedPeer], ids: &[RecordId]) {
    let probe_twice = async {
        cluster.start_peers(peers, 0.1..10.0).await;
        cluster.sleep_randomly(0.1..30.0).await;
        probe_records(cluster, ids).await;
        sleep(STAGE_DURATION * 2 / 3).await;
        probe_records(cluster, ids).await;
    };
    tokio::join!(probe_twice, sleep(STAGE_DURATION));
}

/// The network moves on while `former_peers` are absent or have been imaged, and then stops. They
/// return first, with `images`. Then a few newer stores return, and the last holders only at the end.
async fn run_staggered_outage(
    cluster: &Cluster<'_>,
    former_peers: &[SimulatedPeer],
    images: Vec<(SimulatedPeer, DirectoryBackup)>,
) {
    let divergence_time =
        (cluster.scenario.fault_duration).saturating_sub(MIN_OUTAGE_FAULT_DURATION);
    let missing_count =
        MIN_RUNNING_MACHINE_COUNT.saturating_sub(cluster.get_online_machines().len());
    for _ in 0..missing_count + cluster.draw_number(0..3) {
        cluster.add_peer(cluster.create_machine()).await;
    }
    sleep(divergence_time).await;
    let newer_peers = choose_machine_peers(cluster, cluster.draw_number(1..=2));
    stop_peers(cluster, &newer_peers).await;
    let ids = write_random_batch(cluster).await;
    cluster.sleep_randomly(0.01..30.0).await;
    stop_peers(cluster, &cluster.simulation.get_online_peers()).await;
    for (peer, image) in images {
        cluster.restore_image(&peer, image);
    }
    skip_random_time(cluster);

    cluster.start_peers(former_peers, 0.1..10.0).await;
    for _ in 0..cluster.draw_number(0..4) {
        cluster.add_peer(cluster.create_machine()).await;
    }
    run_return_stage(cluster, &[], &ids).await;
    run_return_stage(cluster, &newer_peers, &ids).await;
}

pub(super) async fn stagger_outage(cluster: &Cluster<'_>) {
    sleep(SETTLING_TIME).await;
    let former_peers = choose_machine_fraction(cluster);
    stop_peers(cluster, &former_peers).await;
    run_staggered_outage(cluster, &former_peers, Vec::new()).await;
}

/// A third of the runs restore only the founder, to the image from before its first neighbor.
/// Another third restore one machine, which is within the fault model.
pub(super) async fn restore_images_after_outage(cluster: &Cluster<'_>) {
    sleep(SETTLING_TIME).await;
    // That image has no contacts, so at a new address no newer store could ever find it.
    let can_be_found = !cluster.scenario.faults.contains(&Fault::NewAddress);
    let images = match cluster
        .founder_image
        .take()
        .filter(|_| can_be_found && cluster.draw_bool(1.0 / 3.0))
    {
        Some(image) => vec![image],
        None if cluster.draw_bool(0.5) => take_images(&choose_machine_peers(cluster, 1)),
        None => take_images(&choose_machine_fraction(cluster)),
    };
    let former_peers = Vec::from_iter(images.iter().map(|(peer, _)| peer.clone()));
    run_staggered_outage(cluster, &former_peers, images).await;
}

fn take_images(peers: &[SimulatedPeer]) -> Vec<(SimulatedPeer, DirectoryBackup)> {
    Vec::from_iter(peers.iter().map(|peer| (peer.clone(), peer.take_image())))
}

/// The author is suspended or stopped during the outage.
pub(super) async fn roll_back_network(cluster: &Cluster<'_>) {
    sleep(SETTLING_TIME).await;
    let author = cluster.choose_online_peer().await;
    let list_others = || {
        let mut peers = cluster.simulation.get_online_peers();
        peers.retain(|peer| peer.machine() != author.machine());
        peers
    };
    let images = take_images(&list_others());
    let (ids, ()) = tokio::join!(
        write_large_records(cluster, &author, FORGOTTEN_SAVE_COUNT, 100),
        sleep(FORGOTTEN_DURATION)
    );
    let mut peers = list_others();
    match cluster.draw_bool(0.5) {
        true => author.suspend(),
        false => peers.push(author.clone()),
    }
    stop_peers(cluster, &peers).await;
    for (peer, image) in images {
        cluster.restore_image(&peer, image);
    }
    skip_random_time(cluster);
    author.resume();
    run_return_stage(cluster, &peers, &ids).await;
}

/// The whole network stops for a long time, twice. In between it saves records, and the second time
/// up to 2 machines return with an image from before the first.
pub(super) async fn stop_network_twice(cluster: &Cluster<'_>) {
    sleep(SETTLING_TIME).await;
    let mut images = take_images(&choose_machine_peers(cluster, cluster.draw_number(0..=2)));
    let mut ids = write_random_batch(cluster).await;
    for is_last_outage in [false, true] {
        let peers = cluster.simulation.get_online_peers();
        stop_peers(cluster, &peers).await;
        for (peer, image) in images.extract_if(.., |_| is_last_outage) {
            cluster.restore_image(&peer, image);
        }
        skip_random_time(cluster);
        run_return_stage(cluster, &peers, &ids).await;
        ids = write_random_batch(cluster).await;
    }
}

/// Every machine is suspended. Most wake up, save records and are suspended again. Then the others,
/// whose monotonic clocks have advanced by seconds only, wake up first and get requests at once.
pub(super) async fn suspend_machines(cluster: &Cluster<'_>) {
    cluster.sleep_randomly(20.0..45.0).await;
    let machine_count = cluster.get_online_machines().len();
    let sleepers = choose_machine_peers(cluster, cluster.draw_number(0..=machine_count / 2));
    sleepers.iter().for_each(SimulatedPeer::suspend);
    skip_random_time(cluster);
    let saved_count = cluster.client_state.borrow().saved_writes.len();
    let suspend_others = async {
        sleep(MAX_MONOTONIC_DRIFT).await;
        let others = cluster.simulation.get_online_peers();
        others.iter().for_each(SimulatedPeer::suspend);
        cluster.simulation.skip_time(CONVERGENCE_DEADLINE * 2);
        sleepers.iter().for_each(SimulatedPeer::resume);
        let writes = cluster.client_state.borrow().saved_writes[saved_count..].to_vec();
        let ids = Vec::from_iter(writes.into_iter().map(|(id, _)| id));
        tokio::join!(probe_records(cluster, &ids), async {
            cluster.sleep_randomly(0.1..10.0).await;
            others.iter().for_each(SimulatedPeer::resume);
        });
    };
    // Separate writes, because a batch is reported only once its last record is saved.
    let write_record = async |_| {
        let author = cluster.choose_online_peer().await;
        super::workload::write_ordinary_records(cluster, &author, 1).await
    };
    tokio::join!(join_all((0..16).map(write_record)), suspend_others);
}
