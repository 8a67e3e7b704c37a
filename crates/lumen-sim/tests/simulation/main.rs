//! Tests that run in the deterministic simulator.

mod transport;
