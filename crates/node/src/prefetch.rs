//! Cache prefetching. A process that shares its core with dozens of others wakes with a cold cache, and would
//! otherwise wait for one cache line at a time. See `journal/cold-node.md`.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the memory of `value`, but not what it points to.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    (0..size_of_val(value)).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no safe, stable prefetch")]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
