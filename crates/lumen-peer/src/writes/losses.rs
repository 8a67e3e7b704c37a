//! Counts the pending writes that damage has destroyed.
//!
//! The store knows their IDs, unless the damage also hit its snapshot or `pending.ids` while the peer
//! was stopped. A state file therefore keeps the number of writes, and the next start compares it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{IdPrefix, Problem};
use lumen_store::{StateFiles, Store, StoreError, StoreStatistics};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::ingest::Ingest;
use crate::services::{Services, deref_to_services};

const STATE_FILE: &str = "writes";
const FORMAT_VERSION: u16 = 1;
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);
/// Stands for a loss of unknown size. It exceeds the pending rows of any import.
const UNKNOWN_LOSS_COUNT: u64 = 1 << 32;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct WriteCounts {
    /// The own records, missing ones included. Only damage lowers it.
    write_count: u64,
    /// Those of them without a receipt.
    unsaved_count: u64,
    /// The counts include every own record up to this position. The file has it after the [`LossState`].
    #[serde(skip)]
    log_position: (u32, u64),
}

impl WriteCounts {
    fn from_store(store: &Store) -> Self {
        let (log_position, store) = (store.get_last_write_position(), store.get_statistics());
        let missing_count = store.missing_saved_record_count + store.missing_pending_record_count;
        Self {
            write_count: store.own_record_count + missing_count,
            unsaved_count: store.pending_write_count + store.missing_pending_record_count,
            log_position,
        }
    }

