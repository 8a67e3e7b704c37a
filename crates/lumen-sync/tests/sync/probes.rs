//! Probes, which compare only the root digests.

use lumen_core::{AddressRange, IdPrefix};
use lumen_sync::{Round, RoundInput, RoundStep};

use crate::harness::*;

/// Returns the initiator, and the steps of the responder and of the initiator.
fn run_probe(inputs: &[RoundInput; 2], omitted_ids: Vec<IdPrefix>) -> (Round, [RoundStep; 2]) {
    let (mut initiator, request) =
        Round::initiate_probe(inputs[0].clone(), create_options(0), omitted_ids);
    let mut responder = Round::respond(inputs[1].clone());
    let response = responder.handle_message(&request).unwrap();
    let last_step = initiator.handle_message(response.message.as_ref().unwrap());
    (initiator, [response, last_step.unwrap()])
}

#[test]
fn probe_agrees_exactly_if_the_sets_are_equal_without_the_omitted_records() {
    for seed in 0..1000 {
        let inputs = generate_inputs(seed, 6);
        let [surplus, missing] = compute_difference(&inputs);
        for omitted_count in [0, surplus.len() / 2, surplus.len()] {
            let omitted_ids = surplus.iter().copied().take(omitted_count).collect();
            assert_eq!(
                run_probe(&inputs, omitted_ids).0.is_agreed(),
                missing.is_empty() && omitted_count == surplus.len(),
                "seed = {seed}"
            );
        }
    }
}

#[test]
fn probe_of_unequal_sets_starts_no_discovery() {
    let entries = generate_entries(&mut create_rng(0), 50_000, AddressRange::FULL, 3);
    for counts in [[0, 50_000], [50_000, 0], [25_000, 50_000]] {
        let inputs = counts.map(|count| create_input(&[&entries[..count]]));
        let (initiator, [response, last_step]) = run_probe(&inputs, Vec::new());
        let entry_count = response.records_to_send.len() + last_step.records_to_send.len();
        assert_eq!(entry_count, 0, "counts = {counts:?}");
        assert!(response.message.unwrap().len() < 32 && last_step.message.is_none());
        assert!(initiator.is_discovery_finished() && !initiator.is_agreed());
    }
}
