//! The records that have just arrived. Sync rounds leave them out, and their rate sets the delay of pushes.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lumen_core::{IdPrefix, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A record up to this age may still be in flight to other holders, so rounds can leave it out.
pub(crate) const MAX_ARRIVAL_AGE: Duration = Duration::from_secs(3);
/// The same after [`MIN_BATCHING_WRITE_COUNT`] short writes, whose pushes may wait for a batch.
const MAX_BATCHED_ARRIVAL_AGE: Duration = Duration::from_secs(24);
/// That applies only to this many records: half of those that a round can leave out.
const MAX_BATCHED_ARRIVAL_COUNT: usize = 125;
/// Short writes are frequent if this many have arrived within [`MAX_BATCHED_ARRIVAL_AGE`].
const MIN_FREQUENT_WRITE_COUNT: usize = 6;
/// A single short write, such as the first record of a batch, delays no push, and must delay no repair.
const MIN_BATCHING_WRITE_COUNT: usize = 2;
const OWN_WRITE_PERIOD: usize = 3;
/// A push waits for this many arrivals, which bounds the difference between two holders.
const PUSH_DELAY_RECORD_COUNT: usize = 32;
/// With the receiver's delay, this is below [`MAX_BATCHED_ARRIVAL_AGE`].
const MAX_PUSH_DELAY: Duration = Duration::from_secs(15);
const MAX_ARRIVAL_COUNT: usize = 1 << 16;

/// When a new record arrived, by both clocks: the monotonic one stops in a suspend.
struct ArrivalTime {
    id: IdPrefix,
    arrived_at: Instant,
    wall_time: Timestamp,
}

/// New records from clients and pushes.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// Oldest first.
    records: Mutex<VecDeque<ArrivalTime>>,
    /// The times of the latest short writes, newest first.
    short_write_times: Mutex<VecDeque<Instant>>,
    own_write_count: AtomicUsize,
}

impl Arrivals {
    /// Counts a short write that this peer sends. It shows less of the ring's load than one that it
    /// receives, so only every [`OWN_WRITE_PERIOD`]th counts.
    pub fn count_own_short_write(&self) {
        if (self.own_write_count.fetch_add(1, Ordering::Relaxed)).is_multiple_of(OWN_WRITE_PERIOD) {
            self.count_short_write();
        }
    }

    /// Counts a short write that this peer receives.
    pub fn count_short_write(&self) {
        let mut times = self.short_write_times.lock();
        times.push_front(Instant::now());
        times.truncate(MIN_FREQUENT_WRITE_COUNT);
    }

    pub fn has_frequent_short_writes(&self) -> bool {
        self.has_recent_short_writes(MIN_FREQUENT_WRITE_COUNT)
    }

    fn has_recent_short_writes(&self, write_count: usize) -> bool {
        let times = self.short_write_times.lock();
        (times.get(write_count - 1)).is_some_and(|it| it.elapsed() <= MAX_BATCHED_ARRIVAL_AGE)
    }

    /// How long the push of a short write may wait for others to the same holder.
    pub fn get_push_delay(&self) -> Duration {
        if !self.has_frequent_short_writes() {
            return Duration::ZERO;
        }
        let arrivals = self.records.lock();
        let oldest = arrivals.iter().nth_back(PUSH_DELAY_RECORD_COUNT - 1);
        (oldest.zip(arrivals.back())).map_or(MAX_PUSH_DELAY, |(oldest, newest)| {
            MAX_PUSH_DELAY.min(newest.arrived_at - oldest.arrived_at)
        })
    }

    /// The arrivals that may still be in flight to other holders. A record is listed
    /// before it is indexed, so call this after taking the index snapshot.
    pub fn get_recent_arrivals(&self, wall_time: Timestamp) -> Vec<IdPrefix> {
        let mut arrivals = self.records.lock();
        let now = Instant::now();
        remove_expired_arrivals(&mut arrivals, now);
        let first_batched_index = match self.has_recent_short_writes(MIN_BATCHING_WRITE_COUNT) {
            true => arrivals.len().saturating_sub(MAX_BATCHED_ARRIVAL_COUNT),
            false => arrivals.len(),
        };
        let is_recent = |(index, arrival): &(usize, &ArrivalTime)| {
            let max_age = match *index < first_batched_index {
                true => MAX_ARRIVAL_AGE,
                false => MAX_BATCHED_ARRIVAL_AGE,
            };
            now - arrival.arrived_at <= max_age
                && arrival.wall_time >= wall_time.saturating_sub(max_age)
        };
        let recent = arrivals.iter().enumerate().filter(is_recent);
        recent.map(|(_, arrival)| arrival.id).collect()
    }

    pub fn add_arrivals(&self, ids: Vec<IdPrefix>, wall_time: Timestamp) {
        let mut arrivals = self.records.lock();
        let now = Instant::now();
        arrivals.extend(
            ids.into_iter()
                .take(MAX_ARRIVAL_COUNT)
                .map(|id| ArrivalTime {
                    id,
                    arrived_at: now,
                    wall_time,
                }),
        );
        remove_expired_arrivals(&mut arrivals, now);
    }
}

fn remove_expired_arrivals(arrivals: &mut VecDeque<ArrivalTime>, now: Instant) {
    let expired_count =
        arrivals.partition_point(|arrival| now - arrival.arrived_at > MAX_BATCHED_ARRIVAL_AGE);
    let excess_count = arrivals.len().saturating_sub(MAX_ARRIVAL_COUNT);
    arrivals.drain(..expired_count.max(excess_count));
    if arrivals.len() < arrivals.capacity() / 8 {
        arrivals.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL_TIME: Timestamp = Timestamp(0);

    fn create_id(number: usize) -> IdPrefix {
        IdPrefix((number as u128).to_be_bytes())
    }

    #[tokio::test(start_paused = true)]
    async fn arrivals_are_classified_by_age() {
        let recent = Arrivals::default();
        for (number, seconds) in [(0, 1), (1, 2), (2, 1)] {
            recent.add_arrivals(vec![create_id(number)], WALL_TIME);
            tokio::time::advance(Duration::from_secs(seconds)).await;
        }
        let arrivals = recent.get_recent_arrivals(WALL_TIME);
        assert_eq!(arrivals, [create_id(1), create_id(2)]);
    }

    #[tokio::test(start_paused = true)]
    async fn arrivals_age_while_the_monotonic_clock_is_stopped() {
        let recent = Arrivals::default();
        recent.add_arrivals(vec![create_id(0)], WALL_TIME);
        for (suspend_seconds, expected_count) in [(1, 1), (3, 1), (4, 0)] {
            let wall_time = WALL_TIME.saturating_add(Duration::from_secs(suspend_seconds));
            let arrivals = recent.get_recent_arrivals(wall_time);
            assert_eq!(arrivals.len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn arrival_count_is_bounded() {
        let recent = Arrivals::default();
        recent.add_arrivals((0..MAX_ARRIVAL_COUNT).map(create_id).collect(), WALL_TIME);
        recent.add_arrivals(vec![create_id(MAX_ARRIVAL_COUNT)], WALL_TIME);
        let proposed = recent.get_recent_arrivals(WALL_TIME);
        assert_eq!(proposed.len(), MAX_ARRIVAL_COUNT);
        assert_eq!(proposed[0], create_id(1));
    }
}
