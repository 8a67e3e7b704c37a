//! Bounds how often one authenticated packet has an effect.

use foldhash::HashMap;
use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::RouterToken;
use super::table::{IDLE_TIMEOUT, MAX_ENTRIES};
use super::{Link, Route, Router};

/// A sender repeats a packet over TCP, and its forwarder passes each copy on over up to two routes.
const MAX_COPY_COUNT: u8 = 4;

/// By the proof of a recent packet, its copies on new and on established links. Two generations need
/// no allocation and no list per packet.
pub(super) struct CopyCounts {
    current: HashMap<RouterToken, [u8; 2]>,
    previous: HashMap<RouterToken, [u8; 2]>,
    rotated_at: Instant,
}

impl CopyCounts {
    pub fn new(now: Instant) -> Self {
        Self {
            current: HashMap::default(),
            previous: HashMap::default(),
            rotated_at: now,
        }
    }

    /// Keeps `proof` for at least [`IDLE_TIMEOUT`] or [`MAX_ENTRIES`] further proofs.
    fn get_or_insert(&mut self, now: Instant, proof: RouterToken) -> &mut [u8; 2] {
        if now - self.rotated_at >= IDLE_TIMEOUT || self.current.len() >= MAX_ENTRIES {
            let next = HashMap::with_capacity_and_hasher(self.current.len(), Default::default());
            (self.previous, self.rotated_at) = (std::mem::replace(&mut self.current, next), now);
        }
        (self.current.entry(proof))
            .or_insert_with(|| self.previous.get(&proof).copied().unwrap_or_default())
    }
}

impl Router {
    /// Counts a copy of the packet with `proof`, which must be authenticated. `None` for a replay.
    ///
    /// Validated links and the sender's selected one have their own count, so that a replay that
    /// overtakes the packet cannot displace it.
    pub(super) fn admit_copy(
        &mut self,
        now: Instant,
        sender_id: PeerId,
        link: Link,
        proof: RouterToken,
    ) -> Option<()> {
        let is_established = self.links.is_validated(link)
            || self.get_route(now, sender_id).map(Route::link) == Some(link);
        let counts = self.copy_counts.get_or_insert(now, proof);
        let count = &mut counts[usize::from(is_established)];
        (*count < MAX_COPY_COUNT).then(|| *count += 1)
    }
}
