//! Reconciles two in-memory sets: `cargo run --release -p lumen-sync --example reconcile`.

use std::hash::{BuildHasher, RandomState};

use lumen_sync::{
    AddressRange, IdPrefix, IndexEntry, RegionIndex, Round, RoundError, RoundInput, RoundOptions,
    Timestamp,
};

/// An item's ID must be a cryptographic hash, and its timestamp must be the same on both sides.
fn create_index(numbers: impl Iterator<Item = u64>) -> RegionIndex {
    let create_entry = |number: u64| {
        let hash = blake3::hash(&number.to_le_bytes());
        IndexEntry {
            id: IdPrefix(std::array::from_fn(|index| hash.as_bytes()[index])),
            timestamp: Timestamp(number as i64 * 1_000_000),
            location: number,
            author_tag: 0,
        }
    };
    let mut index = RegionIndex::default();
    index.insert_batch(&numbers.map(create_entry).collect::<Vec<_>>());
    index
}

/// Runs one round, and returns whether it proved the sets equal.
fn run_round(indexes: &mut [RegionIndex; 2], is_fallback: bool) -> Result<bool, RoundError> {
    let [initiator_input, responder_input] = indexes.clone().map(|index| RoundInput {
        index,
        range: AddressRange::FULL,
        timestamp_limit: Timestamp::MAX,
        recent_arrivals: Vec::new(),
    });
    let options = RoundOptions {
        salt: RandomState::new().hash_one(()),
        excludes_recent_arrivals: false,
    };
    let initiate = if is_fallback {
        Round::initiate_fallback
    } else {
        Round::initiate
    };
    let (initiator, request) = initiate(initiator_input, options);
    let mut rounds = [initiator, Round::respond(responder_input)];

    // In an application, `next_message` and the records travel over a connection.
    let mut received = [Vec::new(), Vec::new()];
    let (mut next_message, mut side) = (Some(request), 1);
    while let Some(message) = next_message {
        let step = rounds[side].handle_message(&message)?;
        println!(
            "side {side} reads {} bytes and sends {} records",
            message.len(),
            step.records_to_send.len()
        );
        side = 1 - side;
        received[side].extend(step.records_to_send);
        next_message = step.message;
    }
    for (side, entries) in received.iter().enumerate() {
        indexes[side].insert_batch(entries);
        let records: Vec<_> = entries
            .iter()
            .map(|entry| (entry.id, entry.timestamp))
            .collect();
        rounds[side].handle_received_records(&records);
    }
    Ok(rounds[0].compute_final_digest() == rounds[1].compute_final_digest())
}

fn main() -> Result<(), RoundError> {
    let mut indexes = [
        create_index(0..99_000),
        create_index((0..100_000).filter(|number| number % 5_000 != 0)),
    ];
    let mut is_fallback = false;
    while !run_round(&mut indexes, is_fallback)? {
        is_fallback = true;
    }
    println!(
        "the sides hold {} and {} records",
        indexes[0].len(),
        indexes[1].len()
    );
    Ok(())
}
