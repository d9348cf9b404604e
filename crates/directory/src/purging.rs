//! A purge, which counts only once every router has confirmed it for its own nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::{BoxFuture, join_all};
use quillpath_core::ledger::Ledger;
use quillpath_core::wire::{Confirmations, FromRouter, Remains, ToRouter};
use quillpath_core::{TenantId, TenantTag};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

use super::names::CONFIRMATION_TIME;
use super::{Directory, Receipt, SHORTEST_START};
use quillpath_node::link::{Network, Sender};

/// What another router is given beyond its own wait.
const REPLY_TIME: Duration = Duration::from_secs(1);

/// A router that drains may stop while it is asked, perhaps because the purge ends its last request.
/// It is asked again, to tell that from a broken link.
const RETRIES: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_millis(100), Duration::from_millis(500)];

/// Ends the requests of purged names at this router, and drops all retired memos.
type Forget = Box<dyn Fn(&[Arc<str>]) -> BoxFuture<'static, ()> + Send + Sync>;

pub(super) struct Purging {
    network: Network,
    forget: Forget,
    /// By then the live nodes have dialled, and have named the other routers.
    informed_at: Instant,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PurgeReceipt {
    #[serde(flatten)]
    pub receipt: Receipt,
    /// Bridges whose engines ignore salts, and so can still hit the blocks. They stay pending.
    pub cannot_forget: Vec<Arc<str>>,
    /// Stores with converted blocks that name no tenant. This tenant's are only out of reach.
    pub unowned: Vec<Arc<str>>,
}

impl PurgeReceipt {
    /// Nodes of different cells may have one name.
    fn add(&mut self, cell: &str, Self { receipt, cannot_forget, unowned }: Self) {
        let named =
            |names: Vec<_>| names.into_iter().map(|it| format!("{it} of cell {cell}").into());
        self.receipt.confirmed += receipt.confirmed;
        self.receipt.durable |= receipt.durable;
        self.receipt.pending.extend(named(receipt.pending));
        self.cannot_forget.extend(named(cannot_forget));
        self.unowned.extend(named(unowned));
    }
}

impl Directory {
    /// Call once, before [`start`](Self::start).
    pub fn take_purges(
        &self,
        network: Network,
        forget: impl Fn(&[Arc<str>]) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        let (forget, informed_at) = (Box::new(forget), Instant::now() + SHORTEST_START);
        self.purging.get_or_init(|| Purging { network, forget, informed_at });
    }

    /// Ends the caches of these tenants on every node.
    pub async fn purge(&self, names: Vec<Arc<str>>) -> PurgeReceipt {
        let tags = Vec::from_iter(names.iter().map(|name| TenantTag::of(name)));
        self.end_caches(names, tags, Ledger::purge_tag).await
    }

    /// The same for names that no router knows any more.
    pub async fn prune(&self, tags: Vec<TenantTag>) -> PurgeReceipt {
        self.end_caches(Vec::new(), tags, Ledger::purge_tag).await
    }

    /// Purges a name, and closes its id and the `earlier` ones.
    pub async fn remove(&self, name: Arc<str>, id: TenantId, earlier: &[TenantId]) -> PurgeReceipt {
        let tags = vec![TenantTag::of(&name)];
        let end = |ledger: &mut Ledger, tag| {
            ledger.remove(tag, id);
            ledger.close(tag, earlier);
        };
        self.end_caches(vec![name], tags, end).await
    }

