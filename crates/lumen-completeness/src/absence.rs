//! Whether the holders' answers prove that a range has no further saved record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::{Address, PeerId};
use serde::{Deserialize, Serialize};

use crate::quorum::count_machines;
use crate::{Lineage, WRITE_QUORUM, intersects_every_quorum};

/// An answer with more lineages prevents the proof, because comparing them takes quadratic time.
const MAX_LINEAGE_COUNT: usize = 64;
/// A reader does not follow a referral to more peers.
pub(crate) const MAX_ANNOUNCER_COUNT: usize = 64;

/// A reason why a peer's lack of a record does not show that the record is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Veto {
    /// The range is not complete here.
    Incomplete,
    /// No round with a complete holder has succeeded recently.
    Unreconciled,
    /// The store refused a record, for lack of room or after a disk error, or lost a holder while it
    /// had no recent round.
    Lagging,
    /// The records of a merged ring may not have arrived.
    Merge,
    /// Members with an incompatible wire version may have saved records.
    VersionConflict,
    /// Holders beyond a partition may have saved records.
    PartitionSuspected,
    /// A peer that is no holder has replicas in the range.
    PendingHandoff,
    /// The store has a record that it cannot read, or whose timestamp the reader cannot accept.
    Unreadable,
    /// Holders that no lineage accounts for may have saved records during an outage.
    PartialHolders,
    /// The range has just resumed without a complete source, and authors may have the only copies.
    AuthorAudits,
    /// A reason of a later release.
    #[serde(other)]
    Unknown,
}

impl Veto {
    /// Whether the missing records may be on no holder at all, so that confirmations by other
    /// holders, which may not know the reason, do not count either.
    fn applies_to_all_holders(self) -> bool {
        !matches!(
            self,
            Self::Incomplete | Self::Unreconciled | Self::Lagging | Self::Merge
        )
    }
}

/// Whether a holder confirms that it has every saved record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// It does.
    Confirmed {
        /// The most machines in its holder set at any address of the range, its own included.
        recorded_machine_count: usize,
    },
    /// It does not.
    Vetoed(Veto),
}

/// What one holder's lack of a record means.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// Its own conclusion.
    pub verdict: Verdict,
    /// The distinct lineages that it knows in the range.
    pub lineages: Vec<Lineage>,
    /// The machines of holders that have recently left without a handoff.
    #[serde(default)]
    pub lost_machine_count: usize,
    /// How a reader can resolve [`Veto::PendingHandoff`]. Without it, the veto is final.
    #[serde(default)]
    pub referral: Option<Referral>,
    /// The positions of the holders whose records it has fetched in the last 5 minutes. Empty if
    /// `lost_machine_count` is 0.
    #[serde(default)]
    pub reconciled_positions: BTreeSet<Address>,
}

/// The peers that have announced replicas in a range.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Referral {
    /// The senders of the announcements.
    pub announcer_ids: BTreeSet<PeerId>,
    /// The holder's conclusion about all other records.
    pub verdict: Verdict,
    /// The offline announcers that a proof may omit like silent holders, after a recent round with them.
    #[serde(default)]
    pub omissible_ids: BTreeSet<PeerId>,
}

impl Answer {
    fn get_referral(&self) -> Option<&Referral> {
        self.referral.as_ref().filter(|referral| {
            self.verdict == Verdict::Vetoed(Veto::PendingHandoff)
                && referral.announcer_ids.len() <= MAX_ANNOUNCER_COUNT
        })
    }

    /// Whether the responder, as an announcer, has shown every record that it stores in the range.
    pub fn covers_own_store(&self) -> bool {
        !matches!(
            self.verdict,
            Verdict::Vetoed(Veto::Unreadable | Veto::Unknown)
        )
    }
}

impl Answer {
    fn continues_lineage(&self, lineage: &Lineage) -> bool {
        self.lineages.iter().all(|it| it.descends_from(lineage))
    }
}

/// All online holders of a range, each with its machine ID and its answer so far.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    holders: BTreeMap<PeerId, (Arc<str>, Option<Answer>)>,
    /// The silent holders that no proof may omit.
    required_ids: BTreeSet<PeerId>,
    /// The announcers that had answered before any holder was asked. A later answer proves nothing:
    /// a handoff can move a record from the announcer to holders that have already answered.
    pub answered_announcer_ids: BTreeSet<PeerId>,
}

impl Tally {
    /// Adds a holder, which is silent until it has an answer.
    pub fn add_holder(&mut self, peer_id: PeerId, machine_id: &Arc<str>) {
        self.holders.insert(peer_id, (machine_id.clone(), None));
    }

    /// Keeps a holder from being among the silent ones that a proof omits.
    pub fn require_answer(&mut self, peer_id: PeerId) {
        self.required_ids.insert(peer_id);
    }

    /// Records the answer of a holder that has been added.
    pub fn set_answer(&mut self, peer_id: PeerId, answer: Answer) {
        self.required_ids.remove(&peer_id);
        (self.holders.entry(peer_id)).and_modify(|(_, slot)| *slot = Some(answer));
    }

    /// The holders that have not answered, with their machine IDs.
    pub fn iter_silent_holders(&self) -> impl Iterator<Item = (PeerId, &str)> {
        let silent = self
            .holders
            .iter()
            .filter(|(_, (_, answer))| answer.is_none());
        silent.map(|(peer_id, (machine_id, _))| (*peer_id, &**machine_id))
    }

