//! The binary's allocator: that of the system, behind free lists for the one thread that votes.
//!
//! A vote runs with cold caches, and glibc reads the headers and neighbors of each chunk that it hands out or takes
//! back. A free list touches only the block itself. See `journal/cost-of-a-vote.md`.
//!
//! The blocks come from one static region and are never returned to the system, so each size class has a limit. Every
//! other thread, and every request beyond a limit, gets memory of the system.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::{Cell, UnsafeCell};
use std::ptr;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};

/// The alignment of every block, and the step between the small size classes.
const LINE_BYTES: usize = 64;
/// The size classes above this are powers of two.
const MAX_SMALL_BYTES: usize = 1 << 10;
const SMALL_CLASS_COUNT: usize = MAX_SMALL_BYTES / LINE_BYTES;
/// Holds a shard at ordinary rates.
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = SMALL_CLASS_COUNT + (MAX_BLOCK_BYTES / MAX_SMALL_BYTES).ilog2() as usize;
/// Covers the uncommitted blocks of a turn.
const MAX_CLASS_BYTES: usize = 32 << 10;
const REGION_BYTES: usize = CLASS_COUNT * MAX_CLASS_BYTES;

/// A free block starts with the address of the next one.
type Block = *mut u8;

struct FreeLists {
    heads: [Block; CLASS_COUNT],
    /// By class: the bytes that it has taken from the region.
    class_bytes: [usize; CLASS_COUNT],
    /// The sum of those, and the offset of the region's unused part.
    total_bytes: usize,
}

/// Its pages are resident only once they are used.
#[repr(align(64))]
struct Region(UnsafeCell<[u8; REGION_BYTES]>);

/// The lists precede the region, and so share a page with its first blocks.
#[repr(C)]
struct Pool {
    /// Only the owner accesses them.
    lists: UnsafeCell<FreeLists>,
    /// The blocks that other threads have freed. The owner takes a whole list at once.
    returned_heads: [AtomicPtr<u8>; CLASS_COUNT],
    has_owner: AtomicBool,
    region: Region,
}

// SAFETY: `has_owner` admits one thread at a time to `lists`, and each block of `region` has one user at a time.
unsafe impl Sync for Pool {}

static POOL: Pool = Pool {
    region: Region(UnsafeCell::new([0; _])),
    lists: UnsafeCell::new(FreeLists { heads: [ptr::null_mut(); _], class_bytes: [0; _], total_bytes: 0 }),
    returned_heads: [const { AtomicPtr::new(ptr::null_mut()) }; _],
    has_owner: AtomicBool::new(false),
};

thread_local! {
    static IS_OWNER: Cell<bool> = const { Cell::new(false) };
}

/// Serves the calling thread's allocations from the free lists while `work` runs, unless another thread has them.
/// Any thread may free those allocations, at any time.
pub fn run_with_free_lists<T>(work: impl FnOnce() -> T) -> T {
    if POOL.has_owner.swap(true, Ordering::Acquire) {
        return work();
    }
    IS_OWNER.set(true);
    let result = work();
    IS_OWNER.set(false);
    POOL.has_owner.store(false, Ordering::Release);
    result
}

/// The index and the block size of the class for `size`, which is from 1 to `MAX_BLOCK_BYTES`.
#[inline]
fn find_class(size: usize) -> (usize, usize) {
    if size <= MAX_SMALL_BYTES {
        ((size - 1) / LINE_BYTES, size.next_multiple_of(LINE_BYTES))
    } else {
        let block_size = size.next_power_of_two();
        (SMALL_CLASS_COUNT - 1 + (block_size / MAX_SMALL_BYTES).ilog2() as usize, block_size)
    }
}

impl Pool {
    #[inline]
    fn contains_block(&self, block: Block) -> bool {
        block.addr().wrapping_sub(self.region.0.get().addr()) < REGION_BYTES
    }

    /// `None` if the system must serve the request.
    #[inline]
    fn take_block(&self, layout: Layout) -> Option<Block> {
        if !IS_OWNER.get() || layout.size() > MAX_BLOCK_BYTES || layout.align() > LINE_BYTES {
            return None;
        }
        let (class, block_size) = find_class(layout.size());
        // SAFETY: this thread is the owner, and nothing below allocates.
        let lists = unsafe { &mut *self.lists.get() };
        let mut block = lists.heads[class];
        if block.is_null() && !self.returned_heads[class].load(Ordering::Relaxed).is_null() {
            block = self.returned_heads[class].swap(ptr::null_mut(), Ordering::Acquire);
        }
        if !block.is_null() {
            // SAFETY: `return_block` has written the link, and the block has been free since.
            lists.heads[class] = unsafe { block.cast::<Block>().read() };
            return Some(block);
        }
        (lists.class_bytes[class] + block_size <= MAX_CLASS_BYTES).then(|| {
            let block = self.region.0.get().cast::<u8>().wrapping_add(lists.total_bytes);
            lists.class_bytes[class] += block_size;
            lists.total_bytes += block_size;
            block
        })
    }

