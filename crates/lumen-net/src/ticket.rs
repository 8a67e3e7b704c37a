//! Tickets and their text form.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use serde::{Deserialize, Serialize};

use crate::{NetworkSecret, PeerAddress};

const PREFIX: &str = "lumen";
const VERSION: char = '1';
const CHECKSUM_BYTES: usize = 4;
const MAX_TEXT_BYTES: usize = 64 << 10;

/// What a new peer needs to join. `Display` and `FromStr` give its versioned text form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The secret that every peer of the network proves.
    pub secret: NetworkSecret,
    /// The network's replication parameter.
    pub replication: u8,
    /// Peers to dial first.
    pub contacts: Vec<PeerAddress>,
    /// Relays of the network.
    pub relay_urls: Vec<String>,
}

/// Why a text is not a ticket. No variant contains the text, which may hold the secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    /// The text has the wrong prefix or is too long.
    #[error(
        "malformed ticket: expected at most {MAX_TEXT_BYTES} characters that start with \"{PREFIX}{VERSION}\", as printed by `lumen invite`"
    )]
    Malformed,
    /// The ticket has another format version.
    #[error("the ticket has version {0}, but only version {VERSION} is supported")]
    UnknownVersion(char),
    /// The encoding or the checksum is invalid.
    #[error("the ticket is truncated or has a wrong character: copy it again")]
    Corrupt,
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_vec(self).map_err(|_| fmt::Error)?;
        let checksum = blake3::hash(&bytes);
        bytes.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
        write!(
            formatter,
            "{PREFIX}{VERSION}{}",
            BASE32_DNSSEC.encode(&bytes)
        )
    }
}

impl FromStr for Ticket {
    type Err = TicketError;

    /// Ignores whitespace, which mail programs insert into long lines.
    fn from_str(text: &str) -> Result<Self, TicketError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(TicketError::Malformed);
        }
        let text: String = text.split_whitespace().collect();
        let mut characters = text
            .strip_prefix(PREFIX)
            .ok_or(TicketError::Malformed)?
            .chars();
        match characters.next() {
            Some(VERSION) => decode_body(characters.as_str()).ok_or(TicketError::Corrupt),
            Some(version @ '0'..='9') => Err(TicketError::UnknownVersion(version)),
            _ => Err(TicketError::Malformed),
        }
    }
}

fn decode_body(text: &str) -> Option<Ticket> {
    let bytes = BASE32_DNSSEC.decode(text.as_bytes()).ok()?;
    let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    if !blake3::hash(body).as_bytes().starts_with(checksum) {
        return None;
    }
    postcard::from_bytes_exact(body).ok()
}
