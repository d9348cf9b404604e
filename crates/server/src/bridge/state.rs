//! What a bridge's tasks share, and the face that it shows to routers.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quillpath_core::mirror::{
    Alarm, Entry, Isolation, Mirror, Pulse, Queue, SaltCheck, Ticket, Turn,
};
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Event, JobId, Load, Order, Relay, Update};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::Args;
use super::engine::Engine;
use super::job::Job;
use super::metrics::Metrics;
use super::watch::Signals;
use crate::clock::now;
use crate::uplink::{Holder, RouterId, RouterLink, Uplink};

pub struct Bridge {
    this: Weak<Self>,
    pub model: ModelSpec,
    pub engine: Engine,
    pub uplink: Uplink,
    pub state: Mutex<State>,
    pub is_up: watch::Sender<bool>,
    pub signals: Signals,
    pub metrics: Metrics,
}

pub struct State {
    pub mirror: Mirror,
    pub queue: Queue,
    pub alarm: Alarm,
    pub isolation: Isolation,
    pub turns: HashMap<Ticket, mpsc::Sender<Turn>>,
    pub jobs: HashMap<(RouterId, JobId), Handle>,
    pub pulse: Pulse,
    pub max_model_len: Option<u32>,
    /// Whether the engine has ever counted a request's hits. If so, no count means none.
    counts_hits: bool,
    /// Until the first probe, the salts that requests should carry are not known.
    pub has_probed: bool,
    pub is_stopping: bool,
}

/// Dropping it cancels the job.
pub struct Handle {
    _wanted: oneshot::Sender<()>,
    tokens: Option<oneshot::Sender<Vec<u32>>>,
}

impl State {
    fn new(model: &ModelSpec, args: &Args) -> Self {
        Self {
            mirror: Mirror::new(model.clone(), fastrand::u64(..)),
            queue: Queue::default(),
            alarm: Alarm::default(),
            isolation: Isolation::new(args.tenant.clone()),
            turns: HashMap::new(),
            jobs: HashMap::new(),
            pulse: Pulse::new(now(), !args.let_engine_idle),
            max_model_len: None,
            counts_hits: false,
            has_probed: false,
            is_stopping: false,
        }
    }

    /// The hits of a request by the engine's account. Older engines leave out a count of zero.
    pub fn hits(&mut self, reported: Option<u32>) -> Option<u32> {
        self.counts_hits |= reported.is_some();
        reported.or(self.counts_hits.then_some(0))
    }
}

