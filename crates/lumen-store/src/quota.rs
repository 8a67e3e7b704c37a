//! Accounts for the whole directory against the quota.
//!
//! Only new records are refused. They leave room for two snapshots, two log files and the
//! receipts of the outbox, so snapshots, compaction, deletions and receipts work at the quota.

use std::io;
use std::sync::atomic::Ordering;

use lumen_core::AddressRange;

use crate::catalog::Catalog;
use crate::frame::{RECORD_OVERHEAD_BYTES, get_max_escape_bytes};
use crate::log_files::parse_log_name;
use crate::reserve::RESERVE_NAME;
use crate::snapshot::SNAPSHOT_NAME;
use crate::tail_ids::TAIL_IDS_NAME;
use crate::write_ids::{WRITE_ID_ENTRY_BYTES, WRITE_IDS_NAME};
use crate::writer::MAX_TRAILER_BYTES;
use crate::{FileSystem, Origin, Store};

/// The snapshot bytes of one index, outbox or receipt entry, with its share of the fingerprints.
const SNAPSHOT_ENTRY_BYTES: u64 = 39;
/// The old and the new snapshot coexist during a replacement.
const SNAPSHOT_RESERVE_BYTES: u64 = 2 * SNAPSHOT_ENTRY_BYTES;
/// A receipt frame for one record with three replicas.
const RECEIPT_RESERVE_BYTES: u64 = 256;
/// One for the copies of a compaction, and one for tombstones and the growth of other files.
const RESERVED_LOG_FILE_COUNT: u64 = 2;
/// Replicas leave this fraction of the quota, up to the maximum, to the peer's own records. Otherwise
/// other authors could keep a volunteer from writing, although other holders have room.
const AUTHOR_SHARE_DIVISOR: u64 = 32;
const MAX_AUTHOR_SHARE_BYTES: u64 = 16 << 20;
/// The disk bytes of a replica beyond the record itself: its frame and two index snapshots.
pub const REPLICA_OVERHEAD_BYTES: u64 = RECORD_OVERHEAD_BYTES + SNAPSHOT_RESERVE_BYTES;

/// The same for an own record, which also has a receipt, its snapshot entries and an entry in `writes.ids`.
pub const OWN_RECORD_OVERHEAD_BYTES: u64 =
    REPLICA_OVERHEAD_BYTES + SNAPSHOT_RESERVE_BYTES + RECEIPT_RESERVE_BYTES + WRITE_ID_ENTRY_BYTES;

/// The most that one record takes, apart from escape bytes.
pub(crate) const MAX_RECORD_COST_BYTES: u64 =
    lumen_core::MAX_RECORD_BYTES as u64 + OWN_RECORD_OVERHEAD_BYTES;

/// The part of the quota that appending the record `bytes` takes.
pub fn get_record_cost(bytes: &[u8], origin: Origin) -> u64 {
    let escaped_bytes = bytes.len() as u64 + get_max_escape_bytes(bytes);
    match origin {
        Origin::Replica => escaped_bytes + REPLICA_OVERHEAD_BYTES,
        Origin::Own => escaped_bytes + OWN_RECORD_OVERHEAD_BYTES,
    }
}

/// Sums the lengths of the files other than log files, the snapshot, the ID files and the reserve.
pub(crate) fn measure_other_files(file_system: &dyn FileSystem) -> io::Result<u64> {
    let names = file_system.list_files()?;
    let other_names = names.iter().filter(|name| {
        ![SNAPSHOT_NAME, WRITE_IDS_NAME, TAIL_IDS_NAME, RESERVE_NAME].contains(&name.as_str())
            && parse_log_name(name).is_none()
    });
    // A temporary file can disappear after the listing.
    Ok(other_names
        .filter_map(|name| file_system.get_file_length(name).ok())
        .sum())
}

