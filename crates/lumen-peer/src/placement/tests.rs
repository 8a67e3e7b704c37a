//! A model of slices under churn and a day and night cycle, over the real sizing rules.
//!
//! Time advances in minutes. Every peer has its own machine, an unlimited quota and an exact view,
//! and a transfer finishes within the minute in which it starts. Peers return with their disks.

use std::f64::consts::TAU;
use std::time::Duration;

use lumen_core::{Address, AddressRange, RING_LENGTH};
use lumen_net::{decode_message, encode_message};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::NetworkChoice;

/// The mean number of online peers. As many again are offline.
const PEER_COUNT: u32 = 200;
/// The peers that never leave.
const SERVER_COUNT: u32 = 50;
/// The amplitude of the daily cycle of the online count, as a fraction of its mean.
const DAILY_AMPLITUDE: f64 = 0.25;
/// The fraction of the online peers that leave in an hour.
const HOURLY_CHURN: f64 = 0.2;
const REPLICATION: u8 = NetworkChoice::DEFAULT_REPLICATION;
const STEP: Duration = Duration::from_secs(60);
/// The interval at which a peer resizes a slice that is too short.
const RESIZE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct SliceModelPeer {
    position: Address,
    is_server: bool,
    is_online: bool,
    length: u64,
    sizer: Sizer,
}

impl SliceModelPeer {
    fn get_slice(&self) -> AddressRange {
        round_outward(self.position, self.length)
    }

    /// Reloads the sizer from its stored form, as a new process does.
    fn start_process(&mut self) {
        let bytes = encode_message(&self.sizer).unwrap();
        self.sizer = decode_message(&bytes).unwrap();
        self.is_online = true;
    }

    /// Runs the sizer for one step.
    fn resize_slice(&mut self, required_length: u64, repair_length: u64, grace_period: Duration) {
        let mut remaining = STEP;
        while !remaining.is_zero() {
            let elapsed = if self.length < repair_length {
                RESIZE_INTERVAL
            } else {
                remaining
            };
            remaining -= elapsed;
            self.length = self.sizer.compute_target_length(SizingInput {
                elapsed,
                length: self.length,
                required_length,
                repair_length,
                max_slice_length: RING_LENGTH,
                grace_period,
                is_syncing: false,
            });
        }
    }
}

#[test]
fn coverage_stays_within_its_bounds_for_three_days() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let create_peer = |index| SliceModelPeer {
        position: rng.random(),
        is_server: index < SERVER_COUNT,
        is_online: index < PEER_COUNT,
        ..SliceModelPeer::default()
    };
    let mut peers: Vec<_> = (0..2 * PEER_COUNT).map(create_peer).collect();
    peers.sort_by_key(|peer| peer.position);
    resize_slices(&mut peers);
    let mut last_day_coverage = 0.0;
    for minute in 0..3 * 1440 {
        let deviation = DAILY_AMPLITUDE * (TAU * f64::from(minute) / 1440.0).sin();
        let target_count = (f64::from(PEER_COUNT) * (1.0 + deviation)) as usize;
        let online_count = peers.iter().filter(|peer| peer.is_online).count();
        let departure_count =
            (online_count as f64 * HOURLY_CHURN / 60.0 + rng.random::<f64>()) as usize;
        for _ in 0..departure_count {
            choose_laptop(&mut peers, true, &mut rng).is_online = false;
        }
        let (mean_coverage, min_coverage) = measure_coverage(&peers);
        assert!(
            min_coverage >= 6,
            "{min_coverage} holders in minute {minute}"
        );
        if minute >= 2 * 1440 {
            last_day_coverage += mean_coverage / 1440.0;
        }
        for _ in online_count - departure_count..target_count {
            choose_laptop(&mut peers, false, &mut rng).start_process();
        }
        resize_slices(&mut peers);
    }
    assert!(
        (12.0..=26.0).contains(&last_day_coverage),
        "{last_day_coverage}"
    );
}

