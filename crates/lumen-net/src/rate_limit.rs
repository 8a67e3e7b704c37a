//! Upload and download limits on transport bytes, with a guaranteed share for each service.
//!
//! Streams pay for their payload when they write or read it. Whatever the transport's counter shows
//! beyond that (packet headers, acknowledgements, handshakes, retransmissions) is charged afterward.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{BackoffNotice, NetworkOptions, Service, Traffic, TransferProgress, Transport};

/// Unused allowance accumulates for this long.
const BURST_SECONDS: f64 = 0.1;
/// Excess traffic is repaid for at most this long.
const MAX_DEBT_SECONDS: f64 = 30.0;
const GRANTS_PER_SECOND: f64 = 100.0;
const MIN_GRANT_BYTES: f64 = 1024.0;
const MAX_GRANT_BYTES: f64 = 65_536.0;
const MIN_DELAY: Duration = Duration::from_millis(1);
/// The fraction of a download limit that other peers' writes may take. Their packets add to it.
const INCOMING_WRITE_SHARE: f64 = 0.5;
/// Their senders back off once they are this far ahead of that share.
const MAX_WRITE_BACKLOG: Duration = Duration::from_secs(2);
/// They back off already at this backlog if the whole download is as far ahead of the limit.
const MAX_WRITE_EXCESS: Duration = Duration::from_millis(250);
/// Added to the backlog, because each sender tries the receiver again after its avoidance.
const MIN_AVOIDANCE: Duration = Duration::from_secs(5);

/// A wait of membership for the limit counts as a queuing delay from this length, and for this long.
const MIN_QUEUING_WAIT: Duration = Duration::from_secs(1);
const QUEUING_WAIT_LIFETIME: Duration = Duration::from_secs(10);

/// The fraction of the limit that `service` may use even while other traffic exhausts the limit.
/// The sum leaves a quarter for transport overhead.
fn get_guaranteed_share(service: Service) -> f64 {
    match service {
        Service::Write => 0.35,
        Service::Membership | Service::Read => 0.15,
        Service::Sync => 0.05,
        Service::Voting => 0.04,
        Service::Slice | Service::Unknown => 0.01,
    }
}

/// The limiters of one network.
pub(crate) struct RateLimits {
    pub upload: DirectionLimiter,
    pub download: DirectionLimiter,
}

/// What the payload of one direction is charged to.
#[derive(Clone)]
pub(crate) struct DirectionLimiter {
    limiter: Option<Arc<RateLimiter>>,
}

impl RateLimits {
    pub fn new(options: &NetworkOptions, transport: &Arc<dyn Transport>) -> Self {
        let create_limiter = |limit: Option<u64>, select_counter: fn(Traffic) -> u64| {
            let transport = transport.clone();
            let read_counter = Box::new(move || select_counter(transport.get_traffic()));
            DirectionLimiter {
                limiter: limit.map(|limit| Arc::new(RateLimiter::new(limit, read_counter))),
            }
        };
        Self {
            upload: create_limiter(options.upload_bytes_per_second, |traffic| {
                traffic.bytes_sent
            }),
            download: create_limiter(options.download_bytes_per_second, |traffic| {
                traffic.bytes_received
            }),
        }
    }

    /// How long the messages of membership have recently waited for a limit. Its timeouts include that
    /// time, and would otherwise take a backlog of its own for the failure of a neighbor.
    pub fn get_queuing_delay(&self) -> Duration {
        let limiters = self.upload.limiter.iter().chain(&self.download.limiter);
        let waits = limiters.filter_map(|limiter| *limiter.membership_wait.lock());
        let recent_waits = waits.filter(|(ended_at, _)| ended_at.elapsed() < QUEUING_WAIT_LIFETIME);
        recent_waits.map(|it| it.1).max().unwrap_or_default()
    }

