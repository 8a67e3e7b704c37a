//! The kinds of faults.

use std::time::Duration;

use rand::{Rng, RngExt};

use super::cluster::Cluster;
use super::{
    capacity_faults, churn_faults, clock_faults, departure_faults, disk_faults, network_faults,
    outage_faults, process_faults,
};

/// Defines [`Fault`] from each kind's name and the function that injects it.
macro_rules! define_faults {
    ($($(#[$attribute:meta])* $name:ident => $injector:path,)*) => {
        /// A kind of fault.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
        pub enum Fault {
            $($(#[$attribute])* $name,)*
        }

        impl Fault {
            /// Every kind. New kinds go last, so that `regression_seeds.txt` can name a prefix.
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// Injects the fault until the future is dropped. Its effects last until
            /// [`Cluster::remove_faults`].
            pub(super) async fn inject(self, cluster: &Cluster<'_>) {
                match self {
                    $(Self::$name => $injector(cluster).await,)*
                }
            }
        }
    };
}

define_faults! {
    /// SIGKILL or power loss inside a random disk operation, also during recovery.
    CrashInDiskOperation => process_faults::crash_in_disk_operations,
    /// SIGKILL or power loss at random times.
    RandomCrash => process_faults::crash_at_random_times,
    /// Two of a write's 4 machines are destroyed at the instant of its acknowledgement.
    PairDestruction => process_faults::destroy_machine_pairs,
    /// Peers are suspended for a second to two minutes.
    Suspension => process_faults::suspend_peers,
    /// Three peers stop and start every few seconds.
    Flapping => process_faults::flap_peers,
    /// Every machine loses power at once.
    NetworkRestart => process_faults::restart_network,
    /// Peers that missed the whole archive return and at first see only each other.
    StaleGroup => churn_faults::start_stale_group,
    /// The founder's machine is destroyed.
    FounderLoss => churn_faults::destroy_founder,
    /// 20% of the peers are replaced per hour.
    SlowChurn => churn_faults::run_slow_churn,
    /// 100% of the peers are replaced per hour.
    FastChurn => churn_faults::run_fast_churn,
    /// Half of the peers stop at once, in half of the runs for good.
    HalfOutage => churn_faults::stop_half_of_the_peers,
    /// All holders of an address leave at once, or restart with a quota below their size. Then
    /// the only replicas of some records leave while no other peer can store them.
    RangeShrink => churn_faults::shrink_all_holders,
    /// Half of the machines are cut off.
    EvenPartition => network_faults::partition_evenly,
    /// Up to a quarter of the machines are cut off.
    UnevenPartition => network_faults::partition_unevenly,
    /// Up to half of the machines can only send, or only receive.
    OneWayPartition => network_faults::partition_one_way,
    /// One partition lasts for the whole fault phase: up to 25 hours.
    LongPartition => network_faults::partition_until_end,
    /// Packets are lost, reordered and duplicated.
    PacketFaults => network_faults::disturb_packets,
    /// Peers get new addresses while running or across a restart.
    NewAddress => network_faults::change_addresses,
    /// Every clock is up to 4 minutes off.
    ClockSkew => clock_faults::skew_clocks,
    /// A few clocks are an hour or a day off.
    WrongClocks => clock_faults::set_wrong_clocks,
    /// Clocks step by 4 minutes, an hour or a day during rounds.
    ClockSteps => clock_faults::step_clocks,
    /// Peers return with an earlier image of their disk, as many at once as the fault model allows.
    OldDisk => disk_faults::restore_old_disks,
    /// Peers return with an empty disk.
    EmptyDisk => disk_faults::erase_disks,
    /// Bits flip in any file.
    BitFlips => disk_faults::flip_bits,
    /// Disks fill up.
    FullDisk => disk_faults::fill_disks,
    /// Disk jobs take up to several seconds.
    SlowDisk => disk_faults::slow_disks,
    /// Fsync fails and loses the dirty pages.
    FailingSync => disk_faults::fail_syncs,
    /// Authors leave soon after a write, and delete their data directory.
    Departure => departure_faults::leave_and_delete_directories,
    /// Every machine is suspended for up to 10 days, which stops its monotonic clock.
    MachineSuspend => outage_faults::suspend_machines,
    /// Peers catch up on megabytes behind a slow link or a rate limit.
    SlowLink => capacity_faults::limit_links,
    /// Every quota but one fills up, and then 2 holders stop.
    FullQuotas => capacity_faults::fill_quotas,
    /// The whole network stops twice, for up to 10 days. Up to 2 machines return with an old image.
    LongOutage => outage_faults::stop_network_twice,
    /// After an outage of up to 10 days, former holders return long before the last ones.
    StaggeredOutage => outage_faults::stagger_outage,
    /// After such an outage, the first peers to return have an old image of their disk. Two thirds
    /// of the runs leave the fault model.
    OutageWithOldImages => outage_faults::restore_images_after_outage,
    /// Peers with a slow disk begin to leave, and give up while they delete their replicas.
    CanceledDeparture => departure_faults::cancel_departures,
    /// An author leaves while only its own machine and 3 others can store its records.
    SharedMachineDeparture => departure_faults::leave_shared_machine,
    /// All holders of an address begin to leave just after a partition has begun.
    PartitionedDeparture => departure_faults::leave_in_new_partition,
    /// All 3 replicas of a write are erased at its acknowledgement, so only its author has it.
    ReplicaLoss => disk_faults::erase_replicas,
    /// After an outage, all peers but an author return with an image from before its saves. This
    /// leaves the fault model.
    NetworkRollback => outage_faults::roll_back_network,
    /// 5% of the machines are destroyed at once.
    MachineLoss => churn_faults::destroy_few_machines,
}

impl Fault {
    /// Whether the fault is a long or costly sequence of stages. It can only be a run's first
    /// fault, and gets a small network.
    pub(super) fn is_staged(self) -> bool {
        matches!(
            self,
            Self::SlowLink
                | Self::FullQuotas
                | Self::LongOutage
                | Self::StaggeredOutage
                | Self::OutageWithOldImages
                | Self::SharedMachineDeparture
                | Self::PartitionedDeparture
                | Self::ReplicaLoss
                | Self::NetworkRollback
        )
    }

    /// Whether A2 holds throughout the fault, if it is the only one.
    pub(super) fn is_churn(self) -> bool {
        matches!(self, Self::SlowChurn | Self::FastChurn | Self::MachineLoss)
    }

    /// The length of a fault phase whose first fault is this one.
    pub(super) fn draw_duration(self, rng: &mut impl Rng) -> Duration {
        Duration::from_secs(match self {
            Self::LongPartition => match rng.random_range(0..100) {
                0 => 25 * 3600,
                1..15 => 70 * 60,
                _ => 15 * 60,
            },
            Self::SlowChurn => 20 * 60,
            Self::FastChurn => 10 * 60,
            Self::MachineLoss => 4 * 60,
            Self::SlowLink | Self::ReplicaLoss => rng.random_range(200..=400),
            Self::NetworkRollback => outage_faults::ROLLBACK_DURATION.as_secs(),
            Self::FullQuotas => capacity_faults::FULL_QUOTAS_DURATION.as_secs(),
            Self::LongOutage => outage_faults::MIN_OUTAGE_FAULT_DURATION.as_secs(),
            Self::StaggeredOutage | Self::OutageWithOldImages => {
                let divergence_minutes = match rng.random_range(0..20) {
                    0 => 70,
                    1..8 => 18,
                    _ => rng.random_range(1..=5),
                };
                outage_faults::MIN_OUTAGE_FAULT_DURATION.as_secs() + 60 * divergence_minutes
            }
            _ => rng.random_range(60..=200),
        })
    }
}
