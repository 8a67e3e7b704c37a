//! The probe of a collect: the voter sends a ballot and a sketch of its snapshot, and the initiator
//! fetches the few records that it lacks.
//!
//! The sketch can be compared at any later time, so a catch-up requests it during its transfer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, IdPrefix, Timestamp};
use lumen_net::{NetError, decode_message, encode_message};
use lumen_quorum::Ballot;
use lumen_store::Store;
use lumen_sync::{Containment, SetSketch, compute_tag, find_tagged_entries};
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::fetches::{FetchState, Fetches};
use super::frame::{
    CompressedBatch, FetchRequest, Purpose, SessionRequest, SketchRequest, SketchResponse,
};
use super::initiator::Initiator;
use super::monitor::RoundMonitor;
use super::session::{Session, SessionRole, create_round_input, is_low_on_space};
use super::{Replication, SyncError};
use crate::holder_selection::get_saturation_margin;

/// The records of one fetch. They fit the response of an exchange.
const MAX_FETCH_BYTES: usize = 32 << 10;
/// A sketch decodes to no more.
const MAX_FETCH_TAG_COUNT: usize = 63;
/// Two holders differ by about this many of the latest arrivals at most.
const MAX_RECENT_TAG_COUNT: usize = 40;
/// Recent arrivals are fetched early only beside this many missing records each, because most of them
/// arrive from a source too.
const MISSING_RECORDS_PER_RECENT_TAG: usize = 200;
/// A voter claims records after this fraction of its response time, so the nearest one gets them.
const CLAIM_DELAY_DIVISOR: u32 = 8;
/// A push that needs a dial arrives within this many round trips.
const PUSH_WAIT_FACTOR: u32 = 2;
const MAX_PUSH_ROUND_TRIP: Duration = Duration::from_millis(100);
/// With 1.5 times its voter's response time, the age at which another voter repeats a fetch.
const HEDGE_MARGIN: Duration = Duration::from_millis(50);

/// A voter's ballot, and the sketch of the snapshot for which it was closed.
pub(super) struct VoterSketch {
    /// Whether the missing records may be in flight, and no client waits for them.
    pub waits_for_pushes: bool,
    pub ballot: Ballot,
    pub received_at: Instant,
    sketch: SetSketch,
    recent_tags: Vec<u32>,
    /// Whether the own store had exactly those records at the request.
    was_equal: bool,
    response_time: Duration,
}

impl VoterSketch {
    pub fn record_count(&self) -> usize {
        self.sketch.record_count()
    }
}

#[derive(PartialEq)]
pub(super) enum ProbeVerdict {
    /// The store durably has every record of the voter's snapshot.
    Contained,
    /// The sketch is too small for the difference.
    Overflow,
    /// A record could not be fetched, or tags have collided.
    Unproven,
}

/// Lets other voters fetch the unfinished `tags` when it is dropped.
struct TagClaim<'a> {
    fetches: &'a Fetches,
    tags: Vec<u32>,
}

impl TagClaim<'_> {
    fn set_states(&self, get_state: impl Fn(u32) -> Option<FetchState>) {
        self.fetches.send_modify(|states| {
            for &tag in &self.tags {
                if !matches!(states.get(&tag), Some(FetchState::Stored(_))) {
                    states.remove(&tag);
                    states.extend(get_state(tag).map(|state| (tag, state)));
                }
            }
        });
    }
}

impl Drop for TagClaim<'_> {
    fn drop(&mut self) {
        self.set_states(|_| None);
    }
}

