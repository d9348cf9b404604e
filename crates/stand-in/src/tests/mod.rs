//! Workers with the real model, joined by links that lose nothing and take no time.

mod eviction;
mod restore;
mod waits;

use std::time::Duration;

use super::*;
use quillpath_catalog::InMemory;
use quillpath_core::model::{ModelSpec, OutputToken};
use quillpath_core::scheduler::{Priority, Standing};
use quillpath_core::wire::{
    self, FromPeer, FromStore, JobId, Order, Outline, Plan, Rank, Terms, ToStore, TokenSources,
    Update,
};
use quillpath_core::{BLOCK_TOKENS, Namespace, Span};

const ROUTER: Caller = Caller(u64::MAX);

#[derive(Clone, Copy, PartialEq)]
enum StoreMood {
    Honest,
    Silent,
    /// Serves valid records, but each under the key before its own.
    Swapping,
    /// Shows no sign of having copies.
    FindsNothing,
}

struct Request {
    namespace: Namespace,
    prompt: Vec<u32>,
    sent: Time,
    first_token: Option<(Duration, TokenSources)>,
    tokens: Vec<OutputToken>,
    was_refused: bool,
    own: Duration,
}

struct Fleet {
    now: Time,
    workers: Vec<Worker<StandIn>>,
    frozen: Option<usize>,
    /// The request whose router never sends the tokens that it left out.
    orphan: Option<usize>,
    store: InMemory,
    mood: StoreMood,
    chunks_read: usize,
    /// That of the requests that are sent next.
    standing: Standing,
    /// The worker that damages what it relays.
    liar: Option<usize>,
    requests: Vec<Request>,
}

fn model() -> ModelSpec {
    ModelSpec::light("stand-in")
}

fn member(name: impl ToString) -> Member {
    Member { name: name.to_string().into(), address: "".into() }
}

fn prompt(parts: &[(u32, u32)]) -> Vec<u32> {
    parts.iter().flat_map(|&(id, tokens)| (0..tokens).map(move |i| id * 1_000_000 + i)).collect()
}

fn from_peer(worker: usize, to: u32) -> Plan {
    Plan { peer: Some(member(worker)), peer_to: to, ..Plan::default() }
}

impl Fleet {
    fn new(workers: usize, blocks: usize) -> Self {
        let config =
            Config { blocks, speed: 1.0, decode_tokens_per_s: None, tactics: Tactics::QUILLPATH };
        let worker = |_| {
            let mut worker = Worker::new(StandIn::new(model(), b"secret"), config);
            worker.set_stores(vec![member("store")]);
            worker
        };
        Self {
            now: Time::ZERO + Duration::from_secs(1),
            workers: (0..workers).map(worker).collect(),
            frozen: None,
            orphan: None,
            store: InMemory::new(1 << 20),
            mood: StoreMood::Honest,
            chunks_read: 0,
            standing: Standing::default(),
            liar: None,
            requests: Vec::new(),
        }
    }

