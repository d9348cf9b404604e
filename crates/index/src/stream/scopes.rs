//! Which partitions each worker reports to this router, and changing them a few workers at a time.

use std::collections::BTreeMap;

use super::Leases;
use quillpath_core::Time;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Coverage, Partitions};

/// Workers whose change is under way at once. Each may send its whole contents, and echoes queue
/// behind those.
const MAX_CHANGES: usize = 48;

struct Scope {
    told: Partitions,
    told_at: Time,
    /// Whenever the worker is credited, the index has all that it holds of these.
    indexed: Partitions,
}

#[derive(Default)]
pub struct Scopes {
    scopes: BTreeMap<Slot, Scope>,
    /// What every worker has been told, if that is known to be the same.
    all_told: Option<Partitions>,
}

impl Scopes {
    /// The worker has been `told` its partitions before any request for a snapshot.
    pub fn join(&mut self, slot: Slot, told: Partitions) {
        self.all_told = self.all_told.filter(|&it| it == told);
        self.scopes.insert(slot, Scope { told, told_at: Time::ZERO, indexed: told });
    }

    pub fn leave(&mut self, slot: Slot) {
        self.scopes.remove(&slot);
    }

    pub fn workers(&self) -> usize {
        self.scopes.len()
    }

    pub fn coverage(&mut self, leases: &Leases, now: Time) -> Coverage {
        let mut coverage = Coverage { partitions: Partitions::ALL, ..Coverage::default() };
        for (&slot, scope) in self.scopes.iter_mut().filter(|it| leases.is_credited(*it.0, now)) {
            // A node answers in order, so the echo of a later probe comes after the change.
            if leases.confirmed_at(slot) >= Some(scope.told_at) {
                (scope.indexed, scope.told_at) = (scope.told, Time::ZERO);
            }
            coverage.partitions = coverage.partitions & scope.indexed;
            coverage.credited += 1;
        }
        coverage
    }

    /// The workers to tell now that `wanted` are followed. Then probe those that are credited.
    pub fn changes(&mut self, wanted: Partitions, leases: &Leases, now: Time) -> Vec<Slot> {
        if self.all_told == Some(wanted) {
            return Vec::new();
        }
        let is_busy = |&(&slot, scope): &(&Slot, &Scope)| {
            scope.told_at != Time::ZERO && leases.is_credited(slot, now)
        };
        let mut turns = 0..MAX_CHANGES.saturating_sub(self.scopes.iter().filter(is_busy).count());
        let mut due = Vec::new();
        for (&slot, scope) in self.scopes.iter_mut().filter(|(_, scope)| scope.told != wanted) {
            let is_due = match leases.is_credited(slot, now) {
                true => turns.next().is_some(),
                // This makes the snapshot that it is waiting for smaller.
                false => wanted & scope.told == wanted,
            };
            if is_due {
                *scope = Scope { told: wanted, told_at: now, indexed: scope.indexed & wanted };
                due.push(slot);
            }
        }
        self.all_told = self.scopes.values().all(|it| it.told == wanted).then_some(wanted);
        due
    }
}
