//! A data directory belongs to one network.

use anyhow::Result;
use lumen::cluster::{PeerProcess, PeerSpec};

use crate::support::*;

#[tokio::test]
async fn records_stay_in_their_network_after_network_state_is_deleted() -> Result<()> {
    let (mut cluster, other_cluster) = (TestCluster::start(4).await?, TestCluster::start(1).await?);
    let records = create_records(0..5);
    save_records(cluster.get_client(3), &records).await?;
    let other_ticket = other_cluster.create_ticket().await?;
    cluster.peers[3].kill();
    let directory = cluster.get_data_directory(3).to_owned();
    let assert_refusal = |options: &[&str], expected_message| {
        let mut command = build_command(&directory, &["run", "--machine-id=laptop"]);
        assert_failure(command.args(options), 1, expected_message);
    };

    std::fs::remove_file(directory.join("network.state"))?;
    assert_refusal(&["--join", &other_ticket], "records of a different network");
    assert_refusal(&["--new-network"], "records of a different network");

    // A ticket of the same network restores the file.
    cluster.peers[3].spec.ticket = Some(cluster.get_client(0).create_ticket().await?);
    cluster.peers[3].restart().await?;
    assert_eq!(count_missing_records(&cluster.peers[3], &records).await?, 0);
    cluster.peers[3].kill();

    let other_path = other_cluster.get_data_directory(0).join("network.state");
    std::fs::copy(other_path, directory.join("network.state"))?;
    assert_refusal(&[], "records of a different network");

    for name in ["network.state", "network-id.state"] {
        std::fs::remove_file(directory.join(name))?;
    }
    assert_refusal(&["--join", &other_ticket], "copy it from another peer");
    Ok(())
}

#[tokio::test]
async fn peer_without_records_brings_no_voter_into_another_network() -> Result<()> {
    let (mut trial, cluster) = (TestCluster::start(4).await?, TestCluster::start(4).await?);
    let joiner = &trial.peers[1];
    (joiner.wait_for_status(TIMEOUT, |status| status.min_voter_count == 4)).await?;
    trial.peers.iter_mut().for_each(PeerProcess::kill);
    let directory = trial.get_data_directory(1);
    std::fs::remove_file(directory.join("network.state"))?;

    let mut spec = PeerSpec::new(BINARY, directory, "joiner");
    spec.ticket = Some(cluster.create_ticket().await?);
    let joiner = PeerProcess::start(spec).await?;

    joiner.wait_until_complete(TIMEOUT).await?;
    save_records(joiner.client(), &create_records(0..20)).await?;
    let coverage = cluster.get_client(0).measure_coverage().await?;
    assert_eq!(coverage.ranges_without_quorum, []);
    Ok(())
}
