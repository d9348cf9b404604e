//! The routers that follow a tenants file, each of which may have read a step that others missed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::tenure::hash;

/// Stands for an address, so a router takes over the seat of the one that it replaces there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat(u64);

impl Seat {
    pub fn at(address: &str) -> Self {
        Self(hash(&("seat", address)))
    }
}

/// How often each was taken or left, so it is taken while that is odd.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seats(BTreeMap<Seat, u64>);

impl Seats {
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(other.news_for(self).0);
    }

    pub fn news_for(&self, known: &Self) -> Self {
        let news = self.0.iter().filter(|(seat, turns)| known.0.get(seat) < Some(turns));
        Self(news.map(|(&seat, &turns)| (seat, turns)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take(&mut self, seat: Seat) {
        *self.0.entry(seat).or_default() |= 1;
    }

    pub fn vacate(&mut self, seat: Seat) {
        self.0.entry(seat).and_modify(|turns| *turns += *turns % 2);
    }

    pub fn is_taken(&self, seat: Seat) -> bool {
        self.0.get(&seat).is_some_and(|turns| turns % 2 == 1)
    }

    pub fn taken(&self) -> impl Iterator<Item = Seat> {
        self.0.iter().filter(|(_, turns)| *turns % 2 == 1).map(|(&seat, _)| seat)
    }
}
