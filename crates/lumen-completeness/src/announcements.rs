//! The ranges in which other peers have replicas that they have yet to hand off.

use std::collections::BTreeMap;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use serde::{Deserialize, Serialize};

/// An announcement expires unless it is renewed within this time. Its sender has then departed.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_mins(3);
/// A further sender replaces the one that has been silent longest.
const MAX_SENDER_COUNT: usize = 256;

/// A peer's statement that it has replicas outside its slice that no holder may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    /// Random, and the same in all announcements of one process.
    pub process_id: u64,
    /// An announcement replaces those of its process with lower numbers.
    pub sequence_number: u64,
    /// Empty in a cancellation.
    pub range: AddressRange,
}

/// The latest announcement of each process, with the time of its arrival.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Announcements(BTreeMap<(PeerId, u64), (Announcement, Duration)>);

impl Announcements {
    pub fn insert(&mut self, now: Duration, sender_id: PeerId, announcement: Announcement) {
        let key = (sender_id, announcement.process_id);
        let is_newer =
            |(latest, _): &(Announcement, _)| announcement.sequence_number > latest.sequence_number;
        if self.0.get(&key).is_none_or(is_newer) {
            self.0.insert(key, (announcement, now));
        }
        if self.0.len() > MAX_SENDER_COUNT
            && let Some((&oldest_key, _)) = self.0.iter().min_by_key(|(_, (_, time))| *time)
        {
            self.0.remove(&oldest_key);
        }
    }

    /// Cancels `announcement`, unless a later one has replaced it.
    pub fn cancel(&mut self, sender_id: PeerId, announcement: Announcement) {
        if let Some((latest, _)) = self.0.get_mut(&(sender_id, announcement.process_id))
            && *latest == announcement
        {
            latest.range = AddressRange::EMPTY;
        }
    }

    /// The sender and the age of each announcement that applies at `now`.
    pub fn iter_current(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = (PeerId, Announcement, Duration)> {
        (self.0.iter())
            .map(move |((sender_id, _), (latest, time))| (*sender_id, *latest, now - *time))
            .filter(|(_, latest, age)| !latest.range.is_empty() && *age < ANNOUNCEMENT_LIFETIME)
    }
}
