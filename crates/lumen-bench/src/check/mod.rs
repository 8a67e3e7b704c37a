//! `lumen-bench check`: judges the summaries of all machines with the history checker.

mod archive;
mod replicas;
mod report;
mod requests;
mod run;
mod shards;
#[cfg(test)]
mod tests;
mod time_tables;
mod withdrawals;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufWriter;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{bail, ensure};
use lumen_core::Timestamp;
use lumen_sim::checker::write_history;
use serde::{Deserialize, Serialize};

use crate::history::Entry;
use crate::plan::convert_unix_seconds;
use crate::summary::read_summary;

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The summary file of every machine
    #[arg(required = true)]
    pub summaries: Vec<PathBuf>,
    #[command(flatten)]
    pub faults: ExternalFaults,
    /// Also write the report as JSON, with every violation and the latency histograms
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Also write the checker's input there, as one JSON Lines file per address range
    #[arg(long)]
    pub events_directory: Option<PathBuf>,
}

/// The faults that the machines cannot record themselves.
#[derive(Default, clap::Args)]
pub struct ExternalFaults {
    /// A partition between MACHINES (as in 0-3,7) and the others, with Unix times; may be repeated
    #[arg(long = "partition", value_name = "START:END:MACHINES")]
    pub partitions: Vec<Partition>,
    /// The machines whose disks were destroyed at the end of their histories
    #[arg(long = "destroyed", value_name = "MACHINES", default_value = "")]
    pub destroyed_machines: MachineSet,
    /// The Unix time from which the only faults were churn and the loss of 5% of the machines, with
    /// every other machine back. It adds the bounds on `unavailable` and `pending`
    #[arg(long = "faults-ended", value_name = "TIME")]
    pub faults_end_time: Option<f64>,
    /// The machines were saturated, so those bounds start after 180 s instead of 60 s
    #[arg(long = "saturated", requires = "faults_end_time")]
    pub is_saturated: bool,
    /// The largest difference between the machines' system clocks. A request may miss a record that
    /// was saved this much earlier
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0)]
    pub clock_error_ms: u64,
}

impl ExternalFaults {
    fn is_partitioned_during(&self, interval: Range<Timestamp>) -> bool {
        self.partitions.iter().any(|partition| {
            partition.interval.start <= interval.end && interval.start <= partition.interval.end
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineSet(pub BTreeSet<u32>);

impl FromStr for MachineSet {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let mut indexes = BTreeSet::new();
        for item in text.split_terminator(',') {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            indexes.extend((first.parse::<u16>()?..=last.parse()?).map(u32::from));
        }
        Ok(Self(indexes))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partition {
    pub interval: Range<Timestamp>,
    pub machines: MachineSet,
}

impl FromStr for Partition {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [start, end, machines] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected START:END:MACHINES");
        };
        Ok(Self {
            interval: convert_unix_seconds(start.parse()?)..convert_unix_seconds(end.parse()?),
            machines: machines.parse()?,
        })
    }
}

pub fn run_command(mut arguments: CheckArguments) -> anyhow::Result<()> {
    let summaries = arguments.summaries.iter().map(|path| read_summary(path));
    let summaries = summaries.collect::<Result<Vec<_>, _>>()?;
    for (_, entry) in summaries.iter().flat_map(|summary| &summary.entries) {
        if let Entry::PartitionScheduled(partition) = entry {
            arguments.faults.partitions.push(partition.clone());
        }
    }
    let run = run::Run::merge(summaries, &arguments.faults)?;
    let shard_reports = shards::check_shards(&run, |shard_index, events| {
        if let Some(directory) = &arguments.events_directory {
            std::fs::create_dir_all(directory)?;
            let file = File::create(directory.join(format!("events-{shard_index}.jsonl")))?;
            write_history(BufWriter::new(file), events)?;
        }
        Ok(())
    })?;
    let report = report::RunReport::new(&run, &arguments.faults, &shard_reports);
    report.print_text();
    if let Some(path) = arguments.json {
        std::fs::write(path, serde_json::to_vec(&report)?)?;
    }
    ensure!(
        report.violations.is_empty(),
        "the run has {} violations",
        report.violations.len()
    );
    Ok(())
}
