//! The progress of a running round: its deadline, and the estimates on which catch-up schedules.

use std::sync::Arc;
use std::time::Duration;

use lumen_core::{Address, IdPrefix};
use lumen_net::{BatchDecoder, Stream, TrafficMeter, TransferProgress};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use tokio::time::{Instant, sleep, sleep_until};

use super::dictionaries::SharedCodec;
use super::frame::{CompressedBatch, MIN_PROGRESS_BYTES};

/// The deadline lies at most this far ahead, so a round fails after this long without progress.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(45);
/// Each ID that a handoff offers adds this to [`STALL_TIMEOUT`], because a rotating disk may seek for
/// it and for the IDs of concurrent rounds.
const VERIFICATION_TIME_PER_ID: Duration = Duration::from_millis(40);
/// With more, the rounds with 4 holders would outlast the first one's confirmations.
const MAX_VERIFICATION_TIME: Duration = Duration::from_secs(30);
/// A round must average 1 kB/s of useful bytes, except while it waits for the own rate limit. A
/// `Progress` frame postpones the deadline by more, because many rounds may share the remote link.
const EXTENSION_PER_PROGRESS_FRAME: Duration = Duration::from_secs(10);
/// The deadline is suspended during one long wait for a frame, for up to [`MAX_FRAME_DURATION`],
/// while the connection carries [`MIN_PROBE_BYTES`] in each such period.
const SLOW_FRAME_PROBE_DURATION: Duration = Duration::from_secs(3);
const MIN_PROBE_BYTES: u64 = 12_000;
const MAX_FRAME_DURATION: Duration = Duration::from_secs(300);
/// No round lasts longer. The next one resumes from what is on disk.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(30 * 60);
/// The weight that earlier batches keep in the rate estimate when a batch arrives.
const RATE_DECAY: f64 = 0.8;
/// Less traffic than this, such as a keep-alive, does not show that the remote peer is sending.
const MIN_ACTIVITY_BYTES: u64 = 1000;
/// While the connection delivers other bytes, a wait counts as a stall this many times shorter.
const ACTIVE_CONNECTION_TOLERANCE: u32 = 8;
/// New records count as progress in units of this size, an eighth of the smallest full batch.
const PRODUCTIVE_RECORD_BYTES: usize = 16 << 10;
const MAX_SURPLUS_ID_COUNT: usize = 1 << 12;

/// Shared by a round and its scheduler.
pub(super) struct RoundMonitor {
    started_at: Instant,
    state: Mutex<MonitorState>,
    /// The parent of `upload` and `download`.
    transfers: TransferProgress,
    upload: TransferProgress,
    download: TransferProgress,
    /// Each batch holds a read guard until it is durable.
    ingest_lock: Arc<RwLock<()>>,
    /// The start of the range of the round with which this one shares `decoder`.
    pub predecessor: Option<Address>,
    pub decoder: SharedCodec<BatchDecoder>,
}

#[derive(Default)]
struct MonitorState {
    deadline_extension: Duration,
    /// The wait for the own rate limit that `deadline_extension` includes.
    credited_throttled_duration: Duration,
    /// The bytes received before the latest frame.
    frame_offset: u64,
    progress_frame_count: u64,
    verification_time: Duration,
    connection: Option<ConnectionActivity>,
    /// Set while the round waits for the remote peer instead of for local work.
    waiting_since: Option<Instant>,
    /// Exponentially decayed sums of the waits for batches, and of their records.
    batch_wait_seconds: f64,
    batch_record_count: f64,
    last_batch_wait: Duration,
    total_wait: Duration,
    /// The latest wait, whose frame may not be ingested yet.
    last_wait: Duration,
    /// The earlier waits, and the bytes of new records, since the last unit of progress.
    unproductive_wait: Duration,
    new_record_bytes: usize,
    remaining_count: u32,
    min_missing_count: Option<u64>,
    batch_bytes: u64,
    records_sent: u64,
    records_received: u64,
    /// The first records that discovery found the remote peer to lack.
    surplus_ids: Vec<IdPrefix>,
}

