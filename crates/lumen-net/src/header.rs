//! The header that starts every stream, and the proof of the network secret.

use std::fmt;

use lumen_core::PeerId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::NetError;

const HEADER_VERSION: u8 = 1;
const PROOF_FLAG: u8 = 0x80;
const DRAIN_CODE: u8 = 0x7f;
const PROOF_CONTEXT: &[u8] = b"lumen-network-proof-v1";

/// Evidence that a peer holds the network secret. Comparison takes constant time.
pub(crate) type Proof = blake3::Hash;
pub(crate) const PROOF_BYTES: usize = blake3::OUT_LEN;

/// The secret that admits a peer to a network.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkSecret(pub [u8; 32]);

impl fmt::Debug for NetworkSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NetworkSecret(..)")
    }
}

impl NetworkSecret {
    /// The transport authenticates both IDs, so a proof is useless to any other sender, and
    /// `receiver_id` cannot reflect it.
    pub(crate) fn compute_proof(&self, sender_id: &PeerId, receiver_id: &PeerId) -> Proof {
        blake3::keyed_hash(
            &self.0,
            &[PROOF_CONTEXT, &sender_id.0, &receiver_id.0].concat(),
        )
    }
}

/// The protocol that a stream carries. Each module of the peer defines its own messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Liveness, neighborhoods and routing.
    Membership = 0,
    /// Reconciliation and bulk transfer, at a lower priority than the others.
    Sync = 1,
    /// Slice management.
    Slice = 2,
    /// Replication of new writes.
    Write = 3,
    /// Record reads and listings.
    Read = 4,
    /// Voter histories and their changes.
    Voting = 5,
    /// A service of a later release, whose requests get [`Stream::refuse_request`](crate::Stream).
    /// A new service takes this variant's code, and moves it to the end.
    #[serde(other)]
    Unknown,
}

impl Service {
    /// Every known service, indexed by its wire code.
    pub(crate) const ALL: [Self; 6] = [
        Self::Membership,
        Self::Sync,
        Self::Slice,
        Self::Write,
        Self::Read,
        Self::Voting,
    ];
}

#[derive(Clone, Copy)]
pub(crate) enum StreamKind {
    Service(Service),
    /// The exchange that closes an idle connection without losing a stream.
    Drain,
}

pub(crate) struct StreamHeader {
    pub kind: StreamKind,
    /// Present until the opener knows that the remote side has authenticated it.
    pub proof: Option<Proof>,
}

impl StreamHeader {
    pub fn encode(&self) -> Vec<u8> {
        let code = match self.kind {
            StreamKind::Service(service) => service as u8,
            StreamKind::Drain => DRAIN_CODE,
        };
        match &self.proof {
            Some(proof) => [&[HEADER_VERSION, code | PROOF_FLAG], &proof.as_bytes()[..]].concat(),
            None => vec![HEADER_VERSION, code],
        }
    }

    pub async fn read_from(reader: &mut (impl AsyncRead + Unpin)) -> Result<Self, NetError> {
        let [version, flagged_code] = read_array(reader).await?;
        if version != HEADER_VERSION {
            return Err(NetError::Protocol(format!(
                "the stream header has version {version}, but only version {HEADER_VERSION} is supported"
            )));
        }
        let kind = match flagged_code & !PROOF_FLAG {
            DRAIN_CODE => StreamKind::Drain,
            code => {
                let service = Service::ALL.get(usize::from(code));
                StreamKind::Service(*service.unwrap_or(&Service::Unknown))
            }
        };
        let proof = match flagged_code & PROOF_FLAG {
            0 => None,
            _ => Some(Proof::from_bytes(read_array(reader).await?)),
        };
        Ok(Self { kind, proof })
    }
}

async fn read_array<const LENGTH: usize>(
    reader: &mut (impl AsyncRead + Unpin),
) -> Result<[u8; LENGTH], NetError> {
    let mut bytes = [0; LENGTH];
    reader
        .read_exact(&mut bytes)
        .await
        .map_err(|_| NetError::Closed)?;
    Ok(bytes)
}
