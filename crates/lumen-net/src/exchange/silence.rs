//! Limits the retransmissions to a peer that has stopped answering, for all requests together. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::PeerId;
use tokio::time::Instant;

/// A peer is silent once it has left this many transmissions unanswered, for [`SILENT_INTERVAL`] at least.
const MIN_UNANSWERED_COUNT: u32 = 4;
/// The shortest time between any transmission to a silent peer and a retransmission.
const SILENT_INTERVAL: Duration = Duration::from_secs(2);
const SILENCE_LIFETIME: Duration = Duration::from_secs(30);

struct Silence {
    started_at: Instant,
    sent_at: Instant,
    transmission_count: u32,
}

/// The peers from which no datagram has arrived since a request.
#[derive(Default)]
pub(super) struct Silences(BTreeMap<PeerId, Silence>);

impl Silences {
    /// Returns the attempt whose routes transmission `attempt` of a request takes, or `None` to omit it.
    /// The transmissions to a silent peer take its routes in turn. `loss_factor` multiplies
    /// [`MIN_UNANSWERED_COUNT`].
    pub fn admit_transmission(
        &mut self,
        peer_id: PeerId,
        attempt: u32,
        loss_factor: u32,
    ) -> Option<u32> {
        let now = Instant::now();
        let silence = self.0.entry(peer_id).or_insert(Silence {
            started_at: now,
            sent_at: now,
            transmission_count: 0,
        });
        let count = silence.transmission_count;
        let is_silent = count >= MIN_UNANSWERED_COUNT * loss_factor
            && now - silence.started_at >= SILENT_INTERVAL;
        if is_silent && attempt > 0 && now - silence.sent_at < SILENT_INTERVAL {
            return None;
        }
        (silence.sent_at, silence.transmission_count) = (now, count + 1);
        Some(if is_silent { count } else { attempt })
    }

    pub fn record_arrival(&mut self, peer_id: &PeerId) {
        self.0.remove(peer_id);
    }

    pub fn expire_silences(&mut self) {
        (self.0).retain(|_, silence| silence.sent_at.elapsed() < SILENCE_LIFETIME);
    }
}

#[tokio::test(start_paused = true)]
async fn requests_to_a_silent_peer_share_one_retransmission_per_interval() {
    let (mut silences, peer_id) = (Silences::default(), PeerId([1; 32]));
    for attempt in 0..MIN_UNANSWERED_COUNT + 1 {
        assert_eq!(
            silences.admit_transmission(peer_id, attempt, 1),
            Some(attempt)
        );
    }
    tokio::time::advance(SILENT_INTERVAL).await;
    let attempts = [1, 1, 0].map(|attempt| silences.admit_transmission(peer_id, attempt, 1));
    assert_eq!(attempts, [Some(5), None, Some(6)]);
    silences.record_arrival(&peer_id);
    assert_eq!(silences.admit_transmission(peer_id, 1, 1), Some(1));
}
