//! Transparent huge pages for the heap. Only Linux has them; elsewhere these functions do nothing.
//!
//! They shorten the page walk of each miss of the TLB, and a small query has hundreds. But a heap that uses them is
//! 100 to 200 MiB larger. See journal/memory-latency.md.

use std::ffi::{c_int, c_long};
use std::ops::Range;

use crate::mi_option_set;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `mi_option_minimal_purge_size`, in KiB. With 0 it is mimalloc's default.
const MINIMAL_PURGE_SIZE_OPTION: c_int = 44;

/// Sets whether the memory that the process touches from now on may use huge pages.
pub fn set_huge_pages(is_enabled: bool) {
    // Returning less than a huge page to the system would split it.
    mi_option_set(MINIMAL_PURGE_SIZE_OPTION, if is_enabled { HUGE_PAGE_BYTES as c_long >> 10 } else { 0 });
    // SAFETY: the call takes only integers. After a failure the process keeps its setting.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(!is_enabled), 0usize, 0usize, 0usize)
    };
}

/// Moves the heap's resident memory to huge pages while `may_grow` returns true. It takes about a millisecond for
/// each, needs Linux 6.1, and has no effect unless they are enabled.
pub fn collapse_heap(may_grow: impl Fn() -> bool) {
    let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    let addresses = list_advised_ranges(&mappings).into_iter().flat_map(|range| {
        (range.start.next_multiple_of(HUGE_PAGE_BYTES)..range.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES)
            .step_by(HUGE_PAGE_BYTES)
    });
    for _address in addresses.take_while(|_| may_grow()) {
        // SAFETY: this advice changes no contents, and fails for a range that is no longer mapped.
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(_address), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE)
        };
    }
}

/// Returns the ranges in the text of `/proc/PID/smaps` for which mimalloc has requested huge pages.
fn list_advised_ranges(mappings: &str) -> Vec<Range<usize>> {
    let mut ranges = Vec::new();
    let mut latest_range = None;
    for mut words in mappings.lines().map(str::split_whitespace) {
        let first_word = words.next().unwrap_or_default();
        if let Some((start, end)) = first_word.split_once('-') {
            latest_range = usize::from_str_radix(start, 16).ok().zip(usize::from_str_radix(end, 16).ok());
        } else if first_word == "VmFlags:" && words.any(|flag| flag == "hg") {
            ranges.extend(latest_range.map(|(start, end)| start..end));
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_mappings_with_the_advice_are_listed() {
        let mappings = "1000-3000 r-xp 00000000 fe:00 7 /bin/a-b\nRss: 8 kB\nVmFlags: rd ex mr\n\
                        40000000-80000000 rw-p 00000000 00:00 0\nRss: 0 kB\nVmFlags: rd wr hg nr\n\
                        90000000-90200000 rw-p 00000000 00:00 0\nVmFlags: rd wr nh\n";
        assert!(list_advised_ranges(mappings).into_iter().eq(std::iter::once(0x4000_0000..0x8000_0000)));
    }
}
