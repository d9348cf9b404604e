//! The flags of `quillpath load`.

use std::path::PathBuf;
use std::str::FromStr;

use clap::{ValueEnum, value_parser};
use quillpath_core::address::check_port;
use quillpath_core::model::ModelSpec;
use serde::{Deserialize, Serialize};

use crate::workload::Kind;

pub const EXAMPLES: &str = "\
Examples:
  quillpath load --cluster cluster --rate 100
  quillpath load --cluster cluster --workload agents --search --report report.html
  quillpath load --cluster cluster --sessions 150 --search
  quillpath load --url http://gateway:8000 --real-engines --workers 4 --search
  quillpath load --url http://a:8000,http://b:8000 --workers 16 --trace trace.jsonl --json";

#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    #[command(flatten)]
    pub target: TargetArgs,

    /// The traffic to make up
    #[arg(long, value_enum, default_value_t = Kind::Steady, help_heading = "Traffic")]
    pub workload: Kind,

    /// Replay this JSON Lines file, in Mooncake's format or ours
    #[arg(long, value_name = "FILE", conflicts_with = "workload", help_heading = "Traffic")]
    pub trace: Option<PathBuf>,

    /// Make up so many coding agents' sessions for each worker, in place of a workload and a rate; a
    /// list gives one step each
    #[arg(long, value_name = "N", value_delimiter = ',', value_parser = value_parser!(u32).range(1..=10_000))]
    #[arg(conflicts_with_all = ["workload", "trace", "rate", "ramp_from"], help_heading = "Traffic")]
    pub sessions: Vec<u32>,

    /// Give notice of each request so many seconds before it, with the part that was sent before
    #[arg(long, value_name = "SECONDS", value_parser = positive, conflicts_with = "format")]
    #[arg(help_heading = "Traffic")]
    pub notice: Option<f64>,

    /// Requests a second; a list gives one step each [default: 16.7 a worker, or the trace's own]
    #[arg(long, value_delimiter = ',', value_parser = positive, help_heading = "Traffic")]
    pub rate: Vec<f64>,

    /// Seconds in each step, or a list with one for each [default: 60, 300 with --sessions, or the
    /// whole trace]
    #[arg(long, value_name = "SECONDS", value_delimiter = ',', value_parser = positive)]
    #[arg(help_heading = "Traffic")]
    pub duration: Vec<f64>,

    /// Find the sustained rate: short steps, then whole ones. With --rate or --sessions, start whole
    /// ones there
    #[arg(long, help_heading = "Traffic")]
    pub search: bool,

    /// Start the search's short steps at this rate and climb, for routers that never refuse
    #[arg(long, value_name = "RATE", value_parser = positive, requires = "search")]
    #[arg(conflicts_with = "rate", help_heading = "Traffic")]
    pub ramp_from: Option<f64>,

    /// Decides a workload's requests, and gives a trace's ids other tokens [default: at random for
    /// a workload]
    #[arg(long, help_heading = "Traffic")]
    pub seed: Option<u64>,

    /// How prompts are sent
    #[arg(long, value_enum, default_value_t, help_heading = "Traffic")]
    pub format: Format,

    /// Ask for whole answers. The first token then counts as coming with the last
    #[arg(long, help_heading = "Traffic")]
    pub no_stream: bool,

    /// Speak HTTP/2, with up to so many requests on a connection
    #[arg(long, value_name = "STREAMS", num_args = 0..=1, default_missing_value = "200")]
    #[arg(value_parser = value_parser!(u16).range(1..), help_heading = "Traffic")]
    pub http2: Option<u16>,

    /// Keep these requests on one router, and name them in the header x-session-affinity [default:
    /// each request goes to any router]
    #[arg(long, value_enum, num_args = 0..=1, default_missing_value = "conversation")]
    #[arg(help_heading = "Traffic")]
    pub affinity: Option<Affinity>,

    /// Give a router fewer requests while its responses ask for that, as a balancer would
    #[arg(long, help_heading = "Traffic")]
    pub balance: bool,

    /// Retry a refusal twice, as the SDKs do, and then give its conversation up
    #[arg(long, conflicts_with_all = ["search", "notice"], help_heading = "Traffic")]
    pub retry: bool,

    /// Leave the fast tiers as they are, which makes a quick run that cannot count as sustained
    #[arg(long, help_heading = "Traffic")]
    pub no_fill: bool,

    /// How many times faster light workers with --test-hooks run in the warm-up. A fleet that has
    /// little CPU to spare needs a small number
    #[arg(long, value_name = "X", default_value_t = 50.0, value_parser = positive)]
    #[arg(help_heading = "Traffic")]
    pub warm_up_speed: f64,

    /// Print the report as one line of JSON
    #[arg(long, help_heading = "Output")]
    pub json: bool,

    /// Also write the report as one HTML file with plots
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    pub report: Option<PathBuf>,

    /// Send only the I-th of every N requests, from 0. Give all N generators the same other flags
    #[arg(long, value_name = "I/N", requires = "seed", conflicts_with = "search")]
    #[arg(help_heading = "Many generators")]
    pub shard: Option<Shard>,

    /// Start the timed step at this time, in seconds since 1970
    #[arg(long, value_name = "TIME", conflicts_with = "search", help_heading = "Many generators")]
    pub start_at: Option<u32>,

    /// Send only this step, 0 being the warm-up. Earlier runs must have sent those before it
    #[arg(long, value_name = "STEP", requires = "seed", conflicts_with = "search")]
    #[arg(help_heading = "Many generators")]
    pub only_step: Option<usize>,

    /// Start each step at the time on the next line of this file or pipe, and stop at a blank line or
    /// its end. The line "warm" sends the warm-up, or later what the last step left unanswered. The
    /// line "sent" skips a step that an earlier run has sent
    #[arg(long, value_name = "FILE", requires = "seed", help_heading = "Many generators")]
    #[arg(conflicts_with_all = ["search", "start_at", "only_step", "trace", "sessions"])]
    pub start_times: Option<PathBuf>,

    /// Save what became of every request, for --merge
    #[arg(long, value_name = "FILE", help_heading = "Many generators")]
    pub records: Option<PathBuf>,

    /// Send nothing, and report on these files of records as one run
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["url", "cluster"])]
    #[arg(help_heading = "Many generators")]
    pub merge: Vec<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Target")]
