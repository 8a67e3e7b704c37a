//! The steps before a replay without which it would report damage on the whole ring.
//!
//! Such damage ends the store's votes, and an I/O error proves no loss. So a step is repeated, and then
//! fails the start. Only an error that outlasts several starts counts as damage.

use std::io;

use crate::erasure::finish_erasure;
use crate::file_system::{open_or_create_file, remove_existing_file};
use crate::log_end::LogEnd;
use crate::log_files::LogFiles;
use crate::tail_ids::TailIds;
use crate::{FileSystem, StoreError, retry_with_reserve};

/// An empty file whose length is the number of consecutive starts that an I/O error has failed.
const FAILED_STARTS_NAME: &str = "failed-starts";
const MAX_FAILED_START_COUNT: u64 = 2;
const ATTEMPTS_PER_START: usize = 3;

pub(crate) struct ReplayInputs {
    /// Read before the log, so that it is a lower bound even for an inspection beside a running peer.
    pub stored_end: LogEnd,
    pub has_unfinished_erasure: bool,
    pub tail_ids: TailIds,
}

/// Blocks. Reads `log.end` and `tail.ids`, and finishes an interrupted erasure.
pub(crate) fn prepare_replay(log_files: &LogFiles) -> Result<ReplayInputs, StoreError> {
    let file_system = &*log_files.file_system;
    let end_result = retry_step(|| Ok(LogEnd::read_file(file_system)?));
    let erasure_result =
        retry_step(|| retry_with_reserve(file_system, || finish_erasure(log_files)));
    for error in [end_result.as_ref().err(), erasure_result.as_ref().err()] {
        if let Some(StoreError::Io(error)) = error {
            tolerate_lasting_error(file_system, error)?;
        }
        if let Some(error) = error {
            tracing::warn!(%error, "the replay starts after an error");
        }
    }
    Ok(ReplayInputs {
        stored_end: end_result.unwrap_or(LogEnd {
            has_unacknowledged_damage: true,
            ..LogEnd::default()
        }),
        has_unfinished_erasure: erasure_result.is_err(),
        tail_ids: TailIds::read_file(file_system),
    })
}

/// Blocks. Fails the start with `error`, unless [`MAX_FAILED_START_COUNT`] starts in a row have failed.
pub(crate) fn tolerate_lasting_error(
    file_system: &dyn FileSystem,
    error: &io::Error,
) -> Result<(), StoreError> {
    if !count_failed_start(file_system)? {
        return Ok(());
    }
    let message = format!(
        "{error}. Check the disk, and start the peer again. After \
        {MAX_FAILED_START_COUNT} failed starts, the error counts as damage"
    );
    Err(io::Error::new(error.kind(), message).into())
}

/// Blocks. Call this once the log is recovered.
pub(crate) fn reset_failed_starts(file_system: &dyn FileSystem) {
    // A leftover count only makes a later error count as damage sooner.
    let _ = remove_existing_file(file_system, FAILED_STARTS_NAME);
}

fn retry_step<T>(step: impl Fn() -> Result<T, StoreError>) -> Result<T, StoreError> {
    (1..ATTEMPTS_PER_START).fold(step(), |result, _| result.or_else(|_| step()))
}

/// Returns false, and counts nothing, after [`MAX_FAILED_START_COUNT`] failed starts.
fn count_failed_start(file_system: &dyn FileSystem) -> Result<bool, StoreError> {
    retry_with_reserve(file_system, || {
        let file = open_or_create_file(file_system, FAILED_STARTS_NAME)?;
        let failed_count = file.get_length()?;
        if failed_count < MAX_FAILED_START_COUNT {
            file.set_length(failed_count + 1)?;
        }
        Ok(failed_count < MAX_FAILED_START_COUNT)
    })
}
