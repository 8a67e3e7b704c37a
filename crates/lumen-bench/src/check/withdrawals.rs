//! Judges the answers about records whose withdrawal was saved.

use lumen_core::Timestamp;
use lumen_sim::checker::{Observation, Property, Violation};

use super::run::Run;
use crate::history::{Entry, WithdrawalAnswer};

/// Adds the wrong answers to `violations`, and returns the number of right ones.
pub(super) fn check_withdrawals(run: &Run, violations: &mut Vec<Violation>) -> usize {
    let has_recovery = (run.entries.iter())
        .any(|(_, entry)| matches!(entry, Entry::Observed(Observation::Recovered { .. })));
    let mut right_count = 0;
    for &(time, ref entry) in &run.entries {
        let Entry::WithdrawalChecked {
            peer_id,
            id,
            saved_at,
            read,
            listing,
        } = *entry
        else {
            continue;
        };
        // A recovery can abandon the retraction, and so can two old disks of its holders.
        let lost_peers = run.peers.values().filter(|peer| {
            peer.has_lost_data_during(saved_at..time)
                && (peer.iter_slices(Timestamp::MIN..time))
                    .any(|slice| slice.range().contains(id.address()))
        });
        if has_recovery && time >= run.plan.get_recovery_time() || lost_peers.count() > 1 {
            continue;
        }
        for (request, answer) in [("read", read), ("listing", listing)] {
            match answer {
                WithdrawalAnswer::Retraction => right_count += 1,
                WithdrawalAnswer::Unconfirmed => {}
                WithdrawalAnswer::Record | WithdrawalAnswer::Neither => violations.push(Violation {
                    property: Property::Retraction,
                    time,
                    message: format!(
                        "a confirmed {request} through peer {peer_id:?} answered {answer:?} for the withdrawn record {id}"
                    ),
                }),
            }
        }
    }
    right_count
}
