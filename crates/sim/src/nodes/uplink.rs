//! A worker's or store's links to the routers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::stream::{Publisher, Roster};
use quillpath_core::wire::{Incarnation, Load, Repair, Report};
use quillpath_core::worker::News;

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
    /// The router keeps an index of its own, so it wants events as well as load.
    follows: bool,
    probe: Option<Time>,
}

pub struct Uplink {
    pub routers: Range<NodeId>,
    pub weather: Weather,
    pub audit: Option<Audit>,
    pub publisher: Publisher,
    incarnation: Incarnation,
    links: BTreeMap<NodeId, Link>,
    roster: Roster,
    next_report: Time,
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
            publisher: Publisher::new(Incarnation(seed)),
            incarnation: Incarnation(seed),
            links: BTreeMap::new(),
            roster: Roster::default(),
            next_report: Time::ZERO,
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
        match (message, self.links.get_mut(&from)) {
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
                self.links.insert(from, Link { router: incarnation, pools, follows, probe: None });
            }
            (Message::Gone, _) | (Message::Close, Some(_)) => {
                self.unlink(from, body, now);
                let pause = Duration::from_millis(self.rng.u64(REDIAL_MS));
                post.remind(now + pause, Message::Dial(from));
            }
            (Message::Fleet(fleet), Some(link)) => self.roster.told(link.router, fleet, now),
            (Message::Probe(sent), Some(link)) => {
                link.probe = Some(sent);
                self.roster.heard(link.router, now);
                self.report_soon(post);
            }
            (Message::Repair(repair), Some(_)) => self.repair(from, repair, body, post),
            _ => {}
        }
        if let (Body::Worker(worker), Some(stores)) = (body, self.roster.changed_stores(now)) {
            worker.set_stores(stores.to_vec());
        }
    }

    fn unlink(&mut self, router: NodeId, body: &mut Body, now: Time) {
        if let Some(link) = self.links.remove(&router) {
            self.roster.lost(link.router);
            body.router_lost(now, router, link.pools);
        }
    }

    pub(super) fn take(&mut self, news: News, body: &mut Body, post: &mut Post<'_>) {
        self.has_changed |= news != News::None;
        match news {
            News::None => {}
            News::Routine => self.report_soon(post),
            News::Urgent => self.report(body, post),
        }
    }

    fn report_soon(&mut self, post: &mut Post<'_>) {
        if !std::mem::replace(&mut self.report_is_due, true) {
            post.remind(self.next_report, Message::ReportDue);
        }
    }

    /// Sends what has changed, and then the echoes that are owed.
    fn report(&mut self, body: &mut Body, post: &mut Post<'_>) {
        if let Some(audit) = &self.audit {
            for (prompt, last_held) in audit.lock().iter_mut() {
                body.ranges(&prompt.keys).into_iter().for_each(|it| last_held[it].fill(post.now));
            }
        }
        let (events, load) = body.take_news(post.now);
        let has_changed = std::mem::take(&mut self.has_changed) || !events.is_empty();
        if has_changed {
            self.next_report = post.now + self.roster.report_interval();
        }
        let (load, mut batches) = (load.map(Arc::new), Vec::new());
        self.publisher.publish(events, |batch| batches.push(batch.clone()));
        let mut links = std::mem::take(&mut self.links);
        for (&router, link) in &mut links {
            let echo = link.probe.take().map(|sent| self.publisher.echo(sent));
            if link.follows && (has_changed || echo.is_some()) {
                let reports = batches.iter().cloned().chain(echo).collect();
                self.send(router, reports, load.clone(), post);
            } else if !link.follows && load.is_some() {
                self.send(router, Vec::new(), load.clone(), post);
            }
        }
        self.links = links;
    }

    fn repair(&mut self, router: NodeId, repair: Repair, body: &mut Body, post: &mut Post<'_>) {
        self.report(body, post);
        let replay = match repair {
            Repair::Replay(from) => self.publisher.replay(from).map(|it| it.cloned().collect()),
            Repair::Snapshot => None,
        };
        let reports = replay.unwrap_or_else(|| self.publisher.snapshot(body.snapshot()).collect());
        self.send(router, reports, None, post);
    }

    fn send(
        &mut self,
        router: NodeId,
        reports: Vec<Report>,
        load: Option<Arc<Load>>,
        post: &mut Post<'_>,
    ) {
        let Weather { delay, jitter, loss, repeat } = self.weather;
        let copies = usize::from(self.rng.f32() >= loss) + usize::from(self.rng.f32() < repeat);
        for (reports, load) in std::iter::repeat_n((reports, load), copies) {
            let delay = delay + Duration::from_nanos(self.rng.u64(..=jitter.as_nanos() as u64));
            post.send_late(router, delay, Message::Reports(self.incarnation, reports, load));
        }
    }
}
