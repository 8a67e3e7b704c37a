//! The history file of one machine: what its clients, faults and disk inspections observed.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use anyhow::Context;
use lumen_core::{AddressRange, PeerId, RecordId, Timestamp, append_to_record_stream};
use lumen_peer::PeerStatus;
use lumen_sim::checker::{Inventory, Observation};
use serde::{Deserialize, Serialize};

use crate::check::Partition;
use crate::plan::Plan;
use crate::process_usage::MachineTimes;

/// The name includes the format version.
const HISTORY_FILE: &str = "history-v2";

/// The first bytes of a peer ID. Replica IDs are the largest part of a summary.
pub type PeerIdPrefix = [u8; 6];

pub fn truncate_peer_id(peer_id: PeerId) -> PeerIdPrefix {
    std::array::from_fn(|index| peer_id.0[index])
}

/// An entry of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The command started or restarted.
    Started { machine_index: u32, plan: Plan },
    /// The machine still runs. The last entry before a crash gives the crash's time.
    Heartbeat,
    /// Every disk has had its final inspection.
    Finished,
    /// An observation that the checker takes as it is.
    Observed(Observation),
    /// The response to the submission of a planned record or, if `is_query`, to a later query.
    Write {
        peer_id: PeerId,
        record_index: u64,
        is_query: bool,
        response: WriteResponse,
    },
    /// The response to a read. An index beyond the plan's is a record that nobody writes.
    Read {
        peer_id: PeerId,
        record_index: u64,
        latency_us: u32,
        response: ReadResponse,
    },
    /// The disk's content, read between `started_at` and the entry's time.
    Inspected {
        peer_id: PeerId,
        started_at: Timestamp,
        inventory: Inventory,
    },
    /// The peer that started or resumed at `started_at` first reported its slice as complete.
    CaughtUp {
        peer_id: PeerId,
        started_at: Timestamp,
        fetched_record_count: u64,
    },
    /// The use of resources since the previous such entry.
    Usage(Usage),
    /// The part of the previous entry that belongs to the public peers of an emulated network.
    PublicUsage(Usage),
    /// The counters of the peers' rounds since the previous such entry.
    SyncUsage(SyncUsage),
    /// The machines' own schedule has this partition. Only machine 0 records it.
    PartitionScheduled(Partition),
    /// The response to a read of a record of the archive.
    ArchiveRead {
        peer_id: PeerId,
        record_index: u64,
        latency_us: u32,
        response: ReadResponse,
    },
    /// The parts of a running peer's slice in which its store differs from the archive.
    ArchiveInspected {
        peer_id: PeerId,
        started_at: Timestamp,
        differing_ranges: Vec<AddressRange>,
    },
    /// The peer's process starts now, with a week-old disk.
    Returning {
        peer_id: PeerId,
        slot_index: u16,
        deleted_record_count: usize,
    },
    /// The covered parts of a listing's page that differ from the archive.
    ArchiveListed {
        peer_id: PeerId,
        differing_ranges: Vec<AddressRange>,
    },
    /// The output of an export, whose cursor has the `ids` of the machine's earlier such entries.
    Exported {
        peer_id: PeerId,
        started_at: Timestamp,
        ids: Vec<RecordId>,
        uncovered_ranges: Vec<AddressRange>,
    },
    /// The response to `leave`. The disk is inspected before the request, and after a success.
    Leave {
        peer_id: PeerId,
        started_at: Timestamp,
        has_left: bool,
    },
    /// A read and a listing of a record that started after its retraction was saved.
    WithdrawalChecked {
        peer_id: PeerId,
        id: RecordId,
        saved_at: Timestamp,
        read: WithdrawalAnswer,
        listing: WithdrawalAnswer,
    },
    /// The use of the machine's cores since the previous such entry.
    MachineTimes(MachineTimes),
    /// A peer that returned with a week-old disk is complete.
    ReturnProfiled(ReturnProfile),
}

/// Where the time of a return went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReturnProfile {
    pub duration_ms: u32,
    /// The steps of the peer's `caught up` log line, and its use of the core and the link.
    pub times_ms: BTreeMap<String, u32>,
}

