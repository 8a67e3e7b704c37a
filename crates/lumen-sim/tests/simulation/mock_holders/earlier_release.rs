//! A holder that acknowledges a duplicate from its index, as 0.2.0 does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::{SecretKey, VerifiedRecord};
use lumen_net::{MAX_FRAME_BYTES, NetError, Service, Stream};
use lumen_peer::writes::WriteStatus;
use lumen_peer::writes::message::{Acknowledgement, RequestHeader, Response, Targets};
use lumen_sim::{MockPeer, WRITE_TIMEOUT, run_simulation};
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

#[test]
#[should_panic(expected = "the write stays pending, and download_limit is Some(10000)")]
fn known_issue_read_back_stalls_the_write_of_an_author_with_a_download_limit() {
    for download_limit in [None, Some(10_000)] {
        run_simulation(1, async |simulation| {
            let author = simulation.create_peer(simulation.allocate_machine());
            author.configure(|config| config.limits.download_bytes_per_second = download_limit);
            author.start().await;
            let record = simulation.create_records(1, 60_000).remove(0);
            let mocks = Vec::from_iter((0..5).map(|_| MockPeer::start(&simulation)));
            for (index, mock) in mocks.iter().enumerate() {
                let (key, record) = (mock.key.clone(), record.clone());
                let format_machine_id = move || format!("mock-{index}");
                let intercept_stream = move |stream: Stream| {
                    if !matches!(stream.service, Service::Write | Service::Read) {
                        return Some(stream);
                    }
                    tokio::spawn(serve_large_record(
                        stream,
                        key.clone(),
                        format_machine_id(),
                        record.clone(),
                    ));
                    None
                };
                mock.join_ring(&simulation, &format_machine_id(), intercept_stream)
                    .await
                    .set_wire_revision(0);
            }
            sleep(Duration::from_secs(30)).await;

            let results = author
                .peer()
                .write_records(vec![record.bytes().clone()], 4 * WRITE_TIMEOUT)
                .await;
            assert_eq!(
                results.unwrap()[0].status,
                WriteStatus::Saved,
                "the write stays pending, and download_limit is {download_limit:?}"
            );
        });
    }
}

/// Acknowledges or returns `record`, whose write request can have a separate body frame.
async fn serve_large_record(
    mut stream: Stream,
    key: SecretKey,
    machine_id: String,
    record: VerifiedRecord,
) -> Result<(), NetError> {
    if stream.service == Service::Read {
        return serve_request(stream, key, record, true).await;
    }
    let header: RequestHeader = stream.receive_request(MAX_FRAME_BYTES).await?;
    if !matches!(header.targets, Targets::ReceiverOnly { .. }) {
        stream.sender.send_message(&Response::Accepted).await?;
        stream.receiver.receive_frame(MAX_FRAME_BYTES).await?;
    }
    let ids = [record.id().prefix()];
    let acknowledgement =
        Acknowledgement::sign(&key, machine_id.as_str().into(), &header.nonce, &ids, &[0]);
    stream
        .sender
        .send_message(&Response::Acknowledged(acknowledgement))
        .await
}
