//! The one path by which records enter the store: decode, verify, accept, append, index.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::join_all;
use lumen_core::{IdPrefix, MAX_RECORD_BYTES, RecordError, VerifiedRecord, verify_batch};
use lumen_store::{Origin, Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::arrivals::Arrivals;
use crate::disk_monitor::DiskMonitor;
use crate::services::Services;
use crate::slice::SliceManager;

/// A batch within these limits takes about 1 ms at most, and is verified without a switch to a compute
/// thread, which usually has to be started.
pub(crate) const MAX_INLINE_RECORD_COUNT: usize = 32;
const MAX_INLINE_BYTES: usize = 4 * MAX_RECORD_BYTES;
/// Smaller batch equations cost more per record.
const MIN_JOB_RECORD_COUNT: usize = 512;
/// Larger batch equations gain nothing, and one forged record makes its whole job slow.
const MAX_JOB_RECORD_COUNT: usize = 4096;

/// Where records come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IngestSource {
    /// Stored as an own record, and a recent arrival.
    Client,
    /// A write or push from another peer, and a recent arrival.
    Push,
    /// A `Push` that may take the store's headroom.
    PushWithinAllowance,
    /// A sync round or a handoff.
    Sync,
    /// A round that counts as a vote. It may take half of the store's headroom.
    VotingRound,
}

impl IngestSource {
    fn is_round(self) -> bool {
        matches!(self, Self::Sync | Self::VotingRound)
    }
}

/// A record that is durable and indexed, or whose retraction is.
#[derive(Clone, Debug)]
pub(crate) struct IngestedRecord {
    pub record: VerifiedRecord,
    /// False if the store already had the record.
    pub is_new: bool,
}

/// Whether a record is new, or why the store has not taken it.
type AppendOutcome = Result<bool, RecordError>;

/// Blocks. Appends `records` with the admission of `source`.
fn append_to_store(
    store: &Store,
    records: &[VerifiedRecord],
    source: IngestSource,
) -> Result<Vec<AppendOutcome>, StoreError> {
    let is_client = source == IngestSource::Client;
    let is_stored = |record: &VerifiedRecord| match is_client {
        true => store.is_own_record(&record.id().prefix()),
        false => store.contains_record(&record.id().prefix()),
    };
    // A round fails as a whole, and the next one finds what is stored.
    let stored_flags = (!source.is_round()).then(|| Vec::from_iter(records.iter().map(is_stored)));
    let result = match source {
        IngestSource::Client => store.append_records(records, Origin::Own),
        IngestSource::PushWithinAllowance => store.append_records(records, Origin::Replica),
        IngestSource::Push | IngestSource::Sync => store.append_bulk_replicas(records),
        IngestSource::VotingRound => store.append_voting_replicas(records),
    };
    let mut outcomes = match (result, stored_flags) {
        // The store takes exempt retractions, and commits one log file at a time.
        (Err(StoreError::Full), Some(stored_flags)) => {
            let get_outcome = |(record, was_stored)| match was_stored {
                false if is_stored(record) => Ok(true),
                // A holder confirms only a copy that a successful append has verified.
                true if is_client && is_stored(record) => Ok(false),
                _ => Err(RecordError::DiskFull),
            };
            let outcomes = Vec::from_iter(records.iter().zip(stored_flags).map(get_outcome));
            (outcomes.contains(&Ok(true)).then_some(outcomes)).ok_or(StoreError::Full)?
        }
        (result, _) => Vec::from_iter(result?.into_iter().map(Ok)),
    };
    if is_client && outcomes.iter().any(|it| *it != Ok(true)) {
        for (outcome, retraction) in outcomes.iter_mut().zip(store.find_retractions(records)?) {
            if retraction.is_some() {
                *outcome = Err(RecordError::Withdrawn);
            }
        }
    }
    Ok(outcomes)
}

/// Decodes and verifies `records`, on all cores if they are many. Returns one result per input.
pub(crate) async fn verify_records(
    services: &Services,
    records: Vec<Bytes>,
) -> Vec<Result<VerifiedRecord, RecordError>> {
    if records.len() <= MAX_INLINE_RECORD_COUNT
        && records.iter().map(Bytes::len).sum::<usize>() <= MAX_INLINE_BYTES
    {
        return verify_batch(records);
    }
    let job_count = (records.len() / MIN_JOB_RECORD_COUNT)
        .min(services.executor().compute_thread_count())
        .max(records.len().div_ceil(MAX_JOB_RECORD_COUNT));
    let job_record_count = records.len().div_ceil(job_count);
    let mut records = records.into_iter();
    let jobs = (0..job_count).map(|_| {
        let part: Vec<Bytes> = records.by_ref().take(job_record_count).collect();
        services
            .executor()
            .run_compute_job(move || verify_batch(part))
    });
    join_all(jobs).await.into_iter().flatten().collect()
}

/// The retractions from other peers that the store has added to the outbox, because their targets were own
/// records. No client request queues them.
#[derive(Default)]
pub(crate) struct AdoptedRetractions {
    ids: Mutex<BTreeSet<IdPrefix>>,
    id_added: Notify,
}

impl AdoptedRetractions {
    /// Adds the matched forms of the retractions among `records` that are pending in `store`.
    fn add_records(&self, store: &Store, records: &[VerifiedRecord]) {
        for record in records.iter().filter(|it| it.retraction().is_some()) {
            let id = match record.is_unmatched_retraction() {
                true => record.id().prefix().to_other_form(),
                false => record.id().prefix(),
            };
            if store.is_write_pending(&id) {
                self.ids.lock().insert(id);
                self.id_added.notify_one();
            }
        }
    }

