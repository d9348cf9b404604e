//! The links on which routers ask each other. Each router dials every other.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::quota::{Call, Replica, Reply};
use quillpath_core::wire::{FromRouter, Incarnation, ToRouter};
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{LinkId, Quotas};
use crate::clock;
use crate::link::{Network, Receiver, Sender};

/// How often a router looks for peers, greets them, and moves usage.
const TICK: Duration = Duration::from_millis(250);
/// A link that is silent for this long is closed, and its router's open requests are given back.
const SILENCE: Duration = Duration::from_secs(2);
/// How long a router that has started waits to hear from the others, some of which may be dead.
const INFORMING_TIME: Duration = Duration::from_secs(3);

impl Quotas {
    /// Keeps a link to each address that `routers` gives. It says too whether they are all known.
    pub async fn link(
        self: Arc<Self>,
        network: Network,
        routers: impl Fn() -> (Vec<Arc<str>>, bool),
    ) -> ! {
        let mut dialling: HashMap<Arc<str>, AbortOnDropHandle<_>> = HashMap::default();
        let started = Instant::now();
        loop {
            dialling.retain(|_, task| !task.is_finished());
            let (mut others, are_known) = routers();
            others.retain(|it| *it != network.advertised());
            let has_heard_all = are_known && self.state.lock().informants.len() >= others.len();
            if has_heard_all || started.elapsed() >= INFORMING_TIME {
                self.informed.cancel();
            }
            for address in others {
                dialling.entry(address.clone()).or_insert_with(|| {
                    AbortOnDropHandle::new(tokio::spawn(
                        self.clone().dial(network.clone(), address),
                    ))
                });
            }
            self.keep_house();
            sleep(TICK).await;
        }
    }

    async fn dial(self: Arc<Self>, network: Network, address: Arc<str>) {
        let Ok((sender, mut receiver)) = network.dial(&address).await else { return };
        let (me, link) = {
            let mut state = self.state.lock();
            (state.me, LinkId(state.next_id()))
        };
        let (mut greetings, mut heard_at) = (interval(TICK), Instant::now());
        loop {
            let message = tokio::select! {
                message = receiver.recv() => message,
                _ = greetings.tick() => {
                    _ = sender.send(&ToRouter::Quota(Call::Hello(me, clock::now()).into()));
                    if heard_at.elapsed() > SILENCE { None } else { continue }
                }
            };
            heard_at = Instant::now();
            match message {
                Some(FromRouter::Quota(Reply::Verdict(id, verdict))) => self.heard(id, verdict),
                Some(FromRouter::Quota(Reply::Hello(router))) if !sender.is_closed() => {
                    let mut state = self.state.lock();
                    if state.peers.insert(link, (router, sender.clone())).is_none() {
                        let replicas = state.arbiter.replicas(clock::now());
                        for replica in replicas.into_iter().flat_map(Replica::parts) {
                            state.call(link, Call::Replica(replica));
                        }
                        state.call(link, Call::Informed);
                    }
                }
                _ => break,
            }
        }
        sender.close();
        self.state.lock().lose(link);
    }

    /// Serves a link that another router has opened with `hello`.
    pub async fn answer(
        self: Arc<Self>,
        hello: Call,
        (sender, mut receiver): (Sender<FromRouter>, Receiver<ToRouter>),
    ) {
        let Call::Hello(from, _) = hello else { return };
        let link = LinkId(self.state.lock().next_id());
        self.state.lock().callers.insert(from, link);
        let mut call = hello;
        while let Some(reply) = self.arbitrate(from, link, call) {
            reply.map(|reply| sender.send(&FromRouter::Quota(reply)));
            let Ok(Some(ToRouter::Quota(next))) = timeout(SILENCE, receiver.recv()).await else {
                break;
            };
            call = *next;
        }
        sender.close();
        let mut state = self.state.lock();
        if state.callers.get(&from) == Some(&link) {
            state.callers.remove(&from);
            state.informants.remove(&from);
            state.arbiter.left(from);
            // It can no longer tell whichever routers become its tenants' arbiters.
            let replica = state.arbiter.replica(clock::now(), from);
            for replica in replica.into_iter().flat_map(Replica::parts) {
                for peer in Vec::from_iter(state.peers.keys().copied()) {
                    state.call(peer, Call::Replica(replica.clone()));
                }
            }
        }
    }

    /// Gives nothing if a newer link has replaced this one.
    fn arbitrate(&self, from: Incarnation, link: LinkId, call: Call) -> Option<Option<Reply>> {
        let mut state = self.state.lock();
        state.callers.get(&from).filter(|latest| **latest == link)?;
        if call == Call::Informed {
            state.informants.insert(from);
        }
        let (is_hello, asked) = match call {
            Call::Ask { id, .. } => (false, Some(id)),
            _ => (matches!(call, Call::Hello(..)), None),
        };
        let verdict = asked.zip(state.arbiter.handle(clock::now(), from, call));
        let verdict = verdict.map(|(id, verdict)| Reply::Verdict(id, verdict));
        Some(verdict.or(is_hello.then_some(Reply::Hello(state.me))))
    }
}
