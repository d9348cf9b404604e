//! Telling a burst, which is worth waiting out, from an overload, which is not.

use std::time::Duration;

use foldhash::{HashMap, HashSet};

use quillpath_core::PROMISED_WAIT;
use quillpath_core::{TenantTag, Time};

/// A queue is overloaded once it has grown in so many periods in a row.
const PERIOD: Duration = Duration::from_secs(1);
const PERIODS: u32 = 2;
/// It has to grow by so many requests, and by this part of the work that passed. A queue that grows
/// more slowly is kept short enough by the deadline.
const LEAST_GROWTH: (i32, f32) = (4, 0.1);
/// And by so many in all. In a small fleet that is nearly full, a dozen gather by chance.
const LEAST_TOTAL: i32 = 24;
/// Another router's blame counts while so many of this router's latest requests were held.
const HELD_SHARE: f32 = 0.2;
/// A flood leaves cold caches and a backlog of large prompts, which hold the usual traffic up for
/// about so long.
const AFTERMATH: Duration = Duration::from_secs(6);
/// What a router lets in when it wakes is gone by its deadline.
const MOST_EXCUSE: Duration = PROMISED_WAIT;

/// Routers share the workers, so the first to shed can stop the others' queues from growing, and
/// leave them long. So each also goes by what the others have found. The finder may be alone with its
/// trouble, so that counts only once new requests have kept being held here too.
#[derive(Default)]
pub struct Overload {
    own: Growth,
    /// When a worker last had a job of a tenant that some router blames.
    reported: HashMap<TenantTag, Time>,
    held_share: f32,
    holding: Spell,
    excusing: Spell,
}

/// When something began to happen again and again, and when it last did.
#[derive(Default)]
struct Spell(Option<(Time, Time)>);

impl Spell {
    /// It happens now. A longer `gap` since the last time begins a new spell.
    fn note(&mut self, now: Time, gap: Duration) {
        let going_on = self.0.filter(|&(_, last)| now - last < gap);
        self.0 = Some((going_on.map_or(now, |(first, _)| first), now));
    }

    /// How long it has lasted, or nothing once it has not happened for `gap`.
    fn length(&self, now: Time, gap: Duration) -> Duration {
        let going_on = self.0.filter(|&(_, last)| now - last < gap);
        going_on.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}

impl Overload {
    /// How long a request of a tenant that is blamed may be held. The queue that is left keeps the
    /// scarce resource busy, and is gone at once when the overload ends.
    pub const PATIENCE: Duration = Duration::from_millis(250);

    /// A request of so much work has begun to wait.
    pub fn held(&mut self, now: Time, tenant: TenantTag, work: u32) {
        self.held_share += (1.0 - self.held_share) / 64.0;
        self.own.held(now, tenant, work);
    }

    /// The request that has begun to wait has not been at a worker yet.
    pub fn held_new(&mut self, now: Time) {
        self.holding.note(now, PERIOD);
    }

    pub fn passed(&mut self, now: Time, tenant: TenantTag, work: u32, was_held: bool) {
        self.held_share -= if was_held { 0.0 } else { self.held_share / 64.0 };
        self.own.passed(now, tenant, work, was_held);
    }

    /// A router that stalls again and again must not keep the others from ever shedding. So excuses
    /// run out, until there has been a gap in which an overload could have been found.
    pub fn excuse(&mut self, now: Time) {
        let gap = (PERIODS + 1) * PERIOD;
        self.excusing.note(now, gap);
        if self.excusing.length(now, gap) < MOST_EXCUSE {
            self.own.excuse(now);
        }
    }

    pub fn hear_blame(&mut self, now: Time, tenant: TenantTag) {
        if self.reported.insert(tenant, now).is_none() {
            self.reported.retain(|_, at| now - *at < PERIOD);
        }
    }

    /// Whether there is an overload, and this tenant has a large part in it.
    pub fn blames(&mut self, now: Time, tenant: TenantTag) -> bool {
        self.own.advance(now);
        let is_reported = || self.reported.get(&tenant).is_some_and(|&at| now - at < PERIOD);
        let has_lasted = self.holding.length(now, PERIOD) >= PERIODS * PERIOD;
        // The others' word may be of a flood that is over.
        let is_news = !self.own.is_in_aftermath(now) || self.own.may_be_flooded();
        self.has_found(tenant)
            || is_news && has_lasted && self.held_share > HELD_SHARE && is_reported()
    }

    /// The tenants whose parts of this router's queue have lately grown.
    pub fn queueing(&self) -> impl Iterator<Item = TenantTag> {
        self.own.parts.iter().filter(|it| *it.1 > 0.0).map(|it| *it.0)
    }

