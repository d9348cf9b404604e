//! The file of `--config`. Its keys become flags, so the flags' own definitions say what it may hold.

use std::fs;
use std::io::ErrorKind::InvalidData;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, value_parser};
use toml_edit::{Document, Item, TableLike, Value};

use super::variables::{anchored, variable_set_for};

pub const FLAG: &str = "config";
/// Each may have a table of its own.
const ROLES: [&str; 4] = ["router", "bridge", "worker", "store"];

/// A key that no flag or variable overrides.
#[derive(Clone, Debug)]
pub struct Setting {
    pub key: String,
    line: usize,
    pub flags: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub path: PathBuf,
    pub text: String,
    pub settings: Vec<Setting>,
}

pub fn with_flag(mut command: Command) -> Command {
    let flag = Arg::new(FLAG).long(FLAG).value_name("FILE").value_parser(value_parser!(PathBuf));
    let flag = flag.display_order(0).help_heading(None).help(
        "TOML file whose keys are these flags' names. Flags and variables override it, and changes \
         to its engines need no restart",
    );
    for name in ROLES.into_iter().chain(["up"]) {
        command = command.mut_subcommand(name, |it| it.arg(flag.clone()));
    }
    command
}

impl Config {
    /// The file that a command line names, if any. `given` has its flags and variables.
    pub fn read(root: fn() -> Command, given: &ArgMatches) -> Result<Option<Self>> {
        let Some((name, given)) = given.subcommand().filter(|it| it.1.subcommand().is_none())
        else {
            return Ok(None);
        };
        let Ok(Some(path)) = given.try_get_one::<PathBuf>(FLAG) else { return Ok(None) };
        let text = fs::read_to_string(path).map_err(|error| match error.kind() {
            InvalidData => anyhow!("{} is not UTF-8: save it in that encoding", path.display()),
            _ => anyhow!("cannot read --config {}: {error}", path.display()),
        })?;
        let mut root = root();
        // This gives each subcommand the global flags.
        root.build();
        let mut config = Self { path: path.clone(), text, settings: Vec::new() };
        config.settings = config.settings_of(&root, name, given)?;
        Ok(Some(config))
    }

    fn settings_of(&self, root: &Command, name: &str, given: &ArgMatches) -> Result<Vec<Setting>> {
        // The parser's own report would quote the line, which may have a key.
        let document = Document::parse(&self.text)
            .map_err(|it| anyhow!("{}: {}", self.place(self.line(it.span())), it.message()))?;
        let subcommand = |name| root.find_subcommand(name).expect("it is a subcommand");
        let (own, top) = (subcommand(name), document.as_table());
        let is_role = |key: &str| ROLES.contains(&key) && top[key].is_table_like();
        let mut settings = self.table(own, top, |key| !is_role(key))?;
        for role in ROLES.into_iter().filter(|it| top.contains_key(it) && is_role(it)) {
            let table = top[role].as_table_like().expect("it is a table");
            for mut setting in self.table(subcommand(role), table, |_| true)? {
                let (key, place) = (&*setting.key, self.place(setting.line));
                if name == role {
                    ensure!(!top.contains_key(key), "{place}: {key} is also set above the tables");
                    settings.push(setting);
                } else if name == "up" {
                    ensure!(
                        flag(own, key).is_none_or(Arg::is_global_set),
                        "{place}: `up` sets {key} for its nodes, so move it above the tables"
                    );
                    if !is_given_to(role, key, given) {
                        setting.flags.iter_mut().for_each(|it| *it = format!("--{role}-arg={it}"));
                        settings.push(setting);
                    }
                }
            }
        }
        settings.retain(|it| flag(own, &it.key).is_none_or(|it| !is_overridden(own, it, given)));
        Ok(settings)
    }

    fn table(
        &self,
        command: &Command,
        table: &dyn TableLike,
        is_flag: impl Fn(&str) -> bool,
    ) -> Result<Vec<Setting>> {
        let mut settings = Vec::new();
        for (key, item) in table.iter().filter(|it| is_flag(it.0)) {
            let line = self.line(table.key(key).and_then(|it| it.span()));
            let (arg, values) = find(command, key, item).with_context(|| self.place(line))?;
            let (mut flags, mut command) = (Vec::new(), command.clone());
            for value in values {
                let place = || self.place(self.line(value.span()));
                flags.extend(self.spell(&mut command, arg, value).with_context(place)?);
            }
            settings.push(Setting { key: key.into(), line, flags });
        }
        Ok(settings)
    }

