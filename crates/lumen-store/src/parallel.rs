//! Spreads the replay of a long log over several cores. No result depends on their number.

use std::num::NonZero;
use std::thread;

/// Each thread holds the index entries of one log file.
const MAX_THREAD_COUNT: usize = 4;
/// Sorting or inserting fewer index entries takes too little time to start threads for.
pub(crate) const MIN_PARALLEL_ENTRY_COUNT: usize = 1 << 14;

pub(crate) fn get_thread_count() -> usize {
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    core_count.min(MAX_THREAD_COUNT)
}

/// Runs `job` for the first of `inputs` on this thread, and for each other on a new one.
pub(crate) fn map_in_parallel<T: Send, R: Send>(
    inputs: impl IntoIterator<Item = T>,
    job: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (mut inputs, job) = (inputs.into_iter(), &job);
    thread::scope(|scope| {
        let first_input = inputs.next();
        let threads = Vec::from_iter(inputs.map(|input| scope.spawn(move || job(input))));
        let other_results = (threads.into_iter())
            .map(|thread| (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        first_input
            .map(job)
            .into_iter()
            .chain(other_results)
            .collect()
    })
}
