//! Asks holders one after another without waiting for a slow one.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::PeerId;
use lumen_net::NetError;

use super::request_group::{RequestGroup, TRANSFER_HEDGE_DELAY};
use crate::holder_selection::report_failure;
use crate::membership::PeerRecord;

/// Returns the first `Some` from `ask`, with its holder. The next holder is asked after a failure,
/// or once all requests have been silent for the time that `get_delay` returns for the previous one.
pub(super) async fn ask_hedged<'a, T, F: Future<Output = Option<T>>>(
    group: &RequestGroup<'_>,
    holders: &'a [Arc<PeerRecord>],
    get_delay: impl Fn(&PeerRecord) -> Duration,
    ask: impl Fn(&'a PeerRecord) -> F,
) -> Option<(PeerId, T)> {
    let mut requests = FuturesUnordered::new();
    let mut unasked = holders.iter();
    let mut silent_ids = Vec::new();
    loop {
        let next = match unasked.next() {
            Some(holder) => {
                let (peer_id, request) = (holder.peer_id(), ask(holder));
                silent_ids.push(peer_id);
                requests.push(async move { (peer_id, request.await) });
                let mut next = group
                    .run_until_stall(get_delay(holder), requests.next())
                    .await;
                if next.is_err() && group.has_open_report() {
                    next = group
                        .run_until_stall(TRANSFER_HEDGE_DELAY, requests.next())
                        .await;
                }
                match next {
                    Ok(next) => next,
                    Err(_) => continue,
                }
            }
            None => requests.next().await,
        };
        let (peer_id, answer) = next?;
        let Some(answer) = answer else {
            silent_ids.retain(|id| *id != peer_id);
            continue;
        };
        // Only a holder that a later one overtakes is reported, because the own link may be slow.
        for overtaken_id in silent_ids.into_iter().take_while(|id| *id != peer_id) {
            report_failure(group.reads, overtaken_id, &NetError::Timeout);
        }
        return Some((peer_id, answer));
    }
}
