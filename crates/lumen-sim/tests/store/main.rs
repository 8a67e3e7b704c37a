//! Fault tests of the store on the simulated disk.

mod concurrency;
mod crashes;
mod damage;
mod disk;
mod model;
mod space;
mod support;
