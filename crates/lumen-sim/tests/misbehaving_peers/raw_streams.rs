//! Mocks that write bytes below the framing layer, on every service.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lumen_core::{Record, RecordId};
use lumen_net::{ByteStream, Connection, MAX_FRAME_BYTES, NetworkSecret, Service, Transport};
use lumen_quorum::KnownHistories;
use lumen_sim::{Simulation, run_simulation};
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::allocator::assert_peak_heap_below;
use crate::support::{SERVICES, get_address};
use crate::workload::{check_honest_peers, start_honest_peers};

const FLOOD_GROUP_SIZE: usize = 120;

/// A connection to the first peer.
struct RawClient {
    _transport: Arc<dyn Transport>,
    connection: Arc<dyn Connection>,
    proof: Option<blake3::Hash>,
}

impl RawClient {
    async fn connect(simulation: &Simulation, secret: Option<NetworkSecret>) -> Self {
        let (own_id, address) = (
            simulation.create_key().peer_id(),
            get_address(&simulation.get_peers()[0]),
        );
        let transport = simulation
            .create_process("mock", simulation.allocate_machine())
            .bind_transport(own_id);
        // The transport has the true secret, so that `secret` decides only the proof on streams.
        (transport.get_datagram_socket()).set_network_secret(get_secret(simulation).unwrap());
        let message = [
            &b"lumen-network-proof-v1"[..],
            &own_id.0,
            &address.peer_id.0,
        ]
        .concat();
        Self {
            connection: transport.connect(&address).await.unwrap(),
            proof: secret.map(|secret| blake3::keyed_hash(&secret.0, &message)),
            _transport: transport,
        }
    }

    /// Sends a stream header, a frame length of `declared_bytes`, and `content`.
    async fn open_stream(
        &self,
        service: Service,
        declared_bytes: usize,
        content: &[u8],
    ) -> ByteStream {
        let mut bytes = match self.proof {
            Some(proof) => [&[1, 0x80 | service as u8], &proof.as_bytes()[..]].concat(),
            None => vec![1, service as u8],
        };
        postcard::to_extend(&declared_bytes, &mut bytes).unwrap();
        bytes.extend(content);
        let mut stream = self.connection.open_stream().await.unwrap();
        let _ = stream.0.write_all(&bytes).await;
        stream
    }

    async fn request_record(&self, id: RecordId) -> Vec<u8> {
        let request = postcard::to_vec(&(0u8, id, KnownHistories::default())).unwrap();
        read_response(
            self.open_stream(Service::Read, request.len(), &request)
                .await,
        )
        .await
    }
}

fn get_secret(simulation: &Simulation) -> Option<NetworkSecret> {
    Some(simulation.get_peers()[0].peer().create_ticket().secret)
}

/// Reads until the peer ends the stream or the connection.
async fn read_response((_writer, mut reader): ByteStream) -> Vec<u8> {
    let mut response = Vec::new();
    let _ = reader.read_to_end(&mut response).await;
    response
}

/// Checks that a client with the network secret can read `record`.
async fn connect_member_and_read(simulation: &Simulation, record: &Record) -> RawClient {
    let member = RawClient::connect(simulation, get_secret(simulation)).await;
    let response = member.request_record(record.id()).await;
    assert!(response.ends_with(record.bytes()));
    member
}

#[test]
fn peer_without_the_ticket_receives_no_byte() {
    run_simulation(1, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let member = connect_member_and_read(&simulation, &records[0]).await;
        let process = simulation.create_process("mock", simulation.allocate_machine());
        let outsider = process.bind_transport(simulation.create_key().peer_id());
        (outsider.get_datagram_socket()).set_network_secret(NetworkSecret([0; 32]));
        assert!(
            outsider
                .connect(&get_address(&simulation.get_peers()[0]))
                .await
                .is_err()
        );
        assert_eq!(outsider.get_traffic().bytes_received, 0);
        for (secret, replayed_proof) in [
            (None, None),
            (Some(NetworkSecret([0; 32])), None),
            (None, member.proof),
        ] {
            let connect_client = async || {
                let client = RawClient::connect(&simulation, secret).await;
                RawClient {
                    proof: client.proof.or(replayed_proof),
                    ..client
                }
            };
            assert!(
                connect_client()
                    .await
                    .request_record(records[0].id())
                    .await
                    .is_empty()
            );
            for service in SERVICES {
                let client = connect_client().await;
                assert!(
                    read_response(client.open_stream(service, 1, &[0]).await)
                        .await
                        .is_empty()
                );
                assert!(client.connection.accept_stream().await.is_err());
            }
        }
        assert_eq!(simulation.get_peers()[0].peer().get_neighbors().len(), 5);
    });
}

