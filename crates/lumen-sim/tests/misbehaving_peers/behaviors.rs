//! A complete holder that misbehaves in one way: in its responses, which include those of a catch-up
//! source, and in the rounds, writes and pushes that it keeps starting with every peer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{IdPrefix, Record, Timestamp, VerifiedRecord};
use lumen_net::{
    FrameSender, MAX_FRAME_BYTES, NetError, PeerAddress, Service, Stream, decode_message,
    encode_batch,
};
use lumen_peer::reads::ScanRequest;
use lumen_peer::replication::frame::{CompressedBatch, Purpose, SessionRequest, SyncFrame};
use lumen_peer::writes::message::ReceiverRole;
use lumen_quorum::Ballot;
use lumen_sim::mock_messages::{
    create_coordinator_role, create_scan_response, create_store_request,
};
use lumen_sim::{MockPeer, Simulation, run_simulation};
use lumen_sync::RoundInput;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::sleep;

use crate::allocator::assert_peak_heap_below;
use crate::support::{accept_round, create_round_input, discard_frames, get_address, start_round};
use crate::workload::{check_honest_peers, start_honest_peers};

/// Shorter than every stall threshold.
const FRAME_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
const PAYLOAD_BYTES: usize = 100;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    ForgedRecords,
    FutureRecords,
    DecompressionBombs,
    Garbage,
    Stall,
    /// Reconciles records that do not exist, and announces them in empty batches. Its scans cover one ID.
    EmptyBatches,
    /// Offers IDs without end, and sends no record.
    EndlessOffers,
    /// Agrees with a joiner that there are no records.
    EmptyStore,
}

struct MockHolder {
    simulation: Simulation,
    peer: MockPeer,
    behavior: Behavior,
    invalid_record: Record,
    round_input: RoundInput,
    requested_services: Mutex<BTreeSet<Service>>,
    catch_up_request_count: Mutex<usize>,
    invalid_record_request_count: Mutex<usize>,
}

fn create_random_ids(simulation: &Simulation, id_count: usize) -> Vec<IdPrefix> {
    simulation.with_rng(|rng| (0..id_count).map(|_| IdPrefix(rng.random())).collect())
}

fn create_invalid_record(simulation: &Simulation, is_future: bool) -> Record {
    let offset = Duration::from_secs(if is_future { 86_400 } else { 0 });
    let timestamp = simulation.get_true_time().saturating_add(offset);
    let record = VerifiedRecord::sign(&simulation.create_key(), timestamp, &[0; PAYLOAD_BYTES]);
    let mut bytes = record.unwrap().bytes().to_vec();
    bytes[50] ^= u8::from(!is_future);
    Record::decode(bytes.into()).unwrap()
}

/// The batch of `record`, with a payload column of 32 KiB that expands to 1 GiB.
fn create_decompression_bomb(record: &Record) -> Bytes {
    const ZSTD_FORMAT: u8 = 1;
    const ZSTD_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 0x38];
    // Each run-length block holds 128 KiB of zeros.
    const BLOCK: [u8; 4] = [2, 0, 0x10, 0];
    const LAST_BLOCK: [u8; 4] = [3, 0, 0x10, 0];
    let batch = encode_batch([record]);
    let columns = &batch[1..batch.len() - PAYLOAD_BYTES];
    [
        &[ZSTD_FORMAT],
        columns,
        &ZSTD_HEADER,
        &BLOCK.repeat(8191),
        &LAST_BLOCK,
    ]
    .concat()
    .into()
}

impl MockHolder {
    async fn start(simulation: &Simulation, behavior: Behavior) -> Arc<Self> {
        let ids = create_random_ids(
            simulation,
            if behavior == Behavior::EmptyStore {
                0
            } else {
                1000
            },
        );
        let holder = Arc::new(Self {
            simulation: simulation.clone(),
            peer: MockPeer::start(simulation),
            behavior,
            invalid_record: create_invalid_record(simulation, behavior == Behavior::FutureRecords),
            round_input: create_round_input(ids.into_iter().map(|id| (id, Timestamp(0)))),
            requested_services: Mutex::default(),
            catch_up_request_count: Mutex::default(),
            invalid_record_request_count: Mutex::default(),
        });
        let server = holder.clone();
        let intercept_stream = move |stream| server.clone().intercept_stream(stream);
        holder
            .peer
            .join_ring(simulation, "mock", intercept_stream)
            .await;
        for peer in simulation.get_peers() {
            tokio::spawn(holder.clone().send_requests(get_address(&peer)));
        }
        sleep(Duration::from_secs(5)).await;
        holder
    }

    fn create_batch(&self) -> Bytes {
        match self.behavior {
            Behavior::ForgedRecords | Behavior::FutureRecords => {
                encode_batch([&self.invalid_record])
            }
            Behavior::DecompressionBombs => create_decompression_bomb(&self.invalid_record),
            Behavior::Garbage => self.simulation.with_rng(|rng| {
                (0..rng.random_range(0..200))
                    .map(|_| rng.random::<u8>())
                    .collect()
            }),
            _ => encode_batch([]),
        }
    }

    fn intercept_stream(self: Arc<Self>, stream: Stream) -> Option<Stream> {
        if stream.service == Service::Membership {
            return Some(stream);
        }
        self.requested_services.lock().insert(stream.service);
        tokio::spawn(async move { self.send_response(stream).await });
        None
    }

