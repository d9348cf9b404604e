//! Seeded, uneven traffic whose populations scale with the fleet's fast memory.
//!
//! Send [`Workload::filler`] and then [`Workload::warm_up`] closed-loop, and after them any number
//! of [`Workload::step`]s open-loop. No request is ever repeated, and the same seed and the same
//! calls give the same requests.

mod draw;
mod kind;
mod population;
mod sessions;

use std::time::Duration;

use fastrand::Rng;
use quillpath_core::Tenant;

use self::draw::exponential;
pub use self::kind::Kind;
use self::kind::Shape;
use self::population::{LARGEST_REPOSITORY, Population};
pub use self::sessions::sessions;
use crate::{Fleet, Request, Segment, mix};

/// The part of a step that a burst takes up.
const BURST: std::ops::Range<f64> = 1.0 / 3.0..2.0 / 3.0;
/// No workload's rate ever exceeds this multiple of its base rate.
const PEAK: f64 = 1.5;

#[derive(Clone)]
pub struct Workload {
    kind: Kind,
    fleet: Fleet,
    seed: u64,
    rng: Rng,
    regulars: Population,
    /// The crowd or the noisy tenant.
    visitors: Option<Population>,
    /// Seconds in all earlier steps.
    elapsed: f64,
}

impl Workload {
    pub fn new(kind: Kind, fleet: Fleet, seed: u64) -> Self {
        let scale = f64::from(fleet.workers) * f64::from(fleet.blocks_per_worker) / 200_000.0;
        let mut rng = Rng::with_seed(mix(seed, 0));
        let shape = kind.shape();
        let visitors = match kind {
            Kind::FlashCrowd => {
                Some(("crowd", Shape { users: 40.0, tail: shape.tail, ..Kind::HotPrefix.shape() }))
            }
            Kind::NoisyTenant => {
                let tail = kind::NOISY_TAIL;
                Some((
                    "noisy",
                    Shape { tenants: 0.0, repositories: 2.0, users: 10.0, tail, ..shape },
                ))
            }
            _ => None,
        };
        Self {
            regulars: Population::new(shape, scale, rng.u64(..), regular),
            visitors: visitors.map(|(name, shape)| {
                Population::new(shape, scale, rng.u64(..), |_| Tenant::new(name))
            }),
            kind,
            fleet,
            seed,
            rng,
            elapsed: 0.0,
        }
    }

    /// How many fillers come before the warm-up: as many as the fleet's fast memory holds, unless
    /// the warm-up overflows it anyway.
    pub fn fillers(&self) -> u64 {
        match self.kind {
            Kind::WorkingSet | Kind::Returning => 0,
            _ => self.fleet.fast_tokens().div_ceil(self.filler_tokens().into()),
        }
    }

    /// A prompt that shares nothing with any other. It stands for old traffic, which would take
    /// 7,000 requests a worker to fill the fast tiers. Any `index` gives a fresh one.
    pub fn filler(&self, index: u64) -> Request {
        Request {
            at: Duration::ZERO,
            tenant: regular(0),
            segments: vec![Segment {
                id: mix(mix(self.seed, 1), index),
                tokens: self.filler_tokens(),
            }],
            output_tokens: 1,
            zone: None,
        }
    }

    /// Introduces every user and repository, then plays a few turns a user.
    pub fn warm_up(&mut self) -> Vec<Request> {
        let turns = if self.fillers() == 0 { 1 } else { 4 };
        let mut requests = Vec::new();
        let noisy = self.visitors.as_mut().filter(|_| self.kind == Kind::NoisyTenant);
        for population in noisy.into_iter().chain([&mut self.regulars]) {
            let users = population.users();
            requests.extend((0..users).map(|user| population.introduce(user)));
            requests.extend((0..turns * users).map(|_| population.request(None, 1.0)));
        }
        requests
    }

    /// Fresh requests that arrive at random, `rate` a second. A burst or flood comes on top.
    pub fn step(&mut self, rate: f64, duration: Duration) -> impl Iterator<Item = Request> {
        assert!(rate.is_finite(), "at an endless rate, a step would never end");
        let (start, seconds) = (self.elapsed, duration.as_secs_f64());
        self.elapsed += seconds;
        let mut at = 0.0;
        let mut burst_began = false;
        std::iter::from_fn(move || {
            loop {
                // Arrivals are drawn at the peak rate, and thinned to the rate of the moment.
                at += exponential(&mut self.rng) / (rate * PEAK);
                if at >= seconds {
                    return None;
                }
                if !burst_began && at / seconds >= BURST.start {
                    burst_began = true;
                    self.begin_burst();
                }
                if let Some(request) = self.arrival(at / seconds, start + at) {
                    return Some(Request { at: Duration::from_secs_f64(at), ..request });
                }
            }
        })
    }

    /// Short enough that a few land on even a small worker.
    fn filler_tokens(&self) -> u32 {
        self.fleet.blocks_per_worker.clamp(16, 32_000)
    }

