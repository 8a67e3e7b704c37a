//! What clients, fault injectors and disk inspections observed during a run.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use lumen_core::{AddressRange, IdPrefix, PeerId, PublicKey, RecordId, Slice, Timestamp};
use serde::{Deserialize, Serialize};

use super::Inventory;

/// The name under which the test knows a machine, whatever its peers advertise.
pub type MachineName = String;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// True time, without any injected offset. For a request, the time of its response.
    pub time: Timestamp,
    /// What was observed.
    pub observation: Observation,
}

/// An observation. Record the start of a fault before injecting it, and its end after removing it.
///
/// The histories of `lumen-bench` identify a variant by its index, so new variants go last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Observation {
    /// The peer started or resumed on `machine`.
    PeerOnline {
        peer_id: PeerId,
        machine: MachineName,
    },
    /// The peer was killed, stopped or suspended.
    PeerOffline { peer_id: PeerId },
    /// A peer with a writable disk exited by itself or refused to start.
    PeerFailed { message: String },
    /// The peer's status showed a new slice. Sample it about once a second; a history with
    /// `SaveInspected` needs every change.
    SliceChanged { peer_id: PeerId, slice: Slice },
    /// The peer's disk was destroyed, erased or replaced by an old image.
    DiskLost { peer_id: PeerId },
    /// Bytes on the peer's disk were flipped.
    DiskDamaged { peer_id: PeerId },
    /// The peer's disk started or ceased to be full, failing or slow.
    DiskImpaired { peer_id: PeerId, is_impaired: bool },
    /// The peer's impaired disk has a low quota or capacity, until it ceases to be impaired.
    SpaceLimited { peer_id: PeerId },
    /// Traffic between `machines` and all others is blocked in at least one direction.
    Partitioned { machines: BTreeSet<MachineName> },
    /// Every partition ended.
    Healed,
    /// The clock of `machine` is now true time plus `offset_us`. The default is 0.
    ClockSet {
        machine: MachineName,
        offset_us: i64,
    },
    /// Writes paused and every fault other than churn ended. The latest such event starts the
    /// convergence deadline.
    LoadEnded,
    /// A client submitted `record`, valid or not, to the peer at `started_at`.
    Write {
        peer_id: PeerId,
        started_at: Timestamp,
        #[serde(with = "hex")]
        record: Vec<u8>,
        outcome: WriteOutcome,
    },
    /// A client asked the peer for the current result of an earlier write.
    WriteQueried {
        peer_id: PeerId,
        id: RecordId,
        outcome: WriteOutcome,
    },
    /// A client asked the peer for the record `id` at `started_at`.
    Read {
        peer_id: PeerId,
        started_at: Timestamp,
        id: RecordId,
        outcome: ReadOutcome,
    },
    /// A round requested on an otherwise idle connection moved `record_count` records and
    /// `byte_count` transport bytes, both directions together.
    Round {
        peer_id: PeerId,
        record_count: u64,
        byte_count: u64,
    },
    /// When the record `id` was reported as saved, these of its author and replicas had it fsynced.
    /// Optional: only a simulated disk can tell.
    SaveInspected {
        id: RecordId,
        durable_peer_ids: Vec<PeerId>,
    },
    /// Just after the peer deleted the record `id`, these peers had it fsynced. The search may stop
    /// at 4 machines. Optional.
    DeletionInspected {
        peer_id: PeerId,
        id: RecordId,
        durable_peer_ids: Vec<PeerId>,
    },
    /// `range` became `complete` with `stored_ids` in it. The peer's process started, or the range
    /// joined its slice or ceased to be complete, at `started_at`. Optional.
    CaughtUp {
        peer_id: PeerId,
        started_at: Timestamp,
        range: AddressRange,
        stored_ids: BTreeSet<IdPrefix>,
    },
    /// The content of the peer's disk. Required after `LoadEnded` for every surviving disk, online
    /// or not. Repeat it until the peer has converged or 10 minutes have passed.
    DiskInspected {
        peer_id: PeerId,
        inventory: Inventory,
    },
    /// The peer started with tickets that list `contact_ids`. Optional: without it, the peer counts
    /// as able to join.
    TicketUsed {
        peer_id: PeerId,
        contact_ids: Vec<PeerId>,
    },
    /// The run ends at a fixed time instead of waiting for every peer's deadline. A peer then also
    /// fails if it spends the minute before its last inspection `syncing` or without a slice.
    RunTruncated,
    /// No chain of surviving addresses, in either direction, connects the peer to one that has a
    /// slice, or to enough of them to save a write while others are online. Optional.
    RingUnreachable { peer_id: PeerId },
    /// The peer's index gained and lost these records since its previous sample, at most a second
    /// ago. Optional: without it, only the copies that a `saved` response names are known.
    IndexChanged {
        peer_id: PeerId,
        added_ids: Vec<IdPrefix>,
        removed_ids: Vec<IdPrefix>,
    },
    /// A client requested a page of a listing, or a whole export, at `started_at`. `ids` are the
    /// hashes of the returned records, in their order.
    Listing {
        peer_id: PeerId,
        started_at: Timestamp,
        scope: ListingScope,
        ids: Vec<RecordId>,
        uncovered_ranges: Vec<AddressRange>,
    },
    /// A `leave` that began at `started_at` succeeded. `copies` has each record that was still on
    /// the peer's disk, with the peers that had it fsynced.
    Left {
        peer_id: PeerId,
        started_at: Timestamp,
        copies: Vec<(RecordId, Vec<PeerId>)>,
    },
    /// Follows `DiskLost` if the new disk is the peer's own image from `image_time`.
    DiskRestored {
        peer_id: PeerId,
        image_time: Timestamp,
    },
    /// The peer's link or rate limit started or ceased to be so slow that writes may time out.
    LinkImpaired { peer_id: PeerId, is_impaired: bool },
    /// Until the next `FaultsResumed`, the only faults are churn and the loss of 5% of the machines.
    /// Every machine that other faults took has returned with its disk, or `lumen recover` has run.
    /// Optional: without it, A2 and A3 are not judged.
    FaultsEnded { is_saturated: bool },
    /// Other faults may occur again.
    FaultsResumed,
    /// A `lumen recover` for the whole ring, which started at the peer at `started_at`, has ended.
    Recovered {
        peer_id: PeerId,
        started_at: Timestamp,
        error: Option<String>,
    },
    /// When a write of the record `id` was reported as pending with 3 replicas, these peers had it
    /// fsynced. The search may stop at 4 machines. Optional.
    PendingWriteInspected {
        id: RecordId,
        durable_peer_ids: Vec<PeerId>,
    },
    /// Peers on `machine` can now be contacted only through a public peer, or again directly.
    /// Optional: machines are public by default.
    NatChanged {
        machine: MachineName,
        is_behind_nat: bool,
    },
    /// Each ring from which no chain of surviving addresses leads to some online peers, with those
    /// peers. Sample it every 5 s. Optional.
    ReachabilityChanged {
        unreachable_ids: Vec<(BTreeSet<PeerId>, BTreeSet<PeerId>)>,
    },
    /// The peer listed these neighbors at both the start and the end of a write that ends now. Beside a
    /// partition, which can take the introducers of peers behind NAT, A1 then counts only those. Optional.
    NeighborsKept {
        peer_id: PeerId,
        neighbor_ids: Vec<PeerId>,
    },
    /// The network has the default replication, so A4 permits no recovery after the loss of 2 of 8 holders. Optional.
    DefaultReplicationUsed,
    /// A search of all files of the online peer found the payloads of these records. Optional.
    BytesFound { peer_id: PeerId, ids: Vec<RecordId> },
}

