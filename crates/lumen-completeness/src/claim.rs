//! What a store knows about the past of a range.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, AddressRange, PeerId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::PartialHistory;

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
/// Bounds [`Claim::open_claims`].
const MAX_OPEN_CLAIM_COUNT: usize = 4;
/// Bounds [`Claim::lost_holders`]. Two machines already keep a catch-up from omitting any other.
pub(crate) const MAX_LOST_HOLDER_COUNT: usize = 16;
/// Bounds [`Claim::reconciled_holders`].
pub(crate) const MAX_RECONCILED_HOLDER_COUNT: usize = 16;
/// Bounds [`Claim::separated_holders`].
pub(crate) const MAX_SEPARATED_HOLDER_COUNT: usize = 64;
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
    /// The time of the claim clock; [`Timestamp::MAX`] in the claim of a peer that is complete now.
    pub recorded_at: Timestamp,
    /// One entry per peer and contiguous range.
    pub holders: Vec<Holder>,
    /// The network time at `recorded_at`. It may be wrong, and orders nothing. `None` in a set from
    /// a release without the claim clock, whose `recorded_at` is that time.
    #[serde(default)]
    pub network_time: Option<Timestamp>,
    /// The outage that the peer has just skipped. Other holders may have estimated a shorter one,
    /// so this set is not known to be later than one from within it.
    #[serde(default)]
    pub estimated_outage: Option<Gap>,
}

impl HolderSet {
    /// A set that is dated by network time alone.
    pub fn new(recorded_at: Timestamp, holders: Vec<Holder>) -> Self {
        Self {
            recorded_at,
            holders,
            network_time: None,
            estimated_outage: None,
        }
    }

    /// Adds `holder` to `set`, unless it is listed, or the holders are unknown or too many.
    pub(crate) fn add_holder(set: &mut Arc<Self>, holder: &Holder) {
        let is_listed =
            |it: &Holder| it.peer_id == holder.peer_id && it.range.contains_range(holder.range);
        if (1..MAX_EXTENDED_HOLDER_COUNT).contains(&set.holders.len())
            && !set.holders.iter().any(is_listed)
        {
            Arc::make_mut(set).holders.push(holder.clone());
        }
    }

    pub(crate) fn get_network_time(&self) -> Timestamp {
        self.network_time.unwrap_or(self.recorded_at)
    }

    /// Whether this set is known to have been recorded after `other`.
    pub(crate) fn is_later_than(&self, other: &Self, network_time: Timestamp) -> bool {
        let time = other.recorded_at;
        // The claim clock can differ from network time by any amount.
        let share_claim_clock = self.network_time.is_some() && other.network_time.is_some();
        let is_from_future = self.network_time.is_none()
            && network_time < self.recorded_at
            && self.recorded_at < Timestamp::MAX;
        let contains_time = |outage: Gap| outage.start < time && time < outage.end;
        time < self.recorded_at
            && (share_claim_clock || other.get_network_time() < self.get_network_time())
            && !is_from_future
            && !self.estimated_outage.is_some_and(contains_time)
    }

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

