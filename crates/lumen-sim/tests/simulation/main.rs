//! Tests that run in the deterministic simulator.

mod catch_up;
mod checker;
mod gossip;
mod membership;
mod sync_stream;
mod mock_holders;
mod reads;
mod transport;
mod writes;
