//! The error type of network operations.

use std::convert::Infallible;

use postcard::{DeserializerError, SerializerError, UnexpectedEnd};
use tokio::time::error::Elapsed;

/// Why a network operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetError {
    /// The dial failed.
    #[error("the peer is unreachable: {0}")]
    Unreachable(String),
    /// The stream ended, or its connection is closed.
    #[error("the stream or connection is closed")]
    Closed,
    /// The remote side did not respond in time.
    #[error("the operation timed out")]
    Timeout,
    /// A message is malformed or exceeds its limit.
    #[error("protocol violation: {0}")]
    Protocol(String),
    /// One side does not know the service or the message, because it runs an earlier release.
    #[error("the request is not supported by both releases")]
    Unsupported,
    /// The local network is paused.
    #[error("network traffic is paused")]
    Paused,
    /// A bound on the named resource is reached. The remote side has not failed.
    #[error("the limit on {0} is reached")]
    Overloaded(&'static str),
    /// The local endpoint or relay cannot start.
    #[error("{0}")]
    Setup(String),
}

impl From<Elapsed> for NetError {
    fn from(_: Elapsed) -> Self {
        Self::Timeout
    }
}

impl From<DeserializerError<UnexpectedEnd, Infallible>> for NetError {
    fn from(error: DeserializerError<UnexpectedEnd, Infallible>) -> Self {
        Self::Protocol(format!("malformed message: {error}"))
    }
}

impl From<SerializerError<Infallible, Infallible>> for NetError {
    fn from(error: SerializerError<Infallible, Infallible>) -> Self {
        Self::Protocol(format!("cannot serialize the message: {error}"))
    }
}
