//! The wire format of packets, as specified in `docs/protocol/reachability.md`.

use std::mem::discriminant;
use std::net::SocketAddr;

use lumen_core::PeerId;
use serde::{Deserialize, Serialize};

use super::direct_replies::RouteOffer;
use crate::{Introducer, NetworkSecret};

/// The first byte of a sealed packet. It changes only if releases cannot run side by side.
pub const WIRE_VERSION: u8 = 9;
/// Fits the minimum MTU of IPv6, 1,280 bytes.
pub const MAX_PACKET_BYTES: usize = 1232;
/// The longest payload of a [`Datagram`](crate::Datagram), on any route.
pub const MAX_DATAGRAM_BYTES: usize = MAX_FRAMES_BYTES - DATAGRAM_FRAME_OVERHEAD_BYTES;

const MAX_VERSION: u8 = 0x1f;
const FORWARD_KIND: u8 = 0x20;
const FORWARDED_KIND: u8 = 0x21;
const RELAY_QUERY_KIND: u8 = 0x22;
pub(super) const FRAGMENT_KIND: u8 = 0x23;
/// The size to which QUIC pads its first packet, and the least of a full one.
#[cfg(feature = "sockets")]
const FULL_QUIC_PACKET_BYTES: usize = 1200;
/// Set in the first byte of every QUIC packet.
const QUIC_FIXED_BIT: u8 = 0x40;
/// Set in the first byte of the QUIC packets of a handshake.
pub(super) const QUIC_LONG_HEADER_BIT: u8 = 0x80;

const AEAD_TAG_BYTES: usize = 16;
pub(super) const HEADER_BYTES: usize =
    1 + size_of::<PeerId>() + size_of::<PacketNonce>() + size_of::<RouterToken>();
pub(super) const FORWARD_OVERHEAD_BYTES: usize =
    1 + size_of::<ShortPeerId>() + size_of::<RouterToken>();
pub(super) const FORWARDED_OVERHEAD_BYTES: usize = 1 + size_of::<ShortPeerId>();
pub(super) const SEALING_OVERHEAD_BYTES: usize = HEADER_BYTES + AEAD_TAG_BYTES;
pub(super) const MAX_FRAMES_BYTES: usize =
    MAX_PACKET_BYTES - FORWARD_OVERHEAD_BYTES - SEALING_OVERHEAD_BYTES;
const RELAY_QUERY_BYTES: usize = SEALING_OVERHEAD_BYTES;
/// A pong with an IPv6 address, and a ping.
pub(super) const MAX_VALIDATION_BYTES: usize = 41;
const DATAGRAM_FRAME_OVERHEAD_BYTES: usize = 5;

/// The random nonce of a sealed packet.
pub type PacketNonce = [u8; 12];
/// A truncated keyed hash, or a random value.
pub(super) type RouterToken = [u8; 8];

/// Stands for a peer ID in forwarded packets. It is a hash, so no other ID can be made to match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortPeerId(pub [u8; 8]);

impl From<PeerId> for ShortPeerId {
    fn from(peer_id: PeerId) -> Self {
        Self(peer_id.get_hash_prefix())
    }
}

/// Authenticated encryption between two peer keys, with a tag of 16 bytes.
pub trait Cipher: Send {
    /// Encrypts `bytes` for `remote_id` and appends the tag. `None` if that is no valid public key.
    fn seal(&mut self, context: &CipherContext, bytes: &mut Vec<u8>) -> Option<()>;
    /// Reverses [`Self::seal`]. `None` if the tag is wrong.
    fn open(&mut self, context: &CipherContext, bytes: &mut Vec<u8>) -> Option<()>;
}

/// The inputs of a [`Cipher`] besides its own key and the message.
pub struct CipherContext<'a> {
    /// The other side.
    pub remote_id: PeerId,
    /// Part of the key.
    pub secret: NetworkSecret,
    /// Unique for the key.
    pub nonce: PacketNonce,
    /// The associated data.
    pub header: &'a [u8],
}

/// A [`Cipher`] for simulations, with the right sizes and no protection.
pub struct NullCipher;

impl Cipher for NullCipher {
    fn seal(&mut self, _: &CipherContext, bytes: &mut Vec<u8>) -> Option<()> {
        bytes.extend([0; AEAD_TAG_BYTES]);
        Some(())
    }

    fn open(&mut self, _: &CipherContext, bytes: &mut Vec<u8>) -> Option<()> {
        bytes.truncate(bytes.len().checked_sub(AEAD_TAG_BYTES)?);
        Some(())
    }
}

