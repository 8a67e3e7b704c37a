//! The nodes of the copy-on-write B+ tree, and their updates.

use std::sync::Arc;

use lumen_core::{IdPrefix, Timestamp};

use super::IndexEntry;
use super::accumulator::{Accumulator, Fingerprints, Operation};
use super::leaf::{Leaf, LeafPool};

/// A leaf is copied on every update, so it is small.
pub(crate) const MAX_LEAF_ENTRIES: usize = 64;
/// Trades the 2 kB hash of a branch against the entries that are hashed at the ends of a range.
pub(super) const MAX_BRANCH_CHILDREN: usize = 32;
/// A branch reallocates its children once per this many splits.
const CHILD_CAPACITY_STEP: usize = 8;

/// A non-empty subtree. All its leaves have the same depth.
#[derive(Clone)]
pub(super) struct Node {
    pub first_id: IdPrefix,
    pub entry_count: usize,
    pub latest_timestamp: Timestamp,
    pub content: NodeContent,
}

#[derive(Clone)]
pub(super) enum NodeContent {
    Leaf(Leaf),
    Branch(Arc<BranchNode>),
}

#[derive(Clone)]
pub(super) struct BranchNode {
    pub children: Vec<Node>,
    pub fingerprints: Fingerprints,
}

/// The state of one batch insertion.
#[derive(Default)]
pub(super) struct Insertion {
    /// The entries whose IDs were inserted again.
    pub replaced_entries: Vec<IndexEntry>,
    /// New entries of leaves, which their branch hashes together.
    unhashed_entries: Vec<IndexEntry>,
    /// The output of the latest `merge_entries`.
    merged_entries: Vec<IndexEntry>,
    leaf_pool: LeafPool,
}

impl Node {
    /// `entries` must be sorted by ID and non-empty.
    pub fn from_entries(entries: &[IndexEntry]) -> Self {
        Self::from_leaf(Leaf::new(entries))
    }

    fn from_leaf(entries: Leaf) -> Self {
        let timestamps = entries.iter().map(|entry| entry.timestamp);
        Self {
            first_id: entries[0].id,
            entry_count: entries.len(),
            latest_timestamp: timestamps.fold(Timestamp::MIN, Ord::max),
            content: NodeContent::Leaf(entries),
        }
    }

    /// `branch` must have a child.
    pub fn from_branch(branch: Arc<BranchNode>) -> Self {
        let timestamps = branch.children.iter().map(|child| child.latest_timestamp);
        Self {
            first_id: branch.children[0].first_id,
            entry_count: branch.children.iter().map(|child| child.entry_count).sum(),
            latest_timestamp: timestamps.fold(Timestamp::MIN, Ord::max),
            content: NodeContent::Branch(branch),
        }
    }

    /// The number of levels, which is 1 for a leaf.
    pub fn get_height(&self) -> usize {
        match &self.content {
            NodeContent::Leaf(_) => 1,
            NodeContent::Branch(branch) => 1 + branch.children[0].get_height(),
        }
    }

    /// Builds levels of branches over `nodes` until one root remains.
    pub fn build_root(mut nodes: Vec<Self>) -> Option<Self> {
        while nodes.len() > 1 {
            nodes = split_evenly(&nodes, MAX_BRANCH_CHILDREN)
                .map(|children| Self::from_branch(BranchNode::from_children(children)))
                .collect();
        }
        nodes.pop()
    }

    pub fn build_leaves(entries: &[IndexEntry]) -> impl Iterator<Item = Self> {
        split_evenly(entries, MAX_LEAF_ENTRIES).map(Self::from_entries)
    }

