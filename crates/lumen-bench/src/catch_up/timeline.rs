//! When each phase of a catch-up ended, and what the returning peer did during it. Both are observed
//! from outside the peer, so they mean the same for every binary.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lumen_peer::PeerStatus;
use serde::Serialize;

use crate::network::Host;
use crate::process_usage::read_thread_states;

const SAMPLING_INTERVAL: Duration = Duration::from_millis(2);

/// The name of each phase, and the event that ends it.
pub const PHASES: [(&str, &str); 7] = [
    ("start and open", "the API answers"),
    ("join", "a neighbor is known"),
    ("dial", "the first sync message"),
    ("discovery", "the first batch arrives"),
    ("transfer", "the last batch arrives"),
    ("verify and fsync", "every record is durable"),
    ("checks", "`complete`"),
];

/// What a peer does at an instant. The first variant that applies counts.
#[derive(Clone, Copy)]
enum TimelineActivity {
    /// Its uplink or downlink carries a packet.
    Link,
    /// A thread runs or waits for a core.
    Computing,
    /// A thread is in uninterruptible sleep.
    Disk,
    /// It waits for another peer or a timer.
    Waiting,
}

pub const ACTIVITY_NAMES: [&str; 4] = ["link", "computing", "disk", "waiting"];

#[derive(Default, Serialize)]
pub struct TimelinePhase {
    pub name: &'static str,
    /// Since the start of the process.
    pub end_seconds: f64,
    /// In the order of [`ACTIVITY_NAMES`]. They add up to the phase's duration.
    pub activity_seconds: [f64; ACTIVITY_NAMES.len()],
}

impl TimelinePhase {
    pub fn get_duration_seconds(&self) -> f64 {
        self.activity_seconds.iter().sum()
    }
}

/// The counters of one status response.
struct StatusCounters {
    seconds: f64,
    neighbor_count: usize,
    discovery_bytes: u64,
    transfer_bytes: u64,
    record_count: u64,
}

pub struct Recorder {
    pub started_at: Instant,
    progress: Vec<StatusCounters>,
    /// Dropping it stops `sampler`.
    stop_sender: mpsc::Sender<()>,
    sampler: JoinHandle<Vec<(f64, TimelineActivity)>>,
}

impl Recorder {
    /// Starts sampling the process whose ID appears in the file `pid_path`.
    pub fn start(pid_path: PathBuf, host: Option<&Host>) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (started_at, read_link) = (Instant::now(), host.map(Host::create_link_reader));
        let sample_activity = move || {
            if (read_link.as_ref().map(|read_link| read_link())).is_some_and(|it| it.is_busy()) {
                return TimelineActivity::Link;
            }
            let pid = std::fs::read_to_string(&pid_path).unwrap_or_default();
            match pid.trim().parse().map(read_thread_states) {
                Ok(states) if states.contains(&'R') => TimelineActivity::Computing,
                Ok(states) if states.contains(&'D') => TimelineActivity::Disk,
                Ok(_) => TimelineActivity::Waiting,
                // The process is being spawned.
                Err(_) => TimelineActivity::Computing,
            }
        };
        let sampler = std::thread::spawn(move || {
            let mut samples = Vec::new();
            while stop_receiver.recv_timeout(SAMPLING_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                samples.push((started_at.elapsed().as_secs_f64(), sample_activity()));
            }
            samples
        });
        Self {
            started_at,
            progress: Vec::new(),
            stop_sender,
            sampler,
        }
    }

    pub fn add_status(&mut self, seconds: f64, status: &PeerStatus) {
        self.progress.push(StatusCounters {
            seconds,
            neighbor_count: status.neighbor_count,
            discovery_bytes: status.sync.discovery_bytes,
            transfer_bytes: status.sync.transfer_bytes,
            record_count: status.record_count,
        });
    }

    /// Returns one entry for each of [`PHASES`]. The latest status must be the first complete one.
    pub fn finish_recording(self, expected_record_count: u64) -> Vec<TimelinePhase> {
        drop(self.stop_sender);
        let samples = self.sampler.join().expect("the sampler does not panic");
        let end_times = find_end_times(&self.progress, expected_record_count);
        divide_samples(end_times, &samples)
    }
}

fn find_end_times(progress: &[StatusCounters], expected_record_count: u64) -> [f64; PHASES.len()] {
    let last = progress.last().expect("a complete status was added");
    let find_first = |is_reached: &dyn Fn(&StatusCounters) -> bool| {
        progress.iter().find(|it| is_reached(it)).unwrap_or(last)
    };
    let durable = find_first(&|it| it.record_count >= expected_record_count);
    let mut seconds = 0.0_f64;
    [
        &progress[0],
        find_first(&|it| it.neighbor_count > 0),
        find_first(&|it| it.discovery_bytes > 0),
        find_first(&|it| it.transfer_bytes > 0),
        find_first(&|it| it.transfer_bytes >= durable.transfer_bytes),
        durable,
        last,
    ]
    .map(|end| {
        seconds = seconds.max(end.seconds);
        seconds
    })
}

/// Each sample stands for the time since the previous one.
fn divide_samples(
    end_times: [f64; PHASES.len()],
    samples: &[(f64, TimelineActivity)],
) -> Vec<TimelinePhase> {
    let mut start_seconds = 0.0;
    let create_phase = |((name, _), end_seconds): ((&'static str, _), f64)| {
        let mut phase = TimelinePhase {
            name,
            end_seconds,
            ..TimelinePhase::default()
        };
        for &(seconds, activity) in samples
            .iter()
            .chain([&(f64::MAX, TimelineActivity::Waiting)])
        {
            let seconds = seconds.clamp(start_seconds, end_seconds);
            phase.activity_seconds[activity as usize] += seconds - start_seconds;
            start_seconds = seconds;
        }
        phase
    };
    (PHASES.into_iter().zip(end_times))
        .map(create_phase)
        .collect()
}

#[test]
fn samples_are_divided_at_the_ends_of_phases() {
    let samples = [
        (2.0, TimelineActivity::Disk),
        (3.0, TimelineActivity::Computing),
        (8.0, TimelineActivity::Link),
    ];
    let phases = divide_samples([1.0, 4.0, 4.0, 4.0, 7.0, 7.0, 9.0], &samples);
    assert_eq!(
        [0, 1, 2, 4, 6].map(|index| phases[index].activity_seconds),
        [
            [0.0, 0.0, 1.0, 0.0],
            [1.0, 1.0, 1.0, 0.0],
            [0.0; 4],
            [3.0, 0.0, 0.0, 0.0],
            [1.0, 0.0, 0.0, 1.0]
        ]
    );
}
