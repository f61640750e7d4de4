//! mimalloc, behind per-thread stacks of freed blocks.
//!
//! mimalloc hands out every free block of a page before it reuses a freed one, so a loop that allocates and frees
//! the same buffers cycles through megabytes, and misses the CPU's cache on most of them. A stack returns the block
//! that was freed last, which is still cached. See journal/allocator.md.
#![allow(unsafe_code)]

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod hot_code;
mod huge_pages;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_long};
use std::ptr::null_mut;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub use hot_code::collapse_hot_code;
pub use huge_pages::{collapse_heap, set_huge_pages};
use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 256 << 10;
/// A stack takes no more blocks once it has this many, or [`MAX_BLOCK_BYTES`]. So a thread holds under 11 MiB.
const MAX_STACK_LENGTH: usize = 64;
const CLASS_COUNT: usize = SizeClass::for_size(MAX_BLOCK_BYTES).index + 1;

/// The number of calls of [`release_free_memory`]. Only its own thread can empty a stack or a mimalloc heap, so each
/// thread compares this with the count at which it last did.
static RELEASE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// `mi_option_purge_delay`: the milliseconds for which free pages stay resident.
const PURGE_DELAY_OPTION: c_int = 15;

// SAFETY: these are the signatures in mimalloc.h, and any thread may call the functions at any time. An option is one
// word, of which a concurrent reader gets the old or the new value.
unsafe extern "C" {
    /// Frees the calling thread's empty pages. With `force`, that includes the last page of each size class, and all
    /// free pages go back to the system at once instead of after a second.
    safe fn mi_collect(force: bool);
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn collapse_hot_code() {}

/// With `is_immediate`, each page returns to the system as soon as it is free, so its next use costs page faults.
/// Otherwise it stays for a second, and threads that replace large buffers keep many times their size resident.
pub fn set_immediate_purge(is_immediate: bool) {
    static DEFAULT_DELAY_MS: LazyLock<c_long> = LazyLock::new(|| mi_option_get(PURGE_DELAY_OPTION));
    let default_delay_ms = *DEFAULT_DELAY_MS;
    if is_immediate {
        // Without a delay, mimalloc no longer looks for the pages that are waiting.
        release_thread_memory();
    }
    mi_option_set(PURGE_DELAY_OPTION, if is_immediate { 0 } else { default_delay_ms });
}

/// Calls [`release_thread_memory`], and makes every other thread empty its stacks at its next deallocation.
pub fn release_free_memory() {
    RELEASE_COUNT.fetch_add(1, Ordering::Relaxed);
    release_thread_memory();
}

/// Empties the calling thread's stacks, and returns mimalloc's free pages to the system.
///
/// A block on a stack keeps its whole page of up to 4 MiB resident, and so does a block that another thread has freed,
/// until the page's thread collects it.
pub fn release_thread_memory() {
    let _ = STACKS.try_with(ThreadStacks::free_blocks);
    mi_collect(true);
}

/// Sizes are rounded up to a multiple of 16 up to 64, and then to one of four steps per power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    size: usize,
}

impl SizeClass {
    /// `size` is at least 1.
    #[inline]
    const fn for_size(size: usize) -> Self {
        let shift = ((size - 1) | 64).ilog2() as usize - 2;
        let step = (size - 1) >> shift;
        Self { index: (shift - 4) * 4 + step, size: (step + 1) << shift }
    }

    fn iter_all() -> impl Iterator<Item = Self> {
        std::iter::successors(Some(Self::for_size(1)), |class| Some(Self::for_size(class.size + 1)))
            .take(CLASS_COUNT)
    }

    /// Returns `None` for a block that goes straight to mimalloc.
    #[inline]
    fn for_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::for_size(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.size, ALIGNMENT) }
    }
}

/// Free blocks, by class. The pointers are apart from the blocks: a thread that wakes finds those in no cache, and
/// a linked list would wait for each.
struct ThreadStacks {
    /// The value of [`RELEASE_COUNT`] when the stacks were last emptied.
    release_count: Cell<usize>,
    lengths: [Cell<u8>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; MAX_STACK_LENGTH]; CLASS_COUNT],
}

