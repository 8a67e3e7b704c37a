//! Why a peer cannot start.

use lumen_store::StoreError;

use crate::{NetworkChoice, PeerConfig};

const OTHER_NETWORK_REMEDY: &str = "To take part in another network, run a new peer with another --data-dir. \
    `lumen key export` and `lumen key import` move the author key there";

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
    #[error(
        "the ticket is for a different network than the data directory or another ticket. {OTHER_NETWORK_REMEDY}"
    )]
    DifferentNetwork,
    /// The requested network is not the one whose records the data directory has.
    #[error(
        "the data directory has the records of a different network, so pass --join with a ticket of \
        that one. {OTHER_NETWORK_REMEDY}"
    )]
    ForeignRecords,
    /// The data directory has records, but has lost both files that name their network.
    #[error(
        "the data directory has records, but no network.state that names their network. Restore that file \
        from a backup, or copy it from another peer of the same network. {OTHER_NETWORK_REMEDY}"
    )]
    RecordsOfUnknownNetwork,
    /// The replication parameter is below the minimum.
    #[error("replication is {0}, but the minimum is {minimum}", minimum = NetworkChoice::MIN_REPLICATION)]
    ReplicationTooLow(u8),
    /// The machine ID has this many bytes, which is out of range.
    #[error("the machine ID has {0} bytes, but must have 1 to {maximum}", maximum = PeerConfig::MAX_MACHINE_ID_BYTES)]
    InvalidMachineId(usize),
}