    /// Sends a request whose outline leaves out `omit` chunks and names the next by key.
    fn send(&mut self, to: usize, tenant: &str, prompt: &[u32], omit: usize, plan: Plan) -> usize {
        let namespace = Namespace::new(tenant, "");
        let named = if omit == 0 { 0 } else { (omit + 1) * 64 };
        let keys = namespace.root(&model()).chain(prompt).take(named).skip(omit * 64).collect();
        let span = Span { chunk: omit as u32, keys };
        let id = self.requests.len();
        let long = Duration::from_secs(9);
        let job = wire::Job {
            namespace: namespace.clone(),
            prompt: Outline { span, tokens: prompt[named * BLOCK_TOKENS..].to_vec() },
            output: 0..4,
            batch: Duration::ZERO,
            plan,
            terms: Terms {
                rank: Rank(id as u64),
                max_wait: long / 2,
                standing: self.standing,
                ..Terms::default()
            },
        };
        self.workers[to].handle_order(self.now, (ROUTER, JobId(id as u64)), Order::Run(job.into()));
        let (prompt, sent) = (prompt.to_vec(), self.now);
        let (first_token, tokens, was_refused) = (None, Vec::new(), false);
        self.requests.push(Request {
            namespace,
            prompt,
            sent,
            first_token,
            tokens,
            was_refused,
            own: Duration::ZERO,
        });
        id
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let mut wake = end;
            for from in
                (0..self.workers.len()).filter(|&w| Some(w) != self.frozen).collect::<Vec<_>>()
            {
                wake = wake.min(self.workers[from].poll(self.now).unwrap_or(end));
                for output in self.workers[from].take_outputs().collect::<Vec<_>>() {
                    self.carry(from, output);
                    wake = self.now;
                }
            }
            self.now = self.now.max(wake);
        }
    }

    fn carry(&mut self, from: usize, output: Output) {
        let now = self.now;
        match output {
            Output::Update(ticket, update) => {
                let request = &mut self.requests[ticket.1.0 as usize];
                match update {
                    Update::Began { sources, tokens, own, .. } => {
                        request.own = own;
                        request.first_token = Some((now - request.sent, sources));
                        request.tokens = tokens;
                    }
                    Update::Progress(own) => request.own = own,
                    Update::NeedTokens | Update::NeedTokensFrom(_)
                        if self.orphan != Some(ticket.1.0 as usize) =>
                    {
                        let tokens = Order::Tokens(request.prompt.clone());
                        self.workers[from].handle_order(now, ticket, tokens);
                    }
                    Update::Refused(_) => request.was_refused = true,
                    _ => {}
                }
            }
            Output::ToPeer(peer, request) => {
                let peer = &mut self.workers[peer.name.parse::<usize>().unwrap()];
                peer.handle_peer_request(now, Caller(from as u64), request);
            }
            Output::FromPeer(to, mut reply) => {
                if let FromPeer::Relayed { records, .. } = &mut reply
                    && self.liar == Some(from)
                {
                    *records = vec![0; records.len()].into();
                }
                self.workers[to.0 as usize].handle_peer_reply(now, reply)
            }
            Output::ToStore(store, _) if *store.name == *"exited" => {}
            Output::ToStore(_, ToStore::Find { .. }) if self.mood == StoreMood::FindsNothing => {}
            Output::ToStore(_, request) if self.mood != StoreMood::Silent => {
                for reply in self.serve(request) {
                    self.workers[from].handle_store_reply(now, reply);
                }
            }
            Output::ToStore(..) => {}
        }
    }

    fn serve(&mut self, request: ToStore) -> Vec<FromStore> {
        if let ToStore::Read { chunks, .. } = &request {
            self.chunks_read += chunks.len();
        }
        let mut replies = self.store.serve(request);
        for reply in replies.iter_mut().filter(|_| self.mood == StoreMood::Swapping) {
            if let FromStore::Records { records, .. } = reply {
                *records = records.slice(records.len().min(80)..);
            }
        }
        replies
    }

    /// Lets the fleet settle, checks a request's answer, and returns its wait and sources.
    fn outcome(&mut self, id: usize) -> (f32, TokenSources) {
        self.run_for(Duration::from_secs(10));
        let request = &self.requests[id];
        let seed = model().recompute(&request.namespace, &request.prompt);
        assert_eq!(request.tokens, (0..4).map(|index| seed.token(index)).collect::<Vec<_>>());
        let (wait, sources) = request.first_token.unwrap();
        assert_eq!((sources.cached() + sources.computed) as usize, request.prompt.len());
        (wait.as_secs_f32(), sources)
    }

    fn ask(&mut self, to: usize, prompt: &[u32], omit: usize, plan: Plan) -> (f32, TokenSources) {
        let id = self.send(to, "acme", prompt, omit, plan);
        self.outcome(id)
    }

    fn warm(workers: usize, prompt: &[u32]) -> Self {
        let mut fleet = Self::new(workers, 200_000);
        fleet.ask(0, prompt, 0, Plan::default());
        fleet
    }
}

fn assert_near(seconds: f32, expected: f32) {
    assert!((expected - 0.011..expected + 0.02).contains(&seconds), "{seconds} s, not {expected}");
}

#[test]
fn a_cold_prompt_keeps_the_compute_pace_and_its_repeat_is_a_hit() {
    let (mut fleet, prompt) = (Fleet::new(1, 200_000), prompt(&[(1, 30_005)]));
    assert_near(fleet.ask(0, &prompt, 0, Plan::default()).0, 2.0);
    let (wait, sources) = fleet.ask(0, &prompt, 28, Plan::default());
    assert_near(wait, 0.0);
    assert_eq!((sources.fast, sources.computed), (30_000, 5));
}

