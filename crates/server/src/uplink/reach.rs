//! Tells routers of the stores that this node cannot reach. Routers dial none, so they cannot know.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::join_all;
use quillpath_core::wire::{Member, ToRouter};
use tokio::time::sleep;

use super::Uplink;

const PAUSE: Duration = Duration::from_secs(1);

impl Uplink {
    /// Dials each store when it joins, and again for as long as the last dial to it has failed. One
    /// failure says little, since a store stops listening before it is off the list.
    pub async fn report_unreached_stores(self) {
        let network = &self.0.network.clone().for_stores();
        let (mut failed, mut told) = (HashSet::default(), false);
        loop {
            sleep(PAUSE).await;
            let stores = self.0.stores.borrow().clone();
            let doubtful = network.unreached_among(stores.iter().map(|it| it.address.clone()));
            let dials = stores.into_iter().filter(|it| doubtful.contains(&it.address));
            let dials = dials.map(async |store: Member| {
                let dialled = network.dial::<(), ()>(&store.address).await;
                dialled.map(|(sender, _)| sender.close()).is_err().then_some(store)
            });
            let fails: HashSet<_> = join_all(dials).await.into_iter().flatten().collect();
            let names: Vec<Arc<str>> =
                fails.intersection(&failed).map(|it| it.name.clone()).collect();
            failed = fails;
            if std::mem::replace(&mut told, !names.is_empty()) || told {
                let message = ToRouter::Unreached(names);
                self.0.links.borrow().iter().for_each(|link| _ = link.jobs.send(&message));
            }
        }
    }
}
