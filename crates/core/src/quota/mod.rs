//! Tenants' limits, held across routers.
//!
//! Each tenant has one *arbiter* among the routers, which every router asks before it starts one of
//! that tenant's requests. A router keeps its own part of the usage and sends each change to every
//! other, so that any can take over. A router that has stopped cannot, so routers also pass
//! [`Replica`]s of what they hold to each other and to their disks. Nothing is agreed on.
//!
//! A person, and anyone's day, is counted as one more tenant, under its [`Scope::account`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::wire::Incarnation;
use crate::{Tenant, Time};

/// Usage counts until a whole minute after the end of its second. A token bucket of the same size
/// would let twice the limit through in a minute that follows a quiet one.
const WINDOW_SECONDS: u64 = 61;
const DAY_SECONDS: u64 = 24 * 60 * 60;
/// Begins the name of a day's account, and of no other.
const DAILY: &str = "day ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measure {
    Requests,
    ComputedTokens,
    OutputTokens,
    OpenRequests,
}

impl Measure {
    /// In the order of their declaration. All but the last are counted by the minute.
    pub const ALL: [Self; 4] =
        [Self::Requests, Self::ComputedTokens, Self::OutputTokens, Self::OpenRequests];

    /// Its name in the tenants file, if it can be limited over that period.
    pub fn setting(self, period: Period) -> Option<&'static str> {
        Some(match (self, period) {
            (Self::Requests, Period::Minute) => "requests_per_minute",
            (Self::ComputedTokens, Period::Minute) => "computed_tokens_per_minute",
            (Self::OutputTokens, Period::Minute) => "output_tokens_per_minute",
            (Self::OpenRequests, Period::Minute) => "open_requests",
            (Self::Requests, Period::Day) => "requests_per_day",
            (Self::ComputedTokens, Period::Day) => "computed_tokens_per_day",
            (Self::OutputTokens, Period::Day) => "output_tokens_per_day",
            (Self::OpenRequests, Period::Day) => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Period {
    /// From midnight to midnight in UTC.
    Day,
    Minute,
}

impl Period {
    pub const ALL: [Self; 2] = [Self::Minute, Self::Day];

    /// The second to which usage is charged `now`. A whole day's has the one that expires at
    /// midnight, so it takes one entry, and is counted, copied and saved like a minute's.
    pub fn second(self, now: Time, unix_time: Duration) -> Second {
        match self {
            Self::Minute => Second::of(now),
            Self::Day => Second::of(now + until_midnight(unix_time) - Duration::from_secs(60)),
        }
    }
}

pub fn until_midnight(unix_time: Duration) -> Duration {
    Duration::from_secs((unix_time.as_secs() / DAY_SECONDS + 1) * DAY_SECONDS) - unix_time
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holder {
    Person,
    Tenant,
}

/// What a set of [`Limits`] holds for. A request is judged in their order, so a person who is past
/// a limit takes none of the tenant's room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scope(pub Holder, pub Period);

impl Scope {
    pub const TENANTS_MINUTE: Self = Self(Holder::Tenant, Period::Minute);

    pub fn of(account: &str) -> Self {
        let (period, rest) =
            account.strip_prefix(DAILY).map_or((Period::Minute, account), |it| (Period::Day, it));
        Self(if rest.starts_with('@') { Holder::Person } else { Holder::Tenant }, period)
    }

    /// The name under which its usage is counted. `None` for a person's, if the request is nobody's.
    pub fn account(self, tenant: &Tenant, person: Option<&str>) -> Option<Arc<str>> {
        let (tenant, day) = (tenant.account(), if self.1 == Period::Day { DAILY } else { "" });
        Some(match self {
            Self::TENANTS_MINUTE => tenant,
            Self(Holder::Tenant, _) => format!("{day}{tenant}").into(),
            Self(Holder::Person, _) => {
                let hash = u64::from_le_bytes(*Sha256::digest(person?).first_chunk()?);
                format!("{day}@{hash:016x} {tenant}").into()
            }
        })
    }
}

/// By [`Measure`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits(pub [Option<u32>; 4]);

/// By [`Measure`].
pub type Used = [u32; 4];

/// Of the measures that are counted by the minute. A correction may be negative.
pub type Amounts = [i64; 3];

/// A whole second on the clock of the router that served a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Second(u64);

impl Second {
    pub fn of(time: Time) -> Self {
        Self((time - Time::ZERO).as_secs())
    }

    /// When its usage ceases to count.
    fn expiry(self) -> Time {
        Time::ZERO + Duration::from_secs(self.0.saturating_add(WINDOW_SECONDS))
    }
}

/// Names a request among those of one router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Orders the changes that one router has made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// What one tenant has lately used through one router.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Oldest first.
    seconds: VecDeque<(Second, Amounts)>,
    total: Amounts,
    open: BTreeSet<RequestId>,
    /// That of the last change. A refund makes a later count the smaller one.
    #[serde(default)]
    version: Version,
    /// Its router is not known to keep it up to date, so a later replica may replace it.
    #[serde(skip)]
    is_second_hand: bool,
}

/// What an arbiter knows of the usage through one router.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    pub router: Incarnation,
    /// That router's, when the replica was made.
    clock: Time,
    tenants: BTreeMap<Arc<str>, Usage>,
}

impl Replica {
    pub fn aged(self, age: Duration) -> Self {
        Self { clock: self.clock + age, ..self }
    }

    pub fn tenants(&self) -> impl Iterator<Item = &Arc<str>> {
        self.tenants.keys()
    }

    /// Only the tenants whose usage has changed since an `older` one of the same router's.
    pub fn news_for(&self, older: Option<&Self>) -> Self {
        let version = |name| Some(older?.tenants.get(name)?.version);
        let changed = self.tenants.iter().filter(|&(name, it)| version(name) != Some(it.version));
        Self { tenants: changed.map(|(name, it)| (name.clone(), it.clone())).collect(), ..*self }
    }

    /// One for each tenant, since those of all tenants may be too long for one message.
    pub fn parts(self) -> impl DoubleEndedIterator<Item = Self> {
        let Self { router, clock, tenants } = self;
        tenants.into_iter().map(move |usage| Self { router, clock, tenants: [usage].into() })
    }
}

/// A change to a [`Usage`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// It comes twice to the arbiter, which has made it already when it let the request start.
    Open(RequestId, Second, Amounts),
    /// Undoes an `Open` that an arbiter may have made, but whose verdict was not waited for.
    Withdraw(RequestId, Second, Amounts),
    Add(Second, Amounts),
    Close(RequestId),
    /// Moves output tokens from one second to another.
    Redate {
        from: Second,
        to: Second,
        tokens: i64,
    },
}

impl Usage {
    fn apply(&mut self, change: Change) {
        let (second, amounts) = match change {
            Change::Close(id) => {
                self.open.remove(&id);
                return;
            }
            Change::Redate { from, to, tokens } => {
                self.apply(Change::Add(from, [0, 0, -tokens]));
                (to, [0, 0, tokens])
            }
            Change::Add(second, amounts) => (second, amounts),
            Change::Open(id, second, amounts) => {
                let is_new = self.open.insert(id);
                (second, amounts.map(|amount| amount * i64::from(is_new)))
            }
            Change::Withdraw(id, second, amounts) => {
                let was_open = self.open.remove(&id);
                (second, amounts.map(|amount| -amount * i64::from(was_open)))
            }
        };
        let at = self.seconds.binary_search_by_key(&second, |&(it, _)| it).unwrap_or_else(|at| {
            self.seconds.insert(at, (second, Amounts::default()));
            at
        });
        for (measure, amount) in amounts.into_iter().enumerate() {
            self.seconds[at].1[measure] += amount;
            self.total[measure] += amount;
        }
    }

