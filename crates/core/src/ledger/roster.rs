//! A note on each of the latest engines.
//!
//! An engine without one is trusted with no more than before, so the oldest can be dropped without
//! giving any engine away.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::after;

const MOST_ENGINES: usize = 4096;

pub trait Note: Clone + PartialEq {
    fn noted_at(&self) -> u64;
    fn and(self, other: Self) -> Self;
}

/// A named engine has had one tenant. A reservation is dated after what it ends. Once it is dropped,
/// an old copy cannot bring that back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    noted_at: u64,
    was_reserved: bool,
    /// Its bridge keeps [histories](super::History).
    #[serde(default)]
    pub has_history: bool,
}

impl Note for Entry {
    fn noted_at(&self) -> u64 {
        self.noted_at
    }

    fn and(self, other: Self) -> Self {
        Self {
            noted_at: self.noted_at.max(other.noted_at),
            was_reserved: self.was_reserved || other.was_reserved,
            has_history: self.has_history || other.has_history,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Roster<N = Entry>(Arc<BTreeMap<u64, N>>);

impl Roster {
    pub fn was_reserved(&self, engine: u64) -> Option<bool> {
        self.get(engine).map(|it| it.was_reserved)
    }

    /// A roster of one entry, which is later than all of these.
    pub fn next(&self, engine: u64, was_reserved: bool, unix_time: Duration) -> Self {
        let noted_at = after(self.ages().max().map_or(0, |it| it.0), unix_time);
        Self::of(engine, Entry { noted_at, was_reserved, has_history: true })
    }
}

impl<N: Note + Default> Roster<N> {
    pub fn of(engine: u64, note: N) -> Self {
        Self(Arc::new([(engine, note)].into()))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, engine: u64) -> Option<N> {
        self.0.get(&engine).cloned()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &N)> {
        self.0.iter().map(|(&engine, note)| (engine, note))
    }

    fn ages(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().map(|(&engine, entry)| (entry.noted_at(), engine))
    }

    pub fn merge(&mut self, other: &Self) {
        for (&engine, entry) in other.news_for(self).0.iter() {
            let own = Arc::make_mut(&mut self.0).entry(engine).or_default();
            *own = own.clone().and(entry.clone());
        }
        if self.len() > MOST_ENGINES {
            let mut ages = Vec::from_iter(self.ages());
            let oldest_kept = *ages.select_nth_unstable(self.len() - MOST_ENGINES).1;
            Arc::make_mut(&mut self.0).retain(|&engine, it| (it.noted_at(), engine) >= oldest_kept);
        }
    }

    pub fn news_for(&self, known: &Self) -> Self {
        if self.0.is_empty() || self == known {
            return Self::default();
        }
        let oldest_kept = known.ages().min().filter(|_| known.len() >= MOST_ENGINES);
        let is_news = |&(engine, entry): &(u64, &N)| match known.0.get(&engine) {
            Some(old) => old.clone().and(entry.clone()) != *old,
            None => Some((entry.noted_at(), engine)) > oldest_kept,
        };
        Self(Arc::new(
            self.iter().filter(is_news).map(|(engine, it)| (engine, it.clone())).collect(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_bounded_and_no_old_copy_undoes_a_reservation() {
        let mut roster = <Roster>::default();
        // The first clock is far ahead of the rest.
        roster.merge(&roster.next(0, false, Duration::from_secs(1 << 32)));
        let old = roster.clone();
        for engine in 0..MOST_ENGINES as u64 + 50 {
            roster.merge(&roster.next(engine, engine % 2 == 0, Duration::ZERO));
            if engine % 512 == 0 {
                assert_eq!(old.news_for(&roster).len(), 0);
                let mut late = old.clone();
                late.merge(&roster);
                assert!(late == roster && late.was_reserved(0) != Some(false));
            }
        }
        assert_eq!((roster.len(), roster.was_reserved(0)), (MOST_ENGINES, None));
    }
}
