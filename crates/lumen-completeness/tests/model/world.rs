//! The state of the modelled network, and what a client can observe in it.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lumen_completeness::{
    Action, Claim, Completeness, Event, MassLoss, Miss, Neighbor, Tally, Verdict, View,
};
use lumen_core::{AddressRange, ChunkState, PeerId, RingMap, Timestamp};

use crate::ancestry::{Ancestry, LastCompletion};
use crate::rounds::Snapshot;
use crate::steps::{Budget, Step};

pub const RANGE: AddressRange = AddressRange::FULL;
/// Exceeds `TIME_RESOLUTION`, and the 10 minutes for which a read may miss a record.
pub const WAIT_DURATION: Duration = Duration::from_mins(20);

pub const CLOCK_ERROR_US: i64 = Duration::from_hours(24).as_micros() as i64;

/// The last complete holders before an `OngoingOutage`. One peer alone would not stay complete.
const LAST_HOLDERS: PeerSet = PeerSet(0b11);

static MACHINE_IDS: LazyLock<[Arc<str>; 8]> =
    LazyLock::new(|| std::array::from_fn(|index| index.to_string().into()));

pub fn get_peer_id(index: usize) -> PeerId {
    PeerId([index as u8; 32])
}

/// One bit per peer.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct PeerSet(pub u8);

impl PeerSet {
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..8).filter(move |index| self.contains(*index))
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn with(self, index: usize) -> Self {
        Self(self.0 | 1 << index)
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn filter(self, predicate: impl Fn(usize) -> bool) -> Self {
        (self.iter().filter(|index| predicate(*index))).fold(Self::default(), Self::with)
    }

    pub fn to_peer_ids(self) -> BTreeSet<PeerId> {
        self.iter().map(get_peer_id).collect()
    }
}

impl std::fmt::Debug for PeerSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub claims: RingMap<Claim>,
    pub has_record: bool,
    pub ancestry: Ancestry,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peer {
    /// `None` while the peer is offline.
    pub process: Option<Completeness>,
    pub disk: Disk,
    pub view: View,
    pub was_complete: bool,
    /// The record was saved before the process started or was reset.
    pub needs_record: bool,
    /// A holder in this peer's ring had a copy during a wait, and no round has followed.
    pub is_lagging: bool,
    /// The peers with which a round has succeeded since the start or the last reset.
    pub contacted: PeerSet,
    /// The latest stored period of each of them in those rounds.
    pub fetched_periods: [Option<u8>; 8],
    /// Their `complete_periods` in those rounds.
    pub inherited_periods: u16,
    /// The peers with which a check has failed since then, and no later round has succeeded.
    pub silent: PeerSet,
    /// The neighbors that were lost at once, and how many remained.
    pub mass_loss: Option<(PeerSet, usize)>,
    pub neighbors: PeerSet,
    /// The holders that this peer has seen since the last wait, or since before a mass loss.
    pub recent_holders: PeerSet,
    pub is_full: bool,
    /// The error of the wall clock of this process.
    pub clock_offset_us: i64,
    pub has_left: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub peers: Vec<Peer>,
    /// The disks as they were one wait before the first step.
    pub images: Arc<Vec<Disk>>,
    /// The founder's disk before its first neighbor.
    pub founder_image: Arc<Disk>,
    /// Peers with equal labels have had the same steps, so only one order of them is explored.
    pub symmetry_labels: Vec<u16>,
    pub budget: Budget,
    pub now: Duration,
    /// The number of waits so far.
    pub period: u8,
    /// The period of the save.
    pub saved_in: Option<u8>,
    /// The peers that acknowledged it.
    pub replicas: PeerSet,
    /// The peers beyond a partition.
    pub separated: PeerSet,
    /// The two sides of the partition hear each other, with incompatible wire versions.
    pub is_version_split: bool,
    /// The peers that stay listed, and whose rounds and reads fail.
    pub slow: PeerSet,
    /// The rounds of one peer whose results have yet to arrive.
    pub delayed_rounds: Vec<Snapshot>,
    pub has_false_completion: bool,
    /// The last step was a wait.
    pub is_settled: bool,
    pub has_lost_store: bool,
}

