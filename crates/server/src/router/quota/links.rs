//! The links on which routers ask each other. Each router dials every other.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::quota::{Call, Replica, Reply};
use quillpath_core::wire::{FromRouter, Incarnation, ToRouter};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{INFORMING_TIME, LinkId, Peer, Quotas, State};
use crate::clock;
use crate::link::{Network, Receiver, Sender};

/// How often a router looks for peers and greets them.
const TICK: Duration = Duration::from_millis(250);
/// A link that is silent for this long is closed, and its router's open requests are given back.
const SILENCE: Duration = Duration::from_secs(2);

impl Quotas {
    /// Keeps a link to each address that `routers` gives. It says too whether they are all known.
    pub async fn link(
        self: Arc<Self>,
        network: Network,
        routers: impl Fn() -> (Vec<Arc<str>>, bool),
    ) -> ! {
        let mut dialling: HashMap<Arc<str>, AbortOnDropHandle<_>> = HashMap::default();
        loop {
            dialling.retain(|_, task| !task.is_finished());
            let (mut others, are_known) = routers();
            others.retain(|it| *it != network.advertised());
            self.state.lock().tick(are_known.then_some(others.len()));
            for address in others {
                dialling.entry(address.clone()).or_insert_with(|| {
                    AbortOnDropHandle::new(tokio::spawn(
                        self.clone().dial(network.clone(), address),
                    ))
                });
            }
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
        greetings.set_missed_tick_behavior(MissedTickBehavior::Delay);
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
                Some(FromRouter::Quota(Reply::Hello { router, is_informed })) => {
                    let (sender, heard_at) = (sender.clone(), clock::now());
                    let peer =
                        Peer { router, sender, heard_at, is_informed, is_passed_over: false };
                    self.state.lock().greeted(link, peer);
                }
                _ => break,
            }
        }
        sender.close();
        let mut state = self.state.lock();
        state.peers.remove(&link);
        state.withdraw_questions(link);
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
            // Its last changes may not have reached everyone.
            let replica = state.arbiter.replica(clock::now(), from);
            for replica in replica.into_iter().flat_map(Replica::parts) {
                state.call_others(Call::Replica(replica));
            }
        }
    }

    /// Gives nothing if the link is to be closed.
    fn arbitrate(&self, from: Incarnation, link: LinkId, call: Call) -> Option<Option<Reply>> {
        let mut state = self.state.lock();
        state.note_running();
        state.callers.get(&from).filter(|&&it| it == link && it > state.last_stale_link)?;
        let is_informed = state.is_informed();
        let hello = Reply::Hello { router: state.me, is_informed };
        let (reply, asked) = match &call {
            Call::Ask { .. } if !is_informed => return Some(Some(hello)),
            Call::Ask { id, .. } => (None, Some(*id)),
            Call::Hello(..) => (Some(hello), None),
            // Nobody knows this router's usage better than it does.
            Call::Replica(replica) if replica.router == state.me => return Some(None),
            Call::Informed => {
                state.informants.insert(from);
                (None, None)
            }
            Call::Replica(_) | Call::Change(..) => (None, None),
        };
        let verdict = asked.zip(state.arbiter.handle(clock::now(), from, call));
        Some(verdict.map(|(id, verdict)| Reply::Verdict(id, verdict)).or(reply))
    }
}

impl State {
    /// `others` is the number of other routers, once it is known.
    fn tick(&mut self, others: Option<usize>) {
        self.note_running();
        let heard = self.peers.values().filter(|it| self.informants.contains(&it.router)).count();
        let has_heard_all = !self.slept_long && others.is_some_and(|others| heard >= others);
        let is_over = |since: &mut Time| has_heard_all || clock::now() - *since >= INFORMING_TIME;
        self.uninformed_since.send_if_modified(|since| since.take_if(is_over).is_some());
        self.keep_house();
    }

    fn greeted(&mut self, link: LinkId, peer: Peer) {
        let is_informed = peer.is_informed;
        if self.peers.insert(link, peer).is_none() {
            for replica in self.arbiter.replicas(clock::now()).into_iter().flat_map(Replica::parts)
            {
                self.call(link, Call::Replica(replica));
            }
            self.call(link, Call::Informed);
        }
        if !is_informed {
            self.withdraw_questions(link);
        }
    }
}
