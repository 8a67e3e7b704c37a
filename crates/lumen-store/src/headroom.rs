//! The last part of the quota, which bulk appends leave to the writes of occasional authors.
//!
//! Slices are contiguous, so some holders fill long before the network does. Without the headroom,
//! one author's burst would keep every other author from saving records on them.

use crate::Store;

/// The headroom is this fraction of the quota, up to [`MAX_HEADROOM_BYTES`].
const HEADROOM_DIVISOR: u64 = 4;
const MAX_HEADROOM_BYTES: u64 = 16 << 20;

impl Store {
    /// The part of [`Self::get_room_bytes`] that repair, catch-up and bursts of writes leave unused.
    pub fn get_headroom_bytes(&self) -> u64 {
        MAX_HEADROOM_BYTES.min(self.get_capacity_bytes() / HEADROOM_DIVISOR)
    }

    /// The room without the headroom.
    pub fn get_bulk_room_bytes(&self) -> u64 {
        (self.get_room_bytes()).saturating_sub(self.get_headroom_bytes())
    }
}
