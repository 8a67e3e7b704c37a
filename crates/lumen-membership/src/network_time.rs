//! Network time, and the detection of jumps of the own wall clock.
//!
//! A sample is a remote clock minus the own monotonic clock. A suspend stops the monotonic clock and
//! makes every sample too low. Its only local sign is a jump of the wall clock, whose length and
//! direction prove nothing, because the wall clock can also be set meanwhile. So each jump discards
//! the samples. So does a pause of both clocks, which [`PauseDetector`] infers from new samples.
//!
//! A peer samples only the few machines to which it sends requests, and small samples give
//! neighbors different medians. So each entry of the view relays its peer's clock, and network time
//! is the median of the online machines in the view. One peer can forge every clock that it relays, so that median
//! is clamped to the middle half of the own samples. A [`Holdover`] overrides it after a mass loss.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::Timestamp;
use tokio::time::Instant;

use super::pause_detector::PauseDetector;
use super::record::MachineHash;
use super::timing::{REQUEST_TIMEOUT, SLOW_ROUND_TRIP, SUSPICION_TIMEOUT};
use crate::holdover::Holdover;

const MAX_SAMPLES: usize = 64;
/// The samples that writes await after a jump. With the own clock, they outvote two wrong clocks.
const SAMPLES_AFTER_JUMP: usize = 4;

/// A relayed clock lags by the latency of each hop, so differences up to this much are ignored.
const RELAY_TOLERANCE_US: u64 = 5_000_000;
/// One in this many samples at each end does not count toward the bounds on the view's median.
const SAMPLES_PER_OUTLIER: usize = 4;

/// A wall clock at one instant of the own monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockReading {
    pub time: Timestamp,
    pub read_at: Instant,
}

impl ClockReading {
    pub fn get_time(self, now: Instant) -> Timestamp {
        self.time.saturating_add(now - self.read_at)
    }

    /// Whether the clock was set, in either direction, between `earlier` and this reading.
    pub fn has_stepped_since(self, earlier: Self) -> bool {
        self.time.0.abs_diff(earlier.get_time(self.read_at).0) > RELAY_TOLERANCE_US
    }
}

/// The lower median of `sorted_offsets` and `own_offset`; `None` with under 2 `sorted_offsets`.
fn find_median(sorted_offsets: &[i64], own_offset: i64) -> Option<i64> {
    let middle = sorted_offsets.len() / 2;
    (middle > 0).then(|| own_offset.clamp(sorted_offsets[middle - 1], sorted_offsets[middle]))
}

struct ClockSample {
    offset_us: i64,
    taken_at: Instant,
    /// The error of `offset_us` is at most this.
    round_trip_time: Duration,
}

/// One or more jumps of the own wall clock, after which too few machines were sampled.
struct Jump {
    /// The offset of network time before the first jump. A suspend can only have raised it.
    min_offset_us: i64,
    /// Writes wait for samples until then. A further jump does not extend it.
    deadline: Instant,
}

pub(super) struct NetworkTime {
    origin: Instant,
    /// The own wall clock minus the monotonic time since `origin`.
    own_offset_us: i64,
    samples: BTreeMap<MachineHash, ClockSample>,
    /// The offsets of `samples`, in ascending order.
    sample_offsets_us: Vec<i64>,
    /// The clocks of the other machines in the view.
    view_clocks: Vec<(MachineHash, ClockReading)>,
    /// The offsets of `view_clocks`, in ascending order.
    view_offsets_us: Vec<i64>,
    /// The response to an earlier request may predate a suspend.
    last_jump_at: Instant,
    jump: Option<Jump>,
    holdover: Option<Holdover>,
    pub pause_detector: PauseDetector,
}

impl NetworkTime {
    pub fn new(wall_time: Timestamp, now: Instant) -> Self {
        Self {
            origin: now,
            own_offset_us: wall_time.0,
            samples: BTreeMap::new(),
            sample_offsets_us: Vec::new(),
            view_clocks: Vec::new(),
            view_offsets_us: Vec::new(),
            last_jump_at: now,
            jump: None,
            holdover: None,
            pause_detector: PauseDetector::default(),
        }
    }

    fn get_elapsed_us(&self, instant: Instant) -> i64 {
        (instant - self.origin).as_micros() as i64
    }

