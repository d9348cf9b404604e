//! The lists of keys that a name has had since one of its holders began, as routers have read them.
//!
//! Files lag and skip, so no router need have seen them all. A trail whose steps all come in
//! another, in order, is accounted for by it, and says nothing more.
//!
//! A list that has come before may be a late reading of that step, or a new edit. Either guess can
//! hide a revocation, so trails are kept under both, and keys must pass both.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::holder::{KeyId, Keys};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Step {
    /// In order.
    keys: Arc<[KeyId]>,
    /// It has none of the keys before it, but no router saw those go. Its file may be an old one.
    is_guess: bool,
    /// A router found a dropped key here that it had not seen go. Its file may be an old one, so
    /// this step fills no gap in another router's trail.
    #[serde(default)]
    is_return: bool,
}

impl Step {
    fn of(keys: &Keys) -> Self {
        Self { keys: keys.iter().copied().collect(), is_guess: false, is_return: false }
    }

    fn lists(&self, key: KeyId) -> bool {
        self.keys.binary_search(&key).is_ok()
    }

    fn has(&self, key: KeyId) -> bool {
        self.lists(key) || self.lists(key.short())
    }

    /// How many keys only one of the two has.
    fn distance(&self, other: &Self) -> usize {
        let shared = self.keys.iter().filter(|&&key| other.lists(key)).count();
        self.keys.len() + other.keys.len() - 2 * shared
    }

    fn accounts_for(&self, other: &Self) -> bool {
        self.keys == other.keys
            && self.is_return == other.is_return
            && (other.is_guess || !self.is_guess)
    }
}

/// What a trail takes a list for if it has come before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Repeat {
    Late,
    New,
}

pub(super) const REPEATS: [Repeat; 2] = [Repeat::Late, Repeat::New];

/// Never empty.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Trail(Box<[Step]>, Repeat);

/// Where a trail leaves its holder.
struct End<'a> {
    /// The last keys that were the holder's.
    held: &'a Step,
    /// The lists that the name has had since.
    others: &'a [Step],
}

impl End<'_> {
    fn is_broken(&self) -> bool {
        self.others.first().is_some_and(|step| !step.is_guess)
    }

    /// Whether `keys` have one of the holder's, and none that may have had the name without it.
    fn admits<'k>(&self, mut keys: impl Iterator<Item = &'k KeyId> + Clone) -> bool {
        let is_stranger = |&key| self.others.iter().any(|it| it.has(key)) && !self.held.has(key);
        !self.is_broken()
            && (self.others.is_empty() || !keys.clone().any(is_stranger))
            && keys.any(|&key| self.held.has(key))
    }
}

impl Trail {
    pub fn new(keys: &Keys, repeat: Repeat) -> Self {
        Self([Step::of(keys)].into(), repeat)
    }

    pub fn is_new(&self) -> bool {
        self.0.len() == 1
    }

    pub fn repeat(&self) -> Repeat {
        self.1
    }

