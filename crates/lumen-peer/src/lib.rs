//! One peer: membership, routing, slice management, writes, reads, gossip and catch-up.
//!
//! The transport, file system, clock, executor and RNG seed are injected, so the simulator runs
//! this code unchanged. [`Peer`] is the entry point.

mod byte_budget;
mod config;
mod environment;
mod holder_selection;
mod identity;
mod ingest;
pub mod membership;
mod node;
mod peer;
mod ranges;
pub mod reads;
pub mod replication;
pub mod slice;
mod status;
mod store_maintenance;
pub mod writes;

pub use config::{NetworkChoice, PeerConfig};
pub use environment::{Clock, Environment};
pub use identity::Identity;
pub use peer::{Peer, PeerError};
pub use status::{PeerStatus, Problem, REQUIRED_MACHINE_COUNT};
