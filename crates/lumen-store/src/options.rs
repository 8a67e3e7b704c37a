//! The size parameters of a store.

use crate::location::MAX_LOG_FILE_BYTES;

/// Compaction needs free space for one log file, so a file is a small fraction of the quota.
const MIN_LOG_FILES_PER_QUOTA: u64 = 32;

/// The parameters of [`Store::open`](crate::Store::open). They may change between runs.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Bounds the whole directory.
    pub quota_bytes: u64,
    /// The size at which a new log file starts, limited to 64 MiB and to 1/32 of `quota_bytes`.
    pub log_file_bytes: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            quota_bytes: 10_000_000_000,
            log_file_bytes: MAX_LOG_FILE_BYTES,
        }
    }
}

impl StoreOptions {
    pub(crate) fn apply_limits(mut self) -> Self {
        self.log_file_bytes = self
            .log_file_bytes
            .min(self.quota_bytes / MIN_LOG_FILES_PER_QUOTA)
            .clamp(1, MAX_LOG_FILE_BYTES);
        self
    }
}
