//! A backup is accepted exactly if it is whole.

use lumen_client::backup_marker::BackupMarker;
use lumen_core::{SecretKey, VerifiedRecord, append_to_record_stream};

use super::*;

/// The `record_count` lowest of 200 records, so they cover only the start of the ring.
fn create_entries(record_count: usize) -> Vec<Vec<u8>> {
    let key = SecretKey::from_bytes([1; 32]);
    let sign_record = |time| VerifiedRecord::sign(&key, Timestamp(time), b"heron").unwrap();
    let mut records = Vec::from_iter((0..200).map(sign_record));
    records.sort_by_key(|record| record.id());
    let mut entries = vec![b"\0\0\0\x10lumen-backup\0\0\0\x01".to_vec()];
    for record in &records[..record_count] {
        let mut entry = Vec::new();
        append_to_record_stream(&mut entry, record.bytes());
        entries.push(entry);
    }
    let count_bytes = (record_count as u64).to_be_bytes();
    entries.push([&b"\0\0\0\x11lumen-end"[..], &count_bytes].concat());
    entries
}

/// `None` if the import of `content` exits with an error.
fn count_accepted_records(content: &[u8]) -> Option<usize> {
    let summary = validate_content(content, "").ok()?.summary;
    summary.omissions.is_empty().then_some(summary.row_count)
}

#[test]
fn whole_backup_is_accepted_even_if_it_is_empty_or_ends_early_in_the_ring() {
    for record_count in [0, 1, 50, 200] {
        let backup = create_entries(record_count).concat();
        assert_eq!(count_accepted_records(&backup), Some(record_count));
        let backups = compress_gzip(backup.repeat(2));
        assert_eq!(count_accepted_records(&backups), Some(2 * record_count));
    }
    assert_file("", "| --format records | rows 0");
}

#[test]
fn backup_that_is_cut_at_any_byte_fails() {
    let backup = create_entries(2).concat();
    for length in 0..backup.len() {
        assert_eq!(count_accepted_records(&backup[..length]), None, "{length}");
    }
}

#[test]
fn concatenated_backups_without_any_one_entry_fail_but_keep_their_records() {
    let entries = [create_entries(2), create_entries(3)].concat();
    for index in 0..entries.len() {
        let content = [&entries[..index], &entries[index + 1..]].concat().concat();
        let summary = validate_content(content, "").unwrap().summary;
        let is_truncated = summary.omissions.concat().contains("is truncated");
        assert!(is_truncated && summary.row_count >= 4, "{index}");
    }
}

#[test]
fn backup_of_an_unknown_version_is_refused() {
    let header = BackupMarker::Header { version: 2 };
    assert_file(header.to_bytes(), "| | error unknown version 2");
}
