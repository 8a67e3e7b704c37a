//! The author's records that matter to the rows of a file.

use std::collections::BTreeMap;

use lumen_core::{IdPrefix, Record, RecordId, Timestamp};
use lumen_query::Members;
use rayon::prelude::*;

use super::corrections::hash_cells;
use super::foreign_records::NarrowRecords;
use super::{Comparison, KeyKind, RowIdentity};
use crate::MIN_ROWS_PER_JOB;
use crate::datasets::{IdSet, NetworkRecords, RowHashes};

pub const MAX_EXAMPLE_COUNT: usize = 3;
/// IDs are hashes, so the records with the lowest are a uniform sample.
pub const SAMPLE_RECORD_COUNT: usize = 256;
const MAX_EXAMPLE_LENGTH: usize = 100;

/// A record of the author that is in the dataset, or that has the content or key of a row of the file.
#[derive(Clone, Copy)]
pub struct PublishedRow {
    pub record_id: RecordId,
    pub identity: RowIdentity,
    pub timestamp: Timestamp,
    /// The index of the file's row with its key, or of the equal row that corrects its timestamp.
    pub key_index: Option<u32>,
    /// The index of the dropped private row that it equals apart from the mark, or whose key it has.
    pub dropped_index: Option<u32>,
    /// Whether it equals a dropped private row apart from the mark and the source.
    pub has_dropped_cells: bool,
    pub is_member: bool,
    pub is_unproven: bool,
}

impl PublishedRow {
    pub fn get_id(&self) -> IdPrefix {
        self.record_id.prefix()
    }

    /// Whether it is the record of a dropped private row. A short key is no proof, because rows can be renumbered.
    pub fn is_proven_private(&self) -> bool {
        let has_long_key = self.identity.key_kind >= KeyKind::SerialNumber;
        self.has_dropped_cells || self.dropped_index.is_some() && has_long_key
    }
}

#[derive(Default)]
pub struct PublishedRows {
    pub rows: Vec<PublishedRow>,
    /// The members with another source.
    pub other_source_ids: Vec<IdPrefix>,
    /// The records that equal a row apart from their source, each with its hashes.
    pub copied_records: Vec<(IdPrefix, RowHashes)>,
    /// The records of any file and source that may be those of dropped private rows, each with the row's index.
    pub private_row_records: Vec<(RecordId, u32)>,
    /// The records outside the dataset that have the key of a row, also of a dropped one.
    pub equal_key_ids: Vec<IdPrefix>,
    pub narrow_records: NarrowRecords,
    /// Has a value if the author may have records from another computer.
    pub network_records: Option<NetworkRecords>,
    /// The targets, the timestamps and the successors of the author's retractions.
    pub withdrawn_ids: IdSet,
    pub withdrawn_times: foldhash::HashSet<Timestamp>,
    pub successor_ids: IdSet,
    /// With `--replace` and without a key: by digest, the cells of the dataset's records that the file
    /// lacks, or may have less often.
    pub missing_cells: foldhash::HashMap<u64, Vec<u32>>,
    member_digests: foldhash::HashSet<u64>,
    /// The number of all rows of the author.
    pub total_count: usize,
    /// By digest, the values of some records of the dataset that the file lacks.
    pub missing_examples: BTreeMap<u64, String>,
    /// The payloads with the lowest IDs.
    pub sample: BTreeMap<IdPrefix, Vec<u8>>,
    /// Those of a few records of each recent dataset.
    pub dataset_sample: BTreeMap<IdPrefix, Vec<u8>>,
}

