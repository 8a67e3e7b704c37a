//! One simulated file: its cached content, and the part of it that survives a power loss.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The unit in which unsynced writes survive a power loss independently of each other.
pub(super) const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Inode {
    /// The content that reads return.
    pub content: Arc<Vec<u8>>,
    pub durable_length: usize,
    /// The length from `File::allocate_space`, which takes capacity but has no content.
    pub allocated_length: u64,
    /// The sectors whose durable content may differ from `content`, by sector index.
    pub unsynced_sectors: BTreeMap<usize, UnsyncedSector>,
    pub unreadable_range: Range<usize>,
    pub unwritable_range: Range<usize>,
}

#[derive(Clone)]
pub(super) struct UnsyncedSector {
    /// Implicitly followed by zeros.
    pub durable_content: Vec<u8>,
    /// False after a failed fsync: as on Linux, the sector stays cached but is never written back.
    pub is_dirty: bool,
}

fn get_sector_range(sector_index: usize, file_length: usize) -> Range<usize> {
    (sector_index * SECTOR_BYTES).min(file_length)
        ..((sector_index + 1) * SECTOR_BYTES).min(file_length)
}

impl Inode {
    pub fn get_length(&self) -> u64 {
        self.allocated_length.max(self.content.len() as u64)
    }

    fn mark_dirty(&mut self, range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        for index in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
            let sector = self
                .unsynced_sectors
                .entry(index)
                .or_insert_with(|| UnsyncedSector {
                    durable_content: self.content[get_sector_range(index, self.content.len())]
                        .to_vec(),
                    is_dirty: true,
                });
            sector.is_dirty = true;
        }
    }

    pub fn set_length(&mut self, length: usize) {
        self.mark_dirty(length.min(self.content.len())..length.max(self.content.len()));
        Arc::make_mut(&mut self.content).resize(length, 0);
    }

    pub fn write_at(&mut self, data: &[u8], offset: usize) {
        if !data.is_empty() {
            let range = offset..offset + data.len();
            self.set_length(range.end.max(self.content.len()));
            self.mark_dirty(range.clone());
            Arc::make_mut(&mut self.content)[range].copy_from_slice(data);
        }
    }

    /// Empties the page cache. The file gets `length`, and keeps the dirty sectors for whose
    /// index `is_written_back` returns true.
    pub fn drop_cache(&mut self, length: usize, mut is_written_back: impl FnMut(usize) -> bool) {
        if self.content.len() != length {
            Arc::make_mut(&mut self.content).resize(length, 0);
        }
        for (index, mut sector) in std::mem::take(&mut self.unsynced_sectors) {
            if !(sector.is_dirty && is_written_back(index)) {
                let range = get_sector_range(index, length);
                sector.durable_content.resize(range.len(), 0);
                Arc::make_mut(&mut self.content)[range].copy_from_slice(&sector.durable_content);
            }
        }
        self.durable_length = length;
    }

    pub fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        let (durable, cached) = (self.durable_length, self.content.len());
        let torn = rng.random_range(durable.min(cached)..=durable.max(cached));
        let length = [durable, cached, torn][rng.random_range(0..3)];
        let write_back_probability = [0.0, 0.5, 1.0][rng.random_range(0..3)];
        self.drop_cache(length, |_| rng.random_bool(write_back_probability));
    }
}
