//! Which duties a peer offers while it cannot write durably.
//!
//! A stall, or a state file that cannot be replaced, loses no record. So the chunks keep their states, and
//! the peer's ballots stay valid. It only asks to be replaced: first as a voter, and then as a holder.

use std::sync::Arc;
use std::time::Duration;

use lumen_net::{TICK, get_next_tick};
use tokio::time::{Instant, sleep_until};

use super::SliceManager;

/// The limits below count checks instead of time, so that a pause of the process is one check.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// This many consecutive checks with a fault end the offer to vote.
const VOTER_FAULT_COUNT: u32 = 3;
/// This many have the neighbors grow their slices, which copies records.
const HOLDER_FAULT_COUNT: u32 = 15;
/// This many consecutive checks without a fault restore all duties.
const RECOVERY_CHECK_COUNT: u32 = 10;

/// What a peer offers to its neighbors, from most to least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DiskDuties {
    #[default]
    All,
    /// Its target range is empty.
    HolderOnly,
    /// It also advertises a `max_slice_length` that asks for successors.
    None,
}

#[derive(Default)]
pub(super) struct DiskHealth {
    duties: DiskDuties,
    fault_count: u32,
    healthy_count: u32,
}

impl DiskHealth {
    pub fn get_duties(&self) -> DiskDuties {
        self.duties
    }

    /// Returns whether the duties have changed.
    fn record_check(&mut self, has_fault: bool) -> bool {
        (self.fault_count, self.healthy_count) = match has_fault {
            true => (self.fault_count.saturating_add(1), 0),
            false => (0, self.healthy_count.saturating_add(1)),
        };
        let duties = match self.fault_count {
            HOLDER_FAULT_COUNT.. => DiskDuties::None,
            VOTER_FAULT_COUNT.. => self.duties.max(DiskDuties::HolderOnly),
            _ if self.healthy_count >= RECOVERY_CHECK_COUNT => DiskDuties::All,
            _ => self.duties,
        };
        std::mem::replace(&mut self.duties, duties) != duties
    }
}

pub(super) async fn run_disk_health_loop(slice: Arc<SliceManager>) {
    loop {
        sleep_until(get_next_tick(Instant::now() + TICK, CHECK_INTERVAL)).await;
        let has_fault = slice.services.disk.find_problem().is_some();
        let mut state = slice.lock_state();
        if state.disk_health.record_check(has_fault) {
            tracing::warn!(duties = ?state.disk_health.duties, "the disk's state has changed this peer's duties");
            slice.publish_slice(&mut state);
        }
    }
}

#[test]
fn only_a_lasting_fault_ends_duties_and_only_lasting_health_restores_them() {
    let mut health = DiskHealth::default();
    let mut record_checks = |has_fault, check_count| {
        for _ in 0..check_count {
            health.record_check(has_fault);
        }
        health.get_duties()
    };
    for _ in 0..HOLDER_FAULT_COUNT {
        assert_eq!(record_checks(true, VOTER_FAULT_COUNT - 1), DiskDuties::All);
        assert_eq!(record_checks(false, 1), DiskDuties::All);
    }
    assert_eq!(
        record_checks(true, VOTER_FAULT_COUNT),
        DiskDuties::HolderOnly
    );
    assert_eq!(record_checks(true, HOLDER_FAULT_COUNT), DiskDuties::None);
    assert_eq!(
        record_checks(false, RECOVERY_CHECK_COUNT - 1),
        DiskDuties::None
    );
    assert_eq!(record_checks(true, VOTER_FAULT_COUNT), DiskDuties::None);
    assert_eq!(record_checks(false, RECOVERY_CHECK_COUNT), DiskDuties::All);
}
