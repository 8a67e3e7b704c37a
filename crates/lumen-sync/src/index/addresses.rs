//! Finds all entries at given addresses.

use lumen_core::Address;

use super::node::{Node, NodeContent};
use super::{IndexEntry, RegionIndex};

impl RegionIndex {
    /// Appends the entries at the ascending, distinct `addresses` to `entries`, in ID order.
    pub fn collect_entries_at(&self, addresses: &[Address], entries: &mut Vec<IndexEntry>) {
        if let Some(root) = &self.root {
            collect_node_entries(root, addresses, entries);
        }
    }
}

fn collect_node_entries(node: &Node, mut addresses: &[Address], entries: &mut Vec<IndexEntry>) {
    let children = match &node.content {
        NodeContent::Branch(branch) => &branch.children,
        NodeContent::Leaf(leaf) => {
            for &address in addresses {
                let rest = &leaf[leaf.partition_point(|entry| entry.id.address() < address)..];
                entries.extend(rest.iter().take_while(|it| it.id.address() == address));
            }
            return;
        }
    };
    for (index, child) in children.iter().enumerate() {
        // The entries of one address can lie on both sides of a node boundary.
        let last_address =
            (children.get(index + 1)).map_or(Address::MAX, |next| next.first_id.address());
        if addresses.first().is_some_and(|it| *it <= last_address) {
            let count = addresses.partition_point(|it| *it <= last_address);
            collect_node_entries(child, &addresses[..count], entries);
            addresses = &addresses[count - usize::from(addresses[count - 1] == last_address)..];
        }
    }
}
