use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Advances the time by one round trip, in which 3 peers respond with `delay_ms` and writes are
/// `write_percent` of the traffic.
fn advance_step(controller: &mut LoadController, delay_ms: u64, write_percent: usize) {
    for number in 0..3 {
        let duration = ROUND_TRIP + Duration::from_millis(delay_ms);
        controller.add_round_trip(PeerId([number; 32]), duration);
    }
    controller.add_traffic(Service::Write, write_percent);
    controller.add_traffic(Service::Sync, 100 - write_percent);
    controller.advance_time(controller.now + ROUND_TRIP);
}

fn create_controller(delay_ms: u64, write_percent: usize) -> LoadController {
    let mut controller = LoadController::new(Instant::now());
    advance_step(&mut controller, 0, write_percent);
    for _ in 0..100 {
        advance_step(&mut controller, delay_ms, write_percent);
    }
    controller
}

fn start_all_work(controller: &mut LoadController, priority: Priority) -> usize {
    std::iter::from_fn(|| controller.try_start_work(priority, 1).ok()).count()
}

/// The units of work that start in 10 s, if at most 10 run at once and each takes a round trip.
fn count_started_work(priority: Priority, delay_ms: u64, write_percent: usize) -> usize {
    let mut controller = create_controller(delay_ms, write_percent);
    let run_step = |_| {
        let starts = std::iter::from_fn(|| controller.try_start_work(priority, 1).ok());
        let started_count = starts.take(10).count();
        advance_step(&mut controller, delay_ms, write_percent);
        (0..started_count).for_each(|_| controller.finish_work(priority, 1, ROUND_TRIP));
        started_count
    };
    (0..100).map(run_step).sum()
}

#[test]
fn concurrency_doubles_per_round_trip_without_a_delay() {
    let mut controller = create_controller(0, 100);
    for expected_count in [2, 4, 8, 16, 32] {
        assert_eq!(
            start_all_work(&mut controller, Priority::Write),
            expected_count
        );
        (0..expected_count).for_each(|_| controller.finish_work(Priority::Write, 1, ROUND_TRIP));
    }
}

#[test]
fn work_that_times_out_does_not_raise_the_concurrency() {
    let mut controller = create_controller(0, 100);
    let started_count = start_all_work(&mut controller, Priority::Write);
    for _ in 0..started_count {
        controller.finish_work(Priority::Write, 1, Duration::from_secs(12));
    }
    assert_eq!(start_all_work(&mut controller, Priority::Write), 1);
}

#[test]
fn background_work_yields_to_writes_in_the_order_of_its_priority() {
    let counts = Priority::ALL.map(|priority| count_started_work(priority, 260, 20));
    let [
        write_count,
        request_count,
        poll_count,
        catch_up_count,
        maintenance_count,
        listing_count,
    ] = counts;
    assert!(write_count > 900 && request_count > 900, "{counts:?}");
    assert!(listing_count < 15 && poll_count < 30, "{counts:?}");
    assert!(
        catch_up_count < 30 && catch_up_count > maintenance_count,
        "{counts:?}"
    );
}

#[test]
fn listing_takes_a_step_per_second_under_a_short_delay() {
    assert!((10..15).contains(&count_started_work(Priority::Listing, 480, 0)));
}

#[test]
fn listing_resumes_as_soon_as_the_delay_of_other_work_has_ended() {
    let mut controller = create_controller(1500, 100);
    advance_step(&mut controller, 0, 0);
    let mut started_count = 0;
    for _ in 0..8 {
        started_count = start_all_work(&mut controller, Priority::Listing);
        advance_step(&mut controller, 0, 0);
        (0..started_count).for_each(|_| controller.finish_work(Priority::Listing, 1, ROUND_TRIP));
    }
    assert!(started_count >= 16, "{started_count}");
}

#[test]
fn no_priority_starves() {
    for priority in Priority::ALL {
        let expected_counts = match priority {
            // One at a time.
            Priority::Write | Priority::Request => 100..=100,
            _ => 1..=5,
        };
        assert!(expected_counts.contains(&count_started_work(priority, 5000, 100)));
    }
}

#[test]
fn batch_holds_back_further_requests_until_it_ends() {
    let mut controller = create_controller(0, 100);
    assert_eq!(controller.try_start_work(Priority::Request, 100), Ok(()));
    (0..50).for_each(|_| advance_step(&mut controller, 0, 100));
    assert_eq!(start_all_work(&mut controller, Priority::Request), 0);
    controller.finish_work(Priority::Request, 100, Duration::from_secs(30));
    (0..11).for_each(|_| advance_step(&mut controller, 0, 100));
    assert_eq!(start_all_work(&mut controller, Priority::Request), 1);
}

fn create_shedding_controller(delay_ms: u64) -> LoadController {
    let mut controller = create_controller(delay_ms, 100);
    for _ in 0..10 {
        advance_step(&mut controller, delay_ms, 100);
        controller.add_submitted_records(1);
    }
    assert!(controller.admit_request(10, 0, 1).is_err());
    controller
}

