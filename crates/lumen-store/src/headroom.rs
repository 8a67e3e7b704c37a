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

    /// The part of the headroom that voting rounds leave unused too.
    pub(crate) fn get_write_reserve_bytes(&self) -> u64 {
        self.get_headroom_bytes() / 2
    }

    /// The room with half of the headroom. A full voter can shorten its slice only after a change of
    /// the voters, for which its successors must store what they lack.
    pub fn get_voting_room_bytes(&self) -> u64 {
        (self.get_room_bytes()).saturating_sub(self.get_write_reserve_bytes())
    }
}
