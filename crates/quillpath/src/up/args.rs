//! The flags of `quillpath up`.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use clap::builder::ArgPredicate;
use clap::value_parser;
use quillpath_node::args::{ModelArgs, host_and_port, node_name, positive, store_size};

pub const EXAMPLES: &str = "\
Examples:
  In front of two running engines, with clients on port 9000 and the live page on 9001:
    quillpath up --dir cluster --engines http://127.0.0.1:8000,http://127.0.0.1:8080

  A cluster of stand-ins, with clients on port 8000 and the live page on 8001:
    quillpath up --dir cluster --routers 2 --workers 8 --stores 2 --profile light

  Three cells in two regions, with clients on ports 8000, 8003 and 8006:
    quillpath up --dir fleet --cells eu/a,eu/b,us/c --profile light

  A router and a store on host a, then 100 workers on host b, with the secrets that a made:
    quillpath up --dir cluster --workers 0 --advertise a --tenants tenants.toml
    quillpath up --dir cluster --routers 0 --stores 0 --workers 100 --advertise b --join a:8002 \\
        --cluster-secret-file cluster.secret --block-secret-file block.secret";

#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// Folder for cluster.json, the secrets, the logs and the stores' data
    #[arg(long)]
    pub dir: PathBuf,

    /// Running engines to serve in place of stand-ins, separated by commas. dns+http://NAME:PORT
    /// stands for one at each address of that name. --port is then 9000, and --stores 0
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub engines: Vec<quillpath_bridge::Source>,

    /// File with the engines' API key, if they have one
    #[arg(long, value_name = "FILE", requires = "engines")]
    pub engine_key_file: Option<PathBuf>,

    /// The API key that alone may use those engines that cannot keep tenants apart,
    /// such as llama.cpp. `default` stands for requests with no key. Without this, llama.cpp serves
    /// with no cache
    #[arg(long, value_name = "KEY", requires = "engines")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub engine_owner: Option<String>,

    /// The revision of the engines' weights, such as their commit on Hugging Face. Without it, a
    /// stream outlives its engine only if another engine writes the same answer
    #[arg(long, value_name = "NAME", requires = "engines")]
    pub weights_version: Option<String>,

    /// How many routers to start
    #[arg(long, value_name = "R", default_value_t = 1)]
    pub routers: u16,

    /// How many workers to start
    #[arg(long, value_name = "N", default_value_t = 4)]
    #[arg(default_value_if("engines", ArgPredicate::IsPresent, "0"))]
    pub workers: u16,

    /// How many stores to start. Any further ones whose folders are in --dir are started too
    #[arg(long, value_name = "S", default_value_t = 1)]
    #[arg(default_value_if("engines", ArgPredicate::IsPresent, "0"))]
    pub stores: u16,

    /// Router i serves clients on P+3i, admin on P+3i+1 and nodes on P+3i+2. 0 picks free ports
    #[arg(long, value_name = "P", default_value_t = 8000)]
    #[arg(default_value_if("engines", ArgPredicate::IsPresent, "9000"))]
    pub port: u16,

    /// TOML file of tenants and their keys. Without one, clients are served on loopback only
    #[arg(long, value_name = "FILE")]
    pub tenants: Option<PathBuf>,

    #[command(flatten)]
    pub model: ModelArgs,

    /// Another name for a model, in which * stands for any text, as in 'claude-*=coder'. May be
    /// repeated or separated by commas, and the first that matches counts
    #[arg(long, value_name = "NAME=MODEL", value_delimiter = ',')]
    pub model_alias: Vec<quillpath_api::Alias>,

    /// One model's tokenizer folder, in place of --tokenizer. May be repeated
    #[arg(long, value_name = "MODEL=DIR", value_parser = quillpath_api::model_tokenizer)]
    #[arg(requires = "engines")]
    pub model_tokenizer: Vec<(String, PathBuf)>,

    /// The most tokens of a prompt and its answer, for one model of real engines or for all. Engines
    /// that hold fewer are turned away. May be repeated [default: the least of a model's first engines]
    #[arg(long, value_name = "[MODEL=]TOKENS", value_delimiter = ',')]
    pub window: Vec<quillpath_router::DeclaredWindow>,

    #[command(flatten)]
    pub clients: quillpath_api::ClientArgs,

    /// Multiplies every pace of the workers
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = positive)]
    pub speed: f32,

    /// Each worker's fast memory, in 16-token blocks
    #[arg(long, value_name = "B", default_value_t = 200_000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub blocks_per_worker: u32,

    /// Capacity of these stores together, in blocks [default: 32 times the workers' fast memory for
    /// each copy, or as many as fit in half the free disk and half the memory if that is less]
    #[arg(long, value_name = "B", value_parser = value_parser!(u64).range(1..1 << 48))]
    pub store_blocks: Option<u64>,

    /// The same as disk, such as 500GB, which suits the blocks of real engines
    #[arg(long, value_name = "SIZE", value_parser = store_size, conflicts_with = "store_blocks")]
    pub store_bytes: Option<u64>,

    #[command(flatten)]
    pub copies: quillpath_store::Copies,

    /// Paces each request's output [default: decoding is free]
    #[arg(long, value_name = "X", value_parser = positive)]
    pub decode_tokens_per_s: Option<f32>,

    /// Serve the workers' /test/ endpoints, which inject faults
    #[arg(long)]
    pub test_hooks: bool,

    /// Give up if the nodes are not ready after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    pub ready_timeout: u32,

    /// One more flag for every router, as in --router-arg=--flag=value. May be repeated
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    pub router_arg: Vec<String>,

    /// The same, for every worker
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    pub worker_arg: Vec<String>,

    /// The same, for the bridge of --engines
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, requires = "engines")]
    pub bridge_arg: Vec<String>,

    /// The same, for every store
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    pub store_arg: Vec<String>,

    #[command(flatten)]
    pub hosts: HostArgs,

    /// Start a cell for each of these names, such as a,b or eu/a,eu/b,us/c. The counts and sizes
    /// above are then each cell's
    #[arg(long, value_name = "[REGION/]NAME", value_delimiter = ',', help_heading = "Cells")]
    #[arg(conflicts_with_all = ["cell", "region", "engines", "join"])]
    pub cells: Vec<super::cells::CellName>,

    #[command(flatten)]
    pub place: quillpath_cells::CellArgs,

    /// It has --config, so its engines may change.
    #[arg(skip)]
    pub has_file: bool,

    /// A flag, variable or key gave --workers.
    #[arg(skip)]
    pub asks_for_workers: bool,

    /// Its file has `engines = []`.
    #[arg(skip)]
    pub has_empty_engines: bool,
}

