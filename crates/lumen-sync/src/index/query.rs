//! Queries over an interval of addresses that does not wrap.

use std::ops::Range;

use lumen_core::{RING_LENGTH, Timestamp};

use super::IndexEntry;
use super::accumulator::{Accumulator, Operation};
use super::leaf::Leaf;
use super::node::{BranchNode, Node, NodeContent};

/// A leaf with the indexes of its selected entries.
pub(crate) type LeafPart<'a> = (&'a Leaf, Range<usize>);

/// A node with an exclusive upper bound of its addresses.
#[derive(Clone, Copy)]
pub(super) struct Subtree<'a> {
    node: &'a Node,
    end: u64,
}

impl<'a> Subtree<'a> {
    pub fn from_root(node: &'a Node) -> Self {
        Self {
            node,
            end: RING_LENGTH,
        }
    }

    fn start(self) -> u64 {
        self.node.first_id.address().into()
    }

    fn overlaps(self, interval: &Range<u64>) -> bool {
        self.start() < interval.end && interval.start < self.end
    }

    fn is_within(self, interval: &Range<u64>) -> bool {
        interval.start <= self.start() && self.end <= interval.end
    }

    fn iter_children(self) -> impl DoubleEndedIterator<Item = Self> {
        let children = match &self.node.content {
            NodeContent::Leaf(_) => &[][..],
            NodeContent::Branch(branch) => &branch.children,
        };
        children.iter().enumerate().map(move |(index, node)| {
            // Entries with one address can lie on both sides of a node boundary.
            let next = children.get(index + 1);
            let end = next.map_or(self.end, |next| u64::from(next.first_id.address()) + 1);
            Self { node, end }
        })
    }

    /// The indexes of this leaf's `entries` that lie in `interval`.
    fn find_indexes(self, entries: &[IndexEntry], interval: &Range<u64>) -> Range<usize> {
        if self.is_within(interval) {
            return 0..entries.len();
        }
        let find_index =
            |address| entries.partition_point(|entry| u64::from(entry.id.address()) < address);
        find_index(interval.start)..find_index(interval.end)
    }

    /// Iterates over the leaves that overlap `interval`. It skips each subtree for whose addresses and
    /// latest timestamp `is_relevant` is false.
    pub fn iter_leaves(
        self,
        interval: Range<u64>,
        is_relevant: impl Fn(Range<u64>, Timestamp) -> bool,
    ) -> impl Iterator<Item = LeafPart<'a>> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            loop {
                let subtree = stack.pop()?;
                if let NodeContent::Leaf(entries) = &subtree.node.content {
                    return Some((entries, subtree.find_indexes(entries, &interval)));
                }
                stack.extend(subtree.iter_children().rev().filter(|child| {
                    child.overlaps(&interval)
                        && is_relevant(child.start()..child.end, child.node.latest_timestamp)
                }));
            }
        })
    }

    /// Counts the entries in `interval` with timestamps up to `time_bound`.
    pub fn count_entries(self, interval: &Range<u64>, time_bound: Timestamp) -> usize {
        if !self.overlaps(interval) {
            return 0;
        }
        if self.is_within(interval) && self.node.latest_timestamp <= time_bound {
            return self.node.entry_count;
        }
        match &self.node.content {
            NodeContent::Leaf(entries) => {
                let entries = entries[self.find_indexes(entries, interval)].iter();
                entries
                    .filter(|entry| time_bound >= { entry.timestamp })
                    .count()
            }
            NodeContent::Branch(_) => self
                .iter_children()
                .map(|child| child.count_entries(interval, time_bound))
                .sum(),
        }
    }

    /// Adds the entries in `interval` with timestamps up to `time_bound` to `accumulator`.
    ///
    /// If `is_included`, `accumulator` already contains the whole subtree, and the other entries are
    /// subtracted. Each branch takes the direction that visits fewer entries, assuming that few
    /// are after `time_bound`.
    pub fn accumulate_entries(
        self,
        interval: &Range<u64>,
        time_bound: Timestamp,
        is_included: bool,
        accumulator: &mut (impl Accumulator + ?Sized),
    ) {
        let is_wholly_selected =
            self.is_within(interval) && self.node.latest_timestamp <= time_bound;
        let is_correct = if is_included {
            is_wholly_selected
        } else {
            !self.overlaps(interval)
        };
        if is_correct {
            return;
        }
        let correction = if is_included {
            Operation::Subtract
        } else {
            Operation::Add
        };
        match &self.node.content {
            NodeContent::Leaf(entries) => {
                let is_selected = |entry: &IndexEntry| {
                    interval.contains(&entry.id.address().into()) && { entry.timestamp }
                        <= time_bound
                };
                for run in entries
                    .split(|entry| is_selected(entry) == is_included)
                    .filter(|run| !run.is_empty())
                {
                    accumulator.apply_entries(correction, run);
                }
            }
            NodeContent::Branch(branch) => {
                let is_mostly_selected =
                    2 * self.count_entries(interval, Timestamp::MAX) > self.node.entry_count;
                if is_mostly_selected != is_included {
                    accumulator.apply_branch(correction, &branch.fingerprints);
                }
                if self.overlaps(interval) && !is_wholly_selected {
                    for child in self.iter_children() {
                        child.accumulate_entries(
                            interval,
                            time_bound,
                            is_mostly_selected,
                            accumulator,
                        );
                    }
                }
            }
        }
    }

    /// A copy without the branches that lie outside all `intervals`. No entry is hashed.
    pub fn prune_branches(self, intervals: &[Range<u64>]) -> Option<Node> {
        if !intervals.iter().any(|interval| self.overlaps(interval)) {
            return None;
        }
        let is_leaf = |child: Self| matches!(child.node.content, NodeContent::Leaf(_));
        if self.iter_children().all(is_leaf)
            || intervals.iter().any(|interval| self.is_within(interval))
        {
            return Some(self.node.clone());
        }
        let children: Vec<_> = self
            .iter_children()
            .filter_map(|child| child.prune_branches(intervals))
            .collect();
        (!children.is_empty()).then(|| Node::from_branch(BranchNode::from_children(&children)))
    }
}
