//! A peer's account of itself.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{AddressRange, Chunk, ChunkState, PeerId, Problem, PublicKey, Slice};
use lumen_net::WIRE_VERSION;
use lumen_store::StoreStatistics;
use serde::{Deserialize, Serialize};

use crate::placement::REQUIRED_MACHINE_COUNT;
use crate::reachability::{count_required_machines, inspect_reachability};
use crate::repair::RepairStatus;
use crate::replication::ReplicationStatus;
use crate::services::Services;
use crate::voting::MissingQuorum;

/// A clock offset beyond this is reported as a problem.
const MAX_UNREPORTED_CLOCK_OFFSET_SECONDS: i64 = 60;
const MIN_REPORTED_QUEUING_DELAY: Duration = Duration::from_secs(1);

/// The state of a peer. It serializes to the body of `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PeerStatus {
    /// The peer's key.
    pub peer_id: PeerId,
    /// The machine on which the peer runs.
    pub machine_id: Arc<str>,
    /// The key that signs submitted payloads.
    pub author: PublicKey,
    /// The least advanced chunk state; `syncing` until the neighborhood is known. At most `partial` while
    /// the peer gives its saves to their holders after a recovery that it has missed.
    pub state: ChunkState,
    /// The addresses that the peer covers, in any state.
    pub slice: AddressRange,
    /// The parts of the slice by state.
    pub chunks: Vec<Chunk>,
    /// The number of durable records.
    pub record_count: u64,
    /// The new records from other peers since the start, whether they came by sync or as writes.
    #[serde(default)]
    pub received_record_count: u64,
    /// The number of own records that are not yet saved.
    pub pending_write_count: u64,
    /// Those of them that are on 4 machines, and wait only for a quorum of their voters.
    #[serde(default)]
    pub replicated_write_count: u64,
    /// The own records that retractions have removed.
    #[serde(default)]
    pub withdrawn_write_count: u64,
    /// The writes that damage has left without a record and a receipt, until they return or are dismissed.
    #[serde(default)]
    pub lost_write_count: u64,
    /// Whether damage has left it unknown if further writes are lost, until that is dismissed.
    #[serde(default)]
    pub has_uncounted_loss: bool,
    /// The number of online neighbors.
    pub neighbor_count: usize,
    /// Whether this peer and its neighbors can be contacted.
    #[serde(default)]
    pub reachability: crate::ReachabilityStatus,
    /// Transport bytes sent since the start.
    pub bytes_sent: u64,
    /// Transport bytes received since the start.
    pub bytes_received: u64,
    /// The median clock of this peer and its contacts.
    pub network_time_us: i64,
    /// The local clock minus network time.
    pub clock_offset_us: i64,
    /// Whether network traffic is paused.
    pub is_paused: bool,
    /// The limit on the size of the data directory.
    pub disk_quota_bytes: u64,
    /// Sizes and counts of the store.
    pub store: StoreStatistics,
    /// Progress and cost of catch-up and gossip.
    pub sync: ReplicationStatus,
    /// The state of gossip, handoff and the audit of own saves.
    #[serde(default)]
    pub repair: RepairStatus,
    /// The parts of the slice in which no write is saved and no absence is confirmed.
    pub ranges_without_quorum: Vec<MissingQuorum>,
    /// The fewest voters that an address of the slice has.
    #[serde(default)]
    pub min_voter_count: usize,
    /// What the operator should know or correct.
    pub problems: Vec<Problem>,
}

/// The caller adds the problems that the modules report.
pub(crate) fn get_status(
    services: &Services,
    slice: &Slice,
    sync: ReplicationStatus,
    repair: RepairStatus,
) -> PeerStatus {
    let store = services.store.get_statistics();
    let traffic = services.network.transport().get_traffic();
    let network_time = services.membership.get_network_time();
    let (reachability, reachability_problems) = inspect_reachability(services);
    let mut status = PeerStatus {
        peer_id: services.identity.peer_key.peer_id(),
        machine_id: services.config.machine_id.clone(),
        author: services.identity.author_key.public_key(),
        state: slice
            .get_lowest_state(slice.range())
            .unwrap_or(ChunkState::Syncing),
        slice: slice.range(),
        chunks: slice.chunks().to_vec(),
        record_count: store.record_count,
        received_record_count: 0,
        pending_write_count: store.pending_write_count,
        replicated_write_count: 0,
        withdrawn_write_count: services.store.get_withdrawn_write_count(),
        lost_write_count: 0,
        has_uncounted_loss: false,
        neighbor_count: services.membership.get_neighborhood().neighbors.len(),
        reachability,
        bytes_sent: traffic.bytes_sent,
        bytes_received: traffic.bytes_received,
        network_time_us: network_time.0,
        clock_offset_us: services
            .environment
            .clock
            .get_time()
            .0
            .saturating_sub(network_time.0),
        is_paused: services.network.is_paused(),
        disk_quota_bytes: services.config.store.quota_bytes,
        store,
        sync,
        repair,
        ranges_without_quorum: services.voting.list_missing_quorums(),
        min_voter_count: services.voting.read_state(|state| {
            let parts = state.ledger().histories().iter_parts(slice.range());
            let configurations = parts.flat_map(|it| it.1.iter_configurations());
            (configurations.map(|it| it.voters().len()).min()).unwrap_or(0)
        }),
        problems: Vec::new(),
    };
    // A conflict of versions comes first, because it also causes the lack of neighbors.
    let incompatible_members = services.network.transport().list_incompatible_members();
    (status.problems).extend(describe_version_conflict(&incompatible_members));
    status.problems.extend(find_problems(services, &status));
    status.problems.extend(reachability_problems);
    (status.problems).extend(services.membership.find_duplicate_problem());
    status
}

