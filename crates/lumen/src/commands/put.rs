//! `lumen put`.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{anyhow, bail};
use bytes::Bytes;
use lumen_core::{MAX_PAYLOAD_BYTES, Timestamp};
use tokio::time::{Instant, sleep};

use super::context::{Context, Outcome};
use super::format::describe_pending_location;
use super::input::{parse_time, read_input};
use crate::api::{WriteResult, WriteStatus};
use crate::client::{Client, ClientError};
use crate::platform::listen_for_termination;

/// The timeout of the first request, whose result shows that the record is stored.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
const OVERLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(super) struct PutArguments {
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
    arguments: PutArguments,
) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    let payload = read_input(&arguments.file, MAX_PAYLOAD_BYTES)?;
    let timestamp = arguments
        .timestamp
        .map(|time| Timestamp(time.as_microsecond()));
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    let (result, time) =
        save_payload(&client, payload.into(), timestamp, Instant::now() + timeout).await?;
    if context.json || result.error.is_none() {
        context
            .print_result(&result, |result| result.id.to_string())
            .map_err(|error| {
                let message = format!("cannot print the ID {}", result.id);
                add_retry_advice(error.context(message), time)
            })?;
    }
    if let Some(error) = result.error {
        bail!("the record is refused: {}", error.message);
    }
    if result.status == WriteStatus::Pending {
        let location = describe_pending_location(result.is_replicated());
        eprintln!(
            "pending: the record is {location}. The peer keeps trying, so do not repeat the \
             command. `lumen status` shows the cause."
        );
        return Ok(Outcome::Incomplete);
    }
    Ok(Outcome::Success)
}

/// Every request has the same timestamp, and so the same record. An error is never a
/// [`ClientError`], whose exit code could be that of a pending write.
async fn save_payload(
    client: &Client,
    payload: Bytes,
    timestamp: Option<Timestamp>,
    deadline: Instant,
) -> anyhow::Result<(WriteResult, jiff::Timestamp)> {
    let timestamp = match timestamp {
        Some(timestamp) => timestamp,
        None => (retry_until_admitted(deadline, || {
            client.read_network_time(deadline - Instant::now())
        })
        .await)
            .map_err(|error| anyhow!("the record is not stored: {:#}", anyhow!(error)))?,
    };
    let time = jiff::Timestamp::from_microsecond(timestamp.0)?;
    let write_payload = async |max_timeout: Duration| {
        let send_request = || {
            let timeout = max_timeout.min(deadline - Instant::now());
            client.write_payload(payload.clone(), Some(timestamp), timeout)
        };
        retry_until_admitted(deadline, send_request).await
    };
    let mut interruption = pin!(listen_for_termination()?);
    let mut write_until_interrupted = async |max_timeout| {
        tokio::select! {
            biased;
            () = &mut interruption => None,
            result = write_payload(max_timeout) => Some(result),
        }
    };
    let create_interruption_error = || add_retry_advice(anyhow!("interrupted"), time);
    let first_result = write_until_interrupted(FIRST_REQUEST_TIMEOUT).await;
    let result = match first_result.ok_or_else(create_interruption_error)? {
        Ok(result) if result.status != WriteStatus::Pending => return Ok((result, time)),
        // A refusal for overload leaves the first outcome in force. A request without a response
        // may have stored the record, so it can only be ignored if the first one did.
        first_result => match (first_result, write_until_interrupted(Duration::MAX).await) {
            (first_result, Some(Err(error))) if is_overloaded(&error) => first_result,
            (Ok(result), None | Some(Err(ClientError::Connection(_)))) => Ok(result),
            (_, result) => result.ok_or_else(create_interruption_error)?,
        },
    };
    match result {
        Ok(result) => Ok((result, time)),
        Err(error) if is_overloaded(&error) => bail!("the record is not stored: {error}"),
        Err(error) => Err(add_retry_advice(error.into(), time)),
    }
}

fn add_retry_advice(error: anyhow::Error, time: jiff::Timestamp) -> anyhow::Error {
    anyhow!(
        "{error:#}. Repeat the command with --timestamp {time}, which creates no second record if the \
         peer has stored this one"
    )
}

async fn retry_until_admitted<T, F: Future<Output = Result<T, ClientError>>>(
    deadline: Instant,
    send_request: impl Fn() -> F,
) -> Result<T, ClientError> {
    loop {
        match send_request().await {
            Err(error) if is_overloaded(&error) && Instant::now() < deadline => {
                sleep(OVERLOAD_RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

fn is_overloaded(error: &ClientError) -> bool {
    error.code() == Some("overloaded")
}
