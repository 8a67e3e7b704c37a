//! Recognizes a partition from lost machines. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lumen_core::{Address, AddressRange};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::contacts::Contacts;
use super::record::MachineHash;
use super::timing::{ASSUMPTION_LIFETIME, EVENT_LIFETIME};
use super::view::MAX_MEMBERS;

/// Machines that are missing after a restart count as lost if the contacts file is at most this old.
/// The file can be [`EVENT_LIFETIME`] older than the end of the previous process.
pub(super) const MAX_COMPARABLE_FILE_AGE: Duration = EVENT_LIFETIME.saturating_mul(2);
const MIN_LOST_MACHINES: usize = 4;
/// The remaining lifetime once other peers have appeared on the missing machines. The lost peers
/// may still be in another ring, so this exceeds the period in which each contact is probed.
const SUSPICION_LIFETIME_AFTER_HEAL: Duration = EVENT_LIFETIME.checked_div(2).unwrap();

/// They add up to 4 kB to a view.
const MAX_DISMISSED_MACHINES: usize = 256;

/// Machines, each with the position of one of its peers.
pub(super) type MachinePositions = BTreeMap<MachineHash, Address>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspicion {
    pub missing_machines: MachinePositions,
    /// The neighbor machines before the loss.
    pub original_machine_count: usize,
    /// Whether another ring without a lasting suspicion has appeared since the loss.
    pub has_merged: bool,
}

impl Suspicion {
    fn may_be_smaller_side(&self, reachable_machines: &BTreeSet<MachineHash>) -> bool {
        let unreachable =
            (self.missing_machines.keys()).filter(|it| !reachable_machines.contains(it));
        2 * unreachable.count() >= self.original_machine_count && !self.has_merged
    }

    fn is_resolved(&self) -> bool {
        !is_mass_loss(self.missing_machines.len(), self.original_machine_count)
    }
}

fn is_mass_loss(lost_count: usize, original_count: usize) -> bool {
    lost_count >= MIN_LOST_MACHINES && lost_count * 4 > original_count
}

struct Loss {
    lost_at: Instant,
    position: Address,
    /// The neighbor machines just before.
    machine_count: usize,
}

/// A machine whose last peer announced that it goes offline.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Departure {
    pub machine: MachineHash,
    pub position: Address,
    pub age_seconds: u16,
}

/// Why no peer needs to wait for a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dismissal {
    pub position: Address,
    /// The peer at `position` has left. Otherwise an operator has declared the whole machine gone.
    pub has_left: bool,
}

pub(super) type Dismissals = BTreeMap<MachineHash, Dismissal>;

/// How often each machine has returned after a dismissal, with its position. The dismissal of a peer
/// with a lower count predates a return, whatever the clocks show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReturnCounts(BTreeMap<MachineHash, (u32, Address)>);

impl ReturnCounts {
    fn get_count(&self, machine: &MachineHash) -> u32 {
        self.0.get(machine).map_or(0, |(count, _)| *count)
    }

    /// A lower `count` than the present one has no effect. At the size limit, it evicts another machine.
    fn raise_count(&mut self, machine: MachineHash, count: u32, position: Address) {
        if count > self.get_count(&machine) {
            if self.0.len() >= MAX_DISMISSED_MACHINES && !self.0.contains_key(&machine) {
                self.0.pop_first();
            }
            self.0.insert(machine, (count, position));
        }
    }

    /// Removes the `dismissals` that satisfy `has_returned`, and counts those returns.
    fn revoke_dismissals(
        &mut self,
        dismissals: &mut Dismissals,
        has_returned: impl Fn(MachineHash, Address) -> bool,
    ) {
        for (machine, dismissal) in
            dismissals.extract_if(.., |machine, it| has_returned(*machine, it.position))
        {
            let count = self.get_count(&machine).saturating_add(1);
            self.raise_count(machine, count, dismissal.position);
        }
    }

