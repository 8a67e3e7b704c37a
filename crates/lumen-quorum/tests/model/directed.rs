//! Schedules that random ones rarely reach. Each fails under a mutation of mutations.toml.

use crate::operation::OperationKind::{LineageProbe, Proposal, Read, Recovery, Takeover, Write};
use crate::process::{LEFT_RANGE, Loss, RIGHT_RANGE, WHOLE_RANGE};
use crate::schedule::{Schedule, create_peer_set};
use crate::world::Action;
use crate::world::LocalAction::{self, AdvanceDeletion, Lose, RefetchLostRecords, SetHeldRange};

const WITHDRAW: LocalAction = SetHeldRange(RIGHT_RANGE);
const GROW: LocalAction = SetHeldRange(WHOLE_RANGE);
const WITHDRAW_AND_DELETE: [LocalAction; 4] =
    [WITHDRAW, AdvanceDeletion, AdvanceDeletion, AdvanceDeletion];

#[test]
fn voters_change_between_a_look_up_and_its_ballot() {
    let mut schedule = Schedule::new(5, 3);
    schedule.save_record(&[0, 1]);
    let read = schedule.start_operation(2, Read);
    let requests = [2, 3].map(|index| schedule.start_work(read, index));
    schedule.change_voters(&[2, 3, 4], &[0, 1]);
    schedule.apply_locally(&[2, 3], &[LocalAction::StoreLedger]);
    requests
        .into_iter()
        .for_each(|id| schedule.finish_request(id));
    schedule.check_outcome();
}

#[test]
fn voters_crash_before_they_store_a_proposal() {
    let mut schedule = Schedule::new(6, 3);
    let proposal = schedule.propose_voters(&[3, 4, 5], &[0, 1]);
    for index in [0, 1] {
        let request = schedule.send_request(proposal, index);
        schedule.finish_request(request);
    }
    (0..2).for_each(|_| schedule.run_phase(proposal, &[3, 4]));
    schedule.send_histories(3, &[4]);
    schedule.run_operation(Write(0), &[3, 4]);
    schedule.restart_peers(&[0, 1]);
    schedule.check_outcome();
}

#[test]
fn a_lost_record_returns_between_a_look_up_and_its_ballot() {
    let mut schedule = Schedule::new(3, 3);
    schedule.save_record(&[0, 1]);
    schedule.apply_locally(&[0], &[Lose(Loss::Record(0))]);
    let read = schedule.start_operation(2, Read);
    let request = schedule.start_work(read, 0);
    schedule.apply_locally(&[0], &[RefetchLostRecords]);
    schedule.finish_request(request);
    schedule.run_phase(read, &[2]);
    schedule.check_outcome();
}

#[test]
fn an_install_that_is_not_stored_makes_a_loss_obsolete() {
    let mut schedule = Schedule::new(6, 3);
    schedule.save_record(&[0, 1]);
    schedule.apply_locally(&[0], &[Lose(Loss::Record(0))]);
    let proposal = schedule.propose_voters(&[5, 3, 4], &[1, 2]);
    schedule.run_phase(proposal, &[0, 1, 2, 3, 4]);
    let read = schedule.start_operation(2, Read);
    schedule.ask_peers(read, &[2, 3, 4]);
    schedule.run_phase(proposal, &[3, 4]);
    schedule.send_histories(5, &[0]);
    let request = schedule.send_request(read, 0);
    schedule.finish_request(request);
    schedule.check_outcome();
}

#[test]
fn former_voters_delete_and_crash_during_a_read() {
    let mut schedule = Schedule::new(7, 4);
    schedule.save_record(&[0, 1, 2]);
    let proposal = schedule.propose_voters(&[6, 4, 5], &[0, 1, 3]);
    schedule.run_phase(proposal, &[0, 1, 3, 4, 5]);
    let read = schedule.start_operation(3, Read);
    schedule.ask_peers(read, &[3, 4, 5]);
    schedule.run_phase(proposal, &[4, 5]);
    schedule.send_histories(6, &[0, 1]);
    schedule.apply_locally(&[0, 1], &WITHDRAW_AND_DELETE);
    schedule.restart_peers(&[0, 1]);
    schedule.run_phase(read, &[0, 1]);
    schedule.check_outcome();
}