    /// Counts a write that another peer has sent, and returns the notice for it if one is due.
    pub fn count_incoming_write(&self, byte_count: usize) -> Option<BackoffNotice> {
        let mut accounts = self.download.limiter.as_ref()?.lock_accounts();
        (accounts.incoming_writes).update_balance(Duration::ZERO, byte_count as u64);
        let backlog = accounts.incoming_writes.get_repayment_time();
        let excess = backlog.min(accounts.total.get_repayment_time());
        (backlog > MAX_WRITE_BACKLOG || excess > MAX_WRITE_EXCESS).then(|| BackoffNotice {
            delay_ms: excess.as_millis() as u32,
            avoidance_ms: (MIN_AVOIDANCE + backlog).as_millis() as u32,
        })
    }
}

/// A token bucket whose balance, in bytes, can be negative.
struct ByteBucket {
    bytes_per_second: f64,
    balance: f64,
}

impl ByteBucket {
    fn new(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second,
            balance: bytes_per_second * BURST_SECONDS,
        }
    }

    fn update_balance(&mut self, elapsed: Duration, charged_bytes: u64) {
        let rate = self.bytes_per_second;
        self.balance = (self.balance + elapsed.as_secs_f64() * rate - charged_bytes as f64)
            .clamp(-rate * MAX_DEBT_SECONDS, rate * BURST_SECONDS);
    }

    fn get_repayment_time(&self) -> Duration {
        Duration::from_secs_f64(self.balance.min(0.0).abs() / self.bytes_per_second)
    }
}

struct Accounts {
    total: ByteBucket,
    guaranteed: [ByteBucket; Service::ALL.len()],
    /// Only of a download limit.
    incoming_writes: ByteBucket,
    /// Payload that is paid for but not yet visible in the transport's counter.
    prepaid_bytes: u64,
    counter: u64,
    updated_at: Instant,
}

type ReadCounter = Box<dyn Fn() -> u64 + Send + Sync>;

/// Limits one direction of a transport.
struct RateLimiter {
    read_counter: ReadCounter,
    grant_bytes: usize,
    accounts: Mutex<Accounts>,
    /// Serves the streams of each service in FIFO order.
    queues: [tokio::sync::Mutex<()>; Service::ALL.len()],
    /// The same for the messages that take several grants and are of use only as a whole.
    message_queues: [tokio::sync::Mutex<()>; Service::ALL.len()],
    /// The end and the duration of membership's latest long wait.
    membership_wait: Mutex<Option<(Instant, Duration)>>,
}

/// Records a wait of membership since its `Instant`, also if that is canceled.
struct WaitTimer<'a>(&'a RateLimiter, Instant);

impl Drop for WaitTimer<'_> {
    fn drop(&mut self) {
        if self.1.elapsed() >= MIN_QUEUING_WAIT {
            *self.0.membership_wait.lock() = Some((Instant::now(), self.1.elapsed()));
        }
    }
}

impl RateLimiter {
    fn new(bytes_per_second: u64, read_counter: ReadCounter) -> Self {
        let rate = bytes_per_second.max(1) as f64;
        Self {
            grant_bytes: (rate / GRANTS_PER_SECOND).clamp(MIN_GRANT_BYTES, MAX_GRANT_BYTES)
                as usize,
            accounts: Mutex::new(Accounts {
                total: ByteBucket::new(rate),
                guaranteed: Service::ALL
                    .map(|service| ByteBucket::new(rate * get_guaranteed_share(service))),
                incoming_writes: ByteBucket::new(rate * INCOMING_WRITE_SHARE),
                prepaid_bytes: 0,
                counter: read_counter(),
                updated_at: Instant::now(),
            }),
            read_counter,
            queues: Default::default(),
            message_queues: Default::default(),
            membership_wait: Mutex::default(),
        }
    }

