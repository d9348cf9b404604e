//! Finding the stores that hold a chain's blocks.

use std::ops::Range;
use std::time::{Duration, Instant};

use quillpath_core::chain::Chain;
use quillpath_core::placement::Placement;
use quillpath_core::wire::{ChunkName, ChunkOffer, ChunkRead, Label, Member, ToBulk};

use super::{Transfer, in_parallel};

/// The stores that are asked at once for chunks that are not at home.
const SEARCH_WIDTH: usize = 32;
/// For this long, readers ask a store that was silent only for what no other has. By then, routers
/// no longer list one that has died.
const DOUBT: Duration = Duration::from_secs(5);
/// The others get this long to show their copies, even if a silent home has used up the time.
const LAST_CHANCE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// It counts as a hit or a miss.
    Look,
    Read,
    Write,
}

/// The wanted blocks of one chunk.
pub(super) struct Located {
    pub wanted: Range<usize>,
    pub store: Member,
    /// The store holds the chunk's blocks up to here. `None` if it did not answer.
    pub held_to: Option<usize>,
}

impl Located {
    pub fn held(&self) -> Range<usize> {
        let Range { start, end } = self.wanted;
        start..self.held_to.unwrap_or(start).clamp(start, end)
    }

    fn is_whole(&self) -> bool {
        self.held() == self.wanted
    }
}

/// The chunks that hold consecutive blocks from the first wanted on.
pub(super) fn leading(chunks: &[Located]) -> &[Located] {
    &chunks[..chunks.iter().position(|it| !it.is_whole()).map_or(chunks.len(), |at| at + 1)]
}

impl Transfer {
    /// Asks each chunk's home. Blocks before `credited` that it lacks are sought on the other
    /// stores, where they lie if the list of stores has lately changed or the home has just left.
    /// The stores that are `lost` are not asked.
    pub(super) fn locate(
        &self,
        chain: &Chain,
        (blocks, credited): (Range<usize>, usize),
        (purpose, lost): (Purpose, &[Member]),
        deadline: Instant,
    ) -> Vec<Located> {
        let listed = self.stores.borrow().iter().filter(|it| !lost.contains(it)).cloned().collect();
        let placement = Placement::new(listed);
        let doubted = if blocks.start < credited { self.doubted(&placement) } else { Vec::new() };
        let placement = placement.without(&doubted);
        let homes = placement.group(chain.chunks(blocks), |chunk| chain.home(chunk.start));
        let ask =
            |(store, chunks): (Member, Vec<_>)| self.ask(&store, chain, &chunks, purpose, deadline);
        let mut found: Vec<Located> = in_parallel(homes, ask).into_iter().flatten().collect();
        found.sort_unstable_by_key(|it| it.wanted.start);
        let silent = found.iter().filter(|it| it.held_to.is_none()).map(|it| it.store.clone());
        let silent: Vec<_> = silent.collect();
        let is_sought = |it: &Located| {
            it.held().end < it.wanted.end.min(credited)
                || it.held_to.is_none() && credited > 0 && it.wanted.start <= credited
        };
        let deadline =
            if silent.is_empty() { deadline } else { deadline.max(Instant::now() + LAST_CHANCE) };
        for stores in placement.stores().chunks(SEARCH_WIDTH).chain(doubted.chunks(SEARCH_WIDTH)) {
            let sought: Vec<_> = found.iter().filter(|it| is_sought(it)).collect();
            let ask = |store: &Member| {
                let strays = sought.iter().filter(|it| it.store != *store);
                let strays: Vec<_> = strays.map(|it| it.wanted.clone()).collect();
                self.ask(store, chain, &strays, Purpose::Read, deadline)
            };
            let stores = stores.iter().filter(|it| !sought.is_empty() && !silent.contains(it));
            for other in in_parallel(stores, ask).into_iter().flatten() {
                let at = found.partition_point(|it| it.wanted.start < other.wanted.start);
                if other.held_to > found[at].held_to {
                    found[at] = other;
                }
            }
        }
        found
    }

    /// The stores that were lately silent, unless all were.
    fn doubted(&self, placement: &Placement) -> Vec<Member> {
        let (silent, stores) = (self.silent.lock(), placement.stores());
        let is_doubted = |it: &&Member| silent.get(*it).is_some_and(|at| at.elapsed() < DOUBT);
        let doubted: Vec<_> = stores.iter().filter(is_doubted).cloned().collect();
        if doubted.len() < stores.len() { doubted } else { Vec::new() }
    }

    fn ask(
        &self,
        store: &Member,
        chain: &Chain,
        chunks: &[Range<usize>],
        purpose: Purpose,
        deadline: Instant,
    ) -> Vec<Located> {
        if chunks.is_empty() {
            return Vec::new();
        }
        let request = self.question(chain, chunks, purpose);
        let counts =
            self.links.with_lively_link(&store.address, (deadline, self.silence), |link| {
                link.send(&request)?;
                link.receive::<Vec<u8>>()
            });
        let mut silent = self.silent.lock();
        silent.retain(|other, at| other != store && at.elapsed() < DOUBT);
        silent.extend(counts.is_err().then(|| (store.clone(), Instant::now())));
        drop(silent);
        let counts = counts.unwrap_or_default();
        let located = |(at, wanted): (usize, &Range<usize>)| Located {
            wanted: wanted.clone(),
            store: store.clone(),
            held_to: counts.get(at).map(|&keys| held_to(chain, wanted, keys)),
        };
        chunks.iter().enumerate().map(located).collect()
    }

    fn question(&self, chain: &Chain, chunks: &[Range<usize>], why: Purpose) -> ToBulk {
        let name = |it: &Range<usize>| ChunkName::Keys(chain.names(it.end - 1, self.sealer.id));
        let offer = |label| {
            ToBulk::Offer(chunks.iter().map(|it| ChunkOffer::new(name(it), label)).collect())
        };
        let read = |it: &Range<usize>| {
            let skip =
                (it.start - chain.layout.chunk_start(it.start)) * chain.layout.keys_per_block();
            ChunkRead { chunk: 0, name: name(it), skip: skip as u8 }
        };
        match why {
            Purpose::Look => ToBulk::Look(chunks.iter().map(read).collect()),
            Purpose::Read => offer(Label { reused: true, ..chain.label }),
            Purpose::Write => offer(chain.label),
        }
    }
}

/// The block at which a store's count of a chunk's `keys` ends.
fn held_to(chain: &Chain, chunk: &Range<usize>, keys: u8) -> usize {
    chain.layout.chunk_start(chunk.start) + usize::from(keys) / chain.layout.keys_per_block()
}
