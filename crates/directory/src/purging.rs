//! Purges, removals and shares, which count only once all on the ledger's list have confirmed them.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use quillpath_control::PurgeReceipt;
use quillpath_core::TenantTag;
use quillpath_core::ledger::{Disk, Ledger};
use quillpath_core::stamp::{ClusterId, Stamp};
use quillpath_core::wire::{Confirmations, FromRouter, ToRouter};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

use super::names::CONFIRMATION_TIME;
use super::{Directory, SHORTEST_START};
use quillpath_node::link::{Network, Sender};

/// What another router is given beyond its own wait.
pub(super) const REPLY_TIME: Duration = Duration::from_secs(1);

/// A router that drains may stop while it is asked, perhaps because the purge ends its last request.
/// It is asked again, to tell that from a broken link.
const RETRIES: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_millis(100), Duration::from_millis(500)];

/// Ends the requests of purged tenants at this router, and drops their memos.
type Forget = Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

pub(super) struct Purging {
    pub cluster: ClusterId,
    /// This router's.
    pub disk: Disk,
    pub network: Network,
    forget: Forget,
    /// By then the live nodes have dialled, and have named the other routers.
    informed_at: Instant,
}

impl Directory {
    /// Call once, before [`start`](Self::start).
    pub fn take_purges(
        &self,
        (name, Stamp { cluster, disk, .. }): (&str, Stamp),
        network: Network,
        forget: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        let (forget, informed_at) = (Box::new(forget), Instant::now() + SHORTEST_START);
        let disk = Disk { node: name.into(), id: disk };
        self.purging.get_or_init(|| Purging { cluster, disk, network, forget, informed_at });
    }

    /// Ends the caches of these names on every node.
    pub async fn purge(&self, tags: &[TenantTag]) -> PurgeReceipt {
        let before = self.informed().await;
        self.ledger.change(|ledger| tags.iter().for_each(|&tag| ledger.purge_tag(tag)));
        self.confirm(&before, tags).await
    }

    /// The ledger, once the live nodes have had the time to add to it.
    pub async fn informed(&self) -> Arc<Ledger> {
        sleep_until(self.purging.get().expect("it takes purges").informed_at).await;
        self.ledger.get()
    }

    /// Has every router, cell and store confirm what the ledger has gained since `before`, which
    /// includes the purges of any `tags`.
    pub async fn confirm(&self, before: &Ledger, tags: &[TenantTag]) -> PurgeReceipt {
        let Purging { network, .. } = self.purging.get().expect("it takes purges");
        let news = self.ledger.get().news_for(before);
        let order = |news: Ledger| ToRouter::Purge(news.into());
        // Each cell defines its own models.
        let (near, far, own) = (order(news.clone()), order(news.without_models()), self.cell());

        let mut cells = self.cells.get().map(|it| it.routers()).unwrap_or_default();
        cells.push((own.clone(), self.other_routers(network)));
        let routers = cells.iter().flat_map(|(cell, all)| all.iter().map(move |it| (cell, it)));
        let asking = Vec::from_iter(routers.map(|(cell, router)| {
            let order = if *cell == own { &near } else { &far };
            confirmations_of(network, router.clone(), order).map(|it| (cell.clone(), it))
        }));
        let (ours, theirs) = tokio::join!(self.confirm_purge(), join_all(asking));

        let mut answers = Vec::from_iter(theirs.into_iter().chain([(own, ours)]));
        for (_, answer) in &mut answers {
            // A router that is newer than the loss of a member may never have heard of that one.
            self.ledger.merge(&std::mem::take(&mut answer.members).into());
        }
        let seat = self.seat().expect("it takes purges");
        PurgeReceipt::of(answers, tags, &self.ledger.get().members, &seat.here)
    }

    pub(super) fn other_routers(&self, network: &Network) -> Vec<Arc<str>> {
        self.routers().into_iter().filter(|it| *it != network.advertised()).collect()
    }

    pub(super) async fn answer_purge(&self, news: &Ledger, asker: Sender<FromRouter>) {
        self.ledger.merge(news);
        // Until then it saves nothing, and so could confirm nothing.
        _ = self.ensure_caught_up().await;
        let _ = asker.send(&FromRouter::Purged(self.confirm_purge().await.into()));
    }

    async fn confirm_purge(&self) -> Confirmations {
        let Some(Purging { disk, forget, .. }) = self.purging.get() else {
            return Confirmations::default();
        };
        self.informed().await;
        let mut confirmations = tokio::join!(forget(), self.confirmations()).1;
        confirmations.disks.extend(confirmations.is_saved.then(|| disk.clone()));
        confirmations.pending.extend(self.hearing.problems().into_keys());
        confirmations.pending.extend(self.rivals());
        Confirmations {
            cells: self.cell_names(),
            by: Some(self.cell()),
            members: self.ledger.get().members.clone(),
            ..confirmations
        }
    }

    fn cell_names(&self) -> Vec<Arc<str>> {
        self.cells.get().map(|it| it.names()).unwrap_or_default()
    }
}

pub(super) async fn confirmations_of(
    network: &Network,
    peer: Arc<str>,
    order: &ToRouter,
) -> Confirmations {
    let ask = async || {
        let (sender, mut receiver) = network.dial(&peer).await?;
        let _ = sender.send(order);
        let Some(FromRouter::Purged(confirmations)) = receiver.recv().await else {
            bail!("it closed the link");
        };
        Ok(*confirmations)
    };
    let asking = async {
        for pause in RETRIES {
            match ask().await {
                Err(error) if !is_refusal(&error) => sleep(pause).await,
                outcome => return outcome,
            }
        }
        ask().await
    };
    let outcome: Result<Result<_>, _> = timeout(CONFIRMATION_TIME + REPLY_TIME, asking).await;
    match outcome.unwrap_or_else(|late| Err(late.into())) {
        Ok(confirmations) => confirmations,
        // Unless it has stopped cleanly, it is still on the list, and so is pending by its name.
        Err(error) if is_refusal(&error) => Confirmations::default(),
        Err(error) => {
            warn!("the router at {peer} has not confirmed a purge: {error:#}");
            let pending = vec![format!("the router at {peer}").into()];
            Confirmations { pending, ..Confirmations::default() }
        }
    }
}

pub(super) fn is_refusal(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| it.kind() == ErrorKind::ConnectionRefused)
}
