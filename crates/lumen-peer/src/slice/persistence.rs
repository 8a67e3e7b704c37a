//! The file `slice.state`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, PeerId, RING_LENGTH};
use lumen_net::{align_deadline, sleep_aligned};
use lumen_store::{StateFiles, StoreError};
use tokio::time::{Instant, sleep, timeout_at};

use super::SliceManager;
use super::migration::read_earlier_version;
use super::persisted_state::{PersistedState, STATE_FILE};
use super::resizing::UPDATE_INTERVAL;
use crate::Environment;

const FORMAT_VERSION: u16 = 5;
/// The timers of `Sizer` are stored this often. In an idle peer, that write also exposes a disk fault.
const MAX_PERSISTENCE_INTERVAL: Duration = Duration::from_mins(5);

impl PersistedState {
    /// A damaged file gives the state of a new peer. A read error may be transient, so it is returned.
    pub async fn load(environment: &Environment, own_id: PeerId) -> Result<Self, StoreError> {
        let file_system = environment.file_system.clone();
        let read_file = move |files: StateFiles| match files.read_value(STATE_FILE, FORMAT_VERSION)
        {
            Err(StoreError::UnsupportedVersion {
                version: version @ 2..=4,
                ..
            }) => {
                // Nothing reads this file of version 4, so a failure only leaves it in place.
                let _ = file_system.remove_file("handoffs.state");
                read_earlier_version(&files, version, own_id)
            }
            result => result,
        };
        let state = match environment.run_state_file_job(read_file).await {
            Ok(state) => state,
            Err(error @ StoreError::Io(_)) => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "the stored slice is unreadable and is computed anew");
                None
            }
        };
        let is_valid =
            |it: &Self| it.sizing.length <= RING_LENGTH && it.sizing.sizer.is_within_limits();
        Ok(state.filter(is_valid).unwrap_or_default())
    }

    /// Blocks until the file is durably removed.
    pub fn remove_file(files: &StateFiles) -> Result<(), StoreError> {
        files.remove_value(STATE_FILE)
    }

    /// Blocks. Whether a release up to 0.2.0 has written the file. Each deletion first replaces it.
    pub fn is_from_earlier_release(files: &StateFiles) -> Result<bool, StoreError> {
        match files.read_value::<Self>(STATE_FILE, FORMAT_VERSION) {
            Err(StoreError::UnsupportedVersion { version, .. }) => Ok(version <= 3),
            Err(error @ StoreError::Io(_)) => Err(error),
            _ => Ok(false),
        }
    }
}

impl SliceManager {
    /// Makes the current sizing durable.
    pub async fn persist_state(&self) -> Result<(), StoreError> {
        let _write_guard = self.persistence_lock.lock().await;
        let persisted = self.lock_state().persisted.clone();
        let write_file =
            move |files: StateFiles| files.write_value(STATE_FILE, FORMAT_VERSION, &persisted);
        self.services
            .environment
            .run_state_file_job(write_file)
            .await
    }

    /// The peers of [`PersistedState::last_holders`] in `range`, in ascending order. Empty unless the store
    /// has held some of `range` under a release without voters, and has not been complete there since.
    pub fn list_last_holders(&self, range: AddressRange) -> Vec<PeerId> {
        let state = self.lock_state();
        let sets = state.persisted.last_holders.iter_range(range);
        let peer_ids = sets.flat_map(|(_, holders)| holders.peer_ids.iter().copied());
        Vec::from_iter(BTreeSet::from_iter(peer_ids))
    }
}

pub(super) async fn run_persistence_loop(slice: Arc<SliceManager>) {
    let mut is_failing = false;
    loop {
        // The first write waits too, so that it does not compete with the catch-up after a start.
        sleep_aligned(UPDATE_INTERVAL).await;
        let request = slice.persistence_request.notified();
        let _ = timeout_at(
            align_deadline(Instant::now() + MAX_PERSISTENCE_INTERVAL),
            request,
        )
        .await;
        let result = (slice.services.disk)
            .run_state_write(STATE_FILE, slice.persist_state())
            .await;
        if let Err(error) = &result {
            if !is_failing {
                tracing::warn!(%error, "the slice state was not stored");
            }
            sleep(4 * UPDATE_INTERVAL).await;
            slice.persistence_request.notify_one();
        }
        is_failing = result.is_err();
    }
}
