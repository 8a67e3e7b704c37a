//! Why a peer cannot start.

use lumen_store::StoreError;

use crate::{NetworkChoice, PeerConfig};

/// Why a peer cannot start.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// The data directory cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The first run named no network.
    #[error("the data directory belongs to no network yet: pass --new-network or --join TICKET")]
    NoNetwork,
    /// A ticket contradicts the data directory or another ticket.
    #[error("the ticket is for a different network than the data directory or another ticket")]
    DifferentNetwork,
    /// The replication parameter is below the minimum.
    #[error("replication is {0}, but the minimum is {minimum}", minimum = NetworkChoice::MIN_REPLICATION)]
    ReplicationTooLow(u8),
    /// The machine ID has this many bytes, which is out of range.
    #[error("the machine ID has {0} bytes, but must have 1 to {maximum}", maximum = PeerConfig::MAX_MACHINE_ID_BYTES)]
    InvalidMachineId(usize),
}