impl Args {
    pub(super) fn bridges(&self) -> u16 {
        (!self.engines.is_empty()).into()
    }

    /// How many clusters share this host's disk and memory.
    pub(super) fn clusters(&self) -> u64 {
        self.cells.len().max(1) as u64
    }

    /// What the nodes' names begin with.
    pub(super) fn prefix(&self) -> String {
        let prefix = self.hosts.name_prefix.as_ref().or(self.hosts.advertise.as_ref());
        prefix.map_or(String::new(), |prefix| prefix.replace(':', "_") + "-")
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Many hosts")]
pub struct HostArgs {
    /// The name or IP address at which other hosts reach this one
    #[arg(long, value_name = "HOST", value_parser = host)]
    pub advertise: Option<String>,

    /// Node addresses of routers on other hosts, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = host_and_port)]
    #[arg(requires_all = ["advertise", "cluster_secret_file"])]
    pub join: Vec<String>,

    /// The id of a cluster that exists already [default: that in DIR/cluster.id, or else that of the
    /// routers of --join, or else a new one]
    #[arg(long, value_name = "ID", conflicts_with = "cells")]
    pub cluster_id: Option<quillpath_core::stamp::ClusterId>,

    /// The interface to listen on [default: all of them, if --advertise is beyond loopback]
    #[arg(long, value_name = "IP", requires = "advertise")]
    pub bind: Option<IpAddr>,

    /// Starts every node's name, to keep it unique in the cluster [default: the advertised host]
    #[arg(long, value_name = "NAME", value_parser = node_name)]
    pub name_prefix: Option<String>,

    /// Where to pick ports, two a node [default: from 10000 to the kernel's ephemeral ports]
    #[arg(long, value_name = "LOW-HIGH", value_parser = port_range)]
    pub port_range: Option<RangeInclusive<u16>>,

    /// The secret that nodes prove to each other [default: DIR/cluster.secret, made if missing]
    #[arg(long, value_name = "FILE")]
    pub cluster_secret_file: Option<PathBuf>,

    /// The workers' secret for block digests [default: DIR/block.secret, made if missing]
    #[arg(long, value_name = "FILE")]
    pub block_secret_file: Option<PathBuf>,

    /// The admin API's bearer token. Without one, the admin API stays on loopback
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,
}

fn host(text: &str) -> Result<String, &'static str> {
    if text.parse::<IpAddr>().is_ok() {
        return Ok(text.to_owned());
    }
    node_name(text).or(Err("expected a host name or IP address, with no port"))
}

fn port_range(text: &str) -> Result<RangeInclusive<u16>, &'static str> {
    text.split_once('-')
        .and_then(|(low, high)| Some(low.parse().ok()?..=high.parse().ok()?))
        .filter(|range| *range.start() > 0 && !range.is_empty())
        .ok_or("expected LOW-HIGH, such as 10000-15999")
}
