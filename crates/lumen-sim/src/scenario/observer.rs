//! Inspects disks at saves, at deletions and at the end.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use lumen_core::{AddressRange, IdPrefix, PeerId, Record, RecordId, Timestamp};
use lumen_store::{Store, StoreOptions};
use lumen_sync::RegionIndex;
use tokio::time::sleep;

use crate::checker::{
    DiskInspector, INDEX_SAMPLING_INTERVAL, Inventory, Observation, REQUIRED_MACHINE_COUNT,
};
use crate::{SimulatedPeer, Simulation};

/// The most deletions inspected per peer and sample, spread evenly over the deleted range.
const MAX_INSPECTED_DELETION_COUNT: usize = 16;
/// A larger network is sampled less often, and only some of its saves are inspected.
const MAX_FULLY_INSPECTED_PEER_COUNT: usize = 1000;

pub(super) struct Observer<'a> {
    /// Multiplies the sampling interval. Its square is the number of saves per inspected one.
    sampling_factor: usize,
    /// Only networks of a campaign's size record every copy of every record.
    is_tracking_indexes: bool,
    simulation: &'a Simulation,
    samples: RefCell<BTreeMap<PeerId, RegionIndex>>,
    saved_ids: RefCell<BTreeMap<IdPrefix, RecordId>>,
    inspector: RefCell<DiskInspector>,
    /// The target of each retraction, with the IDs of those by its author.
    pub targets: RefCell<BTreeMap<RecordId, (Record, Vec<RecordId>)>>,
}

/// The stores that a power loss at one instant would leave, recovered on demand, by peer index.
#[derive(Default)]
pub(super) struct DurableStores(BTreeMap<usize, Option<Store>>);

impl DurableStores {
    fn contains_record(&mut self, peer: &SimulatedPeer, id: &RecordId) -> bool {
        let recover_store = || {
            Store::open(
                peer.disk().clone_durable_image().mount(),
                StoreOptions::default(),
            )
            .ok()
        };
        let store = self.0.entry(peer.index()).or_insert_with(recover_store);
        let record = store.as_ref().and_then(|store| store.read_record(id).ok()?);
        record.is_some_and(|record| RecordId::from_record_bytes(record.bytes()) == *id)
    }
}

impl<'a> Observer<'a> {
    pub fn new(simulation: &'a Simulation, peer_count: usize) -> Self {
        Self {
            sampling_factor: peer_count.div_ceil(MAX_FULLY_INSPECTED_PEER_COUNT),
            is_tracking_indexes: peer_count <= super::MAX_PEER_COUNT,
            simulation,
            samples: RefCell::default(),
            saved_ids: RefCell::default(),
            inspector: RefCell::default(),
            targets: RefCell::default(),
        }
    }

    /// Whether `contains_id` is true of `id`, or of a retraction by its author.
    pub fn has_copy(&self, id: &RecordId, mut contains_id: impl FnMut(&RecordId) -> bool) -> bool {
        contains_id(id)
            || (self.targets.borrow().get(id)).is_some_and(|(_, ids)| ids.iter().any(contains_id))
    }

    pub async fn sample_periodically(&self) {
        loop {
            self.sample_peers();
            sleep(INDEX_SAMPLING_INTERVAL * self.sampling_factor as u32).await;
        }
    }

    pub fn sample_peers(&self) {
        self.simulation
            .get_online_peers()
            .iter()
            .for_each(|peer| self.sample_peer(peer));
    }

    /// Records which of `peers`, the author and replicas of a newly saved record, have it fsynced.
    pub fn inspect_save(&self, id: RecordId, peers: &[SimulatedPeer], stores: &mut DurableStores) {
        // The checker knows only the first save of a record.
        let is_repeated = self
            .saved_ids
            .borrow_mut()
            .insert(id.prefix(), id)
            .is_some();
        if is_repeated
            || !self
                .saved_ids
                .borrow()
                .len()
                .is_multiple_of(self.sampling_factor.pow(2))
        {
            return;
        }
        peers
            .iter()
            .filter(|peer| peer.is_online())
            .for_each(|peer| self.sample_peer(peer));
        let durable_peer_ids = peers
            .iter()
            .filter(|peer| self.has_copy(&id, |id| stores.contains_record(peer, id)))
            .map(SimulatedPeer::peer_id)
            .collect();
        self.simulation
            .record_observation(Observation::SaveInspected {
                id,
                durable_peer_ids,
            });
    }

