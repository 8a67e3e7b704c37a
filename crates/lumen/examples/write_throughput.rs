//! Measures write and listing throughput through one peer of a local cluster of real processes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, future, stream};
use lumen::api::{ListParameters, MAX_PAGE_RECORDS, WriteStatus};
use lumen::client::Client;
use lumen::cluster::{ClusterSpec, LocalCluster};
use lumen_core::{IdPrefix, RecordId, SecretKey, Timestamp, VerifiedRecord};
use rayon::prelude::*;

const TIMEOUT: Duration = Duration::from_secs(120);
/// The listing walks 2^3 parts of the ring in parallel.
const PART_BITS: u32 = 3;

#[derive(Parser)]
struct Arguments {
    /// The `lumen` executable.
    binary: PathBuf,
    #[arg(long, default_value_t = 32)]
    peers: usize,
    #[arg(long, default_value_t = 200_000)]
    records: usize,
    /// Records per request.
    #[arg(long, default_value_t = 5000)]
    batch: usize,
    /// Requests in progress.
    #[arg(long, default_value_t = 4)]
    concurrency: usize,
}

/// Returns the number of `overloaded` responses before the save.
async fn save_batch(client: &Client, batch: &[Bytes]) -> anyhow::Result<usize> {
    let mut refusal_count = 0;
    loop {
        match client.write_records(batch, TIMEOUT).await {
            Err(error) if error.code() == Some("overloaded") => refusal_count += 1,
            results => {
                ensure!(
                    results?
                        .iter()
                        .all(|result| result.status == WriteStatus::Saved),
                    "a record was not saved"
                );
                return Ok(refusal_count);
            }
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn list_part(client: &Client, part_index: u32) -> anyhow::Result<Vec<RecordId>> {
    let mut parameters = ListParameters {
        cursor: Some(IdPrefix(
            (u128::from(part_index) << (128 - PART_BITS)).to_be_bytes(),
        )),
        last_address: Some(part_index << (32 - PART_BITS) | u32::MAX >> PART_BITS),
        limit: Some(MAX_PAGE_RECORDS),
        ..ListParameters::default()
    };
    let mut ids = Vec::new();
    while parameters.cursor.is_some() {
        let page = client.list_records(&parameters).await?;
        ids.extend(page.records.iter().map(|record| record.id()));
        parameters.cursor = page.next_cursor;
    }
    Ok(ids)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let key = SecretKey::from_bytes(rand::random());
    let sign_record = |number| {
        let payload = hex::encode(rand::random::<[u8; 32]>()).repeat(5);
        VerifiedRecord::sign(&key, Timestamp(number as i64), payload.as_bytes())
            .map(|record| record.bytes().clone())
    };
    let records: Vec<Bytes> = (0..arguments.records)
        .into_par_iter()
        .map(sign_record)
        .collect::<Result<_, _>>()?;
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::start(
        ClusterSpec::new(arguments.binary, directory.path()),
        arguments.peers,
    )
    .await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    let (writer, reader) = (
        cluster.peers[1].client(),
        cluster.peers[arguments.peers - 1].client(),
    );
    let get_rate = |started_at: Instant| records.len() as f64 / started_at.elapsed().as_secs_f64();

    let started_at = Instant::now();
    let saves =
        stream::iter(records.chunks(arguments.batch)).map(|batch| save_batch(writer, batch));
    let refusal_counts: Vec<usize> = saves
        .buffer_unordered(arguments.concurrency)
        .try_collect()
        .await?;
    println!(
        "saved {:.0} records/s, {} overloaded responses",
        get_rate(started_at),
        refusal_counts.iter().sum::<usize>()
    );

    let started_at = Instant::now();
    let listed_ids =
        future::try_join_all((0..1 << PART_BITS).map(|index| list_part(reader, index)))
            .await?
            .concat();
    println!("listed {:.0} records/s", get_rate(started_at));

    let statuses = cluster.wait_until_complete(TIMEOUT).await?;
    let copy_count: u64 = statuses.iter().map(|status| status.record_count).sum();
    let synced_count: u64 = statuses
        .iter()
        .map(|status| status.sync.records_received)
        .sum();
    let sent_bytes: u64 = statuses.iter().map(|status| status.bytes_sent).sum();
    println!(
        "{copy_count} copies, {synced_count} by sync, {} B sent per copy",
        sent_bytes / copy_count
    );
    let mut expected_ids: Vec<_> = records
        .iter()
        .map(|bytes| RecordId::from_record_bytes(bytes))
        .collect();
    expected_ids.sort();
    ensure!(
        listed_ids == expected_ids,
        "the listing has {} of {} records",
        listed_ids.len(),
        expected_ids.len()
    );
    Ok(())
}
