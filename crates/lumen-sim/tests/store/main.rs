//! Fault tests of the store on the simulated disk.

mod concurrency;
mod crashes;
mod damage;
mod disk;
mod erasure;
mod exemption;
mod log_end;
mod log_loss;
mod model;
mod read_errors;
mod restores;
mod retractions;
mod space;
mod support;
mod tail_ids;
mod verification;
mod write_states;
