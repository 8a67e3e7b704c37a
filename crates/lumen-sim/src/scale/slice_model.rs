//! A model of slices under churn and a day and night cycle, over the real sizing rules.
//!
//! Time advances in minutes. Every peer has its own machine, an unlimited quota and an exact view,
//! and a transfer finishes within the minute in which it starts. Peers return with their disks.

use std::f64::consts::TAU;
use std::time::Duration;

use lumen_core::{Address, AddressRange, RING_LENGTH};
use lumen_peer::NetworkChoice;
use lumen_peer::placement::{
    MIN_WRITABLE_MACHINE_COUNT, Sizer, SizingInput, Successor, compute_grace_period,
    compute_repair_length, compute_repair_threshold, compute_required_length, round_outward,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::HOURLY_CHURN;

/// 2 billion records of 400 bytes.
const ARCHIVE_BYTES: f64 = 8e11;
const REPLICATION: u8 = NetworkChoice::DEFAULT_REPLICATION;
const STEP: Duration = Duration::from_secs(60);
/// The interval at which a peer resizes a slice that is too short.
const RESIZE_INTERVAL: Duration = Duration::from_secs(1);
const PRINT_INTERVAL_HOURS: usize = 6;

#[derive(clap::Args)]
pub struct SliceModelOptions {
    /// The mean number of online peers. As many again are offline.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(100..))]
    peers: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
    /// How far the online count swings around its mean each day, in percent.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u8).range(..=50))]
    swing_percent: u8,
    /// The peers that never leave, in percent of the mean online count.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u8).range(..=40))]
    server_percent: u8,
    /// The share of starts with an empty disk, as of a new peer, in percent.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    new_peer_percent: u8,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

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
        let reloaded = serde_json::to_value(&self.sizer).and_then(serde_json::from_value);
        self.sizer = reloaded.expect("a sizer is serializable");
        self.is_online = true;
    }

    /// Runs the sizer for one step. Returns the addresses gained, except for the first slice.
    fn resize_slice(
        &mut self,
        required_length: u64,
        repair_length: u64,
        grace_period: Duration,
    ) -> u64 {
        let previous_length = self.get_slice().length();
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
        if previous_length == 0 {
            0
        } else {
            self.get_slice().length().saturating_sub(previous_length)
        }
    }
}

struct HourResult {
    mean_online_count: f64,
    mean_coverage: f64,
    /// Sampled each minute after its departures, before any peer returns or grows.
    min_coverage: i32,
    moved_bytes: f64,
}

pub(super) fn run_experiment(options: &SliceModelOptions) {
    let hours = simulate_hours(options);
    println!("hours\tonline peers\tmean coverage\tminimum coverage\tMB moved per peer-hour");
    for period_hours in [PRINT_INTERVAL_HOURS, 24, hours.len()] {
        for (index, period) in hours.chunks(period_hours).enumerate() {
            let compute_mean = |get_value: fn(&HourResult) -> f64| {
                period.iter().map(get_value).sum::<f64>() / period.len() as f64
            };
            let online_count = compute_mean(|hour| hour.mean_online_count);
            println!(
                "{}-{}\t{online_count:.0}\t{:.1}\t{}\t{:.2}",
                index * period_hours,
                (index + 1) * period_hours,
                compute_mean(|hour| hour.mean_coverage),
                period
                    .iter()
                    .map(|hour| hour.min_coverage)
                    .min()
                    .unwrap_or(0),
                compute_mean(|hour| hour.moved_bytes) / online_count / 1e6,
            );
        }
    }
}

fn simulate_hours(options: &SliceModelOptions) -> Vec<HourResult> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let server_count = options.peers / 100 * u32::from(options.server_percent);
    let create_peer = |index| SliceModelPeer {
        position: rng.random(),
        is_server: index < server_count,
        is_online: index < options.peers,
        ..SliceModelPeer::default()
    };
    let mut peers: Vec<_> = (0..2 * options.peers).map(create_peer).collect();
    peers.sort_by_key(|peer| peer.position);
    resize_slices(&mut peers);
    let simulate_hour = |hour| {
        let mut result = HourResult {
            mean_online_count: 0.0,
            mean_coverage: 0.0,
            min_coverage: i32::MAX,
            moved_bytes: 0.0,
        };
        for minute in hour * 60..(hour + 1) * 60 {
            let swing =
                f64::from(options.swing_percent) / 100.0 * (TAU * f64::from(minute) / 1440.0).sin();
            let target_count = (f64::from(options.peers) * (1.0 + swing)) as usize;
            let online_count = peers.iter().filter(|peer| peer.is_online).count();
            let departure_count =
                (online_count as f64 * HOURLY_CHURN / 60.0 + rng.random::<f64>()) as usize;
            for _ in 0..departure_count {
                choose_laptop(&mut peers, true, &mut rng).is_online = false;
            }
            let (mean_coverage, min_coverage) = measure_coverage(&peers);
            for _ in online_count - departure_count..target_count {
                let peer = choose_laptop(&mut peers, false, &mut rng);
                if rng.random_ratio(options.new_peer_percent.into(), 100) {
                    (peer.length, peer.sizer) = Default::default();
                }
                peer.start_process();
            }
            result.moved_bytes +=
                resize_slices(&mut peers) as f64 / RING_LENGTH as f64 * ARCHIVE_BYTES;
            result.mean_online_count += online_count as f64 / 60.0;
            result.mean_coverage += mean_coverage / 60.0;
            result.min_coverage = result.min_coverage.min(min_coverage);
        }
        result
    };
    (0..options.days * 24).map(simulate_hour).collect()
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

/// Returns the total number of addresses that the online peers gained.
fn resize_slices(peers: &mut [SliceModelPeer]) -> u64 {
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
        .map(resize_slice)
        .sum()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_stays_within_its_bounds_for_three_days() {
        let hours = simulate_hours(&SliceModelOptions {
            peers: 200,
            days: 3,
            swing_percent: 25,
            server_percent: 25,
            new_peer_percent: 0,
            seed: 1,
        });
        assert!(hours.iter().all(|hour| hour.min_coverage >= 6));
        let last_day_coverage = hours[48..]
            .iter()
            .map(|hour| hour.mean_coverage)
            .sum::<f64>()
            / 24.0;
        assert!((12.0..=26.0).contains(&last_day_coverage));
    }
}
