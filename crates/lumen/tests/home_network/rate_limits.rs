//! A joining peer downloads a store while a limit applies to it or to one of its sources.

use std::time::Instant;

use anyhow::Result;
use lumen::cluster::{PeerProcess, PeerSpec, poll_until};
use tempfile::TempDir;

use crate::peers::{BINARY, TIMEOUT, save_records, start_network, wait_for_records};

const BYTES_PER_SECOND: f64 = 500_000.0;
const RECORD_COUNT: u64 = 30_000;
/// The part of the 5 MB transfer after the flow-control windows have filled.
const MEASURED_BYTE_RANGE: [u64; 2] = [1_500_000, 4_800_000];

/// Asserts only the upper bound, because a busy machine can be slower than the limit.
async fn check_limit(option: &str) -> Result<()> {
    let directory = TempDir::new()?;
    let create_spec = |name: &str| PeerSpec::new(BINARY, directory.path().join(name), name);
    let mut sources = start_network(["a", "b", "c", "d"].map(create_spec)).await?;
    let expected = save_records(&sources[0], 0..RECORD_COUNT).await?;

    let is_upload = option == "--upload-limit";
    let limit_argument = format!("{option}={BYTES_PER_SECOND}");
    let mut spec = create_spec("joiner");
    if is_upload {
        for source in &mut sources[1..] {
            source.terminate().await?;
        }
        sources[0].spec.extra_arguments.push(limit_argument);
        sources[0].restart().await?;
    } else {
        spec.extra_arguments.push(limit_argument);
    }
    spec.ticket = Some(sources[0].client().create_ticket().await?);
    let joiner = PeerProcess::start(spec).await?;
    let read_byte_count = async || {
        anyhow::Ok(match is_upload {
            true => sources[0].client().get_status().await?.bytes_sent,
            false => joiner.client().get_status().await?.bytes_received,
        })
    };
    let mut samples = Vec::new();
    for threshold in MEASURED_BYTE_RANGE {
        samples.push(
            poll_until("the transfer", TIMEOUT, || async {
                let byte_count = read_byte_count().await?;
                Ok((byte_count >= threshold).then(|| (byte_count, Instant::now())))
            })
            .await?,
        );
    }
    let (byte_count, elapsed) = (samples[1].0 - samples[0].0, samples[1].1 - samples[0].1);
    let ratio = byte_count as f64 / elapsed.as_secs_f64() / BYTES_PER_SECOND;
    println!("{option}: {byte_count} B in {elapsed:.2?}, {ratio:.3} of the limit");
    assert!(ratio < 1.1);
    wait_for_records(&joiner, &expected).await
}

#[tokio::test]
async fn upload_limit_holds() -> Result<()> {
    check_limit("--upload-limit").await
}

#[tokio::test]
async fn download_limit_holds_across_sources() -> Result<()> {
    check_limit("--download-limit").await
}
