//! The requests of the `Voting` service.

use std::sync::Arc;

use lumen_core::{AddressRange, PeerId};
use lumen_net::{NetError, Service};
use lumen_quorum::{Ballot, Epoch, HistoryMap, KnownHistories, ProbeReply};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Voting;
use crate::membership::PeerRecord;
use crate::timeouts::{REQUEST_TIMEOUT, compute_saturation_margin};

/// Enough for the histories of about 10,000 ranges.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The most ranges of a [`VotingRequest::Probe`].
pub const MAX_PROBE_RANGE_COUNT: usize = 256;
const EXPECTED_RESPONSE_BYTES: usize = 1200;

/// A request of the `Voting` service. The receiver stores any change of its ledger before it responds.
#[derive(Serialize, Deserialize)]
pub enum VotingRequest {
    /// Asks for the stamps, and reserves `epoch`. Answered with an `Option<ProbeReply>`, which is
    /// `None` if the ledger cannot be stored.
    Probe {
        /// The addresses in question.
        ranges: Vec<AddressRange>,
        /// 0 reserves nothing.
        epoch: Epoch,
        /// The histories that the reply can omit.
        known: KnownHistories,
    },
    /// Answered with whether the histories are merged, and stored if they name the receiver or a new lineage.
    Merge(HistoryMap),
    /// Like `Merge`, for the proposals of a recovery. It is refused after a probe with a greater epoch.
    AcceptRecovery(HistoryMap),
    /// Answered with a `RecoveryProgress`; the sender repeats the request until that is final.
    Recover(RecoveryStep),
    /// Answered with the IDs of the holders that a release without voters has stored for the range.
    LastHolders(AddressRange),
    /// Answered with whether the receiver's own probe finds a quorum for the whole range.
    HasQuorum(AddressRange),
    /// Like a `Probe` with epoch 0. Answered with a `Ballot` that has the dormant lineages too.
    ProbeLineages {
        /// The addresses in question.
        ranges: Vec<AddressRange>,
        /// The active histories that the reply can omit.
        known: KnownHistories,
    },
}

/// What `lumen recover` asks of a peer, in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Grow the slice over the parts of the range that have no quorum.
    Hold(AddressRange),
    /// Deliver records to their holders.
    Redeliver(Redelivery),
    /// Ask these neighbors once for [`Self::Redeliver`]. Succeeds only if all of them do.
    ForwardRedelivery {
        /// Random, so that no later pass gets the result of this one.
        request_id: u64,
        /// The peers to ask, which can include the receiver.
        peer_ids: Vec<PeerId>,
        /// The content of each request.
        redelivery: Redelivery,
    },
    /// Give new voters to the parts of the range that have no quorum.
    Restart(AddressRange),
}

/// What a recovery asks of every online peer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Redelivery {
    /// The addresses of the records to deliver.
    pub ranges: Vec<AddressRange>,
    /// The time of the recovery, in seconds.
    pub recovery_time: u64,
    /// That of the recovery before it, which a receiver that has just returned may not know yet.
    pub previous_recovery_time: u64,
}

impl Voting {
    /// Sends `request` to another peer.
    pub(crate) async fn send_request<Response: DeserializeOwned>(
        &self,
        peer: &PeerRecord,
        request: &VotingRequest,
    ) -> Result<Response, NetError> {
        let timeout = REQUEST_TIMEOUT + compute_saturation_margin(&self.network);
        let (address, bytes) = (&peer.address, EXPECTED_RESPONSE_BYTES);
        let network = &self.network;
        let response =
            network.send_short_request(address, Service::Voting, request, bytes, timeout);
        Box::pin(response).await.inspect_err(|error| {
            tracing::debug!(peer_id = ?peer.peer_id(), %error, "a voting request failed");
        })
    }

