//! The index's snapshot format: a version byte, the tree's height, and its nodes in pre-order.
//!
//! A node starts with one byte, its number of children or entries. A branch continues with its
//! fingerprints and its children. An entry is its ID, timestamp, location and author tag. Integers
//! are little-endian.

use std::io::{self, Read, Write};
use std::sync::Arc;

use lumen_core::{IdPrefix, Timestamp};

use super::accumulator::Fingerprints;
use super::node::{BranchNode, MAX_BRANCH_CHILDREN, MAX_LEAF_ENTRIES, Node, NodeContent};
use super::{IndexEntry, RegionIndex};
use crate::lthash::LtHash;

const FORMAT_VERSION: u8 = 3;
const ENTRY_BYTES: usize = 34;
/// The same format without author tags.
const UNTAGGED_VERSION: u8 = 2;
const UNTAGGED_ENTRY_BYTES: usize = 32;
const MAX_HEIGHT: u8 = 16;

impl RegionIndex {
    /// Serializes entries and fingerprints, with a format version. The caller adds a checksum and
    /// buffering. Each written part is released at once, so a snapshot retains only what is unwritten.
    pub fn write_to(self, writer: &mut dyn Write) -> io::Result<()> {
        writer.write_all(&[FORMAT_VERSION, self.get_height() as u8])?;
        self.root
            .into_iter()
            .try_for_each(|root| write_node(root, writer))
    }

    /// Reads exactly the bytes that [`write_to`](Self::write_to) wrote. The structure is
    /// validated; the fingerprints are not recomputed. Entries of version 2 get the author tag 0.
    pub fn read_from(reader: &mut dyn Read) -> io::Result<Self> {
        Self::read_with_visitor(reader, &mut |_| {})
    }

    /// Like [`read_from`](Self::read_from). Passes the entries to `visit_entries` while they are in the
    /// CPU's cache, which saves a scan.
    pub fn read_with_visitor(
        reader: &mut dyn Read,
        visit_entries: &mut dyn FnMut(&[IndexEntry]),
    ) -> io::Result<Self> {
        let root = match read_array(reader)? {
            [FORMAT_VERSION | UNTAGGED_VERSION, 0] => None,
            [FORMAT_VERSION, height @ ..=MAX_HEIGHT] => {
                Some(NodeReader::<ENTRY_BYTES>::new(reader, visit_entries).read_node(height)?)
            }
            [UNTAGGED_VERSION, height @ ..=MAX_HEIGHT] => Some(
                NodeReader::<UNTAGGED_ENTRY_BYTES>::new(reader, visit_entries).read_node(height)?,
            ),
            [version, height] => {
                return Err(create_error(format!(
                    "unsupported version {version} or height {height}"
                )));
            }
        };
        Ok(Self { root })
    }
}

fn write_node(node: Node, writer: &mut dyn Write) -> io::Result<()> {
    match node.content {
        NodeContent::Leaf(entries) => {
            let mut buffer = [[0; ENTRY_BYTES]; MAX_LEAF_ENTRIES];
            for (bytes, entry) in buffer.iter_mut().zip(entries.iter()) {
                bytes[..16].copy_from_slice(&entry.id.0);
                bytes[16..24].copy_from_slice(&entry.timestamp.0.to_le_bytes());
                bytes[24..32].copy_from_slice(&entry.location.to_le_bytes());
                bytes[32..].copy_from_slice(&entry.author_tag.to_le_bytes());
            }
            writer.write_all(&[entries.len() as u8])?;
            writer.write_all(buffer[..entries.len()].as_flattened())
        }
        NodeContent::Branch(branch) => {
            writer.write_all(&[branch.children.len() as u8])?;
            writer.write_all(&branch.fingerprints.hash.to_bytes())?;
            writer.write_all(
                branch
                    .fingerprints
                    .sketch
                    .map(u32::to_le_bytes)
                    .as_flattened(),
            )?;
            Arc::unwrap_or_clone(branch)
                .children
                .into_iter()
                .try_for_each(|child| write_node(child, writer))
        }
    }
}

/// Reads a tree whose entries have `LENGTH` bytes.
struct NodeReader<'a, const LENGTH: usize> {
    reader: &'a mut dyn Read,
    visit_entries: &'a mut dyn FnMut(&[IndexEntry]),
    last_key: Option<u128>,
    /// These two buffers serve every leaf.
    encoded_entries: [[u8; LENGTH]; MAX_LEAF_ENTRIES],
    entries: Vec<IndexEntry>,
}

impl<'a, const LENGTH: usize> NodeReader<'a, LENGTH> {
    fn new(reader: &'a mut dyn Read, visit_entries: &'a mut dyn FnMut(&[IndexEntry])) -> Self {
        Self {
            reader,
            visit_entries,
            last_key: None,
            encoded_entries: [[0; LENGTH]; MAX_LEAF_ENTRIES],
            entries: Vec::new(),
        }
    }

    fn read_node(&mut self, height: u8) -> io::Result<Node> {
        if height == 1 {
            return self.read_leaf();
        }
        let child_count = self.read_length(MAX_BRANCH_CHILDREN)?;
        let mut fingerprints = Fingerprints::EMPTY;
        fingerprints.hash = LtHash::from_bytes(&read_array(self.reader)?);
        let mut sums = fingerprints.sketch.map(u32::to_le_bytes);
        self.reader.read_exact(sums.as_flattened_mut())?;
        fingerprints.sketch = sums.map(u32::from_le_bytes);
        let mut children = Vec::with_capacity(child_count);
        for _ in 0..child_count {
            children.push(self.read_node(height - 1)?);
        }
        Ok(Node::from_branch(Arc::new(BranchNode {
            children,
            fingerprints,
        })))
    }

    fn read_leaf(&mut self) -> io::Result<Node> {
        let entry_count = self.read_length(MAX_LEAF_ENTRIES)?;
        let encoded_entries = &mut self.encoded_entries[..entry_count];
        self.reader.read_exact(encoded_entries.as_flattened_mut())?;
        self.entries.clear();
        self.entries
            .extend(encoded_entries.iter().map(decode_entry));
        for IndexEntry { id, .. } in &self.entries {
            let key = id.to_u128();
            if self.last_key.replace(key) >= Some(key) {
                return Err(create_error(format!("ID {id} is out of order")));
            }
        }
        (self.visit_entries)(&self.entries);
        Ok(Node::from_entries(&self.entries))
    }

    fn read_length(&mut self, max_length: usize) -> io::Result<usize> {
        let length = usize::from(u8::from_le_bytes(read_array(self.reader)?));
        if !(1..=max_length).contains(&length) {
            return Err(create_error(format!(
                "node length {length} is not in 1..={max_length}"
            )));
        }
        Ok(length)
    }
}

#[inline]
fn decode_entry<const LENGTH: usize>(encoded: &[u8; LENGTH]) -> IndexEntry {
    let (words, tag) = encoded.as_chunks();
    IndexEntry {
        id: IdPrefix(encoded.as_chunks().0[0]),
        timestamp: Timestamp(i64::from_le_bytes(words[2])),
        location: u64::from_le_bytes(words[3]),
        author_tag: tag.try_into().map_or(0, u16::from_le_bytes),
    }
}

fn read_array<const LENGTH: usize>(reader: &mut (impl Read + ?Sized)) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn create_error(reason: String) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("invalid region index: {reason}"),
    )
}
