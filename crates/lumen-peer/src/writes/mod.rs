//! Writes: the outbox, the votes and replicas that save a record, and push.
//!
//! At the author, a record passes through `submission`, `queue`, `dispatch`, `grouping` and `attempt`.
//! `fan_out` sends it to the voters, where `replica` stores it and signs an acknowledgement, which `tally`
//! counts. The other holders get it by `pushes`. The author runs the fan-out itself, or has one holder
//! run it (`coordinated` and `coordinator`). A record that lacks only its quorum stays in `copies` until
//! `quorum_polling` finds one. One that lacks its copies for long goes to `stalled_records`.

mod allowances;
mod attempt;
mod client;
mod coordinated;
mod coordinator;
mod copies;
mod copy_deadlines;
mod dispatch;
mod eligibility;
mod fan_out;
mod fan_out_requests;
mod grouping;
mod late_holders;
mod losses;
pub mod message;
mod obstacles;
mod push_buffer;
mod pushes;
mod queue;
mod quorum_polling;
mod recent_records;
mod refetch;
mod replica;
mod restoration;
mod sender;
mod signing_clock;
mod slow_receivers;
mod stalled_records;
mod submission;
mod tally;
mod tasks;
mod timing;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{IdPrefix, Problem, RecordError, RecordId, Timestamp};
use lumen_store::{Replica, StoreError};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use self::allowances::Allowances;
pub(crate) use self::allowances::get_allowance_bytes;
use self::late_holders::LateHolders;
pub(crate) use self::losses::get_write_result;
use self::obstacles::{Obstacles, describe_missing_quorum};
use self::push_buffer::{PushBuffer, PushQueues};
use self::queue::WriteQueue;
pub(crate) use self::refetch::run_refetch_loop;
pub(crate) use self::replica::handle_stream;
pub use self::restoration::RestoreError;
pub(crate) use self::restoration::restore_retractions;
use self::signing_clock::SigningClock;
pub(crate) use self::submission::{write_payload, write_records};
pub(crate) use self::tasks::start_tasks;
use crate::byte_budget::ByteBudget;
use crate::ingest::Ingest;
use crate::placement::REPLICA_COUNT;
use crate::repair::Repair;
use crate::services::Services;
use crate::slice::SliceManager;

/// The memory of all client requests in progress; further ones are refused as overloaded.
const MAX_SUBMITTED_BYTES: usize = 128 << 20;
/// The most attempts that wait for a quorum at once.
const MAX_ATTEMPT_COUNT: usize = 512;
const WITHDRAWN_STATUS: PeerWriteStatus = PeerWriteStatus::Refused(RecordError::Withdrawn);

/// The state of one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerWriteStatus {
    /// On disk here, at a quorum of its voters, and at holders on 3 other machines.
    Saved,
    /// On disk here, and retried until saved.
    Pending,
    /// Destroyed on disk here, and absent from the network. It is never the result of a submission.
    Lost,
    /// Invalid, and not stored.
    Refused(RecordError),
}

/// The result of writing one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerWriteResult {
    /// The hash of the submitted bytes, also for a refused record.
    pub id: RecordId,
    /// Differs from `id` only if the peer has stored the unmatched form of a retraction.
    pub stored_id: RecordId,
    /// Whether the record is saved.
    pub status: PeerWriteStatus,
    /// Peers on other, distinct machines that have acknowledged the record: 3 if it is saved, and up
    /// to 3 if it is pending. A pending record with 3 lacks only its quorum.
    pub replicas: Vec<Replica>,
}

impl PeerWriteResult {
    fn new(id: RecordId, status: PeerWriteStatus) -> Self {
        Self {
            id,
            stored_id: id,
            status,
            replicas: Vec::new(),
        }
    }

    fn set_saved(&mut self, replicas: Vec<Replica>) {
        self.status = PeerWriteStatus::Saved;
        self.replicas = replicas;
    }
}

/// How long a request waits for its records to be saved.
#[derive(Clone, Copy, Debug)]
pub struct WriteTimeout {
    /// The limit in any case.
    pub total: Duration,
    /// The limit once every unsaved record is on 4 machines and has failed to get its quorum.
    pub without_quorum: Duration,
}

impl From<Duration> for WriteTimeout {
    fn from(total: Duration) -> Self {
        Self {
            total,
            without_quorum: total,
        }
    }
}

/// A whole request failed.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// The request was refused and nothing was stored.
    #[error("too many writes are in progress; retry later")]
    Overloaded {
        /// When a retry may be admitted.
        retry_after: Duration,
    },
    /// The request was refused and nothing was stored, because `leave` has finished.
    #[error("the peer has left the network and stores no further record")]
    PeerLeft,
    /// The state of an earlier write depends on a read that has failed.
    #[error(
        "damage on disk may have destroyed this write, and the network cannot be searched for it now; \
        retry later, or submit the record again"
    )]
    StatusUnavailable,
    /// The own store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The state of the write path, as author and as holder.
