//! The virtual clock, and what is to happen when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use quillpath_core::Time;
use slab::Slab;

pub struct Agenda<T> {
    now: Time,
    /// The count breaks ties, so that messages between two nodes keep their order.
    order: BinaryHeap<Reverse<(Time, u64, u32)>>,
    count: u64,
    items: Slab<T>,
}

impl<T> Agenda<T> {
    pub fn new(now: Time) -> Self {
        Self { now, order: BinaryHeap::new(), count: 0, items: Slab::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn add(&mut self, at: Time, item: T) {
        self.count += 1;
        self.order.push(Reverse((at.max(self.now), self.count, self.items.insert(item) as u32)));
    }

    /// Moves the clock to the next item, or to `limit` if that comes first. An item that is
    /// `held_until` later keeps its place among the others that are.
    pub fn next(
        &mut self,
        limit: Time,
        held_until: impl Fn(&T, Time) -> Option<Time>,
    ) -> Option<T> {
        while let Some(mut first) = self.order.peek_mut().filter(|first| first.0.0 <= limit) {
            let Reverse((at, _, index)) = *first;
            if let Some(later) = held_until(&self.items[index as usize], at) {
                first.0.0 = later;
                continue;
            }
            PeekMut::pop(first);
            self.now = at;
            return Some(self.items.remove(index as usize));
        }
        self.now = self.now.max(limit);
        None
    }
}
