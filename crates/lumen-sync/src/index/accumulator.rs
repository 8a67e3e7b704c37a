//! The homomorphic set functions that each branch stores.

use super::IndexEntry;

use crate::lthash::LtHash;

#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Add,
    Subtract,
}

/// A function of a set that can be assembled from entries and from whole branches.
pub(crate) trait Accumulator {
    fn apply_entries(&mut self, operation: Operation, entries: &[IndexEntry]);

    fn apply_branch(&mut self, operation: Operation, branch: &Fingerprints);
}

/// What a branch stores about the entries below it.
#[derive(Clone)]
pub(crate) struct Fingerprints {
    pub(super) hash: LtHash,
}

impl Fingerprints {
    pub(super) const EMPTY: Self = Self {
        hash: LtHash::EMPTY,
    };
}

impl Accumulator for Fingerprints {
    fn apply_entries(&mut self, operation: Operation, entries: &[IndexEntry]) {
        self.hash.apply_entries(operation, entries);
    }

    fn apply_branch(&mut self, operation: Operation, branch: &Fingerprints) {
        self.hash.apply_branch(operation, branch);
    }
}

impl Accumulator for LtHash {
    fn apply_entries(&mut self, operation: Operation, entries: &[IndexEntry]) {
        for entry in entries {
            apply_hash(self, operation, &Self::from_id(&entry.id));
        }
    }

    fn apply_branch(&mut self, operation: Operation, branch: &Fingerprints) {
        apply_hash(self, operation, &branch.hash);
    }
}

fn apply_hash(hash: &mut LtHash, operation: Operation, operand: &LtHash) {
    match operation {
        Operation::Add => hash.add(operand),
        Operation::Subtract => hash.subtract(operand),
    }
}
