//! Deterministic simulator and history checker.

pub mod disk;
