//! One request's messages between a router and a worker.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frame::MAX_FRAME_BYTES;
use super::{EarlierTries, KvTicket, Leg, Load, Member, packed};
use crate::model::OutputToken;
use crate::scheduler::{Claim, Standing};
use crate::{BLOCK_TOKENS, Namespace, ShortHash, Span};

/// Names one attempt at a request, among those of one router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

/// Orders requests by arrival, roughly. A job waits for blocks only from jobs of lower rank, so
/// waits form no cycle, however wrong the routers' clocks are.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Rank(pub u64);

/// From a router to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Starts a job on a stand-in worker.
    Run(Box<Job>),
    /// Starts a job on a bridge.
    Relay(Box<Relay>),
    /// Answers [`Update::NeedTokens`] with the whole prompt, or with its end.
    Tokens(#[serde(with = "packed::tokens")] Vec<u32>),
    /// Answers [`Update::NeedPlan`].
    Plan(Plan),
    Cancel,
    /// Belongs to no job, whatever its id. It lapses unless it is repeated.
    Claim(Claim),
    /// Answers [`Update::NeedTicket`], with none if it has grown stale. A bridge that does not have
    /// the job frees the ticket's blocks.
    Ticket(Option<Box<KvTicket>>),
}

impl Order {
    /// About how many bytes it takes on a link, of those that a client decides.
    pub fn weight(&self) -> usize {
        match self {
            Self::Run(job) => size_of_val(&job.prompt.tokens[..]),
            Self::Relay(relay) => relay.whole_weight(),
            Self::Tokens(tokens) => size_of_val(&tokens[..]),
            Self::Plan(_) | Self::Cancel | Self::Claim(_) | Self::Ticket(_) => 0,
        }
    }
}

/// The most that a prompt and its body may [weigh](Order::weight), beside their names and headers.
pub const MAX_ORDER_WEIGHT: usize = MAX_FRAME_BYTES - (1 << 20);
/// No heavier order or update is given to a link, which would close if no frame could hold it.
pub const MAX_SENT_WEIGHT: usize = MAX_FRAME_BYTES - (512 << 10);

/// From a worker to a router.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Update {
    /// The job would wait longer than its terms allow. It is over.
    Refused(Box<Load>),
    /// The job needs a part of the prompt that the router left out.
    NeedTokens,
    /// The same, but it has the blocks before this position.
    NeedTokensFrom(u32),
    /// The job has much to compute after its first `held` blocks. Has anyone else begun on it?
    NeedPlan {
        held: u32,
    },
    /// The job is alive. Sent at least every [`PROGRESS_INTERVAL`] while nothing else is.
    ///
    /// It carries the time so far that does not count as waiting: that in which blocks that the
    /// job needs were really computed, or in which an engine that shows life was answering it. A
    /// small prompt's first token is due regardless, so until then it carries zero.
    ///
    /// A bridge sends one above zero as soon as it gives an unstreamed request to its engine.
    Progress(Duration),
    /// The worker is short of CPU, and expects the job to lose this much more time if it stays.
    Lagging(Duration),
    /// The job waits for so much work of more urgent classes, which came after it.
    Overtaken(Duration),
    /// The answer's first tokens. The job is over once all that were asked for are sent.
    Began {
        sources: TokenSources,
        tokens: Vec<OutputToken>,
        /// The time to decode each token. Whatever they take beyond that is a wait.
        token_time: Duration,
        /// As in [`Update::Progress`].
        own: Duration,
    },
    Tokens(Vec<OutputToken>),
    /// An engine's response begins. Sent only once its first token, or its error, has arrived.
    RelayHead {
        status: u16,
        content_type: String,
        sources: TokenSources,
    },
    RelayBody(Bytes),
    /// The engine's own counts, just before the end of its response, and earlier if they are wanted.
    RelayUsage(EngineUsage),
    /// The last bytes of an engine's response. They come with the news that it is complete, or a
    /// broken link could put an error after `[DONE]`.
    RelayEnd(Bytes),
    /// The engine answered with an error that is not the client's. The job is over.
    EngineError(EngineResponse),
    /// The engine turned the job down or aborted it, perhaps only for now. It is over.
    Declined(EngineResponse),
    /// The job's engine has taken no step for longer than expected. It may yet go on.
    /// A job that came when the step had begun cannot be the cause.
    Stalled {
        may_be_cause: bool,
    },
    /// The worker cannot finish the job, or its engine failed with it. It is over.
    Failed,
    /// Answers every [`Order::Cancel`], with the prompt tokens that were computed for the job if its
    /// answer had not begun.
    Cancelled {
        computed: u32,
    },
    /// The prompt tokens that have been computed for the job so far, which count even if its worker
    /// dies. Each replaces the last. It is for the router's accounts, and no input to the request.
    Computed(u32),
    /// The bridge does not have a job that its router wants to [resume](super::FromRouter::Resume).
    Lost,
    /// Whole events, as in [`Update::RelayBody`], of a stream that another engine could finish. The
    /// router cuts the stream's [trail](Relay::trail) to `kept` bytes, and adds these.
    RelayTraced {
        events: Bytes,
        kept: u32,
        trail: Bytes,
    },
    /// The job's bridge is draining, so its stream should move. It goes on meanwhile.
    Leaving,
    /// The job got its last block from a peer or a store so long ago. It comes just before the answer
    /// begins, and is only for the request's trace.
    Fetched(Duration),
    /// A decoder may now be asked. The job goes on for as long as that may need this engine, and
    /// then ends with an empty [`Update::RelayEnd`].
    Prefilled(Box<KvTicket>),
    /// The request cannot be split, so one engine must do all of it. The job is over.
    Unsplit,
    /// The job is about to go to its engine.
    NeedTicket,
}

