//! Rounds whose messages are damaged or out of sequence.

use lumen_core::AddressRange;
use lumen_sync::{MAX_MESSAGE_BYTES, Round, RoundError};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

fn damage_message(rng: &mut ChaCha8Rng, message: &mut Vec<u8>) {
    let offset = rng.random_range(0..message.len());
    match rng.random_range(0..12) {
        0 => message.truncate(offset),
        1 => rng.fill(&mut message[offset..]),
        2 => message[offset..].fill(rng.random()),
        3..7 => message[offset] ^= 1 << rng.random_range(0..8),
        _ => {}
    }
}

#[test]
fn damaged_messages_never_panic_or_select_records_outside_the_own_bounds() {
    let mut error_count = 0;
    for seed in 0..200 {
        let (inputs, rng) = (generate_inputs(seed, 11), &mut create_rng(seed));
        for salt in 0..50 {
            let (initiator, request) = Round::initiate(inputs[0].clone(), create_options(salt));
            let mut rounds = [initiator, Round::respond(inputs[1].clone())];
            let (mut next_message, mut side) = (Some(request), 1);
            while let Some(mut message) = next_message {
                damage_message(rng, &mut message);
                let Ok(step) = rounds[side].handle_message(&message) else {
                    error_count += 1;
                    assert_eq!(
                        rounds[side].handle_message(&message).unwrap_err(),
                        RoundError::UnexpectedMessage
                    );
                    break;
                };
                for entry in step.records_to_send {
                    assert!(inputs[side].range.contains(entry.id.address()));
                    assert!({ entry.timestamp } <= inputs[side].timestamp_limit);
                }
                (next_message, side) = (step.message, 1 - side);
            }
        }
    }
    assert!(error_count > 1000, "error_count = {error_count}");
}

#[test]
fn unknown_version_and_oversized_message_get_their_errors() {
    let input = create_input(&[&generate_entries(
        &mut create_rng(0),
        10,
        AddressRange::FULL,
        0,
    )]);
    let get_error = |message: &[u8]| {
        Round::respond(input.clone())
            .handle_message(message)
            .unwrap_err()
    };
    assert_eq!(get_error(&[99; 50]), RoundError::UnsupportedVersion(99));
    assert_eq!(
        get_error(&vec![1; MAX_MESSAGE_BYTES + 1]),
        RoundError::LimitExceeded("message size")
    );
    assert_eq!(get_error(&[]), RoundError::Malformed);
}
