//! Generators, and a driver that runs both sides of a round.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, IdPrefix, RING_LENGTH, Timestamp};
use lumen_sync::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const NOW: i64 = 1_800_000_000_000_000;

pub fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn generate_range(rng: &mut ChaCha8Rng) -> AddressRange {
    match rng.random_range(0..4) {
        0 => AddressRange::FULL,
        1 => AddressRange::new(rng.random(), 1 << rng.random_range(0..32)),
        _ => AddressRange::new(rng.random(), rng.random_range(1..RING_LENGTH)),
    }
}

/// `distribution` selects one timestamp, extreme values, any value, or mostly recent values.
pub fn generate_timestamp(rng: &mut ChaCha8Rng, distribution: u64) -> Timestamp {
    Timestamp(match distribution % 5 {
        0 => NOW,
        1 => [i64::MIN, -1, 0, NOW, i64::MAX][rng.random_range(0..5)],
        2 => rng.random(),
        _ => NOW - (rng.random_range(0..1i64 << 47) >> rng.random_range(0..20)),
    })
}

pub fn generate_entries(
    rng: &mut ChaCha8Rng,
    count: usize,
    range: AddressRange,
    distribution: u64,
) -> Vec<IndexEntry> {
    let generate_entry = |_| {
        let mut id: [u8; 16] = rng.random();
        let address = range
            .start()
            .wrapping_add(rng.random_range(0..range.length()) as u32);
        id[..4].copy_from_slice(&address.to_be_bytes());
        IndexEntry {
            id: IdPrefix(id),
            timestamp: generate_timestamp(rng, distribution),
            location: rng.random(),
            author_tag: 0,
        }
    };
    (0..count).map(generate_entry).collect()
}

pub fn create_input(parts: &[&[IndexEntry]]) -> RoundInput {
    let mut index = RegionIndex::default();
    parts
        .iter()
        .for_each(|entries| drop(index.insert_batch(entries)));
    RoundInput {
        index,
        range: AddressRange::FULL,
        timestamp_limit: Timestamp::MAX,
        recent_arrivals: Vec::new(),
    }
}

pub fn create_options(salt: u64) -> RoundOptions {
    RoundOptions {
        salt,
        excludes_recent_arrivals: true,
    }
}

/// A finished round. Index 0 is the initiator.
pub struct Outcome {
    pub rounds: [Round; 2],
    pub sent_ids: [BTreeSet<IdPrefix>; 2],
    pub messages: Vec<Vec<u8>>,
}

impl Outcome {
    pub fn has_equal_digests(&self) -> bool {
        self.rounds[0].compute_final_digest() == self.rounds[1].compute_final_digest()
    }

    pub fn count_bytes(&self) -> usize {
        self.messages.iter().map(Vec::len).sum()
    }
}

pub fn run_round(inputs: &[RoundInput; 2], options: RoundOptions, is_fallback: bool) -> Outcome {
    let initiate = if is_fallback {
        Round::initiate_fallback
    } else {
        Round::initiate
    };
    continue_round(inputs, initiate(inputs[0].clone(), options))
}

pub fn continue_round(inputs: &[RoundInput; 2], (initiator, request): (Round, Vec<u8>)) -> Outcome {
    let mut rounds = [initiator, Round::respond(inputs[1].clone())];
    let mut sent_ids = [BTreeSet::new(), BTreeSet::new()];
    let mut messages = vec![request];
    loop {
        let side = messages.len() % 2;
        let step = rounds[side]
            .handle_message(messages.last().unwrap())
            .unwrap();
        for entry in step.records_to_send {
            assert_eq!(inputs[side].index.get(&entry.id), Some(entry));
            assert!(sent_ids[side].insert(entry.id), "{entry:?} was sent twice");
        }
        match step.message {
            Some(message) => messages.push(message),
            None => break,
        }
    }
    for side in 0..2 {
        assert!(rounds[side].is_discovery_finished());
        let get_record = |id: &IdPrefix| (*id, inputs[side].index.get(id).unwrap().timestamp);
        let records: Vec<_> = sent_ids[side].iter().map(get_record).collect();
        rounds[1 - side].handle_received_records(&records);
    }
    assert_eq!(rounds[0].is_agreed(), rounds[1].is_agreed());
    assert_eq!(rounds[0].covered_ranges(), rounds[1].covered_ranges());
    assert_eq!(rounds[0].time_bound(), rounds[1].time_bound());
    Outcome {
        rounds,
        sent_ids,
        messages,
    }
}

/// What each side must send if nothing is excluded.
pub fn compute_difference(inputs: &[RoundInput; 2]) -> [BTreeSet<IdPrefix>; 2] {
    let is_covered = |entry: &IndexEntry| {
        inputs.iter().all(|input| {
            input.range.contains(entry.id.address()) && { entry.timestamp } <= input.timestamp_limit
        })
    };
    [0, 1].map(|side| {
        let covered = inputs[side]
            .index
            .iter_range(AddressRange::FULL)
            .filter(is_covered);
        covered
            .map(|entry| entry.id)
            .filter(|id| inputs[1 - side].index.get(id).is_none())
            .collect()
    })
}

/// Two sets with a random size, time distribution and difference.
pub fn generate_inputs(seed: u64, max_size_exponent: u32) -> [RoundInput; 2] {
    let rng = &mut create_rng(seed);
    let range = generate_range(rng);
    let mut generate_part = |distribution| {
        let max_count = 1 << rng.random_range(0..=max_size_exponent);
        let count = rng.random_range(0..max_count);
        generate_entries(rng, count, range, distribution)
    };
    let shared = [generate_part(seed), generate_part(seed)].concat();
    let mut inputs = [seed / 5, seed / 25]
        .map(|distribution| create_input(&[&shared, &generate_part(distribution)]));
    for input in &mut inputs {
        if rng.random() {
            input.range = generate_range(rng);
        }
        if rng.random_ratio(1, 3) {
            input.timestamp_limit = generate_timestamp(rng, seed);
        }
    }
    inputs
}
