//! Serves the `Voting` service.

use std::sync::Arc;

use lumen_net::{NetError, Stream};
use tokio::time::timeout;

use super::Reconfiguration;
use crate::timeouts::REQUEST_TIMEOUT;
use crate::voting::MissingQuorum;
use crate::voting::protocol::{MAX_REQUEST_BYTES, VotingRequest};

/// Serves one request.
pub(crate) async fn handle_stream(
    reconfiguration: &Arc<Reconfiguration>,
    mut stream: Stream,
) -> Result<(), NetError> {
    let request = timeout(REQUEST_TIMEOUT, stream.receive_request(MAX_REQUEST_BYTES)).await??;
    let (voting, sender) = (&reconfiguration.services.voting, &mut stream.sender);
    match request {
        VotingRequest::Probe {
            ranges,
            epoch,
            known,
        } => {
            let reply = voting.answer_probe(&ranges, epoch, &known).await;
            sender.send_message(&reply).await
        }
        VotingRequest::ProbeLineages { ranges, known } => {
            let ballot = voting.answer_lineage_probe(&ranges, &known);
            sender.send_message(&ballot).await
        }
        VotingRequest::Merge(histories) => {
            let is_stored = voting.answer_merge(&histories).await;
            sender.send_message(&is_stored).await
        }
        VotingRequest::AcceptRecovery(proposals) => {
            let is_accepted = voting.accept_recovery(&proposals).await;
            sender.send_message(&is_accepted).await
        }
        VotingRequest::Recover(step) => {
            let progress = reconfiguration.poll_step(step).await;
            sender.send_message(&progress).await
        }
        VotingRequest::HasQuorum(range) => {
            let probe = timeout(REQUEST_TIMEOUT / 2, reconfiguration.probe_range(range)).await;
            let has_quorum = probe.is_ok_and(|it| MissingQuorum::list_from_tally(&it).is_empty());
            sender.send_message(&has_quorum).await
        }
        VotingRequest::LastHolders(range) => {
            let last_holders = reconfiguration.slice.list_last_holders(range);
            sender.send_message(&last_holders).await
        }
    }
}
