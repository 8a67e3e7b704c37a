//! The rounds that count as votes.
//!
//! They leave out no timestamp and no recent arrival, so no clock decides what they prove. They work
//! in every chunk state, and also with this peer's own record.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lumen_core::{AddressRange, IdPrefix};
use lumen_net::{NetError, Priority};
use lumen_quorum::{Ballot, KnownHistories};

use super::fetches::Fetches;
use super::frame::{BallotRequest, Purpose};
use super::initiator::{Initiator, MAX_SHORT_ROUND_COUNT_DIFFERENCE, ProbeOutcome};
use super::monitor::RoundMonitor;
use super::rounds::compute_silence_timeout;
use super::sketch_probe::{ProbeVerdict, VoterSketch};
use super::{Replication, RoundOutcome, SyncError};
use crate::membership::PeerRecord;

/// An older sketch that is too small is requested again, because the later writes count as differences.
const MAX_SKETCH_AGE: Duration = Duration::from_secs(1);

/// Where the ballot has a vote, this store durably has every record that `peer` had when it opened
/// the ballot.
pub(crate) async fn run_collect_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    known_histories: KnownHistories,
) -> Result<Ballot, SyncError> {
    let mut round = VotingRound::new(replication, peer, range, Purpose::Collect);
    if !round.is_local() {
        let mut sketch = round.request_sketch(Some(known_histories.clone())).await?;
        sketch.waits_for_pushes = true;
        round.early_sketch = Some(sketch);
    }
    round.request_ballot(known_histories).await
}

/// Where the ballot has a vote, `peer` durably has every record that this store had at the call.
pub(crate) async fn run_spread_round(
    replication: &Arc<Replication>,
    peer: &PeerRecord,
    range: AddressRange,
    known_histories: KnownHistories,
) -> Result<Ballot, SyncError> {
    let round = VotingRound::new(replication, peer, range, Purpose::Spread);
    round.request_ballot(known_histories).await
}

pub(super) struct VotingRound<'a> {
    pub replication: &'a Arc<Replication>,
    pub peer: &'a PeerRecord,
    pub range: AddressRange,
    pub purpose: Purpose,
    /// Own records that `peer` probably lacks, and that the probe of a collect thus leaves out.
    pub omitted_ids: Vec<IdPrefix>,
    /// For the load permit of the work after the probe. A dead voter thus holds none.
    pub priority: Option<Priority>,
    /// Replaces the first probe of a collect.
    pub early_sketch: Option<VoterSketch>,
}

impl<'a> VotingRound<'a> {
    pub fn new(
        replication: &'a Arc<Replication>,
        peer: &'a PeerRecord,
        range: AddressRange,
        purpose: Purpose,
    ) -> Self {
        Self {
            replication,
            peer,
            range,
            purpose,
            omitted_ids: Vec::new(),
            priority: None,
            early_sketch: None,
        }
    }

    pub async fn request_ballot(
        mut self,
        known_histories: KnownHistories,
    ) -> Result<Ballot, SyncError> {
        let voting = &self.replication.services.voting;
        if self.is_local() {
            return Ok(voting.close_ballot(voting.open_ballot(&[self.range]), &known_histories));
        }
        let (request, sketch) = (
            self.create_request(known_histories).await,
            self.early_sketch.take(),
        );
        Box::pin(self.probe_and_reconcile(&request, sketch)).await
    }

    pub fn is_local(&self) -> bool {
        self.peer.peer_id() == self.replication.services.identity.peer_key.peer_id()
    }

    /// Sends the probe of a collect, for [`Self::early_sketch`]. Without `known_histories`, the ballot has none.
    pub async fn request_sketch(
        &self,
        known_histories: Option<KnownHistories>,
    ) -> Result<VoterSketch, SyncError> {
        let omits_histories = known_histories.is_none();
        let (request, monitor) = (
            self.create_request(known_histories.unwrap_or_default())
                .await,
            RoundMonitor::new(),
        );
        (self
            .create_initiator(&request, &monitor)
            .request_sketch(omits_histories))
        .await
    }

    /// Fetches the records that [`Self::early_sketch`] lists as recent, unless `fetches` has them.
    pub async fn fetch_recent_arrivals(&self, fetches: &Fetches) {
        let (request, monitor) = (
            self.create_request(Default::default()).await,
            RoundMonitor::new(),
        );
        if let Some(sketch) = &self.early_sketch {
            let initiator = self.create_initiator(&request, &monitor);
            Box::pin(initiator.fetch_recent_arrivals(sketch, fetches)).await;
        }
    }

