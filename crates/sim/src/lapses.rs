//! Conversations in a fleet whose routers lose the credit of many workers at once.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use quillpath_core::Time;
use quillpath_load::Fleet;
use quillpath_load::measure::{Ledger, Outcome, Record, recovery_s};
use quillpath_load::workload::{Kind, Workload};

use crate::nodes::Weather;
use crate::overload::setup;
use crate::{Cluster, Setup};

const FLEET: Fleet = Fleet { workers: 100, blocks_per_worker: 20_000, speed: 1.0 };
const RATE: f64 = 2.0 * FLEET.workers as f64;
/// An answer lasts 4 s, so all streams are open by then.
const FAULT_AT: Duration = Duration::from_secs(4);
const RUN: Duration = Duration::from_secs(15);

#[derive(Debug)]
struct Findings {
    /// Attempts that were left.
    moves: u64,
    /// The tokens that an answered request copied, and those that it computed needlessly.
    copied: u32,
    recomputed: u32,
    refused: usize,
    failed: usize,
    /// From the beginning of the fault.
    recovery_s: u64,
}

fn run(seed: u64, fault: impl FnOnce(&mut Cluster, Time, &mut Rng)) -> Findings {
    let setup = Setup { fleet: FLEET, decode_tokens_per_s: Some(50.0), ..setup(seed) };
    let (mut cluster, mut ledger) = (Cluster::new(setup), Ledger::new(&FLEET));
    let mut workload = Workload::new(Kind::LongAnswers, FLEET, seed);
    let warm_up = workload.warm_up().into_iter().inspect(|it| _ = ledger.enter(it));
    cluster.warm_up(warm_up.map(|it| quillpath_load::Request { output_tokens: 1, ..it }));
    let (mut records, mut fault) = (Vec::new(), Some(fault));
    let requests = workload.step(RATE, RUN).inspect(|request| {
        let (at, tenant, demand) = (request.at, request.tenant.clone(), ledger.enter(request));
        records.push(Record { at, tenant, demand, outcome: Outcome::Failed });
    });
    let outcomes = cluster.play_with(requests, |cluster, elapsed| {
        if let Some(fault) = fault.take_if(|_| elapsed >= FAULT_AT) {
            fault(cluster, cluster.world.now(), &mut Rng::with_seed(seed));
        }
    });
    records.iter_mut().zip(outcomes).for_each(|(record, outcome)| record.outcome = outcome);
    let (mut copied, mut recomputed, mut answered) = (0, 0, 0);
    for record in &records {
        assert!(!matches!(record.outcome, Outcome::Wrong));
        if let Outcome::Answered { sources: Some(it), .. } = record.outcome {
            copied += it.peer + it.store;
            recomputed += it.computed.saturating_sub(record.demand.never_seen);
            answered += 1;
        }
    }
    let count = |is_it: fn(&Outcome) -> bool| records.iter().filter(|it| is_it(&it.outcome)).count();
    Findings {
        moves: cluster.take_attempt_errors(),
        copied: copied / answered,
        recomputed: recomputed / answered,
        refused: count(|it| matches!(it, Outcome::Refused)),
        failed: count(|it| matches!(it, Outcome::Failed)),
        recovery_s: recovery_s(&records, FAULT_AT, &FLEET),
    }
}

/// Cuts every link between a router and a node. TCP backs off, so each way comes back at its own time.
fn stall(back_after_ms: Range<u64>) -> impl FnOnce(&mut Cluster, Time, &mut Rng) {
    move |cluster, now, rng| {
        for router in cluster.routers.clone() {
            for way in (0..cluster.stores.end).flat_map(|node| [(node, router), (router, node)]) {
                let end = now + Duration::from_millis(rng.u64(back_after_ms.clone()));
                cluster.world.network.cuts.insert(way, now..end);
            }
        }
    }
}

fn freeze(share: f64) -> impl FnOnce(&mut Cluster, Time, &mut Rng) {
    move |cluster, now, rng| {
        let count = (share * f64::from(FLEET.workers)).ceil() as usize;
        let frozen = rng.choose_multiple(cluster.workers.clone(), count);
        cluster.world.network.pauses.extend(frozen.into_iter().map(|it| (it, now..now + 2 * RUN)));
    }
}

/// Every node's reports take so long that its lease runs out between two echoes.
fn late_reports(cluster: &mut Cluster, _: Time, _: &mut Rng) {
    let late = Weather { delay: Duration::from_millis(2_250), ..Weather::default() };
    (0..cluster.stores.end).for_each(|node| cluster.change(node, |it| it.uplink.weather = late));
}

#[test]
fn show() {
    use rayon::prelude::*;
    let lines: Vec<_> = (0..6).into_par_iter().map(|case| match case {
        0 => format!("calm {:?}", run(1, |_, _, _| {})),
        1 => format!("stall 2.2-3 {:?}", run(1, stall(2200..3000))),
        2 => format!("stall 4-5 {:?}", run(1, stall(4000..5000))),
        3 => format!("late {:?}", run(1, late_reports)),
        4 => format!("freeze 8 {:?}", run(1, freeze(0.08))),
        _ => format!("freeze 40 {:?}", run(1, freeze(0.4))),
    }).collect();
    println!("{}", lines.join("\n"));
}
