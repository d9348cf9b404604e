//! What has happened to one engine's caches.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::after;
use super::roster::Note;

/// When each thing last happened, or zero if it is not known to have. So the default is the history
/// of an engine that may hold anyone's prompts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Its process showed that it had had no prompt.
    unused_at: u64,
    /// The operator said that its caches were empty.
    emptied_at: u64,
    /// A cache may have lain behind it, which a restart does not empty.
    backed_at: u64,
    /// It was given what its one tenant could not have sent.
    mixed_at: u64,
    /// A prompt hit blocks of another salt.
    leaked_at: u64,
    /// A digest of the tenant in its pod's Lease, which never changes.
    pub leased_to: Option<u64>,
}

impl Note for History {
    fn noted_at(&self) -> u64 {
        self.unused_at
            .max(self.emptied_at)
            .max(self.backed_at)
            .max(self.mixed_at)
            .max(self.leaked_at)
    }

    fn and(self, other: Self) -> Self {
        Self {
            unused_at: self.unused_at.max(other.unused_at),
            emptied_at: self.emptied_at.max(other.emptied_at),
            backed_at: self.backed_at.max(other.backed_at),
            mixed_at: self.mixed_at.max(other.mixed_at),
            leaked_at: self.leaked_at.max(other.leaked_at),
            leased_to: self.leased_to.max(other.leased_to),
        }
    }
}

/// What a [`History`] dates.
#[derive(Clone, Copy)]
pub enum Seen {
    Unused,
    Emptied,
    Backed,
    Mixed,
    Leaking,
}

impl History {
    /// That of an engine whose one tenant was recorded by a release which kept no histories.
    pub fn inherited() -> Self {
        Self { emptied_at: 1, ..Self::default() }
    }

    pub fn note(&mut self, seen: Seen, unix_time: Duration) {
        let now = after(self.noted_at(), unix_time);
        match seen {
            Seen::Unused => self.unused_at = now,
            Seen::Emptied => self.emptied_at = now,
            Seen::Backed if !self.is_backed() => self.backed_at = now,
            Seen::Mixed if !self.is_mixed() => self.mixed_at = now,
            Seen::Leaking if !self.leaks() => self.leaked_at = now,
            Seen::Backed | Seen::Mixed | Seen::Leaking => {}
        }
    }

    /// The same, without what would let anyone hit the engine's cache.
    pub fn without_beginning(self) -> Self {
        Self { unused_at: 0, emptied_at: 0, ..self }
    }

    /// Whether it goes back to a time at which the engine held nothing.
    pub fn is_whole(&self) -> bool {
        self.unused_at > 0 || self.emptied_at > 0
    }

    pub fn was_emptied(&self) -> bool {
        self.emptied_at > Self::inherited().emptied_at
    }

    pub fn is_backed(&self) -> bool {
        self.backed_at > self.emptied_at
    }

    pub fn is_mixed(&self) -> bool {
        self.mixed_at > self.cleared_at()
    }

    pub fn leaks(&self) -> bool {
        self.leaked_at > self.cleared_at()
    }

    fn cleared_at(&self) -> u64 {
        if self.is_backed() { self.emptied_at } else { self.emptied_at.max(self.unused_at) }
    }
}
