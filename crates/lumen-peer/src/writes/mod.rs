//! Writes: the outbox, replication to 3 other machines, and push.
//!
//! At the author, a record passes through `submission`, `queue`, `dispatch`, `grouping`
//! and `attempt`, which sends it to all holders (`direct`), to one (`coordinated`) or to one after
//! another (`sequential`). There `replica` stores it, passes it to `forwarding`, and returns the signed
//! acknowledgements, which `tally` counts.

mod allowances;
mod attempt;
mod client;
mod collection;
mod coordinated;
mod direct;
mod dispatch;
mod eligibility;
mod forwarding;
mod forwarding_plan;
mod grouping;
mod late_coordinators;
mod losses;
pub mod message;
mod obstacles;
mod push_buffer;
mod queue;
mod refetch;
mod replica;
mod resubmission;
mod sequential;
mod signing_clock;
mod slow_receivers;
mod submission;
mod tally;
mod timing;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Problem, RecordError, RecordId, Timestamp};
use lumen_store::{Replica, StoreError};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use self::allowances::Allowances;
pub(crate) use self::allowances::get_allowance_bytes;
use self::late_coordinators::LateCoordinators;
pub(crate) use self::losses::{describe_lost_writes, get_write_result};
use self::obstacles::Obstacles;
use self::push_buffer::PushBuffer;
use self::queue::SendQueue;
pub(crate) use self::refetch::run_refetch_loop;
pub(crate) use self::replica::handle_stream;
use self::signing_clock::SigningClock;
pub(crate) use self::submission::{write_payload, write_records};
use crate::byte_budget::ByteBudget;
use crate::ingest::Ingest;
use crate::reads::read_back::ScanPermits;
use crate::repair::Repair;
use crate::services::{Services, deref_to_services};
use crate::slice::SliceManager;

/// The machines, other than the author's, that must acknowledge a record before it is saved.
pub(crate) const QUORUM_MACHINE_COUNT: usize = 3;
/// The machines, other than the author's, that are asked to acknowledge a record.
const TARGET_MACHINE_COUNT: usize = 5;
/// The memory of all client requests in progress; further ones are refused as overloaded.
const MAX_SUBMITTED_BYTES: usize = 128 << 20;
/// The most attempts that wait for a quorum at once.
const MAX_ATTEMPT_COUNT: usize = 512;

/// The state of one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteStatus {
    /// On disk here and at holders on 3 other machines.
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
pub struct WriteResult {
    /// The hash of the submitted bytes, also for a refused record.
    pub id: RecordId,
    /// Whether the record is saved.
    pub status: WriteStatus,
    /// The 3 other peers whose acknowledgements saved the record; empty until then.
    pub replicas: Vec<Replica>,
}

impl WriteResult {
    fn new(id: RecordId, status: WriteStatus) -> Self {
        Self {
            id,
            status,
            replicas: Vec::new(),
        }
    }

    fn set_saved(&mut self, replicas: Vec<Replica>) {
        self.status = WriteStatus::Saved;
        self.replicas = replicas;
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
    services: Arc<Services>,
    slice: Arc<SliceManager>,
    ingest: Arc<Ingest>,
    repair: Arc<Repair>,
    /// One permit per byte of client requests.
    submission_permits: Semaphore,
    attempt_permits: Semaphore,
    scan_permits: ScanPermits,
    late_coordinators: Mutex<LateCoordinators>,
    obstacles: Mutex<Obstacles>,
    signing_clock: Mutex<SigningClock>,
    queue: Mutex<SendQueue>,
    queue_changed: Notify,
    /// Signals that the outbox may hold records that are neither queued nor in flight.
    retry_needed: Notify,
    push_buffer: PushBuffer,
    allowances: Mutex<Allowances>,
    slow_receivers: Mutex<slow_receivers::SlowReceivers>,
    /// Uncompressed records from other peers, until they are stored.
    incoming_budget: ByteBudget<{ 24 << 20 }, { 64 << 20 }>,
    /// Compressed records for other holders, until they are acknowledged.
    forwarding_budget: ByteBudget<{ 4 << 20 }, { 64 << 20 }>,
}

deref_to_services!(Writes);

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
            scan_permits: ScanPermits::default(),
            late_coordinators: Mutex::default(),
            obstacles: Mutex::default(),
            signing_clock: Mutex::default(),
            queue: Mutex::default(),
            queue_changed: Notify::new(),
            retry_needed: Notify::new(),
            push_buffer: PushBuffer::default(),
            allowances: Mutex::default(),
            slow_receivers: Mutex::default(),
            incoming_budget: ByteBudget::default(),
            forwarding_budget: ByteBudget::default(),
        }
    }

    /// Why own records stay pending, unless the cause is a pause or a lack of neighbors.
    pub fn find_problems(&self) -> Vec<Problem> {
        let neighborhood = self.membership.get_neighborhood();
        let mut machine_ids =
            BTreeSet::from_iter(neighborhood.neighbors.iter().map(|peer| &peer.machine_id));
        machine_ids.remove(&self.config.machine_id);
        if self.network.is_paused() || machine_ids.len() < QUORUM_MACHINE_COUNT {
            return Vec::new();
        }
        let network_time = self.membership.get_network_time();
        self.obstacles
            .lock()
            .find_problems(&self.store, network_time)
    }

    /// Network time, which differs for each call.
    pub fn allocate_timestamp(&self) -> Timestamp {
        let mut clock = self.signing_clock.lock();
        clock.allocate_timestamp(self.membership.get_network_time())
    }

    fn update_queue(&self, update: impl FnOnce(&mut SendQueue)) {
        update(&mut self.queue.lock());
        self.queue_changed.notify_waiters();
    }

    /// Calls `poll` now and after each change of the queue, until it returns a value.
    async fn wait_for_queue<T>(&self, mut poll: impl FnMut(&mut SendQueue) -> Option<T>) -> T {
        loop {
            let changed = self.queue_changed.notified();
            if let Some(value) = poll(&mut self.queue.lock()) {
                return value;
            }
            changed.await;
        }
    }
}

pub(crate) fn start_tasks(writes: &Arc<Writes>) {
    let executor = writes.executor();
    executor.spawn_detached(dispatch::run_dispatch_loop(writes.clone()));
    executor.spawn_detached(dispatch::run_retry_loop(writes.clone()));
    executor.spawn_detached(replica::run_push_loop(writes.clone()));
}
