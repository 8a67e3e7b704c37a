//! Finds the holders beyond a partition that a third peer bridges.
//!
//! They refute every suspicion through that peer, so membership lists them and suspects no partition.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use lumen_completeness::Event;
use lumen_core::PeerId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::slice::SliceManager;

/// The pause after pings of all holders.
const PASS_INTERVAL: Duration = Duration::from_secs(10);

/// Pings each holder that has refuted a suspicion, and all holders if one of those does not answer.
/// It also pings all after the departure of a peer that did not reach this one.
pub(super) async fn run_detection_loop(slice: Arc<SliceManager>) {
    let (refuting_ids, refutation) = (Mutex::new(BTreeSet::new()), Notify::new());
    let has_separated_departure = AtomicBool::new(false);
    let collect_refutations = async {
        let mut changes = slice.membership.watch_neighborhood();
        let (mut suspected_ids, mut departure_ids) = (BTreeSet::new(), BTreeSet::new());
        while changes.changed().await.is_ok() {
            let neighborhood = changes.borrow_and_update().clone();
            for peer_id in (neighborhood.separated_departure_ids).difference(&departure_ids) {
                slice.handle_event(Event::HolderUnreachable(*peer_id));
                has_separated_departure.store(true, Ordering::Relaxed);
                refutation.notify_one();
            }
            departure_ids.clone_from(&neighborhood.separated_departure_ids);
            let current_ids = neighborhood.suspected_ids.clone();
            for peer_id in suspected_ids.difference(&current_ids) {
                refuting_ids.lock().insert(*peer_id);
                refutation.notify_one();
            }
            suspected_ids = current_ids;
        }
    };
    let ping_holders = async {
        loop {
            refutation.notified().await;
            let peer_ids = std::mem::take(&mut *refuting_ids.lock());
            // Under saturation, suspicions are frequent and pings time out.
            if !slice.network.is_saturated()
                && (has_separated_departure.swap(false, Ordering::Relaxed)
                    || !list_silent_holders(&slice, |id| peer_ids.contains(&id))
                        .await
                        .is_empty())
            {
                for peer_id in list_silent_holders(&slice, |_| true).await {
                    slice.handle_event(Event::HolderUnreachable(peer_id));
                }
                sleep(PASS_INTERVAL).await;
            }
        }
    };
    tokio::join!(biased; collect_refutations, ping_holders);
}

/// Pings the online holders of the slice that satisfy `is_selected`, and returns those that do not answer.
async fn list_silent_holders(
    slice: &SliceManager,
    is_selected: impl Fn(PeerId) -> bool,
) -> Vec<PeerId> {
    let (range, neighborhood) = (
        slice.get_slice().range(),
        slice.membership.get_neighborhood(),
    );
    let pings = Vec::from_iter(
        (neighborhood.neighbors.iter())
            .filter(|peer| peer.slice.range().overlaps(range) && is_selected(peer.peer_id()))
            .map(|peer| async {
                (!slice.membership.ping_peer(peer).await).then_some(peer.peer_id())
            }),
    );
    join_all(pings).await.into_iter().flatten().collect()
}
