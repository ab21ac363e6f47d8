//! A counting allocator, to measure the heap that a value owns.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: each method passes its arguments unchanged to `MiMalloc`, and the counter does not allocate.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get().wrapping_add(layout.size()));
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

/// Drops `value`, and returns the heap bytes that this freed. Memory that it shares with a live value is not counted.
pub fn measure_freed_bytes<T>(value: T) -> usize {
    let previous_bytes = FREED_BYTES.get();
    drop(value);
    FREED_BYTES.get().wrapping_sub(previous_bytes)
}
