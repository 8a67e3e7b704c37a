//! A history indexed by peer, record and time, for the predicates to query.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{
    Address, AddressRange, ChunkState, IdPrefix, PeerId, RecordError, RecordId, Slice, Timestamp,
    VerifiedRecord,
};

use super::recovery::{RECOVERY_DEADLINE, SATURATED_RECOVERY_DEADLINE};
use super::retractions::Retractions;
use super::{Event, Inventory, MachineName, Observation, WriteOutcome};

/// Two rings merge within this time after one has got an address of the other.
pub(crate) const RING_MERGE_TIME: Duration = Duration::from_secs(120);

/// How much later than a change of a slice or an index its sample may be.
pub(super) const MAX_SAMPLING_DELAY: Duration = Duration::from_secs(2);

/// The time between two samples of an index.
pub(crate) const INDEX_SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two samples of the addresses that peers know.
pub(crate) const CONTACT_SAMPLING_INTERVAL: Duration = Duration::from_secs(5);

/// How long peers behind NAT take to register with a public peer that has become a member.
const REGISTRATION_TIME: Duration = Duration::from_secs(15);

/// Holders are indexed by the address without this many low bits.
const ADDRESS_BUCKET_BITS: u32 = 22;

/// A closed time interval.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl Interval {
    pub fn new(start: Timestamp, end: Timestamp) -> Self {
        Self { start, end }
    }

    pub fn from_instant(time: Timestamp) -> Self {
        Self::new(time, time)
    }

    pub fn from_start(start: Timestamp) -> Self {
        Self::new(start, Timestamp::MAX)
    }

    /// The `duration` up to `end`.
    pub fn from_end(end: Timestamp, duration: Duration) -> Self {
        Self::new(end.saturating_sub(duration), end)
    }

    pub fn extend_backward(self, duration: Duration) -> Self {
        Self::new(self.start.saturating_sub(duration), self.end)
    }

    pub fn extend_forward(self, duration: Duration) -> Self {
        Self::new(self.start, self.end.saturating_add(duration))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

/// The successive values of a variable, which starts with its default value.
pub(super) struct Series<T>(Vec<(Timestamp, T)>);

impl<T: Default> Default for Series<T> {
    fn default() -> Self {
        Self(vec![(Timestamp::MIN, T::default())])
    }
}

impl<T> Series<T> {
    fn set_value(&mut self, time: Timestamp, value: T) {
        self.0.push((time, value));
    }

    /// Every value held during `interval`; at the instant of a change, both values.
    pub fn get_values(&self, interval: Interval) -> impl Iterator<Item = &T> {
        let first_index = self
            .0
            .partition_point(|(time, _)| *time < interval.start)
            .saturating_sub(1);
        self.0[first_index..]
            .iter()
            .take_while(move |(time, _)| *time <= interval.end)
            .map(|(_, value)| value)
    }
}

#[derive(Default)]
pub(super) struct PeerTimeline<'a> {
    pub machine: &'a str,
    id: Option<PeerId>,
    /// The online peers to which its ring has no address.
    unreachable_ids: Series<Option<&'a BTreeSet<PeerId>>>,
    online: Series<bool>,
    impaired: Series<bool>,
    pub limited_space: Series<bool>,
    pub slow_link: Series<bool>,
    pub slices: Series<Slice>,
    pub ticket_contacts: Series<&'a [PeerId]>,
    /// When the disk was lost or damaged.
    data_loss_times: Vec<Timestamp>,
    /// When the disk was first destroyed, erased or replaced by an old image.
    pub disk_lost_at: Option<Timestamp>,
    /// When no surviving address led to a ring.
    pub isolation_times: Vec<Timestamp>,
    /// See [`Observation::NeighborsKept`].
    pub kept_neighbors: BTreeMap<Timestamp, &'a [PeerId]>,
    /// When `leave` succeeded.
    pub departure_times: Vec<Timestamp>,
    pub inventories: Vec<(Timestamp, &'a Inventory)>,
}

impl PeerTimeline<'_> {
    pub fn is_online_throughout(&self, interval: Interval) -> bool {
        self.online.get_values(interval).all(|is_online| *is_online)
    }

    pub fn is_online_during(&self, interval: Interval) -> bool {
        self.online.get_values(interval).any(|is_online| *is_online)
    }

    /// The times within `interval` at which the peer went offline.
    pub fn iter_offline_times(&self, interval: Interval) -> impl Iterator<Item = Timestamp> {
        (self.online.0.iter().skip(1))
            .filter(move |(time, is_online)| {
                !is_online && interval.overlaps(Interval::from_instant(*time))
            })
            .map(|(time, _)| *time)
    }

    /// The times within `interval` at which the peer came online.
    pub fn iter_start_times(&self, interval: Interval) -> impl Iterator<Item = Timestamp> {
        let starts = self.online.0.iter().filter(|(_, is_online)| *is_online);
        (starts.map(|(time, _)| *time))
            .filter(move |time| interval.overlaps(Interval::from_instant(*time)))
    }

    /// When the whole slice first became complete after `start`; [`Timestamp::MAX`] if it never did.
    pub fn find_completion_time(&self, start: Timestamp) -> Timestamp {
        (self.slices.0.iter())
            .find(|(time, slice)| {
                *time > start && slice.get_lowest_state(slice.range()) == Some(ChunkState::Complete)
            })
            .map_or(Timestamp::MAX, |(time, _)| *time)
    }

    /// An address that has `state` throughout `interval`.
    pub fn find_address_always_in(&self, state: ChunkState, interval: Interval) -> Option<Address> {
        let chunks = (self.slices.get_values(interval)).flat_map(|slice| slice.chunks());
        (chunks.map(|chunk| chunk.range.start()))
            .find(|address| (self.get_states(*address, interval)).all(|it| it == Some(state)))
    }

    pub fn is_online_at_end(&self) -> bool {
        self.is_online_throughout(Interval::from_instant(Timestamp::MAX))
    }

    /// Whether the peer is online with a working disk throughout `interval`.
    pub fn is_healthy_throughout(&self, interval: Interval) -> bool {
        self.is_online_throughout(interval) && !self.is_impaired_during(interval)
    }

    pub fn is_impaired_during(&self, interval: Interval) -> bool {
        self.impaired.get_values(interval).any(|it| *it)
    }

    pub fn has_lost_data_since(&self, start: Timestamp) -> bool {
        self.has_lost_data_during(Interval::from_start(start))
    }

    pub fn has_lost_data_during(&self, interval: Interval) -> bool {
        self.data_loss_times
            .iter()
            .any(|time| interval.overlaps(Interval::from_instant(*time)))
    }

    /// The states of `address` during `interval`; `None` while it is outside the slice.
    pub fn get_states(
        &self,
        address: Address,
        interval: Interval,
    ) -> impl Iterator<Item = Option<ChunkState>> {
        self.slices
            .get_values(interval)
            .map(move |slice| slice.get_state_at(address))
    }

    /// Whether the peer is online with `address` in its slice, in any state, throughout `interval`.
    pub fn is_holder_throughout(&self, address: Address, interval: Interval) -> bool {
        self.is_online_throughout(interval)
            && (self.get_states(address, interval)).all(|state| state.is_some())
    }

    /// Whether no address leads from the peer's ring to `other` during `interval`, or none did so
    /// recently that their rings need not have merged.
    pub fn is_disconnected_from(&self, other: &Self, interval: Interval) -> bool {
        let interval =
            (interval.extend_backward(RING_MERGE_TIME)).extend_forward(CONTACT_SAMPLING_INTERVAL);
        let mut samples = self.unreachable_ids.get_values(interval).flatten();
        other
            .id
            .is_some_and(|id| samples.any(|ids| ids.contains(&id)))
    }

    /// When `address` last left the slice, up to `end`; [`Timestamp::MIN`] if it never did.
    pub fn find_withdrawal_time(&self, address: Address, end: Timestamp) -> Timestamp {
        let mut changes = self.slices.0.array_windows().rev();
        changes
            .find(|[(_, previous), (time, slice)]| {
                *time <= end
                    && previous.range().contains(address)
                    && !slice.range().contains(address)
            })
            .map_or(Timestamp::MIN, |[_, (time, _)]| *time)
    }

    pub fn has_record_at_end(&self, id: &RecordId) -> bool {
        self.inventories
            .last()
            .is_some_and(|(_, inventory)| inventory.valid_ids.contains(id))
    }
}

