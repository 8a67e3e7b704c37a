//! The steps that the environment can take.

use lumen_completeness::{Event, View};
use lumen_core::{AddressRange, ChunkState, Timestamp};

use crate::world::{CLOCK_ERROR_US, PeerSet, RANGE, World};

/// How many more steps of each kind an execution may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub reconfiguration_count: u8,
    pub fault_count: u8,
    pub wait_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The other peers crash, and then these start or join.
    Reconfigure(PeerSet),
    /// These 3 holders acknowledge the record, and every push to the others is lost.
    Save(PeerSet),
    Wait,
    /// Partitions, slowness and full disks end, and delayed rounds arrive.
    Heal,
    Fault(Fault, PeerSet),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Partition,
    /// A partition whose sides have incompatible wire versions.
    VersionSplit,
    Slowness,
    /// All online peers crash and start again.
    Restart,
    /// The peers restart from their old disk images.
    OldImage,
    FounderImage,
    LostStore,
    Damage,
    FullDisk,
    /// The peer withdraws its slice, and keeps its replica until a handoff.
    Departure,
    /// Checks are answered, and their results arrive only after a later suspend.
    DelayedRounds,
    /// The wall clock of the current or next process is a day fast.
    FastClock,
    SlowClock,
}

impl World {
    pub fn list_steps(&self) -> Vec<Step> {
        let online = self.get_online_peers();
        let mut steps = Vec::new();
        for peers in (0..=self.get_all_peers().0)
            .map(PeerSet)
            .filter(|it| self.is_canonical(*it))
        {
            if self.budget.reconfiguration_count > 0 && peers != online {
                steps.push(Step::Reconfigure(peers));
            }
            if self.saved_in.is_none() && peers.count() == 3 && self.can_acknowledge(peers) {
                steps.push(Step::Save(peers));
            }
            if self.budget.fault_count > 0 && peers.count() > 0 {
                steps.extend(
                    self.list_faults(peers)
                        .map(|fault| Step::Fault(fault, peers)),
                );
            }
        }
        // Two waits in a row differ from one only in their duration.
        if self.budget.wait_count > 0 && !self.is_settled {
            steps.push(Step::Wait);
        }
        if self.separated.union(self.slow).count() > 0
            || !self.delayed_rounds.is_empty()
            || self.peers.iter().any(|it| it.is_full)
        {
            steps.push(Step::Heal);
        }
        steps
    }

    /// Whether `peers` has the first members of each group of interchangeable peers.
    fn is_canonical(&self, peers: PeerSet) -> bool {
        let labels = &self.symmetry_labels;
        peers.iter().all(|index| {
            (0..index).all(|earlier| labels[earlier] != labels[index] || peers.contains(earlier))
        })
    }

    fn can_acknowledge(&self, peers: PeerSet) -> bool {
        peers.iter().all(|index| {
            self.get_online_peers().contains(index)
                && self.get_state(index) >= Some(ChunkState::Partial)
                && !self.peers[index].is_full
                && peers.subtract(self.get_neighbors(index)).count() == 1
        })
    }

    fn list_faults(&self, peers: PeerSet) -> impl Iterator<Item = Fault> + use<> {
        let index = peers.iter().next().unwrap();
        let are_online = peers.subtract(self.get_online_peers()).count() == 0;
        let is_one_holder = peers.count() == 1 && are_online && self.get_state(index).is_some();
        let have_images = peers
            .iter()
            .all(|it| self.images[it].ancestry.last_completion.is_some());
        let can_separate = self.separated.count() == 0 && 2 * peers.count() <= self.peers.len();
        let faults = [
            (Fault::Partition, can_separate),
            (Fault::VersionSplit, can_separate),
            (Fault::Restart, peers == self.get_online_peers()),
            (
                Fault::Slowness,
                self.slow.count() == 0 && peers.count() <= 3,
            ),
            (Fault::OldImage, peers.count() <= 2 && have_images),
            (Fault::FastClock, peers.count() == 1),
            (Fault::SlowClock, peers.count() == 1),
            (Fault::FounderImage, peers == PeerSet(1)),
            (Fault::LostStore, peers.count() <= 2 && have_images),
            (
                Fault::Damage,
                is_one_holder && self.peers[index].disk.has_record,
            ),
            (
                Fault::FullDisk,
                peers.count() == 1 && !self.peers[index].disk.has_record,
            ),
            (
                Fault::Departure,
                peers.count() == 1 && (!are_online || self.can_withdraw(index)),
            ),
            (
                Fault::DelayedRounds,
                is_one_holder && self.delayed_rounds.is_empty(),
            ),
        ];
        faults
            .into_iter()
            .filter_map(|(fault, is_possible)| is_possible.then_some(fault))
    }

