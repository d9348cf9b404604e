//! Gives all that a format refers to names of its own, when it joins a request's tools.
//!
//! llama.cpp builds one grammar for all tools, and resolves each reference once, so the format would
//! get a tool's definition of the same name. And only a definition can have its type spelt out.

use std::collections::BTreeMap;

use minijinja::Value;

use crate::MAX_NAME_BYTES;
use crate::json::{Record, list, read};
use crate::schema_types::DEFINITIONS;

/// A schema with more different references stays as it is.
const MOST_REFERENCES: usize = 1024;

/// Each local reference, with a number.
type References<'a> = BTreeMap<&'a str, usize>;

/// A schema that allows the same values. New definitions' names begin with `prefix`.
pub(crate) fn kept_apart<'a>(
    schema: &Record,
    tools: impl Iterator<Item = &'a Value>,
    prefix: &str,
) -> Record {
    let whole = Value::from(schema.clone());
    let (mut own, mut theirs) = (References::new(), References::new());
    gather(&whole, &mut own);
    tools.take_while(|_| !own.is_empty()).for_each(|it| gather(it, &mut theirs));
    let is_defined = |path: &str| {
        let group = path.rsplit_once('/').and_then(|(group, _)| group.strip_prefix("#/"));
        path == "#" || group.is_some_and(|it| DEFINITIONS.contains(&it))
    };
    if own.len() > MOST_REFERENCES
        || own.keys().all(|path| is_defined(path) && !theirs.contains_key(path))
    {
        return schema.clone();
    }
    let mut moving = Moving { references: &own, prefix, path: "#".into(), moved: Vec::new() };
    let root = moving.record(schema).without(&DEFINITIONS);
    moving.moved.extend(moving.name_of("#").map(|name| (name, root.clone().into())));
    if moving.moved.len() != own.len() {
        return schema.clone();
    }
    let add = |all: Record, (name, definition): (String, Value)| all.with(&name, definition);
    root.with("$defs", moving.moved.into_iter().fold(Record::default(), add))
}

fn gather<'a>(value: &'a Value, references: &mut References<'a>) {
    for (name, member) in Record::of(value).into_iter().flat_map(Record::fields) {
        match member.as_str().filter(|it| &**name == "$ref" && it.starts_with('#')) {
            Some(path) => {
                let number = references.len();
                references.entry(path).or_insert(number);
            }
            None => gather(member, references),
        }
    }
    read::items(value).into_iter().flatten().for_each(|it| gather(it, references));
}

struct Moving<'a> {
    references: &'a References<'a>,
    prefix: &'a str,
    /// The reference to what is being copied.
    path: String,
    moved: Vec<(String, Value)>,
}

impl Moving<'_> {
    fn name_of(&self, path: &str) -> Option<String> {
        let number = (path.len() <= MAX_NAME_BYTES).then(|| self.references.get(path))??;
        Some(format!("{}_{number}", self.prefix))
    }

    fn record(&mut self, record: &Record) -> Record {
        let mut copy = record.clone();
        for (name, member) in copy.fields_mut() {
            let target = member.as_str().filter(|_| name == "$ref").and_then(|it| self.name_of(it));
            *member = match target {
                Some(target) => format!("#/$defs/{target}").into(),
                None => self.part(&name.replace('~', "~0").replace('/', "~1"), member),
            };
        }
        copy
    }

    /// One that is referred to moves to the definitions, and leaves a reference behind.
    fn part(&mut self, step: &str, value: &Value) -> Value {
        let length = self.path.len();
        self.path.extend(["/", step]);
        let mut copy = match (Record::of(value), read::items(value)) {
            (Some(record), _) => self.record(record).into(),
            (_, Ok(items)) => {
                list(items.iter().enumerate().map(|(at, it)| self.part(&at.to_string(), it)))
            }
            _ => value.clone(),
        };
        if let Some(name) = self.name_of(&self.path) {
            let reference = Record::default().with("$ref", format!("#/$defs/{name}"));
            self.moved.push((name, std::mem::replace(&mut copy, reference.into())));
        }
        self.path.truncate(length);
        copy
    }
}
