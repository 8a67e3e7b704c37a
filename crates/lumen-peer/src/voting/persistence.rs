//! The file `voters.state`.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::AddressRange;
use lumen_net::{Network, align_deadline};
use lumen_quorum::{
    Configuration, HistoryMap, Ledger, LedgerV1, Lineage, Voter, VoterHistory, VoterState,
};
use lumen_store::{StateFiles, Store, StoreError};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{RecoveryTimes, Voting, VotingState};
use crate::Environment;
use crate::disk_monitor::DiskMonitor;
use crate::membership::Membership;

const STATE_FILE: &str = "voters";
const FORMAT_VERSION: u16 = 2;
/// How long the changes that concern no vote of this peer wait, so that they share a write.
const DEFERRAL_DURATION: Duration = Duration::from_secs(4);
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(4);

/// `None` if the file is missing or damaged. A read error may be transient, so it is returned.
pub(crate) async fn read_ledger(environment: &Environment) -> Result<Option<Ledger>, StoreError> {
    let read_file = |files: StateFiles| match files.read_value(STATE_FILE, FORMAT_VERSION) {
        // The next change of the ledger replaces the file.
        Err(StoreError::UnsupportedVersion { version: 1, .. }) => Ok(files
            .read_value::<LedgerV1>(STATE_FILE, 1)?
            .map(Ledger::from)),
        result => result,
    };
    match environment.run_state_file_job(read_file).await {
        Err(error @ StoreError::DamagedStateFile { .. }) => {
            tracing::warn!(%error, "this peer votes again once it has caught up");
            Ok(None)
        }
        result => result,
    }
}

/// Blocks. Ends the store ID, and with it all votes.
pub(crate) fn remove_ledger(files: &StateFiles) -> Result<(), StoreError> {
    files.remove_value(STATE_FILE)
}

impl Voting {
    /// Continues `stored_ledger`, unless it describes another peer.
    pub fn load(
        environment: Arc<Environment>,
        network: Arc<Network>,
        membership: Arc<Membership>,
        store: Arc<Store>,
        stored_ledger: Option<Ledger>,
        mut recovery_times: RecoveryTimes,
    ) -> Arc<Self> {
        let own_record = membership.get_own_record();
        let own_id = own_record.peer_id();
        let create_ledger = || {
            let mut ledger = Ledger::new(own_id, environment.with_rng(|rng| rng.random()));
            // The records may be from a release without voters, or from a lineage that was abandoned since.
            if store.get_index().count_range(AddressRange::FULL) > 0 {
                ledger.require_spread(AddressRange::FULL);
            }
            ledger
        };
        let mut ledger = (stored_ledger.filter(|ledger| ledger.peer_id() == own_id))
            .unwrap_or_else(create_ledger);
        // A recovery of 0.3.0 has no time, so it gets the earliest.
        let has_recovery = (ledger.histories().iter()).any(|it| {
            it.1.branches()
                .values()
                .any(|it| !it.replaced_ids.is_empty())
        });
        recovery_times.latest = recovery_times.latest.max(has_recovery.into());
        // A log file that was absent during a recovery may have returned, with records that it abandoned.
        ledger.require_spread_after_recoveries();
        let state = VotingState {
            voter: VoterState::new(ledger, own_record.incarnation),
            damaged_ranges: Default::default(),
            damage_count: 0,
        };
        Arc::new(Self {
            own_id,
            environment,
            network,
            membership,
            store,
            state: Mutex::new(state),
            cached_histories: Mutex::default(),
            changes: Default::default(),
            persistence_request: Default::default(),
            persistence_lock: Arc::default(),
            target_range_changed: Default::default(),
            missing_quorums: Mutex::default(),
            saturated_at: Mutex::default(),
            ranges_without_quorum: Default::default(),
            recovery_times: watch::Sender::new(recovery_times),
        })
    }

    /// Durably makes this peer the sole voter of the whole ring.
    pub async fn found_network(self: &Arc<Self>) -> Result<(), StoreError> {
        let founder = self.read_state(|state| Voter {
            peer_id: self.own_id,
            machine_id: self.membership.get_own_record().machine_id.clone(),
            store_id: state.ledger().store_id(),
            incarnation: state.incarnation(),
        });
        let configuration = Configuration::new(1, vec![founder]);
        let history = VoterHistory::from_installed(Lineage::FOUNDING, configuration);
        self.merge_histories(&HistoryMap::from_iter([(AddressRange::FULL, history)]));
        self.persist_state().await
    }

    /// Makes the current ledger durable. This must precede every deletion of replicas.
    pub async fn persist_state(self: &Arc<Self>) -> Result<(), StoreError> {
        if self.acknowledge_stored_damage() {
            return Ok(());
        }
        let write_guard = self.persistence_lock.clone().lock_owned().await;
        if self.acknowledge_stored_damage() {
            return Ok(());
        }
        // The job holds the lock, because it also runs if the caller is canceled.
        let voting = self.clone();
        let write_file = move |files: StateFiles| {
            let _write_guard = write_guard;
            let (ledger, damage_count) = {
                let state = voting.lock_state();
                (state.voter.ledger().clone(), state.damage_count)
            };
            files.write_value(STATE_FILE, FORMAT_VERSION, &ledger)?;
            voting.lock_state().voter.mark_as_stored(ledger);
            voting.store.acknowledge_damage(damage_count);
            Ok(())
        };
        self.environment.run_state_file_job(write_file).await
    }

    /// Moves the damage that the store's replay has found into the durable ledger. Until then, another
    /// start would report it on the whole ring.
    pub async fn persist_replay_damage(self: &Arc<Self>) -> Result<(), StoreError> {
        if self.lock_state().damage_count == 0 {
            return Ok(());
        }
        self.persist_state().await?;
        let store = self.store.clone();
        (self.environment.executor)
            .run_disk_job(move || store.sync_damage_flag())
            .await
    }

    /// Returns whether the ledger is durable. Until then, the store reports its damage at each start.
    fn acknowledge_stored_damage(&self) -> bool {
        let state = self.lock_state();
        let is_stored = state.voter.is_stored();
        if is_stored && state.damage_count > 0 {
            self.store.acknowledge_damage(state.damage_count);
        }
        is_stored
    }
}

pub(super) async fn run_persistence_loop(voting: Arc<Voting>, disk: Arc<DiskMonitor>) {
    let mut changes = voting.watch_changes();
    // This also waits for the write of any other caller, because that holds the lock.
    let persist_state = || disk.run_state_write(STATE_FILE, voting.persist_state());
    loop {
        if let Err(error) = persist_state().await {
            tracing::warn!(%error, "the voter state was not stored");
            while persist_state().await.is_err() {
                // The store notices that the whole disk has failed only at a commit.
                let store = voting.store.clone();
                let _ = (voting
                    .environment
                    .executor
                    .run_disk_job(move || store.probe_disk()))
                .await;
                sleep(RETRY_DELAY).await;
            }
        }
        let _ = changes.changed().await;
        let deadline = align_deadline(Instant::now() + DEFERRAL_DURATION);
        let _ = timeout_at(deadline, voting.persistence_request.notified()).await;
    }
}
