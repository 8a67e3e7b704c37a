//! Probes, which compare the root digests or one sketch.

use std::collections::BTreeSet;

use lumen_core::{AddressRange, IdPrefix, Timestamp};
use lumen_sync::{
    Containment, Round, RoundInput, RoundStep, SetSketch, compute_tag, find_tagged_entries,
};

use crate::harness::*;

/// Returns the initiator, and the steps of the responder and of the initiator.
fn run_probe(inputs: &[RoundInput; 2]) -> (Round, [RoundStep; 2]) {
    let (mut initiator, request) = Round::initiate_probe(inputs[0].clone(), create_options(0));
    let mut responder = Round::respond(inputs[1].clone());
    let response = responder.handle_message(&request).unwrap();
    let last_step = initiator.handle_message(response.message.as_ref().unwrap());
    (initiator, [response, last_step.unwrap()])
}

#[test]
fn probe_agrees_exactly_if_the_sets_are_equal() {
    for seed in 0..1000 {
        let inputs = generate_inputs(seed, 6);
        let is_equal = compute_difference(&inputs).iter().all(|ids| ids.is_empty());
        assert_eq!(run_probe(&inputs).0.is_agreed(), is_equal, "seed = {seed}");
    }
}

fn compare_sketch(
    sketch: &SetSketch,
    own: &RoundInput,
    omitted_ids: &[IdPrefix],
) -> Option<Containment> {
    let mut containment = sketch.compare(own.index.clone(), omitted_ids)?;
    let entries = find_tagged_entries(own.index.clone(), own.range, &containment.tags);
    containment.identify_own_records(entries.iter().map(|entry| entry.id));
    Some(containment)
}

fn receive_sketch(input: &RoundInput, range: AddressRange) -> SetSketch {
    let message = SetSketch::encode(input.index.clone(), range, 7, [0; 16]);
    assert!(message.len() < 280);
    SetSketch::decode(&message, range, 7).unwrap()
}

#[test]
fn sketch_proves_containment_exactly_with_all_missing_records() {
    let mut proof_counts = [0; 2];
    for seed in 0..1000 {
        let mut inputs = generate_inputs(seed, 7);
        let range = inputs[0].range;
        for input in &mut inputs {
            (input.range, input.timestamp_limit) = (range, Timestamp::MAX);
        }
        let [surplus, missing] = compute_difference(&inputs).map(Vec::from_iter);
        let sketch = receive_sketch(&inputs[1], range);
        let shared = (inputs[0].index.iter_range(range)).filter(|it| !surplus.contains(&it.id));
        let shared_ids = Vec::from_iter(shared.map(|entry| entry.id).take(3));
        // The second list wrongly omits some records that both sides have.
        let omissions = [
            (Vec::new(), surplus.len()),
            (
                [&surplus[..], &shared_ids].concat(),
                shared_ids.len().min(surplus.len()),
            ),
        ];
        for (index, (omitted_ids, further_count)) in omissions.into_iter().enumerate() {
            let compare = || compare_sketch(&sketch, &inputs[0], &omitted_ids);
            let is_decodable = missing.len() + further_count < 64;
            assert_eq!(compare().is_some(), is_decodable, "seed = {seed}");
            let Some(containment) = compare() else {
                continue;
            };
            assert_eq!(
                BTreeSet::from_iter(containment.tags.iter().copied()),
                BTreeSet::from_iter(missing.iter().map(compute_tag))
            );
            let (remote, tags) = (inputs[1].index.clone(), &containment.tags);
            let found = find_tagged_entries(remote, range, tags);
            let ids = Vec::from_iter(found.iter().map(|entry| entry.id));
            assert!(containment.is_proven_by(&ids), "seed = {seed}");
            assert!(ids.is_empty() || !compare().unwrap().is_proven_by(&ids[1..]));
            proof_counts[index] += 1;
        }
    }
    assert!(500 < proof_counts[0] && proof_counts[0] < proof_counts[1]);
}

#[test]
fn record_with_the_tag_of_a_missing_one_proves_nothing() {
    let entries = generate_entries(&mut create_rng(0), 100, AddressRange::FULL, 3);
    let mut colliding = entries[0];
    colliding.id.0[15] ^= 1;
    let own = create_input(&[&entries[1..], &[colliding]]);
    let sketch = receive_sketch(&create_input(&[&entries]), AddressRange::FULL);
    let containment = compare_sketch(&sketch, &own, &[]).unwrap();
    assert!(containment.tags.is_empty() && !containment.is_proven_by(&[]));
}

#[test]
fn probe_of_unequal_sets_starts_no_discovery() {
    let entries = generate_entries(&mut create_rng(0), 50_000, AddressRange::FULL, 3);
    for counts in [[0, 50_000], [50_000, 0], [25_000, 50_000]] {
        let inputs = counts.map(|count| create_input(&[&entries[..count]]));
        let (initiator, [response, last_step]) = run_probe(&inputs);
        let entry_count = response.records_to_send.len() + last_step.records_to_send.len();
        assert_eq!(entry_count, 0, "counts = {counts:?}");
        assert!(response.message.unwrap().len() < 32 && last_step.message.is_none());
        assert!(initiator.is_discovery_finished() && !initiator.is_agreed());
    }
}
