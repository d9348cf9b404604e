//! The processes that `bench/run streams` starts. Each takes commands on standard input, one to a
//! line, and ends when that closes.

mod decider;
mod feeder;
#[allow(dead_code, reason = "only the index's own benchmark needs the true answers")]
#[path = "../../index/src/history.rs"]
mod history;

use clap::Parser;
use history::{SHAPES, Traffic};
use quillpath_core::model::{DEFAULT_NAME, ModelSpec};
use quillpath_core::{BlockKey, ShortHash};

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Plays many workers and stores, through the product's own uplink
    Feed(feeder::Args),
    /// A router's directory and routing, with timed decisions in place of its HTTP API
    Decide(decider::Args),
}

#[derive(clap::Args)]
struct FleetArgs {
    #[arg(long)]
    shape: String,
    #[arg(long)]
    workers: u32,
    #[arg(long)]
    blocks_per_worker: u32,
}

impl FleetArgs {
    fn traffic(&self) -> Traffic {
        let shape = SHAPES.into_iter().find(|shape| shape.name == self.shape);
        Traffic::new(shape.expect("a known --shape"), self.workers, self.blocks_per_worker)
    }
}

fn model() -> ModelSpec {
    ModelSpec::light(DEFAULT_NAME)
}

fn key(short_hash: ShortHash) -> BlockKey {
    BlockKey(u128::from(short_hash.0).to_le_bytes())
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Feed(args) => feeder::run(args),
        Command::Decide(args) => decider::run(args),
    }
}
