//! An author's peer keeps the retractions that another peer has published for its records.

use tokio::time::Instant;

use super::confirmation::start_voters;
use super::*;

#[test]
fn adopted_retractions_are_saved_without_a_backoff() {
    run_simulation(1, async |simulation| {
        let peers = start_voters(&simulation).await;
        let [records, retractions] = create_pairs(&simulation, 10);
        peers[0].save_records(&records).await;
        for retraction in retractions.chunks(1) {
            peers[1].save_records(retraction).await;
            sleep(Duration::from_secs(5)).await;
            let author = peers[0].peer();
            assert!(author.store().is_own_record(&retraction[0].id().prefix()));
            assert_eq!(author.get_status().pending_write_count, 0);
        }
    });
}

#[test]
fn author_leaves_while_another_peer_withdraws_its_records() {
    for seed in 1..=4 {
        run_simulation(seed, async |simulation| {
            let peers = start_voters(&simulation).await;
            let [records, retractions] = create_pairs(&simulation, 200);
            peers[0].save_records(&records).await;
            let withdraw_records = async {
                for retraction in retractions.chunks(1) {
                    peers[1].save_records(retraction).await;
                    sleep(Duration::from_secs(1)).await;
                }
            };
            let leave_network = async {
                sleep(Duration::from_secs(5)).await;
                let progress = peers[0].peer().leave_network(Duration::from_secs(25)).await;
                assert_eq!(progress, Default::default(), "seed {seed}");
            };
            tokio::join!(biased; withdraw_records, leave_network);
        });
    }
}

#[test]
fn record_that_is_saved_late_in_a_departure_is_handed_off_without_a_backoff() {
    run_simulation(5, async |simulation| {
        let peers = start_voters(&simulation).await;
        let (author, key) = (peers[0].peer(), simulation.create_key());
        // This write keeps the departure waiting, until the other ranges have their longest backoff.
        let timestamp = (simulation.get_true_time())
            .saturating_add(lumen_core::MAX_FUTURE_OFFSET + Duration::from_secs(100));
        let record = VerifiedRecord::sign(&key, timestamp, b"orchid").unwrap();
        (author
            .store()
            .append_records(&[record], lumen_store::Origin::Own))
        .unwrap();
        let wait_for_save = async {
            while author.get_status().pending_write_count > 0 {
                sleep(Duration::from_millis(100)).await;
            }
            Instant::now()
        };
        let (progress, saved_at) =
            tokio::join!(biased; author.leave_network(Duration::from_secs(600)), wait_for_save);
        assert_eq!(progress, Default::default());
        let duration = saved_at.elapsed();
        assert!(duration < Duration::from_secs(5), "{duration:?}");
    });
}
