//! A store's requests to the other stores.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_catalog::Arrival;
use quillpath_core::placement::Placement;
use quillpath_core::wire::{
    ChunkOffer, ChunkRead, ChunkWrite, FetchId, FromStore, Member, SecretId, ToStore,
};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::timeout;

use quillpath_node::clock;
use quillpath_node::link::{BulkPool, Dialler, Network};

const MAX_LINKS: usize = 1_024;
/// By now the worker that asked is computing the blocks instead.
const FIND_LIMIT: Duration = Duration::from_secs(1);
/// A store that takes longer than this to make room is passed over for now.
const OFFER_LIMIT: Duration = Duration::from_secs(4);
/// A link that fails sooner was refused or closed. One that fails later met a store that has stalled.
const AT_ONCE: Duration = Duration::from_secs(1);
/// For this long, a store that has dropped off the list may only have stalled.
const LATELY: Duration = Duration::from_secs(60);

/// Why a store took no offer.
#[derive(Clone, Copy, PartialEq)]
pub enum NoOffer {
    Refused,
    Unreachable,
    Silent,
}

impl NoOffer {
    /// For a link that has failed.
    pub fn after(waited: Duration) -> Self {
        if waited < AT_ONCE { Self::Unreachable } else { Self::Silent }
    }
}

/// A request gets no more replies than it names chunks, which bounds these channels.
type Waiting = HashMap<FetchId, (Member, mpsc::UnboundedSender<FromStore>)>;

pub struct Peers {
    pub name: Arc<str>,
    /// The live stores, which may or may not include this one.
    pub stores: watch::Receiver<Vec<Member>>,
    links: Arc<Dialler<ToStore, FromStore>>,
    pub bulk: Arc<BulkPool>,
    /// Some store may lack copies: its link has ended, or they could not be sent.
    pub in_doubt: Notify,
    waiting: Mutex<Waiting>,
    requests: AtomicU64,
    /// When these stores were last on the list.
    departed: Mutex<HashMap<Member, Instant>>,
}

/// The replies to one request. They end early if every link that it went out on fails.
struct Replies<'a> {
    peers: &'a Peers,
    ids: Vec<FetchId>,
    receiver: mpsc::UnboundedReceiver<FromStore>,
}

impl Drop for Replies<'_> {
    fn drop(&mut self) {
        let mut waiting = self.peers.waiting.lock();
        self.ids.iter().for_each(|id| _ = waiting.remove(id));
    }
}

impl Peers {
    pub fn new(network: &Network, name: &str, stores: watch::Receiver<Vec<Member>>) -> Arc<Self> {
        Arc::new_cyclic(|peers: &Weak<Self>| {
            let peers = peers.clone();
            let on_reply = move |store: &Member, reply: Option<FromStore>| {
                peers.upgrade().inspect(|peers| peers.heard(store, reply));
            };
            let links = Dialler::new(network.clone(), MAX_LINKS, Box::new(on_reply));
            let (in_doubt, waiting, requests, departed) = Default::default();
            let bulk = BulkPool::new(network).into();
            Self { name: name.into(), stores, links, bulk, in_doubt, waiting, requests, departed }
        })
    }

    fn heard(&self, store: &Member, reply: Option<FromStore>) {
        let mut waiting = self.waiting.lock();
        match reply {
            Some(reply @ (FromStore::Records { id, .. } | FromStore::Held { id, .. })) => {
                waiting.get(&id).map(|(_, replies)| replies.send(reply));
            }
            None => {
                waiting.retain(|_, (asked, _)| asked != store);
                self.in_doubt.notify_one();
            }
        }
    }

    pub fn is_listed(&self) -> bool {
        self.stores.borrow().iter().any(|store| store.name == self.name)
    }

    pub fn others(&self) -> Vec<Member> {
        self.stores.borrow().iter().filter(|store| store.name != self.name).cloned().collect()
    }

    /// Where chunks belong, counting this store even if routers do not list it just now.
    pub fn placement(&self) -> Placement {
        let mut stores = self.stores.borrow().clone();
        if stores.iter().all(|store| store.name != self.name) {
            stores.push(Member { name: self.name.clone(), address: "".into() });
        }
        Placement::new(stores)
    }

