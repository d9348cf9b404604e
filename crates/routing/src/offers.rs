//! The offers of one model's engines, and their sum.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

use super::sides::Sides;
use quillpath_core::catalog::Catalog;
use quillpath_core::offer::EngineRole;
use quillpath_core::wire::Load;
use quillpath_core::wire::Slot;

type Entries = HashMap<Slot, (Catalog, Option<EngineRole>)>;

#[derive(Default)]
pub(super) struct Offers {
    by_slot: RwLock<Entries>,
    sides: RwLock<Option<Arc<Sides>>>,
    catalog: RwLock<Option<Arc<Catalog>>>,
}

impl Offers {
    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        self.catalog.read().clone()
    }

    pub fn sides(&self) -> Option<Arc<Sides>> {
        self.sides.read().clone()
    }

    pub fn report(&self, slot: Slot, load: &Load) {
        let Some(entry) = load.offer.as_deref().map(|it| (Catalog::of(it), it.role)) else {
            return;
        };
        if self.by_slot.read().get(&slot) != Some(&entry) {
            let mut offers = self.by_slot.write();
            offers.insert(slot, entry);
            self.add_up(&offers);
        }
    }

    /// The last engine's stays, for the requests that wait for its return.
    pub fn leave(&self, slot: Slot) {
        let mut offers = self.by_slot.write();
        if offers.remove(&slot).is_some() && !offers.is_empty() {
            self.add_up(&offers);
        }
    }

    fn add_up(&self, offers: &Entries) {
        *self.catalog.write() = Some(Catalog::sum(offers.values().map(|it| &it.0)).into());
        *self.sides.write() =
            Sides::of(offers.iter().map(|(&slot, it)| (slot, it.1))).map(Arc::new);
    }
}
