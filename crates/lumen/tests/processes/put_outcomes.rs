//! `lumen put` exits with 4 only for a record that is stored.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use lumen::cluster::{PeerProcess, poll_until};

use crate::import_export::build_import;
use crate::support::{
    BINARY, TIMEOUT, TestCluster, assert_failure, create_records_of_size, get_stdout,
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

#[tokio::test]
async fn put_whose_peer_stops_identifies_its_record() -> Result<()> {
    let mut cluster = TestCluster::start(1).await?;
    let child = Command::new(BINARY)
        .env("LUMEN_DATA_DIR", cluster.get_data_directory(0))
        .args(["put", "--timeout-ms", "180000"])
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    (cluster.peers[0].wait_for_status(TIMEOUT, |status| status.pending_write_count == 1)).await?;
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
