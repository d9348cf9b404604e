//! Asks each tenant's [arbiter](quillpath_core::quota) whether its requests may start.

mod links;
mod saved;
mod teaching;
mod unsent;

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, MutexGuard};
use quillpath_core::DEADLINE;
use quillpath_core::Time;
use quillpath_core::quota::{
    Amounts, Arbiter, Call, Change, Limits, Measure, Period, Replica, RequestId, Scope, Second,
    Used, Verdict, Version, Walk, rank,
};
use quillpath_core::wire::{Incarnation, ToRouter};
use quillpath_routing::MOST_AGEING;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use self::teaching::Pupil;
use self::unsent::{Progress, Unsent};
use quillpath_node::ledger::unix_time;
use quillpath_node::link::Sender;
use quillpath_node::{clock, mint};

/// An arbiter that is silent for this long is passed over, until it is heard again. Routers then
/// judge apart, so this allows for a sudden round trip of 0.8 s between two greetings.
const ANSWER_TIME: Duration = Duration::from_millis(1250);
/// A request may end at its deadline, and this must fit into what is then left of its ten seconds.
const RECEIPT_TIME: Duration = Duration::from_millis(300);
/// A link that is silent for this long is closed, and its router's open requests are given back.
const SILENCE: Duration = Duration::from_secs(2);
/// A router that has stood still for this long may have missed something.
const STANDSTILL: Duration = Duration::from_millis(500);
/// A router that has had no verdict for this long gives its own.
const PATIENCE: Duration = Duration::from_secs(3);
/// All of one request's waits end after this long, which leaves a worker time to answer.
pub const DECISION_TIME: Duration = Duration::from_secs(7);
/// How often it looks whether an arbiter has been informed, or has fallen silent.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long a router waits to be informed by the others, some of which may be dead.
const INFORMING_TIME: Duration = Duration::from_secs(3);
/// How long it waits for those that show life, and so are only far away, unless their
/// counts are still coming.
const FAR_INFORMING_TIME: Duration = Duration::from_secs(6);
/// After standing still for this long, its list of routers may have lapsed.
const LONG_SLEEP: Duration = Duration::from_secs(10);
/// How far an answer may outrun its estimate before the arbiter is told.
const UNCHARGED_TOKENS: i64 = 256;

pub struct Quotas {
    state: Mutex<State>,
}

/// Names one link, so that a router which is reached again is sent what it has missed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct LinkId(u64);

struct State {
    me: Incarnation,
    /// For requests, links and versions.
    last_id: u64,
    arbiter: Arbiter,
    unsent: Unsent,
    /// The latest link from each router that asks this one.
    callers: HashMap<Incarnation, Caller>,
    /// When the last page came from each router that has yet to inform this one. It outlasts a link.
    lessons: HashMap<Incarnation, Time>,
    /// The number of other routers, once it is known.
    others: Option<usize>,
    /// The other routers that answer.
    peers: HashMap<LinkId, Peer>,
    /// The links to routers that have shaken hands, and have yet to greet.
    ungreeted: HashSet<LinkId>,
    waiting: HashMap<RequestId, Question>,
    /// Each is dropped when its receipt comes.
    receipts: HashMap<RequestId, oneshot::Sender<()>>,
    /// When this router started, or last woke.
    woke_at: Time,
    /// When it last woke from a sleep that ended its links, and from a `LONG_SLEEP`.
    unlinked_at: Time,
    unlisted_at: Option<Time>,
    /// The others have said what was used before this time, or have had time to.
    informed_to: watch::Sender<Time>,
    /// When it was last seen to run.
    awake_at: Time,
}

struct Caller {
    link: LinkId,
    informed_to: Time,
}

struct Peer {
    router: Incarnation,
    sender: Sender<ToRouter>,
    heard_at: Time,
    is_informed: bool,
    pupil: Pupil,
    /// Until its next greeting.
    is_passed_over: bool,
}