impl World {
    pub fn create(
        peer_count: usize,
        holder_count: usize,
        budget: Budget,
        fault_names: &str,
    ) -> Self {
        let mut world = Self {
            peers: vec![Peer::default(); peer_count],
            images: Arc::default(),
            founder_image: Arc::default(),
            symmetry_labels: (0..peer_count)
                .map(|index| u16::from(index >= holder_count))
                .collect(),
            budget,
            now: Duration::ZERO,
            period: 0,
            saved_in: None,
            replicas: PeerSet::default(),
            separated: PeerSet::default(),
            is_version_split: false,
            slow: PeerSet::default(),
            delayed_rounds: Vec::new(),
            has_false_completion: false,
            is_settled: true,
            has_lost_store: false,
        };
        if fault_names.contains("FastFounder") {
            world.peers[0].clock_offset_us = CLOCK_ERROR_US;
        }
        world.start_peer(0);
        world.send_event(0, Event::NetworkFounded);
        world.peers[0].disk.ancestry.has_ignored_outage = false;
        world.settle_network();
        world.founder_image = Arc::new(world.peers[0].disk.clone());
        world.pass_time();
        (1..holder_count).for_each(|index| world.start_peer(index));
        world.settle_network();
        world.images = Arc::new(world.peers.iter().map(|peer| peer.disk.clone()).collect());
        if !fault_names.contains("YoungNetwork") {
            world.pass_time();
        }
        if fault_names.contains("OngoingOutage") {
            world.budget.reconfiguration_count += 2;
            world.apply_step(Step::Reconfigure(LAST_HOLDERS));
            world.pass_time();
            world.apply_step(Step::Reconfigure(
                world.get_all_peers().subtract(LAST_HOLDERS),
            ));
        }
        world
    }

    pub fn get_all_peers(&self) -> PeerSet {
        PeerSet((1 << self.peers.len()) - 1)
    }

    pub fn get_online_peers(&self) -> PeerSet {
        self.get_all_peers()
            .filter(|index| self.peers[index].process.is_some())
    }

    pub fn iter_online(&self) -> impl Iterator<Item = usize> + use<> {
        self.get_online_peers().iter()
    }

    /// The other online peers on the side of `index`.
    pub fn get_neighbors(&self, index: usize) -> PeerSet {
        let side = self.separated.contains(index);
        (self.get_online_peers())
            .filter(|other| other != index && self.separated.contains(other) == side)
    }

    fn get_incompatible_peers(&self, index: usize) -> PeerSet {
        let others = (self.get_online_peers()).subtract(self.get_neighbors(index).with(index));
        others.filter(|_| self.is_version_split)
    }

    pub fn get_responsive_peers(&self, index: usize) -> PeerSet {
        let is_slow = self.slow.contains(index);
        self.get_neighbors(index)
            .filter(|other| !is_slow && !self.slow.contains(other))
    }

    pub fn get_process(&self, index: usize) -> &Completeness {
        self.peers[index].process.as_ref().unwrap()
    }

    pub fn get_state(&self, index: usize) -> Option<ChunkState> {
        self.get_process(index).build_slice().get_state_at(0)
    }

    pub fn start_peer(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        peer.process = Some(Completeness::new(
            get_peer_id(index),
            MACHINE_IDS[index].clone(),
            peer.disk.claims.clone(),
        ));
        peer.needs_record = self.saved_in.is_some();
        if !peer.has_left {
            self.send_event(index, Event::SliceResized(RANGE));
            let disk = &self.peers[index].disk;
            if !disk.has_record
                && disk
                    .claims
                    .get(0)
                    .is_none_or(|it| it.stored_through == Timestamp::MIN)
            {
                self.send_event(index, Event::RangeFoundEmpty(RANGE));
            }
            self.set_partial_view(index);
            self.run_duties(index);
        }
    }

    pub fn stop_peer(&mut self, index: usize) {
        let Peer {
            disk,
            is_full,
            has_left,
            ..
        } = std::mem::take(&mut self.peers[index]);
        self.peers[index] = Peer {
            disk,
            is_full,
            has_left,
            ..Peer::default()
        };
        self.delayed_rounds.retain(|round| round.initiator != index);
    }

