//! Moving an engine's blocks between its memory, the stores and its peers.
//!
//! Calls block, and end by their deadlines. They only borrow the engine's memory, and their threads
//! are scoped, so nothing touches it once they have returned. Every failure has the same result:
//! fewer blocks than were asked for.

mod locate;
mod pace;
mod seal;
mod serve;
mod speed;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::chain::{BlockKind, Chain, Layout};
use quillpath_core::wire::{Member, SecretId, ToBulk};
use tokio::sync::watch;

use self::locate::{Located, Purpose, leading};
use self::pace::{Direction, Pacer};
pub use self::seal::DIGEST_BYTES;
use self::seal::Sealer;
pub use self::serve::{Ask, Loan, Source};
pub use self::speed::{Path, Speed};
use quillpath_node::link::{BulkPool, Network};

/// The links that one call uses side by side, unless it needs more to reach every store.
const STREAMS: usize = 8;
/// Less than this is not worth another link and thread, nor the round trip that lending it takes.
const STREAM_BYTES: usize = 1 << 20;
/// A long prompt may take seconds to load, so a holder that has frozen is known by its silence.
const SILENCE: Duration = Duration::from_millis(1250);

/// Where blocks are read from.
#[derive(Clone, Copy, Debug)]
pub enum Holder<'a> {
    Stores,
    Peer(&'a Member),
}

/// How many leading blocks of a read have passed their check. The memory of the others holds
/// nothing of use.
#[must_use]
#[derive(Debug, PartialEq, Eq)]
pub struct Verified {
    blocks: usize,
    is_damaged: bool,
}

impl Verified {
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// Whether any block arrived whole and failed its check.
    pub fn met_damage(&self) -> bool {
        self.is_damaged
    }
}

/// How one link's part of a read has ended.
#[derive(Clone, Copy, PartialEq)]
enum Ending {
    /// With or without all of its blocks.
    Sound,
    Damaged,
    LinkFailed,
}

/// A block's place in its chain, and its memory.
type Slot<'a> = (usize, &'a mut [u8]);

pub struct Transfer {
    network: Network,
    links: BulkPool,
    stores: watch::Receiver<Vec<Member>>,
    /// When these stores last left a question unanswered.
    silent: Mutex<HashMap<Member, Instant>>,
    sealer: Sealer,
    speeds: [Speed; 3],
    pacer: Pacer,
    reads: AtomicUsize,
    /// How long a holder may be silent.
    silence: Duration,
}

impl Transfer {
    /// It dials on the current runtime, so the blocking calls must not be made on that.
    pub fn new(
        network: &Network,
        stores: watch::Receiver<Vec<Member>>,
        block_secret: &[u8],
    ) -> Arc<Self> {
        Self::with_patience(network, stores, block_secret, Duration::ZERO)
    }

    /// A holder may be silent for at least `patience`.
    pub fn with_patience(
        network: &Network,
        stores: watch::Receiver<Vec<Member>>,
        block_secret: &[u8],
        patience: Duration,
    ) -> Arc<Self> {
        let (links, sealer) = (BulkPool::new(network), Sealer::new(block_secret));
        let (silent, speeds, pacer, reads) = Default::default();
        Arc::new(Self {
            network: network.clone(),
            links,
            stores,
            silent,
            sealer,
            speeds,
            pacer,
            reads,
            silence: SILENCE.max(patience),
        })
    }

    pub fn secret_id(&self) -> SecretId {
        SecretId(self.sealer.id as u32)
    }

    pub fn kind_of(&self, layout: Layout) -> BlockKind {
        BlockKind { layout, secret_id: self.sealer.id }
    }

    /// From now on, blocks move no faster than a stand-in's at this speed. It is for benchmarks.
    pub fn set_speed(&self, speed: f32) {
        self.pacer.set_speed(speed, Instant::now());
    }

    /// The calls of [`read`](Self::read) that are moving blocks now.
    pub fn reads(&self) -> usize {
        self.reads.load(Relaxed)
    }

    /// In bytes a second, once something has moved that way.
    pub fn speed(&self, path: Path) -> Option<f64> {
        self.speeds[path as usize].get()
    }

    /// How many consecutive blocks the stores hold, from block `from` on. A router credits them
    /// with the first `credited` of the chain, so those are sought on every store.
    pub fn held(&self, chain: &Chain, from: usize, credited: usize, deadline: Instant) -> usize {
        let found =
            self.locate(chain, (from..usize::MAX, credited), (Purpose::Look, &[]), deadline);
        leading(&found).iter().map(|it| it.held().len()).sum()
    }

    /// Like [`held`](Self::held), for one who is about to write. It counts as a use of the blocks.
    pub fn kept(&self, chain: &Chain, from: usize, deadline: Instant) -> usize {
        let found = self.locate(chain, (from..usize::MAX, 0), (Purpose::Write, &[]), deadline);
        leading(&found).iter().map(|it| it.held().len()).sum()
    }