    /// Whether a proof may omit the silent holders. Recently lost ones count too, beside the silent
    /// ones whose old records no answering holder has fetched.
    pub fn has_enough_answers(&self) -> bool {
        let unreconciled = (self.iter_silent_holders()).filter(|(id, _)| !self.is_reconciled(*id));
        self.required_ids.is_empty()
            && intersects_every_quorum(self.iter_silent_holders().map(|(_, machine_id)| machine_id))
            && !self.has_quorum_with_lost_machines(unreconciled.map(|(_, id)| id))
    }

    /// Whether an answering holder has fetched the records of `peer_id` in the last 5 minutes.
    fn is_reconciled(&self, peer_id: PeerId) -> bool {
        let position = peer_id.position();
        (self.iter_answers()).any(|(_, it)| it.reconciled_positions.contains(&position))
    }

    /// Whether the silent holders and the recently lost ones may be all replicas of a write.
    pub fn may_omit_last_replicas(&self) -> bool {
        self.has_quorum_with_lost_machines(self.iter_silent_holders().map(|(_, id)| id))
    }

    fn has_quorum_with_lost_machines<'a>(&self, silent_ids: impl Iterator<Item = &'a str>) -> bool {
        let silent_count = count_machines(silent_ids);
        silent_count > 0
            && (self.iter_answers()).any(|(_, answer)| {
                answer.lost_machine_count >= WRITE_QUORUM.saturating_sub(silent_count)
            })
    }

    /// The answer of `peer_id`, unless it is silent.
    pub fn get_answer(&self, peer_id: PeerId) -> Option<&Answer> {
        self.holders.get(&peer_id)?.1.as_ref()
    }

    /// The announcers that the answers name, without [`Self::answered_announcer_ids`] and those
    /// that a proof may omit.
    pub fn list_unanswered_announcers(&self) -> BTreeSet<PeerId> {
        (self.iter_answers())
            .filter_map(|(_, answer)| answer.get_referral())
            .flat_map(|referral| {
                let mut ids = &referral.announcer_ids - &self.answered_announcer_ids;
                ids.retain(|id| !referral.omissible_ids.contains(id) || !self.is_reconciled(*id));
                ids
            })
            .collect()
    }

    /// Whether the peers that answered together have every saved record of the range.
    pub fn is_proven(&self) -> bool {
        self.is_proven_except_for_announcers() && self.list_unanswered_announcers().is_empty()
    }

    /// Whether the proof needs no answer of a further holder.
    pub fn is_proven_except_for_announcers(&self) -> bool {
        let mut confirmations = Vec::new();
        let mut required_count = 1;
        for (machine_id, answer) in self.iter_answers() {
            match answer
                .get_referral()
                .map_or(answer.verdict, |it| it.verdict)
            {
                _ if answer.lineages.len() > MAX_LINEAGE_COUNT => return false,
                Verdict::Confirmed {
                    recorded_machine_count,
                } => {
                    confirmations.push((machine_id, answer));
                    required_count = required_count.max(recorded_machine_count.min(WRITE_QUORUM));
                }
                Verdict::Vetoed(veto) if veto.applies_to_all_holders() => return false,
                Verdict::Vetoed(_) => {}
            }
        }
        let is_continued = |lineage: &Lineage| {
            lineage.is_current()
                || (confirmations.iter()).any(|(_, answer)| answer.continues_lineage(lineage))
        };
        self.has_enough_answers()
            && count_machines(confirmations.iter().map(|(id, _)| *id)) >= required_count
            && (self.iter_answers()).all(|(_, answer)| answer.lineages.iter().all(is_continued))
    }

    /// Whether holders confirm absence, and none of them continues `lineage`.
    pub(crate) fn is_contradicted(&self, lineage: &Lineage) -> bool {
        let mut confirmations = (self.iter_answers().map(|(_, answer)| answer))
            .filter(|answer| matches!(answer.verdict, Verdict::Confirmed { .. }))
            .peekable();
        confirmations.peek().is_some() && !confirmations.any(|it| it.continues_lineage(lineage))
    }

    /// The machine of each holder with a veto, apart from announcements that a referral lists.
    pub fn iter_vetoes(&self) -> impl Iterator<Item = (&str, Veto)> {
        self.iter_answers().filter_map(|(machine_id, answer)| {
            match answer
                .get_referral()
                .map_or(answer.verdict, |it| it.verdict)
            {
                Verdict::Vetoed(veto) => Some((machine_id, veto)),
                Verdict::Confirmed { .. } => None,
            }
        })
    }

    fn iter_answers(&self) -> impl Iterator<Item = (&str, &Answer)> {
        (self.holders.values())
            .filter_map(|(machine_id, answer)| Some((&**machine_id, answer.as_ref()?)))
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::Timestamp;

    use super::*;
    use crate::Claim;

    #[test]
    fn answer_with_too_many_lineages_prevents_the_proof() {
        for (lineage_count, expected) in [(MAX_LINEAGE_COUNT, true), (MAX_LINEAGE_COUNT + 1, false)]
        {
            let lineage = Claim::without_holders(Timestamp::MAX, Arc::default()).to_lineage();
            let answer = Answer {
                verdict: Verdict::Confirmed {
                    recorded_machine_count: 1,
                },
                lineages: vec![lineage; lineage_count],
                referral: None,
                lost_machine_count: 0,
                reconciled_positions: Default::default(),
            };
            let (mut tally, peer_id) = (Tally::default(), PeerId([0; 32]));
            tally.add_holder(peer_id, &"machine".into());
            tally.set_answer(peer_id, answer);
            assert_eq!(tally.is_proven(), expected);
        }
    }
}
