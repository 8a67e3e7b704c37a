//! When this peer last saw a complete holder of each address, also outside its own slice. A store
//! whose holder set is much older lacks the records saved in between.

use std::collections::BTreeSet;
use std::time::Duration;

use lumen_core::{AddressRange, Timestamp};
use lumen_store::StoreError;
use tokio::time::Instant;

use crate::Environment;
use crate::membership::Neighborhood;
use lumen_core::RingMap;
use lumen_core::ranges::iter_complete_ranges;

const STATE_FILE: &str = "holder-observations";
const FORMAT_VERSION: u16 = 1;
const UPDATE_INTERVAL: Duration = Duration::from_secs(300);
/// With fewer neighbor machines, one wrong clock can determine network time.
const MIN_NEIGHBOR_MACHINE_COUNT: usize = 3;
/// Observations with more ranges are discarded.
pub(super) const MAX_OBSERVED_RANGE_COUNT: usize = 1024;

/// For each address, the latest network time at which a complete holder was online.
pub(super) type ObservationTimes = RingMap<Timestamp>;

pub(super) struct HolderObservations {
    pub times: ObservationTimes,
    next_update_at: Instant,
}

impl HolderObservations {
    pub async fn load(environment: &Environment) -> Self {
        let times = environment
            .run_state_file_job(move |files| files.read_value(STATE_FILE, FORMAT_VERSION))
            .await
            .inspect_err(|error| tracing::warn!(%error, "the holder observations are unreadable"));
        Self {
            times: times.unwrap_or_default().unwrap_or_default(),
            next_update_at: Instant::now() + UPDATE_INTERVAL,
        }
    }

    /// Delays the next update until departed peers have expired from a new neighborhood.
    pub fn postpone_update(&mut self) {
        self.next_update_at = Instant::now() + UPDATE_INTERVAL;
    }

    /// Records the complete ranges of the neighbors if an update is due, and returns whether it did.
    /// In `ranges_without_history`, a complete neighbor is no evidence of a store with the history.
    pub fn update_times(
        &mut self,
        neighborhood: &Neighborhood,
        network_time: Timestamp,
        ranges_without_history: &ObservationTimes,
    ) -> bool {
        if Instant::now() < self.next_update_at {
            return false;
        }
        self.postpone_update();
        let neighbors = (neighborhood.neighbors.iter())
            .filter(|peer| !neighborhood.suspected_ids.contains(&peer.peer_id()));
        let machine_ids = BTreeSet::from_iter(neighbors.clone().map(|peer| &peer.machine_id));
        if machine_ids.len() < MIN_NEIGHBOR_MACHINE_COUNT {
            return false;
        }
        for range in neighbors
            .flat_map(|peer| iter_complete_ranges(peer.slice.chunks()))
            .flat_map(|range| ranges_without_history.iter_gaps(range))
        {
            self.times.insert(range, network_time);
        }
        if self.times.iter_range(AddressRange::FULL).count() > MAX_OBSERVED_RANGE_COUNT {
            self.times = ObservationTimes::default();
        }
        true
    }
}

/// Makes `times` durable.
pub(super) async fn persist_observations(
    environment: &Environment,
    times: ObservationTimes,
) -> Result<(), StoreError> {
    environment
        .run_state_file_job(move |files| files.write_value(STATE_FILE, FORMAT_VERSION, &times))
        .await
}
