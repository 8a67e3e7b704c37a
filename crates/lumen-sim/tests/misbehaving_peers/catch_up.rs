//! Complete holders that accept every round of a catch-up and never finish it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{AddressRange, ChunkState, IdPrefix, Timestamp, VerifiedRecord};
use lumen_net::{MAX_FRAME_BYTES, NetError, Service, Stream, encode_batch};
use lumen_peer::replication::frame::{CompressedBatch, Purpose, SessionRequest, SyncFrame};
use lumen_sim::{MockPeer, Simulation, run_simulation};
use rand::RngExt;
use tokio::time::sleep;

use crate::support::{SPLIT_MESSAGE, accept_round, create_round_input, discard_frames};
use crate::workload::start_honest_peers;

/// Shorter than every stall threshold.
const FRAME_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Stall,
    /// Answers each reconciliation message with another split.
    Split,
    /// Offers IDs in the range of the round, and sends no record.
    Offer,
    /// Sends one valid record again and again.
    Repeat,
    /// Sends newly signed records, and claims that each is the last.
    Sign {
        payload_bytes: usize,
    },
    /// Offers and sends large, newly signed records without end.
    OfferAndSign {
        declared_count: usize,
    },
}

fn create_id_in_range(simulation: &Simulation, range: AddressRange) -> IdPrefix {
    let mut id = IdPrefix(simulation.with_rng(|rng| rng.random()));
    let offset = simulation.with_rng(|rng| rng.random_range(0..range.length())) as u32;
    id.0[..4].copy_from_slice(&range.start().wrapping_add(offset).to_be_bytes());
    id
}

fn create_record_in_range(
    simulation: &Simulation,
    range: AddressRange,
    payload_bytes: usize,
) -> VerifiedRecord {
    let sign_record = || {
        VerifiedRecord::sign(
            &simulation.create_key(),
            Timestamp(0),
            &vec![0; payload_bytes],
        )
        .unwrap()
    };
    std::iter::repeat_with(sign_record)
        .find(|record| range.contains(record.address()))
        .unwrap()
}

fn create_batch(record: &VerifiedRecord) -> SyncFrame {
    SyncFrame::Batch(CompressedBatch {
        record_count: 1,
        record_bytes: record.bytes().len() as u32,
        remaining_count: 0,
        encoded_records: encode_batch([&**record]),
    })
}

async fn serve_round(
    simulation: &Simulation,
    behavior: Behavior,
    request: SessionRequest,
    mut stream: Stream,
) -> Result<(), NetError> {
    let create_ids =
        |id_count| (0..id_count).map(|_| create_id_in_range(simulation, request.range));
    let declared_count = match behavior {
        Behavior::OfferAndSign { declared_count } => declared_count,
        _ => 1000,
    };
    let create_record =
        |payload_bytes| create_record_in_range(simulation, request.range, payload_bytes);
    let input = create_round_input(create_ids(declared_count).map(|id| (id, Timestamp(0))));
    accept_round(&mut stream.sender, &request, input).await?;
    let repeated_batch = create_batch(&create_record(100));
    loop {
        if behavior == Behavior::Split {
            stream.receiver.receive_frame(MAX_FRAME_BYTES).await?;
            sleep(FRAME_INTERVAL).await;
        } else if tokio::time::timeout(FRAME_INTERVAL, discard_frames(&mut stream.receiver))
            .await
            .is_ok()
        {
            return Ok(());
        }
        let frame = match behavior {
            Behavior::Stall => continue,
            Behavior::Split => &SyncFrame::Reconciliation(Bytes::from_static(SPLIT_MESSAGE)),
            Behavior::Offer => &SyncFrame::Offer(create_ids(64).map(|id| (id, 0)).collect()),
            Behavior::Repeat => &repeated_batch,
            Behavior::Sign { payload_bytes } => &create_batch(&create_record(payload_bytes)),
            Behavior::OfferAndSign { .. } => {
                let record = create_record(8000);
                if request.uses_offers() {
                    let offer = SyncFrame::Offer(vec![(record.id().prefix(), 0)]);
                    stream.sender.send_message(&offer).await?;
                    while !matches!(
                        stream.receiver.receive_message(MAX_FRAME_BYTES).await?,
                        SyncFrame::Selection(_)
                    ) {}
                }
                &create_batch(&record)
            }
        };
        stream.sender.send_message(frame).await?;
    }
}

