//! Peer records and their signatures.

use std::sync::Arc;

use lumen_core::{Address, AddressRange, PeerId, SecretKey, Signature, Slice, Timestamp};
use lumen_net::{Encoded, NetError, PeerAddress};
use serde::{Deserialize, Serialize};

/// The longest machine ID.
pub const MAX_MACHINE_ID_BYTES: usize = 64;
const SIGNATURE_CONTEXT: &[u8] = b"lumen-peer-record-v2";
const MAX_SOCKET_ADDRESSES: usize = 16;
const MAX_RELAY_URLS: usize = 4;
const MAX_RELAY_URL_BYTES: usize = 256;
const MAX_CHUNKS: usize = 256;
/// Leaves room for the fields of later revisions.
const MAX_ENCODED_BYTES: usize = 8 << 10;

/// What a peer advertises about itself. It travels with the peer's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// How to dial the peer.
    pub address: PeerAddress,
    /// Peers with equal machine IDs count as one replica.
    pub machine_id: Arc<str>,
    /// A record supersedes the same peer's records of lower versions.
    pub version: u64,
    /// How many addresses clockwise from its position the peer's quota lets it cover.
    pub max_slice_length: u64,
    /// The addresses that the peer holds, with their states.
    pub slice: Slice,
    /// The peer's [`lumen_net::WIRE_REVISION`], which tells what it supports.
    pub wire_revision: u16,
    /// `Some` once the peer is nearly full: the bytes that it still takes from any one author.
    pub allowance_bytes: Option<u64>,
    /// The addresses that the peer means to keep, and thus offers to vote for. Empty while it leaves or stops.
    pub target_range: AddressRange,
    /// Random, and different for each process of the peer.
    pub incarnation: u64,
    /// When the process started, by its own clock. A longer uptime makes a better voter.
    pub started_at: Timestamp,
}

impl PeerRecord {
    /// The peer's public key.
    pub fn peer_id(&self) -> PeerId {
        self.address.peer_id
    }

    /// The peer's position on the ring.
    pub fn position(&self) -> Address {
        self.address.peer_id.position()
    }

    /// Whether the peer has no room for new records, and so is sent no writes.
    pub fn is_full(&self) -> bool {
        self.allowance_bytes == Some(0)
    }

    /// Whether every field is within its bound.
    pub(super) fn is_bounded(&self) -> bool {
        is_address_bounded(&self.address)
            && (1..=MAX_MACHINE_ID_BYTES).contains(&self.machine_id.len())
            && self.slice.chunks().len() <= MAX_CHUNKS
    }
}

/// A 64-bit hash of a machine ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MachineHash([u8; 8]);

impl MachineHash {
    /// Hashes `machine_id`.
    pub fn from_machine_id(machine_id: &str) -> Self {
        let hash = blake3::hash(machine_id.as_bytes());
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// Identifies one signed record when two peers compare their views.
pub(super) type Fingerprint = u32;

/// What a peer signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignedContent {
    pub record: Arc<PeerRecord>,
    /// The peer announces that it goes offline.
    pub has_departed: bool,
}

/// A peer record with the signature of the peer that it describes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignedRecord {
    pub content: Encoded<SignedContent>,
    pub signature: Signature,
}

impl std::ops::Deref for SignedRecord {
    type Target = SignedContent;

    fn deref(&self) -> &SignedContent {
        &self.content
    }
}

impl SignedRecord {
    pub fn sign_record(key: &SecretKey, record: PeerRecord, has_departed: bool) -> Self {
        let content = SignedContent {
            record: Arc::new(record),
            has_departed,
        };
        let content = Encoded::new(content).expect("a peer record is serializable");
        Self {
            signature: key.sign_message(SIGNATURE_CONTEXT, content.as_bytes()),
            content,
        }
    }

    /// Checks the bound of every field, and the signature.
    pub fn verify_record(&self) -> Result<(), NetError> {
        let record = &self.record;
        let is_valid = record.is_bounded()
            && self.content.as_bytes().len() <= MAX_ENCODED_BYTES
            && record.peer_id().public_key().verify_message(
                SIGNATURE_CONTEXT,
                self.content.as_bytes(),
                self.signature,
            );
        let create_error =
            || NetError::Protocol(format!("invalid peer record for {}", record.peer_id()));
        is_valid.then_some(()).ok_or_else(create_error)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::from_le_bytes(std::array::from_fn(|index| self.signature.0[1][index]))
    }

    /// Orders the records of one peer. The signature decides between equal versions, which a
    /// peer can sign before and after a restart.
    pub fn precedence(&self) -> (u64, [u8; 32]) {
        (self.record.version, self.signature.0[1])
    }
}

/// Whether `address` is small enough to store and forward.
pub(super) fn is_address_bounded(address: &PeerAddress) -> bool {
    address.socket_addresses.len() <= MAX_SOCKET_ADDRESSES
        && address.introducers.len() <= PeerAddress::MAX_INTRODUCERS
        && address.relay_urls.len() <= MAX_RELAY_URLS
        && (address.relay_urls.iter()).all(|url| url.len() <= MAX_RELAY_URL_BYTES)
}

/// Drops the parts of `address` that exceed the bounds of [`is_address_bounded`].
pub(super) fn truncate_address(mut address: PeerAddress) -> PeerAddress {
    address.socket_addresses.truncate(MAX_SOCKET_ADDRESSES);
    address.introducers.truncate(PeerAddress::MAX_INTRODUCERS);
    address
        .relay_urls
        .retain(|url| url.len() <= MAX_RELAY_URL_BYTES);
    address.relay_urls.truncate(MAX_RELAY_URLS);
    address
}

/// An address that reaches `peer_id` only while it is a recent peer.
pub fn create_connected_address(peer_id: PeerId) -> PeerAddress {
    PeerAddress::new(peer_id, Vec::new())
}
