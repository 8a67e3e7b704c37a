//! The part of the outbox that is about to be sent or in flight, and the requests that wait for it.
//!
//! The store's outbox is the source of truth. A record that leaves this queue unsaved returns
//! through its waiting request or the retry loop.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use lumen_core::IdPrefix;
use lumen_store::Replica;
use tokio::sync::oneshot;

use super::copies::Copies;
use super::grouping::OutgoingRecord;
use super::tally::Receipt;
use super::timing::{SLOW_SAVE_LATENCY, TARGET_SAVE_LATENCY};

const MIN_WINDOW_BYTES: usize = 32 << 10;
const INITIAL_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// New requests are refused while more than this many windows are queued. With
/// [`TARGET_SAVE_LATENCY`], that bounds the time to drain the queue.
const MAX_QUEUED_WINDOW_COUNT: usize = 4;
/// The limit instead, until a slow save shows that the window has reached the link's capacity.
const INITIAL_MAX_QUEUED_BYTES: usize = MAX_QUEUED_WINDOW_COUNT * MAX_WINDOW_BYTES;
/// The bounds on the number of retried records that are queued or in flight.
const MIN_RETRY_BUDGET: usize = 2;
const INITIAL_RETRY_BUDGET: usize = 16;
const MAX_RETRY_BUDGET: usize = 1 << 14;

/// A record and a number that is unique to one waiter.
pub(super) type WaiterKey = (IdPrefix, u64);

pub(super) struct WriteQueue {
    /// Sizes by ID.
    queued: BTreeMap<IdPrefix, usize>,
    queued_bytes: usize,
    max_queued_bytes: usize,
    in_flight: BTreeMap<IdPrefix, usize>,
    in_flight_bytes: usize,
    /// No page is taken while this many bytes are in flight. It adapts to the link, so that
    /// attempts end within their timeout on a slow one.
    window_bytes: usize,
    /// The queued or in-flight records that are not on their first submission.
    retried_ids: BTreeSet<IdPrefix>,
    /// Bounds `retried_ids`. It halves after a failed or slow attempt and doubles per round trip of saves, so
    /// that the outboxes of all authors together do not saturate the network after a partition.
    retry_budget: usize,
    /// Pages proceed around the ring from here, so each spans few holders and no record starves.
    cursor: IdPrefix,
    waiters: BTreeMap<WaiterKey, oneshot::Sender<Vec<Replica>>>,
    next_waiter_number: u64,
    pub copies: Copies,
}

impl Default for WriteQueue {
    fn default() -> Self {
        Self {
            queued: BTreeMap::new(),
            queued_bytes: 0,
            max_queued_bytes: INITIAL_MAX_QUEUED_BYTES,
            in_flight: BTreeMap::new(),
            in_flight_bytes: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            retried_ids: BTreeSet::new(),
            retry_budget: INITIAL_RETRY_BUDGET,
            cursor: IdPrefix([0; 16]),
            waiters: BTreeMap::new(),
            next_waiter_number: 0,
            copies: Copies::default(),
        }
    }
}

fn get_waiter_keys(id: IdPrefix) -> RangeInclusive<WaiterKey> {
    (id, 0)..=(id, u64::MAX)
}

impl WriteQueue {
    pub fn is_overloaded(&self) -> bool {
        self.queued_bytes > self.max_queued_bytes
    }

    /// The number of records that are queued or in flight.
    pub fn get_record_count(&self) -> usize {
        self.queued.len() + self.in_flight.len()
    }

    /// Whether the record is queued or in flight after an earlier submission.
    pub fn is_retried(&self, id: &IdPrefix) -> bool {
        self.retried_ids.contains(id)
    }

    /// An upper estimate of how long a new request waits on the uplink behind those in flight.
    pub fn estimate_queuing_delay(&self) -> Duration {
        SLOW_SAVE_LATENCY.mul_f64(self.in_flight_bytes as f64 / self.window_bytes as f64)
    }