/// `members` have their wire versions.
fn describe_version_conflict(members: &[(PeerId, u8)]) -> Option<Problem> {
    let newest_version = members.iter().map(|(_, version)| *version).max()?;
    let remedy = if newest_version > WIRE_VERSION {
        "Upgrade lumen on this machine."
    } else {
        "Their operators must upgrade lumen."
    };
    let names = (members.iter()).map(|(peer_id, version)| format!("{peer_id} (version {version})"));
    let message = format!(
        "This peer uses wire version {WIRE_VERSION}, so these members count as unreachable: {}. {remedy}",
        Vec::from_iter(names).join(", ")
    );
    Some(Problem::new("incompatible_version", message))
}

fn find_problems(services: &Services, status: &PeerStatus) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut report = |code: &str, message: String| problems.push(Problem::new(code, message));
    let neighborhood = services.membership.get_neighborhood();
    let own_record = services.membership.get_own_record();
    let machine_count = count_required_machines(neighborhood.neighbors.iter().chain([&own_record]));
    if status.is_paused {
        report(
            "paused",
            "Network traffic is paused, so writes stay pending. Run `lumen resume`.".into(),
        );
    } else if status.neighbor_count == 0 && services.membership.is_first_join_pending() {
        report(
            "not_joined",
            "This peer has not reached a member of the network yet, so writes stay pending. Check the \
            network connection and that `lumen --version` matches the members', or restart with `--join` \
            and a new ticket from a member. Only if every \
            member is gone for good, restart one new peer with `--new-network` instead of `--join`, and \
            give its ticket to the peers that still report this problem."
                .into(),
        );
    } else if status.neighbor_count == 0 && !neighborhood.is_known {
        report(
            "no_contacts",
            "No other member is reachable, so writes stay pending. Check the network connection and \
            that `lumen --version` matches the members', or restart with `--join` and a new ticket \
            from a member. Only if every other member is gone \
            for good, restart with `--new-network` and give the ticket from `lumen invite` to others."
                .into(),
        );
    } else if status.neighbor_count == 0 {
        report("no_contacts", "No other peer is reachable, so writes stay pending. Check the network connection, \
            restart with `--join` and a new ticket, or give the ticket from `lumen invite` to others.".into());
    } else if machine_count < REQUIRED_MACHINE_COUNT {
        report(
            "too_few_machines",
            format!(
                "Saving a write needs {REQUIRED_MACHINE_COUNT} machines, but the online \
            peers run on {machine_count}. Writes stay pending until more machines join: run `lumen invite`."
            ),
        );
    }
    let queuing_delay = services.network.get_queuing_delay();
    if queuing_delay >= MIN_REPORTED_QUEUING_DELAY {
        report(
            "congested",
            format!(
                "Other peers' responses take {queuing_delay:.1?} longer than usual, so requests are slow \
                and writes may be refused as overloaded. If this lasts, write less, or check the load \
                on this machine and its link."
            ),
        );
    }
    let offset_seconds = status.clock_offset_us / 1_000_000;
    if offset_seconds.abs() > MAX_UNREPORTED_CLOCK_OFFSET_SECONDS {
        let direction = if offset_seconds > 0 {
            "ahead of"
        } else {
            "behind"
        };
        report(
            "wrong_clock",
            format!(
                "The system clock is {} s {direction} network time. The peer uses network \
            time, but clients that sign their own records do not. Enable automatic time synchronization.",
                offset_seconds.abs()
            ),
        );
    }
    if status.store.unreadable_bytes > 0 {
        report(
            "disk_read_failed",
            format!(
                "{} bytes of the log files cannot be read. The peer keeps them, retries, and fetches \
            their records from other peers. Check the disk, its mount and the data directory.",
                status.store.unreadable_bytes
            ),
        );
    }
    if let Some(error) = &status.store.append_error {
        report(
            "disk_write_failed",
            format!(
                "Records cannot be stored: {error}. Free disk space, raise \
            `--disk-quota` or check the disk."
            ),
        );
    }
    if status.store.damaged_record_count > 0 {
        report(
            "damaged_records",
            format!(
                "{} records were damaged on disk. The peer fetches those that other peers have; check \
            the disk if the number grows.",
                status.store.damaged_record_count
            ),
        );
    }
    problems.extend(status.repair.find_problem());
    problems
}

#[test]
fn version_conflict_names_the_side_that_must_upgrade() {
    let get_message = |version| {
        describe_version_conflict(&[(PeerId([7; 32]), version)])
            .unwrap()
            .message
    };
    assert!(get_message(1).contains(&PeerId([7; 32]).to_string()));
    assert!(get_message(WIRE_VERSION + 1).ends_with("Upgrade lumen on this machine."));
    assert!(get_message(WIRE_VERSION - 1).ends_with("Their operators must upgrade lumen."));
}

pub(crate) fn describe_lost_writes(status: &PeerStatus) -> Option<Problem> {
    let finding = match (status.lost_write_count, status.has_uncounted_loss) {
        (0, false) => return None,
        (0, true) => "destroyed a part of the log and the count of the writes, so it is unknown whether a write is lost".into(),
        (count, has_uncounted_loss) => format!(
            "destroyed writes that may not have been saved (lost writes: {}{count})",
            if has_uncounted_loss { "at least " } else { "" }
        ),
    };
    let message = format!(
        "Damage on disk {finding}. The peer fetches the writes that other peers have. \
        Check the disk, and restart the peer if a missing log file has returned. \
        If this problem lasts, repeat the unfinished imports and the other writes that were pending. \
        Then run `lumen status --dismiss-lost-writes`."
    );
    Some(Problem::new("lost_writes", message))
}
