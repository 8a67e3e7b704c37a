//! Checks [`Completeness`](lumen_completeness::Completeness) in every execution of a small network,
//! for one range and one record.
//!
//! `LUMEN_MODEL_BOUNDS` replaces the default bounds. Each of its words is `PEERS,RECONFIGURATIONS,FAULTS,WAITS`,
//! optionally followed by the only kinds of fault to inject, as in `5,3,2,2:Partition+Slowness`.
//! With the name `YoungNetwork` among them, the first neighbors have only just joined the founder.
//! With `FastFounder`, the clock of the founder's first process is a day fast.
//! With `OngoingOutage`, the last 2 complete holders are offline, and all other peers are `partial`.

mod ancestry;
mod rounds;
mod steps;
mod world;

use std::collections::BTreeSet;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

use self::steps::{Budget, Fault, Step};
use self::world::{PeerSet, World};

struct Network {
    peer_count: usize,
    budget: Budget,
    /// Empty for all kinds.
    fault_names: String,
}

impl Model for Network {
    type State = World;
    type Action = Step;

    /// The last 2 peers have yet to join.
    fn init_states(&self) -> Vec<World> {
        vec![World::create(
            self.peer_count,
            self.peer_count - 2,
            self.budget,
            &self.fault_names,
        )]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(world.list_steps().into_iter().filter(|step| match step {
            Step::Fault(fault, _) => {
                self.fault_names.is_empty() || self.fault_names.contains(&format!("{fault:?}"))
            }
            _ => true,
        }));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        world.apply_step(step);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every false not_found is exempt", |_, world: &World| {
                world.list_misses().iter().all(|miss| miss.is_exempt())
            }),
            Property::always("complete has every earlier record", |_, world: &World| {
                !world.has_false_completion
            }),
            Property::always("no completion ignores an outage", |_, world: &World| {
                !(world.peers.iter()).any(|peer| peer.disk.ancestry.has_ignored_outage)
            }),
            Property::always(
                "absence is proven once all peers are back",
                |_, world: &World| {
                    !world.is_healthy()
                        || world
                            .iter_online()
                            .all(|reader| world.proves_absence(reader))
                },
            ),
            Property::always("no lagging holder confirms", |_, world: &World| {
                !world.has_false_confirmation()
            }),
            Property::sometimes("a miss is exempt", |_, world: &World| {
                !world.list_misses().is_empty()
            }),
            Property::sometimes("a healthy state follows an outage", |_, world: &World| {
                world.is_healthy() && world.has_closed_gap()
            }),
        ]
    }
}

#[test]
fn promises_hold_in_every_execution() {
    let custom_bounds = std::env::var("LUMEN_MODEL_BOUNDS").ok();
    let bounds = (custom_bounds.as_deref()).unwrap_or(
        "5,3,0,2 6,1,1,2 7,2,0,2 6,0,2,0:LostStore+Damage+Slowness 6,2,0,1:OngoingOutage",
    );
    let mut discoveries = BTreeSet::new();
    for bounds in bounds.split_whitespace() {
        let (numbers, fault_names) = bounds.split_once(':').unwrap_or((bounds, ""));
        let numbers = Vec::from_iter(
            numbers
                .split(',')
                .map(|number| number.parse::<u8>().unwrap()),
        );
        let [peer_count, reconfiguration_count, fault_count, wait_count] = numbers[..] else {
            panic!("LUMEN_MODEL_BOUNDS is {bounds}, but must have 4 numbers");
        };
        let network = Network {
            peer_count: peer_count.into(),
            fault_names: fault_names.into(),
            budget: Budget {
                reconfiguration_count,
                fault_count,
                wait_count,
            },
        };
        let thread_count = std::thread::available_parallelism().unwrap().get();
        let checker = (network.checker().threads(thread_count))
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        println!("bounds {bounds}: {} states", checker.unique_state_count());
        for property in checker.model().properties() {
            let steps = checker
                .discovery(property.name)
                .map(|path| path.into_actions());
            if property.expectation == Expectation::Always {
                assert_eq!(steps, None, "bounds {bounds}: {}", property.name);
            }
        }
        discoveries.extend(checker.discoveries().into_keys());
    }
    assert!(
        discoveries.len() == 2 || custom_bounds.is_some(),
        "the default bounds are too low to reach both kinds of state"
    );
}

/// Whether a read gives `not_found` after peer 1 has shown its claim to the founder's first image,
/// has stayed online for `step_count` more steps, and has departed.
fn has_miss_after_witness_departure(step_count: usize) -> bool {
    let budget = Budget {
        reconfiguration_count: 3,
        fault_count: 1,
        wait_count: 1,
    };
    let mut world = World::create(6, 4, budget, "");
    let steps = [
        Step::Save(PeerSet(0b1101)),
        Step::Reconfigure(PeerSet(0b1)),
        Step::Wait,
        Step::Fault(Fault::FounderImage, PeerSet(0b1)),
        Step::Reconfigure(PeerSet(0b11)),
    ];
    (steps.into_iter())
        .chain(std::iter::repeat_n(Step::Heal, step_count))
        .chain([Step::Reconfigure(PeerSet(0b110001))])
        .for_each(|step| world.apply_step(step));
    !world.list_misses().is_empty()
}

#[test]
fn claim_outlasts_a_witness_that_departs_before_it_is_checked() {
    assert!(!has_miss_after_witness_departure(1));
    assert!(
        !has_miss_after_witness_departure(0),
        "the complete holder forgets the lineage that it has received"
    );
}
