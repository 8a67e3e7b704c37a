//! Tests of the network layer, on an in-memory transport in virtual time and on iroh over loopback.

#[cfg(feature = "iroh")]
mod iroh_transport;
mod support;
