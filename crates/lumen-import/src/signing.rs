//! Records an import in its dataset, and turns its new rows into records.

use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use lumen_core::{SecretKey, Timestamp, VerifiedRecord};
use rayon::prelude::*;

use crate::MIN_ROWS_PER_JOB;
use crate::comparison::{Comparison, DigestCache, ImportPlan, extend_history};
use crate::datasets::{Datasets, NO_TAG};

pub struct RowSigner {
    /// Identifies this import in the record log.
    pub import_tag: u32,
    dataset_tag: u32,
    datasets: Datasets,
    file_digests: [u64; 2],
    key: SecretKey,
    cache: DigestCache,
    /// Network time at `started_at`. The monotonic clock keeps identical rows' timestamps distinct.
    start_time: Timestamp,
    started_at: Instant,
    /// For each remaining row that is new: its digest, timestamp and timestamp offset.
    rows: std::vec::IntoIter<Option<(u64, Option<Timestamp>, u32)>>,
}

impl RowSigner {
    /// Durably stores the dataset with this import's options. The caller holds the import lock. Blocks.
    pub fn start(
        comparison: &Comparison,
        plan: &ImportPlan,
        key: SecretKey,
        now: Timestamp,
    ) -> anyhow::Result<Self> {
        let started_at = Instant::now();
        let file_rows = &comparison.file_rows;
        let (file, settings) = (file_rows.file, file_rows.settings);
        let file_digests = file_rows.hash_file();
        let mut dataset = settings.update_dataset(file, !file_rows.keys.is_empty(), now);
        file_rows.update_private_rows(&mut dataset);
        let dataset_tag = dataset.tag;
        let mut datasets = comparison.datasets.clone();
        let latest_digests = plan.iter_new_indexes().next().map(|_| file_digests);
        (datasets.record_import(dataset, &plan.adopted_ids, latest_digests))
            .context("nothing was published: cannot store the dataset")?;
        let offsets = plan.timestamp_offsets.iter().enumerate();
        let rows = offsets.map(|(index, offset)| {
            let timestamp = file.timestamps.get(index).copied().flatten();
            offset.map(|offset| (file_rows.identities[index].digest, timestamp, offset))
        });
        Ok(Self {
            import_tag: rand::random_range(NO_TAG + 1..=u32::MAX),
            dataset_tag,
            file_digests,
            cache: DigestCache::new(&datasets.data_directory, key.public_key()),
            datasets,
            key,
            start_time: now,
            started_at,
            rows: Vec::from_iter(rows).into_iter(),
        })
    }

    /// `payloads` are the next rows of the file. Blocks until the dataset durably has the records' IDs.
    pub fn sign_new_rows(&mut self, payloads: Vec<Bytes>) -> anyhow::Result<Vec<Bytes>> {
        let signing_time = self.start_time.saturating_add(self.started_at.elapsed());
        let rows = payloads.into_iter().zip(&mut self.rows);
        let new_rows = Vec::from_iter(rows.filter_map(|(payload, row)| Some((payload, row?))));
        let (records, mut entries): (Vec<_>, Vec<_>) = (new_rows.into_par_iter())
            .with_min_len(MIN_ROWS_PER_JOB)
            .map(|(payload, (digest, timestamp, offset))| {
                let timestamp = Timestamp(timestamp.unwrap_or(signing_time).0 + i64::from(offset));
                let record = VerifiedRecord::sign(&self.key, timestamp, &payload)?;
                Ok((record.bytes().clone(), (record.id().prefix(), digest)))
            })
            .collect::<anyhow::Result<_>>()?;
        let ids = entries.iter().map(|(id, _)| *id);
        let log = &self.datasets.record_log;
        log.append_ids(ids, self.dataset_tag, self.import_tag)
            .context("cannot add the records to the dataset")?;
        self.cache.add_entries(&mut entries);
        Ok(records)
    }

    /// Call this once every record is on the peer's disk. Blocks.
    pub fn finish(&self) {
        if let Err(error) = extend_history(&self.datasets.data_directory, &self.file_digests) {
            tracing::warn!(%error, "cannot write the import history");
        }
    }
}
