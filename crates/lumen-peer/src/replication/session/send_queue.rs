//! What a session has yet to send, and in which order.

use std::collections::{BTreeSet, VecDeque};

use lumen_core::IdPrefix;
use lumen_store::Store;
use lumen_sync::{IndexEntry, RoundStep};

use super::offer_window::OfferWindow;
use crate::replication::SyncError;
use crate::replication::frame::{
    Offer, OfferSelection, Purpose, SessionRequest, SessionSummary, SyncFrame,
};

pub(super) const MAX_OFFER_ID_COUNT: usize = 2048;
pub(super) const MAX_UNANSWERED_OFFERS: usize = 8;
/// Batch sizes double from here, so that a slow link shows progress early.
const FIRST_BATCH_BYTES: usize = 128 << 10;
const FULL_BATCH_BYTES: usize = 512 << 10;
/// The record bytes that may follow a reconciliation message while the reply is outstanding. The
/// next message queues behind at most this much, which a home uplink sends in one round trip.
const RECORD_BYTES_PER_STEP: usize = 512 << 10;
/// A conforming remote side never causes this many unsent frames.
const MAX_CONTROL_FRAMES: usize = 4 * MAX_UNANSWERED_OFFERS;

pub(in crate::replication) fn create_offer(entries: &[IndexEntry]) -> Offer {
    let describe = |entry: &IndexEntry| (entry.id, Store::get_size_bound(entry) as u32);
    entries.iter().map(describe).collect()
}

#[derive(Default)]
pub(super) struct SendQueue {
    uses_offers: bool,
    /// `None` if the receiver requests each record from every source, or itself replaces a slow one.
    offer_window: Option<OfferWindow>,
    /// Frames that overtake batches.
    control_frames: VecDeque<SyncFrame>,
    unoffered_entries: VecDeque<IndexEntry>,
    unanswered_offers: VecDeque<Vec<IndexEntry>>,
    unsent_entries: VecDeque<IndexEntry>,
    /// The offered records that the remote side declined.
    declined_entries: Vec<IndexEntry>,
    /// The records that this side has selected and not yet received.
    requested_count: usize,
    batched_bytes: usize,
    batched_bytes_since_step: usize,
    is_discovery_finished: bool,
    has_ended_records: bool,
    has_summary: bool,
}

impl SendQueue {
    pub fn new(request: &SessionRequest, is_discovery_finished: bool) -> Self {
        Self {
            uses_offers: request.uses_offers(),
            offer_window: (!matches!(request.purpose, Purpose::CatchUp | Purpose::Handoff))
                .then(OfferWindow::default),
            is_discovery_finished,
            ..Self::default()
        }
    }

    pub fn add_step(&mut self, step: RoundStep, is_last: bool) {
        self.control_frames.extend(
            step.message
                .map(|message| SyncFrame::Reconciliation(message.into())),
        );
        if self.uses_offers {
            self.unoffered_entries.extend(step.records_to_send);
        } else {
            self.unsent_entries.extend(step.records_to_send);
        }
        self.is_discovery_finished = is_last;
        self.batched_bytes_since_step = 0;
    }

    /// Queues the answer to `offer`.
    pub fn add_selection(&mut self, offer: &Offer, selection: OfferSelection) {
        self.requested_count +=
            selection.requested.select_items(offer).count() + selection.withdrawn.len();
        self.control_frames
            .push_back(SyncFrame::Selection(selection));
    }

    /// Fails if the remote side sends more records than were selected from its offers.
    pub fn count_received_records(&mut self, record_count: usize) -> Result<(), SyncError> {
        self.requested_count =
            (self.requested_count.checked_sub(record_count)).ok_or_else(|| {
                SyncError::from_violation("a batch has records that were not requested")
            })?;
        Ok(())
    }

    pub fn uses_offers(&self) -> bool {
        self.uses_offers
    }

    pub fn add_progress(&mut self) {
        if self.control_frames.is_empty() && !self.has_summary {
            self.control_frames.push_back(SyncFrame::Progress);
        }
    }

    pub fn add_summary(&mut self, summary: SessionSummary) {
        self.control_frames.push_back(SyncFrame::Summary(summary));
        self.has_summary = true;
    }

