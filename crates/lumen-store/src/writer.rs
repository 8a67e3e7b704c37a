//! Appends frames to the newest log file, makes them durable and applies them to the catalog.

use std::io;
use std::sync::Arc;

use lumen_sync::IndexEntry;
use parking_lot::{RwLock, RwLockWriteGuard};

use crate::catalog::{Catalog, create_index_entry};
use crate::error::is_space_error;
use crate::frame::{ControlEntry, LOG_VERSION, LogEntry, LogFrame, encode_frame};
use crate::location::MAX_FILE_NUMBER;
use crate::log_end::{LogEnd, LogEndWriter};
use crate::log_files::format_log_name;
use crate::tail_ids::{CommitIds, TailIdWriter};
use crate::write_ids::append_write_ids;
use crate::{File, FileSystem, Origin, StoreError};

/// A batch is written in parts of about this size.
pub(crate) const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// An upper bound of the length of a file header or commit frame.
pub(crate) const MAX_TRAILER_BYTES: u64 = 20;

/// Readers of the catalog wait for at most this many frames to be applied.
const MAX_FRAMES_PER_LOCK: usize = 1024;

/// The log file that takes appends.
pub(crate) struct ActiveFile {
    file_number: u32,
    file: Arc<dyn File>,
    /// The durable length.
    length: u64,
    /// The frame at `length`. It is written after each fsync, to distinguish later damage from a
    /// torn write, and again as the start of the next batch, which makes it durable.
    trailer: ControlEntry,
    /// Whether an fsync has failed, or a write for another reason than space, as in a bad sector.
    has_failed: bool,
}

impl ActiveFile {
    /// `commit` is the commit frame for the first `length` bytes, which must be durable.
    pub fn new(file_number: u32, file: Arc<dyn File>, length: u64, commit: ControlEntry) -> Self {
        let trailer = match length {
            0 => ControlEntry::FileHeader {
                version: LOG_VERSION,
            },
            _ => commit,
        };
        Self {
            file_number,
            file,
            length,
            trailer,
            has_failed: false,
        }
    }

    /// Returns the end offset of the trailer.
    fn write_trailer(&self) -> u64 {
        let mut buffer = Vec::new();
        encode_frame(
            LogEntry::Control(self.trailer.clone()),
            self.file_number,
            self.length,
            &mut buffer,
        );
        // No acknowledgement depends on the trailer, and the next batch writes it again.
        let _ = self.file.write_all_at(&buffer, self.length);
        self.length + buffer.len() as u64
    }

    fn sync_data(&mut self) -> io::Result<()> {
        self.file
            .sync_data()
            .inspect_err(|_| self.has_failed = true)
    }

    /// Durably removes everything after the trailer.
    fn truncate_tail(&mut self) -> io::Result<()> {
        let end_offset = self.write_trailer();
        if self.file.get_length()? > end_offset {
            self.file.set_length(end_offset)?;
        }
        self.sync_data()
    }

    /// Writes and syncs at least one of `entries`, and more until the file has `max_length` bytes.
    /// Passes each frame to `handle_frame` while its bytes are cached. Returns the end offset.
    fn write_batch(
        &mut self,
        entries: &mut impl Iterator<Item = LogEntry>,
        max_length: u64,
        mut handle_frame: impl FnMut(LogFrame),
    ) -> io::Result<u64> {
        let mut buffer = Vec::new();
        let mut end_offset = self.length;
        let trailer = LogEntry::Control(self.trailer.clone());
        for (index, entry) in std::iter::once(trailer).chain(entries).enumerate() {
            if buffer.len() >= WRITE_BUFFER_BYTES {
                self.file
                    .write_all_at(&buffer, end_offset - buffer.len() as u64)?;
                buffer.clear();
            }
            let frame = encode_frame(entry, self.file_number, end_offset, &mut buffer);
            end_offset += frame.length;
            handle_frame(frame);
            if end_offset >= max_length && index > 0 {
                break;
            }
        }
        self.file
            .write_all_at(&buffer, end_offset - buffer.len() as u64)?;
        self.sync_data()?;
        self.file.check_link()?;
        Ok(end_offset)
    }
}

pub(crate) struct LogWriter {
    file_system: Arc<dyn FileSystem>,
    log_file_bytes: u64,
    active_file: Option<ActiveFile>,
    /// Whether the active file may end in frames that the catalog lacks. Nothing is acknowledged
    /// in this state: after a crash, such a tombstone would delete an acknowledged duplicate.
    needs_truncation: bool,
    /// The tombstones of one failed deletion, whose records have already left the index.
    deferred_tombstones: Vec<LogEntry>,
    log_end: LogEndWriter,
    pub tail_ids: TailIdWriter,
    /// The file that may take tombstones, because this process has synced a `log.end` that names it.
    tombstone_file_number: Option<u32>,
}

