//! A vector that grows by pages.

use std::ops::{Index, IndexMut};

/// Large enough for the allocator to waste nothing. The part that is not yet used takes no memory.
const PAGE: usize = 65_536;

/// A `Vec` of millions of runs would need three times their memory while it doubled, and would
/// hold up every read meanwhile.
pub(super) struct Pages<T>(Vec<Vec<T>>);

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Pages<T> {
    pub fn len(&self) -> u32 {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * PAGE + last.len()) as u32
    }

    pub fn push(&mut self, item: T) {
        if (self.len() as usize).is_multiple_of(PAGE) {
            self.0.push(Vec::with_capacity(PAGE));
        }
        self.0.last_mut().expect("a page has room").push(item);
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        self.0.get(index as usize / PAGE)?.get(index as usize % PAGE)
    }

    pub fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        self.0.get_mut(index as usize / PAGE)?.get_mut(index as usize % PAGE)
    }
}

impl<T> Index<u32> for Pages<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        self.get(index).expect("the index is in range")
    }
}

impl<T> IndexMut<u32> for Pages<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.get_mut(index).expect("the index is in range")
    }
}
