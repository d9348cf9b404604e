//! The workers that are linked to this router, and the jobs that it has on each.
//!
//! A bridge's jobs outlive its link. They go on if the same run of that bridge links again
//! [in time](super::relinking).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quillpath_cells::SoundBridge;
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Report;
use quillpath_core::offer::Offer;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Incarnation, JobId, KvTicket, Load, Member, Order, Update};
use quillpath_core::{Tenant, TenantTag, Time};
use quillpath_index::stream::Leases;
use quillpath_routing::Errand;
use tokio::sync::watch;

use super::inbox::{self, Inbox, News, Updates};
use super::models::{Model, Models};
use super::naming::{DeclaredWindow, Naming};
use super::relinking::{Beat, Patience, Verdict, due_back};
use crate::metrics::Metrics;
use quillpath_api::{Exchange, JobMeter, Request};
use quillpath_directory::{LinkEnd, Watcher, WorkerLink};
use quillpath_node::clock;
use quillpath_node::ledger::SharedLedger;
use quillpath_node::link::InLine;

pub struct Worker {
    pub name: Arc<str>,
    model: Arc<Model>,
    pub incarnation: Incarnation,
    /// What the census was last told.
    report: Mutex<Report>,
    /// When the latest ping that it has answered was sent.
    answered: watch::Sender<Time>,
    jobs: Mutex<Jobs>,
    /// Of the jobs whose computed tokens it has yet to report. These outlast a cancellation.
    meters: Mutex<HashMap<JobId, JobMeter>>,
}

#[derive(Default)]
struct Jobs {
    link: Option<WorkerLink>,
    open: HashMap<JobId, Inbox>,
    /// Those whose clients left before a first token, until the worker says what they cost.
    abandoned: HashMap<JobId, Tenant>,
    beat: Beat,
    /// It runs while there is no link.
    patience: Patience,
    is_lost: bool,
}

impl Worker {
    pub fn is_lost(&self) -> bool {
        self.jobs.lock().is_lost
    }

    pub fn link(&self) -> Option<WorkerLink> {
        self.jobs.lock().link.clone()
    }

    /// Takes a link, and has a bridge go on with the jobs that are still open.
    fn take_link(&self, slot: Slot, link: WorkerLink) {
        let jobs = &mut *self.jobs.lock();
        if self.model.spec.is_engine() {
            link.resume(jobs.open.iter().map(|(&id, inbox)| (id, inbox.taken)).collect());
            jobs.open.values().for_each(|inbox| inbox.tell(News::Relinked(slot)));
            if !jobs.open.is_empty() {
                jobs.beat.come_back(clock::now());
            }
            jobs.beat.start(clock::now());
        }
        (jobs.link, jobs.patience) = (Some(link), Patience::default());
    }

    /// Returns whether it has jobs that could go on over another link.
    fn drop_link(&self) -> bool {
        let jobs = &mut *self.jobs.lock();
        jobs.link = None;
        // Nothing more will be heard of those that were cancelled.
        jobs.abandoned.clear();
        self.meters.lock().retain(|id, _| jobs.open.contains_key(id));
        self.model.spec.is_engine() && !jobs.open.is_empty()
    }

    /// Call at every tick while it has no link.
    fn is_out_of_time(&self, now: Time) -> bool {
        let jobs = &mut *self.jobs.lock();
        let verdict = jobs.patience.tick(now);
        if verdict == Some(Verdict::Overdue) {
            jobs.open.values().for_each(|inbox| inbox.tell(News::Overdue));
        }
        verdict == Some(Verdict::Lost)
    }

    fn give_up(&self) {
        *self.jobs.lock() = Jobs { is_lost: true, ..Jobs::default() };
        self.meters.lock().clear();
    }
}

/// Every update looks its worker up, so threads must not all write to one lock.
#[derive(Default)]
#[repr(align(128))]
struct Shard(RwLock<HashMap<Slot, Arc<Worker>>>);

