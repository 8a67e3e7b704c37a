//! Divides the range of a listing into the ranges of its steps.

use std::sync::Arc;

use lumen_core::{Address, IdPrefix, RING_LENGTH};
use lumen_net::NetError;

use super::Reads;
use super::scan::get_last_id;
use crate::membership::{Freshness, Holders};
use crate::ring_walk::{get_last_address, get_last_unknown_address};

/// Concurrent look-ups are this fraction of the own known range apart, which a reply usually covers.
const LOOKUPS_PER_KNOWN_RANGE: u64 = 4;

/// The IDs from `first_id` to `last_id`, inclusive.
#[derive(Clone)]
pub(super) struct StepRange {
    pub first_id: IdPrefix,
    pub last_id: IdPrefix,
    /// `None` before the look-up, and `Some(None)` if that has failed.
    holders: Option<Option<Arc<Holders>>>,
}

impl StepRange {
    pub fn new(first_id: IdPrefix, last_id: IdPrefix) -> Self {
        Self {
            first_id,
            last_id,
            holders: None,
        }
    }

    pub fn is_planned(&self) -> bool {
        self.holders.is_some()
    }

    pub fn holders(&self) -> Option<&Holders> {
        self.holders.as_ref()?.as_deref()
    }

    /// Keeps the IDs up to `last_id`, and returns any others.
    pub fn split_off_after(&mut self, last_id: IdPrefix) -> Option<Self> {
        let remainder = (last_id < self.last_id).then(|| Self {
            first_id: IdPrefix::from_u128(last_id.to_u128() + 1),
            ..self.clone()
        })?;
        self.last_id = last_id;
        Some(remainder)
    }
}

/// Shortens `range` to about what one look-up covers, and returns the remainder.
pub(super) fn split_lookup_range(reads: &Reads, range: &mut StepRange) -> Option<StepRange> {
    let neighborhood = reads.services.membership.get_neighborhood();
    let known_length = neighborhood.known_range.length();
    if !neighborhood.is_known || known_length == RING_LENGTH {
        return None;
    }
    let length = (known_length / LOOKUPS_PER_KNOWN_RANGE) as Address;
    range.split_off_after(get_last_id(range.first_id.address().saturating_add(length)))
}

/// Looks up the first address of `range`. Returns the ranges of the steps that the result covers, and
/// then the remainder, which is not planned.
pub(super) async fn plan_steps(reads: &Reads, mut range: StepRange) -> Vec<StepRange> {
    let address = range.first_id.address();
    let holders = find_step_holders(reads, address).await;
    let last_address = (holders.as_ref())
        .and_then(|holders| get_last_address(holders.range, address))
        .unwrap_or_else(|| get_last_unknown_address(&reads.services, address));
    let remainder = range.split_off_after(get_last_id(last_address));
    range.holders = Some(holders);
    let split_step = |range: &mut StepRange| {
        let last_address = get_last_equivalent_address(range.holders()?, range.first_id.address())?;
        range.split_off_after(get_last_id(last_address))
    };
    let mut ranges = vec![range];
    while let Some(next_range) = ranges.last_mut().and_then(split_step) {
        ranges.push(next_range);
    }
    ranges.extend(remainder);
    ranges
}

/// Whether this peer is isolated, or has no neighborhood also after the wait for one.
pub(super) async fn is_offline(reads: &Reads, address: Address) -> bool {
    reads.isolation.check_isolation(&reads.services.network)
        || !reads.services.membership.get_neighborhood().is_known
            && find_step_holders(reads, address).await.is_none()
}

/// `None` if the look-up fails. An offline peer waits for its neighborhood only once.
async fn find_step_holders(reads: &Reads, address: Address) -> Option<Arc<Holders>> {
    let neighborhood = reads.services.membership.get_neighborhood();
    let epoch = (!neighborhood.is_known).then_some(neighborhood.epoch);
    if epoch.is_some() && epoch == *reads.offline_epoch.lock() {
        return None;
    }
    let result = tokio::select! {
        biased;
        result = (reads.services.membership).find_holders(address, Freshness::Cached) => result,
        () = reads.isolation.wait_for_isolation(&reads.services.network) => return None,
    };
    if matches!(result, Err(NetError::Timeout)) && epoch.is_some() {
        *reads.offline_epoch.lock() = epoch;
    }
    result.ok()
}

/// The last address from `address` on that has the same holders in the same states.
fn get_last_equivalent_address(holders: &Holders, address: Address) -> Option<Address> {
    let chunks = holders
        .peers
        .iter()
        .flat_map(|holder| holder.slice.chunks());
    let boundaries = chunks.flat_map(|chunk| [chunk.range.start(), chunk.range.end()]);
    let last_addresses = boundaries
        .filter(|&boundary| boundary > address)
        .map(|boundary| boundary - 1);
    last_addresses
        .chain([get_last_address(holders.range, address)?])
        .min()
}