    /// Sends a [`VotingRequest::Probe`] to `peer`, which may be this peer.
    pub(crate) async fn probe_peer(
        self: &Arc<Self>,
        peer: &PeerRecord,
        mut ranges: Vec<AddressRange>,
        epoch: Epoch,
        known: KnownHistories,
    ) -> Option<ProbeReply> {
        if peer.peer_id() == self.own_id {
            return self.answer_probe(&ranges, epoch, &known).await;
        }
        ranges.truncate(MAX_PROBE_RANGE_COUNT);
        let request = VotingRequest::Probe {
            ranges,
            epoch,
            known,
        };
        self.send_request(peer, &request).await.ok()?
    }

    /// Sends a [`VotingRequest::ProbeLineages`] to `peer`, which may be this peer.
    pub(super) async fn probe_lineages(
        &self,
        peer: &PeerRecord,
        mut ranges: Vec<AddressRange>,
        known: KnownHistories,
    ) -> Option<Ballot> {
        if peer.peer_id() == self.own_id {
            return Some(self.answer_lineage_probe(&ranges, &known));
        }
        ranges.truncate(MAX_PROBE_RANGE_COUNT);
        self.send_request(peer, &VotingRequest::ProbeLineages { ranges, known })
            .await
            .ok()
    }

    /// Sends a [`VotingRequest::Merge`] with the parts of `histories` that concern `peer`, which may be this peer.
    pub(crate) async fn send_history_map(
        self: &Arc<Self>,
        peer: &PeerRecord,
        histories: &HistoryMap,
    ) -> Result<(), NetError> {
        let (peer_id, slice_range) = (peer.peer_id(), peer.slice.range());
        let relevant = histories.iter().filter(|(range, history)| {
            let mut voters = history.iter_configurations().flat_map(|it| it.voters());
            range.overlaps(slice_range) || voters.any(|voter| voter.peer_id == peer_id)
        });
        let relevant = relevant.map(|(range, it)| (range, it.clone())).collect();
        let is_stored = match peer_id == self.own_id {
            true => self.answer_merge(histories).await,
            false => {
                self.send_request(peer, &VotingRequest::Merge(relevant))
                    .await?
            }
        };
        is_stored.then_some(()).ok_or(NetError::Closed)
    }

    pub(crate) async fn answer_probe(
        self: &Arc<Self>,
        ranges: &[AddressRange],
        epoch: Epoch,
        known: &KnownHistories,
    ) -> Option<ProbeReply> {
        let ranges = &ranges[..ranges.len().min(MAX_PROBE_RANGE_COUNT)];
        let used_epoch = self.lock_state().voter.reserve_epoch(ranges, epoch);
        if epoch > 0 && self.persist_state().await.is_err() {
            // Only the persistence loop retries, and reports the disk.
            self.report_change();
            return None;
        }
        let ballot = self.close_ballot(self.open_ballot(ranges), known);
        Some(ProbeReply { ballot, used_epoch })
    }

    pub(crate) fn answer_lineage_probe(
        &self,
        ranges: &[AddressRange],
        known: &KnownHistories,
    ) -> Ballot {
        let ranges = &ranges[..ranges.len().min(MAX_PROBE_RANGE_COUNT)];
        let mut ballot = self.close_ballot(self.open_ballot(ranges), known);
        self.read_state(|state| state.attach_dormant_histories(&mut ballot, ranges));
        ballot
    }

    pub(crate) async fn answer_merge(self: &Arc<Self>, histories: &HistoryMap) -> bool {
        if (histories.iter()).any(|(_, history)| history.find_greatest_proposal().is_some()) {
            // A spread follows, which then finds the bound stored.
            self.raise_timestamp_bound(self.membership.get_timestamp_limit());
        }
        !self.merge_histories(histories) || self.persist_state().await.is_ok()
    }

    pub(crate) async fn accept_recovery(self: &Arc<Self>, proposals: &HistoryMap) -> bool {
        self.update_state(|state| state.accept_recovery(proposals))
            && self.persist_state().await.is_ok()
    }
}
