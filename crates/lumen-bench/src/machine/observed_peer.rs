//! A peer process whose starts, stops, slices, disk content and resource use enter the history.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lumen::api::RecoveryParameters;
use lumen::cluster::{ClusterSpec, PeerProcess, PeerSpec, poll_until};
use lumen_core::{AddressRange, ChunkState, IdPrefix, PeerId, Slice, Timestamp};
use lumen_peer::PeerStatus;
use lumen_sim::checker::Observation;
use lumen_store::OsFileSystem;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, timeout};

use super::return_profile::ReturnProfiler;
use super::{Machine, TICKET_FILE};
use crate::archive::stores::{delete_random_records, inspect_store};
use crate::history::{Entry, SyncUsage, Usage};
use crate::network::{Host, HostKind};
use crate::plan::{format_machine_name, get_true_time, sleep_until};
use crate::process_usage::{read_anonymous_mib, read_cpu_seconds};

const STATUS_TIMEOUT: Duration = Duration::from_secs(120);
const TICKET_TIMEOUT: Duration = Duration::from_secs(5);
/// Slices are recorded from this long before the load.
const SLICE_RECORDING_LEAD_TIME: Duration = Duration::from_secs(5);
const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// During catch-up, the sampling interval is a tenth of the elapsed time, and at least this.
const MIN_SAMPLING_INTERVAL: Duration = Duration::from_millis(50);
const USAGE_INTERVAL: Duration = Duration::from_secs(5);
/// After the load, a changed disk is inspected after the first interval, and any disk after the second.
const MIN_INSPECTION_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INSPECTION_INTERVAL: Duration = Duration::from_secs(240);
/// An inspection fails if the peer removes a file meanwhile.
const MAX_INSPECTION_ATTEMPT_COUNT: usize = 5;
/// One peer in this many has each limit. It is prime, so that every kind of host has some.
const LIMIT_PERIOD: usize = 11;
const LEAVE_TIMEOUT: Duration = Duration::from_secs(120);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct ObservedPeer<'a> {
    machine: &'a Machine,
    slot_index: u16,
    spec: PeerSpec,
    /// `None` without an emulated network.
    host: Option<Host>,
    /// The identity on the disk. A file in the history directory keeps it across a power loss.
    peer_id: Option<PeerId>,
    process: Option<PeerProcess>,
    samples: Samples,
    /// The records of the archive that the peer lacked at its latest return.
    missed_ids: Arc<HashSet<IdPrefix>>,
    /// Set from a return until the peer is complete.
    return_profiler: Option<ReturnProfiler>,
}

/// The latest observations since the peer came online.
#[derive(Default)]
struct Samples {
    catch_up_started_at: Option<Timestamp>,
    /// The latest sample, and the latest one in the history.
    slice_range: Option<AddressRange>,
    slice: Option<Slice>,
    /// The time of the inspection and the counts of stored and received records before it.
    inspection: Option<(Instant, [u64; 2])>,
    /// The time, CPU seconds and bytes sent.
    usage: Option<(Instant, f64, u64)>,
    sync_usage: SyncUsage,
}

impl<'a> ObservedPeer<'a> {
    pub fn new(machine: &'a Machine, slot_index: u16) -> anyhow::Result<Self> {
        let arguments = &machine.arguments;
        let cluster_spec = ClusterSpec {
            first_port: arguments
                .listen
                .map(|address| address.port())
                .filter(|port| *port != 0),
            ..ClusterSpec::new(&arguments.binary, &arguments.data_directory)
        };
        let mut spec = PeerSpec {
            machine_id: format_machine_name(arguments.machine_index),
            new_network_replication: Some(arguments.replication),
            ..cluster_spec.build_peer_spec(slot_index.into())
        };
        if let Some(address) = arguments.listen {
            spec.listen_address.set_ip(address.ip());
        }
        let host = create_host(machine, slot_index.into(), &mut spec)?;
        let stored_id = std::fs::read_to_string(get_peer_id_path(machine, slot_index));
        let peer_id = stored_id.ok().and_then(|text| text.parse().ok());
        let mut peer = Self {
            host,
            machine,
            slot_index,
            spec,
            peer_id,
            process: None,
            samples: Samples::default(),
            missed_ids: Arc::default(),
            return_profiler: None,
        };
        peer.set_clock_lag(Duration::ZERO);
        Ok(peer)
    }

