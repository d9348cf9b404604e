//! Tenants' limits, held across routers.
//!
//! Each tenant has one *arbiter* among the routers, which every router asks before it starts one of
//! that tenant's requests. A router keeps its own part of the usage and sends each change to every
//! other, so that any can take over. A router that has stopped cannot, so routers also pass
//! [`Replica`]s of what they hold to each other and to their disks. Nothing is agreed on.
//!
//! There may be millions of counts, and requests need them all the time. So nothing here works on
//! more than a page of them in one call.
//!
//! A person, and anyone's day, is counted as one more tenant, under its [`Scope::account`].

mod arbiter;
mod counts;
mod lesson;
#[cfg(test)]
mod lesson_tests;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::arbiter::{Arbiter, Walk};
pub use self::lesson::Lesson;
use self::usage::Usage;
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

impl Version {
    const NEVER: Self = Self(u64::MAX);

    fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The versions from one up to another, which is not among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    from: Version,
    to: Version,
}

/// For each router, the first version of its usage that an arbiter may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wants(BTreeMap<Incarnation, Version>);

impl Wants {
    fn of(&self, router: Incarnation) -> Version {
        self.0.get(&router).copied().unwrap_or_default()
    }
}

/// A part of what an arbiter knows of the usage through one router.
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
}

/// A change to what one tenant has used through one router.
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
    /// A page of a [`Lesson`]. It has all usage whose last change is in the span. The sender's own
    /// replaces whatever the arbiter has.
    Replica(Replica, #[serde(default)] Span),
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
        #[serde(default)]
        wants: Option<Wants>,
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
