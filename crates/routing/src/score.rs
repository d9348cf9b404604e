//! What a request would cost on one worker, in seconds.
//!
//! The score is the request's own predicted time to its first token, plus the time that it takes
//! from others. The effect is that short jobs leave a worker while it computes a long one, and gather
//! on the rest. Long jobs then run at nearly full pace, and no worker idles while one waits.

use crate::admission::Network;
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::scheduler::{Demand, Estimate};
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Bridged, CacheUse, Load, Shortage, TokenSources};

/// Short jobs answer for no more than this much of the long work that they hold up. Without the
/// cap, a fleet full of long work would drive them all onto too few workers.
const MOST_HELD_UP_S: f32 = 0.5;
/// The price of a worker whose memory or seats are all taken. It grows with the square of their
/// use, so a prefix is copied to an empty worker long before its holder is full.
const FULL_S: f32 = 2.0;
/// A second of computing costs so many of waiting. Only engines differ in what they would compute:
/// a session that leaves one without its blocks is computed again, which holds up the next engine's
/// sessions until they leave too.
pub(super) const COMPUTE_WEIGHT: f32 = 3.0;
/// A job that has to copy pays for the copy and for the queue that it joins so many times. The link's
/// other users lose that time too, and sessions that moved for small gains would keep moving.
pub(super) const MOVING: f32 = 2.4;
/// What a job is credited for joining a queued one that begins with the same new block, as its
/// session's last turn does. Elsewhere it would compute that turn again, just when compute is short.
pub(super) const JOINING_S: f32 = 3.0;
/// What a stream is credited on one of the router's own workers. It pays for one copy of 37,000
/// tokens, since most conversations begin with a prefix that another router has placed.
pub(super) const OWN_WORKER_S: f32 = 0.6;
/// A prompt with no more than this to compute runs beside a long one for only a few of an engine's steps.
const SLIGHT_TOKENS: u32 = 8192;
/// An agent's answer has about so many tokens. Clients' own limits are far higher, and say nothing.
const USUAL_ANSWER_TOKENS: f32 = 500.0;
/// By chance, equal engines' measured rates differ by the first factor, and now and then by the
/// second. A request may lose so many seconds to find that out.
const ALIKE: [f32; 2] = [2.0, 4.0];
const TRYING_S: f32 = 1.0;

/// The price of a copy between engines, beyond its time. It holds up the lender's batch, and idle
/// engines' latencies differ by less than the fixed part, so chance moves nothing. It also evicts as
/// many tokens of other sessions, which have to be read back.
fn engine_copy_s(tokens: u32) -> f32 {
    if tokens == 0 { 0.0 } else { 0.15 + tokens as f32 / 75_000.0 }
}

/// The price of a worker that is busy with reading. One request never gains enough to pay for the
/// copy of a long prompt, so this outgrows that price, with the network's part in it, while the
/// holder still has CPU to spare.
pub(super) fn reading_s(load: &Load, tokens: usize, network: &Network) -> f32 {
    load.reading
        * (2.0 * MOVING * tokens as f32 / load.paces.peer.max(1.0)
            + network.copy_penalty_s(tokens as u32))
}

/// The time that a usual answer would lose on a worker that is behind its pace. Only what it loses
/// beyond twice the fleet's `usual` slip counts, or chance would move sessions between busy machines.
pub(super) fn decoding_s(load: &Load, usual: f32) -> f32 {
    let Shortage { token_s, slip, .. } = load.shortage.unwrap_or(Shortage::NONE);
    // A session that stays loses that at every turn, so it counts as dearly as the copy that ends it.
    MOVING * USUAL_ANSWER_TOKENS * token_s * (slip - 2.0 * usual - Shortage::SLIGHT).max(0.0)
}

/// What a copy costs beyond its pace in a fleet whose busy workers lose this part of theirs, at both
/// ends. An idle worker cannot tell that it is short of CPU too, and so would draw sessions away.
/// Their copies would take more CPU, until nearly every turn moved.
pub(super) fn starved_copy_s(candidate: &Candidate, loss: f32) -> f32 {
    MOVING * candidate.estimate.copy.seconds * ((1.0 - loss.min(0.99)).powi(-2) - 1.0)
}

