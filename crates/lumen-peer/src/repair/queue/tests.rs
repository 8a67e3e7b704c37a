use super::*;

const SLICE: AddressRange = AddressRange::new(u32::MAX - 99, 200);
const OFFSET: u32 = 3 << 30;

/// A queue and its clock.
struct Harness {
    queue: RepairQueue,
    now: Instant,
}

impl Harness {
    fn new(slice_range: AddressRange) -> Self {
        let now = Instant::now();
        let mut queue = RepairQueue::new(now, OFFSET);
        queue.handle_slice(now, slice_range);
        Self { queue, now }
    }

    /// Advances to the next job of `task`. The jobs of other tasks find nothing to do.
    fn wait_for_job(&mut self, task: RepairTask) -> RepairJob {
        loop {
            self.now = self.now.max(self.queue.poll_timeout().unwrap());
            let job = self.queue.poll_job(self.now).unwrap();
            if job.task == task {
                return job;
            }
            self.finish_job(job, JobProgress::default());
        }
    }

    fn finish_job(&mut self, job: RepairJob, progress: JobProgress) {
        self.queue.handle_progress(self.now, job.id, progress);
    }

    /// Finishes the next job of `task` with `progress`, and returns the time until it started.
    fn run_job(&mut self, task: RepairTask, progress: JobProgress) -> Duration {
        let started_at = self.now;
        let job = self.wait_for_job(task);
        self.finish_job(job, progress);
        self.now - started_at
    }
}

const IDLE: JobProgress = JobProgress {
    remaining_length: 0,
    has_failed: false,
    has_repaired: false,
    offered_count: 0,
};
const FAILED: JobProgress = JobProgress {
    has_failed: true,
    ..IDLE
};

#[test]
fn gossip_backs_off_until_it_repairs_something() {
    let mut harness = Harness::new(SLICE);
    let delays = [(); 6].map(|()| harness.run_job(RepairTask::Gossip, IDLE));
    assert!(delays[0] <= MIN_INTERVAL * 3 / 2);
    assert_eq!(delays[5], MAX_INTERVAL);
    let repaired = JobProgress {
        has_repaired: true,
        ..IDLE
    };
    harness.run_job(RepairTask::Gossip, repaired);
    assert!(harness.run_job(RepairTask::Gossip, IDLE) <= MIN_INTERVAL * 3 / 2);
}

#[test]
fn failing_range_backs_off_and_is_then_reported_as_stalled() {
    let mut harness = Harness::new(AddressRange::new(0, 100).complement());
    for _ in 0..4 {
        assert!(!harness.queue.is_stalled(RepairTask::Handoff));
        harness.run_job(RepairTask::Handoff, FAILED);
    }
    assert!(harness.queue.is_stalled(RepairTask::Handoff));
    assert!(harness.run_job(RepairTask::Handoff, IDLE) >= MAX_INTERVAL / 2);
    assert!(!harness.queue.is_stalled(RepairTask::Handoff));
}

#[test]
fn audit_passes_each_address_once_from_the_offset_and_repeats_only_failures() {
    let mut harness = Harness::new(SLICE);
    let mut ranges = Vec::new();
    while harness.queue.is_auditing(harness.now) {
        let job = harness.wait_for_job(RepairTask::Audit);
        let passed_length = job.range.length().min(1 << 30);
        let progress = JobProgress {
            remaining_length: job.range.length() - passed_length,
            has_failed: ranges.is_empty(),
            ..IDLE
        };
        harness.finish_job(job, progress);
        ranges.push(AddressRange::new(job.range.start(), passed_length));
    }
    assert_eq!(ranges[0].start(), OFFSET);
    assert_eq!(ranges.pop(), Some(ranges[0]));
    let total_length: u64 = ranges.iter().map(|range| range.length()).sum();
    assert_eq!(total_length, SLICE.complement().length());
    assert_eq!(subtract_ranges(vec![SLICE.complement()], ranges), []);
}

