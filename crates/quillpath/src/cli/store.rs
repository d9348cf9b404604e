//! `quillpath store` runs a store, unless a subcommand follows.

use clap::{ArgMatches, Args, Command, Error, FromArgMatches, Subcommand};
use quillpath_store::backup;

use crate::process;

pub enum Store {
    Run(Box<quillpath_store::Args>),
    Offline(backup::Command),
}

impl Store {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Run(args) => process::without_huge_pages(quillpath_store::run(*args)),
            Self::Offline(command) => process::on_one_thread(command.run()),
        }
    }
}

/// Clap cannot derive this for flags that flatten others.
impl Args for Store {
    fn augment_args(command: Command) -> Command {
        let command = backup::Command::augment_subcommands(command);
        quillpath_store::Args::augment_args(command).subcommand_negates_reqs(true)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Store {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        match matches.subcommand() {
            Some(_) => backup::Command::from_arg_matches(matches).map(Self::Offline),
            None => FromArgMatches::from_arg_matches(matches).map(Self::Run),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}
