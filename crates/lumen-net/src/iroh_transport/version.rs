//! The protocol version of a connection, and the report of a peer that has another one.

use std::time::Duration;

use iroh::endpoint::{ConnectingError, ConnectionError, TransportErrorCode};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::NetError;

/// Changes with every incompatible change to the messages of any service.
pub(super) const ALPN: &str = "lumen/4";
/// The TLS alert `no_application_protocol`.
const ALPN_MISMATCH_ALERT: u8 = 120;
/// Any host can cause the warning, so its rate is limited.
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct VersionChecker {
    warned_at: Mutex<Option<Instant>>,
}

impl VersionChecker {
    /// Logs and returns an error if a handshake, in either role, failed because the versions differ.
    pub fn check_handshake_error(&self, error: &ConnectingError) -> Result<(), NetError> {
        if get_error_code(error) != Some(TransportErrorCode::crypto(ALPN_MISMATCH_ALERT)) {
            return Ok(());
        }
        let message = format!(
            "a remote peer does not support protocol version {ALPN}: install the same release of lumen on all peers"
        );
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|time| time.elapsed() >= MIN_WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            tracing::warn!("{message}");
        }
        Err(NetError::Unreachable(message))
    }
}

fn get_error_code(error: &ConnectingError) -> Option<TransportErrorCode> {
    let ConnectingError::ConnectionError { source, .. } = error else {
        return None;
    };
    match source {
        ConnectionError::TransportError(error) => Some(error.code),
        ConnectionError::ConnectionClosed(close) => Some(close.error_code),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lumen_core::SecretKey;

    use super::super::{RelayTable, bind_endpoint, describe_address};
    use super::*;
    use crate::{IrohOptions, bind_iroh_transport};

    #[tokio::test]
    async fn dialer_and_acceptor_report_another_protocol_version() {
        let create_options = |key_byte| IrohOptions {
            peer_key: SecretKey::from_bytes([key_byte; 32]),
            listen_address: ([127, 0, 0, 1], 0).into(),
            relay_urls: Vec::new(),
            download_bytes_per_second: None,
        };
        let dialer = bind_iroh_transport(create_options(1)).await.unwrap();
        let relays = Arc::new(RelayTable::new(&[]).unwrap());
        let acceptor = bind_endpoint(&create_options(2), &relays).await.unwrap();
        acceptor.set_alpns(vec!["lumen/1".into()]);
        let address = describe_address(&acceptor, &relays);
        let (dial_result, accept_result) = tokio::join!(dialer.connect(&address), async {
            let error = acceptor.accept().await.unwrap().await.unwrap_err();
            VersionChecker::default().check_handshake_error(&error)
        });
        for result in [dial_result.map(drop), accept_result] {
            let message = result.unwrap_err().to_string();
            assert!(message.contains("protocol version lumen/4"), "{message}");
        }
    }
}
