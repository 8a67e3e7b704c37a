//! Asks holders one after another without waiting for a slow one.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::PeerId;
use lumen_net::NetError;
use tokio::time::timeout;

use super::Reads;
use crate::holder_selection::{get_hedge_delay, report_failure};
use crate::membership::PeerRecord;

/// Returns the first `Some` from `ask`, with its holder. The next holder is asked after a failure,
/// or after the hedge delay plus `transfer_time`.
pub(super) async fn ask_hedged<'a, T, F: Future<Output = Option<T>>>(
    reads: &Reads,
    holders: &'a [Arc<PeerRecord>],
    transfer_time: Duration,
    ask: impl Fn(&'a PeerRecord) -> F,
) -> Option<(PeerId, T)> {
    let mut requests = FuturesUnordered::new();
    for holder in holders {
        let (peer_id, request) = (holder.peer_id(), ask(holder));
        requests.push(async move { Some((peer_id, request.await?)) });
        match timeout(
            get_hedge_delay(reads, peer_id) + transfer_time,
            requests.next(),
        )
        .await
        {
            Ok(Some(Some(answer))) => return Some(answer),
            Ok(_) => {}
            Err(_) => report_failure(reads, peer_id, &NetError::Timeout),
        }
    }
    loop {
        if let Some(answer) = requests.next().await? {
            return Some(answer);
        }
    }
}