pub(crate) struct Writes {
    pub services: Arc<Services>,
    slice: Arc<SliceManager>,
    ingest: Arc<Ingest>,
    repair: Arc<Repair>,
    /// One permit per byte of client requests.
    submission_permits: Semaphore,
    attempt_permits: Semaphore,
    last_attempt_time: Mutex<Option<tokio::time::Instant>>,
    late_holders: Mutex<LateHolders>,
    obstacles: Mutex<Obstacles>,
    signing_clock: Mutex<SigningClock>,
    queue: Mutex<WriteQueue>,
    queue_changed: Notify,
    recent_records: recent_records::RecentRecords,
    /// Signals that the outbox may hold records that are neither queued nor in flight.
    retry_needed: Notify,
    copy_deadlines: copy_deadlines::CopyDeadlines,
    push_queues: PushQueues,
    push_buffer: PushBuffer,
    allowances: Mutex<Allowances>,
    slow_receivers: Mutex<slow_receivers::SlowReceivers>,
    /// Uncompressed records from other peers, until they are stored.
    incoming_budget: ByteBudget<{ 24 << 20 }, { 64 << 20 }>,
    /// The records that this peer coordinates or pushes, until their requests end.
    forwarding_budget: ByteBudget<{ 4 << 20 }, { 64 << 20 }>,
}

impl Writes {
    pub fn new(
        services: Arc<Services>,
        slice: Arc<SliceManager>,
        ingest: Arc<Ingest>,
        repair: Arc<Repair>,
    ) -> Self {
        Self {
            services,
            slice,
            ingest,
            repair,
            submission_permits: Semaphore::new(MAX_SUBMITTED_BYTES),
            attempt_permits: Semaphore::new(MAX_ATTEMPT_COUNT),
            last_attempt_time: Mutex::default(),
            late_holders: Mutex::default(),
            obstacles: Mutex::default(),
            signing_clock: Mutex::default(),
            queue: Mutex::default(),
            queue_changed: Notify::new(),
            recent_records: Default::default(),
            retry_needed: Notify::new(),
            copy_deadlines: Default::default(),
            push_queues: PushQueues::default(),
            push_buffer: PushBuffer::default(),
            allowances: Mutex::default(),
            slow_receivers: Mutex::default(),
            incoming_budget: ByteBudget::default(),
            forwarding_budget: ByteBudget::default(),
        }
    }

    /// Why own records stay pending, unless the cause is a pause or a lack of neighbors.
    pub fn find_problems(&self) -> Vec<Problem> {
        let neighborhood = self.services.membership.get_neighborhood();
        let mut machine_ids =
            BTreeSet::from_iter(neighborhood.neighbors.iter().map(|peer| &peer.machine_id));
        machine_ids.remove(&self.services.config.machine_id);
        if self.services.network.is_paused() || machine_ids.len() < REPLICA_COUNT {
            return Vec::new();
        }
        let network_time = self.services.membership.get_network_time();
        let mut problems =
            (self.obstacles.lock()).find_problems(&self.services.store, network_time);
        let copies = &self.queue.lock().copies;
        if copies.is_quorum_missing() {
            problems.push(describe_missing_quorum(copies.count_replicated_records()));
        }
        problems
    }

    /// The pending writes that are known to be on [`REPLICA_COUNT`] other machines.
    pub fn count_replicated_writes(&self) -> u64 {
        self.queue.lock().copies.count_replicated_records() as u64
    }

    /// Lists the known replicas in those of `results` that are pending.
    fn add_pending_replicas<'a>(&self, results: impl IntoIterator<Item = &'a mut PeerWriteResult>) {
        let copies = &self.queue.lock().copies;
        for result in results {
            if result.status == PeerWriteStatus::Pending {
                result.replicas = copies.get_replicas(&result.stored_id.prefix()).to_vec();
            }
        }
    }

    /// Whether another peer has acknowledged the own record `id` before.
    fn has_copies(&self, id: &IdPrefix) -> bool {
        self.services.store.was_write_saved(id)
            || !self.queue.lock().copies.get_replicas(id).is_empty()
    }

    fn lacks_only_quorum(&self, id: &IdPrefix) -> bool {
        self.queue.lock().copies.lacks_only_quorum(id)
    }

    /// Whether short writes are frequent enough to trade their latency for packets and fsyncs.
    fn is_busy(&self) -> bool {
        self.ingest.arrivals.has_frequent_short_writes()
    }

    /// Network time, which differs for each call.
    pub fn allocate_timestamp(&self) -> Timestamp {
        let mut clock = self.signing_clock.lock();
        clock.allocate_timestamp(self.services.membership.get_network_time())
    }

    fn update_queue(&self, update: impl FnOnce(&mut WriteQueue)) {
        update(&mut self.queue.lock());
        self.queue_changed.notify_waiters();
    }

    /// Calls `poll` now and after each change of the queue, until it returns a value.
    async fn wait_for_queue<T>(&self, mut poll: impl FnMut(&mut WriteQueue) -> Option<T>) -> T {
        loop {
            let changed = self.queue_changed.notified();
            if let Some(value) = poll(&mut self.queue.lock()) {
                return value;
            }
            changed.await;
        }
    }
}
