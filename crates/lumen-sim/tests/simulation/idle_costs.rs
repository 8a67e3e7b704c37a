//! The wake-ups and disk jobs of peers without requests.

use std::time::Duration;

use lumen_sim::{HostKind, LinkProfile, run_simulation};
use tokio::time::sleep;

const PEER_COUNT: usize = 40;
const MEASUREMENT_DURATION: Duration = Duration::from_secs(300);

#[test]
fn idle_peer_rarely_wakes_without_a_packet_and_rarely_needs_a_disk_thread() {
    run_simulation(1, async |simulation| {
        (simulation.network()).set_default_link_profile(LinkProfile::HOME);
        for machine in 0..PEER_COUNT {
            (simulation.network()).set_host_kind(machine, HostKind::from_index(machine));
        }
        let peers = simulation.add_peers(PEER_COUNT).await;
        sleep(Duration::from_secs(200)).await;
        let sum_counts = || {
            peers.iter().fold([0; 3], |sums, peer| {
                let activity = peer.process().get_activity();
                let (packet_count, _) = simulation.network().get_machine_load(peer.machine());
                [
                    sums[0] + activity.wake_up_count,
                    sums[1] + activity.disk_job_count,
                    sums[2] + packet_count,
                ]
            })
        };
        let initial_counts = sum_counts();
        sleep(MEASUREMENT_DURATION).await;
        let (counts, peer_seconds) = (
            sum_counts(),
            PEER_COUNT as f64 * MEASUREMENT_DURATION.as_secs_f64(),
        );
        let [wake_up_rate, disk_job_rate, packet_rate] =
            [0, 1, 2].map(|index| (counts[index] - initial_counts[index]) as f64 / peer_seconds);
        // `packet_rate` counts sent and received packets.
        let timer_rate = wake_up_rate - packet_rate / 2.0;
        assert!(timer_rate <= 1.5, "{timer_rate} wake-ups/s");
        assert!(disk_job_rate <= 0.1, "{disk_job_rate} disk jobs/s");
    });
}
