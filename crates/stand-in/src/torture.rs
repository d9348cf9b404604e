//! One worker against routers, peers and stores that say anything, in any order.

use std::cell::Cell;
use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index as Pick;

use super::*;
use quillpath_core::DEADLINE;
use quillpath_core::model::{ModelSpec, OutputToken, Seed};
use quillpath_core::scheduler::{Priority, Standing};
use quillpath_core::wire::Slot;
use quillpath_core::wire::{
    self, ChunkName, ChunkRead, FetchId, FromPeer, FromStore, HomedRead, JobId, Order, Outline,
    Plan, Rank, RelayTerms, ShortKey, Terms, ToStore, Update,
};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS, Namespace, Span};
use quillpath_index::Index;

const RECORD_BYTES: usize = 80;

struct Prompt {
    namespace: Namespace,
    tokens: Vec<u32>,
    keys: Vec<BlockKey>,
    records: Bytes,
    seed: Seed,
}

fn kernel() -> StandIn {
    StandIn::new(ModelSpec::light("stand-in"), b"secret")
}

/// The model, with a note of the first block that it last computed.
struct Watched(StandIn, Cell<Option<BlockKey>>);

impl Kernel for Watched {
    fn record_bytes(&self) -> usize {
        self.0.record_bytes()
    }

    fn slice_blocks(&self) -> usize {
        self.0.slice_blocks()
    }

    fn root(&self, namespace: &Namespace) -> BlockKey {
        self.0.root(namespace)
    }

    fn chain(&self, parent: BlockKey, tokens: &[u32]) -> impl Iterator<Item = BlockKey> {
        self.0.chain(parent, tokens)
    }

    fn count_genuine(&self, parent: BlockKey, keys: &[BlockKey], records: &[u8]) -> usize {
        self.0.count_genuine(parent, keys, records)
    }

    fn compute(&self, after: After<'_>, keys: &[BlockKey], tokens: &[u32]) -> Vec<u8> {
        self.1.set(keys.first().copied());
        self.0.compute(after, keys, tokens)
    }

    fn read(&self, namespace: &Namespace, runs: &[&[u8]], rest: &[u32]) -> Seed {
        self.0.read(namespace, runs, rest)
    }
}

/// Prompts that part in the middle of a chunk and at its end, in two tenants.
static PROMPTS: LazyLock<Vec<Prompt>> = LazyLock::new(|| {
    let shapes = [
        (0, 7),
        (3_072, 3_072),
        (1_500, 3_300),
        (2_048, 2_500),
        (1_510, 1_510),
        (9, 900),
        (3_000, 9_000),
    ];
    let prompts = ["acme", "globex"].map(|tenant| shapes.map(|shape| (tenant, shape)));
    let prompt = |&(tenant, (shared, length)): &(&str, (u32, u32))| {
        let (kernel, namespace) = (kernel(), Namespace::new(tenant, ""));
        let tokens: Vec<_> = (0..length).map(|i| if i < shared { i } else { length }).collect();
        let parent = kernel.root(&namespace);
        let keys: Vec<_> = parent.chain(&tokens).collect();
        let after = After { namespace: &namespace, parent, previous: None };
        let records = kernel.compute(after, &keys, &tokens).into();
        let seed = ModelSpec::light("stand-in").recompute(&namespace, &tokens);
        Prompt { namespace, tokens, keys, records, seed }
    };
    prompts.as_flattened().iter().map(prompt).collect()
});

/// The keys that a read names, or none if the worker made them from a false outline.
fn keys_named(name: &ChunkName) -> &'static [BlockKey] {
    let named = |keys: &'static [BlockKey]| match name {
        ChunkName::Last(chunk_hash) => {
            BlockKey::chunk_hashes(keys).eq([*chunk_hash]).then_some(keys)
        }
        ChunkName::Keys(short) => keys.get(..short.len()).filter(|it| ShortKey::of(it) == *short),
    };
    PROMPTS.iter().flat_map(|it| it.keys.chunks(CHUNK_BLOCKS)).find_map(named).unwrap_or_default()
}

/// How a message departs from the truth.
#[derive(Clone, Copy, Debug)]
enum Lie {
    None,
    /// It is about another prompt, perhaps another tenant's.
    Foreign(Pick),
    Shifted,
    Truncated(Pick),
}

