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
const SEED: u64 = 1;
/// With no fault, a request copies about 400 tokens.
const CALM_COPIES: u32 = 500;

#[derive(Debug)]
struct Findings {
    /// Attempts that were left.
    moves: u64,
    /// The tokens that an answered request copied.
    copied: u32,
    refused: usize,
    /// From the beginning of the fault.
    recovery_s: u64,
}

fn run(fault: impl FnOnce(&mut Cluster, Time, &mut Rng)) -> Findings {
    let setup = Setup { fleet: FLEET, decode_tokens_per_s: Some(50.0), ..setup(SEED) };
    let (mut cluster, mut ledger) = (Cluster::new(setup), Ledger::new(&FLEET));
    let mut workload = Workload::new(Kind::LongAnswers, FLEET, SEED);
    let warm_up = workload.warm_up().into_iter().inspect(|it| _ = ledger.enter(it));
    cluster.warm_up(warm_up.map(|it| quillpath_load::Request { output_tokens: 1, ..it }));
    let (mut records, mut fault) = (Vec::new(), Some(fault));
    let requests = workload.step(RATE, RUN).inspect(|request| {
        let (at, tenant, demand) = (request.at, request.tenant.clone(), ledger.enter(request));
        records.push(Record { at, tenant, demand, outcome: Outcome::Failed });
    });
    let outcomes = cluster.play_with(requests, |cluster, elapsed| {
        if let Some(fault) = fault.take_if(|_| elapsed >= FAULT_AT) {
            fault(cluster, cluster.world.now(), &mut Rng::with_seed(SEED));
        }
    });
    records.iter_mut().zip(outcomes).for_each(|(record, outcome)| record.outcome = outcome);
    let (mut copied, mut refused) = (0, 0);
    for record in &records {
        match record.outcome {
            Outcome::Answered { sources: Some(it), .. } => copied += it.peer + it.store,
            Outcome::Refused => refused += 1,
            outcome => panic!("{outcome:?}"),
        }
    }
    Findings {
        moves: cluster.take_attempt_errors(),
        copied: copied / (records.len() - refused) as u32,
        refused,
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
fn streams_and_conversations_stay_where_they_are_through_a_stall_of_all_links() {
    let short = run(stall(2_200..3_000));
    assert!(short.moves == 0 && short.copied < CALM_COPIES && short.refused == 0, "{short:?}");
    // Clients are sent to other routers once no worker answers, and their turns come back larger.
    let long = run(stall(4_000..5_000));
    assert!(long.moves < RATE as u64 && long.copied < 2 * CALM_COPIES, "{long:?}");
    assert!(long.recovery_s <= 6, "{long:?}");
}

#[test]
fn conversations_stay_where_they_are_while_leases_keep_lapsing() {
    let findings = run(late_reports);
    assert!(findings.copied < CALM_COPIES && findings.refused == 0, "{findings:?}");
}

#[test]
fn a_fleet_does_not_wait_for_workers_that_have_really_frozen() {
    for share in [0.08, 0.4] {
        let findings = run(freeze(share));
        assert!(findings.recovery_s <= 3 && findings.refused == 0, "{findings:?}");
    }
}
