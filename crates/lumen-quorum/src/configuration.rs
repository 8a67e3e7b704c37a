//! A set of voters, and its quorum rule.

use std::sync::Arc;

use lumen_core::PeerId;
use serde::{Deserialize, Serialize};

/// The most voters that an address has.
pub const MAX_VOTER_COUNT: usize = 9;

/// Only the founder's first configuration has this epoch.
pub(crate) const FOUNDING_EPOCH: Epoch = 1;

/// Orders configurations.
pub type Epoch = u64;
/// Random. A peer draws a new one when it has lost its log or its [`Ledger`](crate::Ledger).
pub type StoreId = u64;
/// Random. A peer draws one at every process start, and never stores it.
pub type Incarnation = u64;

/// One process of one store, as a configuration names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Voter {
    /// The peer.
    pub peer_id: PeerId,
    /// The peer's machine. No two voters of a configuration share one.
    pub machine_id: Arc<str>,
    /// Only this store's votes count.
    pub store_id: StoreId,
    /// The votes of any other incarnation count as those of a restarted voter.
    pub incarnation: Incarnation,
}

/// The voters of an address. Configurations are totally ordered by epoch and then by voters.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Configuration {
    epoch: Epoch,
    voters: Vec<Voter>,
}

impl Configuration {
    /// Keeps one of `voters` per peer.
    pub fn new(epoch: Epoch, mut voters: Vec<Voter>) -> Arc<Self> {
        voters.sort_unstable();
        voters.dedup_by_key(|voter| voter.peer_id);
        Arc::new(Self { epoch, voters })
    }

    /// The epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The voters, by peer ID.
    pub fn voters(&self) -> &[Voter] {
        &self.voters
    }

    /// Whether a store with `vote_floor` can vote in this configuration.
    pub fn admits_store(&self, peer_id: PeerId, store_id: StoreId, vote_floor: Epoch) -> bool {
        let is_named = |voter: &Voter| voter.peer_id == peer_id && voter.store_id == store_id;
        self.epoch > vote_floor && self.voters.iter().any(is_named)
    }

    /// Whether the votes are a quorum. `list_votes` yields the incarnations that have voted for a voter.
    ///
    /// A restarted voter may run on an old disk image. So up to [`Self::get_divergence_bound`] of
    /// them are discounted, and the others must still be half of the voters.
    pub fn has_quorum<'a, Votes: IntoIterator<Item = Incarnation>>(
        &'a self,
        list_votes: impl Fn(&'a Voter) -> Votes,
    ) -> bool {
        let (mut vote_count, mut restarted_count) = (0, 0);
        for voter in &self.voters {
            let votes = list_votes(voter).into_iter();
            if let Some(is_restarted) = votes.map(|it| it != voter.incarnation).min() {
                vote_count += 1;
                restarted_count += usize::from(is_restarted);
            }
        }
        let discount = restarted_count.min(self.get_divergence_bound());
        2 * vote_count > self.voters.len() && 2 * (vote_count - discount) >= self.voters.len()
    }

    /// How many voters may run on a reverted or duplicated disk without a wrong answer. A sole voter
    /// thus has no quorum after a restart, except the founder, whose image begins another lineage.
    pub fn get_divergence_bound(&self) -> usize {
        match self.voters.len() {
            1 if self.epoch == FOUNDING_EPOCH => 0,
            0..MAX_VOTER_COUNT => 1,
            _ => 2,
        }
    }
}
