//! Counts of the failed requests in a load test's history that the checker may allow.

use std::collections::BTreeMap;

use lumen_core::RecordId;

use crate::START_TIME;
use crate::checker::{Event, Observation, ReadOutcome, WriteOutcome};

/// Distinguishes one stalled author from a failure of the whole network.
pub(super) fn print_unsaved_writes(history: &[Event]) {
    for expected in [WriteOutcome::Pending, WriteOutcome::Failed] {
        let mut counts = BTreeMap::new();
        for event in history {
            if let Observation::Write {
                peer_id, outcome, ..
            } = &event.observation
                && *outcome == expected
            {
                *counts.entry(peer_id).or_insert(0_u64) += 1;
            }
        }
        println!(
            "# {expected:?} writes: {} at {} authors, at most {} at one",
            counts.values().sum::<u64>(),
            counts.len(),
            counts.values().max().unwrap_or(&0)
        );
    }
}

/// The checker allows `not_found` for 10 minutes after a save, which is longer than most runs.
pub(super) fn print_missed_reads(history: &[Event]) {
    let (mut save_times, mut miss_times) = (BTreeMap::new(), Vec::new());
    for Event { time, observation } in history {
        match observation {
            Observation::Write {
                record,
                outcome: WriteOutcome::Saved(_),
                ..
            } => {
                save_times.insert(RecordId::from_record_bytes(record), time);
            }
            Observation::Read {
                id,
                started_at,
                outcome: ReadOutcome::NotFound,
                ..
            } if save_times
                .get(id)
                .is_some_and(|saved_at| *saved_at <= started_at) =>
            {
                miss_times.push(time.saturating_duration_since(START_TIME));
            }
            _ => {}
        }
    }
    print!("# not_found for saved records: {}", miss_times.len());
    match miss_times.first().zip(miss_times.last()) {
        Some((first, last)) => println!(", from {first:.0?} to {last:.0?}"),
        None => println!(),
    }
}
