//! Decides what a node sends to each of its routers: events, load, echoes and repairs.

use std::collections::BTreeMap;
use std::time::Duration;

use super::labels::{Labelled, Labels};
use super::{Cadence, Publisher};
use quillpath_core::Time;
use quillpath_core::wire::Partitions;
use quillpath_core::wire::{
    Bundle, Event, Incarnation, Load, Part, Repair, Report, ToRouter, frame,
};

/// A router that is this far behind is sent no more batches or loads. It will find the gap.
const MAX_BEHIND_BYTES: usize = 8 << 20;
/// A snapshot's next part waits for the link to drain to this, so that loads can pass it.
pub const SNAPSHOT_WINDOW_BYTES: usize = 256 << 10;

/// A stream outlasts its link by so long. That router has a patient dial's time to take it up.
const KEPT_FOR: Duration = Duration::from_secs(70);

/// The stream link to one router.
pub trait Link {
    fn send(&mut self, message: ToRouter);

    /// The bytes that were sent and have not yet left.
    fn backlog(&self) -> usize;

    /// Whether a relay shows that its router is alive and content, so that silence means nothing.
    fn set_vouched_for(&mut self, _is_vouched_for: bool) {}
}

struct Snapshot {
    parts: Box<dyn Iterator<Item = Report> + Send>,
    /// The reports that must follow it.
    held: Vec<Report>,
    held_bytes: usize,
}

/// The reports on their way to one router.
struct Outlet<L> {
    link: L,
    snapshot: Option<Snapshot>,
    /// While they go through a relay: the frames for the next bundle.
    parcel: Option<Vec<u8>>,
}

impl<L: Link> Outlet<L> {
    fn keeps_up(&self) -> bool {
        let held = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.held_bytes);
        self.link.backlog() + held < MAX_BEHIND_BYTES
    }

    fn send_in_order(&mut self, report: Report) {
        match (&mut self.snapshot, &mut self.parcel) {
            (Some(snapshot), _) => {
                snapshot.held_bytes += report.weight();
                snapshot.held.push(report);
            }
            (None, Some(parcel)) => frame::encode(&report, parcel).expect("reports are cut small"),
            (None, None) => self.link.send(ToRouter::Report(report)),
        }
    }
}

struct Feed<R, L> {
    name: Incarnation,
    outlet: Outlet<L>,
    publisher: Publisher,
    partitions: Partitions,
    /// The newest probe that waits for its echo.
    probe: Option<Time>,
    /// The router has sent its last probe, and reports go through whichever relay next brings a later
    /// reading. A relay that it has left gets none.
    hushed_at: Option<Time>,
    /// The router that passes this one's readings on, the newest of those, and whether it waits to
    /// be returned.
    relay: Option<R>,
    reading: Time,
    is_reading_owed: bool,
    /// The sequence numbers of the last two echoes.
    echoed: [u64; 2],
    /// Until it has asked for a snapshot a router has no use for batches, and little time for them.
    following: bool,
}

impl<R, L: Link> Feed<R, L> {
    fn echo(&mut self, sent: Time) {
        self.echoed = [self.echoed[1], self.publisher.sequence()];
        self.outlet.send_in_order(self.publisher.echo(sent));
    }

    /// Goes back to the router's own link, and returns whether that is a change.
    ///
    /// A router notices one missing echo, so it has had the one before. The batches since then may be
    /// lost, or still with the relay. They are sent again, which spares a gap.
    fn go_direct(&mut self) -> bool {
        let was_relayed = self.outlet.parcel.take().is_some();
        if was_relayed && let Some(batches) = self.publisher.replay(self.echoed[0] + 1) {
            batches.for_each(|batch| self.outlet.send_in_order(batch.clone()));
        }
        was_relayed
    }

    /// The router has asked for something on its own link, where nothing overtakes the answer.
    fn stay_direct(&mut self) -> bool {
        self.hushed_at = None;
        self.go_direct()
    }

    fn set_relay(&mut self, relay: Option<R>) {
        (self.relay, self.is_reading_owed) = (relay, false);
        self.outlet.link.set_vouched_for(false);
        self.go_direct();
    }