    /// Removes the outdated `dismissals` of a peer that has `counts`.
    fn remove_outdated_dismissals(&self, dismissals: &mut Dismissals, counts: &Self) {
        dismissals.retain(|machine, _| counts.get_count(machine) >= self.get_count(machine));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReportedLoss {
    pub machine: MachineHash,
    pub position: Address,
    machine_count: u16,
    age_seconds: u16,
}

impl ReportedLoss {
    fn get_age(&self) -> Duration {
        Duration::from_secs(self.age_seconds.into())
    }
}

/// What a peer knows about missing machines. A view carries it to a peer that has not seen them fail.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LossReport {
    /// With its remaining lifetime.
    suspicion: Option<(Suspicion, Duration)>,
    /// They can be the first losses of a partition.
    recent_losses: Vec<ReportedLoss>,
    dismissed_machines: Dismissals,
    /// `None` from a peer that counts no returns.
    #[serde(default)]
    return_counts: Option<ReturnCounts>,
}

impl LossReport {
    /// Whether the sender has a suspicion that no timeout ends.
    pub fn has_lasting_suspicion(&self) -> bool {
        (self.suspicion.as_ref()).is_some_and(|(suspicion, _)| !suspicion.has_merged)
    }
}

#[derive(Default)]
pub(super) struct PartitionDetector {
    /// The position of each departed machine, and when no restarting peer can still expect it.
    departures: BTreeMap<MachineHash, (Address, Instant)>,
    /// Kept for [`MAX_COMPARABLE_FILE_AGE`], so that a restarting peer learns the times of those it missed.
    recent_losses: BTreeMap<MachineHash, Loss>,
    /// With its expiry time.
    suspicion: Option<(Suspicion, Instant)>,
    /// The missing machines on which a peer other than the lost one has appeared.
    reachable_machines: BTreeSet<MachineHash>,
    /// The machines that have left, or that an operator has declared gone, for as long as the view would
    /// show their return. An older dismissal could end the suspicion of a later partition.
    dismissed_machines: Dismissals,
    pub return_counts: ReturnCounts,
    has_merge_since_loss: bool,
    /// From the peer whose view the running discovery has received.
    pub received_report: Option<LossReport>,
}

impl PartitionDetector {
    pub fn new(return_counts: ReturnCounts) -> Self {
        Self {
            return_counts,
            ..Self::default()
        }
    }

    /// Records that `machines` failed, out of `machine_count` neighbor machines. Returns whether
    /// they and the other recent losses indicate a partition.
    pub fn record_losses(
        &mut self,
        machines: MachinePositions,
        machine_count: usize,
        now: Instant,
    ) -> bool {
        if machines.is_empty() {
            return false;
        }
        self.recent_losses
            .retain(|_, loss| now - loss.lost_at <= MAX_COMPARABLE_FILE_AGE);
        for (machine, position) in machines {
            self.reachable_machines.remove(&machine);
            self.dismissed_machines.remove(&machine);
            self.departures.remove(&machine);
            self.recent_losses.insert(
                machine,
                Loss {
                    lost_at: now,
                    position,
                    machine_count,
                },
            );
        }
        self.detect_mass_loss(now, now)
    }

    /// Like [`Self::record_losses`], for the `machines` that failed during a `downtime`. The ages of
    /// `stored_losses` are those at its start.
    pub fn record_missed_losses(
        &mut self,
        machines: MachinePositions,
        machine_count: usize,
        mut stored_losses: Vec<ReportedLoss>,
        downtime: Duration,
        now: Instant,
    ) -> bool {
        stored_losses.retain(|it| !machines.contains_key(&it.machine));
        let reported_losses = self.received_report.iter().flat_map(|it| &it.recent_losses);
        let dated_losses = Vec::from_iter(machines.keys().filter_map(|machine| {
            let reported = reported_losses.clone().find(|it| it.machine == *machine)?;
            // An older loss is that of another ring, because this peer still listed the machine.
            (reported.get_age() <= downtime).then_some(ReportedLoss {
                machine_count: machine_count as u16,
                ..*reported
            })
        }));
        let mut is_mass_loss = false;
        if dated_losses.len() < machines.len() {
            // An undated loss may have been within `EVENT_LIFETIME` of any other.
            self.set_losses(&stored_losses, Duration::ZERO, now);
            is_mass_loss = self.record_losses(machines, machine_count, now);
        }
        self.set_losses(&stored_losses, downtime, now);
        self.set_losses(&dated_losses, Duration::ZERO, now);
        for loss in dated_losses {
            is_mass_loss |= self.detect_mass_loss(self.recent_losses[&loss.machine].lost_at, now);
        }
        is_mass_loss
    }

