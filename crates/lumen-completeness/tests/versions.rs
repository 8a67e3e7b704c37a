//! What a handoff may rely on when the slice changes while its round is running.

use std::time::Duration;

use lumen_completeness::{Completeness, Event};
use lumen_core::{AddressRange, Chunk, ChunkState, PeerId, RingMap};

const RANGE: AddressRange = AddressRange::new(0, 100);

fn create_chunks(state: ChunkState) -> [Chunk; 1] {
    let range = RANGE;
    [Chunk { range, state }]
}

/// Applies `events`, and then makes [`RANGE`] complete.
fn complete_range(machine: &mut Completeness, events: impl IntoIterator<Item = Event>) {
    let last_events = [Event::SliceResized(RANGE), Event::NetworkFounded];
    for event in events.into_iter().chain(last_events) {
        machine.handle_event(Duration::ZERO, event);
    }
    assert_eq!(
        machine.list_chunks_since(machine.get_version()),
        create_chunks(ChunkState::Complete)
    );
}

fn create_complete_machine() -> Completeness {
    let mut machine = Completeness::new(PeerId([0; 32]), "own".into(), RingMap::default());
    complete_range(&mut machine, []);
    machine
}

#[test]
fn range_that_was_withdrawn_and_regained_confirms_nothing() {
    let mut machine = create_complete_machine();
    let version = machine.get_version();
    assert!(!machine.has_grown_since(version));
    complete_range(&mut machine, [Event::SliceResized(AddressRange::EMPTY)]);
    assert_eq!(machine.list_chunks_since(version), []);
    assert!(machine.has_grown_since(version));
}

#[test]
fn range_that_was_damaged_and_completed_again_is_not_complete_for_an_earlier_round() {
    let mut machine = create_complete_machine();
    let version = machine.get_version();
    complete_range(&mut machine, [Event::RecordsDamaged(RANGE)]);
    assert_eq!(
        machine.list_chunks_since(version),
        create_chunks(ChunkState::Syncing)
    );
}
