//! Converts the files in which a store with snapshot version 3 kept track of lost writes.

use std::io;
use std::sync::Arc;

use crate::own_writes::LostWrites;
use crate::{FileSystem, StateFiles, StoreError};

/// Adds the unidentified losses and the dismissals in `writes.state` to `lost_writes`. Returns whether the
/// file has a value.
pub(crate) fn migrate_loss_state(
    file_system: Arc<dyn FileSystem>,
    lost_writes: &mut LostWrites,
) -> Result<bool, StoreError> {
    let fields: Option<[u64; 5]> = match StateFiles::new(file_system).read_value("writes", 1) {
        Err(StoreError::DamagedStateFile { .. }) => None,
        result => result?,
    };
    if let Some(
        [
            _,
            _,
            unidentified_count,
            dismissed_unidentified_count,
            dismissed_count,
        ],
    ) = fields
    {
        if dismissed_count >= lost_writes.total_count.max(1) {
            lost_writes.dismissed_ids = lost_writes.ids.clone();
        }
        lost_writes.total_count += unidentified_count;
        lost_writes.unidentified_count +=
            unidentified_count.saturating_sub(dismissed_unidentified_count);
    }
    Ok(fields.is_some())
}

/// Call it once the result of [`migrate_loss_state`] is durable.
pub(crate) fn remove_migrated_files(file_system: &dyn FileSystem) -> io::Result<()> {
    (file_system.list_files()?.iter())
        .filter(|name| ["writes.state", "pending.ids"].contains(&name.as_str()))
        .try_for_each(|name| file_system.remove_file(name))
}
