use lumen_core::{ChunkState, Slice, Timestamp};
use lumen_net::PeerAddress;
use lumen_quorum::{
    Configuration, HistoryMap, KnownHistories, Ledger, Lineage, Rule, Voter, VoterHistory,
    VoterState,
};

use super::*;

const IDS: [IdPrefix; 2] = [IdPrefix([0; 16]), IdPrefix([1; 16])];

/// A holder of the whole ring. Peers 20 apart share a machine, and that of peer 0 is the author's.
pub fn create_peer(number: u8) -> Arc<PeerRecord> {
    Arc::new(PeerRecord {
        address: PeerAddress::new(PeerId([number; 32]), Vec::new()),
        machine_id: (number % 20).to_string().into(),
        version: 1,
        max_slice_length: 1 << 32,
        wire_revision: 0,
        allowance_bytes: None,
        target_range: AddressRange::FULL,
        incarnation: 0,
        started_at: Timestamp(0),
        slice: Slice::with_state(AddressRange::FULL, ChunkState::Complete),
    })
}

fn create_histories(epoch: u64, voter_numbers: impl IntoIterator<Item = u8>) -> HistoryMap {
    let create_voter = |peer: Arc<PeerRecord>| Voter {
        peer_id: peer.peer_id(),
        machine_id: peer.machine_id.clone(),
        store_id: 0,
        incarnation: 0,
    };
    let voters = voter_numbers.into_iter().map(create_peer).map(create_voter);
    let lineage = Lineage::from_founder(1);
    let history =
        VoterHistory::from_installed(lineage, Configuration::new(epoch, voters.collect()));
    HistoryMap::from_iter([(AddressRange::FULL, history)])
}

fn create_tally(hints: &HistoryMap) -> BatchTally {
    let votes = Tally::new(Rule::Write, &[AddressRange::FULL], hints.clone());
    BatchTally::new("0".into(), IDS.to_vec(), votes)
}

/// Adds an acknowledgement of peer `number`, which has `histories`, or else holds no address.
fn add_copies(
    tally: &mut BatchTally,
    number: u8,
    histories: Option<&HistoryMap>,
    indices: &[usize],
) {
    let peer = create_peer(number);
    let mut voter = VoterState::new(Ledger::new(peer.peer_id(), 0), 0);
    if let Some(histories) = histories {
        voter.try_set_held_range(AddressRange::FULL);
        voter.merge_histories(histories);
        voter.mark_as_stored(voter.ledger().clone());
    }
    let open_ballot = voter.open_ballot(&[AddressRange::FULL]);
    let ballot = voter.close_ballot(&open_ballot, &KnownHistories::default());
    let replica = Replica {
        peer_id: peer.peer_id(),
        machine_id: peer.machine_id.clone(),
    };
    tally.add_acknowledgement(replica, &ballot, indices);
}

fn list_numbers(receipts: Vec<Receipt>) -> Vec<(Vec<IdPrefix>, Vec<u8>)> {
    let get_number = |replica: &Replica| replica.peer_id.0[0];
    (receipts.into_iter())
        .map(|(ids, replicas)| (ids, replicas.iter().map(get_number).collect()))
        .collect()
}

fn select_numbers(tally: &BatchTally, awaited: &[u8], is_spare: bool) -> Vec<u8> {
    let unasked = (1..20).rev().filter(|number| !awaited.contains(number));
    let mut candidates = unasked.map(create_peer).collect();
    let awaited = Vec::from_iter(awaited.iter().copied().map(create_peer));
    let selected = tally.select_holders(&[0], &mut candidates, &awaited, |_| is_spare);
    selected.iter().map(|peer| peer.peer_id().0[0]).collect()
}

#[test]
fn vote_counts_only_for_the_records_that_the_voter_has_acknowledged() {
    let histories = create_histories(1, 1..10);
    let mut tally = create_tally(&HistoryMap::default());
    for number in [10, 11, 1, 2, 3, 4, 4] {
        add_copies(&mut tally, number, Some(&histories), &[0, 1]);
    }
    assert_eq!(tally.take_receipts(), []);
    add_copies(&mut tally, 5, Some(&histories), &[1]);
    let replicas = vec![10, 11, 1];
    let expected = [(vec![IDS[1]], replicas.clone())];
    assert_eq!(list_numbers(tally.take_receipts()), expected);
    add_copies(&mut tally, 6, Some(&histories), &[1]);
    assert_eq!(tally.take_receipts(), []);
    let expected = [(vec![IDS[0]], replicas)];
    assert_eq!(list_numbers(tally.list_unsaved_records()), expected);
}

#[test]
fn quorum_saves_only_with_holders_on_three_machines_other_than_the_authors() {
    let histories = create_histories(1, [20, 1, 2]);
    let mut tally = create_tally(&histories);
    for number in [20, 1, 21, 2, 2] {
        add_copies(&mut tally, number, Some(&histories), &[0]);
    }
    assert!(!tally.is_replicated(0));
    add_copies(&mut tally, 3, None, &[0]);
    assert!(tally.is_replicated(0) && !tally.is_saved(0));
    add_copies(&mut tally, 4, Some(&histories), &[0]);
    let expected = [(vec![IDS[0]], vec![1, 2, 4])];
    assert_eq!(list_numbers(tally.take_receipts()), expected);
}

#[test]
fn voter_with_an_outdated_stamp_must_vote_again() {
    let (old, new) = (create_histories(1, 1..6), create_histories(2, 1..5));
    let mut tally = create_tally(&old);
    for (number, histories) in [(1, &new), (2, &old), (3, &new)] {
        add_copies(&mut tally, number, Some(histories), &[0]);
    }
    let expected = [(PeerId([2; 32]), vec![0]), (PeerId([4; 32]), Vec::new())];
    assert_eq!(tally.list_missing_voters(&[0]), expected.into());
    assert!(!tally.is_saved(0));
    add_copies(&mut tally, 2, Some(&new), &[0]);
    assert!(tally.is_saved(0));
}

#[test]
fn all_voters_are_asked_or_without_spares_only_a_quorum() {
    let tally = create_tally(&create_histories(1, 1..10));
    assert_eq!(select_numbers(&tally, &[], true).len(), 9);
    assert_eq!(select_numbers(&tally, &[], false), [9, 8, 7, 6, 5]);
    assert_eq!(select_numbers(&tally, &[1, 2, 3, 4, 19], false), [9]);
    let tally = create_tally(&create_histories(1, 1..4));
    assert_eq!(select_numbers(&tally, &[], false), [3, 2, 19]);
    let tally = create_tally(&HistoryMap::default());
    assert_eq!(select_numbers(&tally, &[], true).len(), MAX_VOTER_COUNT);
}
