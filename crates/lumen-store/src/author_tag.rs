//! Author tags: 16 bits per index entry, which find an author's records without reading the others.

use lumen_core::{IdPrefix, PublicKey};
use lumen_sync::IndexEntry;

use crate::catalog::{Catalog, create_index_entry, sort_entries};
use crate::log_files::{CacheMode, LogFiles};
use crate::log_reader::LogReader;
use crate::scanner::LogItem;

/// Bounds the memory of the migration.
const MAX_BATCH_ENTRY_COUNT: usize = 1 << 16;

/// The tag that the record `id` has if its author is `author`. Snapshots and listings depend on
/// this definition.
///
/// It is a multiply-shift hash of the key's first 8 bytes, whose multiplier comes from the ID. So
/// about one in 65,536 records of every other author has the same tag, and no author shares it
/// with all records of another.
pub fn compute_author_tag(author: &PublicKey, id: &IdPrefix) -> u16 {
    let key = u64::from_be_bytes(std::array::from_fn(|index| author.0[index]));
    let multiplier = id.to_u128() as u64 | 1;
    (key.wrapping_mul(multiplier) >> (u64::BITS - u16::BITS)) as u16
}

/// Migrates an index that was loaded without tags, by one scan of the log. A record whose frame is
/// damaged or unreadable has no known author, so it leaves the index.
pub(crate) fn add_author_tags(log_files: &LogFiles, catalog: &mut Catalog) {
    tracing::info!("adding authors to the index, which reads every log file once");
    let lengths = catalog
        .files
        .iter()
        .map(|(number, file)| (number, file.length));
    for (file_number, file_length) in Vec::from_iter(lengths) {
        let (mut entries, mut gaps) = (Vec::new(), Vec::new());
        let reader = LogReader::open(log_files, file_number, CacheMode::Cached);
        for item in reader.scan_range(0..file_length) {
            match item {
                LogItem::Frame(frame) => entries.extend(create_index_entry(file_number, &frame)),
                LogItem::Gap(range) => gaps.push(range),
            }
            if entries.len() == MAX_BATCH_ENTRY_COUNT {
                replace_live_entries(catalog, std::mem::take(&mut entries));
            }
        }
        replace_live_entries(catalog, entries);
        if !gaps.is_empty() {
            let records = catalog.find_records(file_number, &gaps);
            gaps.retain(|gap| reader.is_unreadable(gap));
            catalog.add_unreadable_gaps(file_number, &gaps, Some(&records));
            catalog.discard_records(&records);
        }
    }
}

fn replace_live_entries(catalog: &Catalog, mut entries: Vec<IndexEntry>) {
    sort_entries(&mut entries);
    entries.retain(|entry| {
        (catalog.get_location(&entry.id)).is_some_and(|location| location.0 == entry.location)
    });
    catalog.index.insert_batch(&entries);
}
