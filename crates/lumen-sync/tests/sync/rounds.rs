//! Rounds between honest sides.

use lumen_core::AddressRange;
use lumen_sync::{IndexEntry, MAX_MESSAGE_BYTES, Round, RoundInput, RoundOptions};
use rand::RngExt;

use crate::harness::*;

#[test]
fn round_finds_the_exact_difference_for_arbitrary_sets_ranges_and_timestamps() {
    for seed in 0..1000 {
        let inputs = generate_inputs(seed, 13);
        let expected = compute_difference(&inputs);
        let outcome = run_round(&inputs, create_options(seed), seed % 7 == 0);
        assert!(outcome.sent_ids == expected, "seed = {seed}");
        assert!(outcome.has_equal_digests(), "seed = {seed}");
        assert_eq!(
            outcome.rounds[0].is_agreed(),
            expected.iter().all(|ids| ids.is_empty()),
            "seed = {seed}"
        );
    }
}

#[test]
fn round_that_opens_with_a_sketch_finds_the_exact_difference() {
    for seed in 0..1000 {
        let inputs = generate_inputs(seed, 9);
        let opening = Round::initiate_with_sketches(
            inputs[0].clone(),
            create_options(seed),
            seed as usize % 400,
        );
        let outcome = continue_round(&inputs, opening);
        assert!(
            outcome.sent_ids == compute_difference(&inputs),
            "seed = {seed}"
        );
        assert!(outcome.has_equal_digests(), "seed = {seed}");
    }
}

#[test]
fn sketches_in_the_request_resolve_the_expected_difference_in_the_response() {
    let entries = generate_entries(&mut create_rng(0), 30_000, AddressRange::FULL, 3);
    for (estimate, missing_count, expected_message_count) in [
        (0, 1, 2),
        (0, 63, 2),
        (0, 64, 4),
        (600, 640, 2),
        (4000, 3800, 2),
        (4001, 3800, 4),
    ] {
        let inputs = [&entries[missing_count..], &entries].map(|it| create_input(&[it]));
        let opening = Round::initiate_with_sketches(inputs[0].clone(), create_options(0), estimate);
        let outcome = continue_round(&inputs, opening);
        assert_eq!(outcome.sent_ids[1].len(), missing_count);
        assert_eq!(outcome.messages.len(), expected_message_count);
    }
}

#[test]
fn ranges_that_overlap_at_both_ends_reconcile_both_arcs() {
    let entries = generate_entries(&mut create_rng(0), 30_000, AddressRange::FULL, 3);
    let mut inputs = [
        create_input(&[&entries[300..]]),
        create_input(&[&entries[..29_000]]),
    ];
    inputs[0].range = AddressRange::new(0xe000_0001, 0xc000_0000);
    inputs[1].range = AddressRange::new(0x8000_0003, 0xa000_0000);
    let outcome = run_round(&inputs, create_options(0), false);
    assert_eq!(outcome.rounds[0].covered_ranges().len(), 2);
    assert!(outcome.sent_ids == compute_difference(&inputs) && outcome.has_equal_digests());
}

#[test]
fn arrival_that_its_side_has_not_stored_is_still_sent() {
    let entries = generate_entries(&mut create_rng(0), 100, AddressRange::FULL, 3);
    for side in 0..2 {
        let mut inputs = [create_input(&[&entries]), create_input(&[&entries])];
        inputs[side] = create_input(&[&entries[1..]]);
        inputs[side].recent_arrivals = vec![entries[0].id];
        let outcome = run_round(&inputs, create_options(0), false);
        assert!(outcome.sent_ids == compute_difference(&inputs) && outcome.has_equal_digests());
    }
}

