//! The initiator's side of a round.

use std::sync::Arc;

use bytes::Bytes;
use lumen_completeness::{Claim, Duties, Event};
use lumen_core::{AddressRange, Chunk, ChunkState, IdPrefix, Timestamp};
use lumen_net::{
    MAX_FRAME_BYTES, NetError, Service, Stream, Traffic, TrafficMeter, TransferProgress,
    decode_message, encode_message,
};
use lumen_sync::{IndexEntry, RegionIndex, Round, RoundInput, RoundOptions};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::frame::{
    Acceptance, Frame, KnownHolders, MAX_OPEN_LINEAGE_COUNT, MAX_PARTIAL_HOLDER_SET_COUNT, Purpose,
    Request, Response, Selection,
};
use super::monitor::RoundMonitor;
use super::session::{Entries, Role, Session, create_offer, create_round_input, is_low_on_space};
use super::timing::Activity;
use super::{RoundOutcome, SyncError, SyncReport};
use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::services::REQUEST_TIMEOUT;
use lumen_core::ranges::{MAX_CHUNK_COUNT, clip_chunks, merge_ranges};

/// This many records of the usual size fit a short stream, and one sketch finds them.
const MAX_SHORT_ROUND_COUNT_DIFFERENCE: usize = 48;
const EXPECTED_PROBE_RESPONSE_BYTES: usize = 600;
/// The offer of this many records fits in a request.
pub(crate) const MAX_PROBE_RECORD_COUNT: usize = 768;

/// The chunks, the claims, the time bound, the declined IDs and the machine ID of a [`RoundOutcome`].
type RemoteState = (
    Vec<Chunk>,
    Vec<(AddressRange, Claim)>,
    Timestamp,
    Vec<IdPrefix>,
    Option<Arc<str>>,
);

/// What a probe has shown.
enum Comparison {
    Equal(RoundOutcome),
    Different { count_difference: usize },
}

/// The parameters of a round that this peer starts.
pub(super) struct Initiator<'a> {
    pub replication: &'a Arc<Replication>,
    pub peer: &'a PeerRecord,
    pub range: AddressRange,
    pub purpose: Purpose,
    /// See [`Request::is_audit`].
    pub is_audit: bool,
    /// Records up to this time are compared also beyond the own timestamp limit. Receiving one of those
    /// fails the round.
    pub time_bound: Option<Timestamp>,
    pub monitor: &'a Arc<RoundMonitor>,
}