struct Question {
    link: LinkId,
    tenant: Arc<str>,
    limits: Limits,
    second: Second,
    estimate: Amounts,
    answer: oneshot::Sender<Decision>,
}

/// The permit is there unless the verdict is a refusal.
pub type Decision = (Verdict, Option<Permit>);

/// One open request. Dropping it closes the request, and leaves it charged as it then is.
pub struct Permit {
    quotas: Arc<Quotas>,
    tenant: Arc<str>,
    limits: Limits,
    /// It has made room under one of the limits, and the arbiter may not know yet.
    has_made_room: bool,
    /// Until it is closed.
    place: Option<Arc<Place>>,
    second: Second,
    charged: Amounts,
    /// Only under a limit on output, and while its estimate for that stands.
    progress: Option<Progress>,
}

/// A request's place among its account's open ones, which is free once this is dropped.
pub struct Place {
    quotas: Arc<Quotas>,
    tenant: Arc<str>,
    id: RequestId,
}

impl Place {
    /// Stops counting it, as those of a router that is out of reach are not counted.
    pub fn vacate(&self) {
        self.quotas.state.lock().change(&self.tenant, Change::Close(self.id));
    }

    /// Counts it again, even past the limit, since an accepted answer must finish.
    pub fn retake(&self) {
        let change = Change::Open(self.id, second_now(&self.tenant), Amounts::default());
        self.quotas.state.lock().change(&self.tenant, change);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.vacate();
    }
}

fn second_now(account: &str) -> Second {
    Scope::of(account).1.second(clock::now(), unix_time())
}

impl Quotas {
    pub fn new() -> Arc<Self> {
        let (arbiter, callers, peers, ungreeted, waiting, receipts) = Default::default();
        let mut state = State {
            me: mint::incarnation(),
            last_id: 0,
            arbiter,
            unsent: Unsent::default(),
            callers,
            lessons: HashMap::default(),
            others: None,
            peers,
            ungreeted,
            waiting,
            receipts,
            woke_at: clock::now(),
            unlinked_at: Time::ZERO,
            unlisted_at: None,
            informed_to: watch::Sender::new(Time::ZERO),
            awake_at: clock::now(),
        };
        state.keep_house();
        state.call_itself(Call::Informed(state.woke_at));
        Arc::new(Self { state: state.into() })
    }

    /// Gives nothing if this router has stood still so often that it cannot be informed in time.
    pub async fn ask(
        self: &Arc<Self>,
        account: &Arc<str>,
        limits: Limits,
        estimate: Amounts,
    ) -> Option<Decision> {
        self.ask_beside(account, limits, estimate, Used::default()).await
    }

    /// All the usage that is known here. Requests are decided between its pages.
    pub fn replicas(&self) -> Vec<Replica> {
        let mut walk = Walk::default();
        std::iter::from_fn(|| self.with_usage(|it, _| it.walk(clock::now(), &mut walk))).collect()
    }

    pub fn used_by(&self, accounts: &[Arc<str>]) -> Vec<(Arc<str>, Used)> {
        let used = |account| self.state.lock().arbiter.used(clock::now(), account);
        let count = |amount: i64| amount.clamp(0, u32::MAX.into()) as u32;
        accounts.iter().map(|it| (it.clone(), used(it).map(count))).collect()
    }

    /// Lends out all the usage that is known here, with the name of this router's part of it.
    /// Requests wait meanwhile, and those that waited go first afterwards.
    pub fn with_usage<T>(&self, work: impl FnOnce(&mut Arbiter, Incarnation) -> T) -> T {
        let mut state = self.state.lock();
        let me = state.me;
        let outcome = work(&mut state.arbiter, me);
        MutexGuard::unlock_fair(state);
        outcome
    }

