//! Huge pages for the functions that `hot_functions.ld` has placed together. See journal/code-layout.md.

use std::thread::sleep;
use std::time::Duration;

use crate::huge_pages::HUGE_PAGE_BYTES;

/// The kernel rejects pages that are not yet on the disk, as those of a new file, and starts to write them.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 5;

/// The linker script puts these around the functions. Without it they are adjacent.
#[unsafe(link_section = ".restow_hot_start")]
static START_MARKER: u8 = 1;
#[unsafe(link_section = ".restow_hot_end")]
static END_MARKER: u8 = 2;

/// Maps those functions with huge pages of the page cache, which all processes of the same file share. It blocks for
/// up to a few seconds, and has no effect unless the kernel and the file system support such pages.
pub fn collapse_hot_code() {
    let [start, end] = [&START_MARKER, &END_MARKER].map(|marker| std::ptr::from_ref(marker).addr());
    if end < start + HUGE_PAGE_BYTES {
        return;
    }
    let start = start / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    for _ in 0..MAX_ATTEMPT_COUNT {
        match collapse_range(start, end.next_multiple_of(HUGE_PAGE_BYTES) - start) {
            Err(error) if error.raw_os_error() == Some(libc::EAGAIN) => sleep(RETRY_DELAY),
            _ => return,
        }
    }
}

/// The Python package turns huge pages off for the sake of its heap. They are on during the call, and pages stay huge.
fn collapse_range(address: usize, length: usize) -> std::io::Result<()> {
    // SAFETY: the calls of `prctl` take only integers. The advice changes no contents, and fails for an unmapped range.
    unsafe {
        let set_disabled =
            |value: usize| libc::prctl(libc::PR_SET_THP_DISABLE, value, 0usize, 0usize, 0usize);
        let is_disabled = libc::prctl(libc::PR_GET_THP_DISABLE, 0usize, 0usize, 0usize, 0usize) == 1;
        if is_disabled {
            set_disabled(0);
        }
        let status = libc::madvise(std::ptr::without_provenance_mut(address), length, libc::MADV_COLLAPSE);
        let result = if status == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) };
        if is_disabled {
            set_disabled(1);
        }
        result
    }
}