impl Initiator<'_> {
    pub async fn request_sketch(&self, omits_histories: bool) -> Result<VoterSketch, SyncError> {
        let probe = async {
            let (replication, range) = (self.replication, self.range);
            let salt = replication
                .services
                .environment
                .with_rng(|rng| rng.random());
            let input = create_round_input(replication, range, self.purpose, self.ballot_request);
            let record_count = input.index.count_range(range) as u64;
            let compute_digest = move || input.index.compute_digest(range, Timestamp::MAX, salt);
            let digest = replication
                .services
                .executor()
                .run_compute_job(compute_digest)
                .await;
            let message = encode_message(&SketchRequest {
                salt,
                digest,
                record_count,
                omits_histories,
            })?;
            let request = SessionRequest {
                is_probe: true,
                ..self.create_request(false, message.into())
            };
            let sent_at = Instant::now();
            let acceptance = self.send_short_request(&request).await??;
            replication.status.lock().discovery_bytes += acceptance.message.len() as u64;
            let SketchResponse {
                sketch,
                mut recent_tags,
            } = decode_message(&acceptance.message)?;
            recent_tags.truncate(MAX_RECENT_TAG_COUNT);
            let sketch = SetSketch::decode(&sketch, range, salt)?;
            tracing::trace!(peer_id = ?self.peer.peer_id(), duration = ?sent_at.elapsed(), "received a sketch");
            let no_ballot = || SyncError::from_violation("the probe has no ballot");
            Ok(VoterSketch {
                ballot: self.restrict_votes(acceptance.ballot.ok_or_else(no_ballot)?, &[range]),
                received_at: Instant::now(),
                was_equal: sketch.digest() == digest,
                sketch,
                recent_tags,
                waits_for_pushes: false,
                response_time: sent_at.elapsed(),
            })
        };
        (Box::pin(probe).await).or_else(|error| self.record_result(Err(error)))
    }

    /// Fetches the latest arrivals of `voter`. A source often lacks some, and the comparison would then
    /// take a round trip after the transfer.
    pub async fn fetch_recent_arrivals(&self, voter: &VoterSketch, fetches: &Fetches) {
        if !is_low_on_space(self.replication) {
            drop((self.fetch_records(fetches, &voter.recent_tags, voter.response_time)).await);
            // The few that remain after the transfer may fit one response.
            fetches.send_modify(|states| states.retain(|_, state| *state != FetchState::Refused));
        }
    }

    /// Compares the store with `voter`, and fetches what it lacks. `omitted_ids` are own records that
    /// the voter probably lacks.
    pub async fn compare_sketch(
        &self,
        voter: &VoterSketch,
        omitted_ids: Vec<IdPrefix>,
    ) -> Result<ProbeVerdict, SyncError> {
        if voter.was_equal {
            return Ok(ProbeVerdict::Contained);
        }
        let replication = self.replication;
        let fetches = replication.fetches.get_fetches();
        let is_forwarded = !replication
            .services
            .network
            .has_direct_path(&self.peer.address);
        let claim_delay =
            sleep(voter.response_time * (1 + u32::from(is_forwarded)) / CLAIM_DELAY_DIVISOR);
        let (sketch, index) = (voter.sketch.clone(), replication.services.store.get_index());
        let compare = move || sketch.compare(index, &omitted_ids);
        let Some(mut containment) = replication
            .services
            .executor()
            .run_compute_job(compare)
            .await
        else {
            return Ok(ProbeVerdict::Overflow);
        };
        identify_own_records(replication, &fetches, &mut containment).await;
        tracing::trace!(peer_id = ?self.peer.peer_id(), missing = containment.tags.len(), "compared a sketch");
        if !containment.tags.is_empty() {
            if is_low_on_space(replication) {
                return Ok(ProbeVerdict::Unproven);
            }
            claim_delay.await;
            if voter.waits_for_pushes {
                sleep(PUSH_WAIT_FACTOR * voter.response_time.min(MAX_PUSH_ROUND_TRIP)).await;
            }
            add_arrived_records(replication, &fetches, &containment.tags);
        }
        let fetched_ids = self
            .fetch_records(&fetches, &containment.tags, voter.response_time)
            .await?;
        let is_stored = |id| replication.services.store.contains_record(id);
        let is_proven = fetched_ids.iter().all(is_stored) && containment.is_proven_by(&fetched_ids);
        Ok(match is_proven {
            true => ProbeVerdict::Contained,
            false => ProbeVerdict::Unproven,
        })
    }

    /// Returns the IDs of the records with `tags` that this or another voter has sent.
    async fn fetch_records(
        &self,
        fetches: &Fetches,
        tags: &[u32],
        response_time: Duration,
    ) -> Result<Vec<IdPrefix>, SyncError> {
        let mut changes = fetches.subscribe();
        loop {
            let hedge_delay = response_time * 3 / 2
                + HEDGE_MARGIN
                + get_saturation_margin(&self.replication.services);
            let (mut stored_ids, mut claimed_tags) = (Vec::new(), Vec::new());
            let (mut hedge_times, mut is_refused) = (Vec::new(), false);
            changes.mark_unchanged();
            fetches.send_if_modified(|states| {
                let now = Instant::now();
                is_refused = (tags.iter()).any(|tag| states.get(tag) == Some(&FetchState::Refused));
                for &tag in tags.iter().filter(|_| !is_refused) {
                    let hedge_count = match states.get(&tag) {
                        None => 0,
                        Some(&FetchState::Requested {
                            hedge_time,
                            hedge_count,
                        }) if hedge_time <= now => hedge_count + 1,
                        Some(FetchState::Requested { hedge_time, .. }) => {
                            hedge_times.push(*hedge_time);
                            continue;
                        }
                        Some(FetchState::Stored(id)) => {
                            stored_ids.push(*id);
                            continue;
                        }
                        Some(FetchState::Storing | FetchState::Refused) => continue,
                    };
                    let state = FetchState::Requested {
                        hedge_time: now + hedge_delay * (1 << hedge_count.min(8)),
                        hedge_count,
                    };
                    states.insert(tag, state);
                    claimed_tags.push(tag);
                }
                false
            });
            if is_refused || stored_ids.len() == tags.len() {
                return Ok(stored_ids);
            }
            if !claimed_tags.is_empty() {
                let tags = claimed_tags;
                Box::pin(self.fetch_claimed_records(TagClaim { fetches, tags })).await?;
            } else if let Some(hedge_time) = hedge_times.into_iter().min() {
                drop(timeout_at(hedge_time, changes.changed()).await);
            } else {
                drop(changes.changed().await);
            }
        }
    }

    async fn fetch_claimed_records(&self, mut claim: TagClaim<'_>) -> Result<(), SyncError> {
        let message = encode_message(&FetchRequest {
            tags: claim.tags.clone(),
            timestamp_limit: self.replication.services.membership.get_timestamp_limit(),
        })?;
        let request = SessionRequest {
            purpose: Purpose::Fetch,
            is_probe: true,
            ballot_request: None,
            ..self.create_request(false, message.into())
        };
        let response = self.send_short_request(&request).await;
        let acceptance = response.or_else(|error| self.record_result(Err(error.into())))??;
        tracing::trace!(peer_id = ?self.peer.peer_id(), count = claim.tags.len(), "fetched records by tag");
        claim.set_states(|_| Some(FetchState::Storing));
        let session = create_fetch_session(self.replication, SessionRole::Initiator, &request);
        let ids = match decode_message::<Option<CompressedBatch>>(&acceptance.message)? {
            // A round reports the cause of a failure.
            Some(batch) => session.ingest_batch(batch).await.unwrap_or_default(),
            None => Vec::new(),
        };
        let find_id = |tag| ids.iter().copied().find(|id| compute_tag(id) == tag);
        claim.set_states(|tag| Some(find_id(tag).map_or(FetchState::Refused, FetchState::Stored)));
        claim.tags.clear();
        Ok(())
    }
}

