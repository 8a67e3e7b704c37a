//! What membership suggests about voters. It decides when to act, and never an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_quorum::{Branch, Configuration, Incarnation, Voter, VoterHistory};
use tokio::time::Instant;

use super::Voting;
use crate::membership::{Neighborhood, PeerRecord};

/// How long a saturation counts. Work that waits for its end would otherwise start in every pause of it.
const SATURATION_LIFETIME: Duration = Duration::from_secs(20);

/// The online neighbors and this peer.
pub(crate) struct VoterView {
    pub neighborhood: Arc<Neighborhood>,
    pub records: BTreeMap<PeerId, Arc<PeerRecord>>,
    /// Whether this peer is so busy that silence is no sign of a failure.
    pub is_saturated: bool,
}

impl Voting {
    /// `None` while the neighborhood is unknown.
    pub fn get_view(&self) -> Option<VoterView> {
        let membership = &self.membership;
        let neighborhood = membership.get_neighborhood();
        let records = (neighborhood.neighbors.iter().cloned()).chain([membership.get_own_record()]);
        let records = records.map(|record| (record.peer_id(), record)).collect();
        (neighborhood.is_known).then_some(VoterView {
            neighborhood,
            records,
            is_saturated: self.was_saturated(),
        })
    }

    /// Whether a request from `sent_at` that `peer_id` has not answered may only be waiting in a backlog.
    pub fn is_peer_delayed(&self, peer_id: &PeerId, sent_at: Instant) -> bool {
        self.was_saturated()
            || self.network.load().is_peer_busy(peer_id)
            || self.network.get_arrival_time(peer_id) > Some(sent_at)
    }

    /// Whether the network has been saturated within [`SATURATION_LIFETIME`].
    pub fn was_saturated(&self) -> bool {
        let mut saturated_at = self.saturated_at.lock();
        if self.network.is_saturated() {
            *saturated_at = Some(Instant::now());
        }
        saturated_at.is_some_and(|time| time.elapsed() < SATURATION_LIFETIME)
    }
}

impl VoterView {
    /// Whether the online voters would be a quorum of each configuration of `branch`.
    pub fn suggests_branch_quorum(&self, branch: &Branch) -> bool {
        branch.iter_configurations().next().is_some()
            && branch.iter_configurations().all(|configuration| {
                configuration
                    .has_quorum(|it| self.records.get(&it.peer_id).map(|it| it.incarnation))
            })
    }

    /// Whether so many voters of `history` are offline, or among `silent_ids`, that no request can find a
    /// quorum. Voters beyond the known range count as online.
    pub fn excludes_quorum(&self, history: &VoterHistory, silent_ids: &BTreeSet<PeerId>) -> bool {
        let find_incarnation = |voter: &Voter| match self.records.get(&voter.peer_id) {
            Some(record) => (!silent_ids.contains(&voter.peer_id)).then_some(record.incarnation),
            None => (!self.is_offline(voter.peer_id)).then_some(voter.incarnation),
        };
        (history.iter_configurations()).any(|it| !it.has_quorum(find_incarnation))
    }

    /// Whether a configuration of `history` has no quorum without the voters that ask to be replaced.
    pub fn is_quorum_at_risk(&self, history: &VoterHistory) -> bool {
        let find_incarnation = |voter: &Voter| self.find_staying_incarnation(voter);
        (history.iter_configurations()).any(|it| !it.has_quorum(find_incarnation))
    }

    /// Whether the staying, unsuspected voters of `configuration` are a quorum without any one of them.
    pub fn has_spare_vote(&self, configuration: &Configuration) -> bool {
        configuration.voters().iter().all(|lost_voter| {
            configuration.has_quorum(|voter| {
                (self.find_staying_incarnation(voter))
                    .filter(|_| voter != lost_voter && !self.is_absent(voter.peer_id))
            })
        })
    }

    fn find_staying_incarnation(&self, voter: &Voter) -> Option<Incarnation> {
        let record = self.records.get(&voter.peer_id)?;
        (!record.target_range.is_empty()).then_some(record.incarnation)
    }

    pub fn is_offline(&self, peer_id: PeerId) -> bool {
        !self.records.contains_key(&peer_id)
            && self.neighborhood.known_range.contains(peer_id.position())
    }

    /// Whether the peer is offline or suspected, so that a request would cost all retransmissions.
    pub fn is_absent(&self, peer_id: PeerId) -> bool {
        self.is_offline(peer_id) || self.neighborhood.suspected_ids.contains(&peer_id)
    }

    /// Like [`Self::suggests_branch_quorum`], for all lineages.
    pub fn suggests_quorum(&self, history: &VoterHistory) -> bool {
        history.iter_installed().next().is_some()
            && (history.branches().values()).all(|it| self.suggests_branch_quorum(it))
    }
}