#[test]
fn records_in_flight_do_not_prevent_agreement() {
    let entries = generate_entries(&mut create_rng(0), 5000, AddressRange::FULL, 3);
    let mut inputs = [
        create_input(&[&entries[..20], &entries[40..]]),
        create_input(&[&entries[20..]]),
    ];
    // Each side also proposes records that the other side received long ago.
    inputs[0].recent_arrivals = entries[..20]
        .iter()
        .chain(&entries[50..70])
        .map(|entry| entry.id)
        .collect();
    inputs[1].recent_arrivals = entries[20..60].iter().map(|entry| entry.id).collect();
    let outcome = run_round(&inputs, create_options(0), false);
    assert!(outcome.rounds[0].is_agreed());
    assert!(outcome.count_bytes() < 100 + 70 * 8);

    let outcome = run_round(
        &inputs,
        RoundOptions {
            salt: 0,
            excludes_recent_arrivals: false,
        },
        false,
    );
    assert!(outcome.sent_ids == compute_difference(&inputs) && outcome.has_equal_digests());
}

#[test]
fn exclusion_leaves_out_exactly_the_proposed_records() {
    for seed in 0..300 {
        let mut inputs = generate_inputs(seed, 9);
        let mut expected = compute_difference(&inputs);
        let rng = &mut create_rng(seed);
        for input in &mut inputs {
            let ids = input
                .index
                .iter_range(AddressRange::FULL)
                .map(|entry| entry.id);
            input.recent_arrivals = ids.filter(|_| rng.random()).take(100).collect();
            expected
                .iter_mut()
                .for_each(|ids| ids.retain(|id| !input.recent_arrivals.contains(id)));
        }
        let outcome = run_round(&inputs, create_options(seed), false);
        assert!(
            outcome.sent_ids == expected && outcome.has_equal_digests(),
            "seed = {seed}"
        );
    }
}

#[test]
fn agreement_costs_one_round_trip_and_bounded_bytes_at_any_write_rate() {
    let entries = generate_entries(&mut create_rng(0), 20_000, AddressRange::FULL, 3);
    let mut input = create_input(&[&entries]);
    for (arrival_count, max_bytes) in [(0, 100), (250, 2100), (251, 100), (10_000, 100)] {
        input.recent_arrivals = entries[..arrival_count]
            .iter()
            .map(|entry| entry.id)
            .collect();
        let outcome = run_round(&[input.clone(), input.clone()], create_options(0), false);
        assert!(outcome.rounds[0].is_agreed() && outcome.messages.len() == 2);
        assert!(
            outcome.count_bytes() <= max_bytes,
            "arrival_count = {arrival_count}"
        );
    }
}

#[test]
fn collisions_in_every_cheap_fingerprint_are_detected_and_repaired_by_the_fallback() {
    for (seed, pair_count) in [(0, 1), (1, 30), (3, 3000)] {
        let entries = generate_entries(&mut create_rng(seed), 10_000, AddressRange::FULL, seed);
        // A pair has one timestamp and differs only in the last bit of its IDs.
        let mut colliding = entries.clone();
        colliding[..pair_count]
            .iter_mut()
            .for_each(|entry| entry.id.0[15] ^= 1);
        let inputs = [create_input(&[&entries]), create_input(&[&colliding])];
        let outcome = run_round(&inputs, create_options(seed), false);
        assert!(!outcome.rounds[0].is_agreed() && !outcome.has_equal_digests());
        let outcome = run_round(&inputs, create_options(seed), true);
        assert!(outcome.sent_ids == compute_difference(&inputs) && outcome.has_equal_digests());
    }
}

#[test]
fn rounds_terminate_when_all_records_share_a_few_tags() {
    for seed in 0..200 {
        let inputs = generate_inputs(seed, 12).map(|input| {
            let mut entries: Vec<IndexEntry> = input.index.iter_range(AddressRange::FULL).collect();
            entries
                .iter_mut()
                .for_each(|entry| entry.id.0[2 + seed as usize % 2..7].fill(0));
            create_input(&[&entries])
        });
        let expected = compute_difference(&inputs);
        let outcome = run_round(&inputs, create_options(seed), false);
        let is_complete = (0..2).all(|side| outcome.sent_ids[side].is_superset(&expected[side]));
        assert!(is_complete || !outcome.has_equal_digests(), "seed = {seed}");
        assert!(
            run_round(&inputs, create_options(seed), true).sent_ids == expected,
            "seed = {seed}"
        );
    }
}