    /// For each chunk of these blocks, whether its home holds them all. It is empty without stores.
    pub fn whole_chunks(
        &self,
        chain: &Chain,
        blocks: Range<usize>,
        deadline: Instant,
    ) -> Vec<bool> {
        let found = self.locate(chain, (blocks, 0), (Purpose::Write, &[]), deadline);
        found.iter().map(|it| it.held() == it.wanted).collect()
    }

    /// Gives the stores those of `blocks` that they lack. The first is block `from` of the chain.
    /// Returns how many of them the stores hold now.
    ///
    /// A store takes a block only if it holds the earlier ones of its chunk.
    pub fn write(&self, chain: &Chain, from: usize, blocks: &[&[u8]], deadline: Instant) -> usize {
        let block_bytes = blocks.first().map_or(0, |it| it.len());
        assert!(blocks.iter().all(|it| it.len() == block_bytes));
        let (began, wanted) = (Instant::now(), from..from + blocks.len());
        let locate =
            |deadline| self.locate(chain, (wanted.clone(), 0), (Purpose::Write, &[]), deadline);
        let count = |found: &[Located]| found.iter().map(|it| it.held().len()).sum();
        let found = locate(halfway_to(deadline));
        let lacks = |it: &&Located| it.held_to.is_some_and(|end| it.wanted.contains(&end));
        // A store holds a block back until the one before it has come. So a chunk's blocks go on
        // one link, unless they are large and the chunks are too few to fill the links.
        let is_large = block_bytes >= STREAM_BYTES;
        let is_split = is_large && 2 * found.iter().filter(lacks).count() < STREAMS;
        let step = if is_split { 1 } else { usize::MAX };
        let parts = found.iter().filter(lacks).flat_map(|chunk| {
            let Range { start, end } = chunk.held().end..chunk.wanted.end;
            (start..end).step_by(step).map(move |at| (&chunk.store, at..at + step.min(end - at)))
        });
        let stream = |(store, parts): (&Member, Vec<Range<usize>>)| {
            self.links.with_link(&store.address, deadline, |link| {
                for at in parts.into_iter().flatten() {
                    let (block, record_bytes) =
                        (chain.write(at, self.sealer.id), record_bytes(block_bytes));
                    self.pacer.pay(link, Direction::ToStore, chain.layout.block_tokens())?;
                    let (name, bytes) = ((chain, chain.keys[at]), blocks[at - from]);
                    if is_large {
                        link.send(&ToBulk::Lend { block, record_bytes })?;
                        self.sealer.lend(link, name, bytes)?;
                    } else {
                        link.send(&ToBulk::Write { block, record_bytes, is_provisional: false })?;
                        self.sealer.send(link, name, bytes, || true)?;
                    }
                }
                link.flush()
            })
        };
        let before = count(&found);
        if in_parallel(streams(parts, |part| part.len() * block_bytes), stream).is_empty() {
            return before;
        }
        let after = count(&locate(deadline));
        let added = after.saturating_sub(before) * block_bytes;
        self.speeds[Path::StoreWrite as usize].note(added, began.elapsed());
        after
    }

    /// Fills `into` with the chain's blocks from block `from` on, as far as it can.
    pub fn read(
        &self,
        holder: Holder,
        chain: &Chain,
        from: usize,
        into: &mut [&mut [u8]],
        deadline: Instant,
    ) -> Verified {
        let (began, block_bytes) = (Instant::now(), chain.layout.block_bytes());
        assert!(into.iter().all(|it| it.len() == block_bytes));
        let (mut read, mut lost) = (Verified { blocks: 0, is_damaged: false }, Vec::new());
        // A store that exits has copied its blocks to the others, so the rest is sought there.
        loop {
            let (rest, known) = ((from + read.blocks, &mut into[read.blocks..]), lost.len());
            let more = self.read_once(holder, chain, rest, &mut lost, deadline);
            read = Verified { blocks: read.blocks + more.blocks, ..more };
            if lost.len() == known || read.is_damaged || Instant::now() >= deadline {
                break;
            }
        }
        let path = if let Holder::Stores = holder { Path::StoreRead } else { Path::PeerRead };
        self.speeds[path as usize].note(read.blocks * block_bytes, began.elapsed());
        read
    }

    /// Passes over the stores that are `lost`, and adds those whose links fail.
    fn read_once(
        &self,
        holder: Holder,
        chain: &Chain,
        (from, into): (usize, &mut [&mut [u8]]),
        lost: &mut Vec<Member>,
        deadline: Instant,
    ) -> Verified {
        let wanted = from..chain.keys.len().min(from + into.len());
        let slots = wanted.clone().zip(into.iter_mut().map(|it| &mut **it));
        let found;
        let nodes: Vec<&Member> = match holder {
            Holder::Peer(peer) => vec![peer; wanted.len()],
            Holder::Stores => {
                found = self.locate(
                    chain,
                    (wanted, usize::MAX),
                    (Purpose::Read, lost),
                    halfway_to(deadline),
                );
                leading(&found).iter().flat_map(|it| it.held().map(|_| &it.store)).collect()
            }
        };
        let end = AtomicUsize::new(from + nodes.len());
        let streams = streams(nodes.into_iter().zip(slots), |_| chain.layout.block_bytes());
        let stream =
            |(node, slots)| (node, self.read_stream(holder, node, chain, slots, &end, deadline));
        self.reads.fetch_add(1, Relaxed);
        let endings = in_parallel(streams, stream);
        self.reads.fetch_sub(1, Relaxed);
        if let Holder::Stores = holder {
            lost.extend(
                endings.iter().filter(|it| it.1 == Ending::LinkFailed).map(|it| it.0.clone()),
            );
        }
        let is_damaged = endings.iter().any(|it| it.1 == Ending::Damaged);
        Verified { blocks: end.into_inner() - from, is_damaged }
    }

