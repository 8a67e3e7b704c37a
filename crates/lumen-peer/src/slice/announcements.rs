//! The ranges in which other peers have announced replicas that they have yet to hand off. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use tokio::time::Instant;

/// An announcement expires unless it is renewed within this time.
pub(super) const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(180);
/// A further sender replaces the one that has been silent longest.
const MAX_SENDER_COUNT: usize = 256;

struct Announcement {
    range: AddressRange,
    received_at: Instant,
}

impl Announcement {
    fn applies_at(&self, now: Instant) -> bool {
        !self.range.is_empty() && now - self.received_at < ANNOUNCEMENT_LIFETIME
    }
}

/// The latest announcement of each sender.
#[derive(Default)]
pub(super) struct Announcements(BTreeMap<PeerId, Announcement>);

impl Announcements {
    /// Replaces the range of `sender_id`. An empty `range` cancels its announcement.
    pub fn set_range(&mut self, sender_id: PeerId, range: AddressRange, now: Instant) {
        self.0.remove(&sender_id);
        if self.0.len() == MAX_SENDER_COUNT
            && let Some((&oldest_id, _)) = self.0.iter().min_by_key(|(_, other)| other.received_at)
        {
            self.0.remove(&oldest_id);
        }
        self.0.insert(
            sender_id,
            Announcement {
                range,
                received_at: now,
            },
        );
    }

    /// Whether an announcement that applies at `now` overlaps `range`.
    pub fn overlaps_range(&self, range: AddressRange, now: Instant) -> bool {
        (self.0.values())
            .any(|announcement| announcement.range.overlaps(range) && announcement.applies_at(now))
    }

    /// The sender, range and arrival time of each announcement that applies at `now`.
    pub fn list_applying(&self, now: Instant) -> Vec<(PeerId, AddressRange, Instant)> {
        (self.0.iter())
            .filter(|(_, announcement)| announcement.applies_at(now))
            .map(|(sender_id, announcement)| {
                (*sender_id, announcement.range, announcement.received_at)
            })
            .collect()
    }

    /// Cancels the announcement of `sender_id`, unless another has arrived since `received_at`.
    pub fn cancel_unchanged(&mut self, sender_id: PeerId, received_at: Instant, now: Instant) {
        if (self.0.get(&sender_id)).is_some_and(|latest| latest.received_at == received_at) {
            self.set_range(sender_id, AddressRange::EMPTY, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER_ID: PeerId = PeerId([1; 32]);

    #[test]
    fn announcement_applies_to_its_range_until_it_expires_or_is_canceled() {
        let (mut announcements, now) = (Announcements::default(), Instant::now());
        let range = AddressRange::new(10, 5);
        announcements.set_range(SENDER_ID, range, now);
        assert!(announcements.overlaps_range(range, now));
        assert!(!announcements.overlaps_range(range.complement(), now));
        assert!(!announcements.overlaps_range(range, now + ANNOUNCEMENT_LIFETIME));
        announcements.cancel_unchanged(SENDER_ID, now - Duration::from_secs(1), now);
        assert!(announcements.overlaps_range(range, now));
        announcements.set_range(SENDER_ID, AddressRange::EMPTY, now);
        assert!(!announcements.overlaps_range(AddressRange::FULL, now));
    }

    #[test]
    fn announcement_applies_for_as_long_as_it_is_renewed() {
        let (mut announcements, start) = (Announcements::default(), Instant::now());
        let applied_minutes = (0..2 * 24 * 60).filter(|minute| {
            let now = start + Duration::from_secs(60 * minute);
            announcements.set_range(SENDER_ID, AddressRange::FULL, now);
            announcements.overlaps_range(AddressRange::FULL, now)
        });
        assert_eq!(applied_minutes.count(), 2 * 24 * 60);
    }
}
