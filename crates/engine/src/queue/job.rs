//! One request in the queue.

use std::time::Duration;

use super::whole::Whole;
use quillpath_core::scheduler::{Answers, Priority};
use quillpath_core::wire::Terms;
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, ShortHash, TenantTag, Time};

pub const CHUNK_TOKENS: u32 = (CHUNK_BLOCKS * BLOCK_TOKENS) as u32;
/// A turn is overdue once it has taken twice its predicted time and this much more.
pub const OVERDUE: Duration = Duration::from_millis(300);

/// What the queue needs to know of a request.
pub struct Entry {
    pub tenant: TenantTag,
    /// A hash of its adapter's name.
    pub adapter: Option<u64>,
    pub prompt_tokens: u32,
    /// The tokens that are expected to be in the engine's cache.
    pub cached: u32,
    /// The most tokens that any engine holds, or has computed before.
    pub cached_anywhere: u32,
    /// Those beyond `cached` are in no engine's own memory.
    pub is_evicted: bool,
    /// The short hash of the last block of each whole chunk.
    pub chunk_hashes: Vec<ShortHash>,
    pub body_bytes: usize,
    pub terms: Terms,
    /// Until its router's deadline, when it came.
    pub time_left: Duration,
    /// Its engine is a prefiller or a decoder.
    pub has_role: bool,
}

impl Entry {
    /// The same request, if another engine computes all of its prompt but the last token.
    pub fn prefilled(self) -> Self {
        let cached = self.prompt_tokens.saturating_sub(1);
        Self { cached, cached_anywhere: 0, chunk_hashes: Vec::new(), ..self }
    }

    /// The tokens that the engine holds, given that it has the first `known`.
    pub(super) fn held_from(&self, known: u32, holds: impl Fn(ShortHash) -> bool) -> u32 {
        let ahead = self.chunk_hashes.iter().skip((known / CHUNK_TOKENS) as usize);
        let more = ahead.take_while(|&&chunk_hash| holds(chunk_hash)).count() as u32;
        known.max((known / CHUNK_TOKENS + more) * CHUNK_TOKENS)
    }

    /// The hashes of the chunks that are not yet cached.
    pub(super) fn ahead(&self) -> &[ShortHash] {
        self.chunk_hashes.get((self.cached / CHUNK_TOKENS) as usize..).unwrap_or_default()
    }
}

/// A request that waits for its first token.
pub struct QueuedJob {
    pub entry: Entry,
    pub arrived: Time,
    /// The tokens that it had to compute when it came, and the seconds predicted for them.
    pub size: (u32, f32),
    /// Those seconds at the last rate that was not in doubt.
    pub sure_seconds: f32,
    /// The time in which the engine was computing its prompt, for it or for another job.
    pub own: Duration,
    /// The part of that for which the engine has shown blocks.
    pub proven: Duration,
    /// The part of `own` in which the bridge itself could not run. Its engine may not have either.
    pub starved: Duration,
    /// It takes no turn until this is known.
    pub form: Option<Form>,
    pub had_slice: bool,
    /// The request itself is still in the bridge, even if it has its turn.
    pub is_withheld: bool,
    /// The seats that it takes: one for each of its answers.
    pub seats: u32,
    /// The size of the blocks that the engine publishes, if `entry.cached` rests on its events.
    pub block_tokens: Option<u32>,
    /// The tokens before this position are expected from the shared tier.
    pub fetch_to: u32,
    pub turn: Option<Running>,
    pub whole: Option<Whole>,
}

#[derive(Clone, Copy)]
pub struct Form {
    /// Its tokens are at hand, and are the engine's.
    pub is_sliceable: bool,
    /// Otherwise its first token cannot be seen, and it is [whole work](super::whole).
    pub is_streamed: bool,
}

