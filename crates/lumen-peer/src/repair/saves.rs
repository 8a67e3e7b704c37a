//! Which of the author's saves each task covers. It performs no I/O.
//!
//! The **checkpoint** is a network time before which every save is confirmed. It is the only stored
//! state of the repair queue.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use lumen_core::{AddressRange, IdPrefix, Timestamp};

/// Older saves are audited only if they are among the latest ones.
const MAX_AUDIT_AGE: Duration = Duration::from_hours(24);
/// Network time can move back by minutes, so the checkpoint lies this far before what it proves.
const NETWORK_TIME_MARGIN: Duration = Duration::from_secs(600);
/// Further unconfirmed saves are left to an audit.
const MAX_UNCONFIRMED_COUNT: usize = 1 << 16;

pub(super) struct Saves {
    /// The work of `Task::Recheck`, each with the time at which it was added.
    unconfirmed_ids: BTreeMap<IdPrefix, Timestamp>,
    slice_range: AddressRange,
    pub checkpoint: Timestamp,
    /// The save times of `Task::FullAudit`. All later ones belong to `Task::RecentAudit`.
    audit_period: Range<Timestamp>,
}

impl Default for Saves {
    fn default() -> Self {
        Self {
            unconfirmed_ids: BTreeMap::new(),
            slice_range: AddressRange::EMPTY,
            checkpoint: Timestamp::MIN,
            audit_period: Timestamp::MIN..Timestamp::MIN,
        }
    }
}

/// The lowest ID at the start of `range`.
pub(super) fn get_first_id(range: AddressRange) -> u128 {
    u128::from(range.start()) << 96
}

impl Saves {
    /// Forgets the saves in the slice, which gossip spreads. Returns the previous range.
    pub fn set_slice(&mut self, slice_range: AddressRange) -> AddressRange {
        if self.slice_range != slice_range {
            (self.unconfirmed_ids).retain(|id, _| !slice_range.contains(id.address()));
        }
        std::mem::replace(&mut self.slice_range, slice_range)
    }

    /// Returns false if the `ids` outside the slice do not all fit.
    pub fn try_add_ids(&mut self, ids: Vec<IdPrefix>, now: Timestamp) -> bool {
        for id in ids {
            if self.slice_range.contains(id.address()) {
                continue;
            }
            if self.unconfirmed_ids.len() == MAX_UNCONFIRMED_COUNT {
                return false;
            }
            self.unconfirmed_ids.entry(id).or_insert(now);
        }
        true
    }

    pub fn remove_id(&mut self, id: &IdPrefix) {
        self.unconfirmed_ids.remove(id);
    }

    /// The unconfirmed saves in `range`, which does not cross address 0, in ID order.
    pub fn iter_unconfirmed_ids(&self, range: AddressRange) -> impl Iterator<Item = IdPrefix> {
        let later = (self.unconfirmed_ids).range(IdPrefix::from_u128(get_first_id(range))..);
        (later.map(|(id, _)| *id)).take_while(move |id| range.contains(id.address()))
    }

    pub fn get_unconfirmed_count(&self) -> usize {
        self.unconfirmed_ids.len()
    }

    /// The save times of `Task::RecentAudit`, or else of `Task::FullAudit`.
    pub fn get_audit_period(&self, is_recent: bool) -> Range<Timestamp> {
        let Range { start, end } = self.audit_period;
        match is_recent {
            true => start.max(end)..Timestamp::MAX,
            false => start..end,
        }
    }

    /// The audits cover the last day, and all saves since `oldest_time`. An age alone would exclude
    /// every save of an author that returns after days.
    pub fn set_audit_start(&mut self, now: Timestamp, oldest_time: Timestamp) {
        self.audit_period.start = oldest_time.min(now.saturating_sub(MAX_AUDIT_AGE));
    }

    /// Divides the audits that start from `now` on at the checkpoint.
    pub fn update_audit_boundary(&mut self, now: Timestamp) {
        self.audit_period.end = (self.checkpoint).min(now.saturating_sub(NETWORK_TIME_MARGIN));
    }

    /// Call it while `Task::RecentAudit` has no work. Small advances are skipped, to spare the disk.
    pub fn advance_checkpoint(&mut self, now: Timestamp) {
        let oldest_time = (self.unconfirmed_ids.values()).fold(now, |time, other| time.min(*other));
        let time = oldest_time.saturating_sub(NETWORK_TIME_MARGIN);
        let skipped = self.checkpoint..self.checkpoint.saturating_add(NETWORK_TIME_MARGIN / 2);
        if !skipped.contains(&time) {
            self.checkpoint = time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(seconds: i64) -> Timestamp {
        Timestamp(seconds * 1_000_000)
    }

    #[test]
    fn checkpoint_stays_before_the_oldest_unconfirmed_save() {
        let (mut saves, id) = (Saves::default(), IdPrefix([1; 16]));
        assert!(saves.try_add_ids(vec![id], create_time(1000)));
        saves.advance_checkpoint(create_time(9000));
        assert_eq!(saves.checkpoint, create_time(400));
        saves.remove_id(&id);
        saves.advance_checkpoint(create_time(9000));
        assert_eq!(saves.checkpoint, create_time(8400));
    }

    #[test]
    fn audit_period_ends_at_the_checkpoint_but_never_in_the_last_minutes() {
        for (checkpoint, expected_end) in [(0, 13_600), (50_000, 50_000), (200_000, 99_400)] {
            let mut saves = Saves {
                checkpoint: create_time(checkpoint),
                ..Saves::default()
            };
            saves.update_audit_boundary(create_time(100_000));
            saves.set_audit_start(create_time(100_000), create_time(90_000));
            assert_eq!(saves.get_audit_period(false).start, create_time(13_600));
            assert_eq!(
                saves.get_audit_period(true).start,
                create_time(expected_end)
            );
        }
    }

    #[test]
    fn unconfirmed_saves_are_bounded() {
        let mut saves = Saves::default();
        let ids = (0..=MAX_UNCONFIRMED_COUNT as u128).map(IdPrefix::from_u128);
        assert!(!saves.try_add_ids(ids.collect(), create_time(0)));
        assert_eq!(saves.get_unconfirmed_count(), MAX_UNCONFIRMED_COUNT);
    }
}