    /// Suspects a partition if the losses in the [`EVENT_LIFETIME`] up to `end` indicate one, and
    /// returns whether they do.
    fn detect_mass_loss(&mut self, end: Instant, now: Instant) -> bool {
        let losses = (self.recent_losses.iter())
            .filter(|(_, loss)| loss.lost_at <= end && end - loss.lost_at <= EVENT_LIFETIME);
        // The known range grows after a loss, so later counts include the replacements.
        let first_loss = losses.clone().min_by_key(|(_, loss)| loss.lost_at);
        let original_machine_count = first_loss.map_or(0, |(_, loss)| loss.machine_count);
        if !is_mass_loss(losses.clone().count(), original_machine_count) {
            return false;
        }
        let mut suspicion = self
            .suspicion
            .take()
            .map(|(earlier, _)| earlier)
            .unwrap_or_default();
        let free_count = MAX_MEMBERS.saturating_sub(suspicion.missing_machines.len());
        let lost = losses.map(|(machine, loss)| (*machine, loss.position));
        suspicion.missing_machines.extend(lost.take(free_count));
        suspicion.original_machine_count = original_machine_count;
        (suspicion.has_merged, self.has_merge_since_loss) = (false, false);
        self.suspicion = Some((suspicion, now + ASSUMPTION_LIFETIME));
        true
    }

    pub fn record_departure(&mut self, departure: Departure, now: Instant) {
        let age = Duration::from_secs(departure.age_seconds.into());
        if self.departures.len() < MAX_MEMBERS {
            let expires_at = now + MAX_COMPARABLE_FILE_AGE.saturating_sub(age);
            (self.departures).insert(departure.machine, (departure.position, expires_at));
        }
    }

    /// The departures that a peer which was offline must not mistake for losses.
    pub fn iter_departures(&self, now: Instant) -> impl Iterator<Item = Departure> {
        (self.departures.iter()).map(move |(&machine, &(position, expires_at))| Departure {
            machine,
            position,
            age_seconds: (MAX_COMPARABLE_FILE_AGE.saturating_sub(expires_at - now))
                .as_secs_f32()
                .ceil() as u16,
        })
    }

    /// Records that the peer at `position` on `machine` is online. It can have had another machine ID,
    /// unless `contacts` has several peers at `position`.
    pub fn record_return(&mut self, machine: MachineHash, position: Address, contacts: &Contacts) {
        let has_returned = |lost_machine: MachineHash, lost_position: Address| {
            lost_position == position
                && (lost_machine == machine || !contacts.is_position_shared(position))
        };
        (self.recent_losses)
            .retain(|lost, loss| *lost != machine && !has_returned(*lost, loss.position));
        self.departures.remove(&machine);
        (self.return_counts)
            .revoke_dismissals(&mut self.dismissed_machines, |dismissed, position| {
                dismissed == machine || has_returned(dismissed, position)
            });
        self.suspicion.take_if(|(suspicion, _)| {
            (suspicion.missing_machines).retain(|lost, position| !has_returned(*lost, *position));
            if suspicion.missing_machines.contains_key(&machine) {
                self.reachable_machines.insert(machine);
            }
            suspicion.is_resolved()
        });
    }

    /// Forgets the single losses, departures and dismissals outside `known_range`. A suspicion keeps its
    /// machines: joins on this side of a partition shorten the range too.
    pub fn restrict_range(&mut self, known_range: AddressRange) {
        (self.departures).retain(|_, (position, _)| known_range.contains(*position));
        (self.dismissed_machines).retain(|_, it| known_range.contains(it.position));
        (self.return_counts.0)
            .retain(|_, (_, position)| self.suspicion.is_some() || known_range.contains(*position));
        self.recent_losses
            .retain(|_, loss| known_range.contains(loss.position));
    }