    /// The index of the slot among those of all machines.
    pub fn get_network_index(&self) -> usize {
        get_network_index(self.machine, self.slot_index.into())
    }

    /// From its next start on, the peer's clock is `lag` behind that of its machine.
    pub fn set_clock_lag(&mut self, lag: Duration) {
        let offset_ms = self.machine.clock_offset_ms - lag.as_millis() as i64;
        self.set_option("--clock-offset-ms", &offset_ms.to_string());
    }

    fn set_option(&mut self, name: &str, value: &str) {
        let arguments = &mut self.spec.extra_arguments;
        arguments.retain(|argument| !argument.starts_with(name));
        arguments.push(format!("{name}={value}"));
    }

    /// The slice at the latest sample.
    pub fn get_slice_range(&self) -> AddressRange {
        self.samples.slice_range.unwrap_or(AddressRange::EMPTY)
    }

    /// Gives the slot another address, also if it is public.
    pub fn move_host(&self) -> anyhow::Result<()> {
        self.host.as_ref().map_or(Ok(()), Host::change_address)
    }

    /// Moves a peer behind NAT to another network. A public peer keeps its address.
    pub fn change_address(&self) -> anyhow::Result<()> {
        (self
            .host
            .as_ref()
            .filter(|host| host.kind != HostKind::Public))
        .map_or(Ok(()), Host::change_address)
    }

    pub fn directory(&self) -> &Path {
        &self.spec.data_directory
    }

    /// Starts the process. Without a ticket, it founds the network.
    pub async fn start_process(&mut self) -> anyhow::Result<()> {
        self.spec.ticket = self.choose_ticket().await;
        let started_at = get_true_time();
        let (arguments, limit_index) = (
            &self.machine.arguments,
            self.get_network_index() % LIMIT_PERIOD,
        );
        let rate_limit = arguments.rate_limit.as_ref().filter(|_| limit_index == 3);
        let disk_quota = (arguments.disk_quota.as_ref())
            .filter(|_| limit_index == 7 && started_at > arguments.plan.get_load_start());
        if let Some(rate) = rate_limit {
            self.set_option("--upload-limit", rate);
            self.set_option("--download-limit", rate);
        }
        if let Some(size) = disk_quota {
            self.set_option("--disk-quota", size);
        }
        self.process = Some(PeerProcess::start(self.spec.clone()).await?);
        if self.spec.ticket.is_none() {
            let ticket = self.get_process()?.client().create_ticket().await?;
            // Readers of the file must not see a part of the ticket.
            let path = self.machine.arguments.history_directory.join(TICKET_FILE);
            std::fs::write(path.with_extension("tmp"), &ticket)?;
            std::fs::rename(path.with_extension("tmp"), path)?;
            println!("{ticket}");
            self.machine.ticket.set(ticket)?;
        }
        self.record_online(started_at).await?;
        let is_impaired = true;
        if rate_limit.is_some() {
            self.record_observation(|peer_id| Observation::LinkImpaired {
                peer_id,
                is_impaired,
            })?;
        }
        if disk_quota.is_some() {
            self.record_observation(|peer_id| Observation::DiskImpaired {
                peer_id,
                is_impaired,
            })?;
            self.record_observation(|peer_id| Observation::SpaceLimited { peer_id })?;
        }
        Ok(())
    }