impl Initiator<'_> {
    /// Runs the round until it ends or its deadline passes. Changes no chunk state.
    pub async fn run_round(
        &self,
        handoff_snapshot: Option<&RegionIndex>,
    ) -> Result<RoundOutcome, SyncError> {
        self.record_result(self.run_until_deadline(handoff_snapshot, None).await)
    }

    /// Compares the root digests in datagrams, and reconciles a small difference on a short stream.
    ///
    /// Only a difference that does not fit there is worth a dial, whose retransmissions have no bound.
    /// A few records can arrive from elsewhere meanwhile, and the round then has to meet P5.
    pub async fn probe_and_reconcile(&self) -> Result<RoundOutcome, SyncError> {
        let meter = TrafficMeter::for_datagrams();
        let rounds = async {
            let count_difference = match self.send_datagram_probe(&meter).await? {
                Comparison::Equal(outcome) => {
                    let report = self.create_report(&meter, 1);
                    return Ok(RoundOutcome { report, ..outcome });
                }
                Comparison::Different { count_difference } => count_difference,
            };
            if count_difference <= MAX_SHORT_ROUND_COUNT_DIFFERENCE
                && let Some(outcome) = self.run_in_datagrams(&meter).await?
            {
                return Ok(add_probe(outcome, Traffic::default()));
            }
            let outcome = self.run_until_deadline(None, None).await?;
            Ok(add_probe(outcome, meter.get_traffic()))
        };
        self.record_result(Box::pin(rounds).await)
    }

    /// Runs the round on a short stream. `None` if it does not fit there.
    pub async fn run_short_round(&self) -> Result<Option<RoundOutcome>, SyncError> {
        let result = (self.run_in_datagrams(&TrafficMeter::for_datagrams()).await).transpose();
        result.map(|result| self.record_result(result)).transpose()
    }

    async fn run_in_datagrams(
        &self,
        meter: &TrafficMeter,
    ) -> Result<Option<RoundOutcome>, SyncError> {
        match self.run_until_deadline(None, Some(meter)).await {
            Err(_) if meter.needs_connection() => {
                self.monitor.wait_for_ingest().await;
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Compares the root digests in one short request, the own without `omitted_ids`. `None` if they differ.
    pub async fn probe_agreement(
        &self,
        omitted_ids: Vec<IdPrefix>,
    ) -> Result<Option<RoundOutcome>, SyncError> {
        let result = Box::pin(self.send_probe(omitted_ids)).await.transpose();
        result.map(|result| self.record_result(result)).transpose()
    }

    /// Offers the `entries` of a handoff in one short request. `None` if the remote peer requests one.
    pub async fn probe_offer(
        &self,
        entries: &[IndexEntry],
    ) -> Result<Option<RoundOutcome>, SyncError> {
        let probe = async {
            let request = Request {
                is_probe: true,
                ..self.create_request(false, encode_message(&create_offer(entries))?.into())
            };
            let acceptance = self.send_short_request(&request).await??;
            let selection: Selection = decode_message(&acceptance.message)?;
            let declined_entries = selection.declined.select_items(entries);
            let is_final = selection.requested.select_items(entries).next().is_none();
            Ok(is_final.then(|| RoundOutcome {
                report: self.create_report(&TrafficMeter::default(), 1),
                remote_chunks: clip_chunks(&acceptance.chunks, &[self.range]),
                remote_claims: Vec::new(),
                time_bound: Timestamp::MAX,
                declined_ids: declined_entries.map(|entry| entry.id).collect(),
                remote_machine_id: acceptance.machine_id.clone(),
            }))
        };
        let result = probe.await.transpose();
        result.map(|result| self.record_result(result)).transpose()
    }

    async fn create_probe(&self, omitted_ids: Vec<IdPrefix>) -> (Round, Request) {
        let initiate = |input, options| Round::initiate_probe(input, options, omitted_ids);
        let (round, message) = self.initiate_round(initiate).await;
        let request = Request {
            is_probe: true,
            ..self.create_request(false, message)
        };
        (round, request)
    }

    async fn send_probe(
        &self,
        omitted_ids: Vec<IdPrefix>,
    ) -> Result<Option<RoundOutcome>, SyncError> {
        let (round, request) = self.create_probe(omitted_ids).await;
        let response = self.send_short_request(&request).await?;
        Ok(
            match self.evaluate_probe(round, &request, response).await? {
                Comparison::Equal(outcome) => Some(outcome),
                Comparison::Different { .. } => None,
            },
        )
    }

    async fn send_datagram_probe(&self, meter: &TrafficMeter) -> Result<Comparison, SyncError> {
        let (round, request) = self.create_probe(Vec::new()).await;
        self.monitor.start_waiting();
        let response = (self.replication.network)
            .send_datagram_request(
                &self.peer.address,
                Service::Sync,
                &request,
                EXPECTED_PROBE_RESPONSE_BYTES,
                // A user may be waiting for this very peer. Background rounds give up sooner.
                2 * REQUEST_TIMEOUT,
                meter,
            )
            .await;
        self.monitor.stop_waiting();
        match response {
            // The responder has stopped repeating its response.
            Err(NetError::Unreachable(_)) => Ok(Comparison::Different {
                count_difference: 0,
            }),
            response => self.evaluate_probe(round, &request, response?).await,
        }
    }

    /// Sends `request` in datagrams if it fits there. The offers of concurrent jobs can fill a slow uplink.
    async fn send_short_request(&self, request: &Request) -> Result<Response, NetError> {
        let (network, address) = (&self.replication.network, &self.peer.address);
        let progress = self.monitor.create_request_progress();
        let exchange = async {
            let response_bytes = EXPECTED_PROBE_RESPONSE_BYTES;
            let datagram_request = network.try_datagram_request(
                address,
                Service::Sync,
                request,
                response_bytes,
                &progress,
            );
            if let Some(response) = datagram_request.await? {
                return Ok(response);
            }
            Box::pin(async {
                let mut stream = network.open_stream(address, Service::Sync).await?;
                stream.set_progress(&progress);
                stream.sender.send_message(request).await?;
                drop(stream.sender);
                stream.receiver.receive_message(MAX_FRAME_BYTES).await
            })
            .await
        };
        // A request that is written can still be in a buffer.
        let timeout = REQUEST_TIMEOUT + TransferProgress::get_max_duration(request.message.len());
        self.monitor.start_waiting();
        let response = progress.run_until_stall(timeout, exchange).await??;
        self.monitor.stop_waiting();
        Ok(response)
    }

    async fn evaluate_probe(
        &self,
        round: Round,
        request: &Request,
        response: Response,
    ) -> Result<Comparison, SyncError> {
        let acceptance = self.receive_acceptance(request, response?)?;
        let session = self.create_session(request, Some(round));
        session.handle_message(acceptance.message).await?;
        let create_outcome = |round: &Round| RoundOutcome {
            report: self.create_report(&TrafficMeter::default(), 1),
            remote_chunks: clip_chunks(&acceptance.chunks, round.covered_ranges()),
            remote_claims: self.clip_claims(&acceptance.claims, round.covered_ranges()),
            time_bound: round.time_bound(),
            declined_ids: Vec::new(),
            remote_machine_id: None,
        };
        let compare_sets = |round: &Round| match round.is_agreed() {
            true => Comparison::Equal(create_outcome(round)),
            false => Comparison::Different {
                count_difference: round.count_difference(),
            },
        };
        session.with_round(compare_sets).await
    }

    /// The parts of `claims` that a round of `covered_ranges` vouches for. The responder of a check
    /// omits only ranges in which it has no record to give.
    fn clip_claims(
        &self,
        claims: &[(AddressRange, Claim)],
        covered_ranges: &[AddressRange],
    ) -> Vec<(AddressRange, Claim)> {
        let ranges = match self.purpose {
            Purpose::CrossCheck { .. } => std::slice::from_ref(&self.range),
            _ => covered_ranges,
        };
        let mut clipped = Vec::new();
        for (claimed, claim) in claims.iter().take(MAX_CHUNK_COUNT) {
            let parts = ranges.iter().flat_map(|range| range.intersect(*claimed));
            clipped.extend(parts.map(|part| (part, claim.clone())));
        }
        clipped
    }

    fn record_result(
        &self,
        result: Result<RoundOutcome, SyncError>,
    ) -> Result<RoundOutcome, SyncError> {
        self.replication.status.lock().count_round(result.is_err());
        if let Err(error) = &result {
            let peer_id = self.peer.peer_id();
            tracing::debug!(?peer_id, range = ?self.range, purpose = ?self.purpose, %error, "round failed");
            if matches!(
                error,
                SyncError::Net(NetError::Timeout | NetError::Unreachable(_))
            ) {
                self.replication.membership.report_unreachable(peer_id);
            }
        }
        result
    }

    /// With `datagram_meter`, the round runs on short streams.
    async fn run_until_deadline(
        &self,
        handoff_snapshot: Option<&RegionIndex>,
        datagram_meter: Option<&TrafficMeter>,
    ) -> Result<RoundOutcome, SyncError> {
        tokio::select! {
            biased;
            result = Box::pin(self.run_attempts(handoff_snapshot, datagram_meter)) => result,
            () = self.monitor.wait_for_deadline() => Err(NetError::Timeout.into()),
        }
    }

    async fn run_attempts(
        &self,
        handoff_snapshot: Option<&RegionIndex>,
        datagram_meter: Option<&TrafficMeter>,
    ) -> Result<RoundOutcome, SyncError> {
        let mut stream = self.open_stream(datagram_meter).await?;
        let _discovery = (self.purpose == Purpose::CatchUp)
            .then(|| (self.replication.activity_times).start_activity(Activity::Discovery));
        let meter = stream.meter.clone();
        let mut round_trips = 0;
        let mut result = match handoff_snapshot {
            Some(snapshot) => {
                self.hand_off_snapshot(&mut stream, snapshot, &mut round_trips)
                    .await
            }
            None => {
                self.reconcile_range(&mut stream, false, &mut round_trips)
                    .await
            }
        };
        if matches!(result, Err(SyncError::DigestMismatch)) {
            tracing::debug!(peer_id = ?self.peer.peer_id(), range = ?self.range, "starting the salted fallback");
            stream = self.open_stream(datagram_meter).await?;
            result = self
                .reconcile_range(&mut stream, true, &mut round_trips)
                .await;
        }
        let (remote_chunks, remote_claims, time_bound, declined_ids, remote_machine_id) = result?;
        Ok(RoundOutcome {
            report: self.create_report(&meter, round_trips),
            remote_chunks,
            remote_claims,
            time_bound,
            declined_ids,
            remote_machine_id,
        })
    }

    fn create_report(&self, meter: &TrafficMeter, round_trips: u32) -> SyncReport {
        let (traffic, progress) = (meter.get_traffic(), self.monitor.get_progress());
        SyncReport {
            peer_id: self.peer.peer_id(),
            bytes_sent: traffic.bytes_sent,
            bytes_received: traffic.bytes_received,
            round_trips,
            records_sent: progress.records_sent,
            records_received: progress.records_received,
        }
    }

    async fn open_stream(&self, datagram_meter: Option<&TrafficMeter>) -> Result<Stream, NetError> {
        self.monitor.start_waiting();
        let (network, address) = (&self.replication.network, &self.peer.address);
        let mut stream = match datagram_meter {
            Some(meter) => network.open_short_stream(address, Service::Sync, meter),
            None => network.open_stream(address, Service::Sync).await,
        }?;
        self.monitor.attach_stream(&mut stream);
        Ok(stream)
    }

    /// Takes the snapshot, and returns the round with its first message.
    async fn initiate_round(
        &self,
        initiate: impl FnOnce(RoundInput, RoundOptions) -> (Round, Vec<u8>) + Send + 'static,
    ) -> (Round, Bytes) {
        let mut input = create_round_input(self.replication, self.range, self.purpose);
        input.timestamp_limit =
            (input.timestamp_limit).max(self.time_bound.unwrap_or(Timestamp::MIN));
        // A peer has few records outside its slice. Letting it offer them all costs less than
        // discovering the many that it lacks.
        if matches!(self.purpose, Purpose::CrossCheck { .. })
            && !self.peer.slice.range().overlaps(self.range)
        {
            input.index = RegionIndex::default();
        }
        let options = RoundOptions {
            salt: self.replication.environment.with_rng(|rng| rng.random()),
            excludes_recent_arrivals: self.purpose.get_max_arrival_age().is_some(),
        };
        let (round, message) = self
            .replication
            .executor()
            .run_compute_job(move || initiate(input, options))
            .await;
        (round, message.into())
    }

    fn create_request(&self, is_fallback: bool, message: Bytes) -> Request {
        self.replication.status.lock().discovery_bytes += message.len() as u64;
        Request {
            purpose: self.purpose,
            is_fallback,
            is_probe: false,
            range: self.range,
            message,
            is_low_on_space: is_low_on_space(self.replication),
            known_holders: self.list_known_holders(),
            claim_time: self.replication.slice.get_claim_time(),
            open_lineages: self.sample_duties(|it| &it.open_lineages, MAX_OPEN_LINEAGE_COUNT),
            missing_partial_holders: self.sample_duties(
                |it| &it.missing_partial_holders,
                MAX_PARTIAL_HOLDER_SET_COUNT,
            ),
            log_extent: self.replication.slice.get_log_extent(),
            is_audit: self.is_audit,
            supports_claim_clock: true,
            supports_progress: true,
        }
    }

    /// Checks repeat while a range is blocked, so a random sample delivers all of the selected entries.
    fn sample_duties<T: Clone>(
        &self,
        select_entries: impl Fn(&Duties) -> &Vec<(AddressRange, T)>,
        max_count: usize,
    ) -> Vec<(AddressRange, T)> {
        if !matches!(self.purpose, Purpose::CrossCheck { .. }) {
            return Vec::new();
        }
        let slice = &self.replication.slice;
        let entries = select_entries(slice.lock_state().completeness.duties()).clone();
        let entries = (entries.into_iter()).filter(|(range, _)| range.overlaps(self.range));
        (slice.environment).with_rng(|rng| entries.sample(rng, max_count))
    }

    /// Restores the holders that `acceptance` omits, and applies its claim clock.
    fn receive_acceptance(
        &self,
        request: &Request,
        mut acceptance: Acceptance,
    ) -> Result<Acceptance, SyncError> {
        (request.known_holders)
            .restore_holders(&mut acceptance.claims, &acceptance.holder_indices)?;
        (self.replication.slice)
            .inherit_announcements(std::mem::take(&mut acceptance.announcements));
        if let Some(extent) = acceptance.log_extent {
            let slice = &self.replication.slice;
            slice.handle_event(Event::LogExtentRead(self.peer.peer_id(), extent));
            slice.handle_event(Event::LogExtentsInherited(std::mem::take(
                &mut acceptance.forwarded_extents,
            )));
        }
        // A complete peer without a claim clock dates its claims by network time, which a check has awaited.
        let uses_network_time = matches!(self.purpose, Purpose::CrossCheck { .. })
            && acceptance
                .chunks
                .iter()
                .any(|it| it.state == ChunkState::Complete);
        let network_time =
            uses_network_time.then(|| self.replication.membership.get_network_time());
        if let Some(time) = acceptance.claim_time.or(network_time) {
            self.replication
                .slice
                .handle_event(Event::ClaimTimeReceived(time));
        }
        Ok(acceptance)
    }

    /// Empty unless the response is expected to have a holder set.
    fn list_known_holders(&self) -> KnownHolders {
        let slice = &self.replication.slice;
        if !matches!(self.purpose, Purpose::CrossCheck { .. })
            || self.peer.slice.get_lowest_state(self.range) == Some(ChunkState::Complete)
        {
            return KnownHolders::default();
        }
        let (now, version) = (
            slice.get_monotonic_time(),
            slice.get_version().sequence_number,
        );
        let claims = (slice.lock_state().completeness).list_claims_since(now, self.range, version);
        KnownHolders::from_claims(&claims)
    }

    /// `round` is `None` in a handoff, in which this side accepts no records.
    fn create_session(&self, request: &Request, round: Option<Round>) -> Arc<Session> {
        let accepted_ranges = Vec::from_iter(round.is_some().then_some(self.range));
        Session::new(
            self.replication,
            Role::Initiator,
            request,
            accepted_ranges,
            round,
            self.monitor,
        )
    }

    async fn send_request(
        &self,
        stream: &mut Stream,
        is_fallback: bool,
        message: Bytes,
    ) -> Result<(Request, Acceptance), SyncError> {
        let mut request = self.create_request(is_fallback, message);
        self.monitor.start_waiting();
        stream.sender.send_message(&request).await?;
        let response: Response = stream.receiver.receive_message(MAX_FRAME_BYTES).await?;
        self.monitor.stop_waiting();
        let acceptance = self.receive_acceptance(&request, response?)?;
        request.is_low_on_space = acceptance.is_low_on_space;
        request.supports_progress = acceptance.supports_progress;
        Ok((request, acceptance))
    }

    /// Returns the remote chunks and the time bound within which both sides hold the same records.
    async fn reconcile_range(
        &self,
        stream: &mut Stream,
        is_fallback: bool,
        round_trips: &mut u32,
    ) -> Result<RemoteState, SyncError> {
        let initiate = if is_fallback {
            Round::initiate_fallback
        } else {
            Round::initiate
        };
        let (round, message) = self.initiate_round(initiate).await;
        let (request, acceptance) = self.send_request(stream, is_fallback, message).await?;
        *round_trips += 1;
        let session = self.create_session(&request, Some(round));
        let mut step = session.handle_message(acceptance.message).await?;
        let (is_agreed, covered_ranges, time_bound) = session
            .with_round(|round| {
                (
                    round.is_agreed(),
                    round.covered_ranges().to_vec(),
                    round.time_bound(),
                )
            })
            .await?;
        let (chunks, declined_ids) = if is_agreed {
            if let Some(message) = step.message.take() {
                stream
                    .sender
                    .send_message(&Frame::Reconciliation(message.into()))
                    .await?;
            }
            (acceptance.chunks, Vec::new())
        } else {
            session.queue_step(step).await?;
            let end = session
                .exchange_frames(stream, &mut std::iter::empty(), None)
                .await?;
            *round_trips += end.round_trips;
            if let Some(error) = end.own.decline_cause {
                return Err(error);
            }
            if end.own.summary.digest != end.remote_summary.digest {
                return Err(SyncError::DigestMismatch);
            }
            (end.remote_summary.chunks, end.own.declined_ids)
        };
        Ok((
            clip_chunks(&chunks, &covered_ranges),
            self.clip_claims(&acceptance.claims, &covered_ranges),
            time_bound,
            declined_ids,
            None,
        ))
    }

    /// Returns the remote chunks within which the remote peer holds every record of `snapshot`.
    async fn hand_off_snapshot(
        &self,
        stream: &mut Stream,
        snapshot: &RegionIndex,
        round_trips: &mut u32,
    ) -> Result<RemoteState, SyncError> {
        let (request, acceptance) = self.send_request(stream, false, Bytes::new()).await?;
        let accepted_chunks = clip_chunks(&acceptance.chunks, &[self.range]);
        let ranges = merge_ranges(accepted_chunks.iter().map(|chunk| chunk.range));
        let session = self.create_session(&request, None);
        let end = session
            .exchange_frames(stream, &mut *iter_ranges(snapshot, &ranges), None)
            .await?;
        *round_trips += 1 + end.round_trips;
        Ok((
            clip_chunks(&end.remote_summary.chunks, &ranges),
            Vec::new(),
            Timestamp::MAX,
            end.own.declined_ids,
            acceptance.machine_id,
        ))
    }
}

/// Adds the round trip of a probe, and the `traffic` that the report lacks.
fn add_probe(mut outcome: RoundOutcome, traffic: Traffic) -> RoundOutcome {
    outcome.report.round_trips += 1;
    outcome.report.bytes_sent += traffic.bytes_sent;
    outcome.report.bytes_received += traffic.bytes_received;
    outcome
}

fn iter_ranges<'a>(snapshot: &'a RegionIndex, ranges: &'a [AddressRange]) -> Box<Entries<'a>> {
    Box::new(ranges.iter().flat_map(|range| snapshot.iter_range(*range)))
}
