//! What the stores at one address can know about outages, from the true history.
//!
//! A lineage is unbroken while a chain of complete, online holders links it to the founder. A
//! holder that stops or withdraws remembers the other holders. On its return it awaits them, until it meets a
//! store that descends from one of them, or until the rest have withdrawn or can have left through churn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_completeness::{Outage, TIME_RESOLUTION};
use lumen_core::{Address, ChunkState, PeerId, Timestamp};

use super::timeline::{Interval, Timeline, count_distinct_machines};
use super::{MachineName, Observation};

/// A holder is sure to have stored another one that has been complete for this long.
const STORAGE_DELAY: Duration = Duration::from_secs(60);
/// A holder cannot have noticed a departure within this time before its own.
const DETECTION_DELAY: Duration = Duration::from_secs(5);

/// A peer, and how often it has been restored from an image.
type StoreId = (PeerId, u32);
/// The latest time from which a store descends from each other store.
type Ancestry = BTreeMap<StoreId, Timestamp>;

/// The other holders at the time when a store went offline.
#[derive(Clone)]
struct LastHolders {
    time: Timestamp,
    /// The peers of `store_ids`, the store's own, and those of `new_ids` that have returned.
    counted_ids: BTreeSet<PeerId>,
    /// The complete holders, including those too new to be in `store_ids`.
    new_ids: BTreeSet<PeerId>,
    store_ids: BTreeSet<StoreId>,
    /// Those that the store has not met since.
    awaited_ids: BTreeSet<PeerId>,
}

impl LastHolders {
    fn get_outage(&self, timeline: &Timeline, end: Timestamp) -> Outage {
        let awaited_peers = self.awaited_ids.iter().map(|id| timeline.get_peer(id));
        Outage {
            duration: end.saturating_duration_since(self.time),
            last_machine_count: count_distinct_machines(
                self.counted_ids.iter().map(|id| timeline.get_peer(id)),
            ),
            missing_machine_count: count_distinct_machines(awaited_peers),
            // A store that returns outdated counts as returned, which only widens the exception.
            outdated_machine_count: 0,
        }
    }
}

/// What one store knows.
#[derive(Clone, Default)]
pub(super) struct Lineage {
    /// The latest interval in which the lineage was unbroken.
    unbroken_interval: Option<Interval>,
    restore_count: u32,
    /// The latest time at which the store saw each other holder withdraw the address.
    withdrawal_times: BTreeMap<PeerId, Timestamp>,
    ancestry: Ancestry,
    last_holders: Vec<LastHolders>,
}

impl Lineage {
    /// Whether the lineage was unbroken at any time from `time` on.
    pub fn is_unbroken_since(&self, time: Timestamp) -> bool {
        (self.unbroken_interval).is_some_and(|interval| interval.end >= time)
    }

    /// An outage from before `time` after which this store still awaits holders.
    pub fn find_outage(&self, timeline: &Timeline, time: Timestamp) -> Option<Outage> {
        let holders = self
            .last_holders
            .iter()
            .find(|holders| holders.time < time && !holders.awaited_ids.is_empty())?;
        Some(holders.get_outage(timeline, time))
    }

    fn is_awaiting_holders(&self) -> bool {
        (self.last_holders.iter()).any(|holders| !holders.awaited_ids.is_empty())
    }

    fn is_unbroken(&self) -> bool {
        self.is_unbroken_since(Timestamp::MAX)
    }

    fn start_unbroken_interval(&mut self, time: Timestamp) {
        if !self.is_unbroken() {
            self.unbroken_interval = Some(Interval::from_start(time));
        }
    }

    fn end_unbroken_interval(&mut self, time: Timestamp) {
        if let Some(interval) = &mut self.unbroken_interval {
            interval.end = interval.end.min(time);
        }
    }
}

struct Tracer<'a> {
    timeline: &'a Timeline<'a>,
    address: Address,
    lineages: BTreeMap<PeerId, Lineage>,
    /// The state of the address at each online peer.
    online_states: BTreeMap<PeerId, Option<ChunkState>>,
    /// The same at the time of each offline peer's stop, because a resume reports no slice.
    offline_states: BTreeMap<PeerId, Option<ChunkState>>,
    partitions: Vec<&'a BTreeSet<MachineName>>,
}

