//! The second phase of catch-up: one round with every holder that `lumen_completeness` names.
//!
//! The rounds usually agree in one round trip. Otherwise IDs are offered first, so that each record
//! is fetched from only one holder. A timeout here only decides when a round is tried again: what
//! the finished rounds prove is not decided here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use lumen_completeness::{Duties, Event, Obstacle, Version};
use lumen_core::ranges::{get_incomplete_ranges, merge_ranges};
use lumen_core::{AddressRange, ChunkState, MAX_RECORD_BYTES, PeerId, Timestamp};
use lumen_net::{NetError, Priority};
use lumen_store::StoreError;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::must_yield_to_withdrawal;
use super::sources::{Backoff, MAX_SOURCE_COUNT};
use super::transfer::FinishedUnit;
use crate::membership::PeerRecord;
use crate::replication::frame::Purpose;
use crate::replication::initiator::Initiator;
use crate::replication::monitor::RoundMonitor;
use crate::replication::{Replication, RoundOutcome, SyncError};
use crate::slice::SliceVersion;

/// With two round trips, the silence after which a holder is late.
const LATE_MARGIN: Duration = Duration::from_millis(50);
/// How long a round may deliver no new record. It doubles with each failure of the holder, so a
/// round on a link of any speed finishes in the end.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// The concurrent rounds that do not fit a short stream. Without a complete source, every holder
/// would otherwise offer the same missing records at once.
const MAX_LARGE_ROUND_COUNT: usize = 4;
/// How long a full store runs no check after it has declined a record.
const FULL_STORE_RETRY_DELAY: Duration = Duration::from_secs(90);
/// After this many checks with one holder, a further one rarely changes the judgment.
const MAX_URGENT_ATTEMPT_COUNT: u32 = 3;
/// How long the results of those further checks, and of all checks while holders are missing, are
/// collected for one judgment.
const RETRY_JUDGMENT_DELAY: Duration = Duration::from_secs(1);

/// What consecutive passes share.
#[derive(Default)]
pub(super) struct Checks {
    backoffs: BTreeMap<PeerId, Backoff>,
    time_bound: TimeBound,
    /// At the start of the previous pass.
    postponed_range: Option<AddressRange>,
}

/// The latest timestamp of a record that was saved before a slice version. A holder of such a record
/// fails its check until the own timestamp limit admits it. Retries keep the bound, so that further
/// writes cannot prolong the wait.
type TimeBound = Mutex<Option<(Version, Timestamp)>>;

/// What the checks of one pass share.
struct Pass<'a> {
    replication: &'a Arc<Replication>,
    units: &'a [FinishedUnit],
    /// From before the transfer.
    version: SliceVersion,
    time_bound: &'a TimeBound,
    postponed_range: Option<AddressRange>,
    round_trip_time: Duration,
    ranges_without_quorum: watch::Sender<Vec<AddressRange>>,
    large_round_permits: Semaphore,
}

impl Checks {
    /// When the next outstanding check may start.
    pub fn get_retry_time(&self, duties: &Duties) -> Option<Instant> {
        (duties.checks.keys())
            .filter_map(|peer_id| self.backoffs.get(peer_id)?.retry_at)
            .min()
    }

