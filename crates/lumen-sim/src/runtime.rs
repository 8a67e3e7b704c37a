//! The paused, seeded, single-thread runtime under a simulation, and its log output.

use std::cell::Cell;
use std::sync::Once;

use tokio::runtime::{Builder, RngSeed, UnhandledPanic};
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::Simulation;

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
    static INITIALIZATION: Once = Once::new();
    INITIALIZATION.call_once(|| {
        install_panic_counter();
        install_logger();
    });
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime)
        .build()
        .expect("a runtime without an I/O driver builds");
    PANIC_COUNT.set(0);
    let result = runtime.block_on(async {
        START.set(Some(Instant::now()));
        let simulation = Simulation::new(seed);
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
