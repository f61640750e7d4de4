//! Loops that fill a vector with the widest instructions of this CPU. `collect` would use the baseline set.

use multiversion::multiversion;

const CACHE_LINE_BYTES: usize = 64;

/// Appends `convert(value)` for each of `input`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(super) fn extend_mapped<S: Copy, T, F: Fn(S) -> T>(output: &mut Vec<T>, input: &[S], convert: F) {
    extend_mapped_inline(output, input, convert);
}

/// Like [`extend_mapped`], with the instructions that the caller has enabled.
#[inline(always)]
pub(super) fn extend_mapped_inline<S: Copy, T>(output: &mut Vec<T>, input: &[S], convert: impl Fn(S) -> T) {
    output.reserve(input.len());
    for (slot, value) in output.spare_capacity_mut().iter_mut().zip(input) {
        slot.write(convert(*value));
    }
    // SAFETY: the loop initialized `input.len()` reserved elements.
    unsafe { output.set_len(output.len() + input.len()) };
}

pub fn collect_mapped<S: Copy, T>(input: &[S], convert: impl Fn(S) -> T) -> Vec<T> {
    let mut output = Vec::with_capacity(input.len());
    extend_mapped(&mut output, input, convert);
    output
}

/// Returns `combine` of each pair, up to the end of the shorter input.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn collect_zipped<S: Copy, T, F: Fn(S, S) -> T>(left: &[S], right: &[S], combine: F) -> Vec<T> {
    let length = left.len().min(right.len());
    let mut output = Vec::with_capacity(length);
    for (slot, (left, right)) in output.spare_capacity_mut().iter_mut().zip(left.iter().zip(right)) {
        slot.write(combine(*left, *right));
    }
    // SAFETY: the loop initialized `length` reserved elements.
    unsafe { output.set_len(length) };
    output
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(super) fn sum_lengths(lengths: &[u32]) -> u64 {
    let mut sum = 0u64;
    for length in lengths {
        sum = sum.wrapping_add(u64::from(*length));
    }
    sum
}

/// Starts loading `value` into the CPU's caches, without what it points to.
///
/// A small query finds almost nothing in those caches, and waits 200 to 400 ns for each line unless it has requested
/// many at once. See journal/memory-latency.md.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skipped_bytes = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..skipped_bytes + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(offset).wrapping_sub(skipped_bytes));
    }
}

/// Like [`prefetch_value`], for at most the first `max_bytes` of `values`.
#[inline]
pub(crate) fn prefetch_start<T>(values: &[T], max_bytes: usize) {
    prefetch_value(&values[..values.len().min(max_bytes / size_of::<T>())]);
}

/// Starts loading the cache line at `address`, which need not be valid.
#[inline]
pub(crate) fn prefetch_address<T>(address: *const T) {
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no effect on memory.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast())
    };
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
