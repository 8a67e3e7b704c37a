//! A seeded in-memory disk with a page cache, crashes and I/O faults.

mod inode;
mod mount;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use lumen_store::FileSystem;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::inode::{Inode, SECTOR_BYTES};
use self::mount::Mount;

const EIO: i32 = 5;

/// One simulated directory. `clone` gives another handle to the same disk;
/// [`SimulatedDisk::clone_image`] gives an independent copy.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

/// How a process incarnation ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// The page cache survives.
    ProcessKill,
    /// Unsynced writes and directory changes are dropped, torn or kept at random.
    PowerLoss,
}

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;
/// Names that are atomically bound to an inode or, with `None`, removed.
type DirectoryChange = Vec<(String, Option<SharedInode>)>;

struct ScheduledCrash {
    operation_number: u64,
    kind: CrashKind,
    callback: Box<dyn FnOnce() + Send>,
}

struct DiskState {
    rng: ChaCha8Rng,
    incarnation: u64,
    directory: Directory,
    durable_directory: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: Option<u64>,
    max_file_count: usize,
    supports_preallocation: bool,
    /// The last bytes of the free space, which `allocate_space` does not take.
    unallocatable_bytes: u64,
    operation_count: u64,
    read_bytes: u64,
    read_count: u64,
    sync_count: u64,
    failing_sync_numbers: Range<u64>,
    scheduled_crash: Option<ScheduledCrash>,
}

fn apply_change(directory: &mut Directory, change: DirectoryChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => directory.insert(name, inode),
            None => directory.remove(&name),
        };
    }
}

impl DiskState {
    fn crash(&mut self, kind: CrashKind) {
        self.incarnation += 1;
        if kind == CrashKind::PowerLoss {
            for change in std::mem::take(&mut self.unsynced_changes) {
                if self.rng.random_bool(0.5) {
                    apply_change(&mut self.durable_directory, change);
                }
            }
            self.directory = self.durable_directory.clone();
            for inode in self.directory.values() {
                inode.lock().lose_power(&mut self.rng);
            }
        }
    }

    fn change_directory(&mut self, change: DirectoryChange) {
        apply_change(&mut self.directory, change.clone());
        self.unsynced_changes.push(change);
    }

    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        Ok(self
            .directory
            .get(name)
            .ok_or(io::ErrorKind::NotFound)?
            .clone())
    }

    fn get_used_bytes(&self) -> u64 {
        self.directory
            .values()
            .map(|inode| inode.lock().get_length())
            .sum()
    }

    /// The length to which `inode` can grow within the capacity.
    fn get_max_length(&self, inode: &SharedInode) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity_bytes| {
            let free_bytes = capacity_bytes.saturating_sub(self.get_used_bytes());
            free_bytes.saturating_add(inode.lock().get_length())
        })
    }

    fn start_sync(&mut self) -> io::Result<()> {
        let is_failing = self.failing_sync_numbers.contains(&self.sync_count);
        self.sync_count += 1;
        if is_failing {
            Err(io::Error::from_raw_os_error(EIO))
        } else {
            Ok(())
        }
    }
}

impl SimulatedDisk {
    /// Creates an empty disk of unlimited capacity whose faults derive from `seed`.
    pub fn new(seed: u64) -> Self {
        Self::from_directory(ChaCha8Rng::seed_from_u64(seed), Directory::new())
    }

