//! Refuses a file whose new records exceed the disk quota.
//!
//! Own records are never handed off, so such a file would fail after a partial publication.

use bytesize::ByteSize;
use lumen_client::Client;
use lumen_store::OWN_RECORD_OVERHEAD_BYTES;

use super::ValidatedFile;
use super::datasets::LOG_ENTRY_BYTES;
use super::files::ID_ENTRY_BYTES;

/// The digest cache and the record log have one entry each.
const OVERHEAD_BYTES: u64 = OWN_RECORD_OVERHEAD_BYTES + (ID_ENTRY_BYTES + LOG_ENTRY_BYTES) as u64;

/// `measure_entry` gives the size of the record of each entry that is new. Returns their number.
pub(super) async fn check_disk_quota(
    client: &Client,
    file: &ValidatedFile,
    mut measure_entry: impl FnMut(&[u8]) -> Option<usize>,
) -> anyhow::Result<usize> {
    let (mut new_count, mut new_bytes) = (0, 0);
    let add_batch = |entries: &[bytes::Bytes]| {
        for record_bytes in entries.iter().filter_map(|entry| measure_entry(entry)) {
            new_count += 1;
            new_bytes += record_bytes as u64;
        }
    };
    tokio::task::block_in_place(|| file.read_batches(add_batch))?;
    let status = client.get_status().await?;
    let overhead_bytes = (status.store.own_record_count + new_count) * OVERHEAD_BYTES;
    // The store reserves up to an eighth of the quota for compaction and garbage.
    let required_bytes = (status.store.own_record_bytes + new_bytes + overhead_bytes) / 7 * 8;
    anyhow::ensure!(
        new_count == 0 || required_bytes <= status.disk_quota_bytes,
        "nothing was published: this peer keeps all its own records, which would need about {}, but its \
         --disk-quota is {}. Restart it with a higher quota",
        ByteSize(required_bytes).display().si(),
        ByteSize(status.disk_quota_bytes).display().si()
    );
    Ok(new_count as usize)
}
