//! The faults at fixed times, which every machine derives from equal options.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::bail;
use lumen_core::Timestamp;
use rand::seq::SliceRandom;

use crate::check::Partition;
use crate::plan::Plan;

/// One in this many peers of the first network stays for the run. With those that are away at a
/// given time, a returning peer finds about a fifth of its contacts.
const SURVIVOR_PERIOD: usize = 4;
/// The real absence of a peer that returns with a week-old disk: the lifetime of its NAT mappings.
const WEEK_DOWNTIME: Duration = lumen_sim::MAPPING_TIMEOUT;

#[derive(clap::Args)]
#[command(
    next_help_heading = "Schedule, equal on all machines, in seconds after --start-time; each option may be repeated"
)]
pub struct FaultSchedule {
    /// Drop the packets between MACHINES (as in 0-3,7) and the others
    #[arg(
        long = "partition",
        value_name = "START:END:MACHINES",
        conflicts_with = "listen"
    )]
    partitions: Vec<Partition>,
    /// Kill the peers of MACHINES at START, and start them again at END
    #[arg(long = "outage", value_name = "START:END:MACHINES")]
    outages: Vec<Partition>,
    /// Let COUNT peers return with a week-old disk and contacts, evenly from START to END. If these
    /// are equal, the peers are drawn from all, and three in four have more recent contacts
    #[arg(
        long = "returns",
        value_name = "START:END:COUNT",
        requires = "archive_record_count"
    )]
    returns: Vec<ReturnSeries>,
}

#[derive(Clone)]
struct ReturnSeries {
    start: Duration,
    end: Duration,
    count: u32,
}

impl FromStr for ReturnSeries {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [start, end, count] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected START:END:COUNT");
        };
        let parse_seconds =
            |text: &str| text.parse::<u32>().map(|it| Duration::from_secs(it.into()));
        Ok(Self {
            start: parse_seconds(start)?,
            end: parse_seconds(end)?,
            count: count.parse()?,
        })
    }
}

/// A period in which the schedule keeps a peer stopped.
pub(super) struct Absence {
    pub interval: Range<Timestamp>,
    /// Whether the peer exits cleanly and returns with a week-old disk. Otherwise it is killed.
    pub is_week: bool,
}

impl FaultSchedule {
    pub(super) fn list_partitions(&self, plan: &Plan) -> Vec<Partition> {
        let convert = |partition: &Partition| Partition {
            interval: convert_offsets(plan, &partition.interval),
            machines: partition.machines.clone(),
        };
        self.partitions.iter().map(convert).collect()
    }

    /// Whether the peer stays while the others of the first network are replaced.
    pub(super) fn is_survivor(&self, plan: &Plan, peer_count: u16, peer_index: usize) -> bool {
        self.returns.is_empty() || draw_survivors(plan, peer_count).contains(&peer_index)
    }

    pub(super) fn has_returns(&self) -> bool {
        !self.returns.is_empty()
    }

    /// The absences of one of the network's peers, by their start. Each machine has `peer_count`.
    pub(super) fn list_absences(
        &self,
        plan: &Plan,
        peer_count: u16,
        peer_index: usize,
    ) -> Vec<Absence> {
        let machine_index = (peer_index / usize::from(peer_count)) as u32;
        let outages = (self.outages.iter()).filter(|it| it.machines.0.contains(&machine_index));
        let mut absences = Vec::from_iter(outages.map(|outage| Absence {
            interval: convert_offsets(plan, &outage.interval),
            is_week: false,
        }));
        let mut survivors = draw_survivors(plan, peer_count).into_iter().cycle();
        for ReturnSeries { start, end, count } in &self.returns {
            let peer_indexes = match start == end {
                true => shuffle_peers(plan, peer_count, &format!("mass return {start:?}")),
                false => survivors.by_ref().take(*count as usize).collect(),
            };
            for (return_index, _) in (0..*count)
                .zip(peer_indexes)
                .filter(|it| it.1 == peer_index)
            {
                let offset = *start + end.saturating_sub(*start) * return_index / *count;
                let time = plan.get_load_start().saturating_add(offset);
                let interval = time.saturating_sub(WEEK_DOWNTIME)..time;
                // A peer that is away for another reason does not return.
                let is_free = |other: &Absence| {
                    other.interval.end < interval.start || interval.end < other.interval.start
                };
                if absences.iter().all(is_free) {
                    absences.push(Absence {
                        interval,
                        is_week: true,
                    });
                }
            }
        }
        absences.sort_by_key(|absence| absence.interval.start);
        absences
    }
}

fn convert_offsets(plan: &Plan, offsets: &Range<Timestamp>) -> Range<Timestamp> {
    let [start, end] =
        [offsets.start, offsets.end].map(|it| plan.get_load_start().0.saturating_add(it.0));
    Timestamp(start)..Timestamp(end)
}

fn draw_survivors(plan: &Plan, peer_count: u16) -> Vec<usize> {
    let mut peer_indexes = shuffle_peers(plan, peer_count, "survivors");
    peer_indexes.truncate(peer_indexes.len().div_ceil(SURVIVOR_PERIOD));
    peer_indexes
}

fn shuffle_peers(plan: &Plan, peer_count: u16, purpose: &str) -> Vec<usize> {
    let mut peer_indexes = Vec::from_iter(0..plan.machine_count as usize * usize::from(peer_count));
    peer_indexes.shuffle(&mut plan.create_rng(purpose));
    peer_indexes
}

#[test]
fn returns_are_spread_over_the_survivors_and_avoid_outages() {
    use clap::{Args, FromArgMatches};

    let command = FaultSchedule::augment_args(Plan::augment_args(clap::Command::new("test")))
        .args(["listen", "archive_record_count"].map(|id| clap::Arg::new(id).long(id)));
    let options = "test --machine-count=10 --start-time=0 --load=1@1 --archive_record_count=1 \
        --returns=100:200:20 --returns=400:400:80 --outage=390:999:0-2";
    let matches = command.get_matches_from(options.split_whitespace());
    let plan = Plan::from_arg_matches(&matches).unwrap();
    let schedule = FaultSchedule::from_arg_matches(&matches).unwrap();
    for peer_index in 0..80 {
        let absences = schedule.list_absences(&plan, 8, peer_index);
        let mut expected_flags = vec![peer_index >= 24];
        if schedule.is_survivor(&plan, 8, peer_index) {
            expected_flags.insert(0, true);
        }
        let week_flags = Vec::from_iter(absences.iter().map(|absence| absence.is_week));
        assert_eq!(week_flags, expected_flags, "peer {peer_index}");
    }
}