    /// Requests `leave` while clients keep using the peer. Returns whether it has left and stopped.
    pub async fn leave_network(&mut self) -> anyhow::Result<bool> {
        self.inspect_disk().await?;
        let (client, started_at) = (self.get_process()?.client().clone(), get_true_time());
        let mut request = pin!(timeout(
            LEAVE_TIMEOUT + STATUS_TIMEOUT,
            client.leave_network(LEAVE_TIMEOUT)
        ));
        let response = tokio::select! {
            response = &mut request => response,
            // Sampling fails once the peer exits.
            _ = self.observe_until(Timestamp::MAX) => request.await,
        };
        let has_left = response
            .context("leave ignored its timeout")?
            .context("leave failed")?
            .has_left;
        self.machine.record_entry(Entry::Leave {
            peer_id: self.peer_id.context("the peer has never started")?,
            started_at,
            has_left,
        })?;
        if has_left {
            self.kill_process()?;
            self.inspect_disk().await?;
        }
        Ok(has_left)
    }

    /// Requests `recover --force`. If every range has a quorum, that changes and records nothing.
    pub async fn recover_ring(&mut self) -> anyhow::Result<()> {
        // A peer that churn has just started cannot reach the voters yet.
        poll_until("the peer to join the ring", STATUS_TIMEOUT, || async {
            let status = self.get_status().await?;
            Ok((!status.slice.is_empty() && status.state != ChunkState::Syncing).then_some(()))
        })
        .await?;
        let (client, started_at) = (self.get_process()?.client().clone(), get_true_time());
        let parameters = RecoveryParameters {
            dry_run: Some(false),
            force: Some(true),
        };
        let response = tokio::select! {
            response = timeout(RECOVERY_TIMEOUT, client.recover_ring(&parameters)) => response,
            Err(error) = self.observe_until(Timestamp::MAX) => return Err(error),
        };
        let (seconds, slot_index) = (get_true_time().0 / 1_000_000, self.slot_index);
        eprintln!("{seconds}: peer {slot_index}: recover from {started_at:?}: {response:?}");
        // A failure is a violation. As an error, it would end this machine and spoil the run.
        let error = match response {
            Ok(Ok(report)) if report.ranges_without_quorum.is_empty() => return Ok(()),
            Ok(Ok(report)) => report.failures.first().map(|it| format!("{it:?}")),
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some(format!("it has not finished after {RECOVERY_TIMEOUT:?}")),
        };
        self.record_observation(|peer_id| Observation::Recovered {
            peer_id,
            started_at,
            error,
        })
    }

    /// Ends the peer once no range needs its vote, without recording a `leave`. After a mere shutdown,
    /// a burst of departures can take a range's quorum with it.
    pub async fn retire_process(&mut self) -> anyhow::Result<()> {
        let client = self.get_process()?.client().clone();
        self.record_offline()?;
        let has_left = client.leave_network(LEAVE_TIMEOUT).await?.has_left;
        anyhow::ensure!(
            has_left,
            "a peer with an empty store has not left after {LEAVE_TIMEOUT:?}"
        );
        if let Some(mut process) = self.process.take() {
            process.wait_for_exit(LEAVE_TIMEOUT).await?;
        }
        Ok(())
    }

    /// The network forms from one ticket. Its contacts can be gone later, so a peer that replaces
    /// another or starts under load is invited by one of its machine.
    async fn choose_ticket(&self) -> Option<String> {
        let ticket = self.spec.ticket.as_ref().or(self.machine.ticket.get())?;
        if self.peer_id.is_none()
            && (self.samples.slice_range.is_some()
                || get_true_time() > self.machine.arguments.plan.get_load_start())
            && let Ok(Some(invitation)) = timeout(TICKET_TIMEOUT, self.request_invitation()).await
        {
            return Some(invitation);
        }
        Some(ticket.clone())
    }

    async fn request_invitation(&self) -> Option<String> {
        let online_peers = self.machine.online_peers.borrow().clone();
        for (_, client) in online_peers.values().rev() {
            if client
                .get_status()
                .await
                .is_ok_and(|status| !status.slice.is_empty())
            {
                return client.create_ticket().await.ok();
            }
        }
        None
    }

    pub fn kill_process(&mut self) -> anyhow::Result<()> {
        self.return_profiler = None;
        self.record_offline()?;
        if let Some(mut process) = self.process.take() {
            process.kill();
        }
        Ok(())
    }

