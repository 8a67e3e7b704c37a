//! Every peer is behind its own NAT router. `--nocapture` shows times and byte counts.

use std::time::{Duration, Instant};

use anyhow::Result;
use lumen::api::WriteStatus;
use lumen::cluster::PeerProcess;
use lumen_peer::ReachabilityState;

use crate::peers::{TIMEOUT, save_records, start_network, wait_for_records};
use crate::topology::{Home, RelayProcess, RouterKind, Topology};

const HOLE_PUNCHING_PERIOD: Duration = Duration::from_secs(6);
/// The records transferred after hole punching, while the relay is still available.
const DIRECT_RECORD_COUNT: u64 = 10_000;

/// Only the founder is given `relays`.
async fn start_homes(
    topology: &Topology,
    (home_count, kind): (u8, RouterKind),
    relays: &[&RelayProcess],
) -> Result<(Vec<Home>, Vec<PeerProcess>)> {
    let mut homes = (0..home_count)
        .map(|index| topology.add_home(10 + index, kind))
        .collect::<Result<Vec<_>>>()?;
    homes[0].spec.extra_arguments = relays
        .iter()
        .map(|relay| format!("--relay={}", relay.url))
        .collect();
    let peers = start_network(homes.iter().map(|home| home.spec.clone())).await?;
    Ok((homes, peers))
}

async fn check_catch_up(kind: RouterKind) -> Result<()> {
    let Some(topology) = Topology::create()? else {
        return Ok(());
    };
    let record_count = std::env::var("NAT_TEST_RECORDS").map_or(Ok(10_000), |text| text.parse())?;
    let relay = topology.start_relay(7843)?;
    let (homes, mut peers) = start_homes(&topology, (5, kind), &[&relay]).await?;
    peers[4].kill();
    let expected = save_records(&peers[1], 0..record_count).await?;

    let read_counters = || anyhow::Ok([homes[4].read_peer_bytes()?, topology.read_relay_bytes()?]);
    let (start_counters, started_at) = (read_counters()?, Instant::now());
    peers[4].spec.ticket = None;
    peers[4].restart().await?;
    wait_for_records(&peers[4], &expected).await?;
    let (end_counters, elapsed) = (read_counters()?, started_at.elapsed());
    let [peer_bytes, relay_bytes] = [0, 1].map(|index| end_counters[index] - start_counters[index]);
    println!(
        "{kind:?}: {record_count} records in {elapsed:.2?}, {peer_bytes} B at the peer, {relay_bytes} B at the relay"
    );
    // A relayed byte passes the relay's interface twice.
    if kind != RouterKind::PortPreserving {
        assert!(relay_bytes > peer_bytes);
        return Ok(());
    }
    // A short catch-up can end before hole punching does, so a later transfer is measured.
    tokio::time::sleep(HOLE_PUNCHING_PERIOD).await;
    let start_counters = read_counters()?;
    let end_index = record_count + DIRECT_RECORD_COUNT;
    let expected = save_records(&peers[1], record_count..end_index).await?;
    wait_for_records(&peers[4], &expected).await?;
    let end_counters = read_counters()?;
    let [peer_bytes, relay_bytes] = [0, 1].map(|index| end_counters[index] - start_counters[index]);
    println!("after hole punching: {peer_bytes} B at the peer, {relay_bytes} B at the relay");
    assert!(relay_bytes < peer_bytes);
    drop(relay);
    check_recovery(&peers[4], end_index, "relay stopped").await
}

#[tokio::test]
async fn peer_catches_up_and_punches_holes_behind_port_preserving_nat() -> Result<()> {
    check_catch_up(RouterKind::PortPreserving).await
}

#[tokio::test]
async fn peer_catches_up_through_the_relay_behind_symmetric_nat() -> Result<()> {
    check_catch_up(RouterKind::Symmetric).await
}

#[tokio::test]
async fn peer_catches_up_through_the_relay_without_udp() -> Result<()> {
    check_catch_up(RouterKind::UdpBlocking).await
}

