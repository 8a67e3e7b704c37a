//! Scans a range of the own store with bounded work.

use lumen_completeness::Answer;
use lumen_core::{Address, AddressRange, IdPrefix, Record};
use lumen_net::MAX_BATCH_BYTES;
use lumen_store::{Store, StoreError};

use super::Reads;
use super::message::ScanRequest;

/// The most index entries that one scan visits.
const MAX_VISITED_ENTRY_COUNT: usize = 1 << 17;
/// The most bytes that one scan reads to filter by author, which the index does not hold.
const MAX_FILTERED_BYTES: usize = 4 << 20;

/// The highest ID with `address`.
pub(super) fn get_last_id(address: Address) -> IdPrefix {
    IdPrefix::from_u128(u128::from(address) << 96 | u128::MAX >> 32)
}

/// The addresses from `first` to `last`, inclusive.
pub(super) fn get_inclusive_range(first: Address, last: Address) -> AddressRange {
    AddressRange::new(first, (u64::from(last) + 1).saturating_sub(first.into()))
}

/// The last address of `range` from `address` on, without wrapping; `None` if it is outside.
pub(super) fn get_last_address(range: AddressRange, address: Address) -> Option<Address> {
    let part = range.split_at_zero().find(|part| part.contains(address))?;
    Some(part.end().wrapping_sub(1))
}

/// Hashes ascending IDs.
pub(super) fn compute_id_digest(ids: impl Iterator<Item = IdPrefix>) -> [u8; 32] {
    blake3::hash(&Vec::from_iter(ids.flat_map(|id| id.0))).into()
}

/// A [`ScanResponse`](super::message::ScanResponse) whose records are not encoded.
pub(super) struct LocalScan {
    pub last_id: IdPrefix,
    pub records: Vec<Record>,
    pub answer: Answer,
}

/// `None` if the store failed.
pub(super) async fn scan_local_records(reads: &Reads, request: ScanRequest) -> Option<LocalScan> {
    let range = get_inclusive_range(request.first_id.address(), request.last_id.address());
    // A job starts when it is created, which must follow the answer.
    let scan = async {
        reads
            .run_store_job(move |store| scan_store(store, &request))
            .await
    };
    let (result, answer) = reads.slice.answer_look_up(range, scan).await;
    let (last_id, records) = result
        .inspect_err(|error| tracing::warn!(%error, "scanning the store failed"))
        .ok()?;
    Some(LocalScan {
        last_id,
        records,
        answer,
    })
}

fn scan_store(store: &Store, request: &ScanRequest) -> Result<(IdPrefix, Vec<Record>), StoreError> {
    let max_record_count = request.max_record_count.max(1);
    let (max_read_count, max_read_bytes) = match request.author {
        Some(_) => (usize::MAX, MAX_FILTERED_BYTES),
        None => (max_record_count, MAX_BATCH_BYTES),
    };
    let mut last_id = request.last_id;
    let mut entries = Vec::new();
    let mut read_bytes = 0;
    let index = store.get_index();
    let visited = index
        .iter_range(get_inclusive_range(
            request.first_id.address(),
            last_id.address(),
        ))
        .filter(|entry| (request.first_id..=request.last_id).contains(&entry.id));
    for (visited_count, entry) in (1..).zip(visited) {
        if request.matches_timestamp(entry.timestamp) {
            read_bytes += Store::get_size_bound(&entry);
            entries.push(entry);
        }
        if visited_count == MAX_VISITED_ENTRY_COUNT
            || entries.len() == max_read_count
            || read_bytes >= max_read_bytes
        {
            last_id = entry.id;
            break;
        }
    }
    drop(index);
    if request.known_digest == Some(compute_id_digest(entries.iter().map(|entry| entry.id))) {
        return Ok((last_id, Vec::new()));
    }

    entries.sort_unstable_by_key(|entry| entry.location);
    let mut records = store.read_records(&entries)?;
    records.retain(|record| request.matches_record(record));
    if records.len() < entries.len() / 2 {
        // Copies release the allocations that these records share with the omitted ones.
        let copy_record =
            |record: Record| Record::decode(record.bytes().to_vec().into()).unwrap_or(record);
        records = records.into_iter().map(copy_record).collect();
    }
    records.sort_unstable_by_key(Record::id);
    let mut batch_bytes = 0;
    let fitting = records.iter().take(max_record_count).take_while(|record| {
        batch_bytes += record.bytes().len();
        batch_bytes <= MAX_BATCH_BYTES
    });
    let fitting_count = fitting.count();
    if fitting_count < records.len() {
        records.truncate(fitting_count);
        last_id = records[fitting_count - 1].id().prefix();
    }
    if request.known_digest
        == Some(compute_id_digest(
            records.iter().map(|record| record.id().prefix()),
        ))
    {
        records.clear();
    }
    Ok((last_id, records))
}
