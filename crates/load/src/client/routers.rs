//! Chooses each request's router, as a load balancer would.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hyper::Uri;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::mix;
use crate::target::Target;
use crate::zones::Zone;

/// How long a router that broke a connection is passed over.
const SHUN: Duration = Duration::from_secs(1);
/// The weight of a router that has not asked for less.
const WHOLE: u64 = 100;
/// A router that has said nothing for this long is taken to have recovered.
const WEIGHT_TIME: Duration = Duration::from_secs(5);
/// The last router that is drawn gets the request, whatever its weight.
const DRAWS: u64 = 32;
/// A router cannot ask for less while it is stalled. It is taken to have the least weight once so many
/// requests have gone to it since its last response, over so long.
const SILENCE: (u32, Duration) = (16, Duration::from_millis(150));

pub struct Routers {
    /// The spares come last.
    all: Vec<Router>,
    pub regulars: usize,
    pub zones: Vec<Zone>,
    follows_weights: bool,
    picked: AtomicU64,
    /// The requests that went elsewhere because of a weight.
    pub passed_on: AtomicU64,
}

pub struct Router {
    pub number: usize,
    pub uri: Uri,
    broke_at: Mutex<Option<Instant>>,
    news: Mutex<News>,
}

#[derive(Default)]
struct News {
    /// What its last response asked for, and when.
    weight: Option<(u64, Instant)>,
    /// The requests since then, and when the first of them was sent.
    unheard: Option<(u32, Instant)>,
}

impl Router {
    pub fn note_break(&self) {
        *self.broke_at.lock() = Some(Instant::now());
        self.news.lock().unheard = None;
    }

    pub fn note_request(&self) {
        let unheard = &mut self.news.lock().unheard;
        unheard.get_or_insert_with(|| (0, Instant::now())).0 += 1;
    }

    /// From a response's `x-quillpath-weight`.
    pub fn note_weight(&self, header: Option<&str>) {
        let weight = header.and_then(|it| Some((it.parse().ok()?, Instant::now())));
        *self.news.lock() = News { weight, unheard: None };
    }

    fn weight(&self) -> u64 {
        let News { weight, unheard } = *self.news.lock();
        if unheard.is_some_and(|(count, at)| count >= SILENCE.0 && at.elapsed() >= SILENCE.1) {
            return 1;
        }
        weight.filter(|(_, at)| at.elapsed() < WEIGHT_TIME).map_or(WHOLE, |it| it.0)
    }

    fn is_up(&self) -> bool {
        self.broke_at.lock().is_none_or(|at| at.elapsed() > SHUN)
    }
}

impl Routers {
    pub fn new(target: &Target, path: &str, follows_weights: bool) -> anyhow::Result<Self> {
        let router = |(number, url)| {
            Ok(Router {
                number,
                uri: format!("{url}{path}").parse()?,
                broke_at: None.into(),
                news: Mutex::default(),
            })
        };
        let urls = target.urls.iter().chain(&target.spare_urls);
        Ok(Self {
            all: urls.enumerate().map(router).collect::<anyhow::Result<_>>()?,
            regulars: target.urls.len(),
            zones: target.zones.clone(),
            follows_weights,
            picked: 0.into(),
            passed_on: 0.into(),
        })
    }

    /// Requests with one `key` get one router, and those with none get any.
    pub fn pick(&self, zone: Option<u16>, key: Option<u64>) -> &Router {
        let key = key.unwrap_or_else(|| self.picked.fetch_add(1, Relaxed));
        let (regulars, spares) = self.all.split_at(self.regulars);
        let first = self.draw(zone, mix(key, 0), [regulars, spares]);
        if !self.follows_weights || first.weight() >= WHOLE {
            return first;
        }
        // A key's lots are always the same, so a weight that falls moves only the keys that it must.
        let most = self.all.iter().filter(|it| it.is_up()).map(Router::weight).max();
        let mut router = first;
        for number in 1..DRAWS {
            if mix(!key, number) % WHOLE * most.unwrap_or(0) < router.weight() * WHOLE {
                break;
            }
            router = self.draw(zone, mix(key, number), [&self.all, &[]]);
        }
        self.passed_on.fetch_add((router.number != first.number).into(), Relaxed);
        router
    }

    /// If its zone's routers are down, a client turns to its region's, and then to the `rest`.
    fn draw<'a>(&'a self, zone: Option<u16>, spin: u64, rest: [&'a [Router]; 2]) -> &'a Router {
        let regulars = &self.all[..self.regulars];
        let own = zone.and_then(|zone| self.zones.get(usize::from(zone)));
        let (before, after) = self.zones.split_at((spin >> 16) as usize % self.zones.len().max(1));
        let is_near = |it: &&Zone| own.is_some_and(|own| own.region == it.region);
        let zones = own.into_iter().chain(after.iter().chain(before).filter(is_near));
        let nearest = zones.map(|zone| &regulars[zone.routers.clone()]);
        // Rendezvous hashing, which spreads the keys of a router that is down over all the others.
        let rank = |router: &&Router| mix(spin, router.number as u64);
        (nearest.chain(rest))
            .find_map(|routers| routers.iter().filter(|it| it.is_up()).max_by_key(rank))
            .or_else(|| regulars.iter().min_by_key(|it| *it.broke_at.lock()))
            .expect("there is a router")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// One router and twenty spares.
    fn routers() -> Routers {
        let router = |number| {
            let (uri, broke_at, news) = Default::default();
            Router { number, uri, broke_at, news }
        };
        let (all, (zones, picked, passed_on)) = ((0..21).map(router).collect(), Default::default());
        Routers { all, regulars: 1, zones, follows_weights: true, picked, passed_on }
    }

    fn picks(routers: &Routers) -> Vec<usize> {
        (0..1000).map(|key| routers.pick(None, Some(key)).number).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_router_that_answers_none_of_many_requests_is_passed_over_until_it_does() {
        let routers = routers();
        let kept = || picks(&routers).iter().filter(|&&it| it == 0).count();
        let own = &routers.all[0];
        (0..SILENCE.0).for_each(|_| own.note_request());
        assert_eq!(kept(), 1000);
        tokio::time::advance(SILENCE.1).await;
        assert!(kept() < 30);
        own.note_weight(None);
        // A few may be cold prompts.
        (1..SILENCE.0).for_each(|_| own.note_request());
        tokio::time::advance(20 * SILENCE.1).await;
        assert_eq!(kept(), 1000);
    }

    #[test]
    fn a_busy_routers_requests_are_spread_over_all_spares() {
        let routers = routers();
        routers.all[0].note_weight(Some("50"));
        assert_eq!(BTreeSet::from_iter(picks(&routers)), (0..=20).collect());
    }
}
