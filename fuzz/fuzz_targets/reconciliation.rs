//! Reconciliation messages, sketches included.
//!
//! The input is: scenario, message index, message. Two real sides run the scenario's round, in which
//! the message at that index is replaced.
#![no_main]

use std::ops::Range;
use std::sync::LazyLock;

use lumen_fuzz::write_seeds;
use lumen_sync::{
    AddressRange, IdPrefix, IndexEntry, MAX_MESSAGE_BYTES, RegionIndex, Round, RoundInput,
    RoundOptions, Timestamp,
};

const TIMESTAMP_LIMIT: Timestamp = Timestamp(1_800_000_000_000_000);

/// The record numbers of the initiator and of the responder.
static SCENARIOS: LazyLock<[[RoundInput; 2]; 6]> = LazyLock::new(|| {
    [
        [0..0, 0..50],
        [0..20, 0..20],
        [0..40, 10..60],
        [0..1000, 0..1008],
        [0..1000, 6..1005],
        [0..1500, 100..1560],
    ]
    .map(|sides| sides.map(create_input))
});

libfuzzer_sys::fuzz_target!(init: write_seeds("reconciliation", create_seeds()), |input: &[u8]| {
    if let [scenario, replaced_index, replacement @ ..] = input {
        run_round(*scenario, |index, message| {
            if index == usize::from(replaced_index % 8) {
                *message = replacement.to_vec();
            }
        });
    }
});

fn create_input(record_numbers: Range<u32>) -> RoundInput {
    let create_entry = |number: u32| {
        let hash = *blake3::hash(&number.to_le_bytes()).as_bytes();
        let age_us = u64::from_le_bytes(*hash.last_chunk().unwrap()) >> (17 + hash[16] % 20);
        IndexEntry {
            id: IdPrefix(*hash.first_chunk().unwrap()),
            timestamp: Timestamp(TIMESTAMP_LIMIT.0 + 10_000_000 - age_us as i64),
            location: number.into(),
            author_tag: 0,
        }
    };
    let range = AddressRange::new(record_numbers.start << 20, 15 << 28);
    let entries: Vec<_> = record_numbers.map(create_entry).collect();
    let mut index = RegionIndex::default();
    index.insert_batch(&entries);
    let recent_arrivals = entries.iter().take(1).map(|entry| entry.id).collect();
    RoundInput {
        index,
        range,
        timestamp_limit: TIMESTAMP_LIMIT,
        recent_arrivals,
    }
}

/// The lowest bit of `scenario` selects the salted fallback.
fn run_round(scenario: u8, mut intercept_message: impl FnMut(usize, &mut Vec<u8>)) {
    let inputs = &SCENARIOS[usize::from(scenario / 2) % SCENARIOS.len()];
    let initiate = [Round::initiate, Round::initiate_fallback][usize::from(scenario % 2)];
    let options = RoundOptions {
        salt: 1,
        excludes_recent_arrivals: true,
    };
    let (initiator, mut message) = initiate(inputs[0].clone(), options);
    let mut rounds = [initiator, Round::respond(inputs[1].clone())];
    for index in 0.. {
        intercept_message(index, &mut message);
        let side = (index + 1) % 2;
        let Ok(step) = rounds[side].handle_message(&message) else {
            return;
        };
        for entry in step.records_to_send {
            assert_eq!(inputs[side].index.get(&entry.id), Some(entry));
            assert!(inputs[side].range.contains(entry.id.address()));
            assert!({ entry.timestamp } <= TIMESTAMP_LIMIT);
        }
        let Some(reply) = step.message else { return };
        assert!(reply.len() <= MAX_MESSAGE_BYTES);
        message = reply;
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for scenario in 0..2 * SCENARIOS.len() as u8 {
        run_round(scenario, |index, message| {
            seeds.push([&[scenario, index as u8], &message[..]].concat())
        });
    }
    seeds
}
