//! Holds admission and fairness to their targets, through two minutes of overload, flood or loss.

mod cases;
mod clients;
mod limits;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use quillpath_load::Fleet;
use quillpath_routing::admission::Share;
use quillpath_stand_in::Tactics;
use rayon::prelude::*;

use self::cases::{Aim, Case};
use self::clients::{Arrivals, Clients};
use self::limits::{Figure, Run};
use crate::{Cluster, Setup};

const SHOCK_S: Range<f64> = 60.0..180.0;
const RUN_S: f64 = 210.0;
const PAUSE_S: f64 = 8.0;
const WORKER_PACE: f64 = 15_000.0;
const STRIDE: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, clap::Args)]
pub struct Trials {
    /// Run only the cases whose names contain one of these. `$` stands for a name's end
    #[arg(long, value_delimiter = ',', default_value = "-")]
    pub only: Vec<String>,
    /// Run each case once with each of these
    #[arg(long, value_delimiter = ',', default_value = "1")]
    pub seeds: Vec<u64>,
}

/// One case's figures with one seed.
pub struct Finding {
    case: String,
    seed: u64,
    figures: Vec<Figure>,
}

impl Finding {
    pub fn holds(&self) -> bool {
        self.figures.iter().all(Figure::holds)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.holds() { "held  " } else { "missed" };
        write!(f, "{verdict} {} seed {}", self.case, self.seed)?;
        self.figures.iter().try_for_each(|figure| write!(f, " | {figure}"))
    }
}

impl Trials {
    pub fn run(&self) -> Vec<Finding> {
        let mut cases = cases::all();
        cases.retain(|case| self.only.iter().any(|word| format!("{}$", case.name).contains(word)));
        let runs = cases.iter().flat_map(|case| self.seeds.iter().map(move |&seed| (case, seed)));
        let find = |(case, seed): (&Case, u64)| Finding {
            case: case.name.clone(),
            seed,
            figures: play(case, seed).figures(case.aim),
        };
        Vec::from_iter(runs).into_par_iter().with_max_len(1).map(find).collect()
    }
}

fn warm_cluster(case: &Case, seed: u64) -> Cluster {
    let Case { workers, blocks_per_worker, .. } = *case;
    let mut cluster = Cluster::new(Setup {
        fleet: Fleet { workers, blocks_per_worker, speed: 1.0 },
        routers: 2,
        shares_index: false,
        stores: 1,
        store_multiple: 4,
        latency: Duration::from_micros(250),
        event_delay: Duration::ZERO,
        decode_tokens_per_s: Some(50.0),
        tactics: Tactics::QUILLPATH,
        seed,
    });
    for crowd in &case.crowds {
        let terms = (Share { weight: crowd.weight, ..Share::default() }, crowd.extra_wait);
        let tenants = || (0..crowd.tenants).map(|number| (crowd.tenant(number), terms));
        cluster.change_requests(|requests| requests.tenants.extend(tenants()));
        if crowd.prefix > 0 {
            cluster.warm_up((0..crowd.tenants).map(|tenant| crowd.first_request(tenant)));
        }
    }
    cluster
}

fn computed_by(cluster: &mut Cluster, workers: Range<usize>) -> f64 {
    let mut tokens = 0;
    workers.for_each(|id| cluster.change_worker(id, |it| tokens += it.counts().tokens_computed));
    tokens as f64
}