impl LogWriter {
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        log_file_bytes: u64,
        active_file: Option<ActiveFile>,
        log_end: LogEndWriter,
        tail_ids: TailIdWriter,
    ) -> io::Result<Self> {
        let mut writer = Self {
            log_end,
            tail_ids,
            tombstone_file_number: None,
            file_system,
            log_file_bytes,
            active_file,
            needs_truncation: true,
            deferred_tombstones: Vec::new(),
        };
        writer.finish_truncation()?;
        Ok(writer)
    }

    /// Makes the extent of the log, and the existence of unacknowledged damage, durable.
    pub fn sync_log_end(&mut self, catalog: &RwLock<Catalog>) -> Result<(), StoreError> {
        let value = LogEnd::from_catalog(&catalog.read());
        self.log_end.sync_value(value)
    }

    /// Calls [`Self::sync_log_end`] if damage has been found or acknowledged since.
    pub fn sync_damage_flag(&mut self, catalog: &RwLock<Catalog>) -> Result<(), StoreError> {
        if !self.is_damage_flag_outdated(&catalog.read()) {
            return Ok(());
        }
        self.sync_log_end(catalog)
    }

    pub fn is_damage_flag_outdated(&self, catalog: &Catalog) -> bool {
        catalog.damage.is_unacknowledged() != self.log_end.synced_value.has_unacknowledged_damage
    }

    fn finish_truncation(&mut self) -> io::Result<()> {
        if self.needs_truncation
            && let Some(active_file) = &mut self.active_file
        {
            active_file.truncate_tail()?;
        }
        self.needs_truncation = false;
        Ok(())
    }

    /// Makes `entries` durable and applies them. After an error, a prefix of them may be applied.
    pub fn commit_entries(
        &mut self,
        entries: Vec<LogEntry>,
        catalog: &RwLock<Catalog>,
    ) -> io::Result<()> {
        self.finish_failed_commit(catalog)?;
        self.write_entries(entries, None, catalog)
    }

    /// Like `commit_entries`, but adds the replicas, which the index must lack, to `unindexed` in
    /// order. The caller must index them, also after an error.
    pub fn commit_appends(
        &mut self,
        entries: Vec<LogEntry>,
        unindexed: &mut Vec<IndexEntry>,
        catalog: &RwLock<Catalog>,
    ) -> io::Result<()> {
        self.finish_failed_commit(catalog)?;
        self.write_entries(entries, Some(unindexed), catalog)
    }

    /// Like `commit_entries`, but the records leave the index even if writing `tombstones` fails,
    /// because the tombstones may be durable. The next commit then writes them again.
    pub fn commit_tombstones(
        &mut self,
        tombstones: Vec<LogEntry>,
        catalog: &RwLock<Catalog>,
    ) -> io::Result<()> {
        self.finish_failed_commit(catalog)?;
        self.write_entries(tombstones.clone(), None, catalog)
            .inspect_err(|_| {
                for entry in &tombstones {
                    if let LogEntry::Control(ControlEntry::Tombstones {
                        file_number,
                        records,
                    }) = entry
                    {
                        catalog.write().apply_tombstones(*file_number, records);
                    }
                }
                self.deferred_tombstones = tombstones;
            })
    }

    /// Makes the durable log agree with the catalog after a failed commit, if there was one.
    pub fn finish_failed_commit(&mut self, catalog: &RwLock<Catalog>) -> io::Result<()> {
        (self.finish_truncation()).inspect_err(|error| record_write_error(catalog, error))?;
        self.write_entries(self.deferred_tombstones.clone(), None, catalog)?;
        self.deferred_tombstones.clear();
        Ok(())
    }

    fn write_entries(
        &mut self,
        entries: Vec<LogEntry>,
        mut unindexed: Option<&mut Vec<IndexEntry>>,
        catalog: &RwLock<Catalog>,
    ) -> io::Result<()> {
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            if let Err(error) =
                self.commit_to_one_file(&mut entries, unindexed.as_deref_mut(), catalog)
            {
                record_write_error(catalog, &error);
                self.needs_truncation = true;
                // If this fails too, the next commit repeats it.
                return Err(match self.finish_truncation() {
                    // A lack of space would claim that no replay finds the entries.
                    Err(_) if is_space_error(&error) => io::Error::other(error),
                    _ => error,
                });
            }
        }
        Ok(())
    }

    /// Ends the active file and durably starts the next one.
    pub fn rotate_file(&mut self, catalog: &RwLock<Catalog>) -> io::Result<()> {
        self.finish_truncation()?;
        self.active_file = None;
        self.commit_entries(vec![LogEntry::Control(ControlEntry::Commit)], catalog)
    }

    fn commit_to_one_file(
        &mut self,
        entries: &mut std::vec::IntoIter<LogEntry>,
        unindexed: Option<&mut Vec<IndexEntry>>,
        catalog: &RwLock<Catalog>,
    ) -> io::Result<()> {
        // A file with only a header and an empty commit must take an entry, however low the limit is.
        let max_length = self.log_file_bytes.max(3 * MAX_TRAILER_BYTES + 1);
        let active_file = match self.active_file.take() {
            Some(file)
                if !file.has_failed
                    && file.length + MAX_TRAILER_BYTES < max_length
                    && file.file.check_link().is_ok() =>
            {
                file
            }
            _ => {
                let file_number = catalog.read().files.next_file_number();
                self.create_file(file_number)?
            }
        };
        let active_file = self.active_file.insert(active_file);
        let file_number = active_file.file_number;
        // Replay ignores the tombstones in files after the one that `log.end` names.
        let is_tombstone =
            |entry: &LogEntry| matches!(entry, LogEntry::Control(ControlEntry::Tombstones { .. }));
        let mut empty_commit;
        let mut entries = entries;
        if self.tombstone_file_number != Some(file_number)
            && entries.as_slice().iter().any(is_tombstone)
        {
            if active_file.length == 0 {
                // `log.end` may name only a durable file. The caller passes `entries` again.
                empty_commit = vec![LogEntry::Control(ControlEntry::Commit)].into_iter();
                entries = &mut empty_commit;
            } else {
                let log_end = LogEnd::from_catalog(&catalog.read());
                self.log_end.sync_value(log_end).map_err(io::Error::other)?;
                self.tombstone_file_number = Some(file_number);
            }
        }
        let (mut frames, mut replicas, mut records) = (Vec::new(), Vec::new(), Vec::new());
        let result = active_file.write_batch(entries, self.log_file_bytes, |frame| {
            if let LogEntry::Record { id, .. } = frame.entry {
                records.push((frame.offset, id));
            }
            if unindexed.is_some() && frame.entry.is_replica() {
                replicas.extend(create_index_entry(file_number, &frame));
            } else {
                frames.push(frame);
            }
        });
        let length =
            result.inspect_err(|error| active_file.has_failed |= !is_space_error(error))?;
        if active_file.length == 0 {
            self.file_system
                .sync_directory()
                .inspect_err(|_| active_file.has_failed = true)?;
        }
        let range = std::mem::replace(&mut active_file.length, length)..length;
        active_file.trailer = ControlEntry::Commit;
        active_file.write_trailer();
        self.tail_ids.add_commit(&CommitIds {
            file_number,
            range,
            records,
        });

        let is_record = |frame: &LogFrame| matches!(frame.entry, LogEntry::Record { .. });
        let has_new_records =
            unindexed.is_some() && (!replicas.is_empty() || frames.iter().any(is_record));
        let (mut log_end, new_write_ids) = {
            let catalog = catalog.read();
            let get_new_write_id = |frame: &LogFrame| match frame.entry {
                LogEntry::Record { id, origin, .. } => {
                    (origin == Origin::Own && !catalog.is_known_write(&id)).then_some(id)
                }
                LogEntry::Control(_) => None,
            };
            (
                LogEnd::from_catalog(&catalog).extend_file(file_number, length),
                Vec::from_iter(frames.iter().filter_map(get_new_write_id)),
            )
        };
        log_end.write_count += new_write_ids.len() as u64;
        let requires_sync = has_new_records || file_number != self.log_end.synced_value.file_number;
        // Without the fsync, a log that loses this commit would look like one that never had it.
        // After a failure the commit is still applied, because `log_end` may be durable.
        let log_end_result = match requires_sync {
            true => self.log_end.sync_value(log_end),
            false => Ok(()),
        };
        // A write is visible once it is in the catalog, so its ID needs the second copy first.
        let ids_result = match new_write_ids.is_empty() {
            true => Ok(()),
            false => append_write_ids(&*self.file_system, new_write_ids),
        };
        let mut catalog = catalog.write();
        catalog.write_error = None;
        catalog.tail_id_bytes = self.tail_ids.get_length();
        catalog.files.set_length(file_number, length);
        if self.log_end.synced_value.file_number == file_number {
            catalog.log_end_file_number = Some(file_number);
        }
        if let Some(unindexed) = unindexed {
            replicas
                .iter()
                .for_each(|entry| catalog.account_for_replica(entry));
            unindexed.extend(replicas);
        }
        for chunk in frames.chunks(MAX_FRAMES_PER_LOCK) {
            for frame in chunk {
                catalog.apply_frame(file_number, frame);
            }
            catalog.index_staged_records();
            RwLockWriteGuard::bump(&mut catalog);
        }
        let log_end = LogEnd::from_catalog(&catalog);
        drop(catalog);
        // An earlier value remains a lower bound.
        if !requires_sync {
            let _ = self.log_end.write_value(log_end);
        }
        log_end_result.map_err(io::Error::other).and(ids_result)
    }

    fn create_file(&self, file_number: u32) -> io::Result<ActiveFile> {
        if file_number > MAX_FILE_NUMBER {
            return Err(io::Error::other(format!(
                "the store has used all log file numbers up to {MAX_FILE_NUMBER}"
            )));
        }
        let name = format_log_name(file_number);
        // A full store keeps its votes and makes room, but no handoff frees an inode in time.
        let file = self.file_system.create_file(&name).map_err(|error| {
            match is_space_error(&error) && self.file_system.lacks_inodes() {
                true => io::Error::other(format!("the disk has no free inode for {name}")),
                false => error,
            }
        })?;
        Ok(ActiveFile::new(file_number, file, 0, ControlEntry::Commit))
    }
}

fn record_write_error(catalog: &RwLock<Catalog>, error: &io::Error) {
    catalog.write().write_error = (!is_space_error(error)).then(|| error.to_string());
}
