//! The links on which routers ask each other. Each router dials every other.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::quota::{Call, Lesson, Reply, Wants};
use quillpath_core::wire::{FromRouter, Incarnation, ToRouter};
use tokio::task::yield_now;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::teaching::Pupil;
use super::{Caller, FAR_INFORMING_TIME, INFORMING_TIME, LinkId, Peer, Quotas, SILENCE, State};
use crate::trunks::last_beat;
use quillpath_node::clock;
use quillpath_node::link::{Network, Receiver, Sender};

/// How often a router looks for peers and greets them. All greet at once, to share their wake-ups.
const TICK: Duration = Duration::from_millis(250);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

impl Quotas {
    /// Keeps a link to each address that `routers` gives. It says too whether they are all known.
    pub async fn link(
        self: Arc<Self>,
        network: Network,
        routers: impl Fn() -> (Vec<Arc<str>>, bool),
    ) -> ! {
        let _sweeping = AbortOnDropHandle::new(tokio::spawn(self.clone().keep_sweeping()));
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

    async fn keep_sweeping(self: Arc<Self>) {
        loop {
            while self.with_usage(|it, _| it.sweep(clock::now())) {
                yield_now().await;
            }
            sleep(SWEEP_INTERVAL).await;
        }
    }

    async fn dial(self: Arc<Self>, network: Network, address: Arc<str>) {
        let Ok((sender, mut receiver)) = network.dial(&address).await else { return };
        let (me, link) = {
            let mut state = self.state.lock();
            let link = LinkId(state.next_id());
            state.ungreeted.insert(link);
            (state.me, link)
        };
        let (mut greetings, mut heard_at) =
            (interval_at(last_beat(TICK, Duration::ZERO), TICK), Instant::now());
        greetings.set_missed_tick_behavior(MissedTickBehavior::Skip);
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
                Some(FromRouter::Quota(Reply::Receipt(id))) => {
                    self.state.lock().has_receipt(link, id);
                }
                Some(FromRouter::Quota(Reply::Hello { router, is_informed, woke_at, wants })) => {
                    self.state.lock().greeted(link, &sender, router, is_informed, woke_at, wants);
                }
                _ => break,
            }
        }
        sender.close();
        let mut state = self.state.lock();
        state.peers.remove(&link);
        state.ungreeted.remove(&link);
        state.withdraw_questions(link);
    }

    /// Serves a link that another router has opened with `hello`.
    pub async fn answer(
        self: Arc<Self>,
        hello: Call,
        (sender, mut receiver): (Sender<FromRouter>, Receiver<ToRouter>),
    ) {
        let Call::Hello(from, _) = hello else { return };
        let link = self.state.lock().called_by(from);
        let mut call = hello;
        while let Some(reply) = self.arbitrate(from, link, call) {
            reply.map(|reply| sender.send(&FromRouter::Quota(reply)));
            let Some(ToRouter::Quota(next)) = self.next_call(&mut receiver).await else { break };
            call = *next;
        }
        sender.close();
        let mut state = self.state.lock();
        if state.callers.get(&from).is_some_and(|it| it.link == link) {
            state.callers.remove(&from);
            state.arbiter.left(from);
        }
    }

    /// Gives nothing if the caller has gone or is silent. What it sent while this router stood still
    /// is read first, since it may never send that again.
    async fn next_call(&self, receiver: &mut Receiver<ToRouter>) -> Option<ToRouter> {
        loop {
            let began = clock::now();
            match timeout(SILENCE, receiver.recv()).await {
                Err(_) if self.state.lock().note_running() > began => {}
                outcome => return outcome.ok()?,
            }
        }
    }

    /// Gives nothing if a newer link has replaced this one.
    fn arbitrate(&self, from: Incarnation, link: LinkId, call: Call) -> Option<Option<Reply>> {
        let mut state = self.state.lock();
        let woke_at = state.note_running();
        state.callers.get(&from).filter(|it| it.link == link)?;
        let is_informed = state.is_informed();
        let hello = || {
            let wants = Some(state.arbiter.wants_from(from));
            Reply::Hello { router: state.me, is_informed, woke_at, wants }
        };
        let (reply, asked) = match &call {
            Call::Ask { .. } if !is_informed => return Some(Some(hello())),
            Call::Ask { id, .. } => (None, Some(*id)),
            Call::Hello(..) => (Some(hello()), None),
            &Call::Receipt(id) => (Some(Reply::Receipt(id)), None),
            &Call::Informed(informed_to) => {
                state.callers.get_mut(&from)?.informed_to = informed_to;
                state.lessons.remove(&from);
                state.review_informing();
                (None, None)
            }
            Call::Replica(..) => {
                if state.callers.get(&from)?.informed_to < woke_at {
                    state.lessons.insert(from, clock::now());
                }
                (None, None)
            }
            Call::Change(..) => (None, None),
        };
        let verdict = asked.zip(state.arbiter.handle(clock::now(), from, call));
        Some(verdict.map(|(id, verdict)| Reply::Verdict(id, verdict)).or(reply))
    }
}

