//! The rules that keep proposals from blocking a range.

use lumen_quorum::{KnownHistories, Probe, VoterHistory};

use crate::encoding::decode_copy;
use crate::{RANGE, create_configuration, create_history, create_map, create_state, create_voter};

/// A probe for `epoch` that the first `reply_count` peers have answered twice, each with epoch 3.
fn run_probe(epoch: u64, reply_count: u8) -> Probe {
    let mut probe = Probe::new(epoch);
    for index in 0..reply_count {
        let mut state = create_state(index, &create_history(3, 0..3));
        for _ in 0..2 {
            let reply = lumen_quorum::ProbeReply {
                used_epoch: state.reserve_epoch(&[RANGE], epoch),
                ballot: crate::create_ballot(&state, &KnownHistories::default()),
            };
            probe.add_reply(state.ledger().peer_id(), reply);
        }
    }
    probe
}

#[test]
fn a_proposal_needs_an_unused_epoch_and_replies_of_a_quorum() {
    let create = |probe: Probe| probe.create_configuration((0..5).map(create_voter).collect());
    assert_eq!(create(run_probe(4, 3)), Some(create_configuration(4, 0..5)));
    assert_eq!(create(run_probe(4, 2)), None);
    assert_eq!(create(run_probe(3, 3)), None);
    assert_eq!(run_probe(3, 3).find_retry_epoch(), Some(4));
}

#[test]
fn the_empty_ballot_of_a_failed_disk_names_no_voter() {
    let (mut probe, voter) = (Probe::new(1), create_voter(1));
    let (ballot, used_epoch) = (lumen_quorum::Ballot::default(), 0);
    probe.add_reply(
        voter.peer_id,
        lumen_quorum::ProbeReply { ballot, used_epoch },
    );
    assert_eq!(probe.identify_voter(voter.peer_id, &voter.machine_id), None);
}

#[test]
fn a_repeated_proposal_adds_nothing() {
    let history = create_history(1, 0..3).add_proposal(&create_configuration(2, 1..4), 0);
    assert_eq!(
        history.add_proposal(&create_configuration(3, 1..4), 0),
        history
    );
}

#[test]
fn failed_recoveries_leave_a_ledger_that_can_be_decoded() {
    let mut state = create_state(0, &create_history(1, 0..3));
    for epoch in 2..200 {
        let recovery = crate::create_recovery(&create_configuration(epoch, [0]), epoch);
        assert!(state.accept_recovery(&create_map(&recovery)) || epoch > 100);
    }
    assert_eq!(decode_copy(state.ledger()), *state.ledger());
}

#[test]
fn failed_attempts_leave_a_history_that_can_be_decoded() {
    let add_proposal = |history: VoterHistory, epoch: u64| {
        history.add_proposal(&create_configuration(epoch, [0, 1, 3 + epoch as u8 % 2]), 0)
    };
    let histories = create_map(&(2..400).fold(create_history(1, 0..3), add_proposal));
    assert_eq!(decode_copy(&histories), histories);
}

#[test]
fn a_recovery_installs_nothing_after_the_probe_of_a_later_one() {
    let recovery = crate::create_recovery(&create_configuration(5, [0]), 9);
    for reserved_epoch in [5, 6] {
        let mut state = crate::create_state(0, &recovery);
        let mut attempt =
            lumen_quorum::Attempt::from_histories(&state, crate::create_map(&recovery));
        attempt.start_spread_under(crate::create_map(&recovery));
        let ballot = crate::create_ballot(&state, &Default::default());
        attempt.tally.add_ballot(state.ledger().peer_id(), &ballot);
        state.reserve_epoch(&[crate::RANGE], reserved_epoch);
        assert_eq!(
            attempt.install_proposals(&mut state).is_empty(),
            reserved_epoch > 5
        );
    }
}
