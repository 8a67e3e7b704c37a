//! The relay: it forwards encrypted datagrams between peers over TCP, and tells each peer its
//! public UDP address.

use std::fmt::Display;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::num::NonZeroU32;
use std::sync::Arc;

use iroh::RelayProtocolVersion;
use iroh_relay::server::{
    Access, AccessControl, CertConfig, ClientRateLimit, ClientRequest, QuicConfig, RelayConfig,
    RelayUrls, Server, ServerConfig, TlsConfig,
};
use rcgen::{CertificateParams, KeyPair, PublicKeyData};
use rustls::pki_types::PrivatePkcs8KeyDer;

use super::relay_address::{Digest, RelayAddress, compute_digest};
use super::tls::create_crypto_provider;
use crate::NetError;

/// iroh's default reserves memory for a million clients.
const KEY_CACHE_CAPACITY: usize = 16_384;
/// The DER prefix of a PKCS #8 document that ends with an Ed25519 seed (RFC 8410).
const ED25519_PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];

/// The configuration of a relay.
#[derive(Clone)]
pub struct RelayOptions {
    /// The secret from which the TLS key and the access token derive. It must persist across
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
    server: Server,
    url: String,
}

impl RelayServer {
    /// Binds the relay's ports and serves them on the current tokio runtime.
    pub async fn start(options: RelayOptions) -> Result<Self, NetError> {
        let describe_failure = |error: &dyn Display| {
            NetError::Setup(format!(
                "cannot start the relay on {}: {error:#}",
                options.listen_address
            ))
        };
        let listener =
            TcpListener::bind(options.listen_address).map_err(|error| describe_failure(&error))?;
        let (server_config, public_key_pin) =
            create_tls_identity(&options.seed).map_err(|error| describe_failure(&error))?;
        let tls = TlsConfig::from_https_listener(listener, CertConfig::Manual { server_config })
            .map_err(|error| describe_failure(&error))?;
        let bound_address = tls.https_bind_addr;
        let authority = options
            .public_address
            .clone()
            .unwrap_or_else(|| bound_address.to_string());
        let access_token =
            compute_digest(&blake3::derive_key("lumen-relay-token-v1", &options.seed));
        let address = RelayAddress::new(&authority, public_key_pin, access_token)?;

        // iroh always serves a plain HTTP captive portal check, which no peer uses.
        let mut relay = RelayConfig::new((Ipv4Addr::LOCALHOST, 0));
        relay.tls = Some(tls);
        // Peers then sign the URL that they dial, so another relay cannot replay their login here.
        relay.relay_urls =
            Some(RelayUrls::new([address.url.clone()]).map_err(|error| describe_failure(&error))?);
        relay.min_protocol_version = RelayProtocolVersion::V3;
        relay.key_cache_capacity = Some(KEY_CACHE_CAPACITY);
        relay.limits.client_rx = options.peer_bytes_per_second.map(ClientRateLimit::new);
        relay.access = Arc::new(TokenAccess {
            token_hash: blake3::hash(address.access_token.as_bytes()),
        });
        let mut config = ServerConfig::default();
        config.relay = Some(relay);
        config.quic = Some(QuicConfig::new(bound_address));
        let server = Server::spawn(config)
            .await
            .map_err(|error| describe_failure(&error))?;
        Ok(Self {
            server,
            url: address.url.to_string(),
        })
    }

    /// The URL that peers need. It contains the access token.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Waits until the relay stops by itself, and returns the cause.
    pub async fn wait_for_failure(&mut self) -> NetError {
        NetError::Setup(format!("the relay stopped: {:?}", self.server.join().await))
    }
}

/// A self-signed certificate for the key that `seed` determines, and the pin of that key.
fn create_tls_identity(
    seed: &[u8; 32],
) -> Result<(rustls::ServerConfig, Digest), Box<dyn std::error::Error>> {
    let key_seed = blake3::derive_key("lumen-relay-tls-key-v1", seed);
    let private_key = PrivatePkcs8KeyDer::from([&ED25519_PKCS8_PREFIX[..], &key_seed].concat());
    let key_pair = KeyPair::try_from(&private_key)?;
    let certificate = CertificateParams::default().self_signed(&key_pair)?;
    let config = rustls::ServerConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], private_key.into())?;
    Ok((config, compute_digest(&key_pair.subject_public_key_info())))
}

#[derive(Debug)]
struct TokenAccess {
    /// Hashes compare in constant time.
    token_hash: blake3::Hash,
}

impl AccessControl for TokenAccess {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        match request.auth_token() {
            Some(token) if blake3::hash(token.as_bytes()) == self.token_hash => Access::Allow,
            _ => Access::Deny {
                reason: Some("the relay URL has the wrong key".into()),
            },
        }
    }
}
