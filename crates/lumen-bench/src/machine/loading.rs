//! Gives the network its archive and a past, before the load starts.
//!
//! The network forms with empty stores and with clocks that are a week slow. If peers are to return
//! later, most of it is then replaced. All peers are killed at one time, get the records of their
//! slices, and restart at one time with their real clocks. The machines agree on these times only
//! through `--start-time`.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lumen::workload::WEEK;
use lumen_core::{AddressRange, Timestamp};
use lumen_sim::checker::Observation;
use rand::RngExt;
use tokio::sync::{Barrier, OnceCell};

use super::Machine;
use super::disk_faults::StateFileCopy;
use super::observed_peer::ObservedPeer;
use crate::archive::Archive;
use crate::archive::stores::{ExpectedRecords, fill_stores};
use crate::plan::{Plan, get_true_time, sleep_until};
use crate::summary::RecordTable;

const CONTACTS_FILE: &str = "contacts.state";
const SLICE_FILE: &str = "slice.state";
const VOTERS_FILE: &str = "voters.state";
/// The replacements use many tickets, so unlike the first joins they take no longer in a large network.
const MAX_REPLACEMENT_TIME: Duration = Duration::from_secs(240);
/// The time in which a peer that replaces another must get a slice.
const INVITATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The nice value of the threads that scan the archive while the network forms.
const SCAN_PRIORITY: i32 = 19;

#[derive(clap::Args)]
#[command(next_help_heading = "Archive, equal on all machines")]
pub struct ArchiveArguments {
    /// Before the load, store an archive of this many records on the peers. Start the machines
    /// --join-seconds, --loading-seconds and twice --settling-seconds before --start-time, and with
    /// --returns another --join-seconds (at most 240) and --settling-seconds earlier
    #[arg(long = "archive-records", value_name = "COUNT")]
    pub archive_record_count: Option<u64>,
    /// The time for which all peers are stopped while their stores are filled
    #[arg(long, default_value_t = 240)]
    loading_seconds: u64,
    /// The time that the network gets after its joins, and after its restart
    #[arg(long, default_value_t = 60)]
    settling_seconds: u64,
    /// The records of the archive that a week-old disk lacks
    #[arg(
        long = "missed-records",
        value_name = "COUNT",
        default_value_t = 10_000
    )]
    pub missed_record_count: usize,
}

pub(super) struct Loader {
    pub archive: Arc<Archive>,
    expected_records: OnceCell<Arc<ExpectedRecords>>,
    /// The directory and slice of each stopped peer.
    slices: RefCell<Vec<(PathBuf, AddressRange)>>,
    barrier: Barrier,
}

impl Loader {
    pub fn new(record_count: u64, plan: &Plan, peer_count: u16) -> Self {
        Self {
            archive: Arc::new(Archive::new(record_count, plan.seed, plan.get_load_start())),
            expected_records: OnceCell::new(),
            slices: RefCell::default(),
            barrier: Barrier::new(peer_count.into()),
        }
    }

    /// The first call generates the whole archive, in the CPU time that the peers leave.
    pub async fn get_expected_records(&self, plan: &Plan) -> anyhow::Result<Arc<ExpectedRecords>> {
        let (archive, plan) = (self.archive.clone(), plan.clone());
        let scan_archive = move || {
            let started_at = Instant::now();
            let pool = rayon::ThreadPoolBuilder::new().start_handler(|_| {
                let thread_id = Some(rustix::thread::gettid());
                let _ = rustix::process::setpriority_process(thread_id, SCAN_PRIORITY);
            });
            let expected = pool.build()?.install(|| ExpectedRecords {
                catalog: archive.build_catalog(),
                planned_ids: (RecordTable::generate(&plan).sorted_ids.iter())
                    .map(|id| id.prefix())
                    .collect(),
            });
            eprintln!("scanned the archive in {:.0?}", started_at.elapsed());
            anyhow::Ok(Arc::new(expected))
        };
        let scan = async || tokio::task::spawn_blocking(scan_archive).await?;
        self.expected_records.get_or_try_init(scan).await.cloned()
    }

