//! Writes a session's frames, while the next batches are read and compressed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use lumen_core::PublicKey;
use lumen_net::{AuthorEncoder, FrameSender, encode_contents};
use lumen_sync::IndexEntry;

use super::{Entries, Session, Withheld};
use crate::replication::SyncError;
use crate::replication::frame::{Batch, Frame};

/// The batches that one session prepares ahead of the stream.
const MAX_PREPARED_BATCHES: usize = 2;

pub(super) async fn send_frames(
    session: &Arc<Session>,
    sender: &mut FrameSender,
    entries: &mut Entries<'_>,
) -> Result<(), SyncError> {
    let replication = &session.replication;
    let mut batches = FuturesOrdered::new();
    let mut author_encoder = AuthorEncoder::default();
    loop {
        let frame = {
            let mut queue = session.send_queue.lock();
            if queue.is_finished() {
                return Ok(());
            }
            while batches.len() < MAX_PREPARED_BATCHES
                && let Some((batch_entries, remaining_count)) = queue.take_batch()
            {
                batches.push_back(replication.executor().spawn_task(prepare_batch(
                    session.clone(),
                    batch_entries,
                    remaining_count,
                )));
            }
            queue.take_frame(entries, !batches.is_empty())
        };
        let frame = match frame {
            Some(frame) => frame,
            None => tokio::select! {
                biased;
                () = session.send_queue_changed.notified() => continue,
                Some(prepared) = batches.next() => {
                    let (authors, batch) = prepared?;
                    if batch.record_count == 0 {
                        continue;
                    }
                    Frame::Batch(prepend_authors(&mut author_encoder, &authors, batch))
                }
            },
        };
        sender.send_message(&frame).await?;
        match &frame {
            Frame::Offer(offer) => {
                session.allow_verification(offer);
                session.count_discovery_bytes(size_of_val(&offer[..]))
            }
            Frame::EndOfRecords => session.records_ended.notify_one(),
            Frame::Batch(batch) => count_batch(session, batch),
            _ => {}
        }
    }
}

impl Session {
    /// Reads and encodes the only batch of a response.
    pub async fn encode_batch(
        self: &Arc<Self>,
        entries: Vec<IndexEntry>,
    ) -> Result<Batch, SyncError> {
        let (authors, batch) = prepare_batch(self.clone(), entries, 0).await?;
        let batch = prepend_authors(&mut AuthorEncoder::default(), &authors, batch);
        count_batch(self, &batch);
        Ok(batch)
    }
}

fn prepend_authors(encoder: &mut AuthorEncoder, authors: &[PublicKey], mut batch: Batch) -> Batch {
    let mut encoded_records = encoder.encode_authors(authors);
    encoded_records.extend_from_slice(&batch.encoded_records);
    batch.encoded_records = encoded_records.into();
    batch
}

/// Returns the authors, and a batch whose `encoded_records` lack their column.
async fn prepare_batch(
    session: Arc<Session>,
    entries: Vec<IndexEntry>,
    remaining_count: u32,
) -> Result<(Vec<PublicKey>, Batch), SyncError> {
    let replication = &session.replication;
    let _permit = replication.resources.encode_jobs.acquire().await;
    let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
    let read = replication.run_store_job(move |store| store.read_available_records(ids));
    let records = match read.await {
        Err(_) if session.unconfirmed.is_some() => Vec::new(),
        result => result?,
    };
    let record_count = records.len();
    if record_count != entries.len() {
        replication.slice.apply_store_damage();
        let read_ids = BTreeSet::from_iter(records.iter().map(|record| record.id().prefix()));
        let unread = Vec::from_iter(entries.into_iter().filter(|it| !read_ids.contains(&it.id)));
        if !session.add_unconfirmed_records(unread.iter().map(|entry| entry.id)) {
            return Err(SyncError::RecordMissing);
        }
        session.withhold_records(unread, Withheld::All).await?;
    }
    let encode = move || {
        let batch = Batch {
            record_count: record_count as u32,
            record_bytes: records.iter().map(|it| it.bytes().len() as u32).sum(),
            remaining_count,
            encoded_records: encode_contents(&records).into(),
        };
        (
            records.iter().map(|record| record.author()).collect(),
            batch,
        )
    };
    Ok(replication.executor().run_compute_job(encode).await)
}

fn count_batch(session: &Session, batch: &Batch) {
    session.monitor.add_sent_batch(batch.record_count);
    session.monitor.extend_deadline(batch.record_bytes as usize);
    let mut status = session.replication.status.lock();
    status.records_sent += u64::from(batch.record_count);
    status.transfer_bytes += batch.encoded_records.len() as u64;
}