#[derive(Clone, Debug)]
enum Step {
    Run {
        job: u64,
        prompt: Pick,
        held: Pick,
        named: Pick,
        plan: Plan,
        terms: Terms,
        lie: Lie,
    },
    Tokens(u64, Lie),
    Plan(u64, Plan),
    Cancel(u64),
    RouterLost(u64),
    /// Answers one of the requests that the worker has sent to peers and stores, perhaps again.
    Reply(Pick, Lie),
    PeerLost,
    Fetch {
        id: u64,
        prompt: Pick,
        held: Pick,
        from: u32,
        rank: u64,
        lie: Lie,
    },
    More(u64, u32),
    Relay {
        id: u64,
        prompt: Pick,
        chunks: usize,
    },
    CancelFetch(u64),
    Stores(usize),
    Upset(usize),
    Wait(Duration),
}

fn step() -> impl Strategy<Value = Step> {
    let (pick, job) = (any::<Pick>, || 0..6_u64);
    let lie = || {
        let lies = prop_oneof![
            pick().prop_map(Lie::Foreign),
            Just(Lie::Shifted),
            pick().prop_map(Lie::Truncated)
        ];
        prop_oneof![3 => Just(Lie::None), 1 => lies]
    };
    let position = || prop_oneof![9 => 0..600_u32, 1 => any::<u32>()];
    let plan = || {
        let peer = prop::option::of((0..2_usize).prop_map(member));
        (peer, position(), position()).prop_map(|(peer, peer_to, store_to)| Plan {
            peer,
            peer_to,
            store_to,
            relays: (0..peer_to as usize % 4).map(member).collect(),
            past_holes: (0..store_to % 3).map(|it| it * 192 + 128..it * 192 + 256).collect(),
        })
    };
    let priorities = [Priority::Accepted, Priority::Interactive, Priority::Batch];
    let terms =
        (0..4_u64, 0..2_000_u64, 0..3_usize).prop_map(move |(rank, wait, priority)| Terms {
            rank: Rank(rank),
            max_wait: Duration::from_millis(wait),
            standing: Standing { priority: priorities[priority], ..Standing::default() },
            patience_s: Some(wait as f32 / 1000.0),
            ..Terms::default()
        });
    prop_oneof![
        8 => (job(), pick(), pick(), pick(), plan(), terms, lie()).prop_map(
            |(job, prompt, held, named, plan, terms, lie)| {
                Step::Run { job, prompt, held, named, plan, terms, lie }
            }
        ),
        5 => (job(), lie()).prop_map(|(job, lie)| Step::Tokens(job, lie)),
        1 => (job(), plan()).prop_map(|(job, plan)| Step::Plan(job, plan)),
        2 => job().prop_map(Step::Cancel),
        1 => job().prop_map(Step::RouterLost),
        16 => (pick(), lie()).prop_map(|(request, lie)| Step::Reply(request, lie)),
        1 => Just(Step::PeerLost),
        3 => (job(), pick(), pick(), position(), 0..5_u64, lie()).prop_map(
            |(id, prompt, held, from, rank, lie)| Step::Fetch { id, prompt, held, from, rank, lie }
        ),
        1 => (job(), position()).prop_map(|(id, to)| Step::More(id, to)),
        2 => (job(), pick(), 0..10_usize).prop_map(|(id, prompt, chunks)| Step::Relay { id, prompt, chunks }),
        1 => job().prop_map(Step::CancelFetch),
        1 => (0..3_usize).prop_map(Step::Stores),
        2 => (0..3_usize).prop_map(Step::Upset),
        8 => (0..20_u32).prop_map(|power| Step::Wait(Duration::from_micros(1 << power))),
    ]
}

fn member(number: usize) -> Member {
    Member { name: number.to_string().into(), address: "".into() }
}

fn ticket(job: u64) -> Ticket {
    (Caller(job % 2), JobId(job))
}

impl Lie {
    /// `range` of what `part` takes from a prompt, or something else in its place.
    fn tell<T: Clone>(
        self,
        prompt: &Prompt,
        part: fn(&Prompt) -> &[T],
        range: Range<usize>,
    ) -> Vec<T> {
        let (prompt, range) = match self {
            Self::None => (prompt, range),
            Self::Foreign(other) => (other.get(&PROMPTS), range),
            Self::Shifted => (prompt, range.start + RECORD_BYTES..range.end + 2 * RECORD_BYTES),
            Self::Truncated(end) => (prompt, range.start..end.index(range.end + 1)),
        };
        part(prompt).iter().take(range.end).skip(range.start).cloned().collect()
    }