    /// Records the copies of a record whose write is pending with 3 replicas.
    pub fn inspect_pending_write(&self, id: RecordId, stores: &mut DurableStores) {
        if self.is_tracking_indexes {
            let durable_peer_ids = self.find_durable_copies(id, stores);
            (self.simulation).record_observation(Observation::PendingWriteInspected {
                id,
                durable_peer_ids,
            });
        }
    }

    /// Records the copies of what `peer` still has, just after its `leave` has succeeded.
    pub fn inspect_departure(&self, peer: &SimulatedPeer, started_at: Timestamp) {
        self.sample_peers();
        let (peers, mut stores) = (self.simulation.get_peers(), DurableStores::default());
        let find_copies = |id| {
            let copies = peers
                .iter()
                .filter(|other| self.has_copy(&id, |id| stores.contains_record(other, id)));
            (id, Vec::from_iter(copies.map(SimulatedPeer::peer_id)))
        };
        self.simulation.record_observation(Observation::Left {
            peer_id: peer.peer_id(),
            started_at,
            copies: Vec::from_iter(
                self.take_inventory(peer)
                    .valid_ids
                    .into_iter()
                    .map(find_copies),
            ),
        });
    }

    /// A store that cannot be recovered holds nothing.
    pub fn take_inventory(&self, peer: &SimulatedPeer) -> Inventory {
        self.inspector
            .borrow_mut()
            .inspect_disk(&peer.disk())
            .unwrap_or_default()
    }

    fn sample_peer(&self, peer: &SimulatedPeer) {
        let (status, index) = (peer.peer().get_status(), peer.peer().store().get_index());
        let peer_id = status.peer_id;
        let previous_index = self.samples.borrow_mut().insert(peer_id, index.clone());
        self.record_index_changes(peer_id, &previous_index.clone().unwrap_or_default(), &index);
        if let Some(previous_index) = previous_index {
            let saved_ids = self.saved_ids.borrow();
            let deleted_ids: Vec<_> = previous_index
                .iter_range(status.slice.complement())
                .filter(|entry| index.get(&entry.id).is_none())
                .filter_map(|entry| saved_ids.get(&entry.id))
                .filter(|id| !self.has_copy(id, |id| index.get(&id.prefix()).is_some()))
                .collect();
            let step = deleted_ids
                .len()
                .div_ceil(MAX_INSPECTED_DELETION_COUNT)
                .max(1);
            let mut stores = DurableStores::default();
            for &id in deleted_ids.into_iter().step_by(step) {
                let durable_peer_ids = self.find_durable_copies(id, &mut stores);
                self.simulation
                    .record_observation(Observation::DeletionInspected {
                        peer_id,
                        id,
                        durable_peer_ids,
                    });
            }
        }
    }

    fn record_index_changes(&self, peer_id: PeerId, previous: &RegionIndex, index: &RegionIndex) {
        let subtract = |first: &RegionIndex, second: &RegionIndex| {
            let ids = first.iter_range(AddressRange::FULL).map(|entry| entry.id);
            Vec::from_iter(ids.filter(|id| second.get(id).is_none()))
        };
        let iter_ids =
            |index| RegionIndex::iter_range(index, AddressRange::FULL).map(|entry| entry.id);
        if self.is_tracking_indexes && !iter_ids(previous).eq(iter_ids(index)) {
            (self.simulation).record_observation(Observation::IndexChanged {
                peer_id,
                added_ids: subtract(index, previous),
                removed_ids: subtract(previous, index),
            });
        }
    }

    /// Returns one peer on each of up to 4 machines that have the record fsynced.
    fn find_durable_copies(&self, id: RecordId, stores: &mut DurableStores) -> Vec<PeerId> {
        let mut machines = BTreeSet::new();
        let iter_peers = |is_indexed| {
            let peers = self.simulation.iter_predecessors(id.address());
            peers.filter(move |peer| (peer.is_online() && peer.has_record(id)) == is_indexed)
        };
        iter_peers(true)
            .chain(iter_peers(false))
            .filter(|peer| {
                self.has_copy(&id, |id| stores.contains_record(peer, id))
                    && machines.insert(peer.machine())
            })
            .take(REQUIRED_MACHINE_COUNT)
            .map(|peer| peer.peer_id())
            .collect()
    }
}
