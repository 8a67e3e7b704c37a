//! One host and data directory of a machine, and the churn and faults of the peers that use them.

use std::time::Duration;

use lumen_core::Timestamp;
use lumen_sim::checker::Observation;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::Machine;
use super::disk_faults::{DiskImage, StateFileCopy, erase_store, flip_bytes};
use super::observed_peer::ObservedPeer;
use super::schedule::Absence;
use crate::plan::{get_true_time, sleep_until};

/// Faults end this long before the load, so that the convergence deadline applies to their peers.
const FAULT_END_MARGIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
enum SlotFault {
    Restart,
    Replacement,
    Suspension,
    OldDisk,
    ErasedStore,
    FlippedBytes,
}

/// Runs the slot until the end of the plan. Returns its peer, which keeps running until dropped.
pub(super) async fn run_slot(
    machine: &Machine,
    slot_index: u16,
) -> anyhow::Result<ObservedPeer<'_>> {
    let mut slot = Slot {
        machine,
        index: slot_index,
        peer: ObservedPeer::new(machine, slot_index)?,
        rng: machine.create_rng(&format!("slot {slot_index}")),
        week_old_files: Vec::new(),
        leave_time: None,
        recovery_time: (machine.arguments.should_recover && slot_index == 0)
            .then(|| machine.arguments.plan.get_recovery_time()),
    };
    if let Err(error) = slot.run_peers().await {
        if machine.ticket.get().is_none() {
            return Err(error.context("cannot found the network"));
        }
        if machine.loader.is_some() && get_true_time() < machine.arguments.plan.get_load_start() {
            return Err(error.context("cannot load the archive"));
        }
        let message = format!(
            "peer {slot_index} of machine {}: {error:#}",
            machine.arguments.machine_index
        );
        eprintln!("{message}");
        machine.record_observation(Observation::PeerFailed { message })?;
        slot.peer.kill_process()?;
        slot.peer.inspect_disk().await?;
    }
    Ok(slot.peer)
}

struct Slot<'a> {
    machine: &'a Machine,
    index: u16,
    peer: ObservedPeer<'a>,
    rng: ChaCha8Rng,
    /// Empty unless the present peer ran before the archive was loaded.
    week_old_files: Vec<StateFileCopy>,
    leave_time: Option<Timestamp>,
    recovery_time: Option<Timestamp>,
}