    fn get_offset_us(&self, reading: ClockReading) -> i64 {
        (reading.time.0).saturating_sub(self.get_elapsed_us(reading.read_at))
    }

    /// Records a reading of the own wall clock, and returns the length of a jump in either direction,
    /// or of a pause, that exceeds the error of a sample.
    pub fn observe_own_clock(&mut self, wall_time: Timestamp, now: Instant) -> Option<Duration> {
        let offset_us = wall_time.0.saturating_sub(self.get_elapsed_us(now));
        let length = Duration::from_micros(offset_us.abs_diff(self.own_offset_us))
            .saturating_add(self.pause_detector.poll_pause(now).unwrap_or_default());
        if length >= SLOW_ROUND_TRIP {
            if self.has_median() && !self.is_uncertain(now) {
                self.jump = Some(Jump {
                    min_offset_us: self.compute_offset_us(),
                    deadline: now + SUSPICION_TIMEOUT,
                });
            }
            self.samples.clear();
            self.sample_offsets_us.clear();
            self.view_clocks.clear();
            self.holdover = None;
            self.last_jump_at = now;
        }
        self.holdover.take_if(|holdover| holdover.poll_expiry(now));
        self.own_offset_us = offset_us;
        (length >= SLOW_ROUND_TRIP).then_some(length)
    }

    /// Records the clock of another machine, from the response to a request sent at `sent_at`.
    /// Returns the reading unless the request predates a jump.
    pub fn add_sample(
        &mut self,
        machine: MachineHash,
        clock: Timestamp,
        sent_at: Instant,
        now: Instant,
    ) -> Option<ClockReading> {
        if sent_at < self.last_jump_at {
            return None;
        }
        let round_trip_time = now - sent_at;
        let get_offset_us = |read_at| {
            self.get_offset_us(ClockReading {
                time: clock,
                read_at,
            })
        };
        let possible_offsets_us = get_offset_us(now)..=get_offset_us(sent_at);
        let previous = self.samples.get(&machine);
        // The middle of a slow round trip is imprecise, so a known offset that fits is preferred.
        let offset_us = (previous.map(|sample| sample.offset_us).into_iter())
            .chain([self.own_offset_us])
            .find(|it| round_trip_time > 2 * SLOW_ROUND_TRIP && possible_offsets_us.contains(it))
            .unwrap_or_else(|| get_offset_us(sent_at + round_trip_time / 2));
        // A step that the machine announced long ago says nothing about a pause.
        let is_announced = (self.view_clocks.iter()).any(|(other, reading)| {
            *other == machine
                && previous.is_some_and(|previous| previous.taken_at < reading.read_at)
                && now - reading.read_at > SUSPICION_TIMEOUT
                && self.get_offset_us(*reading).abs_diff(offset_us) <= RELAY_TOLERANCE_US
        });
        if let Some(previous) = previous
            .filter(|it| !is_announced || it.offset_us.abs_diff(offset_us) <= RELAY_TOLERANCE_US)
        {
            let step = Timestamp(*possible_offsets_us.start())
                .saturating_duration_since(Timestamp(previous.offset_us))
                .saturating_sub(previous.round_trip_time);
            self.pause_detector.record_step(machine, step, now);
        }
        let reading = ClockReading {
            time: Timestamp(offset_us.saturating_add(self.get_elapsed_us(now))),
            read_at: now,
        };
        self.samples.insert(
            machine,
            ClockSample {
                offset_us,
                taken_at: now,
                round_trip_time,
            },
        );
        if self.samples.len() > MAX_SAMPLES
            && let Some((&oldest, _)) = self.samples.iter().min_by_key(|it| it.1.taken_at)
        {
            self.samples.remove(&oldest);
        }
        self.sort_sample_offsets();
        Some(reading)
    }

    fn sort_sample_offsets(&mut self) {
        self.sample_offsets_us =
            Vec::from_iter(self.samples.values().map(|sample| sample.offset_us));
        self.sample_offsets_us.sort_unstable();
    }

    /// Keeps the samples whose machine and age satisfy `is_retained`.
    pub fn retain_samples(
        &mut self,
        now: Instant,
        is_retained: impl Fn(&MachineHash, Duration) -> bool,
    ) {
        (self.samples).retain(|machine, sample| is_retained(machine, now - sample.taken_at));
        if self.samples.len() != self.sample_offsets_us.len() {
            self.sort_sample_offsets();
        }
    }

