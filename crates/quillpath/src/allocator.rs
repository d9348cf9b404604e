//! mimalloc, behind a short stack of freed blocks for each small size.
//!
//! By itself it hands out every free block of a page before one that has just been freed. A node that
//! often wakes with cold caches would then wait for memory at nearly every allocation.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
const LARGEST: usize = 2048;
const CLASSES: usize = 24;
const DEPTH: u8 = 24;

pub struct Allocator;

/// Each block's first word points to the next.
struct Stacks {
    tops: [Cell<*mut u8>; CLASSES],
    room: [Cell<u8>; CLASSES],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            tops: [const { Cell::new(null_mut()) }; CLASSES],
            room: [const { Cell::new(0) }; CLASSES],
        }
    };
}

/// Only for a thread that lasts as long as the process, since its stacks are never emptied.
pub fn keep_freed_blocks() {
    STACKS.with(|stacks| stacks.room.iter().for_each(|room| room.set(DEPTH)));
}

/// A small block's class, and what every block of that is allocated as. The sizes are mimalloc's own.
#[inline]
fn class(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > LARGEST || layout.align() > ALIGNMENT {
        return None;
    }
    let last = layout.size().max(1) - 1;
    let shift = (last | 64).ilog2() as usize - 2;
    let whole = Layout::from_size_align(((last >> shift) + 1) << shift, ALIGNMENT).ok()?;
    Some((4 * (shift - 4) + (last >> shift), whole))
}

// SAFETY: every block is mimalloc's, and a small one has the size and alignment of its whole class. One
// that is on a stack has been freed by its user, and only that thread can reach it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, whole)) = class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        STACKS.with(|Stacks { tops, room }| {
            let block = tops[class].get();
            if block.is_null() {
                return unsafe { MiMalloc.alloc(whole) };
            }
            tops[class].set(unsafe { block.cast::<*mut u8>().read() });
            room[class].update(|it| it + 1);
            block
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        STACKS.with(|Stacks { tops, room }| match class(layout) {
            Some((class, _)) if room[class].get() > 0 => {
                unsafe { block.cast::<*mut u8>().write(tops[class].replace(block)) };
                room[class].update(|it| it - 1);
            }
            class => unsafe { MiMalloc.dealloc(block, class.map_or(layout, |it| it.1)) },
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(class(layout).map_or(layout, |it| it.1)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (class(old), class(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (before, after) if before == after => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_size_which_holds_all_of_its_blocks() {
        let mut sizes = [None; CLASSES];
        for size in 1..=LARGEST {
            let (class, whole) = class(Layout::from_size_align(size, 1).unwrap()).unwrap();
            assert!((size..size + size / 4 + ALIGNMENT).contains(&whole.size()));
            assert_eq!(*sizes[class].get_or_insert(whole.size()), whole.size());
        }
    }

    #[test]
    fn blocks_keep_their_contents_as_they_grow_shrink_and_are_used_again() {
        keep_freed_blocks();
        let (mut random, mut blocks) = (fastrand::Rng::with_seed(1), vec![Vec::new(); 100]);
        for _ in 0..50_000 {
            let (mark, size) = (random.u8(..100), random.usize(..3000) >> random.u8(..12));
            let block = &mut blocks[usize::from(mark)];
            assert!(block.iter().all(|&it| it == mark));
            block.resize(size, mark);
            block.shrink_to_fit();
        }
    }
}
