//! Why own records stay pending, for the status.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{IdPrefix, MAX_FUTURE_OFFSET, Problem, Timestamp};
use lumen_store::Store;
use tokio::time::Instant;

use super::timing::ATTEMPT_TIMEOUT;
use crate::placement::REPLICA_COUNT;

/// Why the latest try did not save a record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Obstacle {
    /// Too few holders have room.
    FullHolders,
    /// The look-up failed, or too few holders are online and responding.
    UnavailableHolders,
}

#[derive(Default)]
pub(super) struct Obstacles {
    /// One record for each obstacle, with the time of its first failure. The obstacle is current
    /// while that record is pending.
    examples: BTreeMap<Obstacle, (IdPrefix, Instant)>,
    /// The latest timestamp of a pending record that holders would refuse.
    future_timestamp: Option<Timestamp>,
}

impl Obstacles {
    /// `obstacle` applies to `ids`, which are not empty, and replaces their earlier one. It is `None`
    /// if they are replicated.
    pub fn set_obstacle(&mut self, store: &Store, obstacle: Option<Obstacle>, ids: &[IdPrefix]) {
        let mut failed_at = Instant::now();
        self.examples.retain(|_, (example_id, time)| {
            let is_retried = ids.contains(example_id);
            if is_retried {
                failed_at = failed_at.min(*time);
            }
            !is_retried && store.is_write_pending(example_id)
        });
        if let Some(obstacle) = obstacle {
            self.examples.entry(obstacle).or_insert((ids[0], failed_at));
        }
    }

    pub fn add_future_timestamp(&mut self, timestamp: Timestamp) {
        self.future_timestamp = self.future_timestamp.max(Some(timestamp));
    }

    pub fn find_problems(&self, store: &Store, network_time: Timestamp) -> Vec<Problem> {
        // Holders are often unavailable for a moment, but they announce that they are full.
        let current = self.examples.iter().filter(|(obstacle, (id, time))| {
            (**obstacle == Obstacle::FullHolders || time.elapsed() > ATTEMPT_TIMEOUT)
                && store.is_write_pending(id)
        });
        let future = (self.future_timestamp)
            .and_then(|timestamp| describe_future_writes(timestamp, network_time));
        (current.map(|(obstacle, _)| describe_obstacle(*obstacle)))
            .chain(future)
            .collect()
    }
}

fn describe_obstacle(obstacle: Obstacle) -> Problem {
    match obstacle {
        Obstacle::FullHolders => Problem::new(
            "holders_full",
            format!(
                "Writes stay pending because fewer than {REPLICA_COUNT} other machines have \
                room for them. They are saved once members raise `--disk-quota` or more machines join."
            ),
        ),
        Obstacle::UnavailableHolders => Problem::new(
            "holders_unavailable",
            format!(
                "Writes stay pending because fewer than {REPLICA_COUNT} other machines \
                acknowledge them. The peer keeps trying; `lumen coverage` shows where holders are lacking."
            ),
        ),
    }
}

pub(super) fn describe_missing_quorum(record_count: usize) -> Problem {
    let machine_count = REPLICA_COUNT + 1;
    let message = format!(
        "Writes stay pending because too few of their voters acknowledge them. {record_count} of \
        them are on {machine_count} machines, and are saved without a further command once most \
        voters are reachable. `lumen coverage` shows the ranges without a quorum."
    );
    Problem::new("writes_await_quorum", message)
}

fn describe_future_writes(timestamp: Timestamp, network_time: Timestamp) -> Option<Problem> {
    let acceptance_time = timestamp.saturating_sub(MAX_FUTURE_OFFSET);
    let end = acceptance_time.saturating_add(Duration::from_secs(1));
    let end = jiff::Timestamp::from_microsecond(end.0).unwrap_or(jiff::Timestamp::MAX);
    (acceptance_time > network_time).then(|| {
        let message = format!(
            "Writes that were accepted while the clock was ahead have timestamps in the future, which \
            other peers refuse. They stay pending until {end:.0} at the latest, and are then saved."
        );
        Problem::new("future_writes", message)
    })
}
