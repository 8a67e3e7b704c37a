//! Deterministic simulator and history checker.
