//! Valid requests that take every round and all write memory, and then stall.

use std::time::Duration;

use futures::future::join_all;
use lumen_core::IdPrefix;
use lumen_net::{MAX_BATCH_BYTES, NetError, PeerAddress, Service};
use lumen_peer::replication::frame::{Purpose, SyncFrame};
use lumen_sim::mock_messages::{create_coordinator_role, create_store_request};
use lumen_sim::{MockPeer, run_simulation};
use tokio::time::sleep;

use crate::allocator::assert_peak_heap_below;
use crate::support::{create_round_input, discard_frames, get_address, start_round};
use crate::workload::{check_honest_peers, start_honest_peers};

const RETRY_DELAY: Duration = Duration::from_secs(3);

/// Repeats an offer at 2 kB/s, which prevents every timeout of the round.
async fn occupy_round(mock: &MockPeer, address: &PeerAddress) -> Result<(), NetError> {
    let input = create_round_input(std::iter::empty());
    let mut stream = start_round(mock, address, Purpose::Handoff, input).await?;
    let send_offers = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            stream
                .sender
                .send_message(&SyncFrame::Offer(vec![(IdPrefix([0; 16]), 0); 128]))
                .await?;
        }
    };
    tokio::select! {
        biased;
        () = discard_frames(&mut stream.receiver) => Ok(()),
        result = send_offers => result,
    }
}

/// Announces a write of `content_bytes` and never sends it.
async fn occupy_write_memory(
    mock: &MockPeer,
    address: &PeerAddress,
    content_bytes: usize,
) -> Result<(), NetError> {
    let mut stream = mock.network.open_stream(address, Service::Write).await?;
    stream
        .sender
        .send_message(&create_store_request(
            content_bytes,
            create_coordinator_role(),
        ))
        .await?;
    discard_frames(&mut stream.receiver).await;
    Ok(())
}

/// Each of `mock_count` mocks keeps `request_count` rounds and as many writes open at every peer.
fn check_stalled_requests(mock_count: usize, request_count: usize) {
    run_simulation(1, async |simulation| {
        let mut records = start_honest_peers(&simulation).await;
        let addresses: Vec<_> = simulation.get_peers().iter().map(get_address).collect();
        for mock_index in 0..mock_count {
            let (mock, addresses) = (MockPeer::start(&simulation), addresses.clone());
            tokio::spawn(async move {
                let repeat_request = async |index: usize| loop {
                    let (address, index) =
                        (&addresses[index % addresses.len()], index / addresses.len());
                    // Mixed sizes leave no remainder of the memory unused.
                    let content_bytes = MAX_BATCH_BYTES >> ((index + mock_index) % 4 / 3 * 6);
                    let _ = match index < request_count {
                        true => occupy_round(&mock, address).await,
                        false => occupy_write_memory(&mock, address, content_bytes).await,
                    };
                    sleep(RETRY_DELAY).await;
                };
                let _: Vec<()> =
                    join_all((0..2 * request_count * addresses.len()).map(repeat_request)).await;
            });
        }
        sleep(Duration::from_secs(7)).await;
        let large_batch = simulation.create_records(5, 60_000);
        simulation.get_peers()[0].save_records(&large_batch).await;
        records.extend(large_batch);
        check_honest_peers(&simulation, records).await;
    });
    assert_peak_heap_below(48);
}

#[test]
fn few_peers_with_many_stalled_requests_block_nobody() {
    check_stalled_requests(4, 24);
}

#[test]
fn many_peers_with_few_stalled_requests_block_nobody() {
    check_stalled_requests(30, 4);
}
