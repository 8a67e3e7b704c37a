//! Tests that run in the deterministic simulator.

mod campaign;
mod catch_up;
mod checker;
mod crash_points;
mod disk_faults;
mod duplicate_peers;
mod full_network;
mod future_records;
mod gossip;
mod growth;
mod handoff;
mod idle_costs;
mod isolation;
mod known_issues;
mod late_holders;
mod leave;
mod lifecycle;
mod listings;
mod load_test;
mod mass_return;
mod membership;
mod mock_holders;
mod outdated_stores;
mod overload;
mod own_records;
mod placement;
mod reads;
mod recheck;
mod recovery;
mod request_costs;
mod retractions;
mod ring_merge;
mod ring_queries;
mod ring_recovery;
mod suspend;
mod sync_stream;
mod transport;
mod voting_costs;
mod withdrawal;
mod write_costs;
mod write_hedging;
mod write_obstacles;
mod write_quorums;
mod writes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
