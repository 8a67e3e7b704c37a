//! A peer that deletes a record which its catch-up may have counted.

use lumen_core::{AddressRange, ChunkState};
use lumen_sim::checker::{Observation, Property};

use super::history::{History, SAVE_SECONDS, get_peer_id};

#[test]
fn deletion_fails_only_inside_the_slice() {
    let delete_record = |history: History| {
        let observation = Observation::IndexChanged {
            peer_id: get_peer_id(9),
            added_ids: Vec::new(),
            removed_ids: vec![history.record.id().prefix()],
        };
        history.add_event(SAVE_SECONDS + 20, observation)
    };
    delete_record(History::new()).assert_violations(&[Property::CatchUp]);
    let history = History::new().add_slice(
        SAVE_SECONDS + 10,
        9,
        AddressRange::EMPTY,
        ChunkState::Syncing,
    );
    delete_record(history).assert_violations(&[]);
}
