//! The bytes and round trips of exchanges between every two kinds of host.

use std::time::Duration;

use lumen_net::PeerAddress;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::exchanges::request_bytes;
use crate::packet_network::{HostKind, LATENCY};

use super::{QUIET_TIME, create_pair, list_kind_pairs};

#[tokio::test(start_paused = true)]
async fn round_between_any_kinds_costs_under_2_kilobytes_and_reports_its_bytes() {
    for kinds in list_kind_pairs() {
        let (fixture, [client, server]) = create_pair(kinds).await;
        let (initial_bytes, started_at) = (fixture.switch.packets.count_bytes(), Instant::now());
        let traffic = client.run_round(&server).await;
        let duration = started_at.elapsed();
        sleep(QUIET_TIME - duration).await;
        let byte_count = (fixture.switch.packets.count_bytes() - initial_bytes) as u64;
        let reported_bytes = traffic.bytes_sent + traffic.bytes_received;
        println!("{kinds:?}: {byte_count} B, {reported_bytes} B reported, {duration:?}");
        assert!(byte_count < 2000, "{kinds:?}: {byte_count}");
        // The requester cannot see a lost ping, or one that follows the response.
        assert!((reported_bytes..reported_bytes + 300).contains(&byte_count));
        let is_direct_reply = matches!(
            kinds,
            [
                HostKind::Public,
                HostKind::PortRestricted | HostKind::Symmetric
            ]
        );
        let hop_count = 2
            + 2 * u32::from(kinds[1] != HostKind::Public)
            + 2 * u32::from(kinds[0] == HostKind::TcpOnly)
            - u32::from(is_direct_reply);
        assert_eq!(duration, hop_count * LATENCY, "{kinds:?}");
        assert_eq!(fixture.switch.count_handshakes(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn first_exchange_punches_a_hole_where_the_nats_permit_it() {
    use HostKind::{PortRestricted, Public, Symmetric, TcpOnly};
    for kinds in list_kind_pairs() {
        let (_fixture, [client, server]) = create_pair(kinds).await;
        client.run_round(&server).await;
        sleep(Duration::from_secs(1)).await;
        let is_direct = match kinds {
            [_, Public] | [Public, PortRestricted | Symmetric] => true,
            [_, TcpOnly] | [TcpOnly, _] => false,
            kinds => kinds == [PortRestricted; 2],
        };
        for (sender, receiver) in [(&client, &server), (&server, &client)] {
            let only_id = PeerAddress::new(receiver.host.peer_id, Vec::new());
            let expected = if is_direct { 2 * LATENCY } else { 4 * LATENCY };
            assert_eq!(sender.time_request(&only_id).await, expected, "{kinds:?}");
        }
    }
}

/// The bytes that a round adds to the keep-alives of its period, under the filters of `create_filter`.
/// A filter receives whether the packet is the requester's.
fn measure_impaired_round<Filter: FnMut(bool) -> Option<Duration> + Send + 'static>(
    kinds: [HostKind; 2],
    create_filter: impl Fn() -> Filter,
) -> usize {
    let [with_round, without_round] = [true, false].map(|has_round| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let (fixture, [client, server]) = create_pair(kinds).await;
            let (packets, client_id) = (&fixture.switch.packets, client.host.peer_id);
            let (initial_bytes, mut filter) = (packets.count_bytes(), create_filter());
            let end = sleep(Duration::from_secs(12));
            packets.set_filter(move |_, sent| filter(sent.sender_id == client_id));
            if has_round {
                client.run_round(&server).await;
            }
            end.await;
            packets.count_bytes() - initial_bytes
        })
    });
    with_round.saturating_sub(without_round)
}

#[test]
fn round_costs_under_16_kilobytes_with_15_percent_loss_or_a_stall_of_7_seconds() {
    for kinds in list_kind_pairs() {
        let loss_costs = Vec::from_iter((0..20).map(|seed| {
            measure_impaired_round(kinds, || {
                let mut rng = StdRng::seed_from_u64(seed);
                move |_| rng.random_bool(0.85).then_some(Duration::ZERO)
            })
        }));
        let stalls = [(true, true), (true, false), (false, true), (false, false)];
        let stall_costs = stalls.map(|(stalls_client, drops_packets)| {
            measure_impaired_round(kinds, || {
                let end = Instant::now() + Duration::from_secs(7);
                move |is_client| {
                    let delay = (end - Instant::now()) * u32::from(is_client == stalls_client);
                    (delay.is_zero() || !drops_packets).then_some(delay)
                }
            })
        });
        let max_costs = [&loss_costs[..], &stall_costs].map(|costs| *costs.iter().max().unwrap());
        println!("{kinds:?}: {max_costs:?} B with loss and in a stall");
        assert!(
            max_costs.iter().all(|cost| *cost < 16_000),
            "{kinds:?}: {max_costs:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn largest_messages_pass_between_any_kinds() {
    for kinds in list_kind_pairs() {
        let (fixture, [client, server]) = create_pair(kinds).await;
        let started_at = Instant::now();
        (request_bytes(&client.network, &server.get_address(), [8800, 0, 35_500]).await).unwrap();
        assert!(started_at.elapsed() <= 6 * LATENCY, "{kinds:?}");
        assert_eq!(fixture.switch.count_handshakes(), 0);
    }
}
