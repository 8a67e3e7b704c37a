//! Network time, and the detection of jumps of the own wall clock.
//!
//! A sample is a remote clock minus the own monotonic clock, so a step of the own wall clock leaves
//! the samples valid. A suspend stops the monotonic clock and makes them all too low by its length.
//! Locally both look like a forward jump of the wall clock; the next samples tell them apart.
//!
//! A peer samples only the few machines to which it sends requests, and small samples give
//! neighbors different medians. So each entry of the view relays its peer's clock, and network time
//! is the median of the whole view. One peer can forge every clock that it relays, so that median
//! is clamped to the middle half of the own samples.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::Timestamp;
use tokio::time::Instant;

use super::record::MachineHash;
use super::timing::{EVENT_LIFETIME, SLOW_ROUND_TRIP, SUSPICION_TIMEOUT};

const MAX_SAMPLES: usize = 64;
/// Samples expire only while more than this many remain.
const MIN_RETAINED_SAMPLES: usize = 8;
/// The explanation of a jump is final once this many machines have voted on it.
const MAX_JUMP_VOTES: usize = 15;
/// The votes that writes await before a jump counts as a step of the own clock.
const MIN_STEP_VOTES: usize = 3;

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

/// The two of `sorted_offsets` between which one more offset is the lower median of them all.
fn get_median_bounds(sorted_offsets: &[i64]) -> Option<(i64, i64)> {
    let middle = sorted_offsets.len() / 2;
    (middle > 0).then(|| (sorted_offsets[middle - 1], sorted_offsets[middle]))
}

struct Sample {
    offset_us: i64,
    taken_at: Instant,
}

struct Jump {
    length_us: i64,
    /// The part of `length_us` whose deadline had passed at a further jump. It still counts as a suspend.
    expired_us: i64,
    detected_at: Instant,
    /// From then on, the jump counts as a suspend until a sample explains it.
    /// A further jump does not extend it, because writes wait only that long.
    deadline: Instant,
}

impl Jump {
    /// How much of the jump counts as a suspend while no sample explains it.
    fn get_suspend_us(&self, now: Instant) -> i64 {
        if now >= self.deadline {
            self.length_us
        } else {
            self.expired_us
        }
    }
}

/// The majority vote on whether a jump was a suspend. One machine cannot decide that, because its
/// own clock may be wrong or may have stepped too.
struct JumpVote {
    jump: Jump,
    /// The median offset before the jump.
    median_us: Option<i64>,
    /// For each machine sampled since the jump, whether its first sample showed a suspend.
    votes: BTreeMap<MachineHash, bool>,
}

impl JumpVote {
    /// How far the samples from before the jump are advanced under the current majority.
    fn get_correction_us(&self) -> i64 {
        let suspend_count = self.votes.values().filter(|vote| **vote).count();
        if 2 * suspend_count > self.votes.len() {
            self.jump.length_us
        } else {
            0
        }
    }
}

pub(super) struct NetworkTime {
    origin: Instant,
    /// The own wall clock minus the monotonic time since `origin`.
    own_offset_us: i64,
    samples: BTreeMap<MachineHash, Sample>,
    /// The two sample offsets between which the own clock is the median.
    median_bounds_us: Option<(i64, i64)>,
    /// The lower and upper quartile of the sample offsets.
    quartiles_us: Option<(i64, i64)>,
    /// Like `median_bounds_us`, for the clocks of the other machines in the view.
    view_bounds_us: Option<(i64, i64)>,
    unexplained_jump: Option<Jump>,
    jump_vote: Option<JumpVote>,
}

impl NetworkTime {
    pub fn new(wall_time: Timestamp, now: Instant) -> Self {
        Self {
            origin: now,
            own_offset_us: wall_time.0,
            samples: BTreeMap::new(),
            median_bounds_us: None,
            quartiles_us: None,
            view_bounds_us: None,
            unexplained_jump: None,
            jump_vote: None,
        }
    }

    fn get_elapsed_us(&self, instant: Instant) -> i64 {
        (instant - self.origin).as_micros() as i64
    }

    fn get_offset_us(&self, reading: ClockReading) -> i64 {
        (reading.time.0).saturating_sub(self.get_elapsed_us(reading.read_at))
    }

