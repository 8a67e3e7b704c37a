//! Compares minimum numbers of voters over weeks of days and nights, in a ring whose machines all hold
//! one address. A change of voters takes no time. See journal/voter-minimum.md.

use std::sync::Arc;

use lumen_core::{PeerId, Timestamp};
use lumen_quorum::{Candidate, Configuration, Fitness, Voter, choose_voters};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const WEEK_COUNT: u64 = 200;
const MINUTES_PER_DAY: u32 = 24 * 60;
const WRITE_MACHINE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    /// Two staying voters keep one that departs.
    Three,
    /// `choose_voters` without reserves.
    Four,
    /// `choose_voters` with reserves, as in lumen.
    Six,
    /// An offline voter is only ever replaced.
    NeverShrink,
}

#[derive(Clone, Default)]
struct Machine {
    is_online: bool,
    /// Whether its process ends when it goes offline. Otherwise it is suspended.
    shuts_down: bool,
    incarnation: u64,
    started_at_minute: i64,
    /// The minutes of today in which it is online.
    online_minutes: std::ops::Range<u32>,
}

/// Minutes in each state.
#[derive(Default)]
struct Durations {
    total: u32,
    with_quorum: u32,
    with_write_machines: u32,
    with_saves: u32,
    /// Those in which the loss of some 1 or 2 machines and a restart of the others ends the quorum.
    vulnerable: [u32; 2],
}

fn get_index(voter: &Voter) -> usize {
    voter.peer_id.0[0].into()
}

fn has_quorum(configuration: &Configuration, machines: &[Machine]) -> bool {
    configuration.has_quorum(|voter| {
        let machine = &machines[get_index(voter)];
        machine.is_online.then_some(machine.incarnation)
    })
}

/// The successor of `current`, while the online machine at `stopping_index` shuts down.
fn change_voters(
    policy: Policy,
    current: &Arc<Configuration>,
    machines: &[Machine],
    stopping_index: Option<usize>,
) -> Arc<Configuration> {
    let find_voter = |index| current.voters().iter().find(|it| get_index(it) == index);
    let create_candidate = |(index, machine): (usize, &Machine)| Candidate {
        peer_id: PeerId([index as u8; 32]),
        machine_id: index.to_string().into(),
        is_voter: find_voter(index).is_some(),
        is_complete: machine.is_online && stopping_index != Some(index),
        fitness: match machine.is_online {
            true if stopping_index == Some(index) => Fitness::Stopping,
            true => Fitness::Ready,
            false => Fitness::Offline,
        },
        is_reserve: policy == Policy::Six,
        started_at: Timestamp(machine.started_at_minute * 60_000_000),
        is_public: false,
        holder_rank: Default::default(),
    };
    let candidates = Vec::from_iter(machines.iter().enumerate().map(create_candidate));
    let mut chosen = choose_voters(&candidates);
    if policy == Policy::Three && chosen.iter().filter(|it| it.is_complete).count() == 2 {
        chosen.truncate(3);
    }
    for candidate in candidates.iter().filter(|it| it.is_voter) {
        let is_chosen = chosen.iter().any(|it| it.peer_id == candidate.peer_id);
        if policy == Policy::NeverShrink && !is_chosen && chosen.len() < current.voters().len() {
            chosen.push(candidate);
        }
    }
    let create_voter = |candidate: &Candidate| Voter {
        peer_id: candidate.peer_id,
        machine_id: candidate.machine_id.clone(),
        store_id: 0,
        incarnation: machines[usize::from(candidate.peer_id.0[0])].incarnation,
    };
    let voters = chosen.into_iter().map(create_voter).collect();
    let next = Configuration::new(current.epoch() + 1, voters);
    match has_quorum(current, machines) && has_quorum(&next, machines) {
        true => next,
        false => current.clone(),
    }
}

/// A server reboots on 1 day of 20. A laptop is used on 4 days of 5, from between 7 and 11 until between 16 and 23.
fn draw_day(machine: &mut Machine, is_server: bool, rng: &mut ChaCha8Rng) {
    machine.shuts_down = is_server || rng.random_bool(0.7);
    machine.online_minutes = match is_server {
        true => 5 * u32::from(rng.random_bool(0.05))..MINUTES_PER_DAY,
        false if rng.random_bool(0.2) => 0..0,
        false => rng.random_range(7 * 60..11 * 60)..rng.random_range(16 * 60..23 * 60),
    };
}

/// Starts with all machines online.
fn simulate_week(policy: Policy, counts: (usize, usize), seed: u64, durations: &mut Durations) {
    let (server_count, laptop_count) = counts;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut machines = vec![Machine::default(); server_count + laptop_count];
    machines.iter_mut().for_each(|it| it.is_online = true);
    let founder = Voter {
        peer_id: PeerId([0; 32]),
        machine_id: "0".into(),
        store_id: 0,
        incarnation: 0,
    };
    let mut current = change_voters(
        policy,
        &Configuration::new(1, vec![founder]),
        &machines,
        None,
    );
    for minute in 0..7 * MINUTES_PER_DAY {
        for index in 0..machines.len() {
            if minute % MINUTES_PER_DAY == 0 {
                draw_day(&mut machines[index], index < server_count, &mut rng);
            }
            let is_online = (machines[index].online_minutes).contains(&(minute % MINUTES_PER_DAY));
            if is_online == machines[index].is_online {
                continue;
            } else if !is_online && machines[index].shuts_down {
                current = change_voters(policy, &current, &machines, Some(index));
                machines[index].incarnation += 1;
            } else if is_online {
                machines[index].started_at_minute = minute.into();
            }
            machines[index].is_online = is_online;
            current = change_voters(policy, &current, &machines, None);
        }
        let has_quorum = has_quorum(&current, &machines);
        let can_write = machines.iter().filter(|it| it.is_online).count() >= WRITE_MACHINE_COUNT;
        durations.total += 1;
        durations.with_quorum += u32::from(has_quorum);
        durations.with_write_machines += u32::from(can_write);
        durations.with_saves += u32::from(has_quorum && can_write);
        for (lost_count, duration) in (1..).zip(&mut durations.vulnerable) {
            let lost_voters = &current.voters()[..lost_count];
            let restart_voter = |it: &Voter| (!lost_voters.contains(it)).then_some(u64::MAX);
            *duration += u32::from(!current.has_quorum(restart_voter));
        }
    }
}

fn main() {
    println!("| Servers + laptops | Minimum | Saves | Quorum | 1 loss ends it | 2 losses end it |");
    println!("|---|---|---|---|---|---|");
    for counts in [(0, 8), (2, 6), (3, 5), (4, 4), (2, 10)] {
        for policy in [
            Policy::Three,
            Policy::Four,
            Policy::Six,
            Policy::NeverShrink,
        ] {
            let mut durations = Durations::default();
            (0..WEEK_COUNT).for_each(|seed| simulate_week(policy, counts, seed, &mut durations));
            let get_percent = |part: u32, whole: u32| 100.0 * f64::from(part) / f64::from(whole);
            let saves = get_percent(durations.with_saves, durations.with_write_machines);
            let quorum = get_percent(durations.with_quorum, durations.total);
            let [one_loss, two_losses] =
                (durations.vulnerable).map(|it| get_percent(it, durations.total));
            let (server_count, laptop_count) = counts;
            println!(
                "| {server_count} + {laptop_count} | {policy:?} | {saves:.1}% | {quorum:.1}% | {one_loss:.1}% | {two_losses:.1}% |"
            );
        }
    }
}
