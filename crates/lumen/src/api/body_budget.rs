//! Bounds the memory of request and response bodies. A client that stalls loses its share to others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::MAX_BATCH_BODY_BYTES;
use super::error::ApiError;

/// A transfer is stalled if it has not moved [`MIN_PROGRESS_BYTES`] in this time.
const STALL_DURATION: Duration = Duration::from_secs(2);
const MIN_PROGRESS_BYTES: usize = 64 << 10;
/// A shorter response fits the connection's own buffer.
const MIN_CHARGED_RESPONSE_BYTES: u64 = 64 << 10;

tokio::task_local! {
    /// The connection whose request the current task serves.
    pub(super) static CONNECTION: Arc<ClientConnection>;
}

/// The progress of one HTTP connection.
pub(super) struct ClientConnection {
    /// The time of the latest progress, and the bytes transferred since.
    progress: Mutex<(Instant, usize)>,
    /// Cancelled to close the connection.
    pub eviction: CancellationToken,
}

impl ClientConnection {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            progress: Mutex::new((Instant::now(), 0)),
            eviction: CancellationToken::new(),
        })
    }

    pub fn record_transfer(&self, byte_count: usize) {
        let mut progress = self.progress.lock();
        progress.1 += byte_count;
        if progress.1 >= MIN_PROGRESS_BYTES {
            *progress = (Instant::now(), 0);
        }
    }
}

struct Share {
    byte_count: u64,
    /// `None` once the body no longer waits for its client.
    connection: Option<Arc<ClientConnection>>,
}

#[derive(Default)]
struct Shares {
    /// Oldest first.
    by_number: BTreeMap<u64, Share>,
    next_number: u64,
    byte_count: u64,
}

impl Shares {
    fn remove_share(&mut self, number: u64) {
        self.byte_count -= (self.by_number.remove(&number)).map_or(0, |share| share.byte_count);
    }

    /// Evicts stalled connections until `byte_count` further bytes fit `max_bytes`. Returns whether they do.
    fn free_capacity(&mut self, byte_count: u64, max_bytes: usize) -> bool {
        while self.byte_count > 0 && self.byte_count + byte_count > max_bytes as u64 {
            if self.evict_stalled_connection().is_none() {
                return false;
            }
        }
        true
    }

    /// Closes the stalled connection with the oldest share. `None` if there is none.
    fn evict_stalled_connection(&mut self) -> Option<()> {
        let (number, connection) = self.by_number.iter().find_map(|(number, share)| {
            let connection = share.connection.as_ref()?;
            (connection.progress.lock().0.elapsed() >= STALL_DURATION)
                .then_some((*number, connection))
        })?;
        connection.eviction.cancel();
        self.remove_share(number);
        Some(())
    }
}

/// At most `MAX_BYTES` of bodies.
#[derive(Default)]
pub(super) struct BodyBudget<const MAX_BYTES: usize>(Arc<Mutex<Shares>>);

impl<const MAX_BYTES: usize> BodyBudget<MAX_BYTES> {
    /// Reserves `byte_count` for the current connection, and evicts stalled ones if needed. If that
    /// is not enough, it fails unless `may_exceed_budget`.
    pub fn reserve_bytes(
        &self,
        byte_count: u64,
        may_exceed_budget: bool,
    ) -> Result<BodyReservation, ApiError> {
        let mut shares = self.0.lock();
        if !shares.free_capacity(byte_count, MAX_BYTES) && !may_exceed_budget {
            return Err(ApiError::Overloaded);
        }
        let connection = CONNECTION.get();
        *connection.progress.lock() = (Instant::now(), 0);
        let (number, connection) = (shares.next_number, Some(connection));
        shares.next_number += 1;
        shares.byte_count += byte_count;
        shares.by_number.insert(
            number,
            Share {
                byte_count,
                connection,
            },
        );
        Ok(BodyReservation {
            shares: self.0.clone(),
            number,
        })
    }

    /// Adds `byte_count` to `reservation`, and evicts stalled connections if needed.
    pub fn extend_reservation(
        &self,
        reservation: &BodyReservation,
        byte_count: u64,
    ) -> Result<(), ApiError> {
        let mut shares = self.0.lock();
        if !shares.free_capacity(byte_count, MAX_BYTES) {
            return Err(ApiError::Overloaded);
        }
        let share = shares.by_number.get_mut(&reservation.number);
        share.ok_or(ApiError::Overloaded)?.byte_count += byte_count;
        shares.byte_count += byte_count;
        Ok(())
    }

    /// Charges the body of `response` until its last byte is written. A streamed body is exempt.
    pub async fn charge_response(
        &self,
        response: Response,
        may_exceed_budget: bool,
    ) -> Result<Response, ApiError> {
        let Some(byte_count @ MIN_CHARGED_RESPONSE_BYTES..) = response.size_hint().exact() else {
            return Ok(response);
        };
        let reservation = self.reserve_bytes(byte_count, may_exceed_budget)?;
        let (parts, body) = response.into_parts();
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        let bytes = bytes.map_err(|error| ApiError::Unavailable(error.to_string()))?;
        let body = Body::from(Bytes::from_owner(ChargedBytes {
            bytes,
            _reservation: reservation,
        }));
        Ok(Response::from_parts(parts, body))
    }
}

#[derive(Default)]
pub(super) struct BodyBudgets {
    pub requests: BodyBudget<{ 4 * MAX_BATCH_BODY_BYTES }>,
    pub responses: BodyBudget<{ 4 * MAX_BATCH_BODY_BYTES }>,
}

/// Counts against its budget until it is dropped.
pub(super) struct BodyReservation {
    shares: Arc<Mutex<Shares>>,
    number: u64,
}

impl BodyReservation {
    /// Protects the connection from eviction: it now waits for the peer, and not the reverse.
    pub fn finish_transfer(&self) {
        if let Some(share) = self.shares.lock().by_number.get_mut(&self.number) {
            share.connection = None;
        }
    }
}

impl Drop for BodyReservation {
    fn drop(&mut self) {
        self.shares.lock().remove_share(self.number);
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _reservation: BodyReservation,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