    /// Whether retries may be added. They leave half of the window to new writes.
    pub fn has_capacity_for_retries(&self) -> bool {
        self.queued_bytes + self.in_flight_bytes < self.window_bytes / 2
            && self.retried_ids.len() < self.retry_budget
    }

    /// Does nothing if the record is already queued, in flight or parked, or the retry budget is used up.
    pub fn enqueue_retry(&mut self, record: OutgoingRecord) {
        if self.retried_ids.len() < self.retry_budget
            && !self.queued.contains_key(&record.id)
            && !self.in_flight.contains_key(&record.id)
            && !self.copies.is_parked(&record.id)
        {
            self.retried_ids.insert(record.id);
            self.enqueue_record(record);
        }
    }

    /// Adapts the retry budget after an attempt that took `latency`. A quick failure also halves it,
    /// so that holders with room for a few records do not get the whole outbox.
    pub fn adjust_retry_budget(
        &mut self,
        (saved_count, unsaved_count): (usize, usize),
        latency: Duration,
        is_saturated: bool,
    ) {
        if unsaved_count > saved_count || latency > TARGET_SAVE_LATENCY && is_saturated {
            self.retry_budget = (self.retry_budget / 2).max(MIN_RETRY_BUDGET);
        } else if !is_saturated {
            // An unused budget does not grow beyond the initial one.
            let max_budget = (2 * (self.retried_ids.len() + saved_count)).clamp(
                INITIAL_RETRY_BUDGET.max(self.retry_budget),
                MAX_RETRY_BUDGET,
            );
            self.retry_budget = (self.retry_budget + saved_count).min(max_budget);
        }
    }

    /// Does nothing if the record is already queued or in flight.
    pub fn enqueue_record(&mut self, record: OutgoingRecord) {
        if !self.in_flight.contains_key(&record.id) {
            self.copies.unpark_record(&record.id);
            self.queued.entry(record.id).or_insert_with(|| {
                self.queued_bytes += record.byte_count;
                record.byte_count
            });
        }
    }

    /// Marks up to half a window of records as in flight and returns them in ID order.
    pub fn take_page(&mut self) -> Vec<OutgoingRecord> {
        let mut page = Vec::new();
        if self.in_flight_bytes >= self.window_bytes {
            return page;
        }
        let max_in_flight_bytes = self.in_flight_bytes + self.window_bytes / 2;
        while self.in_flight_bytes < max_in_flight_bytes
            && let Some((&id, &byte_count)) = self
                .queued
                .range(self.cursor..)
                .next()
                .or(self.queued.first_key_value())
        {
            self.cursor = id;
            self.queued.remove(&id);
            self.queued_bytes -= byte_count;
            self.in_flight.insert(id, byte_count);
            self.in_flight_bytes += byte_count;
            page.push(OutgoingRecord { id, byte_count });
        }
        page.sort();
        page
    }

    pub fn is_in_flight(&self, id: &IdPrefix) -> bool {
        self.in_flight.contains_key(id)
    }

    /// Marks a record as no longer in flight.
    pub fn release_record(&mut self, id: &IdPrefix) {
        self.in_flight_bytes -= self.in_flight.remove(id).unwrap_or(0);
        self.retried_ids.remove(id);
    }

    /// Adapts the window after `byte_count` bytes took `latency` to be saved or to fail.
    pub fn adjust_window(&mut self, byte_count: usize, latency: Duration, is_saved: bool) {
        if latency > SLOW_SAVE_LATENCY {
            self.window_bytes = self
                .window_bytes
                .saturating_sub(byte_count / 2)
                .max(MIN_WINDOW_BYTES);
        } else if is_saved && latency < TARGET_SAVE_LATENCY {
            self.window_bytes = (self.window_bytes + byte_count).min(MAX_WINDOW_BYTES);
        }
        let max_queued_bytes = MAX_QUEUED_WINDOW_COUNT * self.window_bytes;
        let is_window_measured =
            latency >= TARGET_SAVE_LATENCY && self.queued_bytes > self.window_bytes;
        if is_window_measured || max_queued_bytes > self.max_queued_bytes {
            self.max_queued_bytes = max_queued_bytes;
        }
    }

