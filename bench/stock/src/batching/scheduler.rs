//! Continuous batching in the order of vLLM's scheduler: running requests first, then waiting
//! ones as they came, while the step's tokens, the seats and the memory last.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use quillpath_core::model::{Link, ModelSpec, OutputToken, Reader, Seed};
use quillpath_core::{BLOCK_TOKENS, Namespace, ShortHash};
use serde_json::Value;
use tokio::sync::mpsc;

use super::connector::{Connector, PAGE_BLOCKS, PAGE_TOKENS};
use super::pool::{Pool, State};
use crate::events::{EngineEvent, Hash, encode};

/// The defaults are a roofline for a dense model of 70 billion 8-bit weights on four H200s, as
/// docs/benchmarks/peers.md works out. The limits have vLLM's names and defaults.
#[derive(Clone, clap::Args)]
pub struct Limits {
    /// What every step takes
    #[arg(long, default_value_t = 8.0)]
    pub step_ms: f64,

    /// The pace of computing tokens, a prompt's or an answer's, apart from attention
    #[arg(long, default_value_t = 19_300.0)]
    pub tokens_per_s: f64,

    /// What attention takes for each token that is computed and each token before it
    #[arg(long, default_value_t = 0.97)]
    pub attention_ns: f64,

    /// What a step takes for each token of context that it reads
    #[arg(long, default_value_t = 12.0)]
    pub context_ns: f64,

    #[arg(long, default_value_t = 200_000)]
    pub blocks: usize,

    #[arg(long, default_value_t = 256)]
    pub max_num_seqs: usize,

    #[arg(long, default_value_t = 8192)]
    pub max_num_batched_tokens: usize,

    /// The most that one prompt takes of a step
    #[arg(long)]
    pub long_prefill_token_threshold: Option<usize>,

    /// Name unsalted blocks as vLLM's sha256_cbor does, which vllm-router needs
    #[arg(long)]
    pub portable_hashes: bool,
}

impl Limits {
    /// What a step takes for one sequence's next `tokens`, which end at `to`. Attention is bound by
    /// arithmetic when they are many, and by reading the context when they are few.
    fn seconds(&self, tokens: usize, to: usize) -> f64 {
        let (tokens, to) = (tokens as f64, to as f64);
        let arithmetic = self.attention_ns * tokens * (to - tokens / 2.0);
        tokens / self.tokens_per_s + arithmetic.max(self.context_ns * to) / 1e9
    }
}

/// A token, and the tokens of the prompt that hit.
pub type Output = (OutputToken, u32);

pub struct Request {
    pub id: u64,
    pub salt: String,
    pub namespace: Namespace,
    pub tokens: Vec<u32>,
    /// Its `kv_transfer_params`.
    pub transfer: Value,
    /// The bytes of the blocks that follow its cached ones, in the step that loads them.
    loaded: Vec<u8>,
    short_hashes: Vec<ShortHash>,
    wanted: u32,
    pub outputs: mpsc::UnboundedSender<Output>,
    /// The tokens, of the prompt and then the answer, whose KV data is there.
    computed: usize,
    /// Its leading blocks that are cached, and its others.
    shared: usize,
    private: usize,
    state: State,
    hit: Option<u32>,
    seed: Option<Seed>,
    pub answered: u32,
    /// The step that made its last token, as the time at which that step ends.
    last_token: Option<Duration>,
}

impl Request {
    pub fn new(
        model: &ModelSpec,
        salt: &str,
        namespace: Namespace,
        tokens: Vec<u32>,
        wanted: u32,
        outputs: mpsc::UnboundedSender<Output>,
    ) -> Self {
        static IDS: AtomicU64 = AtomicU64::new(0);
        Self {
            id: IDS.fetch_add(1, Relaxed),
            transfer: Value::Null,
            loaded: Vec::new(),
            salt: salt.to_owned(),
            short_hashes: namespace
                .root(model)
                .chain(&tokens)
                .map(|key| key.short_hash())
                .collect(),
            state: root(model, &namespace),
            namespace,
            tokens,
            wanted,
            outputs,
            computed: 0,
            shared: 0,
            private: 0,
            hit: None,
            seed: None,
            answered: 0,
            last_token: None,
        }
    }

