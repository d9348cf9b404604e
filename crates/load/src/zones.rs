//! The cells that clients send to, and made-up traffic for each of their regions.

use std::ops::Range;
use std::time::Duration;

use crate::workload::{Kind, Workload, sessions};
use crate::{Fleet, Request, Trace, mix};

/// One cluster or cell.
#[derive(Clone)]
pub struct Zone {
    /// Its places among the target's URLs.
    pub routers: Range<usize>,
    pub region: Option<String>,
    pub workers: u32,
}

/// Its users send to any of its zones, and share no prompt with another region's.
#[derive(Clone)]
struct Region {
    zones: Vec<u16>,
    workers: u32,
}

impl Region {
    fn place(&self, mut request: Request) -> Request {
        let spin = request.segments.iter().fold(0, |spin, it| mix(spin ^ it.id, it.tokens.into()));
        request.zone = self.zones.get(spin as usize % self.zones.len().max(1)).copied();
        request
    }
}

#[derive(Clone)]
pub struct Regions(Vec<Region>);

impl Regions {
    pub fn new(zones: &[Zone], fleet: Fleet) -> Self {
        let mut regions = std::collections::BTreeMap::new();
        for (number, zone) in (0..).zip(zones).filter(|(_, zone)| zone.workers > 0) {
            let new = Region { zones: Vec::new(), workers: 0 };
            let region = regions.entry(&zone.region).or_insert(new);
            region.zones.push(number);
            region.workers += zone.workers;
        }
        match regions.len() {
            0 | 1 => Self(vec![Region { zones: Vec::new(), workers: fleet.workers }]),
            _ => Self(regions.into_values().collect()),
        }
    }

    fn with_seeds(&self, seed: u64) -> impl Iterator<Item = (&Region, u64)> {
        self.0.iter().zip(std::iter::successors(Some(seed), |&it| Some(mix(it, u64::MAX))))
    }

    pub fn workloads(&self, kind: Kind, fleet: Fleet, seed: u64) -> Workloads {
        let part = |(region, seed): (&Region, u64)| {
            (region.clone(), Workload::new(kind, Fleet { workers: region.workers, ..fleet }, seed))
        };
        Workloads(self.with_seeds(seed).map(part).collect())
    }

    /// So many agents' sessions for `each` worker.
    pub fn sessions(&self, each: u32, duration: Duration, seed: u64) -> Trace {
        let (mut warm_ups, mut timed) = (Vec::new(), Vec::new());
        for (region, seed) in self.with_seeds(seed) {
            let trace = sessions(each * region.workers, duration, seed);
            warm_ups.push(Vec::from_iter(trace.warm_up.into_iter().map(|it| region.place(it))));
            timed.extend(trace.timed.into_iter().map(|it| region.place(it)));
        }
        timed.sort_by_key(|request| request.at);
        Trace { warm_up: interleaved(warm_ups), timed }
    }
}

/// A [`Workload`] for each region, at rates in proportion to their workers.
#[derive(Clone)]
pub struct Workloads(Vec<(Region, Workload)>);

impl Workloads {
    fn workers(&self) -> u32 {
        self.0.iter().map(|(region, _)| region.workers).sum()
    }

    pub fn fillers(&self) -> u64 {
        self.0.iter().map(|(_, workload)| workload.fillers()).sum()
    }

    pub fn filler(&self, index: u64) -> Request {
        let (worker, mut end) = (index % u64::from(self.workers()), 0);
        let has_worker = |(region, _): &&(Region, Workload)| {
            end += u64::from(region.workers);
            worker < end
        };
        let (region, workload) = self.0.iter().find(has_worker).expect("it is one of theirs");
        region.place(workload.filler(index))
    }

    pub fn warm_up(&mut self) -> Vec<Request> {
        let part = |(region, workload): &mut (Region, Workload)| {
            workload.warm_up().into_iter().map(|it| region.place(it)).collect()
        };
        interleaved(self.0.iter_mut().map(part).collect())
    }

    pub fn step(&mut self, rate: f64, duration: Duration) -> impl Iterator<Item = Request> {
        let workers = f64::from(self.workers());
        let mut parts = Vec::from_iter(self.0.iter_mut().map(|(region, workload)| {
            let requests = workload.step(rate * (f64::from(region.workers) / workers), duration);
            requests.map(|it| region.place(it)).peekable()
        }));
        std::iter::from_fn(move || {
            let times = parts.iter_mut().filter_map(|part| Some((part.peek()?.at, part)));
            times.min_by_key(|(at, _)| *at)?.1.next()
        })
    }
}

/// One of each in turn, so that a warm-up keeps every region busy.
fn interleaved(parts: Vec<Vec<Request>>) -> Vec<Request> {
    let mut all = Vec::from_iter(parts.into_iter().flat_map(|it| it.into_iter().enumerate()));
    all.sort_by_key(|(position, _)| *position);
    all.into_iter().map(|(_, request)| request).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: Fleet = Fleet { workers: 4, blocks_per_worker: 20_000, speed: 1.0 };
    const STEP: Duration = Duration::from_secs(40);

    fn step(regions: &[(&str, u32)]) -> Vec<Request> {
        let zone = |&(name, workers): &(&str, u32)| Zone {
            routers: 0..1,
            region: Some(name.into()),
            workers,
        };
        let regions = Regions::new(&Vec::from_iter(regions.iter().map(zone)), FLEET);
        regions.workloads(Kind::LongAgents, FLEET, 7).step(100.0, STEP).collect()
    }

    #[test]
    fn one_region_gets_the_traffic_of_one_cluster() {
        let flat = Vec::from_iter(Workload::new(Kind::LongAgents, FLEET, 7).step(100.0, STEP));
        assert_eq!(step(&[("eu", 2), ("eu", 2)]), flat);
    }

    #[test]
    fn each_region_has_its_own_users_in_proportion_to_its_workers() {
        let requests = step(&[("us", 1), ("eu", 1), ("us", 2)]);
        assert!(requests.is_sorted_by_key(|it| it.at));
        let (eu, us): (Vec<_>, Vec<_>) = requests.iter().partition(|it| it.zone == Some(1));
        assert!((900..1_100).contains(&eu.len()) && (2_800..3_200).contains(&us.len()));
        assert!(eu.iter().all(|one| us.iter().all(|it| it.segments[0].id != one.segments[0].id)));
    }
}
