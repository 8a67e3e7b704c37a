//! The part of a round that follows the request and the response. It is the same for both roles.
//!
//! Three futures run concurrently: `sender` writes frames, `receiver` reads them, and `offers`
//! selects among offered IDs. The receiver never waits for the sender, only for local work that
//! does not depend on the network, so two sides that both send cannot deadlock.

mod exchange;
mod offer_window;
mod offers;
mod receiver;
mod reservation;
mod send_queue;
mod sender;
mod unconfirmed;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{AddressRange, IdPrefix, Timestamp};
use lumen_net::{BatchDecoder, BatchEncoder};
use lumen_sync::{IndexEntry, Round, RoundInput, RoundStep};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::{Mutex as AsyncMutex, Notify};
use tokio::time::sleep;

pub(super) use self::offers::answer_probe;
use self::send_queue::SendQueue;
pub(super) use self::send_queue::{Entries, create_offer};
use self::unconfirmed::UnconfirmedAddresses;
use super::SyncError;
use super::dictionaries::SharedCodec;
use super::frame::{
    BallotRequest, MIN_PROGRESS_BYTES, Offer, Purpose, SessionRequest, SessionSummary,
};
use super::monitor::RoundMonitor;
use super::resources::{MAX_INGEST_BYTES, SharedResources};
use crate::ingest::IngestSource;
use crate::replication::Replication;

/// Longer than the usual gossip round, and under half of a background round's stall timeout.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(4);

/// Whether the store may lack the room for the batches that a round without offers has in flight.
pub(super) fn is_low_on_space(replication: &Replication) -> bool {
    replication.services.store.get_bulk_room_bytes() < MAX_INGEST_BYTES as u64
}

/// Takes the snapshot on which a round runs.
pub(super) fn create_round_input(
    replication: &Replication,
    range: AddressRange,
    purpose: Purpose,
    ballot_request: Option<&BallotRequest>,
) -> RoundInput {
    let mut input = RoundInput {
        index: replication.services.store.get_index(),
        range,
        timestamp_limit: replication.services.membership.get_timestamp_limit(),
        recent_arrivals: Vec::new(),
    };
    if let Some(request) = ballot_request {
        let limit = input.timestamp_limit.max(request.timestamp_limit);
        if purpose == Purpose::Spread {
            replication.services.voting.raise_timestamp_bound(limit);
        }
        let limit = replication.services.voting.get_omission_time(limit);
        let future_ids = input
            .index
            .iter_later_entries(range, limit)
            .map(|entry| entry.id);
        let pending_ids =
            Vec::from_iter(future_ids.filter(|id| replication.services.store.is_write_pending(id)));
        input.index.remove_batch(&pending_ids);
        input.timestamp_limit = Timestamp::MAX;
    } else if purpose == Purpose::Gossip {
        let wall_time = replication.services.environment.clock.get_time();
        input.recent_arrivals = replication.ingest.arrivals.get_recent_arrivals(wall_time);
    }
    input
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionRole {
    Initiator,
    Responder,
}

/// The records that a side does not send although the other side lacks them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Withheld {
    /// Those in the outbox, which the write path is sending.
    PendingWrites,
    /// Those with later timestamps, which the other side would refuse.
    After(Timestamp),
    All,
}

/// One side of one sync stream.
pub(super) struct Session {
    replication: Arc<Replication>,
    purpose: Purpose,
    /// `Some` in a round that counts as a vote, where the failure of one record costs only its address.
    unconfirmed: Option<Mutex<UnconfirmedAddresses>>,
    withheld: Option<Withheld>,
    /// Records and offers outside these ranges are refused.
    ranges: Vec<AddressRange>,
    /// `None` in a handoff.
    round: Option<Arc<AsyncMutex<Round>>>,
    monitor: Arc<RoundMonitor>,
    encoder: SharedCodec<BatchEncoder>,
    decoder: SharedCodec<BatchDecoder>,
    send_queue: Mutex<SendQueue>,
    send_queue_changed: Notify,
    /// Signals that this side's `EndOfRecords` is sent, so all of its offers are answered.
    records_ended: Notify,
    reservation: Mutex<reservation::SessionReservation>,
    /// The first failure among the batches, which are ingested by separate tasks.
    ingest_error: Mutex<Option<SyncError>>,
}

/// How the exchange of frames ended.
pub(super) struct SessionEnd {
    pub own: OwnResult,
    pub remote_summary: SessionSummary,
    pub round_trips: u32,
}