#[test]
fn verification_is_paced_by_its_ids_and_repair_is_not() {
    for (has_repaired, expected_pause) in [(false, 3 * MIN_INTERVAL), (true, Duration::ZERO)] {
        let mut harness = Harness::new(SLICE);
        let progress = JobProgress {
            remaining_length: 1,
            has_repaired,
            offered_count: 2 * MAX_PROBE_RECORD_COUNT + 1,
            ..IDLE
        };
        harness.run_job(RepairTask::Handoff, progress);
        assert_eq!(harness.run_job(RepairTask::Handoff, IDLE), expected_pause);
    }
}

/// 40,000 peers have about 1,500 sets of holders, and a look-up with its probe takes 4 round trips.
/// 4,000 probes hold 3 million saves.
#[test]
fn audit_visits_every_address_of_any_ring_every_nine_minutes() {
    for job_count in [3, 30, 1500, 4000] {
        let mut harness = Harness::new(SLICE);
        let started_at = harness.now;
        let mut visit_times = RingMap::from_iter([(SLICE.complement(), started_at)]);
        let check_visit_times = |visit_times: &RingMap<Instant>, range, now: Instant| {
            for (_, visited_at) in visit_times.iter_range(range) {
                assert!(now - *visited_at < Duration::from_mins(9), "{job_count}");
            }
        };
        while harness.now - started_at < Duration::from_mins(30) {
            let now = harness.now.max(harness.queue.poll_timeout().unwrap());
            let jobs = Vec::from_iter(std::iter::from_fn(|| harness.queue.poll_job(now)));
            harness.now = now + Duration::from_millis(320);
            for job in jobs {
                let mut progress = IDLE;
                if job.task == RepairTask::Audit {
                    let length = job.range.length().min(RING_LENGTH / job_count);
                    let range = AddressRange::new(job.range.start(), length);
                    check_visit_times(&visit_times, range, harness.now);
                    visit_times.insert(range, harness.now);
                    progress.remaining_length = job.range.length() - length;
                    progress.offered_count = MAX_PROBE_RECORD_COUNT;
                }
                harness.finish_job(job, progress);
            }
        }
        check_visit_times(&visit_times, AddressRange::FULL, harness.now);
    }
}

#[test]
fn jobs_start_by_priority_within_their_limits() {
    let mut harness = Harness::new(SLICE);
    let now = harness.now + MAX_INTERVAL;
    let jobs = Vec::from_iter(std::iter::from_fn(|| harness.queue.poll_job(now)));
    let mut expected = vec![RepairTask::Handoff; MAX_HANDOFF_JOB_COUNT];
    expected.insert(0, RepairTask::Gossip);
    expected.extend([RepairTask::Audit; MIN_AUDIT_SLOT_COUNT]);
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.task)), expected);
    assert_eq!(jobs[0].range, SLICE);
    assert_eq!(harness.queue.poll_timeout(), None);
}

#[test]
fn work_for_a_dropped_range_is_canceled() {
    let mut harness = Harness::new(SLICE);
    let gossip_job = harness.wait_for_job(RepairTask::Gossip);
    let shorter_slice = AddressRange::new(SLICE.start(), 50);
    harness.queue.handle_slice(harness.now, shorter_slice);
    assert!(!harness.queue.is_running(gossip_job.id));
    assert_eq!(
        harness.wait_for_job(RepairTask::Gossip).range,
        shorter_slice
    );

    let handoff_job = harness.wait_for_job(RepairTask::Handoff);
    harness.queue.handle_slice(harness.now, AddressRange::FULL);
    harness.finish_job(handoff_job, FAILED);
    assert!(!harness.queue.is_running(handoff_job.id));
    assert!(
        RepairTask::ALL[1..]
            .iter()
            .all(|task| harness.queue.iter_entries(*task).next().is_none())
    );
}

#[test]
fn request_during_a_job_repeats_its_range() {
    let mut harness = Harness::new(AddressRange::new(0, 100).complement());
    let job = harness.wait_for_job(RepairTask::Audit);
    harness.queue.handle_reconnection(harness.now);
    harness.finish_job(job, IDLE);
    assert!(harness.queue.is_auditing(harness.now));
    assert_eq!(harness.wait_for_job(RepairTask::Audit).range, job.range);
}