pub(super) fn count_distinct_machines<'a>(
    peers: impl Iterator<Item = &'a PeerTimeline<'a>>,
) -> usize {
    BTreeSet::from_iter(peers.map(|peer| peer.machine)).len()
}

/// The `items` whose address is in `range`. They must be in address order.
pub(super) fn iter_items_in_range<T>(
    items: &[T],
    range: AddressRange,
    get_address: impl Fn(&T) -> Address,
) -> impl Iterator<Item = &T> {
    range.split_at_zero().flat_map(move |part| {
        let start = u64::from(part.start());
        let [start_index, end_index] = [start, start + part.length()]
            .map(|address| items.partition_point(|item| u64::from(get_address(item)) < address));
        &items[start_index..end_index]
    })
}

pub(super) struct PartitionInterval<'a> {
    /// From the start until the heal.
    pub interval: Interval,
    machines: &'a BTreeSet<MachineName>,
}

impl PartitionInterval<'_> {
    pub fn separates(&self, first: &PeerTimeline, second: &PeerTimeline) -> bool {
        self.machines.contains(first.machine) != self.machines.contains(second.machine)
    }
}

/// The first report that a record is saved.
pub(super) struct Save<'a> {
    pub time: Timestamp,
    pub author_id: PeerId,
    pub replica_ids: &'a [PeerId],
}

