//! This test measures the resident size of its process, so it is the only one in it.
#![cfg(target_os = "linux")]

use restow_allocator::{Allocator, set_immediate_purge};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const BUFFER_KIB: u64 = 8 << 10;
const BUFFER_COUNT: u64 = 8;

fn read_resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    value.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn freed_buffers_leave_the_resident_size_at_once() {
    set_immediate_purge(true);
    let buffers = Vec::from_iter((0..BUFFER_COUNT).map(|_| vec![1u8; BUFFER_KIB as usize * 1024]));
    let peak_kib = read_resident_kib();
    drop(std::hint::black_box(buffers));
    let released_kib = peak_kib.saturating_sub(read_resident_kib());
    assert!(released_kib > BUFFER_KIB * BUFFER_COUNT / 2, "{released_kib} KiB were released");
}