/// Returns the lineage at `end` of each store that has been complete at `address`.
pub(super) fn trace_lineages(
    timeline: &Timeline,
    address: Address,
    end: Timestamp,
) -> BTreeMap<PeerId, Lineage> {
    let mut tracer = Tracer {
        timeline,
        address,
        lineages: BTreeMap::new(),
        online_states: BTreeMap::new(),
        offline_states: BTreeMap::new(),
        partitions: Vec::new(),
    };
    let events = &timeline.events[..timeline.events.partition_point(|event| event.time <= end)];
    let mut image_times =
        BTreeSet::from_iter(events.iter().filter_map(|event| match event.observation {
            Observation::DiskRestored {
                peer_id,
                image_time,
            } => Some((image_time, peer_id)),
            _ => None,
        }));
    let (mut images, mut changed_at) = (BTreeMap::new(), None);
    for event in events {
        let time = event.time;
        // A restart and its first slice are simultaneous.
        if let Some(changed_at) = changed_at.take_if(|changed_at| *changed_at < time) {
            tracer.reconcile_stores(changed_at);
        }
        for (image_time, peer_id) in image_times.extract_if(.., |image| image.0 < time) {
            tracer.reconcile_stores(image_time);
            images.insert(
                (image_time, peer_id),
                tracer.stop_store(&peer_id, image_time),
            );
        }
        match &event.observation {
            Observation::PeerOnline { peer_id, .. } => {
                if tracer.lineages.is_empty() {
                    // The first peer founds the network.
                    (tracer.lineages.entry(*peer_id).or_default()).start_unbroken_interval(time);
                }
                let state = tracer.offline_states.remove(peer_id).flatten();
                tracer.online_states.entry(*peer_id).or_insert(state);
            }
            Observation::PeerOffline { peer_id } => {
                tracer.reconcile_stores(time);
                if let Some(lineage) = tracer.stop_store(peer_id, time) {
                    tracer.lineages.insert(*peer_id, lineage);
                }
                let state = tracer.online_states.remove(peer_id).flatten();
                tracer.offline_states.insert(*peer_id, state);
            }
            Observation::SliceChanged { peer_id, slice } => {
                let state = slice.get_state_at(address);
                if !tracer.set_state(peer_id, state, time) {
                    continue;
                }
                // A process starts with an empty slice.
                let before = Interval::from_instant(Timestamp(time.0 - 1));
                if state.is_none() && timeline.get_peer(peer_id).is_online_throughout(before) {
                    for (other_id, lineage) in &mut tracer.lineages {
                        if tracer.online_states.contains_key(other_id) {
                            lineage.withdrawal_times.insert(*peer_id, time);
                        }
                    }
                }
            }
            Observation::DiskLost { peer_id } | Observation::DiskDamaged { peer_id } => {
                if let Some(lineage) = tracer.lineages.get_mut(peer_id) {
                    lineage.last_holders.clear();
                }
            }
            Observation::DiskRestored {
                peer_id,
                image_time,
            } => {
                let image = images.get(&(*image_time, *peer_id)).cloned().flatten();
                let lineage = tracer.lineages.entry(*peer_id).or_default();
                *lineage = Lineage {
                    restore_count: lineage.restore_count + 1,
                    unbroken_interval: lineage.unbroken_interval,
                    ..image.unwrap_or_default()
                };
                // A founder from before its first neighbor is older than every other store.
                if lineage.ancestry.keys().all(|(id, _)| id == peer_id) {
                    lineage.ancestry.clear();
                }
            }
            Observation::Partitioned { machines } => {
                tracer.reconcile_stores(time);
                tracer.partitions.push(machines);
            }
            Observation::LossAccepted { peer_id } => {
                tracer.lineages.entry(*peer_id).or_default();
                for (peer_id, lineage) in &mut tracer.lineages {
                    if tracer
                        .online_states
                        .get(peer_id)
                        .is_some_and(Option::is_some)
                    {
                        lineage.last_holders.clear();
                        lineage.start_unbroken_interval(time);
                    }
                }
            }
            Observation::Healed => tracer.partitions.clear(),
            _ => continue,
        }
        changed_at = Some(time);
    }
    tracer.reconcile_stores(end);
    tracer.lineages
}

