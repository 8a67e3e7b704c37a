//! Decides whether the holders' answers prove that a record does not exist.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::PeerId;

use super::message::Absence;

/// The machines that must confirm an absence, unless the recorded holder set is smaller.
const CONFIRMING_MACHINE_COUNT: usize = 3;
/// The answers of all but this many machines include a replica of every write quorum.
const MAX_REDUNDANT_MACHINE_COUNT: usize = 2;

/// The holders of one address, each with its machine ID and its answer so far.
#[derive(Debug, Default)]
pub(super) struct AbsenceTally(BTreeMap<PeerId, (Arc<str>, Option<Absence>)>);

impl AbsenceTally {
    /// `absence` is `None` for a holder that has not answered.
    pub fn set_answer(&mut self, peer_id: PeerId, machine_id: &Arc<str>, absence: Option<Absence>) {
        self.0.insert(peer_id, (machine_id.clone(), absence));
    }

    /// Besides the confirmations, at most a third of the holders may be silent: they could be the
    /// side of a partition on which the record was saved. None may suspect a partition, because the
    /// others may have joined its side later and taken their records from it. None may expect a handoff.
    pub fn is_absence_proven(&self) -> bool {
        let mut confirming_machines = BTreeSet::new();
        let mut recorded_machine_count = 1;
        let mut inconclusive_count = 0;
        for (machine_id, absence) in self.0.values() {
            match absence {
                Some(Absence::Confirmed(authority, _)) => {
                    confirming_machines.insert(machine_id);
                    recorded_machine_count =
                        authority.recorded_machine_count.max(recorded_machine_count);
                }
                Some(Absence::Unconfirmed) => {}
                Some(Absence::PartitionSuspected | Absence::HandoffPending) => return false,
                None => inconclusive_count += 1,
            }
        }
        confirming_machines.len() >= recorded_machine_count.min(CONFIRMING_MACHINE_COUNT)
            && 3 * inconclusive_count <= self.0.len()
    }

    /// Whether the silent holders cannot have the only copies of a saved record. Each must be
    /// settled at 3 confirming machines, so that it brings nothing from another ring, and those
    /// that have not yet failed a neighbor's probe must be fewer than a write quorum.
    pub fn are_silent_holders_redundant(&self) -> bool {
        let mut unsuspected_machines = BTreeSet::new();
        for (peer_id, (machine_id, absence)) in &self.0 {
            if absence.is_some() || self.is_reported(*peer_id, |is_suspected| is_suspected) {
                continue;
            }
            if !self.is_reported(*peer_id, |_| true) {
                return false;
            }
            unsuspected_machines.insert(machine_id);
        }
        unsuspected_machines.len() <= MAX_REDUNDANT_MACHINE_COUNT
    }

    /// Whether enough machines report `peer_id` as settled, with a suspicion that satisfies `predicate`.
    fn is_reported(&self, peer_id: PeerId, predicate: fn(bool) -> bool) -> bool {
        let position = peer_id.position();
        let machines = self
            .0
            .values()
            .filter_map(|(machine_id, absence)| match absence {
                Some(Absence::Confirmed(_, settled)) => {
                    predicate(*settled.get(&position)?).then_some(machine_id)
                }
                _ => None,
            });
        BTreeSet::from_iter(machines).len() >= CONFIRMING_MACHINE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slice::AbsenceAuthority;

    fn confirm_absence(recorded_machine_count: usize) -> Option<Absence> {
        let authority = AbsenceAuthority {
            recorded_machine_count,
        };
        Some(Absence::Confirmed(authority, BTreeMap::new()))
    }

    /// Each character of a string is one holder's machine ID.
    fn is_proven(answers: &[(&str, Option<Absence>)]) -> bool {
        let mut tally = AbsenceTally::default();
        for (machine_ids, absence) in answers {
            for machine_id in machine_ids.chars() {
                tally.set_answer(
                    PeerId([tally.0.len() as u8; 32]),
                    &machine_id.to_string().into(),
                    absence.clone(),
                );
            }
        }
        tally.is_absence_proven()
    }

    #[test]
    fn absence_needs_three_distinct_machines() {
        assert!(is_proven(&[("abc", confirm_absence(12))]));
        assert!(!is_proven(&[
            ("aabb", confirm_absence(12)),
            ("cde", Some(Absence::Unconfirmed))
        ]));
        assert!(!is_proven(&[]));
    }

    #[test]
    fn silent_holders_are_redundant_if_settled_and_fewer_than_a_write_quorum() {
        // Each silent holder is unsettled (`None`), or settled and suspected or not.
        let are_redundant = |confirming_count: u8, silent_holders: &[Option<bool>]| {
            let mut tally = AbsenceTally::default();
            let mut settled = BTreeMap::new();
            for (number, is_suspected) in (confirming_count..).zip(silent_holders) {
                let peer_id = PeerId([number; 32]);
                tally.set_answer(peer_id, &number.to_string().into(), None);
                settled.extend(is_suspected.map(|is_suspected| (peer_id.position(), is_suspected)));
            }
            for number in 0..confirming_count {
                let authority = AbsenceAuthority {
                    recorded_machine_count: 12,
                };
                let absence = Some(Absence::Confirmed(authority, settled.clone()));
                tally.set_answer(PeerId([number; 32]), &number.to_string().into(), absence);
            }
            tally.are_silent_holders_redundant()
        };
        assert!(are_redundant(3, &[Some(false), Some(false), Some(true)]));
        assert!(!are_redundant(3, &[Some(false); 3]));
        assert!(!are_redundant(3, &[Some(false), None]));
        assert!(!are_redundant(2, &[Some(true)]));
    }

    #[test]
    fn largest_recorded_holder_set_applies() {
        assert!(is_proven(&[("a", confirm_absence(1))]));
        assert!(is_proven(&[("ab", confirm_absence(2))]));
        assert!(!is_proven(&[
            ("a", confirm_absence(1)),
            ("b", confirm_absence(3))
        ]));
    }

    #[test]
    fn one_holder_that_suspects_a_partition_prevents_the_proof() {
        assert!(!is_proven(&[
            ("abcdef", confirm_absence(7)),
            ("g", Some(Absence::PartitionSuspected))
        ]));
    }

    #[test]
    fn many_inconclusive_holders_prevent_the_proof() {
        assert!(is_proven(&[("abc", confirm_absence(5)), ("d", None)]));
        assert!(!is_proven(&[("abc", confirm_absence(5)), ("de", None)]));
        assert!(!is_proven(&[
            ("abc", confirm_absence(5)),
            ("d", None),
            ("e", Some(Absence::PartitionSuspected))
        ]));
    }
}
