//! The things that a model's workers run out of.

use std::ops::AddAssign;

use quillpath_core::BLOCK_TOKENS;
use quillpath_core::wire::{Load, Paces};
use serde::{Deserialize, Serialize};

use super::Tokens;

/// Shares of a fleet's resources, where 1 is all that it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    pub compute: f32,
    pub links: f32,
    pub memory: f32,
    pub seats: f32,
    /// It is known only for a model as a whole.
    #[serde(default)]
    pub decoding: f32,
}

impl Shares {
    pub fn labelled(&self) -> [(&'static str, f32); 5] {
        let Self { compute, links, memory, seats, decoding } = *self;
        [
            ("compute", compute),
            ("decoding", decoding),
            ("links", links),
            ("memory", memory),
            ("seats", seats),
        ]
    }

    /// The resource of which the share is largest.
    pub fn dominant(&self) -> (&'static str, f32) {
        self.labelled().into_iter().reduce(|a, b| if b.1 > a.1 { b } else { a }).unwrap_or_default()
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            compute: self.compute.max(other.compute),
            links: self.links.max(other.links),
            memory: self.memory.max(other.memory),
            seats: self.seats.max(other.seats),
            decoding: self.decoding.max(other.decoding),
        }
    }

    pub fn times(self, factor: f32) -> Self {
        let [compute, decoding, links, memory, seats] =
            self.labelled().map(|(_, share)| share * factor);
        Self { compute, links, memory, seats, decoding }
    }
}

impl AddAssign for Shares {
    fn add_assign(&mut self, other: Self) {
        self.compute += other.compute;
        self.links += other.links;
        self.memory += other.memory;
        self.seats += other.seats;
        self.decoding += other.decoding;
    }
}

/// What the workers that take one model's requests have together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    pub workers: usize,
    paces: Paces,
    memory_tokens: f32,
    seats: f32,
}

fn ratio(part: f32, whole: f32) -> f32 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

impl Capacity {
    pub fn add(&mut self, load: &Load) {
        self.workers += 1;
        self.paces.compute += load.paces.compute;
        self.paces.peer += load.paces.peer;
        self.paces.store += load.paces.store;
        self.memory_tokens += load.memory.limit as f32 * BLOCK_TOKENS as f32;
        self.seats += load.seats.limit as f32;
    }

    /// The seconds in which a worker of the mean pace computes so many tokens.
    pub fn compute_seconds(&self, tokens: usize) -> f32 {
        ratio((tokens * self.workers) as f32, self.paces.compute)
    }

    /// The shares that getting these tokens in so many seconds takes.
    pub fn of_work(&self, tokens: &Tokens, seconds: f32) -> Shares {
        let time = |tokens: u64, pace| ratio(tokens as f32, pace * seconds);
        Shares {
            compute: time(tokens.computed, self.paces.compute),
            links: time(tokens.peer, self.paces.peer) + time(tokens.store, self.paces.store),
            ..Shares::default()
        }
    }

    /// The shares that so many open requests hold, if their prompts have nothing in common.
    pub fn of_open(&self, requests: u64, tokens: u64) -> Shares {
        Shares {
            memory: ratio(tokens as f32, self.memory_tokens),
            seats: ratio(requests as f32, self.seats),
            ..Shares::default()
        }
    }
}
