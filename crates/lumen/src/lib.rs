//! The `lumen` program: its commands and HTTP API, with a client and local clusters for tools and
//! tests.

pub mod api;
mod backup_marker;
pub mod client;
pub mod cluster;
pub mod commands;
pub mod data_directory;
pub mod export;
pub mod import;
pub mod import_log;
mod record_file;
mod ring_walk;
pub mod runtime;
pub mod workload;