/// When the connection was last seen to deliver bytes. On a congested link a whole frame can take
/// seconds, so frames alone do not distinguish a slow peer from a dead one.
struct ConnectionActivity {
    meter: TrafficMeter,
    bytes_received: u64,
    active_at: Instant,
}

impl ConnectionActivity {
    fn measure_idle_duration(&mut self) -> Duration {
        let bytes_received = self.meter.get_connection_traffic().bytes_received;
        if bytes_received >= self.bytes_received + MIN_ACTIVITY_BYTES {
            (self.bytes_received, self.active_at) = (bytes_received, Instant::now());
        }
        self.active_at.elapsed()
    }
}

/// A reading of a [`RoundMonitor`].
pub(super) struct RoundProgress {
    /// How long the round has waited without a sign of progress from the remote peer.
    pub stall_duration: Duration,
    /// The expected wait for the announced records. It is near zero if the local CPU or disk is the
    /// bottleneck, which another source would not change.
    pub remaining_wait: Duration,
    /// The sum of all waits for frames.
    pub total_wait: Duration,
    /// How long frames have been arriving with hardly any new record. A slow link does not raise
    /// this, because it delivers few frames with many records each.
    pub unproductive_wait: Duration,
    pub remaining_count: u32,
    /// An estimate of all records that the round fetches; `None` before the first remote message.
    pub missing_count: Option<u64>,
    /// The compressed size of the received records.
    pub batch_bytes: u64,
    pub records_sent: u64,
    pub records_received: u64,
}

impl RoundMonitor {
    pub fn new() -> Arc<Self> {
        Self::with_decoder(None, Arc::default())
    }

    /// For a round that continues the dictionaries of this one, whose range starts at `start`.
    pub fn create_successor(&self, start: Address) -> Arc<Self> {
        Self::with_decoder(Some(start), self.decoder.clone())
    }

    fn with_decoder(predecessor: Option<Address>, decoder: SharedCodec<BatchDecoder>) -> Arc<Self> {
        let transfers = TransferProgress::default();
        Arc::new(Self {
            upload: transfers.create_child(),
            download: transfers.create_child(),
            transfers,
            started_at: Instant::now(),
            state: Mutex::default(),
            ingest_lock: Arc::default(),
            predecessor,
            decoder,
        })
    }

    pub fn get_duration(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.download.get_totals().byte_count
    }

    pub fn attach_stream(&self, stream: &mut Stream) {
        stream.sender.set_progress(&self.upload);
        stream.receiver.set_progress(&self.download);
        let meter = stream.meter.clone();
        self.state.lock().connection = Some(ConnectionActivity {
            bytes_received: meter.get_connection_traffic().bytes_received,
            active_at: Instant::now(),
            meter,
        });
    }

    pub fn start_waiting(&self) {
        let mut state = self.state.lock();
        state.waiting_since = Some(Instant::now());
        state.frame_offset = self.get_received_bytes();
    }

    /// Returns the duration of the wait.
    pub fn stop_waiting(&self) -> Duration {
        let mut state = self.state.lock();
        let wait = state
            .waiting_since
            .take()
            .map_or(Duration::ZERO, |since| since.elapsed());
        state.total_wait += wait;
        let previous_wait = std::mem::replace(&mut state.last_wait, wait);
        state.unproductive_wait += previous_wait;
        wait
    }

    /// Counts stored records of `byte_count` that were not duplicates.
    pub fn add_new_records(&self, byte_count: usize) {
        self.extend_deadline(byte_count);
        let mut state = self.state.lock();
        state.new_record_bytes += byte_count;
        if state.new_record_bytes >= PRODUCTIVE_RECORD_BYTES {
            drop(state);
            self.reset_unproductive_wait();
        }
    }

