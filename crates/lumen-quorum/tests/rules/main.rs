//! Directed tests of the crate's parts. tests/model checks them together.

mod encoding;
mod migration;
mod proposer;
mod quorum;
mod selection;
mod voter;

use std::sync::Arc;

use lumen_core::{AddressRange, PeerId};
use lumen_quorum::{
    Ballot, Configuration, Epoch, HistoryMap, KnownHistories, Ledger, Lineage, Voter, VoterHistory,
    VoterState,
};

const RANGE: AddressRange = AddressRange::new(100, 100);
const LINEAGE: Lineage = Lineage::from_founder(1);

fn create_voter(index: u8) -> Voter {
    Voter {
        peer_id: PeerId([index; 32]),
        machine_id: format!("{index:032x}").into(),
        store_id: u64::MAX - u64::from(index),
        incarnation: u64::MAX,
    }
}

fn create_configuration(epoch: Epoch, indices: impl IntoIterator<Item = u8>) -> Arc<Configuration> {
    Configuration::new(epoch, indices.into_iter().map(create_voter).collect())
}

fn create_history(epoch: Epoch, indices: impl IntoIterator<Item = u8>) -> VoterHistory {
    VoterHistory::from_installed(LINEAGE, create_configuration(epoch, indices))
}

/// The first history of a recovery that replaces [`LINEAGE`].
fn create_recovery(configuration: &Arc<Configuration>, id: u64) -> VoterHistory {
    VoterHistory::from_recovery(
        Lineage { id, ..LINEAGE },
        configuration,
        [LINEAGE.id].into(),
    )
}

fn create_map(history: &VoterHistory) -> HistoryMap {
    HistoryMap::from_iter([(RANGE, history.clone())])
}

/// The voter with `index`, which holds [`RANGE`] and has stored `history` for it.
fn create_state(index: u8, history: &VoterHistory) -> VoterState {
    let voter = create_voter(index);
    let mut state = VoterState::new(
        Ledger::new(voter.peer_id, voter.store_id),
        voter.incarnation,
    );
    assert!(state.try_set_held_range(RANGE));
    state.merge_histories(&create_map(history));
    state.mark_as_stored(state.ledger().clone());
    state
}

fn create_ballot(state: &VoterState, known: &KnownHistories) -> Ballot {
    state.close_ballot(&state.open_ballot(&[state.held_range()]), known)
}