/// Peer 3, which is no voter, has record 0 and has planned its deletion.
fn plan_deletion() -> Schedule {
    let mut schedule = Schedule::new(6, 3);
    schedule.save_record(&[3, 0, 1]);
    schedule.apply_locally(&[3], &[WITHDRAW, AdvanceDeletion]);
    schedule
}

#[test]
fn a_new_voter_has_begun_a_deletion() {
    for actions in [&[GROW][..], &[AdvanceDeletion, GROW]] {
        let mut schedule = plan_deletion();
        schedule.apply_locally(&[3], actions);
        let proposal = schedule.propose_voters(&[4, 3, 5], &[0, 1]);
        schedule.run_phase(proposal, &[0, 1, 4, 5]);
        schedule.run_phase(proposal, &[3, 4]);
        schedule.check_outcome();
    }
}

#[test]
fn a_proposer_has_begun_a_deletion() {
    let mut schedule = plan_deletion();
    schedule.apply_locally(&[3], &[AdvanceDeletion]);
    schedule.propose_voters(&[4, 3, 5], &[0, 1]);
    schedule.send_histories(4, &[3]);
    let takeover = schedule.start_operation(3, Takeover);
    schedule.run_phase(takeover, &[0, 1, 4, 5]);
    schedule.apply_locally(&[3], &[AdvanceDeletion, GROW]);
    schedule.run_phase(takeover, &[4, 5]);
    schedule.check_outcome();
}

#[test]
fn replies_to_a_collect_arrive_during_the_spread() {
    let mut schedule = Schedule::new(5, 3);
    schedule.save_record(&[0, 1]);
    let proposal = schedule.propose_voters(&[0, 3, 4], &[0, 1]);
    let requests = [3, 4].map(|index| schedule.start_work(proposal, index));
    schedule.run_phase(proposal, &[0, 1, 3]);
    requests
        .into_iter()
        .for_each(|id| schedule.finish_request(id));
    schedule.end_phase(proposal);
    schedule.check_outcome();
}

#[test]
fn two_configurations_of_one_epoch_are_installed() {
    let mut schedule = Schedule::new(9, 3);
    let first = schedule.propose_voters(&[3, 4, 5], &[0, 1]);
    // This probe reserves epoch 3 only at peers that the next one does not ask.
    let greater = schedule.run_probe(6, Proposal(create_peer_set(&[6, 7, 8])), &[0, 1, 6, 7, 8]);
    schedule.run_phase(first, &[0, 1, 3, 4]);
    schedule.run_phase(first, &[3, 4]);
    schedule.send_histories(3, &[4, 5]);
    let lesser = schedule.propose_voters(&[3, 4, 5], &[]);
    schedule.run_phase(lesser, &[3, 4]);
    schedule.ask_peers(lesser, &[3, 4]);
    schedule.end_phase(greater);
    schedule.run_phase(greater, &[3, 4, 6, 7]);
    schedule.run_phase(greater, &[6, 7]);
    schedule.end_phase(lesser);
    schedule.send_histories(3, &[4]);
    schedule.run_operation(Write(0), &[3, 4]);
    schedule.check_outcome();
}

/// The range then needs a recovery, which the check of progress allows.
#[test]
fn an_install_reaches_only_voters_that_withdraw() {
    let mut schedule = Schedule::new(6, 3);
    schedule.save_record(&[0, 1]);
    let proposal = schedule.propose_voters(&[3, 4, 5], &[0, 1]);
    (0..2).for_each(|_| schedule.run_phase(proposal, &[0, 1, 4, 5]));
    schedule.send_histories(3, &[0, 1]);
    schedule.apply_locally(&[0, 1], &[WITHDRAW]);
    schedule.apply_locally(&[3], &[LocalAction::Wipe]);
    schedule.check_outcome();
}

