//! Rounds between honest sides.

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
