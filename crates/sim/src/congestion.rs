//! A fleet whose hosts have little to spare, through a shortage of network or processor time.
//!
//! A first stretch of steady traffic measures what each host uses. Each then gets a little more
//! than that, and one role's hosts get half of it for a while. The load stays on throughout.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use quillpath_load::measure::{Ledger, Outcome, Record, Summary, recovery_s};
use quillpath_load::workload::{Kind, Workload};
use quillpath_load::{Fleet, Request};
use quillpath_stand_in::Tactics;

use crate::hosts::{Hosts, Resource};
use crate::{Cluster, Setup};

const WORKERS_PER_HOST: usize = 12;
const ROUTERS: usize = 2;
const STORES: usize = 2;
const MEASURING: Duration = Duration::from_secs(10);
const BEFORE: Duration = Duration::from_secs(5);
const AFTER: Duration = Duration::from_secs(15);
/// What is left of a scarce resource, as a share of its steady use.
const SHORTAGE: f64 = 0.5;
const BURST: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    Routers,
    Stores,
    Workers,
    /// One of the workers' hosts
    Host,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scarce {
    Network,
    Processor,
    /// Links, since five times the traffic comes; the role is ignored
    Burst,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Trial {
    /// Whose hosts run short
    #[arg(long, value_enum, default_value_t = Role::Workers)]
    pub role: Role,
    /// What they run short of
    #[arg(long, value_enum, default_value_t = Scarce::Network)]
    pub scarce: Scarce,
    /// How long the shortage lasts
    #[arg(long, default_value_t = 2)]
    pub seconds: u64,
    /// What each host has otherwise, as a multiple of its steady use
    #[arg(long, default_value_t = 1.5)]
    pub headroom: f64,
    /// How many hosts have workers, twelve on each
    #[arg(long, default_value_t = 4)]
    pub hosts: usize,
    /// Requests a second for each worker
    #[arg(long, default_value_t = 24.0)]
    pub rate: f64,
    /// Decides the traffic and every random choice
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug)]
pub struct Findings {
    /// Bytes and messages between hosts for one request of steady traffic.
    pub traffic: (u64, u64),
    /// Requests that were answered in the shortage, over those that its resource could carry.
    pub goodput: f64,
    /// Seconds from the end of the shortage.
    pub recovery_s: u64,
    pub attempt_errors: u64,
    pub wrong: usize,
    pub computed_per_never_seen: f64,
    /// By second: the requests without an answer, and the first token at p90 of the others.
    pub timeline: Vec<(usize, f64)>,
}

impl Trial {
    pub fn run(self) -> Findings {
        let workers = self.hosts * WORKERS_PER_HOST;
        let fleet = Fleet { workers: workers as u32, blocks_per_worker: 50_000, speed: 1.0 };
        let mut cluster = Cluster::new(Setup {
            fleet,
            routers: ROUTERS,
            shares_index: false,
            stores: STORES,
            store_multiple: 4,
            latency: Duration::from_micros(250),
            event_delay: Duration::ZERO,
            decode_tokens_per_s: None,
            tactics: Tactics::QUILLPATH,
            seed: self.seed,
        });
        let mut workload = Workload::new(Kind::Steady, fleet, self.seed);
        let mut ledger = Ledger::new(&fleet);
        cluster.warm_up((0..workload.fillers()).map(|index| workload.filler(index)));
        cluster.warm_up(workload.warm_up().into_iter().inspect(|it| _ = ledger.enter(it)));

        // Host 0 has the routers and their clients, and host 1 the stores.
        let homes = (0..workers).map(|worker| 2 + worker / WORKERS_PER_HOST);
        *cluster.world.hosts() =
            Hosts::new(homes.chain([1; STORES]).chain([0; 2 * ROUTERS]).collect());
        let rate = self.rate * workers as f64;
        let sent =
            cluster.play(workload.step(rate, MEASURING).inspect(|it| _ = ledger.enter(it)), None);
        let served = |hosts: &mut Hosts, host| Resource::ALL.map(|it| hosts.queue(host, it).served);
        let served: Vec<_> =
            (0..2 + self.hosts).map(|it| served(cluster.world.hosts(), it)).collect();
        let out = served.iter().fold((0, 0), |sum, [out, ..]| (sum.0 + out.0, sum.1 + out.1));

        let shortage = BEFORE..BEFORE + Duration::from_secs(self.seconds);
        let mut records = Vec::new();
        let mut requests = Vec::from_iter(workload.step(rate, shortage.end + AFTER));
        if self.scarce == Scarce::Burst {
            let burst = workload.step((BURST - 1.0) * rate, shortage.end - BEFORE);
            requests.extend(burst.map(|it| Request { at: it.at + BEFORE, ..it }));
            requests.sort_by_key(|request| request.at);
        }
        let requests = requests.into_iter().inspect(|request| {
            let (at, tenant, demand) = (request.at, request.tenant.clone(), ledger.enter(request));
            records.push(Record { at, tenant, demand, outcome: Outcome::Failed });
        });
        let outcomes = cluster.play_with(requests, |cluster, elapsed| {
            self.ration(cluster.world.hosts(), &served, shortage.contains(&elapsed));
        });
        records.iter_mut().zip(outcomes).for_each(|(record, outcome)| record.outcome = outcome);

        let summary = Summary::of(&records, shortage.end + AFTER, &fleet);
        let during = records.iter().filter(|record| shortage.contains(&record.at));
        let answered = during.clone().filter(|record| record.first_token().is_finite()).count();
        Findings {
            traffic: (out.0 / sent.len() as u64, out.1 / sent.len() as u64),
            goodput: answered as f64 / (SHORTAGE * during.count() as f64),
            recovery_s: recovery_s(&records, shortage.end, &fleet),
            computed_per_never_seen: summary.tokens.unwrap_or_default().computed_per_never_seen,
            attempt_errors: cluster.take_attempt_errors(),
            wrong: summary.wrong,
            timeline: records
                .chunk_by(|a, b| a.at.as_secs() == b.at.as_secs())
                .map(second)
                .collect(),
        }
    }

