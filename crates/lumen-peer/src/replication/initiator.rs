//! The initiator's side of a round.

use std::sync::Arc;

use bytes::Bytes;
use lumen_core::AddressRange;
use lumen_core::ranges::{clip_chunks, merge_ranges, subtract_ranges};
use lumen_net::{
    Delivery, MAX_FRAME_BYTES, NetError, Service, Stream, Traffic, TrafficMeter, TransferProgress,
    decode_message, encode_message,
};
use lumen_quorum::Ballot;
use lumen_sync::{IndexEntry, RegionIndex, Round, RoundInput, RoundOptions};
use rand::RngExt;

use super::frame::{
    Acceptance, BallotRequest, OfferSelection, Purpose, SessionRequest, SessionResponse,
    SessionSummary, SyncFrame,
};
use super::monitor::RoundMonitor;
use super::session::{
    Entries, Session, SessionEnd, SessionRole, create_offer, create_round_input, is_low_on_space,
};
use super::timing::CatchUpActivity;
use super::{RoundOutcome, SyncError, SyncReport};
use crate::membership::PeerRecord;
use crate::replication::Replication;
use crate::timeouts::REQUEST_TIMEOUT;

/// This many records of the usual size fit a short stream, and one sketch finds them.
pub(super) const MAX_SHORT_ROUND_COUNT_DIFFERENCE: usize = 48;
/// The limit of P5.
const MAX_AGREEMENT_BYTES: u64 = 16_000;
const EXPECTED_PROBE_RESPONSE_BYTES: usize = 600;
/// The same with a ballot for the few dozen voter histories of a slice.
const EXPECTED_BALLOT_RESPONSE_BYTES: usize = 1800;
/// The offer of this many records fits in a request.
pub(crate) const MAX_PROBE_RECORD_COUNT: usize = 768;

/// What a probe has shown.
pub(super) enum ProbeOutcome {
    Equal(Box<RoundOutcome>),
    Different { count_difference: usize },
}

/// The parameters of a round that this peer starts.
pub(super) struct Initiator<'a> {
    pub replication: &'a Arc<Replication>,
    pub peer: &'a PeerRecord,
    pub range: AddressRange,
    pub purpose: Purpose,
    pub ballot_request: Option<&'a BallotRequest>,
    pub monitor: &'a Arc<RoundMonitor>,
    /// `None` if the two sides probably agree.
    pub expected_missing_count: Option<usize>,
}

