//! Reads and listings that omit a record or exceed their time bound.

use std::time::Duration;

use lumen_sim::{LinkProfile, run_simulation};
use tokio::time::{Instant, sleep};

use crate::catch_up::append_records;

#[test]
#[should_panic(expected = "although holders on fast links have the record")]
fn known_issue_holder_just_above_the_minimum_rate_is_not_hedged() {
    // Whether a reader first asks the slow holder depends on the timing.
    for seed in 1..=8 {
        run_simulation(seed, async |simulation| {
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
}
