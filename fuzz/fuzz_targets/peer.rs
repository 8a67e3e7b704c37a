//! Service messages and state files, parsed and acted on by a whole peer in the simulator.
//!
//! The input is: mode, service or state file index, content. The content is the frames of a mock
//! neighbor's request, the frames of each of its responses, or a state file without its checksum.
#![no_main]

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::time::Duration;

use lumen_core::VerifiedRecord;
use lumen_fuzz::{
    SEPARATOR, append_checksum, create_records, split_parts, write_file, write_seeds,
};
use lumen_net::{
    FrameReceiver, FrameSender, MAX_FRAME_BYTES, Network, PeerAddress, Service, Stream,
};
use lumen_peer::reads::ListQuery;
use lumen_sim::{MockPeer, SimulatedPeer, Simulation, run_simulation};
use lumen_store::Origin;
use tokio::time::{Instant, sleep, timeout};

const REQUEST_MODE: u8 = 0;
const RESPONSE_MODE: u8 = 1;
const PAGE_BYTES: usize = 4096;
const STATE_FILE_MODE: u8 = 2;
/// A peer sends a write only if this many other machines can acknowledge it.
const WRITE_QUORUM: usize = 3;
const STEP_DURATION: Duration = Duration::from_secs(2);
const SERVICES: [Service; 5] = [
    Service::Membership,
    Service::Sync,
    Service::Slice,
    Service::Write,
    Service::Read,
];

static RECORDS: LazyLock<Vec<VerifiedRecord>> = LazyLock::new(|| create_records(4, 4));

/// Takes a stream, or returns it for the mock's default handling.
type Interceptor = Box<dyn Fn(Stream) -> Option<Stream> + Send + Sync>;

libfuzzer_sys::fuzz_target!(init: write_seeds("peer", create_seeds()), |input: &[u8]| {
    if let [mode @ ..=STATE_FILE_MODE, index, content @ ..] = input {
        run_simulation(0, async |simulation| {
            let index = usize::from(*index);
            let needs_quorum = (*mode, SERVICES[index % SERVICES.len()]) == (RESPONSE_MODE, Service::Write);
            let fixture = Fixture::start(&simulation, if needs_quorum { WRITE_QUORUM } else { 1 }).await;
            fixture.apply_input(*mode, index, content).await
        });
    }
});

/// A peer with 2 records, and mock neighbors that advertise the whole ring as complete.
struct Fixture {
    peer: SimulatedPeer,
    address: PeerAddress,
    mock_network: Arc<Network>,
    interceptor: Arc<OnceLock<Interceptor>>,
}

impl Fixture {
    async fn start(simulation: &Simulation, mock_count: usize) -> Self {
        let peer = simulation.add_peers(1).await.remove(0);
        peer.peer()
            .store()
            .append_records(&RECORDS[..2], Origin::Replica)
            .unwrap();
        let (ticket, interceptor) = (
            peer.peer().create_ticket(),
            Arc::<OnceLock<Interceptor>>::default(),
        );
        let mut networks = Vec::new();
        for index in 0..mock_count {
            let (mock, interceptor) = (MockPeer::start(simulation), interceptor.clone());
            let intercept_stream = move |stream| match interceptor.get() {
                Some(intercept_stream) => intercept_stream(stream),
                None => Some(stream),
            };
            mock.join_ring(simulation, &format!("mock-{index}"), intercept_stream)
                .await;
            networks.push(mock.network);
        }
        sleep(STEP_DURATION).await;
        Self {
            peer,
            address: ticket.contacts[0].clone(),
            mock_network: networks.remove(0),
            interceptor,
        }
    }

    async fn apply_input(&self, mode: u8, index: usize, content: &[u8]) {
        let (service, content) = (SERVICES[index % SERVICES.len()], content.to_vec());
        match mode {
            REQUEST_MODE => {
                let stream = self.mock_network.open_stream(&self.address, service).await;
                send_frames(stream.unwrap(), content).await;
                sleep(STEP_DURATION).await;
            }
            RESPONSE_MODE => {
                let _ = self.interceptor.set(Box::new(move |stream| {
                    if stream.service != service {
                        return Some(stream);
                    }
                    tokio::spawn(send_frames(stream, content.clone()));
                    None
                }));
                Self::restart_and_call_peer(&self.peer).await;
            }
            _ => {
                self.peer.kill();
                let files = self.read_state_files();
                write_file(
                    &self.peer.disk(),
                    &files[index % files.len()].0,
                    &encode_state_file(&content),
                );
                Self::restart_and_call_peer(&self.peer).await;
            }
        }
        for record in lumen_store::read_stored_records(self.peer.disk().mount()).unwrap() {
            VerifiedRecord::verify(record.bytes().clone()).unwrap();
        }
    }