    /// The receiver gets the record's replicas once it is saved.
    pub fn add_waiter(&mut self, id: IdPrefix) -> (WaiterKey, oneshot::Receiver<Vec<Replica>>) {
        let key = (id, self.next_waiter_number);
        self.next_waiter_number += 1;
        let (sender, receiver) = oneshot::channel();
        self.waiters.insert(key, sender);
        (key, receiver)
    }

    pub fn has_waiter(&self, key: &WaiterKey) -> bool {
        self.waiters.contains_key(key)
    }

    pub fn is_awaited(&self, id: &IdPrefix) -> bool {
        self.waiters.range(get_waiter_keys(*id)).next().is_some()
    }

    /// The records that have a waiter, in ID order.
    pub fn list_awaited_ids(&self) -> Vec<IdPrefix> {
        let mut ids = Vec::from_iter(self.waiters.keys().map(|(id, _)| *id));
        ids.dedup();
        ids
    }

    pub fn remove_waiter(&mut self, key: &WaiterKey) {
        self.waiters.remove(key);
    }

    /// Reports a durable receipt to its waiters, and releases its records.
    pub fn complete_records(&mut self, (ids, replicas): &Receipt) {
        for &id in ids {
            self.release_record(&id);
            self.copies.remove_record(&id);
            for (_, waiter) in self.waiters.extract_if(get_waiter_keys(id), |_, _| true) {
                let _ = waiter.send(replicas.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enqueue_records(queue: &mut WriteQueue, numbers: impl IntoIterator<Item = u8>) {
        for number in numbers {
            queue.enqueue_record(OutgoingRecord {
                id: IdPrefix([number; 16]),
                byte_count: INITIAL_WINDOW_BYTES / 4,
            });
        }
    }

    fn take_numbers(queue: &mut WriteQueue) -> Vec<u8> {
        queue
            .take_page()
            .iter()
            .map(|record| record.id.0[0])
            .collect()
    }

    #[test]
    fn pages_proceed_around_the_ring_within_the_window() {
        let mut queue = WriteQueue::default();
        enqueue_records(&mut queue, 3..8);
        assert_eq!(take_numbers(&mut queue), [3, 4]);
        enqueue_records(&mut queue, 1..6);
        assert_eq!(take_numbers(&mut queue), [5, 6]);
        assert!(queue.take_page().is_empty());
        queue.release_record(&IdPrefix([3; 16]));
        assert_eq!(take_numbers(&mut queue), [1, 7]);
        assert_eq!(queue.queued.len(), 1);
    }

    #[test]
    fn retry_budget_shrinks_after_failures_and_grows_with_saves() {
        let mut queue = WriteQueue::default();
        let count_admitted_retries = |queue: &mut WriteQueue| {
            for id in (0..100).map(|number| IdPrefix([number; 16])) {
                queue.enqueue_retry(OutgoingRecord { id, byte_count: 1 });
            }
            queue.get_record_count()
        };
        for _ in 0..10 {
            queue.adjust_retry_budget((0, 1), Duration::ZERO, false);
        }
        assert_eq!(count_admitted_retries(&mut queue), MIN_RETRY_BUDGET);
        queue.adjust_retry_budget((2, 0), Duration::ZERO, true);
        assert_eq!(count_admitted_retries(&mut queue), MIN_RETRY_BUDGET);
        queue.adjust_retry_budget((2, 0), Duration::ZERO, false);
        assert_eq!(count_admitted_retries(&mut queue), MIN_RETRY_BUDGET + 2);
    }

    #[test]
    fn slow_saves_lower_the_overload_threshold() {
        let mut queue = WriteQueue::default();
        enqueue_records(&mut queue, 0..20);
        assert!(!queue.is_overloaded());
        queue.adjust_window(INITIAL_WINDOW_BYTES, 3 * TARGET_SAVE_LATENCY, true);
        assert!(queue.is_overloaded());
        queue.adjust_window(INITIAL_WINDOW_BYTES, Duration::ZERO, true);
        assert!(!queue.is_overloaded());
    }
}