fn play(case: &Case, seed: u64) -> Run {
    let mut cluster = warm_cluster(case, seed);
    let (start, workers) = (cluster.world.now(), cluster.workers.clone());
    let at = |seconds| start + Duration::from_secs_f64(seconds);
    let pace = f64::from(case.workers) * WORKER_PACE;
    let mut clients = Clients::new(&case.crowds, start, pace, seed);
    let run_until = |cluster: &mut Cluster, clients: &mut Clients<'_>, seconds| {
        while cluster.world.now() < at(seconds) || seconds == RUN_S && cluster.open_requests() > 0 {
            clients.run_for(cluster, STRIDE);
        }
    };
    let (mut computed, mut backlog_s) = (-computed_by(&mut cluster, workers.clone()), 0.0);

    run_until(&mut cluster, &mut clients, SHOCK_S.start);
    let lost = match case.aim {
        Aim::ColdRestart => 0..cluster.stores.end,
        Aim::HalfLost => 0..workers.end / 2,
        _ => 0..0,
    };
    computed += computed_by(&mut cluster, lost.clone());
    lost.clone().for_each(|id| _ = cluster.kill(id));
    match (case.aim, case.crowds[0].arrivals) {
        (Aim::ColdRestart, Arrivals::Open(load, _)) => {
            backlog_s = clients.turn_cold() / (pace * (1.0 - load));
        }
        (Aim::RouterPause, _) => {
            let pause = at(SHOCK_S.start)..at(SHOCK_S.start + PAUSE_S);
            cluster.world.network.pauses.push((cluster.routers.start, pause));
        }
        _ => run_until(&mut cluster, &mut clients, SHOCK_S.end),
    }
    lost.for_each(|id| cluster.start_holder(id, None));
    run_until(&mut cluster, &mut clients, RUN_S);
    computed += computed_by(&mut cluster, workers);
    Run { tries: clients.tries, pace, computed, backlog_s }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The others take minutes, and `quillpath-sim pressure` runs them.
    #[test]
    fn admission_meets_its_targets_in_one_case_of_each_kind() {
        let only = [
            "editors-120-from-7",
            "editors-restart-from-600",
            "flood-long-from-1",
            "weights-short-short-open",
            "room-pause",
        ];
        let findings = Trials { only: only.map(String::from).into(), seeds: vec![1] }.run();
        assert_eq!(findings.len(), only.len());
        findings.iter().for_each(|finding| assert!(finding.holds(), "{finding}"));
    }

    fn find(case: &str) -> Finding {
        Trials { only: vec![format!("{case}$")], seeds: vec![11] }.run().remove(0)
    }

    #[test]
    #[should_panic(expected = "overload_hurts_begun_sessions")]
    fn refusals_end_within_five_seconds_of_an_overload_of_agents() {
        let trials = Trials { only: vec!["agents-500-from-600".into()], seeds: vec![1, 4] };
        for finding in trials.run() {
            assert!(finding.holds(), "overload_hurts_begun_sessions: {finding}");
        }
    }

    #[test]
    fn a_quiet_tenants_cold_prompts_keep_their_limits_beside_five_floods() {
        let finding = find("flood-long-from-5");
        assert!(finding.holds(), "{finding}");
    }

    #[test]
    fn a_quiet_tenants_cold_prompts_keep_their_limits_beside_fifty_floods() {
        let finding = find("flood-long-from-50-within-share");
        assert!(finding.holds(), "{finding}");
    }

    #[test]
    fn a_quiet_tenants_turns_keep_their_limits_as_five_floods_of_turns_begin() {
        let finding = find("flood-turns-from-5");
        assert!(finding.holds(), "{finding}");
    }

    /// With this seed it has had more service than any flood when the overload is found.
    #[test]
    fn a_quiet_tenant_is_not_refused_for_its_service_before_five_floods_began() {
        let trials = Trials { only: vec!["flood-turns-from-5$".into()], seeds: vec![13] };
        let finding = trials.run().remove(0);
        assert!(finding.figures.iter().any(|it| it.name == "refused %" && it.holds()), "{finding}");
    }

    #[test]
    #[should_panic(expected = "cold_prompt_beside_several_floods")]
    fn a_quiet_tenants_turns_keep_their_limits_however_five_floods_of_turns_begin() {
        let trials = Trials { only: vec!["flood-turns-from-5$".into()], seeds: vec![13] };
        for finding in trials.run() {
            assert!(finding.holds(), "cold_prompt_beside_several_floods: {finding}");
        }
    }
}
