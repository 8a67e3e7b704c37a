//! Reports the records of earlier exports with a cursor that were withdrawn since.

use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use fs_err::File;
use lumen_core::{IdPrefix, PublicKey, Record, RecordId};
use lumen_store::platform::sync_file;

use super::cursor_file::CursorFile;

struct Withdrawal {
    retraction_id: IdPrefix,
    target: RecordId,
    successor: Option<RecordId>,
    author: PublicKey,
}

/// The retractions that one export has listed.
#[derive(Default)]
pub(super) struct Withdrawals(Vec<Withdrawal>);

/// The list of withdrawals beside the output at `output_path`.
pub fn get_withdrawal_path(output_path: &Path) -> PathBuf {
    output_path.with_added_extension("withdrawn")
}

impl Withdrawals {
    pub fn add_retractions(&mut self, records: &[Record]) {
        self.0.extend(records.iter().filter_map(|record| {
            let retraction = record.retraction()?;
            Some(Withdrawal {
                retraction_id: record.id().prefix(),
                target: retraction.target,
                successor: retraction.successor,
                author: record.author(),
            })
        }));
    }

    /// The ascending IDs that the cursor gains. With the target, no later export takes it from a holder
    /// that lacks its retraction.
    pub fn list_cursor_ids(&self) -> Vec<IdPrefix> {
        let ids = self
            .0
            .iter()
            .flat_map(|it| [it.retraction_id, it.target.prefix()]);
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Durably lists the withdrawn records of `cursor` as CSV at `path`, unless there are none. Returns
    /// their number.
    pub fn write_list(mut self, cursor: &CursorFile, path: &Path) -> anyhow::Result<u64> {
        if self.0.is_empty() {
            return Ok(0);
        }
        self.0.sort_by_key(|withdrawal| withdrawal.target);
        let (mut remainder, mut writer, mut count) = (&self.0[..], None, 0);
        for id in cursor.read_ids()? {
            let id = id?;
            let has_id = |it: &&Withdrawal| it.target.prefix() == id;
            remainder = &remainder[remainder
                .iter()
                .take_while(|it| it.target.prefix() < id)
                .count()..];
            count += u64::from(remainder.first().filter(has_id).is_some());
            for withdrawal in remainder.iter().take_while(has_id) {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => writer.insert(create_list(path)?),
                };
                writer.serialize((withdrawal.target, withdrawal.successor, withdrawal.author))?;
            }
        }
        if let Some(mut writer) = writer {
            writer.flush()?;
            sync_file(writer.get_ref().get_ref())?;
        }
        Ok(count)
    }
}

fn create_list(path: &Path) -> io::Result<csv::Writer<BufWriter<File>>> {
    let mut writer = csv::Writer::from_writer(BufWriter::new(File::create(path)?));
    writer.write_record(["record_id", "successor_id", "withdrawn_by"])?;
    Ok(writer)
}