    async fn end_caches(
        &self,
        names: Vec<Arc<str>>,
        tags: Vec<TenantTag>,
        end: impl Fn(&mut Ledger, TenantTag),
    ) -> PurgeReceipt {
        let Purging { network, informed_at, .. } = self.purging.get().expect("it takes purges");
        sleep_until(*informed_at).await;
        let before = self.ledger.get();
        self.ledger.change(|ledger| tags.iter().for_each(|&tag| end(ledger, tag)));
        let news = self.ledger.get().news_for(&before).into();
        let order = ToRouter::Purge { names: names.clone(), news };

        let peers = self.routers().into_iter().filter(|peer| *peer != network.advertised());
        let asking = join_all(peers.map(|peer| confirmations_of(network, peer, &order)));
        let asked = self.cell_names();
        let cells = self.cells.get().into_iter().flat_map(|it| it.routers());
        let cells = join_all(cells.map(|cell| confirmations_of_cell(network, cell, &order)));
        let (own, peers, cells) = tokio::join!(self.confirm_purge(&names), asking, cells);
        // A router that is newer than the loss of a cell has never heard from that one.
        let named = cells.iter().flat_map(|it| &it.1).chain(&peers).flat_map(|it| &it.cells);
        let unasked = BTreeSet::from_iter(named.filter(|it| !asked.contains(it)).cloned());
        let mut sum = sum_up(&tags, peers.into_iter().chain([own]).collect());
        unasked.iter().for_each(|cell| sum.add(cell, sum_up(&tags, Vec::new())));
        cells.into_iter().for_each(|(cell, all)| sum.add(&cell, sum_up(&tags, all)));
        sum
    }

    pub(super) async fn answer_purge(
        &self,
        names: &[Arc<str>],
        news: &Ledger,
        asker: Sender<FromRouter>,
    ) {
        self.ledger.merge(news);
        let _ = asker.send(&FromRouter::Purged(self.confirm_purge(names).await.into()));
    }

    async fn confirm_purge(&self, names: &[Arc<str>]) -> Confirmations {
        let Some(Purging { forget, .. }) = self.purging.get() else {
            return Confirmations::default();
        };
        let mut confirmations = tokio::join!(forget(names), self.confirmations()).1;
        confirmations.is_saved |= confirmations.has_store;
        Confirmations { cells: self.cell_names(), ..confirmations }
    }

    fn cell_names(&self) -> Vec<Arc<str>> {
        self.cells.get().map(|it| it.names()).unwrap_or_default()
    }
}

async fn confirmations_of_cell(
    network: &Network,
    (cell, routers): (Arc<str>, Vec<Arc<str>>),
    order: &ToRouter,
) -> (Arc<str>, Vec<Confirmations>) {
    (cell, join_all(routers.into_iter().map(|it| confirmations_of(network, it, order))).await)
}

async fn confirmations_of(network: &Network, peer: Arc<str>, order: &ToRouter) -> Confirmations {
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
        // Nothing listens there. It hears of the purge from its nodes before it uses them again.
        Err(error) if is_refusal(&error) => Confirmations::default(),
        Err(error) => {
            warn!("the router at {peer} has not confirmed a purge: {error:#}");
            let pending = vec![format!("the router at {peer}").into()];
            Confirmations { pending, ..Confirmations::default() }
        }
    }
}

fn is_refusal(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| it.kind() == ErrorKind::ConnectionRefused)
}

/// A node's word to any one router is enough.
fn sum_up(tags: &[TenantTag], all: Vec<Confirmations>) -> PurgeReceipt {
    let durable = all.iter().any(|it| it.is_saved);
    let mut confirmed: BTreeMap<_, _> = all.iter().flat_map(|it| it.confirmed.clone()).collect();
    let keeps = |_: &_, it: &mut _| matches!(it, Remains::Cached(name) if tags.contains(&TenantTag::of(name)));
    let cannot_forget: Vec<_> = confirmed.extract_if(.., keeps).map(|it| it.0).collect();
    let pending = all.into_iter().flat_map(|it| it.pending).chain(cannot_forget.clone());
    let mut pending: BTreeSet<_> = pending.filter(|name| !confirmed.contains_key(name)).collect();
    // The router may be cut off from them all.
    if confirmed.is_empty() && pending.is_empty() {
        pending.insert("any worker or store".into());
    }
    let receipt = Receipt { confirmed: confirmed.len(), pending: Vec::from_iter(pending), durable };
    let unowned = confirmed.into_iter().filter(|it| it.1 == Remains::Unowned).map(|it| it.0);
    PurgeReceipt { receipt, cannot_forget, unowned: unowned.collect() }
}
