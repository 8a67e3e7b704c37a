//! Counts of the failed requests in a load test's history that the checker may allow.

use std::collections::BTreeMap;
use std::mem::discriminant;

use crate::checker::{Event, Observation, WriteOutcome};

/// Distinguishes one stalled author from a failure of the whole network.
pub(super) fn print_unsaved_writes(history: &[Event]) {
    for (name, expected) in [
        ("Pending", WriteOutcome::Pending(Vec::new())),
        ("Failed", WriteOutcome::Failed),
    ] {
        let mut counts = BTreeMap::new();
        for event in history {
            if let Observation::Write {
                peer_id, outcome, ..
            } = &event.observation
                && discriminant(outcome) == discriminant(&expected)
            {
                *counts.entry(peer_id).or_insert(0_u64) += 1;
            }
        }
        println!(
            "# {name} writes: {} at {} authors, at most {} at one",
            counts.values().sum::<u64>(),
            counts.len(),
            counts.values().max().unwrap_or(&0)
        );
    }
}
