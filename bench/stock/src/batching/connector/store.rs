//! The shared store of other routers' engines. As with LMCache, every prompt is written through,
//! and whatever a request lacks is fetched while others run.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use quillpath_blocks::transfer::{Holder, Transfer};
use quillpath_core::chain::{Chain, Layout};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::Label;

use super::{Connector, PAGE_BLOCKS, PAGE_TOKENS, Pool, Request};

const PATIENCE: Duration = Duration::from_secs(30);
const WAITING_SAVES: usize = 256;

/// The first page that was asked for, and the bytes once they have come.
type Load = (usize, Arc<OnceLock<Vec<u8>>>);

pub struct Store {
    transfer: Arc<Transfer>,
    model: ModelSpec,
    layout: Layout,
    loads: HashMap<u64, Load>,
    saves: mpsc::SyncSender<(Chain, Vec<u8>)>,
}

impl Store {
    pub fn new(transfer: Arc<Transfer>, model: ModelSpec, bytes: usize) -> anyhow::Result<Self> {
        let ((saves, waiting), writer) = (mpsc::sync_channel(WAITING_SAVES), transfer.clone());
        std::thread::spawn(move || {
            waiting.iter().for_each(|(chain, pages): (Chain, Vec<u8>)| {
                writer.write(&chain, 0, &Vec::from_iter(pages.chunks(bytes)), deadline());
            });
        });
        let layout = Layout::new(b"batching", PAGE_TOKENS, bytes)?;
        Ok(Self { transfer, model, layout, loads: HashMap::new(), saves })
    }

    fn chain(&self, request: &Request) -> Chain {
        let namespace = &request.namespace;
        let keys: Vec<_> = namespace.root(&self.model).chain(&request.tokens).collect();
        let label = Label { owner: Some(namespace.tenant.owner()), reused: false };
        Chain::of_prompt(self.layout, label, &keys)
    }
}

fn deadline() -> Instant {
    Instant::now() + PATIENCE
}

impl Connector for Store {
    fn is_loading(&mut self, request: &Request) -> bool {
        self.loads.get(&request.id).is_some_and(|(_, bytes)| bytes.get().is_none())
    }

    fn ask(&mut self, request: &Request, held: usize) -> bool {
        let is_asked = self.loads.get(&request.id).is_some_and(|(first, _)| *first <= held);
        if is_asked || held >= request.loadable_pages() {
            return false;
        }
        let (transfer, mut chain) = (self.transfer.clone(), self.chain(request));
        chain.keys.truncate(request.loadable_pages());
        let loaded = Arc::new(OnceLock::new());
        self.loads.insert(request.id, (held, loaded.clone()));
        std::thread::spawn(move || {
            let page_bytes = chain.layout.block_bytes();
            let mut bytes = vec![0; transfer.held(&chain, held, 0, deadline()) * page_bytes];
            let mut pages: Vec<_> = bytes.chunks_mut(page_bytes).collect();
            let pages = transfer.read(Holder::Stores, &chain, held, &mut pages, deadline());
            bytes.truncate(pages.blocks() * page_bytes);
            loaded.set(bytes)
        });
        true
    }

    fn begin(&mut self, request: &Request, held: usize) -> Vec<u8> {
        let after_held = |(first, bytes): Load| {
            Some(bytes.get()?.get(held.checked_sub(first)? * self.layout.block_bytes()..)?.to_vec())
        };
        self.loads.remove(&request.id).and_then(after_held).unwrap_or_default()
    }

    fn save(&mut self, request: &Request, pool: &Pool) {
        let ends = request.page_ends().map(|end| pool.bytes(end, PAGE_BLOCKS));
        let pages = ends.map(|page| page.expect("a running request pins its blocks"));
        _ = self.saves.try_send((self.chain(request), pages.collect::<Vec<_>>().concat()));
    }

    fn close(&mut self, request: &Request) {
        self.loads.remove(&request.id);
    }

    fn step(&mut self, _: &Pool) -> bool {
        false
    }
}
