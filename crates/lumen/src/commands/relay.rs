//! `lumen relay`: serves as a relay for peers behind NAT.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use anyhow::{Context as _, ensure};
use bytesize::ByteSize;
use clap::Args;
use lumen_net::{RelayOptions, RelayServer};
use lumen_store::{OsFileSystem, StateFiles, StoreError};
use serde::Serialize;

use super::context::{Context, Outcome};
use crate::platform::listen_for_termination;

/// A subdirectory has its own lock, so a peer and a relay can share a data directory.
const RELAY_DIRECTORY: &str = "relay";
const SEED_FILE: &str = "relay-key";
const SEED_FORMAT_VERSION: u16 = 1;
const MIN_PEER_LIMIT: ByteSize = ByteSize::kb(100);
const MAX_PEER_LIMIT: ByteSize = ByteSize::gb(4);

#[derive(Args)]
pub(super) struct RelayArguments {
    /// The address to bind, for both TCP and UDP (port 0 picks one)
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7843")]
    listen: SocketAddr,
    /// The address at which peers reach this relay [default: --listen, unless it is a wildcard]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_public_address)]
    public_address: Option<String>,
    /// The bytes per second that each peer may send through this relay, as in 2.5MB [default: unlimited]
    #[arg(long, value_name = "RATE", value_parser = parse_peer_limit)]
    peer_limit: Option<NonZeroU32>,
}

#[derive(Serialize)]
struct Output<'a> {
    url: &'a str,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: RelayArguments,
) -> anyhow::Result<Outcome> {
    ensure!(
        arguments.public_address.is_some() || !arguments.listen.ip().is_unspecified(),
        "--listen {} is a wildcard: pass --public-address HOST:PORT, the address at which peers reach this machine",
        arguments.listen
    );
    let termination = listen_for_termination()?;
    let directory = context.get_data_directory()?.join(RELAY_DIRECTORY);
    let describe_failure = || format!("cannot load the relay key in {}", directory.display());
    let files = StateFiles::new(OsFileSystem::open(&directory).with_context(describe_failure)?);
    let relay = RelayServer::start(RelayOptions {
        seed: load_or_create_seed(&files).with_context(describe_failure)?,
        listen_address: arguments.listen,
        public_address: arguments.public_address,
        peer_bytes_per_second: arguments.peer_limit,
    })
    .await?;
    tracing::info!("the relay is running: pass its URL to `lumen run --relay` on one peer");
    context.print_result(&Output { url: relay.url() }, |output| output.url.into())?;
    termination.await;
    Ok(Outcome::Success)
}

fn load_or_create_seed(files: &StateFiles) -> Result<[u8; 32], StoreError> {
    if let Some(seed) = files.read_value(SEED_FILE, SEED_FORMAT_VERSION)? {
        return Ok(seed);
    }
    let seed = rand::random();
    files.write_value(SEED_FILE, SEED_FORMAT_VERSION, &seed)?;
    Ok(seed)
}

fn parse_public_address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':').map(|(_, port)| port.parse::<u16>()) {
        Some(Ok(1..)) => Ok(text.into()),
        _ => Err("expected HOST:PORT, as in relay.example.org:7843"),
    }
}

fn parse_peer_limit(text: &str) -> Result<NonZeroU32, String> {
    text.parse::<ByteSize>()
        .ok()
        .filter(|limit| (MIN_PEER_LIMIT..=MAX_PEER_LIMIT).contains(limit))
        .and_then(|limit| NonZeroU32::new(limit.as_u64() as u32))
        .ok_or_else(|| {
            format!(
                "expected a size from {} to {}",
                MIN_PEER_LIMIT.display().si(),
                MAX_PEER_LIMIT.display().si()
            )
        })
}
