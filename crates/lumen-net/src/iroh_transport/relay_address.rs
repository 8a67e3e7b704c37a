//! The relay URL, `https://HOST:PORT/#1KEY`. `KEY` holds the certificate pin and the access token.

use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use iroh::{RelayConfig, RelayUrl};
use iroh_relay::RelayQuicConfig;

use crate::NetError;

const VERSION: char = '1';
const MAX_URL_BYTES: usize = 200;
const FIELD_BYTES: usize = 16;
const HTTPS_PORT: u16 = 443;

/// The first 16 bytes of a BLAKE3 hash.
pub(super) type Digest = [u8; FIELD_BYTES];

pub(super) fn compute_digest(bytes: &[u8]) -> Digest {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

#[derive(Clone)]
pub(super) struct RelayAddress {
    pub url: RelayUrl,
    /// The digest of the relay's TLS public key (its DER SubjectPublicKeyInfo).
    pub public_key_pin: Digest,
    pub access_token: String,
}

impl RelayAddress {
    /// `authority` is `HOST:PORT`.
    pub fn new(
        authority: &str,
        public_key_pin: Digest,
        access_token: Digest,
    ) -> Result<Self, NetError> {
        let key = BASE32_DNSSEC.encode([public_key_pin, access_token].as_flattened());
        Self::parse_url(&format!("https://{authority}/#{VERSION}{key}")).ok_or_else(|| {
            NetError::Setup(format!(
                "the relay's public address {authority:?} is not a valid HOST:PORT"
            ))
        })
    }

    /// The relay serves address discovery on the UDP port with the number of its TCP port.
    pub fn create_config(&self) -> RelayConfig {
        let discovery = RelayQuicConfig::new(self.url.port().unwrap_or(HTTPS_PORT));
        RelayConfig::new(self.url.clone(), Some(discovery)).with_auth_token(&self.access_token)
    }

    /// The host name or IP address, without the brackets of an IPv6 address.
    pub fn get_host(&self) -> &str {
        self.url
            .host_str()
            .unwrap_or_default()
            .trim_matches(['[', ']'])
    }

    fn parse_url(text: &str) -> Option<Self> {
        let url: RelayUrl = (text.len() <= MAX_URL_BYTES)
            .then_some(text)?
            .parse()
            .ok()?;
        let fragment = url.fragment()?;
        let key = BASE32_DNSSEC
            .decode(fragment.strip_prefix(VERSION)?.as_bytes())
            .ok()?;
        let (&[public_key_pin, access_token], []) = key.as_chunks::<FIELD_BYTES>() else {
            return None;
        };
        let is_canonical = url.scheme() == "https"
            && url.as_str() == format!("{}/#{fragment}", url.origin().ascii_serialization());
        is_canonical.then(|| Self {
            url,
            public_key_pin,
            access_token: BASE32_DNSSEC.encode(&access_token),
        })
    }
}

impl FromStr for RelayAddress {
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