impl Update {
    /// The same, with no number so large that a sum of them could overflow. Only a faulty worker's
    /// are changed.
    pub fn bounded(mut self) -> Self {
        const LONGEST: Duration = Duration::from_secs(30 * 24 * 3600);
        let shorten = |time: &mut Duration| *time = LONGEST.min(*time);
        match &mut self {
            Self::Progress(time)
            | Self::Lagging(time)
            | Self::Overtaken(time)
            | Self::Fetched(time) => shorten(time),
            Self::Began { token_time, own, .. } => [token_time, own].into_iter().for_each(shorten),
            Self::Prefilled(ticket) => shorten(&mut ticket.life),
            _ => {}
        }
        if let Self::Began { sources, .. } | Self::RelayHead { sources, .. } = &mut self {
            let TokenSources { fast, peer, store, computed } = sources;
            [fast, peer, store, computed].into_iter().for_each(|it| *it = (*it).min(u32::MAX / 4));
        }
        self
    }

    /// Whether both ends count it, so that it arrives once and in order even if a bridge's link
    /// breaks. The others are repeated, or no longer matter. A router cannot count what it does not
    /// know, so a new one that is numbered needs a [`Feature`](super::Feature).
    pub fn is_numbered(&self) -> bool {
        use Update::{Computed, NeedTokens, RelayBody, RelayHead, RelayUsage};
        matches!(self, NeedTokens | Computed(_) | RelayHead { .. } | RelayBody(_) | RelayUsage(_))
            || matches!(self, Self::RelayTraced { .. } | Self::Prefilled(_) | Self::NeedTicket)
            || self.is_last()
    }

    /// Whether it ends a bridge's job.
    pub fn is_last(&self) -> bool {
        use Update::{Declined, EngineError, Failed, Refused, RelayEnd, Unsplit};
        matches!(self, Refused(_) | RelayEnd(_) | EngineError(_) | Declined(_) | Failed | Unsplit)
    }

    /// The bytes of an engine's response that it carries.
    pub fn weight(&self) -> usize {
        match self {
            Self::RelayTraced { events, trail, .. } => events.len() + trail.len(),
            Self::RelayBody(body)
            | Self::RelayEnd(body)
            | Self::Declined(EngineResponse { body, .. })
            | Self::EngineError(EngineResponse { body, .. }) => body.len(),
            _ => 0,
        }
    }
}

/// How often a worker shows that a job is alive.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub namespace: Namespace,
    pub prompt: Outline,
    /// The answer's tokens that are wanted. A resumed answer starts above zero.
    pub output: std::ops::Range<u32>,
    /// How long a paced token may wait to leave with others. The first and the last do not wait.
    pub batch: Duration,
    pub plan: Plan,
    pub terms: Terms,
}

/// A prompt without the parts that the worker is not expected to need.
///
/// Blocks before the span are left out: the worker holds the span's first block, and finds them
/// by its parents. Blocks in the span are named by key. What follows is given as tokens.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub span: Span,
    #[serde(with = "packed::tokens")]
    pub tokens: Vec<u32>,
}

impl Outline {
    /// The whole prompt's length in tokens.
    pub fn token_count(&self) -> usize {
        self.span.end() * BLOCK_TOKENS + self.tokens.len()
    }
}

/// Where a worker may find the blocks that it lacks. It is only a hint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub peer: Option<Member>,
    /// The peer holds, or soon will, the blocks before this position.
    pub peer_to: u32,
    /// Past the peer's blocks, the store holds those before this position.
    pub store_to: u32,
    /// Peers that may read the store for the worker, the least busy first.
    pub relays: Vec<Member>,
    /// What the store holds beyond a hole at `store_to`, in whole chunks and in order.
    pub past_holes: Vec<Range<u32>>,
}

/// The conditions on which a worker may take a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub rank: Rank,
    /// The worker refuses at once if it expects the job to wait longer in its queues.
    pub max_wait: Duration,
    pub standing: Standing,
    /// The seconds of waiting after which the job would miss its deadline, if it is a long one.
    pub patience_s: Option<f32>,
    /// It is an accepted answer that has long found no memory. A stand-in hands running answers back
    /// to make room, so that they take turns.
    pub may_displace: bool,
    /// Its answer may be handed back for such a one, since it can displace others in its turn.
    pub takes_turns: bool,
}