    /// As [`ask`](Self::ask), for a tenant that has used so much in other cells.
    pub async fn ask_beside(
        self: &Arc<Self>,
        account: &Arc<str>,
        limits: Limits,
        estimate: Amounts,
        elsewhere: Used,
    ) -> Option<Decision> {
        let tenant = account.clone();
        let (began, mut first_asked) = (clock::now(), None);
        let deadline = began + DECISION_TIME;
        // What is used during a later short stall is concurrent with this request. To wait for that
        // too might never end.
        let woke_at = self.state.lock().note_running();
        loop {
            self.be_informed(woke_at, deadline).await?;
            let until = deadline.min(*first_asked.get_or_insert_with(clock::now) + PATIENCE);
            // Routers hear of that at different times, and would ask different arbiters meanwhile.
            if clock::now() + ANSWER_TIME < until && self.state.lock().awaits_arbiter(&tenant) {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            let (answer, mut answered) = oneshot::channel();
            let link = {
                let mut state = self.state.lock();
                let (id, second) = (RequestId(state.next_id()), second_now(&tenant));
                let call =
                    Call::Ask { tenant: tenant.clone(), limits, id, second, estimate, elsewhere };
                let Some(link) = state.arbiter_of(&tenant).filter(|_| clock::now() < until) else {
                    let verdict = state.call_itself(call).expect("a question gets a verdict");
                    let asked = (limits, id, second, estimate);
                    return Some(self.decide(&mut state, tenant, asked, verdict));
                };
                let question =
                    Question { link, tenant: tenant.clone(), limits, second, estimate, answer };
                state.waiting.insert(id, question);
                state.call(link, call);
                link
            };
            loop {
                match timeout(RETRY_PAUSE, &mut answered).await {
                    Ok(Ok(decision)) => return Some(decision),
                    Ok(Err(_)) => break,
                    Err(_) => self.state.lock().pass_over_if_late(link, until),
                }
            }
        }
    }

    /// A refusal that holds for any request of the tenant, however small. The arbiter is asked only
    /// if this router's own copy of the counts has no room.
    pub async fn refuses_all(
        self: &Arc<Self>,
        account: &Arc<str>,
        limits: Limits,
    ) -> Option<Verdict> {
        const LEAST: Amounts = [1, 0, 0];
        let elsewhere = Used::default();
        self.state.lock().arbiter.judge(clock::now(), account, limits, LEAST, elsewhere).refusal?;
        // Boxed, so that other requests carry no room for it.
        let (verdict, permit) = Box::pin(self.ask(account, limits, LEAST)).await?;
        permit.into_iter().for_each(|mut unwanted| unwanted.refund());
        verdict.refusal.and(Some(verdict))
    }

    async fn be_informed(&self, woke_at: Time, deadline: Time) -> Option<()> {
        let (wanted, mut informed_to) = {
            let mut state = self.state.lock();
            state.note_running();
            let wanted = woke_at.max(state.unlinked_at);
            if *state.informed_to.borrow() >= wanted {
                return Some(());
            }
            (wanted, state.informed_to.subscribe())
        };
        let informed = informed_to.wait_for(|&time| time >= wanted);
        timeout(deadline - clock::now(), informed).await.ok().map(drop)
    }

    fn heard(self: &Arc<Self>, id: RequestId, verdict: Verdict) {
        let mut state = self.state.lock();
        let Some(question) = state.waiting.remove(&id) else { return };
        let Question { tenant, limits, second, estimate, answer, .. } = question;
        let decision = self.decide(&mut state, tenant, (limits, id, second, estimate), verdict);
        drop(state);
        if let Err((_, Some(mut unwanted))) = answer.send(decision) {
            unwanted.refund();
        }
    }

    fn decide(
        self: &Arc<Self>,
        state: &mut State,
        tenant: Arc<str>,
        (limits, id, second, charged): (Limits, RequestId, Second, Amounts),
        verdict: Verdict,
    ) -> Decision {
        let permit = verdict.refusal.is_none().then(|| {
            state.change(&tenant, Change::Open(id, second, charged));
            let at = Measure::OutputTokens as usize;
            let progress = (limits.0[at].is_some() && Scope::of(&tenant).1 == Period::Minute)
                .then(|| state.unsent.open(id, tenant.clone(), second, charged[at]));
            let place = Some(Arc::new(Place { quotas: self.clone(), tenant: tenant.clone(), id }));
            let (quotas, has_made_room) = (self.clone(), false);
            Permit { quotas, tenant, limits, has_made_room, place, second, charged, progress }
        });
        (verdict, permit)
    }
}

impl State {
    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn call(&self, link: LinkId, call: Call) {
        self.peers.get(&link).map(|peer| peer.sender.send(&ToRouter::Quota(call.into())));
    }

