//! The pages of an export: those of a walk of the ring, or the records of a manifest.

use std::collections::VecDeque;
use std::io;

use futures::{StreamExt, stream};
use lumen_core::{IdPrefix, RING_LENGTH, Record, RecordId};

use super::cursor_file::CursorFile;
use super::manifest::Manifest;
use super::report::ExportReport;
use super::{ExportFormat, ExportQuery};
use crate::client::types::{DecodedRetraction, RecordPage};
use crate::client::{Client, ClientError, retry_while_overloaded};
use crate::ring_walk::RingWalk;

/// A walk passes about this many records in the time of one read by ID.
const WALKED_RECORDS_PER_READ: u64 = 20;
const READS_PER_PAGE: usize = 2000;
const CONCURRENT_READ_COUNT: usize = 64;

pub(super) struct PageSource {
    client: Client,
    /// `None` if reading each record of the manifest takes less time.
    walk: Option<RingWalk>,
    /// With a manifest, its ascending IDs that no page has passed.
    expected_ids: Option<VecDeque<RecordId>>,
    is_finished: bool,
}

impl PageSource {
    pub async fn start(
        client: &Client,
        query: &ExportQuery,
        manifest: Option<Manifest>,
        cursor_file: Option<&CursorFile>,
    ) -> anyhow::Result<Self> {
        let is_backup = query.format == ExportFormat::Backup;
        // These IDs are not among the known ones, because their records are to be written again.
        let needs_all_retractions = manifest.is_some()
            || cursor_file.is_some_and(|it| !it.unsaved_ids.earlier_ids().is_empty());
        let mut walk = Some((query.selection).start_walk(client, is_backup, needs_all_retractions));
        if let Some(manifest) = &manifest {
            let status = client.get_status().await?;
            let archive_count = status.record_count * (RING_LENGTH / status.slice.length().max(1));
            walk.take_if(|_| manifest.ids.len() as u64 * WALKED_RECORDS_PER_READ < archive_count);
        }
        Ok(Self {
            client: client.clone(),
            walk,
            expected_ids: manifest.map(|manifest| manifest.ids.into()),
            is_finished: false,
        })
    }

    /// Makes the pages omit the records with the ascending `ids`.
    pub fn skip_known_ids(
        &mut self,
        ids: impl Iterator<Item = io::Result<IdPrefix>> + Send + 'static,
    ) {
        if let Some(walk) = &mut self.walk {
            walk.skip_known_ids(ids);
        }
    }

    /// Adds the records of the manifest that the page lacks to `report`.
    pub async fn read_page(
        &mut self,
        report: &mut ExportReport,
    ) -> anyhow::Result<Option<RecordPage<Record>>> {
        let page = match &mut self.walk {
            Some(walk) => walk.read_page().await?,
            None => None,
        };
        self.select_expected_records(page, report).await
    }

    /// With a manifest, reduces `page` to its records, and reads those that it lacks by their IDs.
    async fn select_expected_records(
        &mut self,
        page: Option<RecordPage<Record>>,
        report: &mut ExportReport,
    ) -> anyhow::Result<Option<RecordPage<Record>>> {
        let Some(expected_ids) = self.expected_ids.as_mut().filter(|_| !self.is_finished) else {
            return Ok(page);
        };
        let RecordPage {
            mut records,
            uncovered_ranges,
            next_cursor,
            ..
        } = page.unwrap_or_else(|| {
            let next_id = expected_ids.get(READS_PER_PAGE);
            RecordPage::new(Vec::new(), next_id.map(|id| id.prefix()))
        });
        self.is_finished = next_cursor.is_none();
        let is_passed = |id: &RecordId| next_cursor.is_none_or(|cursor| id.prefix() < cursor);
        let mut ids = Vec::from_iter(expected_ids.drain(..expected_ids.partition_point(is_passed)));
        records.retain(|record| {
            let id = record.retraction().map_or(record.id(), |it| it.target);
            ids.binary_search(&id).is_ok()
        });
        let retractions = records.extract_if(.., |record| record.retraction().is_some());
        let retractions = retractions.filter_map(|record| DecodedRetraction::from_record(&record));
        let mut retractions = Vec::from_iter(retractions);
        retractions.sort_by_key(|retraction| retraction.target);
        let expected_count = ids.len();
        ids.retain(|id| {
            retractions
                .binary_search_by_key(id, |it| it.target)
                .is_err()
        });
        report.withdrawn_count += (expected_count - ids.len()) as u64;
        report.retractions.extend(retractions);
        let is_uncovered =
            |id: &RecordId| uncovered_ranges.iter().any(|it| it.contains(id.address()));
        (report.unconfirmed_ids).extend(records.iter().map(Record::id).filter(is_uncovered));
        ids.retain(|id| records.binary_search_by_key(id, Record::id).is_err());
        // The walk has asked the peers that a read would. A single address may only be too large to list.
        let lacks_quorum = |id: &mut RecordId| {
            (uncovered_ranges.iter()).any(|it| it.length() > 1 && it.contains(id.address()))
        };
        (report.unavailable_ids).extend(ids.extract_if(.., lacks_quorum));
        let client = &self.client;
        let read_record = async |id| (id, retry_while_overloaded(|| client.find_record(id)).await);
        let mut results = stream::iter(ids)
            .map(read_record)
            .buffered(CONCURRENT_READ_COUNT);
        while let Some((id, result)) = results.next().await {
            match result {
                Ok(Some(found)) => {
                    (report.unconfirmed_ids).extend((!found.is_confirmed).then_some(id));
                    records.push(found.record.into_record());
                }
                Ok(None) => report.absent_ids.push(id),
                Err(ClientError::Withdrawn(retractions)) => {
                    report.withdrawn_count += 1;
                    report.retractions.extend(retractions);
                }
                Err(error) if error.code() == Some("unavailable") => {
                    report.unavailable_ids.push(id)
                }
                Err(error) => return Err(error.into()),
            }
        }
        records.sort_by_key(Record::id);
        Ok(Some(RecordPage::new(records, next_cursor)))
    }
}

#[tokio::test]
async fn id_in_an_uncovered_range_is_unavailable_without_a_read() -> anyhow::Result<()> {
    // The server closes each connection, so any read fails the page.
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let client = Client::new(listener.local_addr()?, "token");
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    let id = RecordId::from_record_bytes(b"record");
    let mut source = PageSource {
        client,
        walk: None,
        expected_ids: Some([id].into()),
        is_finished: false,
    };
    let mut page = RecordPage::new(Vec::new(), None);
    page.uncovered_ranges = vec![lumen_core::AddressRange::FULL];
    let mut report = ExportReport::default();
    (source.select_expected_records(Some(page), &mut report)).await?;
    assert_eq!(report.unavailable_ids, [id]);
    Ok(())
}
