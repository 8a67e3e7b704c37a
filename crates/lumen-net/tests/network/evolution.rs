//! Peers of two releases, of which the later one has added a field, a message and a service.

use std::sync::Arc;

use lumen_net::{
    Encoded, MAX_FRAME_BYTES, NetError, Network, Service, decode_message, encode_message,
};
use serde::{Deserialize, Serialize};

use crate::memory_transport::Switch;
use crate::support::{TIMEOUT, get_address};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct EarlierItem {
    name: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct LaterItem {
    name: String,
    #[serde(default)]
    added_field: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum EarlierMessage {
    Items(Vec<EarlierItem>, u8),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum LaterMessage {
    Items(Vec<LaterItem>, u8),
    Added(String),
}

fn create_later_items(added_field: u32) -> LaterMessage {
    let items = ["a", "b"].map(|name| LaterItem {
        name: name.into(),
        added_field,
    });
    LaterMessage::Items(items.into(), 7)
}

/// Answers each request with itself, as the earlier release understands it.
fn serve_earlier_release(network: Arc<Network>) {
    tokio::spawn(async move {
        while let Some(mut stream) = network.accept_stream().await {
            if stream.service == Service::Unknown {
                stream.refuse_request().await.unwrap();
            } else if let Ok(request) = stream.receive_request(MAX_FRAME_BYTES).await {
                let response: EarlierMessage = request;
                stream.sender.send_message(&response).await.unwrap();
            }
        }
    });
}

#[tokio::test(start_paused = true)]
async fn added_field_is_skipped_and_added_request_or_service_is_refused() {
    let switch = Switch::new();
    let (earlier, later) = (switch.start_peer(1), switch.start_peer(2));
    let address = get_address(&earlier);
    serve_earlier_release(earlier);
    for (service, request, expected) in [
        (
            Service::Unknown,
            create_later_items(5),
            Err(NetError::Unsupported),
        ),
        (
            Service::Read,
            LaterMessage::Added("text".into()),
            Err(NetError::Unsupported),
        ),
        (
            Service::Read,
            create_later_items(5),
            Ok(create_later_items(0)),
        ),
    ] {
        let exchange = later.send_short_request(&address, service, &request, 100, TIMEOUT);
        assert_eq!(exchange.await, expected);
        let on_stream = later.send_request(&address, service, &request, TIMEOUT);
        assert_eq!(on_stream.await, expected);
    }
    assert_eq!(switch.count_handshakes(), 1);
    assert_eq!(switch.count_open_connections(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_bounded_number_of_unknown_messages_within_a_stream_is_skipped() {
    let switch = Switch::new();
    let (earlier, later) = (switch.start_peer(1), switch.start_peer(2));
    for (unknown_count, is_skipped) in [(16, true), (17, false)] {
        let opening = later
            .open_stream(&get_address(&earlier), Service::Sync)
            .await;
        let mut sender = opening.unwrap().sender;
        for _ in 0..unknown_count {
            let message = LaterMessage::Added("text".into());
            sender.send_message(&message).await.unwrap();
        }
        sender.send_message(&create_later_items(5)).await.unwrap();
        let mut receiver = earlier.accept_stream().await.unwrap().receiver;
        let result = receiver.receive_message::<EarlierMessage>(100).await;
        assert_eq!(result.is_ok(), is_skipped, "{result:?}");
    }
}

#[test]
fn malformed_message_of_a_known_kind_is_a_protocol_violation() {
    let bytes = encode_message(&create_later_items(5)).unwrap();
    for length in 1..bytes.len() {
        let result = decode_message::<LaterMessage>(&bytes[..length]);
        assert!(matches!(result, Err(NetError::Protocol(_))), "{length}");
    }
}

#[test]
fn encoded_value_keeps_unknown_fields_when_it_is_forwarded() {
    let item = LaterItem {
        name: "a".into(),
        added_field: 5,
    };
    let original = Encoded::new(item).unwrap();
    let received: Encoded<EarlierItem> =
        decode_message(&encode_message(&original).unwrap()).unwrap();
    assert_eq!(received.name, "a");
    assert_eq!(
        decode_message(&encode_message(&received).unwrap()),
        Ok(original)
    );
}

/// Guards the wire format against a change of the library or its configuration.
#[test]
fn encoding_is_stable() {
    assert_eq!(
        encode_message(&create_later_items(300)).unwrap(),
        [0, 2, 2, 4, 1, b'a', 0xac, 2, 2, 4, 1, b'b', 0xac, 2, 7]
    );
}

#[test]
fn no_change_of_one_byte_makes_decoding_panic() {
    let original = (
        create_later_items(300),
        Encoded::new(create_later_items(5)).unwrap(),
    );
    let bytes = encode_message(&original).unwrap();
    for (index, value) in
        (0..bytes.len()).flat_map(|index| (0..=255).map(move |value| (index, value)))
    {
        let mut changed = bytes.clone();
        changed[index] = value;
        let result = decode_message::<(LaterMessage, Encoded<LaterMessage>)>(&changed);
        assert!(changed != bytes || result.as_ref() == Ok(&original));
    }
}
