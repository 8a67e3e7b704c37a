//! A joining peer downloads a store while a limit applies to it or to one of its sources.

use std::time::Instant;

use anyhow::Result;
use lumen::cluster::{PeerProcess, PeerSpec, poll_until};
use tempfile::TempDir;

use crate::peers::{BINARY, TIMEOUT, save_records, start_network, wait_for_records};

const RECORD_COUNT: u64 = 42_000;
const TRANSFER_BYTES: u64 = 4_800_000;
/// The rest of the transfer gets no allowance for a burst.
const STEADY_STATE_START_BYTES: u64 = 1_500_000;
const MAX_RATE_RATIO: f64 = 1.1;
/// The flow-control windows hold 0.5 s of the limit, and the limiter's bucket 0.1 s.
const MAX_BURST_SECONDS: f64 = 0.75;

/// A byte counter that was read between two instants.
struct Sample {
    requested_at: Instant,
    byte_count: u64,
    received_at: Instant,
}

/// Asserts only the upper bound, because a busy machine can be slower than the limit.
async fn check_limit(option: &str, bytes_per_second: f64) -> Result<()> {
    let directory = TempDir::new()?;
    let create_spec = |name: &str| PeerSpec::new(BINARY, directory.path().join(name), name);
    let mut sources = start_network(["a", "b", "c", "d"].map(create_spec)).await?;
    let expected = save_records(&sources[0], 0..RECORD_COUNT).await?;

    let is_upload = option == "--upload-limit";
    let limit_argument = format!("{option}={bytes_per_second}");
    let mut spec = create_spec("joiner");
    let mut started_at = Instant::now();
    if is_upload {
        for source in &mut sources[1..] {
            source.terminate().await?;
        }
        sources[0].spec.extra_arguments.push(limit_argument);
        started_at = Instant::now();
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
    let mut samples = vec![Sample {
        requested_at: started_at,
        byte_count: 0,
        received_at: started_at,
    }];
    for threshold in (0..=TRANSFER_BYTES).step_by(50_000) {
        let read_sample = || async {
            let sample = Sample {
                requested_at: Instant::now(),
                byte_count: read_byte_count().await?,
                received_at: Instant::now(),
            };
            Ok((sample.byte_count >= threshold).then_some(sample))
        };
        samples.push(poll_until("the transfer", TIMEOUT, read_sample).await?);
    }
    // How long the bytes between two samples take at the limit, and how long they took at most.
    let compute_seconds = |first: &Sample, last: &Sample| {
        let byte_count = last.byte_count - first.byte_count;
        (
            byte_count as f64 / bytes_per_second,
            (last.received_at - first.requested_at).as_secs_f64(),
        )
    };
    let mut burst_seconds = 0f64;
    for (index, first) in samples.iter().enumerate() {
        for last in &samples[index..] {
            let (minimum, elapsed) = compute_seconds(first, last);
            burst_seconds = burst_seconds.max(minimum - elapsed);
        }
    }
    samples.retain(|sample| sample.byte_count >= STEADY_STATE_START_BYTES);
    let (minimum, elapsed) = compute_seconds(&samples[0], &samples[samples.len() - 1]);
    let ratio = minimum / elapsed;
    println!(
        "{option}={bytes_per_second}: a burst of {burst_seconds:.2} s, then {ratio:.3} of the limit"
    );
    assert!(burst_seconds < MAX_BURST_SECONDS);
    assert!(ratio < MAX_RATE_RATIO);
    wait_for_records(&joiner, &expected).await
}

#[tokio::test]
async fn upload_limit_holds() -> Result<()> {
    check_limit("--upload-limit", 500_000.0).await
}

#[tokio::test]
async fn download_limit_holds_across_sources() -> Result<()> {
    check_limit("--download-limit", 500_000.0).await
}

#[tokio::test]
async fn download_limit_holds_across_many_streams() -> Result<()> {
    check_limit("--download-limit", 1_200_000.0).await
}
