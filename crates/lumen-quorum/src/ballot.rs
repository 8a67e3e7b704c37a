//! What a peer adds to its reply to a request.

use std::collections::BTreeSet;

use lumen_core::ranges::RangeSet;
use lumen_core::{AddressRange, RingMap};
use serde::{Deserialize, Serialize};

use crate::encoding::HistoryList;
use crate::history::HistoryDigest;
use crate::{Epoch, HistoryMap, Incarnation, StoreId};

/// The digests of the histories that a requester has, and that a [`Ballot`] thus need not contain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownHistories(pub(crate) BTreeSet<HistoryDigest>);

/// One range of a [`Ballot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Vote {
    /// The peer's durable history, from before the work until after it.
    pub stamp: HistoryDigest,
    /// The vote counts only in configurations of greater epochs. `None` if the peer gives no vote.
    pub vote_floor: Option<Epoch>,
}

/// A peer's votes for one piece of work. The default has no vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The store that did the work.
    pub store_id: StoreId,
    /// The process that did the work.
    pub incarnation: Incarnation,
    pub(crate) votes: Vec<(AddressRange, Vote)>,
    /// The stamps that the requester did not know.
    pub(crate) histories: HistoryList,
    /// Only in the reply to a probe of lineages.
    pub(crate) dormant_histories: Option<Box<HistoryMap>>,
    /// The time of the latest recovery in the whole ring that the peer knows, or 0. No vote depends on it.
    pub recovery_time: u64,
}

impl Ballot {
    /// Removes the votes in `ranges`, where the work has failed. The stamps stay.
    pub fn withhold_votes(&mut self, ranges: impl IntoIterator<Item = AddressRange>) {
        let mut ranges = ranges.into_iter().peekable();
        if ranges.peek().is_none() {
            return;
        }
        let mut votes = RingMap::from_iter(self.votes.drain(..));
        for range in ranges {
            votes.update_range(range, |vote| vote.vote_floor = None);
        }
        let votes = votes.iter_range(AddressRange::FULL);
        self.votes = votes.map(|(range, vote)| (range, *vote)).collect();
    }

    /// Leaves only the digests of the stamps. A vote then counts only in a tally that knows its stamp.
    pub fn remove_histories(&mut self) {
        self.histories = HistoryList::default();
    }

    /// The addresses at which the work succeeded, whether or not the peer is a voter there.
    pub fn list_voted_ranges(&self) -> Vec<AddressRange> {
        let votes = self.votes.iter().filter(|it| it.1.vote_floor.is_some());
        RangeSet::from_iter(votes.map(|(range, _)| *range)).list_ranges()
    }

    /// The bytes that a signature of the ballot must cover. They leave out the histories, which the
    /// stamps identify.
    pub fn encode_for_signature(&self) -> Vec<u8> {
        postcard::to_vec(&(self.store_id, self.incarnation, &self.votes))
            .expect("a ballot is serializable")
    }
}
