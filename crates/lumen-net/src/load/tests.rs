use futures::future::join_all;
use tokio::time::sleep;

use super::*;

const MAX_WAIT: Duration = Duration::from_secs(6);

/// An idle author whose round trips rose from 100 ms to `round_trip_time`, `seconds` ago.
async fn create_delayed_load(round_trip_time: Duration, seconds: usize) -> Arc<Load> {
    let load = Arc::<Load>::default();
    add_round_trips(&load, Duration::from_millis(100), 1).await;
    add_round_trips(&load, round_trip_time, seconds).await;
    load
}

async fn add_round_trips(load: &Load, time: Duration, seconds: usize) {
    for _ in 0..seconds {
        (0..3).for_each(|number| load.add_round_trip(PeerId([number; 32]), time));
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn jitter_refuses_no_write_of_a_small_burst() {
    let round_trip_time = Duration::from_millis(400);
    let load = create_delayed_load(round_trip_time, 5).await;
    let write_record = async |_| {
        let admission = load.admit_request(1, MAX_WAIT, || 0).await;
        sleep(round_trip_time).await;
        usize::from(admission.is_err())
    };
    let refused_count: usize = join_all((0..16).map(write_record)).await.into_iter().sum();
    assert_eq!(refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn batch_is_admitted_at_once_after_a_rise_of_the_round_trip() {
    let load = create_delayed_load(Duration::from_millis(1100), 5).await;
    assert!(load.get_queuing_delay() >= Duration::from_millis(900));
    assert!(load.admit_request(1000, Duration::ZERO, || 0).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn batch_waits_for_the_end_of_a_backlog_and_is_refused_if_that_lasts() {
    let load = Arc::<Load>::default();
    let report_backlog = async |load: &Arc<Load>, seconds| {
        for _ in 0..seconds {
            let backlog = Duration::from_millis(200);
            (0..4).for_each(|number| load.add_peer_backlog(PeerId([number; 32]), backlog));
            sleep(Duration::from_secs(1)).await;
        }
    };
    for (seconds, is_admission_expected) in [(1, true), (10, false)] {
        let (started_at, admission) = (Instant::now(), load.admit_request(10, MAX_WAIT, || 0));
        let ((), admission) = tokio::join!(biased; report_backlog(&load, seconds), admission);
        assert_eq!(admission.is_ok(), is_admission_expected);
        assert!(started_at.elapsed() >= Duration::from_secs(2));
        sleep(Duration::from_secs(60)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn own_backlog_refuses_no_batch_and_no_retry() {
    let load = Arc::<Load>::default();
    load.add_receive_delay(Duration::from_secs(2));
    assert!(load.admit_request(1000, Duration::ZERO, || 0).await.is_ok());
    assert!((0..100).all(|_| load.try_retry(RetryClass::Foreground, 1)));
}

/// One batch waits for a slow holder, although the other peers are a quorum.
#[tokio::test(start_paused = true)]
async fn one_slow_batch_beside_a_slow_minority_does_not_refuse_the_next() {
    let load = Arc::<Load>::default();
    let report_backlogs = async {
        for _ in 0..10 {
            for (number, backlog_ms) in (0..).zip([900, 900, 900, 0, 0, 0, 0, 0, 0]) {
                load.add_peer_backlog(PeerId([number; 32]), Duration::from_millis(backlog_ms));
            }
            sleep(Duration::from_secs(1)).await;
        }
    };
    let permit = load.admit_request(200, MAX_WAIT, || 0).await;
    let first_batch = async {
        sleep(Duration::from_secs(3)).await;
        drop(permit);
    };
    let second_batch = load.admit_request(200, MAX_WAIT, || 0);
    let ((), (), admission) = tokio::join!(report_backlogs, first_batch, second_batch);
    assert!(admission.is_ok(), "the second batch is refused");
}

/// Packet loss makes each write slow.
#[tokio::test(start_paused = true)]
async fn slow_writes_beside_a_slow_minority_are_not_refused() {
    let load = Arc::<Load>::default();
    for _ in 0..20 {
        for (number, backlog_ms) in (0..).zip([900, 900, 900, 0, 0, 0, 0, 0, 0]) {
            load.add_peer_backlog(PeerId([number; 32]), Duration::from_millis(backlog_ms));
        }
        let permit = load.admit_request(1, Duration::ZERO, || 0).await;
        assert!(matches!(permit, Ok(Some(_))));
        sleep(Duration::from_secs(2)).await;
    }
}