pub struct TargetArgs {
    /// The folder of a running `quillpath up`, which supplies the flags below. Repeat it for a
    /// cluster in several parts or cells. For a part on another host, name a copy of its cluster.json
    #[arg(long, value_name = "DIR")]
    pub cluster: Vec<PathBuf>,

    /// The routers, separated by commas. Any OpenAI-compatible router will do
    #[arg(long, value_delimiter = ',', value_parser = base_url)]
    pub url: Vec<String>,

    /// More routers, which get requests only while every --url has just broken a connection, or
    /// what one passes on under --balance
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = base_url)]
    pub spare_url: Vec<String>,

    /// How many workers there are, which sets the populations and the ceiling
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=100_000))]
    pub workers: Option<u32>,

    /// The workers are real engines. Their speed and memory are measured, and their text is not
    /// checked [default: if the --cluster has only bridges, and no --profile is given]
    #[arg(long, conflicts_with = "profile")]
    pub real_engines: bool,

    /// The real engines' context window, to which the traffic is cut down [default: as listed]
    #[arg(long, value_name = "TOKENS", value_parser = value_parser!(u32).range(1024..))]
    pub window: Option<u32>,

    /// The workers' fast memory [default: 200000]
    #[arg(long, value_name = "B", value_parser = value_parser!(u32).range(1..))]
    pub blocks_per_worker: Option<u32>,

    /// The workers' speed [default: 1]
    #[arg(long, value_name = "X", value_parser = positive)]
    pub speed: Option<f64>,

    /// The workers' decoding pace, for tokens' ages and the ceiling [default: decoding is free]
    #[arg(long, value_name = "X", value_parser = positive)]
    pub decode_tokens_per_s: Option<f64>,

    /// The workers' profile [default: full]
    #[arg(long, value_enum)]
    pub profile: Option<Profile>,

    /// The model's name [default: stand-in, or the first that is listed for real engines]
    #[arg(long)]
    pub model: Option<String>,

    /// The routers' tokeniser, for --format chat [default: embedded vocabulary]
    #[arg(long, value_name = "DIR")]
    pub tokenizer: Option<PathBuf>,

    /// A tenants file that has the routers' tenants' keys in plain text
    #[arg(long, value_name = "FILE")]
    pub tenants: Option<PathBuf>,

    /// Send all as one tenant, with differing first tokens, for routers that know no tenants
    #[arg(long)]
    pub one_tenant: bool,

    /// The workers' admin URLs, to speed up the warm-up and see that the fast tiers are full
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = base_url)]
    pub worker_admin: Vec<String>,

    /// File with the admin API's bearer token
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Token ids, to /v1/completions
    #[default]
    Ids,
    /// Code-like text, to /v1/chat/completions
    Chat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Affinity {
    /// A conversation's turns, whose prompts begin with the same three segments
    Conversation,
    /// All that are about one repository, and so begin with the same two
    Repository,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    #[default]
    Full,
    Light,
}

impl Profile {
    pub fn spec(self, name: &str) -> ModelSpec {
        match self {
            Self::Full => ModelSpec::full(name),
            Self::Light => ModelSpec::light(name),
        }
    }
}

/// One generator's share of the requests. Without affinity it goes by position, so that every
/// generator, and so every router, sees every user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn select<T>(self, all: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        all.enumerate().filter_map(move |(position, item)| self.has(None, position).then_some(item))
    }

    /// Requests with one `key` belong to one shard.
    pub fn has(self, key: Option<u64>, position: usize) -> bool {
        key.unwrap_or(position as u64) % u64::from(self.count) == u64::from(self.index)
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(i, n)| Some(Self { index: i.parse().ok()?, count: n.parse().ok()? }))
            .filter(|shard| shard.index < shard.count)
            .ok_or("expected I/N with I from 0 to N-1, such as 0/8")
    }
}

/// Parses a rate, a speed or a time.
pub fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (0.001..=1e6).contains(number));
    number.ok_or("expected a number from 0.001 to 1000000")
}

/// Takes a URL with or without the `/v1` that OpenAI's clients want.
fn base_url(text: &str) -> Result<String, &'static str> {
    let url = text.trim_end_matches('/').trim_end_matches("/v1");
    match url.parse::<hyper::Uri>() {
        Ok(uri) if uri.scheme_str() == Some("http") => {
            let authority = uri.authority().map_or("", |it| it.as_str());
            // No login is sent, and reports show the URL.
            let host = authority.rsplit('@').next().unwrap_or_default();
            check_port(authority).map(|()| url.replacen(authority, host, 1))
        }
        _ => Err("expected http://HOST:PORT; load does not speak TLS"),
    }
}