    async fn send_response(&self, mut stream: Stream) -> Result<(), NetError> {
        let request = stream.receiver.receive_frame(MAX_FRAME_BYTES).await?;
        let purpose = decode_message(&request).map(|request: SessionRequest| request.purpose);
        if (stream.service, purpose.ok()) == (Service::Sync, Some(Purpose::CatchUp)) {
            *self.catch_up_request_count.lock() += 1;
        }
        let sender = &mut stream.sender;
        match (self.behavior, stream.service, &request[..]) {
            (Behavior::Stall, ..) => std::future::pending().await,
            (Behavior::Garbage, ..) => sender.send_frame(&self.create_batch()).await,
            // `Get`, answered by `Found`.
            (_, Service::Read, [0, id @ ..]) => {
                if id.starts_with(&self.invalid_record.id().0) {
                    *self.invalid_record_request_count.lock() += 1;
                }
                let response = (0u8, Ballot::default(), self.invalid_record.bytes());
                sender.send_message(&response).await
            }
            (Behavior::EmptyBatches, Service::Read, _) => {
                let first_id = decode_scan_request(&request).scope.first_id;
                sender
                    .send_message(&create_scan_response(first_id, None))
                    .await
            }
            (_, Service::Read, _) => {
                sender
                    .send_message(&create_scan_response(
                        decode_scan_request(&request).scope.last_id,
                        Some(self.create_batch()),
                    ))
                    .await
            }
            (_, Service::Sync, _) => {
                let request: SessionRequest = decode_message(&request)?;
                accept_round(sender, &request, self.round_input.clone()).await?;
                self.continue_round(stream).await
            }
            // `Accepted`, repeated in place of an acknowledgement.
            _ => loop {
                sender.send_message(&0u8).await?;
                sleep(FRAME_INTERVAL).await;
            },
        }
    }

    async fn send_requests(self: Arc<Self>, address: PeerAddress) {
        let roles = [create_coordinator_role(), ReceiverRole::Holder]
            .into_iter()
            .cycle();
        let purposes = [Purpose::Gossip, Purpose::Full, Purpose::Handoff]
            .into_iter()
            .cycle();
        for (role, purpose) in roles.zip(purposes) {
            if let Ok(mut stream) = self
                .peer
                .network
                .open_stream(&address, Service::Write)
                .await
            {
                let _ = stream
                    .sender
                    .send_message(&create_store_request(1 << 20, role))
                    .await;
                if self.behavior != Behavior::Stall {
                    let _ = stream.sender.send_frame(&self.create_batch()).await;
                }
                discard_frames(&mut stream.receiver).await;
            }
            if let Ok(stream) =
                start_round(&self.peer, &address, purpose, self.round_input.clone()).await
            {
                let _ = self.continue_round(stream).await;
            }
            sleep(REQUEST_INTERVAL).await;
        }
    }

    async fn continue_round(&self, mut stream: Stream) -> Result<(), NetError> {
        tokio::select! {
            () = discard_frames(&mut stream.receiver) => Ok(()),
            result = self.send_round_frames(&mut stream.sender) => result,
        }
    }

    async fn send_round_frames(&self, sender: &mut FrameSender) -> Result<(), NetError> {
        loop {
            match self.behavior {
                Behavior::Stall | Behavior::EmptyStore => std::future::pending().await,
                Behavior::Garbage => sender.send_frame(&self.create_batch()).await?,
                Behavior::EndlessOffers => {
                    sender
                        .send_message(&SyncFrame::Offer(
                            create_random_ids(&self.simulation, 64)
                                .into_iter()
                                .map(|id| (id, 0))
                                .collect(),
                        ))
                        .await?
                }
                behavior => {
                    let record_count = u32::from(behavior != Behavior::EmptyBatches);
                    let batch = CompressedBatch {
                        record_count,
                        record_bytes: record_count * self.invalid_record.bytes().len() as u32,
                        remaining_count: u32::MAX,
                        encoded_records: self.create_batch(),
                    };
                    sender.send_message(&SyncFrame::Batch(batch)).await?;
                }
            }
            sleep(FRAME_INTERVAL).await;
        }
    }
}

fn decode_scan_request(request: &[u8]) -> ScanRequest {
    decode_message::<(u8, ScanRequest)>(request).unwrap().1
}

fn check_behavior(behavior: Behavior) {
    run_simulation(behavior as u64, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let holder = MockHolder::start(&simulation, behavior).await;
        check_honest_peers(&simulation, records).await;
        for peer in simulation.get_peers() {
            assert!(
                peer.peer()
                    .read_record(holder.invalid_record.id())
                    .await
                    .is_err()
            );
        }
        if matches!(behavior, Behavior::ForgedRecords | Behavior::FutureRecords) {
            assert!(*holder.invalid_record_request_count.lock() > 0);
        }
        assert!(*holder.catch_up_request_count.lock() > 0);
        assert!(
            holder
                .requested_services
                .lock()
                .is_superset(&[Service::Write, Service::Read].into())
        );
    });
    assert_peak_heap_below(32);
}

#[test]
fn forged_records_are_neither_stored_nor_returned() {
    check_behavior(Behavior::ForgedRecords);
}

#[test]
fn future_records_are_neither_stored_nor_returned() {
    check_behavior(Behavior::FutureRecords);
}

#[test]
fn decompression_bombs_are_not_expanded() {
    check_behavior(Behavior::DecompressionBombs);
}

#[test]
fn garbage_frames_block_nobody() {
    check_behavior(Behavior::Garbage);
}

#[test]
fn stalled_holder_blocks_nobody() {
    check_behavior(Behavior::Stall);
}

#[test]
fn records_that_are_announced_and_never_sent_block_nobody() {
    check_behavior(Behavior::EmptyBatches);
}

#[test]
fn endless_offers_block_nobody() {
    check_behavior(Behavior::EndlessOffers);
}

#[test]
fn source_that_claims_to_be_empty_hides_no_record() {
    check_behavior(Behavior::EmptyStore);
}