    fn can_withdraw(&self, index: usize) -> bool {
        let others = self
            .get_neighbors(index)
            .filter(|it| self.peers[it].was_complete);
        others.count() >= 4 && self.get_process(index).is_uploaded(RANGE)
    }

    pub fn apply_step(&mut self, step: Step) {
        self.is_settled = step == Step::Wait;
        if let Step::Reconfigure(peers) | Step::Save(peers) | Step::Fault(_, peers) = step {
            let keys = Vec::from_iter(
                (0..self.peers.len()).map(|it| (self.symmetry_labels[it], peers.contains(it))),
            );
            self.symmetry_labels = Vec::from_iter(
                keys.iter()
                    .map(|key| keys.iter().position(|it| it == key).unwrap() as u16),
            );
        }
        match step {
            Step::Reconfigure(peers) => {
                self.budget.reconfiguration_count -= 1;
                let online = self.get_online_peers();
                online
                    .subtract(peers)
                    .iter()
                    .for_each(|index| self.stop_peer(index));
                peers
                    .subtract(online)
                    .iter()
                    .for_each(|index| self.start_peer(index));
            }
            Step::Save(peers) => {
                (self.saved_in, self.replicas) = (Some(self.period), peers);
                self.record_partial_witnesses();
                return peers
                    .iter()
                    .for_each(|index| self.peers[index].disk.has_record = true);
            }
            Step::Wait => {
                self.budget.wait_count -= 1;
                return self.pass_time();
            }
            Step::Heal => self.heal_faults(),
            Step::Fault(fault, peers) => {
                self.budget.fault_count -= 1;
                if fault == Fault::Restart {
                    peers.iter().for_each(|index| self.stop_peer(index));
                }
                peers
                    .iter()
                    .for_each(|index| self.inject_fault(fault, index));
            }
        }
        self.settle_network();
    }

    fn inject_fault(&mut self, fault: Fault, index: usize) {
        let is_online = self.peers[index].process.is_some();
        match fault {
            Fault::Partition | Fault::VersionSplit => {
                self.separated = self.separated.with(index);
                self.is_version_split = fault == Fault::VersionSplit;
            }
            Fault::Restart => self.start_peer(index),
            Fault::Slowness => self.slow = self.slow.with(index),
            Fault::OldImage | Fault::FounderImage | Fault::LostStore => {
                self.has_lost_store = true;
                self.stop_peer(index);
                let disk = &mut self.peers[index].disk;
                match fault {
                    Fault::OldImage => *disk = self.images[index].clone(),
                    Fault::FounderImage => *disk = (*self.founder_image).clone(),
                    _ => {
                        disk.has_record = false;
                        disk.ancestry.is_store_lost = true;
                        disk.claims
                            .update_range(RANGE, |claim| claim.stored_through = Timestamp::MIN);
                    }
                }
                if is_online {
                    self.start_peer(index);
                }
            }
            Fault::Damage => {
                self.peers[index].disk.has_record = false;
                self.note_reset(index);
                self.send_event(index, Event::RecordsDamaged(RANGE));
            }
            Fault::FastClock => self.peers[index].clock_offset_us = CLOCK_ERROR_US,
            Fault::SlowClock => self.peers[index].clock_offset_us = -CLOCK_ERROR_US,
            Fault::FullDisk => self.peers[index].is_full = true,
            Fault::Departure => {
                self.peers[index].has_left = true;
                self.has_lost_store |= !is_online;
                if is_online {
                    self.send_event(index, Event::SliceResized(AddressRange::EMPTY));
                }
            }
            Fault::DelayedRounds => {
                let responders = self.get_responsive_peers(index).iter();
                self.delayed_rounds = responders.map(|it| self.begin_round(index, it)).collect();
            }
        }
    }

    fn heal_faults(&mut self) {
        if let Some(round) = self.delayed_rounds.first().cloned() {
            let view = self.peers[round.initiator].view.clone();
            self.note_reset(round.initiator);
            self.set_view(
                round.initiator,
                View {
                    epoch: view.epoch + 1,
                    ..view
                },
            );
        }
        for round in std::mem::take(&mut self.delayed_rounds) {
            self.finish_round(round, None);
        }
        self.peers.iter_mut().for_each(|peer| peer.is_full = false);
        self.slow = PeerSet::default();
        self.separated = PeerSet::default();
        self.is_version_split = false;
        for index in self.iter_online() {
            let other_ring = self
                .get_neighbors(index)
                .subtract(self.peers[index].neighbors);
            if other_ring.count() >= 3 {
                let view = self.peers[index].view.clone();
                let merged_rings = vec![other_ring.to_peer_ids()];
                self.peers[index].view = View {
                    merge_count: view.merge_count + 1,
                    merged_rings,
                    ..view
                };
            }
        }
    }
}
