//! The `lumen` program: its commands and HTTP API, with local clusters for tools and tests.

pub mod api;
pub mod cluster;
pub mod commands;
pub mod export;
pub mod platform;
pub mod runtime;
mod thread_pool;
pub mod workload;

pub use lumen_client::{self as client, data_directory, import_log};
use lumen_client::{backup_marker, record_file, ring_walk};
pub use lumen_import as import;
