//! The results of the steps of a recovery, which outlast their requests.

use std::sync::Arc;

use lumen_core::{AddressRange, PeerId};
use lumen_net::NetError;
use lumen_quorum::HistoryMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Why a range was not recovered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoveryError {
    /// A look-up or a request failed.
    #[error("a request failed: {0}")]
    Network(String),
    /// The holder on this machine is online, but did not take part.
    #[error(
        "the holder on machine {0:?} is online, but does not answer or cannot send its records; \
        repair its disk or stop its peer, then recover again"
    )]
    HolderFailed(Arc<str>),
    /// The peer on this machine is online, but no holder has received its records in these ranges.
    #[error(
        "the peer on machine {0:?} is online, but does not answer or cannot deliver its records to the holders; \
        repair its disk or stop its peer, then recover again"
    )]
    DeliveryFailed(Arc<str>, Vec<AddressRange>),
    /// The holder on the first machine has records that the runner, on the second, takes for future ones.
    #[error(
        "the holder on machine {0:?} has records that are dated in the future for machine {1:?}; \
        correct the clocks or wait for that date, then recover again"
    )]
    FutureRecords(Arc<str>, Arc<str>),
    /// Another recovery or proposal interfered.
    #[error("another recovery of the range is running")]
    Conflict,
    /// The new voters did not store the records.
    #[error("the new voters could not store the records; check their disks, quotas and clocks")]
    SpreadFailed,
    /// The holders may have lost what they have been delivered, so all steps must be repeated.
    #[error("the holders of the range keep changing or losing records")]
    HoldersChanged,
    /// The operator's peer cannot list all online peers.
    #[error("this peer does not reach all parts of the ring; its status shows the cause")]
    RingUnreachable,
}

impl RecoveryError {
    /// Whether this error of a redelivery can have left out records in `range`.
    pub fn affects_range(&self, range: AddressRange) -> bool {
        match self {
            Self::DeliveryFailed(_, ranges) => ranges.iter().any(|it| it.overlaps(range)),
            _ => true,
        }
    }

    /// Whether a repetition of all steps may succeed.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Network(_) | Self::HoldersChanged)
    }
}

impl From<NetError> for RecoveryError {
    fn from(error: NetError) -> Self {
        Self::Network(error.to_string())
    }
}

/// The proposals of a recovery. A retry among the same holders repeats them, because each new lineage
/// stays in every holder's ledger.
#[derive(Clone)]
pub(super) struct RecoveryPlan {
    /// The holders with their incarnations.
    pub(super) holders: Vec<(PeerId, u64)>,
    /// Those that have answered the probe.
    pub(super) participant_ids: Vec<PeerId>,
    pub(super) proposals: HistoryMap,
    /// When a collect first lacked single records.
    pub(super) withheld_at: Option<Instant>,
}

/// The response to `VotingRequest::Recover`; `None` while the step is running.
pub(super) type RecoveryStepResponse = Option<Result<(), RecoveryError>>;