/// A turn that is in the engine.
#[derive(Clone, Copy)]
pub struct Running {
    pub sent: Time,
    pub due: Time,
    pub to: u32,
    /// How far the engine's cache has been seen to reach into it.
    pub reached: u32,
    /// When it was first seen to advance, and to where.
    pub first_seen: Option<(Time, u32)>,
    /// When it will end at the pace that it has kept since.
    pub ends: Time,
    /// The tokens to compute.
    pub tokens: u32,
    /// Those of all the turns that had ended when it was sent.
    pub ended_before: u64,
    /// Of the turns then in the engine, the tokens that were thought to be computed already.
    pub done_before: u32,
    pub is_long: bool,
    /// The bridge still has it, and may be checking its engine.
    pub is_unsent: bool,
    /// The long turns that were in the engine when it was sent. Two may leave it no share of a step.
    pub longs: usize,
    /// It may be reading from a shared tier, which takes time that is not computing.
    pub may_read: bool,
    /// Nothing but computing has held it up, so its time shows the engine's speed.
    pub is_timed: bool,
    /// It waits while the engine runs nothing or lets others pass, as for its grammar or its
    /// pictures, and so is in nobody's way.
    pub is_aside: bool,
    /// The engine's events or counts show that it is being computed.
    pub runs: bool,
    /// They had at the reading before, too. One alone may have counted a trial instead.
    pub ran: bool,
    /// They have shown that, and so long after it was sent that they cannot be from before.
    pub is_under_way: bool,
    /// The engine has counted more requests as waiting than were sent after it.
    pub has_waited: bool,
    /// How much it should add to the longest of the engine's steps.
    pub step: Duration,
}

impl Running {
    pub fn is_overdue(&self, now: Time) -> bool {
        now - self.sent > 2 * (self.due - self.sent) + OVERDUE
    }
}

impl QueuedJob {
    /// The position from which the engine has to compute.
    pub fn start(&self) -> u32 {
        self.entry.cached.max(self.fetch_to)
    }

    /// The tokens that are expected from the shared tier.
    pub fn to_read(&self) -> u32 {
        self.fetch_to.saturating_sub(self.entry.cached)
    }

    /// A batch job takes no reserved seat, however brief its tenant's answers are. A stream that has
    /// been moved takes any.
    pub fn answers(&self) -> Answers {
        let standing = self.entry.terms.standing;
        if standing.priority == Priority::Accepted {
            Answers::Brief
        } else if standing.keeps_seats() {
            Answers::Lasting
        } else {
            standing.answers.min(Answers::Unknown)
        }
    }

    /// The lowest gets the next seat.
    pub fn claim(&self) -> (Priority, Answers) {
        (self.entry.terms.standing.priority, self.entry.terms.standing.answers)
    }

    pub fn remaining(&self) -> u32 {
        self.entry.prompt_tokens.saturating_sub(self.start())
    }

    /// Whether the request itself has been sent, and not just a slice of its prompt.
    pub fn is_in_engine(&self) -> bool {
        self.turn.is_some_and(|turn| turn.to == self.entry.prompt_tokens)
    }

    /// The turn, if it is one whose end will not be seen.
    pub fn unseen_turn(&self) -> Option<Running> {
        self.turn.filter(|_| self.whole.is_some())
    }
}

/// A request whose first token has come, or whole work whose turn is over.
pub struct Answer {
    pub began: Time,
    /// When a stream last had a token.
    pub heard: Time,
    /// As in [`QueuedJob`], until it began.
    pub own: Duration,
    pub tokens: u32,
    pub seats: u32,
    pub timing: Option<Timing>,
    pub whole: Option<Whole>,
}

/// A turn that can be learnt from once the engine says how much of it hit.
#[derive(Clone, Copy)]
pub struct Timing {
    pub sent: Time,
    /// `None` if its end was not seen.
    pub ended: Option<Time>,
    /// The tokens of other turns that ended meanwhile.
    pub others: u32,
    pub to: u32,
    pub cached: u32,
    pub cached_anywhere: u32,
    pub is_evicted: bool,
    pub adapter: Option<u64>,
}
