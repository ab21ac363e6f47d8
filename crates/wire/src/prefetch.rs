//! Cache prefetching, without which a process waits for one cache line at a time. One that shares its core wakes with a cold
//! cache (`journal/cold-node.md`), and the groups of a busy one do not fit it (`journal/cpu-per-send.md`).

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the memory of `value`, but not what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts loading the memory after `value`, where the next element of its array goes.
#[inline]
pub fn prefetch_successor<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).wrapping_add(1).cast(), size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const i8, byte_count: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for index in 0..(misalignment + byte_count).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(index * CACHE_LINE_BYTES));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no safe, stable prefetch")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn prefetch_line(_: *const i8) {}
