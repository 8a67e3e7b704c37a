//! One peer: membership, routing, slice management, writes, reads, gossip and catch-up.
//!
//! The transport, file system, clock, executor and RNG seed are injected, so the simulator runs
//! this code unchanged. [`Peer`] is the entry point.

mod arrivals;
mod byte_budget;
mod config;
mod disk_monitor;
mod error;
mod holder_selection;
mod identity;
mod ingest;
mod neighborhood_changes;
mod network_binding;
mod peer;
mod placement;
mod reachability;
pub mod reads;
mod reconfiguration;
pub mod repair;
pub mod replication;
pub mod ring_recovery;
mod ring_walk;
mod server;
mod services;
mod slice;
mod status;
mod store_maintenance;
mod timeouts;
pub mod voting;
pub mod writes;

pub use config::{NetworkChoice, PeerConfig};
pub use disk_monitor::MAX_DISK_WRITE_COUNT;
pub use error::PeerError;
pub use identity::Identity;
pub use lumen_core::Problem;
pub use lumen_membership::{self as membership, Clock, Environment};
pub use peer::Peer;
pub use placement::REQUIRED_MACHINE_COUNT;
pub use reachability::{ReachabilityState, ReachabilityStatus};
pub use status::PeerStatus;
