//! The import log and its state file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lumen_core::IdPrefix;
use lumen_peer::Problem;
use lumen_store::{Origin, StateFiles, Store, StoreError};
use parking_lot::Mutex;

use super::ApiState;
use super::import_entries::ImportEntries;
use crate::import::count_imported_records;

/// The value of the state file is the JSON text of [`ImportEntries`].
const STATE_FILE: &str = "imports";
const STATE_FORMAT_VERSION: u16 = 1;
/// Applies while batches of a stopped import are still in progress.
const RECOUNT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct ImportLog {
    pub(super) entries: Mutex<ImportEntries>,
    /// Locked from the serialization of the entries until they are durable, which orders the writes.
    files: Mutex<StateFiles>,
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
    fn count_records(&self, store: &Store, data_directory: &Path, is_exact: bool) {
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

/// Counts the records of a stopped import until its last batch has ended.
pub(super) async fn count_stopped_import(state: Arc<ApiState>) {
    let count_records = |is_exact| {
        let job_state = state.clone();
        state.executor.run_disk_job(move || {
            job_state.imports.count_records(
                job_state.peer.store(),
                &job_state.data_directory,
                is_exact,
            )
        })
    };
    let count_repeatedly = async {
        loop {
            count_records(false).await;
            tokio::time::sleep(RECOUNT_INTERVAL).await;
        }
    };
    let wait_for_batches = async {
        // A batch whose body has just arrived holds no lock yet.
        tokio::time::sleep(RECOUNT_INTERVAL).await;
        drop(state.write_session.write().await);
    };
    tokio::select! {
    () = wait_for_batches => {}
    () = count_repeatedly => {}
    }
    count_records(true).await;
    // After a failure, the next start counts again.
    let _ = write_log(&state).await;
}

pub(super) async fn write_log(state: &Arc<ApiState>) -> Result<(), StoreError> {
    let job_state = state.clone();
    let job = move || {
        let files = job_state.imports.files.lock();
        let text = serde_json::json!(*job_state.imports.entries.lock()).to_string();
        files.write_value(STATE_FILE, STATE_FORMAT_VERSION, &text)
    };
    state.executor.run_disk_job(job).await
}
