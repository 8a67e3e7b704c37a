//! The tasks of one simulated process.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use lumen_net::{Executor, Job, set_tick_origin};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use slab::Slab;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use tracing::Span;

pub(crate) const DEFAULT_DISK_LATENCY: Duration = Duration::from_millis(2);
const COMPUTE_THREAD_COUNT: usize = 4;
const MAX_TICK_PHASE_MS: u64 = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RunState {
    Running,
    Suspended,
    Killed,
}

/// What a process has done since its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessActivity {
    /// The distinct instants at which a task ran.
    pub wake_up_count: u64,
    /// The jobs for a disk thread.
    pub disk_job_count: u64,
}

/// Runs tasks on its machine's runtime. A job is atomic; a compute job takes no virtual time.
#[derive(Clone)]
pub(crate) struct SimulatedExecutor {
    span: Span,
    tick_origin: Instant,
    state: Arc<Mutex<ExecutorState>>,
}

struct ExecutorState {
    run_state: RunState,
    runtime: Handle,
    tasks: Slab<AbortHandle>,
    /// The tasks woken during a suspend, by their key in `tasks`.
    deferred_wakers: BTreeMap<usize, Waker>,
    poll_hook: Option<Box<dyn FnMut() + Send>>,
    activity: ProcessActivity,
    polled_at: Option<Instant>,
    disk_latency: Duration,
    is_on_battery: bool,
    rng: Xoshiro256PlusPlus,
}

impl SimulatedExecutor {
    pub fn new(runtime: Handle, span: Span, seed: u64) -> Self {
        // Processes that start together must not tick together. Timers have whole milliseconds.
        let phase = Duration::from_millis(seed % MAX_TICK_PHASE_MS);
        let tick_origin = {
            let _guard = runtime.enter();
            Instant::now() - phase
        };
        let state = ExecutorState {
            run_state: RunState::Running,
            runtime,
            tasks: Slab::new(),
            deferred_wakers: BTreeMap::new(),
            poll_hook: None,
            activity: ProcessActivity::default(),
            polled_at: None,
            disk_latency: DEFAULT_DISK_LATENCY,
            is_on_battery: false,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        };
        Self {
            span,
            tick_origin,
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub fn span(&self) -> &Span {
        &self.span
    }

    pub fn get_run_state(&self) -> RunState {
        self.state.lock().run_state
    }

    pub fn set_run_state(&self, run_state: RunState) {
        let mut state = self.state.lock();
        state.run_state = run_state;
        if run_state == RunState::Killed {
            for (_, task) in std::mem::take(&mut state.tasks) {
                task.abort();
            }
        }
        std::mem::take(&mut state.deferred_wakers)
            .into_values()
            .for_each(Waker::wake);
    }

    /// Calls `hook` after each poll of a task. Unlike a task, it does not affect the schedule.
    /// It must not use the executor.
    pub fn set_poll_hook(&self, hook: impl FnMut() + Send + 'static) {
        self.state.lock().poll_hook = Some(Box::new(hook));
    }

    pub fn get_activity(&self) -> ProcessActivity {
        self.state.lock().activity
    }

    pub fn set_on_battery(&self, is_on_battery: bool) {
        self.state.lock().is_on_battery = is_on_battery;
    }

    pub fn set_disk_latency(&self, disk_latency: Duration) {
        self.state.lock().disk_latency = disk_latency;
    }
}

impl Executor for SimulatedExecutor {
    fn spawn_boxed(&self, mut future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if state.run_state == RunState::Killed {
            return;
        }
        let (key, executor) = (state.tasks.vacant_key(), self.clone());
        let task = state.runtime.spawn(poll_fn(move |context| {
            match executor.get_run_state() {
                RunState::Killed => {}
                RunState::Suspended => {
                    executor
                        .state
                        .lock()
                        .deferred_wakers
                        .insert(key, context.waker().clone());
                    return Poll::Pending;
                }
                RunState::Running => {
                    set_tick_origin(Some(executor.tick_origin));
                    let poll = executor.span.in_scope(|| future.as_mut().poll(context));
                    set_tick_origin(None);
                    let mut state = executor.state.lock();
                    let now = Instant::now();
                    state.activity.wake_up_count +=
                        u64::from(state.polled_at.replace(now) != Some(now));
                    if let Some(hook) = &mut state.poll_hook {
                        hook();
                    }
                    std::task::ready!(poll);
                    state.tasks.try_remove(key);
                }
            }
            Poll::Ready(())
        }));
        state.tasks.insert(task.abort_handle());
    }

    fn spawn_disk_job(&self, job: Job) {
        let delay = {
            let state = &mut *self.state.lock();
            state.activity.disk_job_count += 1;
            state.disk_latency.mul_f64(state.rng.random_range(0.0..2.0))
        };
        self.spawn_boxed(Box::pin(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            job();
        }));
    }

    fn spawn_compute_job(&self, job: Job) {
        self.spawn_boxed(Box::pin(async move { job() }));
    }

    fn is_on_battery(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { self.state.lock().is_on_battery })
    }

    fn compute_thread_count(&self) -> usize {
        COMPUTE_THREAD_COUNT
    }
}
