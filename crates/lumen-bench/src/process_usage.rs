//! The memory and CPU use of a process, as Linux reports it.

use anyhow::Context;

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
