//! The subcommands.

mod check;
mod config;
pub mod edits;
mod store;
mod variables;

use std::ffi::OsString;
use std::io::{Write, stdout};
use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};

use self::config::Config;
use self::edits::Origin;
pub use self::store::Store;
pub use self::variables::absolute;
use crate::logs::LogArgs;
use crate::{
    cell, demo, drain, init, migrate, names, node, process, request, share, status, tenant, up,
    usage,
};

/// A prefix-aware request router and tiered cache for model fleets
#[derive(Parser)]
#[command(name = "quillpath", version = quillpath_node::release::current().to_string())]
#[command(args_override_self = true, max_term_width = 100)]
#[command(after_help = "\
Examples:
  quillpath demo
  quillpath up --dir cluster --engines http://127.0.0.1:8000,http://127.0.0.1:8080
  quillpath up --dir cluster --routers 2 --workers 8 --stores 2 --profile light
  quillpath status --dir cluster

Every flag can also be a variable: --store-blocks is QUILLPATH_STORE_BLOCKS. The flag wins, and both
win over the file of --config.")]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub log: LogArgs,
    /// The folder of the `up` that wrote this command line
    #[arg(long, global = true, hide = true, value_name = "DIR")]
    pub up_dir: Option<PathBuf>,
    /// Only with --config.
    #[arg(skip)]
    pub origin: Option<Origin>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a small cluster, send it traffic, and show what routing saved
    Demo,
    /// Start a cluster on this host, or this host's part of a larger one
    #[command(after_help = up::EXAMPLES)]
    Up(Box<up::Args>),
    /// Check the flags and the --config file of `up` or a node, and start nothing
    #[command(after_help = check::EXAMPLES)]
    Check(check::Args),
    /// Begin a cluster whose nodes you start yourself, and print its id
    #[command(after_help = init::EXAMPLES)]
    Init(Box<init::Args>),
    /// Join vLLM, SGLang or llama.cpp engines to the cluster as workers
    #[command(after_help = "\
Example:
  quillpath bridge --name gpu-0 --engine http://127.0.0.1:8000 \\
      --engine-events tcp://127.0.0.1:5557 --engine-replay tcp://127.0.0.1:5657 \\
      --routers 127.0.0.1:9002")]
    Bridge(Box<quillpath_bridge::Args>),
    /// Send traffic at a set rate, check every answer, and report the waits
    #[command(after_help = quillpath_load::EXAMPLES)]
    Load(Box<quillpath_load::Args>),
    /// Show a router's view of the cluster
    #[command(after_help = status::EXAMPLES)]
    Status(status::Args),
    /// Add, list or remove tenants, or replace their keys
    #[command(subcommand, after_help = tenant::EXAMPLES)]
    Tenant(tenant::Command),
    /// Sum request logs by tenant, key, model and day
    #[command(after_help = usage::EXAMPLES)]
    Usage(usage::Args),
    /// Find a request in the logs, and say where its time went and why it had its worker
    #[command(after_help = request::EXAMPLES)]
    Request(request::Args),
    /// Give a worker or an engine no new work, and wait until it has none
    #[command(after_help = drain::EXAMPLES)]
    Drain(drain::Args),
    /// Drain a cell, fill it again, or forget it
    #[command(subcommand, after_help = cell::EXAMPLES)]
    Cell(cell::Command),
    /// Forget a store or a router that is gone, or retire a store
    #[command(subcommand, after_help = node::EXAMPLES)]
    Node(node::Command),
    /// Delete one tenant's blocks from every tier and memo, disk included
    #[command(after_help = names::PURGE_EXAMPLES)]
    Purge(names::PurgeArgs),
    /// Change what a model's name stands for
    #[command(after_help = names::REDEFINE_EXAMPLES)]
    Redefine(names::RedefineArgs),
    /// Divide a model's sessions among the versions of its weights
    #[command(after_help = share::EXAMPLES)]
    Share(share::Args),
    /// Bring the folders of an earlier release to today's formats
    #[command(after_help = migrate::EXAMPLES)]
    Migrate(migrate::Args),
    /// Run a router, which serves clients and picks a worker for each request
    #[command(after_help = "\
Example:
  export QUILLPATH_CLUSTER_ID=$(quillpath init --data router-0)
  quillpath router --name router-0 --data router-0 --admin 127.0.0.1:8001 \\
      --listen 127.0.0.1:8002 --expect-model stand-in=full")]
    Router(Box<quillpath_router::Args>),
    /// Run a stand-in worker
    #[command(after_help = "\
Example:
  openssl rand -hex 32 > block.secret
  quillpath worker --name worker-0 --routers 127.0.0.1:8002 --block-secret-file block.secret")]
    Worker(Box<quillpath_worker::Args>),
    /// Run one node of the shared store, which keeps blocks on disk
    #[command(after_help = "\
Examples:
  quillpath store --name store-0 --routers 127.0.0.1:8002 --data blocks --cluster-id ID
  quillpath store backup --data blocks --to /backups/store-0
  quillpath store restore --data blocks --from /backups/store-0")]
    Store(Store),
    /// Print the part of the cluster secret that stores need, which admits no worker or router
    #[command(after_help = "\
