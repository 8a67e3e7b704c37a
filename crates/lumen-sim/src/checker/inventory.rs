//! Finds out what a disk holds, without asking its peer.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use lumen_core::{AddressRange, RecordId, verify_batch};
use lumen_store::{FileSystem, Store, StoreError, StoreOptions};
use serde::{Deserialize, Serialize};

use crate::SimulatedDisk;

/// The records that a restart would recover from a disk, by the hash of their bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The records with a valid signature.
    pub valid_ids: BTreeSet<RecordId>,
    /// The other records.
    pub forged_ids: BTreeSet<RecordId>,
}

/// Takes inventories. It verifies the signature of each distinct record once.
#[derive(Default)]
pub struct DiskInspector {
    verified_ids: BTreeSet<RecordId>,
}

impl DiskInspector {
    /// Copies a data directory to memory and inspects the copy. The peer may be running; if it
    /// removes a file meanwhile, the call fails and can be repeated.
    pub fn inspect_directory(
        &mut self,
        directory: &dyn FileSystem,
    ) -> Result<Inventory, StoreError> {
        self.inspect_copy(copy_directory(directory)?)
    }

    /// Inspects the fsynced content of `disk`.
    pub fn inspect_disk(&mut self, disk: &SimulatedDisk) -> Result<Inventory, StoreError> {
        self.inspect_copy(disk.clone_durable_image().mount())
    }

    fn inspect_copy(&mut self, copy: Arc<dyn FileSystem>) -> Result<Inventory, StoreError> {
        let store = Store::open(copy, StoreOptions::default())?;
        let entries: Vec<_> = store.get_index().iter_range(AddressRange::FULL).collect();
        let (mut inventory, mut unverified) = (Inventory::default(), Vec::new());
        for record in store.read_records(&entries)? {
            let id = RecordId::from_record_bytes(record.bytes());
            if self.verified_ids.contains(&id) {
                inventory.valid_ids.insert(id);
            } else {
                unverified.push((id, record.bytes().clone()));
            }
        }
        let results = verify_batch(unverified.iter().map(|(_, bytes)| bytes.clone()));
        for ((id, _), result) in unverified.into_iter().zip(results) {
            if result.is_ok() {
                self.verified_ids.insert(id);
                inventory.valid_ids.insert(id);
            } else {
                inventory.forged_ids.insert(id);
            }
        }
        Ok(inventory)
    }
}

fn copy_directory(directory: &dyn FileSystem) -> io::Result<Arc<dyn FileSystem>> {
    let copy = SimulatedDisk::new(0).mount();
    for name in directory.list_files()? {
        let file = directory.open_file(&name)?;
        let mut content = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut content, 0)?;
        copy.create_file(&name)?.write_all_at(&content, 0)?;
    }
    Ok(copy)
}
