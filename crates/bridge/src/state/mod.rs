//! What a rank's watch and jobs share.

mod keeping;
mod own;
mod process;
mod scales;
mod tries;
mod unused;
mod weights;

use std::collections::{HashMap, HashSet};
use std::ops::{Deref, Range};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use quillpath_core::ledger::{Keeper, Ledger};
use quillpath_core::model::ModelSpec;
use quillpath_core::offer::{EngineKind, NOBODY, Offer};
use quillpath_core::task::Task;
use quillpath_core::wire::{Bridged, JobId, Load, Relay};
use quillpath_core::{BLOCK_TOKENS, Namespace, Seeds, ShortHash, Tenant, Time};
use quillpath_engine::{
    Agreement, Alarm, Evidence, Mirror, Pulse, Queue, SaltCheck, Sharing, Stamp, Ticket, Turn,
};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use quillpath_blocks::Mover;
use quillpath_node::clock::now;
use quillpath_node::link::Network;
use quillpath_node::uplink::{RouterId, Uplink};

pub use self::own::{PROBE, Planted, TRIAL_PATIENCE, is_hit, new_salt, random_tokens};
use self::scales::Scales;
use self::tries::Tries;
pub use self::unused::Unused;
use crate::args::Args;
use crate::engine::{Engine, Listing, Reading};
use crate::facts::EngineFacts;
use crate::metrics::Metrics;

/// An engine does not say whose blocks it has, so `/explain` knows so many of the latest tenants.
const LATEST_SEEDS: usize = 8192;

/// One engine as a worker, or one of its data-parallel ranks.
pub struct Bridge {
    pub args: Args,
    pub model: ModelSpec,
    pub engine: Arc<Engine>,
    pub uplink: Uplink,
    pub network: Network,
    /// What every bridge of its group tells routers that it is.
    shared_id: Option<u32>,
    /// Held while the engine's record is being saved. It has when the last try ended and which entry
    /// of `--routers` did not answer, if it failed for that.
    pub saving: tokio::sync::Mutex<Option<(Time, usize)>>,
    process: Process,
    pub mover: Option<Arc<Mover>>,
    pub state: Mutex<State>,
    pub is_up: watch::Sender<bool>,
    pub signals: Signals,
    pub metrics: Arc<Metrics>,
}

/// Lets the tasks tell each other of news.
#[derive(Default)]
pub struct Signals {
    /// A replay is wanted at once, as when a live batch was out of turn.
    pub gap: Notify,
    /// Batches arrive only by replay.
    pub deaf: Notify,
    pub replaced: Notify,
    /// The queue wants to be woken at another time.
    pub rescheduled: Notify,
}

pub struct State {
    pub mirror: Mirror,
    pub queue: Queue,
    pub alarm: Alarm,
    /// By the path of the requests.
    pub agreements: HashMap<String, Agreement>,
    pub facts: EngineFacts,
    /// Counts the times that those were replaced.
    pub run: u64,
    /// The engine's record, as a router last had it on its disk.
    pub saved: Keeper,
    pub seeds: Seeds,
    /// The pending trial is of an engine that was serving and is not known to be dead, so jobs wait for it.
    pub is_retried: bool,
    /// Until then, sessions wait for the trial that follows a takeover, and so keep their cache.
    pub keeps_sessions_until: Time,
    /// Whether an earlier bridge found that the engine lets hits pass. It spares the first trial.
    pub inherited_passing: Option<bool>,
    /// A trial's prompt that has hit, by which an engine without events shows that it has forgotten.
    pub keepsake: Option<Planted>,
    /// When that was last asked for, and the prompt tokens that have been admitted since.
    pub keepsake_age: (Stamp, u64),
    pub pulse: Pulse,
    pub scales: Scales,
    pub jobs: HashMap<(RouterId, JobId), Job>,
    /// The bridge's own requests that are in the engine.
    pub own_requests: u32,
    pub tries: Tries,
    /// The jobs that have yet to go to the engine, and those whose streams have begun.
    pub turns: HashMap<Ticket, mpsc::Sender<Turn>>,
    pub streaming: HashSet<Ticket>,
    pub admitted: u64,
    /// Whether the engine has ever counted a request's hits. If so, no count means none.
    counts_hits: bool,
    /// It has answered, and never with such a count.
    was_uncounted: bool,
    /// Until the first probe, the salts that requests should carry are not known.
    pub has_probed: bool,
    pub is_stopping: bool,
    /// It drains too, but may be given work again.
    pub is_resting: bool,
    /// The same, by an operator's order.
    pub is_drained: bool,
    /// The engine has lately shown all its signs of life.
    is_vouched: bool,
}