#[test]
fn copies_keep_their_paces() {
    let prompt = prompt(&[(1, 30_000)]);
    let mut fleet = Fleet::warm(3, &prompt);
    let (wait, sources) = fleet.ask(1, &prompt, 0, from_peer(0, 1875));
    assert_near(wait, 0.2);
    assert_eq!(sources.peer, 30_000);
    let (wait, sources) = fleet.ask(2, &prompt, 0, Plan::default());
    assert_near(wait, 0.4);
    assert_eq!(sources.store, 30_000);
}

#[test]
fn copies_share_the_senders_link() {
    let prompt = prompt(&[(1, 30_000)]);
    let mut fleet = Fleet::warm(3, &prompt);
    let ids = [1, 2].map(|to| fleet.send(to, "acme", &prompt, 0, from_peer(0, 1875)));
    assert_near(fleet.outcome(ids[0]).0.max(fleet.outcome(ids[1]).0), 0.4);
}

#[test]
fn a_stranger_misses_in_every_tier() {
    let prompt = prompt(&[(1, 4_000)]);
    let mut fleet = Fleet::warm(2, &prompt);
    for to in [0, 1] {
        let id = fleet.send(to, &format!("other-{to}"), &prompt, 0, from_peer(0, 250));
        assert_eq!(fleet.outcome(id).1.cached(), 0);
    }
}

#[test]
fn an_outline_of_another_tenants_blocks_gets_no_answer_from_them() {
    let prompt = prompt(&[(1, 2_048)]);
    let mut fleet = Fleet::warm(1, &prompt);
    let keys = Namespace::new("acme", "").root(&model()).chain(&prompt).skip(64).collect();
    let job = wire::Job {
        namespace: Namespace::new("globex", ""),
        prompt: Outline { span: Span { chunk: 1, keys }, tokens: Vec::new() },
        output: 0..4,
        batch: Duration::ZERO,
        plan: Plan::default(),
        terms: Terms::default(),
    };
    let (worker, ticket) = (&mut fleet.workers[0], (ROUTER, JobId(9)));
    worker.handle_order(fleet.now, ticket, Order::Run(job.into()));
    worker.poll(fleet.now);
    assert_eq!(
        worker.take_outputs().collect::<Vec<_>>(),
        [Output::Update(ticket, Update::NeedTokens)]
    );
    worker.handle_order(fleet.now, ticket, Order::Tokens(prompt));
    assert_eq!(worker.take_outputs().collect::<Vec<_>>(), [Output::Update(ticket, Update::Failed)]);
}

#[test]
fn an_outline_of_another_tenants_first_block_cannot_keep_its_owner_from_an_answer() {
    let (mut fleet, prompt) = (Fleet::new(1, 200_000), prompt(&[(1, 2_048)]));
    let owner = fleet.send(0, "acme", &prompt, 0, Plan::default());
    fleet.workers[0].handle_order(fleet.now, (ROUTER, JobId(0)), Order::Tokens(prompt.clone()));
    let keys = Namespace::new("acme", "").root(&model()).chain(&prompt).take(1).collect();
    let job = wire::Job {
        namespace: Namespace::new("globex", ""),
        prompt: Outline { span: Span { chunk: 0, keys }, tokens: vec![7; 32] },
        output: 0..4,
        batch: Duration::ZERO,
        plan: Plan::default(),
        terms: Terms { rank: Rank(9), max_wait: Duration::MAX, ..Terms::default() },
    };
    let worker = &mut fleet.workers[0];
    worker.handle_order(fleet.now, (ROUTER, JobId(9)), Order::Run(job.into()));
    let mut endings = Vec::new();
    for _ in 0..1_000 {
        fleet.now += Duration::from_millis(1);
        worker.poll(fleet.now);
        endings.extend(worker.take_outputs().filter_map(|output| match output {
            Output::Update((_, id), Update::Failed) => Some((id, false)),
            Output::Update((_, id), Update::Began { .. }) => Some((id, true)),
            _ => None,
        }));
    }
    assert_eq!(endings, [(JobId(9), false), (JobId(owner as u64), true)]);
}

#[test]
fn a_worker_that_lacks_an_omitted_prefix_asks_for_it() {
    let mut fleet = Fleet::new(1, 200_000);
    assert_eq!(fleet.ask(0, &prompt(&[(1, 9_000)]), 5, Plan::default()).1.computed, 9_000);
}

