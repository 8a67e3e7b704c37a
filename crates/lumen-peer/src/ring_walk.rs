//! Visits every address of the ring, in steps of one look-up.

use std::sync::Arc;

use futures::future::join_all;
use lumen_core::{Address, AddressRange, RING_LENGTH};

use crate::membership::{Freshness, PeerRecord};
use crate::services::Services;

/// The bounds of the number of equal segments of the ring that are walked concurrently. Between them,
/// a segment is about as long as the own known range.
const MIN_SEGMENT_COUNT: u64 = 32;
const MAX_SEGMENT_COUNT: u64 = 128;
/// The fewest addresses that a walk skips after a failed look-up, which bounds its duration.
const MIN_SKIPPED_LENGTH: u64 = RING_LENGTH / 1024;

/// Calls `visit` with adjacent ranges and the online peers whose slices can overlap each; with none
/// where the look-up fails. Returns its results from address 0 to the end of the ring.
pub(crate) async fn walk_ring<T, Visit: Future<Output = Vec<T>>>(
    services: &Services,
    visit: impl Fn(AddressRange, Vec<Arc<PeerRecord>>) -> Visit,
) -> Vec<T> {
    services.wait_for_first_neighborhood().await;
    let known_length = services.membership.get_neighborhood().known_range.length();
    let segment_count = (RING_LENGTH.checked_div(known_length).unwrap_or(0))
        .next_power_of_two()
        .clamp(MIN_SEGMENT_COUNT, MAX_SEGMENT_COUNT);
    let (length, visit) = (RING_LENGTH / segment_count, &visit);
    let walk_segment = |index: u64| async move {
        let mut address = (index * length) as Address;
        let (segment_end, mut results) = (address + (length - 1) as Address, Vec::new());
        loop {
            let holders = (services.membership).find_holders(address, Freshness::Fresh);
            let (step_end, peers) = (holders.await.ok())
                .and_then(|it| Some((get_last_address(it.range, address)?, it.peers.clone())))
                .unwrap_or_else(|| (get_last_unknown_address(services, address), Vec::new()));
            let range = get_inclusive_range(address, step_end.min(segment_end));
            results.extend(visit(range, peers).await);
            if step_end >= segment_end {
                return results;
            }
            address = step_end + 1;
        }
    };
    let segments = join_all((0..segment_count).map(walk_segment)).await;
    segments.into_iter().flatten().collect()
}

/// The last address that a walk skips after the look-up of `address` failed: about the range of
/// one look-up, or the rest of the ring while this peer is offline.
pub(crate) fn get_last_unknown_address(services: &Services, address: Address) -> Address {
    let neighborhood = services.membership.get_neighborhood();
    if !neighborhood.is_known {
        return Address::MAX;
    }
    address
        .saturating_add((neighborhood.known_range.length() / 8).max(MIN_SKIPPED_LENGTH) as Address)
}

/// The addresses from `first` to `last`, inclusive.
pub(crate) fn get_inclusive_range(first: Address, last: Address) -> AddressRange {
    AddressRange::new(first, (u64::from(last) + 1).saturating_sub(first.into()))
}

/// The last address of `range` from `address` on, without wrapping; `None` if it is outside.
pub(crate) fn get_last_address(range: AddressRange, address: Address) -> Option<Address> {
    let part = range.split_at_zero().find(|part| part.contains(address))?;
    Some(part.end().wrapping_sub(1))
}
