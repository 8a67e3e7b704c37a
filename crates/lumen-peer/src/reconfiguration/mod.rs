//! Changes the voters.

use lumen_net::{NetError, Stream};

use crate::services::{REQUEST_TIMEOUT, Services};
use crate::voting::protocol::{MAX_REQUEST_BYTES, Request};

/// Serves one request of the `Voting` service.
pub(crate) async fn handle_stream(services: &Services, mut stream: Stream) -> Result<(), NetError> {
    let request = stream.receive_request(MAX_REQUEST_BYTES);
    let voting = &services.voting;
    match tokio::time::timeout(REQUEST_TIMEOUT, request).await?? {
        Request::Probe {
            ranges,
            epoch,
            known,
        } => {
            let reply = voting.answer_probe(&ranges, epoch, &known).await;
            stream.sender.send_message(&reply).await
        }
        Request::Merge(histories) => {
            let is_stored = voting.answer_merge(&histories).await;
            stream.sender.send_message(&is_stored).await
        }
        Request::AcceptRecovery(proposals) => {
            let is_accepted = voting.accept_recovery(&proposals).await;
            stream.sender.send_message(&is_accepted).await
        }
        Request::Recover(_) | Request::LastHolders(_) => stream.refuse_request().await,
    }
}
