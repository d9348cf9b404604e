//! A busy fleet, one of whose two routers wakes from a pause with seconds of work in its sockets.

use std::time::Duration;

use fastrand::Rng;
use quillpath_core::Tenant;
use quillpath_load::measure::Outcome;
use quillpath_load::{Fleet, Request, Segment};
use rayon::prelude::*;

use crate::overload::setup;
use crate::{Cluster, Setup};

/// Requests a second, which take three quarters of the fleet.
const RATE: f64 = 78.0;
const PAUSE_AT_S: f64 = 30.0;

/// Like the fault check's: a system prompt, then often a recent repository, then a fresh question.
fn traffic(seed: u64) -> impl Iterator<Item = Request> {
    let (mut rng, mut at_s, mut newest) = (Rng::with_seed(seed), 0.0, [1 << 20, 2 << 20]);
    (3 << 20..).map(move |question| {
        // Caches begin empty.
        at_s -= (1.0 - rng.f64()).ln() / RATE * if at_s < 15.0 { 2.0 } else { 1.0 };
        let mut segments = vec![Segment { id: 0, tokens: 6_000 }];
        if let draw @ ..64 = rng.u32(..100) {
            let kind = usize::from(draw < 4);
            let (tokens, novelty, window) = [(2_048, 0.02, 33.0_f64), (30_000, 0.012, 5.0)][kind];
            newest[kind] += u64::from(rng.f64() < novelty);
            segments.push(Segment { id: newest[kind] - window.powf(rng.f64()) as u64, tokens });
        }
        segments.push(Segment { id: question, tokens: rng.u32(1..=2_000) });
        let tenant = Tenant::new(["a", "b", "c", "d"][rng.usize(1..16).ilog2() as usize]);
        let (at, output_tokens) = (Duration::from_secs_f64(at_s), rng.u32(1..=8));
        Request { at, tenant, segments, output_tokens, zone: None }
    })
}

/// Counts from 3 s after the waking, as the fault check does. A worker is also away for a while.
fn refused(seed: u64, pause_s: f64) -> usize {
    let fleet = Fleet { workers: 8, blocks_per_worker: 20_000, speed: 1.0 };
    let mut cluster = Cluster::new(Setup { fleet, decode_tokens_per_s: Some(12.0), ..setup(seed) });
    let (start, woke_s) = (cluster.world.now(), PAUSE_AT_S + pause_s);
    let at = |seconds| start + Duration::from_secs_f64(seconds);
    for request in traffic(seed).take_while(|it| it.at.as_secs_f64() < woke_s + 20.0) {
        cluster.send(start + request.at, request, None);
    }
    cluster.world.network.pauses.push((cluster.routers.start, at(PAUSE_AT_S)..at(woke_s)));
    cluster.world.run_until(at(woke_s + 2.0));
    cluster.kill(0);
    cluster.world.run_until(at(woke_s + 4.5));
    cluster.start_holder(0, None);
    cluster.world.run_until(at(woke_s + 35.0));
    let ended = cluster.take_ended();
    assert_eq!(cluster.open_requests(), 0);
    let later = ended.iter().filter(|it| it.time.start >= at(woke_s + 3.0));
    later.filter(|it| !matches!(it.outcome, Some(Outcome::Answered { .. }))).count()
}

/// Most seeds never shed. The first two did for a shallow backlog, and the others for a deep one.
#[test]
fn a_woken_routers_backlog_is_no_overload_at_either_router() {
    [(10, 3.5), (19, 3.5), (45, 6.5), (55, 6.5)]
        .into_par_iter()
        .for_each(|(seed, pause_s)| assert_eq!(refused(seed, pause_s), 0, "seed {seed}"));
}