    /// Runs `peer` from its first start until it is stopped, loaded and due to restart. Returns the
    /// state files that are then a week old.
    pub async fn load_peer(
        &self,
        machine: &Machine,
        peer: &mut ObservedPeer<'_>,
    ) -> anyhow::Result<Vec<StateFileCopy>> {
        let arguments = &machine.arguments;
        let (plan, schedule) = (&arguments.plan, &arguments.schedule);
        let settling_time = Duration::from_secs(arguments.archive.settling_seconds);
        let restart_time = plan.get_load_start().saturating_sub(settling_time);
        let stop_time =
            restart_time.saturating_sub(Duration::from_secs(arguments.archive.loading_seconds));
        peer.set_clock_lag(WEEK);
        peer.start_process().await?;
        let mut contacts = None;
        if schedule.has_returns() {
            let duration =
                Duration::from_secs_f64(arguments.join_seconds).min(MAX_REPLACEMENT_TIME);
            let replacement_start = stop_time.saturating_sub(settling_time + duration);
            peer.observe_until(replacement_start).await?;
            if schedule.is_survivor(plan, arguments.peer_count, peer.get_network_index()) {
                contacts = Some(StateFileCopy::read_from(peer.directory(), CONTACTS_FILE)?);
            } else {
                let mut rng =
                    machine.create_rng(&format!("replacement {}", peer.get_network_index()));
                let delay = duration.mul_f64(rng.random());
                replace_peer(peer, replacement_start.saturating_add(delay), stop_time).await?;
            }
        }
        peer.observe_until(stop_time).await?;
        let slice = (peer.directory().to_owned(), peer.get_slice_range());
        peer.kill_process()?;
        self.slices.borrow_mut().push(slice);
        if self.barrier.wait().await.is_leader() {
            self.fill_stores(plan, restart_time).await?;
        }
        self.barrier.wait().await;
        peer.set_clock_lag(Duration::ZERO);
        peer.change_address()?;
        // A peer that has not joined yet has no slice.
        let read_file = |name| StateFileCopy::read_from(peer.directory(), name).ok();
        let files = [
            contacts.or_else(|| read_file(CONTACTS_FILE)),
            read_file(SLICE_FILE),
            read_file(VOTERS_FILE),
        ];
        sleep_until(restart_time).await;
        Ok(files.into_iter().flatten().collect())
    }

    async fn fill_stores(&self, plan: &Plan, deadline: Timestamp) -> anyhow::Result<()> {
        let expected = self.get_expected_records(plan).await?;
        let (archive, slices, started_at) =
            (self.archive.clone(), self.slices.take(), Instant::now());
        let fill = move || fill_stores(&archive, &expected.catalog, &slices);
        let copy_count = tokio::task::spawn_blocking(fill).await??;
        eprintln!(
            "stored {copy_count} records in {:.0?}, with {} s of --loading-seconds left",
            started_at.elapsed(),
            (deadline.0 - get_true_time().0) / 1_000_000
        );
        Ok(())
    }
}

/// At `time`, lets `peer` leave and starts a new peer at another address in its slot. If that has
/// not joined in time, and before `deadline`, another one gets a new invitation.
async fn replace_peer(
    peer: &mut ObservedPeer<'_>,
    time: Timestamp,
    deadline: Timestamp,
) -> anyhow::Result<()> {
    peer.observe_until(time).await?;
    if let Err(error) = peer.retire_process().await {
        record_failure(peer, &format!("{error:#}"))?;
    }
    loop {
        peer.destroy_disk()?;
        peer.move_host()?;
        peer.start_process().await?;
        let join_deadline = get_true_time().saturating_add(INVITATION_TIMEOUT);
        peer.observe_until(join_deadline.min(deadline)).await?;
        if join_deadline >= deadline || !peer.get_slice_range().is_empty() {
            return Ok(());
        }
        record_failure(peer, &format!("no slice after {INVITATION_TIMEOUT:?}"))?;
    }
}

/// Records a violation and kills `peer`. The set-up goes on, because the whole run depends on it.
fn record_failure(peer: &mut ObservedPeer<'_>, cause: &str) -> anyhow::Result<()> {
    let message = format!("peer {}: {cause}", peer.get_network_index());
    peer.record_observation(|_| Observation::PeerFailed { message })?;
    peer.kill_process()
}
