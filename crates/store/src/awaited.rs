//! Engines' files that were not there when the store needed them, and that may come back.

use std::collections::BTreeMap;
use std::time::Instant;

use quillpath_core::Owner;

use super::log::DOUBT;

/// Some tens of megabytes. Past it, the oldest are left for the next start to find.
const MAX_FILES: usize = 1 << 20;
const FILES_PER_LOOK: usize = 1_024;

#[derive(Default)]
pub struct Awaited {
    /// By their numbers, each with its owner if that is known, and whether purges wait for it.
    files: BTreeMap<u64, (Option<Owner>, bool)>,
    /// Since when purges wait. Later files do not renew it: the folder may be gone for good.
    waited_since: Option<Instant>,
    /// Where the next look begins.
    cursor: u64,
}

impl Awaited {
    pub fn add(&mut self, number: u64, owner: Option<Owner>, holds_up_purges: bool) {
        let file = self.files.entry(number).or_default();
        *file = (owner.or(file.0), file.1 || holds_up_purges);
        self.waited_since = self.waited_since.or(holds_up_purges.then(Instant::now));
        if self.files.len() > MAX_FILES {
            self.files.pop_first();
        }
    }

    pub fn owners(&self) -> impl Iterator<Item = (u64, Option<Owner>)> + '_ {
        self.files.iter().filter(|it| it.1.0.is_some()).map(|(&number, it)| (number, it.0))
    }

    pub fn has(&self, number: u64) -> bool {
        self.files.contains_key(&number)
    }

    pub fn forget(&mut self, is_back: impl Fn(&u64) -> bool) {
        self.files.retain(|number, _| !is_back(number));
        self.waited_since = self.waited_since.filter(|_| self.files.values().any(|it| it.1));
    }

    /// The files to look for now. Each has its turn.
    pub fn next_look(&mut self) -> Vec<u64> {
        let in_turn = self.files.range(self.cursor..).chain(self.files.range(..self.cursor));
        let numbers: Vec<u64> = in_turn.take(FILES_PER_LOOK).map(|it| *it.0).collect();
        self.cursor = numbers.last().map_or(0, |last| last.wrapping_add(1));
        numbers
    }

    pub fn holds_up_purges(&self) -> bool {
        self.waited_since.is_some_and(|since| since.elapsed() < DOUBT)
    }
}