    /// Replaces the clocks of the view's other machines. The newest reading of each machine counts.
    pub fn set_view_clocks(
        &mut self,
        clocks: impl IntoIterator<Item = (MachineHash, ClockReading)>,
    ) {
        let mut clocks = Vec::from_iter(clocks);
        clocks.sort_unstable_by_key(|(machine, reading)| (*machine, Reverse(reading.read_at)));
        clocks.dedup_by_key(|(machine, _)| *machine);
        if let Some(holdover) = &mut self.holdover {
            holdover.set_online_machines(clocks.iter().map(|(machine, _)| *machine));
        }
        let readings = clocks.iter().map(|(_, reading)| *reading);
        let mut offsets = Vec::from_iter(readings.map(|reading| self.get_offset_us(reading)));
        offsets.sort_unstable();
        (self.view_clocks, self.view_offsets_us) = (clocks, offsets);
        let is_view_sampled = (2..=self.samples.len()).contains(&self.view_offsets_us.len());
        if is_view_sampled || self.samples.len() >= SAMPLES_AFTER_JUMP {
            self.jump = None;
        }
    }

    /// Whether [`Self::set_view_clocks`] would change nothing of weight after this `reading` of `machine`.
    pub fn is_view_clock_current(&self, machine: MachineHash, reading: ClockReading) -> bool {
        let index = (self.view_clocks).binary_search_by_key(&machine, |(machine, _)| *machine);
        self.jump.is_none()
            && !self.view_clocks.is_empty()
            && index.ok().is_none_or(|index| {
                let known_us = self.get_offset_us(self.view_clocks[index].1);
                known_us.abs_diff(self.get_offset_us(reading)) < RELAY_TOLERANCE_US / 10
            })
    }

    /// Starts a holdover unless one is running. Call it before the failed machines' clocks are removed.
    pub fn start_holdover(&mut self, now: Instant) {
        if self.holdover.is_none() && self.has_median() && self.is_confirmed() {
            let machines = self.view_clocks.iter().map(|(machine, _)| *machine);
            self.holdover = Some(Holdover::new(
                self.compute_median_us(),
                machines.collect(),
                now,
            ));
        }
    }

    /// Whether a new sample of `machine`, whose clock in the view is `reading`, helps to confirm
    /// network time.
    pub fn needs_sample(&self, machine: MachineHash, reading: ClockReading) -> bool {
        if self.pause_detector.is_voting() {
            return self.has_sample(machine) && !self.pause_detector.has_vote(machine);
        }
        self.samples.get(&machine).is_none_or(|sample| {
            sample.offset_us.abs_diff(self.get_offset_us(reading)) > RELAY_TOLERANCE_US
        })
    }

    pub fn has_sample(&self, machine: MachineHash) -> bool {
        self.samples.contains_key(&machine)
    }

    /// Whether the samples since `start` have shown if a pause preceded it. Two are awaited, because one
    /// machine can have been paused too.
    pub fn is_resampled_since(&self, start: Instant) -> bool {
        let is_new = |sample: &&ClockSample| sample.taken_at >= start + sample.round_trip_time;
        !self.pause_detector.is_voting() && self.samples.values().filter(is_new).count() >= 2
    }

    /// A timeout that the own link allows a ping to meet, with the validation of a new address.
    pub fn get_ping_timeout(&self) -> Duration {
        let round_trip_times = self.samples.values().map(|sample| sample.round_trip_time);
        (round_trip_times.min()).map_or(REQUEST_TIMEOUT, |time| SLOW_ROUND_TRIP.max(3 * time))
    }

    /// Whether too few machines were sampled since a recent jump, so that network time may lag by a
    /// suspend.
    pub fn is_uncertain(&self, now: Instant) -> bool {
        self.jump.as_ref().is_some_and(|jump| now < jump.deadline)
    }

    /// Whether there are enough samples to outvote the own clock.
    pub fn has_median(&self) -> bool {
        self.samples.len() >= 2
    }

    /// Whether the own samples allow network time to be the median of the view.
    pub fn is_confirmed(&self) -> bool {
        self.jump.is_none()
            && !self.pause_detector.is_voting()
            && find_median(&self.view_offsets_us, self.own_offset_us).is_none_or(|view_median_us| {
                view_median_us.abs_diff(self.compute_median_us()) <= RELAY_TOLERANCE_US
            })
    }