    /// Lowers `end` to the first of these blocks that is not verified. It stops where another
    /// stream has failed.
    fn read_stream(
        &self,
        holder: Holder,
        node: &Member,
        chain: &Chain,
        mut slots: Vec<Slot>,
        end: &AtomicUsize,
        deadline: Instant,
    ) -> Ending {
        let keys = slots.iter().map(|(at, _)| chain.keys[*at]);
        let name = chain.namer(self.sealer.id);
        let request = match holder {
            Holder::Stores => ToBulk::Read {
                blocks: slots.iter().map(|(at, _)| name(*at)).collect(),
                record_bytes: record_bytes(chain.layout.block_bytes()),
            },
            Holder::Peer(_) => ToBulk::Copy {
                node: node.name.clone(),
                blocks: Chain { keys: keys.collect(), ..*chain },
            },
        };
        let direction =
            if let Holder::Stores = holder { Direction::FromStore } else { Direction::FromPeer };
        let (mut verified, mut ending) = (0, Ending::LinkFailed);
        _ = self.links.with_lively_link(&node.address, (deadline, self.silence), |link| {
            link.send(&request)?;
            for (at, block) in &mut slots {
                let mut follows = [0];
                link.receive_bytes(&mut follows)?;
                if follows == [0] {
                    ending = Ending::Sound;
                    break;
                }
                if *at > end.load(Relaxed) {
                    ending = Ending::Sound;
                    return Err(io::ErrorKind::Interrupted.into());
                }
                self.pacer.pay(link, direction, chain.layout.block_tokens())?;
                // What was misfiled may be another tenant's.
                let is_good = self.sealer.receive(link, (chain, chain.keys[*at]), block);
                if !is_good.inspect_err(|_| block.fill(0))? {
                    block.fill(0);
                    ending = Ending::Damaged;
                    return Err(io::ErrorKind::InvalidData.into());
                }
                verified += 1;
            }
            Ok(())
        });
        let Some(&(failed, _)) = slots.get(verified) else { return Ending::Sound };
        end.fetch_min(failed, Relaxed);
        if let (Ending::Damaged, Holder::Stores) = (ending, holder) {
            _ = self.links.with_lively_link(&node.address, (deadline, self.silence), |link| {
                link.send(&ToBulk::Damaged(name(failed)))?;
                // Once the block has gone, the next write replaces it.
                link.flush()
            });
        }
        ending
    }
}

fn record_bytes(block_bytes: usize) -> u32 {
    (block_bytes + DIGEST_BYTES) as u32
}

/// A store that is silent must leave time for the blocks on the others.
pub fn halfway_to(deadline: Instant) -> Instant {
    deadline - deadline.saturating_duration_since(Instant::now()) / 2
}

/// Deals each node's items to its streams in turn, so that the leading ones arrive first.
fn streams<'a, T>(
    items: impl Iterator<Item = (&'a Member, T)>,
    bytes: impl Fn(&T) -> usize,
) -> Vec<(&'a Member, Vec<T>)> {
    let mut by_node: HashMap<_, Vec<T>> = HashMap::default();
    items.for_each(|(node, item)| by_node.entry(node).or_default().push(item));
    let (most, mut streams) = (STREAMS.div_ceil(by_node.len().max(1)), Vec::new());
    for (node, items) in by_node {
        let worth = items.iter().map(&bytes).sum::<usize>().div_ceil(STREAM_BYTES);
        let (first, count) = (streams.len(), worth.min(most).min(items.len()));
        streams.resize_with(first + count, || (node, Vec::new()));
        for (at, item) in items.into_iter().enumerate() {
            streams[first + at % count].1.push(item);
        }
    }
    streams
}

/// The first item runs on this thread, and each of the others on its own. One that can have no
/// thread follows the first.
fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    // A thread that fails to start drops whatever it was given.
    let items = Vec::from_iter(items.into_iter().map(|it| Mutex::new(Some(it))));
    let run = &|item: &Mutex<Option<T>>| work(item.lock().take().expect("each item runs once"));
    std::thread::scope(|scope| {
        let spawn = |item| std::thread::Builder::new().spawn_scoped(scope, move || run(item)).ok();
        let threads = Vec::from_iter([None].into_iter().chain(items.iter().skip(1).map(spawn)));
        let finish = |(item, thread): (_, Option<ScopedJoinHandle<R>>)| match thread {
            Some(thread) => thread.join().expect("a transfer's thread panicked"),
            None => run(item),
        };
        items.iter().zip(threads).map(finish).collect()
    })
}
