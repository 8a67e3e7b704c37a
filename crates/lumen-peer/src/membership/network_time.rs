//! Network time, and the detection of jumps of the own wall clock.
//!
//! A sample is a remote clock minus the own monotonic clock, so a step of the own wall clock leaves
//! the samples valid. A suspend stops the monotonic clock and makes them all too low by its length.
//! Locally both look like a forward jump of the wall clock; the next samples tell them apart.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::Timestamp;
use tokio::time::Instant;

use super::record::MachineHash;

const MAX_SAMPLES: usize = 64;
/// Samples expire only while more than this many remain.
const MIN_RETAINED_SAMPLES: usize = 8;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(900);
/// A slower response gives no sample, because its error can be half of its round-trip time.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_secs(2);
/// The smallest forward jump of the wall clock that is tracked.
const MIN_JUMP: Duration = Duration::from_secs(1);
/// A jump that no sample has explained within this time counts as a suspend until one does.
pub(super) const JUMP_TIMEOUT: Duration = Duration::from_secs(10);
/// The explanation of a jump is final once this many machines have voted on it.
const MAX_JUMP_VOTES: usize = 15;

struct Sample {
    offset_us: i64,
    taken_at: Instant,
}

struct Jump {
    length_us: i64,
    detected_at: Instant,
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
            unexplained_jump: None,
            jump_vote: None,
        }
    }

    fn get_elapsed_us(&self, instant: Instant) -> i64 {
        (instant - self.origin).as_micros() as i64
    }

    /// Records a reading of the own wall clock, and returns the length of a forward jump.
    pub fn observe_own_clock(&mut self, wall_time: Timestamp, now: Instant) -> Option<Duration> {
        let offset_us = wall_time.0.saturating_sub(self.get_elapsed_us(now));
        let jump_us = offset_us.saturating_sub(self.own_offset_us).max(0);
        self.own_offset_us = offset_us;
        let jump = Duration::from_micros(jump_us.unsigned_abs());
        if jump >= MIN_JUMP {
            let earlier_us = self
                .unexplained_jump
                .take()
                .map_or(0, |jump| jump.length_us);
            self.unexplained_jump = Some(Jump {
                length_us: jump_us.saturating_add(earlier_us),
                detected_at: now,
            });
        }
        (jump >= MIN_JUMP).then_some(jump)
    }

    /// Records the clock of another machine, from the response to a request sent at `sent_at`.
    pub fn add_sample(
        &mut self,
        machine: MachineHash,
        clock: Timestamp,
        sent_at: Instant,
        now: Instant,
    ) {
        let spans_jump = (self.unexplained_jump.as_ref())
            .or(self.jump_vote.as_ref().map(|vote| &vote.jump))
            .is_some_and(|jump| sent_at < jump.detected_at);
        if spans_jump || now - sent_at > MAX_SAMPLE_ROUND_TRIP {
            return;
        }
        let offset_us = clock
            .0
            .saturating_sub(self.get_elapsed_us(sent_at + (now - sent_at) / 2));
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
            && (self.samples.len() > MAX_SAMPLES || now - sample.taken_at > SAMPLE_LIFETIME)
        {
            self.samples.remove(&oldest);
        }
        let mut offsets: Vec<i64> = self
            .samples
            .values()
            .map(|sample| sample.offset_us)
            .collect();
        offsets.sort_unstable();
        let middle = offsets.len() / 2;
        self.median_bounds_us = (middle > 0).then(|| (offsets[middle - 1], offsets[middle]));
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

    /// Whether a recent jump is unexplained, so that network time may lag by a suspend.
    pub fn is_uncertain(&self, now: Instant) -> bool {
        self.has_median()
            && (self.unexplained_jump.as_ref())
                .is_some_and(|jump| now - jump.detected_at < JUMP_TIMEOUT)
    }

    /// Whether there are enough samples to outvote the own clock.
    pub fn has_median(&self) -> bool {
        self.median_bounds_us.is_some()
    }

    /// The lower median of the samples and the own clock; the own clock with fewer than 3 of them.
    pub fn get_time(&self, now: Instant) -> Timestamp {
        let suspend_us = (self.unexplained_jump.as_ref())
            .filter(|jump| now - jump.detected_at >= JUMP_TIMEOUT)
            .map_or(0, |jump| jump.length_us);
        let offset_us = self
            .median_bounds_us
            .map_or(self.own_offset_us, |(low, high)| {
                self.own_offset_us.clamp(
                    low.saturating_add(suspend_us),
                    high.saturating_add(suspend_us),
                )
            });
        Timestamp(offset_us.saturating_add(self.get_elapsed_us(now)))
    }
}
