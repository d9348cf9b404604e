//! The virtual clock, and what is to happen when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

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

    /// Moves the clock to the next item, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Time) -> Option<T> {
        match self.order.peek() {
            Some(&Reverse((at, _, index))) if at <= limit => {
                self.order.pop();
                self.now = at;
                Some(self.items.remove(index as usize))
            }
            _ => {
                self.now = self.now.max(limit);
                None
            }
        }
    }
}
