//! Says which dataset and which import each record was signed for.
//!
//! An entry is durable before its record is submitted, so the log never says that a record exists.
//! It has an ID prefix and two little-endian u32: the tags of the dataset and of the import. All are
//! random, so a damaged entry matches nothing, and leaves its record without a dataset.

use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use lumen_core::IdPrefix;
use lumen_store::platform;

use super::IdSet;
use crate::files::{ID_ENTRY_BYTES, decode_id_entry, encode_id_entries};

const LOG_FILE: &str = "dataset-records-v1";
/// The dataset of an import without one, and the import of a record that joined a dataset later.
pub const NO_TAG: u32 = 0;

#[derive(Clone, Copy)]
pub struct RecordLogEntry {
    pub id: IdPrefix,
    pub dataset_tag: u32,
    pub import_tag: u32,
}

impl RecordLogEntry {
    /// A record is signed only while it does not exist, so that voids its earlier entries.
    pub fn is_signing(&self) -> bool {
        self.import_tag != NO_TAG
    }
}

#[derive(Clone)]
pub struct RecordLog(PathBuf);

impl RecordLog {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join(LOG_FILE))
    }

    /// Blocks until the entries are durable. The caller holds the import lock.
    pub fn append_ids(
        &self,
        ids: impl IntoIterator<Item = IdPrefix>,
        dataset_tag: u32,
        import_tag: u32,
    ) -> io::Result<()> {
        let tags = u64::from(import_tag) << 32 | u64::from(dataset_tag);
        let content = encode_id_entries(ids.into_iter().map(|id| (id, tags)));
        if content.is_empty() {
            return Ok(());
        }
        let mut file = platform::open_private_file(&self.0, File::options().append(true))?;
        let file_bytes = file.metadata()?.len();
        // A crash can leave a part of an entry.
        let partial_bytes = file_bytes % ID_ENTRY_BYTES as u64;
        if partial_bytes > 0 {
            platform::truncate_appended_file(&file, file_bytes - partial_bytes)?;
        }
        if file_bytes == 0 {
            platform::sync_directory(&self.0.with_file_name(""))?;
        }
        file.write_all(&content)?;
        file.sync_data()
    }

    /// Passes each entry to `visit_entry`, the oldest first. Blocks.
    pub fn read_entries(&self, mut visit_entry: impl FnMut(RecordLogEntry)) -> io::Result<()> {
        let mut reader = match File::open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => BufReader::with_capacity(256 << 10, file?),
        };
        let mut entry = [0; ID_ENTRY_BYTES];
        loop {
            match reader.read_exact(&mut entry) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
                result => result?,
            }
            let (id, tags) = decode_id_entry(&entry);
            visit_entry(RecordLogEntry {
                id,
                dataset_tag: tags as u32,
                import_tag: (tags >> 32) as u32,
            });
        }
    }

    /// The records that have an entry for which `is_selected` holds, unless a later one voids it.
    pub fn list_ids(&self, is_selected: impl Fn(&RecordLogEntry) -> bool) -> io::Result<IdSet> {
        let mut ids = IdSet::default();
        self.read_entries(|entry| {
            if is_selected(&entry) {
                ids.insert(entry.id);
            } else if entry.is_signing() {
                ids.remove(&entry.id);
            }
        })?;
        Ok(ids)
    }
}
