//! Keeps measurements and registrations away from the first peer that a process contacts.
//!
//! That is normally a ticket's contact, which may serve hundreds of joins per second. Its referral
//! soon names other peers.

use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

use super::{RESPONSE_TIMEOUT, Route, Router};

/// The exemption outlasts the first answer by this many times its delay, which grows with the
/// contact's load, and by at least [`RESPONSE_TIMEOUT`].
const EXEMPTION_FACTOR: u32 = 8;
const MAX_EXEMPTION: Duration = Duration::from_secs(10);
/// How long offered candidates wait for the first request, which may be to one of them.
pub(super) const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default)]
pub(super) enum FirstContact {
    /// No request was sent, and no sealed packet has arrived.
    #[default]
    Unknown,
    Exempt {
        peer_id: PeerId,
        requested_at: Instant,
        /// Set by the first answer of any peer.
        end: Option<Instant>,
    },
    Ended,
}

impl FirstContact {
    pub fn is_exempt(self, other_id: PeerId) -> bool {
        matches!(self, Self::Exempt { peer_id, .. } if peer_id == other_id)
    }

    pub fn record_request(&mut self, now: Instant, peer_id: PeerId) {
        if matches!(self, Self::Unknown) {
            *self = Self::Exempt {
                peer_id,
                requested_at: now,
                end: None,
            };
        }
    }

    pub fn record_arrival(&mut self, now: Instant) {
        match self {
            Self::Unknown => *self = Self::Ended,
            Self::Exempt {
                requested_at, end, ..
            } => {
                let duration = EXEMPTION_FACTOR * (now - *requested_at);
                end.get_or_insert(now + duration.clamp(RESPONSE_TIMEOUT, MAX_EXEMPTION));
            }
            Self::Ended => {}
        }
    }

    pub fn get_next_timeout(self) -> Option<Instant> {
        match self {
            Self::Exempt { end, .. } => end,
            _ => None,
        }
    }
}

impl Router {
    /// Ends the exemption, and asks the first contact for the own address if no other peer has told it.
    pub(super) fn end_exemption(&mut self, now: Instant) {
        let previous = std::mem::replace(&mut self.first_contact, FirstContact::Ended);
        self.introducers.schedule_maintenance(now);
        if let FirstContact::Exempt { peer_id, .. } = previous
            && self.measurement.get_observed_address().is_none()
            && let Some(Route::Direct(link)) = self.get_route(now, peer_id)
            && link.is_udp()
        {
            self.send_direct_ping(now, peer_id, link);
        }
    }
}
