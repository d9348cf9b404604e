//! The offers of one model's engines, and their sum.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

use quillpath_core::catalog::Catalog;
use quillpath_core::wire::Load;
use quillpath_core::wire::Slot;

#[derive(Default)]
pub(super) struct Offers {
    by_slot: RwLock<HashMap<Slot, Catalog>>,
    catalog: RwLock<Option<Arc<Catalog>>>,
}

impl Offers {
    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        self.catalog.read().clone()
    }

    pub fn report(&self, slot: Slot, load: &Load) {
        let Some(entry) = load.offer.as_deref().map(Catalog::of) else { return };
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

    fn add_up(&self, offers: &HashMap<Slot, Catalog>) {
        *self.catalog.write() = Some(Catalog::sum(offers.values()).into());
    }
}
