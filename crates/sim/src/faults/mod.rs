//! Small clusters under seeded faults, checked against the five promises.
//!
//! A seed decides the cluster, its traffic and its faults, so a failure replays exactly:
//! `quillpath-sim faults --seed N`.

mod checks;
mod schedule;
mod strike;

use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use rayon::prelude::*;

use self::checks::Checker;
pub use self::checks::Findings;
pub use self::schedule::Schedule;
use self::strike::Striker;
use crate::Cluster;
use crate::nodes::Exchange;

/// Faults begin and end, and credit is looked at, on steps of this length.
const STEP: Duration = Duration::from_millis(100);
/// The longest that clients may take to end once all is healed. Each wait is checked apart.
const LONGEST_ENDING: Duration = Duration::from_secs(60);
/// Time for delayed reports to arrive, and for closed links and abandoned streams to return.
const LONGEST_SETTLING: Duration = Duration::from_secs(30);

/// Runs one schedule. A panic in it counts as a breach.
pub fn run(seed: u64) -> Findings {
    let mut findings = catch_unwind(|| play(&Schedule::new(seed))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Findings { breaches: vec![format!("panic: {text}")], ..Findings::default() }
    });
    findings.breaches.iter_mut().for_each(|breach| *breach = format!("seed {seed}: {breach}"));
    findings
}

/// Runs many schedules, on every core.
pub fn run_all(seeds: Range<u64>) -> Findings {
    seeds.into_par_iter().map(run).reduce(Findings::default, Findings::merge)
}

fn play(schedule: &Schedule) -> Findings {
    let mut cluster = Cluster::new(schedule.setup);
    let start = cluster.world.now();
    let mut checker = Checker::new(schedule, &cluster);
    let mut striker = Striker::new(schedule, start);
    let (looped, connections) = schedule.closed_loop;
    let (open_loop, closed_loop) = schedule.requests.split_at(schedule.requests.len() - looped);
    for (request, patience) in open_loop {
        cluster.send(start + request.at, request.clone(), *patience);
    }
    let (mut ended, mut sent) = (Vec::<Exchange>::new(), 0);
    let limit = striker.healed_at() + LONGEST_ENDING;
    while cluster.world.now() < limit && !(striker.is_done() && cluster.open_requests() == 0) {
        striker.act(&mut cluster);
        let done = ended.iter().filter(|it| it.number >= open_loop.len()).count();
        for (request, _) in &closed_loop[sent..looped.min(done + connections)] {
            cluster.send(cluster.world.now().max(start + request.at), request.clone(), None);
            sent += 1;
        }
        checker.watch(&mut cluster);
        cluster.run_for(STEP);
        ended.append(&mut cluster.take_ended());
    }
    checker.check_exchanges(&cluster, &ended);

    let limit = cluster.world.now() + LONGEST_SETTLING;
    while cluster.world.now() < limit && checker.unrest(&cluster).is_some() {
        checker.watch(&mut cluster);
        cluster.run_for(STEP);
    }
    checker.finish(&mut cluster)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_promises_hold_through_thousands_of_fault_schedules() {
        let findings = run_all(0..5000);
        assert!(findings.breaches.is_empty(), "{findings}");
        // Otherwise the faults have become too mild to prove anything.
        assert!(findings.longest_wait > Duration::from_secs(9), "{findings}");
        assert!(findings.stalest_credit > Duration::from_secs(2), "{findings}");
        assert!(findings.answered > 2 * findings.refused, "{findings}");
        assert!(findings.refused > 0 && findings.failed_over > 0, "{findings}");
    }

    #[test]
    fn a_seed_replays_exactly() {
        assert_eq!(run_all(0..50), run_all(0..50));
    }
}
