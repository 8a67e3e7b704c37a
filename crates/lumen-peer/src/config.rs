//! The settings of a peer.

use std::sync::Arc;

use lumen_net::{NetworkOptions, Ticket};
use lumen_store::StoreOptions;

/// Which network a peer takes part in.
#[derive(Clone, Debug)]
pub enum NetworkChoice {
    /// The network recorded in the data directory.
    Stored,
    /// A new network, unless the data directory already records one. A peer that reaches no other
    /// member of the recorded network forms a ring with the peers that have not joined yet.
    New {
        /// The number of machines that cover each address; at least 5.
        replication: u8,
    },
    /// The network of these tickets, whose contacts are added to the stored ones.
    Join(Vec<Ticket>),
}

impl NetworkChoice {
    /// The default number of machines that cover each address.
    pub const DEFAULT_REPLICATION: u8 = 12;
    /// The lowest replication parameter: a handoff needs 4 other machines.
    pub const MIN_REPLICATION: u8 = 5;
}

/// The settings of a peer.
#[derive(Clone, Debug)]
pub struct PeerConfig {
    /// The network to take part in.
    pub network: NetworkChoice,
    /// Peers with equal machine IDs count as one replica. 1 to 64 bytes.
    pub machine_id: Arc<str>,
    /// The disk quota and log file size.
    pub store: StoreOptions,
    /// Rate limits.
    pub limits: NetworkOptions,
    /// Whether network traffic is paused from the start.
    pub is_paused: bool,
    /// Whether a write is pushed to holders beyond those that must acknowledge it. Tests disable
    /// this to show that sync alone converges.
    pub is_push_enabled: bool,
}

impl PeerConfig {
    /// The longest machine ID.
    pub const MAX_MACHINE_ID_BYTES: usize = crate::membership::MAX_MACHINE_ID_BYTES;

    /// The default settings.
    pub fn new(network: NetworkChoice, machine_id: &str) -> Self {
        Self {
            network,
            machine_id: machine_id.into(),
            store: StoreOptions::default(),
            limits: NetworkOptions::default(),
            is_paused: false,
            is_push_enabled: true,
        }
    }
}