#[test]
fn author_of_five_requests_per_second_sheds_although_writes_are_little_of_its_traffic() {
    let mut controller = create_controller(2000, 20);
    for _ in 0..15 {
        controller.add_submitted_records(1);
        (0..2).for_each(|_| advance_step(&mut controller, 2000, 20));
    }
    assert!(controller.admit_request(6, 5, 1).is_err());
}

#[test]
fn shedding_author_without_saves_keeps_two_records() {
    let mut controller = create_shedding_controller(2000);
    assert_eq!(controller.admit_request(0, 1, 1), Ok(()));
    assert!(controller.admit_request(0, 2, 1).is_err());
}

#[test]
fn author_of_one_record_per_second_does_not_shed() {
    let mut controller = create_controller(4000, 100);
    for _ in 0..30 {
        (0..10).for_each(|_| advance_step(&mut controller, 4000, 100));
        controller.add_submitted_records(1);
        assert_eq!(controller.admit_request(6, 20, 1), Ok(()));
    }
}

#[test]
fn one_batch_or_burst_behind_waiting_requests_starts_no_shedding() {
    for (request_count, record_count) in [(1, 14), (14, 1)] {
        let mut controller = create_controller(2000, 100);
        for _ in 0..request_count {
            controller.add_submitted_records(record_count);
            assert_eq!(controller.admit_request(3, 1, record_count), Ok(()));
        }
        assert!(!controller.is_shedding());
    }
}

#[test]
fn author_with_waiting_requests_sheds_if_only_some_peers_are_late() {
    let mut controller = create_controller(0, 20);
    let submit_record = |_| {
        for (number, time_ms) in (0..9).zip([100, 100, 2000].repeat(3)) {
            controller.add_round_trip(PeerId([number; 32]), Duration::from_millis(time_ms));
        }
        controller.advance_time(controller.now + ROUND_TRIP);
        controller.add_submitted_records(1);
        controller.admit_request(3, 1, 1)
    };
    assert!((0..10).map(submit_record).any(|result| result.is_err()));
    assert_eq!(controller.get_queuing_delay(), Duration::ZERO);
}

#[test]
fn delay_that_other_work_causes_refuses_only_behind_a_long_backlog() {
    let mut controller = create_controller(3000, 40);
    assert_eq!(controller.admit_request(25, 50, 1000), Ok(()));
    assert!(controller.admit_request(25, 51, 1).is_err());
    assert!(!controller.is_shedding());
}

#[test]
fn traffic_that_an_overload_causes_does_not_hide_it() {
    let mut controller = create_controller(3000, 90);
    (0..300).for_each(|_| advance_step(&mut controller, 3000, 10));
    assert!(controller.admit_request(0, 0, 100).is_err());
}

#[test]
fn author_with_little_demand_is_not_refused_a_small_batch() {
    let mut controller = create_controller(3000, 100);
    assert_eq!(controller.admit_request(2, 3, 50), Ok(()));
    assert!(controller.admit_request(0, 0, 100).is_err());
    assert!(!controller.is_shedding());
}

#[test]
fn shedding_author_admits_what_it_can_save_in_5_seconds() {
    let mut controller = create_shedding_controller(400);
    controller.add_saved_records(40);
    assert_eq!(controller.admit_request(0, 40, 10), Ok(()));
    assert_eq!(
        controller.admit_request(0, 40, 30),
        Err(Duration::from_secs(2))
    );
    assert_eq!(
        controller.admit_request(0, 0, 5000),
        Err(Duration::from_secs(5))
    );
}

#[test]
fn jitter_refuses_a_large_request_only_behind_a_backlog() {
    let mut controller = create_controller(400, 100);
    assert_eq!(controller.admit_request(0, 0, 5000), Ok(()));
    assert!(controller.admit_request(0, 5000, 1).is_err());
}

#[test]
fn refusals_end_within_10_seconds_after_the_delay() {
    let mut controller = create_shedding_controller(2000);
    (0..100).for_each(|_| advance_step(&mut controller, 0, 100));
    assert_eq!(controller.admit_request(0, 100, 1), Ok(()));
}

#[test]
fn slow_service_is_overload_unless_the_bodies_are_large() {
    for (byte_count, is_overload_expected) in [(400, true), (512 << 10, false)] {
        let mut controller = create_controller(0, 100);
        for duration_ms in [[5; 9], [400; 9]].concat() {
            controller.add_service_time(Duration::from_millis(duration_ms), byte_count);
        }
        advance_step(&mut controller, 0, 100);
        assert_eq!(
            controller.admit_request(0, 0, 100).is_err(),
            is_overload_expected
        );
    }
}

#[test]
fn late_timers_are_a_queuing_delay_unless_they_are_few() {
    let mut controller = LoadController::new(Instant::now());
    for (delay_ms, expected_ms) in [
        (60_000, 0),
        (5, 0),
        (300, 0),
        (200, 2000),
        (5, 2000),
        (5, 0),
        (9000, 2000),
        (9000, 2000),
        (9000, 4000),
    ] {
        controller.add_timer_delay(Duration::from_millis(delay_ms));
        assert_eq!(controller.get_queuing_delay().as_millis(), expected_ms);
    }
}