pub struct Workers {
    pub models: Models,
    pub naming: Naming,
    by_slot: [Shard; 32],
    /// Bridges that have jobs and no link, by name.
    absent: Mutex<HashMap<Arc<str>, Arc<Worker>>>,
    jobs_begun: AtomicU64,
    metrics: Arc<Metrics>,
}

impl Workers {
    pub fn new(ledger: &SharedLedger, windows: Vec<DeclaredWindow>, metrics: Arc<Metrics>) -> Self {
        let (models, naming) = (Models::new(ledger.clone()), Naming::new(ledger.clone(), windows));
        let (by_slot, absent, jobs_begun) = Default::default();
        Self { models, naming, by_slot, absent, jobs_begun, metrics }
    }

    /// Sends the order that starts a job, unless the slot no longer holds a worker of `model`.
    pub fn begin(
        &self,
        slot: Slot,
        model: &Arc<Model>,
        order: Order,
        request: &Request,
    ) -> Option<OpenJob> {
        let worker = self.get(slot).filter(|worker| Arc::ptr_eq(&worker.model, model))?;
        let id = JobId(self.jobs_begun.fetch_add(1, Ordering::Relaxed));
        let (inbox, updates) = inbox::open(request, &order);
        let link = {
            let jobs = &mut *worker.jobs.lock();
            let link = jobs.link.clone()?;
            if jobs.open.is_empty() {
                jobs.beat.start(clock::now());
            }
            jobs.open.insert(id, inbox);
            worker.meters.lock().extend(request.meter.as_ref().map(|meter| (id, meter.open_job())));
            link
        };
        let tenant = request.namespace.tenant.tag();
        let in_line = Vec::from_iter(link.send_in_turn(tenant, id, order));
        Some(OpenJob {
            worker,
            id,
            tenant,
            updates,
            in_line,
            is_over: false,
            exchange: None,
            offer: None,
        })
    }

    /// Has a decoder's bridge free a ticket's blocks, by sending it for a job that nobody has.
    pub fn release(&self, slot: Slot, ticket: Box<KvTicket>) {
        if let Some(link) = self.get(slot).and_then(|worker| worker.link()) {
            _ = link.send(JobId(u64::MAX), Order::Ticket(Some(ticket)));
        }
    }

    /// Ends the jobs of bridges that have not linked again in time. Call at every tick.
    pub fn give_up_absent(&self, now: Time) {
        let is_due = |_: &_, it: &mut Arc<Worker>| it.is_out_of_time(now);
        self.absent.lock().extract_if(is_due).for_each(|(_, worker)| worker.give_up());
    }

    /// Whether that process is linked, and says that its engine is up.
    pub fn is_back(&self, bridge: &Worker) -> bool {
        let is_same =
            |it: &&Arc<Worker>| it.incarnation == bridge.incarnation && it.name == bridge.name;
        let linked = self.by_slot.iter().find_map(|it| it.0.read().values().find(is_same).cloned());
        linked.is_some_and(|it| it.report.lock().is_up)
    }

    /// Those that are linked, and say that their engines are up.
    pub fn sound_bridges(&self) -> impl Iterator<Item = (Incarnation, SoundBridge)> {
        self.by_slot.iter().flat_map(|shard| {
            let is_sound = |it: &&Arc<Worker>| it.model.spec.is_engine() && it.report.lock().is_up;
            let entry = |it: &Arc<Worker>| {
                let (link, answered) = (it.link()?, it.answered.subscribe());
                Some((it.incarnation, SoundBridge { link, answered }))
            };
            Vec::from_iter(shard.0.read().values().filter(is_sound).filter_map(entry))
        })
    }

    pub fn run_errands(&self, leases: &Leases) {
        let now = clock::now();
        for (slot, errand) in self.models.all().iter().flat_map(|it| it.pool.errands(now, leases)) {
            _ = self.get(slot).and_then(|worker| worker.link()).map(|link| match errand {
                Errand::Ping => link.ping(now),
                Errand::Claim(claim) => link.send(JobId(0), Order::Claim(claim)),
            });
        }
    }

