//! Converts between one index and shards of consecutive ID ranges, which threads can update at once.

use lumen_core::IdPrefix;

use super::RegionIndex;
use super::node::{BranchNode, Node, NodeContent};

/// A shard of this height holds about 27,000 entries, and at most 65,536.
const MAX_SHARD_HEIGHT: usize = 3;

impl RegionIndex {
    /// The lowest ID.
    pub fn first_id(&self) -> Option<IdPrefix> {
        self.root.as_ref().map(|root| root.first_id)
    }

    /// Whether [`into_shards`](Self::into_shards) gives exactly one shard.
    pub fn is_single_shard(&self) -> bool {
        (1..=MAX_SHARD_HEIGHT).contains(&self.get_height())
    }

    /// Divides the index into non-empty subtrees, in ID order. Copies no entry.
    pub fn into_shards(self) -> Vec<Self> {
        match self.root.as_ref().map(|root| &root.content) {
            None => Vec::new(),
            Some(NodeContent::Branch(branch)) if !self.is_single_shard() => {
                let roots = branch.children.iter().cloned().map(Some);
                roots.flat_map(|root| Self { root }.into_shards()).collect()
            }
            Some(_) => vec![self],
        }
    }

    /// Joins `shards`, each of which must have only IDs above those of the previous one. Copies
    /// and hashes no entry.
    pub fn from_shards(shards: Vec<Self>) -> Self {
        let height = shards.iter().map(Self::get_height).max().unwrap_or(0);
        let add_levels = |root: Node| {
            (root.get_height()..height).fold(root, |child, _| {
                Node::from_branch(BranchNode::from_children(&[child]))
            })
        };
        let roots = shards.into_iter().filter_map(|shard| shard.root);
        Self {
            root: Node::build_root(roots.map(add_levels).collect()),
        }
    }

    pub(super) fn get_height(&self) -> usize {
        self.root.as_ref().map_or(0, Node::get_height)
    }
}