    /// Queues the records that the remote side selected from the oldest unanswered offer, and those of
    /// its records that have `refuting_ids`.
    pub fn handle_selection(
        &mut self,
        selection: &OfferSelection,
        refuting_ids: &BTreeSet<IdPrefix>,
    ) -> Result<(), SyncError> {
        let offer = (self.unanswered_offers.pop_front())
            .ok_or_else(|| SyncError::from_violation("a selection matches no offer"))?;
        let mut requested = Vec::from_iter(selection.requested.select_items(&offer));
        requested.extend(
            offer
                .iter()
                .filter(|entry| refuting_ids.contains(&entry.id)),
        );
        if let Some(window) = &mut self.offer_window {
            window.handle_answer(requested.iter().map(Store::get_size_bound).sum());
        }
        self.unsent_entries.extend(requested);
        (self.declined_entries).extend(selection.declined.select_items(&offer));
        Ok(())
    }

    pub fn take_declined_entries(&mut self) -> Vec<IndexEntry> {
        std::mem::take(&mut self.declined_entries)
    }

    /// Fails if the remote side keeps sending without reading the replies.
    pub fn check_length(&self) -> Result<(), SyncError> {
        if self.control_frames.len() > MAX_CONTROL_FRAMES {
            return Err(SyncError::from_violation(
                "the peer does not read its replies",
            ));
        }
        Ok(())
    }

    /// The next frame other than a batch. `is_encoding` tells whether a taken batch is still unsent.
    pub fn take_frame(
        &mut self,
        entries: &mut Entries<'_>,
        is_encoding: bool,
    ) -> Option<SyncFrame> {
        if let Some(frame) = self
            .control_frames
            .pop_front()
            .or_else(|| self.take_offer(entries, is_encoding))
        {
            return Some(frame);
        }
        let has_records =
            is_encoding || !self.unanswered_offers.is_empty() || !self.unsent_entries.is_empty();
        if has_records || !self.is_discovery_finished || self.has_ended_records {
            return None;
        }
        self.has_ended_records = true;
        Some(SyncFrame::EndOfRecords)
    }

    fn take_offer(&mut self, entries: &mut Entries<'_>, is_encoding: bool) -> Option<SyncFrame> {
        if self.unanswered_offers.len() == MAX_UNANSWERED_OFFERS
            || self.unsent_entries.len() > MAX_OFFER_ID_COUNT
        {
            return None;
        }
        let target_bytes = match &self.offer_window {
            None => usize::MAX,
            Some(_) if is_encoding || !self.unsent_entries.is_empty() => 0,
            Some(window) => window.get_offer_bytes(),
        };
        let (mut offer, mut offered_bytes) = (Vec::new(), 0);
        while offer.len() < MAX_OFFER_ID_COUNT
            && offered_bytes < target_bytes
            && let Some(entry) = (self.unoffered_entries.pop_front()).or_else(|| entries.next())
        {
            offered_bytes += Store::get_size_bound(&entry);
            offer.push(entry);
        }
        if offer.is_empty() {
            return None;
        }
        if let Some(window) = &mut self.offer_window {
            window.add_offer(offered_bytes);
        }
        let frame = SyncFrame::Offer(create_offer(&offer));
        self.unanswered_offers.push_back(offer);
        Some(frame)
    }

    /// The entries of the next batch, and the number that remain after it.
    pub fn take_batch(&mut self) -> Option<(Vec<IndexEntry>, u32)> {
        let may_send =
            self.is_discovery_finished || self.batched_bytes_since_step < RECORD_BYTES_PER_STEP;
        if !may_send || self.unsent_entries.is_empty() {
            return None;
        }
        let target_bytes = self
            .batched_bytes
            .clamp(FIRST_BATCH_BYTES, FULL_BATCH_BYTES);
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < target_bytes
            && let Some(entry) = self.unsent_entries.pop_front()
        {
            batch_bytes += Store::get_size_bound(&entry);
            batch.push(entry);
        }
        self.batched_bytes += batch_bytes;
        self.batched_bytes_since_step += batch_bytes;
        Some((batch, self.unsent_entries.len() as u32))
    }

    /// Whether every frame of the session has been taken.
    pub fn is_finished(&self) -> bool {
        self.has_ended_records && self.has_summary && self.control_frames.is_empty()
    }
}

/// Records to offer.
pub(in crate::replication) type Entries<'a> = dyn Iterator<Item = IndexEntry> + Send + 'a;