    pub async fn terminate_process(&mut self) -> anyhow::Result<()> {
        self.record_offline()?;
        if let Some(mut process) = self.process.take() {
            process.terminate().await?;
        }
        Ok(())
    }

    /// Deletes `--missed-records` of the archive from the stopped peer's slice.
    pub async fn delete_missed_records(&mut self, seed: u64) -> anyhow::Result<()> {
        let arguments = &self.machine.arguments;
        let loader = self
            .machine
            .loader
            .as_ref()
            .context("the run has no archive")?;
        let expected = loader.get_expected_records(&arguments.plan).await?;
        let (directory, range) = (self.directory().to_owned(), self.get_slice_range());
        let record_count = arguments.archive.missed_record_count;
        let deletion = tokio::task::spawn_blocking(move || {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            delete_random_records(&directory, &expected, range, record_count, &mut rng)
        });
        self.missed_ids = Arc::new(deletion.await??);
        Ok(())
    }

    pub fn record_return(&mut self) -> anyhow::Result<()> {
        self.return_profiler = Some(ReturnProfiler::start(&self.spec, self.host.as_ref())?);
        self.machine.record_entry(Entry::Returning {
            peer_id: self.peer_id.context("the peer has never started")?,
            slot_index: self.slot_index,
            deleted_record_count: self.missed_ids.len(),
        })
    }

    pub fn suspend_process(&mut self) -> anyhow::Result<()> {
        self.record_offline()?;
        self.get_process()?.suspend()
    }

    pub async fn resume_process(&mut self) -> anyhow::Result<()> {
        self.get_process()?.resume()?;
        self.record_online(get_true_time()).await?;
        // The first status can precede the detection of the suspension, so it times nothing.
        self.samples.catch_up_started_at = None;
        Ok(())
    }

    /// Removes the stopped peer's directory, so that the next start creates another peer.
    pub fn destroy_disk(&mut self) -> anyhow::Result<()> {
        self.record_observation(|peer_id| Observation::DiskLost { peer_id })?;
        self.peer_id = None;
        std::fs::remove_file(get_peer_id_path(self.machine, self.slot_index))?;
        Ok(std::fs::remove_dir_all(self.directory())?)
    }

    /// Records an observation about this peer, unless it has never started.
    pub fn record_observation(
        &self,
        create: impl FnOnce(PeerId) -> Observation,
    ) -> anyhow::Result<()> {
        self.peer_id.map_or(Ok(()), |peer_id| {
            self.machine.record_observation(create(peer_id))
        })
    }

    /// Samples the running peer until `deadline`.
    pub async fn observe_until(&mut self, deadline: Timestamp) -> anyhow::Result<()> {
        loop {
            self.sample_status().await?;
            let now = get_true_time();
            if now >= deadline {
                return Ok(());
            }
            let interval = self
                .samples
                .catch_up_started_at
                .map_or(SAMPLING_INTERVAL, |start| {
                    (now.saturating_duration_since(start) / 10)
                        .clamp(MIN_SAMPLING_INTERVAL, SAMPLING_INTERVAL)
                });
            sleep_until(deadline.min(now.saturating_add(interval))).await;
        }
    }