    /// The last block of each whole page.
    pub fn page_ends(&self) -> impl ExactSizeIterator<Item = ShortHash> {
        self.short_hashes.chunks_exact(PAGE_BLOCKS).map(|page| page[PAGE_BLOCKS - 1])
    }

    /// The last token is always computed.
    pub fn loadable_pages(&self) -> usize {
        (self.tokens.len() - 1) / PAGE_TOKENS
    }

    fn length(&self) -> usize {
        self.tokens.len() + self.answered as usize
    }
}

#[derive(Default)]
pub struct Step {
    pub takes: Duration,
    pub outputs: Vec<(mpsc::UnboundedSender<Output>, Output)>,
    pub events: Option<Bytes>,
}

#[derive(Default)]
pub struct Counts {
    pub hit: u64,
    pub loaded: u64,
    pub computed: u64,
    pub generated: u64,
    pub preemptions: u64,
    /// Times between an answer's tokens, up to each of [`GAPS_S`].
    pub gaps: [u64; GAPS_S.len()],
}

pub const GAPS_S: [f64; 7] = [0.025, 0.05, 0.1, 0.15, 0.2, 0.5, f64::INFINITY];

pub struct Scheduler {
    model: ModelSpec,
    limits: Limits,
    pub pool: Pool,
    pub waiting: VecDeque<Request>,
    pub running: Vec<Request>,
    pub counts: Counts,
    connector: Option<Box<dyn Connector>>,
    /// Whether the connector needs another step, even if no request runs.
    pub is_restless: bool,
    /// The time of all steps so far.
    clock: Duration,
}

impl Scheduler {
    pub fn new(model: ModelSpec, limits: Limits, connector: Option<Box<dyn Connector>>) -> Self {
        let (waiting, running, counts, is_restless, clock) = Default::default();
        let pool = Pool::new(limits.blocks);
        Self { model, pool, limits, waiting, running, counts, connector, is_restless, clock }
    }

    /// Plans the next step and counts it as done, unless there is no work.
    pub fn step(&mut self) -> Option<Step> {
        let is_over = |it: &mut Request| it.answered == it.wanted || it.outputs.is_closed();
        for request in self.running.extract_if(.., is_over) {
            self.pool.release(&request.short_hashes[..request.shared], request.private);
            self.connector.iter_mut().for_each(|it| it.close(&request));
        }
        self.waiting.retain(|request| {
            let is_open = !request.outputs.is_closed();
            self.connector.iter_mut().filter(|_| !is_open).for_each(|it| it.close(request));
            is_open
        });
        self.is_restless = self.connector.as_mut().is_some_and(|it| it.step(&self.pool));
        let (mut budget, mut stored) = (self.limits.max_num_batched_tokens, Vec::new());
        let (mut index, mut seconds, mut has_preempted) = (0, self.limits.step_ms / 1e3, false);
        while budget > 0 && (index < self.running.len() || !has_preempted && self.admit()) {
            let request = &self.running[index];
            let most = self.limits.long_prefill_token_threshold.unwrap_or(budget).min(budget);
            let tokens = most.min(request.length() - request.computed);
            let blocks = (request.computed + tokens).div_ceil(BLOCK_TOKENS);
            let lacks = blocks - request.shared - request.private;
            if self.pool.allocate(lacks) {
                self.running[index].private += lacks;
                stored.extend(self.compute(index, tokens).map(|blocks| (index, blocks)));
                seconds += self.limits.seconds(tokens, self.running[index].computed);
                (index, budget) = (index + 1, budget - tokens);
            } else {
                self.preempt_last();
                has_preempted = true;
            }
        }
        let takes = Duration::from_secs_f64(seconds);
        self.clock += takes;
        (index > 0 || has_preempted).then(|| Step {
            takes,
            events: self.events(&stored),
            outputs: (0..index).filter_map(|index| self.sample(index)).collect(),
        })
    }

    /// The first waiting request that is not loading blocks, and how many of its blocks are cached.
    fn next_waiting(&mut self) -> Option<(usize, usize)> {
        self.waiting.iter().enumerate().find_map(|(at, request)| {
            if self.connector.as_mut().is_some_and(|it| it.is_loading(request)) {
                return None;
            }
            // The last token is always computed.
            let usable = &request.short_hashes[..(request.tokens.len() - 1) / BLOCK_TOKENS];
            let hit = usable.iter().take_while(|&&it| self.pool.state(it).is_some()).count();
            let asks = self.connector.as_mut().is_some_and(|it| it.ask(request, hit / PAGE_BLOCKS));
            (!asks).then_some((at, hit))
        })
    }