    fn call_others(&self, call: Call) {
        let message = ToRouter::Quota(call.into());
        self.peers.values().for_each(|peer| _ = peer.sender.send(&message));
    }

    fn call_itself(&mut self, call: Call) -> Option<Verdict> {
        self.arbiter.handle(clock::now(), self.me, call)
    }

    fn keep_house(&mut self) {
        self.call_itself(Call::Hello(self.me, clock::now()));
        for (tenant, change) in self.unsent.move_to(Second::of(clock::now())) {
            self.change(&tenant, change);
        }
        self.receipts.retain(|_, awaited| !awaited.is_closed());
    }

    fn is_informed(&self) -> bool {
        *self.informed_to.borrow() >= self.woke_at
    }

    /// Gives the time at which it last woke. Its greetings name that, and the others then inform it.
    fn note_running(&mut self) -> Time {
        let now = clock::now();
        let gap = now - std::mem::replace(&mut self.awake_at, now);
        if gap >= STANDSTILL {
            self.woke_at = now;
        }
        if gap >= SILENCE {
            self.unlinked_at = now;
        }
        if gap >= LONG_SLEEP {
            self.unlisted_at = Some(now);
        }
        self.woke_at
    }

    /// The one of highest rank among the peers that are `fit`, unless this router's is higher.
    fn first_for(&self, tenant: &str, fit: impl Fn(&Peer) -> bool) -> Option<LinkId> {
        let peers = self.peers.iter().filter(|(_, peer)| !peer.is_passed_over && fit(peer));
        let (best, link) = peers.map(|(&link, peer)| (rank(tenant, peer.router), link)).max()?;
        (best > rank(tenant, self.me)).then_some(link)
    }

    fn arbiter_of(&self, tenant: &str) -> Option<LinkId> {
        self.first_for(tenant, |peer| peer.is_informed)
    }

    /// Whether another router will be the tenant's arbiter as soon as it is informed.
    fn awaits_arbiter(&self, tenant: &str) -> bool {
        self.first_for(tenant, |_| true).is_some_and(|link| !self.peers[&link].is_informed)
    }

    fn change(&mut self, tenant: &Arc<str>, change: Change) {
        let call = Call::Change(tenant.clone(), Version(self.next_id()), change);
        self.call_itself(call.clone());
        self.call_others(call);
    }

    /// This router's own standstill is no silence of the other's.
    fn has_heard(&mut self, link: LinkId, within: Duration) -> bool {
        let woke_at = self.note_running();
        self.peers.get(&link).is_some_and(|it| clock::now() - it.heard_at.max(woke_at) < within)
    }

    /// An arbiter that is only far away keeps greeting, and is waited for `until` then.
    fn pass_over_if_late(&mut self, link: LinkId, until: Time) {
        if !self.has_heard(link, ANSWER_TIME) || clock::now() >= until {
            self.peers.entry(link).and_modify(|peer| peer.is_passed_over = true);
            self.withdraw_questions(link);
        }
    }

