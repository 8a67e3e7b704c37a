//! Bounds how often one authenticated packet has an effect.

use lumen_core::PeerId;
use tokio::time::Instant;

use super::packet::RouterToken;
use super::{Link, Route, Router};

/// A sender repeats a packet over TCP, and its forwarder passes each copy on over up to two routes.
const MAX_COPY_COUNT: u8 = 4;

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
        let counts = self.copy_counts.get_or_insert(now, proof, Default::default);
        let count = &mut counts[usize::from(is_established)];
        (*count < MAX_COPY_COUNT).then(|| *count += 1)
    }
}
