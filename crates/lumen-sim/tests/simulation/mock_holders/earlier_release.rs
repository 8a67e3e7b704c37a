//! A holder that acknowledges a duplicate from its index, as 0.2.0 does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{IdPrefix, RecordId, SecretKey, VerifiedRecord};
use lumen_net::{MAX_FRAME_BYTES, NetError, Service, Stream, decode_batch};
use lumen_peer::reads::{IdSummary, ScanOutcome, ScanRequest};
use lumen_peer::writes::WriteStatus;
use lumen_peer::writes::message::{Acknowledgement, RequestHeader, Response, Targets};
use lumen_sim::mock_messages::create_scan_response;
use lumen_sim::{MockPeer, Simulation, WRITE_TIMEOUT, run_simulation};
use tokio::time::sleep;

#[derive(serde::Serialize)]
enum GetResponse {
    Found(Bytes),
}

async fn serve_request(
    mut stream: Stream,
    key: SecretKey,
    record: VerifiedRecord,
    is_intact: bool,
) -> Result<(), NetError> {
    if stream.service == Service::Write {
        let header: RequestHeader = stream.receive_request(MAX_FRAME_BYTES).await?;
        let acknowledgement = Acknowledgement::sign(
            &key,
            "mock".into(),
            &header.nonce,
            &[record.id().prefix()],
            &[0],
        );
        stream
            .sender
            .send_message(&Response::Acknowledged(acknowledgement))
            .await?;
    } else if is_intact {
        stream
            .sender
            .send_message(&GetResponse::Found(record.bytes().clone()))
            .await?;
    }
    Ok(())
}

#[test]
fn holder_of_release_0_2_0_counts_only_if_it_returns_the_record() {
    run_simulation(1, async |simulation| {
        let author = simulation.add_peers(3).await.remove(0);
        let records = simulation.create_records(1, 100);
        let (mock, is_intact) = (
            MockPeer::start(&simulation),
            Arc::new(AtomicBool::new(false)),
        );
        let (key, record, flag) = (mock.key.clone(), records[0].clone(), is_intact.clone());
        let intercept_stream = move |stream: Stream| {
            if !matches!(stream.service, Service::Write | Service::Read) {
                return Some(stream);
            }
            tokio::spawn(serve_request(
                stream,
                key.clone(),
                record.clone(),
                flag.load(Ordering::Relaxed),
            ));
            None
        };
        mock.join_ring(&simulation, "mock", intercept_stream)
            .await
            .set_wire_revision(0);
        sleep(Duration::from_secs(5)).await;

        let results = author
            .peer()
            .write_records(vec![records[0].bytes().clone()], WRITE_TIMEOUT)
            .await;
        assert_eq!(results.unwrap()[0].status, WriteStatus::Pending);
        is_intact.store(true, Ordering::Relaxed);
        author.save_records(&records).await;
    });
}

/// The requests of the read service.
#[derive(serde::Deserialize)]
enum ReadRequest {
    Get(RecordId),
    Scan(Box<ScanRequest>),
}

/// Starts `holder_count` holders that acknowledge every record, and can read only `intact_records`.
async fn add_earlier_holders(
    simulation: &Simulation,
    holder_count: usize,
    intact_records: &[VerifiedRecord],
) -> Vec<MockPeer> {
    let entries = (intact_records.iter()).map(|it| (it.id().prefix(), it.bytes().clone()));
    let records = Arc::new(BTreeMap::from_iter(entries));
    let mocks = Vec::from_iter((0..holder_count).map(|_| MockPeer::start(simulation)));
    for (index, mock) in mocks.iter().enumerate() {
        let (key, records) = (mock.key.clone(), records.clone());
        let format_machine_id = move || format!("mock-{index}");
        let intercept_stream = move |stream: Stream| {
            match stream.service {
                Service::Write => {
                    tokio::spawn(acknowledge_batch(stream, key.clone(), format_machine_id()))
                }
                Service::Read => tokio::spawn(serve_read(stream, records.clone())),
                _ => return Some(stream),
            };
            None
        };
        mock.join_ring(simulation, &format_machine_id(), intercept_stream)
            .await
            .set_wire_revision(0);
    }
    sleep(Duration::from_secs(30)).await;
    mocks
}

async fn acknowledge_batch(
    mut stream: Stream,
    key: SecretKey,
    machine_id: String,
) -> Result<(), NetError> {
    let header: RequestHeader = stream.receive_request(MAX_FRAME_BYTES).await?;
    let body = match header.targets {
        Targets::ReceiverOnly { body, .. } => body,
        _ => {
            stream.sender.send_message(&Response::Accepted).await?;
            stream.receiver.receive_frame(MAX_FRAME_BYTES).await?
        }
    };
    let get_id = |bytes: &Bytes| RecordId::from_record_bytes(bytes).prefix();
    let ids = Vec::from_iter(decode_batch(&body)?.iter().map(get_id));
    let indices = Vec::from_iter(0..ids.len());
    let acknowledgement =
        Acknowledgement::sign(&key, machine_id.into(), &header.nonce, &ids, &indices);
    let response = Response::Acknowledged(acknowledgement);
    stream.sender.send_message(&response).await
}

async fn serve_read(
    mut stream: Stream,
    records: Arc<BTreeMap<IdPrefix, Bytes>>,
) -> Result<(), NetError> {
    match stream.receive_request(MAX_FRAME_BYTES).await? {
        ReadRequest::Get(id) => {
            let bytes = records.get(&id.prefix()).ok_or(NetError::Closed)?.clone();
            stream.sender.send_message(&GetResponse::Found(bytes)).await
        }
        ReadRequest::Scan(request) => {
            let mut response = create_scan_response(request.scope.last_id, None);
            if let (ScanOutcome::Page(page, _), Some(_)) = (&mut response, request.filter) {
                let entries = records.range(request.scope.first_id..=request.scope.last_id);
                page.candidates = Some(IdSummary::List(entries.map(|(id, _)| *id).collect()));
            }
            stream.sender.send_message(&response).await
        }
    }
}

#[test]
fn author_with_a_download_limit_saves_at_holders_of_release_0_2_0() {
    for (record_count, payload_bytes) in [(1, 60_000), (20, 60_000), (2000, 100)] {
        run_simulation(1, async |simulation| {
            let author = simulation.create_peer(simulation.allocate_machine());
            author.configure(|config| config.limits.download_bytes_per_second = Some(10_000));
            author.start().await;
            let records = simulation.create_records(record_count, payload_bytes);
            let _holders = add_earlier_holders(&simulation, 5, &records).await;
            author.save_records(&records).await;
        });
    }
}

#[test]
fn scan_of_a_holder_of_release_0_2_0_counts_only_its_intact_copies() {
    run_simulation(1, async |simulation| {
        let author = simulation.add_peers(1).await.remove(0);
        let records = simulation.create_records(20, 1000);
        let _holders = add_earlier_holders(&simulation, 3, &records[1..]).await;
        let encoded = Vec::from_iter(records.iter().map(|record| record.bytes().clone()));
        let results = author.peer().write_records(encoded, WRITE_TIMEOUT).await;
        let statuses = Vec::from_iter(results.unwrap().into_iter().map(|result| result.status));
        assert_eq!(statuses[0], WriteStatus::Pending);
        assert_eq!(statuses[1..], vec![WriteStatus::Saved; 19]);
    });
}