    async fn create_request(&self, known_histories: KnownHistories) -> BallotRequest {
        let membership = &self.replication.services.membership;
        membership.wait_for_network_time().await;
        BallotRequest {
            known_histories,
            timestamp_limit: membership.get_timestamp_limit(),
        }
    }

    fn create_initiator<'b>(
        &'b self,
        request: &'b BallotRequest,
        monitor: &'b Arc<RoundMonitor>,
    ) -> Initiator<'b> {
        Initiator {
            replication: self.replication,
            peer: self.peer,
            range: self.range,
            purpose: self.purpose,
            ballot_request: Some(request),
            monitor,
            expected_missing_count: None,
        }
    }

    /// `peer` is dialed only for a large difference.
    async fn probe_and_reconcile(
        &self,
        request: &BallotRequest,
        mut early_sketch: Option<VoterSketch>,
    ) -> Result<Ballot, SyncError> {
        let permits = &self.replication.large_collect_permits;
        let (mut load_permit, mut permit) = (None, None);
        let network = &self.replication.services.network;
        let has_path = || network.has_datagram_path(&self.peer.address);
        loop {
            // Each wait for a permit starts anew, because the rounds that run meanwhile usually fetch the
            // difference, and a deadline counts from the creation of the monitor.
            let monitor = RoundMonitor::new();
            let initiator = self.create_initiator(request, &monitor);
            let (count_difference, missing_count) = if self.purpose == Purpose::Collect {
                let sketch = match early_sketch.take() {
                    Some(sketch) => sketch,
                    None => initiator.request_sketch(false).await?,
                };
                let is_outdated = sketch.received_at.elapsed() > MAX_SKETCH_AGE;
                match (initiator.compare_sketch(&sketch, self.omitted_ids.clone())).await? {
                    ProbeVerdict::Contained => return initiator.record_result(Ok(sketch.ballot)),
                    ProbeVerdict::Overflow if is_outdated => continue,
                    ProbeVerdict::Overflow | ProbeVerdict::Unproven => {}
                }
                let own_count = self
                    .replication
                    .services
                    .store
                    .get_index()
                    .count_range(self.range);
                let remote_count = sketch.record_count();
                (
                    remote_count.abs_diff(own_count),
                    remote_count.saturating_sub(own_count),
                )
            } else {
                match initiator.probe_agreement().await? {
                    ProbeOutcome::Equal(outcome) => return take_ballot(*outcome),
                    ProbeOutcome::Different { count_difference } => (count_difference, 0),
                }
            };
            if let Some(priority) = self.priority.filter(|_| load_permit.is_none()) {
                let acquire_permit = || network.load().acquire_permit(priority);
                load_permit = acquire_permit().now_or_never();
                if load_permit.is_none() {
                    load_permit = Some(acquire_permit().await);
                    continue;
                }
            }
            let mut is_large_download = missing_count > MAX_SHORT_ROUND_COUNT_DIFFERENCE;
            if count_difference <= MAX_SHORT_ROUND_COUNT_DIFFERENCE && has_path() {
                match run_until_silence(&initiator, initiator.run_short_round()).await? {
                    Some(outcome) => return take_ballot(outcome),
                    None => is_large_download = true,
                }
            }
            if is_large_download && self.purpose == Purpose::Collect && permit.is_none() {
                permit = permits.try_acquire().ok();
                if permit.is_none() {
                    permit = permits.acquire().await.ok();
                    continue;
                }
            }
            return take_ballot(run_until_silence(&initiator, initiator.run_round(None)).await?);
        }
    }
}

fn take_ballot(outcome: RoundOutcome) -> Result<Ballot, SyncError> {
    (outcome.ballot).ok_or_else(|| SyncError::from_violation("the round has no ballot"))
}

async fn run_until_silence<T>(
    initiator: &Initiator<'_>,
    round: impl Future<Output = Result<T, SyncError>>,
) -> Result<T, SyncError> {
    let network = &initiator.replication.services.network;
    let silence_timeout = compute_silence_timeout(initiator.replication);
    tokio::select! {
        biased;
        result = Box::pin(round) => return result,
        () = initiator.monitor.wait_for_remote_stall(silence_timeout) => {}
    }
    // A change of the own address can silence all connections at once.
    if !network.is_saturated() {
        network.close_stalled_connections(&initiator.peer.peer_id(), silence_timeout);
    }
    initiator.record_result(Err(NetError::Timeout.into()))
}
