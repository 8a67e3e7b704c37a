//! The file `handoffs.state`: the running handoffs that a restart must not forget.

use std::time::Duration;

use lumen_completeness::{Announcement, Event};
use lumen_core::ranges::subtract_ranges;
use lumen_core::{AddressRange, PeerId};
use lumen_store::{StateFiles, StoreError};
use serde::{Deserialize, Serialize};

use super::{SliceManager, SliceState, Withdrawal};
use crate::Environment;

const STATE_FILE: &str = "handoffs";
const FORMAT_VERSION: u16 = 1;

/// It can include handoffs that have ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StoredHandoffs {
    /// The announcements of other peers, with their senders.
    announcements: Vec<(PeerId, Announcement)>,
    /// The ranges with [`Withdrawal::includes_own_records`].
    withdrawn_ranges: Vec<AddressRange>,
}

impl StoredHandoffs {
    /// A damaged file counts as empty, because checks also pass the announcements on.
    pub async fn load(environment: &Environment) -> Result<Self, StoreError> {
        let read_file = |files: StateFiles| files.read_value(STATE_FILE, FORMAT_VERSION);
        match environment.run_state_file_job(read_file).await {
            Ok(stored) => Ok(stored.unwrap_or_default()),
            Err(error @ StoreError::Io(_)) => Err(error),
            Err(error) => {
                tracing::warn!(%error, "the stored handoffs are unreadable");
                Ok(Self::default())
            }
        }
    }

    pub fn restore_state(&self, state: &mut SliceState) {
        let event = Event::AnnouncementsInherited(self.announcements.clone());
        state.completeness.handle_event(Duration::ZERO, event);
        let withdrawal = Withdrawal {
            includes_own_records: true,
            was_reconciled: false,
        };
        for range in &self.withdrawn_ranges {
            state.undelivered_ranges.insert(*range, withdrawal);
        }
    }

    /// Whether `current` has the same handoffs, and no further address. Progress causes no write.
    fn covers_handoffs(&self, current: &Self) -> bool {
        let stored_ranges = self.withdrawn_ranges.iter().copied();
        let is_stored = |(sender_id, announcement): &(PeerId, Announcement)| {
            self.announcements.iter().any(|(stored_id, stored)| {
                stored_id == sender_id
                    && stored.range.contains_range(announcement.range)
                    && (announcement.was_reconciled || !stored.was_reconciled)
            })
        };
        self.announcements.len() == current.announcements.len()
            && current.announcements.iter().all(is_stored)
            && self.withdrawn_ranges.is_empty() == current.withdrawn_ranges.is_empty()
            && subtract_ranges(current.withdrawn_ranges.clone(), stored_ranges).is_empty()
    }
}

impl SliceManager {
    /// Makes the announcements and the withdrawn ranges durable.
    pub async fn persist_handoffs(&self) -> Result<(), StoreError> {
        let mut stored = self.stored_handoffs.lock().await;
        let has_own_records = self.store.get_statistics().own_record_count > 0;
        let withdrawn_ranges = (self.lock_state().undelivered_ranges)
            .iter_range(AddressRange::FULL)
            .filter_map(|(range, it)| (has_own_records && it.includes_own_records).then_some(range))
            .collect();
        let current = StoredHandoffs {
            announcements: self.list_announcements(AddressRange::FULL),
            withdrawn_ranges,
        };
        if !stored.covers_handoffs(&current) {
            let value = current.clone();
            let write_file =
                move |files: StateFiles| files.write_value(STATE_FILE, FORMAT_VERSION, &value);
            // After a failed or canceled write, the file can have either value.
            *stored = StoredHandoffs::default();
            self.environment.run_state_file_job(write_file).await?;
            *stored = current;
        }
        Ok(())
    }
}
