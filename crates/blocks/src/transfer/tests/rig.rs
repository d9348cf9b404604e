//! Stores and peers on real sockets, and a wire between them that fails on request.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use quillpath_core::chain::{Chain, Layout};
use quillpath_core::wire::{Label, Member};
use quillpath_core::{BlockKey, Tenant};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::transfer::{Ask, Holder, Loan, Source, Transfer};
use quillpath_node::link::{LinkArgs, Network};
use quillpath_store::testing::Node;

/// More than one piece of the digest, and not a whole number of pages.
pub const BLOCK_BYTES: usize = 300_001;
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const SECRET: &[u8] = b"the workers' secret";

pub fn patiently() -> Instant {
    Instant::now() + PATIENCE
}

pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = patiently();
    while !is_done() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn layout() -> Layout {
    Layout::new(b"weights", 128, BLOCK_BYTES).unwrap()
}

/// The keys of a prompt of engine `blocks`. Its first 300 tokens are the whole family's.
pub fn prompt(family: u32, member: u32, blocks: usize) -> Vec<BlockKey> {
    let token = |at| if at < 300 { family } else { member };
    BlockKey([0; 16]).chain(&(0..blocks * 128).map(token).collect::<Vec<_>>()).collect()
}

pub fn chain(tenant: &str, family: u32, member: u32, blocks: usize) -> Chain {
    let label = Label { owner: Some(Tenant::new(tenant).owner()), reused: false };
    Chain::of_prompt(layout(), label, &prompt(family, member, blocks))
}

pub fn block(key: BlockKey) -> Vec<u8> {
    let mut block = vec![0; BLOCK_BYTES];
    fastrand::Rng::with_seed(key.short_hash().0).fill(&mut block);
    block
}

pub fn write_by(transfer: &Transfer, chain: &Chain, from: usize, deadline: Instant) -> usize {
    let blocks: Vec<_> = chain.keys[from..].iter().map(|&key| block(key)).collect();
    transfer.write(chain, from, &Vec::from_iter(blocks.iter().map(Vec::as_slice)), deadline)
}

pub fn write(transfer: &Transfer, chain: &Chain) -> usize {
    write_by(transfer, chain, 0, patiently())
}

/// Checks every block that is called good, and that no other block's bytes are left in a slot.
pub fn read_by(it: &Transfer, holder: Holder, chain: &Chain, from: usize, by: Instant) -> usize {
    let mut memory = vec![0; (chain.keys.len() - from) * BLOCK_BYTES];
    let mut slots: Vec<_> = memory.chunks_mut(BLOCK_BYTES).collect();
    let good = it.read(holder, chain, from, &mut slots, by).blocks();
    for (at, (slot, &key)) in slots.iter().zip(&chain.keys[from..]).enumerate() {
        assert!(**slot == block(key) || at >= good && slot.iter().all(|&byte| byte == 0));
    }
    good
}

pub fn read(transfer: &Transfer, chain: &Chain) -> usize {
    read_by(transfer, Holder::Stores, chain, 0, patiently())
}

pub struct Rig {
    pub runtime: Runtime,
    pub stores: watch::Sender<Vec<Member>>,
    /// That of the stores which are started next.
    pub copies: u8,
    links: LinkArgs,
    folder: TempDir,
}

