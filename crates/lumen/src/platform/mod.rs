//! The process operations that differ between operating systems. journal/platforms.md has their sources.

#[cfg_attr(unix, path = "unix_service.rs")]
#[cfg_attr(windows, path = "windows_service.rs")]
mod service;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;

use std::path::PathBuf;

pub(crate) use service::*;
pub use system::*;

/// Opens a temporary file, until this value is dropped.
pub(crate) struct TemporaryPath {
    pub path: PathBuf,
    _guard: Box<dyn Send + Sync>,
}