/// The mean part of the quota that an indexed record of `origin` takes.
fn estimate_record_cost(catalog: &Catalog, origin: Origin) -> f64 {
    let totals = catalog.totals;
    let (record_count, record_bytes, overhead_bytes) = match origin {
        Origin::Own => (
            totals.own_record_count,
            totals.own_record_bytes,
            OWN_RECORD_OVERHEAD_BYTES,
        ),
        Origin::Replica => (
            count_records(catalog).saturating_sub(totals.own_record_count),
            totals.record_bytes.saturating_sub(totals.own_record_bytes),
            REPLICA_OVERHEAD_BYTES,
        ),
    };
    record_bytes as f64 * estimate_escape_factor(catalog) / record_count.max(1) as f64
        + overhead_bytes as f64
}

/// The records in `catalog.totals`, which include committed replicas that are not indexed yet.
fn count_records(catalog: &Catalog) -> u64 {
    let reference_counts = catalog.files.iter().map(|(_, file)| file.reference_count);
    (reference_counts.sum::<u64>()).saturating_sub(catalog.receipts.len() as u64)
}

/// The factor, from 1 to 1.5, by which escaping has lengthened the records. The catalog has only
/// unescaped sizes, so the escape bytes are the part of the log that it cannot account for.
fn estimate_escape_factor(catalog: &Catalog) -> f64 {
    let mut unescaped_bytes = catalog.totals.record_bytes;
    let mut overhead_bytes = count_records(catalog) * RECORD_OVERHEAD_BYTES
        + catalog.receipts.len() as u64 * RECEIPT_RESERVE_BYTES;
    for (_, file) in catalog.files.iter() {
        unescaped_bytes += file.garbage_bytes;
        overhead_bytes += file.sum_tombstone_bytes();
    }
    let escaped_bytes = (catalog.files.get_total_length()).saturating_sub(overhead_bytes);
    (escaped_bytes as f64 / unescaped_bytes.max(1) as f64).clamp(1.0, 1.5)
}

impl Store {
    /// The part of the quota that the records in `range` take as replicas. Own records lie on the whole
    /// ring and can differ in size from replicas, so each origin has its own mean.
    pub fn estimate_range_bytes(&self, range: AddressRange) -> f64 {
        let catalog = self.catalog.read();
        let own_count = catalog.outbox.count_range(range) + catalog.receipts.count_range(range);
        let replica_count = (self.get_index().count_range(range)).saturating_sub(own_count);
        let receipt_bytes = (OWN_RECORD_OVERHEAD_BYTES - REPLICA_OVERHEAD_BYTES) as f64;
        own_count as f64 * (estimate_record_cost(&catalog, Origin::Own) - receipt_bytes)
            + replica_count as f64 * estimate_record_cost(&catalog, Origin::Replica)
    }

