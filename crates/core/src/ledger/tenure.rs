//! Who has one tenant's name, and which of its generations are over.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Entry, after};
use crate::Generation;

/// A few bits of a bearer key's hash: enough to recognise the key, and too few to find it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(pub u32);

/// One tenant's keys. Two sets that have a key in common are the same tenant's.
pub type Keys = BTreeSet<KeyId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tenure {
    /// Earlier generations are over. It is even, which leaves the next for `removed_keys`.
    pub generation: Generation,
    /// The keys that the name had when it was removed, and those that they were rotated to.
    removed_keys: Keys,
    pub purged: bool,
    #[serde(default)]
    absence: Absence,
}

/// The last time that the name vanished from a router's tenants file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Absence {
    /// The generation that follows, if this proves to be a removal.
    successor: Generation,
    keys: Keys,
    has_returned: bool,
}

impl Entry for Tenure {
    fn merge(&mut self, other: &Self) {
        self.generation = self.generation.max(other.generation);
        self.removed_keys.extend(&other.removed_keys);
        self.purged |= other.purged;
        match self.absence.successor.cmp(&other.absence.successor) {
            Ordering::Less => self.absence = other.absence.clone(),
            Ordering::Equal => {
                self.absence.keys.extend(&other.absence.keys);
                self.absence.has_returned |= other.absence.has_returned;
            }
            Ordering::Greater => {}
        }
    }
}

impl Tenure {
    /// Other keys than those of a tenant in doubt are a newcomer's, and get its successor.
    ///
    /// A key from before a removal may be the old holder's, at a router whose tenants file is out
    /// of date. So it gets a generation of its own, which the name's next holder does not share.
    pub fn generation_of(&self, keys: &Keys) -> Generation {
        let is_newcomer =
            self.is_in_doubt() && !keys.is_empty() && keys.is_disjoint(&self.absence.keys);
        let current = if is_newcomer { self.absence.successor } else { self.generation };
        Generation(current.0 + u64::from(!keys.is_disjoint(&self.removed_keys)))
    }

    /// Those that some keys may have now.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        let former = (!self.removed_keys.is_empty()).then_some(Generation(self.generation.0 + 1));
        let newcomer = self.is_in_doubt().then_some(self.absence.successor);
        [Some(self.generation), former, newcomer].into_iter().flatten()
    }

    fn is_in_doubt(&self) -> bool {
        !self.absence.has_returned && self.absence.successor > self.generation
    }

    /// Whether the last absence ended in a removal.
    pub fn is_removed(&self) -> bool {
        let Absence { successor, has_returned, .. } = self.absence;
        !has_returned && successor != Generation::FIRST && successor <= self.generation
    }

    /// The tenant with these keys is missing from a file. That deletes nothing of its own.
    pub fn doubt(&mut self, keys: &Keys, unix_time: Duration) {
        let is_known = *keys == self.absence.keys || !keys.is_disjoint(&self.absence.keys);
        if !(self.is_in_doubt() && is_known) {
            // Someone else has had the name since an earlier absence.
            self.remove();
            let successor = self.next_generation(unix_time);
            self.absence = Absence { successor, keys: keys.clone(), has_returned: false };
        }
    }

    /// A file that lacked the name has it again, with these keys.
    pub fn reappear(&mut self, keys: &Keys) {
        self.absence.has_returned |= !keys.is_disjoint(&self.absence.keys);
    }

    /// The new keys keep the generation of the old, unless the router may have missed a removal.
    pub fn rotate(&mut self, old: &Keys, new: &Keys) {
        if old.is_disjoint(new) && !self.absence.has_returned {
            return;
        }
        for keys in [&mut self.removed_keys, &mut self.absence.keys] {
            if !old.is_disjoint(keys) {
                keys.extend(new);
            }
        }
    }

    /// Ends the tenant that is in doubt, if one is.
    pub fn remove(&mut self) {
        if self.is_in_doubt() {
            self.generation = self.absence.successor;
            self.removed_keys.extend(&self.absence.keys);
        }
    }

    pub fn purge(&mut self, unix_time: Duration) {
        self.remove();
        (self.generation, self.purged) = (self.next_generation(unix_time), true);
    }

    fn next_generation(&self, unix_time: Duration) -> Generation {
        Generation(2 * after(self.generation.max(self.absence.successor).0 / 2, unix_time))
    }
}
