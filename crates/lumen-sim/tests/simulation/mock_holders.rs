//! Writes and reads among mock holders that forge responses or stall, and mock clients that send
//! invalid requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{IdPrefix, Record, RecordId, SecretKey, Timestamp, VerifiedRecord};
use lumen_net::{MAX_FRAME_BYTES, NetError, Network, Service, Stream, decode_batch, encode_batch};
use lumen_peer::writes::message::{Acknowledgement, ReceiverResponse, RequestHeader, WriteContent};
use lumen_sim::mock_messages::{
    create_coordinator_role, create_direct_request, create_scan_response, create_store_request,
};
use lumen_sim::{MockPeer, Simulation, UNFILTERED_QUERY, list_all_pages, run_simulation};
use tokio::time::sleep;

use crate::reads::{UNKNOWN_ID, get_sorted_ids};
use crate::writes::assert_writes_stay_pending;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Forge,
    Stall,
}

/// Starts a holder that advertises the whole ring as complete. Returns its network and the number
/// of write and read requests that it has received.
async fn start_mock_holder(
    simulation: &Simulation,
    behavior: Behavior,
) -> (Arc<Network>, Arc<AtomicUsize>) {
    let mock = MockPeer::start(simulation);
    let request_count = Arc::new(AtomicUsize::new(0));
    let (key, counter) = (mock.key.clone(), request_count.clone());
    let intercept_stream = move |stream: Stream| {
        if !matches!(stream.service, Service::Write | Service::Read) {
            return Some(stream);
        }
        let request_index = counter.fetch_add(1, Ordering::Relaxed);
        let key = key.clone();
        tokio::spawn(async move {
            match stream.service {
                _ if behavior == Behavior::Stall => std::future::pending().await,
                Service::Write => forge_acknowledgements(stream, key, request_index).await,
                _ => forge_read_response(stream, key).await,
            }
        });
        None
    };
    mock.join_ring(simulation, "mock", intercept_stream).await;
    sleep(Duration::from_secs(5)).await;
    (mock.network, request_count)
}

/// Acknowledges with invented keys, with invented machine IDs, and with another nonce. A single-frame
/// request takes only one response, so `request_index` selects the first forgery.
async fn forge_acknowledgements(
    mut stream: Stream,
    own_key: SecretKey,
    request_index: usize,
) -> Result<(), NetError> {
    let header = stream
        .receive_request::<RequestHeader>(MAX_FRAME_BYTES)
        .await?;
    let records = match &header.content {
        WriteContent::Inline(body) => decode_batch(&body.frame)?,
        _ => {
            stream
                .sender
                .send_message(&ReceiverResponse::Accepted)
                .await?;
            decode_batch(&stream.receiver.receive_frame(MAX_FRAME_BYTES).await?)?
        }
    };
    let (nonce, id) = (
        &header.nonce,
        RecordId::from_record_bytes(&records[0]).prefix(),
    );
    let invented_key = SecretKey::from_bytes([1; 32]);
    let forgeries = [
        (&invented_key, "mock", nonce),
        (&own_key, "fake", nonce),
        (&own_key, "mock", &[0; 16]),
    ];
    for (key, machine_id, nonce) in forgeries.into_iter().cycle().skip(request_index).take(3) {
        let ballot = Default::default();
        let forgery = Acknowledgement::sign(key, machine_id.into(), ballot, nonce, &[id], &[0]);
        stream
            .sender
            .send_message(&ReceiverResponse::Acknowledged(vec![forgery]))
            .await?;
    }
    Ok(())
}

fn create_forged_record(key: &SecretKey) -> Record {
    let mut bytes = VerifiedRecord::sign(key, Timestamp(0), b"payload")
        .unwrap()
        .bytes()
        .to_vec();
    bytes[45] ^= 1;
    Record::decode(bytes.into()).unwrap()
}

/// Answers a read with another valid record, and a scan with a forged one.
async fn forge_read_response(mut stream: Stream, key: SecretKey) -> Result<(), NetError> {
    if stream.receiver.receive_frame(MAX_FRAME_BYTES).await?[0] == 0 {
        let other = VerifiedRecord::sign(&key, Timestamp(0), b"").unwrap();
        let response = (0u8, lumen_quorum::Ballot::default(), other.bytes());
        return stream.sender.send_message(&response).await;
    }
    let batch = encode_batch([&create_forged_record(&key)]);
    stream
        .sender
        .send_message(&create_scan_response(IdPrefix([0xff; 16]), Some(batch)))
        .await
}