#[test]
fn oversized_and_garbage_requests_are_refused_at_once() {
    run_simulation(2, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let client = RawClient::connect(&simulation, get_secret(&simulation)).await;
        for service in SERVICES {
            for declared_bytes in [0, 1, 16, 200, MAX_FRAME_BYTES + 1, 255 << 20, usize::MAX] {
                let content: [u8; 200] = simulation.with_rng(|rng| rng.random());
                let stream = client.open_stream(service, declared_bytes, &content).await;
                let result = timeout(Duration::from_secs(1), read_response(stream)).await;
                assert!(
                    result.is_ok(),
                    "{service:?} waits for {declared_bytes} bytes"
                );
            }
        }
        check_honest_peers(&simulation, records).await;
    });
    assert_peak_heap_below(8);
}

/// Each of `connection_count` connections keeps sending `stream_count` incomplete requests.
fn check_flood(connection_count: usize, stream_count: usize) {
    run_simulation(3, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let connect_client = |_| RawClient::connect(&simulation, get_secret(&simulation));
        let send_flood = async |client: &RawClient| loop {
            let services = SERVICES.into_iter().cycle().take(stream_count);
            let streams =
                join_all(services.map(|service| client.open_stream(service, 16, &[0]))).await;
            let responses = join_all(streams.into_iter().map(read_response));
            let (result, ()) = futures::future::join(
                timeout(Duration::from_secs(30), responses),
                sleep(Duration::from_secs(5)),
            )
            .await;
            result.expect("every stream expires");
        };
        // The peer closes connections once 256 have not authenticated, so they start in groups.
        let group_count = connection_count / FLOOD_GROUP_SIZE;
        let run_group = async |index: usize| {
            sleep(Duration::from_secs(index as u64)).await;
            let clients = join_all((0..FLOOD_GROUP_SIZE).map(connect_client)).await;
            join_all(clients.iter().map(send_flood)).await
        };
        let check_peers = async {
            sleep(Duration::from_secs(1 + group_count as u64)).await;
            let _member = connect_member_and_read(&simulation, &records[0]).await;
            check_honest_peers(&simulation, records).await;
        };
        tokio::select! {
            _ = join_all((0..group_count).map(run_group)) => {}
            () = check_peers => {}
        }
    });
    assert_peak_heap_below(48);
}

#[test]
fn flood_of_incomplete_requests_expires_and_blocks_nobody() {
    // QUIC allows 128 streams per connection.
    check_flood(120, 128);
}

#[test]
fn flood_from_1200_connections_blocks_nobody() {
    check_flood(1200, 10);
}

#[test]
fn new_connection_is_served_at_the_connection_limit() {
    run_simulation(4, async |simulation| {
        let records = start_honest_peers(&simulation).await;
        let occupy_connection = async |index: u64| {
            sleep(Duration::from_millis(2 * index)).await;
            let client = RawClient::connect(&simulation, get_secret(&simulation)).await;
            (client.open_stream(Service::Sync, 16, &[0]).await, client)
        };
        let _connections = join_all((0..2400).map(occupy_connection)).await;
        let member = RawClient::connect(&simulation, get_secret(&simulation)).await;
        let response = member.request_record(records[0].id()).await;
        assert!(response.ends_with(records[0].bytes()));
        check_honest_peers(&simulation, records).await;
    });
    assert_peak_heap_below(48);
}
