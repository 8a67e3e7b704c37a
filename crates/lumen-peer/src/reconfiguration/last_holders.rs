//! Names the peers that a recovery abandons after a release without voters. No set of reachable holders
//! proves that it has every record of such a release, so only an operator gives a range its first voters.

use std::collections::BTreeSet;

use futures::future::join_all;
use lumen_core::{AddressRange, PeerId};

use super::Reconfiguration;
use crate::membership::Freshness;
use crate::voting::protocol::VotingRequest;

impl Reconfiguration {
    /// The offline peers that this peer or an online holder has stored as last holders of `range`.
    pub(super) async fn find_missing_last_holders(&self, range: AddressRange) -> Vec<PeerId> {
        let (voting, membership) = (&self.services.voting, &self.services.membership);
        let own_id = self.services.identity.peer_key.peer_id();
        let mut holders =
            (voting.list_holders(&[range], Freshness::Fresh).await).unwrap_or_default();
        holders.retain(|holder| holder.peer_id() != own_id);
        let request = VotingRequest::LastHolders(range);
        let requests =
            (holders.iter()).map(|holder| voting.send_request::<Vec<PeerId>>(holder, &request));
        let responses = join_all(requests).await.into_iter().flatten();
        let mut peer_ids = BTreeSet::from_iter(responses.flatten());
        peer_ids.extend(self.slice.list_last_holders(range));
        peer_ids.remove(&own_id);
        let searches = peer_ids.into_iter().map(async |peer_id| {
            (membership.find_peer(peer_id).await.is_none()).then_some(peer_id)
        });
        join_all(searches).await.into_iter().flatten().collect()
    }
}