    /// Applies `event` at a peer, performs its actions, and notes a change to `complete`.
    pub fn send_event(&mut self, index: usize, event: Event) {
        // Two other machines outvote a wrong clock.
        let is_outvoted = self.peers[index].view.neighbors.len() >= 2;
        let peer = &mut self.peers[index];
        let offset_us = if is_outvoted { 0 } else { peer.clock_offset_us };
        let process = peer.process.as_mut().unwrap();
        process.handle_event(
            self.now,
            Event::TimeRead(Timestamp(self.now.as_micros() as i64 + offset_us)),
        );
        process.handle_event(self.now, event);
        while let Some(action) = process.poll_action() {
            if action == Action::PersistClaims {
                peer.disk.claims = process.claims().clone();
            }
        }
        let is_complete = self.get_state(index) == Some(ChunkState::Complete);
        if is_complete && !self.peers[index].was_complete {
            let peer = &self.peers[index];
            let copies = (self.get_neighbors(index))
                .filter(|it| self.peers[it].disk.has_record && self.get_state(it).is_some());
            let has_all_replicas = self.replicas.subtract(copies).count() == 0;
            // The own replica was lost before gossip could spread the other two.
            let has_other_replicas = self.saved_in == Some(self.period)
                && self.replicas.subtract(copies.with(index)).count() == 0;
            self.has_false_completion |= peer.needs_record
                && !peer.disk.has_record
                && (has_all_replicas || has_other_replicas);
            self.record_completion(index);
        }
        self.peers[index].was_complete = is_complete;
    }

    /// Tells `index` of its neighbors as membership would. Returns whether its view changed.
    pub fn update_view(&mut self, index: usize) -> bool {
        let neighbors = self.get_neighbors(index);
        let records = Vec::from_iter(neighbors.iter().map(|other| self.to_neighbor(other)));
        let has_version_conflict = self.get_incompatible_peers(index).count() > 0;
        let peer = &mut self.peers[index];
        let lost = std::mem::replace(&mut peer.neighbors, neighbors).subtract(neighbors);
        if lost.count() >= 4 {
            peer.mass_loss = Some((lost, neighbors.count()));
        }
        peer.mass_loss
            .take_if(|(lost, _)| lost.subtract(neighbors).count() < 4);
        // Only a founder before its first neighbor forms a ring alone.
        let is_founder = index == 0
            && (peer.disk.ancestry.last_completion).is_none_or(|it| it.holders.count() == 1);
        let is_known = neighbors.count() > 0 || is_founder;
        let view = View {
            epoch: peer.view.epoch + u64::from(!is_known && lost.count() > 0),
            known_range: if is_known { RANGE } else { AddressRange::EMPTY },
            neighbors: records,
            is_partition_suspected: peer.mass_loss.is_some(),
            has_version_conflict,
            ..peer.view.clone()
        };
        let has_changed = view != peer.view;
        if view.epoch != peer.view.epoch {
            self.note_reset(index);
        }
        if has_changed {
            self.set_view(index, view);
        }
        has_changed
    }

    /// Lets a starting peer hear of only one neighbor, before it has looked up the others.
    fn set_partial_view(&mut self, index: usize) {
        let neighbor = self.get_neighbors(index).iter().last();
        let view = View {
            neighbors: Vec::from_iter(neighbor.map(|it| self.to_neighbor(it))),
            ..View::default()
        };
        self.set_view(index, view);
    }

    fn to_neighbor(&self, index: usize) -> Neighbor {
        Neighbor {
            peer_id: get_peer_id(index),
            machine_id: MACHINE_IDS[index].clone(),
            slice: self.get_process(index).build_slice(),
            is_suspected: false,
        }
    }

    pub fn set_view(&mut self, index: usize, view: View) {
        self.peers[index].view = view.clone();
        self.send_event(index, Event::ViewChanged(view));
    }

    pub fn note_reset(&mut self, index: usize) {
        self.peers[index].needs_record = self.saved_in.is_some();
        let peer = &mut self.peers[index];
        (
            peer.contacted,
            peer.silent,
            peer.fetched_periods,
            peer.inherited_periods,
        ) = Default::default();
        self.peers[index].was_complete = false;
    }

    /// Lets every online peer record its holder set.
    pub fn tick_peers(&mut self) {
        for index in self.iter_online() {
            self.send_event(index, Event::Tick);
            let holders = (self.get_neighbors(index).with(index))
                .filter(|it| self.get_state(it) >= Some(ChunkState::Partial));
            let withdrawn =
                (self.get_neighbors(index).with(index)).filter(|it| self.peers[it].has_left);
            let peer = &mut self.peers[index];
            peer.recent_holders = peer.recent_holders.union(holders).subtract(withdrawn);
            if peer.was_complete {
                let (period, holders) = (self.period, peer.recent_holders);
                peer.disk.ancestry.complete_periods |= 1 << period;
                peer.disk.ancestry.last_completion = Some(LastCompletion { period, holders });
            }
        }
    }

    /// The peers that `reader` asks, and those of them that answer.
    fn list_holders(&self, reader: usize) -> (PeerSet, PeerSet) {
        let holders = self
            .get_neighbors(reader)
            .filter(|it| self.get_state(it).is_some());
        let responsive = self.get_responsive_peers(reader);
        (
            holders.with(reader),
            holders.filter(|it| responsive.contains(it)).with(reader),
        )
    }

