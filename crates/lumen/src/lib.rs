//! Peer-to-peer store for signed field observations.
