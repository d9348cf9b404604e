//! The `quillpath` command.

mod cell;
mod cli;
mod client;
mod demo;
mod drain;
mod init;
mod logs;
mod migrate;
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
mod name_lookup;
mod names;
mod node;
mod output;
mod passwords;
mod process;
mod request;
mod retire;
mod share;
mod status;
mod table;
mod tenant;
mod up;
mod usage;

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    // Before anything is allocated, which is before the subcommand is known.
    process::allow_huge_pages(false);
    process::keep_errors_cheap();
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    name_lookup::use_only_built_in_sources();
    quillpath_node::release::set_commit(env!("BUILT_FROM"));
    let cli = cli::Cli::read(std::env::args_os()).unwrap_or_else(|error| error.exit());
    let log = logs::start(&cli.log);
    let outcome = process::prepare()
        .and_then(|()| cli.up_dir.as_deref().map_or(Ok(()), up::report_back))
        .and_then(|()| cli.command.run(cli.origin))
        .and_then(|()| output::outcome());
    let code = if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    logs::finish(log, outcome.err());
    code
}
