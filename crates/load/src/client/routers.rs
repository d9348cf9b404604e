//! Chooses each request's router, as a load balancer would.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hyper::Uri;
use parking_lot::Mutex;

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
    weight: Mutex<Option<(u64, Instant)>>,
}

impl Router {
    pub fn note_break(&self) {
        *self.broke_at.lock() = Some(Instant::now());
    }

    /// From a response's `x-quillpath-weight`.
    pub fn note_weight(&self, header: Option<&str>) {
        *self.weight.lock() = header.and_then(|it| Some((it.parse().ok()?, Instant::now())));
    }

    fn weight(&self) -> u64 {
        self.weight.lock().filter(|(_, at)| at.elapsed() < WEIGHT_TIME).map_or(WHOLE, |it| it.0)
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
                weight: None.into(),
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
