//! A worker or a store.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quillpath_core::wire::{Event, Load, Member};
use quillpath_core::{BlockKey, Time};
use quillpath_stand_in::{Caller, News, Output, Worker};

use super::{Mood, Store, Uplink};
use crate::message::{Message, NodeId};
use crate::model::Free;
use crate::network::Post;

/// The most routers that one node stands for.
const POOLS: u64 = 1 << 16;

pub enum Body {
    Worker(Box<Worker<Free>>),
    Store(Box<Store>),
}

impl Body {
    /// Which of a prompt's blocks it really holds.
    pub fn ranges(&self, keys: &[BlockKey]) -> Vec<Range<usize>> {
        match self {
            Self::Worker(worker) => {
                Some(0..worker.held(keys)).filter(|held| !held.is_empty()).into_iter().collect()
            }
            Self::Store(store) => store.catalog.ranges(keys),
        }
    }

    pub(super) fn take_news(&mut self, now: Time) -> (Vec<Event>, Option<Load>) {
        match self {
            Self::Worker(worker) => (worker.take_events(), Some(worker.load(now))),
            Self::Store(store) => (store.catalog.take_events(), None),
        }
    }

    pub(super) fn snapshot(&self) -> Vec<Event> {
        match self {
            Self::Worker(worker) => worker.snapshot(),
            Self::Store(store) => store.catalog.snapshot(),
        }
    }

    pub(super) fn router_lost(&mut self, now: Time, router: NodeId, pools: usize) {
        if let Self::Worker(worker) = self {
            (0..pools).for_each(|pool| worker.router_lost(now, caller(router, pool)));
        }
    }
}

fn caller(router: NodeId, pool: usize) -> Caller {
    Caller(router as u64 * POOLS + pool as u64)
}

pub struct Holder {
    pub body: Body,
    pub uplink: Uplink,
    /// It answers probes, but drops new jobs and fetches.
    pub is_mute: bool,
    /// The peers that have fetched from it.
    pub callers: BTreeSet<NodeId>,
    /// When the worker has asked to be polled. An earlier request makes a later one void.
    wake: Option<Time>,
}

impl Holder {
    pub fn new(body: Body, uplink: Uplink) -> Self {
        Self { body, uplink, is_mute: false, callers: BTreeSet::new(), wake: None }
    }

    /// A member's address is its number.
    pub fn member(id: NodeId) -> Member {
        Member { name: format!("node-{id}").into(), address: id.to_string().into() }
    }

    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        let now = post.now;
        match (&mut self.body, message) {
            (_, Message::Order { .. } | Message::ToPeer(_)) if self.is_mute => {}
            (Body::Worker(worker), Message::Order { pool, job, order }) => {
                if self.uplink.is_linked(from) {
                    worker.handle_order(now, (caller(from, pool), job), order);
                }
            }
            (Body::Worker(worker), Message::ToPeer(request)) => {
                self.callers.insert(from);
                worker.handle_peer_request(now, Caller(from as u64), request);
            }
            (Body::Worker(worker), Message::FromPeer(reply)) => {
                worker.handle_peer_reply(now, reply);
            }
            (Body::Worker(worker), Message::FromStore(replies)) => {
                replies.into_iter().for_each(|reply| worker.handle_store_reply(now, reply));
            }
            (Body::Worker(worker), Message::Gone) if !self.uplink.routers.contains(&from) => {
                worker.peer_lost(&Self::member(from));
                worker.caller_lost(Caller(from as u64));
            }
            (Body::Store(store), Message::ToStore(request)) => {
                let replies = store.serve(request);
                if !replies.is_empty() {
                    let delay = if let Mood::Slow(it) = store.mood { it } else { Duration::ZERO };
                    post.send_late(from, delay, Message::FromStore(replies));
                }
            }
            (_, Message::Wake) => _ = self.wake.take_if(|wake| *wake <= now),
            (body, message) => {
                let may_end_jobs =
                    matches!(message, Message::Gone | Message::Close | Message::Welcome { .. });
                self.uplink.handle(from, message, body, post);
                if !may_end_jobs {
                    return;
                }
            }
        }
        let news = self.act(post);
        self.uplink.take(news, &mut self.body, post);
    }

    fn act(&mut self, post: &mut Post<'_>) -> News {
        let worker = match &mut self.body {
            Body::Worker(worker) => worker,
            Body::Store(store) if store.catalog.has_events() => return News::Routine,
            Body::Store(_) => return News::None,
        };
        let due = worker.poll(post.now);
        if let Some(due) = due.filter(|&due| self.wake.is_none_or(|wake| due < wake)) {
            self.wake = Some(due);
            post.remind(due, Message::Wake);
        }
        let number = |member: Member| member.address.parse().expect("addresses are numbers");
        for output in worker.take_outputs() {
            match output {
                // Simulated routers keep no accounts.
                Output::Update(
                    _,
                    quillpath_core::wire::Update::Computed(_)
                    | quillpath_core::wire::Update::Fetched(_),
                ) => {}
                Output::Update((Caller(router), job), update) => {
                    post.send((router / POOLS) as NodeId, Message::Update(job, update));
                }
                Output::ToPeer(peer, request) => post.send(number(peer), Message::ToPeer(request)),
                Output::FromPeer(Caller(peer), reply) => {
                    post.send(peer as NodeId, Message::FromPeer(reply));
                }
                Output::ToStore(store, request) => {
                    post.send(number(store), Message::ToStore(request));
                }
            }
        }
        worker.take_news()
    }
}
