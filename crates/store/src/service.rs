//! A store's connections from workers and from other stores.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use quillpath_catalog::Catalog;
use quillpath_core::wire::{ChunkOffer, ChunkRead, FetchId, FromStore, SecretId, ToStore};
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::copies::Copier;
use super::peers::Peers;
use super::reader::{Reply, nothing};
use super::retiring::Retirement;
use super::shard::{MAX_QUEUED_BYTES, Shard, State};
use super::twins::extend;
use super::{handover, leaving};
use quillpath_node::link::{Listener, Receiver, Sender};
use quillpath_node::uplink::Uplink;

/// A worker with this much of its answers unread is not listened to until it catches up.
const MAX_UNREAD_BYTES: usize = 8 << 20;
/// The most reads that are being looked for on other stores. More of them simply miss.
const MAX_SEARCHES: usize = 1_024;

pub struct Service {
    shard: Arc<Shard>,
    peers: Arc<Peers>,
    searches: Arc<Semaphore>,
    is_leaving: AtomicBool,
    pub retirement: watch::Sender<Retirement>,
}

impl Service {
    pub fn new(shard: Arc<Shard>, peers: Arc<Peers>) -> Arc<Self> {
        let searches = Arc::new(Semaphore::new(MAX_SEARCHES));
        let (is_leaving, retirement) = Default::default();
        Arc::new(Self { shard, peers, searches, is_leaving, retirement })
    }

    /// Serves until `stop`, and then for as long as handing the blocks over takes, up to `limit`.
    pub async fn run(
        self: Arc<Self>,
        mut listener: Listener<FromStore, ToStore>,
        stop: impl Future<Output = ()>,
        limit: Option<Duration>,
        routers: Option<&Uplink>,
    ) -> anyhow::Result<()> {
        let mut life = std::pin::pin!(async {
            tokio::select! {
                () = stop => {}
                () = self.work(routers) => {}
            }
            self.is_leaving.store(true, Ordering::Relaxed);
            if limit == Some(Duration::ZERO) || *self.retirement.borrow() == Retirement::Done {
                return Ok(());
            }
            leaving::leave(&self.shard, &self.peers, limit, routers).await
        });
        let (mut links, shard) = (JoinSet::new(), self.shard.clone());
        listener.serve_bulk_links_with(Arc::new(move |link, it| shard.serve_bulk(link, it)));
        let left = loop {
            tokio::select! {
                (sender, receiver) = listener.accept() => {
                    links.spawn(self.clone().serve(sender, receiver));
                }
                Some(_) = links.join_next() => {}
                left = &mut life => break left,
            }
        };
        drop(listener);
        links.shutdown().await;
        left
    }

    /// Keeps blocks where they belong, and retires when it is asked to. It never ends.
    async fn work(&self, routers: Option<&Uplink>) {
        let (Self { shard, peers, .. }, mut has_withdrawn) = (self, false);
        let mut state = self.retirement.subscribe();
        loop {
            tokio::select! {
                _ = state.wait_for(|it| *it == Retirement::UnderWay).map(drop) => {}
                () = handover::rebalance(shard, peers), if !has_withdrawn => {}
                () = Copier::new(shard, peers).run(), if !has_withdrawn => {}
            }
            self.is_leaving.store(true, Ordering::Relaxed);
            let outcome = leaving::retire(shard, peers, routers, &mut has_withdrawn).await;
            self.is_leaving.store(has_withdrawn, Ordering::Relaxed);
            self.retirement.send_replace(match outcome {
                Ok(()) => Retirement::Done,
                Err(error) => Retirement::Failed(error.to_string()),
            });
        }
    }

    async fn serve(self: Arc<Self>, sender: Sender<FromStore>, mut receiver: Receiver<ToStore>) {
        let link = sender.clone();
        // A closed link ends the loop below.
        let reply: Reply = Arc::new(move |answer| _ = link.send(&answer));
        let mut secret = None;
        while let Some(message) = receiver.recv().await {
            self.handle(message, &mut secret, &reply).await;
            sender.drain_to(MAX_UNREAD_BYTES).await;
        }
    }

