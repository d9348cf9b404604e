//! Decides what a node sends to each of its routers: events, load, echoes and repairs.

use std::collections::BTreeMap;

use super::{Cadence, Publisher};
use crate::Time;
use crate::wire::{Event, Incarnation, Load, Repair, Report, ToRouter};

/// A router that is this far behind is sent no more batches or loads. It will find the gap.
const MAX_BEHIND_BYTES: usize = 8 << 20;
/// A snapshot's next part waits for the link to drain to this, so that loads can pass it.
pub const SNAPSHOT_WINDOW_BYTES: usize = 256 << 10;

/// The stream link to one router.
pub trait Link {
    /// A message that is encoded once, however many routers get it.
    type Frame: Clone;

    fn frame(message: ToRouter) -> Self::Frame;

    fn send(&mut self, frame: &Self::Frame);

    /// The bytes that were sent and have not yet left.
    fn backlog(&self) -> usize;
}

struct Snapshot<F> {
    parts: Box<dyn Iterator<Item = Report> + Send>,
    /// The reports that must follow it.
    held: Vec<F>,
    held_bytes: usize,
}

struct Feed<L: Link> {
    link: L,
    /// The newest probe that waits for its echo.
    probe: Option<Time>,
    snapshot: Option<Snapshot<L::Frame>>,
    /// Until it has asked for a snapshot a router has no use for batches, and little time for them.
    following: bool,
}

impl<L: Link> Feed<L> {
    fn keeps_up(&self) -> bool {
        let held = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.held_bytes);
        self.link.backlog() + held < MAX_BEHIND_BYTES
    }

    fn send_in_order(&mut self, frame: &L::Frame, bytes: usize) {
        match &mut self.snapshot {
            Some(snapshot) => {
                snapshot.held_bytes += bytes;
                snapshot.held.push(frame.clone());
            }
            None => self.link.send(frame),
        }
    }
}

/// One node's streams to all of its routers, which `R` names.
///
/// When the node has changed or was probed, call [`report`](Self::report) as its [`Cadence`] says.
pub struct Reporter<R, L: Link> {
    pub publisher: Publisher,
    pub cadence: Cadence,
    feeds: BTreeMap<R, Feed<L>>,
    last_load: Option<Load>,
}

impl<R: Ord + Copy, L: Link> Reporter<R, L> {
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            publisher: Publisher::new(incarnation),
            cadence: Cadence::default(),
            feeds: BTreeMap::new(),
            last_load: None,
        }
    }

    pub fn add(&mut self, router: R, link: L) {
        self.feeds.insert(router, Feed { link, probe: None, snapshot: None, following: false });
    }

    pub fn remove(&mut self, router: R) {
        self.feeds.remove(&router);
    }

    pub fn links(&mut self) -> impl Iterator<Item = (R, &mut L)> {
        self.feeds.iter_mut().map(|(&router, feed)| (router, &mut feed.link))
    }

    /// The echo leaves with the next report, so that many routers' probes do not add reports.
    pub fn probed(&mut self, router: R, sent: Time) {
        self.feeds.entry(router).and_modify(|feed| feed.probe = Some(sent));
    }

    /// Sends every event since the last call, the load, and then the echoes that are owed.
    ///
    /// A load drifts with time alone. Unless the node `has_changed`, it goes only with echoes.
    pub fn report(&mut self, now: Time, events: Vec<Event>, load: Option<Load>, has_changed: bool) {
        let is_new_load = has_changed && load != self.last_load;
        if is_new_load || !events.is_empty() {
            self.cadence.reported(now);
        }
        self.publish(events);
        let load_frame = load.clone().map(|load| L::frame(ToRouter::Load(load)));
        for feed in self.feeds.values_mut() {
            let probe = feed.probe.take();
            if let Some(load) = &load_frame
                && (is_new_load && feed.following || probe.is_some())
                && feed.keeps_up()
            {
                feed.link.send(load);
            }
            if let Some(echo) = probe.map(|sent| self.publisher.echo(sent)) {
                let bytes = echo.weight();
                feed.send_in_order(&L::frame(ToRouter::Report(echo)), bytes);
            }
        }
        // After a load that went with an echo only, routers differ, so the next change goes to all.
        self.last_load = load.filter(|load| is_new_load || self.last_load.as_ref() == Some(load));
    }

    fn publish(&mut self, events: Vec<Event>) {
        self.publisher.publish(events, |batch| {
            let (frame, bytes) = (L::frame(ToRouter::Report(batch.clone())), batch.weight());
            for feed in self.feeds.values_mut().filter(|feed| feed.following && feed.keeps_up()) {
                feed.send_in_order(&frame, bytes);
            }
        });
    }

    /// Replays batches, or else begins a snapshot. `cut` gives, in one step, the pending events and
    /// those that rebuild the node's contents. Returns whether to call
    /// [`continue_snapshot`](Self::continue_snapshot).
    pub fn repair(
        &mut self,
        router: R,
        repair: Repair,
        cut: impl FnOnce() -> (Vec<Event>, Vec<Event>),
    ) -> bool {
        let Some(feed) = self.feeds.get_mut(&router).filter(|feed| feed.snapshot.is_none()) else {
            return false;
        };
        if let Repair::Replay(from) = repair
            && let Some(batches) = self.publisher.replay(from)
        {
            batches.for_each(|batch| feed.link.send(&L::frame(ToRouter::Report(batch.clone()))));
            return false;
        }
        let (pending, contents) = cut();
        self.publish(pending);
        let parts = Box::new(self.publisher.snapshot(contents));
        let snapshot = Some(Snapshot { parts, held: Vec::new(), held_bytes: 0 });
        self.feeds
            .entry(router)
            .and_modify(|feed| (feed.snapshot, feed.following) = (snapshot, true));
        true
    }

    /// Sends a snapshot's next part. Returns whether to call again, once the link's backlog is
    /// down to [`SNAPSHOT_WINDOW_BYTES`].
    pub fn continue_snapshot(&mut self, router: R) -> bool {
        let Some(Feed { link, snapshot, .. }) = self.feeds.get_mut(&router) else { return false };
        if let Some(part) = snapshot.as_mut().and_then(|snapshot| snapshot.parts.next()) {
            link.send(&L::frame(ToRouter::Report(part)));
            return true;
        }
        snapshot.take().iter().flat_map(|it| &it.held).for_each(|frame| link.send(frame));
        false
    }
}
