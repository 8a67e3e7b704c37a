//! Why parts of the slice stay `partial`, for the status.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_completeness::Obstacle;
use lumen_core::Problem;

use super::SliceManager;
use super::resizing::ROOM_SHORTAGE_DURATION;

const MAX_LISTED_MACHINE_COUNT: usize = 8;

pub(crate) fn find_problems(slice: &SliceManager) -> Vec<Problem> {
    let (mut failing, mut missing) = (BTreeSet::new(), None);
    for (_, obstacle) in slice.get_duties().obstacles {
        match obstacle {
            Obstacle::FailingHolders(machine_ids) => failing.extend(machine_ids),
            Obstacle::MissingHolders(machine_ids) => {
                missing
                    .get_or_insert_with(BTreeSet::new)
                    .extend(machine_ids);
            }
        }
    }
    let vetoing_holders =
        (slice.lock_state().completeness).find_vetoing_holders(slice.get_monotonic_time());
    let mut problems = Vec::new();
    if slice.has_room_shortage(ROOM_SHORTAGE_DURATION) {
        let message = "This peer lacks records of its slice, because they do not fit its quota or disk. \
            It shortens the slice once 4 other machines hold the rest. If this lasts, raise \
            `--disk-quota`, free disk space or add peers.";
        problems.push(Problem::new("slice_too_large", message.to_owned()));
    }
    if !failing.is_empty() {
        let message = format!(
            "Part of this slice stays partial, because sync rounds with the holders on {} have not \
            finished. The peer keeps retrying. If this lasts, check the network connection and the \
            rate limits, and tell the operators of those machines.",
            format_machines(&failing)
        );
        problems.push(Problem::new("failing_holders", message));
    }
    if let Some(machine_ids) = missing {
        let cause = if machine_ids.is_empty() {
            "no reachable store is known to have all of its earlier records".to_owned()
        } else {
            format!(
                "its last holders on {} have not returned",
                format_machines(&machine_ids)
            )
        };
        let message = format!(
            "Part of this slice stays partial, because all of its holders were offline or unable to \
            store records at once, and {cause}. This blocks no write, but a missing record is reported as \
            unavailable. Start those peers. Only if they are gone for good, run `lumen recover`."
        );
        problems.push(Problem::new("possible_loss", message));
    } else if let Some(holders) = vetoing_holders {
        let machine_ids = BTreeSet::from_iter(holders.into_iter().map(|it| it.machine_id));
        let location = match machine_ids.is_empty() {
            true => String::new(),
            false => format!(" on {}", format_machines(&machine_ids)),
        };
        let message = format!(
            "Outside this slice, a missing record is reported as unavailable, because this peer \
            knows of earlier holders{location} whose records the present ones may lack. Start those \
            peers. Only if they are gone for good, run `lumen recover` on this peer."
        );
        problems.push(Problem::new("possible_loss", message));
    }
    problems
}

fn format_machines(machine_ids: &BTreeSet<Arc<str>>) -> String {
    let listed = machine_ids.iter().take(MAX_LISTED_MACHINE_COUNT);
    let names = Vec::from_iter(listed.map(|machine_id| format!("{machine_id:?}"))).join(", ");
    match machine_ids.len() {
        1 => format!("machine {names}"),
        count @ ..=MAX_LISTED_MACHINE_COUNT => format!("{count} machines ({names})"),
        count => format!("{count} machines ({names} and others)"),
    }
}
