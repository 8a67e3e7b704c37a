//! Aligns the periodic timers of a peer, so that they share their wake-ups.
//!
//! Tokio wakes a thread at the start of each slot of its timer wheel that contains a deadline: the slots
//! have 4,096 ms, 64 ms and 1 ms. So an arbitrary deadline costs up to three wake-ups. A tick is the start
//! of a slot, and costs one for all its timers. See journal/idle-wake-ups.md.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// The time between two ticks. It divides the 4,096 ms of a slot.
pub const TICK: Duration = Duration::from_millis(1024);

thread_local! {
    // Clippy overlooks the `const` on Windows.
    #[allow(clippy::missing_const_for_thread_local)]
    static ORIGIN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Sets the time of tick 0 for the calling thread: the creation of the runtime, or the start of a
/// simulated process. Without an `origin`, no timer is aligned.
pub fn set_tick_origin(origin: Option<Instant>) {
    ORIGIN.set(origin);
}

/// The first tick at or after `deadline`.
pub fn align_deadline(deadline: Instant) -> Instant {
    ORIGIN.get().map_or(deadline, |origin| {
        let tick_number = (deadline - origin).as_nanos().div_ceil(TICK.as_nanos());
        origin + TICK * tick_number as u32
    })
}

/// The first tick after `now` whose number is a multiple of `period`, rounded to at least one whole tick.
/// Loops with the same period thus wake together. The first wait of a loop can be arbitrarily short.
pub fn get_next_tick(now: Instant, period: Duration) -> Instant {
    ORIGIN.get().map_or(now + period, |origin| {
        let period = TICK * (period.div_duration_f64(TICK).round() as u32).max(1);
        origin + period * ((now - origin).as_nanos() / period.as_nanos() + 1) as u32
    })
}

/// Sleeps until [`get_next_tick`]. It replaces `sleep(period)` in a periodic loop.
pub fn sleep_until_tick(period: Duration) -> Sleep {
    sleep_until(get_next_tick(Instant::now(), period))
}

/// Sleeps for at least `duration`, until a tick.
pub fn sleep_aligned(duration: Duration) -> Sleep {
    sleep_until(align_deadline(Instant::now() + duration))
}

#[test]
fn timers_of_different_phases_and_periods_share_ticks() {
    let (origin, second) = (Instant::now(), Duration::from_secs(1));
    assert_eq!(get_next_tick(origin, second), origin + second);
    set_tick_origin(Some(origin));
    for start in [origin, origin + second / 3, origin + 2 * second] {
        assert_eq!(get_next_tick(start, 2 * second), origin + 2 * TICK);
        assert_eq!(get_next_tick(start, 5 * second), origin + 5 * TICK);
    }
    assert_eq!(get_next_tick(origin + TICK, second / 9), origin + 2 * TICK);
    assert_eq!(align_deadline(origin + TICK), origin + TICK);
    assert_eq!(align_deadline(origin + 2 * second), origin + 2 * TICK);
}
