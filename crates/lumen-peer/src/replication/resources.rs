//! The limits and claims that all sessions of one peer share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use lumen_core::IdPrefix;
use tokio::sync::{Semaphore, watch};

use super::dictionaries::ServedEncoders;
use super::verification::VerificationQueue;

/// The uncompressed size of the batches that all rounds together verify and append at once.
pub(super) const MAX_INGEST_BYTES: usize = 8 << 20;
/// Jobs run in order of submission, so these two limits bound how many jobs of rounds can be ahead
/// of a write or a read.
const MAX_ENCODE_JOBS: usize = 4;
const MAX_DISCOVERY_JOBS: usize = 4;

/// What the sessions of one peer share.
pub(super) struct SharedResources {
    pub(super) ingest_bytes: Arc<Semaphore>,
    pub(super) encode_jobs: Semaphore,
    pub(super) discovery_jobs: Semaphore,
    pub(super) claims: Claims,
    pub encoders: ServedEncoders,
    pub(super) verification_queue: VerificationQueue,
    pub(super) reserved_bytes: Arc<AtomicU64>,
}

impl Default for SharedResources {
    fn default() -> Self {
        Self {
            ingest_bytes: Arc::new(Semaphore::new(MAX_INGEST_BYTES)),
            encode_jobs: Semaphore::new(MAX_ENCODE_JOBS),
            discovery_jobs: Semaphore::new(MAX_DISCOVERY_JOBS),
            claims: Claims::default(),
            encoders: ServedEncoders::default(),
            verification_queue: Default::default(),
            reserved_bytes: Arc::default(),
        }
    }
}

/// The records that some session has requested, each with that session's number.
#[derive(Default)]
pub(super) struct Claims {
    pub(super) owners: watch::Sender<BTreeMap<IdPrefix, u64>>,
    pub(super) next_owner: AtomicU64,
}

impl Claims {
    /// Releases the claims of records whose ingest has ended.
    pub fn release_ids(&self, ids: &[IdPrefix]) {
        self.owners.send_if_modified(|owners| {
            let claim_count = owners.len();
            for id in ids {
                owners.remove(id);
            }
            owners.len() != claim_count
        });
    }
}
