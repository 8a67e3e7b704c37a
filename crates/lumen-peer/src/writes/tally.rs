//! Counts the distinct machines that acknowledged each record of one attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lumen_core::IdPrefix;
use lumen_store::Replica;

use super::{QUORUM_MACHINE_COUNT, TARGET_MACHINE_COUNT};

/// Records, and the replicas that form the quorum of each of them.
pub(super) type Receipt = (Vec<IdPrefix>, Vec<Replica>);

pub(super) struct Tally {
    author_machine_id: Arc<str>,
    ids: Vec<IdPrefix>,
    replicas: Vec<Replica>,
    /// For each record, indices into `replicas`, one per machine.
    replicas_by_record: Vec<Vec<usize>>,
    /// The records that reached their quorum since the last `take_receipts`.
    new_quorum_indices: Vec<usize>,
}

impl Tally {
    pub fn new(author_machine_id: Arc<str>, ids: Vec<IdPrefix>) -> Self {
        Self {
            author_machine_id,
            replicas: Vec::new(),
            replicas_by_record: vec![Vec::new(); ids.len()],
            new_quorum_indices: Vec::new(),
            ids,
        }
    }

    /// Counts a verified acknowledgement of the records at `indices`.
    pub fn add_replica(&mut self, replica: Replica, indices: &[usize]) {
        if replica.machine_id == self.author_machine_id {
            return;
        }
        // The copies of one holder can be verified in many parts, which share a receipt.
        let known_index = self.replicas.iter().position(|other| *other == replica);
        let replica_index = known_index.unwrap_or(self.replicas.len());
        let is_same_machine: Vec<bool> = self
            .replicas
            .iter()
            .map(|other| other.machine_id == replica.machine_id)
            .collect();
        for &index in indices {
            let counted = &mut self.replicas_by_record[index];
            if counted.len() < TARGET_MACHINE_COUNT
                && !counted.iter().any(|&other| is_same_machine[other])
            {
                counted.push(replica_index);
                if counted.len() == QUORUM_MACHINE_COUNT {
                    self.new_quorum_indices.push(index);
                }
            }
        }
        self.replicas
            .extend(known_index.is_none().then_some(replica));
    }

    pub fn has_quorum(&self, index: usize) -> bool {
        self.replicas_by_record[index].len() >= QUORUM_MACHINE_COUNT
    }

    /// Whether every record is acknowledged by `min_count` machines.
    pub fn has_machine_count(&self, min_count: usize) -> bool {
        (self.replicas_by_record.iter()).all(|replicas| replicas.len() >= min_count)
    }

    /// Each record with the number of machines, other than the author's, that acknowledged it.
    pub fn iter_machine_counts(&self) -> impl Iterator<Item = (IdPrefix, usize)> {
        self.ids
            .iter()
            .copied()
            .zip(self.replicas_by_record.iter().map(Vec::len))
    }

    /// For each record, the machines that acknowledged it.
    pub fn list_machines(&self) -> Vec<BTreeSet<Arc<str>>> {
        let get_machine_id = |&index: &usize| self.replicas[index].machine_id.clone();
        (self.replicas_by_record.iter())
            .map(|indices| indices.iter().map(get_machine_id).collect())
            .collect()
    }

    /// Returns the records that newly reached their quorum, grouped by quorum.
    pub fn take_receipts(&mut self) -> Vec<Receipt> {
        let mut groups: BTreeMap<&[usize], Vec<IdPrefix>> = BTreeMap::new();
        for index in self.new_quorum_indices.drain(..) {
            let quorum = &self.replicas_by_record[index][..QUORUM_MACHINE_COUNT];
            groups.entry(quorum).or_default().push(self.ids[index]);
        }
        let get_replicas = |quorum: &[usize]| {
            quorum
                .iter()
                .map(|&index| self.replicas[index].clone())
                .collect()
        };
        groups
            .into_iter()
            .map(|(quorum, ids)| (ids, get_replicas(quorum)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use lumen_core::PeerId;

    use super::*;

    const IDS: [IdPrefix; 2] = [IdPrefix([0; 16]), IdPrefix([1; 16])];

    fn create_replica(peer_number: u8, machine_id: &str) -> Replica {
        Replica {
            peer_id: PeerId([peer_number; 32]),
            machine_id: machine_id.into(),
        }
    }

    #[test]
    fn quorum_needs_three_machines_other_than_the_authors() {
        let mut tally = Tally::new("author".into(), IDS.to_vec());
        for (peer_number, machine_id) in [(1, "author"), (2, "a"), (3, "a"), (2, "a"), (4, "b")] {
            tally.add_replica(create_replica(peer_number, machine_id), &[0, 1]);
        }
        assert_eq!(tally.take_receipts(), []);
        tally.add_replica(create_replica(5, "c"), &[1]);
        let expected = vec![
            create_replica(2, "a"),
            create_replica(4, "b"),
            create_replica(5, "c"),
        ];
        assert_eq!(tally.take_receipts(), [(vec![IDS[1]], expected)]);
        tally.add_replica(create_replica(6, "d"), &[1]);
        assert_eq!(tally.take_receipts(), []);
        assert_eq!(
            Vec::from_iter(tally.iter_machine_counts()),
            [(IDS[0], 2), (IDS[1], 4)]
        );
    }
}
