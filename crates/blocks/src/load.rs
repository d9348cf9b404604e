//! Loading a prompt's blocks. Each piece goes to the engine once it is verified, so the engine's
//! copies overlap the reads, and the same slots can serve a prompt of any length.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::chain::Chain;

use super::plugin::Plugin;
use super::staging::Slot;
use super::transfer::{Holder, halfway_to};
use super::{LOOKUP_TIME, Mover, Permit, hybrid};

/// A holder gets the time that computing its blocks would take, but at least this.
const LEAST_TIME: Duration = Duration::from_millis(500);
/// The longest between two offers. It leaves time to compute the blocks after all, and is below the
/// plug-in's own patience.
const MOST_SILENCE: Duration = Duration::from_secs(6);
/// Large pieces keep the links busy, and small ones at the end leave little to copy afterwards.
const PIECE_BYTES: [usize; 2] = [32 << 20, 256 << 20];

pub struct Load {
    pub mover: Arc<Mover>,
    pub plugin: Arc<Plugin>,
    pub permit: Arc<Permit>,
    pub request: String,
    /// The time that computing one block takes.
    pub block_time: Duration,
    /// For each block that has been loaded, by its place, whether a peer gave it.
    pub from_peer: Arc<Mutex<Vec<bool>>>,
}

struct Running<'a> {
    load: &'a Load,
    offer_by: Instant,
}

impl Load {
    /// Offers as many leading blocks of `wanted` as arrive and pass their check in time. The engine
    /// can already begin at block `hit`.
    pub fn run(&self, chain: &Chain, hit: usize, wanted: Range<usize>) {
        let Self { mover, plugin, request, .. } = self;
        let mut running = Running { load: self, offer_by: Instant::now() + MOST_SILENCE };
        let first = wanted.start;
        mover.loads.fetch_add(1, Relaxed);
        running.fetch(chain, hit, wanted);
        mover.loads.fetch_sub(1, Relaxed);
        plugin.end_load(request.clone(), first);
    }
}

impl Running<'_> {
    fn fetch(&mut self, chain: &Chain, hit: usize, Range { mut start, end }: Range<usize>) {
        let Load { mover, plugin, permit, .. } = self.load;
        let reaches = &plugin.hello.reaches;
        let former = plugin.former_layout.map(|layout| Chain { layout, ..chain.clone() });
        let chains = || [chain].into_iter().chain(&former);
        if let Some(peer) = permit.plan.peer.as_ref().filter(|_| reaches.is_empty())
            && mover.peers_record.admits(Instant::now())
        {
            let mut reads = chains().map(|it| self.read(Holder::Peer(peer), (it, 0), start..end));
            start += reads.find(|&blocks| blocks > 0).unwrap_or(0);
            if start == end {
                return;
            }
        }
        if mover.stores_record.is_losing(Instant::now()) {
            return;
        }
        let credited = permit.plan.store_to as usize * BLOCK_TOKENS / chain.layout.block_tokens();
        let lookup_time = LOOKUP_TIME.max(mover.patience);
        let soon = || halfway_to(self.offer_by).min(Instant::now() + lookup_time);
        let found = chains().filter_map(|chain| {
            let stored = end.min(start + mover.transfer.held(chain, start, credited, soon()));
            let sides = hybrid::sides(chain, reaches);
            let end = hybrid::last_end(&mover.transfer, &sides, hit + 1..stored + 1, soon())?;
            Some((end, chain, sides))
        });
        let longest = found.min_by_key(|it| Reverse(it.0));
        let Some((end, chain, sides)) =
            longest.filter(|_| mover.stores_record.admits(Instant::now()))
        else {
            return;
        };
        let is_read = |side: &hybrid::Side| {
            let pages = side.before(end);
            self.read(Holder::Stores, (&side.chain, side.group), pages.clone()) == pages.len()
        };
        if sides.iter().all(is_read) {
            self.read(Holder::Stores, (chain, 0), start..end.max(start));
        }
    }

    /// Returns how many leading blocks of `wanted` were verified.
    fn read(
        &mut self,
        holder: Holder,
        (chain, group): (&Chain, usize),
        wanted: Range<usize>,
    ) -> usize {
        let Load { mover, plugin, block_time, .. } = self.load;
        let is_peer = matches!(holder, Holder::Peer(_));
        let time_for = |blocks: usize| mover.patience.max(*block_time * blocks as u32);
        let (began, mut at, mut asked_to, mut sharers) =
            (Instant::now(), wanted.start, wanted.start, 1);
        while at == asked_to && at < wanted.end {
            let most = self.piece(is_peer, wanted.end - at);
            // Loads that share the links would have shared the engine too.
            sharers = mover.loads.load(Relaxed).max(sharers);
            let computing = time_for(sharers * (at + most - wanted.start));
            let limit = (began + computing.max(LEAST_TIME)).min(self.offer_by);
            // A peer that gives nothing must leave time for the store.
            let deadline = if is_peer && at == wanted.start { halfway_to(limit) } else { limit };
            let mut slots = plugin.staging.take_for_load(most, halfway_to(deadline));
            asked_to += slots.len().max(1);
            let mut into: Vec<_> = slots.iter_mut().map(Slot::bytes_mut).collect();
            let verified = mover.transfer.read(holder, chain, at, &mut into, deadline);
            mover.metrics.damaged.inc_by(verified.met_damage().into());
            slots.truncate(verified.blocks());
            self.deliver(is_peer, (group, at), slots);
            at += verified.blocks();
        }
        if let (blocks @ 1.., 0) = (at - wanted.start, group) {
            let (reading, copying) = (began.elapsed(), plugin.time_to_copy(blocks));
            let computing = time_for(sharers * blocks);
            tracing::debug!(blocks, is_peer, ?reading, ?copying, ?computing, "read blocks");
            let record = if is_peer { &mover.peers_record } else { &mover.stores_record };
            record.note(Instant::now(), reading.max(copying), computing);
        }
        at - wanted.start
    }

    /// How many of the blocks that are `left` to read at once.
    fn piece(&self, is_peer: bool, left: usize) -> usize {
        let Plugin { hello, staging, .. } = &*self.load.plugin;
        let [least, most] = PIECE_BYTES.map(|bytes| bytes.div_ceil(hello.block_bytes));
        // Each piece from a peer waits for its engine's step.
        let blocks = if is_peer { most } else { (left / 4).clamp(least, most) };
        blocks.min(staging.slots.div_ceil(3)).min(left)
    }

    fn deliver(&mut self, is_peer: bool, (group, first): (usize, usize), slots: Vec<Slot>) {
        let Load { plugin, request, from_peer, .. } = self.load;
        from_peer.lock()[first..][..slots.len()].fill(is_peer);
        if !slots.is_empty() {
            plugin.offer(request.clone(), (group, first), slots);
            self.offer_by = Instant::now() + MOST_SILENCE;
        }
    }
}
