//! Follows the audit of a peer that has missed a recovery. It is not `complete` until that has ended.

use lumen_core::AddressRange;
use lumen_core::ranges::{RangeSet, get_incomplete_ranges, subtract_ranges};

use super::Repair;
use super::delivery::list_handoff_entries;

/// The addresses whose saves were confirmed by jobs that knew of the recovery at `recovery_time`.
#[derive(Default)]
pub(super) struct AuditProgress {
    recovery_time: u64,
    audited_ranges: RangeSet,
}

impl Repair {
    /// The time of the recovery after which this peer has yet to deliver its saves.
    pub(super) fn find_missed_recovery(&self) -> Option<u64> {
        let times = self.services.voting.get_recovery_times();
        (times.delivered < times.latest).then_some(times.latest)
    }

    /// Whether voters may deny a record that this peer has outside `slice_range`.
    pub fn has_undelivered_records(&self, slice_range: AddressRange) -> bool {
        self.find_missed_recovery().is_some_and(|recovery_time| {
            let index = self.services.store.get_index();
            let ranges = self.list_unaudited_ranges(recovery_time, slice_range);
            ranges.into_iter().any(|it| index.count_range(it) > 0)
        })
    }

    /// Adds the `range` of a successful job, which began when the recovery at `recovery_time` was missed.
    /// Returns false instead while replicas there await their handoff, which spreads them.
    pub(super) async fn try_add_audited_range(
        &self,
        recovery_time: u64,
        range: AddressRange,
    ) -> bool {
        if !list_handoff_entries(self, range, 1).await.is_empty() {
            return false;
        }
        let progress = &mut self.state.lock().audit_progress;
        if progress.recovery_time < recovery_time {
            (progress.recovery_time, progress.audited_ranges) =
                (recovery_time, RangeSet::default());
        }
        if progress.recovery_time == recovery_time {
            progress.audited_ranges.insert(range);
        }
        true
    }

    /// Ends the audit once every address is audited, or in a complete chunk, whose records a catch-up has spread.
    pub(super) fn finish_audit(&self) {
        let Some(recovery_time) = self.find_missed_recovery() else {
            return;
        };
        let slice = self.slice.get_slice();
        if get_incomplete_ranges(&slice).is_empty()
            && (self.list_unaudited_ranges(recovery_time, slice.range())).is_empty()
        {
            self.services.voting.record_audit(recovery_time);
        }
    }

    fn list_unaudited_ranges(
        &self,
        recovery_time: u64,
        slice_range: AddressRange,
    ) -> Vec<AddressRange> {
        let progress = &self.state.lock().audit_progress;
        let is_current = progress.recovery_time == recovery_time;
        let audited_ranges = progress.audited_ranges.iter().filter(|_| is_current);
        subtract_ranges(
            vec![AddressRange::FULL],
            audited_ranges.chain([slice_range]),
        )
    }
}
