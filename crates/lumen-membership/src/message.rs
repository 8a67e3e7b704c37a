//! The messages of the membership service, documented in docs/protocol/membership.md.

use std::collections::BTreeSet;

use lumen_core::{Address, AddressRange, PeerId, Timestamp};
use lumen_net::{Compressed, Encoded, PeerAddress};
use serde::{Deserialize, Serialize};

use super::record::{Fingerprint, MachineHash, SignedContent, SignedRecord};
use super::routing::get_ring_distance;

pub(super) const MAX_REQUEST_BYTES: usize = 256 << 10;
/// Typical upper bounds on responses, when peers have one IPv4 address.
const REFERRAL_BYTES: usize = 900;
const DIFFERENCE_BYTES: usize = 2400;
const PEER_LIST_BYTES: usize = 3384;
const HOLDERS_BYTES: usize = 4400;
const VIEW_BYTES: usize = 20_000;
/// The most entries in one push.
pub(super) const MAX_PUSH_ENTRIES: usize = 48;
/// Few, because a returning peer asks all its seeds at once. Routes can be an hour old, so some are offline.
pub(super) const MAX_NEAREST_CONTACTS: usize = 8;

/// A signed record with the sender's knowledge of that peer's liveness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PeerEntry {
    pub signed: SignedRecord,
    /// A probe of the peer failed while this was its newest record.
    pub is_suspected: bool,
    /// Zero once the peer has been part of a ring for too long to count as joining.
    pub seconds_until_established: u8,
    /// The sender's estimate of the peer's raw wall clock.
    pub clock: Timestamp,
    /// How long the peer has been online at its public address.
    pub uptime_seconds: u32,
}

/// An unsigned routing hint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Contact {
    /// How to dial the peer.
    pub address: PeerAddress,
    /// The time since the peer was last known to be online.
    pub age_seconds: u32,
    /// How long it had then been online at its public address.
    pub uptime_seconds: u32,
}

/// Asks for the peers around an address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PeerQuery {
    pub target: Address,
    pub scope: QueryScope,
}

/// Which entries answer a query.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum QueryScope {
    /// Those relevant to a short range around the target.
    Holders,
    /// Those relevant to the responder's known range and not to `excluded_range`.
    View { excluded_range: AddressRange },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum MembershipRequest {
    /// Answered by [`MembershipReply::Pong`].
    Ping,
    /// Subscribes to changes relevant to `known_range`. Answered by [`MembershipReply::Digest`].
    Heartbeat {
        known_range: AddressRange,
        /// The range whose changes the sender's nearest links report.
        covered_range: AddressRange,
        /// The sender's entry, if it has changed since the receiver was last heard.
        entry: Option<PeerEntry>,
    },
    /// Lists the records relevant to both known ranges. Answered by [`MembershipReply::Difference`].
    Compare {
        known_range: AddressRange,
        fingerprints: BTreeSet<Fingerprint>,
        suspected_fingerprints: BTreeSet<Fingerprint>,
    },
    /// Changed entries. Not answered.
    Push(Vec<PeerEntry>),
    /// Answered by [`MembershipReply::Holders`] or [`MembershipReply::Found`] if the target is in the responder's known
    /// range, otherwise by [`MembershipReply::Referral`].
    Query(PeerQuery),
    /// Asks for contacts spread over a range. Answered by [`MembershipReply::Contacts`].
    Sample(AddressRange),
    /// Ends the subscription of an earlier heartbeat. Not answered.
    Unsubscribe,
    /// Answered by [`MembershipReply::LostContacts`].
    LostContacts,
    /// Asks for the public peers nearest to an address, if possible its holders. Answered by [`MembershipReply::Contacts`], or without a
    /// known range by [`MembershipReply::Referral`].
    Nearest(Address),
    /// Asks for a [`MembershipRequest::ProbeReply`]. Unlike a ping, it is never retransmitted.
    Probe,
    /// Not answered.
    ProbeReply,
    /// The records whose peers have failed a probe. Not answered.
    Suspect(BTreeSet<Fingerprint>),
}

impl MembershipRequest {
    /// The likely size of the response of `responder_id`, whose known range is assumed to have the
    /// own `known_length`.
    pub fn estimate_response_bytes(&self, responder_id: PeerId, known_length: u64) -> usize {
        match self {
            Self::Ping | Self::Heartbeat { .. } => 0,
            Self::Nearest(_) => REFERRAL_BYTES / 2,
            Self::Push(_) | Self::Suspect(_) => 0,
            Self::Unsubscribe | Self::Probe | Self::ProbeReply => 0,
            Self::Compare { .. } => DIFFERENCE_BYTES,
            Self::Sample(_) | Self::LostContacts => PEER_LIST_BYTES,
            Self::Query(PeerQuery { target, scope }) => {
                let distance = get_ring_distance(responder_id.position(), *target);
                match scope {
                    _ if (1..u64::from(distance)).contains(&known_length) => REFERRAL_BYTES,
                    QueryScope::View {
                        excluded_range: AddressRange::EMPTY,
                    } => VIEW_BYTES,
                    QueryScope::View { .. } => PEER_LIST_BYTES,
                    QueryScope::Holders => HOLDERS_BYTES,
                }
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct MembershipResponse {
    pub machine: MachineHash,
    /// The responder's raw wall clock.
    pub clock: Timestamp,
    pub known_range: AddressRange,
    pub reply: MembershipReply,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum MembershipReply {
    Pong,
    /// The XOR of the fingerprints of the online peers relevant to both known ranges.
    Digest(Fingerprint),
    Difference {
        /// The online peers that the requester did not list.
        entries: Vec<PeerEntry>,
        /// The listed records that are not in the responder's view.
        unknown_fingerprints: BTreeSet<Fingerprint>,
        /// The listed records that the responder suspects.
        suspected_fingerprints: BTreeSet<Fingerprint>,
    },
    Found {
        range: AddressRange,
        entries: Compressed<Vec<PeerEntry>>,
    },
    Referral {
        responder: PeerEntry,
        /// The responder if it has ever joined, and up to 2 other such peers that seek a ring.
        member_ids: Vec<PeerId>,
        contacts: Vec<Contact>,
    },
    Contacts(Vec<Contact>),
    /// Answers [`QueryScope::Holders`]. The records enter no view, and their signatures would prove
    /// nothing: a responder can omit any peer, and sign records of peers that it invents.
    Holders {
        range: AddressRange,
        records: Compressed<Vec<Encoded<SignedContent>>>,
    },
    /// The former neighbors that the responder still probes.
    LostContacts(Vec<PeerAddress>),
}

pub(super) fn create_unexpected_reply_error() -> lumen_net::NetError {
    lumen_net::NetError::Protocol("the membership reply does not match the request".into())
}
