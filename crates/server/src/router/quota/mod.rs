//! Asks each tenant's [arbiter](quillpath_core::quota) whether its requests may start.

mod links;
mod saved;

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use quillpath_core::Tenant;
use quillpath_core::quota::{
    Amounts, Arbiter, Call, Change, Limits, Measure, RequestId, Second, Usage, Verdict, rank,
};
use quillpath_core::wire::{Incarnation, ToRouter};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::clock;
use crate::link::Sender;

/// An arbiter that takes longer is passed over, until it answers on a new link.
const ANSWER_TIME: Duration = Duration::from_millis(500);

pub struct Quotas {
    state: Mutex<State>,
    /// The other routers have said what was used before this one started, or have had time to.
    informed: CancellationToken,
}

/// Names one link, so that a router which is reached again is sent all usage again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct LinkId(u64);

/// This router's way to itself.
const LOCAL: LinkId = LinkId(0);

/// A tenant's arbiter, and the router that would follow it.
type Holders = [Option<LinkId>; 2];

struct State {
    me: Incarnation,
    /// For requests and links.
    last_id: u64,
    arbiter: Arbiter,
    /// The latest link from each router that asks this one.
    callers: HashMap<Incarnation, LinkId>,
    /// The callers that have sent their replicas.
    informants: HashSet<Incarnation>,
    /// The other routers that answer.
    peers: HashMap<LinkId, (Incarnation, Sender<ToRouter>)>,
    /// This router's part of each tenant's usage, and the routers that have a copy.
    own: HashMap<Arc<str>, (Usage, Holders)>,
    waiting: HashMap<RequestId, Question>,
}

struct Question {
    link: LinkId,
    tenant: Arc<str>,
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
    /// Until it is closed.
    id: Option<RequestId>,
    second: Second,
    charged: Amounts,
}

impl Quotas {
    pub fn new() -> Arc<Self> {
        let (arbiter, callers, informants, peers, own, waiting) = Default::default();
        let me = Incarnation(fastrand::u64(..));
        let state =
            State { me, last_id: LOCAL.0, arbiter, callers, informants, peers, own, waiting };
        let quotas = Arc::new(Self { state: state.into(), informed: CancellationToken::new() });
        quotas.keep_house();
        quotas
    }

    pub async fn ask(
        self: &Arc<Self>,
        tenant: &Tenant,
        limits: Limits,
        estimate: Amounts,
    ) -> Decision {
        let tenant: Arc<str> = tenant.as_str().into();
        self.informed.cancelled().await;
        // A round fails only if the set of routers changes, and this one always answers itself.
        loop {
            let (answer, answered) = oneshot::channel();
            let (id, link, verdict) = {
                let mut state = self.state.lock();
                let (id, second) = (RequestId(state.next_id()), Second::of(clock::now()));
                let link = state.follow_arbiter(&tenant);
                let question = Question { link, tenant: tenant.clone(), second, estimate, answer };
                state.waiting.insert(id, question);
                let call = Call::Ask { tenant: tenant.clone(), limits, id, second, estimate };
                (id, link, state.call(link, call))
            };
            verdict.into_iter().for_each(|verdict| self.heard(id, verdict));
            match timeout(ANSWER_TIME, answered).await {
                Ok(Ok(decision)) => return decision,
                Ok(Err(_)) => {}
                Err(_) => self.state.lock().lose(link),
            }
        }
    }

    fn heard(self: &Arc<Self>, id: RequestId, verdict: Verdict) {
        let mut state = self.state.lock();
        let Some(question) = state.waiting.remove(&id) else { return };
        let Question { tenant, second, estimate, answer, .. } = question;
        let Some((usage, [_, deputy])) = state.own.get_mut(&tenant) else { return };
        let open = verdict.refusal.is_none().then_some(Change::Open(id, second, estimate));
        open.into_iter().for_each(|open| usage.apply(open));
        if let (Some(open), Some(deputy)) = (open, *deputy) {
            state.call(deputy, Call::Change(tenant.clone(), open));
        }
        let permit = open.map(|_| Permit {
            quotas: self.clone(),
            tenant,
            id: Some(id),
            second,
            charged: estimate,
        });
        drop(state);
        if let Err((_, Some(mut unwanted))) = answer.send((verdict, permit)) {
            unwanted.refund();
        }
    }