    fn end(&self) -> End<'_> {
        let before =
            |held: usize, next| End { held: &self.0[held], others: &self.0[held + 1..next] };
        let follow = |held, next: usize| match before(held, next).admits(self.0[next].keys.iter()) {
            true => next,
            false => held,
        };
        before((1..self.0.len()).fold(0, follow), self.0.len())
    }

    /// Its last keys are the holder's.
    pub fn is_whole(&self) -> bool {
        self.end().others.is_empty()
    }

    /// A router has seen all of the holder's keys go at once.
    pub fn is_broken(&self) -> bool {
        self.end().is_broken()
    }

    /// A router has seen a change since the holder's keys, though perhaps in an old file.
    pub fn has_moved_on(&self) -> bool {
        self.end().others.iter().any(|step| !step.is_guess)
    }

    pub fn admits(&self, keys: &Keys) -> bool {
        self.end().admits(keys.iter())
    }

    pub fn held(&self) -> Keys {
        self.end().held.keys.iter().copied().collect()
    }

    pub fn holds_any(&self, keys: &Keys) -> bool {
        let held = self.end().held;
        keys.iter().any(|&key| held.has(key))
    }

    pub fn has_had(&self, key: KeyId) -> bool {
        self.0.iter().any(|step| step.lists(key))
    }

    /// Those of `keys` that the name has had, and the holder has no more.
    pub fn dropped<'k>(&self, keys: impl Iterator<Item = &'k KeyId>) -> Keys {
        let held = self.end().held;
        keys.copied().filter(|&key| !held.has(key) && self.has_had(key)).collect()
    }

    /// What a list that may be late says to this trail. It brings back no key but those `put_back`.
    pub fn believes(&self, keys: &Keys, put_back: &Keys) -> Keys {
        match self.1 {
            Repeat::Late => keys - &self.dropped(keys.difference(put_back)),
            Repeat::New => keys.clone(),
        }
    }

    pub fn passes(&self, keys: &Keys) -> bool {
        self.0.iter().any(|step| step.keys.iter().eq(keys))
    }

    fn last(&self) -> &Step {
        self.0.last().expect("a trail has a step")
    }

    pub fn ends_in(&self, keys: &Keys) -> bool {
        self.last().keys.iter().eq(keys)
    }

    pub fn ends_in_any(&self, keys: &Keys) -> bool {
        keys.iter().any(|&key| self.last().has(key))
    }

    /// A file has gone from its last keys to these.
    pub fn then(&self, keys: &Keys) -> Self {
        self.with(keys, Step::of(keys))
    }

    /// The same for a file that may be late with any key but those that it has `put_back`.
    pub fn then_read(&self, keys: &Keys, put_back: &Keys) -> Self {
        self.with(keys, self.step_to(keys, put_back))
    }

    /// A file has these keys, and nothing says what it had before.
    pub fn then_found(&self, keys: &Keys) -> Self {
        let is_guess = self.is_whole() && !self.admits(keys);
        self.with(keys, Step { is_guess, ..self.step_to(keys, &Keys::new()) })
    }

    fn step_to(&self, keys: &Keys, put_back: &Keys) -> Step {
        let is_return = self.admits(keys) && self.believes(keys, put_back) != *keys;
        Step { is_return, ..Step::of(keys) }
    }

    fn with(&self, keys: &Keys, step: Step) -> Self {
        let step = (!self.ends_in(keys)).then_some(step);
        Self(self.0.iter().cloned().chain(step).collect(), self.1)
    }

    /// How many steps it takes to account for `other`, if this trail does.
    fn steps_for(&self, other: &Self) -> Option<usize> {
        let mut steps = self.0.iter();
        let is_found = other.0.iter().all(|wanted| {
            let next = steps.find(|step| step.accounts_for(wanted) || step.is_return);
            next.is_some_and(|step| step.accounts_for(wanted))
        });
        (is_found && self.1 == other.1).then(|| self.0.len() - steps.len())
    }

    pub fn accounts_for(&self, other: &Self) -> bool {
        self.steps_for(other).is_some()
    }

    /// One trail for two that have parted and met again, if a key stayed wherever they were apart.
    /// Nobody knows the order of those steps, and in no order are they a hand-over.
    pub fn joined(&self, other: &Self) -> Option<Self> {
        if self.1 != other.1 || self.last() != other.last() {
            return None;
        }
        let (mut sides, mut steps) = ([&self.0[..], &other.0[..]], Vec::new());
        let mut stayed: Option<Vec<KeyId>> = None;
        while let [[ours, ..], [theirs, ..]] = sides {
            if ours == theirs {
                steps.push(ours.clone());
                (sides, stayed) = (sides.map(|side| &side[1..]), None);
                continue;
            }
            // A step that the other side has yet to come to waits for it. Otherwise the smaller
            // change is first: in the wrong order, a key that is added seems to go and come back.
            let change = |step: &Step| steps.last().map(|before| step.distance(before));
            let is_ours = (sides[1].contains(ours), change(ours), ours)
                < (sides[0].contains(theirs), change(theirs), theirs);
            let step = sides[usize::from(!is_ours)].split_off_first()?;
            let stayed = stayed.get_or_insert_with(|| step.keys.to_vec());
            stayed.retain(|&key| step.lists(key));
            if stayed.is_empty() || step.is_return {
                return None;
            }
            steps.push(step.clone());
        }
        let joined = Self(steps.into(), self.1);
        let is_sound = |it: &Self| it.is_whole() && joined.accounts_for(it);
        (is_sound(self) && is_sound(other) && joined.is_whole()).then_some(joined)
    }

    /// The shortest opening of this trail that accounts for `other`.
    pub fn as_far_as(&self, other: &Self) -> Option<Self> {
        Some(Self(self.0[..self.steps_for(other)?].into(), self.1))
    }
}
