//! Builds the histories of these tests.

use lumen_core::{AddressRange, ChunkState, PeerId, SecretKey, Slice, Timestamp, VerifiedRecord};
use lumen_sim::checker::{
    Event, Inventory, Observation, Property, ReadOutcome, WriteOutcome, check_history,
};

pub const PEER_COUNT: u8 = 10;
pub const SAVE_SECONDS: i64 = 1000;
pub const LOAD_END_SECONDS: i64 = 3000;

pub fn get_peer_id(index: u8) -> PeerId {
    PeerId([index; 32])
}

pub fn get_time(seconds: i64) -> Timestamp {
    Timestamp(seconds * 1_000_000)
}

pub fn create_record(seconds: i64) -> VerifiedRecord {
    VerifiedRecord::sign(
        &SecretKey::from_bytes([1; 32]),
        Timestamp(seconds * 1_000_000),
        b"payload",
    )
    .unwrap()
}

pub fn create_pending_outcome(replica_indexes: &[u8]) -> WriteOutcome {
    WriteOutcome::Pending(replica_indexes.iter().copied().map(get_peer_id).collect())
}

/// Ten complete peers on their own machines. Peer 0 saved `record` at peers 1 to 3, and all have it.
pub struct History {
    pub events: Vec<Event>,
    pub record: VerifiedRecord,
}

impl History {
    pub fn new() -> Self {
        let record = create_record(SAVE_SECONDS);
        let mut history = Self {
            events: Vec::new(),
            record: record.clone(),
        }
        .add_write(
            record.bytes(),
            WriteOutcome::Saved([1, 2, 3].map(get_peer_id).into()),
        )
        .add_event(
            LOAD_END_SECONDS,
            Observation::Round {
                peer_id: get_peer_id(0),
                record_count: 0,
                byte_count: 300,
            },
        )
        .add_event(LOAD_END_SECONDS, Observation::LoadEnded);
        for index in 0..PEER_COUNT {
            history = history
                .add_event(
                    0,
                    Observation::PeerOnline {
                        peer_id: get_peer_id(index),
                        machine: index.to_string(),
                    },
                )
                .add_slice(0, index, AddressRange::FULL, ChunkState::Complete)
                .add_inventory(10, index, &[&record]);
        }
        history
    }

    pub fn add_event(mut self, seconds: i64, observation: Observation) -> Self {
        self.events.push(Event {
            time: Timestamp(seconds * 1_000_000),
            observation,
        });
        self
    }

    pub fn add_slice(
        self,
        seconds: i64,
        index: u8,
        range: AddressRange,
        state: ChunkState,
    ) -> Self {
        self.add_event(
            seconds,
            Observation::SliceChanged {
                peer_id: get_peer_id(index),
                slice: Slice::with_state(range, state),
            },
        )
    }

    pub fn add_write(self, record: &[u8], outcome: WriteOutcome) -> Self {
        let (peer_id, started_at) = (get_peer_id(0), Timestamp(SAVE_SECONDS * 1_000_000));
        self.add_event(
            SAVE_SECONDS,
            Observation::Write {
                peer_id,
                started_at,
                record: record.into(),
                outcome,
            },
        )
    }

    pub fn add_read(self, age_seconds: i64, outcome: ReadOutcome) -> Self {
        let (seconds, id) = (SAVE_SECONDS + age_seconds, self.record.id());
        self.add_event(
            seconds,
            Observation::Read {
                peer_id: get_peer_id(9),
                started_at: Timestamp(seconds * 1_000_000),
                id,
                outcome,
            },
        )
    }

    pub fn stop_peers(self, seconds: i64, indexes: &[u8]) -> Self {
        indexes.iter().fold(self, |history, index| {
            let peer_id = get_peer_id(*index);
            history.add_event(seconds, Observation::PeerOffline { peer_id })
        })
    }

    pub fn start_peers(self, seconds: i64, indexes: &[u8]) -> Self {
        indexes.iter().fold(self, |history, index| {
            let (peer_id, machine) = (get_peer_id(*index), index.to_string());
            history.add_event(seconds, Observation::PeerOnline { peer_id, machine })
        })
    }

    /// The indexes of the peers gain the record.
    pub fn add_copies(self, seconds: i64, indexes: &[u8]) -> Self {
        indexes.iter().fold(self, |history, index| {
            let observation = Observation::IndexChanged {
                peer_id: get_peer_id(*index),
                added_ids: vec![history.record.id().prefix()],
                removed_ids: Vec::new(),
            };
            history.add_event(seconds, observation)
        })
    }

    pub fn add_partition(self, seconds: i64, machine_count: u8) -> Self {
        self.add_event(
            seconds,
            Observation::Partitioned {
                machines: (0..machine_count).map(|index| index.to_string()).collect(),
            },
        )
    }

    /// The peer's disk is replaced by its image from `image_seconds`.
    pub fn restore_disk(self, seconds: i64, index: u8, image_seconds: i64) -> Self {
        let (peer_id, image_time) = (get_peer_id(index), get_time(image_seconds));
        let restore = Observation::DiskRestored {
            peer_id,
            image_time,
        };
        (self.add_event(seconds, Observation::DiskLost { peer_id })).add_event(seconds, restore)
    }

    /// Peer 8 runs `lumen recover` for the 10 seconds up to `seconds`.
    pub fn add_recovery(self, seconds: i64, error: Option<&str>) -> Self {
        let recovery = Observation::Recovered {
            peer_id: get_peer_id(8),
            started_at: get_time(seconds - 10),
            error: error.map(String::from),
        };
        self.add_event(seconds, recovery)
    }

    /// No address leads from the peers in `ring` to those in `indexes`.
    pub fn add_unreachable_peers(self, seconds: i64, ring: &[u8], indexes: &[u8]) -> Self {
        let collect_ids = |indexes: &[u8]| indexes.iter().copied().map(get_peer_id).collect();
        let unreachable_ids = vec![(collect_ids(ring), collect_ids(indexes))];
        self.add_event(
            seconds,
            Observation::ReachabilityChanged { unreachable_ids },
        )
    }

    pub fn add_inventory(
        self,
        seconds_after_load: i64,
        index: u8,
        records: &[&VerifiedRecord],
    ) -> Self {
        let inventory = Inventory {
            valid_ids: records.iter().map(|record| record.id()).collect(),
            ..Inventory::default()
        };
        self.add_event(
            LOAD_END_SECONDS + seconds_after_load,
            Observation::DiskInspected {
                peer_id: get_peer_id(index),
                inventory,
            },
        )
    }

    /// Returns the numbers of judged, partly judged and unjudged peers.
    pub fn count_peers(&self, property: Property) -> [usize; 3] {
        let counts = check_history(&self.events).judged_peers.count_peers()[&property];
        [counts.judged, counts.partly_judged, counts.unjudged]
    }

    pub fn has_violation(&self, property: Property) -> bool {
        let violations = check_history(&self.events).violations;
        violations
            .iter()
            .any(|violation| violation.property == property)
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[Property]) {
        let violations = check_history(&self.events).violations;
        let mut properties: Vec<_> = violations
            .iter()
            .map(|violation| violation.property)
            .collect();
        properties.dedup();
        assert_eq!(properties, expected, "{violations:#?}");
    }
}