    /// Moves the usage of tenants whose arbiter has changed, and frees what no longer counts.
    fn keep_house(&self) {
        let (mut state, now) = (self.state.lock(), clock::now());
        let State { me, arbiter, own, waiting, .. } = &mut *state;
        arbiter.handle(now, *me, Call::Hello(*me, now));
        arbiter.sweep(now);
        own.retain(|tenant, (usage, _)| {
            usage.expire(now) || waiting.values().any(|question| question.tenant == *tenant)
        });
        for tenant in Vec::from_iter(own.keys().cloned()) {
            state.follow_arbiter(&tenant);
        }
    }
}

impl State {
    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Only this router's own verdict comes at once.
    fn call(&mut self, link: LinkId, call: Call) -> Option<Verdict> {
        if link == LOCAL {
            return self.arbiter.handle(clock::now(), self.me, call);
        }
        _ = self.peers.get(&link)?.1.send(&ToRouter::Quota(call.into()));
        None
    }

    /// The tenant's arbiter. A router that has become one of its holders is first sent its usage.
    fn follow_arbiter(&mut self, tenant: &Arc<str>) -> LinkId {
        let peers = self.peers.iter().map(|(&link, &(router, _))| (link, router));
        let mut best = [None; 2];
        for (link, router) in peers.chain([(LOCAL, self.me)]) {
            let ranked = Some((rank(tenant, router), link));
            best = [best[0].max(ranked), best[1].max(best[0].min(ranked))];
        }
        let holders = best.map(|ranked| ranked.map(|(_, link)| link));
        let (usage, known) = self.own.entry(tenant.clone()).or_default();
        if *known != holders {
            let (usage, former) = (usage.clone(), std::mem::replace(known, holders));
            for link in former.into_iter().filter(|it| !holders.contains(it)).flatten() {
                self.call(link, Call::Replace(tenant.clone(), Usage::default()));
            }
            // Even one that stays on may have granted a request that will now be asked again.
            for link in holders.into_iter().flatten() {
                self.call(link, Call::Replace(tenant.clone(), usage.clone()));
            }
            self.waiting.retain(|_, question| question.tenant != *tenant);
        }
        holders[0].unwrap_or(LOCAL)
    }

    fn change(&mut self, tenant: &Arc<str>, change: Change) {
        let Some((usage, holders)) = self.own.get_mut(tenant) else { return };
        usage.apply(change);
        for link in (*holders).into_iter().flatten() {
            self.call(link, Call::Change(tenant.clone(), change));
        }
    }

    fn lose(&mut self, link: LinkId) {
        self.peers.remove(&link).inspect(|(_, sender)| sender.close());
        self.waiting.retain(|_, question| question.link != link);
    }
}

impl Permit {
    pub fn charged(&self, measure: Measure) -> i64 {
        self.charged[measure as usize]
    }

    /// Corrects the charge for a measure that is counted by the minute.
    pub fn charge(&mut self, measure: Measure, total: i64) {
        let (at, mut amounts) = (measure as usize, Amounts::default());
        amounts[at] = total - std::mem::replace(&mut self.charged[at], total);
        // A refund expires with the estimate that it corrects.
        let second = if amounts[at] < 0 { self.second } else { Second::of(clock::now()) };
        if amounts[at] != 0 {
            self.quotas.state.lock().change(&self.tenant, Change::Add(second, amounts));
        }
    }

    /// Ends the request, whose charges may still be corrected.
    pub fn close(&mut self) {
        if let Some(id) = self.id.take() {
            self.quotas.state.lock().change(&self.tenant, Change::Close(id));
        }
    }

    fn refund(&mut self) {
        let refund = std::mem::take(&mut self.charged).map(|amount| -amount);
        self.quotas.state.lock().change(&self.tenant, Change::Add(self.second, refund));
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.close();
    }
}