/// The records for which a response to a listing accounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListingScope {
    /// The lowest ID.
    pub first_id: IdPrefix,
    /// The cursor of the next page; `None` at the end of the ring.
    pub end_id: Option<IdPrefix>,
    /// The earliest timestamp, inclusive.
    pub since: Option<Timestamp>,
    /// The latest timestamp, exclusive.
    pub until: Option<Timestamp>,
    /// The only author.
    pub author: Option<PublicKey>,
    /// The payloads that the filter selects are exactly those that start with this text.
    pub payload_prefix: String,
    /// The ascending IDs that earlier runs of an incremental listing have returned.
    pub known_ids: Vec<IdPrefix>,
}

/// The response to a write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteOutcome {
    /// Saved, with the acknowledging peers.
    Saved(Vec<PeerId>),
    /// In the author's outbox, with the peers that have stored it so far.
    Pending(Vec<PeerId>),
    /// Refused, with the error code.
    Refused(String),
    /// An error for the whole request, no response, or a query for an unknown write.
    Failed,
    /// The client stopped waiting before the timeout.
    Canceled,
}

/// The response to a read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadOutcome {
    /// The returned bytes, for which a quorum has excluded a withdrawal.
    Found(#[serde(with = "hex")] Vec<u8>),
    /// A confirmed absence.
    NotFound,
    /// `unavailable`, another error, or no response.
    Unavailable,
    /// A confirmed absence, with the hashes of the returned retractions.
    Withdrawn(Vec<RecordId>),
    /// Like `Found`, without that quorum.
    Unconfirmed(#[serde(with = "hex")] Vec<u8>),
    /// Like `Withdrawn`, without a quorum, so it can lack a further retraction.
    UnconfirmedWithdrawal(Vec<RecordId>),
}

/// Appends `events` to a history in JSON Lines.
pub fn write_history(mut writer: impl Write, events: &[Event]) -> io::Result<()> {
    for event in events {
        serde_json::to_writer(&mut writer, event)?;
        writer.write_all(b"\n")?;
    }
    writer.flush()
}

/// Reads a history in JSON Lines. The histories of several machines merge by concatenation.
pub fn read_history(reader: impl Read) -> serde_json::Result<Vec<Event>> {
    serde_json::Deserializer::from_reader(io::BufReader::new(reader))
        .into_iter()
        .collect()
}

impl ReadOutcome {
    /// Whether the answer says that no quorum has decided it.
    pub(super) fn lacks_quorum(&self) -> bool {
        matches!(
            self,
            Self::Unavailable | Self::Unconfirmed(_) | Self::UnconfirmedWithdrawal(_)
        )
    }
}