    /// Tries each outstanding check once, also those that become due meanwhile.
    pub async fn run_pass(
        &mut self,
        replication: &Arc<Replication>,
        units: &[FinishedUnit],
        version: SliceVersion,
    ) -> Result<(), StoreError> {
        let slice = &replication.slice;
        let mut duty_changes = slice.watch_duties();
        let duties = slice.get_duties();
        // The repeated checks of a blocked range are not due while a new holder is checked. Without
        // their backoffs, each arrival would restart them at the shortest delay.
        self.backoffs.retain(|peer_id, backoff| {
            duties.checks.contains_key(peer_id)
                || (!duties.checked_ranges.is_empty() && backoff.has_recent_retry())
        });
        // The checks of another step are no retries.
        let postponed_range = slice.lock_state().completeness.find_postponed_range();
        if std::mem::replace(&mut self.postponed_range, postponed_range) != postponed_range {
            self.backoffs.clear();
        }
        if duties.checks.is_empty() {
            return Ok(());
        }
        // Every round would only find the same records that do not fit.
        if replication.store.get_bulk_room_bytes() < MAX_RECORD_BYTES as u64
            && get_incomplete_ranges(&slice.get_slice()).is_empty()
            && slice.has_room_shortage(FULL_STORE_RETRY_DELAY)
        {
            return Err(StoreError::Full);
        }
        replication.membership.wait_for_network_time().await;
        let pass = Pass {
            replication,
            units,
            version,
            time_bound: &self.time_bound,
            postponed_range,
            round_trip_time: get_median_round_trip_time(replication, &duties),
            ranges_without_quorum: watch::Sender::default(),
            large_round_permits: Semaphore::new(MAX_LARGE_ROUND_COUNT),
        };
        let mut running = FuturesUnordered::new();
        let mut tried_ids = BTreeSet::new();
        // The running checks that are no retries.
        let mut first_attempt_ids = BTreeSet::new();
        loop {
            let duties = slice.get_duties();
            if duties.checked_ranges.is_empty() || must_yield_to_withdrawal(replication) {
                return Ok(());
            }
            pass.ranges_without_quorum.send_if_modified(|ranges| {
                std::mem::replace(ranges, duties.ranges_without_quorum) != *ranges
            });
            // If the checks cannot start at once, not all peers may begin with the same holders.
            let is_paced =
                replication.network.is_saturated() || duties.checks.len() > MAX_SOURCE_COUNT;
            let own_id = replication.identity.peer_key.peer_id();
            let mut due_checks = Vec::from_iter(&duties.checks);
            due_checks.sort_by_key(|(peer_id, _)| is_paced && **peer_id < own_id);
            for (&peer_id, due) in due_checks {
                let backoff = self.backoffs.entry(peer_id).or_default();
                if !backoff.is_running()
                    && running.len() < MAX_SOURCE_COUNT
                    && tried_ids.insert(peer_id)
                {
                    first_attempt_ids.extend(backoff.retry_at.is_none().then_some(peer_id));
                    let ranges = merge_ranges(due.iter().copied());
                    let check = pass.check_holder(
                        peer_id,
                        ranges,
                        backoff.scale_duration(PROGRESS_TIMEOUT),
                        backoff.failure_count < MAX_URGENT_ATTEMPT_COUNT,
                    );
                    running.push(check.map_ok(move |()| peer_id));
                }
            }
            // Retries and suspected holders can take long, and the next pass checks the same holders
            // for the added range.
            let neighborhood = replication.membership.get_neighborhood();
            if (first_attempt_ids.iter()).all(|id| neighborhood.suspected_ids.contains(id))
                && !duties.transfers.is_empty()
                && (slice.lock_state().completeness).has_grown_since(version.sequence_number)
            {
                return Ok(());
            }
            let retry_time = (self.backoffs.iter())
                .filter(|(peer_id, backoff)| backoff.is_running() && !tried_ids.contains(peer_id))
                .filter_map(|(_, backoff)| backoff.retry_at)
                .min();
            tokio::select! {
                biased;
                next = running.next() => {
                    let Some(peer_id) = next.transpose()? else {
                        return Ok(());
                    };
                    first_attempt_ids.remove(&peer_id);
                    // Also after a success, the state machine can ask for the holder again.
                    self.backoffs.entry(peer_id).or_default().record_failure();
                }
                Ok(()) = duty_changes.changed() => {}
                Some(()) = OptionFuture::from(retry_time.map(sleep_until)) => {}
            }
        }
    }
}

fn awaits_missing_holders(duties: &Duties) -> bool {
    (duties.obstacles.iter()).any(|(_, obstacle)| matches!(obstacle, Obstacle::MissingHolders(_)))
}

