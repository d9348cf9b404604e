//! Plays a workload on a simulated cluster and prints each run's measures, or runs fault schedules.

mod session;

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::Path;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use quillpath_load::workload::Kind;
use quillpath_load::{Trace, positive};
use quillpath_sim::{congestion, faults, pressure};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays a workload on a simulated cluster
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The traffic to make up
    #[arg(long, value_enum, default_value_t = Kind::Steady)]
    workload: Kind,
    /// Replay this file once in place of a workload, at its own pace or at the first --rate
    #[arg(long, value_parser = open_trace, conflicts_with_all = ["workload", "shares", "search"])]
    trace: Option<Trace>,
    /// How many workers there are
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(1..=30_000))]
    workers: u32,
    /// Each worker's fast memory, in 16-token blocks
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    blocks_per_worker: u32,
    /// Multiplies every pace of the workers
    #[arg(long, default_value_t = 1.0, value_parser = within(0.001..=1_000.0))]
    speed: f64,
    /// How many routers there are
    #[arg(long, default_value = "2")]
    routers: NonZeroUsize,
    /// Divide the workers, routers and stores into so many cells, behind a gateway that hashes
    #[arg(long, default_value = "1")]
    cells: NonZeroUsize,
    /// How many stores there are
    #[arg(long, default_value_t = 2)]
    stores: usize,
    /// The stores hold so many times the fleet's fast memory
    #[arg(long, default_value_t = 4)]
    store_multiple: usize,
    /// Paces each answer [default: 50 for long-answers, and otherwise decoding is free]
    #[arg(long, value_parser = positive)]
    decode_tokens_per_s: Option<f64>,
    /// Clients give notice of each request so many seconds before it
    #[arg(long, value_parser = positive)]
    notice: Option<f64>,
    /// One run at each of these shares of the ceiling; for a burst, of the pace in the busiest 5 s
    #[arg(long, value_delimiter = ',', default_value = "0.5,0.8,0.9", value_parser = positive)]
    shares: Vec<f64>,
    /// One run at each of these rates, in requests a second, in place of --shares
    #[arg(long, value_delimiter = ',', value_parser = positive)]
    rate: Vec<f64>,
    /// Find the sustained rate, in the same steps as `quillpath load --search`
    #[arg(long, conflicts_with_all = ["shares", "rate", "kill"])]
    search: bool,
    /// The length of each run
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
    /// Decides the traffic and every random choice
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
        /// How many seeds to run
        #[arg(long, default_value_t = 10_000)]
        schedules: u64,
    },
    /// Shows how a fleet on tight hosts gets through a shortage
    Congestion(congestion::Trial),
    /// Checks admission and fairness against their targets. A figure that misses has a `!`
    Pressure(pressure::Trials),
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
    if let [_, it, cases, seeds] = &Vec::from_iter(std::env::args())[..] && it == "scratch" {
        quillpath_sim::scratch::run(cases, seeds);
        return ExitCode::SUCCESS;
    }
    let args = Args::parse();
    let findings = match args.command {
        None => return session::play(&args),
        Some(Command::Congestion(trial)) => {
            let findings = trial.run();
            println!("{findings}");
            return ExitCode::from(u8::from(findings.wrong > 0));
        }
        Some(Command::Pressure(trials)) => {
            let findings = trials.run();
            findings.iter().for_each(|finding| println!("{finding}"));
            let held = findings.iter().filter(|it| it.holds()).count();
            println!("{held} of {} held", findings.len());
            return ExitCode::from(u8::from(held < findings.len()));
        }
        Some(Command::Faults { seed: Some(seed), .. }) => {
            print!("{}", faults::Schedule::new(seed));
            faults::run(seed)
        }
        Some(Command::Faults { first, schedules, .. }) => faults::run_all(first..first + schedules),
    };
    println!("{findings}");
    if findings.breaches.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
