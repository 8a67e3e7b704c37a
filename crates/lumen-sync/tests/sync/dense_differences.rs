//! Differences that cost much less than one sketch sum per record.

use lumen_core::{AddressRange, Timestamp};
use lumen_sync::{IndexEntry, Round, RoundInput};
use rand::RngExt;

use crate::harness::*;

const RECORD_COUNT: usize = 60_000;

/// One record per minute, the latest first.
fn generate_history(seed: u64) -> Vec<IndexEntry> {
    let mut entries = generate_entries(&mut create_rng(seed), RECORD_COUNT, AddressRange::FULL, 0);
    for (entry, minutes) in entries.iter_mut().zip(0..) {
        entry.timestamp = Timestamp(NOW - minutes * 60_000_000);
    }
    entries
}

fn create_gap_inputs(seed: u64, missing_count: usize) -> [RoundInput; 2] {
    let entries = generate_history(seed);
    [
        create_input(&[&entries[..40_000], &entries[40_000 + missing_count..]]),
        create_input(&[&entries]),
    ]
}

fn create_partition_inputs(seed: u64, initiator_count: usize) -> [RoundInput; 2] {
    let mut entries = generate_history(seed);
    let (recent, shared) = entries.split_at_mut(6000);
    recent.sort_by_key(|entry| entry.location);
    let (first, second) = recent.split_at(initiator_count);
    [first, second].map(|own| create_input(&[shared, own]))
}

#[track_caller]
fn assert_cost(inputs: &[RoundInput; 2], max_bytes: usize, max_message_count: usize) {
    for is_fallback in [false, true] {
        let outcome = run_round(inputs, create_options(1), is_fallback);
        assert!(outcome.sent_ids == compute_difference(inputs) && outcome.has_equal_digests());
        let sizes: Vec<_> = outcome.messages.iter().map(Vec::len).collect();
        assert!(
            outcome.count_bytes() <= max_bytes && sizes.len() <= max_message_count,
            "sizes = {sizes:?}"
        );
    }
}

#[test]
fn half_of_one_timestamp_costs_under_12_bits_per_record() {
    let entries = generate_entries(&mut create_rng(0), RECORD_COUNT, AddressRange::FULL, 0);
    let mut inputs = [&entries[..RECORD_COUNT / 2], &entries].map(|part| create_input(&[part]));
    for _ in 0..2 {
        assert_cost(&inputs, RECORD_COUNT / 2 * 12 / 8, 7);
        inputs.reverse();
    }
}

#[test]
fn healed_partition_costs_under_2_bytes_per_record() {
    for (seed, initiator_count) in [(0, 1500), (1, 3000), (2, 4500)] {
        assert_cost(&create_partition_inputs(seed, initiator_count), 12_000, 9);
    }
}

#[test]
fn consecutive_old_records_cost_a_constant_number_of_bytes() {
    for (seed, missing_count) in [(0, 900), (1, 10_000)] {
        assert_cost(&create_gap_inputs(seed, missing_count), 1500, 4);
    }
}

#[test]
fn flipped_bits_in_histograms_gaps_and_filters_never_panic() {
    let (rng, mut error_count) = (&mut create_rng(0), 0);
    for inputs in [create_gap_inputs(0, 900), create_partition_inputs(0, 1500)] {
        for salt in 0..200 {
            let (initiator, request) = Round::initiate(inputs[0].clone(), create_options(salt));
            let mut rounds = [initiator, Round::respond(inputs[1].clone())];
            let (mut result, mut side) = (rounds[1].handle_message(&request), 0);
            while let Some(mut message) = result.as_mut().ok().and_then(|step| step.message.take())
            {
                let offset = rng.random_range(0..message.len());
                message[offset] ^= u8::from(rng.random_bool(0.5)) << rng.random_range(0..8);
                (result, side) = (rounds[side].handle_message(&message), 1 - side);
            }
            error_count += usize::from(result.is_err());
        }
    }
    assert!(error_count > 40, "error_count = {error_count}");
}