/// Marks the `tags` as stored whose records have arrived by a write or a push meanwhile.
fn add_arrived_records(replication: &Replication, fetches: &Fetches, tags: &[u32]) {
    let wall_time = replication.services.environment.clock.get_time();
    let mut ids = replication.ingest.arrivals.get_recent_arrivals(wall_time);
    ids.retain(|id| {
        tags.contains(&compute_tag(id)) && replication.services.store.contains_record(id)
    });
    let to_state = |id| (compute_tag(&id), FetchState::Stored(id));
    fetches.send_modify(|states| states.extend(ids.into_iter().map(to_state)));
}

/// Leaves only the tags of missing records in `containment`.
async fn identify_own_records(
    replication: &Replication,
    fetches: &Fetches,
    containment: &mut Containment,
) {
    let shared = &replication.fetches;
    let has_surplus = |containment: &mut Containment| {
        containment.identify_own_records(shared.list_stored_ids());
        containment.identify_own_records(shared.latest_ids.lock().iter().copied());
        containment.surplus_count > 0
    };
    if !has_surplus(containment) {
        return;
    }
    shared.unsearched_tags.lock().extend(&containment.tags);
    let _guard = shared.search_lock.lock().await;
    if has_surplus(containment) {
        let mut tags = Vec::from_iter(std::mem::take(&mut *shared.unsearched_tags.lock()));
        tags.extend(&containment.tags);
        let index = replication.services.store.get_index();
        let search = move || find_tagged_entries(index, AddressRange::FULL, &tags);
        let entries = replication
            .services
            .executor()
            .run_compute_job(search)
            .await;
        let ids = entries.iter().map(|entry| entry.id);
        let to_state = |id| (compute_tag(&id), FetchState::Stored(id));
        fetches.send_modify(|states| states.extend(ids.clone().map(to_state)));
        containment.identify_own_records(ids);
    }
}