    /// Says whether anything is left.
    fn expire(&mut self, now: Time) -> bool {
        while let Some((_, gone)) = self.seconds.pop_front_if(|(it, _)| it.expiry() <= now) {
            self.total = std::array::from_fn(|measure| self.total[measure] - gone[measure]);
        }
        !(self.seconds.is_empty() && self.open.is_empty())
    }

    fn lose_touch(&mut self) {
        self.open.clear();
        self.is_second_hand = true;
    }
}

/// From a router to an arbiter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    /// Opens a link, and is repeated to show life. It has the sender's clock.
    Hello(Incarnation, Time),
    /// May this request start? If so, it is open and is charged its estimate.
    Ask {
        tenant: Arc<str>,
        limits: Limits,
        id: RequestId,
        second: Second,
        estimate: Amounts,
        /// What the tenant has used in other cells.
        #[serde(default)]
        elsewhere: Used,
    },
    Change(Arc<str>, Version, Change),
    /// Sent when a link opens, and when the replica's router leaves. The sender's own replaces
    /// whatever the arbiter has.
    Replica(Replica),
    /// Follows the replicas, and all else that was sent before the arbiter was known to have woken
    /// at this time.
    Informed(Time),
    /// Asks for a [`Reply::Receipt`], which shows that all earlier calls have been handled.
    Receipt(RequestId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// A router is no tenant's arbiter until the others have informed it. Meanwhile this is its
    /// reply to a question too.
    Hello {
        router: Incarnation,
        is_informed: bool,
        /// When it started or last stood still, by its own clock.
        woke_at: Time,
    },
    Verdict(RequestId, Verdict),
    Receipt(RequestId),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// By [`Measure`], and after this request if it may start.
    pub remaining: [u32; 4],
    /// The limit that refuses it for longest, and for how long.
    pub refusal: Option<(Measure, Duration)>,
}

impl Verdict {
    /// With what remains of the `lower` limits, in place of those by which it was `judged`.
    pub fn restated(self, judged: Limits, lower: Limits) -> Self {
        let remaining = std::array::from_fn(|at| {
            let [judged, lower] = [judged, lower].map(|it| it.0[at].unwrap_or(u32::MAX));
            self.remaining[at].saturating_sub(judged.saturating_sub(lower))
        });
        Self { remaining, ..self }
    }
}

/// The router of the highest rank is a tenant's arbiter, so few change when one joins or leaves.
pub fn rank(tenant: &str, router: Incarnation) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(tenant.as_bytes(), router.0)
}

