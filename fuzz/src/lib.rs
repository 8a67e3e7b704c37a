//! Seed files and input framing that the fuzz targets share.

use std::fs;
use std::path::Path;

use lumen_core::{SecretKey, Timestamp, VerifiedRecord};
use lumen_sim::SimulatedDisk;

/// Unlike a length prefix, a separator stays valid when the fuzzer inserts or deletes bytes.
pub const SEPARATOR: &[u8] = b"\n--\n";

/// Splits `input` at each [`SEPARATOR`].
pub fn split_parts(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(index) = (input.windows(SEPARATOR.len())).position(|bytes| bytes == SEPARATOR) {
        parts.push(&input[..index]);
        input = &input[index + SEPARATOR.len()..];
    }
    parts.push(input);
    parts
}

/// Adds `seeds` to the corpus of `target_name`. Seeds come from the encoders, so they follow format
/// changes.
pub fn write_seeds(target_name: &str, seeds: Vec<Vec<u8>>) {
    let directory = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/corpus")).join(target_name);
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Signs `record_count` records of two authors.
pub fn create_records(record_count: u8, payload_bytes: usize) -> Vec<VerifiedRecord> {
    let sign_record = |index: u8| {
        let key = SecretKey::from_bytes([index % 2; 32]);
        VerifiedRecord::sign(&key, Timestamp(index.into()), &vec![index; payload_bytes]).unwrap()
    };
    (0..record_count).map(sign_record).collect()
}

/// Replaces the file `name` on `disk`.
pub fn write_file(disk: &SimulatedDisk, name: &str, content: &[u8]) {
    disk.mount()
        .create_file(name)
        .unwrap()
        .write_all_at(content, 0)
        .unwrap();
}

/// Returns `content` followed by its CRC-32: one copy in a state file, or the first snapshot block.
pub fn append_checksum(content: &[u8]) -> Vec<u8> {
    [content, &crc32fast::hash(content).to_le_bytes()].concat()
}
