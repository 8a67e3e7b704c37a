//! The pending events, RNG and counters of the machines that share one runtime.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::{MessageCounts, TRAFFIC_CLASS_NAMES, wake_task};

type ShardEvent = Box<dyn FnOnce() + Send>;

pub(super) struct NetworkShard {
    pub runtime: Handle,
    pub rng: Mutex<Xoshiro256PlusPlus>,
    pub message_counts: Mutex<[MessageCounts; TRAFFIC_CLASS_NAMES.len()]>,
    start: Instant,
    queue: Mutex<EventQueue>,
}

#[derive(Default)]
struct EventQueue {
    /// Events by their due time in milliseconds since `start`, the resolution of tokio's timers.
    events: BTreeMap<u64, Vec<ShardEvent>>,
    driver_waker: Option<Waker>,
}

impl NetworkShard {
    pub fn start(runtime: Handle, seed: u64) -> Arc<Self> {
        let shard = Arc::new(Self {
            runtime,
            rng: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            message_counts: Mutex::default(),
            start: Instant::now(),
            queue: Mutex::default(),
        });
        shard.runtime.spawn(EventDriver(shard.clone()).run_events());
        shard
    }

    /// Events of one millisecond run in the order in which they were scheduled.
    pub fn schedule_event(&self, due_at: Instant, event: impl FnOnce() + Send + 'static) {
        let due_ms = ((due_at - self.start).as_nanos() as u64).div_ceil(1_000_000);
        let EventQueue {
            events,
            driver_waker,
        } = &mut *self.queue.lock();
        if events
            .first_key_value()
            .is_none_or(|(first_ms, _)| due_ms < *first_ms)
        {
            wake_task(driver_waker);
        }
        events.entry(due_ms).or_default().push(Box::new(event));
    }
}

/// The task that runs due events.
struct EventDriver(Arc<NetworkShard>);

impl EventDriver {
    async fn run_events(self) {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let due_events = poll_fn(|context| {
                let mut queue = self.0.queue.lock();
                queue.driver_waker = Some(context.waker().clone());
                let Some(first_entry) = queue.events.first_entry() else {
                    return Poll::Pending;
                };
                let due_at = self.0.start + Duration::from_millis(*first_entry.key());
                if timer.deadline() != due_at {
                    timer.as_mut().reset(due_at);
                }
                timer.as_mut().poll(context).map(|()| first_entry.remove())
            });
            due_events.await.into_iter().for_each(|event| event());
        }
    }
}

impl Drop for EventDriver {
    /// Breaks the reference cycle from events through endpoints to the shard.
    fn drop(&mut self) {
        let events = std::mem::take(&mut self.0.queue.lock().events);
        drop(events);
    }
}
