//! The paused, seeded, single-thread runtimes under a simulation, and its log output.

use std::cell::Cell;
use std::sync::Once;
use std::time::Duration;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{Builder, Handle, RngSeed, Runtime, UnhandledPanic};
use tokio::time::{Instant, sleep, sleep_until};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::Simulation;

/// The one-way delay between two default links, so a frame never arrives in the window in which it
/// was sent. On a faster link, it may arrive up to one window late.
const WINDOW_LENGTH: Duration = Duration::from_millis(40);
/// Small shards let the other threads take over the work of one that is descheduled.
const SHARDS_PER_THREAD: usize = 16;

thread_local! {
    /// The start of the simulation that runs on this thread.
    static START: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Counts panics, including those that a task handle catches and nothing awaits.
    static PANIC_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Runs `body` in virtual time. Equal seeds give equal runs.
///
/// With `RUST_LOG` set, events go to stderr with their virtual time and process name.
///
/// # Panics
///
/// If any task of the simulation panics.
pub fn run_simulation<T>(seed: u64, body: impl AsyncFnOnce(Simulation) -> T) -> T {
    run_on_runtimes(seed, || vec![Handle::current()], body)
}

/// Like [`run_simulation`], with the machines spread over shards that advance in lock step on
/// `thread_count` threads. With more than one, a run is not replayable. `body` never runs concurrently with a
/// shard, and sees responses up to [`WINDOW_LENGTH`] late.
pub(crate) fn run_simulation_on_threads<T>(
    seed: u64,
    thread_count: usize,
    body: impl AsyncFnOnce(Simulation) -> T,
) -> T {
    if thread_count == 1 {
        return run_simulation(seed, body);
    }
    let pool = ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .build()
        .expect("the threads start");
    let shards = Vec::from_iter((0..thread_count * SHARDS_PER_THREAD).map(|_| build_runtime(seed)));
    let get_runtimes = || shards.iter().map(|shard| shard.handle().clone()).collect();
    let result = run_on_runtimes(seed, get_runtimes, async |simulation| {
        let start = START.get();
        pool.broadcast(|_| START.set(start));
        let result = tokio::select! {
            biased;
            result = body(simulation) => result,
            () = advance_shards(&pool, &shards) => unreachable!("the shards do not end"),
        };
        let panic_count: u64 = pool.broadcast(|_| PANIC_COUNT.get()).iter().sum();
        PANIC_COUNT.set(PANIC_COUNT.get() + panic_count);
        result
    });
    pool.install(|| shards.into_par_iter().for_each(drop));
    result
}

async fn advance_shards(pool: &ThreadPool, shards: &[Runtime]) {
    loop {
        sleep(WINDOW_LENGTH).await;
        let end = Instant::now();
        let advance_shard = |shard: &Runtime| shard.block_on(async { sleep_until(end).await });
        pool.install(|| shards.par_iter().with_max_len(1).for_each(advance_shard));
    }
}

fn build_runtime(seed: u64) -> Runtime {
    Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime)
        .build()
        .expect("a runtime without an I/O driver builds")
}

/// Runs `body` on a new runtime, and the machines on those that `get_runtimes` returns inside it.
fn run_on_runtimes<T>(
    seed: u64,
    get_runtimes: impl FnOnce() -> Vec<Handle>,
    body: impl AsyncFnOnce(Simulation) -> T,
) -> T {
    static INITIALIZATION: Once = Once::new();
    INITIALIZATION.call_once(|| {
        install_panic_counter();
        install_logger();
    });
    let runtime = build_runtime(seed);
    PANIC_COUNT.set(0);
    let result = runtime.block_on(async {
        START.set(Some(Instant::now()));
        let simulation = Simulation::new(seed, get_runtimes());
        let result = body(simulation.clone()).await;
        simulation.remove_peers();
        result
    });
    assert_eq!(PANIC_COUNT.get(), 0, "a task panicked with seed {seed}");
    result
}

fn install_panic_counter() {
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        PANIC_COUNT.set(PANIC_COUNT.get() + 1);
        previous_hook(information);
    }));
}

fn install_logger() {
    let Ok(directives) = std::env::var(EnvFilter::DEFAULT_ENV) else {
        return;
    };
    let write_time: fn(&mut Writer<'_>) -> std::fmt::Result = |writer| {
        let elapsed = START.get().map(|start| start.elapsed()).unwrap_or_default();
        write!(writer, "{:9.3}", elapsed.as_secs_f64())
    };
    // A program that already has a subscriber keeps it.
    let _ = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(format!("lumen_sim=info,{directives}")))
        .with_timer(write_time)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .try_init();
}
