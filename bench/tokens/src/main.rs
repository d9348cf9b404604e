//! The client, the workers and the engines of `bench/run tokens`.

#[allow(dead_code, reason = "these answers are checked as they stream")]
#[path = "../../router/src/answers.rs"]
mod answers;
mod chats;
mod client;
mod decoder;
mod engines;
mod http1;
mod http2;
mod polling;
mod stream;
#[path = "../../router/src/workers.rs"]
mod workers;

use std::time::Duration;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MODEL: &str = "stand-in";
/// The time between two tokens of an answer.
const GAP: Duration = Duration::from_millis(20);

#[derive(Parser)]
enum Command {
    /// Sends chats. For each line of its input, prints what it has seen since the last
    Client(client::Args),
    /// Serves OpenAI's API on consecutive ports, as engines that compute nothing
    Engines {
        #[arg(long)]
        first_port: u16,
        #[command(flatten)]
        fleet: Fleet,
    },
    /// Joins a router, as workers that compute nothing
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
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Client(args) => client::run(args),
        Command::Engines { first_port, fleet } => engines::run(first_port, fleet.count),
        Command::Workers { router, fleet } => tokio::runtime::Runtime::new()?.block_on(async {
            workers::start(&router, fleet).await?;
            println!("ready");
            std::future::pending().await
        }),
    }
}
