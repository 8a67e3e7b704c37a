//! Seeded property tests of the index and of rounds, through the public interface.

mod dense_differences;
mod harness;
mod index;
mod invalid_input;
mod probes;
mod rounds;