    /// Inserts the sorted, non-empty `entries`. A branch adds the new IDs to `added`. Returns the
    /// right siblings that were split off.
    pub fn insert_entries(
        &mut self,
        mut entries: &[IndexEntry],
        added: &mut Fingerprints,
        insertion: &mut Insertion,
    ) -> Vec<Self> {
        match &mut self.content {
            NodeContent::Leaf(existing) => {
                while let [entry, remaining @ ..] = entries
                    && existing.try_insert_entry(entry)
                {
                    insertion.unhashed_entries.push(*entry);
                    self.first_id = existing[0].id;
                    self.entry_count += 1;
                    self.latest_timestamp = self.latest_timestamp.max(entry.timestamp);
                    entries = remaining;
                }
                if entries.is_empty() {
                    return Vec::new();
                }
                let mut leaves = insertion.merge_entries(existing, entries);
                let first_leaf = leaves.next().expect("a merged leaf is not empty");
                let siblings = leaves.collect();
                if let NodeContent::Leaf(previous) = std::mem::replace(self, first_leaf).content {
                    insertion.leaf_pool.release_leaf(previous);
                }
                siblings
            }
            NodeContent::Branch(shared) => {
                let branch = Arc::make_mut(shared);
                let mut branch_added = Fingerprints::EMPTY;
                let mut remaining = entries;
                while let Some((index, _)) =
                    branch.take_last_batch(&mut remaining, |entry| &entry.id)
                    && let NodeContent::Leaf(leaf) = &branch.children[index].content
                {
                    leaf.prefetch_entries();
                }
                remaining = entries;
                while let Some((index, batch)) =
                    branch.take_last_batch(&mut remaining, |entry| &entry.id)
                {
                    let siblings =
                        branch.children[index].insert_entries(batch, &mut branch_added, insertion);
                    if !siblings.is_empty() {
                        let child_count = branch.children.len();
                        let capacity =
                            (child_count + siblings.len()).next_multiple_of(CHILD_CAPACITY_STEP);
                        branch.children.reserve_exact(capacity - child_count);
                        branch.children.splice(index + 1..index + 1, siblings);
                    }
                }
                branch_added.apply_entries(Operation::Add, &insertion.unhashed_entries);
                insertion.unhashed_entries.clear();
                branch
                    .fingerprints
                    .apply_branch(Operation::Add, &branch_added);
                added.apply_branch(Operation::Add, &branch_added);
                let siblings = branch.split_overflow();
                *self = Self::from_branch(shared.clone());
                siblings
            }
        }
    }

    /// Removes the sorted `ids`, appends their entries to `removed` and adds them to
    /// `removed_fingerprints`. Returns what remains of the node.
    pub fn remove_entries(
        self,
        ids: &[IdPrefix],
        removed: &mut Vec<IndexEntry>,
        removed_fingerprints: &mut Fingerprints,
    ) -> Option<Self> {
        match self.content {
            NodeContent::Leaf(entries) => {
                let mut retained = entries.to_vec();
                let start = removed.len();
                removed
                    .extend(retained.extract_if(.., |entry| ids.binary_search(&entry.id).is_ok()));
                removed_fingerprints.apply_entries(Operation::Add, &removed[start..]);
                (!retained.is_empty()).then(|| Self::from_entries(&retained))
            }
            NodeContent::Branch(mut shared) => {
                let branch = Arc::make_mut(&mut shared);
                let mut branch_removed = Fingerprints::EMPTY;
                let mut remaining = ids;
                while let Some((index, batch)) = branch.take_last_batch(&mut remaining, |id| id) {
                    let child = branch.children.remove(index);
                    if let Some(child) = child.remove_entries(batch, removed, &mut branch_removed) {
                        branch.children.insert(index, child);
                    }
                }
                branch
                    .fingerprints
                    .apply_branch(Operation::Subtract, &branch_removed);
                removed_fingerprints.apply_branch(Operation::Add, &branch_removed);
                branch.merge_small_children();
                (!shared.children.is_empty()).then(|| Self::from_branch(shared))
            }
        }
    }

