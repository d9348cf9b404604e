//! A router's links to workers and stores.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use quillpath_core::wire::FleetSize;
use quillpath_core::wire::Slot;
use quillpath_core::wire::{Fleet, Incarnation, Member, ReportBody, ToRouter};
use quillpath_index::Index;
use quillpath_index::stream::{Intake, Leases, PROBE_INTERVAL, Prober, Turn};
use quillpath_routing::Pool;

use super::requests::Requests;
use crate::message::{Message, NodeId};
use crate::network::Post;

/// What routers know from the streams.
#[derive(Clone)]
pub struct View {
    pub index: Arc<Index>,
    pub leases: Arc<Leases>,
}

impl View {
    pub fn new(memory_bytes: usize) -> Self {
        Self { index: Arc::new(Index::new(memory_bytes)), leases: Arc::default() }
    }
}

struct Session {
    incarnation: Incarnation,
    /// `None` for a worker.
    store: Option<Member>,
    prober: Prober,
    is_listed: bool,
}

/// One router, or several that hear the same reports at the same moments.
///
/// Such routers would all build the same index, so a large cluster has one node that only follows
/// the streams, and others that only place requests, each with its own [`Pool`] for every router.
pub struct Router {
    pub view: View,
    pub requests: Requests,
    intake: Option<Intake>,
    incarnation: Incarnation,
    sessions: Vec<Option<Session>>,
    stores: Range<NodeId>,
    fleet: Fleet,
    rng: Rng,
}

impl Router {
    pub fn new(view: View, follows: bool, pools: usize, stores: Range<NodeId>, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let pools = (0..pools).map(|_| Pool::new(rng.u64(..))).collect();
        Self {
            intake: follows.then(|| Intake::new(view.index.clone(), view.leases.clone())),
            requests: Requests::new(view.clone(), pools, rng.fork()),
            view,
            incarnation: Incarnation(seed),
            sessions: (0..stores.end).map(|_| None).collect(),
            fleet: Fleet { size: FleetSize::of(stores.end), ..Fleet::default() },
            stores,
            rng,
        }
    }

    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        match message {
            Message::Start => {
                self.requests.handle(from, message, post);
                for node in (0..self.sessions.len()).filter(|_| self.intake.is_some()) {
                    let phase = PROBE_INTERVAL.mul_f64(self.rng.f64());
                    post.remind(post.now + phase, Message::ProbeDue(node));
                }
            }
            Message::ProbeDue(node) => self.probe(node, post),
            Message::Hello { member, incarnation, is_store } => {
                self.close(from, post);
                let store = is_store.then(|| member.clone());
                self.open(
                    from,
                    member,
                    Session { incarnation, store, prober: Prober::default(), is_listed: true },
                    post,
                );
            }
            Message::Gone => self.close(from, post),
            Message::Reports(incarnation, frames) => {
                let session = self.sessions[from].as_mut();
                if let Some(session) = session.filter(|it| it.incarnation == incarnation) {
                    session.is_listed |= session.prober.heard();
                    frames.iter().for_each(|frame| self.take(from, frame, post));
                    self.repair(post);
                }
            }
            message => self.requests.handle(from, message, post),
        }
    }

    fn open(&mut self, node: NodeId, member: Member, session: Session, post: &mut Post<'_>) {
        let (slot, incarnation) = (Slot(node as u32), self.incarnation);
        let (pools, follows) = (self.requests.pools.len(), self.intake.is_some());
        post.send(node, Message::Welcome { incarnation, pools, follows });
        if session.store.is_none() {
            self.requests.pools.iter_mut().for_each(|pool| pool.join(slot, member.clone()));
        }
        if let Some(intake) = &mut self.intake {
            self.view.leases.answered(slot, post.now);
            intake.join(slot, session.incarnation);
            post.send(node, Message::Fleet(self.fleet.clone()));
            post.send(node, Message::Probe(post.now));
        }
        self.sessions[node] = Some(session);
        self.repair(post);
    }

    fn close(&mut self, node: NodeId, post: &mut Post<'_>) {
        let slot = Slot(node as u32);
        if self.sessions[node].take().is_none() {
            return;
        }
        if let Some(intake) = &mut self.intake {
            self.view.leases.link_closed(slot);
            intake.leave(slot);
        }
        self.requests.lose(slot, post);
    }

    fn probe(&mut self, node: NodeId, post: &mut Post<'_>) {
        post.remind(post.now + PROBE_INTERVAL, Message::ProbeDue(node));
        if let Some(session) = &mut self.sessions[node] {
            let turn = session.prober.tick();
            session.is_listed &= turn == Turn::Probe;
            if turn == Turn::Close {
                post.send(node, Message::Close);
                self.close(node, post);
            } else {
                post.send(node, Message::Probe(post.now));
            }
        }
        if self.stores.contains(&node) {
            self.list_stores(post);
        }
        self.repair(post);
    }

    fn list_stores(&mut self, post: &mut Post<'_>) {
        let sessions = self.sessions[self.stores.clone()].iter().flatten();
        let answering = sessions.filter(|session| session.is_listed);
        let stores: Vec<_> = answering.filter_map(|session| session.store.clone()).collect();
        if stores != self.fleet.stores {
            self.fleet.stores = stores;
            for node in (0..self.sessions.len()).filter(|&node| self.sessions[node].is_some()) {
                post.send(node, Message::Fleet(self.fleet.clone()));
            }
        }
    }

    fn take(&mut self, node: NodeId, frame: &ToRouter, post: &Post<'_>) {
        let slot = Slot(node as u32);
        match (frame, &mut self.intake) {
            (ToRouter::Load(load), _) => {
                let pools = &mut self.requests.pools[..self.requests.pools_in_use];
                pools.iter_mut().for_each(|pool| pool.report(post.now, slot, load.clone()));
            }
            (ToRouter::Report(report), Some(intake)) => {
                if let ReportBody::Echo(sent) = report.body {
                    self.view.leases.echoed(slot, sent, post.now);
                }
                intake.receive(slot, report, Duration::ZERO, post.now);
            }
            _ => {}
        }
    }

    fn repair(&mut self, post: &mut Post<'_>) {
        let Some(intake) = &mut self.intake else { return };
        for (slot, repair) in intake.repairs(Duration::ZERO, post.now) {
            post.send(slot.0 as NodeId, Message::Repair(repair));
        }
    }
}
