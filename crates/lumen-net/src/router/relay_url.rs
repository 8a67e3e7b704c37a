//! The relay URL, `https://HOST:PORT/#1KEY`. `KEY` holds the pin of the relay's key and its access token.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use lumen_core::PeerId;

use crate::{NetError, NetworkSecret};

const SCHEME: &str = "https://";
/// Ends with the format version.
const KEY_PREFIX: &str = "/#1";
/// Omitted from the text.
const DEFAULT_PORT_SUFFIX: &str = ":443";
const MAX_URL_BYTES: usize = 200;
const FIELD_BYTES: usize = 16;
/// The DER prefix of the SubjectPublicKeyInfo of an Ed25519 key (RFC 8410).
pub(crate) const ED25519_SPKI_PREFIX: [u8; 12] = [
    0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00,
];

/// The first 16 bytes of a BLAKE3 hash.
type TruncatedHash = [u8; FIELD_BYTES];

fn compute_digest(bytes: &[u8]) -> TruncatedHash {
    blake3::hash(bytes).as_bytes().as_chunks().0[0]
}

pub(super) fn compute_pin(peer_id: PeerId) -> TruncatedHash {
    compute_digest(&[&ED25519_SPKI_PREFIX[..], &peer_id.0].concat())
}

/// Where a relay is, which key it has, and the secret that admits its clients.
#[derive(Clone, PartialEq, Eq)]
pub struct RelayUrl {
    /// `HOST:PORT`.
    authority: String,
    pub(super) public_key_pin: TruncatedHash,
    access_token: TruncatedHash,
}

impl RelayUrl {
    /// The URL of the relay `peer_id` at `authority`, which is `HOST:PORT`.
    pub fn new(authority: &str, peer_id: PeerId, token_seed: &[u8]) -> Result<Self, NetError> {
        Self::from_key(
            authority,
            [compute_pin(peer_id), compute_digest(token_seed)],
        )
        .ok_or_else(|| {
            NetError::Setup(format!(
                "the relay's public address {authority:?} is not a valid HOST:PORT"
            ))
        })
    }

    /// `None` if `authority` is invalid.
    pub(crate) fn from_key(
        authority: &str,
        [public_key_pin, access_token]: [TruncatedHash; 2],
    ) -> Option<Self> {
        let url = Self {
            authority: authority.to_ascii_lowercase(),
            public_key_pin,
            access_token,
        };
        Self::parse_url(&url.to_string())
    }

    pub(crate) fn get_key(&self) -> [TruncatedHash; 2] {
        [self.public_key_pin, self.access_token]
    }

    /// The relay's `HOST:PORT`.
    pub fn authority(&self) -> &str {
        &self.authority
    }

    /// Takes the role of the network secret between the relay and its clients.
    pub fn derive_secret(&self) -> NetworkSecret {
        NetworkSecret(blake3::derive_key(
            "lumen-relay-secret-v1",
            &self.access_token,
        ))
    }

    fn parse_url(text: &str) -> Option<Self> {
        let text = (text.len() <= MAX_URL_BYTES).then_some(text)?;
        let (authority, key) = text.strip_prefix(SCHEME)?.split_once(KEY_PREFIX)?;
        let key = BASE32_DNSSEC.decode(key.as_bytes()).ok()?;
        let (&[public_key_pin, access_token], []) = key.as_chunks() else {
            return None;
        };
        let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_valid = |authority: &String| {
            authority.parse::<SocketAddr>().is_ok()
                || authority.split_once(':').is_some_and(|(host, port)| {
                    !host.is_empty()
                        && host.bytes().all(is_host_byte)
                        && port.parse::<u16>().is_ok()
                })
        };
        let authorities = ["", DEFAULT_PORT_SUFFIX].map(|suffix| [authority, suffix].concat());
        Some(Self {
            authority: authorities.into_iter().find(is_valid)?.to_ascii_lowercase(),
            public_key_pin,
            access_token,
        })
    }
}

impl fmt::Display for RelayUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let authority =
            (self.authority.strip_suffix(DEFAULT_PORT_SUFFIX)).unwrap_or(&self.authority);
        let key = BASE32_DNSSEC.encode(self.get_key().as_flattened());
        write!(formatter, "{SCHEME}{authority}{KEY_PREFIX}{key}")
    }
}

impl FromStr for RelayUrl {
    type Err = NetError;

    fn from_str(text: &str) -> Result<Self, NetError> {
        Self::parse_url(text).ok_or_else(|| {
            let without_key = text.split('#').next().unwrap_or_default();
            NetError::Setup(format!(
                "the relay URL that starts with \"{without_key:.MAX_URL_BYTES$}\" is invalid: expected https://HOST:PORT/#KEY, as printed by `lumen relay`"
            ))
        })
    }
}