    fn from_directory(rng: ChaCha8Rng, directory: Directory) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            rng,
            incarnation: 0,
            durable_directory: directory.clone(),
            directory,
            unsynced_changes: Vec::new(),
            capacity_bytes: None,
            max_file_count: usize::MAX,
            supports_preallocation: true,
            unallocatable_bytes: 0,
            operation_count: 0,
            read_bytes: 0,
            read_count: 0,
            sync_count: 0,
            failing_sync_numbers: 0..0,
            scheduled_crash: None,
        })))
    }

    /// Returns the file system of the current process incarnation. After the next crash, it and
    /// its files fail every call and change nothing.
    pub fn mount(&self) -> Arc<dyn FileSystem> {
        Arc::new(Mount {
            disk: self.clone(),
            incarnation: self.0.lock().incarnation,
        })
    }

    /// Ends the incarnation with [`CrashKind::ProcessKill`].
    pub fn kill_process(&self) {
        self.0.lock().crash(CrashKind::ProcessKill);
    }

    /// Ends the incarnation with [`CrashKind::PowerLoss`].
    pub fn lose_power(&self) {
        self.0.lock().crash(CrashKind::PowerLoss);
    }

    /// Lets `operation_count` more mutating operations run, then crashes during the next one and
    /// calls `callback` from it, with no lock held. An interrupted write applies a random prefix.
    /// Replaces any crash scheduled earlier.
    pub fn schedule_crash(
        &self,
        operation_count: u64,
        kind: CrashKind,
        callback: impl FnOnce() + Send + 'static,
    ) {
        let mut state = self.0.lock();
        state.scheduled_crash = Some(ScheduledCrash {
            operation_number: state.operation_count + operation_count,
            kind,
            callback: Box::new(callback),
        });
    }

    /// Cancels the crash of [`SimulatedDisk::schedule_crash`].
    pub fn cancel_crash(&self) {
        self.0.lock().scheduled_crash = None;
    }

    /// Lets `success_count` more file or directory syncs succeed, then fails `failure_count`.
    /// The dirty sectors of a failed sync stay readable, but no later sync makes them durable
    /// unless they are written again.
    pub fn fail_syncs(&self, success_count: u64, failure_count: u64) {
        let mut state = self.0.lock();
        let start = state.sync_count + success_count;
        state.failing_sync_numbers = start..start.saturating_add(failure_count);
    }

    /// Limits the total length of the files. A write past the limit applies a prefix and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// With true, limits the number of files to the present one, as on a disk without free inodes.
    pub fn set_inodes_exhausted(&self, is_exhausted: bool) {
        let mut state = self.0.lock();
        state.max_file_count = match is_exhausted {
            true => state.directory.len(),
            false => usize::MAX,
        };
    }

    /// Makes `allocate_space` fail, as on a file system without `fallocate`.
    pub fn disable_preallocation(&self) {
        self.0.lock().supports_preallocation = false;
    }

    /// Makes `allocate_space` fail unless `byte_count` bytes stay free, as on XFS and Btrfs.
    pub fn set_unallocatable_bytes(&self, byte_count: u64) {
        self.0.lock().unallocatable_bytes = byte_count;
    }

    /// XORs the byte at `offset` of the file `name` with `mask`, in the cache and on disk.
    /// Panics if there is no such byte.
    pub fn flip_bits(&self, name: &str, offset: u64, mask: u8) {
        let state = self.0.lock();
        let (mut inode, offset) = (state.directory[name].lock(), offset as usize);
        Arc::make_mut(&mut inode.content)[offset] ^= mask;
        if let Some(sector) = inode.unsynced_sectors.get_mut(&(offset / SECTOR_BYTES))
            && let Some(byte) = sector.durable_content.get_mut(offset % SECTOR_BYTES)
        {
            *byte ^= mask;
        }
    }

    /// Flips one bit of a random non-empty file, if any. Returns the file's name and the offset.
    pub fn flip_random_bit(&self) -> Option<(String, u64)> {
        let mut files: Vec<_> = self
            .read_files()
            .into_iter()
            .map(|(name, content)| (name, content.len() as u64))
            .collect();
        files.retain(|(_, length)| *length > 0);
        let last_index = files.len().checked_sub(1)?;
        let mut state = self.0.lock();
        let (name, length) = files.swap_remove(state.rng.random_range(0..=last_index));
        let offset = state.rng.random_range(0..length);
        let mask = 1 << state.rng.random_range(0..8);
        drop(state);
        self.flip_bits(&name, offset, mask);
        Some((name, offset))
    }

    /// Makes reads that overlap `range` of the file `name` fail with `EIO`, like a bad sector.
    /// Panics if there is no such file.
    pub fn set_unreadable_range(&self, name: &str, range: Range<usize>) {
        self.0.lock().directory[name].lock().unreadable_range = range;
    }

    /// Like [`SimulatedDisk::set_unreadable_range`], for writes.
    pub fn set_unwritable_range(&self, name: &str, range: Range<usize>) {
        self.0.lock().directory[name].lock().unwritable_range = range;
    }

    /// Returns a copy-on-write copy of the files as a process reads them now, all of it durable.
    /// The copy has no capacity limit or scheduled fault.
    pub fn clone_image(&self) -> Self {
        let state = self.0.lock();
        Self::copy_directory(&state.rng, &state.directory, |inode| {
            inode.unsynced_sectors.clear();
            inode.durable_length = inode.content.len();
        })
    }

    /// Like [`SimulatedDisk::clone_image`], with only what successful syncs have made durable.
    pub fn clone_durable_image(&self) -> Self {
        let state = self.0.lock();
        Self::copy_directory(&state.rng, &state.durable_directory, |inode| {
            inode.drop_cache(inode.durable_length, |_| false)
        })
    }

    fn copy_directory(
        rng: &ChaCha8Rng,
        directory: &Directory,
        adjust_inode: fn(&mut Inode),
    ) -> Self {
        let files = directory.iter().map(|(name, inode)| {
            let mut inode = inode.lock().clone();
            adjust_inode(&mut inode);
            (name.clone(), Arc::new(Mutex::new(inode)))
        });
        Self::from_directory(ChaCha8Rng::from_seed(rng.get_seed()), files.collect())
    }

    /// Copies all files to `target`, whose other files remain.
    pub fn copy_files_to(&self, target: &Self) {
        for (name, content) in self.read_files() {
            (target.mount().create_file(&name))
                .and_then(|file| file.write_all_at(&content, 0))
                .expect("target has room and no fault");
        }
    }

    /// Returns the content of every file as a process reads it, without copying. Omits the files
    /// that only preallocate space.
    pub fn read_files(&self) -> BTreeMap<String, Arc<Vec<u8>>> {
        let state = self.0.lock();
        state
            .directory
            .iter()
            .filter(|(_, inode)| inode.lock().allocated_length == 0)
            .map(|(name, inode)| (name.clone(), inode.lock().content.clone()))
            .collect()
    }

    /// Whether any file has `bytes`, as a process reads it or as a power loss would leave it.
    pub fn contains_bytes(&self, bytes: &[u8]) -> bool {
        let files = [self.read_files(), self.clone_durable_image().read_files()];
        let mut contents = files.iter().flat_map(BTreeMap::values);
        contents.any(|content| memchr::memmem::find(content, bytes).is_some())
    }

    /// Returns the total length of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Returns the number of mutating operations so far, syncs included.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Returns the number of bytes requested by reads so far.
    pub fn get_read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    /// Returns the number of reads so far.
    pub fn get_read_count(&self) -> u64 {
        self.0.lock().read_count
    }

    /// Returns the number of file and directory syncs so far.
    pub fn get_sync_count(&self) -> u64 {
        self.0.lock().sync_count
    }
}
