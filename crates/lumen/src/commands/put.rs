//! `lumen put`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::bail;
use lumen_core::{MAX_PAYLOAD_BYTES, Timestamp};

use super::input::{parse_time, read_input};
use super::{Context, Outcome};
use crate::api::WriteStatus;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The payload, at most 65,536 bytes; `-` is stdin
    #[arg(default_value = "-")]
    file: PathBuf,
    /// The record's time, as in 2024-05-17 (UTC) or 2024-05-17T06:30:00Z [default: network time]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    timestamp: Option<jiff::Timestamp>,
    /// How long to wait for the save
    #[arg(long, value_name = "N", default_value_t = 30_000)]
    timeout_ms: u32,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: Arguments,
) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    let payload = read_input(&arguments.file, MAX_PAYLOAD_BYTES)?;
    let timestamp = arguments
        .timestamp
        .map(|time| Timestamp(time.as_microsecond()));
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    let result = client.write_payload(payload, timestamp, timeout).await?;
    if context.json || result.error.is_none() {
        context.print_result(&result, |result| result.id.to_string())?;
    }
    if let Some(error) = result.error {
        bail!("the record is refused: {}", error.message);
    }
    if result.status == WriteStatus::Pending {
        eprintln!(
            "pending: the record is on this peer's disk, but not yet on 3 other machines. The peer \
             keeps trying, so do not repeat the command. `lumen status` shows the cause."
        );
        return Ok(Outcome::Incomplete);
    }
    Ok(Outcome::Success)
}
