//! Runs a node's [`stream::Reporter`] on real links and timers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::FleetSize;
use quillpath_core::wire::Partitions;
use quillpath_core::wire::{Event, Incarnation, Repair, Role, ToRouter};
use quillpath_index::stream::{self, SNAPSHOT_WINDOW_BYTES};
use tokio::sync::watch;

use super::{Holder, RouterId, Shared};
use crate::clock::{self, Alarm};
use crate::link::{self, Sender};

/// Routers that start together ask for their snapshots within so long of each other.
const CONTENTS_KEPT_FOR: Duration = Duration::from_secs(3);

struct Link {
    sender: Sender<ToRouter>,
    is_vouched_for: watch::Sender<bool>,
}

impl stream::Link for Link {
    /// The task that reads a closed link removes it.
    fn send(&mut self, message: ToRouter) {
        let _ = self.sender.send(&message);
    }

    fn backlog(&self) -> usize {
        self.sender.backlog()
    }

    fn set_vouched_for(&mut self, new: bool) {
        self.is_vouched_for.send_if_modified(|old| std::mem::replace(old, new) != new);
    }
}

pub struct Reporter {
    shared: Arc<Shared>,
    holder: Arc<dyn Holder>,
    /// Held from taking the holder's events until they are numbered, which keeps them in order.
    state: Mutex<stream::Reporter<RouterId, Link>>,
    /// What the holder had after the last events that were taken, and when it was last asked for.
    contents: Mutex<Option<(Vec<Event>, Time)>>,
}

impl Reporter {
    pub fn new(shared: Arc<Shared>, holder: Arc<dyn Holder>) -> Self {
        let state = Mutex::new(stream::Reporter::new(shared.incarnation));
        Self { state, shared, holder, contents: Mutex::default() }
    }

    pub async fn run(self: Arc<Self>) {
        let shared = &self.shared;
        let mut alarm = Alarm::patiently().await;
        loop {
            shared.report_due.notified().await;
            let (due, slack) = {
                let cadence = &self.state.lock().cadence;
                (cadence.next_report(), cadence.slack())
            };
            let tick = (due > clock::now()).then(|| self.holder.next_tick(due)).flatten();
            tokio::select! {
                biased;
                () = self.hurried() => {}
                () = alarm.at(tick.filter(|&tick| tick <= due + slack).unwrap_or(due)) => {}
            }
            self.report();
        }
    }

    fn report(&self) {
        let (shared, state) = (&self.shared, &mut *self.state.lock());
        let has_changed = shared.changed.swap(false, Ordering::AcqRel);
        let (events, load) = (self.holder.take_events(), self.holder.load());
        self.contents
            .lock()
            .take_if(|it| !events.is_empty() || clock::now() - it.1 > CONTENTS_KEPT_FOR);
        state.drop_batches(shared.batches_to_drop.swap(0, Ordering::AcqRel));
        link::at_once(|| state.report(clock::now(), events, load, has_changed));
    }

    /// Like [`Holder::snapshot`], but walks over a cache that has not changed only once.
    fn cut(&self) -> (Vec<Event>, Vec<Event>) {
        let (kept, mut pending) = (&mut *self.contents.lock(), self.holder.take_events());
        let contents =
            kept.take().filter(|_| pending.is_empty()).map(|it| it.0).unwrap_or_else(|| {
                let (more, contents) = self.holder.snapshot();
                pending.extend(more);
                contents
            });
        // A store's are too large to copy.
        *kept = (self.shared.role != Role::Store).then(|| (contents.clone(), clock::now()));
        (pending, contents)
    }

    async fn hurried(&self) {
        loop {
            self.shared.report_urgent.notified().await;
            if self.state.lock().cadence.hurry(clock::now()) {
                return;
            }
        }
    }

    /// The result says whether a relay vouches for the router.
    pub fn add(
        &self,
        router: RouterId,
        name: Incarnation,
        sender: Sender<ToRouter>,
    ) -> watch::Receiver<bool> {
        let (is_vouched_for, watching) = watch::channel(false);
        self.state.lock().add(router, name, Link { sender, is_vouched_for });
        watching
    }

    pub fn remove(&self, router: RouterId) {
        self.state.lock().remove(router);
    }

    pub fn forget(&self, name: Incarnation) {
        self.state.lock().forget(name);
    }

    pub fn set_fleet_size(&self, size: FleetSize) {
        self.state.lock().cadence.size = size;
        *self.shared.fleet_size.lock() = size;
    }

    pub fn probed(&self, router: RouterId, sent: Time, is_last: bool) {
        let is_urgent = self.state.lock().probed(router, sent, is_last);
        if is_urgent { self.report() } else { self.shared.report_due.notify_one() }
    }

    /// Returns the routers that have shown life.
    pub fn probed_through(
        &self,
        relay: RouterId,
        readings: &[(Incarnation, Time)],
    ) -> Vec<Incarnation> {
        let alive = self.state.lock().probed_through(relay, readings);
        self.report();
        alive
    }

    pub fn doubt(&self, relay: RouterId) {
        self.state.lock().doubt(relay);
    }

    pub fn bypass(&self, relay: RouterId) {
        self.state.lock().bypass(relay);
    }

    pub fn follow(&self, router: RouterId, partitions: Partitions) {
        self.state.lock().follow(router, partitions, || self.cut());
    }

    pub fn repair(self: &Arc<Self>, router: RouterId, link: &Sender<ToRouter>, repair: Repair) {
        if self.state.lock().repair(router, repair, || self.cut()) {
            let (reporter, link) = (self.clone(), link.clone());
            self.shared.spawn(async move {
                while reporter.state.lock().continue_snapshot(router) {
                    link.drain_to(SNAPSHOT_WINDOW_BYTES).await;
                }
            });
        }
    }
}