/// All usage, as one router knows it.
#[derive(Default)]
pub struct Arbiter {
    routers: BTreeMap<Incarnation, Router>,
}

#[derive(Default)]
struct Router {
    /// A reading of the arbiter's clock, and one of that router's.
    clocks: (Time, Time),
    tenants: BTreeMap<Arc<str>, Usage>,
}

impl Router {
    fn clock(&self, now: Time) -> Time {
        self.clocks.1 + (now - self.clocks.0)
    }
}

impl Arbiter {
    /// Each router's calls must come in order.
    pub fn handle(&mut self, now: Time, from: Incarnation, call: Call) -> Option<Verdict> {
        match call {
            Call::Hello(_, clock) => self.routers.entry(from).or_default().clocks = (now, clock),
            Call::Replica(own) if own.router == from => {
                self.routers.entry(from).or_default().tenants.extend(own.tenants);
            }
            Call::Replica(replica) => self.take_in(now, replica),
            Call::Informed(_) | Call::Receipt(_) => {}
            Call::Change(tenant, version, change) => {
                let usage = self.usage(from, tenant);
                (usage.version, usage.is_second_hand) = (version, false);
                usage.apply(change);
            }
            Call::Ask { tenant, limits, id, second, estimate, elsewhere } => {
                let verdict = self.judge(now, &tenant, limits, estimate, elsewhere);
                if verdict.refusal.is_none() {
                    self.usage(from, tenant).apply(Change::Open(id, second, estimate));
                }
                return Some(verdict);
            }
        }
        None
    }

