//! The face that a bridge shows to routers: it admits their jobs, and reports to them.

use std::ops::Deref;
use std::sync::Arc;

use quillpath_blocks::Permit;
use quillpath_core::ledger::Retired;
use quillpath_core::task::Task;
use quillpath_core::wire::{Event, JobId, Leg, Load, Order, Plan, Relay, Remains, Update};
use quillpath_core::{BLOCK_TOKENS, CHUNK_BLOCKS};
use quillpath_engine::{Entry, Sharing, Ticket};
use quillpath_node::clock::now;
use quillpath_node::uplink::{Holder, RouterId, RouterLink};
use tokio::sync::{mpsc, oneshot};
use xxhash_rust::xxh3::xxh3_64;

use crate::handle::{Admitted, Handle};
use crate::relay::{CountTurns, Inbox, RelayJob};
use crate::state::{Bridge, Job, Unused};

pub struct Jobs {
    bridge: Arc<Bridge>,
    counts: Arc<CountTurns>,
}

impl Deref for Jobs {
    type Target = Bridge;

    fn deref(&self) -> &Bridge {
        &self.bridge
    }
}

impl Jobs {
    pub fn new(bridge: Arc<Bridge>) -> Arc<Self> {
        Arc::new(Self { bridge, counts: Arc::default() })
    }

    fn start(&self, router: &RouterLink, id: JobId, mut relay: Box<Relay>) {
        let mut state = self.state.lock();
        // Its router has sent the ledger before it, though that may not have been acted on yet.
        self.heed(&mut state, &self.uplink.ledger().get());
        state.seeds.note(relay.namespace.tenant.owner(), relay.namespace.tenant.seed(), |_| false);
        let task = Task::at(&relay.path).unwrap_or(Task::Generate);
        let sharing = state.facts.isolation.sharing_of(task);
        let (is_cold, tried_run) =
            (sharing == Sharing::Uncached, (sharing != Sharing::Untried).then_some(state.run));
        if is_cold {
            relay.can_hit = false;
            relay.short_hashes.clear();
        }
        let reusable = if relay.can_hit { &relay.short_hashes[..] } else { &[] };
        let held = state.mirror.expect(reusable);
        // The queue has jobs wait for the blocks that another is computing.
        let shareable = if state.mirror.shares_blocks() { reusable } else { &[] };
        let Plan { peer, peer_to, store_to, .. } = &relay.plan;
        let (cached_anywhere, is_evicted) = match state.queue.moves_blocks() {
            // An adapter's blocks stay in their engine.
            true if relay.adapter.is_some() => (0, false),
            true => (peer_to.max(store_to) * BLOCK_TOKENS as u32, peer.is_none()),
            false => (relay.cached_anywhere, relay.is_evicted),
        };
        let entry = Entry {
            tenant: relay.namespace.tenant.tag(),
            adapter: relay.adapter.as_ref().map(|it| xxh3_64(it.as_bytes())),
            prompt_tokens: relay.prompt_tokens,
            cached: (held * BLOCK_TOKENS) as u32,
            cached_anywhere: if relay.is_rendered { cached_anywhere } else { 0 },
            is_evicted,
            chunk_hashes: shareable
                .iter()
                .skip(CHUNK_BLOCKS - 1)
                .step_by(CHUNK_BLOCKS)
                .copied()
                .collect(),
            body_bytes: relay.body.len(),
            terms: relay.terms,
            time_left: relay.time_left,
            has_role: state.facts.role().is_some(),
        };
        let held = entry.cached;
        let entry = if relay.leg == Leg::Decode { entry.prefilled() } else { entry };
        let has_weights =
            relay.adapter.as_ref().is_none_or(|it| state.facts.listing.adapters.contains_key(it));
        let is_open = (self.takes_jobs(&state) || state.may_wake()) && has_weights;
        let Some(ticket) = is_open.then(|| state.queue.admit(now(), entry)).flatten() else {
            drop(state);
            let refusal = Update::Refused(Box::new(self.current_load()));
            self.metrics.ended(&refusal);
            return router.send(id, refusal);
        };
        let ((give_turn, turns), (give_tokens, tokens)) = (mpsc::channel(1), oneshot::channel());
        let (wanted, cancelled) = oneshot::channel();
        state.admitted += 1;
        state.keepsake_age.1 += u64::from(relay.prompt_tokens);
        state.turns.insert(ticket, give_turn);
        let loading = state.join_loads(&mut relay, cached_anywhere > held);
        let (give_tokens, kv_ticket, copy) = (Some(give_tokens), None, None);
        let job = Job {
            _wanted: wanted,
            ticket,
            tokens: give_tokens,
            kv_ticket,
            copy,
            computed: 0,
            loading,
        };
        state.jobs.insert((router.id(), id), job);
        let stamp = state.mirror.admit(&relay.short_hashes);
        if held > 0 && !state.mirror.shares_blocks() {
            self.uplink.changed_urgently();
        }
        drop(state);
        let (router, permit) = (router.clone(), self.issue_permit(ticket, &relay));
        let admitted = Admitted { ticket, stamp, held, is_cold, permit, tried_run };
        let handle = Handle::new(self.bridge.clone(), (router, id), relay, admitted);
        let job = RelayJob::new(handle, self.counts.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = job.run(Inbox { turns, tokens }) => {}
                _ = cancelled => {}
            }
        });
    }

    /// A job's permit, if blocks can be moved.
    fn issue_permit(&self, ticket: Ticket, relay: &Relay) -> Option<Arc<Permit>> {
        let mover = self.mover.as_ref()?;
        let fewest_tokens = self.state.lock().queue.tokens_per_step();
        mover.issue_permit(ticket, relay, relay.namespace.root(&self.model), fewest_tokens)
    }
}

impl Holder for Jobs {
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
            Order::Cancel => {
                let (mut state, job) = (self.state.lock(), (router.id(), id));
                let waits =
                    state.jobs.get(&job).is_some_and(|it| state.queue.awaits_scoring(it.ticket));
                let mut computed = state.end_job(job);
                drop(state);
                if waits {
                    // A cancellation's own count only ever raises the charge.
                    computed = 0;
                    router.send(id, Update::Computed(0));
                }
                router.send(id, Update::Cancelled { computed });
            }
            Order::Run(_) => router.send(id, Update::Failed),
            Order::Ticket(ticket) => {
                let (engine, metrics) = (self.engine.clone(), self.metrics.clone());
                let (unused, mut state) = (Unused { engine, metrics, ticket }, self.state.lock());
                let job = state.jobs.get_mut(&(router.id(), id));
                job.and_then(|job| job.kv_ticket.take()?.send(unused).ok());
            }
            Order::Plan(_) | Order::Claim(_) => {}
        }
    }

    fn retire(&self, _: &Retired) {
        self.mover.iter().for_each(|mover| mover.scrub());
    }

    fn is_retiring(&self) -> bool {
        self.mover.as_ref().is_some_and(|mover| mover.is_scrubbing())
    }

    fn remains(&self) -> Remains {
        let state = &mut *self.state.lock();
        self.heed(state, &self.uplink.ledger().get());
        state.facts.isolation.users().remains()
    }

    fn router_lost(&self, router: RouterId) {
        let mut state = self.state.lock();
        for job in Vec::from_iter(state.jobs.keys().copied().filter(|job| job.0 == router)) {
            state.end_job(job);
        }
    }
}
