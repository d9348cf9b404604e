//! A worker's or store's links to the routers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::{Incarnation, ToRouter};
use quillpath_index::stream::{self, Reporter, Roster};
use quillpath_stand_in::News;

use super::{Body, Holder};
use crate::message::{Message, NodeId};
use crate::model::Prompt;
use crate::network::Post;

const REDIAL_MS: Range<u64> = 25..500;

/// What happens to reports on their way. It is worse than anything that TCP does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f32,
    pub repeat: f32,
}

/// For each of some prompts, when the node was last seen to hold each block. It outlives the node.
pub type Audit = Arc<Mutex<Vec<(Arc<Prompt>, Vec<Time>)>>>;

struct Link {
    router: Incarnation,
    pools: usize,
    /// The router keeps an index of its own. One that shares an index gets only the loads.
    follows: bool,
}

/// What leaves for one router in the next write.
#[derive(Default)]
pub struct Outbox(Vec<Arc<ToRouter>>);

impl stream::Link for Outbox {
    fn send(&mut self, message: ToRouter) {
        self.0.push(message.into());
    }

    fn backlog(&self) -> usize {
        0
    }
}

pub struct Uplink {
    pub routers: Range<NodeId>,
    pub weather: Weather,
    pub audit: Option<Audit>,
    pub reporter: Reporter<NodeId, Outbox>,
    incarnation: Incarnation,
    links: BTreeMap<NodeId, Link>,
    /// The run of each router that it last linked to.
    runs: BTreeMap<NodeId, Incarnation>,
    roster: Roster,
    report_is_due: bool,
    has_changed: bool,
    rng: Rng,
}

impl Uplink {
    pub fn new(routers: Range<NodeId>, event_delay: Duration, seed: u64) -> Self {
        Self {
            routers,
            weather: Weather { delay: event_delay, ..Weather::default() },
            audit: None,
            reporter: Reporter::new(Incarnation(seed)),
            incarnation: Incarnation(seed),
            links: BTreeMap::new(),
            runs: BTreeMap::new(),
            roster: Roster::default(),
            report_is_due: false,
            has_changed: false,
            rng: Rng::with_seed(seed),
        }
    }

    pub(super) fn is_linked(&self, router: NodeId) -> bool {
        self.links.contains_key(&router)
    }

    pub(super) fn handle(
        &mut self,
        from: NodeId,
        message: Message,
        body: &mut Body,
        post: &mut Post<'_>,
    ) {
        let now = post.now;
        match (message, self.links.get(&from)) {
            (Message::Start, _) => {
                self.routers.clone().for_each(|it| post.remind(now, Message::Dial(it)));
            }
            (Message::Dial(router), _) => {
                let (member, is_store) = (Holder::member(post.me), matches!(body, Body::Store(_)));
                post.send(
                    router,
                    Message::Hello { member, incarnation: self.incarnation, is_store },
                );
            }
            (Message::ReportDue, _) => {
                self.report_is_due = false;
                self.report(body, post);
            }
            (Message::Welcome { incarnation, pools, follows }, _) => {
                self.unlink(from, body, now);
                self.links.insert(from, Link { router: incarnation, pools, follows });
                let ended = self.runs.insert(from, incarnation).filter(|&it| it != incarnation);
                ended.inspect(|&it| self.reporter.forget(it));
                if follows {
                    self.reporter.add(from, incarnation, Outbox::default());
                }
            }
            (Message::Gone, _) | (Message::Close, Some(_)) => {
                self.unlink(from, body, now);
                let pause = Duration::from_millis(self.rng.u64(REDIAL_MS));
                post.remind(now + pause, Message::Dial(from));
            }
            (Message::Fleet(fleet), Some(link)) => {
                self.roster.told(link.router, fleet, now);
                self.reporter.cadence.size = self.roster.fleet_size();
            }
            (Message::Probe(sent), Some(link)) => {
                self.reporter.probed(from, sent, false);
                self.roster.heard(link.router, now);
                self.report_soon(post);
            }
            (Message::Ping(pool, sent), Some(_)) => post.send(from, Message::Pong(pool, sent)),
            (Message::Repair(repair), Some(_)) => {
                self.note_contents(body, now);
                self.reporter.repair(from, repair, || (body.take_news(now).0, body.snapshot()));
                while self.reporter.continue_snapshot(from) {}
                self.write(post);
            }
            _ => {}
        }
        if let (Body::Worker(worker), Some(stores)) = (body, self.roster.changed_stores(now)) {
            worker.set_stores(stores.to_vec());
        }
    }

    fn unlink(&mut self, router: NodeId, body: &mut Body, now: Time) {
        if let Some(link) = self.links.remove(&router) {
            self.roster.lost(link.router);
            self.reporter.remove(router);
            body.router_lost(now, router, link.pools);
        }
    }

    pub(super) fn take(&mut self, news: News, body: &mut Body, post: &mut Post<'_>) {
        self.has_changed |= news != News::None;
        match news {
            News::None => {}
            News::Urgent if self.reporter.cadence.hurry(post.now) => self.report(body, post),
            News::Routine | News::Urgent => self.report_soon(post),
        }
    }

    fn report_soon(&mut self, post: &mut Post<'_>) {
        if !std::mem::replace(&mut self.report_is_due, true) {
            post.remind(self.reporter.cadence.next_report(), Message::ReportDue);
        }
    }

    fn note_contents(&self, body: &Body, now: Time) {
        if let Some(audit) = &self.audit {
            for (prompt, last_held) in audit.lock().iter_mut() {
                body.ranges(&prompt.keys).into_iter().for_each(|it| last_held[it].fill(now));
            }
        }
    }

    fn report(&mut self, body: &mut Body, post: &mut Post<'_>) {
        self.note_contents(body, post.now);
        let (events, load) = body.take_news(post.now);
        self.reporter.report(post.now, events, load, std::mem::take(&mut self.has_changed));
        self.write(post);
    }

    fn write(&mut self, post: &mut Post<'_>) {
        let Weather { delay, jitter, loss, repeat } = self.weather;
        let mut send = |router, frames: Vec<_>| {
            let copies = usize::from(self.rng.f32() >= loss) + usize::from(self.rng.f32() < repeat);
            for frames in std::iter::repeat_n(frames, copies) {
                let delay = delay + Duration::from_nanos(self.rng.u64(..=jitter.as_nanos() as u64));
                post.send_late(router, delay, Message::Reports(self.incarnation, frames));
            }
        };
        for (router, Outbox(frames)) in self.reporter.links().filter(|(_, it)| !it.0.is_empty()) {
            if let Some(load) = frames.iter().find(|frame| matches!(***frame, ToRouter::Load(_))) {
                let sharers = self.links.iter().filter(|(_, link)| !link.follows);
                sharers.for_each(|(&router, _)| send(router, vec![load.clone()]));
            }
            send(router, std::mem::take(frames));
        }
    }
}
