//! A machine's history, compressed without loss so that 1,000 of them can be collected.
//!
//! A disk holds nearly every planned record of one address range, so in the list of all planned
//! records, sorted by ID, an inventory is a few runs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Context;
use lumen_core::{PeerId, RecordId, Timestamp};
use lumen_sim::checker::Inventory;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::history::{Entry, History};
use crate::plan::{Plan, RecordGenerator};

/// The name includes the format version.
pub const SUMMARY_FILE: &str = "summary-v2";
const COMPRESSION_LEVEL: i32 = 15;

#[derive(clap::Args)]
pub struct SummaryArguments {
    /// The history directory of a machine that no longer runs
    history_directory: PathBuf,
}

pub fn run_command(arguments: SummaryArguments) -> anyhow::Result<()> {
    write_summary(&arguments.history_directory)
}

/// The IDs of all planned records in ascending order. A record's rank is its index in this order.
pub struct RecordTable {
    pub sorted_ids: Vec<RecordId>,
    /// The rank of each record index.
    pub ranks: Vec<u32>,
}

impl RecordTable {
    pub fn generate(plan: &Plan) -> Self {
        let generator = RecordGenerator::new(plan);
        let mut rows: Vec<_> = (0..plan.count_records() as u32)
            .into_par_iter()
            .map(|record_index| (generator.generate_id(record_index.into()), record_index))
            .collect();
        rows.par_sort_unstable();
        let mut ranks = vec![0; rows.len()];
        for (rank, (_, record_index)) in (0..).zip(&rows) {
            ranks[*record_index as usize] = rank;
        }
        Self {
            sorted_ids: rows.into_iter().map(|(id, _)| id).collect(),
            ranks,
        }
    }

    /// The number of records whose address is below `address`.
    pub fn count_records_below(&self, address: u64) -> u32 {
        self.sorted_ids
            .partition_point(|id| u64::from(id.address()) < address) as u32
    }
}

/// The content of a disk, read between `started_at` and `time`.
#[derive(Serialize, Deserialize)]
pub struct Inspection {
    pub peer_id: PeerId,
    pub started_at: Timestamp,
    pub time: Timestamp,
    /// The valid planned records, as ascending runs of ranks.
    pub rank_runs: Vec<Range<u32>>,
    pub unplanned_ids: BTreeSet<RecordId>,
    pub forged_ids: BTreeSet<RecordId>,
}

impl Inspection {
    /// An inspection that found no record.
    pub fn new(peer_id: PeerId, started_at: Timestamp, time: Timestamp) -> Self {
        Self {
            peer_id,
            started_at,
            time,
            rank_runs: Vec::new(),
            unplanned_ids: BTreeSet::new(),
            forged_ids: BTreeSet::new(),
        }
    }

    pub fn add_inventory(&mut self, inventory: Inventory, table: &RecordTable) {
        self.forged_ids = inventory.forged_ids;
        for id in inventory.valid_ids {
            let Ok(rank) = table.sorted_ids.binary_search(&id).map(|rank| rank as u32) else {
                self.unplanned_ids.insert(id);
                continue;
            };
            match self.rank_runs.last_mut() {
                Some(run) if run.end == rank => run.end += 1,
                _ => self.rank_runs.push(rank..rank + 1),
            }
        }
    }

    /// The stored ranks within `ranks`.
    pub fn iter_ranks(&self, ranks: Range<u32>) -> impl Iterator<Item = u32> {
        let first_index = self.rank_runs.partition_point(|run| run.end <= ranks.start);
        self.rank_runs[first_index..]
            .iter()
            .take_while(move |run| run.start < ranks.end)
            .flat_map(move |run| run.start.max(ranks.start)..run.end.min(ranks.end))
    }

    pub fn contains_rank(&self, rank: u32) -> bool {
        self.iter_ranks(rank..rank + 1).next().is_some()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub machine_index: u32,
    pub plan: Plan,
    /// The time of the history's last entry.
    pub end_time: Timestamp,
    /// The entries other than heartbeats and inspections. In the file, each time is the difference
    /// from the previous one.
    pub entries: Vec<(Timestamp, Entry)>,
    pub inspections: Vec<Inspection>,
}

/// Summarizes the history in `directory` into [`SUMMARY_FILE`] there.
pub fn write_summary(directory: &Path) -> anyhow::Result<()> {
    let mut state = None;
    let mut previous_time = Timestamp(0);
    History::open(directory, |time, entry| {
        if let (
            None,
            Entry::Started {
                machine_index,
                plan,
            },
        ) = (&state, &entry)
        {
            let summary = Summary {
                machine_index: *machine_index,
                plan: plan.clone(),
                end_time: time,
                entries: Vec::new(),
                inspections: Vec::new(),
            };
            state = Some((summary, RecordTable::generate(plan)));
        }
        let (summary, table) = state
            .as_mut()
            .context("the history does not begin with a plan")?;
        summary.end_time = time;
        match entry {
            Entry::Heartbeat => {}
            Entry::Inspected {
                peer_id,
                started_at,
                inventory,
            } => {
                let mut inspection = Inspection::new(peer_id, started_at, time);
                inspection.add_inventory(inventory, table);
                summary.inspections.push(inspection);
            }
            entry => {
                summary
                    .entries
                    .push((Timestamp(time.0 - previous_time.0), entry));
                previous_time = time;
            }
        }
        Ok(())
    })?;
    let (summary, _) = state.context("the history is empty")?;
    let bytes = zstd::encode_all(&postcard::to_vec(&summary)?[..], COMPRESSION_LEVEL)?;
    Ok(std::fs::write(directory.join(SUMMARY_FILE), bytes)?)
}

pub fn read_summary(path: &Path) -> anyhow::Result<Summary> {
    let decode_file = || {
        let bytes = zstd::decode_all(std::fs::File::open(path)?)?;
        anyhow::Ok(postcard::from_bytes::<Summary>(&bytes)?)
    };
    let mut summary = decode_file().with_context(|| format!("cannot read {}", path.display()))?;
    let mut previous_time = Timestamp(0);
    for (time, _) in &mut summary.entries {
        time.0 += previous_time.0;
        previous_time = *time;
    }
    Ok(summary)
}
