//! The state's handling of delayed, forged and excessive entries. The protocol as a whole is tested
//! in the simulator.

mod rejoining;

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, SecretKey, Slice, Timestamp};
use lumen_net::{Encoded, NetError, decode_message, encode_message};

use super::PeerRecord;
use super::contacts::Contacts;
use super::message::{MAX_PUSH_ENTRIES, MembershipRequest, PeerEntry};
use super::record::{MachineHash, SignedRecord, create_connected_address};
use super::server::handle_request;
use super::state::MembershipState;
use super::view::MAX_MEMBERS;

fn create_key(index: usize) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&index.to_le_bytes()).as_bytes())
}

fn create_record(index: usize, version: u64) -> PeerRecord {
    PeerRecord {
        address: create_connected_address(create_key(index).peer_id()),
        machine_id: format!("machine-{index}").into(),
        version,
        max_slice_length: 0,
        wire_revision: 0,
        allowance_bytes: None,
        target_range: lumen_core::AddressRange::EMPTY,
        incarnation: 0,
        started_at: lumen_core::Timestamp(0),
        slice: Slice::default(),
    }
}

fn sign_entry(key_index: usize, record: PeerRecord) -> PeerEntry {
    PeerEntry {
        signed: SignedRecord::sign_record(&create_key(key_index), record, false),
        is_suspected: false,
        seconds_until_established: 30,
        clock: Timestamp(0),
        uptime_seconds: 0,
    }
}

fn create_entry(index: usize, version: u64, is_suspected: bool) -> PeerEntry {
    PeerEntry {
        is_suspected,
        ..sign_entry(index, create_record(index, version))
    }
}

/// The state of peer 0 at version 10, alone on the ring.
fn create_state() -> MembershipState {
    let mut state = MembershipState::new(
        create_key(0),
        create_record(0, 10),
        5,
        Contacts::default(),
        Timestamp(0),
    );
    state.form_ring_without_contacts();
    state
}

fn push_entries(state: &mut MembershipState, entries: Vec<PeerEntry>) -> Result<(), NetError> {
    handle_request(
        state,
        create_key(1).peer_id(),
        MembershipRequest::Push(entries),
    )
    .map(drop)
}

#[test]
fn forged_and_oversized_records_are_refused() {
    let mut state = create_state();
    let mut forged_departure = create_entry(2, 1, false);
    forged_departure.signed.content =
        SignedRecord::sign_record(&create_key(2), create_record(2, 1), true).content;
    let mut many_addresses = create_record(2, 1);
    many_addresses.address.socket_addresses = vec![([127, 0, 0, 1], 1).into(); 17];
    let long_machine_id = PeerRecord {
        machine_id: Arc::from("m".repeat(65)),
        ..create_record(2, 1)
    };
    for entries in [
        vec![sign_entry(1, create_record(2, 1))],
        vec![sign_entry(1, create_record(0, u64::MAX))],
        vec![forged_departure],
        vec![sign_entry(2, many_addresses)],
        vec![sign_entry(2, long_machine_id)],
        vec![create_entry(2, 1, false); MAX_PUSH_ENTRIES + 1],
    ] {
        assert!(matches!(
            push_entries(&mut state, entries),
            Err(NetError::Protocol(_))
        ));
        assert_eq!(
            (state.view.iter().count(), state.own.signed.record.version),
            (0, 10)
        );
    }
}

#[test]
fn own_record_supersedes_a_suspicion_and_a_higher_version_once() {
    let mut state = create_state();
    for (version, is_suspected, expected_version) in [
        (10, false, 10),
        (10, true, 11),
        (10, true, 11),
        (50, false, 51),
    ] {
        push_entries(&mut state, vec![create_entry(0, version, is_suspected)]).unwrap();
        assert_eq!(state.own.signed.record.version, expected_version);
    }
}

#[test]
fn only_a_newer_unsuspected_record_revives_a_failed_peer() {
    let mut state = create_state();
    push_entries(
        &mut state,
        vec![
            create_entry(1, 1, false),
            create_entry(2, 5, false),
            create_entry(2, 5, true),
        ],
    )
    .unwrap();
    let peer_id = create_key(2).peer_id();
    assert!(state.view.is_online(peer_id));
    state.advance_time(Timestamp(11_000_000), state.now + Duration::from_secs(11));
    state.expire_timers();
    for (version, is_suspected, is_online) in [
        (4, false, false),
        (5, false, false),
        (6, true, false),
        (7, false, true),
    ] {
        push_entries(&mut state, vec![create_entry(2, version, is_suspected)]).unwrap();
        assert_eq!(state.view.is_online(peer_id), is_online);
    }
}

#[test]
fn members_and_subscribers_are_bounded() {
    let mut state = create_state();
    for index in 1..MAX_MEMBERS + 100 {
        push_entries(&mut state, vec![create_entry(index, 1, false)]).unwrap();
        let heartbeat = MembershipRequest::Heartbeat {
            known_range: AddressRange::FULL,
            covered_range: AddressRange::FULL,
            entry: None,
        };
        handle_request(&mut state, create_key(index).peer_id(), heartbeat).unwrap();
    }
    assert_eq!(state.view.iter().count(), MAX_MEMBERS);
    assert!(state.links.list_peers().len() < 100);
}