    /// The missing machines outside `known_range`, whose return the view does not show.
    pub fn list_missing_outside(&self, known_range: AddressRange) -> MachinePositions {
        (self.suspicion.iter())
            .flat_map(|(suspicion, _)| suspicion.missing_machines.clone())
            .filter(|(_, position)| !known_range.contains(*position))
            .collect()
    }

    /// Ends a suspicion that has reached its lifetime, and returns whether it did.
    pub fn expire_suspicion(&mut self, now: Instant) -> bool {
        (self.departures).retain(|_, (_, expires_at)| now < *expires_at);
        let Some((suspicion, expires_at)) = &mut self.suspicion else {
            self.reachable_machines.clear();
            return false;
        };
        let missing_machines = &suspicion.missing_machines;
        (self.reachable_machines).retain(|machine| missing_machines.contains_key(machine));
        let unreachable_count = missing_machines.len() - self.reachable_machines.len();
        if !is_mass_loss(unreachable_count, suspicion.original_machine_count) {
            *expires_at = (*expires_at).min(now + SUSPICION_LIFETIME_AFTER_HEAL);
        } else if suspicion.may_be_smaller_side(&self.reachable_machines) {
            // This may be the smaller side of a partition, however long that lasts.
            *expires_at = now + ASSUMPTION_LIFETIME;
        }
        self.suspicion
            .take_if(|(_, expires_at)| *expires_at <= now)
            .is_some()
    }

    pub fn record_merge(&mut self) {
        self.has_merge_since_loss = true;
    }

    /// Records that the merged ring has no lasting suspicion.
    pub fn confirm_merge(&mut self) {
        if let Some((suspicion, _)) = &mut self.suspicion {
            suspicion.has_merged |= self.has_merge_since_loss;
        }
    }

    pub fn dismiss_suspicion(&mut self) {
        let missing_machines = self.list_missing_outside(AddressRange::EMPTY);
        self.dismiss_machines(&Vec::from_iter(missing_machines.into_keys()));
        self.recent_losses.clear();
    }

    /// Stops waiting for `machines`. The suspicion ends unless the others are a mass loss too.
    pub fn dismiss_machines(&mut self, machines: &[MachineHash]) {
        let mut dismissed = self.list_lost_machines();
        dismissed.retain(|machine, _| machines.contains(machine));
        let has_left = false;
        let dismissals = (dismissed.into_iter())
            .map(|(machine, position)| (machine, Dismissal { position, has_left }));
        self.add_dismissed_machines(dismissals.collect());
        self.recent_losses
            .retain(|machine, _| !machines.contains(machine));
        self.suspicion.take_if(|(suspicion, _)| {
            (suspicion.missing_machines).retain(|machine, _| !machines.contains(machine));
            suspicion.is_resolved()
        });
    }

    fn list_lost_machines(&self) -> MachinePositions {
        let mut machines = self.list_missing_outside(AddressRange::EMPTY);
        machines.extend((self.recent_losses.iter()).map(|(it, loss)| (*it, loss.position)));
        machines
    }

    /// Dropping a dismissal is safe, so new ones replace arbitrary earlier ones.
    fn add_dismissed_machines(&mut self, machines: Dismissals) {
        let earlier = std::mem::take(&mut self.dismissed_machines);
        for (machine, dismissal) in machines.into_iter().chain(earlier) {
            if self.dismissed_machines.len() < MAX_DISMISSED_MACHINES {
                self.dismissed_machines.entry(machine).or_insert(dismissal);
            }
        }
    }

    pub fn get_dismissed_machines(&self) -> &Dismissals {
        &self.dismissed_machines
    }

