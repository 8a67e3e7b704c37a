//! The writes that `partial` holders acknowledge during an outage, which no lineage accounts for.

use std::cmp::Reverse;
use std::sync::Arc;

use lumen_core::{PeerId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::machine::REFRESH_INTERVAL;
use crate::quorum::has_quorum;
use crate::{Gap, Holder, HolderSet, View};

/// Beyond this many, the oldest periods are joined.
const MAX_PERIOD_COUNT: usize = 4;
/// Beyond this many, the oldest holder sets are joined.
const MAX_HOLDER_SET_COUNT: usize = 4;
/// Bounds the holders that a check names as missing.
const MAX_MISSING_HOLDER_COUNT: usize = 16;

/// The periods without a complete holder whose writes a store has, or knows where to find.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartialHistory {
    /// When this store or an ancestor was such a holder, in ascending order.
    periods: Vec<Gap>,
    /// The holders at the ends of those periods, newest first. Any write quorum of them may have
    /// saved further records. Empty once the range is complete.
    pub(crate) holder_sets: Vec<Arc<HolderSet>>,
    /// The holders that a store saw while it was complete in another range. They count like
    /// `holder_sets`, unless a known store was complete in this range at that time.
    pub(crate) observed_set: Option<Arc<HolderSet>>,
}

impl PartialHistory {
    /// The union of `histories`, without `observed_set` and the holder sets that a period outlasts.
    pub(crate) fn merge<'a>(histories: impl IntoIterator<Item = &'a Self>) -> Self {
        let (mut periods, mut holder_sets) = (Vec::<Gap>::new(), Vec::new());
        for history in histories {
            periods.extend(&history.periods);
            holder_sets.extend(history.holder_sets.iter().cloned());
        }
        periods.sort_by_key(|period| period.start);
        periods.dedup_by(|later, earlier| {
            let overlaps = later.start <= earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        holder_sets.retain(|set| {
            !(periods.iter()).any(|it| (it.start..it.end).contains(&set.recorded_at))
        });
        holder_sets.sort_by_key(|set| Reverse(set.recorded_at));
        holder_sets.dedup();
        Self {
            periods,
            holder_sets,
            observed_set: None,
        }
    }

    /// Adds the period from `start` to `holder_set`.
    pub(crate) fn add_period(&mut self, start: Timestamp, holder_set: &Arc<HolderSet>) {
        let end = holder_set.recorded_at;
        let added = Self {
            periods: vec![Gap { start, end }],
            holder_sets: vec![holder_set.clone()],
            observed_set: None,
        };
        *self = Self {
            observed_set: self.observed_set.take(),
            ..Self::merge([&added, self])
        };
        self.apply_limits();
    }

    /// A history with only `holder_set`, which is one of this history's, and only its holders that
    /// satisfy `is_missing`. Whoever awaits the whole set also awaits this part of it.
    pub(crate) fn select_missing_holders(
        &self,
        holder_set: &Arc<HolderSet>,
        is_missing: impl Fn(&Holder) -> bool,
    ) -> Self {
        let missing = holder_set.holders.iter().filter(|it| is_missing(it));
        let holders = missing.take(MAX_MISSING_HOLDER_COUNT).cloned().collect();
        let selected = Arc::new(HolderSet::new(holder_set.recorded_at, holders));
        let mut history = Self::default();
        match self.holder_sets.contains(holder_set) {
            true => history.holder_sets.push(selected),
            false => history.observed_set = Some(selected),
        }
        history
    }

    /// Adds the result of another store's [`Self::select_missing_holders`].
    pub(crate) fn add_holder_sets(&mut self, other: &Self) {
        let is_new = |set: &&Arc<HolderSet>| {
            set.holders.len() <= MAX_MISSING_HOLDER_COUNT
                && !self.contains_time(set.recorded_at)
                && (self.iter_holder_sets()).all(|it| it.recorded_at != set.recorded_at)
        };
        let observed_set = other.observed_set.as_ref().filter(is_new);
        let holder_set = other.holder_sets.first().filter(is_new);
        self.holder_sets.extend(holder_set.cloned());
        *self = Self {
            observed_set: self.observed_set.take().or(observed_set.cloned()),
            ..Self::merge([&*self])
        };
        self.apply_limits();
    }

    /// Ends the history of a range that becomes complete. A holder set is refreshed only now and
    /// then, so each period is rounded outward. That also lets adjacent ranges share a claim.
    pub(crate) fn close_periods(&mut self) {
        let step_us = REFRESH_INTERVAL.as_micros() as i64;
        let round_down =
            |time: Timestamp| Timestamp(time.0.saturating_sub(time.0.rem_euclid(step_us)));
        let holder_sets = self.holder_sets.drain(..).chain(self.observed_set.take());
        let times = holder_sets.map(|set| set.recorded_at);
        self.periods.extend(times.map(|start| Gap {
            start,
            end: Timestamp(start.0.saturating_add(1)),
        }));
        for period in &mut self.periods {
            period.start = round_down(period.start);
            if period.end != round_down(period.end) {
                period.end = round_down(period.end.saturating_add(2 * REFRESH_INTERVAL));
            }
        }
        *self = Self::merge([&*self]);
        self.apply_limits();
    }

    /// For a withdrawn range. Online holders pass their records on themselves, and would
    /// otherwise be awaited when the slice grows again, after churn has removed them.
    pub(crate) fn drop_if_holders_are_online(&mut self, view: &View, own_id: PeerId) {
        let is_awaited = |set: &Arc<HolderSet>| {
            let missing = (set.holders.iter())
                .filter(|it| it.peer_id != own_id && view.find_neighbor(it.peer_id).is_none());
            has_quorum(missing.map(|holder| &*holder.machine_id))
        };
        if !self.holder_sets.is_empty() && !self.iter_holder_sets().any(is_awaited) {
            *self = Self::default();
        }
    }

    pub(crate) fn apply_limits(&mut self) {
        while self.periods.len() > MAX_PERIOD_COUNT {
            self.periods[0].end = self.periods.remove(1).end;
            // The joined period must not outlast a holder set.
            let end = self.periods[0].end;
            for set in self
                .holder_sets
                .iter_mut()
                .filter(|it| it.recorded_at < end)
            {
                Arc::make_mut(set).recorded_at = end;
            }
        }
        while self.holder_sets.len() > MAX_HOLDER_SET_COUNT {
            let removed = self.holder_sets.remove(MAX_HOLDER_SET_COUNT);
            let oldest = &mut self.holder_sets[MAX_HOLDER_SET_COUNT - 1];
            (removed.holders.iter()).for_each(|holder| HolderSet::add_holder(oldest, holder));
        }
    }

    pub(crate) fn contains_time(&self, time: Timestamp) -> bool {
        self.periods
            .iter()
            .any(|it| (it.start..it.end).contains(&time))
    }

    pub(crate) fn iter_holder_sets(&self) -> impl Iterator<Item = &Arc<HolderSet>> {
        self.holder_sets.iter().chain(&self.observed_set)
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        self.periods.len() <= MAX_PERIOD_COUNT && self.holder_sets.len() <= MAX_HOLDER_SET_COUNT
    }
}