#[test]
fn actions_beyond_the_message_size_limit_follow_in_later_messages() {
    let entries = generate_entries(&mut create_rng(0), 4_600_000, AddressRange::FULL, 0);
    let inputs = [
        create_input(&[&entries[..2_300_000]]),
        create_input(&[&entries[2_300_000..]]),
    ];
    let outcome = run_round(&inputs, create_options(0), false);
    assert!(outcome.count_bytes() > MAX_MESSAGE_BYTES);
    assert!(
        outcome
            .messages
            .iter()
            .all(|message| message.len() <= MAX_MESSAGE_BYTES)
    );
    assert!(
        outcome.sent_ids.iter().all(|ids| ids.len() == 2_300_000) && outcome.has_equal_digests()
    );
}

#[test]
fn bytes_follow_the_difference_whatever_the_set_size_and_timestamps() {
    for (seed, record_count) in (0..5).flat_map(|seed| [(seed, 10_000), (seed, 200_000)]) {
        let range = AddressRange::new(0xfff0_0000, 1 << 21);
        let entries = generate_entries(&mut create_rng(seed), record_count, range, seed);
        for (responder_missing_count, max_bytes) in [(0, 7_000), (500, 16_000)] {
            let inputs = [
                &entries[1000 - responder_missing_count..],
                &entries[..record_count - responder_missing_count],
            ]
            .map(|entries| RoundInput {
                range,
                ..create_input(&[entries])
            });
            let outcome = run_round(&inputs, create_options(seed), false);
            assert!(outcome.has_equal_digests(), "seed = {seed}");
            assert!(
                outcome.messages.len() <= 9,
                "seed = {seed}, sizes = {:?}",
                outcome.messages.iter().map(Vec::len).collect::<Vec<_>>()
            );
            assert!(
                outcome.count_bytes() <= max_bytes,
                "seed = {seed}, bytes = {}",
                outcome.count_bytes()
            );
        }
    }
}

#[test]
fn missing_record_with_the_tag_of_a_shared_record_needs_no_fallback() {
    let entries = generate_entries(&mut create_rng(0), 20_000, AddressRange::FULL, 3);
    let mut colliding = entries[0];
    colliding.id.0[15] ^= 1;
    let mut inputs = [
        create_input(&[&entries]),
        create_input(&[&entries, &[colliding]]),
    ];
    for _ in 0..2 {
        inputs.reverse();
        let outcome = run_round(&inputs, create_options(0), false);
        assert!(outcome.sent_ids == compute_difference(&inputs) && outcome.has_equal_digests());
    }
}

/// Retractions choose their address, so any number of them can share one.
#[test]
fn round_and_fallback_resolve_more_records_at_one_address_than_a_list_holds() {
    for (seed, counts) in (0..).zip([
        [70_000, 1, 0],
        [70_000, 0, 300],
        [150_000, 20_000, 20_000],
        [100, 90_000, 80_000],
    ]) {
        let rng = &mut create_rng(seed);
        let crowded = AddressRange::new(0x9876_5432, 1);
        let [shared, first, second] = counts.map(|count| generate_entries(rng, count, crowded, 0));
        let others = generate_entries(rng, 20_000, AddressRange::FULL, 3);
        let inputs = [first, second].map(|own| create_input(&[&shared, &others, &own]));
        run_round(&inputs, create_options(seed), false);
        let outcome = run_round(&inputs, create_options(seed), true);
        assert!(
            outcome.has_equal_digests() && outcome.sent_ids == compute_difference(&inputs),
            "{counts:?}"
        );
    }
}
