//! Rebuilds the catalog from the snapshot and the log, and makes the replayed tail durable.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::BytesMut;
use lumen_core::{AddressRange, IdPrefix, MIN_RECORD_BYTES, Record};
use parking_lot::RwLock;

use crate::author_tag::add_author_tags;
use crate::catalog::Catalog;
use crate::frame::{ControlEntry, LOG_VERSION, LogEntry, RECORD_OVERHEAD_BYTES};
use crate::log_end::{LogEnd, LogEndWriter};
use crate::log_files::{LogFiles, format_log_name, read_existing_bytes};
use crate::reads::{MAX_MERGED_GAP_BYTES, read_indexed_records};
use crate::replay_inputs::{ReplayInputs, tolerate_lasting_error};
use crate::replay_items::{ReadAhead, ReplayItem, read_items};
use crate::snapshot::{LOST_WRITES_VERSION, SNAPSHOT_VERSION, StoreSnapshot, UNTAGGED_VERSION};
use crate::snapshot_check::load_snapshot;
use crate::tail_ids::TailIds;
use crate::write_ids::recover_write_ids;
use crate::write_migration::migrate_loss_state;
use crate::writer::{ActiveFile, MAX_TRAILER_BYTES, WRITE_BUFFER_BYTES};
use crate::{File, FileSystem, Origin, Store, StoreError};

/// A shorter gap holds no record.
pub(crate) const MIN_RECORD_FRAME_BYTES: u64 = MIN_RECORD_BYTES as u64 + RECORD_OVERHEAD_BYTES;

pub(crate) struct Recovery {
    pub catalog: Catalog,
    /// The newest log file, unless it is missing, truncated or partly unreadable.
    pub active_file: Option<ActiveFile>,
    pub log_end: LogEndWriter,
    /// The first file that the snapshot does not cover completely.
    pub replay_start: u32,
    pub snapshot_bytes: u64,
    /// Whether the directory has neither a log file nor a snapshot of one.
    pub is_new: bool,
    /// Whether recovery has migrated the snapshot, kept records despite their tombstones, or changed the
    /// state of writes. Only a snapshot makes that durable.
    pub requires_snapshot: bool,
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
    /// The start of the first of those gaps.
    first_gap_offset: Option<u64>,
    /// The gaps of the whole file in which a read failed. They are neither torn writes nor damage.
    unreadable_gaps: Vec<Range<u64>>,
    /// Whether a gap that precedes a `Commit` may have held a frame with an effect.
    has_committed_gap: bool,
    has_ignored_tombstones: bool,
}

impl Tail {
    /// Adds valid frames other than a commit, which end at `end_offset`.
    fn extend_uncommitted_range(&mut self, end_offset: u64) {
        self.uncommitted_range.end = end_offset;
        self.commit = match self.gap_bytes {
            0 => ControlEntry::Commit,
            _ => ControlEntry::CommitAfterTornWrite,
        };
    }
}

