//! Waits for the changes that concern the voters. Most changes of a neighborhood concern other peers.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::watch;

use super::Voting;
use crate::membership::Neighborhood;

pub(crate) struct VoterWatcher<'a> {
    voting: &'a Voting,
    ledger_changes: watch::Receiver<()>,
    neighborhood_changes: watch::Receiver<Arc<Neighborhood>>,
    /// The neighborhood at [`Self::mark_unchanged`].
    neighborhood: Arc<Neighborhood>,
}

impl<'a> VoterWatcher<'a> {
    pub fn new(voting: &'a Voting) -> Self {
        Self {
            voting,
            ledger_changes: voting.watch_changes(),
            neighborhood_changes: voting.membership.watch_neighborhood(),
            neighborhood: voting.membership.get_neighborhood(),
        }
    }

    /// Call this before reading the ledger and the view.
    pub fn mark_unchanged(&mut self) {
        self.ledger_changes.mark_unchanged();
        self.neighborhood = self.neighborhood_changes.borrow_and_update().clone();
    }

    /// Waits until the ledger has changed, or the view of a voter that it names. With
    /// `includes_other_peers`, the view of any neighbor counts. It is cancel-safe.
    pub async fn wait_for_change(&mut self, includes_other_peers: bool) {
        loop {
            tokio::select! {
                biased;
                _ = self.ledger_changes.changed() => return,
                _ = self.neighborhood_changes.changed() => {}
            }
            if includes_other_peers || self.has_voter_changed() {
                return;
            }
        }
    }

    fn has_voter_changed(&self) -> bool {
        let (old, new) = (
            &self.neighborhood,
            self.neighborhood_changes.borrow().clone(),
        );
        let voter_ids = self.voting.read_state(|state| {
            let ledger = state.ledger();
            let histories = (ledger.histories().iter()).chain(ledger.dormant_histories().iter());
            let configurations = histories.flat_map(|it| it.1.iter_configurations());
            BTreeSet::from_iter(
                configurations
                    .flat_map(|it| it.voters())
                    .map(|it| it.peer_id),
            )
        });
        let [old_view, new_view] = [old, &new].map(|neighborhood| {
            let neighbors = neighborhood.neighbors.iter();
            let records = neighbors.filter(|it| voter_ids.contains(&it.peer_id()));
            let states = voter_ids.iter().map(|id| {
                let is_suspected = neighborhood.suspected_ids.contains(id);
                (
                    is_suspected,
                    neighborhood.known_range.contains(id.position()),
                )
            });
            (
                (neighborhood.epoch, neighborhood.is_known),
                Vec::from_iter(records.map(Arc::as_ptr)),
                Vec::from_iter(states),
            )
        });
        old_view != new_view
    }
}
