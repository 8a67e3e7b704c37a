//! The ranges in which other peers have replicas that they have yet to hand off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use serde::{Deserialize, Serialize};

use crate::absence::MAX_ANNOUNCER_COUNT;
use crate::{Referral, Verdict, Veto};

/// An announcement expires unless it is renewed within this time. Its sender has then departed.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_mins(3);
/// A further sender replaces a cancellation, or else the sender that has been silent longest.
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
pub(crate) struct Announcements {
    latest: BTreeMap<(PeerId, u64), (Announcement, Duration)>,
    /// When the last announcement that was dropped for lack of room expires.
    overflow_expires_at: Duration,
}

impl Announcements {
    pub fn insert(&mut self, now: Duration, sender_id: PeerId, announcement: Announcement) {
        let key = (sender_id, announcement.process_id);
        let is_newer =
            |(latest, _): &(Announcement, _)| announcement.sequence_number > latest.sequence_number;
        if self.latest.get(&key).is_none_or(is_newer) {
            self.latest.insert(key, (announcement, now));
        }
        if self.latest.len() > MAX_SENDER_COUNT
            && let Some((&key, &(dropped, time))) = (self.latest.iter())
                .min_by_key(|(_, (latest, time))| (!latest.range.is_empty(), *time))
        {
            self.latest.remove(&key);
            if !dropped.range.is_empty() {
                self.overflow_expires_at =
                    self.overflow_expires_at.max(time + ANNOUNCEMENT_LIFETIME);
            }
        }
    }

    /// The verdict and referral for `range` of a holder that would conclude `verdict` without announcements.
    pub fn apply_to_verdict(
        &self,
        now: Duration,
        range: AddressRange,
        verdict: Verdict,
    ) -> (Verdict, Option<Referral>) {
        let announcer_ids: BTreeSet<PeerId> = (self.iter_current(now))
            .filter(|(_, announcement, _)| announcement.range.overlaps(range))
            .map(|(sender_id, ..)| sender_id)
            .collect();
        let veto = Verdict::Vetoed(Veto::PendingHandoff);
        if now < self.overflow_expires_at || announcer_ids.len() > MAX_ANNOUNCER_COUNT {
            (veto, None)
        } else if announcer_ids.is_empty() {
            (verdict, None)
        } else {
            (
                veto,
                Some(Referral {
                    announcer_ids,
                    verdict,
                }),
            )
        }
    }

    /// Cancels `announcement`, unless a later one has replaced it.
    pub fn cancel(&mut self, sender_id: PeerId, announcement: Announcement) {
        if let Some((latest, _)) = self.latest.get_mut(&(sender_id, announcement.process_id))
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
        (self.latest.iter())
            .map(move |((sender_id, _), (latest, time))| (*sender_id, *latest, now - *time))
            .filter(|(_, latest, age)| !latest.range.is_empty() && *age < ANNOUNCEMENT_LIFETIME)
    }
}
