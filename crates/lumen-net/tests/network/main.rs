//! Tests of the network layer, on an in-memory transport in virtual time and on iroh over loopback.

#[cfg(feature = "iroh")]
mod address_validation;
mod authentication;
mod codecs;
mod evolution;
mod exchanges;
mod executor;
mod framing;
#[cfg(feature = "iroh")]
mod iroh_transport;
mod memory_transport;
mod pool;
#[cfg(feature = "iroh")]
mod proxy;
mod rate_limits;
#[cfg(feature = "iroh")]
mod stalled_link;
mod support;
