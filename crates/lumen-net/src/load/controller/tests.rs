use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Advances the time by one round trip, in which 3 peers respond with `delay_ms` and report
/// `backlog_ms`.
fn advance_step(controller: &mut LoadController, delay_ms: u64, backlog_ms: u64) {
    for number in 0..3 {
        let duration = ROUND_TRIP + Duration::from_millis(delay_ms);
        controller.add_round_trip(PeerId([number; 32]), duration);
    }
    controller.advance_time(
        controller.now + ROUND_TRIP,
        Duration::from_millis(backlog_ms),
        Duration::from_millis(backlog_ms),
    );
}

fn create_controller(delay_ms: u64, backlog_ms: u64) -> LoadController {
    let mut controller = LoadController::new(Instant::now());
    advance_step(&mut controller, 0, backlog_ms);
    for _ in 0..100 {
        advance_step(&mut controller, delay_ms, backlog_ms);
    }
    controller
}

fn start_all_work(controller: &mut LoadController, priority: Priority) -> usize {
    std::iter::from_fn(|| controller.try_start_work(priority, 1).ok()).count()
}

/// The units of work that start in 10 s, if at most 10 run at once and each takes a round trip.
fn count_started_work(priority: Priority, delay_ms: u64, backlog_ms: u64) -> usize {
    let mut controller = create_controller(delay_ms, backlog_ms);
    let run_step = |_| {
        let starts = std::iter::from_fn(|| controller.try_start_work(priority, 1).ok());
        let started_count = starts.take(10).count();
        advance_step(&mut controller, delay_ms, backlog_ms);
        (0..started_count).for_each(|_| controller.finish_work(priority, 1, ROUND_TRIP));
        started_count
    };
    (0..100).map(run_step).sum()
}

#[test]
fn concurrency_doubles_per_round_trip_without_a_delay() {
    let mut controller = create_controller(0, 0);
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
    let mut controller = create_controller(0, 0);
    let started_count = start_all_work(&mut controller, Priority::Write);
    for _ in 0..started_count {
        controller.finish_work(Priority::Write, 1, Duration::from_secs(12));
    }
    assert_eq!(start_all_work(&mut controller, Priority::Write), 1);
}

#[test]
fn background_work_yields_to_writes_in_the_order_of_its_priority() {
    let counts = Priority::ALL.map(|priority| count_started_work(priority, 260, 0));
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
    let mut controller = create_controller(1500, 0);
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
            Priority::Write => 100..=100,
            _ => 1..=5,
        };
        assert!(expected_counts.contains(&count_started_work(priority, 5000, 1000)));
    }
}

#[test]
fn batch_holds_back_further_requests_until_it_ends() {
    let mut controller = create_controller(0, 0);
    assert_eq!(controller.try_start_work(Priority::Request, 100), Ok(()));
    (0..50).for_each(|_| advance_step(&mut controller, 0, 0));
    assert_eq!(start_all_work(&mut controller, Priority::Request), 0);
    controller.finish_work(Priority::Request, 100, Duration::from_secs(30));
    (0..11).for_each(|_| advance_step(&mut controller, 0, 0));
    assert_eq!(start_all_work(&mut controller, Priority::Request), 1);
}

#[test]
fn only_a_backlog_slows_writes_down() {
    for priority in [Priority::Write, Priority::Request] {
        assert!(count_started_work(priority, 3000, 0) > 900);
        assert!(count_started_work(priority, 0, 500) <= 100);
    }
}

/// The requests of `cost` records that an idle author starts in 100 s, if each takes `duration`.
fn count_started_requests(backlog_ms: u64, cost: usize, duration: Duration) -> usize {
    let mut controller = create_controller(0, backlog_ms);
    let run_step = |_: &usize| {
        advance_step(&mut controller, 0, backlog_ms);
        let result = controller.try_start_work(Priority::Request, cost);
        (result.map(|()| controller.finish_work(Priority::Request, cost, duration))).is_ok()
    };
    (0..1000).filter(run_step).count()
}

