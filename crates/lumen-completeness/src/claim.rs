//! What a store knows about the past of a range.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId, Timestamp};
use serde::{Deserialize, Serialize};

/// Two recorded times that differ by less do not order their events: a holder set is refreshed
/// every 5 minutes, two network times can differ by 8, and 2 are a margin.
pub const TIME_RESOLUTION: Duration = Duration::from_mins(15);
/// Up to this time after its holder set, a loss of holders is judged as if this peer had stayed online.
/// Membership compares the neighbors with its stored contacts for as long.
pub(crate) const MAX_SHORT_OUTAGE: Duration = Duration::from_mins(10);
/// A claim keeps only its latest gaps.
const MAX_GAP_COUNT: usize = 32;
/// Bounds the former holders that a claim names.
pub(crate) const MAX_DEPARTED_COUNT: usize = 64;
/// Bounds the holders of a claim that stays open for weeks.
const MAX_EXTENDED_HOLDER_COUNT: usize = 256;
/// Bounds the work that one remote peer can cause.
const MAX_REMOTE_HOLDER_COUNT: usize = 4096;

/// The [`Claim::stored_through`] of a store that has lost some records. It is no evidence for any
/// claim, but its other records still keep it from withdrawing.
const DAMAGED: Timestamp = Timestamp(Timestamp::MIN.0 + 1);

/// A peer that acknowledged writes in a range.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// The peer.
    pub peer_id: PeerId,
    /// Its machine.
    pub machine_id: Arc<str>,
    /// The addresses.
    pub range: AddressRange,
}

/// The holders that one complete peer knew at one time, itself included.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderSet {
    /// The network time; [`Timestamp::MAX`] in the claim of a peer that is complete now.
    pub recorded_at: Timestamp,
    /// One entry per peer and contiguous range.
    pub holders: Vec<Holder>,
}

impl HolderSet {
    pub(crate) fn iter_holders_at(&self, address: Address) -> impl Iterator<Item = &Holder> {
        (self.holders.iter()).filter(move |holder| holder.range.contains(address))
    }
}

/// A period in which no ancestor of a store was complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    /// When the last ancestor was known to be complete. [`Timestamp::MIN`] in the gap before a
    /// lineage began, which lasts until its founder has a neighbor.
    pub start: Timestamp,
    /// When the range became complete again.
    pub end: Timestamp,
}

impl Gap {
    fn intersect(self, other: Self) -> Self {
        Self {
            start: self.start.max(other.start),
            end: self.end.min(other.end),
        }
    }

    fn is_founding(self) -> bool {
        self.start == Timestamp::MIN
    }

    fn duration(self) -> Duration {
        self.end.saturating_duration_since(self.start)
    }
}

/// The times at which a store or one of its ancestors was complete: all up to `end`, except `gaps`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// [`Timestamp::MAX`] while the store is complete.
    pub end: Timestamp,
    /// In ascending order.
    pub gaps: Arc<[Gap]>,
}

impl Lineage {
    pub(crate) fn is_current(&self) -> bool {
        self.end == Timestamp::MAX
    }

    /// Whether this lineage continues `other`. It does not if `other` was complete in one of its
    /// gaps: the holders of `other` then went on unseen, and may have saved further records.
    pub(crate) fn descends_from(&self, other: &Self) -> bool {
        let other_gaps = other.list_gaps(Timestamp::MAX);
        let is_shared = |gap: &Gap| {
            let overlaps = other_gaps.iter().map(|it| it.intersect(*gap));
            let shared =
                (overlaps.map(Gap::duration)).fold(Duration::ZERO, Duration::saturating_add);
            // No clock is compared with another where there was no ancestor.
            let tolerance = if gap.is_founding() {
                Duration::ZERO
            } else {
                TIME_RESOLUTION
            };
            gap.duration().saturating_sub(shared) <= tolerance
        };
        other.end <= self.end && self.gaps.iter().take(MAX_GAP_COUNT).all(is_shared)
    }

    /// The gaps, and the time from `self.end` to `time`.
    fn list_gaps(&self, time: Timestamp) -> Vec<Gap> {
        let mut gaps = Vec::from_iter(self.gaps.iter().copied().take(MAX_GAP_COUNT));
        let adjacent = gaps.pop_if(|last| last.end >= self.end);
        gaps.push(Gap {
            start: adjacent.map_or(self.end, |last| last.start),
            end: adjacent.map_or(time, |last| last.end.max(time)),
        });
        gaps
    }
}

/// The gaps of a store that becomes complete at `time` and descends from all of `lineages`.
pub(crate) fn intersect_gaps(lineages: &[Lineage], time: Timestamp) -> Arc<[Gap]> {
    // A complete store's gaps have ended, also if the own clock is slower. A shorter founding gap would
    // make every other holder look like a founder's image.
    let sources = lineages.iter().filter(|it| it.is_current());
    let time = (sources.filter_map(|it| it.gaps.last())).fold(time, |time, gap| time.max(gap.end));
    // An operator's recovery without any store is no founding: it concerns one range, and other peers
    // may do the same at about the same time.
    let has_founding = (lineages.iter()).any(|it| it.gaps.iter().any(|gap| gap.is_founding()));
    let mut gaps = vec![Gap {
        start: Timestamp(Timestamp::MIN.0 + i64::from(!has_founding)),
        end: Timestamp::MAX,
    }];
    for lineage in lineages {
        let other_gaps = lineage.list_gaps(time);
        let intersect = |&gap: &Gap| other_gaps.iter().map(move |it| it.intersect(gap));
        gaps = gaps.iter().flat_map(intersect).collect();
        gaps.retain(|gap| gap.duration() > TIME_RESOLUTION);
        gaps.drain(..gaps.len().saturating_sub(MAX_GAP_COUNT));
    }
    gaps.into()
}

