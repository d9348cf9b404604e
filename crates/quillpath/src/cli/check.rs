//! `quillpath check`: finds the mistakes of a command line and its file, and starts nothing.

use std::ffi::OsString;

use anyhow::bail;

use super::{Cli, Command, Store};
use crate::output::say;
use crate::up;

pub const EXAMPLES: &str = "\
Examples:
  quillpath check up --config quillpath.toml
  quillpath check bridge --config bridge.toml --name gpu-0";

#[derive(clap::Args)]
pub struct Args {
    /// up, router, bridge, worker or store, and its flags
    #[arg(required = true, trailing_var_arg = true, value_name = "COMMAND")]
    words: Vec<OsString>,
}

pub fn run(Args { words }: Args) -> anyhow::Result<()> {
    let argv = ["quillpath".into()].into_iter().chain(words);
    let cli = Cli::read(argv).unwrap_or_else(|error| error.exit());
    match cli.command {
        Command::Up(args) => up::check(&args).and_then(|()| up::rehearse(&args).map(drop))?,
        Command::Bridge(args) => args.check()?,
        Command::Router(_) | Command::Worker(_) | Command::Store(Store::Run(_)) => {}
        _ => bail!("only up, router, bridge, worker and store can be checked"),
    }
    let settings = cli.origin.iter().flat_map(|it| &it.config.settings);
    for flag in settings.flat_map(|it| &it.flags) {
        let flag = &crate::passwords::hide(flag);
        // Its value may be a key.
        say!("{}", if flag.starts_with("--engine-owner=") { "--engine-owner=..." } else { flag });
    }
    say!("No mistake was found.");
    Ok(())
}