    /// Sends the load and any echo that are due on its own link. Returns what is due through a relay.
    fn report(&mut self, load: Option<&Load>, is_new_load: bool) -> Option<Part> {
        let passed = std::mem::take(&mut self.is_reading_owed).then_some(self.reading);
        if self.outlet.parcel.is_none() {
            let probe = self.probe.take();
            let is_due = (is_new_load || probe.is_some()) && self.outlet.keeps_up();
            if let Some(load) = load.filter(|_| is_due) {
                self.outlet.link.send(ToRouter::Load(load.clone()));
            }
            probe.inspect(|&sent| self.echo(sent));
            let Outlet { link, snapshot, parcel } = &mut self.outlet;
            let is_clear = || snapshot.is_none() && link.backlog() < SNAPSHOT_WINDOW_BYTES;
            *parcel = self.hushed_at.take_if(|at| passed > Some(*at) && is_clear()).map(|_| vec![]);
        }
        let is_relayed = self.outlet.parcel.is_some();
        passed.filter(|_| is_relayed).inspect(|&sent| self.echo(sent));
        let reports = self.outlet.parcel.as_mut().map(std::mem::take).unwrap_or_default();
        let has_load = is_relayed && load.is_some() && (is_new_load || passed.is_some());
        (has_load || passed.is_some() || !reports.is_empty()).then(|| Part {
            router: self.name,
            has_load,
            passed,
            reports: reports.into(),
        })
    }

    fn publish(&mut self, events: Vec<Event>) {
        self.publisher.publish(events, |batch| {
            if self.outlet.keeps_up() {
                self.outlet.send_in_order(batch.clone());
            }
        });
    }
}

/// The stream of a router that has no link. It goes on, so that a replay may serve the next link.
struct Kept {
    publisher: Publisher,
    partitions: Partitions,
    /// It is set by the next report.
    until: Option<Time>,
}

/// One node's streams to all of its routers, which `R` names.
///
/// When the node has changed or was probed, call [`report`](Self::report) as its [`Cadence`] says.
///
/// Where a method takes `cut`, that gives in one step the pending events and those that rebuild the
/// node's contents.
pub struct Reporter<R, L> {
    pub cadence: Cadence,
    incarnation: Incarnation,
    feeds: BTreeMap<R, Feed<R, L>>,
    kept: BTreeMap<Incarnation, Kept>,
    /// The highest sequence number of any stream that has ended.
    ended_at: Option<u64>,
    labels: Labels,
    last_load: Option<Load>,
}

impl<R: Ord + Copy, L: Link> Reporter<R, L> {
    pub fn new(incarnation: Incarnation) -> Self {
        let (cadence, feeds, kept, ended_at, labels, last_load) = Default::default();
        Self { cadence, incarnation, feeds, kept, ended_at, labels, last_load }
    }

    pub fn add(&mut self, router: R, name: Incarnation, link: L) {
        self.remove(router);
        let (publisher, partitions) = match (self.kept.remove(&name), self.ended_at) {
            (Some(kept), _) => (kept.publisher, Some(kept.partitions)),
            (None, Some(sequence)) => (Publisher::after(self.incarnation, sequence), None),
            (None, None) => (Publisher::new(self.incarnation), None),
        };
        let feed = Feed {
            name,
            outlet: Outlet { link, snapshot: None, parcel: None },
            echoed: [publisher.sequence(); 2],
            publisher,
            partitions: partitions.unwrap_or(Partitions::ALL),
            probe: None,
            hushed_at: None,
            relay: None,
            reading: Time::ZERO,
            is_reading_owed: false,
            following: partitions.is_some(),
        };
        self.feeds.insert(router, feed);
    }

    pub fn remove(&mut self, router: R) {
        match self.feeds.remove(&router) {
            Some(Feed { name, publisher, partitions, following: true, .. }) => {
                self.kept.insert(name, Kept { publisher, partitions, until: None });
            }
            ended => self.ended_at = self.ended_at.max(ended.map(|it| it.publisher.sequence())),
        }
        self.probed_through(router, &[]);
    }