impl Save<'_> {
    /// The author and the replicas.
    pub fn get_peer_ids(&self) -> impl Iterator<Item = &PeerId> {
        self.replica_ids.iter().chain([&self.author_id])
    }
}

pub(super) struct RecordTimeline<'a> {
    /// The signed timestamp, or why the checker's own verification refuses the record.
    pub verification: Result<Timestamp, RecordError>,
    /// `None` if the verification fails.
    pub content: Option<VerifiedRecord>,
    pub submitted_at: Timestamp,
    /// The peer and the start of each submission.
    pub writes: Vec<(PeerId, Timestamp)>,
    pub is_always_refused: bool,
    pub save: Option<Save<'a>>,
}

#[derive(Default)]
pub(super) struct Timeline<'a> {
    /// In time order.
    pub events: Vec<&'a Event>,
    pub peers: BTreeMap<PeerId, PeerTimeline<'a>>,
    pub records: BTreeMap<RecordId, RecordTimeline<'a>>,
    pub clock_offsets: BTreeMap<&'a str, Series<i64>>,
    pub load_ended_at: Option<Timestamp>,
    /// While the only fault is churn, the deadline of A3.
    recovery_deadlines: Series<Option<Duration>>,
    /// The intervals that restored disks have forgotten.
    pub rollbacks: Vec<(PeerId, Interval)>,
    /// Where and when `lumen recover` ran.
    pub recoveries: Vec<(PeerId, Interval)>,
    pub is_truncated: bool,
    pub has_default_replication: bool,
    pub retractions: Retractions,
    /// When each record was in which peer's index.
    indexed_copies: BTreeMap<IdPrefix, Vec<(PeerId, Interval)>>,
    /// Whether each machine is behind NAT.
    nat_states: BTreeMap<&'a str, Series<bool>>,
    partitions: Vec<PartitionInterval<'a>>,
    unknown_peer: PeerTimeline<'a>,
    /// The peers whose slice ever overlapped each address bucket.
    holders_by_bucket: BTreeMap<Address, Vec<PeerId>>,
    /// The peers whose last inventory has each record.
    final_copies: BTreeMap<RecordId, Vec<PeerId>>,
}

impl<'a> Timeline<'a> {
    pub fn from_events(events: &'a [Event]) -> Self {
        let mut events: Vec<_> = events.iter().collect();
        events.sort_by_key(|event| event.time);
        let mut timeline = Self::default();
        events.iter().for_each(|event| timeline.add_event(event));
        timeline.build_indexes();
        Self { events, ..timeline }
    }