impl Tracer<'_> {
    /// Returns whether the state has changed.
    fn set_state(&mut self, peer_id: &PeerId, state: Option<ChunkState>, time: Timestamp) -> bool {
        let Some(previous_state) = self.online_states.get_mut(peer_id) else {
            return false;
        };
        if std::mem::replace(previous_state, state) == state {
            return false;
        }
        if state == Some(ChunkState::Complete) {
            self.lineages.entry(*peer_id).or_default();
        } else if let (None, Some(lineage)) = (state, self.stop_store(peer_id, time)) {
            self.lineages.insert(*peer_id, lineage);
        }
        true
    }

    /// The lineage that the peer's store would have after a stop or a withdrawal at `time`.
    fn stop_store(&self, peer_id: &PeerId, time: Timestamp) -> Option<Lineage> {
        let mut lineage = self.lineages.get(peer_id)?.clone();
        let recent = Interval::from_end(time, STORAGE_DELAY);
        let is_last_holder = |(other_id, other): &(&PeerId, &Lineage)| {
            let [peer, other_peer] = [peer_id, other_id].map(|id| self.timeline.get_peer(id));
            *other_id != peer_id
                && other.is_unbroken_since(time.saturating_sub(DETECTION_DELAY))
                && (other.unbroken_interval).is_some_and(|unbroken| unbroken.start <= recent.start)
                && (other_peer.get_states(self.address, recent))
                    .all(|state| state == Some(ChunkState::Complete))
                && !self.timeline.are_separated(peer, other_peer, recent)
        };
        if lineage.is_unbroken() {
            lineage
                .ancestry
                .insert((*peer_id, lineage.restore_count), time);
            let holders = self.lineages.iter().filter(is_last_holder);
            let store_ids =
                BTreeSet::from_iter(holders.map(|(id, other)| (*id, other.restore_count)));
            let is_complete = |(id, other): &(&PeerId, &Lineage)| {
                let [peer, other_peer] = [peer_id, id].map(|id| self.timeline.get_peer(id));
                other.is_unbroken_since(time)
                    && !self.timeline.are_separated(peer, other_peer, recent)
            };
            lineage.last_holders.push(LastHolders {
                time,
                counted_ids: (store_ids.iter().map(|(id, _)| *id).chain([*peer_id])).collect(),
                new_ids: (self.lineages.iter().filter(is_complete).map(|(id, _)| *id)).collect(),
                awaited_ids: store_ids.iter().map(|(id, _)| *id).collect(),
                store_ids,
            });
        }
        lineage.end_unbroken_interval(time);
        Some(lineage)
    }

    fn reconcile_stores(&mut self, time: Timestamp) {
        let mut sides = BTreeMap::<_, BTreeSet<PeerId>>::new();
        for peer_id in self.online_states.keys() {
            if self.lineages.contains_key(peer_id) {
                let machine = self.timeline.get_peer(peer_id).machine;
                let side = self.partitions.iter().map(|side| side.contains(machine));
                sides
                    .entry(Vec::from_iter(side))
                    .or_default()
                    .insert(*peer_id);
            }
        }
        for peer_ids in sides.values() {
            self.reconcile_side(peer_ids, time);
        }
    }

    /// Lets `peer_ids`, which are online and connected, exchange what they know.
    fn reconcile_side(&mut self, peer_ids: &BTreeSet<PeerId>, time: Timestamp) {
        let withdrawals = Vec::from_iter(
            peer_ids
                .iter()
                .flat_map(|id| self.lineages[id].withdrawal_times.clone()),
        );
        let is_holder = |id: &PeerId| peer_ids.contains(id) && self.online_states[id].is_some();
        let mut ancestry = Ancestry::new();
        for peer_id in peer_ids {
            // The holders also ask a store that has withdrawn, but its lineage stays broken.
            let mut withdrawn_lineage;
            let lineage = match self.lineages.get_mut(peer_id) {
                Some(lineage) if is_holder(peer_id) => lineage,
                lineage => {
                    withdrawn_lineage = lineage.cloned().unwrap_or_default();
                    &mut withdrawn_lineage
                }
            };
            for holders in &mut lineage.last_holders {
                let has_withdrawn = |id| {
                    withdrawals
                        .iter()
                        .any(|(other_id, time)| *other_id == id && *time > holders.time)
                };
                holders
                    .awaited_ids
                    .retain(|id| !peer_ids.contains(id) && !has_withdrawn(*id));
                holders
                    .counted_ids
                    .extend(holders.new_ids.intersection(peer_ids));
                if holders.get_outage(self.timeline, time).resembles_churn() {
                    holders.awaited_ids.clear();
                }
            }
            if !lineage.last_holders.is_empty() && !lineage.is_awaiting_holders() {
                lineage.start_unbroken_interval(time);
            }
            // A store that awaits a holder lacks that holder's last records, like its descendants.
            if lineage.is_unbroken() && !lineage.is_awaiting_holders() {
                // A withdrawn store descends from nothing after its withdrawal.
                let store_id = (*peer_id, lineage.restore_count);
                let own_entry = is_holder(peer_id).then_some((&store_id, &time));
                for (ancestor_id, time) in lineage.ancestry.iter().chain(own_entry) {
                    let latest_time = ancestry.entry(*ancestor_id).or_insert(*time);
                    *latest_time = *time.max(latest_time);
                }
            }
        }
        if ancestry.is_empty() {
            return;
        }
        for (peer_id, lineage) in &mut self.lineages {
            if !is_holder(peer_id) {
                continue;
            }
            let is_unbroken = lineage.is_unbroken();
            lineage.last_holders.retain(|holders| {
                if holders.awaited_ids.is_empty() {
                    return !is_unbroken;
                }
                let is_ancestor = |id| {
                    ancestry
                        .get(id)
                        .is_some_and(|time| *time >= holders.time.saturating_sub(STORAGE_DELAY))
                };
                let unresolved_times = holders.time.saturating_sub(TIME_RESOLUTION)..=holders.time;
                !holders.store_ids.iter().any(is_ancestor)
                    && !ancestry
                        .values()
                        .any(|time| unresolved_times.contains(time))
            });
            if self.online_states[peer_id] == Some(ChunkState::Complete) {
                lineage.start_unbroken_interval(time);
                lineage.ancestry.extend(&ancestry);
            }
        }
    }
}