    /// That run of a router will not link again.
    pub fn forget(&mut self, name: Incarnation) {
        self.ended_at =
            self.ended_at.max(self.kept.remove(&name).map(|it| it.publisher.sequence()));
    }

    fn forget_overdue(&mut self, now: Time) {
        let overdue = self.kept.iter_mut().filter_map(|(&name, it)| {
            (now > *it.until.get_or_insert(now + KEPT_FOR)).then_some(name)
        });
        Vec::from_iter(overdue).into_iter().for_each(|name| self.forget(name));
    }

    pub fn links(&mut self) -> impl Iterator<Item = (R, &mut L)> {
        self.feeds.iter_mut().map(|(&router, feed)| (router, &mut feed.outlet.link))
    }

    /// For tests: loses the next `count` batches on the way to each router.
    pub fn drop_batches(&mut self, count: u64) {
        self.feeds.values_mut().for_each(|feed| feed.publisher.drop_batches(count));
    }

    /// The echo leaves with the next report, so that many routers' probes do not add reports.
    /// Returns whether to report at once, because the router has found its relay late.
    pub fn probed(&mut self, router: R, sent: Time, is_last: bool) -> bool {
        let Some(feed) = self.feeds.get_mut(&router) else { return false };
        let was_relayed = feed.go_direct();
        // A router that repeats itself must not keep ahead of its readings.
        (feed.probe, feed.hushed_at) =
            (Some(sent), is_last.then(|| feed.hushed_at.unwrap_or(sent)));
        was_relayed
    }

    /// Takes the readings of all the routers that want to hear this node through `relay`. Returns
    /// those whose reading is new, since a relay repeats a frozen router's last. Report at once.
    pub fn probed_through(
        &mut self,
        relay: R,
        readings: &[(Incarnation, Time)],
    ) -> Vec<Incarnation> {
        let mut alive = Vec::new();
        for feed in self.feeds.values_mut() {
            let is_its_relay = feed.relay == Some(relay);
            match readings.iter().find(|it| it.0 == feed.name) {
                Some(&(name, reading)) if reading > feed.reading => {
                    if !is_its_relay {
                        feed.set_relay(Some(relay));
                    }
                    (feed.reading, feed.is_reading_owed) = (reading, true);
                    feed.outlet.link.set_vouched_for(true);
                    alive.push(name);
                }
                Some(_) if is_its_relay => feed.outlet.link.set_vouched_for(false),
                None if is_its_relay => feed.set_relay(None),
                _ => {}
            }
        }
        alive
    }

    /// Nothing has come from `relay` for a while, so nothing speaks for the routers behind it.
    pub fn doubt(&mut self, relay: R) {
        let behind = self.feeds.values_mut().filter(|it| it.relay == Some(relay));
        behind.for_each(|it| it.outlet.link.set_vouched_for(false));
    }

    /// Sends every event since the last call, the load, and then the echoes that are owed.
    ///
    /// A load drifts with time alone. Unless the node `has_changed`, it goes only with echoes.
    pub fn report(&mut self, now: Time, events: Vec<Event>, load: Option<Load>, has_changed: bool) {
        let is_new_load = has_changed && load != self.last_load;
        if is_new_load || !events.is_empty() {
            self.cadence.reported(now, load.as_ref().is_some_and(Load::has_slack));
        }
        self.forget_overdue(now);
        self.publish(events);
        let mut bundles = BTreeMap::<R, Vec<Part>>::new();
        for feed in self.feeds.values_mut() {
            if let Some((part, relay)) = feed.report(load.as_ref(), is_new_load).zip(feed.relay) {
                bundles.entry(relay).or_default().push(part);
            }
        }
        for (relay, parts) in bundles {
            let mut frame = Vec::new();
            if let Some(load) = load.as_ref().filter(|_| parts.iter().any(|it| it.has_load)) {
                frame::encode(load, &mut frame).expect("a load is small");
            }
            if let Some(feed) = self.feeds.get_mut(&relay).filter(|it| it.outlet.keeps_up()) {
                feed.outlet.link.send(ToRouter::Bundle(Bundle { load: frame.into(), parts }));
            }
        }
        // After a load that went with an echo only, routers differ, so the next change goes to all.
        self.last_load = load.filter(|load| is_new_load || self.last_load.as_ref() == Some(load));
    }

