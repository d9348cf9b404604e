//! Dividing the index of a large fleet between its routers.
//!
//! Prompts share blocks only if their first keys are equal, and a key covers its tenant. So first
//! keys hash to [partitions](Partition), and a router follows the workers' events for only some of
//! those. For any other prompt it asks a router that does. A router that has just started, or has
//! fallen behind, asks in the same way.

mod openings;
mod ownership;

#[cfg(test)]
mod tests;

use std::ops::{BitAnd, Not};

use serde::{Deserialize, Serialize};

pub use openings::Openings;
pub use ownership::{Coverage, Ownership};

use crate::ShortHash;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition(u8);

impl Partition {
    const COUNT: usize = 1 << u8::BITS;

    pub fn of(first_block: ShortHash) -> Self {
        Self(first_block.0 as u8)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..=u8::MAX).map(Self)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitions([u64; Partition::COUNT / 64]);

impl Partitions {
    pub const NONE: Self = Self([0; _]);
    pub const ALL: Self = Self([u64::MAX; _]);

    pub fn contains(self, Partition(number): Partition) -> bool {
        self.0[usize::from(number / 64)] >> (number % 64) & 1 == 1
    }

    pub fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

impl FromIterator<Partition> for Partitions {
    fn from_iter<I: IntoIterator<Item = Partition>>(partitions: I) -> Self {
        let mut set = Self::NONE;
        for Partition(number) in partitions {
            set.0[usize::from(number / 64)] |= 1 << (number % 64);
        }
        set
    }
}

impl BitAnd for Partitions {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl Not for Partitions {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|word| !word))
    }
}