/// Hashes `parts`, of which only the last may vary in length. The first names the purpose.
pub(super) fn compute_token(key: &[u8; 32], parts: &[&[u8]]) -> RouterToken {
    let mut hasher = blake3::Hasher::new_keyed(key);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().as_bytes().as_chunks().0[0]
}

/// Integers are compared in constant time.
pub(super) fn are_tokens_equal(first: RouterToken, second: RouterToken) -> bool {
    u64::from_le_bytes(first) == u64::from_le_bytes(second)
}

/// The start of a sealed packet, which is the same in every wire version.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SealedHeader {
    pub version: u8,
    pub sender_id: PeerId,
    pub nonce: PacketNonce,
    /// Proves the network secret, so that other hosts cause no key derivation.
    pub proof: RouterToken,
}

impl SealedHeader {
    pub fn compute_proof(&self, secret: &NetworkSecret, receiver_id: PeerId) -> RouterToken {
        let (version, sender) = (&[self.version], &self.sender_id.0);
        let purpose = b"lumen-packet-proof-v1";
        compute_token(
            &secret.0,
            &[purpose, version, sender, &receiver_id.0, &self.nonce],
        )
    }
}

pub(super) enum RouterPacket<'a> {
    Quic,
    Sealed {
        header: SealedHeader,
        ciphertext: &'a [u8],
    },
    /// Asks the receiver to pass `inner` on.
    Forward {
        target: ShortPeerId,
        proof: RouterToken,
        inner: &'a [u8],
    },
    Forwarded {
        sender: ShortPeerId,
        inner: &'a [u8],
    },
    /// Asks a relay for an empty sealed packet, which proves its key. It is as long as that answer.
    RelayQuery {
        proof: [u8; 32],
        sender_id: PeerId,
    },
}

impl<'a> RouterPacket<'a> {
    /// `None` for a truncated packet or an unknown kind.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&kind, body) = bytes.split_first()?;
        Some(match kind {
            _ if kind & QUIC_FIXED_BIT != 0 => Self::Quic,
            ..=MAX_VERSION => {
                let (header, ciphertext) = postcard::take_from_bytes(bytes).ok()?;
                Self::Sealed { header, ciphertext }
            }
            FORWARD_KIND => {
                let ((target, proof), inner) = postcard::take_from_bytes(body).ok()?;
                Self::Forward {
                    target,
                    proof,
                    inner,
                }
            }
            FORWARDED_KIND => {
                let (sender, inner) = postcard::take_from_bytes(body).ok()?;
                Self::Forwarded { sender, inner }
            }
            RELAY_QUERY_KIND if bytes.len() >= RELAY_QUERY_BYTES => {
                let (proof, sender_id) = postcard::from_bytes(body).ok()?;
                Self::RelayQuery { proof, sender_id }
            }
            _ => return None,
        })
    }
}

/// Puts `packet` in the envelope of a [`RouterPacket::Forward`].
pub(super) fn encode_forward(target: ShortPeerId, proof: RouterToken, packet: &mut Vec<u8>) {
    packet.splice(..0, [FORWARD_KIND].into_iter().chain(target.0).chain(proof));
}

pub(super) fn encode_forwarded(sender: ShortPeerId, inner: &[u8]) -> Vec<u8> {
    [&[FORWARDED_KIND][..], &sender.0, inner].concat()
}

/// Whether `bytes`, with or without an envelope, starts a connection or belongs to a transfer.
#[cfg(feature = "sockets")]
pub(crate) fn is_full_quic_packet(bytes: &[u8]) -> bool {
    let inner = match RouterPacket::decode(bytes) {
        Some(RouterPacket::Forward { inner, .. } | RouterPacket::Forwarded { inner, .. }) => inner,
        _ => bytes,
    };
    inner.len() >= FULL_QUIC_PACKET_BYTES
        && matches!(RouterPacket::decode(inner), Some(RouterPacket::Quic))
}

pub(super) fn encode_relay_query(proof: [u8; 32], sender_id: PeerId) -> Vec<u8> {
    let mut packet = [&[RELAY_QUERY_KIND][..], &proof, &sender_id.0].concat();
    packet.resize(RELAY_QUERY_BYTES, 0);
    packet
}