    /// `secret` is that of the worker at the other end.
    async fn handle(&self, message: ToStore, secret: &mut Option<SecretId>, reply: &Reply) {
        let shard = &self.shard;
        match message {
            ToStore::Secret(id) => *secret = Some(id),
            ToStore::Greet { id, name } if *name == *self.peers.name => {
                reply(FromStore::Held { id, blocks: Vec::new() });
            }
            ToStore::Greet { .. } => {}
            ToStore::Read { id, chunks } => {
                self.search(id, shard.read_under(*secret, id, chunks, reply), *secret, reply);
            }
            ToStore::Find { id, chunks, secret: given } => {
                let unfound = shard.read_under(given.or(*secret), id, chunks, reply);
                unfound.iter().for_each(|it| reply(nothing(id, it.chunk)));
            }
            ToStore::Offer { id, mut chunks } => {
                secret.inspect(|&it| shard.rename_for_worker(it, &mut chunks));
                reply(FromStore::Held { id, blocks: shard.offer_in_use(&chunks) });
            }
            ToStore::HandOver { id, chunks } => {
                let chunks = shard.renamed(chunks);
                shard.drop_damaged(&chunks).await;
                self.answer_offer(id, reply, || shard.offer(&chunks, false)).await;
            }
            ToStore::OfferCopies { id, chunks, in_use } => {
                let count = || {
                    let chunks = shard.renamed(chunks);
                    let mut counts = shard.offer(&chunks, in_use);
                    shard.decline_gone(&chunks, &mut counts);
                    counts
                };
                self.answer_offer(id, reply, count).await;
            }
            ToStore::Keep { id, home, chunks, for_good } => {
                let blocks = self.keep(&home, &shard.renamed(chunks), for_good).await;
                reply(FromStore::Held { id, blocks });
            }
            ToStore::Provisional(chunk) | ToStore::Copy { chunk, in_use: false }
                if !shard.state.lock().has_room_for(&chunk) => {}
            ToStore::Provisional(chunk) => {
                shard.write(shard.renamed_write(chunk), Catalog::write_provisional);
            }
            // A store cannot check records, so a copy replaces none.
            ToStore::Copy { chunk, in_use } => {
                extend(shard, &shard.renamed_write(chunk), Catalog::write_copy(in_use));
            }
            ToStore::Write { id, chunk } => match *secret {
                Some(secret) => shard.write_under(secret, id, chunk, reply),
                None => shard.write_for_worker(id, chunk, reply),
            },
        }
    }

    /// Answers another store's offer, once there is room for the writes.
    async fn answer_offer(&self, id: FetchId, reply: &Reply, count: impl FnOnce() -> Vec<u8>) {
        // Workers' writes keep most of the queue.
        let takes = self.is_open_once(|it| it.pending.bytes() <= MAX_QUEUED_BYTES / 4).await;
        // Trouble with the disk may pass, so it is met with silence, and the other asks again.
        if takes || self.is_leaving.load(Ordering::Relaxed) {
            let blocks = if takes { count() } else { Vec::new() };
            reply(FromStore::Held { id, blocks });
        }
    }

    /// Waits for `is_due`. Returns false as soon as this store cannot take another's blocks.
    async fn is_open_once(&self, is_due: impl Fn(&State) -> bool) -> bool {
        while !self.is_leaving.load(Ordering::Relaxed) && self.shard.state.lock().takes_writes {
            if is_due(&self.shard.state.lock()) {
                return true;
            }
            sleep(Duration::from_millis(2)).await;
        }
        false
    }

    async fn keep(&self, home: &str, chunks: &[ChunkOffer], for_good: bool) -> Vec<u8> {
        // A store that came back under another name may find its old self at its own address.
        if *home != *self.peers.name || !self.is_open_once(|_| true).await {
            return Vec::new();
        }
        let written = self.shard.update(|state| {
            state.to_sync.end = state.catalog.next_id();
            state.to_sync.end
        });
        self.shard.wake_writer.notify_one();
        let is_durable = self.sync_files(chunks).await
            && self.is_open_once(|state| state.to_sync.start >= written).await;
        // Only now, since writing the queue may have evicted some of them.
        if is_durable { self.shard.confirm(chunks, for_good, written) } else { Vec::new() }
    }

    async fn sync_files(&self, chunks: &[ChunkOffer]) -> bool {
        let runs = chunks.iter().flat_map(|it| self.shard.state.lock().catalog.locate(&it.name));
        let files: BTreeSet<_> = runs.filter_map(|run| run.file).collect();
        let folder = self.shard.folder.clone();
        files.is_empty()
            || spawn_blocking(move || folder.files.sync(&files)).await.is_ok_and(|it| it.is_ok())
    }

    /// If the stores have changed since these chunks were written, another one may have them.
    fn search(&self, id: FetchId, chunks: Vec<ChunkRead>, secret: Option<SecretId>, reply: &Reply) {
        if chunks.is_empty() {
            return;
        }
        let Ok(permit) = self.searches.clone().try_acquire_owned() else {
            return chunks.iter().for_each(|read| reply(nothing(id, read.chunk)));
        };
        let (peers, reply) = (self.peers.clone(), reply.clone());
        let found = self.shard.metrics.found_elsewhere.clone();
        tokio::spawn(async move {
            let pass_on = |chunk, records| {
                found.inc();
                reply(FromStore::Records { id, chunk, records });
            };
            for chunk in peers.find(chunks, secret, pass_on).await {
                reply(nothing(id, chunk));
            }
            drop(permit);
        });
    }
}
