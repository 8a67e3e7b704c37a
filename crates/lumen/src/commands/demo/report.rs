//! The result of the demo.

use std::time::Duration;

use indicatif::HumanCount;
use lumen_core::{AddressRange, RecordId};
use lumen_peer::PeerStatus;
use serde::Serialize;

use super::writer::{SavedRecord, filter_by_slice};
use crate::commands::format::{format_bytes, format_fields, format_ring_share};

/// Counts cover the records saved before the restart, except `verified_record_count`.
#[derive(Serialize)]
pub(super) struct DemoReport {
    slice: AddressRange,
    slice_record_count: u64,
    slice_bytes: u64,
    missed_record_count: u64,
    missed_bytes: u64,
    catch_up_seconds: f64,
    discovery_bytes: u64,
    transfer_bytes: u64,
    transport_bytes: u64,
    pub verified_record_count: u64,
}

impl DemoReport {
    /// `status` is from the end of the catch-up; `ids_before` is the peer's sorted listing from
    /// before it was killed.
    pub fn new(
        status: &PeerStatus,
        catch_up_time: Duration,
        saved: &[SavedRecord],
        ids_before: &[RecordId],
    ) -> Self {
        let in_slice = || filter_by_slice(saved, status.slice);
        let missed = || in_slice().filter(|record| ids_before.binary_search(&record.id).is_err());
        Self {
            slice: status.slice,
            slice_record_count: in_slice().count() as u64,
            slice_bytes: in_slice().map(|record| record.byte_count).sum(),
            missed_record_count: missed().count() as u64,
            missed_bytes: missed().map(|record| record.byte_count).sum(),
            catch_up_seconds: catch_up_time.as_secs_f64(),
            discovery_bytes: status.sync.discovery_bytes,
            transfer_bytes: status.sync.transfer_bytes,
            transport_bytes: status.bytes_sent + status.bytes_received,
            verified_record_count: 0,
        }
    }

    pub fn format_text(&self) -> String {
        let format_records =
            |count, bytes| format!("{} records, {}", HumanCount(count), format_bytes(bytes));
        let format_cost = |bytes, purpose| {
            let percent = 100.0 * bytes as f64 / self.slice_bytes as f64;
            format!(
                "{} ({percent:.2}% of the slice) {purpose}",
                format_bytes(bytes)
            )
        };
        let slice_size = format_records(self.slice_record_count, self.slice_bytes);
        let verified_count = HumanCount(self.verified_record_count);
        format_fields([
            (
                "Slice",
                format!(
                    "{slice_size}, {} of the ring",
                    format_ring_share(self.slice.length())
                ),
            ),
            (
                "Missed",
                format_records(self.missed_record_count, self.missed_bytes),
            ),
            (
                "Catch-up",
                format!("{:.2} s from process start", self.catch_up_seconds),
            ),
            (
                "Discovery",
                format_cost(self.discovery_bytes, "to find the missed records"),
            ),
            (
                "Transfer",
                format_cost(self.transfer_bytes, "of compressed records"),
            ),
            (
                "All traffic",
                format_cost(self.transport_bytes, "with handshakes and new writes"),
            ),
            (
                "Verified",
                format!("all {verified_count} records now in the slice, and none unexpected"),
            ),
        ])
    }
}
