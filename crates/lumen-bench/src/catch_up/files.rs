//! Loads, copies and reads stores and state files, and evicts them from the page cache.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::ensure;
use lumen_core::{RecordId, VerifiedRecord};
use lumen_store::{
    ControlEntry, LogEntry, LogFrame, LogItem, Origin, OsFileSystem, Store, StoreOptions,
    parse_log_file,
};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};

use super::corpus::Corpus;

const LOAD_BATCH_RECORD_COUNT: u64 = 1 << 16;

/// Whether `name` belongs to the record log or describes it.
pub fn is_store_file(name: &str) -> bool {
    is_log_file(name) || name.starts_with("index.") || ["log.end", "writes.ids"].contains(&name)
}

fn is_log_file(name: &str) -> bool {
    name.starts_with("records-")
}

/// In ascending order.
fn list_file_names(directory: &Path) -> anyhow::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    names.sort();
    Ok(names)
}

/// The log files of `directory` but the newest, which is the only one that a store changes.
fn list_sealed_log_names(directory: &Path) -> anyhow::Result<Vec<String>> {
    let mut names = list_file_names(directory)?;
    names.retain(|name| is_log_file(name));
    names.pop();
    Ok(names)
}

/// Creates hard links in `destination` to the sealed log files of `source`.
pub fn link_sealed_log_files(source: &Path, destination: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(destination)?;
    for name in list_sealed_log_names(source)? {
        std::fs::hard_link(source.join(&name), destination.join(name))?;
    }
    Ok(())
}

/// Copies the selected files. Sealed log files and the snapshot are never changed in place, so they
/// become hard links if both directories are on one file system.
pub fn copy_files(
    source: &Path,
    destination: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> anyhow::Result<()> {
    std::fs::create_dir_all(destination)?;
    let sealed_names = list_sealed_log_names(source)?;
    for name in list_file_names(source)?.iter().filter(|it| is_selected(it)) {
        let (source, destination) = (source.join(name), destination.join(name));
        let is_immutable = name == "index.snapshot" || sealed_names.contains(name);
        if !is_immutable || std::fs::hard_link(&source, &destination).is_err() {
            copy_file(&source, &destination)?;
        }
    }
    Ok(File::open(destination)?.sync_all()?)
}

/// The copy is fsynced, so that the peer's own fsync calls do not pay for it.
pub fn copy_file(source: &Path, destination: &Path) -> anyhow::Result<()> {
    std::fs::copy(source, destination)?;
    Ok(File::open(destination)?.sync_all()?)
}

/// Replaces the store in `data_directory`, whose peer must be stopped, by the one in `template`.
pub fn replace_store(template: &Path, data_directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(data_directory)?;
    for name in list_file_names(data_directory)? {
        if is_store_file(&name) {
            std::fs::remove_file(data_directory.join(name))?;
        }
    }
    copy_files(template, data_directory, is_store_file)
}

/// Reads and hashes every record in the log files of `directory`. Fails if the log deletes a record.
pub fn list_logged_ids(directory: &Path) -> anyhow::Result<Vec<RecordId>> {
    let list_ids = |name: String| {
        let content = std::fs::read(directory.join(&name))?;
        let mut ids = Vec::new();
        for item in parse_log_file(&name, content.into()).unwrap_or_default() {
            if let LogItem::Frame(LogFrame { entry, .. }) = item {
                let is_deletion =
                    matches!(entry, LogEntry::Control(ControlEntry::Tombstones { .. }));
                ensure!(
                    !is_deletion,
                    "{name} in {} has tombstones",
                    directory.display()
                );
                ids.extend(entry.into_record().map(|record| record.id()));
            }
        }
        Ok(ids)
    };
    let names = list_file_names(directory)?.into_par_iter();
    let ids_by_file = names.filter(|name| is_log_file(name)).map(list_ids);
    Ok(ids_by_file.collect::<anyhow::Result<Vec<_>>>()?.concat())
}

/// Drops the cached pages of the file at `path`, or of each file in that directory. They must be fsynced.
pub fn evict_cached_pages(path: &Path) -> anyhow::Result<()> {
    if path.is_dir() {
        let names = list_file_names(path)?;
        return (names.iter()).try_for_each(|name| evict_cached_pages(&path.join(name)));
    }
    Ok(fadvise(File::open(path)?, 0, None, Advice::DontNeed)?)
}

#[test]
fn appending_to_a_copied_store_leaves_its_template_unchanged() {
    use std::os::unix::fs::MetadataExt;
    let directory = tempfile::tempdir().unwrap();
    let [template, copy] = ["template", "copy"].map(|name| directory.path().join(name));
    std::fs::create_dir(&template).unwrap();
    let names = ["records-0000000.log", "records-0000001.log", "log.end"];
    for name in names {
        std::fs::write(template.join(name), name).unwrap();
    }
    replace_store(&template, &copy).unwrap();
    let link_counts = names.map(|name| copy.join(name).metadata().unwrap().nlink());
    assert_eq!(link_counts, [2, 1, 1]);
}

pub fn open_store(directory: &Path) -> anyhow::Result<Store> {
    let options = StoreOptions {
        quota_bytes: 1 << 40,
        ..StoreOptions::default()
    };
    Ok(Store::open(OsFileSystem::open(directory)?, options)?)
}

fn generate_batches(
    corpus: &Corpus,
    indexes: Range<u64>,
) -> impl Iterator<Item = anyhow::Result<Vec<VerifiedRecord>>> {
    let end = indexes.end;
    indexes
        .step_by(LOAD_BATCH_RECORD_COUNT as usize)
        .map(move |start| {
            Ok(corpus.generate_records(start..end.min(start + LOAD_BATCH_RECORD_COUNT))?)
        })
}

/// Leaves the files of a peer that was killed while idle, with a log tail after the snapshot.
pub fn load_store(
    directory: &Path,
    corpus: &Corpus,
    indexes: Range<u64>,
    mut visit_batch: impl FnMut(&[VerifiedRecord]),
) -> anyhow::Result<Store> {
    let store = open_store(directory)?;
    for records in generate_batches(corpus, indexes) {
        let records = records?;
        store.append_records(&records, Origin::Replica)?;
        visit_batch(&records);
    }
    // The second call finds the store idle.
    store.run_maintenance()?;
    store.run_maintenance()?;
    Ok(store)
}