    /// Like [`Self::dismiss_machines`], also for machines whose loss this peer has not seen.
    pub fn adopt_dismissals(&mut self, machines: Dismissals) {
        let mut dismissed = self.list_lost_machines();
        dismissed.retain(|machine, position| {
            (machines.get(machine)).is_some_and(|it| !it.has_left || it.position == *position)
        });
        self.dismiss_machines(&Vec::from_iter(dismissed.into_keys()));
        self.add_dismissed_machines(machines);
    }

    /// Adds `machines`, from before a short downtime, to `received_report`. One that the report has as
    /// missing may have returned meanwhile, and is omitted. Its loss is adopted, unless the return
    /// counts show that the sender has only missed the dismissal.
    pub fn restore_dismissals(&mut self, mut machines: Dismissals) {
        let report = self.received_report.get_or_insert_default();
        let has_counts = report.return_counts.is_some();
        let counts = report.return_counts.get_or_insert_default();
        counts.remove_outdated_dismissals(&mut machines, &self.return_counts);
        let dismissed_machines = machines.clone();
        let mut is_loss_adopted = |machine: &MachineHash| {
            machines.remove(machine);
            !has_counts || !dismissed_machines.contains_key(machine)
        };
        (report.recent_losses).retain(|loss| is_loss_adopted(&loss.machine));
        if let Some((suspicion, _)) = &mut report.suspicion {
            (suspicion.missing_machines).retain(|machine, _| is_loss_adopted(machine));
        }
        for (machine, dismissal) in machines {
            let count = self.return_counts.get_count(&machine);
            counts.raise_count(machine, count, dismissal.position);
            report.dismissed_machines.insert(machine, dismissal);
        }
    }

    /// Merges the return counts of `report`, and returns its dismissals that predate no known return.
    pub fn extract_current_dismissals(&mut self, mut report: LossReport) -> Dismissals {
        let (own_counts, counts) = (
            &mut self.return_counts,
            report.return_counts.unwrap_or_default(),
        );
        own_counts.remove_outdated_dismissals(&mut report.dismissed_machines, &counts);
        counts.remove_outdated_dismissals(&mut self.dismissed_machines, own_counts);
        for (machine, (count, position)) in counts.0.into_iter().take(MAX_DISMISSED_MACHINES) {
            own_counts.raise_count(machine, count, position);
        }
        report.dismissed_machines
    }

    /// Forgets what is valid only while the view is maintained.
    pub fn start_epoch(&mut self) {
        self.dismissed_machines.clear();
        self.received_report = None;
    }

    pub fn export_losses(&self, now: Instant) -> Vec<ReportedLoss> {
        let recent_losses = (self.recent_losses.iter())
            .filter(|(_, loss)| now - loss.lost_at <= MAX_COMPARABLE_FILE_AGE)
            .map(|(&machine, loss)| ReportedLoss {
                machine,
                position: loss.position,
                machine_count: loss.machine_count as u16,
                age_seconds: (now - loss.lost_at).as_secs() as u16,
            });
        recent_losses.collect()
    }

    /// Lets `losses` count together with the next one. Their ages are those of `elapsed` ago.
    fn set_losses(&mut self, losses: &[ReportedLoss], elapsed: Duration, now: Instant) {
        for reported in losses {
            let age = reported.get_age() + elapsed;
            self.recent_losses.insert(
                reported.machine,
                Loss {
                    lost_at: now.checked_sub(age).unwrap_or(now),
                    position: reported.position,
                    machine_count: reported.machine_count.into(),
                },
            );
        }
    }

    /// During a discovery, it repeats the received report.
    pub fn create_report(&self, now: Instant) -> LossReport {
        if let Some(report) = &self.received_report {
            return report.clone();
        }
        let mut suspicion = self.export_suspicion(now);
        if let Some((suspicion, _)) = &mut suspicion {
            // The receiver has not seen `reachable_machines`, and must not renew what expires here.
            suspicion.has_merged = !suspicion.may_be_smaller_side(&self.reachable_machines);
        }
        LossReport {
            suspicion,
            recent_losses: self.export_losses(now),
            dismissed_machines: self.dismissed_machines.clone(),
            return_counts: Some(self.return_counts.clone()),
        }
    }