/// Dropping it cancels the job.
pub struct Job {
    pub _wanted: oneshot::Sender<()>,
    pub ticket: Ticket,
    pub tokens: Option<oneshot::Sender<Vec<u32>>>,
    pub kv_ticket: Option<oneshot::Sender<Unused>>,
    /// The time in which that ticket's blocks should come.
    pub copy: Option<Range<Time>>,
    /// The uncached prompt tokens that the engine has been sent.
    pub computed: u32,
    /// Its prompt's blocks, if some are to be loaded.
    pub loading: Vec<ShortHash>,
}

impl State {
    fn new(model: &ModelSpec, kind: EngineKind, args: &Args, engine: &Engine) -> Self {
        let (version, has_events) = (args.weights_version.as_deref(), args.engine_events.is_some());
        let evidence = match kind {
            _ if has_events => Evidence::Events,
            EngineKind::LlamaCpp => Evidence::Slots,
            _ => Evidence::Served,
        };
        Self {
            mirror: Mirror::new(model.clone(), version, evidence, fastrand::u64(..))
                .of_radix_tree(kind.is_sglang()),
            queue: Queue::default(),
            alarm: Alarm::default(),
            agreements: HashMap::new(),
            facts: EngineFacts::new(args, &model.name, engine),
            run: 0,
            saved: Keeper::default(),
            seeds: Seeds::new(LATEST_SEEDS),
            is_retried: false,
            keeps_sessions_until: Time::ZERO,
            inherited_passing: None,
            keepsake: None,
            keepsake_age: Default::default(),
            pulse: Pulse::new(now(), !args.let_engine_idle),
            scales: Scales::default(),
            jobs: HashMap::new(),
            own_requests: 0,
            tries: Tries::default(),
            turns: HashMap::new(),
            streaming: HashSet::new(),
            admitted: 0,
            counts_hits: false,
            was_uncounted: false,
            has_probed: !has_events,
            is_stopping: false,
            is_resting: false,
            is_drained: false,
            is_vouched: false,
        }
    }

    fn is_tried(&self) -> bool {
        self.is_retried || self.facts.isolation.check() != SaltCheck::Pending
    }

    pub fn is_draining(&self) -> bool {
        self.is_stopping || self.is_resting || self.is_drained
    }

    /// Whether requests that have no other engine should wait here, though this one is down.
    pub fn may_wake(&self) -> bool {
        self.is_tried() && self.pulse.is_frozen(now()) && !self.is_draining()
    }

    pub fn jobs_in_engine(&self) -> usize {
        self.jobs.len().saturating_sub(self.turns.len())
    }

    /// Whether its streams should go on elsewhere. Only a prompt can explain a long step.
    pub fn seems_frozen(&self, now: Time) -> bool {
        let only_decodes = self.jobs_in_engine() <= self.streaming.len();
        !self.pulse.is_answering(now) && self.pulse.awaited_until(now).is_none()
            || self.queue.is_stalled()
            || only_decodes && self.pulse.has_missed_steps(now)
    }

    /// Whether the router's tokens for a request are likely to be the engine's.
    pub fn agrees_on(&self, relay: &Relay) -> bool {
        relay.is_rendered && self.agreements.get(&relay.path).is_some_and(|it| it.is_trusted())
    }

    /// Lets a request expect to hit what others are loading, which its router cannot know of.
    /// Returns its own blocks if it `loads` too.
    pub fn join_loads(&self, relay: &mut Relay, loads: bool) -> Vec<ShortHash> {
        if !self.queue.moves_blocks() {
            return Vec::new();
        }
        for job in self.jobs.values() {
            let shared = job.loading.iter().zip(&relay.short_hashes).take_while(|(a, b)| a == b);
            relay.cached_anywhere =
                relay.cached_anywhere.max((shared.count() * BLOCK_TOKENS) as u32);
        }
        if loads { relay.short_hashes.clone() } else { Vec::new() }
    }

    /// Forgets a job, which cancels it. Returns the tokens that were computed for it.
    pub fn end_job(&mut self, job: (RouterId, JobId)) -> u32 {
        self.jobs.remove(&job).map_or(0, |job| job.computed)
    }

    pub fn set_seats(&mut self, seats: Option<u32>) {
        self.facts.seats = seats;
        self.queue.declare_seats(seats);
    }

    /// The hits of a request by the engine's account. Older engines leave out a count of zero.
    pub fn hits(&mut self, reported: Option<u32>) -> Option<u32> {
        self.counts_hits |= reported.is_some();
        self.was_uncounted = !self.counts_hits;
        reported.or(self.counts_hits.then_some(0))
    }
}

