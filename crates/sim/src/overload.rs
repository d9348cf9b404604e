//! Admission as clients see it, while the fleet is offered more than it can compute.

use std::ops::Range;
use std::time::Duration;

use quillpath_core::PROMISED_WAIT;
use quillpath_core::Tenant;
use quillpath_core::scheduler::SHORT_TOKENS;
use quillpath_load::measure::{Outcome, Quantiles};
use quillpath_load::workload::{Kind, Workload};
use quillpath_load::{Fleet, Request, Segment};
use quillpath_stand_in::Tactics;
use rayon::prelude::*;

use crate::nodes::Exchange;
use crate::{Cluster, Setup};

const FLEET: Fleet = Fleet { workers: 8, blocks_per_worker: 50_000, speed: 1.0 };
/// The other tenants' requests a second, which take about half of the fleet.
const RATE: f64 = 130.0;
const FLOOD_S: Range<f64> = 3.0..18.0;
const RUN: Duration = Duration::from_secs(28);
/// By then the flood has been noticed, and what it had placed is gone.
const SETTLED_S: f64 = FLOOD_S.start + 5.0;
/// What the flood offers, as a multiple of what the fleet can compute.
const FLOOD_PACE: f64 = 4.0;

struct Sent {
    at_s: f64,
    is_flood: bool,
    exchange: Exchange,
}

impl Sent {
    fn is_answered(&self) -> bool {
        matches!(self.exchange.outcome, Some(Outcome::Answered { .. }))
    }
}

pub(crate) fn setup(seed: u64) -> Setup {
    Setup {
        fleet: FLEET,
        routers: 2,
        shares_index: false,
        stores: 2,
        store_multiple: 4,
        latency: Duration::from_micros(250),
        event_delay: Duration::ZERO,
        decode_tokens_per_s: None,
        tactics: Tactics::QUILLPATH,
        seed,
    }
}

fn warm_fleet(seed: u64) -> (Cluster, Workload) {
    let mut cluster = Cluster::new(setup(seed));
    let mut workload = Workload::new(Kind::Steady, FLEET, seed);
    cluster.warm_up(workload.warm_up().into_iter());
    (cluster, workload)
}

/// Steady traffic, and a flood of fresh prompts of so many tokens.
fn flood(tokens: u32, seed: u64) -> Vec<Sent> {
    let (mut cluster, mut workload) = warm_fleet(seed);
    let flooder = Tenant::new("flood");
    let gap_s = f64::from(tokens) / (FLOOD_PACE * f64::from(FLEET.workers) * FLEET.compute_pace());
    let times = (0..).map(|number| FLOOD_S.start + gap_s * f64::from(number));
    let flood = (0..).zip(times.take_while(|it| FLOOD_S.contains(it))).map(|(id, at_s)| Request {
        at: Duration::from_secs_f64(at_s),
        tenant: flooder.clone(),
        segments: vec![Segment { id, tokens }],
        output_tokens: 1,
        zone: None,
    });
    let (start, mut plan) = (cluster.world.now(), Vec::new());
    for request in workload.step(RATE, RUN).chain(flood) {
        plan.push((request.at.as_secs_f64(), request.tenant == flooder));
        cluster.send(start + request.at, request, None);
    }
    cluster.run_for(2 * RUN);
    let mut ended = cluster.take_ended();
    ended.sort_by_key(|exchange| exchange.number);
    assert_eq!(ended.len(), plan.len());
    let sent = |((at_s, is_flood), exchange)| Sent { at_s, is_flood, exchange };
    plan.into_iter().zip(ended).map(sent).collect()
}

fn wait_p90(sent: &[&Sent]) -> f64 {
    Quantiles::of(sent.iter().map(|it| it.exchange.longest_wait.as_secs_f64())).p90
}

#[test]
fn a_flood_is_shed_at_once_and_takes_only_what_other_tenants_leave() {
    for (tokens, seed) in [(1_000, 1), (1_000, 2), (8_000, 1), (8_000, 2)] {
        let sent = flood(tokens, seed);
        let case = format!("prompts of {tokens} tokens, seed {seed}");
        assert!(sent.iter().all(|it| it.exchange.longest_wait < PROMISED_WAIT), "{case}");
        assert!(sent.iter().all(|it| it.is_flood || it.is_answered()), "{case}");

        let lasting = sent.iter().filter(|it| (SETTLED_S..FLOOD_S.end).contains(&it.at_s));
        let (flood, others): (Vec<_>, Vec<_>) = lasting.partition(|it| it.is_flood);
        let (answered, refused): (Vec<&Sent>, _) = flood.iter().partition(|it| it.is_answered());
        assert!(wait_p90(&others) < 0.5, "{case}");
        assert!(wait_p90(&refused) < 1.0, "{case}");
        assert!(FLOOD_PACE * answered.len() as f64 / flood.len() as f64 > 0.4, "{case}");
        // Its long jobs stand behind all other tenants'.
        let answered_s = wait_p90(&answered);
        assert!(tokens >= SHORT_TOKENS || answered_s < 2.0, "{case}: {answered_s} s");
    }
}