    fn usage(&mut self, router: Incarnation, tenant: Arc<str>) -> &mut Usage {
        self.routers.entry(router).or_default().tenants.entry(tenant).or_default()
    }

    /// A router has died, or has lost its link. What it used still counts.
    pub fn left(&mut self, router: Incarnation) {
        let tenants = self.routers.get_mut(&router).map(|router| router.tenants.values_mut());
        tenants.into_iter().flatten().for_each(Usage::lose_touch);
    }

    pub fn replicas(&self, now: Time) -> Vec<Replica> {
        self.routers.keys().filter_map(|&router| self.replica(now, router)).collect()
    }

    /// `None` if nothing that was used through `router` is known.
    pub fn replica(&self, now: Time, router: Incarnation) -> Option<Replica> {
        let known = self.routers.get(&router).filter(|known| !known.tenants.is_empty())?;
        Some(Replica { router, clock: known.clock(now), tenants: known.tenants.clone() })
    }

    /// As [`replicas`](Self::replicas), of one tenant's usage.
    pub fn replicas_of(&self, now: Time, tenant: &Arc<str>) -> Vec<Replica> {
        let replicas = self.routers.iter().filter_map(|(&router, known)| {
            let tenants = [(tenant.clone(), known.tenants.get(tenant)?.clone())].into();
            Some(Replica { router, clock: known.clock(now), tenants })
        });
        replicas.collect()
    }

    /// Usage is kept by the router that served it, so it counts once by whatever ways it comes.
    pub fn take_in(&mut self, now: Time, Replica { router, clock, tenants }: Replica) {
        let unknown = || Router { clocks: (now, clock), ..Router::default() };
        let router = self.routers.entry(router).or_insert_with(unknown);
        let clock = router.clock(now);
        for (tenant, mut theirs) in tenants {
            theirs.lose_touch();
            theirs.expire(clock);
            let ours = router.tenants.entry(tenant).or_default();
            let is_empty = !ours.expire(clock);
            let is_older = (ours.version, ours.total) < (theirs.version, theirs.total);
            if is_empty || ours.is_second_hand && is_older {
                *ours = theirs;
            }
        }
    }

    /// Changes whenever any usage does, but for its expiry.
    pub fn mark(&self) -> u64 {
        let all = self.routers.values().flat_map(|router| router.tenants.values());
        all.fold(0, |sum, it| sum.wrapping_add(it.version.0 + 1))
    }

    /// Frees what no longer counts.
    pub fn sweep(&mut self, now: Time) {
        self.routers.retain(|_, router| {
            let clock = router.clock(now);
            router.tenants.retain(|_, usage| usage.expire(clock));
            !router.tenants.is_empty() || (now - router.clocks.0).as_secs() < WINDOW_SECONDS
        });
    }

    pub fn tenants(&self) -> BTreeSet<&Arc<str>> {
        self.routers.values().flat_map(|router| router.tenants.keys()).collect()
    }

    pub fn used(&mut self, now: Time, tenant: &str) -> [i64; 4] {
        let mut used = [0; 4];
        for router in self.routers.values_mut() {
            let clock = router.clock(now);
            let Some(usage) = router.tenants.get_mut(tenant) else { continue };
            usage.expire(clock);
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
            for (second, amounts) in router.tenants.get(tenant).iter().flat_map(|it| &it.seconds) {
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
        assert_eq!(arbiter.routers[&me].tenants["day a"].seconds.len(), 1);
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
        let stale = first.replicas(at(10_000));
        ask(&mut first, 10_000, 1, limits, [1, 0, 0]);
        let fresh = first.replicas(at(10_000));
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
        let stale = arbiter.replicas(at(0)).remove(0);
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