/// A client's request, whole, for a real engine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    pub namespace: Namespace,
    pub path: String,
    /// The headers to pass on, such as `traceparent`.
    pub headers: Vec<(String, String)>,
    pub body: Bytes,
    pub prompt_tokens: u32,
    /// Whether the prompt's keys are of tokens, and not of the request's own text.
    pub is_rendered: bool,
    /// Otherwise the engine computes the whole prompt, whatever it has cached.
    pub can_hit: bool,
    /// It was converted for a template that the router lacks, and that may leave out a part of it.
    pub is_unchecked: bool,
    /// The client wrote it in another format, so the router reads the answer and writes its own.
    pub is_converted: bool,
    /// If there are any, the body asks for a stream, which the bridge is to end at the first of
    /// these strings.
    pub cut_at: Vec<String>,
    /// Otherwise the bridge sends any stream that the body asks for as one piece.
    pub client_streams: bool,
    /// The LoRA adapter that the request names.
    pub adapter: Option<String>,
    /// The engine's other name for the model, if the request is for that.
    pub alias: Option<String>,
    /// The most tokens that any engine holds, which a cache that they share may hold too.
    pub cached_anywhere: u32,
    /// No other engine holds much more than this one, so the rest of those can only have been evicted.
    pub is_evicted: bool,
    /// Where a bridge that moves blocks may find them.
    pub plan: Plan,
    /// The prompt is only to be brought into the engine's memory.
    pub is_notice: bool,
    /// One for each of the prompt's blocks.
    #[serde(with = "packed")]
    pub short_hashes: Vec<ShortHash>,
    pub terms: Terms,
    /// Until the request's deadline, when the order was made.
    pub time_left: Duration,
    /// The router cannot count a stream's tokens, so it wants the engine's counts as they rise.
    pub wants_counts: bool,
    pub earlier: EarlierTries,
    /// Unless it is empty, the client has a part of the answer, and this is what the last bridge
    /// noted of that. Only bridges read it.
    pub trail: Bytes,
    /// How long a stream's event may wait to leave with others. The first and the last do not wait.
    pub batch: Duration,
    pub leg: Leg,
    /// That of the model's name, which the prompt and its answer must fit on every engine.
    pub window: Option<u32>,
    /// `prompt_tokens` is not a count in the model's own vocabulary.
    pub is_guessed: bool,
}

impl Relay {
    fn whole_weight(&self) -> usize {
        let headers = self.headers.iter().flat_map(|(name, value)| [name, value]);
        let names = [&self.namespace.salt].into_iter().chain(&self.adapter).chain(&self.alias);
        let texts = names.chain(headers).chain(&self.cut_at).map(|it| size_of::<u32>() + it.len());
        let bytes = self.body.len() + self.trail.len() + texts.sum::<usize>();
        Self::weight(bytes, self.short_hashes.len())
    }

    /// With this path it is not answered. The response is a list of its prompt's tokens.
    pub const TOKENS_PATH: &str = "/tokenize";
    /// The same, but the response is only their number.
    pub const COUNT_PATH: &str = "/count";

    pub fn weight(body_bytes: usize, blocks: usize) -> usize {
        body_bytes + blocks * size_of::<ShortHash>()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EngineResponse {
    pub status: u16,
    pub content_type: String,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineUsage {
    pub prompt: u32,
    /// Engines report this only if configured to.
    pub cached: Option<u32>,
    pub completion: u32,
    /// If the answer goes on, how many of its events these count. The last of them follows.
    pub after_events: Option<u32>,
}

/// Where a worker got the tokens of a prompt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSources {
    pub fast: u32,
    pub peer: u32,
    pub store: u32,
    pub computed: u32,
}

impl TokenSources {
    pub fn cached(&self) -> u32 {
        self.fast + self.peer + self.store
    }

    /// The sources of a prompt of which an engine says that it had `cached` tokens. It cannot tell
    /// its own from those that its bridge loaded, which stay as they are here.
    pub fn with_counts(self, prompt: u32, cached: u32) -> Self {
        let cached = cached.min(prompt);
        let peer = self.peer.min(cached);
        let store = self.store.min(cached - peer);
        Self { fast: cached - peer - store, peer, store, computed: prompt - cached }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_faulty_workers_numbers_can_be_added_up() {
        let sources = TokenSources { fast: u32::MAX, peer: u32::MAX, store: 1, computed: 2 };
        let (token_time, own) = (Duration::MAX, Duration::MAX);
        let began = Update::Began { sources, tokens: Vec::new(), token_time, own }.bounded();
        let Update::Began { sources, token_time, own, .. } = began else { panic!() };
        assert!(sources.cached().checked_add(sources.computed).is_some() && sources.computed == 2);
        let Update::Progress(more) = Update::Progress(Duration::MAX).bounded() else { panic!() };
        assert!((token_time * u32::MAX).checked_add(own + more).is_some());
    }
}