    fn hosts_of(self, role: Role) -> Range<usize> {
        match role {
            Role::Routers => 0..1,
            Role::Stores => 1..2,
            Role::Workers => 2..2 + self.hosts,
            Role::Host => 2..3,
        }
    }

    /// A link is as fast one way as the other, and the hosts of one role are alike.
    fn ration(self, hosts: &mut Hosts, served: &[[(u64, u64); 3]], is_short: bool) {
        for alike in [Role::Routers, Role::Stores, Role::Workers].map(|role| self.hosts_of(role)) {
            for resource in Resource::ALL {
                let (scarce, peers) = match resource {
                    Resource::Processor => (Scarce::Processor, 2..3),
                    _ => (Scarce::Network, 0..2),
                };
                let uses = served[alike.clone()].iter().flat_map(|host| &host[peers.clone()]);
                let most = uses.map(|served| served.0).max().unwrap_or_default();
                for host in alike.clone() {
                    let is_hit = scarce == self.scarce && self.hosts_of(self.role).contains(&host);
                    let times = if is_short && is_hit { SHORTAGE } else { self.headroom };
                    let is_ample = self.scarce == Scarce::Burst && scarce == Scarce::Processor;
                    let times = if is_ample { BURST * times } else { times };
                    hosts.queue(host, resource).rate =
                        times * most as f64 / MEASURING.as_secs_f64();
                }
            }
        }
    }
}

fn second(records: &[Record]) -> (usize, f64) {
    let waits = records.iter().map(Record::first_token).filter(|wait| wait.is_finite());
    (records.len() - waits.clone().count(), quillpath_load::measure::Quantiles::of(waits).p90)
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { traffic: (bytes, messages), goodput, recovery_s, attempt_errors, wrong, .. } =
            self;
        write!(f, "unanswered by second:")?;
        self.timeline.iter().try_for_each(|(unanswered, _)| write!(f, " {unanswered}"))?;
        write!(f, "\nfirst token at p90:")?;
        self.timeline.iter().try_for_each(|(_, wait)| write!(f, " {wait:.1}"))?;
        write!(
            f,
            "\n{bytes} bytes in {messages} messages a request | goodput {goodput:.2} | recovery \
             {recovery_s} s | setbacks {attempt_errors} | computed x{:.2} | wrong {wrong}",
            self.computed_per_never_seen
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_uses_what_is_left_in_a_shortage_and_recovers_with_the_load_on() {
        for (role, scarce) in [
            (Role::Workers, Scarce::Network),
            (Role::Routers, Scarce::Network),
            (Role::Workers, Scarce::Processor),
        ] {
            let trial =
                Trial { role, scarce, seconds: 4, headroom: 2.0, hosts: 2, rate: 24.0, seed: 1 };
            let findings = trial.run();
            let holds = findings.recovery_s <= 3 && findings.goodput >= 0.8 && findings.wrong == 0;
            assert!(holds, "{trial:?}\n{findings}");
        }
    }

    #[test]
    #[should_panic(expected = "shedding_outlasts_shortage")]
    fn a_fleet_with_little_headroom_stops_shedding_when_a_shortage_ends() {
        for seed in 1..=3 {
            let (role, scarce) = (Role::Workers, Scarce::Network);
            let trial =
                Trial { role, scarce, seconds: 8, headroom: 1.25, hosts: 2, rate: 24.0, seed };
            assert!(trial.run().recovery_s <= 3, "shedding_outlasts_shortage");
        }
    }

    #[test]
    #[should_panic(expected = "shedding_outlasts_shortage")]
    fn a_fleet_with_some_headroom_stops_shedding_when_a_burst_ends() {
        let (role, scarce) = (Role::Workers, Scarce::Burst);
        let trial =
            Trial { role, scarce, seconds: 3, headroom: 1.5, hosts: 1, rate: 24.0, seed: 1 };
        let findings = trial.run();
        assert!(findings.recovery_s <= 3, "shedding_outlasts_shortage: {findings}");
    }
}
