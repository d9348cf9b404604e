//! All usage, as one router knows it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::counts::Counts;
use super::{
    Amounts, Call, Change, Limits, Measure, Replica, Span, Usage, Used, Verdict, Version,
    WINDOW_SECONDS, Wants,
};
use crate::Time;
use crate::wire::Incarnation;

#[derive(Default)]
pub struct Arbiter {
    pub(super) routers: BTreeMap<Incarnation, Router>,
    changes: u64,
}

#[derive(Default)]
pub(super) struct Router {
    /// A reading of the arbiter's clock, and one of that router's.
    clocks: (Time, Time),
    pub counts: Counts,
    pub touch: Touch,
    /// Every count whose last change is before this version is here.
    pub whole_to: Version,
    /// What others have said of it, and when, since its own link last said anything.
    aside: Vec<(Time, Replica)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Touch {
    /// Only other routers tell of it.
    #[default]
    Lost,
    /// It tells of itself. Another's replica might overtake a change, which would then count twice.
    Linked,
    /// It has told all, and tells each change.
    Followed,
}

/// How far a reader of [all the counts](Arbiter::walk) has come.
#[derive(Default)]
pub struct Walk(Option<(Incarnation, Version)>);

impl Router {
    fn clock(&self, now: Time) -> Time {
        self.clocks.1 + (now - self.clocks.0)
    }

    fn has_got(&mut self, Span { from, to }: Span) {
        if from <= self.whole_to {
            self.whole_to = self.whole_to.max(to);
        }
    }
}

impl Arbiter {
    /// Each router's calls must come in order.
    pub fn handle(&mut self, now: Time, from: Incarnation, call: Call) -> Option<Verdict> {
        self.routers.entry(from).and_modify(|router| router.aside = Vec::new());
        match call {
            Call::Hello(_, clock) => {
                let router = self.routers.entry(from).or_default();
                (router.clocks, router.touch) = ((now, clock), router.touch.max(Touch::Linked));
            }
            Call::Replica(own, span) if own.router == from => {
                let router = self.changing(from);
                for (tenant, usage) in own.tenants {
                    router.counts.update(tenant, |ours| *ours = usage);
                }
                router.has_got(span);
            }
            Call::Replica(replica, span) => self.take_in_span(now, replica, span),
            Call::Informed(_) => self.routers.entry(from).or_default().touch = Touch::Followed,
            Call::Receipt(_) => {}
            Call::Change(tenant, version, change) => {
                let router = self.changing(from);
                router.counts.update(tenant, |usage| {
                    usage.version = version;
                    usage.apply(change);
                });
                if router.touch == Touch::Followed {
                    router.whole_to = version.next();
                }
            }
            Call::Ask { tenant, limits, id, second, estimate, elsewhere } => {
                let verdict = self.judge(now, &tenant, limits, estimate, elsewhere);
                if verdict.refusal.is_none() {
                    let open = Change::Open(id, second, estimate);
                    self.changing(from).counts.update(tenant, |usage| usage.apply(open));
                }
                return Some(verdict);
            }
        }
        None
    }

    fn changing(&mut self, router: Incarnation) -> &mut Router {
        self.changes += 1;
        self.routers.entry(router).or_default()
    }

    /// Grows whenever any usage changes, but for its expiry.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// A router has died, or has lost its link. What it used still counts.
    pub fn left(&mut self, router: Incarnation) {
        let Some(router) = self.routers.get_mut(&router) else { return };
        router.touch = Touch::Lost;
        router.counts.close_all();
        for (heard_at, replica) in std::mem::take(&mut router.aside) {
            self.take_in(heard_at, replica);
        }
    }

    /// Usage is kept by the router that served it, so it counts once by whatever ways it comes.
    pub fn take_in(&mut self, now: Time, replica: Replica) {
        self.take_in_span(now, replica, Span::default());
    }

    fn take_in_span(&mut self, now: Time, Replica { router, clock, tenants }: Replica, span: Span) {
        let unknown = || Router { clocks: (now, clock), ..Router::default() };
        let known = self.routers.entry(router).or_insert_with(unknown);
        if known.touch != Touch::Lost {
            // Its link may be dead already, and not every teacher sends a page twice.
            known.aside.push((now, Replica { router, clock, tenants }));
            return;
        }
        let router = self.changing(router);
        let clock = router.clock(now);
        for (tenant, mut theirs) in tenants {
            theirs.open.clear();
            theirs.expire(clock);
            router.counts.update(tenant, |ours: &mut Usage| {
                let is_empty = !ours.expire(clock);
                let is_older = (ours.version, ours.total) < (theirs.version, theirs.total);
                if is_empty || is_older {
                    *ours = theirs;
                }
            });
        }
        router.has_got(span);
    }