fn choose_laptop<'a>(
    peers: &'a mut [SliceModelPeer],
    is_online: bool,
    rng: &mut Xoshiro256PlusPlus,
) -> &'a mut SliceModelPeer {
    loop {
        let index = rng.random_range(0..peers.len());
        if !peers[index].is_server && peers[index].is_online == is_online {
            return &mut peers[index];
        }
    }
}

fn resize_slices(peers: &mut [SliceModelPeer]) {
    let positions: Vec<_> = peers
        .iter()
        .filter(|peer| peer.is_online)
        .map(|peer| peer.position)
        .collect();
    let coverage = list_coverage(peers);
    let resize_slice = |(index, peer): (usize, &mut SliceModelPeer)| {
        let (position, slice) = (peer.position, peer.get_slice());
        let compute_length = |machine_count: u8| {
            let successors = (1..=usize::from(machine_count)).map(|rank| Successor {
                distance: positions[(index + rank) % positions.len()].wrapping_sub(position),
                max_slice_length: RING_LENGTH,
                machine: rank,
            });
            compute_required_length(successors, machine_count, RING_LENGTH)
        };
        let count_holders_outside_slice = |range: AddressRange| {
            range
                .subtract(slice)
                .flat_map(AddressRange::split_at_zero)
                .flat_map(|missing| count_holders(&coverage, missing))
        };
        let threshold = compute_repair_threshold(REPLICATION);
        let holder_counts =
            count_holders_outside_slice(AddressRange::new(position, compute_length(threshold)));
        let repair_length = compute_repair_length(position, holder_counts, threshold)
            .max(compute_length(MIN_WRITABLE_MACHINE_COUNT as u8));
        let holder_count = count_holders_outside_slice(round_outward(position, repair_length))
            .map(|(_, holder_count)| holder_count)
            .min();
        let grace_period =
            compute_grace_period(position, holder_count.unwrap_or(usize::MAX), false);
        peer.resize_slice(compute_length(REPLICATION), repair_length, grace_period)
    };
    peers
        .iter_mut()
        .filter(|peer| peer.is_online)
        .enumerate()
        .for_each(resize_slice);
}

/// Splits `range`, which does not wrap, into parts, each with its holder count in `coverage`.
fn count_holders(
    coverage: &[(u64, i32)],
    range: AddressRange,
) -> impl Iterator<Item = (AddressRange, usize)> {
    let start = u64::from(range.start());
    let end = start + range.length();
    let find_index = |address| coverage.partition_point(|(first, _)| *first <= address) - 1;
    (find_index(start)..=find_index(end - 1)).map(move |index| {
        let (address, holder_count) = coverage[index];
        let part_start = address.max(start);
        let part_end = coverage.get(index + 1).map_or(end, |next| next.0.min(end));
        let part = AddressRange::new(part_start as Address, part_end - part_start);
        (part, holder_count as usize)
    })
}

/// The mean and the minimum number of online holders over all addresses.
fn measure_coverage(peers: &[SliceModelPeer]) -> (f64, i32) {
    let online_peers = peers.iter().filter(|peer| peer.is_online);
    let total_length: u64 = online_peers.map(|peer| peer.get_slice().length()).sum();
    let counts = list_coverage(peers).into_iter().map(|(_, count)| count);
    (
        total_length as f64 / RING_LENGTH as f64,
        counts.min().unwrap_or(0),
    )
}

/// Ascending addresses from 0, each with the number of online holders up to the next one.
fn list_coverage(peers: &[SliceModelPeer]) -> Vec<(u64, i32)> {
    let mut events = vec![(0, 0)];
    for part in peers
        .iter()
        .filter(|peer| peer.is_online)
        .flat_map(|peer| peer.get_slice().split_at_zero())
    {
        events.extend([
            (u64::from(part.start()), 1),
            (u64::from(part.start()) + part.length(), -1),
        ]);
    }
    events.retain(|(address, _)| *address < RING_LENGTH);
    events.sort_unstable();
    events
        .chunk_by(|left, right| left.0 == right.0)
        .scan(0, |count, simultaneous| {
            *count += simultaneous.iter().map(|(_, change)| change).sum::<i32>();
            Some((simultaneous[0].0, *count))
        })
        .collect()
}