#[test]
fn a_fleet_that_has_lost_half_of_its_pace_refuses_at_once() {
    for seed in 1..=3 {
        let (mut cluster, mut workload) = warm_fleet(seed);
        let start = cluster.world.now();
        for request in workload.step(1.5 * RATE, Duration::from_secs(15)) {
            cluster.send(start + request.at, request, None);
        }
        cluster.workers.clone().for_each(|id| cluster.change_worker(id, |it| it.set_speed(0.5)));
        cluster.run_for(RUN);
        let mut refused = cluster.take_ended();
        refused.retain(|it| matches!(it.outcome, Some(Outcome::Refused)));
        refused.retain(|it| it.time.start - start >= Duration::from_secs(5));
        let waits = Quantiles::of(refused.iter().map(|it| it.longest_wait.as_secs_f64()));
        assert!(waits.p90 <= 1.0, "mild_overload_refuses_slowly: {} s", waits.p90);
    }
}

/// Four workers, behind one router or two, and prompts that none has seen.
struct Cold {
    cluster: Cluster,
    prompts: u64,
}

impl Cold {
    const PACE: f64 = 4.0 * 15_000.0;

    fn new(seed: u64) -> Self {
        let (fleet, routers) = (Fleet { workers: 4, ..FLEET }, 1 + seed as usize % 2);
        Self { cluster: Cluster::new(Setup { fleet, routers, ..setup(seed) }), prompts: 0 }
    }

    fn send(&mut self, tenant: &str, tokens: u32, after_s: f64) -> usize {
        self.prompts += 1;
        let (at, tenant) = (Duration::from_secs_f64(after_s), Tenant::new(tenant));
        let segments = vec![Segment { id: self.prompts, tokens }];
        let request = Request { at, tenant, segments, output_tokens: 1, zone: None };
        self.cluster.send(self.cluster.world.now() + at, request, None)
    }

    /// One tenant asks for so many times what the fleet can compute.
    fn flood(&mut self, times: f64, mut tokens: impl FnMut() -> u32) {
        let mut after_s = 0.0;
        while after_s < RUN.as_secs_f64() {
            let tokens = tokens();
            self.send("flood", tokens, after_s);
            after_s += f64::from(tokens) / (times * Self::PACE);
        }
    }
}

fn is_refused(exchange: &Exchange) -> bool {
    matches!(exchange.outcome, Some(Outcome::Refused))
}

/// Two tenants each send one long prompt at a time, while a flood of longer ones begins. Gives how
/// many of theirs each run refuses.
fn refused_beside_long_floods(seeds: Range<u64>) -> impl Iterator<Item = usize> {
    const STEP: Duration = Duration::from_millis(50);
    let cases = [
        (60_000, 45_000, 0.0),
        (100_000, 45_000, 0.0),
        (100_000, 90_000, 3.0),
        (200_000, 45_000, 0.0),
    ];
    seeds.flat_map(move |seed| cases.map(|it| (seed, it))).map(
        |(seed, (tokens, lone_tokens, gap_s))| {
            let (mut fleet, mut rng, mut refused) =
                (Cold::new(seed), fastrand::Rng::with_seed(seed), 0);
            fleet.flood(2.0, || tokens);
            let mut open = ["a", "b"].map(|it| (it, fleet.send(it, lone_tokens, 3.0 * rng.f64())));
            for _ in 0..RUN.div_duration_f32(STEP) as u32 {
                fleet.cluster.run_for(STEP);
                for ended in fleet.cluster.take_ended() {
                    if let Some((tenant, last)) = open.iter_mut().find(|it| it.1 == ended.number) {
                        refused += usize::from(is_refused(&ended));
                        *last = fleet.send(tenant, lone_tokens, gap_s);
                    }
                }
            }
            refused
        },
    )
}

/// Two of them may meet at one worker, where neither has time to let the flood's job go first.
#[test]
fn tenants_only_requests_are_never_refused_as_a_flood_of_long_prompts_begins() {
    let refuses = |&seed: &u64| refused_beside_long_floods(seed..seed + 1).any(|it| it > 0);
    assert_eq!((0..100).into_par_iter().find_first(refuses), None);
}

#[test]
fn a_quiet_tenants_long_prompts_are_answered_beside_a_flood_of_short_ones() {
    for (times, together) in [(1.15, 2), (1.3, 2), (2.0, 2), (1.3, 3)] {
        for seed in 0..10 {
            let (mut fleet, mut rng) = (Cold::new(seed), fastrand::Rng::with_seed(seed));
            fleet.flood(times, || rng.u32(200..2_000));
            let turns = (0..4 * together).map(|number| 7.0 * f64::from(number / together));
            let send = |at_s| fleet.send("quiet", rng.u32(20_000..30_000), at_s + 3.0 * rng.f64());
            let quiet = Vec::from_iter(turns.map(send));
            fleet.cluster.run_for(2 * RUN);
            let ended = fleet.cluster.take_ended();
            let answered = ended.iter().filter(|it| quiet.contains(&it.number) && !is_refused(it));
            assert_eq!(answered.count(), quiet.len(), "{together} beside {times}, seed {seed}");
        }
    }
}
