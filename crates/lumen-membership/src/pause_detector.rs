//! Recognizes a pause in which both own clocks stopped, as those of a virtual machine do. No I/O.
//!
//! It leaves no local trace, but every other clock then seems to have stepped forward.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::record::MachineHash;
use super::timing::{REQUEST_TIMEOUT, SLOW_ROUND_TRIP, SUSPICION_TIMEOUT};

/// This many machines decide a vote, either way. They outvote two clocks that were set.
const DECIDING_MACHINE_COUNT: usize = 3;
/// One pause gives equal steps, each measured with an error of up to two round trips.
const MAX_STEP_DIFFERENCE: Duration = REQUEST_TIMEOUT.saturating_mul(2);

#[derive(Default)]
pub(super) struct PauseDetector {
    /// The end of the running vote.
    deadline: Option<Instant>,
    /// The longest forward step of each machine's clock during the vote.
    steps: BTreeMap<MachineHash, Duration>,
    /// Whether randomly chosen machines have had the time to vote. Machines whose clocks were set
    /// publish new records, so they are sampled first.
    has_random_sample: bool,
}

impl PauseDetector {
    /// Records that a sample of `machine` is `step` ahead of its previous one.
    pub fn record_step(&mut self, machine: MachineHash, step: Duration, now: Instant) {
        if step >= SLOW_ROUND_TRIP {
            self.deadline.get_or_insert(now + SUSPICION_TIMEOUT);
        }
        if self.is_voting() {
            let longest_step = self.steps.entry(machine).or_default();
            *longest_step = step.max(*longest_step);
        }
    }

    pub fn is_voting(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn needs_sampling(&self) -> bool {
        self.is_voting() && !self.has_random_sample
    }

    /// Records that pings of randomly chosen machines have been answered or have timed out.
    pub fn finish_sampling(&mut self) {
        self.has_random_sample = self.is_voting();
    }

    pub fn has_vote(&self, machine: MachineHash) -> bool {
        self.steps.contains_key(&machine)
    }

    /// Ends a decided or expired vote, and returns the length of the pause that it found.
    pub fn poll_pause(&mut self, now: Instant) -> Option<Duration> {
        let deadline = self.deadline?;
        let (mut stepped, unchanged): (Vec<Duration>, Vec<_>) =
            (self.steps.values()).partition(|step| **step >= SLOW_ROUND_TRIP);
        stepped.sort_unstable();
        let pause = (stepped.windows(DECIDING_MACHINE_COUNT))
            .find(|steps| {
                steps
                    .iter()
                    .all(|step| *step - steps[0] <= MAX_STEP_DIFFERENCE)
            })
            .map(|steps| steps[0])
            .filter(|_| self.has_random_sample || now >= deadline);
        if pause.is_some() || unchanged.len() >= DECIDING_MACHINE_COUNT || now >= deadline {
            *self = Self::default();
        }
        pause
    }
}

#[test]
fn first_three_steps_are_a_pause_only_if_the_random_sample_does_not_outvote_them() {
    let (step, now) = (Duration::from_hours(1), Instant::now());
    for (unchanged_count, expected_pause) in [(3, None), (2, Some(step))] {
        let mut detector = PauseDetector::default();
        let steps = [vec![step; 3], vec![Duration::ZERO; unchanged_count]].concat();
        for (index, step) in steps.into_iter().enumerate() {
            detector.record_step(MachineHash::from_machine_id(&index.to_string()), step, now);
            assert_eq!(detector.poll_pause(now), None);
        }
        detector.finish_sampling();
        assert_eq!(detector.poll_pause(now), expected_pause);
    }
}
