//! The scheduler of all repair work. It performs no I/O and reads no clock.
//!
//! Each [`RepairTask`] has a scope, which follows from the slice. Each address of the scope is in a running
//! [`RepairJob`] or waits until a due time.

use std::time::Duration;

use lumen_core::ranges::subtract_ranges;
use lumen_core::{Address, AddressRange, RING_LENGTH, RingMap};
use tokio::time::Instant;

use crate::replication::MAX_PROBE_RECORD_COUNT;

/// The backoff: a range is due after `MIN_INTERVAL` if its job repaired something or newly failed,
/// and otherwise after `BACKOFF_FACTOR` times its previous interval, up to `MAX_INTERVAL`.
///
/// The pacing: a job that repaired nothing pauses its task for `MIN_INTERVAL` per
/// [`MAX_PROBE_RECORD_COUNT`] offered IDs, up to `MAX_INTERVAL`. Verification thus sends under 4 kB/s.
/// The audit is exempt, because it has a deadline.
pub(super) const MIN_INTERVAL: Duration = Duration::from_secs(4);
pub(super) const MAX_INTERVAL: Duration = Duration::from_secs(40);
const BACKOFF_FACTOR: u32 = 3;
/// Nothing tells an author that `lumen recover` has abandoned the replicas of a save. An address waits for at most 1.5 times
/// this interval, which leaves 4 of the promised 10 minutes to the audit's jobs and to gossip.
const AUDIT_INTERVAL: Duration = Duration::from_secs(240);
/// Bounds the rate of look-ups that fail at once, each of which passes only one record.
const MIN_FAILED_AUDIT_PAUSE: Duration = Duration::from_millis(5);
/// The parts of the ring that are handed off, and that are audited, side by side. A peer can have the
/// only copies of records in the whole ring, which nobody else can read until they are delivered.
const MAX_HANDOFF_JOB_COUNT: usize = 8;
/// This many full probes pass the lowest upload limit within their timeout.
const MIN_AUDIT_SLOT_COUNT: usize = 3;

/// A kind of repair, in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RepairTask {
    /// Compares the slice with other holders.
    Gossip,
    /// Delivers and deletes the replicas outside the slice.
    Handoff,
    /// Verifies that a holder has each save, after a start, a resume or a recovery.
    Audit,
}

impl RepairTask {
    const ALL: [Self; 3] = [Self::Gossip, Self::Handoff, Self::Audit];

    /// Gossip spreads every record of the slice, own ones included.
    fn get_scope(self, slice_range: AddressRange) -> AddressRange {
        match self {
            Self::Gossip => slice_range,
            _ => slice_range.complement(),
        }
    }

    /// The interval after a request.
    fn get_first_interval(self) -> Duration {
        match self {
            Self::Gossip => MIN_INTERVAL,
            // No holder may have these records. A withdrawal reaches the neighbors meanwhile.
            Self::Handoff | Self::Audit => MIN_INTERVAL / 4,
        }
    }

    /// The time from the start of a job that repaired nothing to the start of the next one.
    ///
    /// Readers ask only holders, so an author's only copy is missed until its audit. An audit therefore
    /// pauses only after a failure, in proportion to the part of the ring that failed.
    fn compute_pause(self, progress: JobProgress, passed_length: u64) -> Duration {
        match self {
            Self::Audit if !progress.has_failed => Duration::ZERO,
            Self::Audit => (MAX_INTERVAL.mul_f64(passed_length as f64 / RING_LENGTH as f64))
                .max(MIN_FAILED_AUDIT_PAUSE),
            _ => {
                let probe_count = progress.offered_count.div_ceil(MAX_PROBE_RECORD_COUNT);
                MAX_INTERVAL.min(MIN_INTERVAL * probe_count as u32)
            }
        }
    }

    /// Whether a job of this task may start beside `running_jobs`.
    fn has_free_slot(self, running_jobs: &[RepairJob], audit_slot_count: usize) -> bool {
        let slot_count = match self {
            Self::Gossip => 1,
            Self::Handoff => MAX_HANDOFF_JOB_COUNT,
            Self::Audit => audit_slot_count,
        };
        running_jobs.iter().filter(|job| job.task == self).count() < slot_count
    }
}

/// The state of a range between its jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct RangeEntry {
    due_at: Instant,
    interval: Duration,
    has_failed: bool,
}

/// One step of a task.
#[derive(Clone, Copy, Debug)]
pub(super) struct RepairJob {
    pub id: u64,
    pub task: RepairTask,
    /// The whole slice for gossip. Otherwise it does not cross address 0.
    pub range: AddressRange,
    entry: RangeEntry,
    pub started_at: Instant,
}

impl RepairJob {
    /// Whether the previous job on the range failed.
    pub fn is_retry(&self) -> bool {
        self.entry.has_failed
    }

    /// The addresses that the job has not left to the next one.
    pub fn get_passed_range(&self, progress: JobProgress) -> AddressRange {
        AddressRange::new(
            self.range.start(),
            self.range.length() - progress.remaining_length,
        )
    }
}