    /// Joins the node with its right sibling if the result is at most three quarters full.
    fn merge_with(&self, right: &Self) -> Option<Self> {
        match (&self.content, &right.content) {
            (NodeContent::Leaf(left), NodeContent::Leaf(right))
                if left.len() + right.len() <= MAX_LEAF_ENTRIES * 3 / 4 =>
            {
                Some(Self::from_entries(&[&left[..], &right[..]].concat()))
            }
            (NodeContent::Branch(left), NodeContent::Branch(right))
                if left.children.len() + right.children.len() <= MAX_BRANCH_CHILDREN * 3 / 4 =>
            {
                let mut merged = BranchNode::clone(left);
                merged.children.extend_from_slice(&right.children);
                merged
                    .fingerprints
                    .apply_branch(Operation::Add, &right.fingerprints);
                merged.merge_small_children();
                Some(Self::from_branch(Arc::new(merged)))
            }
            _ => None,
        }
    }
}

impl BranchNode {
    pub fn from_children(children: &[Node]) -> Arc<Self> {
        let mut fingerprints = Fingerprints::EMPTY;
        for child in children {
            match &child.content {
                NodeContent::Leaf(entries) => fingerprints.apply_entries(Operation::Add, entries),
                NodeContent::Branch(branch) => {
                    fingerprints.apply_branch(Operation::Add, &branch.fingerprints)
                }
            }
        }
        Arc::new(Self {
            children: children.to_vec(),
            fingerprints,
        })
    }

    /// The index of the child whose key range contains `id`.
    pub fn find_child(&self, id: &IdPrefix) -> usize {
        let key = id.to_u128();
        self.children[1..].partition_point(|child| child.first_id.to_u128() <= key)
    }

    /// Removes the suffix of the sorted `items` that belongs to one child, and returns it with
    /// that child's index.
    fn take_last_batch<'a, T>(
        &self,
        items: &mut &'a [T],
        get_id: impl Fn(&T) -> &IdPrefix,
    ) -> Option<(usize, &'a [T])> {
        let index = self.find_child(get_id(items.last()?));
        let first_key = if index == 0 {
            0
        } else {
            self.children[index].first_id.to_u128()
        };
        let start = items.partition_point(|item| get_id(item).to_u128() < first_key);
        Some((index, items.split_off(start..)?))
    }

    fn merge_small_children(&mut self) {
        self.children.dedup_by(|right, left| {
            left.merge_with(right)
                .map(|merged| *left = merged)
                .is_some()
        });
    }

    fn split_overflow(&mut self) -> Vec<Node> {
        if self.children.len() <= MAX_BRANCH_CHILDREN {
            return Vec::new();
        }
        let children = std::mem::take(&mut self.children);
        let mut groups = split_evenly(&children, MAX_BRANCH_CHILDREN);
        self.children = groups.next().unwrap_or_default().to_vec();
        groups
            .map(|group| {
                let sibling = Self::from_children(group);
                self.fingerprints
                    .apply_branch(Operation::Subtract, &sibling.fingerprints);
                Node::from_branch(sibling)
            })
            .collect()
    }
}

/// Divides `items` into the fewest groups of at most `max_length`, of nearly equal length.
fn split_evenly<T>(items: &[T], max_length: usize) -> impl Iterator<Item = &[T]> {
    let group_count = items.len().div_ceil(max_length).max(1);
    items.chunks(items.len().div_ceil(group_count).max(1))
}

impl Insertion {
    /// Returns leaves with the union of two sorted lists.
    fn merge_entries(
        &mut self,
        mut existing: &[IndexEntry],
        inserted: &[IndexEntry],
    ) -> impl Iterator<Item = Node> + use<'_> {
        self.merged_entries.clear();
        for entry in inserted {
            let key = entry.id.to_u128();
            let lower_count = existing.partition_point(|other| other.id.to_u128() < key);
            self.merged_entries
                .extend_from_slice(&existing[..lower_count]);
            self.merged_entries.push(*entry);
            existing = &existing[lower_count..];
            match existing {
                [replaced, rest @ ..] if replaced.id == entry.id => {
                    self.replaced_entries.push(*replaced);
                    existing = rest;
                }
                _ => self.unhashed_entries.push(*entry),
            }
        }
        self.merged_entries.extend_from_slice(existing);
        split_evenly(&self.merged_entries, MAX_LEAF_ENTRIES)
            .map(|entries| Node::from_leaf(self.leaf_pool.create_leaf(entries)))
    }
}
