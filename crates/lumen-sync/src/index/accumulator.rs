//! The homomorphic set functions that each branch stores.

use super::IndexEntry;
use super::node::MAX_LEAF_ENTRIES;
use crate::lthash::LtHash;
use crate::sketch::{MAX_CAPACITY, merge_sketch, toggle_tags};
use crate::tag::to_unsalted_tag;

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
    pub(super) sketch: [u32; MAX_CAPACITY],
}

impl Fingerprints {
    pub(super) const EMPTY: Self = Self {
        hash: LtHash::EMPTY,
        sketch: [0; MAX_CAPACITY],
    };
}

impl Accumulator for Fingerprints {
    fn apply_entries(&mut self, operation: Operation, entries: &[IndexEntry]) {
        self.hash.apply_entries(operation, entries);
        self.sketch.apply_entries(operation, entries);
    }

    fn apply_branch(&mut self, operation: Operation, branch: &Fingerprints) {
        self.hash.apply_branch(operation, branch);
        self.sketch.apply_branch(operation, branch);
    }
}

impl Accumulator for LtHash {
    fn apply_entries(&mut self, operation: Operation, entries: &[IndexEntry]) {
        for entry in entries {
            match operation {
                Operation::Add => self.add_id(&entry.id),
                Operation::Subtract => self.subtract(&Self::from_id(&entry.id)),
            }
        }
    }

    fn apply_branch(&mut self, operation: Operation, branch: &Fingerprints) {
        match operation {
            Operation::Add => self.add(&branch.hash),
            Operation::Subtract => self.subtract(&branch.hash),
        }
    }
}

/// A sketch of unsalted tags, in which addition and subtraction are the same.
impl Accumulator for [u32] {
    fn apply_entries(&mut self, _: Operation, entries: &[IndexEntry]) {
        let mut tags = [0; MAX_LEAF_ENTRIES];
        for chunk in entries.chunks(MAX_LEAF_ENTRIES) {
            tags.iter_mut()
                .zip(chunk)
                .for_each(|(tag, entry)| *tag = to_unsalted_tag(&entry.id));
            toggle_tags(self, &tags[..chunk.len()]);
        }
    }

    fn apply_branch(&mut self, _: Operation, branch: &Fingerprints) {
        merge_sketch(self, &branch.sketch);
    }
}
