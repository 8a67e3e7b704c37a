//! The end of the `lumen leave` process cancels the departure.

use std::process::Command;

use anyhow::Result;
use lumen::cluster::poll_until;

use crate::support::*;

#[tokio::test]
async fn peer_takes_its_slice_again_after_the_leave_command_is_killed() -> Result<()> {
    let mut cluster = TestCluster::start(5).await?;
    // At this limit, the pending writes delay the departure for longer than `TIMEOUT`.
    cluster.peers[4].terminate().await?;
    (cluster.peers[4].spec.extra_arguments).push("--upload-limit=10kB".into());
    cluster.peers[4].restart().await?;
    cluster.wait_until_complete(TIMEOUT).await?;
    let client = cluster.get_client(4);
    let records = create_records_of_size(0..100, 60_000);
    client
        .write_records(&records, std::time::Duration::ZERO)
        .await?;
    let wait_for_slice = async |is_empty: bool| {
        poll_until("the expected slice length", TIMEOUT, || async {
            Ok((client.get_status().await?.slice.is_empty() == is_empty).then_some(()))
        })
        .await
    };

    let mut command = Command::new(BINARY)
        .args(["leave", "--data-dir"])
        .arg(cluster.get_data_directory(4))
        .spawn()?;
    let withdrawal = wait_for_slice(true).await;
    command.kill()?;
    command.wait()?;
    withdrawal?;
    wait_for_slice(false).await
}
