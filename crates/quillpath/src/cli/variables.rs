//! The `QUILLPATH_*` variables that stand in for flags.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::Path;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use clap::error::{ContextKind, ContextValue};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, ValueHint};

const PREFIX: &str = "QUILLPATH_";

/// Adds the flags that variables set for a subcommand, and makes its paths absolute.
pub fn spell_out(
    mut command: Command,
    matches: &ArgMatches,
    mut argv: Vec<String>,
) -> anyhow::Result<Vec<String>> {
    let (name, matches) = matches.subcommand().context("the command line has no subcommand")?;
    // This gives each subcommand the global flags.
    command.build();
    for arg in command.find_subcommand(name).into_iter().flat_map(Command::get_arguments) {
        let (id, Some(long)) = (arg.get_id().as_str(), arg.get_long()) else { continue };
        let flag = format!("--{long}");
        if variable_set_for(long).is_some()
            && matches.value_source(id) == Some(ValueSource::EnvVariable)
        {
            if arg.get_action().takes_values() {
                for value in matches.get_raw(id).into_iter().flatten() {
                    let value = value.to_str().with_context(|| format!("{flag} is not UTF-8"))?;
                    argv.push(format!("{flag}={value}"));
                }
            } else if matches.get_flag(id) {
                argv.push(flag.clone());
            }
        }
        anchor_paths(arg, &flag, &mut argv)?;
    }
    Ok(argv)
}

fn anchor_paths(arg: &Arg, flag: &str, argv: &mut [String]) -> anyhow::Result<()> {
    for at in 1..argv.len() {
        let joined = argv[at].strip_prefix(flag).and_then(|rest| rest.strip_prefix('='));
        let Some(value) = joined.or((argv[at - 1] == flag).then_some(&argv[at])) else { continue };
        let before = &argv[at][..argv[at].len() - value.len()];
        argv[at] = before.to_owned() + &anchored(arg, value, Path::new(""))?;
    }
    Ok(())
}

/// A flag's value with any path in it made absolute, starting from `folder`.
pub fn anchored(arg: &Arg, value: &str, folder: &Path) -> anyhow::Result<String> {
    let usage = arg.get_value_names().and_then(<[_]>::first).map_or("", |name| name.as_str());
    let is_named = usage.ends_with("=DIR");
    let path = value.split_once('=').filter(|_| is_named).map_or(value, |(_, path)| path);
    if path.is_empty() || !is_named && arg.get_value_hint() != ValueHint::AnyPath {
        return Ok(value.into());
    }
    Ok(value[..value.len() - path.len()].to_owned() + &absolute(&folder.join(path))?)
}

/// A path that works from any folder. Links are kept, as their targets may be swapped later.
pub fn absolute(path: &Path) -> anyhow::Result<String> {
    let path = std::path::absolute(path)?;
    path.to_str().map(String::from).with_context(|| format!("{} is not UTF-8", path.display()))
}

/// A flag wins over its own variable, and over those of the flags that it excludes.
pub fn with_variables(command: Command, typed: &ArgMatches) -> Command {
    let is_typed =
        |arg: &Arg| typed.value_source(arg.get_id().as_str()) == Some(ValueSource::CommandLine);
    // The file of an `up` is not for its nodes.
    let is_of_up = matches!(typed.try_get_raw("up_dir"), Ok(Some(_)));
    let mut excluded = Vec::from_iter(is_of_up.then(|| super::config::FLAG.into()));
    for arg in command.get_arguments() {
        for other in command.get_arg_conflicts_with(arg) {
            excluded.extend(is_typed(arg).then(|| other.get_id().clone()));
            excluded.extend(is_typed(other).then(|| arg.get_id().clone()));
        }
    }
    let command = command
        .mut_args(|arg| if excluded.contains(arg.get_id()) { arg } else { with_variable(arg) });
    match typed.subcommand() {
        Some((name, typed)) => command.mut_subcommand(name, |it| with_variables(it, typed)),
        None => command,
    }
}

fn with_variable(arg: Arg) -> Arg {
    let Some(variable) = arg.get_long().and_then(variable_set_for) else { return arg };
    // A variable may hold a key, which --help must not print.
    let arg = arg.env(variable).hide_env(true);
    match arg.get_action() {
        ArgAction::SetTrue => arg.value_parser(BoolishValueParser::new()),
        _ => arg,
    }
}

/// `init` and `migrate` stamp a folder with the id, and a shell may still have another cluster's.
pub fn refuse_inherited_id(matches: &ArgMatches) -> Result<(), clap::Error> {
    let given = match matches.subcommand() {
        Some(("init", given)) if !given.contains_id("routers") => given,
        Some(("migrate", given)) => given,
        _ => return Ok(()),
    };
    match given.value_source("cluster_id") {
        Some(ValueSource::EnvVariable) => Err(clap::Error::raw(
            clap::error::ErrorKind::ArgumentConflict,
            "this command takes no id from QUILLPATH_CLUSTER_ID, which may be another cluster's or \
             cell's. Unset it for a new id, or give --cluster-id if the folder is that cluster's\n",
        )),
        _ => Ok(()),
    }
}

/// Templates of services and containers leave a variable empty to mean that it is not set.
pub fn variable_set_for(flag: &str) -> Option<String> {
    let variable = format!("{PREFIX}{}", flag.replace('-', "_").to_uppercase());
    env::var_os(&variable).is_some_and(|value| !value.is_empty()).then_some(variable)
}

/// Otherwise an error would blame a flag that nobody typed.
pub fn name_variable(mut error: clap::Error) -> clap::Error {
    if let Some(ContextValue::String(usage)) = error.get(ContextKind::InvalidArg)
        && let Some(flag) = usage.split(' ').next().and_then(|flag| flag.strip_prefix("--"))
        && let Some(variable) = variable_set_for(flag)
        && error.kind() != clap::error::ErrorKind::UnknownArgument
    {
        let tip = format!("the variable {variable} also sets --{flag}");
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    }
    error
}

/// Starts this program again without the variables that would reconfigure its nodes, if any is set.
pub fn shed_variables() -> anyhow::Result<()> {
    let is_setting = |name: &str| name.starts_with(PREFIX) && !name.starts_with("QUILLPATH_LOG");
    let names = env::vars_os().map(|(name, _)| name);
    let settings: Vec<_> = names.filter(|name| name.to_str().is_some_and(is_setting)).collect();
    if settings.is_empty() {
        return Ok(());
    }
    let mut again = std::process::Command::new(env::current_exe()?);
    for name in settings {
        again.env_remove(name);
    }
    Err(again.args(env::args_os().skip(1)).exec()).context("cannot start this program again")
}
