//! The file `slice.state`.

use std::sync::Arc;
use std::time::Duration;

use lumen_completeness::{Claim, Completeness, Event, Gap, Holder, HolderSet, LogExtent};
use lumen_core::{AddressRange, ChunkState, PeerId, RING_LENGTH, RingMap, Slice, Timestamp};
use lumen_store::{StateFiles, StoreError};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::SliceManager;
use crate::Environment;
use crate::placement::{Sizer, round_outward};
use crate::services::Services;

const STATE_FILE: &str = "slice";
const FORMAT_VERSION: u16 = 4;

/// What placement keeps across a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sizing {
    /// The slice length before rounding.
    pub length: u64,
    pub bytes_per_address: f64,
    pub sizer: Sizer,
}

impl Sizing {
    /// What a restarted peer advertises until it knows its neighborhood. With an empty slice it
    /// would count as no holder, although it is online and may have a record's only replicas.
    pub fn to_initial_slice(&self, own_id: PeerId) -> Slice {
        Slice::with_state(
            round_outward(own_id.position(), self.length),
            ChunkState::Syncing,
        )
    }
}

/// What survives a restart. Chunk states do not: every chunk starts as `syncing`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PersistedState {
    pub sizing: Sizing,
    pub claims: RingMap<Claim>,
    pub log_extents: Vec<(PeerId, LogExtent)>,
}

impl PersistedState {
    /// A damaged file gives the state of a new peer, which claims nothing. A read error may be
    /// transient, so it is returned.
    pub async fn load(environment: &Environment) -> Result<Self, StoreError> {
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

    /// Blocks. Whether a release up to 0.2.0 has written the file. Each deletion first replaces it.
    pub fn is_from_earlier_release(files: &StateFiles) -> Result<bool, StoreError> {
        match files.read_value::<Self>(STATE_FILE, FORMAT_VERSION) {
            Err(StoreError::UnsupportedVersion { version, .. }) => Ok(version <= 3),
            Err(error @ StoreError::Io(_)) => Err(error),
            _ => Ok(false),
        }
    }

    pub async fn store(self, environment: &Environment) -> Result<(), StoreError> {
        let write_file =
            move |files: StateFiles| files.write_value(STATE_FILE, FORMAT_VERSION, &self);
        environment.run_state_file_job(write_file).await
    }

    /// Whether this is the state of a founder before its first neighbor.
    pub fn is_sole_recorded_holder(&self, own_id: PeerId) -> bool {
        let claims = self.claims.iter_range(AddressRange::FULL);
        let mut holders = claims
            .flat_map(|(_, claim)| &claim.last_holders.holders)
            .peekable();
        holders.peek().is_some() && holders.all(|holder| holder.peer_id == own_id)
    }
}

impl SliceManager {
    /// What a round reports of the own log.
    pub fn get_log_extent(&self) -> Option<LogExtent> {
        let end = self.store.get_log_end();
        (self.lock_state().completeness).get_log_extent(self.get_monotonic_time(), end)
    }

    /// The time of the clock that dates the stored claims.
    pub fn get_claim_time(&self) -> Option<Timestamp> {
        (self.lock_state().completeness).get_claim_time(self.get_monotonic_time())
    }
}

/// Tells `completeness` where this process has opened the log, and `stored_extents`.
pub(super) fn restore_log_extents(
    services: &Services,
    completeness: &mut Completeness,
    stored_extents: Vec<(PeerId, LogExtent)>,
) {
    let start = services.store.get_initial_log_end();
    let extent = LogExtent {
        process_id: services.environment.with_rng(|rng| rng.random()),
        start,
        end: start,
        time: Timestamp::MIN,
    };
    let own_id = services.identity.peer_key.peer_id();
    completeness.handle_event(Duration::ZERO, Event::LogExtentRead(own_id, extent));
    completeness.handle_event(Duration::ZERO, Event::LogExtentsInherited(stored_extents));
}

fn read_file(files: StateFiles) -> Result<Option<PersistedState>, StoreError> {
    match files.read_value(STATE_FILE, FORMAT_VERSION) {
        Err(StoreError::UnsupportedVersion { version: 2, .. }) => {
            Ok(files.read_value(STATE_FILE, 2)?.map(migrate_version_2))
        }
        Err(StoreError::UnsupportedVersion { version: 3, .. }) => {
            Ok(files.read_value(STATE_FILE, 3)?.map(migrate_version_3))
        }
        result => result,
    }
}

/// The network time and the holders, in versions 2 and 3.
type HolderSetV2 = (Timestamp, Vec<Holder>);
/// The first 4 fields of [`Claim`].
type ClaimV3 = (Timestamp, Arc<[Gap]>, HolderSetV2, Arc<[PeerId]>);

fn create_claim((recorded_at, holders): HolderSetV2, gaps: Arc<[Gap]>) -> Claim {
    Claim::from_holder_set(HolderSet::new(recorded_at, holders).into(), gaps)
}

/// Version 2 has a holder set in place of each claim, and then timers that no longer exist.
fn migrate_version_2(
    (sizing, holder_sets, _): (Sizing, RingMap<HolderSetV2>, RingMap<u32>),
) -> PersistedState {
    let claims = (holder_sets.iter_range(AddressRange::FULL))
        .map(|(range, set)| (range, create_claim(set.clone(), Arc::default())));
    PersistedState {
        sizing,
        claims: claims.collect(),
        log_extents: Vec::new(),
    }
}

fn migrate_version_3((sizing, claims): (Sizing, RingMap<ClaimV3>)) -> PersistedState {
    let claims = claims.iter_range(AddressRange::FULL).map(|(range, claim)| {
        let (stored_through, gaps, holder_set, departed_ids) = claim.clone();
        let claim = Claim {
            stored_through,
            departed_ids,
            ..create_claim(holder_set, gaps)
        };
        (range, claim)
    });
    PersistedState {
        sizing,
        claims: claims.collect(),
        log_extents: Vec::new(),
    }
}
