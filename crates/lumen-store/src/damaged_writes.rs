//! Identifies the damaged pending writes of releases up to 0.2.0, which keep no second copy of an ID.

use std::ops::Range;

use bytes::BytesMut;
use lumen_core::IdPrefix;

use crate::Origin;
use crate::catalog::Catalog;
use crate::frame::{MAX_FRAME_BYTES, decode_damaged_record, read_frame_length};
use crate::log_files::{CacheMode, LogFiles};

/// A stored ID that has this many bytes in common with the content's ID is the damaged part of its frame.
const MIN_COMMON_ID_BYTES: usize = 8;

/// A file number, and the committed bytes of that file in which replay found no valid frame.
pub(crate) type CommittedGap = (u32, Range<u64>);

/// The own records in `gaps` that `catalog` lacks. `None` unless all `gaps` consist of record frames with
/// intact headers, because any other bytes may have held the receipts.
pub(crate) fn identify_damaged_writes(
    log_files: &LogFiles,
    catalog: &Catalog,
    gaps: Vec<CommittedGap>,
) -> Option<Vec<IdPrefix>> {
    let mut write_ids = Vec::new();
    for (file_number, Range { mut start, end }) in gaps {
        while start < end {
            let range = start..end.min(start + MAX_FRAME_BYTES as u64);
            let mut buffer = log_files
                .read_range(file_number, range, CacheMode::Cached, &mut BytesMut::new())
                .ok()?;
            let length = read_frame_length(&buffer).filter(|length| *length <= buffer.len())?;
            let (origin, ids) = decode_damaged_record(buffer.split_to(length))?;
            start += length as u64;
            if origin == Origin::Own && !ids.iter().any(|id| catalog.is_known_write(id)) {
                let [stored_id, content_id] = ids;
                let byte_pairs = stored_id.0.into_iter().zip(content_id.0);
                let common_count = byte_pairs.filter(|(left, right)| left == right).count();
                write_ids.push(match common_count >= MIN_COMMON_ID_BYTES {
                    true => content_id,
                    false => stored_id,
                });
            }
        }
    }
    Some(write_ids)
}