#[test]
fn damaged_blocks_are_fetched_afresh() {
    let mut fleet = Fleet::warm(2, &prompt(&[(1, 9_600)]));
    fleet.workers[0].corrupt();
    let longer = prompt(&[(1, 9_600), (2, 100)]);
    assert_eq!(fleet.ask(1, &longer, 0, from_peer(0, 600)).1.peer, 0);
    assert_eq!(fleet.ask(0, &longer, 5, Plan::default()).1.fast, 0);
}

#[test]
fn a_lying_or_silent_store_costs_about_one_recompute() {
    let prompt = prompt(&[(1, 30_000)]);
    for mood in [StoreMood::Swapping, StoreMood::Silent] {
        let mut fleet = Fleet::warm(2, &prompt);
        fleet.mood = mood;
        let (wait, sources) = fleet.ask(1, &prompt, 0, Plan { store_to: 1856, ..Plan::default() });
        assert_eq!(sources.computed, 30_000);
        assert!(wait < 2.45, "{wait}");
    }
}

#[test]
fn a_slow_store_does_not_hold_up_a_new_question() {
    let mut fleet = Fleet::new(1, 200_000);
    fleet.mood = StoreMood::Silent;
    for (id, delay_ms) in [(1, 90), (2, 900)] {
        let (now, delay) = (fleet.now, Duration::from_millis(delay_ms));
        (0..50).for_each(|_| fleet.workers[0].delays.store.sample(now, delay));
        let (wait, _) = fleet.ask(0, &prompt(&[(id, 450)]), 0, Plan::default());
        assert!(wait < 0.06, "{wait}");
    }
}

#[test]
fn a_frozen_routers_job_does_not_make_its_worker_look_busy() {
    let mut fleet = Fleet::new(1, 200_000);
    fleet.orphan = Some(fleet.send(0, "acme", &prompt(&[(1, 30_000)]), 1, Plan::default()));
    assert!(!fleet.workers[0].load(fleet.now).compute.is_empty());
    fleet.run_for(Duration::from_secs(1));
    assert!(fleet.workers[0].load(fleet.now).compute.is_empty());
}

#[test]
fn damage_in_the_store_heals() {
    let prompt = prompt(&[(1, 4_000)]);
    let mut fleet = Fleet::warm(3, &prompt);
    fleet.store.records.iter_mut().for_each(|records| records.fill(0));
    assert_eq!(fleet.ask(1, &prompt, 0, Plan::default()).1.computed, 4_000);
    assert_eq!(fleet.ask(2, &prompt, 0, Plan::default()).1.store, 4_000);
}

#[test]
fn a_frozen_peer_gives_way_to_the_store() {
    let prompt = prompt(&[(1, 30_000)]);
    let mut fleet = Fleet::warm(2, &prompt);
    fleet.frozen = Some(0);
    let (wait, sources) = fleet.ask(1, &prompt, 0, from_peer(0, 1875));
    assert!(wait < 0.85 && sources.store == 30_000, "{wait} {sources:?}");
}

#[test]
fn most_of_a_long_jobs_work_outlives_its_worker() {
    let (mut fleet, prompt) = (Fleet::new(2, 200_000), prompt(&[(1, 160_000)]));
    fleet.send(0, "acme", &prompt, 0, Plan::default());
    fleet.run_for(Duration::from_secs(8));
    fleet.frozen = Some(0);
    let (_, sources) = fleet.ask(1, &prompt, 0, Plan::default());
    assert!(sources.store > 6 * 15_000, "{sources:?}");
}

#[test]
fn a_job_that_reads_its_own_blocks_back_reports_no_hit() {
    let mut fleet = Fleet::new(1, 200_000);
    let id = fleet.send(0, "acme", &prompt(&[(1, 40_000)]), 0, Plan::default());
    fleet.run_for(Duration::from_secs(2));
    fleet.workers[0].reset();
    assert_eq!(fleet.outcome(id).1.computed, 40_000);
    assert!(fleet.workers[0].counts().tokens_store > 0);
}

#[test]
fn a_prefix_in_flight_is_computed_once() {
    let mut fleet = Fleet::new(2, 200_000);
    let ids =
        [(0, Plan::default()), (0, Plan::default()), (1, from_peer(0, 1856))].map(|(to, plan)| {
            let tail = fleet.requests.len() as u32 + 2;
            fleet.send(to, "acme", &prompt(&[(1, 30_000), (tail, 160)]), 0, plan)
        });
    let outcomes = ids.map(|id| fleet.outcome(id));
    assert_eq!(outcomes.map(|(_, sources)| sources.computed), [30_160, 160, 160]);
    assert!(outcomes.iter().all(|&(wait, _)| wait < 2.1));
}