/// Keeps errors of measurement from choosing between equal engines. One that seemed slower would
/// get no work, and so would never be measured again. A cache of untold size is likewise taken to
/// be like the smallest of the others.
pub(super) fn level_engines(candidates: &mut [Candidate]) {
    let told = candidates.iter().filter_map(|it| it.cache.filter(|it| !it.is_untold));
    if let Some(limit) = told.map(|it| it.limit).min() {
        let caches = candidates.iter_mut().filter_map(|it| it.cache.as_mut());
        caches.filter(|it| it.is_untold).for_each(|it| it.limit = limit);
    }
    let sound = candidates.iter().filter(|it| !it.is_suspect);
    let fastest = sound.map(|it| it.priced_pace).fold(0.0, f32::max);
    let may_be_equal = |it: &Candidate| {
        let (ratio, seconds) =
            (fastest / it.priced_pace, it.tokens.computed as f32 / it.priced_pace);
        let is_cheap_to_try = it.is_idle && seconds - seconds / ratio <= TRYING_S;
        (1.0..=ALIKE[usize::from(is_cheap_to_try)]).contains(&ratio)
    };
    for it in candidates.iter_mut().filter(|it| may_be_equal(it)) {
        let price = |pace| COMPUTE_WEIGHT * it.tokens.computed as f32 / pace;
        it.score += price(fastest) - price(it.priced_pace);
        it.priced_pace = fastest;
    }
}

/// One worker that a request could go to.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub slot: Slot,
    /// The blocks that it holds now.
    pub held: u32,
    /// Where it would get the prompt. `fast` includes blocks that it is already getting.
    pub tokens: TokenSources,
    pub estimate: Estimate,
    /// The tokens a second that it computes, and those at which that is priced.
    pub pace: f32,
    pub priced_pace: f32,
    /// It has lately failed this request or others, and is used only if no other worker has room.
    pub is_suspect: bool,
    /// It is an engine that has no request.
    pub is_idle: bool,
    /// It has room even if none of the blocks that it holds is pinned yet.
    pub can_pin_all: bool,
    /// Its memory is being kept for an older request.
    pub is_claimed: bool,
    /// An engine's, with the blocks that it is about to compute.
    pub cache: Option<CacheUse>,
    /// Lowest wins.
    pub score: f32,
}

impl Candidate {
    pub fn new(slot: Slot, held: u32, demand: &Demand, load: &Load, is_suspect: bool) -> Self {
        let estimate = load.estimate(demand);
        let Estimate { copy, compute, link, lane, .. } = estimate;
        // Making way for a long job pays only where a session can take its blocks along.
        let (making_way, weight) =
            if load.offer.is_none() { (1.0, 1.0) } else { (0.0, COMPUTE_WEIGHT) };
        // A job that is far shorter than those that it passes is not worth moving for them.
        let is_slight = load.offer.is_some() && demand.tokens.computed <= SLIGHT_TOKENS;
        let overtaken = if is_slight { 0.0 } else { lane.overtaken.min(8.0 * compute.seconds) };
        let mut computing = lane.wait + weight * compute.seconds + overtaken;
        if !compute.is_long {
            // One short job delays others little, but the rest of its session follows it here. So
            // it answers for the delay that this worker's short jobs cause together.
            let [short, long] = lane.rivals;
            computing += short * if copy.seconds > 0.0 { MOVING } else { 1.0 + making_way / 2.0 };
            computing += making_way * 1.75 * load.compute.short_share * long.min(MOST_HELD_UP_S);
        }
        // A full engine has seats in reserve, so a quiet tenant need not leave it.
        let is_spared = load.offer.is_some() && !demand.standing.keeps_seats();
        let seats = if is_spared { 0.0 } else { load.seats.share() };
        let score = estimate.latency
            + estimate.seat_wait
            + computing * load.paces.compute / load.priced_pace()
            + link.wait
            + MOVING * copy.seconds
            + if load.offer.is_some() { engine_copy_s(demand.tokens.peer) } else { 0.0 }
            + load.crowding
            + FULL_S * load.memory.share().max(seats).min(1.0).powi(2);
        let (tokens, pace) = (demand.tokens, load.paces.compute);
        let cache = load.engine.map(|Bridged { cache, .. }| {
            let coming = (load.compute.seconds() * pace) as u64 / BLOCK_TOKENS as u64;
            CacheUse { recent: cache.recent.saturating_add(coming), ..cache }
        });
        Self {
            slot,
            held,
            tokens,
            estimate,
            pace,
            priced_pace: load.priced_pace(),
            is_suspect,
            is_idle: load.offer.is_some() && load.crowding == 0.0 && load.queue.used == 0,
            can_pin_all: load.has_memory(demand, u64::from(tokens.fast) / BLOCK_TOKENS as u64),
            is_claimed: false,
            cache,
            score,
        }
    }

    /// The share of an engine's cache that would be in use with so many more tokens.
    pub(super) fn fill_with(&self, tokens: f32) -> f32 {
        let blocks = tokens / BLOCK_TOKENS as f32;
        self.cache.map_or(0.0, |it| (it.recent as f32 + blocks) / it.limit.max(1) as f32)
    }

    pub fn order(&self, other: &Self) -> std::cmp::Ordering {
        self.is_suspect.cmp(&other.is_suspect).then(self.score.total_cmp(&other.score))
    }
}
