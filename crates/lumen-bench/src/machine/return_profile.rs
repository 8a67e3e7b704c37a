//! Measures where the time of one return goes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lumen::cluster::{PeerProcess, PeerSpec};

use crate::history::ReturnProfile;
use crate::network::Host;
use crate::process_usage::read_scheduler_times;

pub(super) struct ReturnProfiler {
    started_at: Instant,
    initial_link_time: Duration,
}

impl ReturnProfiler {
    /// Call it right before the process starts.
    pub fn start(host: Option<&Host>) -> Self {
        Self {
            started_at: Instant::now(),
            initial_link_time: read_link_time(host),
        }
    }

    /// Call it when `process` first reports `complete`.
    pub fn finish(
        self,
        process: &PeerProcess,
        spec: &PeerSpec,
        host: Option<&Host>,
    ) -> ReturnProfile {
        let duration_ms = self.started_at.elapsed().as_millis() as u32;
        let [running_time, runnable_time] =
            process.pid().map(read_scheduler_times).unwrap_or_default();
        let link_time = read_link_time(host) - self.initial_link_time;
        let mut times_ms = parse_steps(&spec.read_log_tail());
        for (name, time) in [
            ("Use: computing", running_time),
            ("Use: threads waiting for a core", runnable_time),
            ("Use: link", link_time),
        ] {
            times_ms.insert(name.into(), time.as_millis() as u32);
        }
        ReturnProfile {
            duration_ms,
            times_ms,
        }
    }
}

fn read_link_time(host: Option<&Host>) -> Duration {
    host.map_or(Duration::ZERO, |host| {
        host.with_link(|link| link.uplink.busy_time + link.downlink.busy_time)
    })
}

/// Returns the durations in the last `caught up` line of `log`.
fn parse_steps(log: &str) -> BTreeMap<String, u32> {
    let fields = (log.rsplit_once("caught up: ")).and_then(|(_, rest)| rest.lines().next());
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
fn steps_are_those_of_the_last_catch_up() {
    let log =
        "INFO caught up: total_ms=9\nINFO caught up: total_ms=70 fsync_ms=5 rounds=3\nWARN a_ms=1";
    let expected = [("Step: fsync".into(), 5), ("Step: total".into(), 70)];
    assert_eq!(parse_steps(log), BTreeMap::from(expected));
}