/// What an answer about a withdrawn record has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WithdrawalAnswer {
    Retraction,
    Record,
    Neither,
    /// It is an error, or says that no quorum has confirmed it.
    Unconfirmed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteResponse {
    Saved(Vec<PeerIdPrefix>),
    Pending(Vec<PeerIdPrefix>),
    Refused(String),
    Overloaded,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReadResponse {
    /// Exactly the bytes of the planned record.
    Exact,
    OtherBytes(Vec<u8>),
    NotFound,
    Unavailable,
}

/// Sums over the running peers of a machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub peer_seconds: f32,
    pub cpu_seconds: f32,
    pub bytes_sent: f32,
    pub anonymous_mib_seconds: f32,
    pub max_anonymous_mib: f32,
}

impl Usage {
    pub fn add_usage(&mut self, other: Self) {
        self.peer_seconds += other.peer_seconds;
        self.cpu_seconds += other.cpu_seconds;
        self.bytes_sent += other.bytes_sent;
        self.anonymous_mib_seconds += other.anonymous_mib_seconds;
        self.max_anonymous_mib = self.max_anonymous_mib.max(other.max_anonymous_mib);
    }
}

/// Sums over the running peers of a machine. Both peers of a round count its bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SyncUsage {
    pub round_count: u64,
    pub records_received: u64,
    pub duplicate_records_received: u64,
    pub discovery_bytes: u64,
    pub transfer_bytes: u64,
}

impl SyncUsage {
    pub fn from_status(status: &PeerStatus) -> Self {
        let status = &status.sync;
        Self {
            round_count: status.round_count,
            records_received: status.records_received,
            duplicate_records_received: status.duplicate_records_received,
            discovery_bytes: status.discovery_bytes,
            transfer_bytes: status.transfer_bytes,
        }
    }

    /// Applies `combine` to each pair of counters.
    pub fn combine_counters(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            round_count: combine(self.round_count, other.round_count),
            records_received: combine(self.records_received, other.records_received),
            duplicate_records_received: combine(
                self.duplicate_records_received,
                other.duplicate_records_received,
            ),
            discovery_bytes: combine(self.discovery_bytes, other.discovery_bytes),
            transfer_bytes: combine(self.transfer_bytes, other.transfer_bytes),
        }
    }
}

/// An open history file: length-prefixed pairs of a time and an entry.
pub struct History(File);

impl History {
    /// Opens or creates the history in `directory`, passes each of its entries to `visit_entry`, and
    /// removes a torn last entry.
    pub fn open(
        directory: &Path,
        mut visit_entry: impl FnMut(Timestamp, Entry) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let path = directory.join(HISTORY_FILE);
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)
            .with_context(|| format!("cannot open {}", path.display()))?;
        let (mut reader, mut valid_length) = (BufReader::new(&file), 0);
        while let Some(frame) = read_frame(&mut reader)? {
            let (time, entry) = postcard::from_bytes(&frame).with_context(|| {
                format!(
                    "invalid entry at offset {valid_length} of {}",
                    path.display()
                )
            })?;
            visit_entry(time, entry)?;
            valid_length += (size_of::<u32>() + frame.len()) as u64;
        }
        file.set_len(valid_length)?;
        Ok(Self(file))
    }

    /// Appends without a buffer, so that the entry survives SIGKILL.
    pub fn append_entry(&self, time: Timestamp, entry: &Entry) -> anyhow::Result<()> {
        let mut frame = Vec::new();
        append_to_record_stream(&mut frame, &postcard::to_vec(&(time, entry))?);
        (&self.0)
            .write_all(&frame)
            .context("cannot append to the history")
    }

    pub async fn sync_file(&self) -> anyhow::Result<()> {
        let file = self.0.try_clone()?;
        Ok(tokio::task::spawn_blocking(move || file.sync_data()).await??)
    }
}

/// Returns `None` at the end of the file, and at a truncated or zero-filled frame.
fn read_frame(reader: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut header = [0; size_of::<u32>()];
    match reader.read_exact(&mut header) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let (length, mut frame) = (u32::from_be_bytes(header), Vec::new());
    reader.take(length.into()).read_to_end(&mut frame)?;
    Ok((length > 0 && frame.len() == length as usize).then_some(frame))
}

#[test]
fn history_continues_after_a_torn_entry() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    for (time, torn_bytes) in [(1, &[0, 0][..]), (2, &[0, 0, 0, 9, 1]), (3, &[0; 16])] {
        let history = History::open(directory.path(), |_, _| Ok(()))?;
        history.append_entry(Timestamp(time), &Entry::Heartbeat)?;
        (&history.0).write_all(torn_bytes)?;
    }
    let mut times = Vec::new();
    History::open(directory.path(), |time, _| {
        times.push(time.0);
        Ok(())
    })?;
    assert_eq!(times, [1, 2, 3]);
    Ok(())
}
