//! Records an import in its dataset, and turns its new rows into records.

use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use lumen_core::{RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord};
use rayon::prelude::*;

use crate::MIN_ROWS_PER_JOB;
use crate::comparison::{Comparison, DigestCache, ImportPlan, extend_history};
use crate::datasets::{Datasets, EQUAL_ROW_TAG, NO_TAG};
use crate::withdrawal::Withdrawal;

/// The index, digest, timestamp and timestamp offset of a row.
type NewRow = (usize, u64, Option<Timestamp>, u32);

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
    /// The remaining rows; `None` for a published one.
    rows: std::vec::IntoIter<Option<NewRow>>,
    /// With `--replace`: the record of each row that is published or signed.
    record_ids: Vec<Option<RecordId>>,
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
        let (file, settings) = (comparison.file, comparison.settings);
        let file_digests = comparison.hash_file();
        let dataset = comparison.update_dataset(plan, now);
        let mut dataset = dataset.context("nothing was published")?;
        let (dataset_tag, import_tag) =
            (dataset.tag, rand::random_range(NO_TAG + 1..EQUAL_ROW_TAG));
        (dataset.replacement_tags).extend(settings.options.replace.then_some(import_tag));
        let mut datasets = comparison.datasets.clone();
        let latest_digests = plan.new_indexes.first().map(|_| file_digests);
        (settings
            .withheld_list
            .store_rows(&datasets, &plan.review.rows))
        .map_err(anyhow::Error::from)
        .and_then(|()| datasets.record_import(dataset, &plan.adopted_ids, latest_digests))
        .context("nothing was published: cannot store the dataset")?;
        let offsets = plan.timestamp_offsets.iter().enumerate();
        let rows = offsets.map(|(index, offset)| {
            let timestamp = file.timestamps.get(index).copied().flatten();
            offset.map(|offset| {
                (
                    index,
                    comparison.identities[index].digest,
                    timestamp,
                    offset,
                )
            })
        });
        Ok(Self {
            import_tag,
            record_ids: plan.record_ids.clone(),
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
        let (records, rows): (Vec<_>, Vec<_>) = (new_rows.into_par_iter())
            .with_min_len(MIN_ROWS_PER_JOB)
            .map(|(payload, (index, digest, timestamp, offset))| {
                let timestamp = Timestamp(timestamp.unwrap_or(signing_time).0 + i64::from(offset));
                let record = VerifiedRecord::sign(&self.key, timestamp, &payload)?;
                Ok((record.bytes().clone(), (index, record.id(), digest)))
            })
            .collect::<anyhow::Result<_>>()?;
        let mut entries = Vec::new();
        for (index, id, digest) in rows {
            entries.push((id.prefix(), digest));
            self.record_ids.get_mut(index).map(|it| it.replace(id));
        }
        let ids = entries.iter().map(|(id, _)| *id);
        let log = &self.datasets.record_log;
        log.append_ids(ids, self.dataset_tag, self.import_tag)
            .context("cannot add the records to the dataset")?;
        self.cache.add_entries(&mut entries);
        Ok(records)
    }

    /// Call this once every new row of `plan` is signed.
    pub fn list_withdrawals(&self, plan: &ImportPlan) -> Vec<Withdrawal> {
        Vec::from_iter(plan.withdrawals.iter().map(|(row, index)| {
            let (target, successor) = (row.record_id, index.and_then(|it| self.record_ids[it]));
            (row.timestamp, Retraction { target, successor })
        }))
    }

    /// Call this once every record is on the peer's disk, and with `has_all_retractions` every retraction. Blocks.
    pub fn finish(&mut self, has_all_retractions: bool) {
        if has_all_retractions
            && !self.record_ids.is_empty()
            && let Err(error) = self.datasets.finish_replacement()
        {
            tracing::warn!(%error, "cannot store the dataset");
        }
        if let Err(error) = extend_history(&self.datasets.data_directory, &self.file_digests) {
            tracing::warn!(%error, "cannot write the import history");
        }
    }
}