/// Returns the records that a store would hold after a replay of all its log files, in log order.
/// Changes nothing and ignores the snapshot, so that a checker can inspect a disk.
pub fn read_stored_records(file_system: Arc<dyn FileSystem>) -> Result<Vec<Record>, StoreError> {
    let log_files = LogFiles::new(file_system);
    let mut catalog = Catalog::default();
    catalog.min_tombstone_position =
        LogEnd::read_file(&*log_files.file_system)?.min_tombstone_position;
    for file_number in log_files.list_file_numbers()? {
        let file_length = log_files.open_file(file_number)?.get_length()?;
        let items = read_items(&log_files, &TailIds::default(), file_number, 0..file_length);
        replay_file(&log_files, &mut catalog, file_number, items, false)?;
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

/// See [`Store::open_from_earlier_release`](crate::Store::open_from_earlier_release) for the flag.
pub(crate) fn recover_store(
    log_files: &LogFiles,
    inputs: &ReplayInputs,
    is_from_earlier_release: bool,
) -> Result<Recovery, StoreError> {
    let stored_end = inputs.stored_end;
    let last_file_number = match stored_end.total_length {
        // Any file but the first may be left over, and so is `log.end`.
        _ if is_from_earlier_release => 0,
        0 => u32::MAX,
        _ => stored_end.file_number,
    };
    recover_log(log_files, inputs, last_file_number, is_from_earlier_release)
}

/// Ignores the tombstones in the files after `last_file_number`. `log.end` names a file before it takes
/// a tombstone, so a backup was copied over the predecessors of such a file.
/// The restored `slice.state` then claims the deleted records.
fn recover_log(
    log_files: &LogFiles,
    inputs: &ReplayInputs,
    last_file_number: u32,
    is_from_earlier_release: bool,
) -> Result<Recovery, StoreError> {
    let stored_end = inputs.stored_end;
    let file_numbers = log_files.list_file_numbers()?;
    let min_length = if is_from_earlier_release {
        0
    } else {
        stored_end.file_length
    };
    let (snapshot, newer_snapshot) = load_snapshot(
        log_files,
        &file_numbers,
        (last_file_number, min_length),
        is_from_earlier_release,
    )?;
    let StoreSnapshot {
        mut catalog,
        file_length: snapshot_bytes,
        version: snapshot_version,
        ..
    } = snapshot;
    let has_loss_state = snapshot_version < SNAPSHOT_VERSION
        && migrate_loss_state(log_files.file_system.clone(), &mut catalog.lost_writes)?;
    if snapshot_version < SNAPSHOT_VERSION {
        // Earlier releases did not erase deleted records, and only a compaction finds them.
        for (_, file) in catalog.files.iter_mut() {
            file.is_stale |= file.garbage_bytes >= MIN_RECORD_FRAME_BYTES;
        }
    }
    catalog.admission_quota_bytes = stored_end.admission_quota_bytes;
    catalog.min_tombstone_position = stored_end.min_tombstone_position;
    catalog.log_end_file_number = (stored_end.total_length > 0).then_some(stored_end.file_number);
    let replay_start = catalog.files.get_replay_start();
    let is_new = file_numbers.is_empty() && catalog.files.next_file_number() == 0;
    let newest_file_number = (file_numbers.last().copied().unwrap_or(0))
        .max(replay_start)
        .max(stored_end.file_number);
    if (!file_numbers.is_empty() || stored_end.total_length > 0)
        && newest_file_number >= catalog.files.next_file_number()
        && snapshot_bytes == 0
    {
        // If the file is missing, it may return, so its number is not used again.
        catalog.files.set_length(newest_file_number, 0);
    }
    if snapshot_bytes > 0 {
        // Compaction removes only files that the snapshot covers, so all later numbers must exist.
        for file_number in catalog.files.next_file_number()..=newest_file_number {
            catalog.files.set_length(file_number, 0);
        }
    }

    let mut truncated_files = Vec::new();
    let mut active_file = None;
    let mut read_ahead = ReadAhead::default();
    let mut has_gap = false;
    let mut has_ignored_tombstones = false;
    // What remains of the bytes that `stored_end.total_length` counts.
    let mut remaining_length = 0;
    for &file_number in &file_numbers {
        let file = log_files.open_file(file_number).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("{}: {error}", format_log_name(file_number)),
            )
        })?;
        let file_length = file.get_length()?;
        let mut valid_length = file_length.min(catalog.files.get_length(file_number));
        if file_length < catalog.files.get_length(file_number) {
            truncated_files.push((file_number, file_length));
        } else if file_number >= replay_start {
            let ignores_tombstones = file_number > last_file_number;
            let items = read_ahead.take_items(
                log_files,
                &inputs.tail_ids,
                &catalog.files,
                &file_numbers,
                (file_number, file_length),
            );
            let tail = replay_file(
                log_files,
                &mut catalog,
                file_number,
                items,
                ignores_tombstones,
            )?;
            if !tail.unreadable_gaps.is_empty() && catalog.damage.covers_ring() {
                let message = format!("a part of {} is unreadable", format_log_name(file_number));
                tolerate_lasting_error(&*log_files.file_system, &io::Error::other(message))?;
            }
            has_ignored_tombstones |= tail.has_ignored_tombstones;
            has_gap |= tail.has_committed_gap || tail.gap_bytes > MAX_TRAILER_BYTES;
            valid_length = (tail.first_gap_offset)
                .unwrap_or(u64::MAX)
                .min(catalog.files.get_length(file_number));
            if file_number == newest_file_number {
                rewrite_tail(&*file, &tail)?;
                active_file = (tail.unreadable_gaps.is_empty()).then(|| {
                    ActiveFile::new(file_number, file, tail.uncommitted_range.end, tail.commit)
                });
            } else if tail.gap_bytes > MAX_TRAILER_BYTES {
                // A file is complete before its successor exists, so only its trailer can be torn.
                report_gap(&mut catalog, file_number, None);
            }
        }
        remaining_length += match file_number.cmp(&stored_end.file_number) {
            Ordering::Less => valid_length,
            Ordering::Equal => valid_length.min(stored_end.file_length),
            Ordering::Greater => 0,
        };
    }
    // Compaction replaces the snapshot before it removes `replay_start`, so both are from a backup
    // without `log.end`.
    if snapshot_bytes > 0
        && replay_start < last_file_number
        && file_numbers.contains(&replay_start)
        && catalog.files.get(replay_start).is_none()
    {
        return recover_log(log_files, inputs, replay_start, false);
    }
    catalog.index_staged_records();
    discard_lost_files(&mut catalog, &file_numbers, truncated_files);
    if is_from_earlier_release && replay_start > 0 {
        has_ignored_tombstones |= restore_first_file(log_files, &mut catalog)?;
    }
    if is_from_earlier_release
        && (newer_snapshot.as_ref()).is_some_and(|snapshot| snapshot.version < LOST_WRITES_VERSION)
    {
        // Without a `log.end` of the backup, a truncation looks the same. A snapshot of a later version
        // shows a restore, or an interrupted upgrade.
        catalog.damage.add_range(AddressRange::FULL);
    }
    let (has_log_end, event_count) = (stored_end.total_length > 0, catalog.damage.event_count);
    // Without `log.end`, damage to the last commit looks like a torn write.
    let is_loss_uncounted = !has_log_end && (has_gap || catalog.damage.finding_count > 0);
    for id in (newer_snapshot.iter()).flat_map(|snapshot| snapshot.catalog.iter_known_writes()) {
        catalog.add_lost_write(id);
    }
    let is_loss_possible = is_loss_uncounted || catalog.get_write_count() < stored_end.write_count;
    recover_write_ids(&*log_files.file_system, &mut catalog, is_loss_possible);
    catalog.check_write_counts(
        (!is_loss_uncounted).then_some(stored_end),
        !is_from_earlier_release,
    );
    let has_changed_writes = catalog.damage.event_count > event_count;
    if snapshot_version == UNTAGGED_VERSION {
        add_author_tags(log_files, &mut catalog);
    }
    let lost_bytes = stored_end.total_length.saturating_sub(remaining_length);
    if lost_bytes >= MIN_RECORD_FRAME_BYTES {
        tracing::warn!(lost_bytes, "a committed part of the log is missing");
    }
    if lost_bytes >= MIN_RECORD_FRAME_BYTES || stored_end.has_unacknowledged_damage {
        catalog.damage.add_range(AddressRange::FULL);
    }
    let has_damage = catalog.damage.is_unacknowledged();
    catalog.damage.record_count = catalog.damage.record_count.max(has_damage.into());

    log_files.file_system.sync_directory()?;
    let mut obsolete_numbers = file_numbers;
    obsolete_numbers.retain(|number| catalog.files.get(*number).is_none());
    let mut log_end = LogEndWriter::new(log_files.file_system.clone(), stored_end);
    // The writer is about to truncate the newest file, which can remove the trace of damage.
    if has_damage || has_changed_writes || has_ignored_tombstones || !obsolete_numbers.is_empty() {
        let mut value = LogEnd::from_catalog(&catalog);
        if has_ignored_tombstones {
            // Every later replay must ignore the same tombstones.
            value.file_number = stored_end.file_number;
            value.file_length = stored_end.file_length;
            value.total_length = stored_end.total_length;
        }
        match log_end.sync_value(value) {
            // A peer on a full disk must start. Maintenance repeats the call.
            Err(StoreError::Full) => {}
            result => result?,
        }
    }
    for file_number in obsolete_numbers {
        log_files.remove_file(file_number)?;
    }
    Ok(Recovery {
        catalog,
        active_file,
        log_end,
        replay_start,
        snapshot_bytes,
        is_new,
        requires_snapshot: (UNTAGGED_VERSION..SNAPSHOT_VERSION).contains(&snapshot_version)
            || has_loss_state
            || has_ignored_tombstones
            || has_changed_writes
            || newer_snapshot.is_some(),
    })
}

