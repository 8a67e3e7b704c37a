//! A responder's limits and votes, tested by a mock initiator that writes frames directly.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lumen_core::ranges::subtract_ranges;
use lumen_core::{Address, AddressRange, Record, Timestamp, VerifiedRecord};
use lumen_net::{
    MAX_FRAME_BYTES, Network, NetworkOptions, PeerAddress, Service, Stream, encode_batch,
};
use lumen_peer::replication::frame::{
    BallotRequest, CompressedBatch, OfferSelection, Purpose, Refusal, SessionRequest,
    SessionResponse, SessionSummary, SyncFrame,
};
use lumen_quorum::KnownHistories;
use lumen_sim::{SimulatedPeer, Simulation, run_simulation};
use lumen_sync::{IndexEntry, RegionIndex, Round, RoundInput, RoundOptions};
use tokio::time::{Instant, sleep, timeout};

use crate::catch_up::append_records;
use crate::own_records::damage_record;

#[derive(Clone)]
struct MockInitiator {
    network: Arc<Network>,
    responder: SimulatedPeer,
    address: PeerAddress,
    /// Whether a round with a ballot never sends the requested records.
    withholds_batches: bool,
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
            withholds_batches: false,
        }
    }

    async fn start_handoff(&self, range: AddressRange) -> Result<Stream, Refusal> {
        let mut stream = self
            .network
            .open_stream(&self.address, Service::Sync)
            .await
            .unwrap();
        let request = SessionRequest {
            purpose: Purpose::Handoff,
            is_fallback: false,
            is_probe: false,
            is_low_on_space: false,
            predecessor: None,
            ballot_request: None,
            range,
            message: Bytes::new(),
        };
        stream.sender.send_message(&request).await.unwrap();
        let response: SessionResponse = stream
            .receiver
            .receive_message(MAX_FRAME_BYTES)
            .await
            .unwrap();
        response.map(|_| stream)
    }

    /// Runs a round with a ballot from a store with `records`. Returns the number of received records,
    /// and the addresses without a vote in ascending order.
    async fn run_voting_round(
        &self,
        purpose: Purpose,
        records: &[VerifiedRecord],
        timestamp_limit: Timestamp,
    ) -> (u32, Vec<Address>) {
        let create_entry = |record: &VerifiedRecord| IndexEntry {
            id: record.id().prefix(),
            timestamp: record.timestamp(),
            location: 0,
            author_tag: 0,
        };
        let mut index = RegionIndex::default();
        index.insert_batch(&Vec::from_iter(records.iter().map(create_entry)));
        let range = AddressRange::FULL;
        let input = RoundInput {
            index,
            range,
            timestamp_limit: Timestamp::MAX,
            recent_arrivals: Vec::new(),
        };
        let options = RoundOptions {
            salt: 1,
            excludes_recent_arrivals: false,
        };
        let (mut round, message) = Round::initiate(input, options);
        let request = SessionRequest {
            purpose,
            is_fallback: false,
            is_probe: false,
            is_low_on_space: false,
            predecessor: None,
            ballot_request: Some(BallotRequest {
                known_histories: KnownHistories::default(),
                timestamp_limit,
            }),
            range,
            message: message.into(),
        };
        let stream = self.network.open_stream(&self.address, Service::Sync).await;
        let Stream {
            mut sender,
            mut receiver,
            ..
        } = stream.unwrap();
        sender.send_message(&request).await.unwrap();
        let response: SessionResponse = receiver.receive_message(MAX_FRAME_BYTES).await.unwrap();
        let acceptance = response.unwrap();
        let (mut frame, mut received_count) = (SyncFrame::Reconciliation(acceptance.message), 0);
        let summary: SessionSummary = loop {
            let mut replies = Vec::new();
            match frame {
                SyncFrame::Reconciliation(message) => {
                    let step = round.handle_message(&message).unwrap();
                    replies.extend(step.message.map(|it| SyncFrame::Reconciliation(it.into())));
                    if round.is_discovery_finished() {
                        let describe =
                            |it: &VerifiedRecord| (it.id().prefix(), it.bytes().len() as u32);
                        replies.push(match records {
                            [] => SyncFrame::EndOfRecords,
                            _ => SyncFrame::Offer(records.iter().map(describe).collect()),
                        });
                    }
                }
                SyncFrame::Offer(offer) => {
                    let mut selection = OfferSelection::default();
                    (0..offer.len()).for_each(|index| selection.requested.insert(index));
                    replies.push(SyncFrame::Selection(selection));
                }
                SyncFrame::Selection(_) if self.withholds_batches => {}
                SyncFrame::Selection(selection) => {
                    let indices = (0..records.len()).filter(|it| selection.requested.contains(*it));
                    replies.extend(
                        indices.map(|index| SyncFrame::Batch(create_batch(&records[index]))),
                    );
                    replies.push(SyncFrame::EndOfRecords);
                }
                SyncFrame::Batch(batch) => received_count += batch.record_count,
                SyncFrame::Summary(summary) => break summary,
                SyncFrame::EndOfRecords | SyncFrame::Progress => {}
            }
            for reply in replies {
                sender.send_message(&reply).await.unwrap();
            }
            frame = receiver.receive_message(MAX_FRAME_BYTES).await.unwrap();
        };
        let mut ballot = summary.ballot.or(acceptance.ballot).unwrap();
        ballot.withhold_votes(summary.unconfirmed_ranges);
        let withheld_ranges = subtract_ranges(vec![range], ballot.list_voted_ranges());
        assert!(
            withheld_ranges.iter().all(|it| it.length() == 1),
            "{withheld_ranges:?}"
        );
        let mut addresses = Vec::from_iter(withheld_ranges.iter().map(|it| it.start()));
        addresses.sort_unstable();
        (received_count, addresses)
    }

    /// Returns whether the responder confirmed `batch`.
    async fn hand_off_batch(&self, range: AddressRange, batch: CompressedBatch) -> bool {
        let mut stream = self.start_handoff(range).await.unwrap();
        for frame in [SyncFrame::Batch(batch), SyncFrame::EndOfRecords] {
            stream.sender.send_message(&frame).await.unwrap();
        }
        while let Ok(frame) = stream.receiver.receive_message(MAX_FRAME_BYTES).await {
            if matches!(frame, SyncFrame::Summary(_)) {
                return true;
            }
        }
        false
    }
}

