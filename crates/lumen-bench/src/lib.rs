//! Load generator, fault runner and benchmarks.
