//! Packets of exchanges and short streams, received by a network that serves requests and awaits one response.
//!
//! Each part of the input is: delay, exchange number, clock, packet body, backlog. The harness adds the
//! exchange ID, and replaces [`TOKEN_PLACEHOLDER`] by the latest token of a response.
#![no_main]

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lumen_core::PeerId;
use lumen_fuzz::{SEPARATOR, split_parts, write_seeds};
use lumen_net::{
    Datagram, MAX_DATAGRAM_BYTES, MAX_FRAME_BYTES, NetError, Network, NetworkOptions,
    NetworkSecret, Service, Stream,
};
use lumen_sim::{Simulation, run_simulation};
use tokio::time::{sleep, timeout};

const SECRET: NetworkSecret = NetworkSecret([7; 32]);
const TARGET_ID: PeerId = PeerId([1; 32]);
const MOCK_ID: PeerId = PeerId([2; 32]);
const TOKEN_PLACEHOLDER: [u8; 8] = *b"TOKENTOK";
/// The exchange number of the target's own request.
const OUTGOING_EXCHANGE: u8 = 0;
const DELAY_UNIT: Duration = Duration::from_millis(100);
const MAX_PACKET_COUNT: usize = 64;
const CLOCK_BYTES: usize = 4;
/// The largest response, with the headers of its fragments.
const MAX_REPLY_BYTES_PER_PACKET: u64 = 36_100;
const REQUEST_TAG: u8 = 0;
const RESUME_TAG: u8 = 1;
const REPLY_TAG: u8 = 2;
const STREAM_TAG: u8 = 3;

libfuzzer_sys::fuzz_target!(init: write_seeds("exchanges", create_seeds()), |input: &[u8]| {
    run_simulation(0, async |simulation| send_packets(&simulation, input).await);
});

/// What the target has done.
#[derive(Clone, Default)]
struct Observations {
    outgoing_exchange_id: [u8; 8],
    token: [u8; 8],
    reply_body_bytes: u64,
    stream_body_bytes: u64,
    response: Option<Bytes>,
}

/// Responds with 256 times as many bytes as the value of the request's first byte.
async fn serve_request(mut stream: Stream) -> Result<(), NetError> {
    let request = stream.receiver.receive_frame(MAX_FRAME_BYTES).await?;
    let response_bytes = request.first().map_or(0, |byte| usize::from(*byte) << 8);
    stream.sender.send_frame(&vec![0; response_bytes]).await
}