    pub(crate) fn duration(self) -> Duration {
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
    /// The open lineage that stands for missing `partial` holders, which have none of their own.
    pub(crate) fn for_partial_holders() -> Self {
        Self {
            end: Timestamp::MAX,
            gaps: Arc::default(),
        }
    }

    pub(crate) fn is_current(&self) -> bool {
        self.end == Timestamp::MAX
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        self.gaps.len() <= MAX_GAP_COUNT
    }

    /// Whether this lineage continues `other`. It does not if `other` was complete in one of its
    /// gaps: the holders of `other` then went on unseen, and may have saved further records.
    pub(crate) fn descends_from(&self, other: &Self) -> bool {
        let other_gaps = other.list_gaps(Timestamp::MAX);
        let is_shared = |gap: &Gap| {
            let overlaps = other_gaps.iter().map(|it| it.intersect(*gap));
            let shared =
                (overlaps.map(Gap::duration)).fold(Duration::ZERO, Duration::saturating_add);
            // A lineage that began during the gap has another founding, however short it was.
            let contains_founding =
                |it: &Gap| it.is_founding() && (gap.start..gap.end).contains(&it.end);
            let tolerance = if gap.is_founding() || other_gaps.iter().any(contains_founding) {
                Duration::ZERO
            } else {
                TIME_RESOLUTION
            };
            gap.duration().saturating_sub(shared) <= tolerance
        };
        find_latest_time(other.end, &other.gaps) <= find_latest_time(self.end, &self.gaps)
            && self.gaps.iter().take(MAX_GAP_COUNT).all(is_shared)
    }

    /// The gaps, and the time from `self.end` to `time`.
    fn list_gaps(&self, time: Timestamp) -> Vec<Gap> {
        let mut gaps = Vec::from_iter(self.gaps.iter().copied().take(MAX_GAP_COUNT));
        let end = find_latest_time(self.end, &self.gaps);
        let adjacent = gaps.pop_if(|last| last.end >= end);
        gaps.push(Gap {
            start: adjacent.map_or(end, |last| last.start),
            end: adjacent.map_or(time, |last| last.end.max(time)),
        });
        gaps
    }
}

/// In a release without the claim clock, a founder's fast clock can end the founding gap after
/// `recorded_at`. The store was nevertheless complete after the founding.
fn find_latest_time(recorded_at: Timestamp, gaps: &[Gap]) -> Timestamp {
    let founding_gap = (gaps.first()).filter(|gap| gap.is_founding() && gap.end > recorded_at);
    founding_gap.map_or(recorded_at, |gap| Timestamp(gap.end.0.saturating_add(1)))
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
        if gaps.len() > MAX_GAP_COUNT {
            // The first gap identifies the founding.
            gaps.drain(1..=gaps.len() - MAX_GAP_COUNT);
        }
    }
    gaps.into()
}

/// Another store's claim, which no known store continues.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenClaim {
    gaps: Arc<[Gap]>,
    last_holders: Arc<HolderSet>,
}

