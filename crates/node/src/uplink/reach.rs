//! Tells routers of the stores, or the disk, that this node cannot reach. They cannot know otherwise.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::join_all;
use quillpath_core::wire::{FetchId, FleetSize, FromStore, Member, ToRouter, ToStore};
use tokio::time::{sleep, timeout};

use super::Uplink;
use crate::clock::{self, Alarm};
use crate::link::Network;

const PAUSE: Duration = Duration::from_secs(1);
/// One store is asked after so many pauses, though nothing is known against it. A link that is open
/// or unused does not show that it leads nowhere. A large fleet asks less often, as it reports.
const PAUSES_PER_CHECK: usize = 10;
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

/// Asks a question that needs no disk. Any node would shake hands, and another store may be there.
async fn answers(network: &Network, store: &Member) -> bool {
    let Ok((sender, mut receiver)) = network.dial(&store.address).await else { return false };
    _ = sender.send(&ToStore::Greet { id: FetchId(0), name: store.name.clone() });
    let answer = timeout(ANSWER_LIMIT, receiver.recv()).await;
    sender.close();
    matches!(answer, Ok(Some(FromStore::Held { .. })))
}

impl Uplink {
    /// It repeats itself while the disk `is_away`, for routers that link meanwhile.
    pub async fn report_absent_disk(self, is_away: impl Fn() -> bool) {
        let mut told = false;
        loop {
            sleep(PAUSE).await;
            if std::mem::replace(&mut told, is_away()) || told {
                let message = ToRouter::LacksDisk(told);
                self.0.links.borrow().iter().for_each(|link| _ = link.jobs.send(&message));
            }
        }
    }

    /// Asks each store when it joins, when a dial to it has failed, and for as long as it does not
    /// answer. One failure says little, since a store stops listening before it is off the list.
    pub async fn report_unreached_stores(self) {
        let network = &self.0.network.clone().for_stores();
        let (mut failed, mut told) = (HashSet::default(), false);
        let mut known = HashSet::default();
        let mut alarm = Alarm::patiently().await;
        // Nodes that start together check different stores, at different times.
        for turn in usize::from(fastrand::u16(..)).. {
            alarm.at(clock::now() + PAUSE).await;
            let [own, small] =
                [*self.0.fleet_size.lock(), FleetSize::default()].map(|it| it.interval(true));
            let pauses = PAUSES_PER_CHECK * own.div_duration_f32(small).round() as usize;
            let stores = self.0.stores.borrow().clone();
            let doubtful = network.unreached_among(stores.iter().map(|it| it.address.clone()));
            let checked = (turn % pauses == 0)
                .then(|| stores.get(turn / pauses % stores.len().max(1)))
                .flatten();
            let is_due = |it: &&Member| {
                let is_suspect = doubtful.contains(&it.address) || failed.contains(*it);
                is_suspect || !known.contains(*it) || checked == Some(it)
            };
            let dials = stores.iter().filter(is_due).map(async |store: &Member| {
                (!answers(network, store).await).then(|| store.clone())
            });
            let fails: HashSet<_> = join_all(dials).await.into_iter().flatten().collect();
            let names: Vec<Arc<str>> =
                fails.intersection(&failed).map(|it| it.name.clone()).collect();
            (failed, known) = (fails, stores.into_iter().collect::<HashSet<_>>());
            if std::mem::replace(&mut told, !names.is_empty()) || told {
                let message = ToRouter::Unreached(names);
                self.0.links.borrow().iter().for_each(|link| _ = link.jobs.send(&message));
            }
        }
    }
}
