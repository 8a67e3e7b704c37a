//! Preallocated disk space, with which a store on a full disk can still delete and compact.
//!
//! The file `reserve` has no content. New records are stored only while it has its required length.
//! Every other write that finds the disk full borrows its space.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::error::is_space_error;
use crate::file_system::open_or_create_file;
use crate::inode_reserve::retry_with_spare_inodes;
use crate::{File, FileSystem, OsFileSystem, Store, StoreError};

pub(crate) const RESERVE_NAME: &str = "reserve";
/// The reserve grows by this fraction more than required, so that few commits resize it.
const GROWTH_DIVISOR: u64 = 8;
/// The reserve keeps this fraction of the longest log file from compactions and snapshots.
const WITHDRAWAL_RESERVE_DIVISOR: u64 = 8;
/// The least space for the replacement of a state file.
const MIN_STATE_FILE_BYTES: u64 = 16 << 10;
/// Replaces [`MIN_STATE_FILE_BYTES`] in a store with own records. Their withdrawal adds files beside the
/// log, and its retractions can be longer than their targets.
const MIN_AUTHOR_FILE_BYTES: u64 = 256 << 10;

/// Another program can take what is borrowed, so a borrower starts with this, and then multiplies it.
const FIRST_BORROWING_BYTES: u64 = 64 << 10;
const BORROWING_FACTOR: u64 = 8;

/// Held while borrowed space moves, which is then in neither the free space nor the reserve's length.
/// It is global because state files borrow without a [`Store`].
static BORROWING_LOCK: Mutex<()> = Mutex::new(());

pub(crate) struct ReserveState {
    /// The operations that are using the space of the reserve.
    borrower_count: AtomicUsize,
    /// What fits the disk. In a new store, `u64::MAX` until the disk is found full.
    disk_capacity_bytes: AtomicU64,
}

impl Default for ReserveState {
    fn default() -> Self {
        Self {
            borrower_count: AtomicUsize::new(0),
            disk_capacity_bytes: AtomicU64::new(u64::MAX),
        }
    }
}

/// Runs `operation`. While the disk is full, frees a growing part of the reserve of the store in
/// `file_system` and runs it again. Then takes back the remaining space before another program does.
/// Spare inodes are borrowed likewise, so `operation` should replace files instead of adding them.
pub fn retry_with_reserve<T>(
    file_system: &dyn FileSystem,
    mut operation: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    borrow_reserve(file_system, 0, || {
        retry_with_spare_inodes(file_system, &mut operation)
    })
}

/// Like [`retry_with_reserve`], but leaves `kept_bytes` in the reserve, and takes no spare inode.
fn borrow_reserve<T>(
    file_system: &dyn FileSystem,
    kept_bytes: u64,
    mut operation: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    match operation() {
        Err(StoreError::Full) => {}
        result => return result,
    }
    let reserve = open_or_create_file(file_system, RESERVE_NAME)?;
    let (mut initial_length, mut step_bytes) = (0, FIRST_BORROWING_BYTES);
    let result = loop {
        let guard = BORROWING_LOCK.lock();
        let length = reserve.get_length()?;
        initial_length = initial_length.max(length);
        let available_bytes = length.saturating_sub(kept_bytes);
        reserve.set_length(length - available_bytes.min(step_bytes))?;
        drop(guard);
        match operation() {
            Err(StoreError::Full) if available_bytes > step_bytes => step_bytes *= BORROWING_FACTOR,
            result => break result,
        }
    };
    let _guard = BORROWING_LOCK.lock();
    // After a failure, the next append allocates the reserve or is refused.
    let _ = extend_reserve(&*reserve, initial_length);
    result
}

fn get_withdrawal_reserve_bytes(catalog: &Catalog) -> u64 {
    catalog.files.get_max_length() / WITHDRAWAL_RESERVE_DIVISOR
}

/// Like [`retry_with_reserve`], for a write to `data_directory` from any process. If the peer takes the
/// freed space back first, the next attempt frees more.
pub fn retry_with_directory_reserve<T>(
    data_directory: &Path,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let file_system = OsFileSystem::open_for_reserve(data_directory)?;
    borrow_reserve(&file_system, 0, || Ok(operation()?)).map_err(|error| match error {
        StoreError::Io(error) => error,
        error => io::Error::new(io::ErrorKind::StorageFull, error),
    })
}

