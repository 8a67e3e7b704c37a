//! Finds the online peers that a recovery goes on without. Only a peer's own report of a faulty disk
//! counts: one that merely does not answer may be the only one with a record, behind a bad path.

use std::time::Duration;

use tokio::time::timeout;

use super::Reconfiguration;
use crate::membership::PeerRecord;
use crate::timeouts::REQUEST_TIMEOUT;
use crate::voting::protocol::VotingRequest;

impl Reconfiguration {
    /// Whether `peer`, which may be this peer, reports a faulty disk.
    pub(super) async fn has_faulty_disk(&self, peer: &PeerRecord) -> bool {
        if peer.peer_id() == self.services.identity.peer_key.peer_id() {
            return self.is_own_disk_faulty().await;
        }
        let response = (self.services.voting).send_request(peer, &VotingRequest::CheckDisk);
        response.await.unwrap_or(false)
    }

    pub(super) async fn is_own_disk_faulty(&self) -> bool {
        self.services.store.get_statistics().unreadable_bytes > 0
            || self.probe_own_disk(REQUEST_TIMEOUT / 2).await != Some(true)
    }

    /// Whether the disk takes a write. `None` if that has not ended within `duration`.
    pub(super) async fn probe_own_disk(&self, duration: Duration) -> Option<bool> {
        let store = self.services.store.clone();
        let probe = (self.services.executor()).run_disk_job(move || store.probe_disk().is_ok());
        timeout(duration, probe).await.ok()
    }
}