    fn records(self, keys: &[BlockKey], skip: usize) -> Bytes {
        let place = |prompt: &'static Prompt| {
            let start = prompt.keys.iter().position(|key| Some(key) == keys.get(skip))?;
            let held = prompt.keys[start..].iter().zip(&keys[skip..]).take_while(|(a, b)| a == b);
            Some((prompt, start * RECORD_BYTES..(start + held.count()) * RECORD_BYTES))
        };
        let longest = PROMPTS.iter().filter_map(place).max_by_key(|(_, bytes)| bytes.len());
        longest.map_or_else(Bytes::new, |(it, bytes)| self.tell(it, |it| &it.records, bytes).into())
    }
}

/// A job that the worker owes an ending.
struct Owed {
    prompt: &'static Prompt,
    /// Its outline was true, so it has one right answer.
    is_true: bool,
    output: Range<u32>,
}

struct Bench {
    now: Time,
    worker: Worker<Watched>,
    paces: Paces,
    index: Index,
    owed: BTreeMap<Ticket, Owed>,
    requests: Vec<Output>,
    /// The seconds of the outbound link that what has left it must have taken.
    outbound_s: f32,
    /// The tokens that it has passed on, which came over its inbound link first.
    relayed: usize,
    /// The blocks that the stores have at some time failed to give.
    unstored: HashSet<BlockKey>,
}

impl Bench {
    fn take(&mut self, step: Step) {
        let (now, worker) = (self.now, &mut self.worker);
        match step {
            Step::Run { job, prompt, held, named, plan, terms, lie } => {
                let prompt = prompt.get(&PROMPTS);
                let named = named.index(prompt.keys.len() + 1);
                let chunk = held.index(named.max(1)) / CHUNK_BLOCKS;
                let keys = lie.tell(prompt, |it| &it.keys, chunk * CHUNK_BLOCKS..named);
                let span = Span { chunk: chunk as u32, keys };
                let outline =
                    Outline { span, tokens: prompt.tokens[named * BLOCK_TOKENS..].into() };
                let (output, is_true) = (job as u32..7, matches!(lie, Lie::None));
                let owed = Owed { prompt, is_true, output: output.clone() };
                self.owed.entry(ticket(job)).or_insert(owed);
                let namespace = prompt.namespace.clone();
                let order = wire::Job {
                    namespace,
                    prompt: outline,
                    output,
                    batch: Duration::ZERO,
                    plan,
                    terms,
                };
                worker.handle_order(now, ticket(job), Order::Run(order.into()));
            }
            Step::Tokens(job, lie) => {
                let prompt = self.owed.get(&ticket(job)).map_or(&PROMPTS[0], |owed| owed.prompt);
                let tokens = lie.tell(prompt, |it| &it.tokens, 0..prompt.tokens.len());
                worker.handle_order(now, ticket(job), Order::Tokens(tokens));
            }
            Step::Plan(job, plan) => worker.handle_order(now, ticket(job), Order::Plan(plan)),
            Step::Cancel(job) => {
                self.owed.remove(&ticket(job));
                worker.handle_order(now, ticket(job), Order::Cancel);
            }
            Step::RouterLost(job) => {
                self.owed.retain(|&(router, _), _| router != ticket(job).0);
                worker.router_lost(now, ticket(job).0);
            }
            Step::Reply(request, lie) => self.reply(request, lie),
            Step::PeerLost => worker.peer_lost(&member(0)),
            Step::Fetch { id, prompt, held, from, rank, lie } => {
                let prompt = prompt.get(&PROMPTS);
                let chunk = held.index(prompt.keys.len() + 1) / CHUNK_BLOCKS;
                let keys = lie.tell(prompt, |it| &it.keys, chunk * CHUNK_BLOCKS..prompt.keys.len());
                let span = Span { chunk: chunk as u32, keys };
                let fetch = ToPeer::Fetch {
                    id: FetchId(id),
                    span,
                    blocks: from..from.saturating_add(100),
                    rank: Rank(rank),
                };
                worker.handle_peer_request(now, Caller(0), fetch);
            }
            Step::More(id, to) => {
                worker.handle_peer_request(now, Caller(0), ToPeer::More { id: FetchId(id), to });
            }
            Step::Relay { id, prompt, chunks } => {
                let prompt = prompt.get(&PROMPTS);
                let read = |(chunk, keys): (usize, &[BlockKey])| {
                    HomedRead(keys[0].short_hash(), ChunkRead::new(chunk, keys, 0, true))
                };
                let reads =
                    prompt.keys.chunks(CHUNK_BLOCKS).enumerate().take(chunks).map(read).collect();
                let (tenant, standing) = (prompt.namespace.tenant.tag(), Standing::default());
                let terms = RelayTerms { tenant, standing, is_late: id == 0 };
                worker.handle_peer_request(
                    now,
                    Caller(0),
                    ToPeer::Relay { id: FetchId(id), reads, terms },
                );
            }
            Step::CancelFetch(0) => worker.caller_lost(Caller(0)),
            Step::CancelFetch(id) => {
                worker.handle_peer_request(now, Caller(0), ToPeer::Cancel(FetchId(id)));
            }
            Step::Stores(count) => {
                worker.set_stores((0..count).map(member).collect());
                self.unstored.extend(PROMPTS.iter().filter(|_| count == 0).flat_map(|it| &it.keys));
            }
            Step::Upset(which) => {
                [Worker::reset, Worker::spill_all, Worker::corrupt][which](worker)
            }
            Step::Wait(duration) => self.run_for(duration),
        }
        self.collect();
    }

