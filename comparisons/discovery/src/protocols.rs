//! Runs each protocol between two sides, and checks that it finds exactly their difference.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cpu_time::ThreadTime;
use lumen_core::{IdPrefix, MAX_FUTURE_OFFSET, RecordId};
use lumen_sync::{Round, RoundInput, RoundOptions};
use negentropy::{Id, Negentropy, NegentropyStorageVector};

use crate::workload::{NOW, SLICE, Side};

const FINAL_DIGEST_BYTES: usize = 2 * 16;

/// The totals of both sides.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub difference_count: usize,
    pub byte_count: usize,
    /// The part of `byte_count` with which Negentropy's initiator requests records.
    pub request_byte_count: usize,
    pub fallback_count: usize,
    /// One-way trips until the last message or record has arrived.
    trip_count: usize,
    duration: Duration,
}

impl Cost {
    pub fn round_trips(&self) -> f64 {
        self.trip_count as f64 / 2.0
    }

    pub fn milliseconds(&self) -> f64 {
        self.duration.as_secs_f64() * 1e3
    }
}

fn check_ids(mut actual: Vec<IdPrefix>, expected: &BTreeSet<IdPrefix>) -> Result<usize> {
    actual.sort_unstable();
    ensure!(
        actual.iter().eq(expected),
        "the {} found IDs are not the {} missing IDs",
        actual.len(),
        expected.len()
    );
    Ok(actual.len())
}

pub fn run_lumen(sides: &[Side; 2], salt: u64) -> Result<Cost> {
    let mut cost = Cost::default();
    let mut received = [Vec::new(), Vec::new()];
    for initiate in [Round::initiate, Round::initiate_fallback] {
        let [initiator_input, responder_input] = [0, 1].map(|side| {
            let mut index = sides[side].index.clone();
            index.insert_batch(&received[side]);
            RoundInput {
                index,
                range: SLICE,
                timestamp_limit: NOW.saturating_add(MAX_FUTURE_OFFSET),
                recent_arrivals: Default::default(),
            }
        });
        let start = ThreadTime::now();
        let (initiator, request) = initiate(
            initiator_input,
            RoundOptions {
                salt,
                excludes_recent_arrivals: false,
            },
        );
        let mut rounds = [initiator, Round::respond(responder_input)];
        let previous_counts = [received[0].len(), received[1].len()];
        let (mut next_message, mut side) = (Some(request), 1);
        while let Some(message) = next_message {
            let step = rounds[side].handle_message(&message)?;
            cost.byte_count += message.len();
            cost.trip_count +=
                1 + usize::from(step.message.is_none() && !step.records_to_send.is_empty());
            side = 1 - side;
            received[side].extend(step.records_to_send);
            next_message = step.message;
        }
        cost.duration += start.elapsed();
        for side in 0..2 {
            let entries = received[side][previous_counts[side]..].iter();
            rounds[side].handle_received_records(
                &entries
                    .map(|entry| (entry.id, entry.timestamp))
                    .collect::<Vec<_>>(),
            );
        }
        cost.byte_count += if rounds[0].is_agreed() {
            0
        } else {
            FINAL_DIGEST_BYTES
        };
        if rounds[0].compute_final_digest() == rounds[1].compute_final_digest() {
            for (entries, side) in received.iter().zip(sides) {
                cost.difference_count += check_ids(
                    entries.iter().map(|entry| entry.id).collect(),
                    &side.missing_ids,
                )?;
            }
            return Ok(cost);
        }
        cost.fallback_count += 1;
        cost.trip_count += 1;
    }
    bail!("the final digests differ after the fallback round")
}

/// Returns the cost with each side as the initiator. There is no frame size limit. The
/// initiator requests each record that it lacks by its 32-byte ID, and pushes the others for free.
pub fn run_negentropy(sides: &[Side; 2]) -> Result<[Cost; 2]> {
    let storages = [build_storage(&sides[0])?, build_storage(&sides[1])?];
    let run_from = |side: usize| -> Result<Cost> {
        let mut cost = Cost::default();
        let start = ThreadTime::now();
        let mut initiator = Negentropy::borrowed(&storages[side], 0)?;
        let mut responder = Negentropy::borrowed(&storages[1 - side], 0)?;
        let (mut pushed_ids, mut requested_ids) = (Vec::new(), Vec::new());
        let mut next_request = Some(initiator.initiate()?);
        while let Some(request) = next_request {
            let response = responder.reconcile(&request)?;
            cost.byte_count += request.len() + response.len();
            cost.trip_count += 2;
            next_request =
                initiator.reconcile_with_ids(&response, &mut pushed_ids, &mut requested_ids)?;
        }
        cost.duration = start.elapsed();
        cost.request_byte_count = size_of_val(&requested_ids[..]);
        cost.byte_count += cost.request_byte_count;
        cost.trip_count += if requested_ids.is_empty() {
            usize::from(!pushed_ids.is_empty())
        } else {
            2
        };
        for (ids, receiver) in [(requested_ids, side), (pushed_ids, 1 - side)] {
            let prefixes = ids.into_iter().map(|id| RecordId(id.to_bytes()).prefix());
            cost.difference_count += check_ids(prefixes.collect(), &sides[receiver].missing_ids)?;
        }
        Ok(cost)
    };
    Ok([run_from(0)?, run_from(1)?])
}

fn build_storage(side: &Side) -> Result<NegentropyStorageVector> {
    let mut storage = NegentropyStorageVector::with_capacity(side.index.len());
    for entry in side.index.iter_range(SLICE) {
        let id = Id::from_byte_array(std::array::from_fn(|index| entry.id.0[index % 16]));
        storage.insert(entry.timestamp.0 as u64, id)?;
    }
    storage.seal()?;
    Ok(storage)
}
