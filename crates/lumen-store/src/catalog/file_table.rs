//! The length and the reclaimable space of each log file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::unreadable::{ReadFailure, UnreadableGaps};
use crate::location::{Location, MAX_FILE_NUMBER};

/// Above every length and counter of a real file, and low enough that no sum of them overflows.
const MAX_COUNTER_VALUE: u64 = 1 << 40;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileState {
    /// The durable length, which excludes the last commit frame.
    pub length: u64,
    /// The number of index and receipt entries that are located in the file.
    pub reference_count: u64,
    /// An estimate of the bytes that compaction would not copy.
    pub garbage_bytes: u64,
    /// Whether the file has damage or superseded replicas. No tombstone names such a copy, so all
    /// tombstones for later files are kept until this file is compacted.
    pub is_stale: bool,
    /// The bytes of the required tombstone frames, by the number of the file that they name.
    tombstone_bytes: BTreeMap<u32, u64>,
    /// The records that await their erasure. A snapshot marks the file as stale instead.
    #[serde(skip)]
    pub obsolete_records: Vec<Location>,
    #[serde(skip)]
    pub read_failure: Option<ReadFailure>,
    /// A snapshot has these in a separate section.
    #[serde(skip)]
    pub unreadable_gaps: Option<UnreadableGaps>,
}

impl FileState {
    pub fn sum_tombstone_bytes(&self) -> u64 {
        self.tombstone_bytes.values().sum()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileTable {
    files: BTreeMap<u32, FileState>,
    /// Greater than the number of every file that was ever in the table.
    next_file_number: u32,
}

impl FileTable {
    /// Whether a deserialized table has only file numbers and counters that a store can produce.
    pub fn is_within_limits(&self) -> bool {
        let is_valid = |(number, file): (u32, &FileState)| {
            let counters = [&file.length, &file.reference_count, &file.garbage_bytes];
            number < self.next_file_number
                && counters
                    .into_iter()
                    .chain(file.tombstone_bytes.values())
                    .all(|value| *value <= MAX_COUNTER_VALUE)
        };
        self.next_file_number <= MAX_FILE_NUMBER + 1 && self.iter().all(is_valid)
    }

    pub fn get(&self, file_number: u32) -> Option<&FileState> {
        self.files.get(&file_number)
    }

    /// The length of a file, or 0 if it is not in the table.
    pub fn get_length(&self, file_number: u32) -> u64 {
        self.get(file_number).map_or(0, |file| file.length)
    }

    pub fn get_max_length(&self) -> u64 {
        self.iter().map(|(_, file)| file.length).max().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &FileState)> {
        self.files.iter().map(|(number, file)| (*number, file))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u32, &mut FileState)> {
        self.files.iter_mut().map(|(number, file)| (*number, file))
    }

    pub fn get_total_length(&self) -> u64 {
        self.iter().map(|(_, file)| file.length).sum()
    }

    pub fn next_file_number(&self) -> u32 {
        self.next_file_number
    }

    /// The first file that replay reads after a snapshot of this table. Earlier files never grow.
    pub fn get_replay_start(&self) -> u32 {
        self.next_file_number.saturating_sub(1)
    }

    /// The number and the length of the newest file.
    pub fn get_end_position(&self) -> (u32, u64) {
        let file_number = self.get_replay_start();
        (file_number, self.get_length(file_number))
    }

    /// Adds the file if it is absent.
    pub fn set_length(&mut self, file_number: u32, length: u64) {
        self.files.entry(file_number).or_default().length = length;
        self.next_file_number = self.next_file_number.max(file_number + 1);
    }

    pub fn update_file(&mut self, file_number: u32, update: impl FnOnce(&mut FileState)) {
        self.files.entry(file_number).and_modify(update);
    }

    pub fn add_reference(&mut self, file_number: u32) {
        self.update_file(file_number, |file| file.reference_count += 1);
    }

    pub fn release_reference(&mut self, file_number: u32, garbage_bytes: u64) {
        self.update_file(file_number, |file| {
            file.reference_count = file.reference_count.saturating_sub(1);
            file.garbage_bytes += garbage_bytes;
        });
    }

    pub fn add_garbage(&mut self, file_number: u32, garbage_bytes: u64) {
        self.update_file(file_number, |file| file.garbage_bytes += garbage_bytes);
    }

    pub fn add_obsolete_record(&mut self, location: Location) {
        self.update_file(location.file_number(), |file| {
            file.obsolete_records.push(location)
        });
    }

    pub fn mark_stale(&mut self, file_number: u32) {
        self.update_file(file_number, |file| file.is_stale = true);
    }

    pub fn add_tombstone_bytes(&mut self, file_number: u32, target_file_number: u32, bytes: u64) {
        if self.requires_tombstones(file_number, target_file_number) {
            self.update_file(file_number, |file| {
                *file.tombstone_bytes.entry(target_file_number).or_default() += bytes
            });
        } else {
            self.add_garbage(file_number, bytes);
        }
    }

    /// Whether a file other than `file_number` may hold a copy of a record that was deleted from
    /// `target_file_number`.
    pub fn requires_tombstones(&self, file_number: u32, target_file_number: u32) -> bool {
        self.files
            .range(..=target_file_number)
            .rev()
            .any(|(&number, file)| {
                // A file with unreadable gaps may never be compacted, and would retain every tombstone.
                let is_stale = file.is_stale && file.unreadable_gaps.is_none();
                number != file_number && (number == target_file_number || is_stale)
            })
    }

    /// Removes a file, and counts the tombstones that only it required as garbage.
    pub fn remove(&mut self, file_number: u32) {
        self.files.remove(&file_number);
        let tombstone_bytes: Vec<_> = self
            .files
            .iter_mut()
            .map(|(number, file)| (*number, std::mem::take(&mut file.tombstone_bytes)))
            .collect();
        for (number, bytes_by_target) in tombstone_bytes {
            for (target_file_number, bytes) in bytes_by_target {
                self.add_tombstone_bytes(number, target_file_number, bytes);
            }
        }
    }
}