    /// The part of the quota that no handoff frees: own records, and files such as the state files.
    pub fn estimate_permanent_bytes(&self) -> u64 {
        let catalog = self.catalog.read();
        let own_count = catalog.totals.own_record_count as f64;
        (own_count * estimate_record_cost(&catalog, Origin::Own)) as u64
            + self.other_file_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn get_directory_bytes(&self, catalog: &Catalog) -> u64 {
        let log_bytes: u64 = catalog
            .files
            .iter()
            .map(|(_, file)| file.length + MAX_TRAILER_BYTES)
            .sum();
        let obsolete_bytes = match *self.compacted_file.lock() {
            Some((file_number, length)) if catalog.files.get(file_number).is_none() => {
                length + MAX_TRAILER_BYTES
            }
            _ => 0,
        };
        log_bytes
            + obsolete_bytes
            + catalog.count_known_writes() * WRITE_ID_ENTRY_BYTES
            + self.snapshot_bytes.load(Ordering::Relaxed)
            + self.other_file_bytes.load(Ordering::Relaxed)
    }

    fn estimate_snapshot_bytes(&self, catalog: &Catalog) -> u64 {
        let entry_count = (catalog.index.len()
            + *self.backlog.replica_count.lock()
            + catalog.outbox.len()
            + catalog.receipts.len()) as u64;
        entry_count * SNAPSHOT_ENTRY_BYTES
    }

    /// How much longer the next snapshot is than the present one.
    pub(crate) fn get_snapshot_growth_bytes(&self, catalog: &Catalog) -> u64 {
        (self.estimate_snapshot_bytes(catalog))
            .saturating_sub(self.snapshot_bytes.load(Ordering::Relaxed))
    }

    /// The space that the next two snapshots and the receipts of the outbox can add.
    pub(crate) fn get_metadata_growth_bytes(&self, catalog: &Catalog) -> u64 {
        self.estimate_snapshot_bytes(catalog)
            + self.get_snapshot_growth_bytes(catalog)
            + catalog.outbox.len() as u64 * RECEIPT_RESERVE_BYTES
    }

    /// The bytes that new replicas and their overhead may take now, under [`Self::get_capacity_bytes`].
    pub fn get_room_bytes(&self) -> u64 {
        let catalog = self.catalog.read();
        let used_bytes =
            self.get_directory_bytes(&catalog) + self.get_metadata_growth_bytes(&catalog);
        let disk_room_bytes = self.get_capacity_bytes().saturating_sub(used_bytes);
        let available_bytes = self.get_available_bytes(&catalog);
        (available_bytes.saturating_sub(self.get_author_share_bytes())).min(disk_room_bytes)
    }

    pub(crate) fn get_author_share_bytes(&self) -> u64 {
        MAX_AUTHOR_SHARE_BYTES.min(self.options.quota_bytes / AUTHOR_SHARE_DIVISOR)
    }

    /// Updates [`Catalog::admission_quota_bytes`].
    pub(crate) fn update_admission_quota(&self) {
        let mut catalog = self.catalog.write();
        if catalog.admission_quota_bytes < self.options.quota_bytes
            || self.get_available_bytes(&catalog) >= self.get_author_share_bytes()
        {
            catalog.admission_quota_bytes = self.options.quota_bytes;
        }
    }

    /// If the store exceeds its quota, lets own records take the room that bulk replicas would have left
    /// them, as far as they fit the quota without any replica. Handoff can take minutes, or stall.
    /// If only the reserved log files exceed the quota, own records take a part of those instead.
    pub(crate) fn grant_own_allowance(&self) {
        let (quota_bytes, log_file_bytes) = (self.options.quota_bytes, self.options.log_file_bytes);
        let reserved_bytes = RESERVED_LOG_FILE_COUNT * log_file_bytes;
        let max_allowance_bytes = (self.get_author_share_bytes() + self.get_headroom_bytes())
            .min(quota_bytes.saturating_sub(self.estimate_permanent_bytes() + reserved_bytes));
        let catalog = self.catalog.read();
        let used_bytes =
            self.get_directory_bytes(&catalog) + self.get_metadata_growth_bytes(&catalog);
        let allowance_bytes = match quota_bytes.checked_sub(used_bytes) {
            None => max_allowance_bytes,
            // The replicas of a higher quota have left no share, so own records precede compaction.
            Some(unused_bytes) if catalog.admission_quota_bytes > quota_bytes => {
                let free_bytes = unused_bytes.saturating_sub(self.get_min_reserve_bytes());
                max_allowance_bytes.min(free_bytes.min(reserved_bytes) / 2)
            }
            Some(unused_bytes) if unused_bytes < reserved_bytes => {
                // Compaction keeps a log file if one fits, and tombstones keep half of the remainder.
                let free_bytes = unused_bytes.saturating_sub(self.get_min_reserve_bytes());
                max_allowance_bytes.min(free_bytes % log_file_bytes / 2)
            }
            Some(_) => 0,
        };
        (self.own_allowance_bytes).store(allowance_bytes, Ordering::Relaxed);
    }

    /// The part of the quota that new records may take.
    pub(crate) fn get_available_bytes(&self, catalog: &Catalog) -> u64 {
        let reserved_bytes = self.get_metadata_growth_bytes(catalog)
            + RESERVED_LOG_FILE_COUNT * self.options.log_file_bytes;
        self.options
            .quota_bytes
            .saturating_sub(self.get_directory_bytes(catalog) + reserved_bytes)
    }
}