    /// Whether a read of a record that no answering holder has gives `not_found`.
    pub fn proves_absence(&self, reader: usize) -> bool {
        let (holders, answering) = self.list_holders(reader);
        let mut tally = Tally::default();
        holders
            .iter()
            .for_each(|index| tally.add_holder(get_peer_id(index), &MACHINE_IDS[index]));
        for index in answering.iter() {
            tally.set_answer(
                get_peer_id(index),
                self.get_process(index).get_answer(self.now, RANGE),
            );
        }
        let process = self.get_process(reader);
        process.is_view_intact_since(process.get_version()) && tally.is_proven()
    }

    /// The facts of each read that gives `not_found` for the record, if it is old enough.
    pub fn list_misses(&self) -> Vec<Miss> {
        let mut misses = Vec::new();
        for reader in self
            .iter_online()
            .filter(|_| self.saved_in.is_some_and(|period| period < self.period))
        {
            let (_, answering) = self.list_holders(reader);
            let has_record = |index: usize| self.peers[index].disk.has_record;
            if answering.iter().any(has_record) || !self.proves_absence(reader) {
                continue;
            }
            let losses = answering
                .iter()
                .filter_map(|index| self.peers[index].mass_loss);
            let neighbors = self.get_neighbors(reader);
            let silent_copy_count = neighbors.filter(has_record).count();
            let lost_counts = answering.iter().map(|index| {
                let lost_holders =
                    (self.peers[index].recent_holders).subtract(neighbors.with(reader));
                lost_holders.count()
            });
            let lost_count = lost_counts.max().unwrap_or(0);
            misses.push(Miss {
                is_copy_reachable: self.get_responsive_peers(reader).iter().any(has_record)
                    || self.get_incompatible_peers(reader).iter().any(has_record)
                    || (silent_copy_count > 0 && silent_copy_count + lost_count >= 3),
                // `has_false_confirmation` excludes it.
                has_due_ancestor: false,
                has_missing_partial_quorum: self.replicas.iter().all(has_record)
                    && (answering.iter())
                        .any(|it| self.peers[it].disk.ancestry.knows_partial_replicas),
                mass_losses: Vec::from_iter(losses.map(|(lost, remaining_machine_count)| {
                    MassLoss {
                        lost_machine_count: lost.count(),
                        remaining_machine_count,
                        age: Duration::ZERO,
                    }
                })),
                outages: self.list_outages(reader, answering),
            });
        }
        misses
    }

    /// Whether a holder confirms, or shows `complete`, without an old record that it should have
    /// fetched from its own or a merged ring. A reader could then miss a record with a due ancestor.
    pub fn has_false_confirmation(&self) -> bool {
        let is_old = self.saved_in.is_some_and(|period| period < self.period);
        let lacking = self
            .get_online_peers()
            .filter(|it| is_old && !self.peers[it].disk.has_record);
        lacking.iter().any(|index| {
            let (peer, process) = (&self.peers[index], self.get_process(index));
            let copies = (self.get_neighbors(index))
                .filter(|it| self.peers[it].disk.has_record && self.peers[it].was_complete);
            let is_in_merged_ring = (peer.view.merged_rings.iter())
                .any(|ring| !ring.is_disjoint(&copies.to_peer_ids()));
            let is_confirming = matches!(
                process.get_answer(self.now, RANGE).verdict,
                Verdict::Confirmed { .. }
            );
            let has_refused =
                self.is_settled && peer.is_full && self.slow.count() == 0 && copies.count() > 0;
            (is_confirming && (peer.is_lagging || is_in_merged_ring))
                || (has_refused
                    && process.build_reported_slice().get_state_at(0) == Some(ChunkState::Complete))
        })
    }

    /// Whether every peer has been online and without a fault for a whole wait.
    pub fn is_healthy(&self) -> bool {
        self.is_settled
            && !self.has_lost_store
            && self.get_online_peers() == self.get_all_peers()
            && self.separated.union(self.slow) == PeerSet::default()
            && self.peers.iter().all(|peer| !peer.is_full)
    }

    pub fn has_closed_gap(&self) -> bool {
        let get_claim = |peer: &Peer| peer.disk.claims.get(0).cloned();
        self.peers
            .iter()
            .filter_map(get_claim)
            .any(|claim| claim.gaps.len() > 1)
    }
}
