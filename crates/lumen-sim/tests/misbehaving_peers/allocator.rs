//! Measures the heap of one simulation, which runs on one thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// Signed, because a thread can free what another one allocated.
    static CURRENT_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: Both methods pass their arguments unchanged to `System`, and the counters never allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        CURRENT_BYTES.set(CURRENT_BYTES.get() + layout.size() as isize);
        PEAK_BYTES.set(PEAK_BYTES.get().max(CURRENT_BYTES.get()));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        CURRENT_BYTES.set(CURRENT_BYTES.get() - layout.size() as isize);
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Bounds the peak heap of the calling test: all peers, mocks, disks and packets in flight together.
#[track_caller]
pub fn assert_peak_heap_below(max_mebibytes: isize) {
    let peak_bytes = PEAK_BYTES.get();
    println!("peak heap: {} KiB", peak_bytes >> 10);
    assert!(
        (1..max_mebibytes << 20).contains(&peak_bytes),
        "peak_bytes is {peak_bytes}"
    );
}
