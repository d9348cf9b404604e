//! The offers of one model's engines, and their sum.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

use crate::engine::{Catalog, Offer};
use crate::index::Slot;
use crate::wire::Load;

#[derive(Default)]
pub(super) struct Offers {
    /// Each with whether its engine takes requests.
    by_slot: RwLock<HashMap<Slot, (Arc<Offer>, bool)>>,
    catalog: RwLock<Option<Arc<Catalog>>>,
}

impl Offers {
    pub fn catalog(&self) -> Option<Arc<Catalog>> {
        self.catalog.read().clone()
    }

    pub fn report(&self, slot: Slot, load: &Load) {
        let Some(offer) = load.offer.clone() else { return };
        let entry = (offer, !load.down && !load.draining);
        if self.by_slot.read().get(&slot) != Some(&entry) {
            let mut offers = self.by_slot.write();
            offers.insert(slot, entry);
            self.add_up(&offers);
        }
    }

    /// The last engine's names stay, so that their clients hear 503 and not 404.
    pub fn leave(&self, slot: Slot) {
        let mut offers = self.by_slot.write();
        if offers.remove(&slot).is_some() && !offers.is_empty() {
            self.add_up(&offers);
        }
    }

    fn add_up(&self, offers: &HashMap<Slot, (Arc<Offer>, bool)>) {
        let catalog = Catalog::new(offers.values().map(|(offer, is_open)| (&**offer, *is_open)));
        *self.catalog.write() = Some(catalog.into());
    }
}
