//! Says which dataset and which import each record was signed for.
//!
//! An entry is durable before its record is submitted, so the log never says that a record exists.
//! It has an ID prefix and three little-endian u32: the tags of the dataset and of the import, and the
//! CRC-32 of those 24 bytes. Version 1 has no checksums, and is converted by the first append.

use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use lumen_core::IdPrefix;
use lumen_store::platform;

use super::{IdSet, mark_unlogged_records};
use crate::files::{
    ID_ENTRY_BYTES, decode_id_entry, encode_id_entries, read_optional_file, replace_file,
};

const LOG_FILE: &str = "dataset-records-v2";
const VERSION_1_LOG_FILE: &str = "dataset-records-v1";
pub const LOG_ENTRY_BYTES: usize = ID_ENTRY_BYTES + size_of::<u32>();
/// Bounds the time that a read spends on the remains of a destroyed sector.
const MAX_REPAIR_ATTEMPT_COUNT: usize = 1024;
/// The dataset of an import without one, and the import of a record that release 0.3.0 adopted.
pub const NO_TAG: u32 = 0;
/// The import of a record that joined a dataset because it equals a row.
pub const EQUAL_ROW_TAG: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct RecordLogEntry {
    pub id: IdPrefix,
    pub dataset_tag: u32,
    pub import_tag: u32,
}

impl RecordLogEntry {
    /// A record is signed only while it does not exist, so that voids its earlier entries.
    pub fn is_signing(&self) -> bool {
        self.is_proven() && self.import_tag != EQUAL_ROW_TAG
    }

    /// Release 0.3.0 also adopted the records of other files, for an equal key.
    pub fn is_proven(&self) -> bool {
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
        self.migrate_file()?;
        let mut file = platform::open_private_file(&self.0, File::options().append(true))?;
        let file_bytes = file.metadata()?.len();
        // A crash can leave a part of an entry.
        let partial_bytes = file_bytes % LOG_ENTRY_BYTES as u64;
        if partial_bytes > 0 {
            platform::truncate_appended_file(&file, file_bytes - partial_bytes)?;
        }
        if file_bytes == 0 {
            platform::sync_directory(&self.0.with_file_name(""))?;
        }
        file.write_all(&add_checksums(&content))?;
        file.sync_data()
    }

    /// That follows a crash in the conversion, or a rollback during which an earlier release may have imported rows.
    pub fn has_both_versions(&self) -> io::Result<bool> {
        Ok(fs_err::exists(self.0.with_file_name(VERSION_1_LOG_FILE))? && fs_err::exists(&self.0)?)
    }

    /// A crash leaves either file whole, and the newer one counts.
    fn migrate_file(&self) -> io::Result<()> {
        let old_path = self.0.with_file_name(VERSION_1_LOG_FILE);
        let Some(content) = read_optional_file(&old_path)? else {
            return Ok(());
        };
        match fs_err::exists(&self.0)? {
            true => mark_unlogged_records(&self.0.with_file_name(""))?,
            false => replace_file(&self.0, &add_checksums(&content))?,
        }
        fs_err::remove_file(old_path)
    }

    /// Passes each entry that is intact or can be repaired to `visit_entry`, the oldest first. Blocks.
    pub fn read_entries(&self, visit_entry: impl FnMut(RecordLogEntry)) -> io::Result<()> {
        self.read_verified_entries(visit_entry).map(drop)
    }