#[test]
fn extreme_clocks_of_a_minority_do_not_move_network_time() {
    let mut state = create_state();
    for (machine_id, clock) in [
        ("a", Timestamp(0)),
        ("b", Timestamp::MAX),
        ("c", Timestamp::MIN),
        ("d", Timestamp::MAX),
    ] {
        state.time.add_sample(
            MachineHash::from_machine_id(machine_id),
            clock,
            state.now,
            state.now,
        );
        assert_eq!(state.time.get_time(state.now), Timestamp(0));
    }
}

#[test]
fn relayed_clocks_move_network_time_only_within_the_own_samples() {
    let mut state = create_state();
    for (index, seconds) in [(1, 86_400), (2, -60), (3, 0), (4, 0), (5, 60)] {
        let machine = MachineHash::from_machine_id(&format!("machine-{index}"));
        let clock = Timestamp(seconds * 1_000_000);
        state.time.add_sample(machine, clock, state.now, state.now);
    }
    let forge_entry = |index| PeerEntry {
        clock: Timestamp::MAX,
        ..create_entry(index, 1, false)
    };
    push_entries(&mut state, (1..40).map(forge_entry).collect()).unwrap();
    state.update_view_clocks();
    assert_eq!(state.time.get_time(state.now), Timestamp(60_000_000));
    assert!(!state.time.is_confirmed());
}

#[test]
fn record_with_a_field_of_a_later_revision_is_accepted_and_forwarded_unchanged() {
    #[derive(serde::Serialize)]
    struct LaterContent {
        record: PeerRecord,
        has_departed: bool,
        added_field: Vec<u8>,
    }
    for (added_length, is_accepted) in [(10, true), (9000, false)] {
        let later = Encoded::new(LaterContent {
            record: create_record(2, 1),
            has_departed: false,
            added_field: vec![7; added_length],
        })
        .unwrap();
        let mut entry = create_entry(2, 1, false);
        entry.signed = SignedRecord {
            content: decode_message(&encode_message(&later).unwrap()).unwrap(),
            signature: create_key(2).sign_message(b"lumen-peer-record-v2", later.as_bytes()),
        };
        let mut state = create_state();
        assert_eq!(push_entries(&mut state, vec![entry]).is_ok(), is_accepted);
        for member in state.view.iter() {
            let forwarded = encode_message(&member.to_entry(state.now)).unwrap();
            let entry: PeerEntry = decode_message(&forwarded).unwrap();
            assert_eq!(entry.signed.content.as_bytes(), later.as_bytes());
        }
    }
}

#[test]
fn further_jump_does_not_undo_a_suspend_whose_wait_has_ended() {
    const HOUR_US: i64 = 3_600_000_000;
    let mut state = create_state();
    let start = state.now;
    for machine_id in ["a", "b", "c"] {
        let machine = MachineHash::from_machine_id(machine_id);
        state.time.add_sample(machine, Timestamp(0), start, start);
    }
    state.time.observe_own_clock(Timestamp(HOUR_US), start);
    // A write that has waited since the first jump ends its wait now.
    let now = start + Duration::from_secs(11);
    state.time.observe_own_clock(Timestamp(2 * HOUR_US), now);
    assert_eq!(state.time.get_time(now), Timestamp(2 * HOUR_US));
}

#[test]
fn view_of_few_machines_spans_the_own_slice() {
    let mut state = create_state();
    let range = AddressRange::new(state.own.position, 1 << 30);
    let slice = Slice::with_state(range, lumen_core::ChunkState::Syncing);
    state.update_own_record(|record| record.slice = slice);
    for index in 1..1400 {
        let record = PeerRecord {
            machine_id: "server".into(),
            ..create_record(index, 1)
        };
        state
            .view
            .insert_entry(sign_entry(index, record), state.now);
    }
    state.trim_view();
    let known_range = state.view.known_range();
    assert!(known_range.contains_range(range) && known_range.length() < 1 << 31);
}

#[test]
fn suspicion_timeout_follows_the_peak_of_an_overload() {
    for (peak_delay_ms, expected_seconds) in [(0, 10), (500, 10), (1000, 34), (6000, 74)] {
        let mut state = create_state();
        for is_suspected in [false, true] {
            push_entries(&mut state, vec![create_entry(2, 1, is_suspected)]).unwrap();
        }
        let removal_seconds = (1..100).find(|&seconds| {
            let delay_ms = if seconds < 5 { peak_delay_ms } else { 0 };
            state.view.queuing_delay = Duration::from_millis(delay_ms);
            let now = state.now + Duration::from_secs(seconds);
            !state.view.expire_members(now).is_empty()
        });
        assert_eq!(removal_seconds, Some(expected_seconds));
    }
}
