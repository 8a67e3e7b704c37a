//! Measures where the time of one return goes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use lumen::cluster::{PeerProcess, PeerSpec};

use crate::history::ReturnProfile;
use crate::network::Host;
use crate::process_usage::read_scheduler_times;

/// A thread of the peer writes its log, so the `caught up` line can follow the status.
const LOG_DELAY: Duration = Duration::from_millis(500);

pub(super) struct ReturnProfiler {
    started_at: Instant,
    initial_link_time: Duration,
    log_path: PathBuf,
    initial_log_bytes: usize,
}

impl ReturnProfiler {
    /// Call it right before the process starts.
    pub fn start(spec: &PeerSpec, host: Option<&Host>) -> std::io::Result<Self> {
        let log_path = spec.get_log_path();
        Ok(Self {
            started_at: Instant::now(),
            initial_link_time: read_link_time(host),
            initial_log_bytes: std::fs::metadata(&log_path)?.len() as usize,
            log_path,
        })
    }

    /// Call it when `process` first reports `complete`.
    pub async fn finish(
        self,
        process: &PeerProcess,
        host: Option<&Host>,
    ) -> std::io::Result<ReturnProfile> {
        let duration_ms = self.started_at.elapsed().as_millis() as u32;
        let [running_time, runnable_time] =
            process.pid().map(read_scheduler_times).unwrap_or_default();
        let link_time = read_link_time(host) - self.initial_link_time;
        tokio::time::sleep(LOG_DELAY).await;
        let log = std::fs::read_to_string(&self.log_path)?;
        let mut times_ms = parse_steps(&log[self.initial_log_bytes..]);
        for (name, time) in [
            ("Use: computing", running_time),
            ("Use: threads waiting for a core", runnable_time),
            ("Use: link", link_time),
        ] {
            times_ms.insert(name.into(), time.as_millis() as u32);
        }
        Ok(ReturnProfile {
            duration_ms,
            times_ms,
        })
    }
}

fn read_link_time(host: Option<&Host>) -> Duration {
    host.map_or(Duration::ZERO, |host| {
        host.with_link(|link| link.uplink.busy_time + link.downlink.busy_time)
    })
}

/// Returns the durations in the first `caught up` line of `log`.
fn parse_steps(log: &str) -> BTreeMap<String, u32> {
    let fields = (log.split_once("caught up: ")).and_then(|(_, rest)| rest.lines().next());
    let parse_field = |field: &str| {
        let (name, value) = field.split_once("_ms=")?;
        Some((format!("Step: {name}"), value.parse().ok()?))
    };
    (fields
        .unwrap_or_default()
        .split(' ')
        .filter_map(parse_field))
    .collect()
}

#[test]
fn steps_are_those_of_the_first_catch_up() {
    let log =
        "WARN a_ms=1\nINFO caught up: total_ms=70 fsync_ms=5 rounds=3\nINFO caught up: total_ms=9";
    let expected = [("Step: fsync".into(), 5), ("Step: total".into(), 70)];
    assert_eq!(parse_steps(log), BTreeMap::from(expected));
}