    pub fn add_surplus_ids(&self, ids: impl Iterator<Item = IdPrefix>) {
        let surplus_ids = &mut self.state.lock().surplus_ids;
        surplus_ids.extend(ids.take(MAX_SURPLUS_ID_COUNT - surplus_ids.len()));
    }

    pub fn take_surplus_ids(&self) -> Vec<IdPrefix> {
        std::mem::take(&mut self.state.lock().surplus_ids)
    }

    fn reset_unproductive_wait(&self) {
        let mut state = self.state.lock();
        (
            state.new_record_bytes,
            state.unproductive_wait,
            state.last_wait,
        ) = Default::default();
    }

    pub fn set_min_missing_count(&self, record_count: u64) {
        self.state.lock().min_missing_count = Some(record_count);
    }

    pub fn add_received_batch(&self, wait: Duration, batch: &CompressedBatch) {
        let (mut state, record_count) = (self.state.lock(), batch.record_count);
        state.batch_bytes += batch.encoded_records.len() as u64;
        // The wait for the first batch measures latency instead of throughput.
        if state.records_received > 0 {
            state.batch_wait_seconds = state.batch_wait_seconds * RATE_DECAY + wait.as_secs_f64();
        }
        state.batch_record_count = state.batch_record_count * RATE_DECAY + f64::from(record_count);
        state.last_batch_wait = wait;
        state.remaining_count = batch.remaining_count;
        state.records_received += u64::from(record_count);
    }

    /// A remote peer that accepts batches is not stalled, so this restarts the current wait.
    pub fn add_sent_batch(&self, record_count: u32) {
        let mut state = self.state.lock();
        state.waiting_since = state.waiting_since.map(|_| Instant::now());
        state.records_sent += u64::from(record_count);
    }

    pub fn get_progress(&self) -> RoundProgress {
        let mut state = self.state.lock();
        let idle_duration = state
            .connection
            .as_mut()
            .map_or(Duration::MAX, ConnectionActivity::measure_idle_duration);
        let current_wait = state
            .waiting_since
            .map_or(Duration::ZERO, |since| since.elapsed());
        let excess_wait = current_wait.saturating_sub(state.last_batch_wait);
        let seconds_per_record = (state.batch_wait_seconds + excess_wait.as_secs_f64())
            / state.batch_record_count.max(1.0);
        RoundProgress {
            stall_duration: idle_duration
                .clamp(current_wait / ACTIVE_CONNECTION_TOLERANCE, current_wait),
            remaining_wait: Duration::from_secs_f64(
                seconds_per_record * f64::from(state.remaining_count),
            ),
            total_wait: state.total_wait + current_wait,
            unproductive_wait: state.unproductive_wait,
            remaining_count: state.remaining_count,
            missing_count: (state.min_missing_count)
                .map(|count| count.max(state.records_received + u64::from(state.remaining_count))),
            batch_bytes: state.batch_bytes,
            records_sent: state.records_sent,
            records_received: state.records_received,
        }
    }

    /// Returns once the round has been stalled for `timeout`.
    pub async fn wait_for_stall(&self, timeout: Duration) {
        loop {
            let remaining = timeout.saturating_sub(self.get_progress().stall_duration);
            if remaining.is_zero() {
                return;
            }
            sleep(remaining).await;
        }
    }

    /// Like [`Self::wait_for_stall`], but a wait for the own rate limit restarts `timeout`.
    pub async fn wait_for_remote_stall(&self, timeout: Duration) {
        loop {
            let initial_duration = self.transfers.get_throttled_duration();
            sleep(timeout).await;
            self.wait_for_stall(timeout).await;
            if self.transfers.get_throttled_duration() == initial_duration {
                return;
            }
        }
    }

    /// The progress for a request of the round that has no stream of its own.
    pub fn create_request_progress(&self) -> TransferProgress {
        self.transfers.create_child()
    }

