//! Invalid requests get the documented error and leave no trace.

use anyhow::Result;
use bytes::Bytes;
use hyper::http::request::Builder;
use hyper::{Method, Request};
use lumen::api::{MAX_BATCH_BODY_BYTES, WriteStatus};
use lumen::client::Client;
use lumen::cluster::poll_until;
use lumen_core::{MAX_PAYLOAD_BYTES, append_to_record_stream};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;

use crate::support::*;

/// Returns the status and the error code, as in `400 invalid_request`.
async fn get_error(client: &Client, request: Builder, body: impl Into<Bytes>) -> Result<String> {
    let response = client.send_request(request, body.into()).await?;
    let body: serde_json::Value = serde_json::from_slice(response.body())?;
    assert!(body["error"]["message"].is_string(), "{body}");
    Ok(format!(
        "{} {}",
        response.status().as_u16(),
        body["error"]["code"].as_str().unwrap()
    ))
}

fn create_invalid_records() -> Vec<(Bytes, &'static str)> {
    let valid = sign_record(0, 0, b"otter");
    let replace_byte = |offset: usize| {
        let mut record = valid.to_vec();
        record[offset] ^= 3;
        Bytes::from(record)
    };
    vec![
        (Bytes::new(), "malformed_record"),
        (valid.slice(..104), "malformed_record"),
        (replace_byte(0), "malformed_record"),
        (replace_byte(1), "invalid_signature"),
        (replace_byte(42), "invalid_signature"),
        (replace_byte(valid.len() - 1), "invalid_signature"),
        (
            [&valid[..], &[0; MAX_PAYLOAD_BYTES]].concat().into(),
            "record_too_large",
        ),
        (sign_record(0, i64::MAX, b"otter"), "future_timestamp"),
    ]
}

#[tokio::test]
async fn invalid_records_are_refused_while_the_rest_of_their_batch_is_saved() -> Result<()> {
    let mut cluster = TestCluster::start(4).await?;
    let (mut records, expected_codes): (Vec<_>, Vec<_>) =
        create_invalid_records().into_iter().unzip();
    records.push(sign_record(0, 0, b"otter"));
    let mut results = cluster
        .get_client(0)
        .write_records(&records, TIMEOUT)
        .await?;
    let valid_result = results.pop().unwrap();
    assert_eq!(valid_result.status, WriteStatus::Saved);
    let codes: Vec<_> = results
        .iter()
        .map(|result| &result.error.as_ref().unwrap().code)
        .collect();
    assert_eq!(codes, expected_codes);

    cluster.peers[0].restart().await?;
    for result in results {
        assert_eq!(result.status, WriteStatus::Refused);
        assert_eq!(
            cluster.get_client(0).get_write_result(result.id).await?,
            None
        );
    }
    for peer in &cluster.peers {
        assert_eq!(peer.client().list_local_ids().await?, [valid_result.id]);
    }
    Ok(())
}

#[tokio::test]
async fn invalid_bodies_get_the_documented_status_and_store_nothing() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let post = |path: &str, body: Vec<u8>| {
        get_error(client, client.build_request(Method::POST, path), body)
    };
    let encode_stream = |record: &[u8]| {
        let mut stream = Vec::new();
        append_to_record_stream(&mut stream, record);
        stream
    };
    for (record, code) in create_invalid_records() {
        assert_eq!(
            post("/v1/records/batch", encode_stream(&record)).await?,
            format!("400 {code}")
        );
    }
    let truncated_stream = [
        encode_stream(&sign_record(0, 0, b"otter")),
        vec![0, 0, 1, 0, 1],
    ]
    .concat();
    let cases = [
        (
            "/v1/records/batch",
            truncated_stream,
            "400 malformed_record",
        ),
        (
            "/v1/records/batch",
            vec![0; MAX_BATCH_BODY_BYTES],
            "400 malformed_record",
        ),
        (
            "/v1/records/batch",
            vec![0; MAX_BATCH_BODY_BYTES + 1],
            "413 record_too_large",
        ),
        (
            "/v1/records",
            vec![0; MAX_PAYLOAD_BYTES + 1],
            "413 record_too_large",
        ),
        (
            "/v1/records?timestamp_us=9223372036854775807",
            vec![],
            "400 future_timestamp",
        ),
        (
            "/v1/records?timestamp_us=yesterday",
            vec![],
            "400 invalid_request",
        ),
        ("/v1/records?timestamp=5", vec![], "400 invalid_request"),
        (
            "/v1/sync",
            b"{\"peer_id\": 5}".into(),
            "400 invalid_request",
        ),
        ("/v1/write-lookup", vec![0; 17], "400 invalid_request"),
        ("/v1/status", vec![], "405 method_not_allowed"),
    ];
    for (path, body, expected) in cases {
        assert_eq!(post(path, body).await?, expected, "{path}");
    }
    let status = client.get_status().await?;
    assert_eq!((status.record_count, status.pending_write_count), (0, 0));
    Ok(())
}

