//! The IDs that a run may have written without saving its cursor: `FILE.unsaved`.
//!
//! Later runs write these records again, and also report their withdrawals. `docs/queries.md` has the
//! format, which the Python client shares.

use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use anyhow::ensure;
use fs_err::File;
use lumen_core::IdPrefix;
use lumen_store::platform::{sync_file, truncate_appended_file};

use super::output_files::{open_for_appending, sync_parent_directory, try_lock_at_path};

/// It has the size of an ID.
const HEADER: &[u8; 16] = b"lumen-unsaved 1\n";

/// The locked file. It is removed once it has no ID.
pub(super) struct UnsavedIds {
    file: File,
    /// The ascending IDs of earlier runs, and the size of the file with them.
    earlier_ids: Vec<IdPrefix>,
    earlier_bytes: u64,
}

impl UnsavedIds {
    /// Drops the incomplete end of an interrupted append, whose run has published nothing.
    pub fn open(cursor_path: &Path) -> anyhow::Result<Self> {
        let path = cursor_path.with_added_extension("unsaved");
        let mut file = open_for_appending(&path)?;
        ensure!(
            try_lock_at_path(&file)?,
            "another export is using the cursor {}",
            cursor_path.display()
        );
        let mut content = Vec::new();
        file.read_to_end(&mut content)?;
        let header = &content[..content.len().min(HEADER.len())];
        // A power failure can leave the first append zeroed.
        ensure!(
            HEADER.starts_with(header) || header.iter().all(|&byte| byte == 0),
            "--cursor would overwrite {}, which is no list of unsaved IDs. Move it, or name another cursor",
            path.display()
        );
        let (entries, _) = content.as_chunks();
        let mut earlier_ids = Vec::from_iter(entries.iter().skip(1).copied().map(IdPrefix));
        earlier_ids.sort_unstable();
        earlier_ids.dedup();
        let earlier_bytes = size_of_val(entries) as u64;
        truncate_appended_file(&file, earlier_bytes)?;
        Ok(Self {
            file,
            earlier_ids,
            earlier_bytes,
        })
    }

    /// In ascending order.
    pub fn earlier_ids(&self) -> &[IdPrefix] {
        &self.earlier_ids
    }

    /// Durably adds `ids` of an earlier run. Call it before [`Self::append_ids`].
    pub fn add_earlier_ids(&mut self, ids: Vec<IdPrefix>) -> io::Result<()> {
        self.append_ids(ids.iter().copied().map(Ok))?;
        self.earlier_bytes = self.file.metadata()?.len();
        self.earlier_ids.extend(ids);
        self.earlier_ids.sort_unstable();
        self.earlier_ids.dedup();
        Ok(())
    }

    /// Durably adds `ids`. Call it before their records appear in an output.
    pub fn append_ids(&self, ids: impl Iterator<Item = io::Result<IdPrefix>>) -> io::Result<()> {
        let mut output = BufWriter::new(&self.file);
        if self.file.metadata()?.len() == 0 {
            output.write_all(HEADER)?;
        }
        for id in ids {
            let id = id?;
            if self.earlier_ids.binary_search(&id).is_err() {
                output.write_all(&id.0)?;
            }
        }
        output.flush()?;
        sync_file(&self.file)?;
        sync_parent_directory(self.file.path())
    }

    /// Removes the IDs of this run, and the earlier ones if the ascending `saved_ids` of the durable
    /// cursor have all of them.
    pub fn remove_saved_ids(
        &self,
        mut saved_ids: impl Iterator<Item = io::Result<IdPrefix>>,
    ) -> io::Result<()> {
        for id in &self.earlier_ids {
            let found = saved_ids.find(|saved| !saved.as_ref().is_ok_and(|saved| saved < id));
            if found.transpose()? != Some(*id) {
                return truncate_appended_file(&self.file, self.earlier_bytes);
            }
        }
        truncate_appended_file(&self.file, 0)
    }
}

impl Drop for UnsavedIds {
    fn drop(&mut self) {
        if (self.file.metadata()).is_ok_and(|it| it.len() <= HEADER.len() as u64) {
            fs_err::remove_file(self.file.path()).ok();
        }
        self.file.unlock().ok();
    }
}