/// What a job achieved.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct JobProgress {
    /// The number of addresses at the end of the job's range that it left to the next job.
    pub remaining_length: u64,
    /// Whether a record before them lacks a confirmation.
    pub has_failed: bool,
    /// Whether a record was sent or handed off.
    pub has_repaired: bool,
    /// The number of offered IDs, summed over the holders.
    pub offered_count: usize,
}

pub(super) struct RepairQueue {
    slice_range: Option<AddressRange>,
    /// Indexed by task.
    waiting_ranges: [RingMap<RangeEntry>; RepairTask::ALL.len()],
    paused_until: [Instant; RepairTask::ALL.len()],
    running_jobs: Vec<RepairJob>,
    /// Grows while audit jobs are fast, and returns to the minimum after a slow one.
    audit_slot_count: usize,
    next_id: u64,
    started_at: Instant,
    /// Shifts this peer's due times, and is the address at which its passes start. Otherwise all
    /// peers would ask the same holders at once, and short uptimes would never reach the last addresses.
    random_offset: u32,
}

impl RepairQueue {
    pub fn new(now: Instant, random_offset: u32) -> Self {
        Self {
            slice_range: None,
            waiting_ranges: Default::default(),
            paused_until: [now; RepairTask::ALL.len()],
            running_jobs: Vec::new(),
            audit_slot_count: MIN_AUDIT_SLOT_COUNT,
            next_id: 0,
            started_at: now,
            random_offset,
        }
    }

    /// Cancels the work for addresses that left a task's scope, and requests those that entered it.
    pub fn handle_slice(&mut self, now: Instant, slice_range: AddressRange) {
        let previous_range = self.slice_range.replace(slice_range);
        if previous_range == Some(slice_range) {
            return;
        }
        let is_dropped =
            |job: &mut RepairJob| !job.task.get_scope(slice_range).contains_range(job.range);
        for job in Vec::from_iter(self.running_jobs.extract_if(.., is_dropped)) {
            self.schedule_range(job.task, job.range, job.entry);
        }
        for task in RepairTask::ALL {
            let scope = task.get_scope(slice_range);
            self.waiting_ranges[task as usize].remove(scope.complement());
            let previous_scope = previous_range.map(|range| task.get_scope(range));
            for range in scope.subtract(previous_scope.unwrap_or(AddressRange::EMPTY)) {
                self.request_range(now, task, range);
            }
        }
    }

    /// Makes the whole scope of `task` due soon, also what a job is working on.
    pub fn handle_request(&mut self, now: Instant, task: RepairTask) {
        self.request_range(now, task, AddressRange::FULL);
    }

    /// Like [`Self::handle_request`], but a range that has failed keeps its retry and its backoff.
    pub fn handle_new_records(&mut self, now: Instant, task: RepairTask) {
        let waiting = self.waiting_ranges[task as usize].iter_range(AddressRange::FULL);
        let failed_ranges = waiting
            .filter(|(_, entry)| entry.has_failed)
            .map(|(range, _)| range);
        for range in subtract_ranges(vec![AddressRange::FULL], failed_ranges) {
            self.request_range(now, task, range);
        }
    }

    /// Requests every task, because other holders may have become reachable.
    pub fn handle_reconnection(&mut self, now: Instant) {
        (RepairTask::ALL.into_iter()).for_each(|task| self.handle_request(now, task));
    }

    /// Ignores the result of a canceled job.
    pub fn handle_progress(&mut self, now: Instant, job_id: u64, progress: JobProgress) {
        let Some(index) = self.running_jobs.iter().position(|job| job.id == job_id) else {
            return;
        };
        let passed_range = self.running_jobs[index].get_passed_range(progress);
        let RepairJob {
            task,
            range,
            entry,
            started_at,
            ..
        } = self.running_jobs.remove(index);
        if task == RepairTask::Audit && progress.offered_count > 0 {
            self.audit_slot_count = match now - started_at < MIN_INTERVAL / 2 {
                true => (self.audit_slot_count + 1).min(MAX_HANDOFF_JOB_COUNT),
                false => MIN_AUDIT_SLOT_COUNT,
            };
        }
        for remaining_range in range.subtract(passed_range) {
            self.schedule_range(task, remaining_range, entry);
        }
        let interval = if progress.has_repaired || progress.has_failed && !entry.has_failed {
            MIN_INTERVAL
        } else if task == RepairTask::Audit && !progress.has_failed {
            AUDIT_INTERVAL
        } else {
            MAX_INTERVAL.min(BACKOFF_FACTOR * entry.interval)
        };
        let entry = self.create_entry(now, interval, progress.has_failed);
        self.schedule_range(task, passed_range, entry);
        if !progress.has_repaired {
            let pause = task.compute_pause(progress, passed_range.length());
            let paused_until = &mut self.paused_until[task as usize];
            *paused_until = (*paused_until).max(started_at + pause);
        }
    }

