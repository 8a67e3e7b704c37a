//! The task that owns the endpoint: it accepts handshakes, fails over between relays, and replaces
//! an endpoint that has lost its socket or its relay connection.

use std::collections::VecDeque;
use std::mem::ManuallyDrop;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use iroh::endpoint::Connection;
use iroh::{Endpoint, Watcher};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::endpoint::bind_endpoint;
use super::relay_table::RelayTable;
use super::version::VersionChecker;
use super::{Binding, IrohOptions, Mode};

/// At this count a new handshake replaces the oldest.
const MAX_HANDSHAKES: usize = 256;
/// From this count a dialer must prove its source address, at the cost of one round trip.
/// Validation is stateless, so a saturated peer then spends no handshake on an abandoned dial.
const MAX_UNVALIDATED_HANDSHAKES: usize = 16;
const RELAY_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a close waits for remote peers to confirm it.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(300);
const REBIND_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Supervisor {
    pub options: IrohOptions,
    pub binding: watch::Sender<Binding>,
    pub mode: watch::Receiver<Mode>,
    pub relays: Arc<RelayTable>,
    pub rebind_request: Arc<Notify>,
    pub version_checker: Arc<VersionChecker>,
    pub incoming: mpsc::Sender<Connection>,
}

impl Supervisor {
    /// Runs `endpoint` and its replacements until the transport is closed or dropped.
    pub async fn run_endpoints(self, mut endpoint: Endpoint) {
        let mut mode = self.mode.clone();
        let serving = async {
            loop {
                tokio::select! {
                    () = self.accept_connections(&endpoint) => {}
                    () = self.maintain_relays(&endpoint) => {}
                    () = self.wait_for_failure(&endpoint) => {}
                }
                drop(endpoint);
                self.close_endpoint().await;
                endpoint = Box::pin(self.replace_endpoint()).await;
            }
        };
        tokio::select! {
            () = serving => {}
            _ = mode.wait_for(|mode| *mode == Mode::Closed) => {}
        }
        self.close_endpoint().await;
    }

    async fn accept_connections(&self, endpoint: &Endpoint) {
        let mut tasks = JoinSet::new();
        let mut handshakes: VecDeque<AbortHandle> = VecDeque::new();
        while let Some(incoming) = endpoint.accept().await {
            while tasks.try_join_next().is_some() {}
            handshakes.retain(|handshake| !handshake.is_finished());
            if *self.mode.borrow() != Mode::Running {
                incoming.refuse();
            } else if handshakes.len() >= MAX_UNVALIDATED_HANDSHAKES
                && !incoming.remote_addr_validated()
            {
                incoming.retry().ok();
            } else {
                if handshakes.len() >= MAX_HANDSHAKES
                    && let Some(oldest) = handshakes.pop_front()
                {
                    oldest.abort();
                }
                let sender = self.incoming.clone();
                let version_checker = self.version_checker.clone();
                handshakes.push_back(tasks.spawn(async move {
                    match incoming.await {
                        Ok(connection) => sender.send(connection).await.ok(),
                        Err(error) => version_checker.check_handshake_error(&error).ok(),
                    };
                }));
            }
        }
    }

    async fn maintain_relays(&self, endpoint: &Endpoint) {
        let mut mode = self.mode.clone();
        loop {
            self.relays
                .set_paused(*mode.borrow_and_update() != Mode::Running);
            self.relays
                .record_home_status(endpoint.home_relay_status().get().first());
            self.relays.update_endpoint(endpoint).await;
            if let Ok(Err(_)) = timeout(RELAY_CHECK_INTERVAL, mode.changed()).await {
                // The transport is dropped, which `run_endpoints` handles.
                std::future::pending::<()>().await;
            }
        }
    }

    /// Handles rebind requests, and returns at one that needs a new endpoint: iroh retries neither
    /// a socket that failed to rebind after a suspend nor a relay connection that hangs.
    async fn wait_for_failure(&self, endpoint: &Endpoint) {
        loop {
            self.rebind_request.notified().await;
            let is_socket_lost = UdpSocket::bind(self.options.listen_address).is_ok();
            let metrics = &endpoint.metrics().socket;
            let is_isolated = metrics.num_conns_opened.get() == metrics.num_conns_closed.get()
                && self.relays.has_usable_relay()
                && !endpoint
                    .home_relay_status()
                    .get()
                    .iter()
                    .any(|status| status.is_connected());
            if is_socket_lost || is_isolated {
                return;
            }
            endpoint.network_change().await;
        }
    }

    async fn close_endpoint(&self) {
        let Some(endpoint) = self.binding.borrow().endpoint.clone() else {
            return;
        };
        // iroh logs an error if an endpoint is dropped before its close has ended, which takes over a
        // second after an unanswered dial. So a task finishes it, and leaks it if the runtime stops.
        let endpoint = ManuallyDrop::new(endpoint);
        let closing = tokio::spawn(async move {
            endpoint.close().await;
            drop(ManuallyDrop::into_inner(endpoint));
        });
        timeout(CLOSE_TIMEOUT, closing).await.ok();
        self.binding.send_modify(|binding| {
            *binding = Binding {
                endpoint: None,
                earlier_traffic: binding.get_traffic(),
            };
        });
    }

    async fn replace_endpoint(&self) -> Endpoint {
        loop {
            match bind_endpoint(&self.options, &self.relays).await {
                Ok(endpoint) => {
                    self.relays.forget_endpoint().await;
                    self.binding
                        .send_modify(|binding| binding.endpoint = Some(endpoint.clone()));
                    return endpoint;
                }
                Err(error) => {
                    tracing::warn!(listen_address = %self.options.listen_address, %error, "cannot rebind")
                }
            }
            sleep(REBIND_RETRY_INTERVAL).await;
        }
    }
}
