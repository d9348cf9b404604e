//! Plays a workload on a simulated cluster and prints each run's measures, or runs fault schedules.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, Subcommand};
use quillpath_core::worker::{Discipline, Tactics};
use quillpath_load::measure::{Ledger, Offer, Outcome, Quantiles, Record, Search, Summary};
use quillpath_load::workload::{Kind, Workload};
use quillpath_load::{Fleet, Request, Trace};
use quillpath_sim::{Cluster, Setup, faults};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays a workload on a simulated cluster
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[arg(long, value_enum, default_value_t = Kind::Steady)]
    workload: Kind,
    /// Replay this file once in place of a workload, at its own pace or at the first --rate
    #[arg(long, value_parser = open_trace, conflicts_with_all = ["workload", "shares", "search"])]
    trace: Option<Trace>,
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(1..=30_000))]
    workers: u32,
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    blocks_per_worker: u32,
    #[arg(long, default_value_t = 1.0, value_parser = within(0.001..=1_000.0))]
    speed: f64,
    #[arg(long, default_value = "2")]
    routers: NonZeroUsize,
    #[arg(long, default_value_t = 2)]
    stores: usize,
    /// One run at each of these shares of the ceiling; for a burst, of the pace in the busiest 5 s
    #[arg(long, value_delimiter = ',', default_value = "0.5,0.8,0.9")]
    shares: Vec<f64>,
    /// One run at each of these rates, in requests a second, in place of --shares
    #[arg(long, value_delimiter = ',')]
    rate: Vec<f64>,
    /// Find the sustained rate, in the same steps as `quillpath load --search`
    #[arg(long, conflicts_with_all = ["shares", "rate", "kill"])]
    search: bool,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// A message's time one way
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u64).range(1..))]
    latency_us: u64,
    /// How much longer events and load take
    #[arg(long, default_value_t = 1)]
    event_delay_ms: u64,
    /// Kill this share of the workers a third of the way into the last run
    #[arg(long, default_value_t = 0.0, value_parser = within(0.0..=1.0))]
    kill: f64,
    /// Workers compute first come, first served
    #[arg(long)]
    first_come: bool,
    /// Workers write only evicted blocks to the store
    #[arg(long)]
    write_late: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print each run's summary as a line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Checks the promises on small clusters under seeded faults
    Faults {
        /// Replay this one schedule, and print it
        #[arg(long, conflicts_with_all = ["first", "schedules"])]
        seed: Option<u64>,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 10_000)]
        schedules: u64,
    },
}

fn within(range: RangeInclusive<f64>) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("expected {} to {}", range.start(), range.end()))
    }
}

fn open_trace(path: &str) -> Result<Trace, String> {
    Trace::open(Path::new(path)).map_err(|error| format!("{error:#}"))
}