impl ThreadStacks {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let length = self.lengths[class.index].get().checked_sub(1)?;
        self.lengths[class.index].set(length);
        Some(self.blocks[class.index][usize::from(length) % MAX_STACK_LENGTH].get())
    }

    /// Returns whether a stack took `block`, which must be an unused block of `class`. It first makes any release that
    /// another thread has requested.
    #[inline]
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        if self.release_count.get() != RELEASE_COUNT.load(Ordering::Relaxed) {
            self.free_blocks();
            // The caller may hold a lock, so the system calls are left to the thread that requested the release.
            mi_collect(false);
        }
        let length = usize::from(self.lengths[class.index].get());
        let has_capacity = length < MAX_STACK_LENGTH && length * class.size < MAX_BLOCK_BYTES;
        if has_capacity {
            self.blocks[class.index][length].set(block);
            self.lengths[class.index].set(length as u8 + 1);
        }
        has_capacity
    }

    #[cold]
    fn free_blocks(&self) {
        self.release_count.set(RELEASE_COUNT.load(Ordering::Relaxed));
        for class in SizeClass::iter_all() {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: mimalloc allocated the block with this layout.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
        }
    }
}

impl Drop for ThreadStacks {
    fn drop(&mut self) {
        self.free_blocks();
    }
}

thread_local! {
    /// Unavailable once the thread has begun to exit. Its blocks then go straight to mimalloc.
    static STACKS: ThreadStacks = const {
        ThreadStacks {
            release_count: Cell::new(0),
            lengths: [const { Cell::new(0) }; CLASS_COUNT],
            blocks: [const { [const { Cell::new(null_mut()) }; MAX_STACK_LENGTH] }; CLASS_COUNT],
        }
    };
}

pub struct Allocator;

// SAFETY: every block comes from mimalloc, with its own layout or with that of its class, which is at least as
// large and as aligned. A block on a stack has no other owner, and mimalloc lets any thread free any block.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::for_layout(layout);
        let reused = class.and_then(|class| STACKS.try_with(|thread| thread.pop_block(class)).ok()?);
        // SAFETY: the size is not zero.
        reused.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::for_layout(layout);
        // SAFETY: the caller gives up `block`, which `alloc` returned for this class.
        unsafe {
            let push = |class: SizeClass| STACKS.try_with(|thread| thread.push_block(class, block));
            if class.map(push) != Some(Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero, and a block that is not null has that many bytes.
        unsafe {
            if SizeClass::for_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` gives a valid layout.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::for_layout(layout), SizeClass::for_layout(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    /// Held by the tests that depend on [`RELEASE_COUNT`].
    static RELEASE_LOCK: Mutex<()> = Mutex::new(());

    fn count_stacked_bytes() -> usize {
        let count_bytes =
            |class: SizeClass| class.size * usize::from(STACKS.with(|it| it.lengths[class.index].get()));
        SizeClass::iter_all().map(count_bytes).sum()
    }

    #[test]
    fn a_release_empties_the_stacks_of_its_own_thread_and_of_others() {
        let _guard = RELEASE_LOCK.lock().unwrap();
        let allocate_and_free = |size| drop(std::hint::black_box(vec![1u8; size]));
        allocate_and_free(MAX_BLOCK_BYTES);
        assert!(count_stacked_bytes() >= MAX_BLOCK_BYTES);
        release_thread_memory();
        assert_eq!(count_stacked_bytes(), 0);

        allocate_and_free(MAX_BLOCK_BYTES);
        std::thread::spawn(release_free_memory).join().unwrap();
        allocate_and_free(1);
        assert!((1..MAX_BLOCK_BYTES).contains(&count_stacked_bytes()));
    }

    #[test]
    fn classes_are_consecutive_and_hold_their_sizes() {
        let mut previous = SizeClass { index: 0, size: ALIGNMENT };
        for size in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::for_size(size);
            assert_eq!(class.index, previous.index + usize::from(size > previous.size));
            assert!(class.size >= size && (class == previous || size > previous.size));
            previous = class;
        }
    }

    #[test]
    fn the_block_freed_last_is_reused_and_can_be_zeroed() {
        let _guard = RELEASE_LOCK.lock().unwrap();
        std::thread::spawn(|| {
            let ones = std::hint::black_box(vec![0xffu8; 30_000]);
            let address = ones.as_ptr().addr();
            drop(ones);
            let zeros = std::hint::black_box(vec![0u8; 32_000]);
            assert_eq!(zeros.as_ptr().addr(), address);
            assert!(zeros.iter().all(|byte| *byte == 0));
        })
        .join()
        .unwrap();
    }

    #[test]
    fn contents_survive_resizing_and_moves_between_threads() {
        let mut buffers: Vec<Vec<u8>> = vec![Vec::new(); 200];
        for round in 1..30 {
            let resize_buffers = move || {
                for (index, buffer) in buffers.iter_mut().enumerate() {
                    assert!(buffer.iter().all(|byte| *byte == index as u8));
                    buffer.resize((round * index * 7919) % (2 << (index % 19)), index as u8);
                    buffer.shrink_to_fit();
                }
                buffers
            };
            buffers = std::thread::spawn(resize_buffers).join().unwrap();
        }
    }
}