fn create_batch(record: &Record) -> CompressedBatch {
    CompressedBatch {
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
                CompressedBatch {
                    record_bytes: 1,
                    ..create_batch(&valid)
                },
            ),
            (
                AddressRange::FULL,
                CompressedBatch {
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
        let frame = SyncFrame::Batch(create_batch(&simulation.create_records(1, 4000)[0]));
        let mut stream = mock.start_handoff(AddressRange::FULL).await.unwrap();
        let started_at = Instant::now();
        while stream.sender.send_message(&frame).await.is_ok() {
            assert!(started_at.elapsed() < Duration::from_secs(60));
            sleep(Duration::from_millis(200)).await;
        }
    });
}

fn create_future_record(simulation: &Simulation) -> VerifiedRecord {
    let timestamp = simulation
        .get_true_time()
        .saturating_add(Duration::from_hours(1));
    VerifiedRecord::sign(&simulation.create_key(), timestamp, b"").unwrap()
}

#[test]
fn collect_sends_the_newest_arrival_and_withholds_only_the_votes_of_unsent_records() {
    run_simulation(4, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        let mut records = simulation.create_records(5, 100);
        records.push(create_future_record(&simulation));
        append_records(std::slice::from_ref(&mock.responder), &records);
        damage_record(&mock.responder, &records[0]);
        let arrival = simulation.create_records(1, 100)[0].bytes().clone();
        let peer = mock.responder.peer();
        peer.write_records(vec![arrival], Duration::from_millis(100))
            .await
            .unwrap();

        let mut expected = [0, 5].map(|index| records[index].address()).to_vec();
        expected.sort_unstable();
        let round = mock.run_voting_round(Purpose::Collect, &[], simulation.get_true_time());
        assert_eq!(round.await, (5, expected));
    });
}

#[test]
fn collect_sends_records_beyond_the_timestamp_limit_of_the_responder() {
    run_simulation(5, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        append_records(
            std::slice::from_ref(&mock.responder),
            &[create_future_record(&simulation)],
        );
        let round = mock.run_voting_round(Purpose::Collect, &[], Timestamp::MAX);
        assert_eq!(round.await, (1, Vec::new()));
    });
}

#[test]
fn spread_withholds_only_the_votes_of_refused_records() {
    run_simulation(6, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        let mut records = simulation.create_records(5, 100);
        records.push(create_future_record(&simulation));
        let round = mock.run_voting_round(Purpose::Spread, &records, Timestamp::MAX);
        assert_eq!(round.await, (0, vec![records[5].address()]));
        simulation.cut_power(mock.responder.machine());
        mock.responder.start().await;
        assert_eq!(mock.responder.count_missing_records(&records[..5]), 0);
        assert!(!mock.responder.has_record(records[5].id()));
    });
}

#[test]
fn spread_to_a_full_store_withholds_only_the_votes_of_declined_records() {
    run_simulation(7, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        mock.responder
            .configure(|config| config.store.quota_bytes = 1 << 20);
        let store = mock.responder.start().await.store().clone();
        while store
            .append_voting_replicas(&simulation.create_records(1, 4000))
            .is_ok()
        {}
        let records = simulation.create_records(1, 4000);
        let round = mock.run_voting_round(Purpose::Spread, &records, Timestamp::MAX);
        assert_eq!(round.await, (0, vec![records[0].address()]));
    });
}

#[test]
fn spread_withholds_only_the_vote_of_a_record_that_a_concurrent_round_fails_to_fetch() {
    run_simulation(8, async |simulation| {
        let mock = MockInitiator::create(&simulation).await;
        let stalling = MockInitiator {
            withholds_batches: true,
            ..mock.clone()
        };
        let records = simulation.create_records(5, 100);
        let first_round = stalling.run_voting_round(Purpose::Spread, &records[..1], Timestamp::MAX);
        let second_round = async {
            sleep(Duration::from_secs(1)).await;
            (mock.run_voting_round(Purpose::Spread, &records, Timestamp::MAX)).await
        };
        let (_, result) = tokio::join!(timeout(Duration::from_secs(2), first_round), second_round);
        assert_eq!(result, (0, vec![records[0].address()]));
        assert_eq!(mock.responder.count_missing_records(&records), 1);
    });
}