#[tokio::test]
async fn invalid_paths_and_parameters_get_json_errors() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let unknown_write = format!("/v1/writes/{}", "0".repeat(64));
    let cases = [
        ("/v1/records/abc", "400 invalid_request"),
        ("/v1/writes/%ff", "400 invalid_request"),
        ("/v1/records?limit=0", "400 invalid_request"),
        ("/v1/records?author=you", "400 invalid_request"),
        ("/v2/status", "404 not_found"),
        (&unknown_write, "404 not_found"),
    ];
    for (path, expected) in cases {
        assert_eq!(
            get_error(client, client.build_request(Method::GET, path), "").await?,
            expected,
            "{path}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn every_described_operation_except_health_needs_the_token() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let description: serde_json::Value =
        serde_json::from_slice(&client.get_bytes("/openapi.json").await?)?;
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/records/{id}") && paths.contains_key("/health"));
    for (path, operations) in paths {
        let path = path.replace("{id}", &"0".repeat(64));
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse()?;
            let requests = [
                Request::builder()
                    .method(&method)
                    .uri(format!("http://{}{path}", client.address())),
                Client::new(client.address(), &client.token()[1..])
                    .build_request(method.clone(), &path),
                Client::new(client.address(), &"0".repeat(64)).build_request(method, &path),
            ];
            for request in requests {
                if path == "/health" {
                    assert_eq!(
                        client.send_request(request, Bytes::new()).await?.status(),
                        200
                    );
                } else {
                    assert_eq!(
                        get_error(client, request, "").await?,
                        "401 unauthorized",
                        "{path}"
                    );
                }
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn other_sites_and_host_names_are_refused_even_with_the_token() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let own_origin = format!("http://{}", client.address());
    let cases = [
        ("host", "site.invalid", 403),
        ("host", "localhost.site.invalid:80", 403),
        ("origin", "http://site.invalid", 403),
        ("origin", "http://127.0.0.1:1", 403),
        ("origin", "null", 403),
        ("host", "localhost:8080", 200),
        ("host", "[::1]:8080", 200),
        ("origin", &own_origin, 200),
    ];
    for (name, value, expected_status) in cases {
        let request = client
            .build_request(Method::GET, "/v1/status")
            .header(name, value);
        assert_eq!(
            client.send_request(request, Bytes::new()).await?.status(),
            expected_status,
            "{name}: {value}"
        );
    }
    Ok(())
}

/// Announces a batch and sends it slowly, but fast enough to avoid an eviction. Returns the task
/// that owns the connection, and the first status line.
async fn announce_batch(
    client: &Client,
    byte_count: usize,
) -> Result<(AbortOnDropHandle<()>, String)> {
    let mut stream = BufReader::new(TcpStream::connect(client.address()).await?);
    let head = format!(
        "POST /v1/records/batch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
         Expect: 100-continue\r\nContent-Length: {byte_count}\r\n\r\n",
        client.token()
    );
    stream.write_all(head.as_bytes()).await?;
    let mut status_line = String::new();
    stream.read_line(&mut status_line).await?;
    let sending = tokio::spawn(async move {
        while stream.write_all(&[0; 64 << 10]).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(250)).await;
        }
    });
    Ok((AbortOnDropHandle::new(sending), status_line))
}

#[tokio::test]
async fn bodies_beyond_the_memory_bound_are_refused_before_they_are_sent() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    assert!(announce_batch(client, 1 << 40).await?.1.contains(" 413 "));
    let mut connections = Vec::new();
    for expected_status in [" 100 ", " 100 ", " 100 ", " 100 ", " 429 "] {
        let (connection, status_line) = announce_batch(client, MAX_BATCH_BODY_BYTES).await?;
        assert!(status_line.contains(expected_status), "{status_line}");
        connections.push(connection);
    }
    client.get_status().await?;

    drop(connections);
    poll_until("the API to accept a body again", TIMEOUT, || async {
        Ok(announce_batch(client, MAX_BATCH_BODY_BYTES)
            .await?
            .1
            .contains(" 100 ")
            .then_some(()))
    })
    .await
}

#[tokio::test]
async fn every_request_gets_a_response_under_overload() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let mut connections = Vec::new();
    for _ in 0..4 {
        connections.push(announce_batch(client, MAX_BATCH_BODY_BYTES).await?);
    }
    let clients = (0..50).map(|client_index| async move {
        let body = Bytes::from(vec![0; 1 + client_index * 40_000]);
        for _ in 0..10 {
            let request = client.build_request(Method::POST, "/v1/records/batch");
            assert_eq!(
                get_error(client, request, body.clone()).await?,
                "429 overloaded"
            );
        }
        Ok(())
    });
    futures::future::try_join_all(clients).await.map(drop)
}