#[test]
fn workers_that_plan_on_each_other_do_not_deadlock() {
    let (mut fleet, prompt) = (Fleet::new(2, 200_000), prompt(&[(1, 15_000)]));
    let ids = [0, 1].map(|to| fleet.send(to, "acme", &prompt, 0, from_peer(1 - to, 896)));
    assert!(ids.iter().all(|&id| fleet.outcome(id).0 < 1.1));
}

#[test]
fn a_job_whose_router_is_frozen_holds_up_no_other() {
    for (to, plan) in [(0, Plan::default()), (1, from_peer(0, 256))] {
        let mut fleet = Fleet::warm(2, &prompt(&[(1, 1_100)]));
        // Its second chunk is named by key, but nobody holds all of it.
        let longer = prompt(&[(1, 4_096)]);
        fleet.orphan = Some(fleet.send(0, "acme", &longer, 1, Plan::default()));
        assert!(fleet.ask(to, &longer, 0, plan).0 < 0.6);
    }
}

#[test]
fn a_frozen_routers_jobs_end_at_their_deadline_however_late_they_asked_for_tokens() {
    // They lack the same blocks, so each waits for the store, and then asks, in its turn.
    let mut fleet = Fleet::warm(1, &prompt(&[(1, 1_100)]));
    for _ in 0..20 {
        fleet.send(0, "acme", &prompt(&[(1, 4_096)]), 1, Plan::default());
    }
    let worker = &mut fleet.workers[0];
    let jobs_after = |millis: u64| {
        for _ in 0..millis {
            fleet.now += Duration::from_millis(1);
            worker.poll(fleet.now);
        }
        worker.jobs()
    };
    assert_eq!([9_000, 1_000].map(jobs_after), [20, 0]);
}

#[test]
fn a_job_waits_for_only_one_of_a_frozen_routers_many_jobs() {
    let (mut fleet, prompt) = (Fleet::new(1, 200_000), prompt(&[(1, 2_048)]));
    let keys: Vec<_> = Namespace::new("acme", "").root(&model()).chain(&prompt).collect();
    let (worker, frozen) = (&mut fleet.workers[0], Caller(0));
    for rank in 0..=40 {
        let (router, keys, tokens) = match rank {
            40 => (ROUTER, Vec::new(), prompt.clone()),
            _ => (frozen, keys.clone(), Vec::new()),
        };
        let job = wire::Job {
            namespace: Namespace::new("acme", ""),
            prompt: Outline { span: Span { chunk: 0, keys }, tokens },
            output: 0..4,
            batch: Duration::ZERO,
            plan: Plan::default(),
            terms: Terms { rank: Rank(rank), max_wait: Duration::MAX, ..Terms::default() },
        };
        worker.handle_order(fleet.now, (router, JobId(rank)), Order::Run(job.into()));
    }
    for _ in 0..600 {
        fleet.now += Duration::from_millis(1);
        worker.poll(fleet.now);
    }
    let is_answer = |it| matches!(it, Output::Update((ROUTER, _), Update::Began { .. }));
    assert!(worker.take_outputs().any(is_answer));
}

#[test]
fn a_twin_of_lower_rank_that_comes_later_is_not_counted_twice() {
    let (mut fleet, prompt) = (Fleet::new(1, 200_000), prompt(&[(1, 16_000)]));
    for rank in [2, 1] {
        let terms = Terms { rank: Rank(rank), max_wait: Duration::MAX, ..Terms::default() };
        let job = wire::Job {
            namespace: Namespace::new("acme", ""),
            prompt: Outline { span: Span::default(), tokens: prompt.clone() },
            output: 0..4,
            batch: Duration::ZERO,
            plan: Plan::default(),
            terms,
        };
        fleet.workers[0].handle_order(fleet.now, (ROUTER, JobId(rank)), Order::Run(job.into()));
        fleet.workers[0].poll(fleet.now);
    }
    assert_eq!(fleet.workers[0].load(fleet.now).compute.seconds(), 16_000.0 / 15_000.0);
}

