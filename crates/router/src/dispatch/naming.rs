//! Keeps the ledger and the router's [`Names`] in step with its workers.

use std::sync::Arc;

use parking_lot::Mutex;
use quillpath_core::ledger::Ledger;
use quillpath_core::names::{Census, Names};
use quillpath_index::stream::Leases;

use quillpath_node::clock;
use quillpath_node::ledger::SharedLedger;

pub struct Naming {
    ledger: SharedLedger,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    census: Census,
    /// With the ledger that they were made from. None if the census has changed since.
    names: Option<(Arc<Ledger>, Arc<Names>)>,
}

impl Naming {
    pub fn new(ledger: SharedLedger) -> Self {
        Self { ledger, state: Mutex::default() }
    }

    pub fn change(&self, change: impl FnOnce(&mut Census)) {
        let mut state = self.state.lock();
        change(&mut state.census);
        state.names = None;
    }

    /// They take in every change so far. However many those are, they are made only once.
    pub fn names(&self) -> Arc<Names> {
        let State { census, names } = &mut *self.state.lock();
        let ledger = self.ledger.get();
        if let Some((_, names)) = names.as_ref().filter(|(old, _)| Arc::ptr_eq(old, &ledger)) {
            return names.clone();
        }
        let changes = census.review(&ledger, clock::now());
        if !changes.is_empty() {
            self.ledger.change(|ledger| {
                changes.into_iter().for_each(|it| ledger.list(&it.model, it.name, it.listing));
            });
        }
        // If the ledger is not the one that was reviewed, the next call reviews it again.
        names.insert((ledger, census.names(&self.ledger.get()).into())).1.clone()
    }

    pub async fn keep_watch(&self, leases: &Leases) {
        loop {
            tokio::time::sleep(Census::TICK).await;
            let (mut state, now) = (self.state.lock(), clock::now());
            if state.census.tick(now, |slot| leases.is_responsive(slot, now)) {
                state.names = None;
            }
            drop(state);
            self.names();
        }
    }
}