/// Applies `items`, which start at the length that `catalog` has for the file.
fn replay_file(
    log_files: &LogFiles,
    catalog: &mut Catalog,
    file_number: u32,
    items: Vec<ReplayItem>,
    ignores_tombstones: bool,
) -> Result<Tail, StoreError> {
    let start_offset = catalog.files.get_length(file_number);
    catalog.files.set_length(file_number, start_offset);
    let mut tail = Tail {
        uncommitted_range: start_offset..start_offset,
        commit: ControlEntry::Commit,
        gap_bytes: 0,
        first_gap_offset: None,
        unreadable_gaps: Vec::new(),
        has_committed_gap: false,
        has_ignored_tombstones: false,
    };
    for item in items {
        let frame = match item {
            ReplayItem::Control(frame) => frame,
            ReplayItem::Records(entries, range) => {
                catalog.stage_records(&entries, range.end - range.start);
                tail.extend_uncommitted_range(range.end);
                continue;
            }
            ReplayItem::UnreadableGap(range, ids) => {
                report_gap(catalog, file_number, ids);
                tail.uncommitted_range.end = range.end;
                tail.unreadable_gaps.push(range);
                continue;
            }
            ReplayItem::DamagedFrames(range, ids) => {
                report_gap(catalog, file_number, Some(ids));
                tail.has_committed_gap = true;
                tail.uncommitted_range.end = range.end;
                continue;
            }
            ReplayItem::Gap(range) => {
                tail.first_gap_offset.get_or_insert(range.start);
                tail.gap_bytes += range.end - range.start;
                continue;
            }
        };
        match frame.entry {
            LogEntry::Control(ControlEntry::FileRemoved { file_number })
                if is_file_required(log_files, catalog, file_number) =>
            {
                catalog.files.mark_stale(file_number)
            }
            LogEntry::Control(ControlEntry::Tombstones {
                file_number: target_file_number,
                ref records,
            }) if ignores_tombstones
                || (file_number, frame.offset) < catalog.min_tombstone_position =>
            {
                catalog.min_tombstone_position = (catalog.min_tombstone_position)
                    .max((file_number, frame.offset + frame.length));
                catalog.index_staged_records();
                catalog.files.add_garbage(file_number, frame.length);
                // Only a record whose file still exists can be kept. The others are no loss.
                let (kept, removed): (Vec<_>, Vec<_>) = (records.iter())
                    .filter_map(|record| Some((*record, catalog.get_location(&record.0)?)))
                    .partition(|(_, location)| has_log_file(log_files, location.file_number()));
                let removed = Vec::from_iter(removed.into_iter().map(|(record, _)| record));
                catalog.apply_tombstones(target_file_number, &removed);
                for (_, location) in kept {
                    // Compaction moves the record past the position that its tombstone names.
                    catalog.files.mark_stale(location.file_number());
                    catalog.damage.event_count += 1;
                    tail.has_ignored_tombstones = true;
                }
            }
            _ => catalog.apply_frame(file_number, &frame),
        }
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
                if commit == ControlEntry::CommitAfterTornWrite {
                    catalog.files.mark_stale(file_number);
                } else if tail.gap_bytes >= MIN_RECORD_FRAME_BYTES {
                    report_gap(catalog, file_number, None);
                }
                tail.has_committed_gap |=
                    commit == ControlEntry::Commit && tail.gap_bytes > MAX_TRAILER_BYTES;
                tail = Tail {
                    uncommitted_range: frame.offset..frame.offset,
                    commit,
                    gap_bytes: 0,
                    first_gap_offset: None,
                    ..tail
                };
            }
            _ => tail.extend_uncommitted_range(frame.offset + frame.length),
        }
    }
    catalog
        .files
        .set_length(file_number, tail.uncommitted_range.end);
    // A torn write keeps parts of payloads that no index entry names, so only a compaction removes them.
    if tail.commit == ControlEntry::CommitAfterTornWrite {
        catalog.files.mark_stale(file_number);
    }
    catalog.add_unreadable_gaps(file_number, &tail.unreadable_gaps, None);
    Ok(tail)
}