    /// Records a reading of the own wall clock, and returns the length of a forward jump that
    /// exceeds the error of a sample.
    pub fn observe_own_clock(&mut self, wall_time: Timestamp, now: Instant) -> Option<Duration> {
        let offset_us = wall_time.0.saturating_sub(self.get_elapsed_us(now));
        let jump_us = offset_us.saturating_sub(self.own_offset_us).max(0);
        self.own_offset_us = offset_us;
        let jump = Duration::from_micros(jump_us.unsigned_abs());
        if jump >= SLOW_ROUND_TRIP {
            let earlier_jump = self.unexplained_jump.take();
            let earlier_us = earlier_jump.as_ref().map_or(0, |jump| jump.length_us);
            self.unexplained_jump = Some(Jump {
                length_us: jump_us.saturating_add(earlier_us),
                expired_us: earlier_jump
                    .as_ref()
                    .map_or(0, |jump| jump.get_suspend_us(now)),
                detected_at: now,
                deadline: earlier_jump
                    .filter(|jump| now < jump.deadline)
                    .map_or(now + SUSPICION_TIMEOUT, |jump| jump.deadline),
            });
        }
        (jump >= SLOW_ROUND_TRIP).then_some(jump)
    }

    /// Records the clock of another machine, from the response to a request sent at `sent_at`.
    /// Returns the reading unless it is too imprecise.
    pub fn add_sample(
        &mut self,
        machine: MachineHash,
        clock: Timestamp,
        sent_at: Instant,
        now: Instant,
    ) -> Option<ClockReading> {
        let spans_jump = (self.unexplained_jump.as_ref())
            .or(self.jump_vote.as_ref().map(|vote| &vote.jump))
            .is_some_and(|jump| sent_at < jump.detected_at);
        // The error of a sample can be half of its round-trip time.
        if spans_jump || now - sent_at > 2 * SLOW_ROUND_TRIP {
            return None;
        }
        let reading = ClockReading {
            time: clock,
            read_at: sent_at + (now - sent_at) / 2,
        };
        let offset_us = self.get_offset_us(reading);
        if let Some(jump) = self.unexplained_jump.take() {
            self.jump_vote = Some(JumpVote {
                jump,
                median_us: self.median_bounds_us.map(|(low, _)| low),
                votes: BTreeMap::new(),
            });
        }
        self.add_jump_vote(machine, offset_us);
        self.samples.insert(
            machine,
            Sample {
                offset_us,
                taken_at: now,
            },
        );
        while self.samples.len() > MIN_RETAINED_SAMPLES
            && let Some((&oldest, sample)) = self
                .samples
                .iter()
                .min_by_key(|(_, sample)| sample.taken_at)
            && (self.samples.len() > MAX_SAMPLES || now - sample.taken_at > 3 * EVENT_LIFETIME)
        {
            self.samples.remove(&oldest);
        }
        let mut offsets: Vec<i64> = self
            .samples
            .values()
            .map(|sample| sample.offset_us)
            .collect();
        offsets.sort_unstable();
        self.median_bounds_us = get_median_bounds(&offsets);
        let outlier_count = offsets.len() / SAMPLES_PER_OUTLIER;
        self.quartiles_us = (outlier_count > 0).then(|| {
            (
                offsets[outlier_count],
                offsets[offsets.len() - 1 - outlier_count],
            )
        });
        Some(reading)
    }

    /// Replaces the clocks of the view's other machines. The newest reading of each one counts.
    pub fn set_view_clocks(&mut self, mut clocks: Vec<(MachineHash, ClockReading)>) {
        clocks.sort_unstable_by_key(|(machine, reading)| (*machine, Reverse(reading.read_at)));
        clocks.dedup_by_key(|(machine, _)| *machine);
        let readings = clocks.into_iter().map(|(_, reading)| reading);
        let mut offsets = Vec::from_iter(readings.map(|reading| self.get_offset_us(reading)));
        offsets.sort_unstable();
        self.view_bounds_us = get_median_bounds(&offsets);
    }

    /// Whether the own sample of `machine` confirms `reading`.
    pub fn has_matching_sample(&self, machine: MachineHash, reading: ClockReading) -> bool {
        self.samples.get(&machine).is_some_and(|sample| {
            sample.offset_us.abs_diff(self.get_offset_us(reading)) <= RELAY_TOLERANCE_US
        })
    }

