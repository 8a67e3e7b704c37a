//! Mock peers that violate the protocol, among real peers in the simulator. This is a separate
//! binary because it replaces the allocator. Tuples stand for the private message types, whose
//! encoding they share.

mod allocator;
mod behaviors;
mod catch_up;
mod membership;
mod raw_streams;
mod reconciliation;
mod stalled_requests;
mod support;
mod workload;
