//! Directed schedules in which voters return after a recovery. Each fails under a mutation of mutations.toml.

use crate::operation::OperationKind::{LineageProbe, Proposal, Recovery, Write};
use crate::process::{RIGHT_RANGE, WHOLE_RANGE};
use crate::schedule::Schedule;
use crate::world::Action;
use crate::world::LocalAction::{AdoptForeignLedger, Revert, SetHeldRange, StoreLedger, TakeImage};

/// Recovers among `holders`, which then make the replaced lineages dormant.
fn recover_and_settle(schedule: &mut Schedule, holders: &[usize]) {
    schedule.recover_among(holders);
    for index in holders {
        let probe = schedule.start_operation(*index, LineageProbe);
        schedule.run_phase(probe, holders);
    }
    schedule.apply_locally(holders, &[StoreLedger]);
}

/// Peers 0 to 2 are the abandoned voters. Peer 3 has taken part in the recovery, and lacks its record.
fn save_after_recovery() -> Schedule {
    let mut schedule = Schedule::new(6, 3);
    recover_and_settle(&mut schedule, &[3, 4, 5]);
    schedule.save_record(&[4, 5]);
    schedule
}

#[test]
fn abandoned_voters_return_while_their_successors_are_offline() {
    let mut schedule = save_after_recovery();
    schedule.check_read_quorum(&[3, 0, 1], false);
    schedule.run_operation(LineageProbe, &[3, 0, 1]);
    schedule.check_read_quorum(&[3, 0, 1], false);
    schedule.check_outcome();
}

#[test]
fn abandoned_voters_return_to_a_reader_that_has_withdrawn() {
    let mut schedule = save_after_recovery();
    schedule.change_voters(&[4, 5], &[3]);
    schedule.send_histories(4, &[3]);
    schedule.apply_locally(&[3], &[SetHeldRange(RIGHT_RANGE)]);
    schedule.check_read_quorum(&[3, 4, 5], true);
    schedule.check_read_quorum(&[3, 0, 1], false);
    schedule.check_outcome();
}

#[test]
fn the_voters_of_an_earlier_recovery_return() {
    let mut schedule = Schedule::new(9, 3);
    recover_and_settle(&mut schedule, &[3, 4, 5]);
    schedule.send_histories(3, &[6]);
    recover_and_settle(&mut schedule, &[6, 7, 8]);
    schedule.save_record(&[7, 8]);
    schedule.run_operation(LineageProbe, &[6, 3, 4]);
    schedule.check_read_quorum(&[6, 3, 4], false);
    schedule.check_outcome();
}

/// Peer 3 accepts the recovery of peers 4 and 5, and hears nothing more.
#[test]
fn abandoned_voters_return_to_a_peer_that_has_missed_the_install() {
    let mut schedule = Schedule::new(6, 3);
    let holders = [4, 3, 5];
    let recovery = schedule.run_probe(4, Recovery(0b110000, 0b111), &holders);
    schedule.end_phase(recovery);
    (0..3).for_each(|_| schedule.run_phase(recovery, &holders));
    schedule.send_histories(4, &[5]);
    for voters in [[4, 5], [5, 4]] {
        schedule.run_operation(LineageProbe, &voters);
    }
    schedule.save_record(&[4, 5]);
    for peers in [[3, 0, 1], [0, 1, 3], [1, 3, 0]] {
        schedule.run_operation(LineageProbe, &peers);
    }
    schedule.check_read_quorum(&[3, 0, 1], false);
    schedule.check_outcome();
}

#[test]
fn voters_return_during_a_recovery_that_then_needs_no_operator() {
    let mut schedule = Schedule::new(6, 3);
    schedule.save_record(&[0, 1]);
    let recovery = schedule.run_probe(3, Recovery(0b111000, 0b111), &[3, 4, 5]);
    schedule.end_phase(recovery);
    schedule.ask_peers(recovery, &[3, 4, 5]);
    schedule.restart_peers(&[3]);
    schedule.check_read_quorum(&[3, 4, 5], false);
    schedule.check_read_quorum(&[3, 4, 5, 0, 1], true);
    schedule.check_outcome();
}

/// Peer 6 knows only the first voters, which are online, but have a later configuration in their dormant lineage.
#[test]
fn a_peer_returns_with_an_outdated_configuration_of_a_dormant_lineage() {
    let mut schedule = Schedule::new(7, 3);
    schedule.change_voters(&[3, 4, 5], &[0, 1]);
    schedule.send_histories(3, &[0, 1, 2]);
    recover_and_settle(&mut schedule, &[0, 1, 2]);
    schedule.send_histories(0, &[6]);
    schedule.run_operation(LineageProbe, &[6, 0, 1, 2]);
    schedule.check_read_quorum(&[6, 0, 1, 2], true);
    schedule.check_outcome();
}

#[test]
fn the_sole_voter_of_a_recovery_returns_on_an_old_image() {
    let mut schedule = Schedule::new(6, 3);
    recover_and_settle(&mut schedule, &[3]);
    schedule.apply_locally(&[3], &[TakeImage]);
    for index in [4, 5] {
        schedule.send_histories(3, &[index]);
        schedule.run_operation(LineageProbe, &[index, 3]);
    }
    schedule.change_voters(&[3, 4, 5], &[]);
    schedule.save_record(&[4, 5]);
    schedule.apply_locally(&[3], &[Revert]);
    schedule.check_read_quorum(&[3], false);
    // Nor can it fork the lineage.
    let proposal = schedule.run_probe(3, Proposal(0b1000), &[3]);
    (0..3).for_each(|_| schedule.run_phase(proposal, &[3]));
    schedule.check_read_quorum(&[3], false);
    schedule.check_outcome();
}

#[test]
fn a_ledger_of_another_origin_replaces_no_known_lineage() {
    for is_recovery in [false, true] {
        let mut schedule = Schedule::new(5, 3);
        schedule.run_operation(Write(0), &[0, 1]);
        schedule.apply_locally(
            &[4],
            &[AdoptForeignLedger(is_recovery), SetHeldRange(WHOLE_RANGE)],
        );
        schedule.check_read_quorum(&[3, 4], false);
        schedule.apply_action(Action::ExchangeHistories(4, 3));
        schedule.run_operation(LineageProbe, &[3, 4]);
        schedule.check_read_quorum(&[3, 4], false);
        schedule.check_outcome();
    }
}