    /// Counts the first `offset_us` of `machine` after a jump, and keeps the earlier samples advanced
    /// by the jump exactly while most votes show a suspend.
    fn add_jump_vote(&mut self, machine: MachineHash, offset_us: i64) {
        let Some(vote) = &mut self.jump_vote else {
            return;
        };
        if vote.votes.len() >= MAX_JUMP_VOTES || vote.votes.contains_key(&machine) {
            return;
        }
        let applied_us = vote.get_correction_us();
        let previous_us =
            (self.samples.get(&machine)).map(|sample| sample.offset_us.saturating_sub(applied_us));
        let Some(previous_us) = previous_us.or(vote.median_us) else {
            self.samples
                .retain(|machine, _| vote.votes.contains_key(machine));
            self.jump_vote = None;
            return;
        };
        let length_us = vote.jump.length_us;
        let error_us = offset_us.abs_diff(previous_us.saturating_add(length_us));
        vote.votes
            .insert(machine, error_us < length_us.unsigned_abs() / 2);
        let change_us = vote.get_correction_us() - applied_us;
        for (machine, sample) in &mut self.samples {
            if !vote.votes.contains_key(machine) {
                sample.offset_us = sample.offset_us.saturating_add(change_us);
            }
        }
    }

    /// Whether a recent jump is unexplained, so that network time may lag by a suspend. One machine
    /// with a wrong clock does not explain it as a step of the own clock.
    pub fn is_uncertain(&self, now: Instant) -> bool {
        let open_vote = (self.jump_vote.as_ref()).filter(|vote| {
            vote.get_correction_us() == 0
                && vote.votes.len() < MIN_STEP_VOTES.min(self.samples.len())
        });
        let jump = (self.unexplained_jump.as_ref()).or(open_vote.map(|vote| &vote.jump));
        self.has_median() && jump.is_some_and(|jump| now < jump.deadline)
    }

    /// Whether there are enough samples to outvote the own clock.
    pub fn has_median(&self) -> bool {
        self.median_bounds_us.is_some()
    }

    /// Whether the own samples allow network time to be the median of the view.
    pub fn is_confirmed(&self) -> bool {
        self.view_bounds_us.is_none_or(|(low, high)| {
            let view_median_us = self.own_offset_us.clamp(low, high);
            view_median_us.abs_diff(self.compute_median_us(self.own_offset_us))
                <= RELAY_TOLERANCE_US
        })
    }

    fn compute_median_us(&self, own_offset_us: i64) -> i64 {
        let add_own_clock = |(low, high)| own_offset_us.clamp(low, high);
        let sample_median_us = self.median_bounds_us.map_or(own_offset_us, add_own_clock);
        match (self.view_bounds_us.map(add_own_clock), self.quartiles_us) {
            // Within the tolerance, the samples are more precise.
            (Some(view_median_us), Some((low, high)))
                if view_median_us.abs_diff(sample_median_us) > RELAY_TOLERANCE_US =>
            {
                view_median_us.clamp(low, high)
            }
            _ => sample_median_us,
        }
    }

    /// The lower median of the known clocks; the own clock with fewer than 2 samples.
    pub fn get_time(&self, now: Instant) -> Timestamp {
        let suspend_us =
            (self.unexplained_jump.as_ref()).map_or(0, |jump| jump.get_suspend_us(now));
        // The jump may instead have corrected a slow clock, so it counts only up to the own clock.
        let median_us = self.compute_median_us(self.own_offset_us.saturating_sub(suspend_us));
        let offset_us = (self.own_offset_us).clamp(median_us, median_us.saturating_add(suspend_us));
        Timestamp(offset_us.saturating_add(self.get_elapsed_us(now)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    #[test]
    fn one_wrong_clock_does_not_explain_a_suspend_as_a_step() {
        let now = Instant::now();
        let mut time = NetworkTime::new(Timestamp(0), now);
        let machines = ["a", "b", "c", "d", "e"].map(MachineHash::from_machine_id);
        for machine in machines {
            time.add_sample(machine, Timestamp(0), now, now);
        }
        time.observe_own_clock(Timestamp(HOUR_US), now);

        time.add_sample(machines[0], Timestamp(0), now, now);
        assert!(time.is_uncertain(now));

        for machine in &machines[1..3] {
            time.add_sample(*machine, Timestamp(HOUR_US), now, now);
        }
        assert!(!time.is_uncertain(now));
    }
}
