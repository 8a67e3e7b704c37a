//! The peers outside the holders that one read or listing step must ask, because they have announced
//! replicas pending handoff.
//!
//! Records move from announcers to holders, so the reader asks the holders again after the announcers.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use lumen_completeness::{Answer, Tally};
use lumen_core::PeerId;

use super::Reads;
use crate::membership::PeerRecord;

/// How often the holders may name further announcers before the reader gives up.
const MAX_PASS_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Announcers {
    asked_ids: BTreeSet<PeerId>,
    /// For [`Tally::answered_announcer_ids`].
    pub answered_ids: BTreeSet<PeerId>,
    pass_count: usize,
}

impl Announcers {
    /// The online peers among the announcers that `tally` newly names, or `None` if it names none.
    /// The caller also asks the own store, which may be among them.
    pub async fn start_pass(
        &mut self,
        reads: &Reads,
        tally: &Tally,
    ) -> Option<Vec<Arc<PeerRecord>>> {
        let mut ids = &tally.list_unanswered_announcers() - &self.asked_ids;
        if ids.is_empty() || self.pass_count == MAX_PASS_COUNT {
            return None;
        }
        self.pass_count += 1;
        self.asked_ids.extend(&ids);
        ids.remove(&reads.identity.peer_key.peer_id());
        let peers = join_all(ids.into_iter().map(|id| reads.membership.find_peer(id))).await;
        Some(peers.into_iter().flatten().collect())
    }

    pub fn record_answer(&mut self, peer_id: PeerId, answer: &Answer) {
        if answer.covers_own_store() {
            self.answered_ids.insert(peer_id);
        }
    }
}
