//! Refuses a file whose new records exceed the disk quota.
//!
//! Own records are never handed off, so such a file would fail after a partial publication.

use anyhow::ensure;
use bytesize::ByteSize;
use lumen_core::{MIN_RECORD_BYTES, RecordId};
use lumen_store::OWN_RECORD_OVERHEAD_BYTES;
use tokio::task::block_in_place;

use super::ValidatedFile;
use super::comparison::{CACHE_ENTRY_BYTES, list_write_ids};
use super::datasets::LOG_ENTRY_BYTES;
use lumen_client::Client;
use lumen_client::types::WriteListParameters;

/// The new rows of `file` are those with an entry in `timestamp_offsets`.
pub(super) async fn check_table_quota(
    client: &Client,
    file: &ValidatedFile,
    timestamp_offsets: &[Option<u32>],
) -> anyhow::Result<()> {
    let mut offsets = timestamp_offsets.iter();
    let measure_row = |payload: &[u8]| offsets.next()?.map(|_| payload.len() + MIN_RECORD_BYTES);
    check_disk_quota(client, file, measure_row).await.map(drop)
}

/// The new records of the backup `file` are those that are not own records of the peer. Returns
/// their number.
pub(super) async fn check_backup_quota(
    client: &Client,
    file: &ValidatedFile,
) -> anyhow::Result<usize> {
    let mut own_ids = list_write_ids(client, WriteListParameters::default()).await?;
    let measure_record = |record: &[u8]| {
        let id = RecordId::from_record_bytes(record).prefix();
        own_ids.insert(id).then_some(record.len())
    };
    check_disk_quota(client, file, measure_record).await
}

/// `measure_entry` gives the size of the record of each entry that is new. Returns their number.
async fn check_disk_quota(
    client: &Client,
    file: &ValidatedFile,
    mut measure_entry: impl FnMut(&[u8]) -> Option<usize>,
) -> anyhow::Result<usize> {
    let (mut new_count, mut additional_bytes) = (0, 0);
    let add_batch = |entries: &[bytes::Bytes]| {
        for record_bytes in entries.iter().filter_map(|entry| measure_entry(entry)) {
            new_count += 1;
            additional_bytes += record_bytes as u64;
        }
    };
    block_in_place(|| file.read_batches(add_batch))?;
    let status = client.get_status().await?;
    let record_overhead_bytes =
        OWN_RECORD_OVERHEAD_BYTES + (CACHE_ENTRY_BYTES + LOG_ENTRY_BYTES) as u64;
    let overhead_bytes = (status.store.own_record_count + new_count) * record_overhead_bytes;
    // The store reserves up to an eighth of the quota for compaction and garbage.
    let required_bytes =
        (status.store.own_record_bytes + additional_bytes + overhead_bytes) / 7 * 8;
    ensure!(
        new_count == 0 || required_bytes <= status.disk_quota_bytes,
        "nothing was published: this peer keeps all its own records, which would need about {}, but its \
         --disk-quota is {}. Restart it with a higher quota",
        ByteSize(required_bytes).display().si(),
        ByteSize(status.disk_quota_bytes).display().si()
    );
    Ok(new_count as usize)
}
