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
    let (mut new_count, mut new_bytes) = (0, 0);
    let mut offsets = timestamp_offsets.iter();
    block_in_place(|| {
        file.read_batches(|payloads| {
            for (payload, offset) in payloads.iter().zip(&mut offsets) {
                if offset.is_some() {
                    new_count += 1;
                    new_bytes += (payload.len() + MIN_RECORD_BYTES) as u64;
                }
            }
        })
    })?;
    check_disk_quota(client, new_count, new_bytes).await
}

/// The new records of the backup `file` are those that are not own records of the peer. Returns
/// their number.
pub(super) async fn check_backup_quota(
    client: &Client,
    file: &ValidatedFile,
) -> anyhow::Result<usize> {
    let mut own_ids = list_write_ids(client, WriteListParameters::default()).await?;
    let (mut new_count, mut new_bytes) = (0, 0);
    block_in_place(|| {
        file.read_batches(|records| {
            for record in records {
                if own_ids.insert(RecordId::from_record_bytes(record).prefix()) {
                    new_count += 1;
                    new_bytes += record.len() as u64;
                }
            }
        })
    })?;
    check_disk_quota(client, new_count, new_bytes).await?;
    Ok(new_count as usize)
}

/// `additional_bytes` is the size of the `new_count` records.
async fn check_disk_quota(
    client: &Client,
    new_count: u64,
    additional_bytes: u64,
) -> anyhow::Result<()> {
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
    Ok(())
}
