//! A home's memory of where its conversations are. Only one that is cold may be sent elsewhere.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::scheduler::SHORT_TOKENS;
use quillpath_core::wire::{Conversation, HomeKey};

use super::map::Map;

/// A conversation is remembered until at least so many others have been seen since.
const GENERATION: usize = 100_000;
/// One that has left its region comes back after this long, if its home has room.
const EXILE: Duration = Duration::from_secs(600);
/// So much of a cached opening is likely to be a system prompt, which every cell has.
const COMMON_TOKENS: u32 = 16_384;

/// The cell that a conversation was sent to and when, or `None` if it is at home.
type Place = Option<(Arc<str>, Time)>;

#[derive(Debug, PartialEq)]
pub enum Placing {
    Here,
    There(Arc<str>),
    /// Another cell would begin it sooner, if it [is cold](is_cold).
    Open,
}

pub fn is_cold(conversation: Conversation, tokens: u32, uncached: u32) -> bool {
    let cached = tokens.saturating_sub(uncached);
    conversation.is_first_turn || uncached >= SHORT_TOKENS && cached < uncached.min(COMMON_TOKENS)
}

#[derive(Default)]
pub struct Places {
    newer: HashMap<HomeKey, Place>,
    older: HashMap<HomeKey, Place>,
}

impl Places {
    pub fn note(&mut self, key: HomeKey, place: Place) {
        if self.newer.len() >= GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, place);
    }

    /// Those that are elsewhere.
    pub fn spilled(&self) -> Vec<(HomeKey, Arc<str>)> {
        let older = self.older.iter().filter(|it| it.1.is_some() && !self.newer.contains_key(it.0));
        older.chain(&self.newer).filter_map(|(&key, it)| Some((key, it.clone()?.0))).collect()
    }

    pub fn knows(&self, key: HomeKey) -> bool {
        self.newer.contains_key(&key) || self.older.contains_key(&key)
    }

    /// Where a request is to be answered that has come to its `home`.
    pub fn find(
        &mut self,
        now: Time,
        map: &Map,
        home: &str,
        model: Option<&str>,
        key: HomeKey,
    ) -> Placing {
        let place = match self.newer.get(&key).or_else(|| self.older.get(&key)) {
            None if map.relief(home, model, key).is_some() => return Placing::Open,
            known => known.cloned().flatten(),
        };
        let place = place.filter(|(cell, since)| {
            let is_due = now - *since > EXILE && map.is_far(cell) && !map.is_full(home, model);
            map.takes(cell, model, key) && !is_due
        });
        self.note(key, place.clone());
        place.map_or(Placing::Here, |(cell, _)| Placing::There(cell))
    }
}
