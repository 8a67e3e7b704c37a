//! `lumen run`: one peer and its HTTP API, in the foreground.

mod import_stamp;
mod limits;
mod listen_address;
mod monitoring;
mod options;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use lumen_net::{SocketOptions, bind_socket_transport};
use lumen_peer::{Environment, Identity, NetworkChoice, Peer};
use lumen_store::{OsFileSystem, StateFiles, reserve_inodes, retry_with_reserve};
pub(super) use options::Arguments;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::context::{Context, Outcome};
use crate::api;
use crate::data_directory::{self, ApiTokens, Marker};
use crate::platform::listen_for_termination;
use crate::runtime::{SystemClock, ThreadPoolExecutor};

/// An unfinished shutdown loses nothing, so a stalled disk does not delay the exit beyond this
/// time after the handover of the votes.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) async fn run_command(
    context: &Context,
    arguments: Arguments,
) -> anyhow::Result<Outcome> {
    let directory = context.get_data_directory()?;
    let (mut config, limits) = (arguments.build_peer_config()?, arguments.parse_limits()?);
    let is_first_run = check_first_run(&directory, &config.network)?;
    if Marker::Left.is_set(&directory)? && !arguments.rejoin {
        tracing::warn!(
            "the peer in {} has left the network and stays out: pass --rejoin once to take part again",
            directory.display()
        );
        // A service manager restarts a process that fails.
        return Ok(Outcome::Success);
    }
    let shutdown = watch_for_shutdown(arguments.exit_on_stdin_close)?;

    let file_system = OsFileSystem::open(&directory)
        .with_context(|| format!("cannot open {}", directory.display()))?;
    let pid_publication = retry_with_reserve(&*file_system, || {
        Ok(data_directory::publish_pid(&directory)?)
    })?;
    // The directory stays locked until the process ends, and so must the PID file.
    std::mem::forget(pid_publication);
    let tokens = retry_with_reserve(&*file_system, || Ok(ApiTokens::load_or_create(&directory)?))?;
    reserve_inodes(&*file_system);
    let files = StateFiles::new(file_system.clone());
    limits.merge_with_stored(&files)?.apply_to(&mut config);
    config.is_paused = Marker::Paused.is_set(&directory)?;
    Marker::Left.set_value(&directory, false)?;
    if is_first_run && Identity::read_author_key(&files)?.is_none() {
        // The key that this run creates has no records.
        import_stamp::try_renew_stamp(&directory);
    }
    let api_address = arguments.api.unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
    let listener = TcpListener::bind(api_address)
        .await
        .with_context(|| format!("cannot bind --api {api_address}"))?;
    let api_address = replace_wildcard_with_loopback(listener.local_addr()?);

    let executor = Arc::new(ThreadPoolExecutor::new(arguments.get_core_count()));
    let clock = SystemClock {
        offset_us: arguments.clock_offset_ms.unwrap_or(0).saturating_mul(1000),
    };
    let environment = Environment::new(
        executor.clone(),
        file_system.clone(),
        Arc::new(clock),
        rand::random(),
    );
    let identity = Identity::load_or_create(&environment)?;
    if is_first_run {
        tracing::warn!(
            peer_id = %identity.peer_key.peer_id(),
            author = %identity.author_key.public_key(),
            "{} held no peer, so a new one starts there. If you expected an existing peer, stop this one and check --data-dir and its mount",
            std::path::absolute(&directory)?.display()
        );
    }
    let expects_blocked_udp = Marker::TcpOnly.is_set(&directory)?;
    let bind_address = |listen_address| {
        bind_socket_transport(SocketOptions {
            peer_key: identity.peer_key.clone(),
            listen_address,
            public_ip: arguments.public_ip,
            relay_urls: arguments.relay.clone(),
            limits: config.limits.clone(),
            expects_blocked_udp,
        })
    };
    let (transport, preferred_port) =
        listen_address::bind_transport(arguments.listen, &files, bind_address).await?;
    let address = transport.get_local_address();
    let peer = Peer::start(config, environment, identity, transport.clone()).await?;

    let router = api::build_router(
        peer.clone(),
        executor,
        directory.clone(),
        tokens,
        preferred_port,
        StateFiles::new(file_system.clone()),
        shutdown.clone(),
    );
    let api_publication = retry_with_reserve(&*file_system, || {
        Ok(data_directory::publish_api_address(
            &directory,
            api_address,
        )?)
    })?;
    tracing::info!(
        peer_id = %address.peer_id,
        listen = ?address.socket_addresses,
        api = %api_address,
        data_directory = %directory.display(),
        "the peer is running"
    );
    let (monitored_peer, monitored_directory) = (peer.clone(), directory.clone());
    let monitor = AbortOnDropHandle::new(tokio::spawn(async move {
        tokio::join!(
            monitoring::log_new_problems(&monitored_peer),
            monitoring::store_reachability(&*transport, &monitored_directory),
            import_stamp::watch_own_records(&monitored_peer, &monitored_directory),
        )
    }));
    api::serve_connections(listener, router, shutdown).await;
    drop((api_publication, monitor));

    tracing::info!("shutting down");
    peer.hand_over_votes().await;
    let shut_down = async {
        peer.close().await;
        let job = move || import_stamp::finalize_stamp(&peer, &directory);
        tokio::task::spawn_blocking(job).await
    };
    if tokio::time::timeout(SHUTDOWN_TIMEOUT, shut_down)
        .await
        .is_err()
    {
        tracing::warn!("the shutdown did not finish within {SHUTDOWN_TIMEOUT:?}");
    }
    Ok(Outcome::Success)
}

/// Whether `directory` belongs to no network yet. If `choice` names none either, this fails before
/// anything is created, because the directory may be the mount point of a missing disk.
fn check_first_run(directory: &Path, choice: &NetworkChoice) -> anyhow::Result<bool> {
    let has_network = data_directory::has_network(directory)
        .with_context(|| format!("cannot open {}", directory.display()))?;
    anyhow::ensure!(
        has_network || !matches!(choice, NetworkChoice::Stored),
        "{} holds no peer. If you expected one, check --data-dir and its mount; to create one with \
        a new identity, pass --new-network or --join TICKET",
        std::path::absolute(directory)?.display()
    );
    Ok(!has_network)
}

/// Returns a token that SIGINT and SIGTERM cancel, and optionally the end of stdin.
fn watch_for_shutdown(exit_on_stdin_close: bool) -> std::io::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    let termination = listen_for_termination()?;
    let guard = shutdown.clone().drop_guard();
    tokio::spawn(async move {
        let (mut stdin, mut sink) = (tokio::io::stdin(), tokio::io::sink());
        tokio::select! {
            () = termination => {}
            _ = tokio::io::copy(&mut stdin, &mut sink), if exit_on_stdin_close => {}
        }
        drop(guard);
    });
    Ok(shutdown)
}

fn replace_wildcard_with_loopback(address: SocketAddr) -> SocketAddr {
    match address {
        _ if !address.ip().is_unspecified() => address,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, address.port()).into(),
    }
}