#[test]
fn a_founder_proposes_again_from_its_first_image() {
    let mut schedule = Schedule::new(5, 1);
    let proposal = schedule.propose_voters(&[0, 1, 2], &[3, 4]);
    (0..2).for_each(|_| schedule.run_phase(proposal, &[0, 1, 2]));
    schedule.send_histories(0, &[1, 2]);
    schedule.save_record(&[1, 2]);
    schedule.apply_locally(&[0], &[LocalAction::Revert]);
    schedule.run_operation(Read, &[0, 3, 4]);
    let proposal = schedule.run_probe(0, Proposal(create_peer_set(&[0, 3, 4])), &[0, 3, 4]);
    schedule.apply_action(Action::AcceptFounder(proposal));
    schedule.end_phase(proposal);
    (0..2).for_each(|_| schedule.run_phase(proposal, &[0, 3, 4]));
    schedule.check_outcome();
}

#[test]
fn a_founder_forgets_a_first_proposal_that_only_a_former_holder_has_seen() {
    let mut schedule = Schedule::new(5, 1);
    schedule.propose_voters(&[0, 1, 2], &[3, 4]);
    schedule.send_histories(0, &[4]);
    schedule.restart_peers(&[0]);
    schedule.apply_locally(&[4], &[WITHDRAW]);
    schedule.check_outcome();
}

/// Peers 0 to 2 are the voters of epoch 3, and peers 3 to 5 those of a recovery with epoch 2.
fn create_two_lineages() -> Schedule {
    let mut schedule = Schedule::new(6, 3);
    schedule.recover_among(&[3, 4, 5]);
    (0..2).for_each(|_| schedule.change_voters(&[0, 1, 2], &[]));
    schedule
}

#[test]
fn a_voter_of_a_dormant_lineage_loses_or_deletes_a_record() {
    let losses = [Loss::Range(LEFT_RANGE), Loss::Record(0)].map(|loss| vec![Lose(loss)]);
    for actions in losses
        .into_iter()
        .chain([[&WITHDRAW_AND_DELETE[..], &[GROW]].concat()])
    {
        let mut schedule = create_two_lineages();
        schedule.save_record(&[0, 1]);
        schedule.send_histories(3, &[0]);
        let probe = schedule.start_operation(0, LineageProbe);
        schedule.run_phase(probe, &[3, 4]);
        schedule.apply_locally(&[0], &actions);
        schedule.apply_action(Action::CheckStaleReads);
        schedule.run_operation(LineageProbe, &[0, 1, 2]);
        schedule.run_operation(LineageProbe, &[2, 1]);
        schedule.check_outcome();
    }
}

#[test]
fn a_proposal_of_one_lineage_is_collected_under_two() {
    let mut schedule = create_two_lineages();
    let proposal = schedule.propose_voters(&[0, 1, 2], &[]);
    schedule.run_phase(proposal, &[3, 4, 3, 0, 1]);
    for peers in [[3, 4], [4, 3]] {
        schedule.run_operation(LineageProbe, &peers);
    }
    schedule.save_record(&[3, 4]);
    schedule.run_phase(proposal, &[0, 1]);
    schedule.check_outcome();
}

/// The second recovery probes after `phase_count` phases of the first. A partition then separates their voters.
#[test]
fn a_partition_separates_the_voters_of_two_concurrent_recoveries() {
    for phase_count in 1..=3 {
        let mut schedule = Schedule::new(6, 3);
        schedule.apply_action(Action::Destroy(0b011));
        let holders = [0, 1, 2, 3, 4, 5];
        let first = schedule.run_probe(0, Recovery(0b111, 0), &holders);
        schedule.end_phase(first);
        (0..phase_count).for_each(|_| schedule.run_phase(first, &holders));
        let second = schedule.run_probe(3, Recovery(0b111000, 0), &holders);
        schedule.end_phase(second);
        for (index, recovery) in [(3, second), (0, first)] {
            (0..3).for_each(|_| schedule.run_phase(recovery, &holders));
            schedule.send_histories(index, &holders);
        }
        for side in [[0, 1], [1, 0], [3, 4], [4, 3]] {
            schedule.run_operation(LineageProbe, &side);
        }
        schedule.check_read_quorum(&[0, 1], phase_count == 3);
        schedule.check_read_quorum(&[3, 4], phase_count < 3);
        schedule.check_outcome();
    }
}

