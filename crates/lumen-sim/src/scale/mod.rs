//! Membership, routing and slices without stores, for networks too large to simulate whole.

mod peer;
mod ring;

pub use peer::{MembershipPeer, PeerSetup};
pub use ring::{MembershipRing, TrueRing, wait_until_exact};
