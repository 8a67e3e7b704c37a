//! Asks holders one after another without waiting for a slow one.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lumen_core::{PeerId, Slice};
use lumen_net::{NetError, RetryClass};
use tokio::time::{Instant, sleep, timeout};

use super::Reads;
use super::listing_window::TARGET_TRANSFER_DURATION;
use super::message::ReadRequest;
use super::request_group::{RequestGroup, TRANSFER_HEDGE_DELAY};
use crate::holder_selection::{get_hedge_delay, get_saturation_margin};
use crate::membership::PeerRecord;

/// How long a response may be arriving before a trial request goes to another holder.
const TRIAL_DELAY: Duration = Duration::from_secs(2);
/// A trial needs a link that has carried this multiple of the current rate.
const MIN_TRIAL_RATE_RATIO: f64 = 4.0;
/// A holder is silent once its probe has taken this plus twice as long as that of another holder.
const PROBE_MARGIN: Duration = Duration::from_millis(100);
/// A third of the shortest timeout of a read.
const MAX_BUDGET_WAIT: Duration = Duration::from_secs(1);

/// Delays `request_count` further requests while the retry budget is empty. The delay is bounded, because
/// they may be the only ones that can answer.
pub(super) async fn wait_for_retry_budget(reads: &Reads, request_count: usize) {
    let load = reads.services.network.load();
    let waiting = load.wait_for_retry(RetryClass::Foreground, request_count);
    let _ = timeout(
        MAX_BUDGET_WAIT + get_saturation_margin(&reads.services),
        waiting,
    )
    .await;
}

/// Returns the first `Some` from `ask`, with its holder. The next holder is asked after a failure,
/// once all requests have been silent for the time that `get_delay` returns for the previous one,
/// once that one [is found silent](detect_silent_holder), or in a trial while a response arrives slowly.
pub(super) async fn ask_hedged<'a, T, F: Future<Output = Option<T>>>(
    group: &RequestGroup<'_>,
    holders: &'a [Arc<PeerRecord>],
    get_delay: impl Fn(&PeerRecord) -> Duration,
    ask: impl Fn(&'a PeerRecord) -> F,
) -> Option<(PeerId, T)> {
    let asked_count = AtomicUsize::new(0);
    let ask_next = |holder| {
        asked_count.fetch_add(1, Ordering::Relaxed);
        ask(holder)
    };
    let answer = tokio::select! {
        biased;
        answer = ask_in_order(group, holders, get_delay, ask_next) => answer,
        Some(answer) = run_trials(group, holders, &asked_count, &ask) => Some(answer),
    }?;
    if group.progress.get_totals().duration > TARGET_TRANSFER_DURATION {
        group.reads.slow_holders.insert(holders[0].peer_id());
    }
    Some(answer)
}

/// Tries to overtake a slow response of the first `asked_count` holders.
async fn run_trials<'a, T, F: Future<Output = Option<T>>>(
    group: &RequestGroup<'_>,
    holders: &'a [Arc<PeerRecord>],
    asked_count: &AtomicUsize,
    ask: &impl Fn(&'a PeerRecord) -> F,
) -> Option<(PeerId, T)> {
    let (limiter, mut trial_count) = (&group.reads.trial_limiter, 0);
    loop {
        let initial_bytes = group.count_concurrent_bytes();
        sleep(TRIAL_DELAY).await;
        if !group.progress.has_response() {
            continue;
        }
        let rate =
            (group.count_concurrent_bytes() - initial_bytes) as f64 / TRIAL_DELAY.as_secs_f64();
        let _guard = limiter.trial_lock.lock().await;
        let (asked, unasked) = holders.split_at(asked_count.load(Ordering::Relaxed));
        let holder = unasked.iter().cycle().nth(trial_count)?;
        let Some(link_rate) = (limiter.link_bytes_per_second.lock())
            .take_if(|link_rate| *link_rate >= MIN_TRIAL_RATE_RATIO * rate)
        else {
            continue;
        };
        trial_count += 1;
        group.add_trial_holder(holder.peer_id());
        if let Ok(Some(answer)) = timeout(TARGET_TRANSFER_DURATION, Box::pin(ask(holder))).await {
            limiter
                .link_bytes_per_second
                .lock()
                .get_or_insert(link_rate);
            for overtaken in asked {
                group.reads.slow_holders.insert(overtaken.peer_id());
            }
            return Some((holder.peer_id(), answer));
        }
    }
}

/// Returns if `holder` has sent nothing for a listing step, and either another step has overtaken it, or
/// `substitute` answers a short request much sooner. That tells a dead holder from a long scan, whatever
/// the own link's delay is.
async fn detect_silent_holder(
    group: &RequestGroup<'_>,
    holder: &PeerRecord,
    substitute: Option<&Arc<PeerRecord>>,
) {
    let Some(substitute) = substitute.filter(|_| group.is_listing_step()) else {
        return pending().await;
    };
    let (reads, services) = (group.reads, &group.reads.services);
    let compare_response_times = async {
        let delay = get_hedge_delay(services, holder.peer_id());
        sleep(delay).await;
        if group.progress.has_response() {
            return None;
        }
        let (started_at, probes) = (Instant::now(), RequestGroup::new(reads, None));
        let send_probe = |peer| probes.send_request::<Slice>(peer, ReadRequest::ReportedSlice);
        let wait_for_substitute = async {
            send_probe(substitute).await?;
            sleep(started_at.elapsed() + PROBE_MARGIN).await;
            Some(())
        };
        tokio::select! {
            biased;
            response = send_probe(holder) => response.is_none().then_some(()),
            Some(()) = wait_for_substitute => Some(()),
        }
    };
    tokio::select! {
        biased;
        () = reads.slow_holders.wait_for_insertion(holder.peer_id()) => {}
        Some(()) = Box::pin(compare_response_times) => {}
    }
    if group.progress.has_response() {
        pending().await
    }
}

async fn ask_in_order<'a, T, F: Future<Output = Option<T>>>(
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
                let mut next = tokio::select! {
                    biased;
                    next = group.run_until_stall(get_delay(holder), requests.next()) => next,
                    () = detect_silent_holder(group, holder, unasked.clone().next()) => Err(NetError::Timeout),
                };
                if next.is_err() && group.progress.has_response() {
                    next = group
                        .run_until_stall(TRANSFER_HEDGE_DELAY, requests.next())
                        .await;
                }
                match next {
                    Ok(next) => next,
                    Err(_) => tokio::select! {
                        biased;
                        next = requests.next() => next,
                        () = wait_for_retry_budget(group.reads, unasked.len().min(1)) => continue,
                    },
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
        (group.overtaken_ids.lock()).extend(silent_ids.into_iter().take_while(|id| *id != peer_id));
        return Some((peer_id, answer));
    }
}
