//! The relay: an introducer and forwarder for the holders of its URL.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use lumen_core::SecretKey;

use super::driver::{RouterDriver, Sockets};
use crate::{ForwardingLimits, NetError, RelayUrl};

/// The configuration of a relay.
#[derive(Clone)]
pub struct RelayOptions {
    /// The secret from which the relay's key and the access token derive. It must persist across
    /// restarts for the URL to stay valid.
    pub seed: [u8; 32],
    /// The address to bind, for both TCP and UDP. Port 0 picks a free port.
    pub listen_address: SocketAddr,
    /// The `HOST:PORT` at which peers reach the relay, if it differs from `listen_address`.
    pub public_address: Option<String>,
    /// The limit on the bytes that each peer sends through the relay.
    pub peer_bytes_per_second: Option<NonZeroU32>,
}

/// A running relay, which serves only holders of its URL. Dropping it stops it.
pub struct RelayServer {
    driver: Arc<RouterDriver>,
    url: String,
}

impl RelayServer {
    /// Binds the relay's ports and serves them on the current tokio runtime.
    pub async fn start(options: RelayOptions) -> Result<Self, NetError> {
        let address = options.listen_address;
        let describe_failure = |error: &std::io::Error| {
            NetError::Setup(format!("cannot start the relay on {address}: {error}"))
        };
        let sockets =
            (Sockets::bind(address, None).await).map_err(|error| describe_failure(&error))?;
        sockets.listener.as_ref().map_err(describe_failure)?;
        let key =
            SecretKey::from_bytes(blake3::derive_key("lumen-relay-tls-key-v1", &options.seed));
        let bound_address = SocketAddr::new(address.ip(), sockets.get_port());
        let authority = (options.public_address).unwrap_or_else(|| bound_address.to_string());
        let token_seed = blake3::derive_key("lumen-relay-token-v1", &options.seed);
        let url = RelayUrl::new(&authority, key.peer_id(), &token_seed)?;
        let limits = ForwardingLimits {
            total_bytes_per_second: None,
            peer_bytes_per_second: (options.peer_bytes_per_second).map(|rate| rate.get().into()),
        };
        let (driver, _) = RouterDriver::start(sockets, &key, limits, true);
        driver.with_router(|router, _| router.set_network_secret(url.derive_secret()));
        let url = url.to_string();
        Ok(Self { driver, url })
    }

    /// The URL that peers need. It contains the access token.
    pub fn url(&self) -> &str {
        &self.url
    }
}

impl Drop for RelayServer {
    fn drop(&mut self) {
        self.driver.stop_tasks();
    }
}