    fn compute_median_us(&self) -> i64 {
        let (offsets, own_offset_us) = (&self.sample_offsets_us, self.own_offset_us);
        let sample_median_us = find_median(offsets, own_offset_us).unwrap_or(own_offset_us);
        let outlier_count = offsets.len() / SAMPLES_PER_OUTLIER;
        find_median(&self.view_offsets_us, own_offset_us)
            // Within the tolerance, the samples are more precise.
            .filter(|median_us| median_us.abs_diff(sample_median_us) > RELAY_TOLERANCE_US)
            .filter(|_| outlier_count > 0)
            .map_or(sample_median_us, |median_us| {
                median_us.clamp(
                    offsets[outlier_count],
                    offsets[offsets.len() - 1 - outlier_count],
                )
            })
    }

    /// The offset of the holdover, or else the median. Within the tolerance, the median is more precise.
    fn compute_offset_us(&self) -> i64 {
        let median_us = self.compute_median_us();
        (self.holdover.as_ref().map(|holdover| holdover.offset_us))
            .filter(|offset_us| offset_us.abs_diff(median_us) > RELAY_TOLERANCE_US)
            .unwrap_or(median_us)
    }

    /// The lower median of the known clocks, or the time of a holdover; the own clock with fewer than 2 samples.
    pub fn get_time(&self, now: Instant) -> Timestamp {
        let offset_us = match &self.jump {
            // Time advances only as far as the own clock and every sample agree.
            Some(jump) if now < jump.deadline => (self.sample_offsets_us.first())
                .map_or(i64::MIN, |&lowest_us| lowest_us.min(self.own_offset_us))
                .max(jump.min_offset_us),
            Some(jump) if !self.has_median() => self.own_offset_us.max(jump.min_offset_us),
            _ => self.compute_offset_us(),
        };
        Timestamp(offset_us.saturating_add(self.get_elapsed_us(now)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    /// Network time 0 from 20 correct samples, at a peer whose own clock is at `own_us`.
    fn create_sampled_time(own_us: i64, now: Instant) -> NetworkTime {
        let mut time = NetworkTime::new(Timestamp(own_us), now);
        (0..20).for_each(|index| add_sample(&mut time, index, 0, now));
        time
    }

    fn add_sample(time: &mut NetworkTime, machine_index: usize, clock_us: i64, now: Instant) {
        let machine = MachineHash::from_machine_id(&machine_index.to_string());
        time.add_sample(machine, Timestamp(clock_us), now, now);
        time.set_view_clocks([]);
    }

    /// Each combination of a suspend, an own clock error before and after it, and one wrong sample.
    #[test]
    fn time_is_exact_once_it_is_certain_after_a_jump() {
        let errors_us = [-24 * HOUR_US, -HOUR_US, 0, HOUR_US, 24 * HOUR_US];
        let error_pairs =
            errors_us.map(|first_us| errors_us.map(|second_us| (first_us, second_us)));
        for (before_us, after_us) in error_pairs.concat() {
            for (suspend_us, wrong_us) in [0, HOUR_US / 3, 7 * HOUR_US]
                .map(|suspend_us| errors_us.map(|wrong_us| (suspend_us, wrong_us)))
                .concat()
            {
                let now = Instant::now();
                let mut time = create_sampled_time(before_us, now);
                time.observe_own_clock(Timestamp(suspend_us + after_us), now);
                for (index, error_us) in [wrong_us, 0, 0, 0].into_iter().enumerate() {
                    add_sample(&mut time, index, suspend_us + error_us, now);
                    assert!(time.is_uncertain(now) || time.get_time(now).0 == suspend_us);
                }
                assert!(!time.is_uncertain(now));
            }
        }
    }

    #[test]
    fn time_without_samples_follows_the_own_clock_only_forward() {
        for (own_us, expected_us) in [(HOUR_US / 3, HOUR_US / 3), (-HOUR_US, 0)] {
            let start = Instant::now();
            let mut time = create_sampled_time(HOUR_US, start);
            time.observe_own_clock(Timestamp(own_us), start);
            assert_eq!(time.get_time(start), Timestamp(0));
            let expected = Timestamp(expected_us).saturating_add(SUSPICION_TIMEOUT);
            assert_eq!(time.get_time(start + SUSPICION_TIMEOUT), expected);
        }
    }
}
