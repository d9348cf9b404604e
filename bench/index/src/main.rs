//! Feeds one cache history to our index, SMG's and Dynamo's, and checks each against brute force.

mod contenders;
mod conversations;
mod history;
mod trial;

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use serde::Serialize;
use serde_json::json;

use history::{SHAPES, Shape};
use trial::{Figures, Setup};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What each index needs for a block on a worker, with some to spare.
const OUR_BYTES_PER_BLOCK: u64 = 15;
const PEER_BYTES_PER_BLOCK: u64 = 100;
/// What Dynamo needs if few blocks are shared.
const DYNAMO_BYTES_PER_PRIVATE_BLOCK: u64 = 220;
const GROWTH: [u32; 3] = [240, 1000, 10_000];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Name {
    Quillpath,
    Smg,
    Dynamo,
}

/// Compares prefix indexes. With no flags: every shape, then growth from 240 to 10,000 workers.
#[derive(Parser)]
struct Args {
    /// The first shape alone, with 48,000 blocks a worker
    #[arg(long)]
    quick: bool,
    /// Run only these shapes
    #[arg(long, value_delimiter = ',', value_parser = shape)]
    shapes: Vec<Shape>,
    /// Run only these fleet sizes [default: 2400]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(10..=65_536))]
    workers: Vec<u32>,
    /// Blocks a worker [default: 200000, or fewer if the peers would not fit in memory]
    #[arg(long, value_parser = clap::value_parser!(u32).range(10_000..))]
    blocks: Option<u32>,
    #[arg(long, value_delimiter = ',', default_value = "quillpath,smg,dynamo")]
    indexes: Vec<Name>,
    /// Threads that apply events
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// The length of each timed phase of lookups
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Instead, look up conversations that branch at each of 100 turns
    #[arg(long)]
    conversations: bool,
    /// Run one trial in this process, and print its figures
    #[arg(long, hide = true)]
    trial: bool,
}

fn shape(name: &str) -> Result<Shape, String> {
    let known = || format!("the shapes are {}", SHAPES.map(|shape| shape.name).join(", "));
    SHAPES.into_iter().find(|shape| shape.name == name).ok_or_else(known)
}

fn proc_bytes(path: &str, field: &str) -> Result<u64> {
    let text = std::fs::read_to_string(path)?;
    let line = text
        .lines()
        .find_map(|line| line.strip_prefix(field))
        .with_context(|| format!("no {field} in {path}"))?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * 1024)
}

#[derive(Serialize)]
struct Row {
    shape: &'static str,
    workers: u32,
    blocks: u32,
    /// The best peer's figure over ours, taken for each figure apart.
    cpu_ratio: Option<f64>,
    memory_ratio: Option<f64>,
    lookup_p99_ratio: Option<f64>,
    indexes: Vec<(Name, Figures)>,
}

fn compare(args: &Args, shape: Shape, workers: u32, blocks: u32, available: u64) -> Result<Row> {
    println!(
        "\n{}: {workers} workers of {} blocks",
        shape.name,
        blocks / 100 * shape.memory_percent
    );
    let mut indexes = Vec::new();
    for &name in &args.indexes {
        let label = format!("{name:?}").to_lowercase();
        let bytes_per_block = match name {
            Name::Quillpath => OUR_BYTES_PER_BLOCK,
            Name::Dynamo if shape.is_mostly_private() => DYNAMO_BYTES_PER_PRIVATE_BLOCK,
            Name::Smg | Name::Dynamo => PEER_BYTES_PER_BLOCK,
        };
        if u64::from(workers) * u64::from(blocks) * bytes_per_block > available {
            println!("  {label:9} not run: it may not fit in {} GB", available >> 30);
            continue;
        }
        let flags = format!(
            "--trial --indexes {label} --shapes {} --workers {workers} --blocks {blocks} --threads {} --seconds {}",
            shape.name, args.threads, args.seconds
        );
        let output = Command::new(std::env::current_exe()?)
            .args(flags.split(' '))
            .stderr(Stdio::inherit())
            .output()?;
        if !output.status.success() {
            ensure!(name != Name::Quillpath, "our trial failed: {}", output.status);
            println!("  {label:9} failed: {}", output.status);
            continue;
        }
        let figures: Figures = serde_json::from_slice(&output.stdout)?;
        let Figures {
            cpu_ns_per_update: cpu,
            memory_bytes,
            idle,
            busy,
            resyncing,
            forget_ms,
            wrong,
            ..
        } = figures;
        println!(
            "  {label:9} {cpu:6.1} {:6.2} {:7.1} {:7.1} {:7.1} {:7.1} {:>6} {:5.1} {forget_ms:7.1} {:5.0} {:5.1} {wrong:5}",
            memory_bytes as f64 / 1e9,
            busy.p50_us,
            busy.p99_us,
            busy.p999_us,
            idle.p99_us,
            resyncing.map_or("-".into(), |latency| format!("{:.1}", latency.p99_us)),
            busy.updates_per_s / 1e6,
            figures.blocks_per_event,
            figures.wire_bytes_per_update,
        );
        indexes.push((name, figures));
    }
    let ratio = |figure: fn(&Figures) -> f64| {
        let of = |ours: bool| {
            indexes
                .iter()
                .filter(move |(name, _)| (*name == Name::Quillpath) == ours)
                .map(|x| figure(&x.1))
        };
        Some(of(false).reduce(f64::min)? / of(true).next()?)
    };
    let ratios = [
        ratio(|x| x.cpu_ns_per_update),
        ratio(|x| x.memory_bytes as f64),
        ratio(|x| x.busy.p99_us),
    ];
    if let [Some(cpu), Some(memory), Some(lookup)] = ratios {
        println!("  best peer {cpu:5.1}x {memory:5.1}x {lookup:14.1}x");
    }
    let [cpu_ratio, memory_ratio, lookup_p99_ratio] = ratios;
    Ok(Row {
        shape: shape.name,
        workers,
        blocks,
        cpu_ratio,
        memory_ratio,
        lookup_p99_ratio,
        indexes,
    })
}

