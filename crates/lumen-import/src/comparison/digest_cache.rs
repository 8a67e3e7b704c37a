//! Files in the data directory that map the IDs of own records to the digests of their rows.
//!
//! An ID determines its digest, so no entry can become stale. The cache never says which records
//! exist, and an entry that is lost is computed again. That is why it needs no fsync and no lock.
//!
//! Each file covers one partition of the ring. It is a sequence of blocks, each preceded by its
//! length as a big-endian u32 and its keyed BLAKE3 hash.

use std::io::{self, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use lumen_client::ring_walk::{RingWalk, get_first_id};
use lumen_client::types::{IdSum, WriteListParameters};
use lumen_client::{Client, retry_while_overloaded};
use lumen_core::{Address, PublicKey, RING_LENGTH, Record};
use lumen_query::Members;
use lumen_store::platform;
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::identity::{RowIdentity, hash_value};
use super::listing::{list_write_ids, select_writes};
use crate::MIN_ROWS_PER_JOB;
use crate::files::{IdEntry, decode_id_entry, encode_id_entries};

pub const PARTITION_COUNT: u64 = 16;
const PARTITION_LENGTH: u64 = RING_LENGTH / PARTITION_COUNT;
/// Raise the number after any change to the format or to a digest. That invalidates all blocks.
const HASH_CONTEXT: &str = "lumen import cache 16";
/// The digest of a record that is no row of the author.
pub const NO_DIGEST: u64 = 0;
pub const RETRACTION_DIGEST: u64 = 1;

#[derive(Clone)]
pub struct DigestCache {
    data_directory: PathBuf,
    author: PublicKey,
    /// Makes the blocks of another author or hash function invalid.
    hash_key: [u8; blake3::KEY_LEN],
}

impl DigestCache {
    pub fn new(data_directory: &Path, author: PublicKey) -> Self {
        Self {
            data_directory: data_directory.into(),
            author,
            hash_key: blake3::derive_key(HASH_CONTEXT, &hash_value(author).to_le_bytes()),
        }
    }

    /// Appends `entries`, unless the disk refuses them.
    pub fn add_entries(&self, entries: &mut [IdEntry]) {
        let get_partition = |(id, _): &IdEntry| u64::from(id.address()) / PARTITION_LENGTH;
        entries.sort_unstable();
        for block in entries.chunk_by(|left, right| get_partition(left) == get_partition(right)) {
            if let Err(error) = self.append_block(get_partition(&block[0]), block) {
                tracing::debug!(%error, "cannot append to the import cache");
            }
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
        let entries = block_in_place(|| self.read_blocks(partition, |_| true));
        let mut cached_sum = IdSum::default();
        cached_sum.extend(entries.iter().map(|(id, _)| *id));
        if cached_sum == expected_sum {
            return Ok(entries);
        }
        let mut remaining_ids = list_write_ids(client, parameters).await?;
        // An interrupted import leaves entries of records that it signed but never stored.
        let mut entries = block_in_place(|| {
            self.read_blocks(partition, |block| {
                block.iter().all(|(id, _)| remaining_ids.contains(id))
                    && block.iter().all(|(id, _)| remaining_ids.remove(id))
            })
        });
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

    /// Truncates the file at the first block that is invalid or not accepted, so that later appends
    /// can be read. Returns the entries before it.
    fn read_blocks(
        &self,
        partition: u64,
        mut accept_block: impl FnMut(&[IdEntry]) -> bool,
    ) -> Vec<IdEntry> {
        let mut entries = Vec::new();
        let result = self.open_file(partition).and_then(|file| {
            let file_bytes = file.metadata()?.len();
            let (mut reader, mut accepted_bytes) = (BufReader::new(&file), 0);
            while let Some(block) =
                (self.read_block(&mut reader)).filter(|block| accept_block(block))
            {
                entries.extend(block);
                accepted_bytes = reader.stream_position()?;
            }
            if accepted_bytes < file_bytes {
                platform::truncate_appended_file(&file, accepted_bytes)?;
            }
            Ok(())
        });
        if let Err(error) = result {
            tracing::debug!(%error, "cannot read or truncate the import cache");
        }
        entries
    }

    fn append_block(&self, partition: u64, block: &[IdEntry]) -> io::Result<()> {
        let body = encode_id_entries(block.iter().copied());
        let hash = blake3::keyed_hash(&self.hash_key, &body);
        // One write, so that the blocks of concurrent dry runs do not interleave.
        let length = (body.len() as u32).to_be_bytes();
        let content = [&length[..], hash.as_bytes(), &body].concat();
        self.open_file(partition)?.write_all(&content)
    }

    /// `None` at the end of the file, and for a block that is incomplete, damaged or unreadable.
    fn read_block(&self, reader: &mut impl Read) -> Option<Vec<IdEntry>> {
        let (mut length, mut hash, mut body) = ([0; 4], [0; blake3::OUT_LEN], Vec::new());
        reader.read_exact(&mut length).ok()?;
        reader.read_exact(&mut hash).ok()?;
        let length = u32::from_be_bytes(length).into();
        reader.take(length).read_to_end(&mut body).ok()?;
        if blake3::keyed_hash(&self.hash_key, &body) != hash {
            return None;
        }
        Some(body.as_chunks().0.iter().map(decode_id_entry).collect())
    }

    /// Not in a subdirectory, because the disk quota would not count it.
    fn open_file(&self, partition: u64) -> io::Result<File> {
        let path = (self.data_directory).join(format!("import-cache-{partition:x}"));
        platform::open_private_file(&path, File::options().read(true).append(true))
    }
}