impl Bridge {
    pub fn new(
        args: Args,
        model: ModelSpec,
        kind: EngineKind,
        engine: Engine,
        (uplink, network): (Uplink, Network),
        mover: Option<Arc<Mover>>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State::new(&model, kind, &args, &engine)),
            is_up: watch::Sender::new(false),
            signals: Signals::default(),
            shared_id: args.group.as_ref().map(|_| {
                (engine.target.key_in_ledger() as u32).wrapping_add(engine.rank.unwrap_or(0).into())
            }),
            args,
            model,
            engine: engine.into(),
            uplink,
            network,
            saving: Default::default(),
            process: Default::default(),
            mover,
            metrics,
        })
    }

    /// Changes the state, then gives the engine whatever it has room for and tells the routers.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut guard = self.state.lock();
        let (now, wake_at) = (now(), guard.queue.wake_at(now()));
        let result = change(&mut guard);
        let State { queue, mirror, turns, .. } = &mut *guard;
        while let Some((ticket, turn)) = queue.next_turn(now, |chunk_hash| mirror.holds(chunk_hash))
        {
            // A job has one turn at a time, and leaves the queue before it drops its receiver.
            turns.get(&ticket).and_then(|job| job.try_send(turn).ok());
        }
        if queue.wake_at(now) != wake_at {
            self.signals.rescheduled.notify_one();
        }
        drop(guard);
        self.uplink.changed();
        result
    }

    /// Brings whatever depends on the time up to date.
    pub fn refresh(&self) {
        self.current_run();
        let load_speeds = self.mover.as_ref().and_then(|mover| mover.speeds());
        let mut state = self.state.lock();
        let now = now();
        let moved_blocks = state.queue.moves_blocks();
        state.queue.set_load_speeds(load_speeds);
        let was = (state.is_vouched, state.queue.is_stalled());
        let State { queue, pulse, jobs, .. } = &mut *state;
        pulse.tick(now, !jobs.is_empty());
        pulse.expect(now, queue);
        queue.review(now, pulse);
        let is_up = state.has_probed && state.pulse.is_answering(now);
        let is_vouched = is_up && !state.pulse.declines() && state.pulse.has_published(now);
        state.is_vouched = is_vouched;
        let is_stalled = state.queue.is_stalled();
        let is_mirrored = !state.mirror.has_events() || state.pulse.is_mirrored(now);
        let credit_changed = state.mirror.expire(now, is_vouched && is_mirrored);
        if state.pulse.wants_replay(now) {
            self.signals.gap.notify_one();
        }
        drop(state);
        let up_changed = self.is_up.send_if_modified(|up| std::mem::replace(up, is_up) != is_up);
        match (up_changed, is_up) {
            (true, true) => tracing::info!("the engine is answering"),
            (true, false) => tracing::warn!("the engine has stopped answering"),
            (false, _) => {}
        }
        match (was.1, is_stalled) {
            (false, true) if is_up => tracing::warn!("the engine has stalled"),
            (true, false) => tracing::info!("the engine is taking steps"),
            _ => {}
        }
        let pulse_changed = up_changed || was != (is_vouched, is_stalled);
        if credit_changed || pulse_changed || moved_blocks != load_speeds.is_some() {
            self.uplink.changed_urgently();
        }
    }

    /// Tells the ledger what the engine's run has shown, even if the operator has said otherwise.
    pub fn renew_record(&self) {
        let (engine, kept) =
            self.change(|it| (it.facts.isolation.engine(), it.facts.isolation.to_record()));
        self.add_to_record(engine, kept);
    }

    pub fn heed(&self, state: &mut State, ledger: &Ledger) {
        state.facts.isolation.follow(ledger);
        let shares_cache = self.args.trust_engine_cache;
        if ledger.nonce().is_some_and(|nonce| state.mirror.follow_nonce(nonce, shares_cache)) {
            self.signals.gap.notify_one();
        }
    }

    pub fn heed_drain(&self) {
        let is_drained = self.uplink.is_drained(self.shared_id);
        if std::mem::replace(&mut self.state.lock().is_drained, is_drained) != is_drained {
            tracing::info!(is_drained, "following an operator's order");
            self.uplink.changed_urgently();
        }
    }

    /// Another process may now stand behind the engine's address, with other settings.
    pub fn engine_replaced(&self) {
        let mut state = self.state.lock();
        state.queue.doubt_seats();
        let facts = state.facts.of_next_run();
        self.begin_run(state, facts, false);
    }

    /// Any silence ends a run, so ask this before believing the facts.
    pub fn current_run(&self) -> u64 {
        if self.state.lock().pulse.has_fallen_silent(now()) {
            self.doubt_engine();
        }
        self.state.lock().run
    }

    /// The engine is a stranger until it has been listed and tried again. Answers that it has begun
    /// go on.
    pub fn doubt_engine(&self) {
        let state = self.state.lock();
        let is_barred = matches!(state.facts.isolation.sharing(), Sharing::Refused(_));
        let (facts, jobs_wait) = (state.facts.doubted(), state.is_tried() && !is_barred);
        if state.facts.isolation.check() != SaltCheck::Pending {
            tracing::info!("the engine may have been replaced, so its salts are tried again");
        }
        self.begin_run(state, facts, jobs_wait);
    }

    /// The process that passed the trial may have gone.
    pub fn doubt_trial(&self) {
        self.state.lock().scales.doubt();
        if self.facts().isolation.has_pass() {
            self.doubt_engine();
        }
    }

    fn begin_run(&self, mut state: MutexGuard<State>, facts: EngineFacts, jobs_wait: bool) {
        state.queue.declare_seats(facts.seats);
        (state.facts, state.is_retried) = (facts, jobs_wait);
        state.run += 1;
        state.scales.doubt();
        drop(state);
        self.signals.replaced.notify_waiters();
        self.uplink.changed_urgently();
    }

    pub fn facts(&self) -> impl Deref<Target = EngineFacts> {
        MutexGuard::map(self.state.lock(), |state| &mut state.facts)
    }

    pub fn name_at_engine(&self) -> String {
        self.facts().name_at_engine()
    }

    pub fn is_serving(&self, state: &State) -> bool {
        self.is_healthy(state) && state.is_tried() && state.pulse.takes_requests(now())
    }

    fn is_healthy(&self, state: &State) -> bool {
        *self.is_up.borrow() && !state.pulse.declines()
    }

    pub fn takes_jobs(&self, state: &State) -> bool {
        self.is_serving(state) && !state.is_draining()
    }

    pub fn current_load(&self) -> Load {
        let state = self.state.lock();
        let Listing {
            kind,
            window,
            aliases,
            adapters,
            cannot_force_calls,
            reasoning,
            withheld,
            ..
        } = state.facts.listing.clone();
        let mut unserved = state.facts.unserved;
        if self.engine.task != Task::Generate {
            unserved.insert(Task::Generate);
        }
        let role = state.facts.role();
        let version = self.args.weights_version.as_deref().filter(|_| role.is_some());
        let sharing = state.facts.isolation.sharing();
        let holder = match &sharing {
            Sharing::Owned(owner) => Some(owner.clone()),
            Sharing::Refused(_) => Some(Tenant::new(NOBODY)),
            Sharing::Untried | Sharing::Salted | Sharing::Uncached => None,
        };
        let offer = Offer {
            kind,
            window,
            sample: state.facts.listing.sample.clone(),
            aliases,
            adapters: adapters.keys().cloned().collect(),
            withheld,
            cannot_force_calls,
            reasoning,
            only_tenant: state.facts.isolation.only_tenant().map(str::to_owned),
            ignores_salts: holder.is_some(),
            holder,
            trouble: state.facts.trouble(),
            version: self.args.weights_version.clone(),
            session_percent: self.args.session_percent,
            moves_blocks: state.queue.moves_blocks(),
            block_kinds: self.mover.iter().flat_map(|it| it.block_kinds()).collect(),
            hides_hits: state.facts.listing.hides_hits
                || kind == EngineKind::Vllm && state.was_uncounted,
            lacks_events: !state.mirror.has_events(),
            unserved,
            ignores_prompt_ids: self.engine.ignores_prompt_ids(),
            role,
            weights: version.map(|it| state.facts.listing.label(it, None)),
            print: state.scales.print.clone(),
            adapter_paths: state.facts.listing.role.map(|_| adapters).unwrap_or_default(),
        };
        let mut load = state.queue.load(now());
        load.in_flight.retain(|_| state.is_vouched);
        if state.is_draining() {
            // Whoever waits for its end needs them all, with or without a seat.
            load.seats.used = state.jobs.len() as u64;
        }
        Load {
            offer: Some(offer.into()),
            down: !self.is_serving(&state),
            // Routers then prefer any other engine.
            stalled: load.stalled
                || state.may_wake()
                || state.is_retried && now() >= state.keeps_sessions_until,
            draining: state.is_draining(),
            engine: Some(Bridged {
                is_healthy: self.is_healthy(&state),
                shared_id: self.shared_id,
                may_wake: state.may_wake(),
                cache: state.mirror.cache_use(),
            }),
            ..load
        }
    }
}

#[derive(Default)]
struct Process {
    /// Held during a check, so that all who wait for that share the next.
    turn: tokio::sync::Mutex<()>,
    known: parking_lot::Mutex<Known>,
}

#[derive(Default)]
struct Known {
    asked: Time,
    reading: Reading,
    /// Whose prompt was the last to be let through. Another of theirs can hit no stranger's.
    last: Option<Namespace>,
}
