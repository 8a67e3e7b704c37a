//! Tests of the network layer, on an in-memory transport in virtual time and on real sockets over loopback.

#[cfg(feature = "sockets")]
mod address_validation;
mod authentication;
mod backlogs;
mod codecs;
mod evolution;
mod exchanges;
mod executor;
mod framing;
mod handshake_loss;
mod memory_transport;
mod nat;
mod packet_network;
mod pool;
#[cfg(feature = "sockets")]
mod proxy;
mod rate_limits;
mod short_streams;
#[cfg(feature = "sockets")]
mod socket_transport;
#[cfg(feature = "sockets")]
mod stalled_link;
mod support;
#[cfg(feature = "sockets")]
mod tickets;
mod trust;
