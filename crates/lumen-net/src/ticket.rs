//! Tickets and their text form.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use lumen_core::PeerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::router::is_local_address;
use crate::{Introducer, NetworkSecret, PeerAddress, RelayUrl};

const PREFIX: &str = "lumen";
const VERSION: char = '2';
const CHECKSUM_BYTES: usize = 4;
const MAX_TEXT_BYTES: usize = 64 << 10;
/// The bound on a ticket of version 2, whose decoding takes quadratic time.
const MAX_BASE58_BYTES: usize = 4 << 10;
/// A new ticket is shorter than this, so that it fits in a chat message.
const TARGET_TEXT_BYTES: usize = 300;
/// Bounds the work of [`Ticket::from_candidates`].
const MAX_CANDIDATES: usize = 16;

/// What a new peer needs to join. `Display` and `FromStr` give its versioned text form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// The secret that every peer of the network proves.
    pub secret: NetworkSecret,
    /// The network's replication parameter.
    pub replication: u8,
    /// Peers to contact first.
    pub contacts: Vec<PeerAddress>,
    /// Relays of the network.
    pub relay_urls: Vec<String>,
}

impl Ticket {
    /// A ticket with the first of `candidates`, and each further one that keeps its text under
    /// 300 characters. Only the first contact and `relay_url` can exceed that length. A first contact that
    /// depends on relays keeps two of them if they fit, in place of `relay_url`.
    pub fn from_candidates(
        secret: NetworkSecret,
        replication: u8,
        candidates: impl IntoIterator<Item = PeerAddress>,
        relay_url: Option<String>,
    ) -> Self {
        let mut ticket = Self {
            secret,
            replication,
            contacts: Vec::new(),
            relay_urls: Vec::from_iter(relay_url),
        };
        for address in candidates.into_iter().take(MAX_CANDIDATES) {
            if (ticket.contacts.iter()).any(|contact| contact.peer_id == address.peer_id) {
                continue;
            }
            let is_global =
                (address.socket_addresses.first()).is_some_and(|first| !is_local_address(*first));
            if ticket.contacts.is_empty()
                && address.relay_urls.len() > 1
                && !(address.is_public && is_global)
            {
                let mut redundant = Self {
                    relay_urls: Vec::new(),
                    ..ticket.clone()
                };
                if redundant.add_contact(address.clone(), 2) {
                    return redundant;
                }
            }
            if !ticket.add_contact(address, 1) {
                break;
            }
        }
        ticket
    }

    /// This ticket with `port` as a second port of each socket address of `peer_id`, as far as those fit.
    pub fn with_alternative_port(mut self, peer_id: PeerId, port: u16) -> Self {
        let Some(contact) = (self.contacts.iter_mut()).find(|contact| contact.peer_id == peer_id)
        else {
            return self;
        };
        contact.socket_addresses = (contact.socket_addresses.iter())
            .flat_map(|address| [*address, SocketAddr::new(address.ip(), port)])
            .collect();
        let relay_url = self.relay_urls.into_iter().next();
        Self::from_candidates(self.secret, self.replication, self.contacts, relay_url)
    }

    /// Adds `address` if it fits or is the first contact. Returns whether the text is under 300 characters.
    fn add_contact(&mut self, mut address: PeerAddress, max_relay_count: usize) -> bool {
        address.relay_urls.truncate(max_relay_count);
        // A relay's URL replaces its entry as an introducer.
        (address.introducers).truncate(usize::from(address.relay_urls.is_empty()));
        self.contacts.push(address);
        while self.to_string().len() >= TARGET_TEXT_BYTES {
            match &mut self.contacts[..] {
                [first] if first.socket_addresses.len() > 1 => {
                    first.socket_addresses.pop();
                }
                [] | [_] => return false,
                _ => drop(self.contacts.pop()),
            }
        }
        true
    }
}