    /// Whether this router's own queue showed that, when it was last asked.
    pub fn has_found(&self, tenant: TenantTag) -> bool {
        self.own.is_overload() && self.own.blamed.contains(&tenant)
    }
}

/// Whether the requests that are held keep outnumbering those that are let go.
#[derive(Default)]
struct Growth {
    /// When the current period began. There is none until a request is held.
    since: Option<Time>,
    /// In this period: the requests and the work by which the queue grew, and all the work that passed.
    growth: (i32, f32),
    passed: f32,
    passed_requests: i32,
    /// When an overload last grew by more requests than passed.
    flooded: Option<Time>,
    /// The periods in a row in which it has grown, and by how many requests.
    periods_grown: u32,
    total: i32,
    /// The requests by which it has lately grown in a period.
    usual_growth: f32,
    /// The work by which each tenant's part of the queue has lately grown, and the tenants that
    /// had at least half of the mean part at the end of the last period.
    parts: HashMap<TenantTag, f32>,
    blamed: HashSet<TenantTag>,
}

impl Growth {
    fn is_overload(&self) -> bool {
        self.periods_grown >= PERIODS && self.total >= LEAST_TOTAL
    }

    fn is_in_aftermath(&self, now: Time) -> bool {
        self.flooded.is_some_and(|flooded| now - flooded < AFTERMATH)
    }

    /// Growth also falls off in the middle of a flood, while the router's own processors hold it back.
    fn may_be_flooded(&self) -> bool {
        self.periods_grown > 0 || self.growth.0 > self.passed_requests.max(LEAST_TOTAL)
    }

    fn reset(&mut self) {
        *self = Self { flooded: self.flooded, ..Self::default() };
    }

    fn advance(&mut self, now: Time) {
        let Some(since) = self.since.filter(|&since| now - since >= PERIOD) else { return };
        // Growth that falls off is the end of a flood. Otherwise an overload goes on through a
        // lull, or each would let more backlog in.
        let (requests, work) = self.growth;
        let is_enough = match self.is_overload() {
            true => requests as f32 > self.usual_growth / 4.0,
            // What is shed counts as growth, so a second overload would keep itself going.
            false if self.is_in_aftermath(now) && 2 * requests <= self.passed_requests => false,
            false => requests >= LEAST_GROWTH.0 && work >= LEAST_GROWTH.1 * self.passed,
        };
        // A period that ended long ago says nothing of the present.
        let has_grown = is_enough && now - since < 2 * PERIOD;
        if !has_grown {
            return self.reset();
        }
        if self.is_overload() && requests > self.passed_requests {
            self.flooded = Some(now);
        }
        self.parts.retain(|_, work| *work > 0.0);
        let mean = self.parts.values().sum::<f32>() / self.parts.len() as f32;
        self.blamed = self.parts.iter().filter(|it| 2.0 * it.1 >= mean).map(|it| *it.0).collect();
        // A part of one token is forgotten, so that only recent tenants take memory.
        self.parts.retain(|_, work| {
            *work /= 2.0;
            *work >= 1.0
        });
        self.usual_growth = (self.usual_growth + self.growth.0 as f32) / 2.0;
        (self.since, self.growth) = (Some(now), (0, 0.0));
        (self.passed, self.passed_requests) = (0.0, 0);
        (self.periods_grown, self.total) =
            (self.periods_grown + 1, self.total.saturating_add(requests));
    }

    /// A request of so much work has begun to wait.
    fn held(&mut self, now: Time, tenant: TenantTag, work: u32) {
        self.advance(now);
        *self.parts.entry(tenant).or_default() += work as f32;
        self.since.get_or_insert(now);
        self.growth = (self.growth.0 + 1, self.growth.1 + work as f32);
    }

    /// The workers are busy with what a router let in when it woke. That holds up every router's
    /// usual traffic for seconds, but it will end, so no overload begins meanwhile.
    fn excuse(&mut self, now: Time) {
        self.advance(now);
        if !self.is_overload() {
            self.reset();
        }
    }

    fn passed(&mut self, now: Time, tenant: TenantTag, work: u32, was_held: bool) {
        self.advance(now);
        if self.since.is_some() {
            self.passed += work as f32;
            self.passed_requests += 1;
            if was_held {
                *self.parts.entry(tenant).or_default() -= work as f32;
                self.growth = (self.growth.0 - 1, self.growth.1 - work as f32);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the tenant is blamed at the end of each second, in which so many requests are held and
    /// so many pass. Another router blames it throughout.
    fn blamed(seconds: &[(u32, u32)]) -> Vec<bool> {
        let (mut overload, mut now, tenant) = (Overload::default(), Time::ZERO, TenantTag(0));
        let second = |&(held, passed): &(u32, u32)| {
            for tick in 0..100 {
                let share = |count| count * (tick + 1) / 100 - count * tick / 100;
                for _ in 0..share(held) {
                    overload.held_new(now);
                    overload.held(now, tenant, 1000);
                }
                (0..share(passed)).for_each(|_| overload.passed(now, tenant, 1000, false));
                overload.hear_blame(now, tenant);
                now += PERIOD / 100;
            }
            overload.blames(now, tenant)
        };
        seconds.iter().map(second).collect()
    }

    #[test]
    fn what_a_flood_leaves_behind_is_no_overload_unless_it_lasts_or_the_flood_returns() {
        let (flood, backlog) = ([(400, 100); 4], [(25, 70); 8]);
        let after = blamed(&[&flood[..], &backlog].concat());
        assert_eq!(after[3..], [true, false, false, false, false, false, true, true, true]);
        let again = blamed(&[&flood[..], &backlog[..1], &flood].concat());
        assert_eq!(again[4..], [false, true, true, true, true]);
    }
}
