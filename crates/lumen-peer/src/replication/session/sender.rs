//! Writes a session's frames, while the next batch is read and compressed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::OptionFuture;
use lumen_net::{BatchEncoder, FrameSender};
use lumen_sync::IndexEntry;

use super::send_queue::Entries;
use super::{Session, Withheld};
use crate::replication::SyncError;
use crate::replication::dictionaries::CodecLease;
use crate::replication::frame::{CompressedBatch, SyncFrame};

pub(super) async fn send_frames(
    session: &Arc<Session>,
    sender: &mut FrameSender,
    entries: &mut Entries<'_>,
) -> Result<(), SyncError> {
    let replication = &session.replication;
    // The task that prepares a batch acquires the encoder, or holds it meanwhile.
    let (mut encoder, mut preparation) = (None, None);
    let mut prepared = None::<CompressedBatch>;
    loop {
        let frame = {
            let mut queue = session.send_queue.lock();
            if queue.is_finished() {
                return Ok(());
            }
            if preparation.is_none()
                && let Some((entries, remaining_count)) = queue.take_batch()
            {
                let task = prepare_batch(session.clone(), encoder.take(), entries, remaining_count);
                preparation = Some(replication.services.executor().spawn_task(task));
            }
            (prepared.take().map(SyncFrame::Batch))
                .or_else(|| queue.take_frame(entries, preparation.is_some()))
        };
        let Some(frame) = frame else {
            tokio::select! {
                biased;
                () = session.send_queue_changed.notified() => {}
                Some(result) = OptionFuture::from(preparation.as_mut()) => {
                    let (returned_encoder, batch) = result?;
                    (encoder, preparation) = (Some(returned_encoder), None);
                    prepared = Some(batch).filter(|batch| batch.record_count > 0);
                }
            }
            continue;
        };
        sender.send_message(&frame).await?;
        match &frame {
            SyncFrame::Offer(offer) => {
                session.allow_verification(offer);
                session.count_discovery_bytes(size_of_val(&offer[..]))
            }
            SyncFrame::EndOfRecords => {
                session.records_ended.notify_one();
                if let Some(encoder) = encoder.take() {
                    encoder.pass_to_successor();
                }
            }
            SyncFrame::Batch(batch) => count_batch(session, batch),
            _ => {}
        }
    }
}

impl Session {
    /// Reads and encodes the only batch of a response.
    pub async fn encode_batch(
        self: &Arc<Self>,
        entries: Vec<IndexEntry>,
    ) -> Result<CompressedBatch, SyncError> {
        let (_, batch) = prepare_batch(self.clone(), None, entries, 0).await?;
        count_batch(self, &batch);
        Ok(batch)
    }
}

async fn prepare_batch(
    session: Arc<Session>,
    encoder: Option<CodecLease<BatchEncoder>>,
    entries: Vec<IndexEntry>,
    remaining_count: u32,
) -> Result<(CodecLease<BatchEncoder>, CompressedBatch), SyncError> {
    let mut encoder = match encoder {
        Some(encoder) => encoder,
        None => CodecLease::acquire(&session.encoder).await,
    };
    let replication = &session.replication;
    let _permit = replication.resources.encode_jobs.acquire().await;
    let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
    let read = replication
        .services
        .run_store_job(move |store| store.read_available_records(ids));
    let records = match read.await {
        Err(_) if session.unconfirmed.is_some() => Vec::new(),
        result => result?,
    };
    let record_count = records.len();
    if record_count != entries.len() {
        replication.slice.apply_store_damage();
        let read_ids = BTreeSet::from_iter(records.iter().map(|record| record.id().prefix()));
        let unread = Vec::from_iter(entries.into_iter().filter(|it| !read_ids.contains(&it.id)));
        // The retraction is not in the snapshot, so a withdrawal during the round costs a vote too.
        if !session.add_unconfirmed_records(unread.iter().map(|entry| entry.id))
            && !(unread.iter()).all(|entry| replication.services.store.may_be_withdrawn(&entry.id))
        {
            return Err(SyncError::RecordMissing);
        }
        if session.round.is_some() {
            session.withhold_records(unread, Withheld::All).await?;
        }
    }
    let encode = move || {
        let batch = CompressedBatch {
            record_count: record_count as u32,
            record_bytes: records.iter().map(|it| it.bytes().len() as u32).sum(),
            remaining_count,
            encoded_records: encoder.codec.encode_batch(&records),
        };
        (encoder, batch)
    };
    Ok(replication
        .services
        .executor()
        .run_compute_job(encode)
        .await)
}

fn count_batch(session: &Session, batch: &CompressedBatch) {
    session.monitor.add_sent_batch(batch.record_count);
    session.monitor.extend_deadline(batch.record_bytes as usize);
    let mut status = session.replication.status.lock();
    status.records_sent += u64::from(batch.record_count);
    status.transfer_bytes += batch.encoded_records.len() as u64;
}