    /// Like [`Self::read_entries`], and returns the number of the other entries.
    pub fn read_verified_entries(
        &self,
        mut visit_entry: impl FnMut(RecordLogEntry),
    ) -> io::Result<usize> {
        let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        // In this order, a concurrent migration cannot hide both files.
        let old_file = File::open(self.0.with_file_name(VERSION_1_LOG_FILE));
        let (file, entry_bytes) = match File::open(&self.0) {
            Err(error) if is_absent(&error) => (old_file, ID_ENTRY_BYTES),
            file => (file, LOG_ENTRY_BYTES),
        };
        let mut reader = match file {
            Err(error) if is_absent(&error) => return Ok(0),
            file => BufReader::with_capacity(256 << 10, file?),
        };
        let (mut entry, mut attempt_count, mut damaged_count) = ([0; LOG_ENTRY_BYTES], 0, 0);
        loop {
            match reader.read_exact(&mut entry[..entry_bytes]) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    return Ok(damaged_count);
                }
                result => result?,
            }
            if entry_bytes == LOG_ENTRY_BYTES && !is_intact(&entry) {
                attempt_count += 1;
                if attempt_count > MAX_REPAIR_ATTEMPT_COUNT || !repair_entry(&mut entry) {
                    damaged_count += 1;
                    continue;
                }
            }
            let [content @ .., _, _, _, _] = &entry;
            let (id, tags) = decode_id_entry(content);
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

/// Omits a partial entry at the end of `content`.
fn add_checksums(content: &[u8]) -> Vec<u8> {
    let mut log = Vec::new();
    for entry in content.chunks_exact(ID_ENTRY_BYTES) {
        log.extend(entry);
        log.extend(crc32fast::hash(entry).to_le_bytes());
    }
    log
}

fn is_intact(entry: &[u8; LOG_ENTRY_BYTES]) -> bool {
    let (content, checksum) = entry.split_at(ID_ENTRY_BYTES);
    crc32fast::hash(content).to_le_bytes() == checksum
}

/// Corrects one wrong byte. No other peer has a copy of the log, and a record without its entry would stay
/// public when its dataset is withdrawn.
fn repair_entry(entry: &mut [u8; LOG_ENTRY_BYTES]) -> bool {
    itertools::iproduct!(0..LOG_ENTRY_BYTES, 1..=u8::MAX).any(|(index, mask)| {
        entry[index] ^= mask;
        let is_repaired = is_intact(entry);
        if !is_repaired {
            entry[index] ^= mask;
        }
        is_repaired
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A byte of the ID, and the tags.
    type Entry = (u8, u32, u32);

    fn read_log(log: &RecordLog) -> io::Result<(Vec<Entry>, usize)> {
        let mut entries = Vec::new();
        let add_entry =
            |it: RecordLogEntry| entries.push((it.id.0[9], it.dataset_tag, it.import_tag));
        let damaged_count = log.read_verified_entries(add_entry)?;
        Ok((entries, damaged_count))
    }

    #[test]
    fn version_1_is_read_and_converted_also_after_a_crash() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let old_path = directory.path().join(VERSION_1_LOG_FILE);
        let old_content = [&[1; 16][..], &[7, 0, 0, 0, 8, 0, 0, 0], b"partial"].concat();
        let (log, mut expected) = (RecordLog::new(directory.path()), vec![(1, 7, 8)]);
        // The second pass finds the old file beside the new one.
        for byte in [2, 3] {
            std::fs::write(&old_path, &old_content)?;
            assert_eq!(read_log(&log)?, (expected.clone(), 0));
            log.append_ids([IdPrefix([byte; 16])], 7, 9)?;
            expected.push((byte, 7, 9));
            assert_eq!(read_log(&log)?, (expected.clone(), 0));
            assert!(!old_path.exists());
            assert_eq!(
                crate::datasets::may_have_unlogged_records(directory.path())?,
                byte == 3
            );
        }
        Ok(())
    }

    #[test]
    fn one_wrong_byte_is_repaired_and_other_damage_is_counted() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let log = RecordLog::new(directory.path());
        log.append_ids([IdPrefix([1; 16]), IdPrefix([2; 16])], 7, 8)?;
        let content = std::fs::read(&log.0)?;
        for (index, mask) in itertools::iproduct!(0..content.len(), [1, 0x5a, 0xff]) {
            let mut damaged_content = content.clone();
            damaged_content[index] ^= mask;
            std::fs::write(&log.0, damaged_content)?;
            assert_eq!(read_log(&log)?, (vec![(1, 7, 8), (2, 7, 8)], 0));
        }
        std::fs::write(
            &log.0,
            [&[0; LOG_ENTRY_BYTES], &content[LOG_ENTRY_BYTES..]].concat(),
        )?;
        assert_eq!(read_log(&log)?, (vec![(2, 7, 8)], 1));
        Ok(())
    }
}