impl OpenClaim {
    /// The form in which a store keeps `claims`, which are sorted newest first. Those beyond the limit
    /// become one claim with the holders of all, and with the gaps that all have.
    pub(crate) fn from_claims(claims: &[&Claim]) -> Arc<[Self]> {
        let (listed, excess) = claims.split_at(claims.len().min(MAX_OPEN_CLAIM_COUNT));
        let merged = excess.first().map(|newest| {
            let end = newest.last_holders.recorded_at;
            let lineages = Vec::from_iter(excess.iter().map(|it| it.to_lineage()));
            let mut merged = Claim {
                gaps: intersect_gaps(&lineages, end),
                ..Claim::clone(newest)
            };
            let holders = excess.iter().flat_map(|it| &it.last_holders.holders);
            holders.for_each(|holder| merged.add_holder(holder));
            merged
        });
        let claims = listed.iter().copied().chain(&merged).map(|claim| Self {
            gaps: claim.gaps.clone(),
            last_holders: claim.last_holders.clone(),
        });
        claims.collect()
    }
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
    /// Whether a handoff deleted the replicas, so that none of them was lost.
    #[serde(default)]
    pub is_handed_off: bool,
    /// The other claims that the range waits for.
    #[serde(default)]
    pub open_claims: Arc<[OpenClaim]>,
    /// In the claim of a complete peer, the holders that it has lost without a handoff in the last 10 minutes,
    /// each with the time of its loss.
    #[serde(default)]
    pub lost_holders: Arc<[(Holder, Timestamp)]>,
    /// Where the records are that were saved within `gaps`, or after `last_holders`.
    #[serde(default)]
    pub partial_history: PartialHistory,
    /// Since when the store's holder sets have had too few machines to save a record. No entry of
    /// `departed_ids` expires meanwhile.
    #[serde(default)]
    pub quorum_lost_at: Option<Timestamp>,
    /// In a round, the network time of an incomplete sender.
    #[serde(default)]
    pub sent_at: Option<Timestamp>,
    /// In the claim of a complete peer that suspects a partition, or awaits a round with the first
    /// holders that have returned from one, the holders beyond it.
    #[serde(default)]
    pub separated_holders: Arc<[Holder]>,
    /// With `lost_holders`, the holders that the peer has had a round with since
    /// those losses, each with the time up to which it has their records.
    #[serde(default)]
    pub reconciled_holders: Arc<[(PeerId, Timestamp)]>,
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
            is_handed_off: false,
            open_claims: Arc::default(),
            lost_holders: Arc::default(),
            partial_history: PartialHistory::default(),
            quorum_lost_at: None,
            sent_at: None,
            separated_holders: Arc::default(),
            reconciled_holders: Arc::default(),
        }
    }

    /// Dates the claim by network time, for a peer without the claim clock. Such a peer compares
    /// `recorded_at` with network times. A founder's `recorded_at` must equal the end of its gap.
    pub fn convert_to_network_time(&mut self) {
        let recorded_at = self.last_holders.recorded_at;
        let network_time = self.last_holders.get_network_time();
        if network_time == recorded_at || self.is_founding() {
            return;
        }
        if self.stored_through > DAMAGED {
            let store_age = recorded_at.saturating_duration_since(self.stored_through);
            self.stored_through = network_time.saturating_sub(store_age);
        }
        self.last_holders = HolderSet::new(network_time, self.last_holders.holders.clone()).into();
    }

    pub(crate) fn without_holders(recorded_at: Timestamp, gaps: Arc<[Gap]>) -> Self {
        Self::from_holder_set(Arc::new(HolderSet::new(recorded_at, Vec::new())), gaps)
    }

    /// What a store with `claims` knows about all other addresses: the founder held the whole ring, so
    /// they were complete when the founding gap ended. That exposes a founder's image from before then.
    pub(crate) fn from_founding<'a>(claims: impl Iterator<Item = &'a Self>) -> Self {
        let has_ended = |claim: &&Self| !claim.is_founding();
        let founding_gaps = claims.filter(has_ended).filter_map(Self::find_founding_gap);
        founding_gaps
            .min_by_key(|gap| gap.end)
            .map_or_else(Self::default, |gap| Self {
                stored_through: Timestamp::MIN,
                ..Self::without_holders(Timestamp(gap.end.0.saturating_add(1)), Arc::from([gap]))
            })
    }

    /// The gap is empty in a network that release 0.1.0 founded, which recorded none. `None` after a
    /// recovery without a store, and if release 0.2.0 may have dropped it from a full list.
    fn find_founding_gap(&self) -> Option<Gap> {
        let first_gap = self.gaps.first().copied();
        match first_gap.filter(|gap| gap.start.0 <= Timestamp::MIN.0 + 1) {
            Some(gap) => gap.is_founding().then_some(gap),
            None => (self.gaps.len() < MAX_GAP_COUNT).then_some(Gap {
                start: Timestamp::MIN,
                end: Timestamp::MIN,
            }),
        }
    }

    /// Whether release 0.1.0 would have left this claim at a founder without a neighbor.
    pub(crate) fn may_be_unmarked_founding(&self, own_id: PeerId) -> bool {
        self.last_holders.network_time.is_none()
            && (self.find_founding_gap()).is_some_and(|gap| gap.end == Timestamp::MIN)
            && matches!(&self.last_holders.holders[..], [holder] if holder.peer_id == own_id)
    }

    /// Whether neither this store nor an ancestor has been complete with a neighbor.
    pub(crate) fn is_founding(&self) -> bool {
        let is_unknown = self.last_holders.recorded_at == Timestamp::MIN;
        self.gaps.first().map_or(is_unknown, |gap| {
            gap.is_founding() && gap.end == self.last_holders.recorded_at
        })
    }

    /// Whether this store was last complete before the founder had a neighbor.
    pub(crate) fn is_from_founding_gap(&self) -> bool {
        self.stored_through > DAMAGED
            && (self.gaps.first())
                .is_some_and(|it| it.is_founding() && self.stored_through <= it.end)
    }

    pub(crate) fn add_holder(&mut self, holder: &Holder) {
        HolderSet::add_holder(&mut self.last_holders, holder);
    }

    /// Every holder that the claim names.
    pub(crate) fn iter_named_holders(&self) -> impl Iterator<Item = &Holder> {
        let open_sets = self.open_claims.iter().map(|it| &it.last_holders);
        let holder_sets = open_sets
            .chain(self.partial_history.iter_holder_sets())
            .chain([&self.last_holders]);
        (holder_sets.flat_map(|it| &it.holders))
            .chain(self.lost_holders.iter().map(|(holder, _)| holder))
            .chain(self.separated_holders.iter())
    }

    /// Whether the peer is complete now.
    pub(crate) fn is_current(&self) -> bool {
        self.last_holders.recorded_at == Timestamp::MAX
    }

    /// Whether the claim has a time at which a peer recorded it.
    pub(crate) fn is_dated(&self) -> bool {
        !self.is_current() && !self.last_holders.holders.is_empty()
    }

    /// Whether this store or an ancestor was complete at about `time`, and afterward.
    pub(crate) fn was_complete_at(&self, time: Timestamp) -> bool {
        let contains_time = |gap: &Gap| {
            time.saturating_duration_since(gap.start) > TIME_RESOLUTION
                && gap.end.saturating_duration_since(time) > TIME_RESOLUTION
        };
        time <= self.last_holders.recorded_at && !self.gaps.iter().any(contains_time)
    }

    /// Whether a complete store with this claim does not continue `lineage`.
    pub(crate) fn lacks_lineage(&self, lineage: &Lineage) -> bool {
        let (end, gaps) = (Timestamp::MAX, self.gaps.clone());
        !lineage.is_current() && !(Lineage { end, gaps }).descends_from(lineage)
    }

    /// The time from which the claim clock resumes.
    pub(crate) fn get_latest_time(&self) -> Timestamp {
        find_latest_time(self.last_holders.recorded_at, &self.gaps)
    }

    /// The latest value that the claim clock is known to have had.
    pub(crate) fn find_min_clock_time(&self) -> Option<Timestamp> {
        let last_gap = self.gaps.last().filter(|gap| gap.end > Timestamp::MIN);
        match self.is_dated() {
            true => Some(self.get_latest_time()),
            false => last_gap.map(|gap| Timestamp(gap.end.0.saturating_add(1))),
        }
    }

    pub(crate) fn iter_open_claims(&self) -> impl Iterator<Item = Self> {
        let claims = self.open_claims.iter();
        (claims.map(|it| Self::from_holder_set(it.last_holders.clone(), it.gaps.clone())))
            .filter(|claim| !claim.is_current())
    }

    /// The own lineage, and those of the open claims.
    pub(crate) fn iter_lineages(&self) -> impl Iterator<Item = Lineage> {
        let open_lineages = self.iter_open_claims().map(|it| it.to_lineage());
        [self.to_lineage()].into_iter().chain(open_lineages)
    }

    /// Notes that the whole store is lost. [`Timestamp::MIN`] alone would describe an intact `partial` holder.
    pub fn mark_as_lost(&mut self) {
        self.stored_through = Timestamp::MIN;
        self.mark_as_damaged();
    }

    /// A store that has acknowledged nothing has lost nothing.
    pub(crate) fn mark_as_damaged(&mut self) {
        if self.stored_through > DAMAGED || !self.partial_history.holder_sets.is_empty() {
            self.stored_through = DAMAGED;
        }
    }

    /// Notes that the store lacks a part of the log that it had at `loss_time`, unless it has been
    /// complete since.
    pub(crate) fn mark_as_reverted(&mut self, loss_time: Timestamp) {
        if !self.is_current() && !self.is_handed_off && self.stored_through <= loss_time {
            self.stored_through = DAMAGED;
        }
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.stored_through == DAMAGED
    }

    pub(crate) fn to_lineage(&self) -> Lineage {
        Lineage {
            end: self.last_holders.recorded_at,
            gaps: self.gaps.clone(),
        }
    }

    /// A copy that lists only the holders of `range`.
    pub(crate) fn restrict_holders(&self, range: AddressRange) -> Self {
        let mut claim = self.clone();
        let history = &mut claim.partial_history;
        let partial_sets = history
            .holder_sets
            .iter_mut()
            .chain(&mut history.observed_set);
        let open_sets =
            (Arc::make_mut(&mut claim.open_claims).iter_mut()).map(|it| &mut it.last_holders);
        for holder_set in partial_sets
            .chain(open_sets)
            .chain([&mut claim.last_holders])
        {
            (Arc::make_mut(holder_set).holders).retain(|holder| holder.range.overlaps(range));
        }
        claim
    }
}

/// The longest prefix of a remote peer's `claims` that is within the limits.
pub(crate) fn truncate_claims(
    claims: Vec<(AddressRange, Claim)>,
) -> impl Iterator<Item = (AddressRange, Claim)> {
    let mut holder_count = 0;
    claims.into_iter().take_while(move |(_, claim)| {
        holder_count += claim.iter_named_holders().count().max(1);
        holder_count <= MAX_REMOTE_HOLDER_COUNT
            && claim.open_claims.len() <= MAX_OPEN_CLAIM_COUNT + 1
            && claim.partial_history.is_within_limits()
            && claim.lost_holders.len() <= MAX_LOST_HOLDER_COUNT
            && claim.reconciled_holders.len() <= MAX_RECONCILED_HOLDER_COUNT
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