    /// Starts the next waiting request, if there is a seat and memory for all of its prompt.
    fn admit(&mut self) -> bool {
        let has_seat = self.running.len() < self.limits.max_num_seqs;
        let Some((at, hit)) = has_seat.then(|| self.next_waiting()).flatten() else { return false };
        let request = &self.waiting[at];
        let lacks = request.length().div_ceil(BLOCK_TOKENS) - hit;
        if lacks + self.pool.unpinned(&request.short_hashes[..hit]) > self.pool.available() {
            return false;
        }
        let mut request = self.waiting.remove(at).expect("it was just seen");
        request.short_hashes[..hit].iter().for_each(|&short_hash| self.pool.pin(short_hash));
        let last =
            request.short_hashes[..hit].last().and_then(|&short_hash| self.pool.state(short_hash));
        request.state = last.cloned().unwrap_or_else(|| root(&self.model, &request.namespace));
        let block_bytes = self.model.block_bytes as usize;
        let pages = self.connector.as_mut().map(|it| it.begin(&request, hit / PAGE_BLOCKS));
        let unheld = pages.as_ref().and_then(|it| it.get(hit % PAGE_BLOCKS * block_bytes..));
        request.loaded = unheld.unwrap_or_default().to_vec();
        let loaded = request.loaded.len() / block_bytes;
        (request.shared, request.computed) = (hit, (hit + loaded) * BLOCK_TOKENS);
        request.hit.get_or_insert(request.computed as u32);
        self.counts.hit += (hit * BLOCK_TOKENS) as u64;
        self.counts.loaded += (loaded * BLOCK_TOKENS) as u64;
        self.running.push(request);
        true
    }

    /// The newest request gives up its memory, and later computes again whatever was evicted.
    fn preempt_last(&mut self) {
        let mut request = self.running.pop().expect("one of them needs memory");
        self.pool
            .release(&request.short_hashes[..request.shared], std::mem::take(&mut request.private));
        self.counts.preemptions += 1;
        self.waiting.push_front(request);
    }

    /// Returns the blocks that are new to the cache.
    fn compute(&mut self, index: usize, tokens: usize) -> Option<std::ops::Range<usize>> {
        let request = &mut self.running[index];
        let prompt_left = request.tokens.len().saturating_sub(request.computed);
        self.counts.computed += tokens.min(prompt_left) as u64;
        request.computed += tokens;
        let whole = (request.computed / BLOCK_TOKENS).min(request.short_hashes.len());
        let (mut first_new, loaded) = (None, std::mem::take(&mut request.loaded));
        let mut loaded = loaded.chunks(self.model.block_bytes as usize);
        for block in request.shared..whole {
            let tokens = &request.tokens[block * BLOCK_TOKENS..][..BLOCK_TOKENS];
            advance(&self.model, &mut request.state, tokens, loaded.next());
            request.state.parent = request.short_hashes[..block].last().copied();
            request.state.hash =
                Some(match self.limits.portable_hashes && request.salt.is_empty() {
                    true => Hash::portable(request.state.hash, tokens),
                    false => Hash::Short(request.short_hashes[block].0),
                });
            if self.pool.cache(request.short_hashes[block], &request.state) {
                first_new.get_or_insert(block);
            }
            (request.shared, request.private) = (block + 1, request.private - 1);
        }
        if (1..=tokens).contains(&prompt_left) {
            self.connector.iter_mut().for_each(|it| it.save(request, &self.pool));
        }
        first_new.map(|first| first..whole)
    }

    /// Makes the next token of a request whose every token is computed.
    fn sample(&mut self, index: usize) -> Option<(mpsc::UnboundedSender<Output>, Output)> {
        let request = Some(&mut self.running[index]).filter(|it| it.computed == it.length())?;
        let seed = request.seed.get_or_insert_with(|| {
            let mut state = request.state.clone();
            let rest = &request.tokens[request.short_hashes.len() * BLOCK_TOKENS..];
            if !rest.is_empty() {
                advance(&self.model, &mut state, rest, None);
            }
            state.reader.seed()
        });
        let output = (seed.token(request.answered), request.hit.unwrap_or(0));
        request.answered += 1;
        self.counts.generated += 1;
        if let Some(last) = request.last_token.replace(self.clock) {
            let gap = (self.clock - last).as_secs_f64();
            let bounds = GAPS_S.iter().zip(&mut self.counts.gaps);
            bounds.filter(|(bound, _)| gap <= **bound).for_each(|(_, count)| *count += 1);
        }
        Some((request.outputs.clone(), output))
    }