impl Bridge {
    pub fn new(model: ModelSpec, engine: Engine, uplink: Uplink, args: &Args) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            state: Mutex::new(State::new(&model, args)),
            is_up: watch::Sender::new(false),
            signals: Signals::default(),
            metrics: Metrics::default(),
            model,
            engine,
            uplink,
        })
    }

    /// Changes the state, then gives the engine whatever it has room for and tells the routers.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut guard = self.state.lock();
        let result = change(&mut guard);
        let State { queue, mirror, turns, .. } = &mut *guard;
        while let Some((ticket, turn)) = queue.next_turn(now(), |mark| mirror.holds(mark)) {
            // A job has one turn at a time, and leaves the queue before it drops its receiver.
            turns.get(&ticket).and_then(|job| job.try_send(turn).ok());
        }
        drop(guard);
        self.uplink.changed();
        result
    }

    /// Brings whatever depends on the time up to date.
    pub fn refresh(&self) {
        let mut state = self.state.lock();
        let now = now();
        let is_up = state.has_probed && state.pulse.is_alive(now, state.queue.given());
        let is_vouched = is_up && !state.pulse.declines() && state.pulse.has_published(now);
        let credit_changed = state.mirror.expire(now, is_vouched);
        self.metrics.sample(&state, is_up);
        drop(state);
        let up_changed = self.is_up.send_if_modified(|up| std::mem::replace(up, is_up) != is_up);
        match (up_changed, is_up) {
            (true, true) => tracing::info!(model = self.model.name, "the engine is serving"),
            (true, false) => tracing::warn!("the engine has stopped answering"),
            (false, _) => {}
        }
        if credit_changed || up_changed {
            self.uplink.changed_urgently();
        }
    }

    /// Another process may now stand behind the engine's address, with other settings.
    pub fn engine_replaced(&self) {
        self.state.lock().isolation.record(SaltCheck::Pending);
        self.signals.replaced.notify_waiters();
    }

    pub async fn engine_lost(&self) {
        let _ = self.is_up.subscribe().wait_for(|is_up| !is_up).await;
    }

    pub fn takes_jobs(&self, state: &State) -> bool {
        let is_tried = state.isolation.check() != SaltCheck::Pending;
        *self.is_up.borrow() && is_tried && !state.pulse.declines() && !state.is_stopping
    }

    pub fn current_load(&self) -> Load {
        let state = self.state.lock();
        Load { draining: !self.takes_jobs(&state), ..state.queue.load(now()) }
    }

    fn start(&self, router: &RouterLink, id: JobId, mut relay: Box<Relay>) {
        let mut entry = Entry {
            tenant: relay.namespace.tenant.tag(),
            prompt_tokens: relay.prompt_tokens,
            cached: relay.expected_cached,
            cached_anywhere: relay.cached_anywhere,
            marks: std::mem::take(&mut relay.marks),
            body_bytes: relay.body.len(),
            terms: relay.terms,
        };
        let bridge = self.this.upgrade().expect("the bridge is in use");
        let mut state = self.state.lock();
        entry.correct(|mark| state.mirror.holds(mark));
        let uncached = entry.remaining();
        let admitted = self.takes_jobs(&state).then(|| state.queue.admit(now(), entry));
        let Some(ticket) = admitted.flatten() else {
            drop(state);
            let refusal = Update::Refused(Box::new(self.current_load()));
            self.metrics.ended(&refusal);
            return router.send(id, refusal);
        };
        let ((give_turn, turns), (give_tokens, tokens)) = (mpsc::channel(1), oneshot::channel());
        state.turns.insert(ticket, give_turn);
        let (wanted, cancelled) = oneshot::channel();
        state.jobs.insert((router.id(), id), Handle { _wanted: wanted, tokens: Some(give_tokens) });
        drop(state);
        let arrived = Instant::now();
        let job =
            Job { bridge, router: router.clone(), id, ticket, relay, uncached, arrived, turns };
        tokio::spawn(async move {
            tokio::select! {
                () = job.run(tokens) => {}
                _ = cancelled => {}
            }
        });
    }
}

impl Holder for Bridge {
    fn take_events(&self) -> Vec<Event> {
        // A report renews routers' leases, and after a pause it may run before any timer.
        self.refresh();
        self.state.lock().mirror.take_events()
    }

    fn snapshot(&self) -> (Vec<Event>, Vec<Event>) {
        let mut state = self.state.lock();
        (state.mirror.take_events(), state.mirror.contents())
    }

    fn load(&self) -> Option<Load> {
        Some(self.current_load())
    }

    fn order(&self, router: &RouterLink, id: JobId, order: Order) {
        match order {
            Order::Relay(relay) => self.start(router, id, relay),
            Order::Tokens(tokens) => {
                let mut state = self.state.lock();
                let job = state.jobs.get_mut(&(router.id(), id)).and_then(|job| job.tokens.take());
                job.and_then(|job| job.send(tokens).ok());
            }
            Order::Cancel => drop(self.state.lock().jobs.remove(&(router.id(), id))),
            Order::Run(_) => router.send(id, Update::Failed),
            Order::Plan(_) => {}
        }
    }

    fn router_lost(&self, router: RouterId) {
        let mut state = self.state.lock();
        state.jobs.retain(|&(sender, _), _| sender != router);
    }
}
