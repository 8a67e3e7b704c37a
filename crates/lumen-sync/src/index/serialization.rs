//! The index's snapshot format: a version byte, the tree's height, and its nodes in pre-order.
//!
//! A node starts with one byte, its number of children or entries. A branch continues with its
//! fingerprints and its children. An entry is its ID, timestamp and location. Integers are little-endian.

use std::io::{self, Read, Write};
use std::sync::Arc;

use lumen_core::{IdPrefix, Timestamp};

use super::accumulator::Fingerprints;
use super::node::{Branch, Content, MAX_BRANCH_CHILDREN, MAX_LEAF_ENTRIES, Node};
use super::{IndexEntry, RegionIndex};
use crate::lthash::LtHash;

const FORMAT_VERSION: u8 = 2;
const ENTRY_BYTES: usize = 32;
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
    /// validated; the fingerprints are not recomputed.
    pub fn read_from(reader: &mut dyn Read) -> io::Result<Self> {
        let root = match read_array(reader)? {
            [FORMAT_VERSION, 0] => None,
            [FORMAT_VERSION, height @ ..=MAX_HEIGHT] => Some(read_node(reader, height, &mut None)?),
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
        Content::Leaf(entries) => {
            let mut buffer = [[0; ENTRY_BYTES]; MAX_LEAF_ENTRIES];
            for (bytes, entry) in buffer.iter_mut().zip(entries.iter()) {
                bytes[..16].copy_from_slice(&entry.id.0);
                bytes[16..24].copy_from_slice(&entry.timestamp.0.to_le_bytes());
                bytes[24..].copy_from_slice(&entry.location.to_le_bytes());
            }
            writer.write_all(&[entries.len() as u8])?;
            writer.write_all(buffer[..entries.len()].as_flattened())
        }
        Content::Branch(branch) => {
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

fn read_node(reader: &mut dyn Read, height: u8, last_key: &mut Option<u128>) -> io::Result<Node> {
    let length = usize::from(u8::from_le_bytes(read_array(reader)?));
    let max_length = if height > 1 {
        MAX_BRANCH_CHILDREN
    } else {
        MAX_LEAF_ENTRIES
    };
    if !(1..=max_length).contains(&length) {
        return Err(create_error(format!(
            "node length {length} is not in 1..={max_length}"
        )));
    }
    if height > 1 {
        let mut fingerprints = Fingerprints::EMPTY;
        fingerprints.hash = LtHash::from_bytes(&read_array(reader)?);
        for sum in &mut fingerprints.sketch {
            *sum = u32::from_le_bytes(read_array(reader)?);
        }
        let mut children = Vec::with_capacity(length);
        for _ in 0..length {
            children.push(read_node(reader, height - 1, last_key)?);
        }
        return Ok(Node::from_branch(Arc::new(Branch {
            children,
            fingerprints,
        })));
    }
    let mut buffer = [0; MAX_LEAF_ENTRIES * ENTRY_BYTES];
    reader.read_exact(&mut buffer[..length * ENTRY_BYTES])?;
    let mut entries = Vec::with_capacity(length);
    for entry_bytes in &buffer.as_chunks::<ENTRY_BYTES>().0[..length] {
        let bytes = &mut &entry_bytes[..];
        let id = IdPrefix(read_array(bytes)?);
        let key = id.to_u128();
        if last_key.replace(key) >= Some(key) {
            return Err(create_error(format!("ID {id} is out of order")));
        }
        entries.push(IndexEntry {
            id,
            timestamp: Timestamp(i64::from_le_bytes(read_array(bytes)?)),
            location: u64::from_le_bytes(read_array(bytes)?),
        });
    }
    Ok(Node::from_entries(&entries))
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