    fn shard(&self, slot: Slot) -> &RwLock<HashMap<Slot, Arc<Worker>>> {
        &self.by_slot[slot.0 as usize % self.by_slot.len()].0
    }

    pub fn get(&self, slot: Slot) -> Option<Arc<Worker>> {
        self.shard(slot).read().get(&slot).cloned()
    }
}

impl Watcher for Workers {
    fn joined(
        &self,
        slot: Slot,
        member: Member,
        spec: ModelSpec,
        link: WorkerLink,
    ) -> Result<(), String> {
        let name = member.name.clone();
        let model = self.models.enrol(spec, |pool| pool.join(slot, member))?;
        model.newcomers.join(clock::now(), slot);
        self.naming.change(|census| census.join(slot, name.clone(), model.spec.clone()));
        let (incarnation, mut former) = (link.incarnation(), self.absent.lock().remove(&name));
        let is_same =
            |it: &mut Arc<Worker>| it.incarnation == incarnation && Arc::ptr_eq(&it.model, &model);
        let worker = former.take_if(is_same).unwrap_or_else(|| {
            let (report, answered, jobs, meters) = Default::default();
            Arc::new(Worker { name, model, incarnation, report, answered, jobs, meters })
        });
        // It has restarted, and has none of those jobs.
        former.inspect(|it| it.give_up());
        *worker.report.lock() = Report::default();
        worker.take_link(slot, link);
        self.shard(slot).write().insert(slot, worker);
        Ok(())
    }

    fn load(&self, slot: Slot, load: Load) {
        let Some(worker) = self.get(slot) else { return };
        let (report, mut last) = (Report::of(&load), worker.report.lock());
        if report != *last {
            last.clone_from(&report);
            self.naming.change(|census| census.report(slot, report));
        }
        worker.model.pool.report(clock::now(), slot, load);
    }

    fn leaving(&self, slot: Slot) {
        self.naming.change(|census| census.note_leaving(slot));
    }

    fn is_needed(&self, slot: Slot) -> bool {
        self.get(slot).is_some_and(|worker| worker.model.is_in_use())
    }

    fn is_in_use(&self, spec: &ModelSpec) -> bool {
        self.models.all().iter().any(|model| *model.spec == *spec && model.is_in_use())
    }

    fn update(&self, slot: Slot, id: JobId, update: Update) {
        let Some(worker) = self.get(slot) else { return };
        let update = update.bounded();
        worker.model.pool.heard(slot);
        if let Update::Refused(load) = &update {
            worker.model.pool.handed_back(clock::now(), slot, Load::clone(load));
        }
        match update {
            Update::Computed(tokens) => {
                worker.meters.lock().entry(id).and_modify(|meter| meter.set(tokens));
                _ = worker.jobs.lock().open.get_mut(&id).map(|job| job.set_computed(tokens));
                return;
            }
            Update::Fetched(ago) => {
                _ = worker
                    .meters
                    .lock()
                    .get(&id)
                    .and_then(|it| it.trace())
                    .map(|it| it.fetched(ago));
                return;
            }
            Update::Cancelled { computed } => {
                worker.meters.lock().remove(&id).iter_mut().for_each(|it| it.raise(computed));
                let tenant = worker.jobs.lock().abandoned.remove(&id);
                tenant.inspect(|it| self.metrics.abandoned(it, &worker.model.spec, computed));
            }
            Update::Began { sources, .. } => {
                let meter = worker.meters.lock().remove(&id);
                meter.into_iter().for_each(|it| it.began(sources.computed));
            }
            // A decoder's error does not stand in for its prefiller's work.
            Update::RelayHead { status: 400.., sources, .. } if sources.computed == 0 => {
                worker.meters.lock().remove(&id).iter_mut().for_each(|it| it.set(0));
            }
            Update::RelayHead { sources, .. } => {
                let meter = worker.meters.lock().remove(&id);
                meter.into_iter().for_each(|mut it| it.correct(sources.computed));
            }
            _ => {}
        }
        let jobs = &mut *worker.jobs.lock();
        if let Update::Progress(_) = update {
            jobs.beat.hear(clock::now());
        }
        if jobs.open.get_mut(&id).is_some_and(|job| !job.put(update)) {
            jobs.open.remove(&id);
            _ = jobs.link.as_ref().map(|link| link.send(id, Order::Cancel));
        }
    }

