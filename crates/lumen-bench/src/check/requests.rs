//! The outcomes and latencies of client requests, and the peers' use of resources.

use std::collections::BTreeMap;
use std::ops::Range;

use lumen_core::Timestamp;
use serde::{Serialize, Serializer};
use serde_json::json;

use super::run::Run;
use crate::history::{Entry, ReadResponse, SyncUsage, Usage, WriteResponse};
use crate::statistics::compute_quantile;

/// Durations in seconds. They serialize as quantiles and a histogram, whose keys are the buckets'
/// upper bounds in milliseconds.
#[derive(Default)]
pub(super) struct Durations(pub Vec<f64>);

impl Durations {
    pub fn add_interval(&mut self, interval: Range<Timestamp>) {
        self.0.push(
            interval
                .end
                .saturating_duration_since(interval.start)
                .as_secs_f64(),
        );
    }

    pub fn compute_quantile(&self, fraction: f64) -> f64 {
        compute_quantile(self.0.iter().copied(), fraction)
    }

    pub fn count_values(&self) -> usize {
        self.0.len()
    }
}

impl std::fmt::Display for Durations {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| self.compute_quantile(fraction));
        write!(
            formatter,
            "{} (p50 {p50:.3} s, p99 {p99:.3} s, max {max:.3} s)",
            self.0.len()
        )
    }
}

impl Serialize for Durations {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut histogram = BTreeMap::<u64, u64>::new();
        for seconds in &self.0 {
            *histogram
                .entry(((seconds * 1e3).ceil() as u64).next_power_of_two())
                .or_default() += 1;
        }
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| self.compute_quantile(fraction));
        json!({"count": self.0.len(), "p50": p50, "p99": p99, "max": max, "histogram_ms": histogram})
            .serialize(serializer)
    }
}

/// The requests that started, and the resources that were used, in a part of a run.
#[derive(Default, Serialize)]
pub(super) struct Activity {
    /// From the planned submission time to the response, for writes saved within their timeout.
    pub saved_writes: Durations,
    pub pending_write_count: usize,
    pub overloaded_write_count: usize,
    /// Writes without a response, as when their peer was killed.
    pub failed_write_count: usize,
    /// Pending or failed writes that a later query reported as saved.
    pub later_saved_write_count: usize,
    pub refused_write_count: usize,
    pub found_reads: Durations,
    pub not_found_reads: Durations,
    pub unavailable_read_count: usize,
    /// Reads of a record that was saved before they started, and those of them that missed it.
    pub saved_record_read_count: usize,
    pub saved_record_not_found_count: usize,
    pub saved_record_unavailable_count: usize,
    pub usage: Usage,
    pub sync_usage: SyncUsage,
}

/// The start of the entry's request, or else the entry's time.
pub(super) fn get_start_time(run: &Run, time: Timestamp, entry: &Entry) -> Timestamp {
    match *entry {
        Entry::Write { record_index, .. } => run.plan.get_submission_time(record_index),
        Entry::Read { latency_us, .. } | Entry::ArchiveRead { latency_us, .. } => {
            Timestamp(time.0 - i64::from(latency_us))
        }
        _ => time,
    }
}

impl Activity {
    pub fn add_entry(&mut self, run: &Run, time: Timestamp, entry: &Entry) {
        let start = get_start_time(run, time, entry);
        match entry {
            Entry::Write {
                is_query: true,
                response,
                ..
            } => {
                self.later_saved_write_count +=
                    usize::from(matches!(response, WriteResponse::Saved(_)));
            }
            Entry::Write { response, .. } => match response {
                WriteResponse::Saved(_) => self.saved_writes.add_interval(start..time),
                WriteResponse::Pending(_) => self.pending_write_count += 1,
                WriteResponse::Refused(_) => self.refused_write_count += 1,
                WriteResponse::Overloaded => self.overloaded_write_count += 1,
                WriteResponse::Failed => self.failed_write_count += 1,
            },
            Entry::Read {
                record_index,
                response,
                ..
            } => {
                let rank = run.table.ranks.get(*record_index as usize);
                let save_time = rank.map_or(Timestamp::MAX, |rank| run.save_times[*rank as usize]);
                self.add_read(start..time, response, save_time);
            }
            Entry::ArchiveRead { response, .. } => {
                self.add_read(start..time, response, Timestamp::MIN)
            }
            Entry::SyncUsage(usage) => {
                self.sync_usage = self
                    .sync_usage
                    .combine_counters(*usage, u64::saturating_add);
            }
            Entry::Usage(usage) => self.usage.add_usage(*usage),
            _ => {}
        }
    }

    fn add_read(
        &mut self,
        interval: Range<Timestamp>,
        response: &ReadResponse,
        save_time: Timestamp,
    ) {
        if save_time < interval.start {
            self.saved_record_read_count += 1;
            self.saved_record_not_found_count += usize::from(*response == ReadResponse::NotFound);
            self.saved_record_unavailable_count +=
                usize::from(*response == ReadResponse::Unavailable);
        }
        match response {
            ReadResponse::NotFound => self.not_found_reads.add_interval(interval),
            ReadResponse::Unavailable => self.unavailable_read_count += 1,
            _ => self.found_reads.add_interval(interval),
        }
    }

    pub fn count_unsaved_writes(&self) -> usize {
        self.pending_write_count + self.overloaded_write_count + self.failed_write_count
    }
}
