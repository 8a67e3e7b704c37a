//! A responder's limits, tested by a mock initiator that writes frames directly.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{AddressRange, Record, Timestamp, VerifiedRecord};
use lumen_net::{
    MAX_FRAME_BYTES, Network, NetworkOptions, PeerAddress, Service, Stream, encode_batch,
};
use lumen_peer::replication::frame::{Batch, Frame, Purpose, Refusal, Request, Response};
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use tokio::time::{Instant, sleep};

struct MockInitiator {
    network: Arc<Network>,
    responder: SimulatedPeer,
    address: PeerAddress,
}

impl MockInitiator {
    async fn create(simulation: &Simulation) -> Self {
        let responder = simulation.add_peers(1).await.remove(0);
        let ticket = responder.peer().create_ticket();
        let process = simulation.create_process("mock", simulation.allocate_machine());
        let transport = process.bind_transport(simulation.create_key().peer_id());
        let network = Network::start(
            transport,
            process.executor(),
            ticket.secret,
            NetworkOptions::default(),
        );
        Self {
            network,
            responder,
            address: ticket.contacts[0].clone(),
        }
    }

    async fn start_handoff(&self, range: AddressRange) -> Result<Stream, Refusal> {
        let mut stream = self
            .network
            .open_stream(&self.address, Service::Sync)
            .await
            .unwrap();
        let request = Request {
            purpose: Purpose::Handoff,
            is_fallback: false,
            is_probe: false,
            is_low_on_space: false,
            ballot_request: None,
            range,
            message: Bytes::new(),
        };
        stream.sender.send_message(&request).await.unwrap();
        let response: Response = stream
            .receiver
            .receive_message(MAX_FRAME_BYTES)
            .await
            .unwrap();
        response.map(|_| stream)
    }

    /// Returns whether the responder confirmed `batch`.
    async fn hand_off_batch(&self, range: AddressRange, batch: Batch) -> bool {
        let mut stream = self.start_handoff(range).await.unwrap();
        for frame in [Frame::Batch(batch), Frame::EndOfRecords] {
            stream.sender.send_message(&frame).await.unwrap();
        }
        while let Ok(frame) = stream.receiver.receive_message(MAX_FRAME_BYTES).await {
            if matches!(frame, Frame::Summary(_)) {
                return true;
            }
        }
        false
    }
}

fn create_batch(record: &Record) -> Batch {
    Batch {
        record_count: 1,
        record_bytes: record.bytes().len() as u32,
        remaining_count: 1000,
        encoded_records: encode_batch([record]),
    }
}

#[test]
fn invalid_batch_is_neither_stored_nor_confirmed() {
    run_simulation(1, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        let valid = simulation.create_records(1, 100).remove(0);
        let future = VerifiedRecord::sign(&simulation.create_key(), Timestamp::MAX, b"").unwrap();
        let mut forged_bytes = valid.bytes().to_vec();
        forged_bytes[50] ^= 1;
        let cases = [
            (
                AddressRange::new(valid.address(), 1).complement(),
                create_batch(&valid),
            ),
            (AddressRange::FULL, create_batch(&future)),
            (
                AddressRange::FULL,
                create_batch(&Record::decode(forged_bytes.into()).unwrap()),
            ),
            (
                AddressRange::FULL,
                Batch {
                    record_bytes: 1,
                    ..create_batch(&valid)
                },
            ),
            (
                AddressRange::FULL,
                Batch {
                    record_bytes: u32::MAX,
                    ..create_batch(&valid)
                },
            ),
        ];
        for (range, batch) in cases {
            assert!(!mock.hand_off_batch(range, batch).await);
            assert_eq!(mock.responder.peer().get_status().record_count, 0);
        }
        assert!(
            mock.hand_off_batch(AddressRange::FULL, create_batch(&valid))
                .await
        );
        simulation.cut_power(mock.responder.machine());
        mock.responder.start().await;
        assert!(mock.responder.has_record(valid.id()));
    });
}

#[test]
fn stalled_rounds_are_limited_per_peer_and_expire() {
    run_simulation(2, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        let mut streams = Vec::new();
        for _ in 0..100 {
            streams.push(mock.start_handoff(AddressRange::FULL).await);
        }
        assert_eq!(streams.iter().flatten().count(), 24);
        simulation.add_peer(simulation.allocate_machine()).await;
        assert!(simulation.wait_until_complete().await < Duration::from_secs(3));
        sleep(Duration::from_secs(50)).await;
        assert!(mock.start_handoff(AddressRange::FULL).await.is_ok());
    });
}

#[test]
fn round_that_only_promises_more_records_is_closed() {
    run_simulation(3, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        let frame = Frame::Batch(create_batch(&simulation.create_records(1, 4000)[0]));
        let mut stream = mock.start_handoff(AddressRange::FULL).await.unwrap();
        let started_at = Instant::now();
        while stream.sender.send_message(&frame).await.is_ok() {
            assert!(started_at.elapsed() < Duration::from_secs(60));
            sleep(Duration::from_millis(200)).await;
        }
    });
}