fn run_trial(args: &Args) -> Result<Figures> {
    let (&[name], &[shape], &[workers], Some(blocks)) =
        (&args.indexes[..], &args.shapes[..], &args.workers[..], args.blocks)
    else {
        anyhow::bail!("a trial needs one index, one shape and one size");
    };
    let (threads, phase) = (args.threads.into(), Duration::from_secs(args.seconds));
    let setup = Setup { shape, workers, blocks, threads, phase, resync: name != Name::Dynamo };
    match name {
        Name::Quillpath => trial::run::<contenders::Quillpath>(setup),
        Name::Smg => trial::run::<contenders::Smg>(setup),
        // It takes half a second to forget one worker, so it cannot resynchronise a tenth of them.
        Name::Dynamo => trial::run::<contenders::Dynamo>(setup),
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.trial {
        println!("{}", serde_json::to_string(&run_trial(&args)?)?);
        return Ok(());
    }
    if args.conversations {
        for (name, stay) in args.indexes.iter().flat_map(|name| [100, 10].map(|stay| (name, stay)))
        {
            match name {
                Name::Quillpath => conversations::run::<contenders::Quillpath>("quillpath", stay),
                Name::Smg => conversations::run::<contenders::Smg>("smg", stay),
                Name::Dynamo => conversations::run::<contenders::Dynamo>("dynamo", stay),
            }
        }
        return Ok(());
    }
    let is_whole = !args.quick && args.shapes.is_empty() && args.workers.is_empty();
    let shapes = if is_whole {
        &SHAPES[..]
    } else if args.shapes.is_empty() {
        &SHAPES[..1]
    } else {
        &args.shapes
    };
    let sizes = if args.workers.is_empty() { &[2400][..] } else { &args.workers };
    let mut plan: Vec<_> =
        shapes.iter().flat_map(|&shape| sizes.iter().map(move |&size| (shape, size))).collect();
    if is_whole {
        plan.extend(GROWTH.map(|size| (SHAPES[0], size)));
    }
    let available = proc_bytes("/proc/meminfo", "MemAvailable:")?;
    let fitting = (available / PEER_BYTES_PER_BLOCK / 2400 / 1000 * 1000).max(10_000);
    let blocks =
        args.blocks.unwrap_or(fitting.min(if args.quick { 48_000 } else { 200_000 }) as u32);

    println!(
        "            CPU ns memory   lookup µs under updates    idle resync  Mupd  forget blocks bytes"
    );
    println!(
        "           /update     GB     p50     p99   p99.9     p99    p99    /s      ms /event  /upd wrong"
    );
    let rows =
        plan.into_iter().map(|(shape, workers)| compare(&args, shape, workers, blocks, available));
    let rows = rows.collect::<Result<Vec<_>>>()?;
    let wrong = |ours: bool| -> u64 {
        let trials = rows.iter().flat_map(|row| &row.indexes);
        trials
            .filter(|(name, _)| (*name == Name::Quillpath) == ours)
            .map(|(_, figures)| figures.wrong)
            .sum()
    };
    ensure!(!rows[0].indexes.is_empty(), "nothing fits in memory: ask for fewer --blocks");
    let Row { cpu_ratio, memory_ratio, lookup_p99_ratio, .. } = rows[0];
    let summary = json!({
        "cpu_ratio": cpu_ratio, "memory_ratio": memory_ratio, "lookup_p99_ratio": lookup_p99_ratio,
        "wrong": wrong(true), "peers_wrong": wrong(false), "rows": rows,
    });
    println!("{summary}");
    ensure!(wrong(true) == 0, "our index gave wrong answers");
    Ok(())
}
