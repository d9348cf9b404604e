//! Which engine a new session begins on.
//!
//! Its turns will follow it there, so it is priced by what they would evict: the fuller an engine's
//! cache is of recent blocks, the more. A session that has begun is never moved for memory, since
//! that would cause the very miss that it fears.

use fastrand::Rng;
use foldhash::HashMap;

use super::score::COMPUTE_WEIGHT;
use super::survey::Survey;
use super::{Candidate, Query};
use quillpath_core::task::Task;
use quillpath_core::wire::Slot;
use quillpath_core::{BLOCK_TOKENS, ShortHash, Time};

/// The price of the fullest cache, at most. A larger one would send sessions into long queues.
const MOST_S: f32 = 2.0;
/// Equal engines' latencies differ by up to this. So idle ones draw lots for a new session, and no
/// session leaves its engine for so little.
const NOISE_S: f32 = 0.1;
/// The places in the table of forks. A fork is forgotten once another block takes its place.
const PLACES: u64 = 1 << 14;
/// A session also forks, as when a message is edited. So a prefix is taken for a shared opening only
/// after one more fork for each so many of its tokens, which a mistake would compute again.
const TOKENS_A_FORK: u32 = 8192;
/// A prefix that is so small beside the rest of its prompt binds that to no engine.
const SLIGHT_SHARE: f32 = 1.0 / 16.0;
/// A second copy of an opening is paid for by as many sessions as have come, up to so many.
const MOST_SHARERS: f32 = 16.0;
/// Sessions' growth is taken over about this many of them.
const SESSIONS: f32 = 256.0;
/// Until it has been seen, so many sessions are taken to have grown by so many tokens each.
const PRIOR: (f32, f32) = (32.0, 8192.0);
/// Growth that has not come after about this many seconds is no longer awaited.
const GROWING_S: f32 = 60.0;

/// The block at which prompts have left all that was cached.
struct Fork {
    block: ShortHash,
    /// The next block of the latest of them, and the number that went other ways before it.
    latest: ShortHash,
    others: u32,
}

pub(super) struct Sessions {
    forks: HashMap<u64, Fork>,
    /// Those that began lately, and the tokens that later turns have added meanwhile.
    begun: f32,
    added: f32,
    /// The tokens by which those that this router has begun on each engine have yet to grow.
    awaited: HashMap<Slot, (Time, f32)>,
}

impl Default for Sessions {
    fn default() -> Self {
        let (forks, awaited) = Default::default();
        Self { forks, begun: PRIOR.0, added: PRIOR.0 * PRIOR.1, awaited }
    }
}

/// What a request is to its session.
#[derive(Clone, Copy)]
pub(super) struct Part {
    begins: bool,
    /// The tokens that some engine has, and the rest.
    opening: u32,
    own: f32,
    /// The other ways that prompts have gone on from there.
    others: u32,
}

impl Sessions {
    /// Each turn leaves the cache at a block of its own, and new sessions all leave it where their
    /// opening ends. A request that only repeats a prompt is neither.
    ///
    /// Other tasks than generating have no turns. An editor's infills all fork from its one context.
    pub fn part(&mut self, query: &Query<'_>, survey: &Survey, task: Task) -> Option<Part> {
        let (cached, rest) = query.keys.split_at(survey.peer_to as usize);
        let (opening, next) = ((cached.len() * BLOCK_TOKENS) as u32, rest.first()?.short_hash());
        let own = (query.tokens as u32 - opening) as f32;
        let fork = cached.last().filter(|_| task == Task::Generate);
        let others = fork.map_or(0, |last| self.others(last.short_hash(), next));
        let begins = others > opening / TOKENS_A_FORK || (opening as f32) < SLIGHT_SHARE * own;
        Some(Part { begins, opening, own, others })
    }

    fn others(&mut self, block: ShortHash, next: ShortHash) -> u32 {
        let first = || Fork { block, latest: next, others: 0 };
        let fork = self.forks.entry(block.0 % PLACES).or_insert_with(first);
        if fork.block != block {
            *fork = first();
        }
        fork.others += u32::from(std::mem::replace(&mut fork.latest, next) != next);
        fork.others
    }

    fn growth(&self) -> f32 {
        self.added / self.begun
    }

    fn awaited(&self, now: Time, slot: Slot) -> f32 {
        let (then, tokens) = self.awaited.get(&slot).copied().unwrap_or_default();
        tokens * (-(now - then).as_secs_f32() / GROWING_S).exp()
    }

    pub fn placed(&mut self, now: Time, slot: Slot, part: Part) {
        let change = if part.begins { self.growth() } else { -part.own };
        self.awaited.insert(slot, (now, (self.awaited(now, slot) + change).max(0.0)));
        if part.begins {
            self.begun += 1.0 - self.begun / SESSIONS;
            self.added -= self.added / SESSIONS;
        } else {
            self.added += part.own;
        }
    }

    pub fn reprice(&self, now: Time, part: Part, engines: &mut [Candidate], rng: &mut Rng) {
        if !part.begins {
            let strangers = engines.iter_mut().filter(|it| it.tokens.fast < part.opening);
            return strangers.for_each(|it| it.score += NOISE_S);
        }
        let pace = engines.iter().map(|it| it.priced_pace).fold(0.0, f32::max);
        let stake = part.own + self.growth();
        let stake_s = (COMPUTE_WEIGHT * stake / pace).min(MOST_S);
        let fill = |it: &Candidate| it.fill_with(self.awaited(now, it.slot));
        // Among nearly empty engines, a few tokens more or less then decide nothing.
        let least_after = engines.iter().map(|it| it.fill_with(stake)).fold(f32::MAX, f32::min);
        let most = engines.iter().map(fill).fold(least_after.max(f32::MIN_POSITIVE), f32::max);
        for it in engines {
            let lot = if it.is_idle { rng.f32() * NOISE_S.min(stake_s / 2.0) } else { 0.0 };
            it.score += stake_s * fill(it) / most - lot;
        }
    }

    /// Gives the tokens of the opening that later sessions would pay for, if an engine computed it.
    /// They gain from that only as far as it is emptier than every holder.
    pub fn sharing(&self, part: Part, engines: &[Candidate]) -> impl Fn(&Candidate) -> f32 + use<> {
        let holders = engines.iter().filter(|it| it.tokens.fast >= part.opening);
        let sharers =
            (part.others as f32 / holders.clone().count().max(1) as f32).min(MOST_SHARERS);
        let stakes = if part.begins { sharers * (part.own + self.growth()) } else { 0.0 };
        let least = holders.map(|it| it.fill_with(0.0)).reduce(f32::min).unwrap_or(0.0);
        move |it| {
            let emptier = (1.0 - it.fill_with(0.0) / least).max(0.0);
            let lacking = part.opening.saturating_sub(it.tokens.fast + it.tokens.store);
            (stakes * emptier * emptier).min(lacking as f32)
        }
    }
}
