//! Rebuilds the catalog from the snapshot and the log, and makes the replayed tail durable.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use lumen_core::{AddressRange, MIN_RECORD_BYTES, Record};
use parking_lot::RwLock;

use crate::author_tag::add_author_tags;
use crate::catalog::Catalog;
use crate::file_system::{format_temporary_name, remove_file_if_present};
use crate::frame::{ControlEntry, LOG_VERSION, LogEntry, RECORD_OVERHEAD_BYTES};
use crate::log_files::{LogFiles, format_log_name};
use crate::reads::{MAX_MERGED_GAP_BYTES, read_indexed_records};
use crate::scanner::{LogItem, scan_log_file};
use crate::snapshot::{SNAPSHOT_NAME, Snapshot, read_snapshot};
use crate::writer::{ActiveFile, MAX_TRAILER_BYTES, WRITE_BUFFER_BYTES};
use crate::{FileSystem, StoreError};

pub(crate) struct Recovery {
    pub catalog: Catalog,
    /// The newest log file, unless it is missing or truncated.
    pub active_file: Option<ActiveFile>,
    /// The first file that the snapshot does not cover completely.
    pub replay_start: u32,
    pub snapshot_bytes: u64,
    /// Whether the snapshot has an earlier version, so that its migration is repeated until it is replaced.
    pub is_migrated: bool,
}

/// The end of a replayed file.
struct Tail {
    /// From the last commit frame to the end of the last valid frame, or empty if these are the
    /// same frame. These bytes may exist only in the page cache.
    uncommitted_range: Range<u64>,
    /// The commit frame that belongs at the end of `uncommitted_range`.
    commit: ControlEntry,
    /// The length of the gaps after the last commit frame.
    gap_bytes: u64,
}

/// Returns the records that a store would hold after a replay of all its log files, in log order.
/// Changes nothing and ignores the snapshot, so that a checker can inspect a disk.
pub fn read_stored_records(file_system: Arc<dyn FileSystem>) -> Result<Vec<Record>, StoreError> {
    let log_files = LogFiles::new(file_system);
    let mut catalog = Catalog::default();
    for file_number in log_files.list_file_numbers()? {
        let file_length = log_files.open_file(file_number)?.get_length()?;
        replay_file(&log_files, &mut catalog, file_number, file_length)?;
    }
    catalog.index_staged_records();
    let ids = catalog
        .index
        .get_snapshot()
        .iter_range(AddressRange::FULL)
        .map(|entry| entry.id)
        .collect();
    Ok(read_indexed_records(
        &log_files,
        &RwLock::new(catalog),
        ids,
        MAX_MERGED_GAP_BYTES,
    )?)
}

pub(crate) fn recover_store(log_files: &LogFiles) -> Result<Recovery, StoreError> {
    let file_numbers = log_files.list_file_numbers()?;
    let Snapshot {
        mut catalog,
        file_length: snapshot_bytes,
        lacks_author_tags,
    } = load_snapshot(&*log_files.file_system, &file_numbers)?;
    let replay_start = catalog.files.get_replay_start();
    let newest_file_number = file_numbers
        .last()
        .map_or(replay_start, |last| replay_start.max(*last));
    if snapshot_bytes > 0 {
        // Compaction removes only files that the snapshot covers, so all later numbers must exist.
        for file_number in catalog.files.next_file_number()..=newest_file_number {
            catalog.files.set_length(file_number, 0);
        }
    }

    let mut truncated_files = Vec::new();
    let mut active_file = None;
    for &file_number in &file_numbers {
        let file = log_files.open_file(file_number)?;
        let file_length = file.get_length()?;
        if file_length < catalog.files.get_length(file_number) {
            truncated_files.push((file_number, file_length));
        } else if file_number >= replay_start {
            let tail = replay_file(log_files, &mut catalog, file_number, file_length)?;
            if file_number == newest_file_number {
                rewrite_range(log_files, file_number, tail.uncommitted_range.clone())?;
                active_file = Some(ActiveFile::new(
                    file_number,
                    file,
                    tail.uncommitted_range.end,
                    tail.commit,
                ));
            } else if tail.gap_bytes > MAX_TRAILER_BYTES {
                // A file is complete before its successor exists, so only its trailer can be torn.
                report_gap(&mut catalog, file_number);
            }
        }
    }
    catalog.index_staged_records();
    discard_lost_files(&mut catalog, &file_numbers, truncated_files);
    if lacks_author_tags {
        add_author_tags(log_files, &mut catalog)?;
    }

    log_files.file_system.sync_directory()?;
    for file_number in file_numbers {
        if catalog.files.get(file_number).is_none() {
            log_files.remove_file(file_number)?;
        }
    }
    Ok(Recovery {
        catalog,
        active_file,
        replay_start,
        snapshot_bytes,
        is_migrated: lacks_author_tags,
    })
}