    pub fn extend_deadline(&self, useful_bytes: usize) {
        self.postpone_deadline(TransferProgress::get_max_duration(useful_bytes));
    }

    /// Counts a `Progress` frame. Returns false if this side has not sent the bytes that it stands for.
    pub fn add_progress_frame(&self) -> bool {
        self.postpone_deadline(EXTENSION_PER_PROGRESS_FRAME);
        let frame_count = &mut self.state.lock().progress_frame_count;
        *frame_count += 1;
        *frame_count * MIN_PROGRESS_BYTES <= self.upload.get_totals().byte_count
    }

    fn postpone_deadline(&self, duration: Duration) {
        let mut state = self.state.lock();
        let total = self.transfers.get_throttled_duration();
        let throttled_duration =
            total - std::mem::replace(&mut state.credited_throttled_duration, total);
        let extension = state.deadline_extension + duration + throttled_duration;
        state.deadline_extension = extension.min(self.started_at.elapsed());
    }

    pub fn add_verification_time(&self, id_count: usize) {
        let time = &mut self.state.lock().verification_time;
        *time = MAX_VERIFICATION_TIME.min(*time + VERIFICATION_TIME_PER_ID * id_count as u32);
    }

    pub async fn wait_for_deadline(&self) {
        loop {
            sleep_until(self.get_deadline()).await;
            if Instant::now() >= self.get_deadline() && !self.probe_slow_frame().await {
                self.wait_for_ingest().await;
                if Instant::now() >= self.get_deadline() {
                    return;
                }
            }
        }
    }

    /// Whether one frame seems to be crossing a slow link that many rounds share.
    async fn probe_slow_frame(&self) -> bool {
        let meter = {
            let state = self.state.lock();
            let is_long_wait = state.waiting_since.is_some_and(|since| {
                (SLOW_FRAME_PROBE_DURATION..MAX_FRAME_DURATION).contains(&since.elapsed())
            });
            state
                .connection
                .as_ref()
                .filter(|_| is_long_wait)
                .map(|connection| connection.meter.clone())
        };
        let Some(meter) = meter else {
            return false;
        };
        let count_bytes = || meter.get_connection_traffic().get_total_bytes();
        let initial_bytes = count_bytes();
        sleep(SLOW_FRAME_PROBE_DURATION).await;
        count_bytes() >= initial_bytes + MIN_PROBE_BYTES
    }

    fn get_deadline(&self) -> Instant {
        self.postpone_deadline(Duration::ZERO);
        let state = self.state.lock();
        // The latest frame counts as useful until the next one starts.
        let frame_bytes = self.get_received_bytes() - state.frame_offset;
        let extension =
            state.deadline_extension + TransferProgress::get_max_duration(frame_bytes as usize);
        let duration = STALL_TIMEOUT + state.verification_time + extension.min(self.get_duration());
        self.started_at + MAX_ROUND_DURATION.min(duration)
    }

    /// Delays [`RoundMonitor::wait_for_ingest`] until the guard is dropped.
    pub async fn start_ingest(&self) -> OwnedRwLockReadGuard<()> {
        self.ingest_lock.clone().read_owned().await
    }

    /// Waits until every received batch is durable or refused, also after the round was canceled.
    pub async fn wait_for_ingest(&self) {
        drop(self.ingest_lock.write().await);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn measure_lifetime(bytes_per_second: usize) -> Duration {
        let monitor = RoundMonitor::new();
        while tokio::time::timeout(Duration::from_secs(1), monitor.wait_for_deadline())
            .await
            .is_err()
        {
            monitor.extend_deadline(bytes_per_second);
        }
        monitor.started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn round_duration_is_bounded_at_every_rate() {
        assert_eq!(measure_lifetime(0).await, STALL_TIMEOUT);
        assert!(measure_lifetime(400).await < 2 * STALL_TIMEOUT);
        assert_eq!(measure_lifetime(2000).await, MAX_ROUND_DURATION);
    }
}
