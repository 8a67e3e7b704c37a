//! The ledger of format version 1.

use lumen_core::{AddressRange, IdPrefix, RingMap, Timestamp};
use lumen_quorum::{Epoch, KnownHistories, Ledger, LedgerV1, Lineage, Rule, Tally, VoterState};

use crate::{LINEAGE, RANGE, create_ballot, create_voter};

const RECOVERY: Lineage = Lineage { id: 2, ..LINEAGE };
const LATER_RECOVERY: Lineage = Lineage { id: 3, ..LINEAGE };
const UPGRADE: Lineage = Lineage {
    id: 4,
    origin_id: !4,
};
const LOST_ID: u128 = 199 << 96;

/// The epoch and the indices of the voters.
type RawConfiguration = (Epoch, Vec<u32>);
type RawBranch = (Lineage, Option<RawConfiguration>, Vec<RawConfiguration>);

fn create_branch(lineage: Lineage, epoch: Epoch, indices: &[u32]) -> RawBranch {
    (lineage, Some((epoch, indices.to_vec())), Vec::new())
}

/// A new process of the voter with `index`, whose file had these histories.
fn migrate_state(index: u8, active: &[RawBranch], dormant: &[RawBranch]) -> VoterState {
    let voters = Vec::from_iter((0..6).map(create_voter));
    let encode_map =
        |branches: &[RawBranch]| (vec![RANGE], voters.clone(), vec![branches.to_vec()]);
    let create_epochs = |epoch: Epoch| RingMap::from_iter([(AddressRange::new(0, 10), epoch)]);
    let voter = create_voter(index);
    let fields = (
        (voter.peer_id, voter.store_id),
        [encode_map(active), encode_map(dormant), encode_map(&[])],
        create_epochs(50),
        vec![(IdPrefix::from_u128(LOST_ID), Epoch::MAX)],
        create_epochs(60),
        Timestamp(70),
    );
    let old: LedgerV1 = postcard::from_bytes(&postcard::to_vec(&fields).unwrap()).unwrap();
    let mut state = VoterState::new(Ledger::from(old), 0);
    assert!(state.try_set_held_range(AddressRange::FULL));
    state.mark_as_stored(state.ledger().clone());
    state
}

fn list_active_lineages(state: &VoterState) -> Vec<Lineage> {
    Vec::from_iter(
        state
            .ledger()
            .histories()
            .get(RANGE.start())
            .branches()
            .keys()
            .copied(),
    )
}

/// Whether a read through the first of `states` has a quorum among them, once they have merged its H.
fn has_read_quorum(states: &mut [VoterState]) -> bool {
    let ranges = [AddressRange::new(RANGE.start(), 1)];
    let mut tally = Tally::from_ledger(Rule::Read, &ranges, states[0].ledger(), Default::default());
    for _ in 0..2 {
        for state in states.iter_mut() {
            state.merge_histories(tally.histories());
            state.mark_as_stored(state.ledger().clone());
            tally.add_ballot(
                state.ledger().peer_id(),
                &create_ballot(state, &KnownHistories::default()),
            );
        }
    }
    tally.is_decided()
}

#[test]
fn a_migration_keeps_every_field() {
    let mut state = migrate_state(1, &[create_branch(LINEAGE, 5, &[0, 1, 2])], &[]);
    let ledger = state.ledger().clone();
    assert_eq!(ledger.store_id(), create_voter(1).store_id);
    assert_eq!(
        *ledger.histories(),
        crate::create_map(&crate::create_history(5, 0..3))
    );
    assert_eq!(
        Vec::from_iter(ledger.iter_lost_ids()),
        [IdPrefix::from_u128(LOST_ID)]
    );
    assert_eq!(ledger.timestamp_bound(), Timestamp(70));
    assert!(ledger.has_lost_vote(AddressRange::new(0, 1), &crate::create_history(50, 0..3)));
    assert_eq!(state.reserve_epoch(&[AddressRange::new(0, 1)], 0), 60);
}

#[test]
fn voters_keep_their_quorum_whichever_dormant_lineages_they_have() {
    let active = [create_branch(LATER_RECOVERY, 9, &[0, 1, 2])];
    let replaced = [LINEAGE, RECOVERY].map(|it| create_branch(it, 5, &[3, 4, 5]));
    let mut states =
        [0, 1, 2].map(|index| migrate_state(index, &active, &replaced[..index.into()]));
    assert!(has_read_quorum(&mut states));
    let history = states[0].ledger().histories().get(RANGE.start());
    for lineage in [LINEAGE, RECOVERY] {
        assert!(history.replaces_branch(&lineage, &Default::default()));
    }
}

#[test]
fn a_recovery_that_was_dormant_under_the_voters_that_it_replaced_becomes_active() {
    for first in [LINEAGE, UPGRADE] {
        let recovery = Lineage { id: 2, ..first };
        let (active, dormant) = (
            create_branch(first, 5, &[0, 1, 2]),
            create_branch(recovery, 7, &[3, 4, 5]),
        );
        let mut states = [0, 1, 2].map(|index| {
            migrate_state(
                index,
                std::slice::from_ref(&active),
                std::slice::from_ref(&dormant),
            )
        });
        assert!(list_active_lineages(&states[0]).contains(&recovery));
        assert!(!has_read_quorum(&mut states));
        let history = states[0].ledger().histories().get(RANGE.start());
        assert!(history.replaces_branch(&first, &history.branches()[&first]));
        assert!(!history.replaces_branch(&recovery, &history.branches()[&recovery]));
    }
}

#[test]
fn a_failed_recovery_stays_dormant() {
    let failed = (RECOVERY, None, vec![(7, vec![3, 4, 5])]);
    let state = migrate_state(0, &[create_branch(LINEAGE, 5, &[0, 1, 2])], &[failed]);
    assert_eq!(list_active_lineages(&state), [LINEAGE]);
}

#[test]
fn only_a_founder_stays_a_sole_voter() {
    for (lineage, has_quorum) in [(LINEAGE, true), (RECOVERY, false), (UPGRADE, false)] {
        let state = migrate_state(0, &[create_branch(lineage, 1, &[0])], &[]);
        assert_eq!(has_read_quorum(&mut [state]), has_quorum, "{lineage:?}");
    }
}
