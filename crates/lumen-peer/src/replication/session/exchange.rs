//! Runs the concurrent parts of a session until it ends.

use std::sync::Arc;

use futures::future::try_join3;
use lumen_net::Stream;
use lumen_sync::Round;
use tokio::sync::mpsc;

use super::send_queue::{Entries, MAX_UNANSWERED_OFFERS};
use super::{OwnResult, Session, SessionEnd, Withheld, offers, receiver, sender};
use crate::replication::SyncError;
use crate::replication::frame::{Offer, SessionSummary};

impl Session {
    /// Exchanges frames until both sides have sent their records and their summaries. `entries` are
    /// offered in addition to what reconciliation finds. `start_summary` runs once the received
    /// records are durable, and provides the fields that only a responder sets.
    pub async fn exchange_frames(
        self: &Arc<Self>,
        stream: &mut Stream,
        entries: &mut Entries<'_>,
        start_summary: impl FnOnce() -> SessionSummary,
    ) -> Result<SessionEnd, SyncError> {
        let (offer_sender, offer_receiver) = mpsc::channel(MAX_UNANSWERED_OFFERS);
        let exchange = try_join3(
            self.create_summary(offer_receiver, start_summary),
            receiver::receive_frames(self, &mut stream.receiver, offer_sender),
            sender::send_frames(self, &mut stream.sender, entries),
        );
        let (own, (remote_summary, round_trips), ()) = tokio::select! {
            biased;
            result = exchange => result?,
            never = self.report_progress() => match never {},
        };
        Ok(SessionEnd {
            own,
            remote_summary,
            round_trips,
        })
    }

    /// Queues the summary once the remote side's records have ended and all of them are durable.
    async fn create_summary(
        &self,
        offers: mpsc::Receiver<Offer>,
        start_summary: impl FnOnce() -> SessionSummary,
    ) -> Result<OwnResult, SyncError> {
        let decline_cause = tokio::select! {
            biased;
            decline_cause = offers::answer_offers(self, offers) => decline_cause,
            () = self.wait_for_one_sided_end() => None,
        };
        self.check_ingest()?;
        if self.send_queue.lock().uses_offers() || self.unconfirmed.is_some() {
            self.records_ended.notified().await;
        }
        let declined_entries = self.send_queue.lock().take_declined_entries();
        let declined_ids = Vec::from_iter(declined_entries.iter().map(|entry| entry.id));
        if self.round.is_some() && !declined_ids.is_empty() {
            (self.withhold_records(declined_entries, Withheld::All)).await?;
        }
        let summary = SessionSummary {
            digest: (self.with_round(Round::compute_final_digest).await.ok())
                .filter(|_| !matches!(decline_cause, Some(SyncError::RecordDeferred))),
            unconfirmed_ranges: (self.unconfirmed.as_ref())
                .map_or_else(Vec::new, |it| it.lock().list_ranges()),
            ..start_summary()
        };
        self.update_send_queue(|queue| queue.add_summary(summary.clone()));
        Ok(OwnResult {
            summary,
            decline_cause,
            declined_ids,
        })
    }
}
