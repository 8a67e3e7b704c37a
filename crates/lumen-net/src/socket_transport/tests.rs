//! The comparison of a connection's TLS key with the peer ID of its route.

use std::net::Ipv4Addr;

use futures::FutureExt;

use super::*;

const SECRET: NetworkSecret = NetworkSecret([7; 32]);
const TIMEOUT: Duration = Duration::from_secs(30);
const TARGET_KEY_BYTE: u8 = 1;
const MOCK_KEY_BYTE: u8 = 2;
const OTHER_KEY_BYTE: u8 = 3;

fn create_options(key_byte: u8) -> SocketOptions {
    SocketOptions {
        peer_key: SecretKey::from_bytes([key_byte; 32]),
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        public_ip: None,
        relay_urls: Vec::new(),
        limits: NetworkOptions::default(),
        expects_blocked_udp: false,
    }
}

async fn bind_target() -> Arc<dyn Transport> {
    let target = bind_socket_transport(create_options(TARGET_KEY_BYTE));
    let target = target.await.unwrap();
    target.get_datagram_socket().set_network_secret(SECRET);
    target
}

/// An endpoint that seals its packets with the mock's key, and proves `tls_key_byte` in TLS.
async fn bind_mock(tls_key_byte: u8) -> (Arc<RouterDriver>, Endpoint) {
    let options = create_options(MOCK_KEY_BYTE);
    let sockets = Sockets::bind(options.listen_address, None).await.unwrap();
    let (driver, receivers) =
        RouterDriver::start(sockets, &options.peer_key, Default::default(), false);
    driver.with_router(|router, _| router.set_network_secret(SECRET));
    let socket = QuicSocket {
        driver: driver.clone(),
        segments: receivers.quic_segments,
    };
    let endpoint = create_endpoint(&create_options(tls_key_byte), socket).unwrap();
    (driver, endpoint)
}

#[tokio::test]
async fn dialer_refuses_a_responder_with_another_tls_key() {
    let refusal = NetError::Unreachable("the remote side has another key".into());
    for (tls_key_byte, expected) in [(MOCK_KEY_BYTE, Ok(())), (OTHER_KEY_BYTE, Err(refusal))] {
        let (target, (driver, endpoint)) = (bind_target().await, bind_mock(tls_key_byte).await);
        let address = driver.local_address.borrow().clone();
        let accepting = async { endpoint.accept().await.unwrap().await };
        let dial = async { tokio::join!(target.connect(&address), accepting).0 };
        assert_eq!(timeout(TIMEOUT, dial).await.unwrap().map(drop), expected);
    }
}

#[tokio::test]
async fn responder_refuses_a_dialer_with_another_tls_key() {
    for tls_key_byte in [MOCK_KEY_BYTE, OTHER_KEY_BYTE] {
        let (target, (driver, endpoint)) = (bind_target().await, bind_mock(tls_key_byte).await);
        let address = target.get_local_address();
        assert!(driver.with_router(|router, now| router.prepare_dial(now, &address)));
        let dial = endpoint.connect(get_virtual_address(address.peer_id), SERVER_NAME);
        let quic = timeout(TIMEOUT, dial.unwrap()).await.unwrap().unwrap();
        if tls_key_byte == MOCK_KEY_BYTE {
            let accepted = timeout(TIMEOUT, target.accept()).await.unwrap().unwrap();
            assert_eq!(accepted.remote_id(), driver.local_address.borrow().peer_id);
        } else {
            let error = timeout(TIMEOUT, quic.closed()).await.unwrap();
            assert!(matches!(error, noq::ConnectionError::ApplicationClosed(_)));
            assert!(target.accept().now_or_never().is_none());
        }
    }
}
