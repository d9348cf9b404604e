//! Plays a workload on a simulated cluster, and prints the measures of each run.

use std::time::Duration;

use clap::Parser;
use quillpath_core::worker::{Discipline, Tactics};
use quillpath_load::Fleet;
use quillpath_load::measure::{Ledger, Offer, Record, Summary};
use quillpath_load::workload::{Kind, Workload};
use quillpath_sim::{Cluster, Setup};

/// Plays a workload on a simulated cluster
#[derive(Parser)]
struct Args {
    #[arg(long, value_enum, default_value_t = Kind::Steady)]
    workload: Kind,
    #[arg(long, default_value_t = 24)]
    workers: u32,
    #[arg(long, default_value_t = 200_000)]
    blocks_per_worker: u32,
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    #[arg(long, default_value_t = 2)]
    routers: usize,
    #[arg(long, default_value_t = 2)]
    stores: usize,
    /// One run at each of these shares of the ceiling; for a burst, of the pace in the busiest 5 s
    #[arg(long, value_delimiter = ',', default_value = "0.5,0.8,0.9")]
    shares: Vec<f64>,
    /// One run at this many requests a second, in place of --shares
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// A message's time one way
    #[arg(long, default_value_t = 250)]
    latency_us: u64,
    /// The time from a report's sending to its taking effect
    #[arg(long, default_value_t = 1)]
    event_delay_ms: u64,
    /// Kill this share of the workers a third of the way into the first run
    #[arg(long, default_value_t = 0.0)]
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

fn main() {
    let args = Args::parse();
    let fleet = Fleet {
        workers: args.workers,
        blocks_per_worker: args.blocks_per_worker,
        speed: args.speed,
    };
    let discipline = if args.first_come { Discipline::FirstCome } else { Discipline::Shortest };
    let mut cluster = Cluster::new(Setup {
        fleet,
        routers: args.routers,
        stores: args.stores,
        latency: Duration::from_micros(args.latency_us),
        event_delay: Duration::from_millis(args.event_delay_ms),
        decode_tokens_per_s: (args.workload == Kind::LongAnswers).then_some(50.0),
        tactics: Tactics { discipline, write_early: !args.write_late },
        seed: args.seed,
    });
    let (mut workload, mut ledger) =
        (Workload::new(args.workload, fleet, args.seed), Ledger::new(&fleet));
    cluster.warm_up((0..workload.fillers()).map(|index| workload.filler(index)));
    cluster.warm_up(workload.warm_up().into_iter().inspect(|request| _ = ledger.enter(request)));

    let duration = Duration::from_secs(args.seconds);
    let victims = (args.kill * f64::from(args.workers)).round() as usize;
    (0..victims).for_each(|worker| cluster.kill(worker, duration / 3));
    for &share in &args.shares[..if args.rate.is_some() { 1 } else { args.shares.len() }] {
        let rate =
            args.rate.unwrap_or_else(|| rate_for(share, &args, &fleet, (&workload, &ledger)));
        let requests: Vec<_> = workload.step(rate, duration).collect();
        let outcomes = cluster.play(requests.iter());
        let records = requests.into_iter().zip(outcomes).map(|(request, outcome)| {
            let demand = ledger.enter(&request);
            Record { at: request.at, tenant: request.tenant, demand, outcome }
        });
        let summary = Summary::of(&records.collect::<Vec<_>>(), duration, &fleet);
        let setbacks = std::mem::take(&mut cluster.setbacks);
        if args.json {
            println!("{}", serde_json::to_string(&summary).expect("a summary is plain data"));
        } else {
            print_line(&summary, setbacks);
        }
    }
}

/// The rate at which the next step offers about `share` of what the fleet can do.
fn rate_for(share: f64, args: &Args, fleet: &Fleet, next: (&Workload, &Ledger)) -> f64 {
    let duration = Duration::from_secs(args.seconds);
    let mut rate = 20.0 * share * f64::from(fleet.workers) * fleet.speed;
    let mut best = (f64::INFINITY, rate);
    for _ in 0..5 {
        let (mut workload, mut ledger) = (next.0.clone(), next.1.clone());
        let demands: Vec<_> =
            workload.step(rate, duration).map(|r| (r.at, ledger.enter(&r))).collect();
        let offer = Offer::of(demands.into_iter(), duration, fleet);
        let got =
            if args.workload.has_burst() { offer.busiest_share } else { offer.share_of_ceiling() };
        if (got - share).abs() < best.0 {
            best = ((got - share).abs(), rate);
        }
        rate *= share / got;
    }
    best.1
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
