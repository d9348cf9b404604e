//! Sends a node's events, load and echoes to its routers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::stream::{Publisher, report_interval};
use quillpath_core::wire::{Event, Load, Repair, Report, ToRouter};
use tokio::time::{Instant, timeout_at};

use super::{Holder, RouterId, Shared};
use crate::link::{Frame, Sender};

/// A router that is this far behind is sent no more batches or loads. It will find the gap.
const MAX_BEHIND_BYTES: usize = 8 << 20;
/// A snapshot's next part waits for the link to drain to this, so that loads can pass it.
const SNAPSHOT_WINDOW_BYTES: usize = 256 << 10;

/// The stream as one router gets it.
struct Feed {
    sender: Sender<ToRouter>,
    /// The newest probe that waits for its echo.
    probe: Option<Time>,
    /// While a snapshot is being sent: the reports that must follow it.
    held: Option<Vec<Frame<ToRouter>>>,
    held_bytes: usize,
    /// Until it has asked for a snapshot a router has no use for batches, and little time for them.
    following: bool,
}

impl Feed {
    fn keeps_up(&self) -> bool {
        self.sender.backlog() + self.held_bytes < MAX_BEHIND_BYTES
    }

    fn send_in_order(&mut self, frame: &Frame<ToRouter>) {
        match &mut self.held {
            Some(held) => {
                self.held_bytes += frame.bytes();
                held.push(frame.clone());
            }
            None => _ = self.sender.send_frame(frame),
        }
    }
}

struct State {
    publisher: Publisher,
    feeds: BTreeMap<RouterId, Feed>,
    last_load: Option<Load>,
    interval: Duration,
}

pub struct Reporter {
    shared: Arc<Shared>,
    holder: Arc<dyn Holder>,
    /// Held from taking the holder's events until they are numbered, which keeps them in order.
    state: Mutex<State>,
}

impl Reporter {
    pub fn new(shared: Arc<Shared>, holder: Arc<dyn Holder>) -> Self {
        let state = State {
            publisher: Publisher::new(shared.incarnation),
            feeds: BTreeMap::new(),
            last_load: None,
            interval: report_interval(0),
        };
        Self { shared, holder, state: Mutex::new(state) }
    }

    pub async fn run(self: Arc<Self>) {
        let mut earliest = Instant::now();
        loop {
            self.shared.report_due.notified().await;
            let mut urgent = std::pin::pin!(self.shared.report_urgent.notified());
            if urgent.as_mut().now_or_never().is_none() && Instant::now() < earliest {
                let _ = timeout_at(earliest, urgent).await;
            }
            if let Some(interval) = self.report() {
                earliest = Instant::now() + interval;
            }
        }
    }

    /// Sends what has changed, and then the echoes that are owed. If anything had changed, returns
    /// the time to leave before the next report.
    fn report(&self) -> Option<Duration> {
        let state = &mut *self.state.lock();
        let changed = self.shared.changed.swap(false, Ordering::AcqRel);
        let events = self.holder.take_events();
        let load = self.holder.load();
        let (new_events, new_load) = (!events.is_empty(), changed && load != state.last_load);
        self.publish(state, events);
        let load_frame = load.clone().map(|load| frame(&ToRouter::Load(load)));
        for feed in state.feeds.values_mut() {
            let probe = feed.probe.take();
            if let Some(load) = &load_frame
                && (new_load && feed.following || probe.is_some())
                && feed.keeps_up()
            {
                let _ = feed.sender.send_frame(load);
            }
            if let Some(sent) = probe {
                feed.send_in_order(&frame(&ToRouter::Report(state.publisher.echo(sent))));
            }
        }
        // After a load that went with an echo only, routers differ, so the next change goes to all.
        state.last_load = load.filter(|load| new_load || state.last_load.as_ref() == Some(load));
        (new_events || new_load).then_some(state.interval)
    }

    fn publish(&self, state: &mut State, events: Vec<Event>) {
        state.publisher.drop_batches(self.shared.batches_to_drop.swap(0, Ordering::AcqRel));
        state.publisher.publish(events, |batch| {
            let batch = frame(&ToRouter::Report(batch.clone()));
            for feed in state.feeds.values_mut().filter(|feed| feed.following && feed.keeps_up()) {
                feed.send_in_order(&batch);
            }
        });
    }

    pub fn add(&self, router: RouterId, sender: Sender<ToRouter>) {
        let feed = Feed { sender, probe: None, held: None, held_bytes: 0, following: false };
        self.state.lock().feeds.insert(router, feed);
    }

    pub fn remove(&self, router: RouterId) {
        self.state.lock().feeds.remove(&router);
    }

    pub fn set_interval(&self, interval: Duration) {
        self.state.lock().interval = interval;
    }

    /// The echo leaves with the next report, so that many routers' probes do not add reports.
    pub fn probed(&self, router: RouterId, sent: Time) {
        if let Some(feed) = self.state.lock().feeds.get_mut(&router) {
            feed.probe = Some(sent);
        }
        self.shared.report_due.notify_one();
    }

    pub fn repair(self: &Arc<Self>, router: RouterId, repair: Repair) {
        let state = &mut *self.state.lock();
        let Some(feed) = state.feeds.get_mut(&router).filter(|feed| feed.held.is_none()) else {
            return;
        };
        if let Repair::Replay(from) = repair
            && let Some(batches) = state.publisher.replay(from)
        {
            batches.for_each(|batch| _ = feed.sender.send(&ToRouter::Report(batch.clone())));
            return;
        }
        let sender = feed.sender.clone();
        let (events, contents) = self.holder.snapshot();
        self.publish(state, events);
        state
            .feeds
            .entry(router)
            .and_modify(|feed| (feed.held, feed.following) = (Some(Vec::new()), true));
        tokio::spawn(self.clone().send_snapshot(
            router,
            sender,
            state.publisher.snapshot(contents),
        ));
    }

    async fn send_snapshot(
        self: Arc<Self>,
        router: RouterId,
        sender: Sender<ToRouter>,
        parts: impl Iterator<Item = Report>,
    ) {
        for part in parts {
            sender.drain_to(SNAPSHOT_WINDOW_BYTES).await;
            if sender.send(&ToRouter::Report(part)).is_err() {
                return;
            }
        }
        if let Some(feed) = self.state.lock().feeds.get_mut(&router) {
            feed.held_bytes = 0;
            for report in feed.held.take().unwrap_or_default() {
                feed.send_in_order(&report);
            }
        }
    }
}

fn frame(message: &ToRouter) -> Frame<ToRouter> {
    Frame::new(message).expect("batches, loads and echoes are far below the frame limit")
}