    /// The next job to start, whose result goes to [`Self::handle_progress`].
    /// Call it after each `handle_*` method and at [`Self::poll_timeout`], until it returns `None`.
    pub fn poll_job(&mut self, now: Instant) -> Option<RepairJob> {
        let (task, range, entry) = (self.iter_candidates())
            .find(|(task, _, entry)| self.get_start_time(*task, entry) <= now)?;
        let range = match task {
            // A round costs no more for a whole overlap than for a part of it.
            RepairTask::Gossip => self.slice_range?,
            RepairTask::Handoff | RepairTask::Audit => {
                let max_length = RING_LENGTH / MAX_HANDOFF_JOB_COUNT as u64;
                AddressRange::new(range.start(), range.length().min(max_length))
            }
        };
        self.waiting_ranges[task as usize].remove(range);
        self.next_id += 1;
        let job = RepairJob {
            id: self.next_id,
            task,
            range,
            entry,
            started_at: now,
        };
        self.running_jobs.push(job);
        Some(job)
    }

    /// When the next job can start, unless a running one ends first.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.iter_candidates())
            .map(|(task, _, entry)| self.get_start_time(task, &entry))
            .min()
    }

    /// Whether an address is in an audit, or waits for anything but its next periodic one.
    pub fn is_auditing(&self, now: Instant) -> bool {
        (self.iter_entries(RepairTask::Audit))
            .any(|entry| entry.interval < AUDIT_INTERVAL || entry.due_at <= now)
    }

    /// Whether `task` has failed on some address so often that its backoff is at the maximum.
    pub fn is_stalled(&self, task: RepairTask) -> bool {
        (self.iter_entries(task)).any(|entry| entry.has_failed && entry.interval == MAX_INTERVAL)
    }

    /// False once the job has ended or must be canceled.
    pub fn is_running(&self, job_id: u64) -> bool {
        self.running_jobs.iter().any(|job| job.id == job_id)
    }

    pub fn get_running_job_count(&self) -> usize {
        self.running_jobs.len()
    }

    fn iter_entries(&self, task: RepairTask) -> impl Iterator<Item = &RangeEntry> {
        let waiting = self.waiting_ranges[task as usize].iter_range(AddressRange::FULL);
        let running = self.running_jobs.iter().filter(move |job| job.task == task);
        (waiting.map(|(_, entry)| entry)).chain(running.map(|job| &job.entry))
    }

    /// For each task with a free slot, its range that has been due longest, outside its running jobs.
    fn iter_candidates(&self) -> impl Iterator<Item = (RepairTask, AddressRange, RangeEntry)> {
        let tasks = RepairTask::ALL.into_iter();
        (tasks.filter(|task| task.has_free_slot(&self.running_jobs, self.audit_slot_count)))
            .filter_map(|task| {
                let start: Address = self.random_offset;
                let first_half = AddressRange::new(start, RING_LENGTH - u64::from(start));
                let running = self.running_jobs.iter().filter(|job| job.task == task);
                let idle_ranges = subtract_ranges(
                    vec![first_half, first_half.complement()],
                    running.map(|job| job.range),
                );
                (idle_ranges.into_iter())
                    .flat_map(|range| self.waiting_ranges[task as usize].iter_range(range))
                    .min_by_key(|(_, entry)| entry.due_at)
                    .map(|(range, entry)| (task, range, *entry))
            })
    }

    fn get_start_time(&self, task: RepairTask, entry: &RangeEntry) -> Instant {
        entry.due_at.max(self.paused_until[task as usize])
    }

    fn request_range(&mut self, now: Instant, task: RepairTask, range: AddressRange) {
        let entry = self.create_entry(now, task.get_first_interval(), false);
        self.schedule_range(task, range, entry);
    }

    /// An entry that is due after 0.5 to 1.5 times `interval`, at a multiple of it. Adjacent ranges
    /// with one interval thus merge again.
    fn create_entry(&self, now: Instant, interval: Duration, has_failed: bool) -> RangeEntry {
        let phase = Duration::from_millis(self.random_offset.into());
        let earliest_time = now + interval / 2;
        let elapsed = earliest_time - self.started_at + phase;
        let remainder = Duration::from_nanos_u128(elapsed.as_nanos() % interval.as_nanos());
        RangeEntry {
            due_at: earliest_time + interval - remainder,
            interval,
            has_failed,
        }
    }

    /// Schedules the part of `range` in the scope of `task`. It never postpones an address.
    fn schedule_range(&mut self, task: RepairTask, range: AddressRange, entry: RangeEntry) {
        let Some(slice_range) = self.slice_range else {
            return;
        };
        let waiting_ranges = &mut self.waiting_ranges[task as usize];
        for part in range.intersect(task.get_scope(slice_range)) {
            waiting_ranges.update_range(part, |waiting| {
                if entry.due_at < waiting.due_at {
                    *waiting = entry;
                }
            });
            for gap in Vec::from_iter(waiting_ranges.iter_gaps(part)) {
                waiting_ranges.insert(gap, entry);
            }
        }
    }
}

#[cfg(test)]
mod tests;