fn main() -> ExitCode {
    let args = Args::parse();
    let findings = match args.command {
        None => return play(&args),
        Some(Command::Faults { seed: Some(seed), .. }) => {
            print!("{}", faults::Schedule::new(seed));
            faults::run(seed)
        }
        Some(Command::Faults { first, schedules, .. }) => faults::run_all(first..first + schedules),
    };
    println!("{findings}");
    if findings.breaches.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn play(args: &Args) -> ExitCode {
    let mut session = Session::warm(args);
    let duration = Duration::from_secs(args.seconds);
    let victims = (args.kill * f64::from(args.workers)).round() as usize;
    let runs = if args.rate.is_empty() { args.shares.len() } else { args.rate.len() };
    if let Some(trace) = &args.trace {
        session.replay(trace, victims);
    } else if args.search {
        session.search(duration);
    } else {
        for run in 0..runs {
            let next_rate = || session.rate_for(args.shares[run], duration);
            let rate = args.rate.get(run).copied().unwrap_or_else(next_rate);
            session.step(rate, duration, if run + 1 == runs { victims } else { 0 });
        }
    }
    if session.wrong > 0 {
        eprintln!("{} answers were wrong", session.wrong);
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

/// One cluster, and the traffic that it has seen.
struct Session<'a> {
    args: &'a Args,
    fleet: Fleet,
    cluster: Cluster,
    workload: Workload,
    ledger: Ledger,
    wrong: usize,
}

impl<'a> Session<'a> {
    fn warm(args: &'a Args) -> Self {
        let Args { workers, blocks_per_worker, speed, .. } = *args;
        let fleet = Fleet { workers, blocks_per_worker, speed };
        let discipline = if args.first_come { Discipline::FirstCome } else { Discipline::Shortest };
        let mut cluster = Cluster::new(Setup {
            fleet,
            routers: args.routers.get(),
            shares_index: true,
            stores: args.stores,
            latency: Duration::from_micros(args.latency_us),
            event_delay: Duration::from_millis(args.event_delay_ms),
            decode_tokens_per_s: (args.workload == Kind::LongAnswers).then_some(50.0),
            tactics: Tactics { discipline, write_early: !args.write_late },
            seed: args.seed,
        });
        let mut workload = Workload::new(args.workload, fleet, args.seed);
        let mut ledger = Ledger::new(&fleet);
        let warm_up = match &args.trace {
            Some(trace) => trace.warm_up.clone(),
            None => {
                cluster.warm_up((0..workload.fillers()).map(|index| workload.filler(index)));
                workload.warm_up()
            }
        };
        cluster.warm_up(warm_up.into_iter().inspect(|it| _ = ledger.enter(it)));
        eprintln!("warmed up");
        Self { args, fleet, cluster, workload, ledger, wrong: 0 }
    }

    fn search(&mut self, whole: Duration) {
        let ceiling = self.offer(self.fleet.design_rate(), whole).ceiling;
        let short = whole.mul_f64(self.args.workload.short_step_share());
        let mut search = Some(Search::below(ceiling));
        while let Some(going) = search {
            let trial = going.trial();
            let summary = self.step(trial.rate, if trial.is_whole { whole } else { short }, 0);
            search = going.after(summary.is_promising());
        }
    }

    fn step(&mut self, rate: f64, duration: Duration, victims: usize) -> Summary {
        let mut workload = self.workload.clone();
        let summary = self.measure(workload.step(rate, duration), duration, victims);
        self.workload = workload;
        summary
    }

    fn replay(&mut self, trace: &Trace, victims: usize) {
        let own_rate = trace.timed.len() as f64 / trace.duration().as_secs_f64();
        let stretch = self.args.rate.first().map_or(1.0, |rate| own_rate / rate);
        let stretched =
            |request: &Request| Request { at: request.at.mul_f64(stretch), ..request.clone() };
        self.measure(trace.timed.iter().map(stretched), trace.duration().mul_f64(stretch), victims);
    }

    /// Plays one run, a third of the way into which so many workers die.
    fn measure(
        &mut self,
        requests: impl Iterator<Item = Request>,
        duration: Duration,
        victims: usize,
    ) -> Summary {
        let kill = (victims > 0).then_some((duration / 3, victims));
        let mut records = Vec::new();
        let requests = requests.inspect(|request| {
            let (at, tenant) = (request.at, request.tenant.clone());
            let demand = self.ledger.enter(request);
            records.push(Record { at, tenant, demand, outcome: Outcome::Failed });
        });
        let outcomes = self.cluster.play(requests, kill);
        records.iter_mut().zip(outcomes).for_each(|(record, outcome)| record.outcome = outcome);
        let summary = Summary::of(&records, duration, &self.fleet);
        let setbacks = self.cluster.take_setbacks();
        let recovery = kill.map(|(at, _)| recovery_s(&records, at, &self.fleet));
        if self.args.json {
            let mut line = serde_json::to_value(&summary).expect("a summary is plain data");
            (line["setbacks"], line["recovery_s"]) = (setbacks.into(), recovery.into());
            println!("{line}");
        } else {
            print_line(&summary, setbacks);
            recovery.inspect(|seconds| println!("back within the limits after {seconds} s"));
        }
        self.wrong += summary.wrong;
        summary
    }

    /// What the next step would offer at this rate.
    fn offer(&self, rate: f64, duration: Duration) -> Offer {
        let (mut workload, mut ledger) = (self.workload.clone(), self.ledger.clone());
        let demands: Vec<_> =
            workload.step(rate, duration).map(|r| (r.at, ledger.enter(&r))).collect();
        Offer::of(demands.into_iter(), duration, &self.fleet)
    }

    /// The rate at which the next step offers about `share` of what the fleet can do.
    fn rate_for(&self, share: f64, duration: Duration) -> f64 {
        let mut rate = 20.0 * share * f64::from(self.fleet.workers) * self.fleet.speed;
        let mut best = (f64::INFINITY, rate);
        for _ in 0..5 {
            let offer = self.offer(rate, duration);
            let has_burst = self.args.workload.has_burst();
            let got = if has_burst { offer.busiest_share } else { offer.share_of_ceiling() };
            if (got - share).abs() < best.0 {
                best = ((got - share).abs(), rate);
            }
            rate *= share / got;
        }
        best.1
    }
}

/// The seconds from a fault until the requests of every later second keep the limits on extra wait
/// and refusals.
fn recovery_s(records: &[Record], fault: Duration, fleet: &Fleet) -> u64 {
    let later = &records[records.partition_point(|record| record.at < fault)..];
    let second = |record: &Record| (record.at - fault).as_secs();
    let is_bad = |records: &&[Record]| {
        let waits = || records.iter().map(|record| record.extra_wait(fleet));
        let unanswered = waits().filter(|wait| wait.is_infinite()).count();
        let Quantiles { p90, p99, .. } = Quantiles::of(waits());
        p90 > 0.5 || p99 > 3.0 || unanswered * 1000 > records.len()
    };
    let last_bad = later.chunk_by(|a, b| second(a) == second(b)).rfind(is_bad);
    last_bad.map_or(0, |records| second(&records[0]) + 1)
}

fn print_line(summary: &Summary, setbacks: u64) {
    let Summary { offer, extra_wait, cold_extra_wait, .. } = summary;
    let tokens = summary.tokens.unwrap_or_default();
    println!(
        "{} {:.0}/s, {:.1}% of ceiling, peak {:.0}% | first token p50 {:.3} | extra p90 {:.2} p99 {:.2} \
         cold {:.2} | left {:.2}% answered {:.0}/s refused {} (others {}) setbacks {setbacks} | peer {:.0} store {:.0} computed x{:.3}",
        if summary.sustained { "held  " } else { "missed" },
        offer.rate,
        100.0 * summary.share_of_ceiling,
        100.0 * offer.busiest_share,
        summary.first_token.p50,
        extra_wait.p90,
        extra_wait.p99,
        cold_extra_wait.p90,
        100.0 * (1.0 - summary.computed_within_run),
        summary.answered as f64 / offer.seconds,
        summary.refused,
        summary.bystanders.as_ref().map_or(0, |others| others.refused),
        tokens.peer,
        tokens.store,
        tokens.computed_per_never_seen,
    );
}
