//! Removes damaged records and receipts from the catalog, and lists the affected addresses.

use std::ops::Range;

use lumen_core::{AddressRange, IdPrefix};

use super::Catalog;
use crate::location::Location;

/// Past this many unreported ranges, the whole ring is reported.
const MAX_DAMAGED_RANGE_COUNT: usize = 1024;

/// The damage that this process has found.
#[derive(Clone, Default)]
pub(crate) struct Damage {
    pub unreported_ranges: Vec<AddressRange>,
    /// The records behind `unreported_ranges`, unless that is the whole ring.
    pub unreported_ids: Vec<IdPrefix>,
    /// A loss of unknown size counts as one record.
    pub record_count: u64,
    /// Increases with every finding. The log does not record findings, so each requires a snapshot.
    pub event_count: u64,
    /// The number of ranges added.
    pub finding_count: u64,
    /// The `finding_count` when `unreported_ranges` was last taken.
    pub reported_count: u64,
    /// The highest `reported_count` whose consequences the peer has made durable.
    pub acknowledged_count: u64,
    /// The number of records that were indexed because their frames became readable again.
    pub restored_record_count: u64,
}

impl Damage {
    pub fn is_unacknowledged(&self) -> bool {
        self.acknowledged_count < self.finding_count
    }

    /// Whether the unreported damage is at unknown addresses.
    pub fn covers_ring(&self) -> bool {
        self.unreported_ranges == [AddressRange::FULL]
    }

    pub fn add_range(&mut self, range: AddressRange) {
        self.finding_count += 1;
        self.event_count += 1;
        if range == AddressRange::FULL || self.unreported_ranges.len() == MAX_DAMAGED_RANGE_COUNT {
            self.unreported_ranges = vec![AddressRange::FULL];
        } else if !self.covers_ring() {
            self.unreported_ranges.push(range);
        }
    }

    /// Counts one lost record whose address lies in `range`.
    pub fn add_record(&mut self, range: AddressRange) {
        self.record_count += 1;
        self.add_range(range);
    }

    pub fn add_known_record(&mut self, id: IdPrefix) {
        self.add_record(AddressRange::new(id.address(), 1));
        if !self.covers_ring() {
            self.unreported_ids.push(id);
        }
    }
}

impl Catalog {
    /// Removes damaged records, except those that have moved from the given location.
    /// Returns the number removed.
    pub fn discard_records(&mut self, records: &[(IdPrefix, Location)]) -> usize {
        let mut ids = Vec::new();
        for &(id, location) in records {
            if self.get_location(&id) == Some(location) {
                self.files.mark_stale(location.file_number());
                self.damage.add_known_record(id);
                if self.outbox.get(&id).is_some() {
                    self.lost_writes.insert_id(id);
                }
                ids.push(id);
            }
        }
        if let Some(first_id) = ids.first() {
            tracing::warn!(record_count = ids.len(), %first_id, "damaged records left the index");
            self.remove_records(&ids);
        }
        ids.len()
    }

    /// Removes the receipts that overlap the ascending, damaged `ranges` of a file. Their indexed
    /// records return to the outbox, and the others are lost.
    pub fn discard_receipts(&mut self, file_number: u32, ranges: &[Range<u64>]) {
        self.files.mark_stale(file_number);
        self.damage.event_count += 1;
        let receipts = self.receipts.iter_after(None);
        let damaged = receipts.filter(|(_, receipt)| {
            overlaps(
                receipt.location,
                receipt.location.content_bytes(),
                file_number,
                ranges,
            )
        });
        for (id, _) in damaged.collect::<Vec<_>>() {
            self.remove_receipt(&id, 0);
            if self.is_own_record(&id) {
                self.outbox.insert(id, ());
            } else {
                self.lost_writes.insert_id(id);
            }
        }
    }

    /// Scans the whole index for the records that overlap the ascending `ranges` of a file.
    pub fn find_records(
        &self,
        file_number: u32,
        ranges: &[Range<u64>],
    ) -> Vec<(IdPrefix, Location)> {
        self.index
            .get_snapshot()
            .iter_range(AddressRange::FULL)
            .map(|entry| (entry.id, Location::from_entry(&entry)))
            .filter(|(_, location)| {
                overlaps(
                    *location,
                    location.record_frame_bytes(),
                    file_number,
                    ranges,
                )
            })
            .collect()
    }

    /// Removes the records and receipts that extend past the first `file_length` bytes of a file.
    pub fn discard_file_tail(&mut self, file_number: u32, file_length: u64) {
        let tail = file_length..u64::MAX;
        let ranges = std::slice::from_ref(&tail);
        self.discard_records(&self.find_records(file_number, ranges));
        self.discard_receipts(file_number, ranges);
    }
}

fn overlaps(location: Location, frame_bytes: u64, file_number: u32, ranges: &[Range<u64>]) -> bool {
    if location.file_number() != file_number {
        return false;
    }
    let index = ranges.partition_point(|range| range.end <= location.offset());
    ranges
        .get(index)
        .is_some_and(|range| range.start < location.offset() + frame_bytes)
}
