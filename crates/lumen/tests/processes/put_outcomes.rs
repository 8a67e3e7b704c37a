//! `lumen put` exits with 4 only for a record that is stored.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use lumen::cluster::{PeerProcess, poll_until};
use lumen_client::data_directory::{ApiTokens, publish_api_address};
use rustix::process::{Pid, Signal, kill_process};

use crate::import_export::build_import;
use crate::support::{
    BINARY, TIMEOUT, TestCluster, assert_failure, build_command, create_records_of_size, get_stdout,
};

#[tokio::test]
async fn put_fails_while_the_peer_stays_overloaded() -> Result<()> {
    let mut cluster = TestCluster::start(4).await?;
    cluster.peers[0].terminate().await?;
    (cluster.peers[0].spec.extra_arguments).push("--upload-limit=100kB".into());
    cluster.peers[0].restart().await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    let client = cluster.get_client(0);
    // These requests wait for minutes, with their records in the send queue.
    for index in 0..3 {
        let records = create_records_of_size(index * 250..(index + 1) * 250, 60_000);
        let client = client.clone();
        tokio::spawn(async move { client.write_records(&records, TIMEOUT).await });
    }
    poll_until("the peer to be overloaded", TIMEOUT, || async {
        let result = client.write_records(&[], Duration::ZERO).await;
        Ok(result
            .err()
            .filter(|error| error.code() == Some("overloaded")))
    })
    .await?;
    let mut command = cluster.build_command(0, &["put", "--timeout-ms", "300"]);
    assert_failure(command.write_stdin("heron"), 1, "not stored");
    Ok(())
}

/// Returns once the only peer of `cluster` has stored the record.
async fn start_pending_put(cluster: &TestCluster) -> Result<Child> {
    let child = Command::new(BINARY)
        .env("LUMEN_DATA_DIR", cluster.get_data_directory(0))
        .args(["put", "--timeout-ms", "180000"])
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    (cluster.peers[0].wait_for_status(TIMEOUT, |status| status.pending_write_count == 1)).await?;
    Ok(child)
}

#[tokio::test]
async fn put_whose_peer_stops_identifies_its_record() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    let child = start_pending_put(&cluster).await?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.peers[0].kill();
    let output = child.wait_with_output()?;
    cluster.peers[0].restart().await?;
    let (client, stderr) = (cluster.get_client(0), String::from_utf8(output.stderr)?);
    if output.status.code() == Some(4) {
        let id = String::from_utf8(output.stdout)?.trim().parse()?;
        assert!(client.get_write_result(id).await?.is_some());
    } else {
        // On a busy host, the peer can stop before its first response.
        let (_, remedy) = stderr.split_once("--timestamp ").expect(&stderr);
        let time = remedy.split(',').next().unwrap();
        let arguments = ["put", "--timeout-ms", "0", "--timestamp", time];
        assert_failure(&mut cluster.build_command(0, &arguments), 4, "pending");
    }
    assert_eq!(client.get_status().await?.store.own_record_count, 1);
    Ok(())
}

#[tokio::test]
async fn put_with_unwritable_stdout_identifies_its_record() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let (stdout, _reader) = std::os::unix::net::UnixStream::pair()?;
    stdout.shutdown(std::net::Shutdown::Write)?;
    let output = Command::new(BINARY)
        .env("LUMEN_DATA_DIR", cluster.get_data_directory(0))
        .args(["put", "--timeout-ms", "180000"])
        .stdin(Stdio::null())
        .stdout(std::os::fd::OwnedFd::from(stdout))
        .output()?;
    let stderr = String::from_utf8(output.stderr)?;
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    assert!(stderr.contains("--timestamp "), "{stderr}");
    let id = stderr.split_once("the ID ").expect(&stderr).1[..64].parse()?;
    assert!(cluster.get_client(0).get_write_result(id).await?.is_some());
    Ok(())
}

#[tokio::test]
async fn writes_without_a_quorum_are_reported_on_four_machines_and_saved_after_a_return()
-> Result<()> {
    let mut cluster = TestCluster::start_with(9, |spec| spec.replication = 9).await?;
    let mut put = cluster.build_command(8, &["put", "--timeout-ms", "5000"]);
    // The first peers are a majority however far the voters have grown.
    cluster.peers[..5].iter_mut().for_each(PeerProcess::kill);
    assert_failure(put.write_stdin("heron"), 4, "is on 4 machines");
    // The rows fill several batches.
    let rows = (0..300).map(|index| format!("{index},{}\n", "x".repeat(40_000)));
    let table = format!("count,note\n{}", String::from_iter(rows));
    let mut import = build_import(&cluster, 8, table, &[]);
    assert_failure(&mut import, 4, "300 records are on 4 machines");
    let text = get_stdout(&mut cluster.build_command(8, &["status"]));
    assert!(text.contains("301, of which 301 on 4 machines"), "{text}");

    futures::future::try_join_all(cluster.peers[..5].iter_mut().map(PeerProcess::restart)).await?;
    poll_until("the writes to be saved", TIMEOUT, || async {
        let status = cluster.get_client(8).get_status().await?;
        Ok((status.pending_write_count == 0).then_some(()))
    })
    .await
}

#[tokio::test]
async fn interrupted_put_identifies_its_record() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let child = start_pending_put(&cluster).await?;
    kill_process(Pid::from_child(&child), Signal::INT)?;
    let output = child.wait_with_output()?;
    let stderr = String::from_utf8(output.stderr)?;
    // Either the first response had arrived, or it had not.
    match output.status.code() {
        Some(4) => assert_eq!(output.stdout.trim_ascii().len(), 64),
        code => assert!(
            code == Some(1) && stderr.contains("--timestamp "),
            "{stderr}"
        ),
    }
    Ok(())
}

#[test]
fn put_that_loses_its_connection_after_an_overload_may_be_stored() -> Result<()> {
    let (directory, listener) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
    ApiTokens::load_or_create(directory.path())?;
    let _publication = publish_api_address(directory.path(), listener.local_addr()?)?;
    let body = r#"{"error": {"code": "overloaded", "message": "retry later"}}"#;
    let refusal = format!(
        "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let server = std::thread::spawn(move || {
        [refusal.as_str(), ""].into_iter().try_for_each(|response| {
            let (mut stream, _) = listener.accept()?;
            (BufReader::new(&stream).lines().map_while(Result::ok)).find(String::is_empty);
            stream.write_all(response.as_bytes())
        })
    });
    let arguments = ["put", "--timeout-ms=0", "--timestamp=2024-05-01"];
    let mut command = build_command(directory.path(), &arguments);
    assert_failure(command.write_stdin(""), 1, "creates no second record");
    Ok(server.join().expect("the server does not panic")?)
}
