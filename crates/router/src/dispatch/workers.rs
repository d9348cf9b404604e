//! The workers that are linked to this router, and the jobs that it has on each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use quillpath_core::model::ModelSpec;
use quillpath_core::names::Report;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{JobId, Load, Member, Order, Update};
use quillpath_core::{TenantTag, Time};
use quillpath_index::stream::Leases;
use quillpath_routing::Errand;

use super::inbox::{self, Inbox, Updates};
use super::models::{Model, Models};
use super::naming::Naming;
use quillpath_api::{Exchange, JobMeter, Request};
use quillpath_directory::{Watcher, WorkerLink};
use quillpath_node::clock;
use quillpath_node::ledger::SharedLedger;
use quillpath_node::link::InLine;

pub struct Worker {
    pub name: Arc<str>,
    model: Arc<Model>,
    link: WorkerLink,
    /// What the census was last told.
    report: Mutex<Report>,
    /// `None` once the worker has left.
    jobs: Mutex<Option<HashMap<JobId, Inbox>>>,
    /// Of the jobs whose computed tokens it has yet to report. These outlast a cancellation.
    meters: Mutex<HashMap<JobId, JobMeter>>,
}

impl Worker {
    pub fn is_linked(&self) -> bool {
        self.jobs.lock().is_some()
    }
}

pub struct Workers {
    pub models: Models,
    pub naming: Naming,
    by_slot: RwLock<HashMap<Slot, Arc<Worker>>>,
    jobs_begun: AtomicU64,
}

impl Workers {
    pub fn new(ledger: &SharedLedger) -> Self {
        let (models, naming) = (Models::new(ledger.clone()), Naming::new(ledger.clone()));
        Self { models, naming, by_slot: RwLock::default(), jobs_begun: AtomicU64::new(0) }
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
        let (inbox, updates) = inbox::open(request);
        worker.jobs.lock().as_mut()?.insert(id, inbox);
        worker.meters.lock().extend(request.meter.as_ref().map(|meter| (id, meter.open_job())));
        let (tenant, in_line) = (request.namespace.tenant.tag(), Vec::new());
        let mut job =
            OpenJob { worker, id, tenant, updates, in_line, is_over: false, exchange: None };
        job.send(order);
        Some(job)
    }

    pub fn run_errands(&self, leases: &Leases) {
        let now = clock::now();
        for (slot, errand) in self.models.all().iter().flat_map(|it| it.pool.errands(now, leases)) {
            _ = self.get(slot).map(|worker| match errand {
                Errand::Ping => worker.link.ping(now),
                Errand::Claim(claim) => worker.link.send(JobId(0), Order::Claim(claim)),
            });
        }
    }

    fn get(&self, slot: Slot) -> Option<Arc<Worker>> {
        self.by_slot.read().get(&slot).cloned()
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
        let (jobs, meters) = (Mutex::new(Some(HashMap::default())), Mutex::default());
        self.naming.change(|census| census.join(slot, name.clone(), model.spec.clone()));
        let worker = Worker { name, model, link, report: Mutex::default(), jobs, meters };
        self.by_slot.write().insert(slot, worker.into());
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
        worker.model.pool.heard(slot);
        if let Update::Refused(load) = &update {
            worker.model.pool.handed_back(clock::now(), slot, Load::clone(load));
        }
        match update {
            Update::Computed(tokens) => {
                worker.meters.lock().entry(id).and_modify(|meter| meter.set(tokens));
                return;
            }
            Update::Cancelled { computed } => {
                worker.meters.lock().remove(&id).iter_mut().for_each(|it| it.raise(computed));
            }
            Update::Began { sources, .. } => {
                worker.meters.lock().remove(&id).iter_mut().for_each(|it| it.set(sources.computed));
            }
            Update::RelayHead { sources, .. } => {
                let meter = worker.meters.lock().remove(&id);
                meter.into_iter().for_each(|mut it| it.correct(sources.computed));
            }
            _ => {}
        }
        if let Some(jobs) = &mut *worker.jobs.lock()
            && jobs.get(&id).is_some_and(|job| !job.put(update))
        {
            jobs.remove(&id);
            _ = worker.link.send(id, Order::Cancel);
        }
    }

    fn pong(&self, slot: Slot, sent: Time) {
        self.get(slot).inspect(|worker| worker.model.pool.pong(clock::now(), slot, sent));
    }

    fn left(&self, slot: Slot) {
        if let Some(worker) = self.get(slot) {
            // First, so that a request which finds the worker gone is not routed to it again.
            worker.model.pool.leave(slot);
            self.naming.change(|census| census.leave(slot));
            self.by_slot.write().remove(&slot);
            *worker.jobs.lock() = None;
            worker.meters.lock().clear();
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
    pub exchange: Option<Exchange>,
}

impl OpenJob {
    /// Lets go of a job that its worker has ended.
    pub fn forget(mut self) {
        self.is_over = true;
    }

    pub fn ping(&self, ping: Option<Time>) {
        _ = ping.map(|now| self.worker.link.ping(now));
    }

    /// If the link has closed, the updates end.
    pub fn send(&mut self, order: Order) {
        self.in_line.extend(self.worker.link.send_in_turn(self.tenant, self.id, order));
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
        let was_open = self.worker.jobs.lock().as_mut().and_then(|it| it.remove(&self.id));
        if self.is_over {
            self.worker.meters.lock().remove(&self.id);
        } else if was_open.is_some() {
            _ = self.worker.link.send(self.id, Order::Cancel);
        }
    }
}