/// Peers 1 to 3 save a record, and the founder's first image gives a second lineage to peers 0, 5 and 6.
/// Peer 4 has seen the first lineage, or else only a recovery of it, and may have withdrawn.
#[test]
fn a_former_holder_exposes_the_second_lineage_of_a_founder() {
    for (has_recovered, has_withdrawn) in [(false, true), (true, true), (true, false)] {
        let mut schedule = Schedule::new(7, 1);
        let proposal = schedule.run_probe(0, Proposal(0b1110), &[0, 1, 2, 3]);
        schedule.apply_action(Action::AcceptFounder(proposal));
        schedule.end_phase(proposal);
        (0..2).for_each(|_| schedule.run_phase(proposal, &[0, 1, 2, 3]));
        schedule.send_histories(0, &[1, 2, 3]);
        if has_recovered {
            schedule.apply_action(Action::Destroy(0b1100));
            schedule.recover_among(&[1, 2, 3]);
            for voters in [[1, 2], [2, 3], [3, 1]] {
                schedule.run_operation(LineageProbe, &voters);
            }
        }
        schedule.save_record(&[1, 2]);
        schedule.send_histories(1, &[4]);
        if has_withdrawn {
            schedule.apply_locally(&[4], &[WITHDRAW]);
        }
        schedule.apply_locally(&[0], &[LocalAction::Revert]);
        let proposal = schedule.run_probe(0, Proposal(0b1100001), &[0, 5, 6]);
        schedule.apply_action(Action::AcceptFounder(proposal));
        schedule.end_phase(proposal);
        (0..2).for_each(|_| schedule.run_phase(proposal, &[0, 5, 6]));
        schedule.send_histories(0, &[5, 6]);
        schedule.check_read_quorum(&[5, 6], true);
        schedule.apply_action(Action::ExchangeHistories(4, 5));
        for voters in [[5, 6], [6, 5]] {
            schedule.run_operation(LineageProbe, &voters);
        }
        schedule.check_read_quorum(&[5, 6], false);
        schedule.check_outcome();
    }
}

#[test]
fn a_recovery_resumes_after_another_has_moved_to_new_holders() {
    for first_runner_actions in [&[][..], &[WITHDRAW, GROW]] {
        let mut schedule = Schedule::new(6, 3);
        schedule.apply_locally(&[3, 4, 5], &[WITHDRAW]);
        schedule.apply_action(Action::Destroy(0b111));
        let holders = [0, 1, 2];
        let second = schedule.run_probe(1, Recovery(0, 0), &holders);
        let first = schedule.run_probe(0, Recovery(0, 0), &holders);
        schedule.end_phase(first);
        schedule.run_phase(first, &holders);
        schedule.run_phase(first, &holders);
        schedule.run_phase(first, &[0]);
        schedule.apply_locally(&[3, 4, 5], &[GROW]);
        schedule.send_histories(0, &[3]);
        schedule.change_voters(&[3, 4, 5], &[0]);
        schedule.send_histories(3, &[0]);
        schedule.save_record(&[3, 4]);
        schedule.apply_locally(&[0], first_runner_actions);
        schedule.apply_locally(&[1, 2], &[WITHDRAW, GROW]);
        schedule.end_phase(second);
        (0..2).for_each(|_| schedule.run_phase(second, &holders));
        schedule.run_phase(second, &[1]);
        schedule.check_outcome();
    }
}