    fn events(&mut self, stored: &[(usize, std::ops::Range<usize>)]) -> Option<Bytes> {
        let evicted = std::mem::take(&mut self.pool.evicted);
        let removed = (!evicted.is_empty()).then(|| EngineEvent::removed(evicted));
        let stored = stored.iter().map(|(index, blocks)| {
            let Request { short_hashes, tokens, salt, .. } = &self.running[*index];
            let hash = |short_hash: &ShortHash| self.pool.state(*short_hash)?.hash;
            let parent = short_hashes[..blocks.start].last().and_then(hash);
            let tokens = &tokens[blocks.start * BLOCK_TOKENS..blocks.end * BLOCK_TOKENS];
            EngineEvent::stored(
                parent,
                short_hashes[blocks.clone()].iter().filter_map(hash).collect(),
                tokens,
                salt,
            )
        });
        encode(&removed.into_iter().chain(stored).collect::<Vec<_>>())
    }
}

fn root(model: &ModelSpec, namespace: &Namespace) -> State {
    let link = model.first_link(namespace);
    State { link, reader: Reader::default(), hash: None, parent: None, bytes: Vec::new() }
}

/// Computes the next block, unless its bytes were `loaded`.
fn advance(model: &ModelSpec, state: &mut State, tokens: &[u32], loaded: Option<&[u8]>) {
    state.bytes.clear();
    state.bytes.extend_from_slice(loaded.unwrap_or_default());
    state.link =
        loaded.map_or_else(|| model.block(state.link, tokens, &mut state.bytes), Link::after);
    state.reader.read(&state.bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn defaults() -> Limits {
        let command = <Limits as clap::Args>::augment_args(clap::Command::new("batching"));
        clap::FromArgMatches::from_arg_matches(&command.get_matches_from(["batching"])).unwrap()
    }

    #[test]
    fn prefill_slows_with_the_context_however_it_is_chunked() {
        let limits = defaults();
        let whole = limits.seconds(30_000, 30_000);
        let chunks: f64 = (1..=30).map(|chunk| limits.seconds(1000, 1000 * chunk)).sum();
        assert!((whole - 2.0).abs() < 0.01 && (whole - chunks).abs() < 1e-6);
        assert!(limits.seconds(1000, 100_000) > 2.5 * limits.seconds(1000, 1000));
    }

    #[test]
    fn answers_are_right_through_chunks_hits_evictions_and_preemptions() {
        let limits = Limits {
            blocks: 40,
            max_num_seqs: 4,
            max_num_batched_tokens: 100,
            long_prefill_token_threshold: Some(60),
            portable_hashes: true,
            ..defaults()
        };
        let model = ModelSpec::light("m");
        let mut scheduler = Scheduler::new(model.clone(), limits, None);
        let send = |n: u32| {
            let prompt: Vec<u32> = (0..64).chain(1000 * n..1000 * n + 80 + n).collect();
            let namespace = Namespace::new("default", "");
            let expected = model.recompute(&namespace, &prompt);
            let (outputs, answer) = mpsc::unbounded_channel();
            scheduler.waiting.push_back(Request::new(&model, "", namespace, prompt, 200, outputs));
            (expected, answer)
        };
        let answers: Vec<_> = (0..20).map(send).collect();
        while scheduler.step().is_some_and(|step| {
            step.outputs.into_iter().all(|(to, output)| to.send(output).is_ok())
        }) {
            assert!(scheduler.pool.occupied() <= 40);
        }
        for (seed, mut answer) in answers {
            (0..200).for_each(|index| assert_eq!(answer.try_recv().unwrap().0, seed.token(index)));
        }
        assert!(scheduler.counts.preemptions > 0 && scheduler.counts.hit > 0);
        assert_eq!(scheduler.pool.available(), 40);
    }
}
