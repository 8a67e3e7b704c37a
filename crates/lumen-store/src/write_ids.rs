//! The file `writes.ids`, which names the own records whose frames damage has destroyed.
//!
//! An entry is an ID prefix and its little-endian CRC-32. The file has one for each own record. It may be
//! incomplete, because `log.end` counts the own records.

use std::io;

use lumen_core::IdPrefix;

use crate::FileSystem;
use crate::catalog::Catalog;
use crate::error::is_space_error;
use crate::file_system::{open_or_create_file, replace_file};

pub(crate) const WRITE_IDS_NAME: &str = "writes.ids";
pub(crate) const WRITE_ID_ENTRY_BYTES: u64 = 20;

fn encode_entries(ids: impl Iterator<Item = IdPrefix>) -> Vec<u8> {
    let encode_entry = |id: IdPrefix| id.0.into_iter().chain(crc32fast::hash(&id.0).to_le_bytes());
    ids.flat_map(encode_entry).collect()
}

fn decode_entry(entry: &[u8]) -> Option<IdPrefix> {
    let (id, checksum) = entry.split_first_chunk()?;
    (checksum == crc32fast::hash(id).to_le_bytes()).then_some(IdPrefix(*id))
}

fn log_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "{WRITE_IDS_NAME} is incomplete");
    }
}

/// Blocks until `ids` are durable. As for `log.end`, a lack of space is no error.
pub(crate) fn append_write_ids(file_system: &dyn FileSystem, ids: Vec<IdPrefix>) -> io::Result<()> {
    let append_entries = || {
        let file = open_or_create_file(file_system, WRITE_IDS_NAME)?;
        let offset = file.get_length()?.next_multiple_of(WRITE_ID_ENTRY_BYTES);
        file.write_all_at(&encode_entries(ids.into_iter()), offset)?;
        file.sync_data()?;
        match offset {
            0 => file_system.sync_directory(),
            _ => Ok(()),
        }
    };
    match append_entries() {
        Err(error) if is_space_error(&error) => Ok(()),
        // A bad sector must not fail every later write. The next start rebuilds the file.
        result => result.inspect_err(|_| log_failure(file_system.remove_file(WRITE_IDS_NAME))),
    }
}

/// Adds the IDs that `catalog` lacks to it as lost writes, and rewrites the file from `catalog`. Without
/// `is_loss_possible`, a file with as many entries as `catalog` has own records is not read.
pub(crate) fn recover_write_ids(
    file_system: &dyn FileSystem,
    catalog: &mut Catalog,
    is_loss_possible: bool,
) {
    let mut merge_entries = || {
        let (file, length) = match file_system.open_file(WRITE_IDS_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => (None, 0),
            result => result.and_then(|file| Ok((Some(file.clone()), file.get_length()?)))?,
        };
        if !is_loss_possible && length == catalog.count_known_writes() * WRITE_ID_ENTRY_BYTES {
            return Ok(());
        }
        let mut content = vec![0; length as usize];
        log_failure(file.map_or(Ok(()), |file| file.read_exact_at(&mut content, 0)));
        (content.chunks(WRITE_ID_ENTRY_BYTES as usize))
            .filter_map(decode_entry)
            .for_each(|id| catalog.add_lost_write(id));
        let entries = encode_entries(catalog.iter_known_writes());
        match entries == content {
            true => Ok(()),
            false => replace_file(file_system, WRITE_IDS_NAME, |file| {
                file.write_all_at(&entries, 0)
            }),
        }
    };
    log_failure(merge_entries());
}
