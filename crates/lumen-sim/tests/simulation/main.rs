//! Tests that run in the deterministic simulator.

mod campaign;
mod catch_up;
mod checker;
mod crash_points;
mod full_network;
mod gossip;
mod isolation;
mod late_holders;
mod leave;
mod lifecycle;
mod load_test;
mod membership;
mod mock_holders;
mod outdated_stores;
mod overload;
mod reads;
mod recheck;
mod recovery;
mod ring_merge;
mod suspend;
mod sync_stream;
mod transport;
mod withdrawal;
mod write_hedging;
mod write_obstacles;
mod writes;