/// The content of a sealed packet. New variants and fields go at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum RouterFrame<'a> {
    Datagram(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// If it follows a [`Self::Datagram`], its pong waits for the next datagram on the same link.
    Ping {
        token: RouterToken,
    },
    Pong {
        token: RouterToken,
        /// The source of the ping, if that came directly over UDP or an incoming connection.
        observed_address: Option<SocketAddr>,
    },
    /// Asks for a ping to each of the sender's addresses.
    Punch {
        socket_addresses: Vec<SocketAddr>,
    },
    /// Asks the receiver to be the sender's introducer.
    Register,
    /// Accepts a [`Self::Register`]. It counts only beside a valid [`Self::Pong`].
    Registered {
        /// The client should move to another introducer if it finds one.
        is_crowded: bool,
    },
    /// Asks for a [`Self::DialBack`] to the source of this packet.
    RequestDialBack {
        token: RouterToken,
        /// Whether the receiver may pass the request to a third peer.
        allows_delegation: bool,
    },
    /// Passes a [`Self::RequestDialBack`] to a third peer.
    DelegateDialBack {
        token: RouterToken,
        peer_id: PeerId,
        socket_address: SocketAddr,
    },
    /// Arrives from a port that the receiver has never contacted.
    DialBack {
        token: RouterToken,
        socket_address: SocketAddr,
    },
    /// Asks a forwarder to contact a public peer that the sender cannot reach over TCP.
    Introduce {
        peer_id: PeerId,
        socket_address: SocketAddr,
    },
    /// Asks the receiver to use the forwarder of this packet instead of another one.
    SelectForwarder,
    /// Asks for a [`Self::DialBack`] over TCP to the source of this packet.
    RequestTcpDialBack {
        token: RouterToken,
    },
    /// Asks a forwarder to contact a peer through an introducer that the sender cannot reach.
    IntroduceClient {
        peer_id: PeerId,
        introducers: Vec<Introducer>,
    },
    /// Follows a [`Self::Punch`] of a public peer. Asks a receiver without UDP for a ping over TCP.
    RequestTcpPing {
        socket_address: SocketAddr,
    },
    /// Follows the [`Self::Datagram`] of a forwarded request.
    OfferRoute(RouteOffer),
    /// Directs the dial-backs that this packet requests to `port` at the IP address of its source.
    DialBackPort {
        port: u16,
    },
    /// Retransmissions stay unanswered. Asks for a probe of the MTU of the link of this packet.
    SuspectMtu {
        /// Asks a forwarder to probe its link to that peer too.
        target: Option<ShortPeerId>,
    },
}

fn serialize_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl RouterFrame<'_> {
    /// The frame with its length prefix. The buffer has room for the rest of a typical packet.
    pub fn encode(&self) -> Vec<u8> {
        let datagram_bytes = match self {
            Self::Datagram(payload) => payload.len(),
            _ => 0,
        };
        let overhead_bytes = MAX_PACKET_BYTES - MAX_DATAGRAM_BYTES + MAX_VALIDATION_BYTES;
        let mut bytes = Vec::with_capacity(datagram_bytes + overhead_bytes);
        self.try_append_to(&mut bytes);
        bytes
    }

    /// Appends the frame with its length prefix, unless `bytes` would exceed [`MAX_FRAMES_BYTES`].
    pub fn try_append_to(&self, bytes: &mut Vec<u8>) -> bool {
        let initial_length = bytes.len();
        let length = postcard::serialized_size(self).expect("a frame is serializable");
        postcard::to_extend(&(length, self), bytes).expect("a frame is serializable");
        let fits = bytes.len() <= MAX_FRAMES_BYTES;
        if !fits {
            bytes.truncate(initial_length);
        }
        fits
    }
}

/// Returns the first frame of each kind. Skips frames of unknown kinds, and fields after the known ones.
pub(super) fn decode_frames(mut bytes: &[u8]) -> Vec<RouterFrame<'_>> {
    let mut frames = Vec::new();
    while let Ok((body, rest)) = postcard::take_from_bytes::<&[u8]>(bytes) {
        if let Ok(frame) = postcard::from_bytes::<RouterFrame>(body)
            && (frames.iter()).all(|other| discriminant(other) != discriminant(&frame))
        {
            frames.push(frame);
        }
        bytes = rest;
    }
    frames
}

#[test]
fn unknown_frames_and_trailing_fields_are_skipped() {
    let mut extended_ping = RouterFrame::Ping { token: [7; 8] }.encode();
    extended_ping[0] += 2;
    extended_ping.extend([1, 2]);
    let unknown_frame = vec![3, 100, 1, 2];
    let bytes = [unknown_frame, extended_ping, RouterFrame::Register.encode()].concat();
    assert!(matches!(
        decode_frames(&bytes)[..],
        [RouterFrame::Ping { token: [7, ..] }, RouterFrame::Register]
    ));
}
