//! The content of the file `slice.state`.

use lumen_core::{AddressRange, PeerId, RingMap, Timestamp};
use serde::{Deserialize, Serialize};

use crate::placement::{Sizer, round_outward};

pub(super) const STATE_FILE: &str = "slice";

/// What placement keeps across a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Sizing {
    /// The slice length before rounding.
    pub length: u64,
    /// The length through the last address of the slice at which the store has been complete.
    pub stored_length: u64,
    pub bytes_per_address: f64,
    pub sizer: Sizer,
}

/// The peers that held a range when a release without voters last recorded them, or shortly before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastHolders {
    pub recorded_at: Timestamp,
    /// In ascending order, and never empty.
    pub peer_ids: Vec<PeerId>,
}

/// What survives a restart. Chunk states do not: every chunk starts as `syncing`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PersistedState {
    pub(super) sizing: Sizing,
    /// Whether this peer has founded the network, and has never had a neighbor.
    pub is_lone_founder: bool,
    /// From versions 2 to 4, for the ranges in which the store has not been complete since.
    pub last_holders: RingMap<LastHolders>,
}

impl PersistedState {
    /// The addresses of the stored slice.
    pub fn get_range(&self, own_id: PeerId) -> AddressRange {
        round_outward(own_id.position(), self.sizing.length)
    }
}