fn create_fetch_session(
    replication: &Arc<Replication>,
    role: SessionRole,
    request: &SessionRequest,
) -> Arc<Session> {
    let (ranges, monitor) = (vec![request.range], RoundMonitor::new());
    Session::new(
        replication,
        role,
        request,
        ranges,
        None,
        &monitor,
        Arc::default(),
    )
}

/// Takes the snapshot at once, and returns the computation of the response's message.
pub(super) fn answer_sketch_request(
    replication: &Replication,
    request: &SessionRequest,
    remote: SketchRequest,
) -> impl Future<Output = Result<Vec<u8>, NetError>> + use<> {
    let range = request.range;
    let ballot_request = request.ballot_request.as_ref();
    let index = create_round_input(replication, range, request.purpose, ballot_request).index;
    let missing_count = (index.count_range(range)).saturating_sub(remote.record_count as usize);
    let mut recent_tags = Vec::new();
    if missing_count >= MISSING_RECORDS_PER_RECENT_TAG {
        let wall_time = replication.services.environment.clock.get_time();
        let arrivals = replication.ingest.arrivals.get_recent_arrivals(wall_time);
        let arrivals = (arrivals.iter().rev())
            .filter(|id| range.contains(id.address()) && index.get(id).is_some());
        recent_tags.extend(arrivals.take(MAX_RECENT_TAG_COUNT).map(compute_tag));
    }
    // A part of them would not save the round trip.
    if missing_count < MISSING_RECORDS_PER_RECENT_TAG * recent_tags.len() {
        recent_tags.clear();
    }
    replication.services.executor().run_compute_job(move || {
        let sketch = SetSketch::encode(index, range, remote.salt, remote.digest).into();
        encode_message(&SketchResponse {
            sketch,
            recent_tags,
        })
    })
}

/// The message of the response: a batch, or none if the records are too large or unreadable.
pub(super) async fn answer_fetch_request(
    replication: &Arc<Replication>,
    request: &SessionRequest,
) -> Result<Vec<u8>, SyncError> {
    let mut fetch: FetchRequest = decode_message(&request.message)?;
    fetch.tags.truncate(MAX_FETCH_TAG_COUNT);
    let (index, range) = (replication.services.store.get_index(), request.range);
    // Most requested records have just arrived, and then need no scan.
    let wall_time = replication.services.environment.clock.get_time();
    let arrivals = replication.ingest.arrivals.get_recent_arrivals(wall_time);
    let arrivals = BTreeSet::from_iter(
        arrivals
            .iter()
            .filter(|id| range.contains(id.address()) && fetch.tags.contains(&compute_tag(id))),
    );
    let mut entries = Vec::from_iter(arrivals.into_iter().filter_map(|id| index.get(id)));
    if entries.len() < fetch.tags.len() {
        let find_entries = move || find_tagged_entries(index, range, &fetch.tags);
        entries = replication
            .services
            .executor()
            .run_compute_job(find_entries)
            .await;
    }
    entries.retain(|entry| fetch.timestamp_limit >= { entry.timestamp });
    let session = create_fetch_session(replication, SessionRole::Responder, request);
    let batch = match entries.iter().map(Store::get_size_bound).sum() {
        1..=MAX_FETCH_BYTES => session.encode_batch(entries).await.ok(),
        _ => None,
    };
    Ok(encode_message(&batch)?)
}