/// Where the saved records of a range are: apart from `gaps`, those saved until
/// `last_holders.recorded_at` are on `last_holders`. It survives restarts and withdrawal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// When this store was last complete; [`Timestamp::MIN`] if never, or once its replicas are deleted.
    /// In the claim of a complete peer it is [`Timestamp::MAX`], unless the store lags its holders.
    pub stored_through: Timestamp,
    /// In ascending order.
    pub gaps: Arc<[Gap]>,
    /// The newest known holder set, which may be another store's. The claim of a complete peer lists
    /// holders only while the store lags them.
    pub last_holders: Arc<HolderSet>,
    /// The holders that were seen to depart in the 10 minutes before `last_holders` was recorded.
    pub departed_ids: Arc<[PeerId]>,
}

/// The claim of a store that knows nothing about a range.
impl Default for Claim {
    fn default() -> Self {
        Self::without_holders(Timestamp::MIN, Arc::default())
    }
}

impl Claim {
    /// The claim of a store that was complete when it recorded `holder_set`.
    pub fn from_holder_set(holder_set: Arc<HolderSet>, gaps: Arc<[Gap]>) -> Self {
        Self {
            stored_through: holder_set.recorded_at,
            gaps,
            last_holders: holder_set,
            departed_ids: Arc::default(),
        }
    }

    pub(crate) fn without_holders(recorded_at: Timestamp, gaps: Arc<[Gap]>) -> Self {
        let holders = Vec::new();
        Self::from_holder_set(
            Arc::new(HolderSet {
                recorded_at,
                holders,
            }),
            gaps,
        )
    }

    /// What a store with `claims` knows about all other addresses: the founder held the whole ring, so
    /// they were complete when the founding gap ended. That exposes a founder's image from before then.
    pub(crate) fn from_founding<'a>(claims: impl Iterator<Item = &'a Self>) -> Self {
        let has_ended = |claim: &&Self| !claim.is_founding();
        let gaps = claims.filter(has_ended).filter_map(|it| it.gaps.first());
        let founding_gaps = gaps.filter(|gap| gap.is_founding());
        founding_gaps
            .min_by_key(|gap| gap.end)
            .map_or_else(Self::default, |&gap| Self {
                stored_through: Timestamp::MIN,
                ..Self::without_holders(Timestamp(gap.end.0.saturating_add(1)), Arc::from([gap]))
            })
    }

    /// Whether neither this store nor an ancestor has been complete with a neighbor.
    pub(crate) fn is_founding(&self) -> bool {
        self.gaps.first().map_or(*self == Self::default(), |gap| {
            gap.is_founding() && gap.end >= self.last_holders.recorded_at
        })
    }

    /// Adds `holder` to the last holders, unless it is one, they are unknown, or they are too many.
    pub(crate) fn add_holder(&mut self, holder: &Holder) {
        let holders = &self.last_holders.holders;
        let is_listed =
            |it: &Holder| it.peer_id == holder.peer_id && it.range.contains_range(holder.range);
        if (1..MAX_EXTENDED_HOLDER_COUNT).contains(&holders.len()) && !holders.iter().any(is_listed)
        {
            Arc::make_mut(&mut self.last_holders)
                .holders
                .push(holder.clone());
        }
    }

    pub(crate) fn mark_as_damaged(&mut self) {
        self.stored_through = self.stored_through.min(DAMAGED);
    }

    pub(crate) fn to_lineage(&self) -> Lineage {
        Lineage {
            end: self.last_holders.recorded_at,
            gaps: self.gaps.clone(),
        }
    }

    /// A copy that lists only the holders of `range`.
    pub(crate) fn restrict_holders(&self, range: AddressRange) -> Self {
        let mut holder_set = HolderSet::clone(&self.last_holders);
        (holder_set.holders).retain(|holder| holder.range.overlaps(range));
        Self {
            last_holders: Arc::new(holder_set),
            ..self.clone()
        }
    }
}

/// The longest prefix of a remote peer's `claims` that is within the limits.
pub(crate) fn truncate_claims(
    claims: Vec<(AddressRange, Claim)>,
) -> impl Iterator<Item = (AddressRange, Claim)> {
    let mut holder_count = 0;
    claims.into_iter().take_while(move |(_, claim)| {
        holder_count += claim.last_holders.holders.len().max(1);
        holder_count <= MAX_REMOTE_HOLDER_COUNT
            && claim.gaps.len() <= MAX_GAP_COUNT
            && claim.departed_ids.len() <= MAX_DEPARTED_COUNT
    })
}

#[test]
fn slow_clock_does_not_shorten_an_inherited_founding_gap() {
    let founding_gap = Gap {
        start: Timestamp::MIN,
        end: Timestamp(200_000_000),
    };
    let source = Claim::without_holders(Timestamp::MAX, Arc::from([founding_gap])).to_lineage();
    let lineages = [Claim::default().to_lineage(), source.clone()];
    let gaps = intersect_gaps(&lineages, Timestamp(0));
    let claim = Claim::without_holders(Timestamp(300_000_000), gaps);
    let other_range = Claim::from_founding([&claim].into_iter());
    assert!(source.descends_from(&other_range.to_lineage()));
}