#[test]
fn author_of_few_records_starts_fewer_as_the_backlog_grows() {
    let slow_duration = Duration::from_secs(5);
    let counts = [260, 520, 1040].map(|ms| count_started_requests(ms, 1, slow_duration));
    assert_eq!(counts, [7, 2, 1]);
}

#[test]
fn idle_author_starts_no_batch_in_an_overload() {
    assert_eq!(count_started_requests(150, 10, ROUND_TRIP), 0);
    assert_eq!(count_started_requests(60, 10, ROUND_TRIP), 1000);
}

#[test]
fn short_gap_of_an_overload_admits_only_a_small_batch() {
    let mut controller = create_controller(0, 300);
    (0..10).for_each(|_| advance_step(&mut controller, 0, 0));
    assert!(controller.try_start_work(Priority::Request, 100).is_err());
    assert_eq!(controller.try_start_work(Priority::Request, 10), Ok(()));
}

#[test]
fn batches_continue_in_an_overload_while_they_end_in_time() {
    let mut controller = create_controller(0, 0);
    for duration in [ROUND_TRIP, ROUND_TRIP, ROUND_TRIP, Duration::from_secs(5)] {
        assert_eq!(controller.try_start_work(Priority::Request, 1000), Ok(()));
        advance_step(&mut controller, 0, 600);
        controller.finish_work(Priority::Request, 1000, duration);
        advance_step(&mut controller, 0, 600);
        assert!(controller.try_start_work(Priority::Request, 3000).is_err());
    }
    assert!(controller.try_start_work(Priority::Request, 1000).is_err());
}

#[test]
fn request_without_a_permit_is_refused_only_after_a_backlog() {
    let mut controller = create_controller(3000, 0);
    assert_eq!(controller.admit_request(false, 0), Ok(()));
    advance_step(&mut controller, 0, 200);
    advance_step(&mut controller, 0, 0);
    assert!(controller.admit_request(false, 0).is_err());
    (0..100).for_each(|_| advance_step(&mut controller, 0, 0));
    assert_eq!(controller.admit_request(false, 0), Ok(()));
}

#[test]
fn request_is_refused_behind_records_that_cannot_be_saved_in_time() {
    for (delay_ms, backlog_ms, saved_count, max_unsaved_count) in
        [(3000, 0, 0, 75), (0, 500, 0, 2), (0, 500, 40, 50)]
    {
        let mut controller = create_controller(delay_ms, backlog_ms);
        controller.add_saved_records(saved_count);
        assert_eq!(controller.admit_request(true, max_unsaved_count), Ok(()));
        assert!(
            controller
                .admit_request(true, max_unsaved_count + 1)
                .is_err()
        );
    }
    assert_eq!(
        create_controller(0, 0).admit_request(false, 1 << 20),
        Ok(())
    );
}

#[test]
fn slow_service_is_a_delay_unless_the_bodies_are_large() {
    for (byte_count, is_delay_expected) in [(400, true), (512 << 10, false)] {
        let mut controller = create_controller(0, 0);
        for duration_ms in [[5; 9], [400; 9]].concat() {
            controller.add_service_time(Duration::from_millis(duration_ms), byte_count);
        }
        advance_step(&mut controller, 0, 0);
        let result = controller.admit_request(true, 100);
        assert_eq!(result.is_err(), is_delay_expected);
    }
}

#[test]
fn late_timers_are_a_queuing_delay_unless_they_are_few() {
    let mut controller = create_controller(0, 100);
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

#[test]
fn late_timers_count_once_while_the_contacts_are_idle() {
    let mut controller = create_controller(0, 0);
    (0..TIMER_DELAY_COUNT).for_each(|_| controller.add_timer_delay(Duration::from_millis(300)));
    assert_eq!(controller.get_queuing_delay().as_millis(), 300);
}

#[test]
fn polls_and_catch_ups_yield_to_a_backlog_that_refuses_writes() {
    for priority in [Priority::Poll, Priority::CatchUp] {
        assert!(count_started_work(priority, 0, 190) < 300);
        assert!(count_started_work(priority, 0, 60) > 900);
    }
}