Example:
  quillpath store-secret --cluster-secret-file cluster.secret > store.secret")]
    StoreSecret {
        /// File with the secret that routers and workers have
        #[arg(long, value_name = "FILE")]
        cluster_secret_file: PathBuf,
    },
    /// Kill the restarted node that ran this, once its `up` is gone
    #[command(hide = true)]
    WatchUp,
}

impl Command {
    /// Workers and bridges run `on_one_thread`, because a thousand may share a machine.
    pub fn run(self, origin: Option<Origin>) -> anyhow::Result<()> {
        match self {
            Self::Bridge(args) => process::on_one_thread(async {
                quillpath_bridge::run(edits::of_bridge(*args, origin)).await
            }),
            Self::Up(args) => process::on_one_thread(up::run(*args, origin)),
            Self::Check(args) => check::run(args),
            Self::Init(args) => process::on_one_thread(init::run(*args)),
            Self::Demo => {
                variables::shed_variables().and_then(|()| process::on_every_core(demo::run()))
            }
            Self::Load(args) => process::on_every_core(async {
                let mut folders = args.target.cluster.iter().filter(|it| it.is_dir());
                folders.try_for_each(|dir| up::lock_of_up(dir).map(drop))?;
                quillpath_load::run(*args, quillpath_node::shutdown::requested).await
            }),
            Self::Status(args) => process::on_one_thread(status::run(args)),
            Self::Tenant(command) => process::on_one_thread(tenant::run(command)),
            Self::Usage(args) => usage::run(&args),
            Self::Request(args) => request::run(args),
            Self::Drain(args) => process::on_one_thread(drain::run(args)),
            Self::Cell(command) => process::on_one_thread(cell::run(command)),
            Self::Node(command) => process::on_one_thread(node::run(command)),
            Self::Purge(args) => process::on_one_thread(names::purge(args)),
            Self::Redefine(args) => process::on_one_thread(names::redefine(args)),
            Self::Share(args) => process::on_one_thread(share::run(args)),
            Self::Migrate(args) => migrate::run(args),
            Self::Router(args) => process::as_router(quillpath_router::run(*args)),
            Self::Worker(args) => process::on_one_thread(quillpath_worker::run(*args)),
            Self::StoreSecret { cluster_secret_file } => {
                let secret = quillpath_node::link::store_secret(&cluster_secret_file)?;
                Ok(stdout().write_all(secret.as_bytes())?)
            }
            Self::Store(store) => store.run(),
            Self::WatchUp => up::watch(),
        }
    }
}

impl Cli {
    /// Parses a command line, taking the flags that it lacks from the environment, and then a file.
    pub fn read(argv: impl IntoIterator<Item = OsString>) -> Result<Self, clap::Error> {
        let argv = Vec::from_iter(argv);
        let (matches, config) = parse(&argv)?;
        let mut cli = Self::from_arg_matches(&matches)?;
        if let (Command::Up(up), Some((_, given))) = (&mut cli.command, matches.subcommand()) {
            let mut settings = config.iter().flat_map(|it| &it.settings);
            up.has_empty_engines = settings.any(|it| it.key == "engines" && it.flags.is_empty());
            up.asks_for_workers = given.value_source("workers") != Some(ValueSource::DefaultValue);
        }
        Ok(Self { origin: config.map(|config| Origin { argv, config }), ..cli })
    }

    /// A command line that means in any folder, and without variables, what `argv` means here.
    pub fn self_contained(argv: Vec<String>) -> anyhow::Result<Vec<String>> {
        let (matches, _) = parse(&Vec::from_iter(argv.iter().map(OsString::from)))?;
        variables::spell_out(definition(), &matches, argv)
    }
}

fn definition() -> clap::Command {
    config::with_flag(Cli::command())
}

fn parse(argv: &[OsString]) -> Result<(ArgMatches, Option<Config>), clap::Error> {
    let so_far = |command: &clap::Command| {
        command.clone().ignore_errors(true).try_get_matches_from(argv).unwrap_or_default()
    };
    let command = definition();
    let typed = so_far(&command);
    let command = variables::with_variables(command, &typed);
    let config = Config::read(definition, &so_far(&command))
        .map_err(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n")))?;
    let flags = config.iter().flat_map(|it| &it.settings).flat_map(|it| &it.flags);
    let argv = argv.iter().cloned().chain(flags.map(OsString::from));
    let parsed = command.try_get_matches_from(argv).map_err(crate::passwords::hide_in);
    match parsed.map_err(variables::name_variable) {
        Ok(matches) => variables::refuse_inherited_id(&matches).map(|()| (matches, config)),
        Err(error) => Err(config.iter().fold(error, |error, it| it.name_lines(error))),
    }
}

/// An error on one line, without its usage.
pub fn cause(error: &clap::Error) -> String {
    let text = error.to_string();
    let text = text.split("\nUsage:").flat_map(|it| it.split("\nFor more")).next();
    let lines = text.unwrap_or_default().trim_start_matches("error: ").lines().map(str::trim);
    Vec::from_iter(lines.filter(|it| !it.is_empty())).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flags_of_every_subcommand_are_consistent() {
        definition().debug_assert();
    }
}