impl Initiator<'_> {
    /// Runs the round until it ends or its deadline passes.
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
                ProbeOutcome::Equal(outcome) => {
                    let report = self.create_report(&meter, 1);
                    return Ok(RoundOutcome { report, ..*outcome });
                }
                ProbeOutcome::Different { count_difference } => count_difference,
            };
            let probe_traffic = meter.get_traffic();
            let outcome = if count_difference <= MAX_SHORT_ROUND_COUNT_DIFFERENCE
                && let Some(outcome) = self.run_in_datagrams(&meter).await?
            {
                add_probe(outcome, Traffic::default())
            } else {
                let outcome = self.run_until_deadline(None, None).await?;
                add_probe(outcome, meter.get_traffic())
            };
            let report = &outcome.report;
            if report.records_sent + report.records_received == 0
                && report.bytes_sent + report.bytes_received >= MAX_AGREEMENT_BYTES
            {
                let datagram_traffic = meter.get_traffic();
                tracing::info!(
                    count_difference,
                    ?probe_traffic,
                    ?datagram_traffic,
                    ?report,
                    "a costly round moved no record"
                );
            }
            Ok(outcome)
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

    /// Compares the root digests in one short request.
    pub async fn probe_agreement(&self) -> Result<ProbeOutcome, SyncError> {
        let probe = async {
            let (round, request) = self.create_probe().await;
            let response = self.send_short_request(&request).await?;
            self.evaluate_probe(round, &request, response).await
        };
        match Box::pin(probe).await {
            result @ Ok(ProbeOutcome::Different { .. }) => result,
            result => self.record_result(result),
        }
    }

    /// Offers the `entries` of a handoff in one short request. `None` if the remote peer requests one.
    pub async fn probe_offer(
        &self,
        entries: &[IndexEntry],
    ) -> Result<Option<RoundOutcome>, SyncError> {
        let probe = async {
            let request = SessionRequest {
                is_probe: true,
                ..self.create_request(false, encode_message(&create_offer(entries))?.into())
            };
            let acceptance = self.send_short_request(&request).await??;
            let selection: OfferSelection = decode_message(&acceptance.message)?;
            let declined_entries = selection.declined.select_items(entries);
            let is_final = selection.requested.select_items(entries).next().is_none();
            Ok(is_final.then(|| RoundOutcome {
                declined_ids: declined_entries.map(|entry| entry.id).collect(),
                ..self.create_outcome(acceptance, &[self.range])
            }))
        };
        let result = probe.await.transpose();
        result.map(|result| self.record_result(result)).transpose()
    }

    async fn create_probe(&self) -> (Round, SessionRequest) {
        let (round, message) = self.initiate_round(Round::initiate_probe).await;
        let request = SessionRequest {
            is_probe: true,
            ..self.create_request(false, message)
        };
        (round, request)
    }

    async fn send_datagram_probe(&self, meter: &TrafficMeter) -> Result<ProbeOutcome, SyncError> {
        let (round, request) = self.create_probe().await;
        self.monitor.start_waiting();
        let response = (self.replication.services.network)
            .exchange_messages(
                &self.peer.address,
                Service::Sync,
                &request,
                EXPECTED_PROBE_RESPONSE_BYTES,
                // A user may be waiting for this very peer. Background rounds give up sooner.
                2 * REQUEST_TIMEOUT,
                Delivery::DatagramsOnly(meter),
            )
            .await;
        self.monitor.stop_waiting();
        match response {
            // The responder has stopped repeating its response.
            Err(NetError::Unreachable(_)) => Ok(ProbeOutcome::Different {
                count_difference: 0,
            }),
            response => self.evaluate_probe(round, &request, response?).await,
        }
    }

    /// Sends `request` in datagrams if it fits there. The offers of concurrent jobs can fill a slow uplink.
    pub async fn send_short_request(
        &self,
        request: &SessionRequest,
    ) -> Result<SessionResponse, NetError> {
        let (network, address) = (&self.replication.services.network, &self.peer.address);
        let progress = self.monitor.create_request_progress();
        let exchange = async {
            let response_bytes = match request.ballot_request {
                Some(_) => EXPECTED_BALLOT_RESPONSE_BYTES,
                None => EXPECTED_PROBE_RESPONSE_BYTES,
            };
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
        request: &SessionRequest,
        response: SessionResponse,
    ) -> Result<ProbeOutcome, SyncError> {
        let acceptance = response?;
        let session = self.create_session(request, Some(round));
        session.handle_message(acceptance.message.clone()).await?;
        let compare_sets = |round: &Round| match round.is_agreed() {
            true => ProbeOutcome::Equal(
                self.create_outcome(acceptance, round.covered_ranges())
                    .into(),
            ),
            false => ProbeOutcome::Different {
                count_difference: round.count_difference(),
            },
        };
        session.with_round(compare_sets).await
    }

    /// The outcome of a round of `covered_ranges` that ends with `acceptance`.
    fn create_outcome(
        &self,
        acceptance: Acceptance,
        covered_ranges: &[AddressRange],
    ) -> RoundOutcome {
        RoundOutcome {
            report: self.create_report(&TrafficMeter::default(), 1),
            remote_chunks: clip_chunks(&acceptance.chunks, covered_ranges),
            declined_ids: Vec::new(),
            remote_machine_id: acceptance.machine_id,
            ballot: (acceptance.ballot).map(|ballot| self.restrict_votes(ballot, covered_ranges)),
        }
    }

    pub fn restrict_votes(&self, mut ballot: Ballot, covered_ranges: &[AddressRange]) -> Ballot {
        let all_ranges = vec![AddressRange::FULL];
        ballot.withhold_votes(subtract_ranges(all_ranges, covered_ranges.iter().copied()));
        ballot
    }

    pub fn record_result<T>(&self, result: Result<T, SyncError>) -> Result<T, SyncError> {
        self.replication.status.lock().count_round(result.is_err());
        if let Err(error) = &result {
            let peer_id = self.peer.peer_id();
            tracing::debug!(?peer_id, range = ?self.range, purpose = ?self.purpose, %error, "round failed");
            if matches!(
                error,
                SyncError::Net(NetError::Timeout | NetError::Unreachable(_))
            ) {
                self.replication
                    .services
                    .membership
                    .report_unreachable(peer_id);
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
            .then(|| (self.replication.activity_times).start_activity(CatchUpActivity::Discovery));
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
        // The fallback has no offers, so it would also transfer the records that a side has withdrawn.
        if matches!(result, Err(SyncError::RecordDeferred)) {
            stream = self.open_stream(datagram_meter).await?;
            result = (self.reconcile_range(&mut stream, false, &mut round_trips)).await;
        }
        if matches!(result, Err(SyncError::DigestMismatch)) {
            tracing::debug!(peer_id = ?self.peer.peer_id(), range = ?self.range, "starting the salted fallback");
            stream = self.open_stream(datagram_meter).await?;
            result = self
                .reconcile_range(&mut stream, true, &mut round_trips)
                .await;
        }
        Ok(RoundOutcome {
            report: self.create_report(&meter, round_trips),
            ..result?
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
        let (network, address) = (&self.replication.services.network, &self.peer.address);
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
        let input = create_round_input(
            self.replication,
            self.range,
            self.purpose,
            self.ballot_request,
        );
        let options = RoundOptions {
            salt: self
                .replication
                .services
                .environment
                .with_rng(|rng| rng.random()),
            excludes_recent_arrivals: self.purpose == Purpose::Gossip,
        };
        let (round, message) = self
            .replication
            .services
            .executor()
            .run_compute_job(move || initiate(input, options))
            .await;
        (round, message.into())
    }

    pub fn create_request(&self, is_fallback: bool, message: Bytes) -> SessionRequest {
        self.replication.status.lock().discovery_bytes += message.len() as u64;
        SessionRequest {
            purpose: self.purpose,
            is_fallback,
            is_probe: false,
            range: self.range,
            message,
            is_low_on_space: is_low_on_space(self.replication),
            ballot_request: self.ballot_request.cloned(),
            predecessor: self.monitor.predecessor.filter(|_| !is_fallback),
        }
    }

    /// `round` is `None` in a handoff, in which this side accepts no records.
    fn create_session(&self, request: &SessionRequest, round: Option<Round>) -> Arc<Session> {
        let accepted_ranges = Vec::from_iter(round.is_some().then_some(self.range));
        Session::new(
            self.replication,
            SessionRole::Initiator,
            request,
            accepted_ranges,
            round,
            self.monitor,
            Arc::default(),
        )
    }

    async fn send_request(
        &self,
        stream: &mut Stream,
        is_fallback: bool,
        message: Bytes,
    ) -> Result<(SessionRequest, Acceptance), SyncError> {
        let mut request = self.create_request(is_fallback, message);
        self.monitor.start_waiting();
        stream.sender.send_message(&request).await?;
        let response: SessionResponse = stream.receiver.receive_message(MAX_FRAME_BYTES).await?;
        self.monitor.stop_waiting();
        let acceptance = response?;
        request.is_low_on_space = acceptance.is_low_on_space;
        Ok((request, acceptance))
    }

    /// The outcome lacks its report.
    async fn reconcile_range(
        &self,
        stream: &mut Stream,
        is_fallback: bool,
        round_trips: &mut u32,
    ) -> Result<RoundOutcome, SyncError> {
        let expected_count = self.expected_missing_count;
        let initiate = move |input, options| match expected_count {
            _ if is_fallback => Round::initiate_fallback(input, options),
            Some(count) => Round::initiate_with_sketches(input, options, count),
            None => Round::initiate(input, options),
        };
        let (round, message) = self.initiate_round(initiate).await;
        let (request, mut acceptance) = self.send_request(stream, is_fallback, message).await?;
        *round_trips += 1;
        tracing::trace!(peer_id = ?self.peer.peer_id(), range = ?self.range, purpose = ?self.purpose, "the round is accepted");
        let session = self.create_session(&request, Some(round));
        let mut step = session.handle_message(acceptance.message.clone()).await?;
        let (is_agreed, covered_ranges) = session
            .with_round(|round| (round.is_agreed(), round.covered_ranges().to_vec()))
            .await?;
        if is_agreed {
            if let Some(message) = step.message.take() {
                let frame = SyncFrame::Reconciliation(message.into());
                stream.sender.send_message(&frame).await?;
            }
            return Ok(self.create_outcome(acceptance, &covered_ranges));
        }
        session.queue_step(step).await?;
        let SessionEnd {
            own,
            remote_summary,
            round_trips: later_round_trips,
        } = session
            .exchange_frames(stream, &mut std::iter::empty(), SessionSummary::default)
            .await?;
        *round_trips += later_round_trips;
        if let Some(error) = own.decline_cause.filter(|_| self.ballot_request.is_none()) {
            return Err(error);
        }
        if remote_summary.digest.is_none() {
            return Err(SyncError::RecordDeferred);
        }
        if own.summary.digest != remote_summary.digest {
            return Err(SyncError::DigestMismatch);
        }
        acceptance.chunks = remote_summary.chunks;
        if self.purpose == Purpose::Spread {
            acceptance.ballot = remote_summary.ballot;
        }
        if let Some(ballot) = &mut acceptance.ballot {
            ballot.withhold_votes(own.summary.unconfirmed_ranges);
            ballot.withhold_votes(remote_summary.unconfirmed_ranges);
        }
        Ok(RoundOutcome {
            declined_ids: own.declined_ids,
            ..self.create_outcome(acceptance, &covered_ranges)
        })
    }

    /// The remote peer then holds every record of `snapshot` within the outcome's chunks.
    async fn hand_off_snapshot(
        &self,
        stream: &mut Stream,
        snapshot: &RegionIndex,
        round_trips: &mut u32,
    ) -> Result<RoundOutcome, SyncError> {
        let (request, mut acceptance) = self.send_request(stream, false, Bytes::new()).await?;
        let accepted_chunks = clip_chunks(&acceptance.chunks, &[self.range]);
        let ranges = merge_ranges(accepted_chunks.iter().map(|chunk| chunk.range));
        let session = self.create_session(&request, None);
        let end = session
            .exchange_frames(
                stream,
                &mut *iter_ranges(snapshot, &ranges),
                SessionSummary::default,
            )
            .await?;
        *round_trips += 1 + end.round_trips;
        acceptance.chunks = end.remote_summary.chunks;
        Ok(RoundOutcome {
            declined_ids: end.own.declined_ids,
            ..self.create_outcome(acceptance, &ranges)
        })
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