/// The encoded value of version 2.
#[derive(Serialize, Deserialize)]
struct TicketBody {
    secret: NetworkSecret,
    replication: u8,
    contacts: Vec<BodyContact>,
    relay_urls: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct BodyContact {
    peer_id: PeerId,
    socket_addresses: Vec<SocketAddr>,
    route: BodyRoute,
}

#[derive(Serialize, Deserialize)]
enum BodyRoute {
    Public,
    Unmeasured,
    Other {
        is_public: bool,
        introducers: Vec<Introducer>,
        relays: Vec<BodyRelay>,
    },
}

#[derive(Serialize, Deserialize)]
enum BodyRelay {
    /// An index into [`TicketBody::relay_urls`].
    Listed(usize),
    /// A URL, or the input of [`decode_compact_relay`].
    Url(String),
    /// A shorter form, for a contact with several relays.
    Packed {
        authority: String,
        key: [[u8; 16]; 2],
    },
}

/// Decodes the key, IPv4 address and port of a relay from the 44 ASCII characters that earlier tickets
/// have. Each 7 bytes are their low bits and a byte of their high bits.
fn decode_compact_relay(compact: &str) -> Option<String> {
    let mut bytes = Vec::new();
    for chunk in compact.as_bytes().chunks(8) {
        let (high_bits, low_bits) = chunk.split_last()?;
        bytes.extend(
            (low_bits.iter().enumerate()).map(|(index, bits)| bits | ((high_bits >> index) << 7)),
        );
    }
    let (key, ip, port): (_, [u8; 4], _) = postcard::from_bytes_exact(&bytes).ok()?;
    let address = SocketAddr::from((ip, u16::from_be_bytes(port)));
    Some(RelayUrl::from_key(&address.to_string(), key)?.to_string())
}

impl From<&Ticket> for TicketBody {
    fn from(ticket: &Ticket) -> Self {
        let encode_relay = |text: &String, relay_count: usize| {
            let index = ticket.relay_urls.iter().position(|listed| listed == text);
            match (index, text.parse::<RelayUrl>()) {
                (Some(index), _) => BodyRelay::Listed(index),
                (_, Ok(url)) if relay_count > 1 && url.to_string() == *text => BodyRelay::Packed {
                    authority: url.authority().to_owned(),
                    key: url.get_key(),
                },
                _ => BodyRelay::Url(text.clone()),
            }
        };
        let encode_contact = |address: &PeerAddress| BodyContact {
            peer_id: address.peer_id,
            socket_addresses: address.socket_addresses.clone(),
            route: match (&address.introducers[..], &address.relay_urls[..]) {
                ([], []) if address.is_public => BodyRoute::Public,
                ([], []) => BodyRoute::Unmeasured,
                (introducers, relay_urls) => BodyRoute::Other {
                    is_public: address.is_public,
                    introducers: introducers.to_vec(),
                    relays: Vec::from_iter(
                        relay_urls
                            .iter()
                            .map(|url| encode_relay(url, relay_urls.len())),
                    ),
                },
            },
        };
        Self {
            secret: ticket.secret,
            replication: ticket.replication,
            contacts: ticket.contacts.iter().map(encode_contact).collect(),
            relay_urls: ticket.relay_urls.clone(),
        }
    }
}

impl TicketBody {
    /// `None` if a relay index is out of range, or a packed relay is invalid.
    fn into_ticket(self) -> Option<Ticket> {
        let decode_relay = |relay| match relay {
            BodyRelay::Listed(index) => self.relay_urls.get(index).cloned(),
            BodyRelay::Url(text) => decode_compact_relay(&text).or(Some(text)),
            BodyRelay::Packed { authority, key } => {
                Some(RelayUrl::from_key(&authority, key)?.to_string())
            }
        };
        let decode_contact = |contact: BodyContact| {
            let mut address = PeerAddress::new(contact.peer_id, contact.socket_addresses);
            match contact.route {
                BodyRoute::Public => address.is_public = true,
                BodyRoute::Unmeasured => {}
                BodyRoute::Other {
                    is_public,
                    introducers,
                    relays,
                } => {
                    (address.is_public, address.introducers) = (is_public, introducers);
                    address.relay_urls = relays
                        .into_iter()
                        .map(decode_relay)
                        .collect::<Option<_>>()?;
                }
            }
            Some(address)
        };
        Some(Ticket {
            secret: self.secret,
            replication: self.replication,
            contacts: (self.contacts.into_iter().map(decode_contact)).collect::<Option<_>>()?,
            relay_urls: self.relay_urls,
        })
    }
}

/// An address as tickets and contacts files of version 1 encode it.
#[derive(Clone, Debug, Deserialize)]
pub struct PeerAddressV1(PeerId, Vec<SocketAddr>, Vec<String>);

impl From<PeerAddressV1> for PeerAddress {
    fn from(PeerAddressV1(peer_id, socket_addresses, relay_urls): PeerAddressV1) -> Self {
        Self {
            relay_urls,
            ..Self::new(peer_id, socket_addresses)
        }
    }
}

/// Why a text is not a ticket. No variant contains the text, which may hold the secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    /// The text has the wrong prefix or is too long.
    #[error(
        "malformed ticket: expected at most {MAX_BASE58_BYTES} characters that start with \"{PREFIX}{VERSION}\", as printed by `lumen invite`"
    )]
    Malformed,
    /// The ticket has another format version.
    #[error(
        "the ticket has version {0}, but only versions 1 and {VERSION} are supported: upgrade lumen"
    )]
    UnknownVersion(char),
    /// The encoding or the checksum is invalid.
    #[error("the ticket is truncated or has a wrong character: copy it again")]
    Corrupt,
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_vec(&TicketBody::from(self)).map_err(|_| fmt::Error)?;
        let checksum = blake3::hash(&bytes);
        bytes.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
        let text = bs58::encode(bytes).into_string();
        write!(formatter, "{PREFIX}{VERSION}{text}")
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
        let ticket = match characters.next() {
            Some('1') => decode_version_1(characters.as_str()),
            Some(VERSION) if text.len() > MAX_BASE58_BYTES => return Err(TicketError::Malformed),
            Some(VERSION) => (bs58::decode(characters.as_str()).into_vec().ok())
                .and_then(|bytes| decode_value(&bytes))
                .and_then(TicketBody::into_ticket),
            Some(version @ '0'..='9') => return Err(TicketError::UnknownVersion(version)),
            _ => return Err(TicketError::Malformed),
        };
        ticket.ok_or(TicketError::Corrupt)
    }
}

fn decode_version_1(text: &str) -> Option<Ticket> {
    let (secret, replication, contacts, relay_urls): (_, _, Vec<PeerAddressV1>, _) =
        decode_value(&BASE32_DNSSEC.decode(text.as_bytes()).ok()?)?;
    Some(Ticket {
        secret,
        replication,
        contacts: contacts.into_iter().map(PeerAddress::from).collect(),
        relay_urls,
    })
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    if !blake3::hash(body).as_bytes().starts_with(checksum) {
        return None;
    }
    postcard::from_bytes_exact(body).ok()
}

#[test]
fn compact_relay_of_an_earlier_ticket_is_decoded() {
    let compact = "HHHHHHH\x7fHHHHHHH\x7fHHHHHHH\x7fHHHHHHH\x7fHHHHF3d\x1fH\x1e\x24\x05";
    let url: RelayUrl = decode_compact_relay(compact).unwrap().parse().unwrap();
    assert_eq!(
        (url.authority(), url.get_key()),
        ("198.51.100.200:7844", [[200; 16]; 2])
    );
}