    /// Notes that the list has changed from `before`.
    pub fn note_change(&self, before: Vec<Member>) {
        let mut departed = self.departed.lock();
        departed.retain(|_, since| since.elapsed() < LATELY);
        departed.extend(before.into_iter().map(|store| (store, Instant::now())));
    }

    /// The stores that were on the list lately, and are not now.
    pub fn departed(&self) -> Vec<Member> {
        let listed = self.others();
        let is_listed = |store: &Member| listed.iter().any(|it| it.name == store.name);
        let departed = self.departed.lock();
        let lately = departed.iter().filter(|(_, since)| since.elapsed() < LATELY);
        lately.map(|(store, _)| store.clone()).filter(|store| !is_listed(store)).collect()
    }

    fn ask(&self, stores: &[Member], request: impl Fn(FetchId) -> ToStore) -> Replies<'_> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let ask = |store: &Member| {
            let id = FetchId(self.requests.fetch_add(1, Ordering::Relaxed));
            self.waiting.lock().insert(id, (store.clone(), sender.clone()));
            self.links.send(clock::now(), store.clone(), request(id));
            id
        };
        Replies { peers: self, ids: stores.iter().map(ask).collect(), receiver }
    }

    /// Asks every other store for the chunks, since a chunk's old home depends on who was there at
    /// the time. Each question is a few bytes. Returns the numbers of the chunks that none has.
    pub async fn find(
        &self,
        chunks: Vec<ChunkRead>,
        secret: Option<SecretId>,
        found: impl Fn(u32, Bytes),
    ) -> BTreeSet<u32> {
        let mut missing: BTreeSet<u32> = chunks.iter().map(|read| read.chunk).collect();
        let stores = self.others();
        let mut replies =
            self.ask(&stores, |id| ToStore::Find { id, chunks: chunks.clone(), secret });
        let gather = async {
            for _ in 0..stores.len() * chunks.len() {
                let Some(FromStore::Records { chunk, records, .. }) = replies.receiver.recv().await
                else {
                    break;
                };
                if !records.is_empty() && missing.remove(&chunk) {
                    found(chunk, records);
                }
                if missing.is_empty() {
                    break;
                }
            }
        };
        _ = timeout(FIND_LIMIT, gather).await;
        missing
    }

    /// How many blocks of each chunk `store` holds, once it has room for the rest.
    pub async fn offer(&self, store: &Member, chunks: &[ChunkOffer]) -> Result<Vec<u8>, NoOffer> {
        self.count(store, chunks.len(), |id| ToStore::HandOver { id, chunks: chunks.to_vec() })
            .await
    }

    /// How many blocks of each chunk `store` has on its disk. `for_good`, it keeps them as its own.
    pub async fn keep(
        &self,
        store: &Member,
        chunks: &[ChunkOffer],
        for_good: bool,
    ) -> Result<Vec<u8>, NoOffer> {
        let request =
            |id| ToStore::Keep { id, home: store.name.clone(), chunks: chunks.to_vec(), for_good };
        self.count(store, chunks.len(), request).await
    }

    /// Like [`Self::offer`], for a store that keeps copies.
    pub async fn offer_copies(
        &self,
        store: &Member,
        chunks: &[ChunkOffer],
        in_use: bool,
    ) -> Result<Vec<u8>, NoOffer> {
        let request = |id| ToStore::OfferCopies { id, chunks: chunks.to_vec(), in_use };
        self.count(store, chunks.len(), request).await
    }

    async fn count(
        &self,
        store: &Member,
        chunks: usize,
        request: impl Fn(FetchId) -> ToStore,
    ) -> Result<Vec<u8>, NoOffer> {
        let (mut replies, asked) = (self.ask(std::slice::from_ref(store), request), Instant::now());
        match timeout(OFFER_LIMIT, replies.receiver.recv()).await {
            Ok(Some(FromStore::Held { blocks, .. })) if blocks.len() == chunks => Ok(blocks),
            Ok(Some(_)) => Err(NoOffer::Refused),
            Ok(None) | Err(_) => Err(NoOffer::after(asked.elapsed())),
        }
    }

    pub fn write(&self, store: &Member, chunk: ChunkWrite, arrival: Arrival) {
        let message = match arrival {
            Arrival::Provisional => ToStore::Provisional(chunk),
            _ => ToStore::Copy { chunk, in_use: arrival.may_evict() },
        };
        self.links.send(clock::now(), store.clone(), message);
    }
}
