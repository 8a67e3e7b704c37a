//! The memory and CPU use of a process or machine, as Linux reports it.

use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};

/// The unit of the times in `/proc/PID/stat`, which is fixed by the kernel's interface.
const TICKS_PER_SECOND: f64 = 100.0;

/// Reads the resident anonymous memory in MiB.
pub fn read_anonymous_mib(pid: u32) -> anyhow::Result<f64> {
    read_memory_mib(pid, "RssAnon:")
}

/// Reads the highest resident memory so far in MiB.
pub fn read_peak_resident_mib(pid: u32) -> anyhow::Result<f64> {
    read_memory_mib(pid, "VmHWM:")
}

fn read_memory_mib(pid: u32, label: &str) -> anyhow::Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let mut words = status.split_whitespace().skip_while(|&word| word != label);
    Ok(words
        .nth(1)
        .with_context(|| format!("the process status has no {label}"))?
        .parse::<f64>()?
        / 1024.0)
}

/// Reads the state of each thread, such as `R` or `D`. A thread or process that has ended has none.
pub fn read_thread_states(pid: u32) -> Vec<char> {
    let read_state = |entry: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    };
    let entries = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter();
    entries.flatten().flatten().filter_map(read_state).collect()
}

/// Reads the user and system time of all threads.
pub fn read_cpu_seconds(pid: u32) -> anyhow::Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let (_, fields) = stat.rsplit_once(')').context("stat has no command name")?;
    let ticks = fields
        .split_whitespace()
        .skip(11)
        .take(2)
        .map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / TICKS_PER_SECOND)
}

/// Reads for how long the live threads have run, and for how long they have waited for a core.
pub fn read_scheduler_times(pid: u32) -> [Duration; 2] {
    let read_times = |entry: std::fs::DirEntry| {
        let text = std::fs::read_to_string(entry.path().join("schedstat")).ok()?;
        let mut fields = text.split_whitespace();
        let mut parse_next = || fields.next()?.parse().ok().map(Duration::from_nanos);
        Some([parse_next()?, parse_next()?])
    };
    let entries = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter();
    (entries.flatten().flatten().filter_map(read_times)).fold([Duration::ZERO; 2], |sum, it| {
        [sum[0] + it[0], sum[1] + it[1]]
    })
}

/// The kernel's time includes that of sending and receiving. Stolen time is withheld by the host.
pub const MACHINE_STATE_NAMES: [&str; 5] = ["Programs", "Kernel", "Disk wait", "Stolen", "Idle"];

/// The ticks of all cores in each of [`MACHINE_STATE_NAMES`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineTimes(pub [u64; MACHINE_STATE_NAMES.len()]);

impl MachineTimes {
    /// Reads the times since the machine's start.
    pub fn read_totals() -> anyhow::Result<Self> {
        let stat = std::fs::read_to_string("/proc/stat")?;
        let ticks = stat.split_whitespace().skip(1).take(8).map(str::parse);
        let [user, nice, system, idle, iowait, irq, softirq, steal] =
            ticks.collect::<Result<Vec<u64>, _>>()?[..]
        else {
            anyhow::bail!("/proc/stat has fewer than 8 times");
        };
        Ok(Self([
            user + nice,
            system + irq + softirq,
            iowait,
            steal,
            idle,
        ]))
    }

    pub fn subtract_times(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|it| {
            self.0[it].saturating_sub(earlier.0[it])
        }))
    }

    pub fn get_share(&self, state_index: usize) -> f64 {
        self.0[state_index] as f64 / self.0.iter().sum::<u64>() as f64
    }

    /// The share of the time in which no further work could have run.
    pub fn get_busy_share(&self) -> f64 {
        [0, 1, 3].map(|index| self.get_share(index)).iter().sum()
    }
}
