//! Sends the requests of the write service, as exchanges or on a stream.

use lumen_net::{Delivery, NetError, Service, Stream};
use lumen_quorum::KnownHistories;

use super::message::{
    AttemptNonce, EncodedBatch, MAX_RESPONSE_COUNT, ReceiverResponse, ReceiverRole, RequestHeader,
    WriteContent,
};
use super::timing::SHORT_REQUEST_TIMEOUT;
use crate::membership::PeerRecord;
use crate::services::Services;

/// One acknowledgement with its history fits in this size, and those of a quorum in twice as much.
const EXPECTED_RESPONSE_BYTES: usize = 1100;
/// Leaves room for the histories of a whole slice.
const MAX_RESPONSE_BYTES: usize = 256 << 10;

/// Whether `peer` has asked for only the writes whose quorum needs it.
pub(super) fn is_avoided(services: &Services, peer: &PeerRecord) -> bool {
    (services.network.write_backoffs()).is_avoided(&peer.peer_id())
}

/// A request without its content.
pub(super) struct WriteRequestHead<'a> {
    pub services: &'a Services,
    pub peer: &'a PeerRecord,
    pub nonce: AttemptNonce,
    pub known: KnownHistories,
    pub role: ReceiverRole,
    /// Whether the other voters, or the author's hedge, make up for a lost datagram.
    pub is_redundant: bool,
}

impl WriteRequestHead<'_> {
    fn create_header(&self, content: WriteContent) -> RequestHeader {
        RequestHeader {
            nonce: self.nonce,
            known: self.known.clone(),
            role: self.role.clone(),
            content,
        }
    }

    async fn wait_for_backoff(&self) {
        let backoffs = self.services.network.write_backoffs();
        backoffs.wait_for_delay(&self.peer.peer_id()).await;
    }

    /// Sends `content` in a single frame, and returns the only response.
    pub async fn send_content(&self, content: WriteContent) -> Result<ReceiverResponse, NetError> {
        self.wait_for_backoff().await;
        let header = self.create_header(content);
        let size_factor = 1 + usize::from(matches!(self.role, ReceiverRole::Coordinator { .. }));
        let (network, address) = (&self.services.network, &self.peer.address);
        let (bytes, timeout) = (size_factor * EXPECTED_RESPONSE_BYTES, SHORT_REQUEST_TIMEOUT);
        let delivery = match self.is_redundant {
            true => Delivery::Redundant,
            false => Delivery::DatagramsOrStream,
        };
        (network.exchange_messages(address, Service::Write, &header, bytes, timeout, delivery))
            .await
    }

    /// Sends `body` and passes on the responses. A push in datagrams has neither a response nor a
    /// retransmission. The caller applies the timeout of a body that is not short.
    pub async fn send_body(
        &self,
        body: EncodedBatch,
        mut handle_response: impl FnMut(ReceiverResponse),
    ) -> Result<(), NetError> {
        let network = &self.services.network;
        let needs_dial = !network.is_connected(&self.peer.peer_id());
        if matches!(self.role, ReceiverRole::Push)
            && (body.is_short() || needs_dial && !body.is_large())
        {
            let header = self.create_header(WriteContent::Inline(body));
            (network.send_notification(&self.peer.address, Service::Write, &header)).await
        } else if body.is_short() {
            handle_response(self.send_content(WriteContent::Inline(body)).await?);
            Ok(())
        } else {
            Box::pin(self.send_on_stream(body, handle_response)).await
        }
    }

    async fn send_on_stream(
        &self,
        body: EncodedBatch,
        mut handle_response: impl FnMut(ReceiverResponse),
    ) -> Result<(), NetError> {
        self.wait_for_backoff().await;
        let (network, content_bytes) = (&self.services.network, body.content_bytes);
        let Stream {
            mut sender,
            mut receiver,
            ..
        } = (network.open_stream(&self.peer.address, Service::Write)).await?;
        let header = self.create_header(WriteContent::NextFrame { content_bytes });
        sender.send_message(&header).await?;
        if body.is_large() && matches!(self.role, ReceiverRole::Coordinator { .. }) {
            handle_response(receiver.receive_message(MAX_RESPONSE_BYTES).await?);
        }
        let sending = async move { sender.send_frame(&body.frame).await };
        let receiving = async {
            for _ in 0..MAX_RESPONSE_COUNT {
                match receiver.receive_message(MAX_RESPONSE_BYTES).await {
                    Err(NetError::Closed) => break,
                    Ok(ReceiverResponse::Backoff(notice)) => {
                        (network.write_backoffs()).add_notice(self.peer.peer_id(), notice)
                    }
                    response => handle_response(response?),
                }
            }
            Ok(())
        };
        futures::future::try_join(sending, receiving)
            .await
            .map(drop)
    }
}
