//! When the records that lack their copies go to any peers that respond.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::IdPrefix;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::grouping::{MAX_GROUP_BYTES, OutgoingRecord};
use super::message::MAX_SMALL_BODY_BYTES;

/// The ages at which a record is copied. The last leaves a saturated round trip until 30 s.
const COPY_AGES: [Duration; 3] = [
    Duration::from_secs(11),
    Duration::from_secs(17),
    Duration::from_secs(23),
];
/// The copies of a larger request would add much to an overload.
const MAX_REQUEST_BYTES: usize = 8 * MAX_GROUP_BYTES;

struct RecentRequest {
    started_at: Instant,
    /// The elements of [`COPY_AGES`] that have not passed. It is not empty.
    ages: &'static [Duration],
    is_small: bool,
    records: Vec<OutgoingRecord>,
}

/// The recent requests whose records may lack their copies.
#[derive(Default)]
pub(super) struct CopyDeadlines(Mutex<Vec<RecentRequest>>);

impl CopyDeadlines {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let get_deadline = |request: &RecentRequest| request.started_at + request.ages[0];
        self.0.lock().iter().map(get_deadline).min()
    }

    pub fn add_request(&self, started_at: Instant, records: Vec<OutgoingRecord>) {
        let byte_count: usize = records.iter().map(|record| record.byte_count).sum();
        if byte_count <= MAX_REQUEST_BYTES {
            self.0.lock().push(RecentRequest {
                started_at,
                ages: &COPY_AGES,
                is_small: byte_count <= MAX_SMALL_BODY_BYTES,
                records,
            });
        }
    }

    /// Removes the deadlines that have passed, and returns those of their records that satisfy `is_kept`.
    /// A large request has any only if `is_overloaded`, because otherwise it waits for the own uplink.
    pub(super) fn take_due_records(
        &self,
        is_overloaded: bool,
        is_kept: impl Fn(&IdPrefix) -> bool,
    ) -> Vec<OutgoingRecord> {
        let (mut due_records, now) = (BTreeSet::new(), Instant::now());
        self.0.lock().retain_mut(|request| {
            let passed_count =
                (request.ages).partition_point(|age| request.started_at + *age <= now);
            if passed_count > 0 {
                request.ages = &request.ages[passed_count..];
                request.records.retain(|record| is_kept(&record.id));
                if request.is_small || is_overloaded {
                    due_records.extend(&request.records);
                }
            }
            !request.ages.is_empty() && !request.records.is_empty()
        });
        Vec::from_iter(due_records)
    }

    /// The records of the small requests.
    pub(super) fn list_ids(&self) -> BTreeSet<IdPrefix> {
        let requests = self.0.lock();
        let small_requests = requests.iter().filter(|request| request.is_small);
        (small_requests.flat_map(|request| &request.records))
            .map(|record| record.id)
            .collect()
    }
}
