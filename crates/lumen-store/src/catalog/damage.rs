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
    /// A loss of unknown size counts as one record.
    pub record_count: u64,
    /// Increases with every finding. The log does not record findings, so each requires a snapshot.
    pub event_count: u64,
}

impl Damage {
    pub fn add_range(&mut self, range: AddressRange) {
        self.event_count += 1;
        if range == AddressRange::FULL || self.unreported_ranges.len() == MAX_DAMAGED_RANGE_COUNT {
            self.unreported_ranges = vec![AddressRange::FULL];
        } else if self.unreported_ranges != [AddressRange::FULL] {
            self.unreported_ranges.push(range);
        }
    }

    /// Counts one lost record whose address lies in `range`.
    pub fn add_record(&mut self, range: AddressRange) {
        self.record_count += 1;
        self.add_range(range);
    }
}

impl Catalog {
    /// Removes the records `ids`, which are indexed in the file `file_number`, as damaged.
    pub fn discard_records(&mut self, file_number: u32, ids: &[IdPrefix]) {
        self.files.mark_stale(file_number);
        for id in ids {
            self.damage.add_record(AddressRange::new(id.address(), 1));
        }
        self.remove_records(ids);
    }

    /// Removes the receipts that overlap `range` of a file. Their records return to the outbox.
    pub fn discard_receipts(&mut self, file_number: u32, range: Range<u64>) {
        self.files.mark_stale(file_number);
        self.damage.event_count += 1;
        let receipts = self.receipts.iter_after(None);
        let damaged = receipts.filter(|(_, receipt)| {
            overlaps(
                receipt.location,
                receipt.location.content_bytes(),
                file_number,
                &range,
            )
        });
        for id in damaged.map(|(id, _)| id).collect::<Vec<_>>() {
            self.receipts.remove(&id);
            self.files.release_reference(file_number, 0);
            if self
                .get_location(&id)
                .is_some_and(|location| location.origin() == crate::Origin::Own)
            {
                self.outbox.insert(id, ());
            }
        }
    }

    /// Removes the records and receipts that overlap `range` of a file, by a scan of the whole
    /// index. Returns the number of records.
    pub fn discard_range(&mut self, file_number: u32, range: Range<u64>) -> usize {
        let damaged = self.index.iter_range(AddressRange::FULL).filter(|entry| {
            let location = Location::from_entry(entry);
            overlaps(location, location.record_frame_bytes(), file_number, &range)
        });
        let ids: Vec<_> = damaged.map(|entry| entry.id).collect();
        tracing::warn!(
            file_number,
            ?range,
            record_count = ids.len(),
            "a log file is damaged"
        );
        self.discard_records(file_number, &ids);
        self.discard_receipts(file_number, range);
        ids.len()
    }
}

fn overlaps(location: Location, frame_bytes: u64, file_number: u32, range: &Range<u64>) -> bool {
    location.file_number() == file_number
        && location.offset() < range.end
        && range.start < location.offset() + frame_bytes
}