impl State {
    /// `others` is the number of other routers, once it is known.
    fn tick(&mut self, others: Option<usize>) {
        self.note_running();
        self.others = others;
        self.review_informing();
        self.keep_house();
    }

    fn review_informing(&mut self) {
        let now = clock::now();
        self.lessons.retain(|_, taught_at| now - *taught_at < SILENCE);
        if !self.lessons.is_empty() {
            return;
        }
        let alive = self.callers.keys().chain(self.peers.values().map(|it| &it.router));
        let told = alive.map(|it| self.callers.get(it).map_or(Time::ZERO, |it| it.informed_to));
        let untold = self.ungreeted.iter().map(|_| Time::ZERO);
        let mut time = told.chain(untold).min().unwrap_or(self.woke_at);
        let may_have_lapsed = self.unlisted_at.is_some_and(|at| now - at < INFORMING_TIME);
        if may_have_lapsed || self.others.is_none_or(|others| self.peers.len() < others) {
            time = time.min(now - INFORMING_TIME);
        }
        let time = time.max(now - FAR_INFORMING_TIME).min(self.woke_at);
        self.informed_to.send_if_modified(|old| std::mem::replace(old, time.max(*old)) < time);
    }

    fn called_by(&mut self, router: Incarnation) -> LinkId {
        // A `Close` may be lost with an earlier link. The replicas say what is still open.
        self.arbiter.left(router);
        let link = LinkId(self.next_id());
        self.callers.insert(router, Caller { link, informed_to: Time::ZERO });
        link
    }

    fn greeted(
        &mut self,
        link: LinkId,
        sender: &Sender<ToRouter>,
        router: Incarnation,
        is_informed: bool,
        woke_at: Time,
        wants: Option<Wants>,
    ) {
        self.ungreeted.remove(&link);
        let new = || Pupil::new(Lesson::new(&self.arbiter, self.me, wants.as_ref()));
        let mut pupil = self.peers.remove(&link).map_or_else(new, |it| it.pupil);
        pupil.greets(woke_at, wants);
        let (sender, heard_at, is_passed_over) = (sender.clone(), clock::now(), false);
        self.peers
            .insert(link, Peer { router, sender, heard_at, is_informed, pupil, is_passed_over });
        self.teach(link);
        if !is_informed {
            self.withdraw_questions(link);
        }
    }
}

#[cfg(test)]
mod tests {
    use quillpath_core::quota::{Change, Limits, RequestId, Second, Version};

    use super::*;

    #[test]
    fn a_router_is_not_informed_while_its_first_pages_are_still_coming() {
        let (quotas, teacher) = (Quotas::new(), Incarnation(1));
        let mut state = quotas.state.lock();
        state.woke_at = clock::now() - FAR_INFORMING_TIME;
        // Its link may have been reset since.
        for (silence, is_informed) in [(Duration::ZERO, false), (SILENCE, true)] {
            state.lessons.insert(teacher, clock::now() - silence);
            state.review_informing();
            assert_eq!(state.is_informed(), is_informed);
        }
    }

    #[test]
    fn a_request_whose_end_was_lost_with_a_link_is_not_open_on_the_next() {
        let (quotas, caller) = (Quotas::new(), Incarnation(1));
        let (mut state, second) = (quotas.state.lock(), Second::of(clock::now()));
        let is_refused = |state: &mut State| {
            let (tenant, limits) = ("acme".into(), Limits([None, None, None, Some(1)]));
            let call = Call::Ask {
                tenant,
                limits,
                id: RequestId(2),
                second,
                estimate: [0; 3],
                elsewhere: [0; 4],
            };
            state.call_itself(call).unwrap().refusal.is_some()
        };
        state.called_by(caller);
        let open = Change::Open(RequestId(1), second, [0; 3]);
        state.arbiter.handle(clock::now(), caller, Call::Change("acme".into(), Version(1), open));
        assert!(is_refused(&mut state));
        state.called_by(caller);
        assert!(!is_refused(&mut state));
    }
}
