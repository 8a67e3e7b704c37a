//! Tests that run in the deterministic simulator.

mod checker;
mod membership;
mod transport;
