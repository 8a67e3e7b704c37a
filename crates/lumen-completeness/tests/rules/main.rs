//! The rules that need more than the model has: several ranges, wrong clocks, a stale view, or an
//! event between an answer and its look-up.

mod answers;
mod checks;
mod clocks;
mod holder_sets;
mod lost_evidence;
mod lost_replicas;
mod outages;
mod overload;
mod reverted_stores;
mod separation;

use std::sync::Arc;
use std::time::Duration;

use lumen_completeness::{
    Announcement, Answer, Claim, Completeness, Event, Gap, Holder, HolderSet, LogExtent,
    MergeLevel, Neighbor, Obstacle, Round, Tally, Verdict, Veto, View,
};
use lumen_core::{AddressRange, ChunkState, PeerId, RingMap, Slice, Timestamp};

const FULL: AddressRange = AddressRange::FULL;
const FIRST_HALF: AddressRange = AddressRange::new(0, 1 << 31);
const HOUR: Duration = Duration::from_hours(1);

fn get_id(number: u8) -> PeerId {
    PeerId([number; 32])
}

fn get_machine_id(number: u8) -> Arc<str> {
    number.to_string().into()
}

fn get_time(time: Duration) -> Timestamp {
    Timestamp(time.as_micros() as i64)
}

fn create_view(numbers: &[u8], state: ChunkState) -> View {
    let neighbors = numbers.iter().map(|&number| Neighbor {
        peer_id: get_id(number),
        machine_id: get_machine_id(number),
        slice: Slice::with_state(FULL, state),
        is_suspected: false,
    });
    View {
        known_range: FULL,
        neighbors: neighbors.collect(),
        ..View::default()
    }
}

fn create_claim(recorded_at: Timestamp, numbers: &[u8]) -> Claim {
    let holders = numbers.iter().map(|&number| Holder {
        peer_id: get_id(number),
        machine_id: get_machine_id(number),
        range: FULL,
    });
    Claim::from_holder_set(
        Arc::new(HolderSet::new(recorded_at, holders.collect())),
        Arc::default(),
    )
}

/// The extent of a process that has written `offsets` of the first log file by hour 2.
fn create_extent(process_id: u32, offsets: std::ops::Range<u64>) -> LogExtent {
    LogExtent {
        process_id,
        start: (0, offsets.start),
        end: (0, offsets.end),
        time: get_time(2 * HOUR),
    }
}

/// Peer 0, whose network time equals its monotonic time.
struct Peer {
    machine: Completeness,
    now: Duration,
}

impl Peer {
    fn start(claims: RingMap<Claim>, now: Duration, view: View) -> Self {
        let mut peer = Self {
            machine: Completeness::new(get_id(0), get_machine_id(0), claims),
            now,
        };
        peer.send_event(Event::TimeRead(Timestamp(now.as_micros() as i64)));
        peer.send_event(Event::SliceResized(FULL));
        peer.send_event(Event::ViewChanged(view));
        peer
    }

    fn found_network() -> Self {
        let mut peer = Self::start(
            RingMap::default(),
            HOUR,
            create_view(&[], ChunkState::Complete),
        );
        peer.send_event(Event::NetworkFounded);
        peer
    }

    fn send_event(&mut self, event: Event) {
        self.machine.handle_event(self.now, event);
    }

    fn finish_round(&mut self, number: u8, claim: Claim, level: Option<MergeLevel>) {
        self.send_event(Event::RoundFinished(Round {
            peer_id: get_id(number),
            version: self.machine.get_version(),
            started_at: self.now,
            remote_chunks: Slice::with_state(FULL, ChunkState::Complete)
                .chunks()
                .to_vec(),
            remote_claims: vec![(FULL, claim)],
            level,
        }));
    }

    fn get_state(&self, address: u32) -> Option<ChunkState> {
        self.machine.build_slice().get_state_at(address)
    }

    fn get_claim(&self, address: u32) -> &Claim {
        self.machine.claims().get(address).unwrap()
    }

    fn list_holders(&self, address: u32) -> Vec<u8> {
        let holders = self.get_claim(address).last_holders.holders.iter();
        holders.map(|holder| holder.peer_id.0[0]).collect()
    }

    /// What a round would tell another peer about address 0.
    fn get_remote_claim(&self) -> Claim {
        let claims = (self.machine).list_claims_since(self.now, FULL, self.machine.get_version());
        claims[0].1.clone()
    }

    fn get_answer(&self) -> Answer {
        self.machine.get_answer(self.now, FULL)
    }
}

fn is_proven(answers: &[Answer]) -> bool {
    let mut tally = Tally::default();
    for (number, answer) in (0..).zip(answers) {
        tally.add_holder(get_id(number), &get_machine_id(number));
        tally.set_answer(get_id(number), answer.clone());
    }
    tally.is_proven()
}

/// A founder with the holders 1 to 4, of which all but 1 depart after `cause`.
fn lose_three_holders(cause: impl Fn(&mut Peer)) -> Peer {
    let mut peer = Peer::found_network();
    let view = create_view(&[1, 2, 3, 4], ChunkState::Complete);
    peer.send_event(Event::ViewChanged(view));
    peer.send_event(Event::Tick);
    cause(&mut peer);
    peer.send_event(Event::ViewChanged(create_view(&[1], ChunkState::Complete)));
    for _ in 0..2 {
        peer.send_event(Event::Tick);
        peer.now += Duration::from_mins(1);
    }
    peer
}