#[tokio::test]
async fn network_without_a_relay_serves_every_kind_of_peer() -> Result<()> {
    use RouterKind::{PortForwarding, PortPreserving, Symmetric, UdpBlocking};
    let Some(topology) = Topology::create()? else {
        return Ok(());
    };
    let kinds = [
        PortForwarding,
        PortForwarding,
        PortForwarding,
        PortPreserving,
        PortPreserving,
        Symmetric,
        UdpBlocking,
    ];
    let homes = (10..)
        .zip(kinds)
        .map(|(number, kind)| topology.add_home(number, kind));
    let mut homes = homes.collect::<Result<Vec<_>>>()?;
    homes[0].spec.extra_arguments = vec!["--public-ip=198.51.100.10".into()];
    let mut peers = start_network(homes.iter().map(|home| home.spec.clone())).await?;
    let mut peer_ids = Vec::new();
    for (peer, kind) in peers.iter().zip(kinds) {
        let expected = match kind {
            PortForwarding => ReachabilityState::Public,
            UdpBlocking => ReachabilityState::TcpOnly,
            _ => ReachabilityState::BehindNat,
        };
        let status = peer.wait_for_status(TIMEOUT, |status| status.reachability.state == expected);
        peer_ids.push(status.await?.peer_id);
    }

    for (index, first_record) in (4..peers.len()).zip((0..).step_by(2000)) {
        peers[index].kill();
        let expected = save_records(&peers[3], first_record..first_record + 2000).await?;
        peers[index].spec.ticket = None;
        peers[index].restart().await?;
        wait_for_records(&peers[index], &expected).await?;
    }
    for peer in &peers {
        peer.wait_for_status(TIMEOUT, |status| status.record_count == 6000)
            .await?;
    }
    for (first, second) in
        (2..peers.len()).flat_map(|first| (2..peers.len()).map(move |second| (first, second)))
    {
        // A busy machine causes retransmissions, so the cheapest of several rounds counts.
        let mut byte_counts = Vec::new();
        while first != second && byte_counts.last().is_none_or(|count| *count >= 2000) {
            assert!(
                byte_counts.len() < 5,
                "{first} to {second}: {byte_counts:?}"
            );
            let report = peers[first]
                .client()
                .sync_with_peer(Some(peer_ids[second]))
                .await?;
            byte_counts.push(report.bytes_sent + report.bytes_received);
            println!(
                "{:?} to {:?}: {byte_counts:?} B",
                kinds[first], kinds[second]
            );
        }
    }

    // The ring is seconds old, and fewer voters need not survive two losses.
    for peer in &peers {
        peer.wait_for_status(TIMEOUT, |status| status.min_voter_count == kinds.len())
            .await?;
    }
    // The write needs 3 of the other 4 peers.
    peers[..2].iter_mut().for_each(PeerProcess::kill);
    check_recovery(&peers[5], 6000, "two of three public peers lost").await
}

/// Only a lower bound on the time, which a slow machine cannot violate.
#[tokio::test]
async fn relay_limits_what_each_peer_sends() -> Result<()> {
    const LIMIT_BYTES_PER_SECOND: u64 = 100_000;
    let Some(topology) = Topology::create()? else {
        return Ok(());
    };
    let relay = topology
        .start_relay_with_arguments(7843, &[&format!("--peer-limit={LIMIT_BYTES_PER_SECOND}")])?;
    let (_homes, peers) = start_homes(&topology, (4, RouterKind::UdpBlocking), &[&relay]).await?;
    let started_at = Instant::now();
    let mut sent_bytes = 0;
    for _ in 0..8 {
        let payload = Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(60_000));
        sent_bytes += payload.len();
        let result = peers[1]
            .client()
            .write_payload(payload, None, TIMEOUT)
            .await?;
        assert_eq!(result.status, WriteStatus::Saved);
    }
    let bytes_per_second = (sent_bytes as f64 / started_at.elapsed().as_secs_f64()) as u64;
    println!("{bytes_per_second} payload bytes per second");
    assert!(bytes_per_second <= LIMIT_BYTES_PER_SECOND * 11 / 10);
    Ok(())
}

/// A save proves that the author reaches a holder, and that the write reaches 3 other machines,
/// directly or forwarded.
async fn check_recovery(author: &PeerProcess, record_index: u64, event: &str) -> Result<()> {
    let started_at = Instant::now();
    save_records(author, record_index..record_index + 1).await?;
    println!("{event}: saved after {:.2?}", started_at.elapsed());
    Ok(())
}

#[tokio::test]
async fn network_survives_the_loss_of_the_relay_that_every_peer_uses() -> Result<()> {
    let Some(topology) = Topology::create()? else {
        return Ok(());
    };
    let (first_relay, mut second_relay) =
        (topology.start_relay(7843)?, topology.start_relay(7844)?);
    second_relay.kill();
    let (_homes, peers) = start_homes(
        &topology,
        (4, RouterKind::Symmetric),
        &[&first_relay, &second_relay],
    )
    .await?;
    save_records(&peers[1], 0..1).await?;

    let restarted_relay = topology.start_relay(7844)?;
    assert_eq!(restarted_relay.url, second_relay.url);
    drop(first_relay);
    check_recovery(&peers[1], 1, "relay lost").await
}

#[tokio::test]
async fn peer_recovers_from_a_new_public_address() -> Result<()> {
    let Some(topology) = Topology::create()? else {
        return Ok(());
    };
    let relay = topology.start_relay(7843)?;
    let (homes, peers) = start_homes(&topology, (4, RouterKind::PortPreserving), &[&relay]).await?;
    save_records(&peers[1], 0..1).await?;
    homes[1].change_public_address(200)?;
    check_recovery(&peers[1], 1, "new public address").await
}

#[tokio::test]
async fn peer_recovers_from_a_pause_and_a_suspend() -> Result<()> {
    let Some(topology) = Topology::create()? else {
        return Ok(());
    };
    let relay = topology.start_relay(7843)?;
    let (_homes, peers) = start_homes(&topology, (4, RouterKind::Symmetric), &[&relay]).await?;
    peers[1].client().set_paused(true).await?;
    peers[2].suspend()?;
    // Longer than the idle timeout of a connection.
    tokio::time::sleep(Duration::from_secs(21)).await;
    peers[1].client().set_paused(false).await?;
    peers[2].resume()?;
    check_recovery(&peers[2], 0, "resumed").await
}
