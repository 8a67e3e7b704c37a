//! The serialized forms: round trips, invalid input and sizes.

use lumen_core::{AddressRange, IdPrefix};
use lumen_quorum::{
    Ballot, Epoch, HistoryMap, KnownHistories, Ledger, Lineage, Rule, Tally, Voter,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{
    LINEAGE, RANGE, create_ballot, create_configuration, create_history, create_map, create_state,
    create_voter,
};

type RawConfiguration = (Epoch, Vec<u32>);
type RawBranch = (Lineage, Option<RawConfiguration>, Vec<RawConfiguration>);

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).unwrap()
}

pub fn decode_copy<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&encode_value(value)).unwrap()
}

fn decode_raw_map(range_count: usize, voter: Voter, branch: RawBranch) -> Option<HistoryMap> {
    let raw = (
        vec![RANGE; range_count],
        vec![voter],
        vec![vec![(branch, Vec::<u64>::new())]],
    );
    postcard::from_bytes(&encode_value(&raw)).ok()
}

/// 24 ranges, of which adjacent ones differ in one of their 9 voters.
fn create_slice_histories() -> HistoryMap {
    let create_entry = |index: u8| {
        let range = AddressRange::new((1 << 31) + (u32::from(index) << 20), 1 << 20);
        (
            range,
            create_history(1000 + Epoch::from(index), index..index + 9),
        )
    };
    (0..24).map(create_entry).collect()
}

#[test]
fn a_ledger_and_a_ballot_survive_a_round_trip() {
    let recovery = crate::create_recovery(&create_configuration(7, 2..5), 9);
    let history = create_history(3, 0..3).add_proposal(&create_configuration(5, 1..4), 0);
    let mut state = create_state(0, &history.merge_with(&recovery));
    let ballot = create_ballot(&state, &KnownHistories::default());
    assert_eq!(decode_copy(&ballot), ballot);
    state.set_dormant(AddressRange::new(150, 50), LINEAGE, true);
    state.record_loss(AddressRange::new(100, 10));
    state.record_lost_record(IdPrefix::from_u128(120 << 96));
    state.reserve_epoch(&[RANGE], 8);
    assert_eq!(decode_copy(state.ledger()), *state.ledger());
    let wrapping_map = HistoryMap::from_iter([(AddressRange::new(u32::MAX, 2), history)]);
    assert_eq!(decode_copy(&wrapping_map), wrapping_map);
}

#[test]
fn invalid_histories_are_rejected() {
    let valid_branch = (LINEAGE, Some((1, vec![0])), vec![]);
    let decoded = decode_raw_map(1, create_voter(0), valid_branch.clone());
    assert_eq!(decoded, Some(create_map(&create_history(1, [0]))));
    assert_eq!(
        decode_raw_map(2, create_voter(0), valid_branch.clone()),
        None
    );
    let long_voter = Voter {
        machine_id: "m".repeat(1000).into(),
        ..create_voter(0)
    };
    assert_eq!(decode_raw_map(1, long_voter, valid_branch), None);
    for (installed, proposed) in [
        (Some((1, vec![])), vec![]),
        (Some((1, vec![0; 10])), vec![]),
        (Some((1, vec![1])), vec![]),
        (Some((Epoch::MAX, vec![0])), vec![]),
        (None, vec![]),
        (None, vec![(1, vec![0]); 1000]),
    ] {
        let branch = (Lineage { id: 2, ..LINEAGE }, installed, proposed);
        assert_eq!(
            decode_raw_map(1, create_voter(0), branch.clone()),
            None,
            "{branch:?}"
        );
    }
}

#[test]
fn damaged_messages_cause_no_panic() {
    let history = create_history(3, 0..3).add_proposal(&create_configuration(5, 1..4), 0);
    let state = create_state(0, &history);
    let ballot_bytes = encode_value(&create_ballot(&state, &KnownHistories::default()));
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut decoded_count = 0;
    for _ in 0..20_000 {
        let mut bytes = ballot_bytes.clone();
        for _ in 0..rng.random_range(1..4) {
            bytes[rng.random_range(0..ballot_bytes.len())] = rng.random();
        }
        if let Ok(ballot) = postcard::from_bytes::<Ballot>(&bytes) {
            let mut tally = Tally::new(Rule::Read, &[RANGE], HistoryMap::default());
            tally.add_ballot(state.ledger().peer_id(), &ballot);
            assert!(!tally.is_decided());
            decoded_count += 1;
        }
    }
    assert!(decoded_count > 1000);
    for length in 0..ballot_bytes.len() {
        assert!(postcard::from_bytes::<Ballot>(&ballot_bytes[..length]).is_err());
    }
}

#[test]
fn a_ballot_for_one_range_fits_a_datagram() {
    let history = create_history(1000, 0..9);
    let state = create_state(0, &history);
    let known = Tally::new(Rule::Write, &[RANGE], create_map(&history)).get_known_histories();
    let get_size = |known| encode_value(&create_ballot(&state, known)).len();
    let sizes = [get_size(&known), get_size(&KnownHistories::default())];
    assert!(sizes[0] <= 48 && sizes[1] <= 850, "{sizes:?}");
}

#[test]
fn the_histories_of_a_slice_list_each_voter_once() {
    let histories = create_slice_histories();
    let voter = create_voter(0);
    let mut state = lumen_quorum::VoterState::new(Ledger::new(voter.peer_id, 0), 0);
    state.try_set_held_range(AddressRange::FULL);
    state.merge_histories(&histories);
    state.mark_as_stored(state.ledger().clone());
    let tally = Tally::new(Rule::Read, &[AddressRange::FULL], histories.clone());
    let known = tally.get_known_histories();
    let ballot = create_ballot(&state, &known);
    let sizes = [
        encode_value(&histories),
        encode_value(&known),
        encode_value(&ballot),
    ]
    .map(|it| it.len());
    assert!(
        sizes[0] <= 3500 && sizes[1] <= 200 && sizes[2] <= 512,
        "{sizes:?}"
    );
}