/// Extends `reserve` to `max_length`, or as far as the disk allows. The free space does not tell how far:
/// XFS and Btrfs refuse an allocation of all of it, and root can take more.
fn extend_reserve(reserve: &dyn File, max_length: u64) -> io::Result<()> {
    let mut length = reserve.get_length()?;
    let mut step_bytes = max_length.saturating_sub(length);
    while step_bytes > 0 {
        match reserve.allocate_space(length + step_bytes) {
            Ok(()) => length += step_bytes,
            Err(error) if is_space_error(&error) => step_bytes /= 2,
            Err(error) => return Err(error),
        }
        step_bytes = step_bytes.min(max_length - length);
    }
    Ok(())
}

/// Takes the disk space of a reserve that was copied as a sparse file, or shortens it to what fits.
pub(crate) fn reallocate_reserve(file_system: &dyn FileSystem) -> io::Result<()> {
    let reserve = file_system.open_file(RESERVE_NAME)?;
    let length = reserve.get_length()?;
    if (reserve.allocate_space(length)).is_err_and(|error| is_space_error(&error)) {
        reserve.set_length(0)?;
        extend_reserve(&*reserve, length)?;
    }
    Ok(())
}

impl Store {
    /// The quota, or the part of it that fits the disk, which is measured when a store is reopened or
    /// finds the disk full. It does not depend on how much the store holds.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.get_disk_capacity_bytes().min(self.options.quota_bytes)
    }

    pub(crate) fn get_disk_capacity_bytes(&self) -> u64 {
        self.reserve.disk_capacity_bytes.load(Ordering::Relaxed)
    }

    /// Fails if the disk and the reserve could not replace a state file after a write of `byte_count`.
    pub(crate) fn check_min_reserve(&self, byte_count: u64) -> Result<(), StoreError> {
        match self.measure_usable_bytes()? < byte_count + self.get_min_reserve_bytes() / 2 {
            true => Err(StoreError::Full),
            false => Ok(()),
        }
    }

    /// The free space and the reserve.
    fn measure_usable_bytes(&self) -> io::Result<u64> {
        let file_system = &*self.log_files.file_system;
        let _guard = BORROWING_LOCK.lock();
        let reserve_bytes = file_system.get_file_length(RESERVE_NAME).unwrap_or(0);
        Ok(file_system.get_free_bytes()?.saturating_add(reserve_bytes))
    }

    /// Like [`retry_with_reserve`]. During the retry, appends cannot take the freed space.
    pub(crate) fn retry_with_reserve<T>(
        &self,
        operation: impl FnMut() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.borrow_reserve(0, operation)
    }

    /// Like [`Self::retry_with_reserve`] for a compaction or a snapshot. Those take long enough for another
    /// program to take all that they borrow, so they leave the space for withdrawals and a start.
    pub(crate) fn retry_with_maintenance_reserve<T>(
        &self,
        operation: impl FnMut() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let kept_bytes = get_withdrawal_reserve_bytes(&self.catalog.read());
        self.borrow_reserve(kept_bytes, operation)
    }

    fn borrow_reserve<T>(
        &self,
        kept_bytes: u64,
        mut operation: impl FnMut() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut retry_count = 0;
        borrow_reserve(&*self.log_files.file_system, kept_bytes, || {
            self.reserve
                .borrower_count
                .fetch_add(retry_count, Ordering::SeqCst);
            let result = operation();
            self.reserve
                .borrower_count
                .fetch_sub(retry_count, Ordering::SeqCst);
            retry_count += 1;
            result
        })
    }

    /// Sizes the reserve for `record_bytes` of new records; with 0, it also returns any excess.
    /// Returns false if the reserve does not fit the disk.
    pub(crate) fn update_reserve(&self, record_bytes: u64) -> bool {
        // Other errors fail the append too.
        let is_allocated = self.reserve.borrower_count.load(Ordering::SeqCst) == 0
            && !matches!(self.resize_reserve(record_bytes), Err(StoreError::Full));
        if !is_allocated {
            self.measure_disk_capacity();
        }
        is_allocated
    }

    /// The quota that `record_bytes` leave unused, less the space to compact a log file that a higher
    /// quota let grow. The space for the small files of a start comes out of the reserved log files.
    fn get_max_reserve_bytes(&self, catalog: &Catalog, record_bytes: u64) -> u64 {
        let excess_file_bytes =
            (catalog.files.get_max_length()).saturating_sub(self.options.log_file_bytes);
        self.get_available_bytes(catalog)
            .saturating_sub(excess_file_bytes + record_bytes)
            .max(self.get_min_reserve_bytes())
    }

    pub(crate) fn get_min_reserve_bytes(&self) -> u64 {
        MIN_STATE_FILE_BYTES.min(self.options.log_file_bytes / 2)
    }

    /// Shortens a reserve that was allocated under a higher quota.
    pub(crate) fn trim_reserve(&self) -> io::Result<()> {
        let max_bytes = self.get_max_reserve_bytes(&self.catalog.read(), 0);
        if let Ok(reserve) = self.log_files.file_system.open_file(RESERVE_NAME)
            && reserve.get_length()? > max_bytes
        {
            reserve.set_length(max_bytes)?;
        }
        Ok(())
    }

    fn resize_reserve(&self, record_bytes: u64) -> Result<(), StoreError> {
        let log_file_bytes = self.options.log_file_bytes;
        let catalog = self.catalog.read();
        let min_bytes = match catalog.totals.own_record_count {
            0 => MIN_STATE_FILE_BYTES,
            _ => MIN_AUTHOR_FILE_BYTES,
        };
        let state_file_bytes = (self.other_file_bytes.load(Ordering::Relaxed))
            .max(min_bytes)
            .min(log_file_bytes / 2);
        // Near the quota, free space replaces the file.
        let mut max_bytes = self.get_max_reserve_bytes(&catalog, record_bytes);
        // Tombstones need no space of their own, because they shorten the next snapshot by more.
        // The next snapshot frees `tail.ids`, which pays for the growth of the one after it.
        let freed_bytes = (catalog.tail_id_bytes).min(self.get_snapshot_growth_bytes(&catalog));
        let required_bytes = self
            .get_metadata_growth_bytes(&catalog)
            .saturating_sub(freed_bytes)
            + catalog.files.get_max_length()
            + get_withdrawal_reserve_bytes(&catalog)
            + state_file_bytes
            + record_bytes;
        drop(catalog);
        let target_bytes = max_bytes.min(required_bytes + required_bytes / GROWTH_DIVISOR);
        let file_system = &*self.log_files.file_system;
        let length = match file_system.get_file_length(RESERVE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            result => result?,
        };
        if length < required_bytes.min(max_bytes) {
            let reserve = open_or_create_file(file_system, RESERVE_NAME)?;
            match reserve.allocate_space(target_bytes) {
                // The file system cannot preallocate, so free space replaces the file here too.
                Err(error) if !is_space_error(&error) => max_bytes = length,
                Err(error) => {
                    extend_reserve(&*reserve, max_bytes.min(required_bytes - record_bytes))?;
                    return Err(error.into());
                }
                Ok(()) => {}
            }
        } else if length > max_bytes || record_bytes == 0 && length > target_bytes {
            (file_system.open_file(RESERVE_NAME)?).set_length(target_bytes)?;
        }
        if required_bytes > max_bytes && file_system.get_free_bytes()? < required_bytes - max_bytes
        {
            return Err(StoreError::Full);
        }
        Ok(())
    }

    /// Follows the free space while the disk limits the capacity.
    pub(crate) fn update_disk_capacity(&self) {
        if self.get_capacity_bytes() < self.options.quota_bytes {
            self.measure_disk_capacity();
        }
    }

    /// Keeps the previous capacity if the file system fails.
    pub(crate) fn measure_disk_capacity(&self) {
        let Ok(usable_bytes) = self.measure_usable_bytes() else {
            return;
        };
        let total_bytes = usable_bytes
            .saturating_add(self.get_directory_bytes(&self.catalog.read()))
            .saturating_sub(2 * self.other_file_bytes.load(Ordering::Relaxed));
        let compaction_bytes = self.options.log_file_bytes.min(total_bytes / 2);
        (self.reserve.disk_capacity_bytes).store(total_bytes - compaction_bytes, Ordering::Relaxed);
    }
}