    /// Has the questions that wait on this link asked again.
    fn withdraw_questions(&mut self, link: LinkId) {
        let questions = Vec::from_iter(self.waiting.extract_if(|_, it| it.link == link));
        for (id, Question { tenant, second, estimate, .. }) in questions {
            self.change(&tenant, Change::Withdraw(id, second, estimate));
        }
    }
}

impl Permit {
    fn charged(&self, measure: Measure) -> i64 {
        self.charged[measure as usize]
    }

    /// The answer has had so many tokens in all.
    pub fn note_output(&mut self, tokens: u32) {
        self.progress.iter().for_each(|it| it.set(tokens));
        if i64::from(tokens) >= self.charged(Measure::OutputTokens) + UNCHARGED_TOKENS {
            self.charge(Measure::OutputTokens, tokens.into());
        }
    }

    /// Stops moving its estimate for output, and brings what is to be refunded back to the request's
    /// own second. That is where routers have it which know of no moves.
    fn settle_output(&mut self, refund: i64) {
        let Some(progress) = self.progress.take() else { return };
        let (mut state, to) = (self.quotas.state.lock(), self.second);
        if let Some((from, left)) = state.unsent.close(progress)
            && from != to
            && refund > 0
        {
            state.change(&self.tenant, Change::Redate { from, to, tokens: left.min(refund) });
        }
    }

    /// Corrects the charge for a measure that is counted by the minute.
    pub fn charge(&mut self, measure: Measure, total: i64) {
        let (at, mut amounts) = (measure as usize, Amounts::default());
        amounts[at] = total - std::mem::replace(&mut self.charged[at], total);
        if measure == Measure::OutputTokens && amounts[at] < 0 {
            self.settle_output(-amounts[at]);
        }
        // A refund expires with the estimate that it corrects.
        let second = if amounts[at] < 0 { self.second } else { second_now(&self.tenant) };
        self.has_made_room |= amounts[at] < 0 && self.limits.0[at].is_some();
        if amounts[at] != 0 {
            self.quotas.state.lock().change(&self.tenant, Change::Add(second, amounts));
        }
    }

    pub fn place(&self) -> Weak<Place> {
        self.place.as_ref().map(Arc::downgrade).unwrap_or_default()
    }

    /// Ends the request, whose charges may still be corrected.
    pub fn close(&mut self) {
        if self.place.take().is_some() {
            self.has_made_room |= self.limits.0[Measure::OpenRequests as usize].is_some();
        }
    }

    /// Waits until the arbiter knows of the room that this request has made, unless it is silent.
    /// The tenant's next request may go to another router, and so reach the arbiter first.
    /// The client has been waiting for a token `since` then, and must have it by the deadline.
    pub async fn announce_room(&mut self, since: Time) {
        if !std::mem::take(&mut self.has_made_room) {
            return;
        }
        let (awaited, mut receipt) = oneshot::channel();
        let link = {
            let mut state = self.quotas.state.lock();
            let Some(link) = state.arbiter_of(&self.tenant) else { return };
            let id = RequestId(state.next_id());
            state.receipts.insert(id, awaited);
            state.call(link, Call::Receipt(id));
            link
        };
        // It may have lain in the socket of a paused router before that.
        let left = DEADLINE.saturating_sub(clock::now() - since + MOST_AGEING);
        // Once a silent arbiter is passed over, the next one gives this request's place to another.
        let is_heard = || self.quotas.state.lock().has_heard(link, ANSWER_TIME);
        let wait =
            async { while is_heard() && timeout(RETRY_PAUSE, &mut receipt).await.is_err() {} };
        _ = timeout(ANSWER_TIME.min(left + RECEIPT_TIME), wait).await;
    }

    pub fn refund(&mut self) {
        self.settle_output(self.charged(Measure::OutputTokens));
        let refund = std::mem::take(&mut self.charged).map(|amount| -amount);
        self.quotas.state.lock().change(&self.tenant, Change::Add(self.second, refund));
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.close();
        self.settle_output(0);
    }
}
