//! The client and the instant workers of `bench/run router`.

mod answers;
mod client;
mod decoder;
mod engines;
mod prompts;
mod sessions;
mod workers;

use std::time::Duration;

use clap::Parser;
use tokio::time::{Interval, interval};

#[derive(Parser)]
enum Command {
    /// Sends requests, and prints what they cost the router as JSON
    Send(client::Args),
    /// Serves OpenAI's API on consecutive ports, as engines that answer at once
    Engines {
        #[arg(long)]
        first_port: u16,
        #[command(flatten)]
        fleet: Fleet,
    },
    /// Joins a Quillpath router, as workers that answer at once
    Workers {
        #[arg(long)]
        router: String,
        #[command(flatten)]
        fleet: Fleet,
    },
}

#[derive(Clone, Copy, clap::Args)]
struct Fleet {
    #[arg(long)]
    count: u16,
    /// The pace of an answer after its first token
    #[arg(long, default_value_t = 50)]
    tokens_per_s: u32,
}

impl Fleet {
    /// Ticks at once, and then for each further token.
    fn pace(self) -> Interval {
        interval(Duration::from_secs(1) / self.tokens_per_s)
    }
}

const MODEL: &str = "stand-in";

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Send(args) => return client::run(args).await,
        Command::Engines { first_port, fleet } => engines::start(first_port, fleet).await?,
        Command::Workers { router, fleet } => workers::start(&router, fleet).await?,
    }
    println!("ready");
    std::future::pending().await
}
