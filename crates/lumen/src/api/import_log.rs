//! The import log and its state file.

use std::path::Path;

use lumen_core::IdPrefix;
use lumen_peer::Problem;
use lumen_store::{Origin, StateFiles, Store};
use parking_lot::Mutex;

use super::import_entries::ImportEntries;
use crate::import::count_imported_records;

/// The value of the state file is the JSON text of [`ImportEntries`].
pub(super) const STATE_FILE: &str = "imports";
pub(super) const STATE_FORMAT_VERSION: u16 = 1;

pub(super) struct ImportLog {
    pub(super) entries: Mutex<ImportEntries>,
    /// Locked from the serialization of the entries until they are durable, which orders the writes.
    pub(super) files: Mutex<StateFiles>,
}

impl ImportLog {
    /// Blocks. A damaged file gives an empty log: no record depends on it.
    pub fn load(files: StateFiles, store: &Store, data_directory: &Path) -> Self {
        let read_entries = || {
            let text = files.read_value::<String>(STATE_FILE, STATE_FORMAT_VERSION)?;
            anyhow::Ok(serde_json::from_str(text.as_deref().unwrap_or("[]"))?)
        };
        let mut entries: ImportEntries = read_entries().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the import log; repeat any import that may be unfinished");
            ImportEntries::default()
        });
        entries.interrupt_imports();
        let log = Self {
            entries: entries.into(),
            files: files.into(),
        };
        log.count_records(store, data_directory, true);
        log
    }

    /// Counts the records of the stopped imports, whose last reports omit the batches that were stored
    /// but not yet saved. Blocks.
    pub(super) fn count_records(&self, store: &Store, data_directory: &Path, is_exact: bool) {
        let imports = self.entries.lock().list_uncounted_imports();
        for (id, record_tag) in imports {
            match count_imported_records(
                data_directory,
                record_tag,
                create_own_record_filter(store),
            ) {
                Ok(count) => self.entries.lock().set_published_count(id, count, is_exact),
                Err(error) => tracing::warn!(%error, id, "cannot count the records of an import"),
            }
        }
    }

    pub fn list_problems(&self) -> Vec<Problem> {
        self.entries.lock().iter_problems().collect()
    }

    /// The ID of the latest import from the web page.
    pub fn find_latest_upload(&self) -> Option<u32> {
        let entries = self.entries.lock();
        let mut uploads = entries
            .as_slice()
            .iter()
            .filter(|entry| entry.source.is_upload);
        uploads.next().map(|entry| entry.id)
    }
}

pub(super) fn create_own_record_filter(store: &Store) -> impl Fn(&IdPrefix) -> bool {
    let index = store.get_index();
    move |id| {
        index
            .get(id)
            .is_some_and(|entry| Store::get_origin(&entry) == Origin::Own)
    }
}
