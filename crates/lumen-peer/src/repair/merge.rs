//! The job after a ring merge: the rounds that the slice state needs with the other ring.

use std::collections::BTreeSet;
use std::sync::Arc;

use lumen_completeness::MergeLevel;
use lumen_core::{AddressRange, PeerId};
use lumen_sync::RegionIndex;
use rand::seq::SliceRandom;

use super::Repair;
use super::queue::Progress;
use crate::membership::PeerRecord;
use crate::replication::{BackgroundRoundResult, RoundKind, run_background_round};

/// Runs the due rounds one at a time, and skips each holder after its first failure.
pub(super) async fn run_merge_job(repair: &Repair) -> Progress {
    let mut failed_ids = BTreeSet::new();
    while let Some((peer, range, level)) = choose_round(repair, &failed_ids) {
        let kind = match level {
            MergeLevel::Uploaded => RoundKind::Handoff(create_upload_snapshot(repair, range).await),
            MergeLevel::Downloaded => RoundKind::Download,
            MergeLevel::Reconciled => RoundKind::Full,
        };
        let run_round = |kind| run_background_round(&repair.replication, &peer, range, kind);
        // The upload of a full round can take as long as the backlog of `peer`.
        let is_download_due = matches!(run_round(kind).await, BackgroundRoundResult::Postponed)
            && level == MergeLevel::Reconciled
            && (repair.slice.lock_state().completeness)
                .is_merge_download_due(peer.peer_id(), range);
        if is_download_due {
            run_round(RoundKind::Download).await;
        }
        repair.slice.withdraw_uploaded_ranges();
        let mut due_rounds = repair.slice.list_merge_rounds().into_iter();
        if due_rounds.any(|(peer_id, part, _)| peer_id == peer.peer_id() && part.overlaps(range)) {
            failed_ids.insert(peer.peer_id());
        }
    }
    Progress {
        has_failed: !failed_ids.is_empty(),
        ..Progress::default()
    }
}

/// The index without the records of `range` beyond the timestamp limit, which would fail the round.
async fn create_upload_snapshot(repair: &Repair, range: AddressRange) -> RegionIndex {
    let mut index = repair.store.get_index();
    let timestamp_limit = repair.membership.get_timestamp_limit();
    let remove_future_records = move || {
        let entries = (index.iter_range(range)).filter(|it| { it.timestamp } > timestamp_limit);
        index.remove_batch(&Vec::from_iter(entries.map(|entry| entry.id)));
        index
    };
    (repair.executor().run_compute_job(remove_future_records)).await
}

/// Chooses the longest due round.
fn choose_round(
    repair: &Repair,
    failed_ids: &BTreeSet<PeerId>,
) -> Option<(Arc<PeerRecord>, AddressRange, MergeLevel)> {
    let neighborhood = repair.membership.get_neighborhood();
    if neighborhood.is_merging {
        return None;
    }
    let find_peer = |(peer_id, range, level)| {
        let peer = (neighborhood.neighbors.iter()).find(|peer| peer.peer_id() == peer_id)?;
        (!failed_ids.contains(&peer_id)).then(|| (peer.clone(), range, level))
    };
    let mut rounds = Vec::from_iter(
        repair
            .slice
            .list_merge_rounds()
            .into_iter()
            .filter_map(find_peer),
    );
    // A much longer slice belongs to a small group, which may itself be about to withdraw.
    let max_usual_length = 2 * repair.slice.get_surplus_range().complement().length();
    repair.environment.with_rng(|rng| rounds.shuffle(rng));
    // After a merge of many groups, all peers would choose the same few short slices.
    if repair.network.is_saturated() {
        return (rounds.into_iter()).max_by_key(|(_, range, _)| range.length().checked_ilog2());
    }
    rounds.into_iter().max_by_key(|(peer, range, _)| {
        (
            peer.slice.range().length() <= max_usual_length,
            range.length(),
        )
    })
}