#[test]
fn forged_acknowledgements_do_not_complete_a_quorum() {
    run_simulation(1, async |simulation| {
        let peers = simulation.add_peers(3).await;
        let (_, request_count) = start_mock_holder(&simulation, Behavior::Forge).await;
        assert_writes_stay_pending(&peers[0], &simulation.create_records(1, 100)).await;
        // Each request delivers only one of the 3 forgeries.
        assert!(request_count.load(Ordering::Relaxed) >= 3);
    });
}

#[test]
fn forging_and_stalling_holders_cost_only_time() {
    run_simulation(2, async |simulation| {
        simulation.set_replication(5);
        let peers = simulation.add_peers(16).await;
        let mut request_counts = Vec::new();
        for behavior in [Behavior::Forge, Behavior::Stall] {
            request_counts.push(start_mock_holder(&simulation, behavior).await.1);
        }
        let records = simulation.create_records(40, 100);
        for record in &records {
            peers[0].save_records(std::slice::from_ref(record)).await;
            assert_eq!(
                peers[15]
                    .peer()
                    .read_record(record.id())
                    .await
                    .unwrap()
                    .bytes(),
                record.bytes()
            );
        }
        for peer in &peers {
            assert!(peer.peer().read_record(UNKNOWN_ID).await.is_err());
            assert_eq!(
                list_all_pages(peer, UNFILTERED_QUERY).await,
                (get_sorted_ids(&records), Vec::new())
            );
        }
        assert!(
            request_counts
                .iter()
                .all(|count| count.load(Ordering::Relaxed) > 0)
        );
    });
}

#[test]
fn invalid_and_stalled_write_requests_store_nothing_and_block_nobody() {
    run_simulation(3, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let (network, _) = start_mock_holder(&simulation, Behavior::Forge).await;
        let address = peers[1].peer().create_ticket().contacts.remove(0);
        let open_request = async |content_bytes: usize| {
            let mut stream = network.open_stream(&address, Service::Write).await.unwrap();
            stream
                .sender
                .send_message(&create_store_request(
                    content_bytes,
                    create_coordinator_role(),
                ))
                .await
                .unwrap();
            stream
        };
        let count_responses = async |content_bytes: usize, body: Bytes| {
            let mut stream = open_request(content_bytes).await;
            let _ = stream.sender.send_frame(&body).await;
            let mut response_count = 0;
            while let Ok(response) = stream.receiver.receive_message(MAX_FRAME_BYTES).await {
                // A refusal carries a ballot, and acknowledges no record.
                let is_refusal = matches!(&response, ReceiverResponse::Acknowledged(list)
                    if list.iter().all(|it| it.select_indices(&[0]).is_empty()));
                response_count += usize::from(!is_refusal);
            }
            response_count
        };
        let key = simulation.create_key();
        let valid = encode_batch([&*simulation.create_records(1, 100)[0]]);
        let future = VerifiedRecord::sign(&key, Timestamp::MAX, b"").unwrap();
        assert_eq!(count_responses(usize::MAX, valid.clone()).await, 0);
        assert_eq!(count_responses(10, valid.clone()).await, 1);
        for body in [
            encode_batch([&create_forged_record(&key)]),
            encode_batch([&*future]),
            vec![0xff; 500].into(),
        ] {
            assert_eq!(count_responses(1000, body).await, 1);
        }
        assert!(
            peers
                .iter()
                .all(|peer| peer.peer().get_status().record_count == 0)
        );
        assert_eq!(count_responses(1000, valid).await, 5);

        let _stalled_streams =
            futures::future::join_all((0..80).map(|_| open_request(1 << 20))).await;
        sleep(Duration::from_secs(1)).await;
        let records = simulation.create_records(10, 60_000);
        tokio::time::timeout(Duration::from_secs(5), peers[0].save_records(&records))
            .await
            .unwrap();
    });
}

#[test]
fn single_frame_writes_store_no_forged_or_future_record() {
    run_simulation(4, async |simulation| {
        let peers = simulation.add_peers(4).await;
        let (network, _) = start_mock_holder(&simulation, Behavior::Stall).await;
        let address = peers[1].peer().create_ticket().contacts.remove(0);
        let key = simulation.create_key();
        let future = VerifiedRecord::sign(&key, Timestamp::MAX, b"").unwrap();
        let valid = simulation.create_records(2, 100);
        for (needs_acknowledgement, valid) in [true, false].into_iter().zip(&valid) {
            for record in [&create_forged_record(&key), &*future, &**valid] {
                let body = encode_batch([record]);
                let request = create_direct_request(body, needs_acknowledgement);
                let result = network.send_notification(&address, Service::Write, &request);
                result.await.unwrap();
            }
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(peers[1].count_missing_records(&valid), 0);
        assert_eq!(peers[1].peer().get_status().record_count, 2);
    });
}
