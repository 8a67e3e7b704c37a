//! The ranges in which other peers have replicas that they have yet to hand off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_core::{AddressRange, PeerId};
use serde::{Deserialize, Serialize};

use crate::absence::MAX_ANNOUNCER_COUNT;
use crate::{Referral, Verdict, Veto, WRITE_QUORUM};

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
    /// Whether the sender confirmed absence in `range` until it withdrew. Going offline then has the
    /// effect that it would have had before the withdrawal: one holder is lost.
    #[serde(default)]
    pub was_reconciled: bool,
}

/// The announcers that a [`Referral`] names.
#[derive(Default)]
pub(crate) struct AnnouncerIds {
    all: BTreeSet<PeerId>,
    omissible: BTreeSet<PeerId>,
}

/// The latest announcement of each process, with the time of its arrival.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Announcements {
    latest: BTreeMap<(PeerId, u64), (Announcement, Duration)>,
    /// Those that an earlier process or another holder received. Their senders do not know this
    /// recipient, and neither renew nor cancel them, so they last until [`Self::cancel`].
    inherited: BTreeMap<(PeerId, u64), Announcement>,
    /// When the last announcement that was dropped for lack of room expires.
    overflow_expires_at: Duration,
}

impl Announcements {
    pub fn insert(&mut self, now: Duration, sender_id: PeerId, announcement: Announcement) {
        let key = (sender_id, announcement.process_id);
        let is_replaced = |inherited: &Announcement| match announcement.range.is_empty() {
            true => announcement.sequence_number > inherited.sequence_number,
            false => announcement.range.contains_range(inherited.range),
        };
        if self.inherited.get(&key).is_some_and(is_replaced) {
            self.inherited.remove(&key);
        }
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

    /// Adds an announcement that did not come from its sender, unless a later one is known.
    pub fn inherit(&mut self, now: Duration, sender_id: PeerId, announcement: Announcement) {
        let key = (sender_id, announcement.process_id);
        let is_known = |known: &Announcement| known.sequence_number >= announcement.sequence_number;
        // A sender keeps informing the holders that have acknowledged a range.
        let is_received = self.latest.get(&key).is_some_and(|(latest, time)| {
            now - *time < ANNOUNCEMENT_LIFETIME
                && (latest.range.contains_range(announcement.range)
                    || (latest.range.is_empty() && is_known(latest)))
        });
        if is_received {
            return;
        }
        if let Some(known) = self.inherited.get_mut(&key) {
            // Each holder knows only the part in its own slice.
            *known = Announcement {
                range: join_ranges(known.range, announcement.range),
                was_reconciled: known.was_reconciled && announcement.was_reconciled,
                ..*known
            };
        } else if self.inherited.len() < MAX_SENDER_COUNT {
            self.inherited.insert(key, announcement);
        } else {
            self.overflow_expires_at = now + ANNOUNCEMENT_LIFETIME;
        }
    }

    /// The senders that a reader of `range` must ask, and the offline ones that count as lost holders
    /// instead. Those must form no write quorum with `lost_ids`, so that each record has a replica left.
    /// If they form one only with `lost_ids`, a recent round with them suffices too.
    pub fn partition_senders(
        &self,
        now: Duration,
        range: AddressRange,
        verdict: Verdict,
        is_offline: impl Fn(PeerId) -> bool,
        lost_ids: &BTreeSet<PeerId>,
    ) -> (AnnouncerIds, BTreeSet<PeerId>) {
        // An inherited announcement may have ended, so it only qualifies a confirmation.
        let is_confirmed = matches!(verdict, Verdict::Confirmed { .. });
        let announcements = (self.iter_current(now).map(|(id, it, _)| (id, it)))
            .chain(self.iter_inherited().filter(|_| is_confirmed));
        let (mut announcer_ids, mut offline_ids) = (AnnouncerIds::default(), BTreeSet::new());
        for (sender_id, announcement) in
            announcements.filter(|(_, announcement)| announcement.range.overlaps(range))
        {
            match announcement.was_reconciled && is_offline(sender_id) {
                true => offline_ids.insert(sender_id),
                false => announcer_ids.all.insert(sender_id),
            };
        }
        if offline_ids.union(lost_ids).count() >= WRITE_QUORUM {
            if offline_ids.len() < WRITE_QUORUM {
                announcer_ids.omissible = &offline_ids - &announcer_ids.all;
            }
            announcer_ids.all.append(&mut offline_ids);
        }
        (announcer_ids, offline_ids)
    }

    /// The verdict and referral of a holder that would conclude `verdict` without `announcer_ids`.
    pub fn apply_to_verdict(
        &self,
        now: Duration,
        announcer_ids: AnnouncerIds,
        verdict: Verdict,
    ) -> (Verdict, Option<Referral>) {
        let veto = Verdict::Vetoed(Veto::PendingHandoff);
        if now < self.overflow_expires_at || announcer_ids.all.len() > MAX_ANNOUNCER_COUNT {
            (veto, None)
        } else if announcer_ids.all.is_empty() {
            (verdict, None)
        } else {
            (
                veto,
                Some(Referral {
                    announcer_ids: announcer_ids.all,
                    omissible_ids: announcer_ids.omissible,
                    verdict,
                }),
            )
        }
    }

    /// Cancels `announcement`, unless a later one has replaced it.
    pub fn cancel(&mut self, sender_id: PeerId, announcement: Announcement) {
        let key = (sender_id, announcement.process_id);
        if self.inherited.get(&key) == Some(&announcement) {
            self.inherited.remove(&key);
        } else if let Some((latest, _)) = self.latest.get_mut(&key)
            && *latest == announcement
        {
            latest.range = AddressRange::EMPTY;
        }
    }

    pub fn iter_inherited(&self) -> impl Iterator<Item = (PeerId, Announcement)> {
        (self.inherited.iter()).map(|((sender_id, _), announcement)| (*sender_id, *announcement))
    }

    /// The sender and the age of each received announcement that applies at `now`.
    pub fn iter_current(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = (PeerId, Announcement, Duration)> {
        (self.latest.iter())
            .map(move |((sender_id, _), (latest, time))| (*sender_id, *latest, now - *time))
            .filter(|(_, latest, age)| !latest.range.is_empty() && *age < ANNOUNCEMENT_LIFETIME)
    }
}

/// The shortest range that contains `first` and `second`.
fn join_ranges(first: AddressRange, second: AddressRange) -> AddressRange {
    let gaps = first.complement().subtract(second);
    (gaps.max_by_key(|gap| gap.length())).map_or(AddressRange::FULL, AddressRange::complement)
}