#[test]
fn only_a_large_prompt_reports_its_own_compute_and_not_its_time_in_the_queue() {
    let mut fleet = Fleet::new(1, 200_000);
    let small = fleet.send(0, "acme", &prompt(&[(1, 45_000)]), 0, Plan::default());
    let large = fleet.send(0, "acme", &prompt(&[(2, 180_000)]), 0, Plan::default());
    fleet.run_for(Duration::from_secs(8));
    assert_eq!(fleet.requests[small].own, Duration::ZERO);
    assert!((4.4..5.1).contains(&fleet.requests[large].own.as_secs_f32()));
    assert_near(fleet.outcome(large).0, 15.0);
}

#[test]
fn a_short_job_passes_a_long_one() {
    let mut fleet = Fleet::new(1, 200_000);
    fleet.send(0, "acme", &prompt(&[(1, 30_000)]), 0, Plan::default());
    fleet.run_for(Duration::from_millis(300));
    assert!(fleet.ask(0, &prompt(&[(2, 300)]), 0, Plan::default()).0 < 0.03);
}

#[test]
fn a_job_that_would_wait_too_long_is_refused_at_once() {
    let mut fleet = Fleet::new(1, 200_000);
    for id in 1..=4 {
        fleet.send(0, "acme", &prompt(&[(id, 30_000)]), 0, Plan::default());
    }
    fleet.run_for(Duration::from_millis(1));
    let refused: Vec<_> = fleet.requests.iter().map(|request| request.was_refused).collect();
    assert_eq!(refused, [false, false, false, true]);
}

#[test]
fn a_flood_holds_up_nobody() {
    let mut fleet = Fleet::new(1, 200_000);
    (fleet.standing.usage, fleet.standing.is_overloaded) = (6.0, true);
    for id in 1..=3 {
        fleet.send(0, "noisy", &prompt(&[(id, 30_000)]), 0, Plan::default());
    }
    fleet.run_for(Duration::from_secs(1));
    fleet.standing.usage = 0.0;
    assert_near(fleet.ask(0, &prompt(&[(4, 60_000)]), 0, Plan::default()).0, 4.0);
}

#[test]
fn an_accepted_answer_does_not_wait_behind_new_work_for_a_prefix_that_a_batch_job_began() {
    let (mut fleet, shared) = (Fleet::new(1, 200_000), prompt(&[(1, 30_000)]));
    fleet.standing.priority = Priority::Batch;
    fleet.send(0, "acme", &shared, 0, Plan::default());
    fleet.standing.priority = Priority::Interactive;
    fleet.send(0, "globex", &prompt(&[(2, 15_000)]), 0, Plan::default());
    fleet.standing.priority = Priority::Accepted;
    assert_near(fleet.ask(0, &shared, 0, Plan::default()).0, 2.0);
}

#[test]
fn a_cancelled_job_stops_computing() {
    let mut fleet = Fleet::new(1, 200_000);
    fleet.send(0, "acme", &prompt(&[(1, 30_000)]), 0, Plan::default());
    fleet.run_for(Duration::from_millis(100));
    fleet.workers[0].router_lost(fleet.now, ROUTER);
    fleet.run_for(Duration::from_secs(3));
    assert!(fleet.workers[0].counts().tokens_computed < 2_000);
    let load = fleet.workers[0].load(fleet.now);
    assert_eq!((load.compute.seconds(), load.memory.used), (0.0, 0));
}

#[test]
fn a_prompt_larger_than_the_cache_is_answered_and_then_evicted_leaves_first() {
    let (mut fleet, prompt) = (Fleet::new(1, 200), prompt(&[(1, 16_000)]));
    fleet.ask(0, &prompt, 0, Plan::default());
    let keys: Vec<_> = Namespace::new("acme", "").root(&model()).chain(&prompt).collect();
    assert_eq!((fleet.workers[0].blocks(), fleet.workers[0].held(&keys)), (192, 192));
}

#[test]
fn a_reset_or_a_spill_under_a_running_job_changes_no_answer() {
    let upsets: [fn(&mut Worker<StandIn>); 3] = [Worker::reset, Worker::spill_all, Worker::corrupt];
    for upset in upsets {
        let mut fleet = Fleet::warm(1, &prompt(&[(1, 4_000)]));
        let id = fleet.send(0, "acme", &prompt(&[(1, 4_000), (2, 9_001)]), 2, Plan::default());
        fleet.run_for(Duration::from_millis(200));
        upset(&mut fleet.workers[0]);
        fleet.outcome(id);
        assert!(!fleet.workers[0].is_spilling());
    }
}