/// Indexes the replicas that later files have deleted from the first log file. A backup with only that file
/// leaves no trace in a store of 0.2.0 that it is copied over. Returns whether there are any.
fn restore_first_file(log_files: &LogFiles, catalog: &mut Catalog) -> Result<bool, StoreError> {
    let (mut backup, file_length) = (Catalog::default(), catalog.files.get_length(0));
    let items = read_items(log_files, &TailIds::default(), 0, 0..file_length);
    replay_file(log_files, &mut backup, 0, items, false)?;
    backup.index_staged_records();
    let mut entries = Vec::from_iter(backup.index.get_snapshot().iter_range(AddressRange::FULL));
    entries.retain(|entry| {
        Store::get_origin(entry) == Origin::Replica && catalog.get_location(&entry.id).is_none()
    });
    if entries.is_empty() {
        return Ok(false);
    }
    catalog.index.insert_batch(&entries);
    (entries.iter()).for_each(|entry| catalog.account_for_replica(entry));
    catalog.files.mark_stale(0);
    catalog.min_tombstone_position = catalog.files.get_end_position();
    Ok(true)
}

/// Whether a compacted file still exists, and has entries of which replay has found no copy.
fn is_file_required(log_files: &LogFiles, catalog: &mut Catalog, file_number: u32) -> bool {
    catalog.index_staged_records();
    (catalog.files.get(file_number)).is_some_and(|file| file.reference_count > 0)
        && has_log_file(log_files, file_number)
}