/// Removes an unusable snapshot, and returns the default.
fn load_snapshot(file_system: &dyn FileSystem, file_numbers: &[u32]) -> io::Result<Snapshot> {
    remove_file_if_present(file_system, &format_temporary_name(SNAPSHOT_NAME))?;
    let reason = match read_snapshot(file_system) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
        Err(error) => error.to_string(),
        Ok(snapshot) => {
            let catalog = &snapshot.catalog;
            let is_unknown = |number: &&u32| {
                **number < catalog.files.next_file_number() && catalog.files.get(**number).is_none()
            };
            match file_numbers.iter().find(is_unknown) {
                Some(number) => format!("the snapshot does not list {}", format_log_name(*number)),
                None => return Ok(snapshot),
            }
        }
    };
    tracing::warn!(reason, "rebuilding the index from the log files");
    file_system.remove_file(SNAPSHOT_NAME)?;
    Ok(Default::default())
}

/// Applies every valid frame after the length that `catalog` has for the file.
fn replay_file(
    log_files: &LogFiles,
    catalog: &mut Catalog,
    file_number: u32,
    file_length: u64,
) -> Result<Tail, StoreError> {
    let start_offset = catalog.files.get_length(file_number);
    catalog.files.set_length(file_number, start_offset);
    let mut tail = Tail {
        uncommitted_range: start_offset..start_offset,
        commit: ControlEntry::Commit,
        gap_bytes: 0,
    };
    for item in scan_log_file(log_files, file_number, start_offset..file_length) {
        let frame = match item? {
            LogItem::Frame(frame) => frame,
            LogItem::Gap(range) => {
                tail.gap_bytes += range.end - range.start;
                continue;
            }
        };
        catalog.apply_frame(file_number, &frame);
        match frame.entry {
            LogEntry::Control(ControlEntry::FileHeader { version }) if version != LOG_VERSION => {
                return Err(StoreError::UnsupportedVersion {
                    file_name: format_log_name(file_number),
                    version,
                    expected_version: LOG_VERSION,
                });
            }
            LogEntry::Control(
                commit @ (ControlEntry::Commit | ControlEntry::CommitAfterTornWrite),
            ) => {
                if commit == ControlEntry::Commit
                    && tail.gap_bytes >= MIN_RECORD_BYTES as u64 + RECORD_OVERHEAD_BYTES
                {
                    report_gap(catalog, file_number);
                }
                tail = Tail {
                    uncommitted_range: frame.offset..frame.offset,
                    commit,
                    gap_bytes: 0,
                };
            }
            _ => {
                tail.uncommitted_range.end = frame.offset + frame.length;
                tail.commit = match tail.gap_bytes {
                    0 => ControlEntry::Commit,
                    _ => ControlEntry::CommitAfterTornWrite,
                };
            }
        }
    }
    catalog
        .files
        .set_length(file_number, tail.uncommitted_range.end);
    Ok(tail)
}

/// Reports damage in a part of a file for which no index entries tell the addresses.
fn report_gap(catalog: &mut Catalog, file_number: u32) {
    tracing::warn!(file_number, "replay skipped a damaged part of a log file");
    catalog.files.mark_stale(file_number);
    catalog.damage.add_record(AddressRange::FULL);
}

/// Runs after replay, which removes the files that compaction has replaced. A lost file may also
/// have held records newer than the snapshot, so the whole ring is reported.
fn discard_lost_files(
    catalog: &mut Catalog,
    file_numbers: &[u32],
    truncated_files: Vec<(u32, u64)>,
) {
    for (file_number, file_length) in truncated_files {
        if catalog.files.get(file_number).is_some() {
            catalog.damage.add_range(AddressRange::FULL);
            catalog.discard_file_tail(file_number, file_length);
            catalog.files.set_length(file_number, file_length);
        }
    }
    let expected_numbers = catalog.files.iter().map(|(number, _)| number);
    let missing_numbers: Vec<_> = expected_numbers
        .filter(|number| file_numbers.binary_search(number).is_err())
        .collect();
    for file_number in missing_numbers {
        tracing::warn!(file_number, "a log file is missing");
        catalog.damage.add_range(AddressRange::FULL);
        catalog.remove_file(file_number);
    }
}

/// Makes `range` durable by writing its bytes again. An fsync alone would skip the pages that a
/// failed fsync of the previous process left cached and marked clean.
fn rewrite_range(log_files: &LogFiles, file_number: u32, range: Range<u64>) -> io::Result<()> {
    if range.is_empty() {
        return Ok(());
    }
    let file = log_files.open_file(file_number)?;
    for offset in range.clone().step_by(WRITE_BUFFER_BYTES) {
        let content = log_files.read_range(
            file_number,
            offset..range.end.min(offset + WRITE_BUFFER_BYTES as u64),
        )?;
        file.write_all_at(&content, offset)?;
    }
    file.sync_data()
}
