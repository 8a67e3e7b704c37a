//! Judges the reads, listings and inspections of the archive, and times the returns with week-old disks.

use std::collections::BTreeMap;

use lumen_core::ranges::iter_complete_ranges;
use lumen_core::{PeerId, Timestamp};
use lumen_sim::checker::{Property, Violation};
use serde::Serialize;

use super::requests::Durations;
use super::run::Run;
use super::shards::MAX_SAMPLING_DELAY;
use crate::history::{Entry, ReadResponse, truncate_peer_id};

const PRINTED_OUTLIER_COUNT: usize = 5;

#[derive(Default, Serialize)]
pub(super) struct ArchiveReport {
    inspection_count: usize,
    read_count: usize,
    /// In the order of their starts.
    returns: Vec<Return>,
}

#[derive(Serialize)]
struct Return {
    peer_id: PeerId,
    machine_index: u32,
    slot_index: u16,
    /// Relative to the start of the load.
    start_seconds: f64,
    /// From process start to `complete`; `None` if the process never got there.
    seconds: Option<f64>,
    deleted_record_count: usize,
    fetched_record_count: u64,
}

impl ArchiveReport {
    /// Also adds the wrong answers to `violations`.
    pub fn new(run: &Run, violations: &mut Vec<Violation>) -> Self {
        let (mut report, mut open_returns) = (Self::default(), BTreeMap::new());
        let get_seconds = |start: Timestamp, end: Timestamp| (end.0 - start.0) as f64 / 1e6;
        for &(time, ref entry) in &run.entries {
            let mut add_violation = |property, message| {
                violations.push(Violation {
                    property,
                    time,
                    message,
                });
            };
            match *entry {
                Entry::ArchiveRead {
                    peer_id,
                    record_index,
                    ref response,
                    ..
                } => {
                    report.read_count += 1;
                    if matches!(
                        response,
                        ReadResponse::NotFound | ReadResponse::OtherBytes(_)
                    ) {
                        let message = format!(
                            "peer {peer_id:?} answered {response:?} for record {record_index} of the archive"
                        );
                        add_violation(Property::Integrity, message);
                    }
                }
                Entry::ArchiveInspected {
                    peer_id,
                    started_at,
                    ref differing_ranges,
                } => {
                    report.inspection_count += 1;
                    let peer = &run.peers[&truncate_peer_id(peer_id)];
                    let interval = started_at..time.saturating_add(MAX_SAMPLING_DELAY);
                    // The peer may withdraw a range and delete its records during the inspection.
                    let mut complete_ranges = (peer.iter_slices(started_at..started_at))
                        .flat_map(|slice| iter_complete_ranges(slice.chunks()))
                        .flat_map(|range| {
                            differing_ranges
                                .iter()
                                .flat_map(move |it| it.intersect(range))
                        });
                    let wrong_range = complete_ranges.find(|range| {
                        (peer.iter_slices(interval.clone()))
                            .all(|slice| slice.range().overlaps(*range))
                    });
                    if let Some(range) = wrong_range {
                        let message = format!(
                            "peer {peer_id:?} is complete in {range:?}, where its store differs from the archive"
                        );
                        add_violation(Property::CatchUp, message);
                    }
                }
                Entry::ArchiveListed {
                    peer_id,
                    ref differing_ranges,
                } if !differing_ranges.is_empty() => {
                    let message = format!(
                        "a listing through peer {peer_id:?} differs from the archive in {differing_ranges:?}"
                    );
                    add_violation(Property::Listing, message);
                }
                Entry::Returning {
                    peer_id,
                    slot_index,
                    deleted_record_count,
                } => {
                    open_returns.insert(peer_id, report.returns.len());
                    report.returns.push(Return {
                        peer_id,
                        machine_index: run.peers[&truncate_peer_id(peer_id)].machine_index,
                        slot_index,
                        start_seconds: get_seconds(run.plan.get_load_start(), time),
                        seconds: None,
                        deleted_record_count,
                        fetched_record_count: 0,
                    });
                }
                Entry::CaughtUp {
                    peer_id,
                    fetched_record_count,
                    ..
                } => {
                    if let Some(index) = open_returns.remove(&peer_id) {
                        let item = &mut report.returns[index];
                        item.seconds =
                            Some(get_seconds(run.plan.get_load_start(), time) - item.start_seconds);
                        item.fetched_record_count = fetched_record_count;
                    }
                }
                _ => {}
            }
        }
        (report.returns).sort_by(|left, right| left.start_seconds.total_cmp(&right.start_seconds));
        report
    }

    pub fn print_text(&self) {
        if self.inspection_count == 0 {
            return;
        }
        let get_seconds = |item: &Return| item.seconds.unwrap_or(f64::INFINITY);
        println!(
            "Archive: {} inspections, {} reads; returns after a week: {}",
            self.inspection_count,
            self.read_count,
            Durations(self.returns.iter().map(get_seconds).collect())
        );
        let mut outliers = Vec::from_iter(&self.returns);
        outliers.sort_by(|left, right| get_seconds(right).total_cmp(&get_seconds(left)));
        for item in outliers.into_iter().take(PRINTED_OUTLIER_COUNT) {
            println!(
                "  {:.1} s for {} records from {:.0} s: see peer-{}.log of machine {}",
                get_seconds(item),
                item.fetched_record_count,
                item.start_seconds,
                item.slot_index,
                item.machine_index
            );
        }
    }
}