    /// What this arbiter lacks, as it tells a `teacher`. Routers that are linked tell of themselves.
    pub fn wants_from(&self, teacher: Incarnation) -> Wants {
        let wanted = |(&name, router): (&Incarnation, &Router)| {
            let is_wanted = name == teacher || router.touch == Touch::Lost;
            (name, if is_wanted { router.whole_to } else { Version::NEVER })
        };
        Wants(self.routers.iter().map(wanted).collect())
    }

    /// What a copy may lack, if it is made by a [walk](Self::walk) that begins after this.
    pub fn wants_of_copy(&self) -> Wants {
        Wants(self.routers.iter().map(|(&name, router)| (name, router.whole_to)).collect())
    }

    /// All of such a copy has been taken in.
    pub fn has_copy(&mut self, wants: &Wants) {
        for (&name, router) in &mut self.routers {
            router.has_got(Span { from: Version::default(), to: wants.of(name) });
        }
    }

    /// The first page of a router's counts that have changed at `from` or later. It moves that on.
    pub fn page(&self, now: Time, router: Incarnation, from: &mut Version) -> Option<Replica> {
        let known = self.routers.get(&router)?;
        let (tenants, next) = known.counts.page(*from)?;
        *from = next;
        Some(Replica { router, clock: known.clock(now), tenants })
    }

    /// The next page of all the counts. One that changes during the walk may come twice.
    pub fn walk(&self, now: Time, Walk(place): &mut Walk) -> Option<Replica> {
        let (first, mut from) = place.unwrap_or((Incarnation(0), Version::default()));
        self.routers.range(first..).find_map(|(&router, _)| {
            if router != first {
                from = Version::default();
            }
            self.page(now, router, &mut from).inspect(|_| *place = Some((router, from)))
        })
    }

    /// All that is known of one tenant's usage.
    pub fn replicas_of(&self, now: Time, tenant: &Arc<str>) -> Vec<Replica> {
        let replicas = self.routers.iter().filter_map(|(&router, known)| {
            let tenants = [(tenant.clone(), known.counts.get(tenant)?.clone())].into();
            Some(Replica { router, clock: known.clock(now), tenants })
        });
        replicas.collect()
    }

    /// Frees some of what no longer counts. Says whether there may be more.
    pub fn sweep(&mut self, now: Time) -> bool {
        let has_more = self.routers.values_mut().any(|it| it.counts.sweep(it.clock(now)));
        self.routers.retain(|_, router| {
            !router.counts.is_empty() || (now - router.clocks.0).as_secs() < WINDOW_SECONDS
        });
        has_more
    }

    /// The `most` accounts that follow one by name, of those that have lately used something.
    pub fn accounts_after(&self, account: &str, most: usize) -> Vec<Arc<str>> {
        let each =
            self.routers.values().flat_map(|it| it.counts.accounts_after(account).take(most));
        BTreeSet::from_iter(each).into_iter().take(most).cloned().collect()
    }

    pub fn used(&mut self, now: Time, tenant: &str) -> [i64; 4] {
        let mut used = [0; 4];
        for router in self.routers.values_mut() {
            let Some(usage) = router.counts.current(router.clock(now), tenant) else { continue };
            let [requests, computed, output] = usage.total;
            let own = [requests, computed, output, usage.open.len() as i64];
            used = std::array::from_fn(|measure| used[measure] + own[measure]);
        }
        used
    }

    pub fn judge(
        &mut self,
        now: Time,
        tenant: &str,
        limits: Limits,
        estimate: Amounts,
        elsewhere: Used,
    ) -> Verdict {
        let here = self.used(now, tenant);
        let used: [i64; 4] = std::array::from_fn(|at| here[at] + i64::from(elsewhere[at]));
        let limited = Measure::ALL.into_iter().filter(|&it| limits.0[it as usize].is_some());
        let limits = limits.0.map(|limit| i64::from(limit.unwrap_or(u32::MAX)));
        let wanted = [estimate[0], estimate[1], estimate[2], 1];
        let refusals = limited.filter_map(|measure| {
            let at = measure as usize;
            // A request that is larger than a limit may start once nothing else counts against it.
            let excess = used[at] + wanted[at].min(limits[at]) - limits[at];
            (excess > 0 && wanted[at] > 0)
                .then(|| (measure, self.time_to_free(now, tenant, measure, excess)))
        });
        let refusal = refusals.max_by_key(|&(_, wait)| wait);
        let taken = |at: usize| used[at].max(0) + if refusal.is_none() { wanted[at] } else { 0 };
        let remaining = std::array::from_fn(|at| (limits[at] - taken(at)).max(0) as u32);
        Verdict { remaining, refusal }
    }

