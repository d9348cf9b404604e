//! A router's part of a [partitioned](quillpath_index::partition) index: what it follows, and
//! its answers to other routers.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use quillpath_core::wire::{Answer, FromRouter, Incarnation, Question, Role, ToRouter};
use quillpath_core::wire::{Coverage, Partition, Partitions};
use quillpath_core::wire::{Holdings, Slot};
use quillpath_core::{BlockKey, Time};
use quillpath_index::partition::Openings;
use quillpath_index::stream::Scopes;

use super::Directory;
use super::peers::ENGINE_LEASE_LEFT;
use quillpath_node::clock;
use quillpath_node::link::{Receiver, Sender, at_once};

#[derive(Default)]
pub struct Followed {
    /// Held while a worker is told, so that it hears of changes in order.
    scopes: Mutex<(Scopes, Option<Partitions>)>,
    nodes: RwLock<Nodes>,
    coverage: RwLock<Coverage>,
    openings: Mutex<Openings>,
}

/// Routers give a node different slots, so they name it to each other by its incarnation.
#[derive(Default)]
struct Nodes {
    by_slot: HashMap<Slot, (Incarnation, Sender<FromRouter>)>,
    slots: HashMap<Incarnation, Slot>,
    engines: HashSet<Slot>,
    stores: HashSet<Slot>,
}

impl Followed {
    /// Call before the node is asked for a snapshot.
    pub fn join(&self, slot: Slot, role: &Role, name: Incarnation, sender: Sender<FromRouter>) {
        let (scopes, wanted) = &mut *self.scopes.lock();
        if *role != Role::Store {
            wanted.inspect(|&wanted| _ = sender.send(&FromRouter::Follow(wanted)));
            scopes.join(slot, wanted.unwrap_or(Partitions::ALL));
        }
        let mut nodes = self.nodes.write();
        nodes.by_slot.insert(slot, (name, sender));
        nodes.slots.insert(name, slot);
        if matches!(role, Role::Worker(model) if model.is_engine()) {
            nodes.engines.insert(slot);
        } else if *role == Role::Store {
            nodes.stores.insert(slot);
        }
    }

    pub fn leave(&self, slot: Slot) {
        self.scopes.lock().0.leave(slot);
        let mut nodes = self.nodes.write();
        nodes.engines.remove(&slot);
        nodes.stores.remove(&slot);
        if let Some((incarnation, _)) = nodes.by_slot.remove(&slot) {
            nodes.slots.remove(&incarnation);
        }
    }

    pub fn sender(&self, node: Incarnation) -> Option<Sender<FromRouter>> {
        let nodes = self.nodes.read();
        Some(nodes.by_slot.get(nodes.slots.get(&node)?)?.1.clone())
    }

    pub fn workers(&self) -> usize {
        self.scopes.lock().0.workers()
    }

    pub fn stores(&self) -> u32 {
        self.nodes.read().stores.len() as u32
    }

    pub fn coverage(&self) -> Coverage {
        *self.coverage.read()
    }

    pub fn covers(&self, keys: &[BlockKey]) -> bool {
        let covered = self.coverage().partitions;
        keys.first().is_some_and(|first| covered.contains(Partition::of(first.short_hash())))
    }

    /// Another router's answer, less the nodes that are not linked to this one.
    pub fn in_slots(&self, holdings: Holdings<Incarnation>) -> Holdings {
        let slots = &self.nodes.read().slots;
        holdings.rename(|incarnation| slots.get(&incarnation).copied())
    }
}

impl Directory {
    /// Decides what to follow, and tells the workers and the peers.
    pub(super) fn review_partitions(&self, has_caught_up: bool, now: Time) {
        let (followed, leases) = (&self.followed, &self.leases);
        let (scopes, wanted) = &mut *followed.scopes.lock();
        let mut coverage = Coverage { stores: followed.stores(), ..scopes.coverage(leases, now) };
        if !has_caught_up {
            coverage.partitions = Partitions::NONE;
        }
        *wanted = self.peers.tick(coverage);
        let new = wanted.unwrap_or(Partitions::ALL);
        coverage.partitions = coverage.partitions & new;
        *followed.coverage.write() = coverage;
        if wanted.is_some() {
            self.trunks.post_promptly(FromRouter::Coverage(coverage));
        }
        let nodes = followed.nodes.read();
        for slot in scopes.changes(new, leases, now) {
            let (_, sender) = &nodes.by_slot[&slot];
            let _ = sender.send(&FromRouter::Follow(new));
            let _ = sender.send(&FromRouter::Probe(now));
        }
    }

    pub(super) async fn answer_questions(
        self: Arc<Self>,
        (sender, mut receiver): (Sender<FromRouter>, Receiver<ToRouter>),
    ) {
        while let Some(ToRouter::Question(question)) = receiver.recv().await {
            let answer = FromRouter::Answer(self.answer(&question));
            _ = at_once(|| sender.send(&answer));
        }
    }

    fn answer(&self, question: &Question) -> Answer {
        let keys = match self.followed.openings.lock().spell_out(question) {
            Ok(keys) => keys,
            Err(known) => return Answer::Knows(known),
        };
        // Taken first, so that no slot changes hands between the lookup and its name.
        let (nodes, now) = (self.followed.nodes.read(), clock::now());
        let credited = |slot| {
            let until = if nodes.engines.contains(&slot) { now + ENGINE_LEASE_LEFT } else { now };
            self.leases.is_credited(slot, until)
        };
        let mut holdings =
            self.index.lookup(&keys).holdings(&question.wanted, fastrand::u64(..), credited);
        holdings.is_partial = self.leases.sight(now).lacks_credit();
        // Checked last, since no block of a partition goes before its coverage does.
        if !self.followed.covers(&keys) {
            return Answer::Declined;
        }
        Answer::Holdings(holdings.rename(|slot| Some(nodes.by_slot.get(&slot)?.0)))
    }
}