    fn pong(&self, slot: Slot, sent: Time) {
        let Some(worker) = self.get(slot) else { return };
        worker.answered.send_modify(|it| *it = sent.max(*it));
        worker.model.pool.pong(clock::now(), slot, sent);
    }

    fn link_ended(&self, slot: Slot, end: LinkEnd) {
        if let Some(worker) = self.get(slot) {
            let jobs = &mut *worker.jobs.lock();
            jobs.patience = jobs.beat.patience(clock::now(), end);
            if let Some(due) = due_back(clock::now(), end).filter(|_| worker.model.spec.is_engine())
            {
                *worker.model.bridge_due.lock() = due;
            }
        }
    }

    fn left(&self, slot: Slot) {
        if let Some(worker) = self.get(slot) {
            // First, so that a request which finds the worker gone is not routed to it again.
            worker.model.pool.leave(slot);
            self.naming.change(|census| census.leave(slot));
            self.shard(slot).write().remove(&slot);
            match worker.drop_link() {
                true => _ = self.absent.lock().insert(worker.name.clone(), worker),
                false => worker.give_up(),
            }
        }
    }
}

/// One job on one worker. Dropping it cancels the job.
pub struct OpenJob {
    pub worker: Arc<Worker>,
    id: JobId,
    tenant: TenantTag,
    /// They end when the worker is lost, or too many are unread.
    pub updates: Updates,
    /// Its orders that wait for the link.
    in_line: Vec<InLine>,
    /// The worker has already forgotten the job.
    is_over: bool,
    pub exchange: Option<Box<Exchange>>,
    pub offer: Option<Arc<Offer>>,
}

impl OpenJob {
    /// Lets go of a job that its worker has ended.
    pub fn forget(mut self) {
        self.is_over = true;
    }

    /// Cancels it, and has the metrics count what was computed for it.
    pub fn abandon(self, tenant: &Tenant) {
        let mut jobs = self.worker.jobs.lock();
        if jobs.link.is_some() && jobs.open.contains_key(&self.id) {
            jobs.abandoned.insert(self.id, tenant.clone());
        }
    }

    pub fn ping(&self, ping: Option<Time>) {
        _ = ping.and_then(|now| Some(self.worker.link()?.ping(now)));
    }

    /// It may be lost with the link. A bridge then goes on without it.
    pub fn send(&mut self, order: Order) {
        let link = self.worker.link();
        self.in_line.extend(link.and_then(|it| it.send_in_turn(self.tenant, self.id, order)));
    }

    /// The oldest of its orders that wait for the link.
    pub fn waiting_order(&self) -> Option<&InLine> {
        self.in_line.first()
    }

    /// When the worker last took bytes from its link, if an order has been waiting for that since
    /// the last call.
    pub fn order_moved_at(&mut self) -> Option<Time> {
        let moved_at = self.in_line.first()?.moved_at();
        self.in_line.retain_mut(|order| !order.has_left());
        Some(moved_at)
    }
}

impl Drop for OpenJob {
    fn drop(&mut self) {
        // First, so that the cancellation does not overtake its job.
        self.in_line.clear();
        let jobs = &mut *self.worker.jobs.lock();
        let was_open = jobs.open.remove(&self.id).is_some();
        match jobs.link.as_ref().filter(|_| !self.is_over) {
            Some(link) => _ = was_open.then(|| link.send(self.id, Order::Cancel)),
            // A next link will not name the job, which cancels it.
            None => _ = self.worker.meters.lock().remove(&self.id),
        }
    }
}
