//! The [`FileSystem`] through which one process incarnation uses a simulated disk.

use std::io;
use std::sync::Arc;

use lumen_store::{File, FileSystem};
use rand::RngExt;

use super::{DiskState, EIO, SharedInode, SimulatedDisk};

#[derive(Clone)]
pub(super) struct Mount {
    pub disk: SimulatedDisk,
    pub incarnation: u64,
}

fn create_crash_error() -> io::Error {
    io::Error::other("the simulated process has crashed")
}

type StateGuard<'a> = parking_lot::MutexGuard<'a, DiskState>;

impl Mount {
    fn lock_state(&self) -> io::Result<StateGuard<'_>> {
        let state = self.disk.0.lock();
        (state.incarnation == self.incarnation)
            .then_some(state)
            .ok_or_else(create_crash_error)
    }

    fn start_mutation(&self) -> io::Result<StateGuard<'_>> {
        self.start_partial_mutation(|_| {})
    }

    /// Counts a mutating operation. If the scheduled crash is due, calls `apply_partially`,
    /// crashes and fails.
    fn start_partial_mutation(
        &self,
        apply_partially: impl FnOnce(&mut DiskState),
    ) -> io::Result<StateGuard<'_>> {
        let mut state = self.lock_state()?;
        let number = state.operation_count;
        state.operation_count += 1;
        let Some(crash) = state
            .scheduled_crash
            .take_if(|crash| crash.operation_number == number)
        else {
            return Ok(state);
        };
        apply_partially(&mut state);
        state.crash(crash.kind);
        drop(state);
        (crash.callback)();
        Err(create_crash_error())
    }

    fn create_handle(&self, inode: SharedInode) -> Arc<dyn File> {
        Arc::new(FileHandle {
            mount: self.clone(),
            inode,
        })
    }
}

impl FileSystem for Mount {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = SharedInode::default();
        let mut state = self.start_mutation()?;
        if state.directory.len() >= state.max_file_count && !state.directory.contains_key(name) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.change_directory(vec![(name.into(), Some(inode.clone()))]);
        Ok(self.create_handle(inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.create_handle(self.lock_state()?.find_inode(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_state()?.directory.keys().cloned().collect())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.start_mutation()?;
        let inode = state.find_inode(old_name)?;
        state.change_directory(vec![
            (old_name.into(), None),
            (new_name.into(), Some(inode)),
        ]);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.start_mutation()?;
        state.find_inode(name)?;
        state.change_directory(vec![(name.into(), None)]);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.start_mutation()?;
        state.start_sync()?;
        state.unsynced_changes.clear();
        state.durable_directory = state.directory.clone();
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.lock_state()?.get_max_length(&SharedInode::default()))
    }

    fn lacks_inodes(&self) -> bool {
        let state = self.disk.0.lock();
        state.directory.len() >= state.max_file_count
    }
}

struct FileHandle {
    mount: Mount,
    inode: SharedInode,
}

impl FileHandle {
    fn write_within_capacity(&self, state: &DiskState, data: &[u8], offset: u64) -> io::Result<()> {
        let available_bytes = state.get_max_length(&self.inode).saturating_sub(offset);
        let length = available_bytes.min(data.len() as u64) as usize;
        self.inode.lock().write_at(&data[..length], offset as usize);
        if length < data.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}

impl File for FileHandle {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.mount.lock_state()?;
        state.read_count += 1;
        state.read_bytes += buffer.len() as u64;
        let inode = self.inode.lock();
        let (start, end) = (offset as usize, offset as usize + buffer.len());
        if start.max(inode.unreadable_range.start) < end.min(inode.unreadable_range.end) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        buffer.copy_from_slice(
            inode
                .content
                .get(start..end)
                .ok_or(io::ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let state = self.mount.start_partial_mutation(|state| {
            let length = state.rng.random_range(0..=data.len());
            let _ = self.write_within_capacity(state, &data[..length], offset);
        })?;
        let range = self.inode.lock().unwritable_range.clone();
        if range.start.max(offset as usize) < range.end.min(offset as usize + data.len()) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.write_within_capacity(&state, data, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        let _state = self.mount.lock_state()?;
        Ok(self.inode.lock().get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let state = self.mount.start_mutation()?;
        if length > state.get_max_length(&self.inode) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut inode = self.inode.lock();
        inode.allocated_length = inode.allocated_length.min(length);
        if inode.get_length() != length {
            inode.set_length(length as usize);
        }
        Ok(())
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        let state = self.mount.start_mutation()?;
        if !state.supports_preallocation {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let max_length =
            (state.get_max_length(&self.inode)).saturating_sub(state.unallocatable_bytes);
        let mut inode = self.inode.lock();
        if length > max_length.max(inode.get_length()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        inode.allocated_length = inode.allocated_length.max(length);
        Ok(())
    }

    fn check_link(&self) -> io::Result<()> {
        let state = self.mount.lock_state()?;
        let is_linked = (state.directory.values()).any(|inode| Arc::ptr_eq(inode, &self.inode));
        Ok(is_linked.then_some(()).ok_or(io::ErrorKind::NotFound)?)
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.mount.start_mutation()?;
        let result = state.start_sync();
        let mut inode = self.inode.lock();
        if result.is_ok() {
            inode.unsynced_sectors.retain(|_, sector| !sector.is_dirty);
            inode.durable_length = inode.content.len();
        }
        for sector in inode.unsynced_sectors.values_mut() {
            sector.is_dirty = false;
        }
        result
    }
}