    /// Records what the disk holds, without asking the peer.
    pub async fn inspect_disk(&self) -> anyhow::Result<()> {
        let Some(peer_id) = self.peer_id else {
            return Ok(());
        };
        let expected = match &self.machine.loader {
            Some(loader) => Some(
                loader
                    .get_expected_records(&self.machine.arguments.plan)
                    .await?,
            ),
            None => None,
        };
        let (directory, range) = (self.directory().to_owned(), self.get_slice_range());
        let missed_ids = self.missed_ids.clone();
        let mut inspector = self.machine.inspector.clone().lock_owned().await;
        let started_at = get_true_time();
        let mut inspect = move || match &expected {
            Some(expected) => inspect_store(&directory, expected, range, &missed_ids),
            None => {
                let file_system = OsFileSystem::open_without_lock(&directory)?;
                Ok((inspector.inspect_directory(&*file_system)?, Vec::new()))
            }
        };
        let inspection = tokio::task::spawn_blocking(move || {
            (1..MAX_INSPECTION_ATTEMPT_COUNT)
                .find_map(|_| inspect().ok())
                .map_or_else(inspect, Ok)
        });
        let (inventory, differing_ranges) = inspection.await?.context("cannot inspect the disk")?;
        if self.machine.loader.is_some() && self.process.is_some() {
            self.machine.record_entry(Entry::ArchiveInspected {
                peer_id,
                started_at,
                differing_ranges,
            })?;
        }
        self.machine.record_entry(Entry::Inspected {
            peer_id,
            started_at,
            inventory,
        })
    }

    fn get_process(&self) -> anyhow::Result<&PeerProcess> {
        self.process.as_ref().context("the peer is not running")
    }

    async fn get_status(&self) -> anyhow::Result<PeerStatus> {
        let client = self.get_process()?.client();
        let request = async { anyhow::Ok(timeout(STATUS_TIMEOUT, client.get_status()).await??) };
        request.await.with_context(|| {
            format!(
                "no status; the log ends with:\n{}",
                self.spec.read_log_tail()
            )
        })
    }

    async fn record_online(&mut self, started_at: Timestamp) -> anyhow::Result<()> {
        let status = self.get_status().await?;
        if self.peer_id != Some(status.peer_id) {
            anyhow::ensure!(self.peer_id.is_none(), "the peer lost its identity");
            let path = get_peer_id_path(self.machine, self.slot_index);
            std::fs::write(path, status.peer_id.to_string())?;
            self.peer_id = Some(status.peer_id);
        }
        self.samples = Samples {
            catch_up_started_at: Some(started_at),
            ..Samples::default()
        };
        self.record_slice(&status)?;
        let machine = self.spec.machine_id.clone();
        self.record_observation(|peer_id| Observation::PeerOnline { peer_id, machine })?;
        let peer = (status.peer_id, self.get_process()?.client().clone());
        self.machine
            .online_peers
            .borrow_mut()
            .insert(self.slot_index, peer);
        Ok(())
    }

    fn record_offline(&self) -> anyhow::Result<()> {
        self.machine
            .online_peers
            .borrow_mut()
            .remove(&self.slot_index);
        self.record_observation(|peer_id| Observation::PeerOffline { peer_id })
    }

    async fn sample_status(&mut self) -> anyhow::Result<()> {
        let status = self.get_status().await?;
        let (plan, now) = (&self.machine.arguments.plan, get_true_time());
        self.record_slice(&status)?;
        self.sample_usage(&status)?;
        // The repair of a damaged record leaves the record count unchanged.
        let counts = [status.record_count, status.sync.records_received];
        let mut is_inspection_due = now >= plan.get_load_end()
            && self
                .samples
                .inspection
                .is_none_or(|(time, previous_counts)| {
                    time.elapsed() >= MAX_INSPECTION_INTERVAL
                        || (time.elapsed() >= MIN_INSPECTION_INTERVAL && previous_counts != counts)
                });
        if status.state == ChunkState::Complete
            && let Some(started_at) = self.samples.catch_up_started_at.take()
        {
            self.machine.record_entry(Entry::CaughtUp {
                peer_id: status.peer_id,
                started_at,
                fetched_record_count: status.sync.records_received,
            })?;
            if let Some(profiler) = self.return_profiler.take() {
                let profile = profiler.finish(self.get_process()?, self.host.as_ref());
                (self.machine).record_entry(Entry::ReturnProfiled(profile.await?))?;
            }
            is_inspection_due |= started_at > plan.get_load_start();
        }
        if is_inspection_due {
            self.inspect_disk().await?;
            // The peer can release a range during a slow inspection and be killed right after it.
            let status = self.get_status().await?;
            self.record_slice(&status)?;
            self.samples.inspection =
                (now >= plan.get_load_end()).then(|| (Instant::now(), counts));
        }
        Ok(())
    }