    /// Applies `received_report`, apart from `online_machines`. A suspicion thus outlasts the peers that
    /// saw the loss, and ends when theirs does.
    pub fn adopt_report(&mut self, online_machines: &BTreeSet<MachineHash>, now: Instant) {
        let mut report = self.received_report.take().unwrap_or_default();
        let is_offline = |machine: &MachineHash| !online_machines.contains(machine);
        (report.recent_losses)
            .retain(|it| is_offline(&it.machine) && !self.recent_losses.contains_key(&it.machine));
        report.recent_losses.truncate(MAX_MEMBERS);
        self.set_losses(&report.recent_losses, Duration::ZERO, now);
        if let Some((mut suspicion, lifetime)) = report.suspicion.take() {
            (suspicion.missing_machines).retain(|machine, _| is_offline(machine));
            self.add_suspicion(suspicion, now + lifetime.min(ASSUMPTION_LIFETIME));
        }
        let mut dismissals = self.extract_current_dismissals(report);
        (self.return_counts).revoke_dismissals(&mut dismissals, |machine, _| !is_offline(&machine));
        self.adopt_dismissals(dismissals);
    }

    fn add_suspicion(&mut self, mut added: Suspicion, expires_at: Instant) {
        added.original_machine_count = added.original_machine_count.min(2 * MAX_MEMBERS);
        added.missing_machines = (added.missing_machines.into_iter().take(MAX_MEMBERS)).collect();
        match &mut self.suspicion {
            _ if added.is_resolved() => {}
            None => self.suspicion = Some((added, expires_at)),
            Some((own, own_expires_at)) => {
                // The union of two known ranges can exceed half of one, although both suspicions expire.
                own.has_merged =
                    added.has_merged && !own.may_be_smaller_side(&self.reachable_machines);
                own.missing_machines.extend(added.missing_machines);
                own.original_machine_count =
                    own.original_machine_count.min(added.original_machine_count);
                *own_expires_at = expires_at.max(*own_expires_at);
            }
        }
    }

    /// The current suspicion and its remaining lifetime.
    pub fn export_suspicion(&self, now: Instant) -> Option<(Suspicion, Duration)> {
        let (suspicion, expires_at) = self.suspicion.clone()?;
        Some((suspicion, expires_at.saturating_duration_since(now)))
    }

    /// Continues with what [`Self::export_suspicion`] returned `downtime` ago.
    pub fn restore_suspicion(
        &mut self,
        exported: Option<(Suspicion, Duration)>,
        downtime: Duration,
        now: Instant,
    ) {
        self.suspicion = exported.and_then(|(suspicion, lifetime)| {
            Some((suspicion, now + lifetime.checked_sub(downtime)?))
        });
    }

    pub fn is_partition_suspected(&self) -> bool {
        self.suspicion.is_some()
    }
}

#[test]
fn peer_at_the_position_of_a_lost_one_does_not_count_as_its_return() {
    let mut ids_by_position = BTreeMap::new();
    let colliding_ids = (0u32..)
        .find_map(|index| {
            let mut peer_id = lumen_core::PeerId([0; 32]);
            peer_id.0[28..].copy_from_slice(&index.to_le_bytes());
            Some([
                ids_by_position.insert(peer_id.position(), peer_id)?,
                peer_id,
            ])
        })
        .unwrap();
    let position = colliding_ids[0].position();
    let contacts = Contacts {
        neighbors: colliding_ids
            .map(|peer_id| lumen_net::PeerAddress::new(peer_id, Vec::new()))
            .into(),
        ..Contacts::default()
    };
    let hash_machine = |index: u32| MachineHash::from_machine_id(&index.to_string());
    let mut detector = PartitionDetector::default();
    let lost_machines = (0..4).map(|index| (hash_machine(index), position ^ index));
    assert!(detector.record_losses(lost_machines.collect(), 6, Instant::now()));
    detector.record_return(hash_machine(4), position, &contacts);
    assert!(detector.is_partition_suspected());
    detector.record_return(hash_machine(0), position, &contacts);
    assert!(!detector.is_partition_suspected());
}