impl Rig {
    pub fn new() -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let (stores, folder) = (watch::Sender::default(), TempDir::new().unwrap());
        Self { runtime: runtime.unwrap(), stores, copies: 1, links: LinkArgs::default(), folder }
    }

    pub fn with_tls() -> Self {
        let mut rig = Self::new();
        let made = rcgen::generate_simple_self_signed(["quillpath".to_owned()]).unwrap();
        let file = |name: &str, contents: String| {
            std::fs::write(rig.folder.path().join(name), contents).unwrap();
            Some(rig.folder.path().join(name))
        };
        rig.links = LinkArgs {
            cluster_secret_file: file("secret", "0123456789abcdef".repeat(2)),
            cluster_tls_cert: file("cert", made.cert.pem()),
            cluster_tls_ca: file("ca", made.cert.pem()),
            cluster_tls_key: file("key", made.signing_key.serialize_pem()),
            ..LinkArgs::default()
        };
        rig
    }

    pub fn client_with(&self, secret: &[u8]) -> Arc<Transfer> {
        let _inside = self.runtime.enter();
        Transfer::new(&Network::new(&self.links).unwrap(), self.stores.subscribe(), secret)
    }

    pub fn client(&self) -> Arc<Transfer> {
        self.client_with(SECRET)
    }

    pub fn data(&self, store: &str) -> PathBuf {
        self.folder.path().join(store)
    }

    /// Starts a store with room for so many engine blocks, and lists it.
    pub fn store(&self, name: &str, blocks: usize) -> Node {
        let (bytes, stores) = (blocks * (BLOCK_BYTES + 8_400), self.stores.subscribe());
        let start =
            Node::start(&self.links, name, self.data(name), (bytes as u64, self.copies), stores);
        let node = self.runtime.block_on(start);
        self.list(node.member.clone());
        node
    }

    pub fn list(&self, store: Member) {
        self.unlist(&store.name);
        self.stores.send_modify(|stores| stores.push(store));
    }

    pub fn unlist(&self, name: &str) {
        self.stores.send_modify(|stores| stores.retain(|it| &*it.name != name));
    }

    /// The files of a store's engine blocks, in the order in which they were made.
    pub fn files(&self, store: &str) -> Vec<PathBuf> {
        let list =
            |path| std::fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
        let mut paths: Vec<_> = list(self.data(store).join("blocks-v3")).flat_map(list).collect();
        let number = |path: &Path| path.file_name()?.to_str()?.parse::<u64>().ok();
        paths.sort_by_key(|path| number(path));
        paths
    }

    pub fn file_of(&self, store: &str, key: BlockKey) -> PathBuf {
        let (block, mut files) = (block(key), self.files(store).into_iter());
        files.find(|path| std::fs::read(path).unwrap().starts_with(&block)).unwrap()
    }

    pub fn peer(&self, engine: Arc<Engine>) -> Member {
        let peer = self.client();
        let member = Member { name: "peer".into(), address: peer.network.advertised() };
        self.runtime.spawn(async move { peer.serve(engine).await });
        wait_until(|| std::net::TcpStream::connect(&*member.address).is_ok());
        member
    }

    /// Puts a wire before `node`, on which `fault` strikes once `bytes` have passed either way.
    pub fn wire(&self, node: &Member, bytes: usize, fault: Fault) -> Member {
        let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        let (target, passed) = (node.address.clone(), Arc::new(AtomicUsize::new(0)));
        self.runtime.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let (far, passed) = (TcpStream::connect(&*target).await.unwrap(), passed.clone());
                tokio::spawn(async move {
                    let (near, far) = (near.into_split(), far.into_split());
                    let carry = |from, to| carry(from, to, &passed, bytes, fault);
                    tokio::select! { _ = carry(near.0, far.1) => {} _ = carry(far.0, near.1) => {} }
                });
            }
        });
        Member { name: node.name.clone(), address }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Every connection closes, as when a process is killed.
    Cut,
    /// Nothing more passes, as when a process is stopped.
    Freeze,
    /// One byte changes.
    Flip,
}

async fn carry(
    mut from: tokio::net::tcp::OwnedReadHalf,
    mut to: tokio::net::tcp::OwnedWriteHalf,
    passed: &AtomicUsize,
    limit: usize,
    fault: Fault,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let count @ 1.. = from.read(&mut buffer).await? {
        let before = passed.fetch_add(count, SeqCst);
        match fault {
            _ if before + count <= limit => {}
            Fault::Cut => break,
            Fault::Freeze => std::future::pending().await,
            Fault::Flip if before <= limit => buffer[limit - before] ^= 1,
            Fault::Flip => {}
        }
        to.write_all(&buffer[..count]).await?;
    }
    Ok(())
}

/// Holds one chain's blocks.
pub struct Engine {
    chain: Chain,
    blocks: HashMap<BlockKey, Vec<u8>>,
    /// Whether it writes over the chain's last block while that is lent.
    pub reuses_last: AtomicBool,
}

impl Engine {
    pub fn holding(chain: &Chain) -> Arc<Self> {
        let blocks = chain.keys.iter().map(|&key| (key, block(key))).collect();
        Arc::new(Self { chain: chain.clone(), blocks, reuses_last: false.into() })
    }
}

impl Source for Engine {
    fn lend(&self, ask: &Ask) -> Option<Box<dyn Loan + '_>> {
        let is_ours = (ask.layout, ask.owner) == (self.chain.layout, self.chain.label.owner);
        (is_ours && ask.node == "peer").then(|| Box::new((self, ask.keys.to_vec())) as _)
    }
}

impl Loan for (&Engine, Vec<BlockKey>) {
    fn block(&self, index: usize) -> Option<&[u8]> {
        let key = if self.is_intact(index) { self.1[index] } else { self.0.chain.keys[0] };
        self.0.blocks.get(&key).map(Vec::as_slice)
    }

    fn is_intact(&self, index: usize) -> bool {
        !(self.0.reuses_last.load(SeqCst) && self.0.chain.keys.last() == Some(&self.1[index]))
    }
}
