//! Shows the claims outside the slice to complete holders, which ask no peer outside their range.
//!
//! One holder per address suffices: if it does not continue a claim, it stores the claim, and every
//! reader and every other holder learns of it there.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_completeness::Lineage;
use lumen_core::ranges::{iter_complete_ranges, subtract_ranges};
use lumen_core::{AddressRange, ChunkState, PeerId};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::SliceManager;
use super::protocol::send_withdrawn_lineage;
use crate::membership::{Neighborhood, PeerRecord};

/// The shortest time between two passes.
const DELIVERY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);

/// A lineage that a complete holder of `range` has compared with its own.
struct Delivery {
    holder_id: PeerId,
    range: AddressRange,
    lineage: Lineage,
}

pub(super) async fn run_delivery_loop(slice: Arc<SliceManager>) {
    let mut neighborhood_changes = slice.membership.watch_neighborhood();
    let mut slice_changes = slice.watch_slice();
    let mut deliveries: Vec<Delivery> = Vec::new();
    let (mut delay, mut epoch) = (DELIVERY_INTERVAL, 0);
    loop {
        let neighborhood = slice.membership.get_neighborhood();
        if std::mem::replace(&mut epoch, neighborhood.epoch) != epoch {
            deliveries.clear();
        }
        deliveries.retain(|delivery| {
            neighborhood.neighbors.iter().any(|peer| {
                peer.peer_id() == delivery.holder_id
                    && peer.slice.get_lowest_state(delivery.range) == Some(ChunkState::Complete)
            })
        });
        let due = list_due_deliveries(&slice, &neighborhood, &deliveries);
        let expected_count = deliveries.len() + due.len();
        let requests = due
            .into_iter()
            .map(|(peer, it)| deliver_lineage(&slice, peer, it));
        deliveries.extend(
            join_all(Vec::from_iter(requests))
                .await
                .into_iter()
                .flatten(),
        );
        let has_failed = deliveries.len() < expected_count;
        delay = match has_failed {
            true => MAX_RETRY_DELAY.min(2 * delay),
            false => DELIVERY_INTERVAL,
        };
        sleep(delay).await;
        if !has_failed {
            tokio::select! {
                biased;
                _ = neighborhood_changes.changed() => {}
                _ = slice_changes.changed() => {}
            }
        }
    }
}

async fn deliver_lineage(
    slice: &SliceManager,
    peer: &PeerRecord,
    delivery: Delivery,
) -> Option<Delivery> {
    let request = send_withdrawn_lineage(slice, peer, delivery.range, delivery.lineage.clone());
    request.await.is_ok().then_some(delivery)
}

/// Selects a random complete holder for each address that `deliveries` do not cover.
fn list_due_deliveries<'a>(
    slice: &SliceManager,
    neighborhood: &'a Neighborhood,
    deliveries: &[Delivery],
) -> Vec<(&'a PeerRecord, Delivery)> {
    let lineages = match &*slice.lock_state() {
        state if state.is_sized => state.completeness.list_withdrawn_lineages(),
        _ => Vec::new(),
    };
    let mut due = Vec::new();
    for (range, lineage) in lineages {
        let delivered = deliveries.iter().filter(|it| it.lineage == lineage);
        let mut remaining = subtract_ranges(vec![range], delivered.map(|it| it.range));
        if remaining.is_empty() {
            continue;
        }
        // Revision 0 does not have the request.
        let mut peers = Vec::from_iter(
            (neighborhood.neighbors.iter())
                .filter(|it| it.wire_revision > 0 && it.slice.range().overlaps(range)),
        );
        slice.environment.with_rng(|rng| peers.shuffle(rng));
        for peer in peers {
            for part in iter_complete_ranges(peer.slice.chunks()).flat_map(|it| it.intersect(range))
            {
                if remaining.iter().any(|it| it.overlaps(part)) {
                    remaining = subtract_ranges(remaining, [part]);
                    let delivery = Delivery {
                        holder_id: peer.peer_id(),
                        range: part,
                        lineage: lineage.clone(),
                    };
                    due.push((&**peer, delivery));
                }
            }
        }
    }
    due
}