    fn publish(&mut self, events: Vec<Event>) {
        let events = self.labels.label(events);
        let of = |partitions| {
            events.iter().filter(|it| it.concerns(partitions)).map(|it| it.event.clone()).collect()
        };
        for feed in self.feeds.values_mut().filter(|feed| feed.following) {
            feed.publish(of(feed.partitions));
        }
        for Kept { publisher, partitions, .. } in self.kept.values_mut() {
            publisher.publish(of(*partitions), |_| {});
        }
    }

    /// Publishes the pending events, and returns the contents.
    fn cut(&mut self, (pending, contents): (Vec<Event>, Vec<Event>)) -> Vec<Labelled> {
        self.publish(pending);
        self.labels.label(contents)
    }

    /// Changes the partitions that a router follows. To the router, the blocks of those that it
    /// gives up are evicted and those of the new ones are stored, so it loses no credit meanwhile.
    pub fn follow(
        &mut self,
        router: R,
        new: Partitions,
        cut: impl FnOnce() -> (Vec<Event>, Vec<Event>),
    ) {
        self.feeds.get_mut(&router).map(Feed::stay_direct);
        let is_following = self.feeds.get(&router).is_some_and(|feed| feed.following);
        let contents = if is_following { self.cut(cut()) } else { Vec::new() };
        let Some(feed) = self.feeds.get_mut(&router) else { return };
        let old = std::mem::replace(&mut feed.partitions, new);
        let (mut dropped, mut added) = (Vec::new(), Vec::new());
        for labelled in contents {
            match (labelled.concerns(old), labelled.concerns(new), labelled.event) {
                (true, false, Event::Stored { extent, start, .. }) => {
                    dropped.push(Event::Evicted { extent, from: start })
                }
                (false, true, event) => added.push(event),
                _ => {}
            }
        }
        feed.publish(dropped.into_iter().rev().chain(added).collect());
    }

    /// Replays batches, or else begins a snapshot. Returns whether to call
    /// [`continue_snapshot`](Self::continue_snapshot).
    pub fn repair(
        &mut self,
        router: R,
        repair: Repair,
        cut: impl FnOnce() -> (Vec<Event>, Vec<Event>),
    ) -> bool {
        let Some(feed) = self.feeds.get_mut(&router).filter(|it| it.outlet.snapshot.is_none())
        else {
            return false;
        };
        feed.stay_direct();
        if let Repair::Replay(from) = repair
            && let Some(batches) = feed.publisher.replay(from)
        {
            batches.for_each(|batch| feed.outlet.send_in_order(batch.clone()));
            return false;
        }
        let contents = self.cut(cut()).into_iter();
        self.feeds.entry(router).and_modify(|feed| {
            let contents = contents.filter(|it| it.concerns(feed.partitions)).map(|it| it.event);
            let parts = Box::new(feed.publisher.snapshot(contents.collect()));
            feed.outlet.snapshot = Some(Snapshot { parts, held: Vec::new(), held_bytes: 0 });
            feed.following = true;
        });
        true
    }

    /// Sends a snapshot's next part. Returns whether to call again, once the link's backlog is
    /// down to [`SNAPSHOT_WINDOW_BYTES`].
    pub fn continue_snapshot(&mut self, router: R) -> bool {
        let Some(Feed { outlet, .. }) = self.feeds.get_mut(&router) else { return false };
        if let Some(part) = outlet.snapshot.as_mut().and_then(|snapshot| snapshot.parts.next()) {
            outlet.link.send(ToRouter::Report(part));
            return true;
        }
        let held = outlet.snapshot.take().into_iter().flat_map(|snapshot| snapshot.held);
        held.for_each(|report| outlet.send_in_order(report));
        false
    }
}
