//! Empty files whose inodes let a peer start, and replace its state files, on a disk without free inodes.

use crate::file_system::open_or_create_file;
use crate::{FileSystem, StoreError};

/// A replacement needs one inode until its rename. A start keeps one for each of `pid` and `api-address`
/// that is missing.
const SPARE_NAMES: [&str; 4] = ["reserve-0", "reserve-1", "reserve-2", "reserve-3"];

/// Blocks. Creates as many of the missing spare files as the disk allows.
pub fn reserve_inodes(file_system: &dyn FileSystem) {
    for name in SPARE_NAMES {
        // The next start or borrower repeats a failed creation.
        let _ = open_or_create_file(file_system, name);
    }
}

/// Runs `operation`. While it fails for lack of an inode, removes a spare file and runs it again.
pub(crate) fn retry_with_spare_inodes<T>(
    file_system: &dyn FileSystem,
    mut operation: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let (mut result, mut has_borrowed) = (operation(), false);
    for name in SPARE_NAMES {
        // Another thread can return or take an inode at any time, so only the first failure is examined.
        if !matches!(result, Err(StoreError::Full)) || !(has_borrowed || file_system.lacks_inodes())
        {
            break;
        }
        if file_system.remove_file(name).is_ok() {
            (result, has_borrowed) = (operation(), true);
        }
    }
    if has_borrowed {
        reserve_inodes(file_system);
    }
    result
}