impl Slot<'_> {
    async fn run_peers(&mut self) -> anyhow::Result<()> {
        let arguments = &self.machine.arguments;
        if self.index > 0 {
            self.machine.ticket.wait().await;
        }
        if self.machine.restart_count == 0 && self.machine.ticket.get().is_some() {
            let fraction = (f64::from(self.index) + self.rng.random::<f64>())
                / f64::from(arguments.peer_count);
            tokio::time::sleep(Duration::from_secs_f64(arguments.join_seconds * fraction)).await;
        }
        // After a power loss, this shows what was fsynced, before synchronization repairs the rest.
        self.peer.inspect_disk().await?;
        if let Some(loader) = &self.machine.loader
            && self.machine.restart_count == 0
        {
            self.week_old_files = loader.load_peer(self.machine, &mut self.peer).await?;
        }
        self.peer.start_process().await?;
        let (plan, peer_index) = (&arguments.plan, self.peer.get_network_index());
        let mut rng = plan.create_rng(&format!("leave {peer_index}"));
        let leave_time =
            Timestamp(rng.random_range(plan.get_load_start().0..=plan.get_load_end().0));
        let is_leaving = rng.random_range(0.0..100.0) < arguments.leave_percent;
        self.leave_time = (is_leaving && leave_time > get_true_time()).then_some(leave_time);
        let absences = (arguments.schedule).list_absences(plan, arguments.peer_count, peer_index);
        for absence in absences
            .iter()
            .filter(|it| it.interval.start < plan.get_end())
        {
            self.run_until(absence.interval.start).await?;
            if absence.interval.end > get_true_time() {
                self.stop_peer(absence).await?;
                if absence.interval.end >= plan.get_end() {
                    sleep_until(plan.get_end()).await;
                    return self.peer.inspect_disk().await;
                }
                self.restart_peer(absence).await?;
            }
        }
        self.run_until(plan.get_end()).await?;
        self.peer.inspect_disk().await
    }

    async fn stop_peer(&mut self, absence: &Absence) -> anyhow::Result<()> {
        // After a week, the other peers would no longer take a silent departure for a partition.
        match absence.is_week {
            true => self.peer.terminate_process().await?,
            false => self.peer.kill_process()?,
        }
        self.peer.change_address()
    }

    async fn restart_peer(&mut self, absence: &Absence) -> anyhow::Result<()> {
        if absence.is_week {
            (self.week_old_files.iter()).try_for_each(StateFileCopy::restore_file)?;
            self.peer.delete_missed_records(self.rng.random()).await?;
        }
        sleep_until(absence.interval.end).await;
        if absence.is_week {
            self.peer.record_return()?;
        }
        self.peer.start_process().await
    }

    /// Observes the peer and injects random faults until `end`, when the slot has a running peer.
    async fn run_until(&mut self, end: Timestamp) -> anyhow::Result<()> {
        let arguments = &self.machine.arguments;
        while let Some((time, fault)) = self.draw_fault().filter(|(time, _)| *time < end) {
            self.observe_until(time).await?;
            let deadline = match fault {
                SlotFault::Restart | SlotFault::Replacement => arguments.plan.get_idle_start(),
                _ => arguments
                    .plan
                    .get_load_end()
                    .saturating_sub(FAULT_END_MARGIN),
            };
            let seconds = arguments.max_downtime_seconds * self.rng.random::<f64>();
            if time < deadline {
                eprintln!("{}: peer {}: {fault:?}", time.0 / 1_000_000, self.index);
                let fault_end = deadline.min(time.saturating_add(Duration::from_secs_f64(seconds)));
                self.inject_fault(fault, fault_end.min(end)).await?;
            }
        }
        self.observe_until(end).await
    }

    /// Also runs the slot's `leave` or `recover` if that is due, which can last beyond `end`.
    async fn observe_until(&mut self, end: Timestamp) -> anyhow::Result<()> {
        if let Some(time) = self.leave_time.take_if(|time| *time < end) {
            self.peer.observe_until(time).await?;
            eprintln!("{}: peer {}: Leave", time.0 / 1_000_000, self.index);
            if self.peer.leave_network().await? {
                self.inject_fault(SlotFault::Replacement, end).await?;
            }
        }
        if let Some(time) = self.recovery_time.take_if(|time| *time < end) {
            self.peer.observe_until(time).await?;
            self.peer.recover_ring().await?;
        }
        self.peer.observe_until(end).await
    }

    /// Draws the next event of a Poisson process that starts with the load. `None` at rate 0.
    fn draw_fault(&mut self) -> Option<(Timestamp, SlotFault)> {
        let arguments = &self.machine.arguments;
        let (churn_percent, fault_percent) = (arguments.churn_percent, arguments.fault_percent);
        let weights = [
            (SlotFault::Restart, churn_percent * 3.0),
            (SlotFault::Replacement, churn_percent),
            (SlotFault::Suspension, fault_percent),
            (SlotFault::OldDisk, fault_percent),
            (SlotFault::ErasedStore, fault_percent),
            (SlotFault::FlippedBytes, fault_percent),
        ];
        let (fault, _) = weights
            .choose_weighted(&mut self.rng, |(_, weight)| *weight)
            .ok()?;
        let mean_seconds = 3600.0 * 100.0 / (churn_percent + fault_percent);
        let delay =
            Duration::try_from_secs_f64(-mean_seconds * self.rng.random::<f64>().ln()).ok()?;
        Some((
            get_true_time()
                .max(arguments.plan.get_load_start())
                .saturating_add(delay),
            *fault,
        ))
    }

    /// Starts `fault` now. At `end`, the slot has a running peer again.
    async fn inject_fault(&mut self, fault: SlotFault, end: Timestamp) -> anyhow::Result<()> {
        let peer = &mut self.peer;
        match fault {
            SlotFault::Suspension => {
                peer.suspend_process()?;
                peer.change_address()?;
                sleep_until(end).await;
                return peer.resume_process().await;
            }
            SlotFault::Restart => {
                peer.kill_process()?;
                peer.inspect_disk().await?;
                peer.change_address()?;
                sleep_until(end).await;
            }
            SlotFault::Replacement => {
                peer.kill_process()?;
                peer.destroy_disk()?;
                self.week_old_files.clear();
                peer.change_address()?;
            }
            SlotFault::OldDisk => {
                peer.kill_process()?;
                let image = DiskImage::read_from(peer.directory())?;
                peer.start_process().await?;
                peer.observe_until(end).await?;
                peer.kill_process()?;
                peer.record_observation(|peer_id| Observation::DiskLost { peer_id })?;
                image.restore_directory(peer.directory())?;
            }
            SlotFault::ErasedStore => {
                peer.kill_process()?;
                peer.record_observation(|peer_id| Observation::DiskLost { peer_id })?;
                erase_store(peer.directory())?;
            }
            SlotFault::FlippedBytes => {
                peer.kill_process()?;
                peer.record_observation(|peer_id| Observation::DiskDamaged { peer_id })?;
                flip_bytes(peer.directory(), &mut self.rng)?;
            }
        }
        peer.start_process().await
    }
}