/// A returning peer and a joiner catch up from 5 honest holders and `mock_count` mocks.
fn check_catch_up(behavior: Behavior, mock_count: usize, max_duration_seconds: u64) {
    run_simulation(mock_count as u64, async |simulation| {
        let mut records = start_honest_peers(&simulation).await;
        let work_unit_count = Arc::new(AtomicUsize::new(0));
        let peers = simulation.get_peers();
        peers[5].kill();
        records.extend(simulation.create_records(300, 100));
        peers[0].save_records(&records[300..]).await;
        let mut mocks = Vec::new();
        for index in 0..mock_count {
            let shared = (simulation.clone(), work_unit_count.clone());
            let intercept_stream = move |mut stream: Stream| {
                if stream.service != Service::Sync {
                    return Some(stream);
                }
                let (simulation, work_unit_count) = shared.clone();
                tokio::spawn(async move {
                    let request: SessionRequest =
                        stream.receiver.receive_message(MAX_FRAME_BYTES).await?;
                    work_unit_count.fetch_add(
                        (request.purpose == Purpose::CatchUp).into(),
                        Ordering::Relaxed,
                    );
                    serve_round(&simulation, behavior, request, stream).await
                });
                None
            };
            let mock = MockPeer::start(&simulation);
            let membership = mock
                .join_ring(&simulation, &format!("mock-{index}"), intercept_stream)
                .await;
            mocks.push((mock, membership));
        }
        sleep(Duration::from_secs(5)).await;

        peers[5].start().await;
        let joiner = simulation.add_peer(simulation.allocate_machine()).await;
        let have_states = || {
            [&peers[5], &joiner].map(|peer| peer.peer().get_status().state)
                == [ChunkState::Complete; 2]
        };
        let timeout = Duration::from_secs(max_duration_seconds);
        let duration = simulation
            .wait_until("the peers have caught up", timeout, have_states)
            .await;
        println!("{behavior:?}, {mock_count} mocks: {duration:?}");
        assert!(work_unit_count.load(Ordering::Relaxed) > 0);
        for peer in [&peers[5], &joiner] {
            assert_eq!(peer.count_missing_records(&records), 0);
        }
        sleep(Duration::from_secs(10)).await;
        assert!(have_states());
    });
}

fn check_unproductive_holders(behavior: Behavior) {
    for mock_count in [1, 3, 8] {
        check_catch_up(behavior, mock_count, 15);
    }
}

#[test]
fn honest_sources_replace_holders_that_stall() {
    check_unproductive_holders(Behavior::Stall);
}

#[test]
fn honest_sources_replace_holders_that_split_without_end() {
    check_unproductive_holders(Behavior::Split);
}

#[test]
fn honest_sources_replace_holders_that_offer_without_end() {
    check_unproductive_holders(Behavior::Offer);
}

#[test]
fn honest_sources_replace_holders_that_repeat_a_record() {
    check_unproductive_holders(Behavior::Repeat);
}

#[test]
fn honest_sources_replace_holders_that_send_new_records_slowly() {
    check_unproductive_holders(Behavior::Sign { payload_bytes: 100 });
}

#[test]
fn honest_sources_replace_two_holders_that_send_new_records_quickly() {
    check_catch_up(
        Behavior::Sign {
            payload_bytes: 8000,
        },
        2,
        30,
    );
}

#[test]
fn honest_sources_replace_many_holders_that_send_unrequested_records_quickly() {
    for mock_count in [3, 8] {
        check_catch_up(
            Behavior::Sign {
                payload_bytes: 8000,
            },
            mock_count,
            30,
        );
    }
}

#[test]
fn honest_sources_replace_holders_that_offer_more_records_than_they_declared() {
    check_unproductive_holders(Behavior::OfferAndSign { declared_count: 30 });
}

/// The declared records would last for the whole duration of a round.
#[test]
fn honest_sources_replace_three_holders_that_send_a_large_store_slowly() {
    let declared_count = 15_000;
    check_catch_up(Behavior::OfferAndSign { declared_count }, 3, 60);
}