impl PublishedRows {
    /// `records` are the author's, and were not added before.
    pub fn add_records(&mut self, records: &[Record], comparison: &Comparison) {
        let pairs_by_cells = comparison.settings.options.replace && comparison.keys.is_empty();
        let needs_compatible_ids =
            self.network_records.is_some() && comparison.settings.dataset.is_some();
        let parse_record = |record: &Record| {
            let members = Members::from_payload(record.payload())?;
            let identity = RowIdentity::from_members(&members, &comparison.key_columns, &[]);
            let (id, key) = (record.id().prefix(), identity.key);
            let mut dropped_indexes =
                (comparison.dropped_digests.iter()).filter_map(|(ignored, it)| {
                    it.get(&RowIdentity::from_members(&members, &[], ignored).digest)
                });
            // Each source can number its rows from 1.
            let is_key_comparable = comparison.has_global_key(&identity)
                || comparison.sources.contains(&identity.source);
            let dropped_key_index = key.and_then(|key| comparison.dropped_keys.get(&key));
            let dropped_cells_index = dropped_indexes.next();
            let has_long_key = identity.key_kind > KeyKind::Short
                && comparison.max_key_kind >= KeyKind::SerialNumber;
            let private_index = dropped_key_index
                .filter(|_| has_long_key)
                .or(dropped_cells_index);
            let row = PublishedRow {
                record_id: record.id(),
                identity,
                timestamp: record.timestamp(),
                key_index: key.and_then(|key| Some(*comparison.keys.get(&key)? as u32)),
                dropped_index: (dropped_key_index.filter(|_| is_key_comparable))
                    .or(dropped_cells_index)
                    .copied(),
                has_dropped_cells: dropped_cells_index.is_some(),
                is_member: comparison.member_ids.contains(&id),
                is_unproven: comparison.unproven_ids.contains(&id),
            };
            let has_digest = comparison.digests.contains_key(&identity.digest);
            let needs_cells = pairs_by_cells && row.is_member && !has_digest;
            let cells = needs_cells.then(|| hash_cells(&members));
            let is_compatible = needs_compatible_ids
                && !row.is_member
                && comparison.dataset_columns.contains_row(&members);
            Some((
                row,
                cells,
                comparison.find_absent_columns(&members),
                is_compatible,
                private_index.copied(),
            ))
        };
        let parallel_records = records.par_iter().with_min_len(MIN_ROWS_PER_JOB);
        let rows: Vec<_> = parallel_records.map(parse_record).collect();
        for (record, row) in records.iter().zip(rows) {
            if let Some(retraction) = record.retraction() {
                self.withdrawn_ids.insert(retraction.target.prefix());
                (self.successor_ids).extend(retraction.successor.map(|id| id.prefix()));
                self.withdrawn_times.insert(record.timestamp());
            }
            let Some((row, mut cells, absent_columns, is_compatible, private_index)) = row else {
                continue;
            };
            let (id, payload, digest) = (row.get_id(), record.payload(), row.identity.digest);
            if let Some(columns) = absent_columns {
                self.narrow_records.add_record(columns, &row.identity, id);
            }
            if let Some(records) = &mut self.network_records {
                records.all_ids.insert(id);
                records.compatible_ids.extend(is_compatible.then_some(id));
            }
            (self.private_row_records).extend(private_index.map(|index| (row.record_id, index)));
            let has_dropped_key = |key| comparison.dropped_keys.contains_key(&key);
            if row.key_index.is_some() || row.identity.key.is_some_and(has_dropped_key) {
                self.equal_key_ids.extend((!row.is_member).then_some(id));
            }
            let has_source = comparison.sources.contains(&row.identity.source);
            if !has_source {
                let hashes = RowHashes::from_identity(&row.identity);
                if comparison.sourceless_digests.contains(&hashes.digest)
                    || comparison.digests.contains_key(&hashes.digest)
                {
                    self.copied_records.push((id, hashes));
                }
                self.other_source_ids.extend(row.is_member.then_some(id));
                // Without `--source`, the hint about a copy and the count cover every source.
                if comparison.settings.options.source.is_some() {
                    continue;
                }
            }
            if pairs_by_cells && row.is_member && !self.member_digests.insert(digest) {
                cells = Members::from_payload(payload).as_ref().map(hash_cells);
            }
            self.missing_cells.extend(cells.map(|it| (digest, it)));
            self.total_count += 1;
            let is_in_file = comparison.digests.contains_key(&digest)
                || row.key_index.or(row.dropped_index).is_some();
            let is_in_dataset = has_source && (row.is_member || row.is_unproven);
            if is_in_dataset || has_source && (is_in_file || is_compatible) {
                self.rows.push(row);
            }
            if is_in_dataset && !is_in_file && self.missing_examples.len() < SAMPLE_RECORD_COUNT {
                self.missing_examples.insert(digest, format_values(payload));
            }
            if comparison.dataset_sample_ids.contains(&id) {
                self.dataset_sample.insert(id, payload.into());
            }
            if self.sample.len() < SAMPLE_RECORD_COUNT || self.sample.keys().last() > Some(&id) {
                self.sample.insert(id, payload.into());
                if self.sample.len() > SAMPLE_RECORD_COUNT {
                    self.sample.pop_last();
                }
            }
        }
    }
}

/// The start of the values of a row, in quotes.
pub fn format_values(payload: &[u8]) -> String {
    let members = Members::from_payload(payload).unwrap_or(Members(Vec::new()));
    let texts = members.iter_cells().map(|(_, text)| text);
    let values = Vec::from_iter(texts.filter(|text| !text.is_empty())).join(" | ");
    format!("{:?}", format!("{values:.MAX_EXAMPLE_LENGTH$}"))
}