    fn build_indexes(&mut self) {
        for (peer_id, peer) in &self.peers {
            let slices = peer.slices.get_values(Interval::from_start(Timestamp::MIN));
            let ranges = slices.flat_map(|slice| slice.range().split_at_zero());
            let bucket_bounds: BTreeSet<_> = ranges
                .map(|range| {
                    [range.start(), range.end().wrapping_sub(1)]
                        .map(|address| address >> ADDRESS_BUCKET_BITS)
                })
                .collect();
            for bucket in BTreeSet::from_iter(
                bucket_bounds
                    .into_iter()
                    .flat_map(|[first, last]| first..=last),
            ) {
                self.holders_by_bucket
                    .entry(bucket)
                    .or_default()
                    .push(*peer_id);
            }
            for id in peer
                .inventories
                .last()
                .into_iter()
                .flat_map(|(_, inventory)| &inventory.valid_ids)
            {
                self.final_copies.entry(*id).or_default().push(*peer_id);
            }
        }
    }

    /// A superset of the peers whose slice ever contained `address`.
    pub fn iter_possible_holders(
        &self,
        address: Address,
    ) -> impl Iterator<Item = &PeerTimeline<'a>> {
        let peer_ids = self
            .holders_by_bucket
            .get(&(address >> ADDRESS_BUCKET_BITS));
        peer_ids
            .into_iter()
            .flatten()
            .map(|peer_id| self.get_peer(peer_id))
    }

    /// The peers that have the record `id` at the end.
    pub fn get_final_copies(&self, id: &RecordId) -> &[PeerId] {
        self.final_copies.get(id).map_or(&[], Vec::as_slice)
    }

    /// The peers whose index had the record `id`, each with the interval in which it did.
    pub fn get_indexed_copies(&self, id: &RecordId) -> &[(PeerId, Interval)] {
        (self.indexed_copies.get(&id.prefix())).map_or(&[], Vec::as_slice)
    }

    /// Whether the record `id` had left the peer's index by `time`, as after a handoff.
    pub fn has_deleted_copy(&self, id: &RecordId, peer_id: &PeerId, time: Timestamp) -> bool {
        (self.get_indexed_copies(id).iter())
            .any(|(copy_id, indexed)| copy_id == peer_id && indexed.end < time)
    }

    /// The peers whose index had an undamaged copy of the record `id` throughout `interval`.
    pub fn iter_intact_copies(
        &self,
        id: &RecordId,
        interval: Interval,
    ) -> impl Iterator<Item = &PeerId> {
        let interval = interval.extend_forward(MAX_SAMPLING_DELAY);
        (self.get_indexed_copies(id).iter())
            .filter(move |(peer_id, indexed)| {
                let since_arrival = Interval::new(indexed.start, interval.end);
                indexed.start <= interval.start
                    && interval.end < indexed.end
                    && !(self.get_peer(peer_id))
                        .has_lost_data_during(since_arrival.extend_backward(MAX_SAMPLING_DELAY))
            })
            .map(|(peer_id, _)| peer_id)
    }

    /// Whether a partition separates the two peers during `interval`.
    pub fn are_separated(
        &self,
        first: &PeerTimeline,
        second: &PeerTimeline,
        interval: Interval,
    ) -> bool {
        (self.get_partitions(interval)).any(|partition| partition.separates(first, second))
    }

    /// Whether a public member is online on the side of `peer`, without which peers behind NAT cannot
    /// contact each other.
    pub fn has_introducer(&self, peer: &PeerTimeline, interval: Interval) -> bool {
        self.has_public_member(peer, interval.extend_backward(REGISTRATION_TIME))
    }

    /// Like [`Self::has_introducer`], but the peers need not have registered before `interval`.
    pub fn has_public_member(&self, peer: &PeerTimeline, interval: Interval) -> bool {
        let is_introducer = |other: &PeerTimeline| {
            (self.nat_states.get(other.machine)).is_none_or(|states| {
                states
                    .get_values(interval)
                    .all(|is_behind_nat| !is_behind_nat)
            }) && other.is_online_throughout(interval)
                && (other.slices.get_values(interval)).all(|slice| !slice.range().is_empty())
                && !self.are_separated(peer, other, interval)
        };
        self.nat_states.is_empty() || self.peers.values().any(is_introducer)
    }

    /// The deadline of A3, if it has passed by the start of `interval` and no fault has resumed.
    pub fn find_recovery_deadline(&self, interval: Interval) -> Option<Duration> {
        let deadline = (*self.recovery_deadlines.get_values(interval).next()?)?;
        (self.recovery_deadlines)
            .get_values(interval.extend_backward(deadline))
            .all(Option::is_some)
            .then_some(deadline)
    }

    /// Whether one partition separates the two peers throughout `interval`.
    pub fn are_separated_throughout(
        &self,
        first: &PeerTimeline,
        second: &PeerTimeline,
        interval: Interval,
    ) -> bool {
        self.get_partitions(interval).any(|partition| {
            partition.separates(first, second)
                && partition.interval.start <= interval.start
                && interval.end < partition.interval.end
        })
    }

    /// A peer that the history does not mention is never online and has an empty machine name.
    pub fn get_peer(&self, peer_id: &PeerId) -> &PeerTimeline<'a> {
        self.peers.get(peer_id).unwrap_or(&self.unknown_peer)
    }

    /// Counts the distinct machines of the peers that satisfy `predicate`.
    pub fn count_machines(&self, predicate: impl Fn(&PeerId, &PeerTimeline) -> bool) -> usize {
        let peers = self
            .peers
            .iter()
            .filter(|(peer_id, peer)| predicate(peer_id, peer));
        count_distinct_machines(peers.map(|(_, peer)| peer))
    }

    pub fn get_partitions(
        &self,
        interval: Interval,
    ) -> impl Iterator<Item = &PartitionInterval<'a>> {
        self.partitions
            .iter()
            .filter(move |partition| partition.interval.overlaps(interval))
    }

    pub fn is_partitioned_during(&self, interval: Interval) -> bool {
        self.get_partitions(interval).next().is_some()
    }

    pub fn get_saved_records(
        &self,
    ) -> impl Iterator<Item = (&RecordId, &RecordTimeline<'a>, &Save<'a>)> {
        self.records
            .iter()
            .filter_map(|(id, record)| Some((id, record, record.save.as_ref()?)))
    }

    fn get_peer_mut(&mut self, peer_id: &PeerId) -> &mut PeerTimeline<'a> {
        self.peers.entry(*peer_id).or_default()
    }

    fn add_event(&mut self, event: &'a Event) {
        let time = event.time;
        match &event.observation {
            Observation::PeerOnline { peer_id, machine } => {
                self.clock_offsets.entry(machine).or_default();
                let peer = self.get_peer_mut(peer_id);
                (peer.id, peer.machine) = (Some(*peer_id), machine);
                peer.online.set_value(time, true);
            }
            Observation::TicketUsed {
                peer_id,
                contact_ids,
            } => self
                .get_peer_mut(peer_id)
                .ticket_contacts
                .set_value(time, contact_ids),
            Observation::RingUnreachable { peer_id } => {
                self.get_peer_mut(peer_id).isolation_times.push(time)
            }
            Observation::Left { peer_id, .. } => {
                self.get_peer_mut(peer_id).departure_times.push(time)
            }
            Observation::NeighborsKept {
                peer_id,
                neighbor_ids,
            } => {
                (self.get_peer_mut(peer_id).kept_neighbors).insert(time, neighbor_ids);
            }
            Observation::PeerOffline { peer_id } => {
                self.get_peer_mut(peer_id).online.set_value(time, false)
            }
            Observation::SliceChanged { peer_id, slice } => self
                .get_peer_mut(peer_id)
                .slices
                .set_value(time, slice.clone()),
            Observation::DiskLost { peer_id } => {
                let peer = self.get_peer_mut(peer_id);
                peer.disk_lost_at.get_or_insert(time);
                peer.data_loss_times.push(time)
            }
            Observation::DiskDamaged { peer_id } => {
                self.get_peer_mut(peer_id).data_loss_times.push(time)
            }
            Observation::DiskImpaired {
                peer_id,
                is_impaired,
            } => {
                let peer = self.get_peer_mut(peer_id);
                peer.impaired.set_value(time, *is_impaired);
                if !is_impaired {
                    peer.limited_space.set_value(time, false);
                }
            }
            Observation::SpaceLimited { peer_id } => {
                (self.get_peer_mut(peer_id).limited_space).set_value(time, true)
            }
            Observation::LinkImpaired {
                peer_id,
                is_impaired,
            } => (self.get_peer_mut(peer_id).slow_link).set_value(time, *is_impaired),
            Observation::IndexChanged {
                peer_id,
                added_ids,
                removed_ids,
            } => {
                for id in removed_ids {
                    let copies = self.indexed_copies.entry(*id).or_default();
                    if let Some((_, interval)) = copies.iter_mut().rfind(|copy| copy.0 == *peer_id)
                    {
                        interval.end = time;
                    }
                }
                for id in added_ids {
                    let copies = self.indexed_copies.entry(*id).or_default();
                    copies.push((*peer_id, Interval::from_start(time)));
                }
            }
            Observation::DiskInspected { peer_id, inventory } => self
                .get_peer_mut(peer_id)
                .inventories
                .push((time, inventory)),
            Observation::Partitioned { machines } => self.partitions.push(PartitionInterval {
                interval: Interval::from_start(time),
                machines,
            }),
            Observation::Healed => {
                for PartitionInterval { interval, .. } in &mut self.partitions {
                    interval.end = interval.end.min(time);
                }
            }
            Observation::ClockSet { machine, offset_us } => self
                .clock_offsets
                .entry(machine)
                .or_default()
                .set_value(time, *offset_us),
            Observation::DefaultReplicationUsed => self.has_default_replication = true,
            Observation::LoadEnded => self.load_ended_at = Some(time),
            Observation::FaultsEnded { is_saturated } => {
                let deadline = match is_saturated {
                    true => SATURATED_RECOVERY_DEADLINE,
                    false => RECOVERY_DEADLINE,
                };
                self.recovery_deadlines.set_value(time, Some(deadline));
            }
            Observation::FaultsResumed => self.recovery_deadlines.set_value(time, None),
            Observation::DiskRestored {
                peer_id,
                image_time,
            } => self
                .rollbacks
                .push((*peer_id, Interval::new(*image_time, time))),
            Observation::NatChanged {
                machine,
                is_behind_nat,
            } => (self.nat_states.entry(machine).or_default()).set_value(time, *is_behind_nat),
            Observation::ReachabilityChanged { unreachable_ids } => {
                for (peer_id, peer) in &mut self.peers {
                    let entry = unreachable_ids
                        .iter()
                        .find(|(ring, _)| ring.contains(peer_id));
                    (peer.unreachable_ids).set_value(time, entry.map(|(_, ids)| ids));
                }
            }
            Observation::Recovered {
                peer_id,
                started_at,
                ..
            } => (self.recoveries).push((*peer_id, Interval::new(*started_at, time))),
            Observation::RunTruncated => self.is_truncated = true,
            Observation::Write {
                peer_id,
                started_at,
                record,
                outcome,
            } => {
                let id = RecordId::from_record_bytes(record);
                let entry = self.records.entry(id).or_insert_with(|| {
                    let result = VerifiedRecord::verify(Bytes::copy_from_slice(record));
                    RecordTimeline {
                        content: result.clone().ok(),
                        verification: result.map(|record| record.timestamp()),
                        submitted_at: *started_at,
                        writes: Vec::new(),
                        is_always_refused: true,
                        save: None,
                    }
                });
                entry.writes.push((*peer_id, *started_at));
                self.add_write_outcome(time, *peer_id, &id, outcome);
            }
            Observation::WriteQueried {
                peer_id,
                id,
                outcome,
            } => {
                if *outcome != WriteOutcome::Failed {
                    self.add_write_outcome(time, *peer_id, id, outcome);
                }
            }
            Observation::PeerFailed { .. }
            | Observation::Read { .. }
            | Observation::BytesFound { .. }
            | Observation::Listing { .. }
            | Observation::Round { .. }
            | Observation::CaughtUp { .. }
            | Observation::SaveInspected { .. }
            | Observation::PendingWriteInspected { .. }
            | Observation::DeletionInspected { .. } => {}
        }
    }

    fn add_write_outcome(
        &mut self,
        time: Timestamp,
        author_id: PeerId,
        id: &RecordId,
        outcome: &'a WriteOutcome,
    ) {
        let Some(record) = self.records.get_mut(id) else {
            return;
        };
        record.is_always_refused &= matches!(outcome, WriteOutcome::Refused(_));
        if let WriteOutcome::Saved(replica_ids) = outcome {
            record.save.get_or_insert(Save {
                time,
                author_id,
                replica_ids,
            });
        }
    }
}
