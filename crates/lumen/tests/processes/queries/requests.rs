//! The parameters and bodies of API requests.

use anyhow::Result;
use hyper::Method;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::import_export::export_lines;
use crate::support::*;

#[tokio::test]
async fn every_endpoint_refuses_an_unknown_parameter() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let description: Value = serde_json::from_slice(&client.get_bytes("/openapi.json").await?)?;
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let target = format!("{}?no_such_parameter=true", path.replace("{id}", "1"));
            let request = client.build_request(method.to_uppercase().parse::<Method>()?, &target);
            let response = client.send_request(request, Default::default()).await?;
            assert_eq!(response.status(), 400, "{method} {target}");
            assert!(str::from_utf8(response.body())?.contains("no_such_parameter"));
        }
    }
    Ok(())
}

#[tokio::test]
async fn chunked_bodies_are_charged_only_their_received_bytes() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let head = format!(
        "POST /v1/records/batch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
         Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n",
        client.token()
    );
    let mut streams = Vec::new();
    for _ in 0..8 {
        let mut stream = TcpStream::connect(client.address()).await?;
        stream.write_all(head.as_bytes()).await?;
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await?;
        assert_eq!(str::from_utf8(&status_line)?, "HTTP/1.1 100");
        streams.push(stream);
    }
    Ok(())
}

#[tokio::test]
async fn export_applies_exact_bounds_and_time_zones() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let records = [
        sign_record(0, 0, br#"{"n":1700000000000000000}"#),
        sign_record(0, 1, br#"{"n":1700000000000000001}"#),
    ];
    save_records(cluster.get_client(0), &records).await?;
    for argument in [
        "--range=n=..1700000000000000000",
        "--until=1970-01-01T01:00:00.000001[+01:00]",
    ] {
        let lines = export_lines(&cluster, 1, &[argument]);
        let timestamps = Vec::from_iter(lines.iter().map(|line| line["timestamp_us"].as_i64()));
        assert_eq!(timestamps, [Some(0)], "{argument}");
    }
    Ok(())
}
