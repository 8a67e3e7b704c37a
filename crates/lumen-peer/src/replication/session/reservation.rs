//! The room in the store that a session reserves for the records that it has selected.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The room that the records of one session have reserved between their selection and their ingest.
pub(super) struct SessionReservation {
    /// The sum over all sessions.
    total_bytes: Arc<AtomicU64>,
    own_bytes: u64,
}

impl SessionReservation {
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self {
            total_bytes,
            own_bytes: 0,
        }
    }

    pub(super) fn add_bytes(&mut self, byte_count: u64) {
        self.own_bytes += byte_count;
        self.total_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub fn release_bytes(&mut self, max_byte_count: u64) {
        let byte_count = self.own_bytes.min(max_byte_count);
        self.own_bytes -= byte_count;
        self.total_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }
}

impl Drop for SessionReservation {
    fn drop(&mut self) {
        self.release_bytes(u64::MAX);
    }
}