    /// Returns the accounts with the time and the transport's bytes since the previous call applied.
    fn lock_accounts(&self) -> MutexGuard<'_, Accounts> {
        let mut accounts = self.accounts.lock();
        let (now, counter) = (Instant::now(), (self.read_counter)().max(accounts.counter));
        let elapsed = now - std::mem::replace(&mut accounts.updated_at, now);
        let transport_bytes = counter - std::mem::replace(&mut accounts.counter, counter);
        let settled_bytes = transport_bytes.min(accounts.prepaid_bytes);
        accounts.prepaid_bytes -= settled_bytes;
        accounts
            .total
            .update_balance(elapsed, transport_bytes - settled_bytes);
        for bucket in &mut accounts.guaranteed {
            bucket.update_balance(elapsed, 0);
        }
        accounts.incoming_writes.update_balance(elapsed, 0);
        accounts
    }

    /// Charges `byte_count`, or returns the delay before the next attempt.
    fn try_charge(&self, service: Service, byte_count: u64) -> Result<(), Duration> {
        let accounts = &mut *self.lock_accounts();
        let guaranteed = &mut accounts.guaranteed[service as usize];
        if guaranteed.balance >= 0.0 {
            guaranteed.update_balance(Duration::ZERO, byte_count);
        } else if accounts.total.balance < 0.0 {
            return Err(guaranteed
                .get_repayment_time()
                .min(accounts.total.get_repayment_time()));
        }
        accounts.total.update_balance(Duration::ZERO, byte_count);
        accounts.prepaid_bytes += byte_count;
        Ok(())
    }
}

/// One stream's access to a limiter. The default is unlimited.
#[derive(Default)]
pub(crate) struct Throttle {
    account: Option<(DirectionLimiter, Service)>,
    /// The progress of the request that the bytes belong to.
    pub progress: Option<TransferProgress>,
    /// No byte is admitted before this time.
    pub delay_end: Option<Instant>,
}

impl Throttle {
    pub fn new(direction: &DirectionLimiter, service: Service) -> Self {
        Self {
            account: (service != Service::Unknown).then(|| (direction.clone(), service)),
            ..Self::default()
        }
    }

    /// For a message that has arrived in datagrams. A wait would not slow the senders of writes, and
    /// would delay the acknowledgements of own ones, so the transport's counter charges those.
    /// The same holds for the requests by which voters are found and changed.
    pub fn for_received_datagrams(limits: &RateLimits, service: Service) -> Self {
        let mut direction = limits.download.clone();
        direction
            .limiter
            .take_if(|_| matches!(service, Service::Write | Service::Voting));
        Self::new(&direction, service)
    }

    /// The most bytes to transfer for one call of [`Self::charge_bytes`].
    pub fn get_grant_bytes(&self) -> usize {
        self.account
            .as_ref()
            .and_then(|(direction, _)| direction.limiter.as_ref())
            .map_or(usize::MAX, |limiter| limiter.grant_bytes)
    }

    /// Waits until the limit admits a message that is sent at once. Large ones are charged one after another,
    /// because in turns all would end late. Fails if earlier ones take until `start_deadline`.
    pub async fn charge_message(
        &self,
        byte_count: usize,
        start_deadline: Instant,
    ) -> Result<(), Elapsed> {
        let grant_bytes = self.get_grant_bytes();
        let _queue_guard = match &self.account {
            Some((
                DirectionLimiter {
                    limiter: Some(limiter),
                    ..
                },
                service,
            )) if byte_count > grant_bytes => Some(
                timeout_at(
                    start_deadline,
                    limiter.message_queues[*service as usize].lock(),
                )
                .await?,
            ),
            _ => None,
        };
        for offset in (0..byte_count).step_by(grant_bytes) {
            self.charge_bytes(grant_bytes.min(byte_count - offset))
                .await;
        }
        Ok(())
    }

    /// Waits until the limit admits `byte_count` more bytes. Charges nothing if canceled.
    pub async fn charge_bytes(&self, byte_count: usize) {
        let Some((direction, service)) = self.account.as_ref().filter(|_| byte_count > 0) else {
            return;
        };
        if let Some(time) = self.delay_end {
            Box::pin(sleep_until(time)).await;
        }
        if let Some(limiter) = &direction.limiter {
            let wait = async {
                let _timer =
                    (*service == Service::Membership).then(|| WaitTimer(limiter, Instant::now()));
                let _queue_guard = limiter.queues[*service as usize].lock().await;
                while let Err(delay) = limiter.try_charge(*service, byte_count as u64) {
                    sleep(delay.max(MIN_DELAY)).await;
                }
            };
            match &self.progress {
                Some(progress) => Box::pin(progress.run_throttled_wait(wait)).await,
                None => wait.await,
            }
        }
    }
}
