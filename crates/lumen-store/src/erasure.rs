//! Overwrites the frames of deleted, withdrawn and superseded records in place.
//!
//! A torn overwrite would look like damage. So `erasure.state` lists the frames until the overwrite is
//! durable, and `open` repeats it. A compaction removes whatever cannot be overwritten.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use lumen_core::IdPrefix;
use serde::{Deserialize, Serialize};

use crate::frame::{LogEntry, LogFrame, decode_frame, encode_erased_frame, is_same_frame};
use crate::location::Location;
use crate::log_files::{CacheMode, format_log_name, read_existing_bytes};
use crate::reads::read_frame_bytes;
use crate::{File, FileSystem, StateFiles, Store, StoreError};

const STATE_NAME: &str = "erasure";
const FORMAT_VERSION: u16 = 1;
/// Bounds the size of `erasure.state`, and the time for which an erasure delays appends.
const MAX_BATCH_FRAME_COUNT: usize = 4096;

/// Frames of one log file, each with its offset, length and ID.
#[derive(Serialize, Deserialize)]
struct Erasure {
    file_number: u32,
    frames: Vec<(u64, usize, IdPrefix)>,
}

impl Erasure {
    /// Blocks until durable. Skips the frames for which `is_selected` is false.
    fn overwrite_frames(
        &self,
        file_system: &dyn FileSystem,
        is_selected: impl Fn(&dyn File, u64, &[u8]) -> io::Result<bool>,
    ) -> io::Result<()> {
        // A shared handle could report the writer's failed fsync here instead.
        let file = file_system.open_file(&format_log_name(self.file_number))?;
        for &(offset, length, id) in &self.frames {
            let frame = encode_erased_frame(id, length, self.file_number, offset);
            if is_selected(&*file, offset, &frame)? {
                file.write_all_at(&frame, offset)?;
            }
        }
        file.sync_data()
    }
}

/// Blocks. Finishes the overwrites that a crash has interrupted. An intact record is left to replay,
/// because a restored backup may need it.
pub(crate) fn finish_erasure(file_system: &Arc<dyn FileSystem>) -> Result<(), StoreError> {
    let state_files = StateFiles::new(file_system.clone());
    let Some(erasure) = state_files.read_value::<Erasure>(STATE_NAME, FORMAT_VERSION)? else {
        return Ok(());
    };
    let result = erasure.overwrite_frames(&**file_system, |file, offset, erased_frame| {
        let range = offset..offset.saturating_add(erased_frame.len() as u64);
        let bytes = read_existing_bytes(file, range, &mut BytesMut::new())?;
        let frame = decode_frame(&bytes, 0, erasure.file_number, offset);
        Ok(is_same_frame(erased_frame, &bytes)
            && !frame.is_some_and(|it| matches!(it.entry, LogEntry::Record { .. })))
    });
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => state_files.remove_value(STATE_NAME),
    }
}

impl Store {
    /// Blocks. The caller holds the maintenance lock, which excludes compaction and snapshots.
    pub(crate) fn erase_obsolete_records(&self) -> Result<(), StoreError> {
        let file_numbers = Vec::from_iter(
            (self.catalog.read().files.iter())
                .filter_map(|(number, file)| (!file.obsolete_records.is_empty()).then_some(number)),
        );
        if file_numbers.is_empty() {
            return Ok(());
        }
        // A batch that has failed gets one more attempt before its list is replaced.
        let result = finish_erasure(&self.log_files.file_system);
        let state_files = StateFiles::new(self.log_files.file_system.clone());
        for file_number in file_numbers {
            // The entries that have made the records obsolete must be durable.
            let (mut writer, mut locations) = (self.lock_writer(), Vec::new());
            writer.finish_failed_commit(&self.catalog)?;
            (self.catalog.write().files).update_file(file_number, |file| {
                locations = std::mem::take(&mut file.obsolete_records)
            });
            drop(writer);
            locations.sort_unstable_by_key(|location| location.0);
            (locations.chunks(MAX_BATCH_FRAME_COUNT))
                .try_for_each(|batch| self.erase_batch(&state_files, file_number, batch))
                .inspect_err(|_| self.catalog.write().files.mark_stale(file_number))?;
        }
        state_files.remove_value(STATE_NAME).and(result)
    }

    fn erase_batch(
        &self,
        state_files: &StateFiles,
        file_number: u32,
        locations: &[Location],
    ) -> Result<(), StoreError> {
        let mut frames = Vec::new();
        for &location in locations {
            let bytes = read_frame_bytes(&self.log_files, location, CacheMode::Cached)?;
            // The length in a damaged header could extend over other frames.
            match decode_frame(&bytes, 0, file_number, location.offset()) {
                Some(LogFrame {
                    offset,
                    length,
                    entry: LogEntry::Record { id, .. },
                }) => frames.push((offset, length as usize, id)),
                Some(_) => {}
                None => self.catalog.write().files.mark_stale(file_number),
            }
        }
        if frames.is_empty() {
            return Ok(());
        }
        let erasure = Erasure {
            file_number,
            frames,
        };
        state_files.write_value(STATE_NAME, FORMAT_VERSION, &erasure)?;
        let is_active = file_number == self.catalog.read().files.get_replay_start();
        let _writer = is_active.then(|| self.writer.lock());
        Ok(erasure.overwrite_frames(&*self.log_files.file_system, |_, _, _| Ok(true))?)
    }
}
