//! Reports the records of earlier exports with a cursor that were withdrawn since.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use fs_err::File;
use lumen_core::{IdPrefix, PublicKey, Record, RecordId};
use lumen_store::platform::{sync_file, truncate_appended_file};

use super::cursor_file::CursorFile;
use crate::ring_walk::merge_ids;

const HEADER: &[u8] = b"record_id,successor_id,withdrawn_by\n";

struct ExportedWithdrawal {
    retraction_id: IdPrefix,
    target: RecordId,
    successor: Option<RecordId>,
    author: PublicKey,
}

/// The retractions that one export has listed.
#[derive(Default)]
pub(super) struct Withdrawals(Vec<ExportedWithdrawal>);

/// The list of withdrawals beside the output at `output_path`.
pub fn get_withdrawal_path(output_path: &Path) -> PathBuf {
    output_path.with_added_extension("withdrawn")
}

impl Withdrawals {
    pub fn add_retractions(&mut self, records: &[Record]) {
        self.0.extend(records.iter().filter_map(|record| {
            let retraction = record.retraction()?;
            Some(ExportedWithdrawal {
                retraction_id: record.id().prefix(),
                target: retraction.target,
                successor: retraction.successor,
                author: record.author(),
            })
        }));
    }

    /// Keeps the retractions of the records that an earlier run with `cursor` may have written.
    pub fn retain_known_targets(&mut self, cursor: &CursorFile) -> anyhow::Result<()> {
        self.0.sort_by_key(|withdrawal| withdrawal.target);
        let mut remainder = std::mem::take(&mut self.0).into_iter().peekable();
        let unsaved_ids = cursor.unsaved_ids.earlier_ids().iter().copied().map(Ok);
        let mut ids = merge_ids(cursor.read_ids()?, unsaved_ids);
        while remainder.peek().is_some()
            && let Some(id) = ids.next().transpose()?
        {
            while let Some(withdrawal) = remainder.next_if(|it| it.target.prefix() <= id) {
                (self.0).extend((withdrawal.target.prefix() == id).then_some(withdrawal));
            }
        }
        Ok(())
    }

    /// The ascending IDs of the retractions and of their targets.
    pub fn list_cursor_ids(&self) -> Vec<IdPrefix> {
        let mut ids = Vec::from_iter(
            self.0
                .iter()
                .flat_map(|it| [it.retraction_id, it.target.prefix()]),
        );
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Durably adds the withdrawn records to the CSV file at `path`, unless there are none. Returns
    /// their number.
    pub fn write_list(self, path: &Path) -> anyhow::Result<u64> {
        if self.0.is_empty() {
            return Ok(0);
        }
        let mut writer = open_list(path)?;
        for withdrawal in &self.0 {
            writer.serialize((withdrawal.target, withdrawal.successor, withdrawal.author))?;
        }
        writer.flush()?;
        sync_file(writer.get_ref())?;
        Ok(self.0.chunk_by(|a, b| a.target == b.target).count() as u64)
    }
}

/// Keeps the whole lines of an earlier export to the same path, which may be unread.
fn open_list(path: &Path) -> anyhow::Result<csv::Writer<File>> {
    let mut file = File::options()
        .read(true)
        .append(true)
        .create(true)
        .open(path)?;
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    ensure!(
        content.starts_with(HEADER) || HEADER.starts_with(&content),
        "{} is no list of withdrawals: move it, or choose another --output",
        path.display()
    );
    let byte_count = content
        .iter()
        .rposition(|&byte| byte == b'\n')
        .map_or(0, |index| index + 1);
    truncate_appended_file(&file, byte_count as u64)?;
    file.write_all(if byte_count == 0 { HEADER } else { &[] })?;
    Ok(csv::Writer::from_writer(file))
}

#[test]
fn list_keeps_its_earlier_lines_and_no_other_file_is_replaced() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("list");
    std::fs::write(&path, [HEADER, b"a,,k\nb,"].concat())?;
    open_list(&path)?.write_record(["c", "", "k"])?;
    assert_eq!(std::fs::read(&path)?, [HEADER, b"a,,k\nc,,k\n"].concat());
    std::fs::write(&path, "notes\n")?;
    assert!(open_list(&path).is_err());
    Ok(())
}