    fn reply(&mut self, request: Pick, lie: Lie) {
        let recent = &self.requests[self.requests.len().saturating_sub(6)..];
        let (now, worker) = (self.now, &mut self.worker);
        match recent.get(request.index(6)) {
            Some(&Output::ToPeer(_, ToPeer::Fetch { id, ref span, ref blocks, .. })) => {
                let records = lie.records(&span.keys, blocks.start as usize - span.start());
                worker
                    .handle_peer_reply(now, FromPeer::Records { id, records, age: Duration::ZERO });
                if request.index(2) == 0 {
                    worker.handle_peer_reply(now, FromPeer::End(id));
                }
            }
            Some(&Output::ToPeer(_, ToPeer::Relay { id, ref reads, .. })) => {
                for &HomedRead(_, ChunkRead { chunk, ref name, skip }) in reads {
                    let records = lie.records(keys_named(name), skip.into());
                    worker.handle_peer_reply(now, FromPeer::Relayed { id, chunk, records });
                }
            }
            Some(&Output::ToStore(_, ToStore::Read { id, ref chunks })) => {
                for &ChunkRead { chunk, ref name, skip } in chunks.iter().rev() {
                    let (keys, skip) = (keys_named(name), skip.into());
                    let records = lie.records(keys, skip);
                    if records != Lie::None.records(keys, skip) {
                        self.unstored.extend(keys);
                    }
                    worker.handle_store_reply(now, FromStore::Records { id, chunk, records });
                }
            }
            Some(&Output::ToStore(_, ToStore::Offer { id, .. })) => {
                let blocks = vec![request.index(80) as u8; request.index(7)];
                worker.handle_store_reply(now, FromStore::Held { id, blocks });
            }
            _ => {}
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        let mut polls_at_once = 0;
        while self.now < end {
            let checks_failed = self.worker.counts().checks_failed;
            let spans: Vec<_> = self.worker.jobs.iter().map(|job| job.span.clone()).collect();
            let due = self.worker.poll(self.now).map_or(end, |due| due.clamp(self.now, end));
            // Damage that was found since may have taken away the prefix that it held.
            let is_intact = self.worker.counts().checks_failed == checks_failed;
            if let Some(first) = self.worker.kernel.1.take().filter(|_| is_intact) {
                self.check_a_model_could_compute(first, &spans);
            }
            polls_at_once = if due == self.now { polls_at_once + 1 } else { 0 };
            assert!(polls_at_once < 100, "a busy loop");
            self.collect();
            self.now = due;
        }
    }

    /// A model goes on from a prefix that it holds whole, or computes a tail that is not stored.
    /// `spans` are those of the jobs from before it computed.
    fn check_a_model_could_compute(&self, first: BlockKey, spans: &[Span]) {
        let could = |job: &PrefillJob| {
            let offset = job.span.keys.iter().position(|&key| key == first)?;
            let is_stored = |key| {
                !self.unstored.contains(key) && PROMPTS.iter().any(|it| it.keys.contains(key))
            };
            let holds_prefix = job.span.start() + offset <= job.position();
            Some(holds_prefix || !job.span.keys[offset..].iter().any(is_stored))
        };
        let jobs: Vec<_> = self.worker.jobs.iter().filter_map(could).collect();
        // A job that the slice ended has its whole prompt. Others may name the block and only wait.
        let has_ended = spans.iter().filter(|it| it.keys.contains(&first)).count() > jobs.len();
        assert!(has_ended || jobs.contains(&true), "a middle part was computed");
    }

    fn collect(&mut self) {
        let paces = self.paces;
        let tokens_in = |records: &Bytes| records.len() / RECORD_BYTES * BLOCK_TOKENS;
        for output in self.worker.take_outputs().collect::<Vec<_>>() {
            if let Output::FromPeer(_, FromPeer::Relayed { records, .. }) = &output {
                self.relayed += tokens_in(records);
            }
            match &output {
                Output::Update(ticket, update) => self.check_update(*ticket, update),
                Output::FromPeer(
                    _,
                    FromPeer::Records { records, .. } | FromPeer::Relayed { records, .. },
                ) => {
                    self.outbound_s += paces.copy_s(tokens_in(records), 0);
                }
                Output::ToStore(_, ToStore::Write { chunk, .. }) => {
                    self.outbound_s += paces.copy_s(0, tokens_in(&chunk.records));
                }
                _ => self.requests.push(output),
            }
        }
        self.index.apply(Slot(0), &self.worker.take_events()).unwrap();
        assert_eq!(self.index.worker_blocks(), self.worker.blocks() as u64);

        let (counts, elapsed) = (self.worker.counts(), (self.now - Time::ZERO).as_secs_f32());
        let inbound_s =
            paces.copy_s(counts.tokens_peer as usize, counts.tokens_store as usize + self.relayed);
        // A slice counts as computed when it begins.
        let lane_s = counts.tokens_computed as f32 / paces.compute - 0.008 - 31.0 / paces.compute;
        assert!(lane_s.max(inbound_s).max(self.outbound_s) <= elapsed + 1e-4, "a pace is exceeded");
        self.worker.load(self.now);
    }

    fn check_update(&mut self, ticket: Ticket, update: &Update) {
        if matches!(update, Update::Cancelled { .. }) {
            return;
        }
        let owed = self.owed.get_mut(&ticket).expect("no update follows a job's end");
        let tokens: &[OutputToken] = match update {
            Update::Began { sources, tokens, .. } => {
                let total = (sources.cached() + sources.computed) as usize;
                assert!(!owed.is_true || total == owed.prompt.tokens.len());
                tokens
            }
            Update::Tokens(tokens) => tokens,
            Update::Refused(_) | Update::Failed => {
                self.owed.remove(&ticket);
                return;
            }
            _ => &[],
        };
        for &token in tokens {
            let index = owed.output.next().expect("no more tokens than were asked for");
            assert!(!owed.is_true || token == owed.prompt.seed.token(index), "a wrong answer");
            // A false outline may name another prompt, but never another tenant's.
            let mut others = PROMPTS.iter().filter(|it| it.namespace != owed.prompt.namespace);
            assert!(others.all(|other| token != other.seed.token(index)), "a stranger's answer");
        }
        if owed.output.is_empty() {
            self.owed.remove(&ticket);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn whatever_it_is_told_a_worker_answers_rightly_keeps_its_paces_and_comes_to_rest(
        blocks in prop::sample::select(vec![1, 100, 300, 10_000]),
        // At the lower speed, these prompts take long enough to be given relays.
        speed in prop::sample::select(vec![1.0, 0.2]),
        decode_tokens_per_s in prop::option::of(Just(40.0)),
        steps in prop::collection::vec(step(), 1..150),
    ) {
        let config = Config { blocks, speed, decode_tokens_per_s, tactics: Tactics::QUILLPATH };
        let mut bench = Bench {
            now: Time::ZERO,
            worker: Worker::new(Watched(kernel(), Cell::default()), config),
            paces: Paces::stand_in(speed),
            index: Index::new(1 << 22),
            owed: BTreeMap::new(),
            requests: Vec::new(),
            outbound_s: 0.0,
            relayed: 0,
            unstored: HashSet::new(),
        };
        bench.take(Step::Stores(1));
        steps.into_iter().for_each(|step| bench.take(step));

        bench.run_for((DEADLINE + Duration::from_secs(4)).div_f32(speed));
        prop_assert!(bench.owed.is_empty() && bench.worker.jobs() == 0, "a job never ended");
        for prompt in PROMPTS.iter() {
            let credited = bench.index.lookup(&prompt.keys).overlap(Slot(0));
            prop_assert_eq!(credited as usize, bench.worker.held(&prompt.keys));
        }
        bench.worker.spill_all();
        bench.run_for(Duration::from_secs(4).div_f32(speed));
        prop_assert_eq!(bench.worker.blocks(), 0, "blocks are still pinned");
        prop_assert_eq!(bench.worker.poll(bench.now), None);
    }
}