    /// Blocks. How many of the unsaved writes may have vanished from a `store` that has just been opened.
    fn count_vanished_writes(self, store: &Store) -> u64 {
        let (current, statistics) = (Self::from_store(store), store.get_statistics());
        // `write_count` also falls if a saved record vanishes with its receipt.
        let deficit = self.unsaved_count.saturating_sub(current.unsaved_count);
        let write_count = match store.get_committed_write_count() {
            Some(committed_count) => self.write_count.max(committed_count),
            // Later writes can hide the decrease of `write_count`. Any missing record may be one.
            None if statistics.damaged_record_count > 0 => {
                let missing_count = current
                    .write_count
                    .saturating_sub(statistics.own_record_count);
                self.write_count + store.count_writes_after(self.log_position) + missing_count
            }
            None => self.write_count,
        };
        // `deficit` includes the writes that were saved after these counts were stored.
        deficit.min(write_count.saturating_sub(current.write_count))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct LossState {
    counts: WriteCounts,
    /// All lost writes whose IDs are unknown.
    unidentified_count: u64,
    /// The values of `unidentified_count` and of the store's loss count at the latest dismissal.
    dismissed_counts: (u64, u64),
    /// The store's count of unidentified returns when it was last applied.
    return_count: u64,
    /// The vanished own records that may be in unreadable gaps, and are not reported as lost.
    unreported_count: u64,
}

impl LossState {
    fn read_file(files: StateFiles) -> Result<Option<Self>, StoreError> {
        match files.read_value::<(Self, _)>(STATE_FILE, FORMAT_VERSION) {
            // The log position is optional.
            Err(_) => files.read_value(STATE_FILE, FORMAT_VERSION),
            result => Ok(result?.map(|(mut state, log_position)| {
                state.counts.log_position = log_position;
                state
            })),
        }
    }

    /// Dismisses the unidentified writes that have become readable. A returned record may be any of
    /// the vanished ones, so the unreported ones count first. Returns whether any has returned.
    fn apply_returns(&mut self, return_count: u64) -> bool {
        let new_count = return_count.saturating_sub(self.return_count);
        self.return_count = return_count;
        let dismissed_count = new_count.saturating_sub(self.unreported_count);
        self.unreported_count = self.unreported_count.saturating_sub(new_count);
        self.dismissed_counts.0 =
            (self.dismissed_counts.0 + dismissed_count).min(self.unidentified_count);
        new_count > 0
    }
}

pub(crate) struct WriteLosses {
    services: Arc<Services>,
    state: Mutex<LossState>,
    /// Locked while the state file is written.
    stored_state: Arc<tokio::sync::Mutex<LossState>>,
    /// The unsaved writes of canceled requests, until the update loop persists their IDs, and the ingest
    /// path that may still be appending them.
    abandoned_writes: Mutex<Option<(BTreeSet<IdPrefix>, Arc<Ingest>)>>,
}

deref_to_services!(WriteLosses);

impl WriteLosses {
    /// Call it before the peer accepts a write.
    pub async fn start(services: Arc<Services>) -> Result<Arc<Self>, StoreError> {
        let stored_state = match services
            .environment
            .run_state_file_job(LossState::read_file)
            .await
        {
            Err(error @ StoreError::DamagedStateFile { .. }) => {
                tracing::warn!(%error, "the number of earlier writes is unknown");
                None
            }
            result => result?,
        };
        let has_counts = stored_state.is_some();
        let stored_state: LossState = stored_state.unwrap_or_default();
        let (mut state, statistics) = (stored_state, services.store.get_statistics());
        state.apply_returns(services.store.get_unidentified_return_count());
        let counts = WriteCounts::from_store(&services.store);
        let count_vanished_writes =
            move |store: &Store| stored_state.counts.count_vanished_writes(store);
        let lost_count = match stored_state.counts.unsaved_count {
            0 => 0,
            _ => services.run_store_job(count_vanished_writes).await,
        };
        state.unidentified_count += lost_count;
        state.unreported_count +=
            (state.counts.write_count).saturating_sub(counts.write_count + lost_count);
        if !has_counts && statistics.damaged_record_count > 0 {
            // No write is known to be lost, so none is reported. The total still changes, because
            // the damage may have hit the rows of a pending import.
            state.unidentified_count += UNKNOWN_LOSS_COUNT;
            state.dismissed_counts.0 += UNKNOWN_LOSS_COUNT;
        }
        if !has_counts && statistics.pending_write_count > 0 {
            let persist_ids = |store: &Store| {
                let entries = store.list_pending_writes(None, usize::MAX);
                store.persist_pending_ids(&Vec::from_iter(entries.iter().map(|entry| entry.id)));
            };
            services.run_store_job(persist_ids).await;
        }
        // The state file may be absent, damaged or older than the pending writes.
        if state != stored_state || counts.unsaved_count > 0 {
            state.counts = counts;
        }
        // The store's count restarts if its snapshot is lost.
        state.dismissed_counts.1 = state
            .dismissed_counts
            .1
            .min(services.store.get_write_loss_count());
        let losses = Arc::new(Self {
            services,
            state: state.into(),
            stored_state: Arc::new(stored_state.into()),
            abandoned_writes: Mutex::default(),
        });
        losses.try_persist_state().await;
        (losses.executor()).spawn_detached(run_update_loop(losses.clone()));
        Ok(losses)
    }

    /// Call it before a write is reported as pending. A failure is only logged, because the write
    /// itself is durable, and is retried.
    pub async fn record_pending_writes(&self) {
        self.update_counts();
        self.try_persist_state().await;
    }

    /// Makes a loss detectable for those of `ids` that are in the outbox.
    pub async fn persist_outbox_ids(&self, ingest: &Ingest, ids: Vec<IdPrefix>) {
        let persist_ids = move |store: &Store| store.persist_pending_ids(&ids);
        ingest.disk.run_write(self, persist_ids).await;
        self.record_pending_writes().await;
    }

    /// Takes the writes of a canceled request, which the status and listings still report as pending.
    pub fn add_abandoned_writes(&self, ingest: &Arc<Ingest>, ids: impl Iterator<Item = IdPrefix>) {
        let mut writes = self.abandoned_writes.lock();
        let (abandoned_ids, _) = writes.get_or_insert_with(|| (BTreeSet::new(), ingest.clone()));
        abandoned_ids.extend(ids);
    }

    async fn try_persist_state(&self) {
        if let Err(error) = self.persist_state().await {
            tracing::warn!(%error, "the number of pending writes was not stored");
        }
    }

    /// Changes with every loss.
    pub fn get_total_count(&self) -> u64 {
        self.store.get_write_loss_count() + self.state.lock().unidentified_count
    }

    /// The lost writes that have neither returned nor been dismissed.
    pub fn get_reported_count(&self, store: &StoreStatistics) -> u64 {
        let dismissed_count = self.state.lock().dismissed_counts.1;
        let identified_count = self.store.get_write_loss_count() - dismissed_count;
        identified_count.min(store.missing_pending_record_count) + self.get_unidentified_count()
    }

    /// The part of [`Self::get_reported_count`] whose IDs are unknown.
    pub fn get_unidentified_count(&self) -> u64 {
        let mut state = *self.state.lock();
        state.apply_returns(self.store.get_unidentified_return_count());
        state.unidentified_count - state.dismissed_counts.0
    }

    pub async fn dismiss_losses(&self) -> Result<(), StoreError> {
        {
            let mut state = self.state.lock();
            state.unreported_count += state.unidentified_count - state.dismissed_counts.0;
            state.dismissed_counts = (state.unidentified_count, self.store.get_write_loss_count());
        }
        self.persist_state().await
    }

    /// Returns whether any unidentified record has become readable since the last call.
    fn apply_returns(&self) -> bool {
        // Read first, because a gap ends after its records have returned.
        let has_gaps = self.store.get_statistics().unreadable_bytes > 0;
        let mut state = self.state.lock();
        let has_returns = state.apply_returns(self.store.get_unidentified_return_count());
        if !has_gaps {
            state.unreported_count = 0;
        }
        has_returns
    }

    fn update_counts(&self) {
        let mut state = self.state.lock();
        state.counts = WriteCounts::from_store(&self.store);
    }

    async fn persist_state(&self) -> Result<(), StoreError> {
        let mut stored_state = self.stored_state.clone().lock_owned().await;
        let state = *self.state.lock();
        if *stored_state == state {
            return Ok(());
        }
        // The job owns the lock, because it outlives a canceled request.
        let write_file = move |files: StateFiles| {
            files.write_value(
                STATE_FILE,
                FORMAT_VERSION,
                &(state, state.counts.log_position),
            )?;
            *stored_state = state;
            Ok(())
        };
        self.environment.run_state_file_job(write_file).await
    }
}

/// Follows the saves of pending writes, so that later damage to them is not taken for a loss.
async fn run_update_loop(losses: Arc<WriteLosses>) {
    loop {
        let abandoned_writes = losses.abandoned_writes.lock().take();
        if let Some((ids, ingest)) = abandoned_writes {
            // An append outlives its request.
            ingest.disk.wait_for_earlier_writes().await;
            losses
                .persist_outbox_ids(&ingest, Vec::from_iter(ids))
                .await;
        }
        if losses.apply_returns() || losses.state.lock().counts.unsaved_count > 0 {
            losses.update_counts();
        }
        if let Err(error) = losses.persist_state().await {
            tracing::debug!(%error, "the number of pending writes was not stored");
        }
        sleep(UPDATE_INTERVAL).await;
    }
}

pub(crate) fn describe_lost_writes(lost_write_count: u64) -> Option<Problem> {
    (lost_write_count > 0).then(|| {
        let message = format!(
            "Damage on disk destroyed writes before they were saved (lost writes: {lost_write_count}). \
            Check the disk, and restart the peer if a missing log file has returned. \
            Otherwise repeat the unfinished imports and the other writes that were pending. \
            Then run `lumen status --dismiss-lost-writes`."
        );
        Problem::new("lost_writes", message)
    })
}
