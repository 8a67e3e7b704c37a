//! Files in the data directory that map the IDs of own records to the digests of their rows.
//!
//! An ID determines its digest, so no entry can become stale. The cache never says which records
//! exist, and an entry that is lost is computed again. That is why it needs no fsync and no lock.
//!
//! Each file covers one partition of the ring. An entry has its ID under a mask that depends on its
//! digest and on the author, so a damaged or foreign entry has the ID of no record.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use lumen_client::ring_walk::{RingWalk, get_first_id};
use lumen_client::types::{IdSum, WriteListParameters};
use lumen_client::{Client, retry_while_overloaded};
use lumen_core::{Address, IdPrefix, PublicKey, RING_LENGTH, Record};
use lumen_query::Members;
use lumen_store::platform;
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::identity::RowIdentity;
use super::listing::{list_write_ids, select_writes};
use crate::MIN_ROWS_PER_JOB;
use crate::files::{ID_ENTRY_BYTES, IdEntry, decode_id_entry, encode_id_entries};
use crate::stable_hash::hash_value;

pub const PARTITION_COUNT: u64 = 16;
const PARTITION_LENGTH: u64 = RING_LENGTH / PARTITION_COUNT;
/// Raise the number after any change to the format or to a digest. That invalidates all entries.
const HASH_CONTEXT: &str = "lumen import cache 17";
const MASK_FACTOR: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
/// The digest of a record that is no row of the author.
pub const NO_DIGEST: u64 = 0;
pub const RETRACTION_DIGEST: u64 = 1;

#[derive(Clone)]
pub struct DigestCache {
    data_directory: PathBuf,
    author: PublicKey,
    mask_key: u64,
}

impl DigestCache {
    pub fn new(data_directory: &Path, author: PublicKey) -> Self {
        Self {
            data_directory: data_directory.into(),
            author,
            mask_key: hash_value((HASH_CONTEXT, &author.0[..])),
        }
    }

    /// Appends `entries`, unless the disk refuses them.
    pub fn add_entries(&self, entries: &mut [IdEntry]) {
        let get_partition = |(id, _): &IdEntry| u64::from(id.address()) / PARTITION_LENGTH;
        entries.sort_unstable();
        for block in entries.chunk_by(|left, right| get_partition(left) == get_partition(right)) {
            self.write_entries(get_partition(&block[0]), block, false);
        }
    }

    /// Returns the entries of exactly the peer's own records in `partition`, whatever the file
    /// contains, and leaves exactly those in it.
    pub async fn read_partition(
        &self,
        client: &Client,
        partition: u64,
    ) -> anyhow::Result<Vec<IdEntry>> {
        let parameters = WriteListParameters {
            cursor: Some(get_first_id((partition * PARTITION_LENGTH) as Address)),
            last_address: Some(((partition + 1) * PARTITION_LENGTH - 1) as Address),
            pending: false,
        };
        let expected_sum = retry_while_overloaded(|| client.sum_write_ids(&parameters)).await?;
        let content = block_in_place(|| fs_err::read(self.get_path(partition))).unwrap_or_default();
        let stored_entries = content.as_chunks().0.iter().map(decode_id_entry);
        let mut entries = Vec::from_iter(stored_entries.map(|entry| self.toggle_mask(entry)));
        let mut cached_sum = IdSum::default();
        cached_sum.extend(entries.iter().map(|(id, _)| *id));
        let is_aligned = content.len() == entries.len() * ID_ENTRY_BYTES;
        if cached_sum == expected_sum && is_aligned {
            return Ok(entries);
        }
        let mut remaining_ids = list_write_ids(client, parameters).await?;
        // An interrupted import leaves entries of records that it signed but never stored.
        entries.retain(|(id, _)| remaining_ids.remove(id));
        if content.len() != entries.len() * ID_ENTRY_BYTES {
            block_in_place(|| self.write_entries(partition, &entries, true));
        }
        let mut walk = RingWalk::new(client, select_writes(Some(remaining_ids), false));
        while let Some(page) = walk.read_page().await? {
            block_in_place(|| {
                let records = page.records.par_iter().with_min_len(MIN_ROWS_PER_JOB);
                let mut block: Vec<_> = records.map(|record| self.create_entry(record)).collect();
                self.add_entries(&mut block);
                entries.extend(block);
            });
        }
        Ok(entries)
    }

    fn create_entry(&self, record: &Record) -> IdEntry {
        let payload = (record.author() == self.author).then(|| record.payload());
        let members = payload.and_then(Members::from_payload);
        let digest = members.map(|members| RowIdentity::from_members(&members, &[], &[]).digest);
        let digest = digest.or(record.retraction().map(|_| RETRACTION_DIGEST));
        (record.id().prefix(), digest.unwrap_or(NO_DIGEST))
    }

    /// The factor is odd, so two digests never give the same mask.
    fn toggle_mask(&self, (id, digest): IdEntry) -> IdEntry {
        let mask = u128::from(digest ^ self.mask_key).wrapping_mul(MASK_FACTOR);
        (IdPrefix::from_u128(id.to_u128() ^ mask), digest)
    }

    /// Appends in one write, so that the entries of concurrent dry runs do not interleave.
    fn write_entries(&self, partition: u64, entries: &[IdEntry], replaces_content: bool) {
        let content = encode_id_entries(entries.iter().map(|&entry| self.toggle_mask(entry)));
        let write_file = || -> io::Result<()> {
            let path = self.get_path(partition);
            let mut file = platform::open_private_file(&path, File::options().append(true))?;
            if replaces_content {
                platform::truncate_appended_file(&file, 0)?;
            }
            file.write_all(&content)
        };
        if let Err(error) = write_file() {
            tracing::debug!(%error, "cannot write the import cache");
        }
    }

    /// Not in a subdirectory, because the disk quota would not count it.
    fn get_path(&self, partition: u64) -> PathBuf {
        (self.data_directory).join(format!("import-cache-{partition:x}"))
    }
}