    /// Waits for an ID, and returns all that were added since the previous call.
    pub async fn take_ids(&self) -> BTreeSet<IdPrefix> {
        self.id_added.notified().await;
        std::mem::take(&mut self.ids.lock())
    }
}

/// The state of the ingest path.
pub(crate) struct Ingest {
    pub services: Arc<Services>,
    slice: Arc<SliceManager>,
    pub arrivals: Arrivals,
    /// Signals a new replica that was signed with this peer's author key.
    pub author_replica_signal: Notify,
    pub adopted_retractions: Arc<AdoptedRetractions>,
    pub disk: Arc<DiskMonitor>,
    received_record_count: Arc<AtomicU64>,
}

impl Ingest {
    pub fn new(services: Arc<Services>, slice: Arc<SliceManager>) -> Self {
        Self {
            disk: services.disk.clone(),
            services,
            slice,
            arrivals: Arrivals::default(),
            author_replica_signal: Notify::new(),
            adopted_retractions: Arc::default(),
            received_record_count: Arc::default(),
        }
    }

    /// The new records from other peers since the start.
    pub fn get_received_record_count(&self) -> u64 {
        self.received_record_count.load(Ordering::Relaxed)
    }

    /// Accepts, appends and indexes verified records. Returns one result per input, in order; each `Ok`
    /// record is durable. The slice is not checked: a replica outside it is pending handoff.
    pub async fn accept_records(
        &self,
        verified: Vec<Result<VerifiedRecord, RecordError>>,
        source: IngestSource,
    ) -> Result<Vec<Result<IngestedRecord, RecordError>>, StoreError> {
        // A round is already bounded by the initiator's or both timestamp limits, and catch-up must not wait.
        if !source.is_round() {
            self.services.wait_for_first_neighborhood().await;
        }
        // A holder's refusal is retried, but a client's is final.
        if source == IngestSource::Client {
            self.services.membership.wait_for_network_time().await;
        }
        let mut timestamp_limit = self.services.membership.get_timestamp_limit();
        // A retraction has its target's timestamp, which the store may have accepted under a fast clock.
        let store = &self.services.store;
        let has_known_target = |record: &VerifiedRecord| {
            let target_id = record.retraction().map(|it| it.target.prefix());
            source == IngestSource::Client
                && !record.is_unmatched_retraction()
                && target_id
                    .is_some_and(|id| store.contains_record(&id) || store.is_known_write(&id))
        };
        if source == IngestSource::Client
            && (verified.iter().flatten()).any(|record| record.timestamp() > timestamp_limit)
        {
            timestamp_limit = self.services.membership.verify_timestamp_limit().await;
        }
        let accept = |record: VerifiedRecord| match record.check_timestamp(timestamp_limit) {
            Err(error) if !has_known_target(&record) => Err(error),
            _ => Ok(record),
        };
        let results: Vec<_> = verified
            .into_iter()
            .map(|result| result.and_then(accept))
            .collect();
        let accepted: Vec<VerifiedRecord> = results.iter().flatten().cloned().collect();
        let mut outcomes = self.append_records(accepted, source).await?.into_iter();
        let mut add_outcome = |record| {
            let is_new = outcomes.next().expect("each record has an outcome")?;
            Ok(IngestedRecord { record, is_new })
        };
        let results = Vec::from_iter(
            results
                .into_iter()
                .map(|result| result.and_then(&mut add_outcome)),
        );
        if source == IngestSource::Client {
            // A replica that has become an own write may have had this store's vote.
            let known = results.iter().flatten().filter(|it| !it.is_new);
            (self
                .services
                .voting
                .cover_own_records(known.map(|it| it.record.id().prefix())))
            .await;
        }
        let author = self.services.identity.author_key.public_key();
        let is_new_author_record =
            |ingested: &IngestedRecord| ingested.is_new && ingested.record.author() == author;
        if source != IngestSource::Client && results.iter().flatten().any(is_new_author_record) {
            self.author_replica_signal.notify_one();
        }
        Ok(results)
    }

    /// For each record, whether it is new. Outside a round, [`StoreError::Full`] means that none was added.
    async fn append_records(
        &self,
        records: Vec<VerifiedRecord>,
        source: IngestSource,
    ) -> Result<Vec<AppendOutcome>, StoreError> {
        if records.is_empty() {
            return Ok(Vec::new());
        }
        if !source.is_round() {
            let ids = records.iter().map(|record| record.id().prefix());
            let new_ids = ids.filter(|id| !self.services.store.contains_record(id));
            self.arrivals.add_arrivals(
                new_ids.collect(),
                self.services.environment.clock.get_time(),
            );
        }
        let mut addresses = Vec::from_iter(records.iter().map(|record| record.address()));
        let received_count = self.received_record_count.clone();
        let adopted_retractions = self.adopted_retractions.clone();
        let result = self
            .disk
            .run_write(&self.services, move |store| {
                let outcomes = append_to_store(store, &records, source)?;
                // The write outlives a cancelled caller.
                if source != IngestSource::Client {
                    let new_count = outcomes.iter().filter(|it| **it == Ok(true)).count();
                    received_count.fetch_add(new_count as u64, Ordering::Relaxed);
                    adopted_retractions.add_records(store, &records);
                }
                Ok(outcomes)
            })
            .await;
        if let Ok(outcomes) = &result {
            let mut outcomes = outcomes.iter();
            addresses.retain(|_| outcomes.next() == Some(&Err(RecordError::DiskFull)));
        }
        if !addresses.is_empty() && source != IngestSource::Client {
            (self.slice).report_unstored_records(addresses.iter().copied());
            if let Ok(_) | Err(StoreError::Full) = result {
                self.slice
                    .report_room_shortage(&addresses, self.services.store.get_bulk_room_bytes());
            }
        }
        result
    }
}