/// Without a connection to any holder, it assumes a forwarded path.
fn get_median_round_trip_time(replication: &Replication, duties: &Duties) -> Duration {
    let get_time = |peer_id| replication.network.get_round_trip_time(peer_id);
    let mut times = Vec::from_iter(duties.checks.keys().filter_map(get_time));
    times.sort_unstable();
    (times.get(times.len() / 2).copied()).unwrap_or(6 * LATE_MARGIN)
}

impl Pass<'_> {
    /// Reports the result to the slice state.
    async fn check_holder(
        &self,
        peer_id: PeerId,
        ranges: Vec<AddressRange>,
        progress_timeout: Duration,
        is_urgent: bool,
    ) -> Result<(), StoreError> {
        let (slice, membership) = (&self.replication.slice, &self.replication.membership);
        let defer_judgment = || {
            if !is_urgent || awaits_missing_holders(slice.lock_state().completeness.duties()) {
                slice.judgment_pacer.defer_judgments(RETRY_JUDGMENT_DELAY);
            }
        };
        let report_failure = |version| {
            defer_judgment();
            slice.handle_event(Event::CheckFailed(peer_id, version));
        };
        let load = self.replication.network.load();
        let permit = load.acquire_permit(Priority::CatchUp).await;
        let initial_version = slice.get_version().sequence_number;
        let Some(holder) = membership.find_peer(peer_id).await else {
            report_failure(initial_version);
            return Ok(());
        };
        let held_range = holder.slice.range();
        let split_range =
            |it: AddressRange| it.intersect(held_range).chain(it.subtract(held_range));
        for range in Vec::from_iter(ranges.into_iter().flat_map(split_range)) {
            let (version, monitor) = (slice.get_version(), RoundMonitor::new());
            // A range that was added or reset during the pass also needs the records saved since its start.
            let has_reset = (slice.lock_state().completeness)
                .has_reset_since(range, self.version.sequence_number);
            let cutoff = if has_reset { version } else { self.version };
            let result = tokio::select! {
                biased;
                result = self.run_round(&holder, range, cutoff, &monitor) => result,
                () = self.wait_until_skippable(&holder, range, &monitor, progress_timeout) => Err(NetError::Timeout.into()),
                () = self.wait_for_stall(&holder, &monitor, progress_timeout) => Err(NetError::Timeout.into()),
            };
            match result {
                Ok(outcome) => {
                    let version = SliceVersion {
                        time: cutoff.time,
                        ..version
                    };
                    defer_judgment();
                    self.replication.report_round(version, None, &outcome);
                }
                Err(SyncError::Store(error)) => return Err(error),
                Err(error) => {
                    tracing::debug!(?peer_id, ?range, %error, "a check failed");
                    report_failure(version.sequence_number);
                    return Ok(());
                }
            }
        }
        drop(permit);
        slice.judgment_pacer.wait_for_judgment().await;
        // A holder whose slice keeps growing, or whose claims do not count, is not awaited again.
        let postponed_range = slice.lock_state().completeness.find_postponed_range();
        if postponed_range == self.postponed_range
            && slice.get_duties().checks.contains_key(&peer_id)
        {
            report_failure(initial_version);
        }
        Ok(())
    }

    /// Fetches what `holder` stored before `cutoff`. It is dialed only for a large difference.
    async fn run_round(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
        cutoff: SliceVersion,
        monitor: &Arc<RoundMonitor>,
    ) -> Result<RoundOutcome, SyncError> {
        let replication = self.replication;
        let create_initiator = || Initiator {
            replication,
            peer: holder,
            range,
            purpose: Purpose::CrossCheck {
                max_arrival_age: replication.slice.get_monotonic_time() - cutoff.time,
            },
            is_audit: false,
            time_bound: Some(self.get_time_bound(range)),
            monitor,
        };
        // A probe without these records avoids discovering them again with every holder.
        let other_units =
            (self.units.iter()).filter(|unit| unit.source.peer_id() != holder.peer_id());
        let uploaded_ids = other_units.flat_map(|unit| unit.uploaded_ids.iter().copied());
        let omitted_ids = Vec::from_iter(uploaded_ids.filter(|id| range.contains(id.address())));
        let needs_dial = !replication.network.is_connected(&holder.peer_id());
        let is_complete = holder.slice.get_lowest_state(range) == Some(ChunkState::Complete);
        if (!omitted_ids.is_empty() || needs_dial)
            && let Some(outcome) = create_initiator().probe_agreement(omitted_ids).await?
        {
            return Ok(outcome);
        }
        let mut permit = None;
        while (needs_dial || !is_complete) && replication.network.has_datagram_path(&holder.address)
        {
            if let Some(outcome) = Box::pin(create_initiator().run_short_round()).await? {
                return Ok(outcome);
            }
            permit = permit.or_else(|| self.large_round_permits.try_acquire().ok());
            if permit.is_some() {
                break;
            }
            // The rounds that run meanwhile usually fetch the difference.
            monitor.stop_waiting();
            permit = self.large_round_permits.acquire().await.ok();
        }
        create_initiator().run_round(None).await
    }

    /// Returns once the other holders suffice and this one is late. Until then it is awaited,
    /// because it may have a record that has lost its other replicas.
    async fn wait_until_skippable(
        &self,
        holder: &PeerRecord,
        range: AddressRange,
        monitor: &RoundMonitor,
        progress_timeout: Duration,
    ) {
        let has_quorum = |ranges: &Vec<AddressRange>| !ranges.iter().any(|it| it.overlaps(range));
        let _ = self
            .ranges_without_quorum
            .subscribe()
            .wait_for(has_quorum)
            .await;
        // Discovering what a stale holder lacks can take long without a stall.
        if holder.slice.get_lowest_state(range) == Some(ChunkState::Complete)
            || monitor.get_progress().records_received > 0
        {
            // A source that has not answered the transfer's dial has been late since then.
            let silence = self.replication.network.get_dial_silence(&holder.address);
            let late_delay = self.get_late_delay();
            if silence < late_delay {
                let _ = timeout(2 * progress_timeout, monitor.wait_for_stall(late_delay)).await;
            }
        }
    }

    /// Returns once the round has delivered no new record for `progress_timeout`.
    async fn wait_for_stall(
        &self,
        holder: &PeerRecord,
        monitor: &RoundMonitor,
        progress_timeout: Duration,
    ) {
        let (network, peer_id) = (&self.replication.network, holder.peer_id());
        let progress_timeout =
            progress_timeout + 8 * (self.round_trip_time + network.get_queuing_delay());
        let silence = async {
            // Only membership can tell that a holder is offline, so it starts to find out early.
            monitor
                .wait_for_stall(2 * (self.get_late_delay() + network.get_queuing_delay()))
                .await;
            self.replication.membership.report_unreachable(peer_id);
            monitor.wait_for_stall(progress_timeout).await;
            // A change of the own address can silence all connections at once.
            if !network.is_saturated() {
                network.close_stalled_connections(&peer_id, progress_timeout);
            }
        };
        let lack_of_records = async {
            while monitor.get_progress().unproductive_wait < progress_timeout {
                sleep(progress_timeout / 8).await;
                monitor.wait_for_ingest().await;
            }
        };
        tokio::select! {
            biased;
            () = silence => {}
            () = lack_of_records => {}
        }
    }

    fn get_time_bound(&self, range: AddressRange) -> Timestamp {
        let slice = &self.replication.slice;
        let version = slice.get_version().sequence_number;
        let max_timestamp = self.replication.membership.get_max_saved_timestamp();
        let mut bound = self.time_bound.lock();
        bound.take_if(|(version, _)| {
            (slice.lock_state().completeness).has_reset_since(range, *version)
        });
        let (_, timestamp) = bound.get_or_insert((version, max_timestamp));
        if *timestamp == Timestamp::MAX {
            *timestamp = max_timestamp;
        }
        *timestamp
    }

    fn get_late_delay(&self) -> Duration {
        2 * self.round_trip_time + LATE_MARGIN
    }
}
