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
        load.add_traffic(Service::Write, 100);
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
async fn batch_is_admitted_after_a_move_to_a_link_with_a_long_round_trip() {
    let load = create_delayed_load(Duration::ZERO, 0).await;
    load.reset_round_trips();
    add_round_trips(&load, Duration::from_millis(1100), 300).await;
    assert!(load.admit_request(1000, MAX_WAIT, || 0).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn batch_is_admitted_a_minute_after_a_lasting_rise_of_the_round_trip() {
    let load = create_delayed_load(Duration::from_millis(1100), 50).await;
    assert!(load.admit_request(1000, MAX_WAIT, || 0).await.is_err());
    add_round_trips(&load, Duration::from_millis(1200), 15).await;
    assert!(load.admit_request(1000, MAX_WAIT, || 0).await.is_ok());
    assert!(load.get_queuing_delay() > Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn overload_is_detected_during_and_after_a_constant_delay() {
    let load = create_delayed_load(Duration::from_millis(1100), 65).await;
    add_round_trips(&load, Duration::from_millis(2100), 120).await;
    assert!(load.admit_request(1000, MAX_WAIT, || 0).await.is_err());
    add_round_trips(&load, Duration::from_millis(100), 30).await;
    add_round_trips(&load, Duration::from_millis(1100), 5).await;
    assert!(load.admit_request(1000, MAX_WAIT, || 0).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn varying_delay_stays_an_overload() {
    let load = create_delayed_load(Duration::ZERO, 0).await;
    for time_ms in [1100, 1500].repeat(5) {
        add_round_trips(&load, Duration::from_millis(time_ms), 20).await;
        assert!(load.admit_request(1000, MAX_WAIT, || 0).await.is_err());
    }
}
