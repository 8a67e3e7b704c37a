//! HTTP clients that stop sending a request or reading a response.

use std::time::Duration;

use anyhow::Result;
use lumen::api::MAX_BATCH_BODY_BYTES;
use lumen::client::{Client, retry_while_overloaded};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Below the server's timeouts, so that only an eviction can free the memory.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(45);
const PAGE_PATH: &str = "/v1/records?limit=10000";

/// Sends a request head, reads the status code of the response and then stalls.
async fn start_request(client: &Client, head: &str) -> Result<(TcpStream, String)> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(4096)?;
    let mut stream = socket.connect(client.address()).await?;
    let token = client.token();
    let head = format!("{head}\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(head.as_bytes()).await?;
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).await?;
    Ok((stream, String::from_utf8(start[9..].into())?))
}

#[tokio::test]
async fn idle_request_bodies_do_not_block_other_writes() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let client = cluster.get_client(0);
    let head = format!(
        "POST /v1/records/batch HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {MAX_BATCH_BODY_BYTES}"
    );
    let mut idle_streams = Vec::new();
    for _ in 0..4 {
        let (stream, status) = start_request(client, &head).await?;
        assert_eq!(status, "100");
        idle_streams.push(stream);
    }
    timeout(
        EVICTION_TIMEOUT,
        save_records(client, &create_records(0..1)),
    )
    .await??;
    Ok(())
}

#[tokio::test]
async fn unread_responses_are_bounded_and_do_not_block_other_listings() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    // As JSON, these exceed the send buffer of the operating system.
    let records = create_records_of_size(0..10_000, 100);
    client.write_records(&records, Duration::ZERO).await?;
    let page_bytes = client.get_bytes(PAGE_PATH).await?.len();
    let max_page_count = (64 << 20) / page_bytes;
    let mut stalled_streams = Vec::new();
    let stall_readers = async {
        while stalled_streams.len() < max_page_count + 4 {
            match start_request(
                client,
                &format!("GET {PAGE_PATH} HTTP/1.1\r\nConnection: close"),
            )
            .await?
            {
                (stream, status) if status == "200" => stalled_streams.push(stream),
                (_, status) => {
                    assert_eq!(status, "429");
                    sleep(Duration::from_millis(200)).await;
                }
            }
        }
        Ok::<_, anyhow::Error>(retry_while_overloaded(|| client.get_bytes(PAGE_PATH)).await?)
    };
    assert_eq!(
        timeout(EVICTION_TIMEOUT, stall_readers).await??.len(),
        page_bytes
    );
    let reads = stalled_streams.into_iter().map(async |mut stream| {
        let byte_count = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
        byte_count.is_ok_and(|byte_count| byte_count > page_bytes as u64)
    });
    let whole_flags = futures::future::join_all(reads).await;
    let whole_count = whole_flags.into_iter().filter(|is_whole| *is_whole).count();
    assert!((1..=max_page_count).contains(&whole_count), "{whole_count}");
    Ok(())
}
