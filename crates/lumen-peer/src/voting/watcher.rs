//! Waits for the changes that concern the voters. Most changes of a neighborhood concern other peers.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::PeerId;
use tokio::sync::watch;

use super::Voting;
use crate::membership::Neighborhood;
use crate::neighborhood_changes::has_relevant_change;

pub(crate) struct VoterWatcher<'a> {
    voting: &'a Voting,
    ledger_changes: watch::Receiver<()>,
    neighborhood_changes: watch::Receiver<Arc<Neighborhood>>,
    /// The neighborhood at [`Self::mark_unchanged`].
    neighborhood: Arc<Neighborhood>,
    /// The voters of the ledger, in ascending order. `None` after a change of it.
    voter_ids: Option<Vec<PeerId>>,
}

impl<'a> VoterWatcher<'a> {
    pub fn new(voting: &'a Voting) -> Self {
        Self {
            voting,
            ledger_changes: voting.watch_changes(),
            neighborhood_changes: voting.membership.watch_neighborhood(),
            neighborhood: voting.membership.get_neighborhood(),
            voter_ids: None,
        }
    }

    /// Call this before reading the ledger and the view.
    pub fn mark_unchanged(&mut self) {
        if self.ledger_changes.borrow_and_update().has_changed() {
            self.voter_ids = None;
        }
        self.neighborhood = self.neighborhood_changes.borrow_and_update().clone();
    }

    /// Waits until the ledger has changed, or the view of a voter that it names. With
    /// `includes_other_peers`, the view of any neighbor counts. It is cancel-safe.
    pub async fn wait_for_change(&mut self, includes_other_peers: bool) {
        loop {
            tokio::select! {
                biased;
                _ = self.ledger_changes.changed() => {
                    self.voter_ids = None;
                    return;
                }
                _ = self.neighborhood_changes.changed() => {}
            }
            if includes_other_peers || self.has_voter_changed() {
                return;
            }
        }
    }

    fn has_voter_changed(&mut self) -> bool {
        let (old, new) = (
            &self.neighborhood,
            self.neighborhood_changes.borrow().clone(),
        );
        let voter_ids = self
            .voter_ids
            .get_or_insert_with(|| list_voter_ids(self.voting));
        let is_known_range_relevant = |id: &PeerId| {
            old.known_range.contains(id.position()) != new.known_range.contains(id.position())
        };
        has_relevant_change(old, &new, |peer| {
            voter_ids.binary_search(&peer.peer_id()).is_ok()
        }) || old.known_range != new.known_range && voter_ids.iter().any(is_known_range_relevant)
    }
}

fn list_voter_ids(voting: &Voting) -> Vec<PeerId> {
    voting.read_state(|state| {
        let ledger = state.ledger();
        let histories = (ledger.histories().iter()).chain(ledger.dormant_histories().iter());
        let configurations = histories.flat_map(|it| it.1.iter_configurations());
        let voters = configurations.flat_map(|it| it.voters());
        Vec::from_iter(BTreeSet::from_iter(voters.map(|it| it.peer_id)))
    })
}