    fn begin_burst(&mut self) {
        match (self.kind, &mut self.visitors) {
            (Kind::Invalidation, _) => self.regulars.invalidate(),
            (Kind::FlashCrowd, Some(crowd)) => crowd.move_on(),
            _ => {}
        }
    }

    fn arrival(&mut self, progress: f64, now: f64) -> Option<Request> {
        // In multiples of the base rate.
        let (regulars, others) = match self.kind {
            Kind::FlashCrowd if BURST.contains(&progress) => {
                // Word spreads: the crowd takes the first quarter of its time to gather.
                let gathered =
                    (4.0 * (progress - BURST.start) / (BURST.end - BURST.start)).min(1.0);
                (1.0 - 0.25 * gathered, 0.75 * gathered)
            }
            Kind::NoisyTenant if BURST.contains(&progress) => (1.0, 1.0 / 3.0),
            Kind::Flood => (1.0, 0.1),
            _ => (1.0, 0.0),
        };
        let pace = self.fleet.compute_pace();
        let point = self.rng.f64() * PEAK;
        if point < regulars {
            return Some(self.regulars.request(Some(now), pace));
        }
        (point < regulars + others).then(|| match &mut self.visitors {
            Some(visitors) => visitors.request(Some(now), pace),
            None => Request {
                at: Duration::ZERO,
                tenant: Tenant::new("noisy"),
                segments: vec![Segment {
                    id: self.rng.u64(..),
                    tokens: self.rng.u32(8_000..=LARGEST_REPOSITORY),
                }],
                output_tokens: 16,
                zone: None,
            },
        })
    }
}

fn regular(index: usize) -> Tenant {
    Tenant::new(&format!("tenant-{index}"))
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::measure::{Ledger, Offer};

    const FLEET: Fleet = Fleet { workers: 24, blocks_per_worker: 200_000, speed: 1.0 };
    const MINUTE: Duration = Duration::from_secs(60);

    /// What the second minute offers.
    fn offer(kind: Kind, fleet: Fleet, rate: f64) -> Offer {
        let mut workload = Workload::new(kind, fleet, 7);
        let mut ledger = Ledger::new(&fleet);
        for request in workload.warm_up().into_iter().chain(workload.step(rate, MINUTE)) {
            ledger.enter(&request);
        }
        let demands: Vec<_> =
            workload.step(rate, MINUTE).map(|r| (r.at, ledger.enter(&r))).collect();
        let offer = Offer::of(demands.into_iter(), MINUTE, &fleet);
        println!("{kind}: {offer:.2?}");
        offer
    }

    #[test]
    fn steady_traffic_averages_400_to_500_never_seen_tokens_on_any_fleet() {
        for (workers, blocks_per_worker) in [(8, 50_000), (24, 200_000), (100, 200_000)] {
            let fleet = Fleet { workers, blocks_per_worker, ..FLEET };
            for kind in [Kind::Steady, Kind::HotPrefix, Kind::LongAnswers] {
                let offer = offer(kind, fleet, 30.0 * f64::from(workers));
                assert!((400.0..500.0).contains(&offer.mean_never_seen), "{kind}: {offer:?}");
            }
        }
    }

    #[test]
    fn agents_send_prompts_of_about_60000_tokens() {
        let offer = offer(Kind::Agents, FLEET, 150.0);
        assert!((55_000.0..65_000.0).contains(&offer.mean_prompt_tokens));
    }

    #[test]
    fn long_agents_have_the_lengths_of_recorded_ones() {
        let offer = offer(Kind::LongAgents, FLEET, 80.0);
        assert!((85_000.0..95_000.0).contains(&offer.mean_prompt_tokens));
        let step: Vec<_> = Workload::new(Kind::LongAgents, FLEET, 7).step(80.0, MINUTE).collect();
        let tokens: u32 = step.iter().map(|request| request.output_tokens).sum();
        assert!((500..560).contains(&(tokens as usize / step.len())));
    }

    #[test]
    fn a_large_working_set_is_bound_by_the_links() {
        let offer = offer(Kind::WorkingSet, FLEET, 120.0);
        assert!(offer.ceiling < offer.compute_ceiling / 2.0);
    }

    #[test]
    fn bursts_stand_out_from_their_steps() {
        for kind in Kind::value_variants().iter().filter(|kind| kind.has_burst()) {
            let offer = offer(*kind, FLEET, 400.0);
            assert!(offer.busiest_share > 1.2 * offer.rate / offer.compute_ceiling, "{kind}");
        }
    }

    #[test]
    fn a_seed_decides_every_request() {
        for &kind in Kind::value_variants() {
            let requests = |seed| {
                let mut workload = Workload::new(kind, Fleet { workers: 1, ..FLEET }, seed);
                [workload.warm_up(), workload.step(5.0, MINUTE).collect()].concat()
            };
            assert_eq!(requests(1), requests(1));
            assert_ne!(requests(1), requests(2));
        }
    }
}