async fn send_packets(simulation: &Simulation, input: &[u8]) -> Observations {
    let [target, mock] = ["target", "mock"]
        .map(|name| simulation.create_process(name, simulation.allocate_machine()));
    let network = Network::start(
        target.bind_transport(TARGET_ID),
        target.executor(),
        SECRET,
        NetworkOptions::default(),
    );
    let target_address = network.transport().get_local_address();
    let transport = mock.bind_transport(MOCK_ID);
    transport.get_datagram_socket().set_network_secret(SECRET);
    let observations = Arc::new(Mutex::new(Observations::default()));

    let server = network.clone();
    tokio::spawn(async move {
        while let Some(stream) = server.accept_stream().await {
            tokio::spawn(serve_request(stream));
        }
    });
    let (address, shared) = (transport.get_local_address(), observations.clone());
    tokio::spawn(async move {
        let request =
            network.send_short_request(&address, Service::Read, &0u8, 0, 100 * DELAY_UNIT);
        let response = request.await.ok();
        shared.lock().unwrap().response = response;
    });
    let (socket, shared) = (transport.get_datagram_socket(), observations.clone());
    tokio::spawn(async move {
        while let Some(Datagram { payload, .. }) = socket.receive_datagram().await {
            let mut observations = shared.lock().unwrap();
            let (exchange_id, rest) = payload.split_first_chunk().unwrap();
            let body = &rest[CLOCK_BYTES..];
            if body[0] == REQUEST_TAG {
                observations.outgoing_exchange_id = *exchange_id;
            } else if body[0] == REPLY_TAG {
                observations.reply_body_bytes += body.len() as u64;
                observations.token = *body[2..].first_chunk().unwrap_or(&observations.token);
            } else if body[0] == STREAM_TAG {
                observations.stream_body_bytes += body.len() as u64;
            }
        }
    });

    let mut packet_count = 0;
    for part in split_parts(input).into_iter().take(MAX_PACKET_COUNT) {
        let [delay, exchange_number, body @ ..] = part else {
            continue;
        };
        sleep(DELAY_UNIT * u32::from(delay & 0x7f)).await;
        let latest = observations.lock().unwrap().clone();
        let exchange_id = match *exchange_number {
            OUTGOING_EXCHANGE => latest.outgoing_exchange_id,
            number => [number; 8],
        };
        let mut payload = [&exchange_id, body].concat();
        if let Some(index) = payload
            .windows(8)
            .position(|bytes| bytes == TOKEN_PLACEHOLDER)
        {
            payload[index..][..8].copy_from_slice(&latest.token);
        }
        payload.truncate(MAX_DATAGRAM_BYTES);
        (transport.get_datagram_socket()).send_request(&target_address, 0, &payload);
        packet_count += 1;
    }
    sleep(10 * DELAY_UNIT).await;
    // A connection for a large response that stays in the accept queue forms a reference cycle.
    while let Ok(Some(_)) = timeout(DELAY_UNIT, transport.accept()).await {}
    let observations = observations.lock().unwrap().clone();
    assert!(observations.reply_body_bytes <= packet_count * MAX_REPLY_BYTES_PER_PACKET);
    observations
}

/// Each seed is checked against the target, so that a change of the format is noticed.
fn create_seeds() -> Vec<Vec<u8>> {
    let add_clock_and_backlog =
        |part: Vec<u8>| [&part[..2], &[0; CLOCK_BYTES], &part[2..], &[0]].concat();
    // The fields are the service, a timeout of 10 s and a fragment of one byte.
    let encode_request = |index, byte| {
        vec![
            1,
            1,
            REQUEST_TAG,
            Service::Read as u8,
            1,
            40,
            index,
            2,
            1,
            byte,
        ]
    };
    let resume = [&[2, 1, RESUME_TAG][..], &TOKEN_PLACEHOLDER, &[0x7f]].concat();
    let request_seed = [encode_request(0, 1), encode_request(1, 20), resume]
        .map(add_clock_and_backlog)
        .join(SEPARATOR);
    let encode_response = |index, data: [u8; 2]| {
        [
            &[1, OUTGOING_EXCHANGE, REPLY_TAG, 0][..],
            &[9; 8],
            &[index, 2, 2],
            &data,
        ]
        .concat()
    };
    let response_seed = [encode_response(0, [3, 2]), encode_response(1, *b"ok")]
        .map(add_clock_and_backlog)
        .join(SEPARATOR);
    // The fields are the service, the token, the received set and a segment of one byte.
    let encode_segment = |index, byte| {
        let head = [1, 2, STREAM_TAG, 1, Service::Read as u8];
        [&head[..], &[9; 8], &[0, 1, index, 0, 1, byte]].concat()
    };
    let stream_seed = [encode_segment(1, 20), encode_segment(0, 1)]
        .map(add_clock_and_backlog)
        .join(SEPARATOR);
    let run_seed =
        |seed| run_simulation(0, async |simulation| send_packets(&simulation, seed).await);
    assert!(run_seed(&request_seed).reply_body_bytes > 20 << 8);
    assert_eq!(run_seed(&response_seed).response.unwrap(), "ok");
    assert!(run_seed(&stream_seed).stream_body_bytes > 20 << 8);
    vec![request_seed, response_seed, stream_seed]
}