    /// The flag for one value, once its own parser has accepted that.
    fn spell(&self, command: &mut Command, arg: &Arg, value: &Value) -> Result<Option<String>> {
        let key = arg.get_long().unwrap_or_default();
        let text = match (value, arg.get_action().takes_values()) {
            (Value::Boolean(is_on), false) => return Ok(is_on.value().then(|| format!("--{key}"))),
            (_, false) => bail!("{key} is true or false, without quotes"),
            (Value::String(text), _) => text.value().clone(),
            (Value::Integer(number), _) => number.value().to_string(),
            // As it is written, since the version 1.10 is not 1.1.
            (Value::Float(_) | Value::Datetime(_), _) => {
                self.text[value.span().unwrap_or_default()].replace('_', "")
            }
            _ => bail!("{key} takes text or a number, not this {}", value.type_name()),
        };
        ensure!(!text.starts_with("~/"), "only a shell knows what ~ stands for");
        let folder = self.path.parent().unwrap_or(Path::new(""));
        let flag = format!("--{key}={}", anchored(arg, &text, folder)?);
        match command.try_get_matches_from_mut(["", &flag]) {
            Err(error) if error.kind() != ErrorKind::MissingRequiredArgument => {
                bail!(super::cause(&crate::passwords::hide_in(error)))
            }
            _ => Ok(Some(flag)),
        }
    }

    /// Otherwise an error about several flags would blame one that nobody typed.
    pub fn name_lines(&self, mut error: clap::Error) -> clap::Error {
        if ![ErrorKind::ArgumentConflict, ErrorKind::MissingRequiredArgument]
            .contains(&error.kind())
        {
            return error;
        }
        let (text, kind) = (error.to_string(), error.kind());
        let text =
            if kind == ErrorKind::ArgumentConflict { text.lines().next() } else { Some(&*text) };
        let words = Vec::from_iter(text.unwrap_or_default().split([' ', '\'', '\n']));
        let named = self.settings.iter().filter(|it| words.contains(&&*format!("--{}", it.key)));
        let tips = named.map(|it| format!("{} sets --{}", self.place(it.line), it.key).into());
        let tips = Vec::from_iter(tips);
        if !tips.is_empty() {
            error.insert(ContextKind::Suggested, ContextValue::StyledStrs(tips));
        }
        error
    }

    fn line(&self, span: Option<Range<usize>>) -> usize {
        let before = self.text.bytes().take(span.map_or(0, |it| it.start));
        1 + before.filter(|&it| it == b'\n').count()
    }

    fn place(&self, line: usize) -> String {
        format!("{}, line {line}", self.path.display())
    }
}

fn flag<'a>(command: &'a Command, key: &str) -> Option<&'a Arg> {
    let is_setting = |it: &&Arg| !it.is_hide_set() && it.get_id() != FLAG && it.get_id() != "help";
    command.get_arguments().filter(is_setting).find(|it| it.get_long() == Some(key))
}

/// The flag that `key` stands for, and its values.
fn find<'a>(command: &'a Command, key: &str, item: &'a Item) -> Result<(&'a Arg, Vec<&'a Value>)> {
    let Some(value) = item.as_value().filter(|it| !it.is_inline_table()) else {
        bail!("{key:?} cannot be a table. The only ones are [{}]", ROLES.join("], ["))
    };
    let Some(arg) = flag(command, key) else {
        let error = command.clone().try_get_matches_from(["", &format!("--{key}")]).err();
        let similar = error.as_ref().and_then(|it| it.get(ContextKind::SuggestedArg));
        let tip = similar.map_or(String::new(), |it| format!(". A similar one is {it}"));
        bail!("`quillpath {}` has no flag --{}{tip}", command.get_name(), key.escape_debug())
    };
    let is_list = matches!(arg.get_action(), ArgAction::Append);
    match value.as_array() {
        Some(values) if is_list => Ok((arg, values.iter().collect())),
        Some(_) => bail!("{key} takes one value, not a list"),
        None => Ok((arg, vec![value])),
    }
}

/// A flag or variable wins over its own key, and over those of the flags that it excludes.
fn is_overridden(command: &Command, arg: &Arg, given: &ArgMatches) -> bool {
    let excludes = |one, other| command.get_arg_conflicts_with(one).contains(&other);
    let mut rivals =
        command.get_arguments().filter(|&it| it == arg || excludes(it, arg) || excludes(arg, it));
    rivals.any(|it| {
        given.value_source(it.get_id().as_str()).is_some_and(|it| it != ValueSource::DefaultValue)
    })
}

/// Whether the nodes of an `up` get that flag from elsewhere.
fn is_given_to(role: &str, key: &str, given: &ArgMatches) -> bool {
    let mut passed = given.get_many::<String>(&format!("{role}_arg")).into_iter().flatten();
    variable_set_for(key).is_some()
        || passed.any(|it| it.split('=').next().and_then(|it| it.strip_prefix("--")) == Some(key))
}