/// What one side knows when it sends its summary.
pub(super) struct OwnResult {
    pub summary: SessionSummary,
    /// Why this side declined a record, which it therefore lacks.
    pub decline_cause: Option<SyncError>,
    /// The records that the other side declined. The digest leaves them out.
    pub declined_ids: Vec<IdPrefix>,
}

impl Session {
    /// Extends the deadline by the time that the verification of `offer` can take.
    fn allow_verification(&self, offer: &Offer) {
        if self.purpose == Purpose::Handoff {
            self.monitor.add_verification_time(offer.len());
        }
    }

    pub fn new(
        replication: &Arc<Replication>,
        role: SessionRole,
        request: &SessionRequest,
        ranges: Vec<AddressRange>,
        round: Option<Round>,
        monitor: &Arc<RoundMonitor>,
        encoder: SharedCodec<BatchEncoder>,
    ) -> Arc<Self> {
        Arc::new(Self {
            replication: replication.clone(),
            purpose: request.purpose,
            unconfirmed: request.ballot_request.as_ref().map(|_| Mutex::default()),
            withheld: match (request.purpose, role) {
                (Purpose::Gossip, _) if !request.is_fallback => Some(Withheld::PendingWrites),
                (Purpose::Collect | Purpose::CatchUp, SessionRole::Initiator)
                | (Purpose::Spread, SessionRole::Responder) => Some(Withheld::All),
                _ => {
                    (request.ballot_request.as_ref()).map(|it| Withheld::After(it.timestamp_limit))
                }
            },
            ranges,
            send_queue: Mutex::new(SendQueue::new(request, round.is_none())),
            round: round.map(|round| Arc::new(AsyncMutex::new(round))),
            monitor: monitor.clone(),
            encoder,
            decoder: match request.is_fallback {
                true => Arc::default(),
                false => monitor.decoder.clone(),
            },
            send_queue_changed: Notify::new(),
            records_ended: Notify::new(),
            reservation: reservation::SessionReservation::new(
                replication.resources.reserved_bytes.clone(),
            )
            .into(),
            ingest_error: Mutex::default(),
        })
    }

    /// Tells the remote side that its frames are still being read.
    async fn report_progress(&self) -> Infallible {
        let mut reported_bytes = self.monitor.get_received_bytes();
        loop {
            sleep(PROGRESS_INTERVAL).await;
            let received_bytes = self.monitor.get_received_bytes();
            if received_bytes >= reported_bytes + MIN_PROGRESS_BYTES {
                reported_bytes = received_bytes;
                self.update_send_queue(SendQueue::add_progress);
            }
        }
    }

    /// Returns once this side has sent its records, if it is the source of a catch-up. Its
    /// summary then follows them at once, and not one round trip later.
    async fn wait_for_one_sided_end(&self) {
        let is_source = self.purpose == Purpose::CatchUp && self.withheld.is_none();
        if is_source && !self.send_queue.lock().uses_offers() {
            return self.records_ended.notified().await;
        }
        std::future::pending().await
    }

    /// Runs the state machine on a compute thread.
    pub async fn handle_message(&self, message: Bytes) -> Result<RoundStep, SyncError> {
        let received_bytes = message.len();
        let _permit = self.resources().discovery_jobs.acquire().await;
        let mut round = self.get_round()?.clone().lock_owned().await;
        let job = move || {
            let mut step = round.handle_message(&message)?;
            // Log order lets reads merge, and keeps similar records in one batch.
            step.records_to_send
                .sort_unstable_by_key(|entry| entry.location);
            Ok::<_, SyncError>((step, round.min_missing_count()))
        };
        let (step, missing_count) = self
            .replication
            .services
            .executor()
            .run_compute_job(job)
            .await?;
        self.monitor.set_min_missing_count(missing_count as u64);
        self.count_discovery_bytes(received_bytes + step.message.as_ref().map_or(0, Vec::len));
        Ok(step)
    }

    pub async fn queue_step(&self, mut step: RoundStep) -> Result<(), SyncError> {
        (self.monitor).add_surplus_ids(step.records_to_send.iter().map(|entry| entry.id));
        if let Some(withheld) = self.withheld
            && !step.records_to_send.is_empty()
        {
            step.records_to_send = self
                .withhold_records(step.records_to_send, withheld)
                .await?;
        }
        let record_count = step.records_to_send.len();
        if self.purpose == Purpose::Gossip && record_count > 1 {
            // The receivers of a slow source get different records, which they then exchange.
            let environment = &self.replication.services.environment;
            let offset = environment.with_rng(|rng| rng.random_range(..record_count));
            step.records_to_send.rotate_left(offset);
        }
        let is_last = self.with_round(Round::is_discovery_finished).await?;
        self.update_send_queue(|queue| queue.add_step(step, is_last));
        Ok(())
    }

