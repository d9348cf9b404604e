//! Dropping blocks that are damaged or unwanted, even from under pins.

use foldhash::HashSet;

use super::{Cache, Pin, RunId};
use quillpath_core::Owner;

/// Runs that are about to be dropped.
#[must_use]
pub struct Doomed {
    runs: HashSet<RunId>,
    survivor: Option<RunId>,
}

impl Cache {
    /// Drops the block at `position` before `pin`, and every block of any prompt that follows it.
    /// Returns what [`Self::finish_discard`] needs, once every pin is moved with [`Self::rescue`].
    pub fn begin_discard(&mut self, pin: &Pin, position: usize) -> Doomed {
        let (id, start) = (self.lineage(pin.run).map(|(id, run)| (id, run.start as usize)))
            .find(|&(_, start)| start <= position)
            .expect("the position lies before the pin");
        if start < position {
            self.split(id, position - start);
        }
        let mut runs = HashSet::from_iter([id]);
        for id in self.shallowest_first() {
            if self.run(id).parent.is_some_and(|parent| runs.contains(&parent)) {
                runs.insert(id);
            }
        }
        Doomed { runs, survivor: self.run(id).parent }
    }

    /// As [`Self::begin_discard`], for the whole cache.
    pub fn begin_clear(&self) -> Doomed {
        Doomed { runs: self.runs.iter().map(|(id, _)| id as RunId).collect(), survivor: None }
    }

    /// As [`Self::begin_discard`], for all the blocks of some tenants.
    pub fn begin_retire(&self, is_retired: impl Fn(Owner) -> bool) -> Doomed {
        let runs = self.runs.iter().filter(|(_, run)| is_retired(run.owner));
        Doomed { runs: runs.map(|(id, _)| id as RunId).collect(), survivor: None }
    }

    /// Moves `pin` back to the last block that will survive.
    pub fn rescue(&mut self, doomed: &Doomed, pin: &mut Pin) {
        if pin.run.is_some_and(|id| doomed.runs.contains(&id)) {
            self.repin(pin, doomed.survivor);
        }
    }

    pub fn finish_discard(&mut self, doomed: Doomed) {
        for id in self.shallowest_first().into_iter().rev() {
            if doomed.runs.contains(&id) {
                self.remove(id);
            }
        }
    }

    fn shallowest_first(&self) -> Vec<RunId> {
        let mut ids: Vec<_> = self.runs.iter().map(|(id, _)| id as RunId).collect();
        ids.sort_by_key(|&id| self.run(id).start);
        ids
    }
}