    /// # Safety
    ///
    /// `block` must come from `take_block` for the class of `size`, and have no further use.
    #[inline]
    unsafe fn return_block(&self, block: Block, size: usize) {
        let class = find_class(size).0;
        // SAFETY: the block is aligned, has room for the link, and is this thread's until it is in a list.
        let write_link = |next: Block| unsafe { block.cast::<Block>().write(next) };
        if IS_OWNER.get() {
            // SAFETY: as in `take_block`.
            write_link(std::mem::replace(unsafe { &mut (*self.lists.get()).heads[class] }, block));
        } else {
            self.returned_heads[class].update(Ordering::Release, Ordering::Relaxed, |head| {
                write_link(head);
                block
            });
        }
    }
}

/// For `#[global_allocator]`.
pub struct Allocator;

// SAFETY: a block of the pool has at least the size and the alignment of its layout, and is in no list while it is in
// use. Its address tells it from the memory of `System`.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees pass on, here and below.
        POOL.take_block(layout).unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let block = POOL.take_block(layout).inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        block.unwrap_or_else(|| unsafe { System.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if POOL.contains_block(block) {
            unsafe { POOL.return_block(block, layout.size()) }
        } else {
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if !POOL.contains_block(block) {
            return unsafe { System.realloc(block, layout, new_size) };
        }
        if new_size <= MAX_BLOCK_BYTES && find_class(new_size) == find_class(layout.size()) {
            return block;
        }
        unsafe {
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                POOL.return_block(block, layout.size());
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    fn is_pooled<T>(elements: &[T]) -> bool {
        POOL.contains_block(elements.as_ptr().cast_mut().cast())
    }

    fn check_content(bytes: &[u8]) {
        assert!(
            bytes.iter().all(|&byte| byte == bytes[0]),
            "a block of {} bytes was overwritten",
            bytes.len()
        );
    }

    #[test]
    fn each_size_fits_its_class() {
        let mut classes: Vec<_> = (1..=MAX_BLOCK_BYTES).map(find_class).collect();
        assert!((1..).zip(&classes).all(|(size, class)| size <= class.1 && class.1 % LINE_BYTES == 0));
        classes.dedup();
        assert!(classes.iter().map(|class| class.0).eq(0..CLASS_COUNT));
    }

    /// One test, since the process has one pool.
    #[test]
    fn blocks_are_exclusive_bounded_and_reused_across_threads() {
        let allocate_class = || Vec::from_iter((0..4).map(|_| vec![1_u8; MAX_BLOCK_BYTES]));
        let count_pooled = |blocks: &[Vec<u8>]| blocks.iter().filter(|block| is_pooled(block)).count();
        assert_eq!(count_pooled(&allocate_class()), 0);
        for _ in 0..2 {
            let blocks = run_with_free_lists(allocate_class);
            assert_eq!(count_pooled(&blocks), MAX_CLASS_BYTES / MAX_BLOCK_BYTES);
        }
        let (sender, receiver) = mpsc::channel::<Vec<u8>>();
        std::thread::scope(|scope| {
            run_with_free_lists(|| {
                scope.spawn(|| {
                    assert_eq!(count_pooled(&run_with_free_lists(allocate_class)), 0);
                    for mut bytes in receiver {
                        bytes.resize(bytes.len() + 40, bytes[0]);
                        check_content(&bytes);
                    }
                });
                let (mut random, mut slots, mut pooled_count) =
                    (StdRng::seed_from_u64(1), vec![vec![0]; 60], 0);
                for _ in 0..100_000 {
                    let (bytes, exponent) =
                        (&mut slots[random.random_range(0..60)], random.random_range(0..16));
                    let size = random.random_range(1..=1 << exponent);
                    check_content(bytes);
                    match random.random_range(0..4) {
                        0 => *bytes = vec![0; size],
                        1 => *bytes = vec![random.random(); size],
                        2 => sender.send(std::mem::replace(bytes, vec![7; size])).unwrap(),
                        _ => {
                            bytes.resize(size, bytes[0]);
                            bytes.shrink_to_fit();
                        }
                    }
                    pooled_count += usize::from(is_pooled(bytes));
                }
                drop(sender);
                assert!(pooled_count > 30_000, "pooled_count is {pooled_count}");
            })
        });
    }
}
