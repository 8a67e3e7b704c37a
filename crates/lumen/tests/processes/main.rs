//! Tests of real `lumen` processes on loopback, with default timers and fsync.

mod api;
mod cluster_commands;
mod commands;
mod compatibility;
#[cfg(target_os = "linux")]
mod full_disk;
mod import_cache;
mod import_export;
mod import_identity;
mod import_log;
mod import_quota;
mod import_scope;
mod invalid_input;
mod leave_cancellation;
mod metrics;
mod network_binding;
mod promises;
mod put_outcomes;
mod queries;
mod recovery;
mod restart_settings;
mod run;
#[cfg(target_os = "linux")]
mod service;
mod stalled_clients;
mod support;
