//! The progress of a cross-check, and when its remaining holders no longer matter. No I/O.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_core::{AddressRange, IdPrefix};

/// This many holders of an address can be skipped without missing a saved write.
pub(super) const REDUNDANT_HOLDER_COUNT: usize = 2;

/// A holder's machine ID, and the range that is checked with that holder.
pub(super) type CheckScope = (Arc<str>, AddressRange);

/// How the check of one holder ended.
pub(super) enum Verdict {
    Reconciled,
    /// It did not answer a dial.
    Offline,
    /// It was not needed, or was connected and did not finish a round.
    Skipped,
}

/// The checks in each state.
#[derive(Debug, Default)]
pub(super) struct CheckCounts {
    running: Vec<CheckScope>,
    /// Those of the running checks that are in a round.
    pub in_round: usize,
    pub reconciled: usize,
    offline: usize,
    skipped: Vec<CheckScope>,
    /// The records that rounds fetched and that the transfer's source is not known to have by now.
    pub found_ids: BTreeSet<IdPrefix>,
    /// Whether rounds fetched further records, too many to list.
    has_unlisted_records: bool,
    /// Whether the running checks have had the time that a reachable holder needs.
    is_overdue: bool,
    is_redundant: bool,
}

impl CheckCounts {
    pub fn start_checks(&mut self, scopes: Vec<CheckScope>) {
        (self.running, self.is_overdue) = (scopes, false);
        self.update_redundancy();
    }

    pub fn mark_overdue(&mut self) {
        self.is_overdue = true;
        self.update_redundancy();
    }

    /// `received_ids` is `None` if the round received too many records to list.
    pub fn finish_round(&mut self, received_ids: Option<Vec<IdPrefix>>) {
        self.in_round -= 1;
        self.has_unlisted_records |= received_ids.is_none();
        self.found_ids.extend(received_ids.into_iter().flatten());
    }

    pub fn finish_check(&mut self, scope: CheckScope, verdict: Verdict) {
        self.running.extract_if(.., |other| *other == scope).next();
        match verdict {
            Verdict::Reconciled => self.reconciled += 1,
            Verdict::Offline => self.offline += 1,
            Verdict::Skipped => self.skipped.push(scope),
        }
        self.update_redundancy();
    }

    /// Whether the running and skipped holders cannot include all 3 replicas of any write.
    pub fn are_running_checks_redundant(&self) -> bool {
        self.is_redundant
    }

    /// If few holders answer, this peer is more likely slow than all the others offline. If those
    /// that answer keep differing, writes are not reaching every holder, so the silent ones can matter.
    pub fn can_abandon_dials(&self) -> bool {
        self.in_round == 0
            && self.found_ids.is_empty()
            && !self.has_unlisted_records
            && 2 * self.reconciled >= self.running.len() + self.offline + self.skipped.len()
    }

    /// Replicas share an address and no machine. That is used only for overdue checks, because
    /// further rounds also find records that have lost a replica.
    fn update_redundancy(&mut self) {
        let scopes = || self.running.iter().chain(&self.skipped);
        let count_machines = |address| {
            let covering = scopes().filter(|(_, range)| range.contains(address));
            BTreeSet::from_iter(covering.map(|(machine_id, _)| machine_id)).len()
        };
        // The most ranges overlap at the start of one of them.
        let mut counts = scopes().map(|(_, range)| count_machines(range.start()));
        self.is_redundant = scopes().count() <= REDUNDANT_HOLDER_COUNT
            || (self.is_overdue && counts.all(|count| count <= REDUNDANT_HOLDER_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_counts(holders: &[(&str, u32)]) -> CheckCounts {
        let create_scope =
            |&(machine_id, start): &(&str, u32)| (machine_id.into(), AddressRange::new(start, 10));
        let mut counts = CheckCounts::default();
        counts.start_checks(holders.iter().map(create_scope).collect());
        counts
    }

    #[test]
    fn overdue_checks_are_redundant_unless_three_machines_share_an_address() {
        for (holders, expected) in [
            ([("a", 0), ("b", 5), ("c", 10)], true),
            ([("a", 0), ("b", 5), ("a", 9)], true),
            ([("a", 0), ("b", 5), ("c", 9)], false),
            ([("a", u32::MAX), ("b", 5), ("c", 8)], false),
        ] {
            let mut counts = create_counts(&holders);
            assert!(!counts.are_running_checks_redundant());
            counts.mark_overdue();
            assert_eq!(counts.are_running_checks_redundant(), expected);
            counts.finish_check(counts.running[0].clone(), Verdict::Skipped);
            assert_eq!(counts.are_running_checks_redundant(), expected);
        }
    }
}