    /// Skips the many changes while the network forms, which concern no record.
    fn record_slice(&mut self, status: &PeerStatus) -> anyhow::Result<()> {
        self.samples.slice_range = Some(status.slice);
        let slice = Slice::from_chunks(status.chunks.clone());
        let recording_start = self
            .machine
            .arguments
            .plan
            .get_load_start()
            .saturating_sub(SLICE_RECORDING_LEAD_TIME);
        if get_true_time() < recording_start || self.samples.slice.as_ref() == Some(&slice) {
            return Ok(());
        }
        self.samples.slice = Some(slice.clone());
        self.record_observation(|peer_id| Observation::SliceChanged { peer_id, slice })
    }

    fn sample_usage(&mut self, status: &PeerStatus) -> anyhow::Result<()> {
        if self
            .samples
            .usage
            .is_some_and(|(time, ..)| time.elapsed() < USAGE_INTERVAL)
        {
            return Ok(());
        }
        let pid = self.get_process()?.pid().context("the peer has exited")?;
        let (cpu_seconds, anonymous_mib) =
            (read_cpu_seconds(pid)?, read_anonymous_mib(pid)? as f32);
        let bytes_sent = self.host.as_ref().map_or(status.bytes_sent, |host| {
            host.with_link(|link| link.uplink.offered_bytes)
        });
        let sync_usage = SyncUsage::from_status(status);
        let previous_usage = std::mem::replace(&mut self.samples.sync_usage, sync_usage);
        let increase = sync_usage.combine_counters(previous_usage, u64::saturating_sub);
        (self.machine.sync_usage).update(|sum| sum.combine_counters(increase, u64::saturating_add));
        let sample = (Instant::now(), cpu_seconds, bytes_sent);
        if let Some((time, previous_cpu_seconds, previous_bytes_sent)) =
            self.samples.usage.replace(sample)
        {
            let peer_seconds = time.elapsed().as_secs_f32();
            let add_sample = |mut usage: Usage| {
                usage.add_usage(Usage {
                    peer_seconds,
                    cpu_seconds: (cpu_seconds - previous_cpu_seconds) as f32,
                    bytes_sent: bytes_sent.saturating_sub(previous_bytes_sent) as f32,
                    anonymous_mib_seconds: anonymous_mib * peer_seconds,
                    max_anonymous_mib: anonymous_mib,
                });
                usage
            };
            self.machine.usage.update(add_sample);
            if self.host.as_ref().map(|host| host.kind) == Some(HostKind::Public) {
                self.machine.public_usage.update(add_sample);
            }
        }
        Ok(())
    }
}

/// Creates the slot's host in the emulated network, if there is one, and makes `spec` run on it.
fn create_host(
    machine: &Machine,
    slot_index: usize,
    spec: &mut PeerSpec,
) -> anyhow::Result<Option<Host>> {
    let (arguments, Some(network)) = (&machine.arguments, &machine.network) else {
        return Ok(None);
    };
    let peer_index = get_network_index(machine, slot_index);
    let kind = arguments
        .network
        .resolve_kind(HostKind::from_index(peer_index));
    // After a power loss, a NAT router has a new address.
    let generation = match kind {
        HostKind::Public => 0,
        _ => machine.restart_count,
    };
    let host = network.add_host(slot_index, kind, generation)?;
    host.configure_peer(spec);
    if peer_index == 0 {
        spec.extra_arguments.extend(network.list_relay_options());
    }
    Ok(Some(host))
}

fn get_network_index(machine: &Machine, slot_index: usize) -> usize {
    let arguments = &machine.arguments;
    arguments.machine_index as usize * usize::from(arguments.peer_count) + slot_index
}

fn get_peer_id_path(machine: &Machine, slot_index: u16) -> PathBuf {
    machine
        .arguments
        .history_directory
        .join(format!("peer-{slot_index}.id"))
}