fn has_log_file(log_files: &LogFiles, file_number: u32) -> bool {
    !(log_files.open_file(file_number)).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Reports the loss of a part of a file that held the records `ids`. A known record costs a voter one
/// address until it returns, and `None` its whole slice.
fn report_gap(catalog: &mut Catalog, file_number: u32, ids: Option<Vec<IdPrefix>>) {
    tracing::warn!(
        file_number,
        "replay skipped a damaged or unreadable part of a log file"
    );
    catalog.files.mark_stale(file_number);
    catalog.damage.event_count += 1;
    match ids {
        Some(ids) => ids
            .into_iter()
            .for_each(|id| catalog.damage.add_known_record(id)),
        None => catalog.damage.add_record(AddressRange::FULL),
    }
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

/// Makes the uncommitted range durable by writing its readable bytes again. An fsync alone would skip
/// the pages that a failed fsync of the previous process left cached and marked clean.
fn rewrite_tail(file: &dyn File, tail: &Tail) -> io::Result<()> {
    let Range { mut start, end } = tail.uncommitted_range;
    if start == end {
        return Ok(());
    }
    for gap in tail.unreadable_gaps.iter().chain([&(end..end)]) {
        for offset in (start..gap.start).step_by(WRITE_BUFFER_BYTES) {
            let range = offset..gap.start.min(offset + WRITE_BUFFER_BYTES as u64);
            let content = read_existing_bytes(file, range, &mut BytesMut::new())?;
            file.write_all_at(&content, offset)?;
        }
        start = start.max(gap.end);
    }
    file.sync_data()
}
