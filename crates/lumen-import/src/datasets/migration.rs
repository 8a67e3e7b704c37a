//! Converts the withheld rows of release 0.3.0, which had a separate list for each reason.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use itertools::Itertools;
use lumen_client::data_directory::is_author_key_imported;
use serde::{Deserialize, Deserializer};

use super::withheld_list::{
    ANY_SOURCE, RowHashes, STREAMS_TAG, WithheldRow, WithholdingReason, get_owner_list_tag,
    hash_record_id,
};
use super::{Dataset, Datasets, NO_TAG, VERSION_1_STATE_FILE};
use crate::comparison::hash_source;
use crate::files::{read_optional_file, read_words, remove_optional_file};

/// Has three little-endian u64 for each record: the hash of its ID, its digest, and the hash of its
/// dataset's tag and its key. A row without a key, or with a correction, has its digest twice.
const WITHDRAWN_ROWS_FILE: &str = "withdrawn-rows-v1";

#[derive(Default, Deserialize)]
#[serde(default)]
struct Version1Dataset {
    tag: u32,
    /// Content hashes. The suspicious rows are among the skipped ones.
    skipped_rows: Vec<u64>,
    suspicious_rows: Vec<u64>,
    /// The content hash, the digest and any key of each private row that the file is expected to have.
    marked_rows: Vec<Vec<u64>>,
    /// Those hashes of all rows that were ever private, in no order.
    private_rows: BTreeSet<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Version1State {
    datasets: Vec<Version1Dataset>,
    streams: Version1Dataset,
}

/// Blocks.
pub fn read_version_1_rows(datasets: &Datasets) -> anyhow::Result<Vec<WithheldRow>> {
    let mut rows = read_withdrawn_rows(datasets)?;
    if let Some(content) = read_optional_file(&datasets.data_directory.join(VERSION_1_STATE_FILE))?
    {
        let state: Version1State = serde_json::from_slice(&content)?;
        for dataset in state.datasets.iter().chain([&state.streams]) {
            rows.extend(convert_omitted_rows(dataset));
        }
    }
    // Version 1 has no sources, so only the latest one is expected to have a row. Any can have the others.
    let sources = foldhash::HashMap::from_iter(datasets.iter_datasets().map(|dataset| {
        let source = dataset.options.get("source").and_then(|name| name.as_str());
        (dataset.tag, hash_source(source))
    }));
    for row in &mut rows {
        row.hashes.source = match row.is_expected {
            true => sources.get(&row.dataset_tag).copied().unwrap_or(0),
            false => ANY_SOURCE,
        };
    }
    Ok(rows)
}

pub fn remove_version_1_rows(data_directory: &Path) -> io::Result<()> {
    remove_optional_file(&data_directory.join(WITHDRAWN_ROWS_FILE))
}

fn convert_omitted_rows(dataset: &Version1Dataset) -> Vec<WithheldRow> {
    let is_stream = dataset.tag == NO_TAG;
    let create_row = |reason, is_expected: bool, hashes: &[u64]| {
        let [content, digest, key] = [0, 1, 2].map(|index| *hashes.get(index).unwrap_or(&0));
        WithheldRow {
            dataset_tag: get_owner_list_tag(dataset.tag),
            reason,
            is_expected: is_expected && !is_stream,
            hashes: RowHashes {
                content,
                digest,
                key,
                source: 0,
            },
            ..WithheldRow::default()
        }
    };
    let skipped_rows = dataset.skipped_rows.iter().map(|hash| {
        let reason = match dataset.suspicious_rows.contains(hash) {
            true => WithholdingReason::Summary,
            false => WithholdingReason::Skipped,
        };
        create_row(reason, true, &[*hash])
    });
    let marked_rows = dataset.marked_rows.iter();
    let marked_hashes = BTreeSet::from_iter(marked_rows.clone().flatten().copied());
    // The kind of such a hash is unknown, so it stands for each.
    let other_hashes = dataset.private_rows.difference(&marked_hashes);
    skipped_rows
        .chain(marked_rows.map(|hashes| create_row(WithholdingReason::Private, true, hashes)))
        .chain(other_hashes.map(|&hash| create_row(WithholdingReason::Private, false, &[hash; 3])))
        .collect_vec()
}

fn read_withdrawn_rows(datasets: &Datasets) -> anyhow::Result<Vec<WithheldRow>> {
    let path = datasets.data_directory.join(WITHDRAWN_ROWS_FILE);
    let words = read_words(&path, u64::from_le_bytes)?;
    let entries = words.as_chunks::<3>().0;
    let mut tags = foldhash::HashMap::from_iter(entries.iter().map(|entry| (entry[0], None)));
    if !tags.is_empty() {
        datasets.record_log.read_entries(|entry| {
            if let Some(tag) = tags.get_mut(&hash_record_id(entry.id))
                && (tag.is_none_or(|tag| tag == NO_TAG) || entry.is_signing())
            {
                *tag = Some(entry.dataset_tag);
            }
        })?;
    }
    let has_key = |dataset: &&Dataset| dataset.options.contains_key("key");
    let keyed_tags = datasets.iter_datasets().filter(has_key).map(|it| it.tag);
    let keyed_tags = BTreeSet::from_iter(keyed_tags);
    let is_key_imported = is_author_key_imported(&datasets.data_directory)?;
    let convert_entry = |&[record_hash, digest, key]: &[u64; 3]| {
        // Zeros stand for a record that is no row, or for an answer that covered all datasets. The dataset
        // of the record asks again. If that may be on another computer, each does, because it has no entry.
        let is_unknown = digest == 0 && key == 0;
        let dataset_tag = match tags[&record_hash] {
            Some(tag) => get_owner_list_tag(tag),
            None if !is_key_imported => STREAMS_TAG,
            None => (!is_unknown).then_some(NO_TAG)?,
        };
        Some(WithheldRow {
            dataset_tag,
            // Version 1 does not say whether the row stayed in its file. A key finds it after any edit.
            is_expected: match is_unknown {
                true => dataset_tag != STREAMS_TAG,
                false => !keyed_tags.contains(&dataset_tag),
            },
            record_hash,
            hashes: RowHashes {
                digest,
                key: if key == digest { 0 } else { key },
                ..RowHashes::default()
            },
            ..WithheldRow::default()
        })
    };
    Ok(entries.iter().filter_map(convert_entry).collect())
}

/// Accepts the list of version 1 for its length.
pub fn deserialize_count<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Count {
        Number(usize),
        List(Vec<u64>),
    }
    Ok(match Count::deserialize(deserializer)? {
        Count::Number(count) => count,
        Count::List(hashes) => hashes.len(),
    })
}