    /// Returns the `entries` that are not `withheld`.
    async fn withhold_records(
        &self,
        entries: Vec<IndexEntry>,
        withheld: Withheld,
    ) -> Result<Vec<IndexEntry>, SyncError> {
        let mut round = self.get_round()?.clone().lock_owned().await;
        let store = self.replication.services.store.clone();
        let is_withheld = move |entry: &IndexEntry| match withheld {
            Withheld::PendingWrites => store.is_write_pending(&entry.id),
            Withheld::After(limit) => limit < { entry.timestamp },
            Withheld::All => true,
        };
        let job = move || {
            let (unsent, others): (Vec<_>, _) = entries.into_iter().partition(is_withheld);
            round.withhold_records(&unsent);
            (unsent, others)
        };
        let (unsent, others) = self
            .replication
            .services
            .executor()
            .run_compute_job(job)
            .await;
        if let (Withheld::After(_), Some(unconfirmed)) = (withheld, &self.unconfirmed) {
            let future = &mut unconfirmed.lock().future;
            (unsent.iter()).for_each(|entry| future.add_address({ entry.id }.address()));
        }
        Ok(others)
    }

    /// Withholds the votes at the addresses of `ids`. Returns false in a round without a ballot.
    fn add_unconfirmed_records(&self, ids: impl IntoIterator<Item = IdPrefix>) -> bool {
        let Some(unconfirmed) = &self.unconfirmed else {
            return false;
        };
        let mut unconfirmed = unconfirmed.lock();
        ids.into_iter()
            .for_each(|id| unconfirmed.failed.add_address(id.address()));
        true
    }

    /// Handles records that the remote digest includes and that this side has failed to store. A round
    /// with a ballot withholds their votes and continues, and any other fails with `error`.
    async fn skip_unstored_records(
        &self,
        ids: Vec<IdPrefix>,
        error: SyncError,
    ) -> Result<(), SyncError> {
        if !self.add_unconfirmed_records(ids.iter().copied()) {
            return Err(error);
        }
        tracing::debug!(record_count = ids.len(), %error, "withholding votes");
        // Such a round covers every timestamp.
        let records = ids.into_iter().map(|id| (id, Timestamp::MIN));
        self.add_stored_records(records.collect()).await;
        Ok(())
    }

    pub async fn with_round<T>(&self, read: impl FnOnce(&Round) -> T) -> Result<T, SyncError> {
        Ok(read(&*self.get_round()?.lock().await))
    }

    pub async fn is_agreed(&self) -> bool {
        self.with_round(Round::is_agreed).await.unwrap_or(false)
    }

    fn get_round(&self) -> Result<&Arc<AsyncMutex<Round>>, SyncError> {
        self.round
            .as_ref()
            .ok_or_else(|| SyncError::from_violation("reconciliation message in a handoff"))
    }

    /// Adds durable records to the final digest.
    async fn add_stored_records(&self, records: Vec<(IdPrefix, Timestamp)>) {
        if let Some(round) = self.round.clone().filter(|_| !records.is_empty()) {
            let mut round = round.lock_owned().await;
            self.replication
                .services
                .executor()
                .run_compute_job(move || round.handle_received_records(&records))
                .await;
        }
    }

    fn get_ingest_source(&self) -> IngestSource {
        match self.purpose {
            Purpose::Collect | Purpose::Spread => IngestSource::VotingRound,
            // Only the answer to an offer can limit the headroom to the essential range.
            Purpose::CatchUp if self.send_queue.lock().uses_offers() => IngestSource::VotingRound,
            _ => IngestSource::Sync,
        }
    }

    fn check_ingest(&self) -> Result<(), SyncError> {
        self.ingest_error.lock().take().map_or(Ok(()), Err)
    }

    fn check_range(&self, id: IdPrefix) -> Result<(), SyncError> {
        if self.ranges.iter().any(|range| range.contains(id.address())) {
            Ok(())
        } else {
            Err(SyncError::from_violation(
                "a record lies outside the range of the round",
            ))
        }
    }

    fn update_send_queue<T>(&self, update: impl FnOnce(&mut SendQueue) -> T) -> T {
        let result = update(&mut self.send_queue.lock());
        self.send_queue_changed.notify_one();
        result
    }

    fn count_discovery_bytes(&self, byte_count: usize) {
        self.replication.status.lock().discovery_bytes += byte_count as u64;
        self.monitor.extend_deadline(byte_count);
    }

    fn resources(&self) -> &SharedResources {
        &self.replication.resources
    }
}