    fn time_to_free(&self, now: Time, tenant: &str, measure: Measure, mut excess: i64) -> Duration {
        if measure == Measure::OpenRequests {
            // Nobody knows when one will end.
            return Duration::from_secs(1);
        }
        let mut freed_in = [0; WINDOW_SECONDS as usize + 1];
        for router in self.routers.values() {
            for (second, amounts) in router.counts.get(tenant).iter().flat_map(|it| &it.seconds) {
                let wait = (second.expiry() - router.clock(now)).as_secs_f32().ceil() as u64;
                freed_in[wait.min(WINDOW_SECONDS) as usize] += amounts[measure as usize];
            }
        }
        let enough = freed_in.into_iter().position(|freed| {
            excess -= freed;
            excess <= 0
        });
        Duration::from_secs(enough.map_or(WINDOW_SECONDS, |seconds| seconds as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Period, RequestId, Second};
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// Router `n`'s clock is `n` hours ahead.
    fn ask(
        arbiter: &mut Arbiter,
        millis: u64,
        router: u64,
        limits: Limits,
        estimate: Amounts,
    ) -> Verdict {
        let (from, clock) = (Incarnation(router), at(millis + router * 3_600_250));
        arbiter.handle(at(millis), from, Call::Hello(from, clock));
        let (tenant, id, second) = ("acme".into(), RequestId(millis), Second::of(clock));
        arbiter
            .handle(
                at(millis),
                from,
                Call::Ask { tenant, limits, id, second, estimate, elsewhere: [0; 4] },
            )
            .unwrap()
    }

    #[test]
    fn no_minute_has_more_than_the_limit_or_much_less_whatever_the_clocks() {
        let (mut arbiter, limits) = (Arbiter::default(), Limits([Some(100), None, None, None]));
        let mut rng = fastrand::Rng::with_seed(1);
        let granted: Vec<u64> = (0..600_000)
            .step_by(70)
            .filter(|&now| {
                ask(&mut arbiter, now, rng.u64(..5), limits, [1, 9, 9]).refusal.is_none()
            })
            .collect();
        assert!(granted.windows(101).all(|run| run[100] - run[0] >= 60_000));
        assert!(granted.len() >= 970, "{}", granted.len());
    }

    #[test]
    fn a_refusal_says_when_there_will_be_room_and_charges_nothing() {
        let (mut arbiter, limits) = (Arbiter::default(), Limits([None, Some(1000), None, None]));
        ask(&mut arbiter, 0, 0, limits, [1, 300, 0]);
        assert_eq!(ask(&mut arbiter, 20_000, 1, limits, [1, 600, 0]).remaining[1], 100);
        let mut wait = |now, tokens| {
            let refusal = ask(&mut arbiter, now, 2, limits, [1, tokens, 0]).refusal;
            refusal.map(|(_, wait)| wait.as_secs())
        };
        assert_eq!((wait(30_000, 200), wait(30_000, 5000)), (Some(31), Some(51)));
        assert_eq!((wait(81_000, 5000), wait(82_000, 1)), (None, Some(60)));
    }

    #[test]
    fn a_days_usage_is_one_entry_that_counts_until_midnight() {
        let (mut arbiter, me) = (Arbiter::default(), Incarnation(1));
        // This clock began at noon.
        for millis in (100..43_200_000).step_by(432_007) {
            let second = Period::Day.second(at(millis), Duration::from_millis(43_200_000 + millis));
            let change = Change::Add(second, [1, 0, 0]);
            arbiter.handle(at(millis), me, Call::Change("day a".into(), Version(millis), change));
        }
        assert_eq!(arbiter.routers[&me].counts.get("day a").unwrap().seconds.len(), 1);
        arbiter.left(me);
        arbiter.sweep(at(43_199_999));
        assert_eq!([43_199_999, 43_201_000].map(|it| arbiter.used(at(it), "day a")[0]), [100, 0]);
    }

    #[test]
    fn a_measure_with_no_limit_refuses_nothing() {
        let (mut arbiter, limits) = (Arbiter::default(), Limits([Some(9), None, None, None]));
        ask(&mut arbiter, 0, 0, limits, [1, 1 << 33, 0]);
        assert_eq!(ask(&mut arbiter, 1, 0, limits, [1, 1, 0]).refusal, None);
    }

    #[test]
    fn replicas_count_once_and_until_their_own_minute_ends() {
        let (mut first, limits) = (Arbiter::default(), Limits([Some(3), None, None, Some(2)]));
        ask(&mut first, 0, 1, limits, [1, 0, 0]);
        let stale = first.replicas_of(at(10_000), &"acme".into());
        ask(&mut first, 10_000, 1, limits, [1, 0, 0]);
        let fresh = first.replicas_of(at(10_000), &"acme".into());
        let mut next = Arbiter::default();
        for replica in [&stale, &fresh, &fresh, &stale].into_iter().flatten() {
            next.take_in(at(500), replica.clone().aged(Duration::from_secs(20)));
            first.take_in(at(10_000), replica.clone());
        }
        assert_eq!(ask(&mut next, 500, 2, limits, [1, 0, 0]).refusal, None);
        let refusal = ask(&mut next, 500, 2, limits, [1, 0, 0]).refusal;
        assert_eq!(refusal, Some((Measure::Requests, Duration::from_secs(31))));
        let refusal = ask(&mut first, 10_001, 2, limits, [1, 0, 0]).refusal;
        assert_eq!(refusal.unwrap().0, Measure::OpenRequests);
    }

    #[test]
    fn a_refund_outlasts_a_replica_that_was_made_before_it() {
        let (mut arbiter, limits) = (Arbiter::default(), Limits([None, None, Some(50), None]));
        ask(&mut arbiter, 0, 0, limits, [1, 0, 50]);
        let stale = arbiter.replicas_of(at(0), &"acme".into()).remove(0);
        let refund = Change::Add(Second(0), [0, 0, -45]);
        arbiter.handle(at(1), Incarnation(0), Call::Change("acme".into(), Version(1), refund));
        arbiter.left(Incarnation(0));
        arbiter.take_in(at(2), stale);
        assert_eq!(ask(&mut arbiter, 3, 1, limits, [1, 0, 20]).remaining[2], 25);
    }

    #[test]
    fn a_grant_counts_once_if_it_is_confirmed_and_not_at_all_if_it_is_withdrawn() {
        let (mut arbiter, limits) = (Arbiter::default(), Limits([Some(9), None, None, Some(9)]));
        ask(&mut arbiter, 0, 0, limits, [1, 0, 0]);
        ask(&mut arbiter, 1, 0, limits, [1, 0, 0]);
        for change in [
            Change::Open(RequestId(0), Second(0), [1, 0, 0]),
            Change::Withdraw(RequestId(1), Second(0), [1, 0, 0]),
            Change::Withdraw(RequestId(77), Second(0), [1, 0, 0]),
        ] {
            arbiter.handle(at(2), Incarnation(0), Call::Change("acme".into(), Version(1), change));
        }
        let [requests, .., open] = ask(&mut arbiter, 3, 1, limits, [1, 0, 0]).remaining;
        assert_eq!((requests, open), (7, 7));
    }

    #[test]
    fn usage_that_was_saved_without_versions_still_counts() {
        let saved = r#"{"router":1,"clock":CLOCK,"tenants":{"acme":
            {"seconds":[[0,[3,0,0]]],"total":[3,0,0],"open":[]}}}"#;
        let saved = saved.replace("CLOCK", &serde_json::to_string(&at(0)).unwrap());
        let (mut arbiter, limits) = (Arbiter::default(), Limits([Some(9), None, None, None]));
        arbiter.take_in(at(0), serde_json::from_str(&saved).unwrap());
        assert_eq!(ask(&mut arbiter, 1, 2, limits, [1, 0, 0]).remaining[0], 5);
    }

    #[test]
    fn a_router_that_leaves_gives_back_its_open_requests_but_not_its_tokens() {
        let (mut arbiter, limits) = (Arbiter::default(), Limits([None, None, Some(50), Some(1)]));
        ask(&mut arbiter, 0, 1, limits, [1, 0, 20]);
        let refusal = ask(&mut arbiter, 1, 2, limits, [1, 0, 20]).refusal;
        assert_eq!(refusal.unwrap().0, Measure::OpenRequests);
        arbiter.left(Incarnation(1));
        assert_eq!(ask(&mut arbiter, 2, 2, limits, [1, 0, 20]).remaining[2..], [10, 0]);
        arbiter.left(Incarnation(2));
        arbiter.sweep(at(70_000));
        assert!(arbiter.routers.is_empty());
    }
}
