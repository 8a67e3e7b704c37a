//! `FILE.lumen-receipt`, which links the prepared update of a cursor to the output that has its new records.
//!
//! No rename can create the output and replace the cursor at once. After a run that ended between the two, the
//! next one commits the update if it finds that output. Any doubt repeats the records, and never skips them.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use lumen_store::platform::sync_file;
use serde::{Deserialize, Serialize};

use super::output_files::sync_parent_directory;

pub(super) const RECEIPT_EXTENSION: &str = "lumen-receipt";

#[derive(Serialize, Deserialize)]
struct OutputReceipt {
    output_path: String,
    output_hash: String,
    update_id: String,
}

fn hash_file(path: &Path) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher
        .update_reader(File::open(path)?)?
        .finalize()
        .to_string())
}

/// Durably notes that `staged_path` is about to become the absolute `output_path`. `update_id` identifies the
/// cursor at `cursor_path` and its update.
pub(super) fn write_receipt(
    cursor_path: &Path,
    update_id: String,
    staged_path: &Path,
    output_path: &Path,
) -> io::Result<()> {
    let receipt = OutputReceipt {
        output_path: output_path.to_string_lossy().into(),
        output_hash: hash_file(staged_path)?,
        update_id,
    };
    let mut file = File::create(cursor_path.with_added_extension(RECEIPT_EXTENSION))?;
    file.write_all(&serde_json::to_vec(&receipt)?)?;
    sync_file(&file)?;
    sync_parent_directory(cursor_path)
}

/// The path of the output of the update `update_id`, if that output is durable and unchanged.
pub(super) fn find_finished_output(cursor_path: &Path, update_id: &str) -> Option<PathBuf> {
    let content = std::fs::read(cursor_path.with_added_extension(RECEIPT_EXTENSION)).ok()?;
    let receipt: OutputReceipt = serde_json::from_slice(&content).ok()?;
    let path = PathBuf::from(receipt.output_path);
    let is_finished = receipt.update_id == update_id
        && path.is_file()
        && hash_file(&path).ok()? == receipt.output_hash
        && sync_parent_directory(&path).is_ok();
    is_finished.then_some(path)
}

pub(super) fn remove_receipt(cursor_path: &Path) -> io::Result<()> {
    match fs_err::remove_file(cursor_path.with_added_extension(RECEIPT_EXTENSION)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
