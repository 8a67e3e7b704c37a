use std::sync::Arc;
use std::time::Duration;

use lumen_net::{ByteStream, Connection, MAX_FRAME_BYTES, NetError, Network, Stream, Transport};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::authentication::encode_header;
use crate::memory_transport::{LATENCY, Switch};
use crate::support::get_address;

/// A network and an authenticated peer that writes raw bytes to it.
struct Fixture {
    network: Arc<Network>,
    connection: Arc<dyn Connection>,
    header: Vec<u8>,
}

impl Fixture {
    async fn new() -> Self {
        let switch = Switch::new();
        let (network, mock) = (switch.start_peer(1), switch.bind_transport(2));
        let address = get_address(&network);
        Self {
            network,
            connection: mock.connect(&address).await.unwrap(),
            header: encode_header(mock.get_local_address().peer_id, address.peer_id),
        }
    }

    async fn open_stream(&self) -> (ByteStream, Stream) {
        let mut raw_stream = self.connection.open_stream().await.unwrap();
        raw_stream.0.write_all(&self.header).await.unwrap();
        (raw_stream, self.network.accept_stream().await.unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn receive_can_be_canceled_at_every_byte() {
    let fixture = Fixture::new().await;
    let ((mut writer, _reader), mut stream) = fixture.open_stream().await;
    let frames = [vec![], vec![1; 127], vec![2; 128], vec![], vec![3; 20_000]];
    let mut received = Vec::new();
    for byte in postcard::to_vec(&frames).unwrap() {
        writer.write_u8(byte).await.unwrap();
        if let Ok(frame) = timeout(LATENCY, stream.receiver.receive_frame(20_000)).await {
            received.push(frame.unwrap());
        }
    }
    assert_eq!(received, frames);
    drop(writer);
    assert_eq!(
        stream.receiver.receive_frame(1).await,
        Err(NetError::Closed)
    );
}

#[tokio::test(start_paused = true)]
async fn oversized_malformed_and_truncated_frames_are_errors() {
    let fixture = Fixture::new().await;
    for (bytes, max_bytes, expected) in [
        (&[101][..], 100, "101 bytes, but the maximum is 100"),
        (
            &[0xff, 0xff, 0xff, 0x7f],
            usize::MAX,
            "the maximum is 4194304",
        ),
        (&[0xff; 12], usize::MAX, "malformed"),
        (&[5, 1, 2], 100, "closed"),
    ] {
        let ((mut writer, _reader), mut stream) = fixture.open_stream().await;
        writer.write_all(bytes).await.unwrap();
        drop(writer);
        let error = stream.receiver.receive_frame(max_bytes).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_stream_times_out_and_never_continues_a_partial_frame() {
    let fixture = Fixture::new().await;
    let (_raw_stream, mut stream) = fixture.open_stream().await;
    assert_eq!(
        stream.receiver.receive_frame(1).await,
        Err(NetError::Timeout)
    );
    let frame = vec![0; MAX_FRAME_BYTES + 1];
    assert!(matches!(
        stream.sender.send_frame(&frame).await,
        Err(NetError::Protocol(_))
    ));
    assert_eq!(
        stream.sender.send_frame(&frame[1..]).await,
        Err(NetError::Timeout)
    );
    assert_eq!(stream.sender.send_frame(b"").await, Err(NetError::Closed));
}

#[tokio::test(start_paused = true)]
async fn incomplete_frames_are_charged_as_they_arrive_and_released_on_drop() {
    let fixture = Fixture::new().await;
    let send_incomplete_frame = async |byte_count: usize| {
        let ((mut writer, _reader), mut stream) = fixture.open_stream().await;
        let bytes = [
            postcard::to_vec(&MAX_FRAME_BYTES).unwrap(),
            vec![0; byte_count],
        ]
        .concat();
        let (_, result) = tokio::join!(
            timeout(Duration::from_secs(1), writer.write_all(&bytes)),
            timeout(
                Duration::from_secs(1),
                stream.receiver.receive_frame(MAX_FRAME_BYTES)
            ),
        );
        (matches!(result, Ok(Err(NetError::Overloaded(_)))), stream)
    };
    let mut streams = Vec::new();
    for byte_count in [[100; 20].as_slice(), &[MAX_FRAME_BYTES - 1; 4]].concat() {
        let (is_overloaded, stream) = send_incomplete_frame(byte_count).await;
        assert!(!is_overloaded);
        streams.push(stream);
    }
    assert!(send_incomplete_frame(MAX_FRAME_BYTES - 1).await.0);
    streams.pop();
    assert!(!send_incomplete_frame(MAX_FRAME_BYTES - 1).await.0);
}