    /// Makes `peer` send requests of every service.
    async fn restart_and_call_peer(peer: &SimulatedPeer) {
        let Ok(peer) = peer.try_start().await else {
            return;
        };
        sleep(STEP_DURATION).await;
        let query = ListQuery::new(10);
        let (read, page, _) = tokio::join!(
            timeout(STEP_DURATION, peer.read_record(RECORDS[2].id())),
            timeout(STEP_DURATION, peer.list_records(query)),
            timeout(
                STEP_DURATION,
                peer.write_records(vec![RECORDS[3].bytes().clone()], STEP_DURATION)
            ),
        );
        if let Ok(Ok(record)) = read {
            assert_eq!(record.bytes(), RECORDS[2].bytes());
        }
        for record in page.into_iter().flatten().flat_map(|page| page.records) {
            VerifiedRecord::verify(record.bytes().clone()).unwrap();
        }
        peer.get_status();
    }

    fn read_state_files(&self) -> Vec<(String, Arc<Vec<u8>>)> {
        let files = self.peer.disk().read_files().into_iter();
        files.filter(|(name, _)| name.ends_with(".state")).collect()
    }
}

fn encode_state_file(content: &[u8]) -> Vec<u8> {
    let copy = append_checksum(content);
    let mut file = copy.clone();
    file.resize(copy.len().next_multiple_of(PAGE_BYTES), 0);
    file.extend(copy);
    file
}

async fn send_frames(mut stream: Stream, frames: Vec<u8>) {
    for frame in split_parts(&frames) {
        let _ = stream.sender.send_frame(frame).await;
    }
    while let Ok(Ok(_)) = timeout(
        2 * STEP_DURATION,
        stream.receiver.receive_frame(MAX_FRAME_BYTES),
    )
    .await
    {}
}

/// Returns the forwarded frames, separated as in an input.
async fn forward_frames(mut receiver: FrameReceiver, mut sender: FrameSender) -> Vec<u8> {
    let mut frames = Vec::new();
    while let Ok(frame) = receiver.receive_frame(MAX_FRAME_BYTES).await {
        let _ = sender.send_frame(&frame).await;
        frames.push(frame);
    }
    frames.join(SEPARATOR)
}

/// Captures real traffic: the mocks forward every stream to the first peer, while others join.
fn create_seeds() -> Vec<Vec<u8>> {
    run_simulation(0, async |simulation| {
        let fixture = Fixture::start(&simulation, WRITE_QUORUM).await;
        let seeds = Arc::new(Mutex::new(BTreeSet::new()));
        for (index, (name, file)) in fixture.read_state_files().iter().enumerate() {
            let content = &file[file.len().next_multiple_of(2 * PAGE_BYTES) / 2..file.len() - 4];
            assert_eq!(encode_state_file(content), **file, "{name}");
            seeds
                .lock()
                .unwrap()
                .insert([&[STATE_FILE_MODE, index as u8], content].concat());
        }
        let handles = (
            fixture.mock_network.clone(),
            fixture.address.clone(),
            seeds.clone(),
        );
        let joined_at = Instant::now() + 10 * STEP_DURATION;
        let _ = fixture.interceptor.set(Box::new(move |incoming| {
            // Forwarded membership responses would keep the joiners from using the mocks.
            if incoming.service == Service::Membership && Instant::now() < joined_at {
                return Some(incoming);
            }
            let (network, address, seeds) = handles.clone();
            tokio::spawn(async move {
                let Ok(outgoing) = network.open_stream(&address, incoming.service).await else {
                    return;
                };
                let (request, response) = tokio::join!(
                    forward_frames(incoming.receiver, outgoing.sender),
                    forward_frames(outgoing.receiver, incoming.sender),
                );
                for (mode, frames) in [(REQUEST_MODE, request), (RESPONSE_MODE, response)] {
                    seeds
                        .lock()
                        .unwrap()
                        .insert([vec![mode, incoming.service as u8], frames].concat());
                }
            });
            None
        }));
        for _ in 0..5 {
            Fixture::restart_and_call_peer(&simulation.create_peer(simulation.allocate_machine()))
                .await;
            sleep(2 * STEP_DURATION).await;
        }
        Vec::from_iter(seeds.lock().unwrap().clone())
    })
}
